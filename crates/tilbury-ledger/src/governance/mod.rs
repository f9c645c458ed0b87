//! The governance state: roles, assets, fees, the block limit, the protocol version, and the controls of accounts.
//!
//! A version 1 state has it too, with the values of the genesis document, but does not commit to it.

mod actions;
mod charges;
mod compound_charges;
mod fee_caps;
mod key_quotas;
mod limited_keys;
mod versions;

use std::collections::BTreeMap;
use std::sync::Arc;

use tilbury_types::{
    Address, Amount, AssetId, BlsPublicKey, Genesis, GovernanceState, PROTOCOL_VERSION_2, ProtocolRules,
};

pub(crate) use self::charges::FeeTerms;
pub(crate) use self::compound_charges::CompoundFees;
pub(crate) use self::fee_caps::FeeCaps;
pub(crate) use self::key_quotas::KeyQuotas;
pub(crate) use self::limited_keys::Allowance;
use crate::holdings::Holdings;
use crate::state::accounts::PathPrefix;
use crate::state::tree::Tree;
use crate::{AccountControls, CarriedState, LedgerError};

/// The account price of a chain that starts with protocol version 2, in fees.
const DEFAULT_ACCOUNT_PRICE_FACTOR: u64 = 10;

/// The governance state after a block. Cloning copies no record.
#[derive(Clone, Debug)]
pub(crate) struct Governance {
    pub(crate) state: Arc<GovernanceState>,
    pub(crate) controls: Tree<Arc<AccountControls>>,
    /// The vote keys whose latest block signalled the scheduled version, in ascending order.
    pub(crate) signalling_keys: Vec<BlsPublicKey>,
    pub(crate) fee_caps: FeeCaps,
    pub(crate) key_quotas: KeyQuotas,
    pub(crate) holdings: Holdings,
    /// What limited keys have spent since [`Self::commit_costs`], by account and then by key and asset. It is empty between blocks.
    pub(crate) block_costs: BTreeMap<Address, BTreeMap<(Address, AssetId), Amount>>,
}

impl Governance {
    /// Returns the initial state of a chain that starts with `first_version`. Version 1 gives accounts no price.
    pub(crate) fn from_genesis(genesis: &Genesis, first_version: u16) -> Self {
        let price_factor =
            if ProtocolRules::for_version(first_version).has_governance { DEFAULT_ACCOUNT_PRICE_FACTOR } else { 0 };
        let state = GovernanceState {
            protocol_version: first_version.max(PROTOCOL_VERSION_2),
            schedule: None,
            authority: genesis.authority,
            block_limit: genesis.parameters.max_block_transaction_count,
            assets: genesis.assets.clone(),
            account_prices: genesis
                .assets
                .iter()
                .map(|asset| Amount(asset.fee.0.saturating_mul(price_factor)))
                .collect(),
        };
        Self {
            state: Arc::new(state),
            controls: Tree::default(),
            signalling_keys: Vec::new(),
            fee_caps: FeeCaps::new(),
            key_quotas: KeyQuotas::default(),
            holdings: Holdings::default(),
            block_costs: BTreeMap::new(),
        }
    }

    pub(crate) fn load_carried_state(&mut self, carried: &CarriedState) -> Result<(), LedgerError> {
        if carried.account_prices.len() != self.state.assets.len() {
            return Err(LedgerError::AccountPriceCount(carried.account_prices.len()));
        }
        self.modify_state().account_prices.clone_from(&carried.account_prices);
        self.key_quotas.clone_from(&carried.key_state.quotas);
        let holdings = Holdings::from_carried(&carried.key_state.holdings, self.state.assets.len());
        self.holdings = holdings.ok_or(LedgerError::MalformedHoldings)?;
        carried.controls.iter().for_each(|controls| self.controls.insert(Arc::new(controls.clone())));
        Ok(())
    }

    /// Returns the rules of the next block, unless that can still be a version 1 block.
    pub(crate) fn get_rules(&self) -> ProtocolRules {
        ProtocolRules::for_version(self.state.protocol_version)
    }

    pub(crate) fn get_controls(&self, address: &Address) -> Option<&AccountControls> {
        self.controls.get(address).map(Arc::as_ref)
    }

    /// Returns whether `address`, whose path starts with `prefix`, has a record or an open hold.
    #[inline]
    pub(crate) fn has_controls(&self, address: &Address, prefix: PathPrefix) -> bool {
        self.controls.find(address, prefix.get_upper_bits()).is_some() || self.holdings.is_holder(address, prefix)
    }

    pub(crate) fn is_removed(&self, owner: &Address) -> bool {
        self.get_controls(owner).is_some_and(|controls| controls.is_removed)
    }

    /// Applies `update` to the record of `address`, which it creates if necessary.
    pub(crate) fn update_controls(&mut self, address: Address, update: impl FnOnce(&mut AccountControls)) {
        let mut controls = self.get_controls(&address).cloned().unwrap_or_else(|| AccountControls::new(address));
        update(&mut controls);
        self.controls.insert(Arc::new(controls));
    }
}
