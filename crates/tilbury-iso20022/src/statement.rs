//! camt.053: the statement of an institution's account on the chain, in one asset.

use std::ops::Range;

use tilbury_api::{AmountView, format_amount};
use tilbury_bank::{Bic, Entry, Payment, Uetr};
use tilbury_types::{Address, Amount, AssetRecord, TransactionId};

use crate::amount::UnrepresentableAmount;
use crate::header::{MessageHeader, select_version_4};
use crate::party::{write_account, write_party, write_purpose};
use crate::writer::{DocumentWriter, format_time, write_document};

/// What an entry of a statement is for.
#[derive(Clone, Debug)]
pub enum EntryPurpose {
    /// A transfer to the account, with what the feed reports for it.
    Received(Box<Entry>),
    /// The account's own payment with this UETR, or the price of its exchange.
    Payment(Uetr),
    /// The account's return of the payment with this UETR.
    Return(Uetr),
    /// Any other change.
    Other,
}

/// A change of the balance that one receipt proves.
#[derive(Clone, Debug)]
pub struct StatementEntry {
    /// At most 35 characters that no other entry of the account has.
    pub reference: String,
    /// The receipt.
    pub receipt_id: TransactionId,
    /// The Unix time of its block.
    pub time_ms: u64,
    /// The amount in base units, without the fee.
    pub amount: Amount,
    /// Whether it raises the balance.
    pub is_credit: bool,
    /// The other account of a transfer.
    pub counterparty: Option<Address>,
    /// The transfer's reference, as text or in hexadecimal.
    pub remittance: Option<String>,
    /// What it is for.
    pub purpose: EntryPurpose,
}

/// The content of a camt.053. The caller has checked that the entries and the fees lead from one balance to the other.
#[derive(Clone, Debug)]
pub struct Statement<'a> {
    /// The institution.
    pub bic: &'a Bic,
    /// Its account.
    pub account: Address,
    /// The asset.
    pub asset: &'a AssetRecord,
    /// The Unix times of the covered blocks. It is not empty.
    pub period_ms: Range<u64>,
    /// The balance before the period.
    pub opening_balance: Amount,
    /// The balance after it.
    pub closing_balance: Amount,
    /// The sum of all fees and account prices, which becomes the last entry.
    pub fees: Amount,
    /// The entries, in the order of their blocks.
    pub entries: &'a [StatementEntry],
}

/// Writes the ISO bank transaction code with the `family` and the `sub_family` of the domain "payments".
fn write_transaction_code(writer: &mut DocumentWriter, family: &str, sub_family: &str) {
    writer.write_group("BkTxCd/Domn", |writer| {
        writer.write_value("Cd", "PMNT");
        writer.write_group("Fmly", |writer| {
            writer.write_value("Cd", family);
            writer.write_value("SubFmlyCd", sub_family);
        });
    });
}

fn write_references(writer: &mut DocumentWriter, uetr: Uetr, payment: Option<&Payment>) {
    writer.write_group("Refs", |writer| {
        writer.write_option("InstrId", payment.and_then(|it| it.instruction_id.as_ref()));
        writer.write_option("EndToEndId", payment.and_then(|it| it.end_to_end_id.as_ref()));
        writer.write_option("UETR", select_version_4(uetr));
        writer.write_option("TxId", payment.and_then(|it| it.transaction_id.as_ref()));
        writer.write_value("ClrSysRef", uetr.0.simple());
    });
}

fn write_payment(writer: &mut DocumentWriter, uetr: Uetr, debtor_agent: &Bic, payment: &Payment) {
    write_references(writer, uetr, Some(payment));
    writer.write_group("RltdPties", |writer| {
        write_party(writer, "Dbtr/Pty", &payment.debtor);
        write_account(writer, "DbtrAcct", &payment.debtor.account);
        write_party(writer, "Cdtr/Pty", &payment.creditor);
        write_account(writer, "CdtrAcct", &payment.creditor.account);
    });
    writer.write_group("RltdAgts", |writer| {
        writer.write_agent("DbtrAgt", debtor_agent);
        writer.write_agent("CdtrAgt", &payment.creditor_agent);
    });
    write_purpose(writer, payment);
}

