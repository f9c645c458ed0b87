//! The previous contract of a lane that moves: its retirement, and the payouts that its rate limits still count.

use alloy::primitives::{Address, B256, U256, keccak256};
use alloy::providers::Provider;
use alloy::sol_types::SolValue;
use tilbury_types::state::MAX_ASSET_COUNT;

use crate::contract::TilburyBridge::{self, EarlierPayouts};
use crate::{Partner, RelayError};

/// The storage slots among which every release has the mapping `assets`.
const ASSETS_SLOTS: std::ops::Range<u64> = 0..32;
/// The distance from that slot to the one of the mapping `_windows`, since release 0.3.0.
const WINDOWS_SLOT_OFFSET: u64 = 2;
/// The number of subperiods in a period of `RateLimits.sol`.
const SUBPERIOD_COUNT: u64 = 15;

/// A contract without `retireClient` is marked as retired by holding this role itself. Only `relay` heeds that.
fn get_retired_role() -> B256 {
    keccak256("RETIRED_ROLE")
}

/// Returns whether `contract` is retired.
///
/// # Errors
/// Returns [`RelayError::Partner`] if a request fails.
pub async fn is_retired(partner: &Partner, contract: Address) -> Result<bool, RelayError> {
    let bridge = TilburyBridge::new(contract, partner.get_provider());
    let result = if partner.has_fork_recovery(contract).await? {
        bridge.isRetired().call().await
    } else {
        bridge.hasRole(get_retired_role(), contract).call().await
    };
    result.map_err(|error| partner.convert_error(error))
}

/// Retires the frozen `contract`, unless it is retired. The account of `partner` must then be its administrator.
///
/// # Errors
/// Returns the error of [`Partner::send_transaction`].
pub async fn retire_bridge(partner: &mut Partner, contract: Address) -> Result<(), RelayError> {
    let is_resumed = partner.fetch_resumed_contract().await?.is_some_and(|(_, target)| target == contract);
    if !is_resumed && is_retired(partner, contract).await? {
        return Ok(());
    }
    let bridge = TilburyBridge::new(contract, partner.get_provider().clone());
    let request = if partner.has_fork_recovery(contract).await? {
        bridge.retireClient().into_transaction_request()
    } else {
        bridge.grantRole(get_retired_role(), contract).into_transaction_request()
    };
    partner.send_transaction(request).await.map(drop)
}

/// Returns what the frozen `contract` has paid in the last window of each asset. The result does not change with time.
///
/// # Errors
/// Returns [`RelayError::Partner`] if a request fails.
pub async fn fetch_earlier_payouts(partner: &Partner, contract: Address) -> Result<Vec<EarlierPayouts>, RelayError> {
    let bridge = TilburyBridge::new(contract, partner.get_provider());
    let period_s = bridge.PERIOD_S().call().await.map_err(|error| partner.convert_error(error))?;
    let mut payouts = Vec::new();
    for asset in 0..MAX_ASSET_COUNT as u16 {
        let output = bridge.assets(asset).call_raw().await.map_err(|error| partner.convert_error(error))?;
        let (amount, time_s) = match Vec::from_iter(output.chunks(32).map(U256::from_be_slice))[..] {
            [token, ..] if token.is_zero() => continue,
            // Release 0.2.0 has fixed periods.
            [_, _, _, period_index, amount] => (amount.saturating_to(), (period_index + U256::ONE) * period_s),
            [token, _, _] => {
                let window = fetch_window_word(partner, contract, asset, Address::from_word(token.into())).await?;
                let end_subperiod = U256::from(window.wrapping_to::<u128>()) + U256::ONE;
                (window.as_limbs()[2], end_subperiod * period_s / U256::from(SUBPERIOD_COUNT))
            }
            _ => {
                return Err(RelayError::Partner(format!(
                    "contract {contract} has returned no record of asset {asset}"
                )));
            }
        };
        payouts.extend((amount > 0).then_some(EarlierPayouts { asset, amount, timeS: time_s }));
    }
    Ok(payouts)
}

/// Returns the storage word with `lastSubperiod` and `totalAmount` of `asset`, because no function exposes them. The layout
/// depends on the release, and the slot that holds `token` reveals it.
async fn fetch_window_word(
    partner: &Partner,
    contract: Address,
    asset: u16,
    token: Address,
) -> Result<U256, RelayError> {
    let fetch_entry = async |slot: u64| {
        let request = partner.get_provider().get_storage_at(contract, keccak256((asset, slot).abi_encode()).into());
        request.await.map_err(|error| partner.convert_error(error))
    };
    for slot in ASSETS_SLOTS {
        if Address::from_word(fetch_entry(slot).await?.into()) == token {
            return fetch_entry(slot + WINDOWS_SLOT_OFFSET).await;
        }
    }
    Err(RelayError::Partner(format!("the storage of contract {contract} has no record of asset {asset}")))
}
