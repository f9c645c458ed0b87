//! Reads the cells of an .xlsx workbook, each with its text and its type.

use std::io::Cursor;
use std::ops::RangeInclusive;
use std::sync::Arc;

use calamine::{DataRef, Dimensions, Reader, Xlsx, XlsxError};
use csv::StringRecord;

use super::error::{MAX_FILE_SIZE, PaymentFileError};
use super::hidden_rows::list_hidden_rows;
use super::number_format::NumberFormat;
use super::strikethrough::{StruckCells, find_struck_cells};
use super::workbook_xml::find_sheet_path;

/// The start of a ZIP archive.
pub(super) const WORKBOOK_PREFIX: &[u8] = b"PK\x03\x04";
/// Maximum size of a workbook's XML, which is several times that of its text.
const MAX_UNPACKED_SIZE: u128 = 4 * MAX_FILE_SIZE as u128;
/// A spreadsheet keeps 15 significant digits, so it has rounded any number from this one on.
const MIN_ROUNDED_NUMBER: f64 = 1e15;

/// Maximum size of a sheet in memory. A cell counts its text and [`CELL_SIZE`].
const MAX_SHEET_SIZE: usize = 2 * MAX_FILE_SIZE as usize;
/// Size of a cell without its text, also of an empty one before a row's last value, and of a row of a merged range.
const CELL_SIZE: usize = 16;

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

/// The type of a cell that is not plain text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum CellType {
    /// Its text has a decimal point, whatever the author's separator is.
    Number(Arc<NumberFormat>),
    /// A time, a part of a date, or text to which the format adds more.
    Reformatted,
    /// An error value, such as `#N/A`.
    Error,
    /// A formula that no spreadsheet has calculated. Its text is empty.
    Uncalculated,
    /// A part of a merged range, whose value is in a cell to its left.
    MergedWithinRow,
    /// A part of a merged range, whose value is in an earlier row.
    MergedWithRowAbove,
    /// A number with more digits than a spreadsheet keeps.
    Rounded,
    /// Any value in a strikethrough font.
    Struck,
    /// Any value that a conditional format can strike out.
    ConditionallyStruck,
}

/// A row that has a value or an uncalculated formula.
#[derive(Default)]
pub(super) struct SheetRow {
    index: u32,
    pub(super) record: StringRecord,
    /// The types by column index, in ascending order.
    cell_types: Vec<(usize, CellType)>,
    /// The types that a range or rich text imposes, which take precedence.
    merged_columns: Vec<(RangeInclusive<usize>, CellType)>,
    pub(super) is_hidden: bool,
}

impl SheetRow {
    pub(super) fn get_line_number(&self) -> u64 {
        u64::from(self.index) + 1
    }

    pub(super) fn get_cell_type(&self, column_index: usize) -> Option<&CellType> {
        if let Some((_, cell_type)) = self.merged_columns.iter().find(|(columns, _)| columns.contains(&column_index)) {
            return Some(cell_type);
        }
        Some(&self.cell_types[self.cell_types.binary_search_by_key(&column_index, |(index, _)| *index).ok()?].1)
    }
}

/// Returns the 15 digits that a spreadsheet displays at most, which omit the error of binary arithmetic.
fn format_number(number: f64) -> String {
    format!("{number:.14e}").parse().unwrap_or(number).to_string()
}

fn format_cell(value: &DataRef) -> String {
    match value {
        DataRef::Int(number) => format_number(*number as f64),
        DataRef::Float(number) => format_number(*number),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::Bool(value) => value.to_string(),
        DataRef::DateTime(time) => {
            let (year, month, day, ..) = time.to_ymd_hms_milli();
            format!("{year}-{month:02}-{day:02}")
        }
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    }
}

/// Returns the positions of the uncalculated formulas of the sheet `name`. A library that writes a workbook stores no
/// value for a formula, or zero for every one.
fn list_uncalculated_cells(workbook: &mut Workbook, name: &str) -> Result<Vec<(u32, u32)>, XlsxError> {
    let (mut cells, mut positions, mut is_calculated) = (workbook.worksheet_cells_reader(name)?, Vec::new(), false);
    while let Some(cell) = cells.next_cell_with_formula_metadata()? {
        match cell.value {
            _ if cell.formula.is_none() => {}
            DataRef::Empty => positions.push((cell.pos, false)),
            DataRef::Float(0.0) => positions.push((cell.pos, true)),
            _ => is_calculated = true,
        }
    }
    Ok(positions
        .into_iter()
        .filter(|(_, is_zero)| !(*is_zero && is_calculated))
        .map(|(position, _)| position)
        .collect())
}

