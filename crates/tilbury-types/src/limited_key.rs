//! Limited keys: keys that pay from an account, within limits that its signers have set.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amount, AssetId, Domain, MAX_ASSET_LIMIT_COUNT, Reference, ShortBytes, TransactionError, hash_value,
};

/// What a limited key can spend of one asset. Both limits count fees and account prices too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AssetLimit {
    /// The asset.
    pub asset: AssetId,
    /// The highest cost of one leg.
    pub max_payment: Amount,
    /// The highest sum of costs in any 24 hours.
    pub daily_limit: Amount,
}

/// Everything that a limited key may do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyLimits {
    /// The last Unix second in which the key can sign.
    pub expiry_s: u32,
    /// 1 to [`MAX_ASSET_LIMIT_COUNT`] limits, in strictly ascending order of asset. The key cannot use another asset.
    pub assets: Vec<AssetLimit>,
}

/// The content of [`crate::Leg::SetLimitedKey`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitedKeyChange {
    /// The asset of the fee.
    pub fee_asset: AssetId,
    /// The public key.
    pub key: Address,
    /// Its new limits, or `None` to remove it.
    pub limits: Option<KeyLimits>,
}

impl LimitedKeyChange {
    /// Checks the limits that do not depend on the state.
    ///
    /// # Errors
    /// Returns [`TransactionError::InvalidAssetLimits`].
    pub fn check_structure(&self) -> Result<(), TransactionError> {
        let Some(KeyLimits { assets, .. }) = &self.limits else { return Ok(()) };
        let is_valid = (1..=MAX_ASSET_LIMIT_COUNT).contains(&assets.len())
            && assets.is_sorted_by(|first, second| first.asset < second.asset);
        if is_valid { Ok(()) } else { Err(TransactionError::InvalidAssetLimits) }
    }

    /// Returns the reference of the leg's receipt. It has the hash of the limits, so a receipt proves which were set.
    pub(crate) fn to_reference(&self) -> Reference {
        let bytes = match &self.limits {
            Some(limits) => [&b"limit key "[..], &hash_value(Domain::KeyLimits, limits).0].concat(),
            None => b"remove key".to_vec(),
        };
        Reference::Invoice(ShortBytes::new(&bytes).expect("the reference has at most 42 bytes"))
    }
}
