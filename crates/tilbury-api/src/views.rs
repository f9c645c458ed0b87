//! JSON views of the chain. Amounts are exact decimal strings with the asset's precision.

use serde::{Deserialize, Serialize};
use tilbury_types::{
    Action, Address, Amount, AssetId, AssetRecord, BlsPublicKey, ChainId, Hash, Height, Lane, NetworkKey, Receipt,
    ReceiptDetail, Reference, STAKING_ASSET, SeatIndex, Slot, Term, TransactionId,
};
use utoipa::ToSchema;

use crate::Purpose;
use crate::{HeightRange, describe_action, format_amount};

/// The state of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The hash of the genesis document.
    #[schema(value_type = String)]
    pub chain_id: ChainId,
    /// Display name of the network.
    pub network_name: String,
    /// Whether the gateway holds the latest finality proof of the chain, as its peers show.
    pub is_caught_up: bool,
    /// Whether the gateway was caught up, and now hears less than a third of the stake and finalizes nothing. It serves its stored blocks, but
    /// the chain may have later ones. If neither field is set, it serves no chain data.
    #[serde(default)]
    pub is_isolated: bool,
    /// Whether the gateway serves chain data and hears a seated validator. If not, it refuses submissions.
    pub is_ready: bool,
    /// The highest executed block.
    #[schema(value_type = u64)]
    pub head_height: Height,
    /// Unix time of the head's slot.
    pub head_timestamp_ms: u64,
    /// The highest justified block.
    #[schema(value_type = u64)]
    pub justified_height: Height,
    /// The highest block that the gateway can prove final. It never decreases.
    #[schema(value_type = u64)]
    pub finalized_height: Height,
    /// The hash of that block.
    #[schema(value_type = String)]
    pub finalized_hash: Hash,
    /// Unix time of that block's slot.
    pub finalized_timestamp_ms: u64,
    /// Time from the start of that block's slot to its finalization on this gateway.
    pub finality_latency_ms: u64,
    /// The term that votes on new blocks.
    #[schema(value_type = u64)]
    pub term: Term,
    /// The height from which the gateway has the receipts of every final block.
    #[schema(value_type = u64)]
    pub first_receipt_height: Height,
    /// The final blocks whose receipts the gateway has pruned or never had, in ascending order.
    pub missing_receipt_ranges: Vec<HeightRange>,
    /// Time that the gateway's batches currently take to reach a third of the seats, once it has measured that.
    pub delivery_delay_ms: Option<u32>,
    /// Number of open subscriptions.
    pub subscriber_count: usize,
}

impl Status {
    /// Returns whether the gateway answers requests for proofs.
    pub fn serves_chain_data(&self) -> bool {
        self.is_caught_up || self.is_isolated
    }
}

/// A finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockView {
    /// The block's height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The hash of its header.
    #[schema(value_type = String)]
    pub hash: Hash,
    /// The hash of its parent's header.
    #[schema(value_type = String)]
    pub parent_hash: Hash,
    /// Its slot.
    #[schema(value_type = u64)]
    pub slot: Slot,
    /// Unix time of the slot.
    pub timestamp_ms: u64,
    /// Its term.
    #[schema(value_type = u64)]
    pub term: Term,
    /// The proposer's seat.
    pub proposer_seat: u16,
}

/// A quantity of an asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AmountView {
    /// The asset's ticker code, or `#` and its index if the chain has no such asset.
    pub asset: String,
    /// The exact decimal value.
    #[schema(example = "1250.75")]
    pub value: String,
}

impl std::fmt::Display for AmountView {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {}", self.value, self.asset)
    }
}

impl AmountView {
    /// Returns `amount` base units of `asset`, an index into `assets`.
    pub fn new(assets: &[AssetRecord], asset: AssetId, amount: Amount) -> Self {
        match assets.get(usize::from(asset.0)) {
            Some(record) => Self { asset: record.code.clone(), value: format_amount(amount, record.decimals) },
            None => Self { asset: format!("#{asset}"), value: amount.to_string() },
        }
    }
}

/// An account in the state that the latest finalized header commits to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountView {
    /// The account.
    #[schema(value_type = String)]
    pub address: Address,
    /// The last block whose effects the view includes.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The non-zero balances.
    pub balances: Vec<AmountView>,
    /// Number of receipts that name the account as the sender.
    pub outgoing_sequence: u64,
    /// The lanes that have received a payment.
    pub lanes: Vec<LaneView>,
}

impl AccountView {
    /// Returns the view of `record`, which `address` has after the block at `height`.
    pub fn new(
        assets: &[AssetRecord],
        address: Address,
        height: Height,
        record: &tilbury_types::AccountRecord,
    ) -> Self {
        let balances = record.balances.iter().map(|(asset, amount)| AmountView::new(assets, *asset, *amount)).collect();
        let lanes =
            record.incoming_sequences.iter().map(|&(lane, incoming_sequence)| LaneView { lane, incoming_sequence });
        Self { address, height, balances, outgoing_sequence: record.outgoing_sequence, lanes: lanes.collect() }
    }
}

