//! Reads a payment file without a limit on its size: twice, and its sections in parallel.
//!
//! The first pass finds the conventions of the whole file, so the result does not depend on where the sections end.

use std::io::{Read, Seek, SeekFrom};

use rayon::prelude::*;
use tilbury_types::AssetRecord;

use crate::row_parser::{Conventions, parse_section};
use crate::sections::SectionReader;
use crate::table::Table;
use crate::totals::Totals;
use crate::unused_columns::check_unused_columns;
use crate::workbook::WORKBOOK_PREFIX;
use crate::{Layout, PaymentFileError, PaymentRow, ReadOptions, Uninterpreted, read_unconfirmed_file};

const SECTION_SIZE: usize = if cfg!(test) { 301 } else { 1 << 20 };
/// Number of sections that are in memory at once.
const GROUP_LENGTH: usize = 64;

/// Passes the payments of `input` and what it does not interpret to `visit_section`, in order. They are valid only if this
/// function succeeds. `report_progress` receives the completed fraction. A workbook has the usual limits.
///
/// # Errors
/// As [`read_unconfirmed_file`], with the invalid rows of one section only, and the errors of `visit_section`.
pub fn stream_payment_file(
    mut input: impl Read + Seek + Send,
    assets: &[AssetRecord],
    mut visit_section: impl FnMut(&[PaymentRow], &[Uninterpreted]) -> Result<(), PaymentFileError>,
    report_progress: impl Fn(f64),
) -> Result<(), PaymentFileError> {
    let (options, layout, size) = (ReadOptions::default(), Layout::default(), input.seek(SeekFrom::End(0))?);
    input.rewind()?;
    let first_text = SectionReader::start(&mut input, SECTION_SIZE)?.peek_text().to_owned();
    if first_text.as_bytes().starts_with(WORKBOOK_PREFIX) {
        input.rewind()?;
        let file = read_unconfirmed_file(input, assets, options, &layout)?;
        return visit_section(&file.file.rows, &file.uninterpreted);
    }
    let table = Table::from_text(&first_text, assets, &layout)?;
    let (mut conventions, mut totals, mut row_count) = (Conventions::default(), Totals::default(), 0);
    let merge_conventions = |section_conventions, read_size| {
        conventions.merge_from(section_conventions);
        report_progress(read_size as f64 / (2 * size) as f64);
        Ok(())
    };
    map_sections(&mut input, &table, |section| Conventions::detect(section, assets, options), merge_conventions)?;
    let parse_rows = |section: &Table| {
        let mut parsed = parse_section(section, assets, options, &conventions)?;
        parsed.skipped_rows.splice(..0, check_unused_columns(section, &parsed.rows, assets, &[])?);
        Ok(parsed)
    };
    map_sections(&mut input, &table, parse_rows, |parsed, read_size| {
        totals.add_rows(&parsed.rows, parsed.totals);
        row_count += parsed.rows.len();
        report_progress((size + read_size) as f64 / (2 * size) as f64);
        visit_section(&parsed.rows, &parsed.skipped_rows)
    })?;
    totals.check_totals(assets)?;
    if row_count == 0 { Err(PaymentFileError::NoRows) } else { Ok(()) }
}

/// Maps the sections of `input`, which have the header of `table`, in parallel. `visit_result` receives the results in
/// order, each with the number of bytes that have been read.
fn map_sections<T: Send>(
    input: &mut (impl Read + Seek + Send),
    table: &Table,
    map_section: impl Fn(&Table) -> Result<T, PaymentFileError> + Sync,
    mut visit_result: impl FnMut(T, u64) -> Result<(), PaymentFileError>,
) -> Result<(), PaymentFileError> {
    input.rewind()?;
    let (mut reader, mut sections) = (SectionReader::start(input, SECTION_SIZE)?, Vec::new());
    loop {
        let next_sections = std::iter::from_fn(|| reader.read_section(table.get_delimiter()).transpose());
        let (next_sections, results): (Result<Vec<_>, _>, Vec<_>) = rayon::join(
            || next_sections.take(GROUP_LENGTH).collect(),
            || sections.par_iter().map(|section| map_section(&table.with_section(section))).collect(),
        );
        results.into_iter().try_for_each(|result| visit_result(result?, reader.read_size))?;
        sections = next_sections?;
        if sections.is_empty() {
            return Ok(());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use tilbury_types::{Address, Amount};

    use super::*;

    /// Returns the result of both readers, after asserting that they agree.
    fn read_both_ways(bytes: &[u8]) -> Result<Vec<PaymentRow>, String> {
        let (supply, fee, issuer) = (Amount(0), Amount(0), Address([2; 32]));
        let (assets, mut rows) = ([AssetRecord { code: "KWD".into(), decimals: 3, supply, fee, issuer }], Vec::new());
        let collect_rows = |section: &[PaymentRow], _: &[Uninterpreted]| {
            rows.extend_from_slice(section);
            Ok(())
        };
        let streamed = stream_payment_file(Cursor::new(bytes), &assets, collect_rows, drop).map(|()| rows);
        let whole = read_unconfirmed_file(bytes, &assets, ReadOptions::default(), &Layout::default());
        let [streamed, whole] =
            [streamed, whole.map(|it| it.file.rows)].map(|it| it.map_err(|error| error.to_string()));
        assert_eq!(streamed, whole);
        streamed
    }

    #[test]
    fn result_does_not_depend_on_where_sections_end() {
        let address = Address([7; 32]);
        for (title_length, line_end) in (0..100).zip(["\n", "\r\n", "\r"].into_iter().cycle()) {
            // Only the last payment shows that the comma is the decimal separator.
            let rows = format!("{address};1,500;KWD;\"two\nlines\"\n\n").repeat(9)
                + &format!("{address};1,500;KWD;\n").repeat(291);
            let title = "x".repeat(title_length);
            let text =
                format!("{title}\nto;amount;asset;name\n{rows}Subtotal;450;KWD;\n{address};0,5;KWD;\nTotal;450,5;KWD;");
            let text = text.replace('\n', line_end);
            assert_eq!(read_both_ways(text.as_bytes()).unwrap().len(), 301);
            let utf_16 = Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
            assert_eq!(read_both_ways(&utf_16).unwrap().len(), 301);
            for (cell, wrong_cell, line) in [("450,5", "451", "line 323"), ("Subtotal;450;", "til1x;1;", "line 321")] {
                assert!(read_both_ways(text.replace(cell, wrong_cell).as_bytes()).unwrap_err().contains(line));
            }
        }
    }
}
