//! The ways in which a run can fail.

use tilbury_types::{Address, BlockId, Height, HoldId, Statement, TransactionId};

use crate::format::{format_block, format_statement};

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

/// A broken promise or invariant.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// P1: the signatures that were sent, together with those of all Byzantine keys, finalize two forks.
    #[error("P1: certificates exist for the conflicting blocks {} and {}", format_block(*.0), format_block(*.1))]
    ConflictingFinality(BlockId, BlockId),
    /// The locks that were sent, together with those of all Byzantine keys, decide two forks.
    #[error("decisions exist for the conflicting blocks {} and {}", format_block(*.0), format_block(*.1))]
    ConflictingDecisions(BlockId, BlockId),
    /// P1: a node reported a block final without a valid certificate.
    #[error("P1: n{node} reported {} final without a valid proof", format_block(*block))]
    UnprovenFinality {
        /// The node.
        node: usize,
        /// The block.
        block: BlockId,
    },
    /// P1: a node's finalized block is lower than before, or is not final.
    #[error("P1: the finalized block of n{node} changed from height {previous_height} to {}", format_block(*block))]
    FinalityRegression {
        /// The node.
        node: usize,
        /// The earlier finalized height.
        previous_height: Height,
        /// The new finalized block.
        block: BlockId,
    },
    /// An honest key signed a pair of statements that the signer must refuse.
    #[error("honest validator {validator} signed both {} and {}", format_statement(&statements[0]), format_statement(&statements[1]))]
    ConflictingStatements {
        /// The validator.
        validator: usize,
        /// The pair.
        statements: Box<[Statement; 2]>,
    },
    /// An honest validator voted for a block without verifying its transaction signatures.
    #[error("n{node} sent {} without verifying that block's signatures", format_statement(statement))]
    VoteWithoutSignatures {
        /// The node.
        node: usize,
        /// The vote or the commit vote.
        statement: Box<Statement>,
    },
    /// An honest validator accepted a block whose transaction signatures neither it nor a quorum had verified.
    #[error("n{node} skipped the signatures of {}, which no attestation has as its target", format_block(*block))]
    UnattestedBlockSkipped {
        /// The node.
        node: usize,
        /// The block.
        block: BlockId,
    },
    /// P2: a statement left a node before everything that it depends on was on disk.
    #[error("P2: n{node} sent {} before {missing_data} was on disk", format_statement(statement))]
    SentBeforeSync {
        /// The node.
        node: usize,
        /// The statement.
        statement: Box<Statement>,
        /// What a power loss would lose.
        missing_data: &'static str,
    },
    /// P2: a node reported a block final that a power loss would lose.
    #[error("P2: n{node} reported {} final before it was on disk", format_block(*block))]
    ReportedBeforeSync {
        /// The node.
        node: usize,
        /// The block.
        block: BlockId,
    },
    /// The balances and stakes after a final block do not sum to the supply.
    #[error("the supply changed at height {0}")]
    SupplyChanged(Height),
    /// An election has added or unseated over a third of the seats.
    #[error("the election of term {0} has changed over a third of the seats")]
    ExcessiveTurnover(tilbury_types::Term),
    /// The receipts of a final block do not explain the change of an account's balance.
    #[error("the receipts of height {1} do not explain the balance of {0}")]
    UnexplainedBalance(Address, Height),
    /// An idempotency key executed before the deadline of its earlier execution, or after its own.
    #[error("transaction {0} executed a key that is used or past its deadline")]
    KeyExecutedAgain(TransactionId),
    /// An asset has more live keys than its quota allows.
    #[error("transaction {0} executed a key above the quota")]
    KeyQuotaExceeded(TransactionId),
    /// An invoice was paid twice, or after its expiry.
    #[error("transaction {0} paid an invoice that is paid or expired")]
    InvoicePaidAgain(TransactionId),
    /// A hold has a second end receipt.
    #[error("hold {0} ended although it was not open")]
    HoldEndedAgain(HoldId),
    /// A step of a hold has no notice for its recipient.
    #[error("a step of hold {0} has no notice")]
    MissingHoldNotice(HoldId),
    /// A hold ended early without a leg of its recipient, or paid more than its amount.
    #[error("hold {0} was ended by another account than its recipient, or above its amount")]
    UnauthorizedHoldEnd(HoldId),
    /// The open holds of an account exceed its balance.
    #[error("the balance of the holder of {0} is below its open holds")]
    UncoveredHold(HoldId),
    /// A transaction executed while its `unless_key` was used.
    #[error("transaction {0} executed although a key had revoked it")]
    ExecutedAfterRevocation(TransactionId),
    /// Only some legs of an atomic transaction succeeded, or only some were refused.
    #[error("the atomic transaction {0} executed in part")]
    PartlyAtomic(TransactionId),
    /// A transaction executed although its `previous` had not, or was refused.
    #[error("transaction {0} executed without its previous one")]
    ExecutedOutOfOrder(TransactionId),
    /// A transaction executed without the signature of an owner.
    #[error("transaction {0} executed without an owner's signature")]
    UnsignedInstruction(TransactionId),
    /// A single-use salt ran after its account's first key, or got `upgrade_required` before it.
    #[error("transaction {0} must have the result upgrade_required exactly if its salt is single-use after a key")]
    WrongUpgradeResult(TransactionId),
    /// The chain jailed an honest validator.
    #[error("honest validator {0} is jailed")]
    HonestValidatorJailed(usize),
    /// An honest validator proposed a batch whose transactions its branch had all executed.
    #[error("honest n{node} built {} with a batch that its branch had executed", format_block(*block))]
    ExecutedBatchProposed {
        /// The proposer.
        node: usize,
        /// Its block.
        block: BlockId,
    },
    /// An honest node judged a block invalid that an honest validator had built.
    #[error("honest n{node} rejected the honest block {hash:.4}: {reason}")]
    HonestBlockRejected {
        /// The node.
        node: usize,
        /// The block's hash.
        hash: tilbury_types::Hash,
        /// The node's reason.
        reason: String,
    },
    /// A transfer that a running gateway accepted did not become final, although the chain continued.
    #[error("a transfer that gateway n{0} accepted is not final long after the last fault")]
    TransferLost(usize),
    /// A transaction of the authority has an unexpected result.
    #[error("a transaction of the authority has the result {0}, expected {1}")]
    WrongResult(tilbury_types::ResultCode, tilbury_types::ResultCode),
    /// P3: a light client accepted an invalid proof, refused a valid one, or changed its state on a refusal.
    #[error("P3: a light client {0}")]
    LightClient(String),
    /// P4: the lag exceeded 3.
    #[error("P4: the lag of n{node} is {lag} at finalized height {finalized_height}")]
    LagExceeded {
        /// The node.
        node: usize,
        /// The distance from its finalized block to its head.
        lag: u64,
        /// Its finalized height.
        finalized_height: Height,
    },
    /// P4: the finalized height did not rise within the scenario's bound.
    #[error("P4: the finalized height of n{node} has stayed at {finalized_height} for more than {bound_ms} ms")]
    FinalityStalled {
        /// The node.
        node: usize,
        /// Its finalized height.
        finalized_height: Height,
        /// The longest stall that the scenario allows.
        bound_ms: u64,
    },
    /// P4: a node did not finalize a block within the scenario's bound after another node had.
    #[error("P4: n{node}, at height {finalized_height}, has trailed another node for more than {bound_ms} ms")]
    Trailing {
        /// The node.
        node: usize,
        /// Its finalized height.
        finalized_height: Height,
        /// The longest time that the scenario allows.
        bound_ms: u64,
    },
    /// A node that is connected to a quorum did not catch up and become active.
    #[error("n{0} is connected to a quorum and has not become active")]
    StartupStalled(usize),
    /// A validator that is caught up has not sent its signature of the open term's checkpoint.
    #[error("n{0} has not signed the checkpoint of term {1}")]
    CheckpointUnsigned(usize, tilbury_types::Term),
    /// An honest validator stopped signing without a cause.
    #[error("honest n{0} has the signing status {1} without a cause")]
    SigningStopped(usize, String),
    /// Long after the last fault, finality has not resumed or a node has not recovered.
    #[error("the nodes have not recovered long after the last fault; the final height is {0}")]
    NoRecovery(Height),
    /// `signer recover` failed after the last fault, although its operator named the last final block.
    #[error("signer recover failed on n{0} with the last final block: {1}")]
    RecoveryRefused(usize, String),
    /// A job failed, which stops a real node.
    #[error("n{node} stopped with an error: {reason}")]
    NodeFailed {
        /// The node.
        node: usize,
        /// The error.
        reason: String,
    },
    /// The code panicked. The message is on standard error.
    #[error("the run panicked")]
    Panic,
}
