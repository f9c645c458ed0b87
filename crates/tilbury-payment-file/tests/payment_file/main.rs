//! Tests of payment files as spreadsheets save them.

mod payment_file;
mod workbook;
