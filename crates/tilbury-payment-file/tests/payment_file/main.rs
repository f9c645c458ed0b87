//! Tests of payment files as spreadsheets save them.

mod control_total;
mod holder_file;
mod payment_file;
mod workbook;
