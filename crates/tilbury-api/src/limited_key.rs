//! JSON views of limited keys.

use serde::{Deserialize, Serialize};
use tilbury_types::{Address, Amount, AssetLimit, AssetRecord};
use utoipa::ToSchema;

use crate::AmountView;

/// A key that can pay from an account within limits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitedKeyView {
    /// The public key.
    #[schema(value_type = String)]
    pub key: Address,
    /// The last Unix second in which it can sign.
    pub expiry_s: u32,
    /// One item for each asset that it can use.
    pub limits: Vec<LimitView>,
}

/// What a limited key can spend of one asset, with fees and account prices. Amounts are exact decimal values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitView {
    /// The asset's code.
    pub asset: String,
    /// The highest cost of one payment.
    pub max_payment: String,
    /// The highest sum of costs in any 24 hours.
    pub daily_limit: String,
    /// The part of `daily_limit` that the key can spend now.
    pub remaining: String,
}

impl LimitView {
    /// Returns the view of `limit`, of whose daily limit `used_amount` is spent.
    pub fn new(assets: &[AssetRecord], limit: &AssetLimit, used_amount: Amount) -> Self {
        let remaining = Amount(limit.daily_limit.0.saturating_sub(used_amount.0));
        let [max_payment, daily_limit, remaining] =
            [limit.max_payment, limit.daily_limit, remaining].map(|it| AmountView::new(assets, limit.asset, it));
        Self {
            asset: max_payment.asset,
            max_payment: max_payment.value,
            daily_limit: daily_limit.value,
            remaining: remaining.value,
        }
    }
}
