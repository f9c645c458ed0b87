//! The ceremony file: everything in a genesis document except the validators.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use tilbury_api::parse_amount;
use tilbury_ledger::{ExportedState, InitialState};
use tilbury_types::{Address, Amount, AssetRecord, ChainParameters, DEFAULT_BLOCK_LIMIT, Stake};
use toml::value::{Datetime, Offset};

use crate::balances_file::read_balances;
use crate::exported_file::read_exported_state;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CeremonyDocument {
    pub(crate) network_name: String,
    #[serde(default)]
    pub(crate) is_test_network: bool,
    genesis_time: Datetime,
    authority: Option<Address>,
    balances_file: Option<PathBuf>,
    pub(crate) exported_state_file: Option<PathBuf>,
    #[serde(default)]
    parameters: ParameterOverrides,
    #[serde(default)]
    assets: Vec<AssetDocument>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct ParameterOverrides {
    seat_count: Option<u16>,
    max_swap_count: Option<u16>,
    slot_duration_ms: Option<u64>,
    epoch_length: Option<u64>,
    switch_delay: Option<u64>,
    unbonding_period_ms: Option<u64>,
    trusting_period_ms: Option<u64>,
    minimum_stake: Option<String>,
    max_block_transaction_count: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AssetDocument {
    code: String,
    decimals: u8,
    fee: String,
    issuer: Option<Address>,
}

/// The source of the initial balances.
pub(crate) enum Balances<'a> {
    File(&'a Path),
    Exported(InitialState),
}

const DEFAULT_SEAT_COUNT: u16 = 45;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

impl CeremonyDocument {
    pub(crate) fn read_file(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)?;
        // The error's own text quotes the line, which is a secret if `path` is a key file.
        let mut document: Self = toml::from_str(&text).map_err(|error| {
            let preceding_bytes = text.bytes().take(error.span().map_or(0, |span| span.start));
            format!("line {}: {}", 1 + preceding_bytes.filter(|byte| *byte == b'\n').count(), error.message())
        })?;
        if document.network_name.trim().is_empty() {
            return Err("network_name is empty".into());
        }
        for named_path in [&mut document.balances_file, &mut document.exported_state_file].into_iter().flatten() {
            *named_path = path.with_file_name(&*named_path);
        }
        Ok(document)
    }

    /// Returns the authority, the assets with a supply of zero, and where the balances come from.
    pub(crate) fn read_accounts(&self) -> Result<(Address, Vec<AssetRecord>, Balances<'_>)> {
        match (self.authority, &self.balances_file, &self.exported_state_file) {
            (Some(authority), Some(path), None) => Ok((authority, self.build_assets(authority)?, Balances::File(path))),
            (None, None, Some(path)) if self.assets.is_empty() => {
                let ExportedState { authority, mut assets, initial_state, .. } = read_exported_state(path)?;
                assets.iter_mut().for_each(|asset| asset.supply = Amount(0));
                Ok((authority, assets, Balances::Exported(initial_state)))
            }
            _ => {
                Err("the file must have either authority, balances_file and assets, or exported_state_file alone"
                    .into())
            }
        }
    }

    fn build_assets(&self, authority: Address) -> Result<Vec<AssetRecord>> {
        let build_asset = |AssetDocument { code, decimals, fee, issuer }: &AssetDocument| {
            let fee = parse_amount(fee, *decimals).map_err(|error| format!("fee of {code}: {error}"))?;
            let issuer = issuer.unwrap_or(authority);
            Ok(AssetRecord { code: code.clone(), decimals: *decimals, supply: Amount(0), fee, issuer })
        };
        self.assets.iter().map(build_asset).collect()
    }

    pub(crate) fn build_parameters(&self, assets: &[AssetRecord]) -> Result<ChainParameters> {
        let genesis_time_ms = convert_to_unix_ms(self.genesis_time).ok_or(
            "genesis_time must be a date and time from 1970 on with a UTC offset, such as 2027-03-01T12:00:00Z",
        )?;
        let overrides = &self.parameters;
        let defaults = ChainParameters::new(genesis_time_ms, overrides.seat_count.unwrap_or(DEFAULT_SEAT_COUNT));
        let staking_decimals = assets.first().ok_or("assets must have at least one entry")?.decimals;
        let minimum_stake = overrides.minimum_stake.as_ref().map(|text| parse_amount(text, staking_decimals));
        let minimum_stake = minimum_stake.transpose().map_err(|error| format!("minimum_stake: {error}"))?;
        Ok(ChainParameters {
            max_swap_count: overrides.max_swap_count.unwrap_or(defaults.max_swap_count),
            slot_duration_ms: overrides.slot_duration_ms.unwrap_or(defaults.slot_duration_ms),
            epoch_length: overrides.epoch_length.unwrap_or(defaults.epoch_length),
            switch_delay: overrides.switch_delay.unwrap_or(defaults.switch_delay),
            unbonding_period_ms: overrides.unbonding_period_ms.unwrap_or(defaults.unbonding_period_ms),
            trusting_period_ms: overrides.trusting_period_ms.unwrap_or(defaults.trusting_period_ms),
            minimum_stake: minimum_stake.map_or(defaults.minimum_stake, |amount| Stake(amount.0)),
            max_block_transaction_count: (overrides.max_block_transaction_count).unwrap_or(DEFAULT_BLOCK_LIMIT),
            ..defaults
        })
    }
}

impl Balances<'_> {
    pub(crate) fn read_initial_state(
        self,
        assets: &[AssetRecord],
        report_progress: impl Fn(f64),
    ) -> Result<InitialState> {
        Ok(match self {
            Self::File(path) => {
                InitialState { allocations: read_balances(path, assets, report_progress)?, carried: None }
            }
            Self::Exported(state) => state,
        })
    }
}

fn convert_to_unix_ms(datetime: Datetime) -> Option<u64> {
    let offset_minutes = match datetime.offset? {
        Offset::Z => 0,
        Offset::Custom { minutes } => i64::from(minutes),
    };
    let local_time = humantime::parse_rfc3339(&Datetime { offset: Some(Offset::Z), ..datetime }.to_string()).ok()?;
    let local_time_ms = u64::try_from(local_time.duration_since(UNIX_EPOCH).ok()?.as_millis()).ok()?;
    local_time_ms.checked_add_signed(-offset_minutes * 60_000)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn applies_the_offset_and_refuses_a_time_without_one() {
        let convert_text = |text: &str| convert_to_unix_ms(text.parse().unwrap());
        for text in ["2027-03-01T12:00:00Z", "2027-03-01 17:30:00+05:30", "2027-03-01T05:00:00.000-07:00"] {
            assert_eq!(convert_text(text), Some(1_803_902_400_000), "{text}");
        }
        for text in ["2027-03-01T12:00:00", "2027-03-01", "1970-01-01T00:00:00+01:00"] {
            assert_eq!(convert_text(text), None, "{text}");
        }
    }
}
