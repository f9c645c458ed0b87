//! Restricted assets, and the holders that their issuers have admitted.

use tilbury_types::state::MAX_ASSET_COUNT;
use tilbury_types::{Address, AssetId, HoldingKey, HoldingValue};

use super::Holdings;

/// A bit for each asset.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AssetSet([u8; MAX_ASSET_COUNT / 8]);

impl AssetSet {
    #[inline]
    fn contains(&self, asset: AssetId) -> bool {
        self.0.get(usize::from(asset.0 / 8)).is_some_and(|bits| bits >> (asset.0 % 8) & 1 == 1)
    }

    pub(super) fn set_member(&mut self, asset: AssetId, is_member: bool) {
        self.0[usize::from(asset.0 / 8)] ^= u8::from(self.contains(asset) != is_member) << (asset.0 % 8);
    }
}

impl Holdings {
    /// Returns whether `asset` is restricted, and `address` is not among its admitted holders.
    #[inline]
    pub(crate) fn lacks_admission(&self, address: &Address, asset: AssetId) -> bool {
        self.restricted_assets.contains(asset) && self.get_value(&HoldingKey::Admission(asset, *address)).is_none()
    }

    /// Sets whether the existing `asset` is restricted. Its admissions stay.
    pub(crate) fn set_restriction(&mut self, asset: AssetId, is_restricted: bool) {
        self.restricted_assets.set_member(asset, is_restricted);
        self.set_value(HoldingKey::Restriction(asset), is_restricted.then_some(HoldingValue::Flag));
    }

    pub(crate) fn set_admission(&mut self, asset: AssetId, holder: Address, is_admitted: bool) {
        self.set_value(HoldingKey::Admission(asset, holder), is_admitted.then_some(HoldingValue::Flag));
    }
}
