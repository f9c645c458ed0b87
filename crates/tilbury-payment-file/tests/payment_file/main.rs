//! Tests of payment files as spreadsheets save them.

mod control_total;
mod payment_file;
mod workbook;
