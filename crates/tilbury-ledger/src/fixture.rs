//! Deterministic keys and genesis documents for test networks, simulations and benchmarks.
//!
//! Anyone can derive these keys, so they protect nothing.
//!
//! ```
//! use tilbury_ledger::fixture::{GenesisBuilder, derive_vote_key};
//!
//! let mut builder = GenesisBuilder::new(4, 1, 100);
//! builder.parameters.epoch_length = 8;
//! builder.parameters.switch_delay = 2;
//! let (genesis, allocations) = builder.build();
//! assert_eq!(genesis.validate(), Ok(()));
//! assert_eq!(genesis.validators[4].registration.key.vote_key, derive_vote_key(4).get_public_key());
//! assert_eq!(allocations.len(), 100 + 5 + 1);
//! ```

use rayon::prelude::*;
use tilbury_types::fixtures::CEREMONY_ID;
pub use tilbury_types::fixtures::{
    derive_account_key, derive_authority_key, derive_network_key, derive_owner_key, derive_vote_key,
};
use tilbury_types::{
    Address, Allocation, Amount, AssetId, AssetRecord, ChainId, ChainParameters, Domain, Endpoint,
    GENESIS_FORMAT_VERSION, Genesis, GenesisValidator, Hash, ProvenVoteKey, STAKING_ASSET, Stake,
    compute_allocations_hash, hash_value,
};

/// The asset in which the accounts of [`GenesisBuilder`] hold their balance: `USD`, with 2 decimals.
pub const PAYMENT_ASSET: AssetId = AssetId(1);
/// The default stake of a seated validator.
pub const SEATED_STAKE: Stake = Stake(1_000_000);
/// The default stake of a standby validator. It is lower than [`SEATED_STAKE`], so that elections change no seat.
pub const STANDBY_STAKE: Stake = Stake(999_999);

/// Number of accounts from which keys are derived on all cores.
const MIN_PARALLEL_ACCOUNT_COUNT: usize = 10_000;

/// Returns the address of keyless account `index`, which can only receive. It costs one hash.
pub fn derive_keyless_address(index: usize) -> Address {
    Address(hash_value(Domain::Ceremony, &("keyless", index as u64)).0)
}

/// Returns a state for the chain of `genesis` with about `key_count` keys in the staking asset, which expire over a week.
pub fn build_carried_keys(genesis: &Genesis, key_count: u32) -> crate::CarriedState {
    const HOUR_COUNT: u64 = 168;
    /// Multiplying by an odd number permutes the integers, and fills their upper bits.
    const MULTIPLIER: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;
    let (mut key_state, length) = (crate::CarriedKeyState::default(), u64::from(key_count).div_ceil(HOUR_COUNT));
    for hour in 1..=HOUR_COUNT {
        let entries = (hour * length..(hour + 1) * length).map(|it| MULTIPLIER.wrapping_mul(it.into()).to_le_bytes());
        let expiry_second = (genesis.parameters.genesis_time_ms / 3_600_000 + hour) * 3600;
        key_state.keys.push_bucket(expiry_second, STAKING_ASSET, entries.collect());
    }
    crate::CarriedState { account_prices: vec![Amount(0); genesis.assets.len()], controls: Vec::new(), key_state }
}

/// Returns vote key `key_index` with its proof of possession for `owner`, for `Register` and `RotateVoteKey`.
pub fn prove_vote_key(chain_id: &ChainId, owner: &Address, key_index: usize) -> ProvenVoteKey {
    let key = derive_vote_key(key_index);
    ProvenVoteKey { vote_key: key.get_public_key(), possession_proof: key.prove_possession(&Hash(chain_id.0), owner) }
}

