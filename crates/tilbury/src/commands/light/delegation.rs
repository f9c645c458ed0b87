//! `tilbury light delegate`

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use tilbury_client::{get_unix_time_ms, read_small_file};
use tilbury_light::{DelegationChain, LightClient};
use tilbury_types::{Address, decode, encode};

use crate::commands::account_key::AccountKey;
use crate::commands::client_arguments::{GenesisArguments, parse_operator};
use crate::commands::output_file::write_output_file;
use crate::output::Output;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// Let another key sign checkpoint files in place of the operator key, which can then stay offline.
///
/// Clients need no change of their pinned key. Those of release 0.3.0 and earlier cannot read a delegate's files.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury light delegate --genesis genesis.json --key authority.key --to til1... --output checkpoint.delegation")]
pub(super) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The key file or pkcs11: URI of the operator, or of the delegate that --delegation names.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The delegation to --key, if a delegate hands over to its successor.
    #[arg(long, value_name = "FILE")]
    delegation: Option<PathBuf>,
    /// The address of the account key that will sign.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_operator)]
    to: Address,
    /// The number of days for which clients accept its files. A delegation cannot be revoked.
    #[arg(long, value_name = "N", default_value_t = 90, value_parser = clap::value_parser!(u16).range(1..))]
    valid_days: u16,
    /// The file to write, for `create-checkpoint --delegation`. It is public.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Reads the delegations in `path`, which must end at `key`.
pub(super) fn read_delegations(path: &Path, key: &AccountKey) -> anyhow::Result<DelegationChain> {
    let delegations: DelegationChain =
        decode(&read_small_file(path)?).with_context(|| format!("{} is no delegation file", path.display()))?;
    let (signer, address) = (delegations.get_signer(), key.get_address());
    ensure!(signer == address, "{} is a delegation to {signer}, but --key has the address {address}", path.display());
    Ok(delegations)
}

/// Refuses expired `delegations`, and warns if they expire before a file of `light_client` would.
pub(super) fn check_expiry(delegations: &DelegationChain, light_client: &LightClient) -> anyhow::Result<()> {
    let (parameters, now_ms) = (light_client.get_parameters(), get_unix_time_ms());
    delegations.verify_delegations(light_client.get_chain_id(), parameters.get_slot(now_ms))?;
    let expiry_ms = delegations.find_last_slot().map(|slot| parameters.get_slot_start_ms(slot));
    if let Some(expiry_ms) = expiry_ms.filter(|expiry_ms| *expiry_ms < light_client.get_expiry_ms()) {
        let day_count = expiry_ms.saturating_sub(now_ms).div_ceil(DAY_MS);
        tracing::warn!(day_count, "clients refuse this file once --delegation expires: renew it, and publish again");
    }
    Ok(())
}

impl Arguments {
    pub(super) fn write_delegation(self, output: Output) -> anyhow::Result<()> {
        let (genesis, key) = (self.genesis.read_genesis()?, AccountKey::open(&self.key)?);
        let (chain_id, parameters, now_ms) = (genesis.compute_chain_id(), genesis.parameters, get_unix_time_ms());
        let mut delegations = match &self.delegation {
            Some(path) => read_delegations(path, &key)?,
            None => DelegationChain::new(key.get_address()),
        };
        let last_slot = parameters.get_slot(now_ms + u64::from(self.valid_days) * DAY_MS);
        delegations.add_delegate(&chain_id, self.to, last_slot, |message| key.sign_message(message))?;
        delegations.verify_delegations(&chain_id, parameters.get_slot(now_ms))?;
        write_output_file("--output", &self.output, &encode(&delegations))?;

        let operator = delegations.get_operator_key();
        let expiry_ms = parameters.get_slot_start_ms(delegations.find_last_slot().unwrap_or(last_slot));
        let day_count = expiry_ms.saturating_sub(now_ms).div_ceil(DAY_MS);
        output.print_result(
            &json!({ "operator": operator, "delegate": self.to, "expiry_ms": expiry_ms }),
            format!("{} can sign the checkpoints of {operator} for {day_count} days", self.to),
        )
    }
}
