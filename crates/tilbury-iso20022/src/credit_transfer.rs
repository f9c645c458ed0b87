//! pacs.008: credit transfers between the customers of two institutions.

use std::collections::BTreeMap;

use tilbury_bank::{Bic, Exchange, Payment, Text35, Text140, Text2048, Uetr, check_details};

use crate::amount::{UnrepresentableAmount, read_amount};
use crate::element::Element;
use crate::error::Result;
use crate::header::{GroupNames, MessageHeader, NOT_PROVIDED, ReadContext, list_transactions, select_version_4};
use crate::party::{read_party, write_account, write_party, write_purpose};
use crate::writer::{DocumentWriter, format_date, write_document};

pub(crate) const ROOT_NAME: &str = "FIToFICstmrCdtTrf";
const NAMES: GroupNames =
    GroupNames { transaction: "CdtTrfTxInf", amount: "IntrBkSttlmAmt", total: "TtlIntrBkSttlmAmt" };

/// The elements that describe one transmission and not the payment. A message that is sent again can have other values.
const TRANSMISSION_PATHS: [&str; 6] =
    ["PmtId/ClrSysRef", "SttlmPrty", "SttlmTmIndctn", "AccptncDtTm", "InstgAgt", "InstdAgt"];
/// The values of `ChrgBr`. The first, "as the scheme defines", is no detail of a payment.
const CHARGE_BEARERS: [&str; 4] = ["SLEV", "DEBT", "CRED", "SHAR"];

/// One transaction of a pacs.008.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CreditTransfer {
    /// Its `UETR`.
    pub uetr: Uetr,
    /// Its content. What has no field of its own is in [`Payment::details`].
    pub payment: Payment,
}

/// Returns the exchange that `IntrmyAgt1` requests. Without that agent, an `InstdAmt` only informs the creditor.
fn read_exchange(transaction: &Element) -> Result<Option<Exchange>> {
    let Some(agent) = transaction.find_element("IntrmyAgt1")? else { return Ok(None) };
    let cause = "it must be a dealer, which needs InstdAmt as the highest price";
    let max_price = transaction.find_element("InstdAmt")?.ok_or_else(|| agent.describe_error(cause))?;
    Ok(Some(Exchange { dealer: agent.get_value("FinInstnId/BICFI")?, max_price: read_amount(max_price)? }))
}

/// Returns every text of `transaction` that was not read, so that the receiver can screen an ultimate debtor too.
fn read_details(transaction: &Element) -> Result<BTreeMap<Text140, Text2048>> {
    for path in TRANSMISSION_PATHS {
        transaction.find_element(path)?.inspect(|element| element.mark_read());
    }
    let mut details = BTreeMap::new();
    transaction.visit_unread_texts(&mut String::new(), &mut |element, path, text| {
        if (path, text.as_str()) != ("ChrgBr", CHARGE_BEARERS[0]) {
            let describe_error = |error| element.describe_error(error);
            details.insert(path.parse().map_err(describe_error)?, text.parse().map_err(describe_error)?);
        }
        check_details(&details).map_err(|error| element.describe_error(error))
    })?;
    Ok(details)
}

fn read_transfer(transaction: &Element, context: ReadContext<'_>) -> Result<CreditTransfer> {
    context.check_own_agent(transaction.get_element("DbtrAgt")?)?;
    if let Some(request) = transaction.find_element("SttlmTmReq")? {
        return Err(request.describe_error("a settlement time cannot be requested, because the payment settles now"));
    }
    let uetr = transaction.get_value("PmtId/UETR")?;
    let payment = Payment {
        debtor: read_party(transaction, "Dbtr")?,
        creditor: read_party(transaction, "Cdtr")?,
        creditor_agent: transaction.get_value("CdtrAgt/FinInstnId/BICFI")?,
        amount: read_amount(transaction.get_element(NAMES.amount)?)?,
        exchange: read_exchange(transaction)?,
        end_to_end_id: transaction.find_value::<Text35>("PmtId/EndToEndId")?.filter(|it| it.as_str() != NOT_PROVIDED),
        instruction_id: transaction.find_value("PmtId/InstrId")?,
        transaction_id: transaction.find_value("PmtId/TxId")?,
        purpose: transaction.find_value("Purp/Cd")?,
        remittance: transaction.find_value("RmtInf/Ustrd*")?,
        // This comes last, because it takes what the other fields have left.
        details: read_details(transaction)?,
    };
    Ok(CreditTransfer { uetr, payment })
}

/// Returns each transaction of the message `root`, with its element.
pub(crate) fn read_transfers<'a>(
    root: &'a Element,
    context: ReadContext<'_>,
) -> Result<Vec<(&'a Element, CreditTransfer)>> {
    let transactions = list_transactions(root, &NAMES, context)?.into_iter();
    transactions.map(|transaction| Ok((transaction, read_transfer(transaction, context)?))).collect()
}

fn write_details(writer: &mut DocumentWriter, details: &BTreeMap<Text140, Text2048>) {
    writer.write_group("SplmtryData/Envlp/Details", |writer| {
        for (path, text) in details {
            writer.write_group("Detail", |writer| {
                writer.write_value("Path", path);
                writer.write_value("Value", text);
            });
        }
    });
}

/// Returns the pacs.008.001.08 that tells the creditor's institution of `transfer`, which `debtor_agent` has paid.
///
/// # Errors
/// Returns [`UnrepresentableAmount`].
pub fn write_credit_transfer(
    header: &MessageHeader,
    debtor_agent: &Bic,
    CreditTransfer { uetr, payment }: &CreditTransfer,
) -> std::result::Result<Vec<u8>, UnrepresentableAmount> {
    let stated_bearer = payment.details.iter().find(|(path, _)| path.as_str() == "ChrgBr").map(|(_, it)| it.as_str());
    let charge_bearer = stated_bearer.filter(|it| CHARGE_BEARERS.contains(it)).unwrap_or(CHARGE_BEARERS[0]);
    write_document("pacs.008.001.08", ROOT_NAME, |writer| {
        header.write_settled_group(writer);
        writer.write_group(NAMES.transaction, |writer| {
            writer.write_group("PmtId", |writer| {
                writer.write_option("InstrId", payment.instruction_id.as_ref());
                writer.write_value("EndToEndId", payment.end_to_end_id.as_ref().map_or(NOT_PROVIDED, Text35::as_str));
                writer.write_option("TxId", payment.transaction_id.as_ref());
                writer.write_option("UETR", select_version_4(*uetr));
                writer.write_value("ClrSysRef", uetr.0.simple());
            });
            writer.write_amount(NAMES.amount, &payment.amount);
            writer.write_value("IntrBkSttlmDt", format_date(header.time_ms));
            writer.write_value("ChrgBr", charge_bearer);
            writer.write_agent("InstgAgt", debtor_agent);
            writer.write_agent("InstdAgt", &payment.creditor_agent);
            write_party(writer, "Dbtr", &payment.debtor);
            write_account(writer, "DbtrAcct", &payment.debtor.account);
            writer.write_agent("DbtrAgt", debtor_agent);
            writer.write_agent("CdtrAgt", &payment.creditor_agent);
            write_party(writer, "Cdtr", &payment.creditor);
            write_account(writer, "CdtrAcct", &payment.creditor.account);
            write_purpose(writer, payment);
            if !payment.details.is_empty() {
                write_details(writer, &payment.details);
            }
        });
    })
}
