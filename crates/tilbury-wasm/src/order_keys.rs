//! The keys of orders, by the rules that the Rust payer has too.

use serde::Deserialize;
use serde_json::{Value, json};
use tilbury_orders::{Changeover, EarlierOrders, OrderId};
use tilbury_types::{Address, ChainId, Leg, STAKING_ASSET};

use crate::error::CallError;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct KeyRequest {
    account: Address,
    ids: Vec<String>,
    /// The text of the account's changeover file.
    changeover: Option<String>,
    /// Those of the latest verified block.
    protocol_version: u16,
    block_time_ms: u64,
}

/// Returns the first key of each ID in the JSON `input`, or the `code` and `message` with which it must not be signed.
pub(crate) fn derive_keys(chain_id: &ChainId, has_earlier_orders: bool, input: &[u8]) -> Result<Value, CallError> {
    let request: KeyRequest = serde_json::from_slice(input).map_err(CallError::from_input)?;
    let earlier_orders = match request.changeover {
        Some(text) => {
            let describe_error = |error| CallError::from_input(format_args!("invalid changeover: {error}"));
            let changeover = Changeover::from_bytes(text.as_bytes()).map_err(describe_error)?;
            changeover.check_owner(chain_id, &request.account).map_err(describe_error)?;
            EarlierOrders::Listed(changeover)
        }
        None if has_earlier_orders => EarlierOrders::Unknown,
        None => EarlierOrders::None,
    };
    // A key depends only on legs whose receipts omit them, and the package signs none of those.
    let leg = Leg::Cancel { fee_asset: STAKING_ASSET };
    let derive_key = |text: &String| {
        let id = OrderId::parse(text);
        let result = id.check_signing(&leg, request.protocol_version, request.block_time_ms);
        match result.and_then(|()| earlier_orders.check_signing(&id, 0)) {
            Ok(()) => json!({
                "deadlineS": id.build_key(0, &leg, true).deadline_s,
                "isPermanent": id.is_permanent(),
                "isEnforced": earlier_orders != EarlierOrders::Unknown,
            }),
            Err(error) => json!({ "code": <&str>::from(&error), "message": error.to_string() }),
        }
    };
    Ok(request.ids.iter().map(derive_key).collect())
}
