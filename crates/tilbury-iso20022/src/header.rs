//! What all messages have in common: the group header, and the IDs of a transaction.

use jiff::civil::Date;
use jiff::fmt::temporal::Pieces;
use jiff::tz::Offset;
use tilbury_bank::{Bic, Payment, Text35, Uetr};

use crate::amount::check_total;
use crate::element::Element;
use crate::error::{MessageError, Result};
use crate::writer::{DocumentWriter, format_time, to_timestamp};

/// Maximum number of transactions in a message that is read. One response has the statuses of all.
pub const MAX_TRANSACTION_COUNT: usize = 1000;
/// What stands for the value of a mandatory element that has none.
pub(crate) const NOT_PROVIDED: &str = "NOTPROVIDED";

/// Who reads a message, and when.
#[derive(Clone, Copy, Debug)]
pub struct ReadContext<'a> {
    /// The institution that executes the message.
    pub bic: &'a Bic,
    /// The present Unix time.
    pub time_ms: u64,
}

impl ReadContext<'_> {
    /// Checks that `agent` is this institution or one of its branches. The message would otherwise use the wrong account.
    pub(crate) fn check_own_agent(&self, agent: &Element) -> Result<()> {
        let bic: Bic = agent.get_value("FinInstnId/BICFI")?;
        let is_own = bic.to_institution() == self.bic.to_institution();
        agent.check_condition(is_own, format_args!("it is {bic}, but this is the service of {}", self.bic))
    }

    /// Returns the present date in the time zone of the `CreDtTm` of `header`, or in UTC if that names none.
    fn compute_date(&self, header: &Element) -> Result<Date> {
        let creation_time = header.find_value::<String>("CreDtTm")?.unwrap_or_default();
        let offset = Pieces::parse(&creation_time).ok().and_then(|it| it.to_numeric_offset()).unwrap_or(Offset::UTC);
        Ok(offset.to_datetime(to_timestamp(self.time_ms)).date())
    }
}

/// Checks that the `IntrBkSttlmDt` of `parent`, if it has one, is not after `present_date`. Nothing here waits for a date.
fn check_settlement_date(parent: &Element, present_date: Date) -> Result<()> {
    let Some(element) = parent.find_element("IntrBkSttlmDt")? else { return Ok(()) };
    let cause = format_args!("it is in the future, because it is {present_date} in the time zone of CreDtTm");
    element.check_condition(read_date(element)? <= present_date, cause)
}

/// Returns the `ISODate` in `element`, without any time zone.
pub(crate) fn read_date(element: &Element) -> Result<Date> {
    let text: String = element.parse_text()?;
    let date = text.split_at_checked("2027-01-31".len()).and_then(|(date, _)| date.parse().ok());
    date.ok_or_else(|| element.describe_error("it must have the form 2027-01-31"))
}

/// The identity of a message that was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OriginalMessage {
    /// Its `MsgId`.
    pub id: Text35,
    /// Its type and version, such as `pacs.008.001.08`.
    pub name: Text35,
}

/// The group header of a message that is written.
#[derive(Clone, Debug)]
pub struct MessageHeader {
    /// Its `MsgId`.
    pub id: Text35,
    /// Its `CreDtTm`, as Unix time. A credit transfer or a return has settled then.
    pub time_ms: u64,
}

impl MessageHeader {
    pub(crate) fn write_identity(&self, writer: &mut DocumentWriter) {
        writer.write_value("MsgId", &self.id);
        writer.write_value("CreDtTm", format_time(self.time_ms));
    }

    /// Writes the `GrpHdr` of a message with one transaction that has settled on the chain.
    pub(crate) fn write_settled_group(&self, writer: &mut DocumentWriter) {
        writer.write_group("GrpHdr", |writer| {
            self.write_identity(writer);
            writer.write_value("NbOfTxs", 1);
            writer.write_value("SttlmInf/SttlmMtd", "CLRG");
        });
    }
}

/// The IDs by which a transaction's sender recognizes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionIds {
    /// The payment's UETR.
    pub uetr: Uetr,
    /// `InstrId`, or the `RtrId` of a return.
    pub instruction_id: Option<Text35>,
    /// `EndToEndId`.
    pub end_to_end_id: Option<Text35>,
    /// `TxId`.
    pub transaction_id: Option<Text35>,
}

/// Returns `uetr` if the schemas accept it, which requires a UUID of version 4. A payment in JSON can have any UUID.
pub(crate) fn select_version_4(uetr: Uetr) -> Option<Uetr> {
    let bytes = uetr.0.as_bytes();
    (bytes[6] >> 4 == 4 && bytes[8] >> 6 == 2).then_some(uetr)
}

impl TransactionIds {
    /// Returns the IDs of `payment`.
    pub fn from_payment(uetr: Uetr, payment: &Payment) -> Self {
        Self {
            uetr,
            instruction_id: payment.instruction_id.clone(),
            end_to_end_id: payment.end_to_end_id.clone(),
            transaction_id: payment.transaction_id.clone(),
        }
    }

    /// Writes the IDs as a later message repeats them.
    pub(crate) fn write_originals(&self, writer: &mut DocumentWriter) {
        writer.write_option("OrgnlInstrId", self.instruction_id.as_ref());
        writer.write_option("OrgnlEndToEndId", self.end_to_end_id.as_ref());
        writer.write_option("OrgnlTxId", self.transaction_id.as_ref());
        writer.write_option("OrgnlUETR", select_version_4(self.uetr));
    }
}

/// The names in which a pacs.008 and a pacs.004 differ.
pub(crate) struct GroupNames {
    pub(crate) transaction: &'static str,
    pub(crate) amount: &'static str,
    pub(crate) total: &'static str,
}

/// Returns the transactions of the message `root`, if its `GrpHdr` has their number and their sum. A file that was cut or
/// edited must not pay a part.
pub(crate) fn list_transactions<'a>(
    root: &'a Element,
    names: &GroupNames,
    context: ReadContext<'_>,
) -> Result<Vec<&'a Element>> {
    let header = root.get_element("GrpHdr")?;
    let transactions = Vec::from_iter(root.iterate_children(names.transaction));
    if transactions.len() > MAX_TRANSACTION_COUNT {
        return Err(MessageError::TooLarge { limit: MAX_TRANSACTION_COUNT, unit: "transactions" });
    }
    root.check_condition(!transactions.is_empty(), format_args!("it lacks {}", names.transaction))?;
    let stated_count: usize = header.get_value("NbOfTxs")?;
    let cause = format_args!("NbOfTxs is {stated_count}, but the message has {} transactions", transactions.len());
    header.check_condition(stated_count == transactions.len(), cause)?;
    let amounts = transactions.iter().map(|it| it.get_element(names.amount)).collect::<Result<Vec<_>>>()?;
    for total_name in ["CtrlSum", names.total] {
        header.find_element(total_name)?.map_or(Ok(()), |total| check_total(total, &amounts))?;
    }
    let present_date = context.compute_date(header)?;
    transactions.iter().chain([&header]).try_for_each(|parent| check_settlement_date(parent, present_date))?;
    Ok(transactions)
}
