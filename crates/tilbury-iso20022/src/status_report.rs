//! pacs.002: the status of each transaction of a message.
//!
//! A bank that reads `RJCT` gives the money back to its customer. So only a final outcome of the UETR has that status. A
//! transaction that is merely refused can be the altered copy of one that was paid.

use tilbury_api::AmountView;
use tilbury_bank::{PaymentOutcome, PaymentStatus, ReturnOutcome};
use tilbury_types::TransactionId;

use crate::amount::format_value;
use crate::header::{MessageHeader, OriginalMessage, TransactionIds};
use crate::writer::{DocumentWriter, format_time, write_document};

/// The length of an `AddtlInf`, in characters.
const MAX_INFORMATION_LENGTH: usize = 105;

/// What is known of a transaction.
#[derive(Clone, Debug)]
pub enum TransactionResult {
    /// The final outcome of a credit transfer, whose creditor gets the asset with this code: `ACSC` or `RJCT`.
    Payment(PaymentOutcome, String),
    /// A return has settled: `ACSC`.
    Returned(ReturnOutcome),
    /// A repetition of the message can have a result: `PDNG`.
    Pending {
        /// The service's error code.
        code: &'static str,
        /// Its message.
        message: String,
    },
    /// The transaction must be corrected. It has no status, because nothing is proven about its UETR.
    Refused {
        /// The service's error code.
        code: &'static str,
        /// Its message.
        message: String,
    },
}

/// An item of a status report.
#[derive(Clone, Debug)]
pub struct TransactionStatus {
    /// The IDs from the original message.
    pub ids: TransactionIds,
    /// The result.
    pub result: TransactionResult,
}

/// Returns the code of `ExternalStatusReason1Code` for a payment that is not paid.
fn select_reason(outcome: &PaymentOutcome) -> String {
    let default_code = match (outcome.status, outcome.result.as_deref()) {
        (PaymentStatus::Cancelled, _) => "DS02",
        (PaymentStatus::Expired, _) => "AB01",
        (_, Some("insufficient_funds")) => "AM04",
        (_, Some("payment_limit_exceeded")) => "AM02",
        (_, Some("daily_limit_exceeded")) => "AM14",
        (_, Some("not_permitted")) => "AG01",
        // The cause follows as text. A code such as "blocked account" would describe a customer's account, and not a bank's.
        _ => "NARR",
    };
    outcome.reason.map_or(default_code.into(), |reason| reason.to_string())
}

fn write_reason(writer: &mut DocumentWriter, reason: Option<(&str, &str)>, texts: &[String]) {
    writer.write_group("StsRsnInf", |writer| {
        reason.inspect(|(path, code)| writer.write_value(path, code));
        for characters in texts.iter().map(|text| Vec::from_iter(text.chars())) {
            let lines = characters.chunks(MAX_INFORMATION_LENGTH).map(String::from_iter);
            lines.for_each(|line| writer.write_value("AddtlInf", line));
        }
    });
}

fn write_settlement(
    writer: &mut DocumentWriter,
    receipt_id: Option<TransactionId>,
    time_ms: Option<u64>,
    debit: &AmountView,
) {
    writer.write_value("TxSts", "ACSC");
    let receipt = receipt_id.map(|id| format!("receipt {id}"));
    let texts = Vec::from_iter(receipt.into_iter().chain([format!("debit {} {}", debit.value, debit.asset)]));
    write_reason(writer, None, &texts);
    writer.write_option("FctvIntrBkSttlmDt/DtTm", time_ms.map(format_time));
}

fn write_transaction(writer: &mut DocumentWriter, TransactionStatus { ids, result }: &TransactionStatus) {
    ids.write_originals(writer);
    let mut equivalent_amount = None;
    match result {
        TransactionResult::Payment(outcome @ PaymentOutcome { status: PaymentStatus::Paid, debit, .. }, asset) => {
            let debit = debit.as_ref().expect("a paid payment has a debit");
            write_settlement(writer, outcome.receipt_id, outcome.timestamp_ms, debit);
            // The status must be reported even if the schema cannot hold the price, which the text above has too.
            equivalent_amount = (debit.asset != *asset && format_value(debit).is_ok()).then_some((debit, asset));
        }
        TransactionResult::Payment(outcome, _) => {
            writer.write_value("TxSts", "RJCT");
            let texts = [outcome.result.clone(), outcome.receipt_id.map(|id| format!("receipt {id}"))];
            write_reason(
                writer,
                Some(("Rsn/Cd", &select_reason(outcome))),
                &Vec::from_iter(texts.into_iter().flatten()),
            );
        }
        TransactionResult::Returned(outcome) => {
            write_settlement(writer, Some(outcome.id), Some(outcome.timestamp_ms), &outcome.amount);
        }
        TransactionResult::Pending { code, message } | TransactionResult::Refused { code, message } => {
            writer.write_option("TxSts", matches!(result, TransactionResult::Pending { .. }).then_some("PDNG"));
            write_reason(writer, Some(("Rsn/Prtry", code)), std::slice::from_ref(message));
        }
    }
    writer.write_value("ClrSysRef", ids.uetr.0.simple());
    if let Some((debit, asset)) = equivalent_amount {
        writer.write_group("OrgnlTxRef/Amt/EqvtAmt", |writer| {
            writer.write_amount("Amt", debit);
            writer.write_value("CcyOfTrf", asset);
        });
    }
}

/// Returns the pacs.002.001.10 that answers `original` with `statuses`.
pub fn write_status_report(
    header: &MessageHeader,
    original: &OriginalMessage,
    statuses: &[TransactionStatus],
) -> Vec<u8> {
    let write_original = |writer: &mut DocumentWriter| {
        writer.write_value("OrgnlMsgId", &original.id);
        writer.write_value("OrgnlMsgNmId", &original.name);
    };
    let report = write_document("pacs.002.001.10", "FIToFIPmtStsRpt", |writer| {
        writer.write_group("GrpHdr", |writer| header.write_identity(writer));
        writer.write_group("OrgnlGrpInfAndSts", write_original);
        statuses.iter().for_each(|status| writer.write_group("TxInfAndSts", |it| write_transaction(it, status)));
    });
    report.expect("its only amounts were checked")
}
