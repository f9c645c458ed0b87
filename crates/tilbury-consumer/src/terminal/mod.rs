//! The merchant terminal, and the checkouts that open and end its sales.

mod acceptance;
mod checkout;
mod handler;
mod invoice_state;
mod settlement;

pub use checkout::{Checkout, generate_reference};
pub use handler::Terminal;
pub use invoice_state::{InvoiceState, InvoiceStatus};
pub use settlement::RefundedPayment;
