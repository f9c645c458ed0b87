//! The trace file of a test network's node, from which benchmarks compute stages and check promises.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};
use tilbury_types::{BlockId, BlsPublicKey, BlsSignature, Hash, Height, SeatIndex, Slot};

use crate::NodeError;
use crate::clock::{get_monotonic_us, get_time_us};

/// The Unix time at which the monotonic clock read zero. It is read once, so no step of the wall clock can hide a stall.
static BOOT_TIME_US: LazyLock<u64> = LazyLock::new(|| get_time_us().wrapping_sub(get_monotonic_us()));

/// One line of the trace file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceRecord {
    /// Unix time of the event. It follows no step of the wall clock after the process's first record.
    pub time_us: u64,
    /// The event.
    #[serde(flatten)]
    pub event: TraceEvent,
}

/// Something that a node did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum TraceEvent {
    /// The process loaded its data directory.
    Started {
        /// The highest final block on disk.
        finalized: BlockId,
    },
    /// A vote, commit vote, proposal or checkpoint signature is about to leave the process.
    Signed {
        /// The signer.
        vote_key: BlsPublicKey,
        /// The Borsh encoding of the [`tilbury_types::Statement`].
        #[serde(with = "hex")]
        statement: Vec<u8>,
        /// The signature.
        signature: BlsSignature,
    },
    /// One of the fields of this event changed in the consensus state.
    Status {
        /// Height of the head.
        head_height: Height,
        /// The highest justified block.
        justified: BlockId,
        /// Height of the highest final block.
        finalized_height: Height,
        /// The node's seat in the open term.
        seat: Option<SeatIndex>,
        /// As in [`crate::NodeStatus`].
        is_caught_up: bool,
        /// As in [`crate::NodeStatus`].
        is_fenced: bool,
        /// As in [`crate::NodeStatus`].
        is_quorum_reachable: bool,
    },
    /// The node built a block as its proposer.
    Built {
        /// The block.
        block: BlockId,
    },
    /// The node executed a block that is not final yet.
    Executed {
        /// The block.
        block: BlockId,
        /// Time spent in the ledger.
        duration_us: u64,
    },
    /// The node holds a commit certificate.
    Committed {
        /// The committed block.
        block: BlockId,
    },
    /// A block is final and its proof is on disk. Blocks that a restart executes again are not repeated.
    Finalized {
        /// The block.
        block: BlockId,
        /// Its slot.
        slot: Slot,
        /// Its proposer.
        proposer: SeatIndex,
        /// Its `validator_set_hash`.
        validator_set_hash: Hash,
        /// Number of its receipts.
        receipt_count: usize,
        /// Whether it records an attestation whose target is its parent.
        has_parent_attestation: bool,
    },
}

/// Appends to an optional file with one system call per record, so that SIGKILL loses no record.
#[derive(Clone, Default)]
pub(crate) struct TraceFile(Option<Arc<File>>);

impl TraceFile {
    pub(crate) fn open(path: Option<&Path>) -> Result<Self, NodeError> {
        let open_file = |path| {
            OpenOptions::new().create(true).append(true).open(path).map_err(|error| NodeError::from_file(path, error))
        };
        Ok(Self(path.map(open_file).transpose()?.map(Arc::new)))
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.0.is_some()
    }

    pub(crate) fn record_event(&self, event: TraceEvent) {
        let Some(mut file) = self.0.as_deref() else { return };
        let record = TraceRecord { time_us: BOOT_TIME_US.wrapping_add(get_monotonic_us()), event };
        let mut line = serde_json::to_vec(&record).expect("a trace record has only string keys");
        line.push(b'\n');
        if let Err(error) = file.write_all(&line) {
            tracing::warn!(%error, "cannot append to trace_file");
        }
    }
}
