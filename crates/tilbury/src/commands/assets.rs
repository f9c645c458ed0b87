//! The assets that a command knows: those of the genesis document, and those that a proof has shown since.
//!
//! An asset's code and precision never change, so a stored list stays true. It can only be incomplete, unless it is from an
//! abandoned fork.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tilbury_client::{find_asset, read_small_file, write_file_atomically};
use tilbury_payment_file::parse_typed_amount;
use tilbury_types::state::is_valid_asset_definition;
use tilbury_types::{Amount, AssetId, AssetRecord, ChainId, Genesis};

use super::trust_arguments::find_state_directory;
use crate::output::Output;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetFile {
    chain_id: ChainId,
    assets: Vec<AssetRecord>,
}

pub(super) struct AssetList {
    /// The assets by index, with the supply, fee and issuer of the latest proof.
    pub(super) records: Vec<AssetRecord>,
    /// Whether `records` has definitions from `--assets` that neither the genesis document nor a proof confirms.
    pub(super) is_unverified: bool,
    /// The only asset of the genesis document. It stays the default, so that adding an asset breaks no script.
    default_asset: Option<AssetId>,
    chain_id: ChainId,
    default_path: Option<PathBuf>,
}

fn read_asset_file(path: &Path, chain_id: ChainId, genesis: &Genesis) -> anyhow::Result<Vec<AssetRecord>> {
    let file: AssetFile = serde_json::from_slice(&read_small_file(path)?)?;
    ensure!(file.chain_id == chain_id, "it is for chain {}, expected {chain_id}", file.chain_id);
    let [definitions, genesis_definitions] = [&file.assets, &genesis.assets]
        .map(|assets| assets.iter().map(|it| (&it.code, it.decimals)).collect::<Vec<_>>());
    let is_valid = definitions.iter().all(|(code, decimals)| is_valid_asset_definition(code, *decimals));
    ensure!(is_valid && definitions.starts_with(&genesis_definitions), "its assets are not those of this chain");
    Ok(file.assets)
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
    /// Reads the list in `path`, or else the chain's list in the state directory.
    pub(super) fn load(genesis: &Genesis, path: Option<&Path>) -> anyhow::Result<Self> {
        let chain_id = genesis.compute_chain_id();
        let default_path = find_default_path(&chain_id);
        let records = match path {
            Some(path) => {
                read_asset_file(path, chain_id, genesis).with_context(|| format!("--assets {}", path.display()))?
            }
            // The next proof replaces a default list that is missing or damaged.
            None => (default_path.as_ref().and_then(|path| read_asset_file(path, chain_id, genesis).ok()))
                .unwrap_or_else(|| genesis.assets.clone()),
        };
        let is_unverified = path.is_some() && records.len() > genesis.assets.len();
        Ok(Self {
            records,
            is_unverified,
            default_asset: (genesis.assets.len() == 1).then_some(AssetId(0)),
            chain_id,
            default_path,
        })
    }

    /// Returns the content of the file that `--assets` reads.
    pub(super) fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(&AssetFile { chain_id: self.chain_id, assets: self.records.clone() })
            .expect("keys are strings")
    }

    /// Adopts `proven_assets`, and stores them as the default list.
    pub(super) fn update_records(&mut self, proven_assets: &[AssetRecord], output: Output) {
        let is_consistent = proven_assets
            .iter()
            .zip(&self.records)
            .all(|(it, own)| (&it.code, it.decimals) == (&own.code, own.decimals));
        if proven_assets.len() < self.records.len() && is_consistent && !self.is_unverified {
            return;
        }
        (self.records, self.is_unverified) = (proven_assets.into(), false);
        let Some(path) = &self.default_path else { return };
        let write_list = || {
            tilbury_files::create_directory(path.parent().context("the path has no directory")?)?;
            anyhow::Ok(write_file_atomically(path, &self.to_bytes())?)
        };
        if let Err(error) = write_list() {
            output.print_warning(format_args!("the list of assets was not saved to {}: {error:#}", path.display()));
        }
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
        let mut list = AssetList {
            records,
            is_unverified: false,
            default_asset: None,
            chain_id: genesis.compute_chain_id(),
            default_path: None,
        };
        for (code, expected_codes) in [("GOLD", "USD, GOLD, TIN"), ("TIN", "USD, TIN")] {
            list.update_records(&["USD", code].map(build_record), Output { is_json: true });
            assert_eq!(list.list_codes(), expected_codes);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: an invented asset is accepted")]
    fn known_issue_asset_file_is_not_authenticated() {
        let genesis = TestChain::new(ChainParameters::new(0, 4), Churn::Pool).get_genesis().clone();
        let invented_asset = AssetRecord { code: "GOLD".into(), decimals: 6, ..genesis.assets[0].clone() };
        let content = AssetFile {
            chain_id: genesis.compute_chain_id(),
            assets: [genesis.assets.clone(), vec![invented_asset]].concat(),
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        serde_json::to_writer(&file, &content).unwrap();
        assert!(AssetList::load(&genesis, Some(file.path())).is_err(), "known issue: an invented asset is accepted");
    }
}
