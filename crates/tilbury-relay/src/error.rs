//! The reasons for which a step of a relayer fails.

use alloy::primitives::TxHash;
use tilbury_client::GatewayError;
use tilbury_types::{Height, Term};

/// A step has failed. A relayer logs it and tries again, with the next gateway.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    /// The partner chain's node is unreachable, or has refused a request.
    #[error("partner node: {0}")]
    Partner(String),
    /// The contract refuses the call.
    #[error("the contract refuses the call: {0}")]
    Reverted(String),
    /// The cause of a parked payment has not ended.
    #[error("the contract cannot pay the parked payment: {0}")]
    Unpayable(&'static str),
    /// A transaction was mined, and has reverted.
    #[error("transaction {hash} has failed")]
    Failed {
        /// Its hash.
        hash: TxHash,
        /// The gas for which its sender has paid.
        used_gas: u64,
    },
    /// A simulation has failed without a verdict of the contract, for example above the block gas limit.
    #[error("the simulation fails: {0}")]
    SimulationFailed(String),
    /// A transaction was not mined in time. The next one replaces it.
    #[error("transaction with nonce {nonce} is not mined at max_fee_per_gas {max_fee_per_gas}")]
    NotMined {
        /// Its nonce.
        nonce: u64,
        /// Its fee, in wei.
        max_fee_per_gas: u128,
    },
    /// The account has a transaction that this process did not send, and must not replace.
    #[error(
        "the account has a pending transaction with nonce {nonce} that this process did not send: wait until it is \
         mined, or replace it in the wallet that sent it"
    )]
    ForeignTransaction {
        /// Its nonce.
        nonce: u64,
    },
    /// A transaction was not mined within the confirmation timeout, and can still be mined.
    #[error("the outcome is unknown: one of the transactions {hashes:?}, with nonce {nonce}, can still be mined")]
    UnknownOutcome {
        /// Its nonce.
        nonce: u64,
        /// Its hash, and those of its replacements.
        hashes: Vec<TxHash>,
    },
    /// The transaction of an earlier process cannot be continued.
    #[error("transaction {hash} cannot be resumed: {cause}")]
    NotResumable {
        /// Its hash.
        hash: TxHash,
        /// The reason.
        cause: &'static str,
    },
    /// A gateway is unreachable, or has refused a request.
    #[error(transparent)]
    Gateway(#[from] GatewayError),
    /// A gateway's answer is not what was requested.
    #[error("gateway's answer has no {0}")]
    UnexpectedAnswer(&'static str),
    /// The contract does not hold the set that signed a proof.
    #[error("the contract does not hold the set of term {0}")]
    SetNotHeld(Term),
    /// Two chains differ, and the relayer cannot show that to the contract.
    #[error(
        "gateways or the contract have different blocks at height {height}, which is not proven to the contract \
         ({cause}): a guardian must compare them, and freeze the contract"
    )]
    UnprovenFork {
        /// The height of the blocks.
        height: Height,
        /// Why the evidence was not submitted.
        cause: Box<Self>,
    },
    /// The contract verifies nothing until its administrator recovers it.
    #[error("the contract is {0}: its administrator must run `tilbury relay trust`")]
    Unusable(&'static str),
    /// Another contract has taken over the lane.
    #[error(
        "the contract is retired, because its lane has moved to another one; a recovery would repeat that one's payouts"
    )]
    Retired,
    /// The contract is of release 0.4.0 or earlier.
    #[error(
        "a contract of 0.4.0 or earlier would pay the abandoned fork's payments and skip others: move its lane with \
         `tilbury relay deploy --previous-contract` and the same --fork-height"
    )]
    NoForkRecovery,
    /// A light client's state cannot start or recover the contract.
    #[error("the light client's state is {0}")]
    UnusableState(&'static str),
}
