//! The tables of a consumer's database in the current format. Each function takes a connection, and opens no file.

pub(crate) mod audit_record;
pub(crate) mod checksum;
pub(crate) mod consumer_row;
pub(crate) mod invoices;
pub(crate) mod ranges;
pub(crate) mod records;
pub(crate) mod recovery;
pub(crate) mod refunds;

/// The statements that create the tables of the current format.
pub(crate) const SCHEMA: &str = include_str!("schema.sql");
