//! The assets that a command knows: those of the genesis document, and those that a proof has shown since.
//!
//! An asset's code and precision never change, so a stored list stays true. It can only be incomplete, unless it is from an
//! abandoned fork.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tilbury_client::{PortableGovernanceProof, find_asset, get_unix_time_ms, read_small_file, write_file_atomically};
use tilbury_payment_file::parse_typed_amount;
use tilbury_types::state::is_valid_asset_definition;
use tilbury_types::{Amount, AssetId, AssetRecord, ChainId, Genesis, decode, encode};

use super::trust_arguments::{create_genesis_client, find_state_directory};
use crate::output::Output;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetFile {
    chain_id: ChainId,
    assets: Vec<AssetRecord>,
    /// The hexadecimal [`PortableGovernanceProof`] of `assets`. The default list and the files of release 0.5.0 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    proof: Option<String>,
}

impl AssetFile {
    /// Returns the assets that the file's proof shows on the chain of `genesis`.
    fn verify_assets(&self, genesis: &Genesis) -> anyhow::Result<Vec<AssetRecord>> {
        let proof: PortableGovernanceProof =
            decode(&hex::decode(self.proof.as_ref().context("it has no proof")?).map_err(anyhow::Error::msg)?)?;
        let governance = proof.verify_state(&create_genesis_client(genesis)?, get_unix_time_ms())?;
        Ok(governance.get_state().assets.clone())
    }
}

/// Returns whether the codes and precisions of `assets` start with those of `first_assets`.
fn extends_definitions(assets: &[AssetRecord], first_assets: &[AssetRecord]) -> bool {
    let is_equal = |(it, first): (&AssetRecord, &AssetRecord)| (&it.code, it.decimals) == (&first.code, first.decimals);
    assets.len() >= first_assets.len() && assets.iter().zip(first_assets).all(is_equal)
}

pub(super) struct AssetList {
    /// The assets by index, with the supply, fee and issuer of the latest proof.
    pub(super) records: Vec<AssetRecord>,
    /// The only asset of the genesis document. It stays the default, so that adding an asset breaks no script.
    default_asset: Option<AssetId>,
    chain_id: ChainId,
    default_path: Option<PathBuf>,
}

fn read_asset_file(path: &Path, chain_id: ChainId, genesis: &Genesis) -> anyhow::Result<AssetFile> {
    let file: AssetFile = serde_json::from_slice(&read_small_file(path)?)?;
    ensure!(file.chain_id == chain_id, "it is for chain {}, expected {chain_id}", file.chain_id);
    let is_valid = file.assets.iter().all(|it| is_valid_asset_definition(&it.code, it.decimals));
    ensure!(is_valid && extends_definitions(&file.assets, &genesis.assets), "its assets are not those of this chain");
    Ok(file)
}

fn find_default_path(chain_id: &ChainId) -> Option<PathBuf> {
    find_state_directory().map(|directory| directory.join(format!("{chain_id}.assets")))
}

/// Deletes the default list of the chain `chain_id`. The next proof restores it.
pub(super) fn remove_default_list(chain_id: &ChainId) -> anyhow::Result<()> {
    let Some(path) = find_default_path(chain_id).filter(|path| path.exists()) else { return Ok(()) };
    std::fs::remove_file(&path).with_context(|| format!("cannot delete {}", path.display()))
}

impl AssetList {
    /// Reads the list in `path` if that is proven, or else the chain's list in the state directory.
    pub(super) fn load(genesis: &Genesis, path: Option<&Path>) -> anyhow::Result<Self> {
        let chain_id = genesis.compute_chain_id();
        let default_path = find_default_path(&chain_id);
        // The next proof replaces a default list that is missing or damaged.
        let default_file = default_path.as_ref().and_then(|path| read_asset_file(path, chain_id, genesis).ok());
        let mut list = Self {
            records: default_file.map_or_else(|| genesis.assets.clone(), |file| file.assets),
            default_asset: (genesis.assets.len() == 1).then_some(AssetId(0)),
            chain_id,
            default_path,
        };
        let Some(path) = path else { return Ok(list) };
        let file = read_asset_file(path, chain_id, genesis).with_context(|| format!("--assets {}", path.display()))?;
        if extends_definitions(&list.records, &file.assets) {
            list.records.truncate(file.assets.len());
            return Ok(list);
        }
        // The command continues without the file's further assets, because a gateway can prove them.
        match file.verify_assets(genesis) {
            // The stored list confirms the file once its proof has expired.
            Ok(assets) => list.store_records(&assets).unwrap_or_else(|error| tracing::warn!("{error:#}")),
            Err(error) => tracing::warn!(
                "--assets {} is not used: {error:#}. Write it again with `tilbury governance --export-assets`",
                path.display()
            ),
        }
        Ok(list)
    }

