//! The contract between the replica and a consensus engine, whose messages and stored state are opaque bytes.

use std::sync::Arc;

use bytes::Bytes;
use tilbury_ledger::ExecutedBlock;
use tilbury_types::{
    Block, BlockId, BlockTemplate, BlsPublicKey, FinalityProof, FinalizedTip, Hash, Height, NetworkKey, Operation,
    Slot, Time,
};

/// A consensus state machine. The same inputs always produce the same effects.
pub trait Engine {
    /// Handles `input`, and returns the effects in the order in which they must be executed.
    fn handle(&mut self, time: Time, input: EngineInput) -> Vec<EngineEffect>;

    /// Returns the [`Time::monotonic_us`] at which [`EngineInput::Timer`] is due.
    fn get_next_deadline_us(&self) -> u64;

    /// Returns whether the node follows the chain's head.
    fn is_caught_up(&self) -> bool;
}

/// Identifies an [`EngineEffect::Persist`]. IDs ascend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PersistId(pub u64);

/// An event for the engine. It ignores an answer to an effect that it has not emitted, or that has become obsolete.
#[derive(Debug)]
pub enum EngineInput {
    /// The deadline has passed.
    Timer,
    /// A connection is established, with the vote key that the peer has proven. It precedes the peer's messages.
    PeerConnected(NetworkKey, Option<BlsPublicKey>),
    /// The connection is closed.
    PeerDisconnected(NetworkKey),
    /// A peer's unverified payload. Payloads may be lost, repeated and reordered.
    Message(NetworkKey, Bytes),
    /// Send this peer the request for the block with this hash, which an [`EngineEffect::FetchBlock`] named.
    RequestBlock(NetworkKey, Hash),
    /// Answers [`EngineEffect::FetchBatches`]. The batches stay until the block is final or discarded.
    BatchesAvailable(Hash),
    /// Answers [`EngineEffect::ExecuteBlock`]: the block is valid.
    BlockExecuted(Arc<ExecutedBlock>),
    /// Answers [`EngineEffect::FetchBatches`] or [`EngineEffect::ExecuteBlock`]: the block is invalid on every node.
    BlockInvalid(Hash),
    /// Answers [`EngineEffect::BuildBlock`] with an unsigned block whose batches the node holds.
    BlockBuilt(Arc<Block>),
    /// Answers [`EngineEffect::BuildBlock`]: no block was built for this slot.
    BuildFailed(Slot),
    /// This [`EngineEffect::Persist`], and every earlier one and every earlier finalization, is on disk.
    Persisted(PersistId),
    /// The ledger has moved to a verified final block above the last [`EngineEffect::Finalize`]. That block is on disk
    /// before any later [`EngineEffect::Persist`] completes.
    ///
    /// Outstanding fetches and executions may stay unanswered: the engine repeats those that descend from the tip.
    Synced(Box<FinalizedTip>),
    /// Ends an [`EngineEffect::Sync`], with the peers that did not serve what they claimed.
    SyncFinished(Vec<NetworkKey>),
}

/// An action that the engine asks for.
#[derive(Debug)]
pub enum EngineEffect {
    /// Send the payload to one peer.
    Send(NetworkKey, Bytes),
    /// Send the payload to every connected peer.
    Broadcast(Bytes),
    /// Schedule requests for the block with this hash, first to these peers, until [`EngineEffect::EndBlockFetch`].
    FetchBlock(Hash, Vec<NetworkKey>),
    /// The block with this hash has arrived, or is no longer needed.
    EndBlockFetch(Hash),
    /// Obtain the batches of the block with this hash, first from these peers. A repetition adds peers.
    FetchBatches(Hash, Arc<Block>, Vec<NetworkKey>),
    /// Execute the block with this hash and verify its signatures. Its parent is executed and its batches are held.
    ExecuteBlock(Hash, Arc<Block>),
    /// Build a block on an executed parent.
    BuildBlock {
        /// The fields that consensus chooses.
        template: BlockTemplate,
        /// Whether the block must name no batch.
        is_empty: bool,
    },
    /// Append `blocks` and `state` to the log and sync it. Then replace the signer file.
    Persist {
        /// The ID to answer with.
        id: PersistId,
        /// Blocks whose batches are held, parents first.
        blocks: Vec<Arc<Block>>,
        /// The encoded state record, if it changed.
        state: Option<Vec<u8>>,
        /// The content of the signer file, if it changed.
        signer_state: Option<Vec<u8>>,
    },
    /// The executed blocks, ascending from the child of the last final block, are final. The proof proves the last.
    Finalize(Vec<BlockId>, Box<FinalityProof>),
    /// A commit certificate for an executed block that is not final yet.
    Committed(Box<FinalityProof>),
    /// Gossip the operation and offer it to proposals, unless it has no effect.
    SubmitOperation(Operation),
    /// Download final blocks from these peers, the first of which claims this finalized height.
    Sync(Vec<NetworkKey>, Height),
    /// Release the batches and results of these unfinalized blocks, and stop fetching for them.
    DiscardBlocks(Vec<Hash>),
    /// The expected proposers of the next slots, in ascending order of slot.
    NextProposers(Vec<(Slot, NetworkKey)>),
    /// The peer sent a payload that no honest peer sends, for this reason.
    InvalidMessage(NetworkKey, String),
}