/// An account with the effect of its open holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct BalanceView {
    /// The balances, which include the held amounts.
    #[serde(flatten)]
    pub account: AccountView,
    /// The non-zero sums of the open holds.
    pub held: Vec<AmountView>,
    /// Each balance without its held amount.
    pub available: Vec<AmountView>,
    /// Present if `held` is empty only by the claim of a restricted gateway.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    pub is_held_unproven: bool,
}

impl BalanceView {
    /// As [`AccountView::new`], for an account with the proven `held_amounts`, or else with none.
    pub fn new(
        assets: &[AssetRecord],
        address: Address,
        height: Height,
        record: &tilbury_types::AccountRecord,
        held_amounts: Option<&[(AssetId, Amount)]>,
    ) -> Self {
        let (is_held_unproven, held_amounts) = (held_amounts.is_none(), held_amounts.unwrap_or_default());
        let subtract_holds = |&(asset, Amount(units)): &(AssetId, Amount)| {
            let held_units = held_amounts.iter().find(|entry| entry.0 == asset).map_or(0, |entry| entry.1.0);
            AmountView::new(assets, asset, Amount(units.saturating_sub(held_units)))
        };
        Self {
            account: AccountView::new(assets, address, height, record),
            held: held_amounts.iter().map(|(asset, amount)| AmountView::new(assets, *asset, *amount)).collect(),
            available: record.balances.iter().map(subtract_holds).collect(),
            is_held_unproven,
        }
    }
}

/// The counter of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneView {
    /// The lane.
    #[schema(value_type = u16)]
    pub lane: Lane,
    /// Number of successful transfers to it.
    pub incoming_sequence: u64,
}

/// What a gateway knows about a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum TransactionStatus {
    /// No retained block has a receipt for it. It may still be waiting for a block.
    Unknown,
    /// This gateway has accepted it, and offers it to the validators until it expires. See [`crate::QUEUED_PREFERENCE`].
    Queued,
    /// It executed in a block that is not final yet.
    Pending,
    /// It executed in a final block.
    Final {
        /// The block's height.
        #[schema(value_type = u64)]
        height: Height,
        /// Unix time of the block's slot.
        timestamp_ms: u64,
        /// The result.
        receipt: Box<ReceiptView>,
    },
}

/// The result of an executed transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptView {
    /// The transaction's ID.
    #[schema(value_type = String)]
    pub id: TransactionId,
    /// The sender.
    #[schema(value_type = String)]
    pub sender: Address,
    /// Position among the sender's receipts.
    pub outgoing_sequence: u64,
    /// The fee paid.
    pub fee: AmountView,
    /// `success`, or the name of a failure. Every other value means "not paid".
    pub result: String,
    /// The transfer, unless the transaction is a staking or a governance action.
    pub transfer: Option<TransferView>,
    /// The governance action in plain words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub governance: Option<String>,
    /// Set if the receipt is that of a refund, a capture or another step of a hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purpose: Option<Purpose>,
    /// The ID of the hold, or of the refunded payment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub related_id: Option<String>,
    /// Unix time of the hold's expiry, if `result` is `hold_terms`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold_expires_ms: Option<u64>,
}

/// An executed transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferView {
    /// The recipient.
    #[schema(value_type = String)]
    pub recipient: Address,
    /// The recipient's lane.
    #[schema(value_type = u16)]
    pub lane: Lane,
    /// The amount.
    pub amount: AmountView,
    /// Position among the lane's successful transfers, or zero if the transfer failed.
    pub incoming_sequence: u64,
    /// What the transfer pays for.
    pub reference: Option<ReferenceView>,
}

/// The reference of a transfer. The payer chooses its content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReferenceView {
    /// `invoice`, `partner_address` or `refund`.
    pub kind: String,
    /// The bytes in hexadecimal.
    pub hex: String,
    /// The bytes as text, if they are UTF-8.
    pub text: Option<String>,
}

impl ReferenceView {
    /// Returns the view of `reference`, or `None` if it is empty.
    pub fn new(reference: &Reference) -> Option<Self> {
        let (kind, bytes) = match reference {
            Reference::None => return None,
            Reference::Invoice(bytes) => ("invoice", bytes.as_slice()),
            Reference::PartnerAddress(bytes) => ("partner_address", bytes.as_slice()),
            Reference::Refund(id) => ("refund", id.0.as_slice()),
        };
        Some(Self { kind: kind.to_owned(), hex: hex::encode(bytes), text: str::from_utf8(bytes).ok().map(Into::into) })
    }
}

