//! The URL paths. [`fill_path`] substitutes the parameter of a path that has one.

use std::fmt::Display;

/// `GET`: JSON [`crate::Status`]. It answers while the gateway is not caught up, too.
pub const STATUS: &str = "/v1/status";
/// `GET`: JSON [`tilbury_types::Genesis`].
pub const GENESIS: &str = "/v1/genesis";
/// `GET`: JSON [`crate::ValidatorsView`].
pub const VALIDATORS: &str = "/v1/validators";
/// `GET`: a JSON list of [`crate::SeatHealth`]. The admin API of every node has this path too.
pub const SEATS: &str = "/v1/seats";
/// `GET`: binary [`tilbury_types::ValidatorSet`] of `term`. A header's set hashes authenticate it.
pub const VALIDATOR_SET: &str = "/v1/validator-sets/{term}";
/// `GET`: JSON [`crate::AccountView`].
pub const ACCOUNT: &str = "/v1/accounts/{address}";
/// `GET`: JSON [`crate::ControlsView`].
pub const ACCOUNT_CONTROLS: &str = "/v1/accounts/{address}/controls";
/// `GET`: JSON [`crate::GovernanceView`].
pub const GOVERNANCE: &str = "/v1/governance";
/// `GET`: JSON [`crate::BlockView`] of a finalized block.
pub const BLOCK: &str = "/v1/blocks/{height}";
/// `GET`: binary [`crate::BlockContents`] of a finalized block.
pub const BLOCK_CONTENTS: &str = "/v1/blocks/{height}/contents";

/// `POST`: a binary `Vec<Transaction>` yields a binary `Vec<`[`crate::Refusal`]`>`, and a JSON
/// [`crate::SubmitRequest`] yields a JSON [`crate::SubmitResponse`].
pub const TRANSACTIONS: &str = "/v1/transactions";
/// `GET`: JSON [`crate::TransactionStatus`].
pub const TRANSACTION: &str = "/v1/transactions/{id}";
/// `POST`: a binary [`crate::LookupRequest`] yields a binary `Vec<`[`crate::TransactionState`]`>`.
pub const TRANSACTION_LOOKUP: &str = "/v1/transaction-lookup";
/// `POST`: a binary `Vec<`[`tilbury_types::ReceiptPrefix`]`>` yields a binary `Vec<`[`crate::TransactionState`]`>`.
pub const KEY_LOOKUP: &str = "/v1/key-lookup";
/// `POST`: a binary [`tilbury_types::Evidence`] yields an empty response.
pub const EVIDENCE: &str = "/v1/evidence";
/// WebSocket: each binary [`crate::SubmitMessage`] is answered by a binary [`crate::SubmitReply`].
pub const SUBMISSION_STREAM: &str = "/v1/submit";
/// The same WebSocket, whose replies [`crate::SubmitReply::decode_with_delay`] decodes.
pub const SUBMISSION_STREAM_WITH_DELAY: &str = "/v1/submit?delivery_delay";
/// WebSocket with a [`crate::SubscriptionQuery`]: binary [`crate::ServerMessage`]s and [`crate::ClientMessage`]s.
pub const SUBSCRIPTION: &str = "/v1/subscribe";
/// WebSocket with a [`crate::MultiplexedQuery`], on which [`crate::MultiplexedRequest`]s select any number of streams.
pub const MULTIPLEXED_SUBSCRIPTION: &str = "/v1/streams";
/// WebSocket: binary [`crate::CommitFeedMessage`]s.
pub const COMMIT_FEED: &str = "/v1/commit-feed";
/// WebSocket: binary [`crate::BlockFeedMessage`]s.
pub const BLOCK_FEED: &str = "/v1/block-feed";
/// `GET`: binary [`crate::RecentBlock`] of a block that is in memory, final or not.
pub const RECENT_BLOCK: &str = "/v1/recent-blocks/{hash}";

/// `GET` with a [`crate::FinalityQuery`]: binary `Proof::Finality`.
pub const FINALITY_PROOF: &str = "/v1/proofs/finality";
/// `GET`: binary `Proof::Handoff` for the set of `term`.
pub const HANDOFF_PROOF: &str = "/v1/proofs/handoff/{term}";
/// `GET` with an [`crate::AnchorQuery`]: binary `AncestryProof`.
pub const ANCESTRY_PROOF: &str = "/v1/proofs/ancestry/{height}";
/// `GET` with a [`crate::CatchUpQuery`]: binary `tilbury_light::CatchUpPage`.
pub const CATCH_UP: &str = "/v1/proofs/catch-up";
/// `GET` with a [`crate::PaymentQuery`]: binary `Proof::Payment` for the receipt `id`.
pub const PAYMENT_PROOF: &str = "/v1/proofs/payment/{id}";
/// `GET` with an [`crate::AnchorQuery`]: binary `Proof::Payment` for the first receipt of the latest execution of the
/// idempotency key whose [`tilbury_types::ReceiptPrefix`] is `prefix`.
pub const KEY_PROOF: &str = "/v1/proofs/key/{prefix}";
/// `GET` with a [`crate::ReceiptsQuery`]: binary [`crate::ReceiptPage`].
pub const RECEIPT_PROOFS: &str = "/v1/proofs/receipts";
/// `GET`: binary `Proof::Account` at the latest finalized header.
pub const ACCOUNT_PROOF: &str = "/v1/proofs/account/{address}";
/// `POST`: a binary [`crate::AccountsRequest`] yields a binary [`crate::AccountsProof`].
pub const ACCOUNT_PROOFS: &str = "/v1/proofs/accounts";
/// `GET`: binary `Proof::Governance` at the latest finalized header.
pub const GOVERNANCE_PROOF: &str = "/v1/proofs/governance";
/// `GET`: binary [`tilbury_types::HoldingProof`] of the open hold `id` at the latest finalized header.
pub const HOLD_PROOF: &str = "/v1/proofs/hold/{id}";
/// `GET`: the same for the sums of the open holds of `address`.
pub const HOLDER_PROOF: &str = "/v1/proofs/holder/{address}";

/// `GET` with a [`crate::StreamQuery`]: JSON [`crate::StreamRange`].
pub const STREAM_RANGE: &str = "/v1/stream-range";
/// `GET` with a [`crate::ExportQuery`]: binary `Vec<`[`crate::ExportedBlock`]`>`.
pub const RECEIPT_EXPORT: &str = "/v1/receipts";
/// `GET`: the newest binary `tilbury_light::CheckpointFile` that `operator` has signed. `POST` publishes one.
pub const CHECKPOINT: &str = "/v1/checkpoints/{operator}";

/// `POST`: a binary `tilbury_terminal::position::SignedPosition` yields a binary `PositionReply`.
pub const POSITIONS: &str = "/v1/positions";

/// `GET`: status 200 if [`crate::Status::is_ready`], and a refusal otherwise.
pub const READINESS: &str = "/ready";
/// `GET`: the OpenAPI document.
pub const OPENAPI: &str = "/v1/openapi.json";

/// Returns `path` with its `{parameter}` replaced by `value`.
///
/// ```
/// use tilbury_api::paths;
/// assert_eq!(paths::fill_path(paths::BLOCK_CONTENTS, 7), "/v1/blocks/7/contents");
/// ```
pub fn fill_path(path: &str, value: impl Display) -> String {
    match (path.split_once('{'), path.split_once('}')) {
        (Some((prefix, _)), Some((_, suffix))) => format!("{prefix}{value}{suffix}"),
        _ => path.to_owned(),
    }
}