    /// Returns the content of the file that `--assets` reads.
    pub(super) fn to_bytes(&self, proof: Option<&PortableGovernanceProof>) -> Vec<u8> {
        let proof = proof.map(|proof| hex::encode(encode(proof)));
        serde_json::to_vec_pretty(&AssetFile { chain_id: self.chain_id, assets: self.records.clone(), proof })
            .expect("keys are strings")
    }

    /// Adopts `proven_assets`, and stores them as the default list.
    pub(super) fn update_records(&mut self, proven_assets: &[AssetRecord], output: Output) {
        self.store_records(proven_assets).unwrap_or_else(|error| output.print_warning(format_args!("{error:#}")));
    }

    fn store_records(&mut self, proven_assets: &[AssetRecord]) -> anyhow::Result<()> {
        if proven_assets.len() < self.records.len() && extends_definitions(&self.records, proven_assets) {
            return Ok(());
        }
        self.records = proven_assets.into();
        let Some(path) = &self.default_path else { return Ok(()) };
        let write_list = || {
            tilbury_files::create_directory(path.parent().context("the path has no directory")?)?;
            anyhow::Ok(write_file_atomically(path, &self.to_bytes(None))?)
        };
        write_list().with_context(|| format!("the list of assets was not saved to {}", path.display()))
    }

    /// Returns the asset with `code` or, without a `code`, the default asset if there is one.
    pub(super) fn select_asset(&self, code: Option<&str>) -> anyhow::Result<Option<AssetId>> {
        let Some(code) = code else { return Ok(self.default_asset) };
        find_asset(&self.records, code).map(Some).ok_or_else(|| {
            anyhow!("--asset {code:?} is not one of {}; `tilbury governance` updates that list", self.list_codes())
        })
    }

    /// As [`Self::select_asset`], where an asset is needed.
    pub(super) fn require_asset(&self, code: Option<&str>) -> anyhow::Result<AssetId> {
        let asset = self.select_asset(code)?;
        asset.with_context(|| format!("--asset is required, because the chain has the assets {}", self.list_codes()))
    }

    /// Returns the asset of [`Self::require_asset`] with the base units of the decimal `amount`.
    pub(super) fn parse_price(&self, code: Option<&str>, amount: &str) -> anyhow::Result<(AssetId, Amount)> {
        let asset = self.require_asset(code)?;
        Ok((asset, self.parse_amount("--amount", asset, amount)?))
    }

    /// Returns the base units of the decimal `amount` of `asset`, which is the value of `option`.
    pub(super) fn parse_amount(&self, option: &str, asset: AssetId, amount: &str) -> anyhow::Result<Amount> {
        parse_typed_amount(amount, &self.records[usize::from(asset.0)])
            .map_err(|error| anyhow!("{option} {amount:?} {error}"))
    }

    fn list_codes(&self) -> String {
        self.records.iter().map(|asset| asset.code.as_str()).collect::<Vec<_>>().join(", ")
    }
}

#[cfg(test)]
mod tests {
    use tilbury_light::test_chain::{Churn, TestChain};
    use tilbury_types::ChainParameters;

    use super::*;

    #[test]
    fn shorter_proof_replaces_only_a_list_that_it_contradicts() {
        let genesis = TestChain::new(ChainParameters::new(0, 4), Churn::Pool).get_genesis().clone();
        let build_record = |code: &str| AssetRecord { code: code.into(), ..genesis.assets[0].clone() };
        let records = ["USD", "GOLD", "TIN"].map(build_record).into();
        let mut list =
            AssetList { records, default_asset: None, chain_id: genesis.compute_chain_id(), default_path: None };
        for (code, expected_codes) in [("GOLD", "USD, GOLD, TIN"), ("TIN", "USD, TIN")] {
            list.update_records(&["USD", code].map(build_record), Output { is_json: true });
            assert_eq!(list.list_codes(), expected_codes);
        }
    }

    #[test]
    fn asset_without_a_proof_is_not_adopted() {
        let genesis = TestChain::new(ChainParameters::new(0, 4), Churn::Pool).get_genesis().clone();
        let invented_asset = AssetRecord { code: "GOLD".into(), decimals: 6, ..genesis.assets[0].clone() };
        let content = AssetFile {
            chain_id: genesis.compute_chain_id(),
            assets: [genesis.assets.clone(), vec![invented_asset]].concat(),
            proof: None,
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        serde_json::to_writer(&file, &content).unwrap();
        assert_eq!(AssetList::load(&genesis, Some(file.path())).unwrap().records, genesis.assets);
    }
}
