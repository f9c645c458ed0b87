//! The ISO 20022 messages of payments between banks. This crate does no I/O, and reads no clock.
//!
//! | message | read | written |
//! |---|---|---|
//! | pacs.008, credit transfers | [`read_message`] | [`write_credit_transfer`], version 08 |
//! | pacs.004, returns | [`read_message`] | [`write_return`], version 09 |
//! | pacs.002, their statuses | | [`write_status_report`], version 10 |
//! | camt.053, a statement | | [`write_statement`], version 08 |
//!
//! The reader accepts every version that has the elements it needs. It validates what it uses instead of a schema, and no
//! error repeats a text of the message, which can be personal data.

#![forbid(unsafe_code)]

mod amount;
mod credit_transfer;
mod element;
mod error;
mod header;
mod message;
mod parser;
mod party;
mod payment_return;
mod statement;
mod status_report;
mod writer;

pub use amount::UnrepresentableAmount;
pub use credit_transfer::{CreditTransfer, write_credit_transfer};
pub use error::MessageError;
pub use header::{MAX_TRANSACTION_COUNT, MessageHeader, OriginalMessage, ReadContext, TransactionIds};
pub use message::{Message, Transactions, read_message};
pub use parser::MAX_MESSAGE_SIZE;
pub use payment_return::{PaymentReturn, write_return};
pub use statement::{EntryPurpose, Statement, StatementEntry, write_statement};
pub use status_report::{TransactionResult, TransactionStatus, write_status_report};