impl ReceiptView {
    /// Returns the view of `receipt` on a chain with `assets`.
    pub fn new(assets: &[AssetRecord], receipt: &Receipt) -> Self {
        let (fee_asset, transfer) = match &receipt.detail {
            ReceiptDetail::Transfer { transfer, incoming_sequence } => {
                let view = TransferView {
                    recipient: transfer.recipient,
                    lane: transfer.lane,
                    amount: AmountView::new(assets, transfer.asset, transfer.amount),
                    incoming_sequence: *incoming_sequence,
                    reference: ReferenceView::new(&transfer.reference),
                };
                (transfer.asset, Some(view))
            }
            ReceiptDetail::Staking => (STAKING_ASSET, None),
            ReceiptDetail::Governance(request) => (request.fee_asset, None),
        };
        let (purpose, related_id) = match &receipt.detail {
            ReceiptDetail::Transfer { transfer, .. } => Purpose::classify_receipt(&receipt.id, receipt.code, transfer),
            _ => (None, None),
        };
        Self {
            id: receipt.id,
            purpose,
            related_id,
            hold_expires_ms: tilbury_types::HoldTerms::from_receipt(receipt)
                .map(|(_, terms)| u64::from(terms.expiry_s) * 1000),
            sender: receipt.sender,
            outgoing_sequence: receipt.outgoing_sequence,
            fee: AmountView::new(assets, fee_asset, receipt.fee),
            result: receipt.code.to_string(),
            transfer,
            governance: match &receipt.detail {
                ReceiptDetail::Governance(request) => {
                    Some(describe_action(assets, &Action::Governance(request.clone())))
                }
                _ => None,
            },
        }
    }
}

/// The validator sets and the candidates after the latest finalized block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorsView {
    /// The finalized height.
    #[schema(value_type = u64)]
    pub height: Height,
    /// The term of `seats`.
    #[schema(value_type = u64)]
    pub term: Term,
    /// The current set, in seat order.
    pub seats: Vec<SeatView>,
    /// The term of `elected_seats`: `term` until the next election, then `term + 1`.
    #[schema(value_type = u64)]
    pub elected_term: Term,
    /// The most recently elected set, in seat order.
    pub elected_seats: Vec<SeatView>,
    /// The first height that names the set of `elected_term + 1`.
    #[schema(value_type = u64)]
    pub next_election_height: Height,
    /// The first height of `term + 1`.
    #[schema(value_type = u64)]
    pub next_rotation_height: Height,
    /// The registered candidates.
    pub candidates: Vec<CandidateView>,
    /// The limits of the election of `elected_term`, and then any that the authority has scheduled.
    #[serde(default)]
    pub limits: Vec<LimitsView>,
    /// The network keys of the gateways that the authority lists.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub listed_gateways: Vec<NetworkKey>,
}

/// The parameters of the elections from one term on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LimitsView {
    /// That term.
    #[schema(value_type = u64)]
    pub term: Term,
    /// The size towards which elections move the set.
    pub seat_count: u16,
    /// Maximum number of new vote keys per election.
    pub max_swap_count: u16,
    /// The lowest electable stake, as an exact decimal amount of the staking asset.
    pub minimum_stake: String,
}

/// A seat of a validator set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeatView {
    /// The key that signs this seat's statements.
    #[schema(value_type = String)]
    pub vote_key: BlsPublicKey,
    /// The voting weight, as an exact decimal amount of the staking asset.
    pub stake: String,
}

/// A registered candidate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CandidateView {
    /// The candidate's ID and cold account.
    #[schema(value_type = String)]
    pub owner: Address,
    /// Its latest vote key. After a rotation, its seat keeps the previous key until an election.
    #[schema(value_type = String)]
    pub vote_key: BlsPublicKey,
    /// The key that authenticates its node.
    #[schema(value_type = String)]
    pub network_key: NetworkKey,
    /// Its node's `host:port`.
    pub address: String,
    /// Its bonded stake, as an exact decimal amount of the staking asset.
    pub bonded_stake: String,
    /// Its stake that is unbonding or withdrawable, in the same form.
    pub unbonding_stake: String,
    /// Whether it cannot be elected because it was slashed.
    pub is_jailed: bool,
    /// Whether it cannot be elected because the authority has removed it.
    #[serde(default)]
    pub is_removed: bool,
    /// Whether its checkpoint signature for the current term is on chain.
    pub is_ready: bool,
    /// Whether the chain lacks that signature of one of its retired vote keys, so that it ranks last.
    #[serde(default)]
    pub lacks_retired_key: bool,
    /// Its index in `seats`.
    #[schema(value_type = Option<u16>)]
    pub seat: Option<SeatIndex>,
    /// Its index in `elected_seats`.
    #[schema(value_type = Option<u16>)]
    pub elected_seat: Option<SeatIndex>,
}
