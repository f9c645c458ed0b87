//! pacs.004: the return of a payment that has settled.

use std::fmt::Display;
use std::str::FromStr;

use tilbury_api::AmountView;
use tilbury_bank::{Bic, ReasonCode};

use crate::amount::{UnrepresentableAmount, read_amount};
use crate::credit_transfer::CreditTransfer;
use crate::element::Element;
use crate::error::Result;
use crate::header::{GroupNames, MessageHeader, ReadContext, TransactionIds, list_transactions};
use crate::party::{write_account, write_party};
use crate::writer::{format_date, write_document};

pub(crate) const ROOT_NAME: &str = "PmtRtr";
const NAMES: GroupNames =
    GroupNames { transaction: "TxInf", amount: "RtrdIntrBkSttlmAmt", total: "TtlRtrdIntrBkSttlmAmt" };

/// One transaction of a pacs.004.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentReturn {
    /// The IDs of the returned payment, and that of the return.
    pub ids: TransactionIds,
    /// The institution that has sent the payment. It has chosen the UETR, so another one can have the same.
    pub debtor_agent: Bic,
    /// The amount that the message returns. The caller must compare it with the payment's.
    pub amount: AmountView,
    /// The reason.
    pub reason: ReasonCode,
}

/// The values that a message can state once for all of its transactions.
struct GroupValues {
    debtor_agent: Option<Bic>,
    reason: Option<ReasonCode>,
}

/// Returns the value at the first of `paths` that `transaction` has, or else `group_value`.
fn select_value<T: FromStr<Err: Display>>(transaction: &Element, paths: &[&str], group_value: Option<T>) -> Result<T> {
    let value = paths.iter().find_map(|path| transaction.find_value(path).transpose()).transpose()?;
    let describe_absence = || transaction.describe_error(format_args!("it lacks {}", paths[0].replace('*', "")));
    value.or(group_value).ok_or_else(describe_absence)
}

fn read_return(transaction: &Element, group: &GroupValues) -> Result<PaymentReturn> {
    // A return goes the other way, so its creditor's agent and its receiver are the payment's sender.
    let agent_paths =
        ["OrgnlTxRef/DbtrAgt/FinInstnId/BICFI", "RtrChain/CdtrAgt/FinInstnId/BICFI", "InstdAgt/FinInstnId/BICFI"];
    Ok(PaymentReturn {
        ids: TransactionIds {
            uetr: select_value(transaction, &["OrgnlUETR", "OrgnlClrSysRef"], None)?,
            instruction_id: transaction.find_value("RtrId")?,
            end_to_end_id: transaction.find_value("OrgnlEndToEndId")?,
            transaction_id: transaction.find_value("OrgnlTxId")?,
        },
        debtor_agent: select_value(transaction, &agent_paths, group.debtor_agent.clone())?,
        amount: read_amount(transaction.get_element(NAMES.amount)?)?,
        reason: select_value(transaction, &["RtrRsnInf*/Rsn/Cd"], group.reason)?,
    })
}

/// Returns each transaction of the message `root`, with its element.
pub(crate) fn read_returns<'a>(
    root: &'a Element,
    context: ReadContext<'_>,
) -> Result<Vec<(&'a Element, PaymentReturn)>> {
    let group = GroupValues {
        debtor_agent: root.find_value("GrpHdr/InstdAgt/FinInstnId/BICFI")?,
        reason: root.find_value("OrgnlGrpInf/RtrRsnInf*/Rsn/Cd")?,
    };
    let transactions = list_transactions(root, &NAMES, context)?.into_iter();
    transactions.map(|transaction| Ok((transaction, read_return(transaction, &group)?))).collect()
}

/// Returns the pacs.004.001.09 that tells `debtor_agent` that the whole of its `transfer` was returned for `reason`.
///
/// # Errors
/// Returns [`UnrepresentableAmount`].
pub fn write_return(
    header: &MessageHeader,
    debtor_agent: &Bic,
    CreditTransfer { uetr, payment }: &CreditTransfer,
    reason: ReasonCode,
) -> std::result::Result<Vec<u8>, UnrepresentableAmount> {
    write_document("pacs.004.001.09", ROOT_NAME, |writer| {
        header.write_settled_group(writer);
        writer.write_group(NAMES.transaction, |writer| {
            writer.write_value("RtrId", &header.id);
            TransactionIds::from_payment(*uetr, payment).write_originals(writer);
            writer.write_value("OrgnlClrSysRef", uetr.0.simple());
            writer.write_amount("OrgnlIntrBkSttlmAmt", &payment.amount);
            writer.write_amount(NAMES.amount, &payment.amount);
            writer.write_value("IntrBkSttlmDt", format_date(header.time_ms));
            writer.write_agent("InstgAgt", &payment.creditor_agent);
            writer.write_agent("InstdAgt", debtor_agent);
            writer.write_value("RtrRsnInf/Rsn/Cd", reason);
            writer.write_group("OrgnlTxRef", |writer| {
                writer.write_option("RmtInf/Ustrd", payment.remittance.as_ref());
                write_party(writer, "Dbtr/Pty", &payment.debtor);
                write_account(writer, "DbtrAcct", &payment.debtor.account);
                writer.write_agent("DbtrAgt", debtor_agent);
                writer.write_agent("CdtrAgt", &payment.creditor_agent);
                write_party(writer, "Cdtr/Pty", &payment.creditor);
                write_account(writer, "CdtrAcct", &payment.creditor.account);
            });
        });
    })
}
