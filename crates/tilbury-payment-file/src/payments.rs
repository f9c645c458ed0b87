//! The payments that were read from a file.

use tilbury_types::Transfer;

/// One payment of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentRow {
    /// The line on which the row starts, counted from 1.
    pub line_number: u64,
    /// The payment.
    pub transfer: Transfer,
}

/// The content of a valid payment file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentFile {
    /// The payments, in file order.
    pub rows: Vec<PaymentRow>,
    /// The names of the columns that were ignored.
    pub ignored_columns: Vec<String>,
}