fn read_sheet(workbook: &mut Workbook, name: &str) -> Result<Vec<SheetRow>, PaymentFileError> {
    let uncalculated_positions = match list_uncalculated_cells(workbook, name) {
        Err(XlsxError::NotAWorksheet(_)) => return Ok(Vec::new()),
        result => result?,
    };
    let merged_ranges = workbook.merge_cells_by_sheet_name(name)?;
    let (mut cells, mut rows, mut sheet_size) = (workbook.worksheet_cells_reader(name)?, Vec::<SheetRow>::new(), 0);
    let mut count_cells = |cell_count: usize, text_size: usize| {
        sheet_size += cell_count * CELL_SIZE + text_size;
        if sheet_size > MAX_SHEET_SIZE { Err(PaymentFileError::TooLarge) } else { Ok(()) }
    };
    let format_codes = cells.styles().iter().map(|style| style.number_format.as_ref().map_or("", |it| &it.format_code));
    let formats: Vec<_> = format_codes.map(NumberFormat::from_code).map(Arc::new).collect();
    let is_struck =
        Vec::from_iter(cells.styles().iter().map(|style| style.font.as_ref().is_some_and(|font| font.strikethrough)));
    while let Some((cell, style_index)) = cells.next_cell_with_style_id()? {
        let (position @ (index, column_index), mut value) = (cell.get_position(), cell.get_value());
        let cell_type = match value {
            _ if uncalculated_positions.binary_search(&position).is_ok() => {
                value = &DataRef::Empty;
                Some(CellType::Uncalculated)
            }
            DataRef::Empty => None,
            _ if is_struck.get(style_index) == Some(&true) => Some(CellType::Struck),
            DataRef::Int(number) if (*number as f64).abs() >= MIN_ROUNDED_NUMBER => Some(CellType::Rounded),
            DataRef::Float(number) if number.abs().round() >= MIN_ROUNDED_NUMBER => Some(CellType::Rounded),
            DataRef::Int(_) | DataRef::Float(_) => {
                Some(CellType::Number(formats.get(style_index).cloned().unwrap_or_default()))
            }
            DataRef::Error(_) => Some(CellType::Error),
            DataRef::DateTime(_) | DataRef::DateTimeIso(_)
                if formats.get(style_index).is_some_and(|it| !it.displays_date()) =>
            {
                Some(CellType::Reformatted)
            }
            DataRef::String(_) | DataRef::SharedString(_)
                if formats.get(style_index).is_some_and(|it| it.extends_text) =>
            {
                Some(CellType::Reformatted)
            }
            _ => None,
        };
        let text = format_cell(value);
        if text.trim().is_empty() && cell_type.is_none() {
            continue;
        }
        let column_index = column_index as usize;
        if rows.last().is_some_and(|last| (last.index, last.record.len()) > (index, column_index)) {
            return Err(XlsxError::Unexpected("its cells are not in order").into());
        }
        let mut row =
            rows.pop_if(|last| last.index == index).unwrap_or_else(|| SheetRow { index, ..SheetRow::default() });
        let empty_count = column_index - row.record.len();
        count_cells(empty_count + 1, text.len())?;
        row.record.extend(std::iter::repeat_n("", empty_count).chain([&*text]));
        row.cell_types.extend(cell_type.map(|cell_type| (column_index, cell_type)));
        rows.push(row);
    }
    for range in merged_ranges {
        for row in select_rows(&mut rows, range) {
            count_cells(1, 0)?;
            let (first_column_index, cell_type) = match row.index == range.start.0 {
                true => (range.start.1 + 1, CellType::MergedWithinRow),
                false => (range.start.1, CellType::MergedWithRowAbove),
            };
            row.merged_columns.push((first_column_index as usize..=range.end.1 as usize, cell_type));
        }
    }
    Ok(rows)
}

fn mark_struck_cells(rows: &mut [SheetRow], cells: StruckCells) -> Result<(), PaymentFileError> {
    let rich_ranges =
        cells.rich_text_positions.into_iter().map(|it| (Dimensions { start: it, end: it }, CellType::Struck));
    let conditional_ranges = cells.conditional_ranges.into_iter().map(|range| (range, CellType::ConditionallyStruck));
    let mut remaining_count = MAX_SHEET_SIZE / CELL_SIZE;
    for (range, cell_type) in rich_ranges.chain(conditional_ranges) {
        for row in select_rows(rows, range) {
            remaining_count = remaining_count.checked_sub(1).ok_or(PaymentFileError::TooLarge)?;
            row.merged_columns.push((range.start.1 as usize..=range.end.1 as usize, cell_type.clone()));
        }
    }
    Ok(())
}

fn select_rows(rows: &mut [SheetRow], range: Dimensions) -> impl Iterator<Item = &mut SheetRow> {
    let first_index = rows.partition_point(|row| row.index < range.start.0);
    rows[first_index..].iter_mut().take_while(move |row| row.index <= range.end.0)
}

/// Returns the rows of the sheet `selected_name` of the workbook `bytes`, or else of its only sheet that has content.
pub(super) fn read_workbook(bytes: &[u8], selected_name: Option<&str>) -> Result<Vec<SheetRow>, PaymentFileError> {
    let mut archive = zip::ZipArchive::new(Cursor::new(bytes)).map_err(XlsxError::from)?;
    if archive.decompressed_size().is_some_and(|size| size > MAX_UNPACKED_SIZE) {
        return Err(PaymentFileError::TooLarge);
    }
    let (mut workbook, mut filled_sheet) = (Xlsx::new(Cursor::new(bytes))?, None);
    let mut sheet_names = workbook.sheet_names();
    if let Some(selected_name) = selected_name {
        sheet_names.retain(|name| name.trim().to_lowercase() == selected_name.trim().to_lowercase());
        if sheet_names.is_empty() {
            return Err(PaymentFileError::MissingSheet {
                name: selected_name.into(),
                sheet_names: workbook.sheet_names(),
            });
        }
    }
    for name in sheet_names {
        let rows = read_sheet(&mut workbook, &name)?;
        if !rows.is_empty()
            && let Some((first_name, _)) = filled_sheet.replace((name.clone(), rows))
        {
            return Err(PaymentFileError::SeveralSheets(first_name, name));
        }
    }
    let Some((name, mut rows)) = filled_sheet else { return Ok(Vec::new()) };
    let sheet_path = find_sheet_path(&mut archive, &name)?;
    mark_struck_cells(&mut rows, find_struck_cells(&mut archive, &sheet_path)?)?;
    let hidden_line_numbers = list_hidden_rows(&mut archive, &sheet_path)?;
    rows.iter_mut().for_each(|row| row.is_hidden = hidden_line_numbers.contains(&row.get_line_number()));
    Ok(rows)
}
