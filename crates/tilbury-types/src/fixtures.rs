//! Deterministic keys and a genesis document for tests and simulations. Anyone can derive these secret keys.

use alloc::format;
use alloc::vec::Vec;

use crate::{
    Allocation, Amount, AssetRecord, BlsSecretKey, BlsSignature, ChainId, ChainParameters, Ed25519SecretKey, Endpoint,
    GENESIS_FORMAT_VERSION, Genesis, GenesisValidator, Hash, QuorumSignature, STAKING_ASSET, Seat, SeatIndex,
    SignerBitmap, Stake, Statement, ValidatorSet, compute_allocations_hash,
};

/// The `ceremony_id` of [`build_genesis`].
pub const CEREMONY_ID: Hash = Hash([0xce; 32]);
/// The balance that [`build_genesis`] gives each owner, each account and the authority.
pub const INITIAL_BALANCE: Amount = Amount(1_000_000_000);
/// The transaction fee of the single asset of [`build_genesis`].
pub const FEE: Amount = Amount(10);

fn derive_seed(role_tag: u8, index: usize) -> [u8; 32] {
    let mut seed = [role_tag; 32];
    seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
    seed
}

/// Returns the vote key of validator `index`.
pub fn derive_vote_key(index: usize) -> BlsSecretKey {
    BlsSecretKey::from_seed(derive_seed(b'v', index))
}

/// Returns the owner key of validator `index`.
pub fn derive_owner_key(index: usize) -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed(derive_seed(b'o', index))
}

/// Returns the network key of node `index`.
pub fn derive_network_key(index: usize) -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed(derive_seed(b'n', index))
}

/// Returns the key of user account `index`.
pub fn derive_account_key(index: usize) -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed(derive_seed(b'a', index))
}

/// Returns the key of the authority account, which is also the issuer of the asset.
pub fn derive_authority_key() -> Ed25519SecretKey {
    Ed25519SecretKey::from_seed(derive_seed(b'A', 0))
}

/// Returns the genesis registration of validator `index`.
pub fn build_genesis_validator(index: usize, stake: Stake) -> GenesisValidator {
    let network_key = derive_network_key(index).get_network_key();
    let endpoint = Endpoint { network_key, address: format!("127.0.0.1:{}", 20_000 + index) };
    GenesisValidator::sign(&CEREMONY_ID, &derive_owner_key(index), &derive_vote_key(index), endpoint, stake)
}

/// Returns a test network in which validator `i` has bonded `stakes[i]`, with `account_count` user accounts.
///
/// Validators from index `parameters.seat_count` are on standby.
pub fn build_genesis(
    parameters: ChainParameters,
    stakes: &[Stake],
    account_count: usize,
) -> (Genesis, Vec<Allocation>) {
    let validators = stakes.iter().enumerate().map(|(index, stake)| build_genesis_validator(index, *stake));
    build_genesis_with_validators(parameters, validators.collect(), account_count)
}

/// Returns a test network with the candidates `validators` and `account_count` user accounts.
pub fn build_genesis_with_validators(
    parameters: ChainParameters,
    validators: Vec<GenesisValidator>,
    account_count: usize,
) -> (Genesis, Vec<Allocation>) {
    let authority = derive_authority_key().get_address();
    let owners = validators.iter().map(|validator| validator.owner);
    let accounts = (0..account_count).map(|index| derive_account_key(index).get_address());
    let mut allocations: Vec<_> = (owners.chain(accounts).chain([authority]))
        .map(|address| Allocation { address, asset: STAKING_ASSET, amount: INITIAL_BALANCE })
        .collect();
    allocations.sort_unstable_by_key(|allocation| allocation.address);
    let bonded_amount: u64 = validators.iter().map(|validator| validator.stake.0).sum();
    let supply = Amount(bonded_amount + INITIAL_BALANCE.0 * allocations.len() as u64);
    let genesis = Genesis {
        format_version: GENESIS_FORMAT_VERSION,
        network_name: "test".into(),
        is_test_network: true,
        ceremony_id: CEREMONY_ID,
        parameters,
        authority,
        assets: alloc::vec![AssetRecord { code: "USD".into(), decimals: 2, supply, fee: FEE, issuer: authority }],
        allocations_hash: compute_allocations_hash(&allocations),
        validators,
    };
    (genesis, allocations)
}

/// Returns the set whose seats hold the given pairs of validator index and stake.
///
/// # Panics
/// Panics if `members` is not a valid set.
pub fn build_validator_set(members: impl IntoIterator<Item = (usize, Stake)>) -> ValidatorSet {
    let to_seat = |(index, stake)| Seat { vote_key: derive_vote_key(index).get_public_key(), stake };
    ValidatorSet::new(members.into_iter().map(to_seat).collect()).expect("members are a valid set")
}

/// Returns the aggregate signature of `statement` by the validators with `signer_indices`, which need not be a quorum.
///
/// # Panics
/// Panics if there is no signer, or if one has no seat in `set`.
pub fn sign_as_validators(
    chain_id: &ChainId,
    set: &ValidatorSet,
    statement: &Statement,
    signer_indices: impl IntoIterator<Item = usize>,
) -> QuorumSignature {
    let message = statement.to_message(chain_id);
    let (seats, signatures): (Vec<SeatIndex>, Vec<BlsSignature>) = (signer_indices.into_iter().map(derive_vote_key))
        .map(|key| (set.find_seat(&key.get_public_key()).expect("every signer has a seat"), key.sign(&message)))
        .unzip();
    QuorumSignature {
        signers: SignerBitmap::from_signers(set.get_seats().len(), seats),
        aggregate: BlsSignature::aggregate(&signatures).expect("there is at least one signer"),
    }
}
