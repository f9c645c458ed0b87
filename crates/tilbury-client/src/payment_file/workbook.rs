//! Converts an .xlsx workbook to quoted CSV text with the same row numbers, so that one parser checks both kinds of file.

use std::io::Cursor;

use calamine::{DataRef, Reader, Xlsx, XlsxError};

use super::error::{MAX_FILE_SIZE, PaymentFileError};

/// The start of a ZIP archive.
pub(super) const WORKBOOK_PREFIX: &[u8] = b"PK\x03\x04";
/// Maximum size of a workbook's XML, which is several times that of its text.
const MAX_UNPACKED_SIZE: u128 = 4 * MAX_FILE_SIZE as u128;
/// A spreadsheet keeps 15 significant digits, so it has rounded any number from this one on.
const MIN_ROUNDED_NUMBER: f64 = 1e15;

/// Returns the 15 digits that a spreadsheet displays at most, which omit the error of binary arithmetic.
fn format_number(number: f64) -> Option<String> {
    let text = format!("{number:.14e}").parse::<f64>().ok().filter(|it| it.abs() < MIN_ROUNDED_NUMBER)?.to_string();
    // With a fourth decimal place, the point cannot be a thousands separator.
    Some(if text.split_once('.').is_some_and(|(_, fraction)| fraction.len() == 3) { text + "0" } else { text })
}

/// Returns the text of `value`, or `None` if it is a rounded number.
fn format_cell(value: &DataRef) -> Option<String> {
    Some(match value {
        DataRef::Int(number) => format_number(*number as f64)?,
        DataRef::Float(number) => format_number(*number)?,
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::Bool(value) => value.to_string(),
        DataRef::DateTime(time) => {
            let (year, month, day, ..) = time.to_ymd_hms_milli();
            format!("{year}-{month:02}-{day:02}")
        }
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    })
}

fn convert_sheet(workbook: &mut Xlsx<Cursor<&[u8]>>, name: &str) -> Result<String, PaymentFileError> {
    let mut cells = match workbook.worksheet_cells_reader(name) {
        Err(XlsxError::NotAWorksheet(_)) => return Ok(String::new()),
        result => result?,
    };
    let (mut text, mut last_position) = (String::new(), None);
    while let Some(cell) = cells.next_cell()? {
        let (row, column) = cell.get_position();
        let value = format_cell(cell.get_value()).ok_or(PaymentFileError::RoundedNumber(u64::from(row) + 1))?;
        if value.is_empty() {
            continue;
        }
        if last_position.is_some_and(|last| last >= (row, column)) {
            return Err(XlsxError::Unexpected("its cells are not in order").into());
        }
        let (last_row, last_column) = last_position.replace((row, column)).unwrap_or_default();
        let (line_count, comma_count) = (row - last_row, if row == last_row { column - last_column } else { column });
        if text.len() as u64 + u64::from(line_count) + u64::from(comma_count) > MAX_FILE_SIZE {
            return Err(PaymentFileError::TooLarge);
        }
        text.extend(
            std::iter::repeat_n('\n', line_count as usize).chain(std::iter::repeat_n(',', comma_count as usize)),
        );
        text += &format!("\"{}\"", value.replace('"', "\"\""));
    }
    Ok(text)
}

/// Returns the text of the only sheet of the workbook `bytes` that has content.
pub(super) fn convert_workbook(bytes: &[u8]) -> Result<String, PaymentFileError> {
    let archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(XlsxError::from)?;
    if archive.decompressed_size().is_some_and(|size| size > MAX_UNPACKED_SIZE) {
        return Err(PaymentFileError::TooLarge);
    }
    let (mut workbook, mut filled_sheet) = (Xlsx::new(Cursor::new(bytes))?, None);
    for name in workbook.sheet_names() {
        let text = convert_sheet(&mut workbook, &name)?;
        if !text.is_empty()
            && let Some((first_name, _)) = filled_sheet.replace((name.clone(), text))
        {
            return Err(PaymentFileError::SeveralSheets(first_name, name));
        }
    }
    Ok(filled_sheet.unwrap_or_default().1)
}
