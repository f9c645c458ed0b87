//! Deliberate violations of safety rules, which show that the simulator and the model check can fail.
//!
//! A mutation can be enabled only in a build with `--cfg tilbury_mutations`. In every other build [`is_enabled`] is
//! the constant `false`.

#[cfg(all(tilbury_mutations, not(debug_assertions)))]
compile_error!("tilbury_mutations requires debug assertions, so that it cannot reach a release build");

/// A safety rule that a mutation build can disable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A term's attestation finalizes blocks above the term's last height.
    FinalizeAboveTerm,
    /// Exactly two thirds of the stake is a quorum.
    QuorumAtTwoThirds,
    /// A vote is sent before its watermark is on disk.
    SendVoteBeforeSync,
    /// A node stops serving a batch of a held block when a second copy of it arrives.
    LoseBatchOnSecondCopy,
    /// A batch stays proposable until the node sees its digest in a final block, even if its transactions are final.
    SettleByDigestOnly,
    /// The signer allows any source and target at the height of its vote watermark.
    AnySourceAtWatermark,
    /// The signer allows a lock after an ack of another block in that round.
    LockAfterOtherAck,
    /// The signer allows an ack in a round other than that of its watermark.
    AckOutsideRound,
    /// The signer allows a proposal and a lock in a round whose watermark an earlier process raised.
    SignInRestoredRound,
    /// The signer ignores its fence.
    SignWhileFenced,
    /// The signer allows a vote from a source at or below the recovered height.
    VoteBelowRecoveredHeight,
    /// The signer allows a vote from a source at or below the target of its version 1 watermark.
    VoteBelowVersion1Target,
    /// The signer allows the ack of a base below the source of its version 1 watermark.
    BaseBelowVersion1Source,
    /// A block is valid without the attestation that the lag rule requires.
    NoLagRule,
    /// A validator votes early although the parent of its source is not final.
    EarlyVoteWithoutFinalParent,
    /// The source of votes can be more than two above the final block.
    NoSourceLimit,
    /// The new set votes from the term's root.
    NewSetVotesFromRoot,
    /// A validator votes for a block whose transaction signatures it has skipped.
    VoteWithoutSignatures,
    /// A validator skips the transaction signatures of a block that a quorum has only acked.
    SkipSignaturesAfterAcks,
    /// As in release 0.5.0, nothing executes before its slot or waits for the ledger, and no rival block is empty or cancelled.
    RestoreRivalProposals,
    /// A validator signs no checkpoint after that of the first handoff.
    SkipLaterCheckpoints,
    /// The finality proof of a term's root is not on disk before that term's votes leave.
    SkipRootProofPersistence,
    /// A transaction with several legs or instructions executes whatever the key table has.
    SkipKeyCheck,
    /// The key table ignores the quotas.
    SkipKeyQuota,
    /// A paid invoice gets no entry in the key table.
    SkipInvoiceEntry,
    /// The legs of an atomic transaction succeed or fail separately.
    IgnoreAtomicFlag,
    /// An aborted transaction keeps the changes that its earlier legs made to accounts.
    KeepAbortedPayments,
    /// A transaction executes without its `previous`.
    IgnorePrevious,
    /// The sender's signature alone authorizes the instructions of other owners.
    IgnoreOwnerSignatures,
    /// A single-use salt executes after its account's first idempotency key.
    AllowSaltAfterKey,
    /// A holder can spend the amounts of its open holds.
    SpendHeldAmounts,
    /// Any account can capture or release a hold.
    IgnoreHoldRecipient,
    /// A captured hold stays open.
    KeepCapturedHold,
}

/// Returns whether `mutation` is enabled on the current thread.
#[cfg(not(tilbury_mutations))]
#[inline(always)]
pub const fn is_enabled(_mutation: Mutation) -> bool {
    false
}

#[cfg(tilbury_mutations)]
pub use selection::{is_enabled, set_mutation};

#[cfg(tilbury_mutations)]
mod selection {
    extern crate std;

    use core::cell::Cell;

    use super::Mutation;

    std::thread_local! {
        static ENABLED_MUTATION: Cell<Option<Mutation>> = const { Cell::new(None) };
    }

    /// Returns whether `mutation` is enabled on the current thread.
    pub fn is_enabled(mutation: Mutation) -> bool {
        ENABLED_MUTATION.get() == Some(mutation)
    }

    /// Selects the mutation of the current thread.
    pub fn set_mutation(mutation: Option<Mutation>) {
        ENABLED_MUTATION.set(mutation);
    }
}
