//! A batch with what this node knows about it, and the reasons for which it is held.

use std::sync::Arc;

use tilbury_signatures::Hint;
use tilbury_types::{Batch, NetworkKey};

/// The state of a batch that waits for a block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pending {
    /// The peer that sent it first, or this node.
    pub(crate) origin: NetworkKey,
    /// Its position in the order of arrival, which is later if it is deferrable.
    pub(crate) sequence: u64,
    /// See [`crate::Gossip::Deferrable`].
    pub(crate) is_deferrable: bool,
    pub(crate) arrival_us: u64,
    pub(crate) fee_status: FeeStatus,
    /// Number of fee checks that it has failed.
    pub(crate) failed_check_count: u8,
    /// Number of its leading transactions that are settled.
    pub(crate) settled_count: usize,
    pub(crate) relay_status: RelayStatus,
}

/// The result of the last [`crate::fees::FeeCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FeeStatus {
    Unchecked,
    Passed,
    /// The check is repeated after the next finalization, because the origin may be ahead of this node.
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RelayStatus {
    NotRequested,
    Requested,
    Relayed,
}

#[derive(Debug)]
pub(crate) struct PooledBatch {
    pub(crate) batch: Arc<Batch>,
    pub(crate) has_valid_signatures: Option<bool>,
    /// Whether a third of the stake has verified it. See [`crate::confirmations`].
    is_confirmed: bool,
    /// The hints that came with it, until a verification job takes them.
    pub(crate) hints: Vec<Hint>,
    /// Whether a running verification job has it.
    pub(crate) is_verifying: bool,
    /// Number of pinned blocks that name it.
    pub(crate) pin_count: usize,
    /// Number of those whose signatures are skipped. The batch is not verified ahead while there is one.
    pub(crate) skip_count: usize,
    /// Number of recent final blocks that name it.
    pub(crate) final_count: usize,
    /// `None` if it is settled, evicted, or only known from a block.
    pub(crate) pending: Option<Pending>,
    /// Set only by [`tilbury_types::mutation::Mutation::LoseBatchOnSecondCopy`].
    pub(super) is_lost: bool,
}

impl PooledBatch {
    pub(super) fn new(batch: Arc<Batch>) -> Self {
        let (has_valid_signatures, is_verifying, pin_count, final_count, pending, is_lost) = Default::default();
        Self {
            batch,
            has_valid_signatures,
            is_confirmed: false,
            hints: Vec::new(),
            is_verifying,
            pin_count,
            skip_count: 0,
            final_count,
            pending,
            is_lost,
        }
    }

    pub(crate) fn get_weight(&self) -> usize {
        self.batch.get_weight()
    }

    pub(super) fn is_referenced(&self) -> bool {
        self.pending.is_some() || self.is_verifying || self.pin_count > 0 || self.final_count > 0
    }

    pub(crate) fn has_fee_status(&self, status: FeeStatus) -> bool {
        self.pending.is_some_and(|pending| pending.fee_status == status)
    }

    pub(crate) fn is_proposable(&self) -> bool {
        self.has_valid_signatures.unwrap_or(self.is_confirmed) && self.has_fee_status(FeeStatus::Passed)
    }

    /// Returns whether it is proposable by this node's own checks.
    pub(crate) fn is_verified(&self) -> bool {
        self.has_valid_signatures.is_some() && self.is_proposable()
    }

    /// Takes the checks of other seats for this node's own. The batch is then verified only once a block names it.
    pub(crate) fn record_confirmation(&mut self) {
        // The end of this node's own check is what relays a batch.
        let is_unchecked =
            |it: &&mut Pending| it.fee_status == FeeStatus::Unchecked && it.relay_status != RelayStatus::Requested;
        if let Some(pending) = self.pending.as_mut().filter(is_unchecked) {
            pending.fee_status = FeeStatus::Passed;
            self.is_confirmed = true;
        }
    }
}
