//! Domain-separated SHA-256.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

define_bytes! {
    /// A SHA-256 digest.
    Hash[32]
}
define_bytes! {
    /// The hash of the genesis document.
    ChainId[32]
}

impl Hash {
    /// Returns the first `LENGTH` bytes.
    #[inline]
    pub fn to_prefix<const LENGTH: usize>(&self) -> [u8; LENGTH] {
        const { assert!(LENGTH <= size_of::<Self>()) };
        core::array::from_fn(|index| self.0[index])
    }

    /// Returns the concatenation of `pair`.
    #[inline]
    pub fn join_pair(pair: &[Self; 2]) -> [u8; 64] {
        [pair[0].0, pair[1].0].as_flattened().try_into().expect("two hashes have 64 bytes")
    }
}

/// The first byte of every hashed or signed message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Domain {
    /// The genesis document.
    Genesis = 0,
    /// A block header.
    Header = 1,
    /// A block body.
    Body = 2,
    /// The attestation list of a block.
    Attestations = 3,
    /// The seats of a validator set.
    ValidatorSet = 4,
    /// A transaction ID.
    TransactionId = 5,
    /// The message of a transaction's authorization.
    Authorization = 6,
    /// A batch digest.
    Batch = 7,
    /// A leaf of a receipt tree.
    ReceiptLeaf = 8,
    /// A leaf of the history tree.
    HistoryLeaf = 9,
    /// An inner node of a receipt tree or of the history tree.
    MerkleNode = 10,
    /// The leaf count and top node of a receipt tree or of the history tree.
    MerkleRoot = 11,
    /// The path of an account in the account tree.
    AccountPath = 12,
    /// A leaf of the account tree.
    AccountLeaf = 13,
    /// An inner node of the account tree.
    AccountNode = 14,
    /// The state root.
    StateRoot = 15,
    /// The state outside the account tree: assets, staking and the replay window.
    SystemState = 16,
    /// A statement signed with a vote key.
    Statement = 17,
    /// A proof of possession of a vote key.
    Possession = 18,
    /// An owner's signature on a genesis registration.
    GenesisRegistration = 19,
    /// The genesis allocation list.
    Allocations = 20,
    /// A checkpoint file signed by the operator of a light client.
    CheckpointFile = 21,
    /// One expiry bucket of the replay window.
    ReplayBucket = 22,
    /// The parameters of a genesis ceremony.
    Ceremony = 23,
    /// The checksum of a light client's stored state.
    LightClientState = 24,
    /// The path of a record in a staking table.
    RecordPath = 25,
    /// A leaf of a staking table.
    RecordLeaf = 26,
    /// The `allocations_hash` of a chain that starts with protocol version 2.
    Version2Allocations = 27,
    /// The sender and salt of a transfer that executes once.
    SingleUseSalt = 28,
    /// A process key's signature of a peer connection.
    ConnectionBinding = 29,
    /// The network key and the process key of a validator's process.
    ProcessIdentity = 30,
    /// The position of a seat in the order of a term's fallback rounds.
    FallbackOrder = 31,
    /// The `system_hash` of a version 2 state.
    GovernedSystemState = 32,
    /// The `extension_hash` that signals support for a protocol version.
    VersionSignal = 33,
    /// The `allocations_hash` of a chain that starts with protocol version 3.
    Version3Allocations = 34,
    /// A vote key's signature of its process's request for grants.
    GrantRequest = 35,
    /// A vote key's signature of a grant.
    Grant = 36,
    /// The name and part index from which a key's ID is derived.
    KeyId = 37,
    /// The owner and ID of an idempotency key.
    KeyEntry = 38,
    /// The transfer and expiry of a paid invoice.
    InvoiceEntry = 39,
    /// The `allocations_hash` of a chain that starts with protocol version 4.
    Version4Allocations = 40,
    /// The ID from which those of a term's reward receipts are derived.
    RewardId = 41,
    /// The ID of an offline compound transaction that has run without a refusal.
    Completion = 42,
    /// The `allocations_hash` of a chain that starts with protocol version 5.
    Version5Allocations = 43,
    /// The `allocations_hash` of a chain that starts with protocol version 6.
    Version6Allocations = 44,
    /// The limits of a limited key, in the receipt that sets them.
    KeyLimits = 45,
    /// An operator's grant of the right to sign checkpoint files.
    CheckpointDelegation = 60,
    /// An operator's grant of access to its gateways.
    AccessGrant = 61,
    /// An account's consent that a customer of a gateway's operator reads it.
    ReadConsent = 62,
    /// The position that a terminal or bridge leaves with its gateways.
    ConsumerPosition = 70,
    /// The receipt ID from which a hold's ID is derived.
    HoldId = 48,
    /// A requested hold.
    HoldRequest = 49,
    /// The reference of a hold, in its terms receipt.
    HoldReference = 50,
    /// The `summary_hash` of a version 4 state.
    HoldingsSummary = 51,
    /// The address of the notices of a recipient of holds.
    NoticeAccount = 55,
}

/// Incremental SHA-256 whose input starts with a domain tag.
#[derive(Clone, Debug)]
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash in `domain`.
    #[inline]
    pub fn new(domain: Domain) -> Self {
        Self(Sha256::new_with_prefix([domain as u8]))
    }

    /// Appends `bytes`.
    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// Appends the canonical encoding of `value`.
    #[inline]
    pub fn update_value<T: BorshSerialize + ?Sized>(&mut self, value: &T) {
        value.serialize(self).expect("writing to a hasher does not fail");
    }

    /// Returns the digest.
    #[inline]
    pub fn finalize(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl borsh::io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> borsh::io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> borsh::io::Result<()> {
        Ok(())
    }
}

/// Returns `SHA-256(domain || parts[0] || parts[1] || ...)`.
#[inline]
pub fn hash_bytes(domain: Domain, parts: &[&[u8]]) -> Hash {
    let mut hasher = Hasher::new(domain);
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Returns `SHA-256(domain || encode(value))`.
#[inline]
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: Domain, value: &T) -> Hash {
    let mut hasher = Hasher::new(domain);
    hasher.update_value(value);
    hasher.finalize()
}
