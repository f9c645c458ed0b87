//! The reasons for which a run stops.

use tilbury_types::{Address, TransactionId};

use super::signer::SignError;
use tilbury_client::{ClientError, StorageError};

/// The advice of an error that names only the first of the rows that another batch can have paid.
const REPEAT_ADVICE: &str = "Remove the row, or pass --allow-repeat to pay it in addition. That option \
                             also pays every other unpaid row without a comparison, so check those first";

/// A run stopped. The journal holds everything that was sent.
#[derive(Debug, thiserror::Error)]
pub enum PayError {
    /// A sent row is gone and another row is unpaid, so the unpaid row can be an edit of the sent one.
    #[error(
        "batch {batch_name:?} has already sent {sent_payment} (transaction {sent_id}), which the input no longer \
         contains, and line {line_number} was not in the input then; paying it could pay an edited row twice. Restore \
         the sent rows. Only if every row is a new payment, use --batch with a new name, which also pays the rows \
         that this batch has paid"
    )]
    EditedRow {
        /// The batch.
        batch_name: String,
        /// The amount and recipient of a sent row that is gone.
        sent_payment: String,
        /// Its transaction.
        sent_id: TransactionId,
        /// The first row that can be its edit.
        line_number: u64,
    },
    /// A row of a batch whose name is derived equals a payment of another batch, or the batches are similar.
    #[error(
        "line {line_number} has the recipient and amount of a payment of the earlier batch {batch_name:?}. Use --batch \
         {batch_name:?} to continue that batch, or --batch with a new name to pay every row again"
    )]
    RepeatedRow {
        /// The row.
        line_number: u64,
        /// The other batch.
        batch_name: String,
    },
    /// A row may already be paid by a transaction that is not part of its batch.
    #[error(
        "line {line_number} may already be paid: transaction {id}, which is not part of this batch, has its recipient \
         and amount. {REPEAT_ADVICE}"
    )]
    PaidElsewhere {
        /// The row.
        line_number: u64,
        /// The other transaction.
        id: TransactionId,
    },
    /// A row can be the correction of a payment outside its batch, or that payment can be the row's.
    #[error(
        "line {line_number} may already be paid in another form: transaction {id}, which is not part of this batch, has \
         its reference, and its recipient or amount. {REPEAT_ADVICE}"
    )]
    EditedPayment {
        /// The row.
        line_number: u64,
        /// The other transaction.
        id: TransactionId,
    },
    /// Most rows of a file whose name is derived can be corrections of another batch's payments.
    #[error(
        "the file may be a corrected copy of a paid one: most of its rows differ from earlier payments only in their \
         amount or reference, as line {line_number} does from transaction {id}. If the rows are new \
         payments, pass --allow-repeat, or give each new file its own --batch name"
    )]
    CorrectedCopy {
        /// The first such row.
        line_number: u64,
        /// Its earlier payment.
        id: TransactionId,
    },
    /// Another journal of the sender has a transaction for a row that can still execute.
    #[error(
        "line {line_number} may be paid by transaction {id}, which the journal of another signer of the account \
         has sent without a result. Run that command again for its result. {REPEAT_ADVICE}"
    )]
    PendingElsewhere {
        /// The row.
        line_number: u64,
        /// The other transaction.
        id: TransactionId,
    },
    /// A former issuer can have made the deposit, and no gateway has all of the depositor's receipts.
    #[error(
        "cannot tell whether a former issuer has made this deposit: no reachable gateway has all of the depositor's \
         receipts. Add a --gateway that retains them, or pass --accept-history-gap once to confirm that you will not \
         repeat a former issuer's deposits of this asset"
    )]
    PrunedDeposit,
    /// A row equals a transaction of a run that stopped before it reported the result.
    #[error(
        "line {line_number} equals transaction {id} of batch {batch_name:?}, which stopped without a result, and has \
         executed or still may. For that result, run that batch's own command again, with --batch {batch_name:?}. \
         {REPEAT_ADVICE}. Only a command with neither --file nor --batch then needs a new --batch name"
    )]
    UnreportedPayment {
        /// The row.
        line_number: u64,
        /// The other transaction.
        id: TransactionId,
        /// Its batch.
        batch_name: String,
    },
    /// A row can have been executed by a transaction that the payer cannot attribute to any batch.
    #[error(
        "line {line_number} may already have executed: transaction {id}, which this journal did not send, can be the \
         same row of this batch, perhaps before an edit. Use the journal or the key file that sent it, or pass \
         --allow-repeat to send every unpaid row in addition"
    )]
    UnrecognizedReceipt {
        /// The row.
        line_number: u64,
        /// The other transaction.
        id: TransactionId,
    },
    /// The journal of another chain has a payment of a row.
    #[error(
        "line {line_number} may have been paid, perhaps before an edit, by transaction {id} on another chain, whose \
         balances this chain may continue. Remove the row, or pass --allow-repeat to pay it and every other \
         unpaid row on this chain too"
    )]
    PaidOnOtherChain {
        /// The row.
        line_number: u64,
        /// The transaction on the other chain.
        id: TransactionId,
    },
    /// The journal and the gateway's chain have different final results for this transaction.
    #[error(
        "the journal has a final result of transaction {0} that the gateway's chain contradicts, so they are of different \
         forks. Use only gateways of the continuing chain. If this error remains, rename the journal once its \
         transactions have expired, and rerun each batch since the fork"
    )]
    OtherFork(TransactionId),
    /// The chain has stopped a row's transaction as a repetition, and the receipt of the first one is unknown.
    #[error(
        "line {line_number} is probably paid: its transaction {id} failed with salt_used, so another one has executed \
         the row. Add a --gateway that retains that receipt, or pass --allow-repeat to send every unpaid row in \
         addition"
    )]
    SaltUsed {
        /// The row.
        line_number: u64,
        /// The failed transaction.
        id: TransactionId,
    },
    /// The published fee is out of proportion to a row.
    #[error(
        "line {line_number}: the issuer charges up to {fee} as the fee and account price, above the limit of {limit}; \
         pass --accept-high-fee to pay that"
    )]
    HighFee {
        /// The row.
        line_number: u64,
        /// The sum of the fee and the account price.
        fee: String,
        /// The highest sum that needs no confirmation.
        limit: String,
    },
    /// The chain has the asset with this code, which was unknown when the rows were read.
    #[error("the rows were read without the chain's asset {0}, which they may name; run the command again")]
    OutdatedAssets(String),
    /// The ledger can forget a salt that was used since the latest proven block before a new transaction expires.
    #[error("cannot tell what is already paid: the latest proven block is {0} ms older than the local clock")]
    StaleHistory(u64),
    /// A row needs a signature, and [`super::Payer::refuse_signing`] has given this reason against it.
    #[error("{0}")]
    Refused(String),
    /// Neither the journal nor a gateway has some of the sender's receipts.
    #[error(
        "cannot tell what is already paid: the journal lacks the sender's receipts {first_sequence} to \
         {last_sequence}, and no reachable gateway has them. Use the journal that sent them, add a --gateway that \
         retains them, or pass --accept-history-gap once to confirm that you will not repeat those payments"
    )]
    HistoryGap {
        /// The first missing outgoing sequence number.
        first_sequence: u64,
        /// The last missing one.
        last_sequence: u64,
    },
    /// The sender's account counts a receipt that no gateway serves or claims to have pruned.
    #[error("cannot tell what is already paid: every gateway withholds the sender's receipt {0}")]
    WithheldReceipt(u64),
    /// A refund does not match the payment that it names.
    #[error("line {line_number} cannot refund transaction {original_id}: {problem}")]
    InvalidRefund {
        /// The row.
        line_number: u64,
        /// The refunded transaction.
        original_id: TransactionId,
        /// The mismatch.
        problem: RefundProblem,
    },
    /// The payment to redeem has been refunded, or still can be.
    #[error("payment {original_id} cannot be redeemed: transaction {refund_id} refunds it")]
    RefundedRedemption {
        /// The payment.
        original_id: TransactionId,
        /// Its refund.
        refund_id: TransactionId,
    },
    /// Anyone can sign for the address that a row names.
    #[error("line {line_number}: {address} is a small-order key, for which anyone can sign")]
    SmallOrderKey {
        /// The row.
        line_number: u64,
        /// The recipient, or the admitted owner.
        address: Address,
    },
    /// The time until which the rows may execute has passed.
    #[error("the payment request expired at Unix time {0} ms")]
    Expired(u64),
    /// The balance does not cover the unpaid rows.
    #[error(
        "insufficient_funds: the unpaid amounts and fees exceed the balance of {balance} {asset_code} by {shortfall}"
    )]
    InsufficientBalance {
        /// The asset.
        asset_code: String,
        /// The proven balance.
        balance: String,
        /// The missing amount, limited to the largest amount. The prices of new accounts can add to it.
        shortfall: String,
    },
    /// A device or a program made no signature.
    #[error("cannot sign: {0}")]
    Signer(SignError),
    /// The fee of the row with this line number has no known bound.
    #[error("line {0}: its asset does not exist, or its fee is above 10^19 base units")]
    UnknownFee(u64),
    /// The rows have failed with each expiry within this number of days, so each of their IDs is used up.
    #[error("these transactions have already failed with each expiry of the next {0} days; raise --valid-days")]
    ExpiriesUsed(u64),
    /// The client cannot continue.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The journal failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Why a refund is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefundProblem {
    /// No gateway proved the original's receipt.
    #[error("its receipt is not proven: {0}")]
    Unproven(String),
    /// The original failed, is no transfer, or paid another account.
    #[error("it is not a successful payment to this account")]
    NotReceived,
    /// The refund's recipient is not the original's sender.
    #[error("its sender is {0}, not the row's recipient")]
    WrongRecipient(Address),
    /// The refund has another asset, or a higher amount.
    #[error("it paid {0}, and a refund must be in that asset and at most that amount")]
    WrongAmount(String),
    /// Another transaction has refunded the original, or still can.
    #[error("transaction {0} already refunds it")]
    AlreadyRefunded(TransactionId),
    /// The issuer has burned the original, and pays it out elsewhere.
    #[error("transaction {0} has redeemed it")]
    AlreadyRedeemed(TransactionId),
    /// The issuer has locked the original against a refund, so its burn can be in flight.
    #[error(
        "transaction {0} has started its redemption. Run `issuer redeem` again to complete that, or pass --allow-repeat \
         if it has no burn that has succeeded or still can"
    )]
    RedemptionStarted(TransactionId),
    /// A burn that the signer cannot attribute has the original's amount.
    #[error(
        "transaction {0}, which this journal did not send, has burned its amount, and can be its redemption. Use the \
         journal or the key file that sent it, or pass --allow-repeat if the payment is not redeemed"
    )]
    UnattributedBurn(TransactionId),
    /// Another row refunds the original.
    #[error("line {0} refunds it too")]
    RepeatedInInput(u64),
}
