//! The CSV file that lists the outcome of each row.

use tilbury_api::{AmountView, ReferenceView};
use tilbury_types::AssetRecord;

use tilbury_orders::{RowOutcome, RowResult};
use tilbury_payment_file::PaymentRow;

const COLUMN_NAMES: [&str; 10] =
    ["line", "recipient", "lane", "asset", "amount", "reference", "status", "result", "height", "transaction_id"];
/// Makes spreadsheets read the file as UTF-8.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Returns the content of the result file for `rows`, which have `results`, on a chain with `assets`.
pub fn format_results(assets: &[AssetRecord], rows: &[PaymentRow], results: &[RowResult]) -> Vec<u8> {
    let records = rows.iter().zip(results).map(|(PaymentRow { line_number, transfer }, result)| {
        let amount = AmountView::new(assets, transfer.asset, transfer.amount);
        let reference = ReferenceView::new(&transfer.reference).map(|view| view.text.unwrap_or(view.hex));
        [
            line_number.to_string(),
            transfer.recipient.to_string(),
            transfer.lane.to_string(),
            amount.asset,
            amount.value,
            escape_formulas(&reference.unwrap_or_default()),
            result.get_status().to_owned(),
            format_optional(result.outcome.and_then(RowOutcome::get_code)),
            format_optional(result.outcome.map(RowOutcome::get_height)),
            format_optional(result.id),
        ]
    });
    let mut writer = csv::Writer::from_writer(Vec::from(BYTE_ORDER_MARK));
    for record in std::iter::once(COLUMN_NAMES.map(String::from)).chain(records) {
        writer.write_record(record).expect("records have equal lengths, and writing to a Vec does not fail");
    }
    writer.into_inner().expect("writing to a Vec does not fail")
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Puts an apostrophe before each character that would start a formula in a spreadsheet: at the start of `text`, and
/// after a semicolon or a tab, at which a spreadsheet with another delimiter starts a cell.
pub fn escape_formulas(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    let mut is_cell_start = true;
    for character in text.chars() {
        if is_cell_start && matches!(character, '=' | '+' | '-' | '@') {
            escaped.push('\'');
        }
        escaped.push(character);
        is_cell_start =
            matches!(character, ';' | '\t' | '\r' | '\n') || (is_cell_start && matches!(character, ' ' | '"'));
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formulas_stay_text() {
        for (text, expected) in [
            ("=SUM(A1)", "'=SUM(A1)"),
            ("+1", "'+1"),
            ("-1", "'-1"),
            (" @A1", " '@A1"),
            ("a;=1+1", "a;'=1+1"),
            ("INV-7", "INV-7"),
        ] {
            assert_eq!(escape_formulas(text), expected);
        }
    }
}
