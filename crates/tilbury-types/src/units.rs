//! Integer newtypes of the protocol.

define_integer! {
    /// Number of ancestors of a block. The genesis block has height 0.
    Height(u64)
}
define_integer! {
    /// Index of a wall-clock interval since the genesis time. The genesis block has slot 0.
    Slot(u64)
}
define_integer! {
    /// Index of a validator set's period of service. Election `e` chooses the set of term `e`.
    Term(u64)
}
define_integer! {
    /// Index of one attempt to decide a block. A term's first round is its root's slot plus one.
    Round(u64)
}
define_integer! {
    /// Voting weight, in base units of the staking asset.
    Stake(u64)
}
define_integer! {
    /// Position of a validator in a validator set.
    SeatIndex(u16)
}
define_integer! {
    /// Index of an asset in the genesis asset list.
    AssetId(u16)
}
define_integer! {
    /// Quantity of an asset, in its base units.
    Amount(u64)
}
define_integer! {
    /// Index of an incoming payment stream of an account. Each lane has one consumer.
    Lane(u16)
}

/// The asset that validators bond, and in which staking transactions pay their fee.
pub const STAKING_ASSET: AssetId = AssetId(0);

/// Exclusive upper bound of [`Lane`]. It bounds the size of an account record.
pub const MAX_LANE_COUNT: u16 = 256;
