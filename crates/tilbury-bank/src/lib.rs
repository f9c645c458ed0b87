//! Payments between the customers of institutions. Nodes see only ordinary transfers.
//!
//! The sender's service proposes a payment to the receiver's, which asks its hook and signs an acceptance or a rejection.
//! The transfer then carries the payment's UETR and the salted hash of the proposal, and the receiver credits its customer
//! from the verified receipt. Personal data stays in those messages and in each participant's database.
//!
//! Each step proposes a value to the database or the ledger, and continues with the first one that was stored. So any
//! request can be repeated at any replica, after a kill at any point.

#![forbid(unsafe_code)]

mod bank;
mod directory;
mod entries;
mod hook;
mod identifiers;
mod messages;
mod payment;
mod peers;
mod proposing;
mod receiving;
mod reference;
mod routes;
mod sending;
mod signed;
mod store;
mod url;

pub use bank::{Bank, BankConfig, SetupError};
pub use directory::{Directory, DirectoryError, Participant, Role};
pub use identifiers::{
    Bic, Country, Date, FieldError, Iban, Phone, Text4, Text16, Text34, Text35, Text70, Text140, Text2048, Uetr,
};
pub use messages::Beneficiary;
pub use payment::{
    AccountId, Birth, Entry, Exchange, MAX_ADDRESS_LINE_COUNT, Party, Payment, PaymentOutcome, PaymentStatus,
    PostalAddress, check_details,
};
pub use proposing::LookupOutcome;
pub use reference::PaymentReference;
pub use tilbury_service::{ReasonCode, ReturnOutcome};