impl Statement<'_> {
    fn write_amount(&self, writer: &mut DocumentWriter, amount: Amount, is_credit: bool) {
        let value = format_amount(amount, self.asset.decimals);
        writer.write_amount("Amt", &AmountView { asset: self.asset.code.clone(), value });
        writer.write_value("CdtDbtInd", if is_credit { "CRDT" } else { "DBIT" });
    }

    fn write_balance(&self, writer: &mut DocumentWriter, code: &str, balance: Amount, time_ms: u64) {
        writer.write_group("Bal", |writer| {
            writer.write_value("Tp/CdOrPrtry/Cd", code);
            self.write_amount(writer, balance, true);
            writer.write_value("Dt/DtTm", format_time(time_ms));
        });
    }

    fn write_booking(&self, writer: &mut DocumentWriter, amount: Amount, is_credit: bool, time_ms: u64) {
        self.write_amount(writer, amount, is_credit);
        writer.write_value("Sts/Cd", "BOOK");
        writer.write_value("BookgDt/DtTm", format_time(time_ms));
        writer.write_value("ValDt/DtTm", format_time(time_ms));
    }

    fn write_details(&self, writer: &mut DocumentWriter, entry: &StatementEntry) {
        let write_transaction = |writer: &mut DocumentWriter| match &entry.purpose {
            EntryPurpose::Received(received) => match &**received {
                Entry::Credit { uetr, debtor_agent, payment } => write_payment(writer, *uetr, debtor_agent, payment),
                Entry::Return { uetr, reason, payment } => {
                    write_payment(writer, *uetr, self.bic, payment);
                    writer.write_value("RtrInf/Rsn/Cd", reason);
                }
                // Anyone can write a UETR into a reference, so that stays a text.
                Entry::Unmatched => writer.write_option("RmtInf/Ustrd", entry.remittance.as_ref()),
            },
            EntryPurpose::Payment(uetr) | EntryPurpose::Return(uetr) => write_references(writer, *uetr, None),
            EntryPurpose::Other => writer.write_option("RmtInf/Ustrd", entry.remittance.as_ref()),
        };
        writer.write_group("NtryDtls/TxDtls", write_transaction);
    }

    fn write_entry(&self, writer: &mut DocumentWriter, entry: &StatementEntry) {
        self.write_booking(writer, entry.amount, entry.is_credit, entry.time_ms);
        writer.write_value("AcctSvcrRef", &entry.reference);
        // The families are received and issued credit transfers. A return has the family of the payment that it reverses.
        let (family, sub_family) = match &entry.purpose {
            EntryPurpose::Received(received) if matches!(**received, Entry::Return { .. }) => ("ICDT", "RRTN"),
            EntryPurpose::Return(_) => ("RCDT", "RRTN"),
            _ => (if entry.is_credit { "RCDT" } else { "ICDT" }, "OTHR"),
        };
        write_transaction_code(writer, family, sub_family);
        self.write_details(writer, entry);
        // No field for an ID is long enough for these two.
        let counterparty = entry.counterparty.map(|address| format!(", account {address}")).unwrap_or_default();
        writer.write_value("AddtlNtryInf", format_args!("receipt {}{counterparty}", entry.receipt_id));
    }
}

/// Returns `statement` as a camt.053.001.08.
///
/// # Errors
/// Returns [`UnrepresentableAmount`].
pub fn write_statement(header: &MessageHeader, statement: &Statement<'_>) -> Result<Vec<u8>, UnrepresentableAmount> {
    let Statement { bic, account, asset, period_ms, .. } = statement;
    // The schema's period includes its end.
    let last_time_ms = period_ms.end - 1;
    write_document("camt.053.001.08", "BkToCstmrStmt", |writer| {
        writer.write_group("GrpHdr", |writer| header.write_identity(writer));
        writer.write_group("Stmt", |writer| {
            writer.write_value("Id", format_args!("{}-{}-{}", asset.code, period_ms.start, period_ms.end));
            writer.write_group("FrToDt", |writer| {
                writer.write_value("FrDtTm", format_time(period_ms.start));
                writer.write_value("ToDtTm", format_time(last_time_ms));
            });
            writer.write_group("Acct", |writer| {
                // An address has 62 characters, and this ID at most 34.
                writer.write_value("Id/Othr/Id", format_args!("{bic}-{}", asset.code));
                writer.write_value("Ccy", &asset.code);
                writer.write_value("Nm", account);
                writer.write_value("Ownr/Id/OrgId/AnyBIC", bic);
            });
            statement.write_balance(writer, "OPBD", statement.opening_balance, period_ms.start);
            statement.write_balance(writer, "CLBD", statement.closing_balance, last_time_ms);
            statement
                .entries
                .iter()
                .for_each(|entry| writer.write_group("Ntry", |it| statement.write_entry(it, entry)));
            if statement.fees.0 > 0 {
                writer.write_group("Ntry", |writer| {
                    statement.write_booking(writer, statement.fees, false, last_time_ms);
                    write_transaction_code(writer, "MDOP", "CHRG");
                    writer.write_value("AddtlNtryInf", "all fees and account prices of the period");
                });
            }
        });
    })
}
