//! Reasons for which the client refuses a proof.

use tilbury_types::merkle::MerkleError;
use tilbury_types::{
    Address, BlsError, DecodeError, Hash, Height, MultiproofError, QuorumError, Term, ValidatorSetError,
};

/// The client refused a proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The finalized header is older than the trusting period.
    #[error(
        "trusted state expired at {expiry_ms}, before now_ms {now_ms}: check the local clock, or import a checkpoint \
         file signed by the operator"
    )]
    Expired {
        /// The last time at which the state was usable.
        expiry_ms: u64,
        /// The local time.
        now_ms: u64,
    },
    /// The proof is valid and contradicts the trusted state. The client is now frozen.
    #[error("valid proof for height {height} conflicts with finalized height {finalized_height}; the client is frozen")]
    ConflictDetected {
        /// Height of the conflicting header.
        height: Height,
        /// The client's finalized height.
        finalized_height: Height,
    },
    /// The client detected a conflict earlier.
    #[error(
        "client is frozen by conflicting proofs: export them, then import a checkpoint file signed by the operator"
    )]
    Frozen,
    /// The timestamp of the proof's header, or of the finalized header, is beyond the clock drift.
    #[error(
        "header timestamp_ms {timestamp_ms} is more than {max_clock_drift_ms} ms after now_ms {now_ms}: check the \
         local clock"
    )]
    HeaderFromFuture {
        /// The header's timestamp.
        timestamp_ms: u64,
        /// The local time.
        now_ms: u64,
        /// The permitted drift.
        max_clock_drift_ms: u64,
    },
    /// The client has not learned the signing set yet.
    #[error("proof is signed by the set of term {signer_term}, but the newest known set is that of term {known_term}")]
    HandoffRequired {
        /// The term of the signing set.
        signer_term: Term,
        /// The client's [`crate::LightClient::get_known_term`].
        known_term: Term,
    },
    /// The client no longer holds the signing set.
    #[error(
        "proof is signed by the dropped set of term {signer_term}; request an ancestry proof to finalized height \
         {finalized_height}"
    )]
    SetDropped {
        /// The term of the signing set.
        signer_term: Term,
        /// The height to which an ancestry proof must lead.
        finalized_height: Height,
    },
    /// The proof has a commit certificate, and the client's finality rule is direct-child.
    #[error("proof has a commit certificate, but finality_rule is direct-child")]
    CommitCertificateDisabled,
    /// The signing set has no authority at this height.
    #[error("the set of term {signer_term} cannot finalize height {height}")]
    HeightOutsideTerm {
        /// The term of the signing set.
        signer_term: Term,
        /// The certified or proven height.
        height: Height,
    },
    /// The signers or their signature are invalid.
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    /// A Merkle path has the wrong shape.
    #[error(transparent)]
    Merkle(#[from] MerkleError),
    /// An ancestry proof does not lead to the descendant's `history_root`.
    #[error("ancestry proof does not connect height {height} to the header at height {descendant_height}")]
    AncestryMismatch {
        /// Height of the claimed ancestor.
        height: Height,
        /// Height of the descendant.
        descendant_height: Height,
    },
    /// A handoff proof's block precedes the election.
    #[error("handoff proof is for height {height}, below election_height {election_height}")]
    HandoffBeforeElection {
        /// The proven height.
        height: Height,
        /// The lowest height that names the next set.
        election_height: Height,
    },
    /// A checkpoint certificate's header is not the root of a term after the signing term.
    #[error("height {height} is not the root of a term after signer_term {signer_term}")]
    InvalidCheckpointRoot {
        /// The term of the signing set.
        signer_term: Term,
        /// Height of the claimed root.
        height: Height,
    },
    /// A set difference does not yield a valid set.
    #[error(transparent)]
    ValidatorSet(#[from] ValidatorSetError),
    /// A set difference yields another set than the header names.
    #[error("set difference yields set hash {computed_hash}, but the header names {expected_hash}")]
    SetHashMismatch {
        /// Hash of the resulting set.
        computed_hash: Hash,
        /// The header's `elected_set_hash`.
        expected_hash: Hash,
    },
    /// A payment proof's list of receipts is not canonical.
    #[error("payment proof must have at least one receipt, in strictly ascending order of index")]
    MalformedReceiptList,
    /// A receipt's path does not lead to the header's `receipts_root`.
    #[error("receipt at index {index} does not match receipts_root")]
    ReceiptMismatch {
        /// The receipt's leaf index.
        index: u32,
    },
    /// A multiproof is not well formed.
    #[error(transparent)]
    Multiproof(#[from] MultiproofError),
    /// A multiproof does not lead to the header's `receipts_root`.
    #[error("multiproof does not match receipts_root of the header at height {height}")]
    MultiproofMismatch {
        /// Height of the header.
        height: Height,
    },
    /// An account proof is about another account.
    #[error("account proof is for {proven_address}, expected {expected_address}")]
    AddressMismatch {
        /// The proof's account.
        proven_address: Address,
        /// The requested account.
        expected_address: Address,
    },
    /// An account's path does not lead to the header's `state_root`.
    #[error("account path does not match state_root")]
    StateRootMismatch,
    /// A catch-up step is repeated, reordered, or follows a missing step.
    #[error("catch-up step is signed by the set of term {signer_term}, expected term {known_term}")]
    StepOutOfOrder {
        /// The term of the signing set.
        signer_term: Term,
        /// The newest set after the preceding steps.
        known_term: Term,
    },
    /// The signatures of a page's steps are invalid.
    #[error("signatures of the catch-up steps are invalid: {0}")]
    StepSignatures(BlsError),
    /// A page has neither steps nor a head.
    #[error("catch-up page has no steps and no head")]
    EmptyPage,
    /// A page exceeds [`crate::MAX_PAGE_SIZE`].
    #[error("catch-up page has {0} bytes, above the limit of a page")]
    PageTooLarge(usize),
    /// The bytes are not a canonical encoding.
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// What the caller should do after a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Apply catch-up pages from [`crate::LightClient::get_known_term`], then verify the proof again.
    CatchUp,
    /// Request the same fact with an ancestry proof to the client's finalized header.
    RequestAncestry,
    /// Stop acting on proofs until the operator imports a checkpoint file.
    ImportCheckpoint,
    /// Discard the proof and ask another gateway.
    ChangeGateway,
}

impl VerifyError {
    /// Returns what the caller should do next. The refused proof is unverified, so bound the retries per gateway.
    pub fn get_recovery(&self) -> Recovery {
        match self {
            Self::HandoffRequired { .. } => Recovery::CatchUp,
            Self::SetDropped { .. } => Recovery::RequestAncestry,
            Self::Expired { .. } | Self::ConflictDetected { .. } | Self::Frozen => Recovery::ImportCheckpoint,
            _ => Recovery::ChangeGateway,
        }
    }
}
