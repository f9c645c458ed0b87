//! Payments between the customers of institutions.

#![forbid(unsafe_code)]

mod identifiers;
mod payment;

pub use identifiers::{
    Bic, Country, Date, FieldError, Iban, Phone, Text4, Text16, Text34, Text35, Text70, Text140, Uetr,
};
pub use payment::{
    AccountId, Birth, Entry, Exchange, MAX_ADDRESS_LINE_COUNT, Party, Payment, PaymentOutcome, PaymentStatus,
    PostalAddress,
};
pub use tilbury_service::{ReasonCode, ReturnOutcome};