/// The description of a test network. Change the fields, then call [`GenesisBuilder::build`].
#[derive(Clone, Debug)]
pub struct GenesisBuilder {
    /// The chain parameters. `genesis_time_ms` defaults to zero.
    pub parameters: ChainParameters,
    /// The stake of each validator. The first `parameters.seat_count` are seated.
    pub stakes: Vec<Stake>,
    /// The `host:port` of each validator. A validator without an entry gets an empty address.
    pub endpoint_addresses: Vec<String>,
    /// Number of funded accounts from [`derive_account_key`]. They are the first allocations, in index order.
    pub account_count: usize,
    /// Number of funded accounts from [`derive_keyless_address`]. They follow the other accounts.
    pub keyless_account_count: usize,
    /// Each account's balance in [`PAYMENT_ASSET`].
    pub account_balance: Amount,
    /// The balance of each owner and of the authority in the staking asset, in addition to bonded stake.
    pub owner_balance: Amount,
    /// The fee of both assets.
    pub fee: Amount,
}

impl GenesisBuilder {
    /// Describes a network of `seat_count` seated validators, `standby_count` further candidates and
    /// `account_count` funded accounts.
    pub fn new(seat_count: u16, standby_count: usize, account_count: usize) -> Self {
        Self {
            parameters: ChainParameters::new(0, seat_count),
            stakes: [vec![SEATED_STAKE; seat_count.into()], vec![STANDBY_STAKE; standby_count]].concat(),
            endpoint_addresses: Vec::new(),
            account_count,
            keyless_account_count: 0,
            account_balance: Amount(100_000_000_000),
            owner_balance: Amount(1_000_000_000_000_000),
            fee: Amount(1),
        }
    }

    /// Returns the genesis document and its allocations. It costs one BLS signature per validator.
    ///
    /// # Panics
    /// Panics if the supply of an asset exceeds `u64::MAX`.
    pub fn build(&self) -> (Genesis, Vec<Allocation>) {
        let authority = derive_authority_key().get_address();
        let validators: Vec<_> = (0..self.stakes.len()).map(|index| self.sign_validator(index)).collect();
        let mut allocations = self.build_account_allocations();
        let owners = validators.iter().map(|validator| validator.owner).chain([authority]);
        allocations.extend(owners.map(|address| Allocation {
            address,
            asset: STAKING_ASSET,
            amount: self.owner_balance,
        }));
        let build_asset = |code: &str, decimals, asset, bonded_stake: u128| {
            let amounts = allocations.iter().filter(|allocation| allocation.asset == asset);
            let supply = bonded_stake + amounts.map(|allocation| u128::from(allocation.amount.0)).sum::<u128>();
            let supply = Amount(supply.try_into().expect("the supply of an asset fits in 64 bits"));
            AssetRecord { code: code.into(), decimals, supply, fee: self.fee, issuer: authority }
        };
        let bonded_stake = self.stakes.iter().map(|stake| u128::from(stake.0)).sum();
        let genesis = Genesis {
            format_version: GENESIS_FORMAT_VERSION,
            network_name: "tilbury-test".into(),
            is_test_network: true,
            ceremony_id: CEREMONY_ID,
            parameters: self.parameters,
            authority,
            assets: vec![build_asset("TIL", 0, STAKING_ASSET, bonded_stake), build_asset("USD", 2, PAYMENT_ASSET, 0)],
            allocations_hash: compute_allocations_hash(&allocations),
            validators,
        };
        (genesis, allocations)
    }

    fn sign_validator(&self, index: usize) -> GenesisValidator {
        let address = self.endpoint_addresses.get(index).cloned().unwrap_or_default();
        let endpoint = Endpoint { network_key: derive_network_key(index).get_network_key(), address };
        let (owner_key, vote_key) = (derive_owner_key(index), derive_vote_key(index));
        GenesisValidator::sign(&CEREMONY_ID, &owner_key, &vote_key, endpoint, self.stakes[index])
    }

    fn build_account_allocations(&self) -> Vec<Allocation> {
        let build_allocation = |index: usize| {
            let address = match index.checked_sub(self.account_count) {
                None => derive_account_key(index).get_address(),
                Some(keyless_index) => derive_keyless_address(keyless_index),
            };
            Allocation { address, asset: PAYMENT_ASSET, amount: self.account_balance }
        };
        let indices = 0..self.account_count + self.keyless_account_count;
        if self.account_count < MIN_PARALLEL_ACCOUNT_COUNT {
            indices.map(build_allocation).collect()
        } else {
            indices.into_par_iter().map(build_allocation).collect()
        }
    }
}
