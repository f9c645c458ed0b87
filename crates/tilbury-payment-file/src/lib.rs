//! Reading of payment files: CSV or .xlsx with one payment per row, as spreadsheets save it.
//!
//! A file is either read whole or refused with all of its invalid rows, so that nothing is paid from a file that still
//! needs an edit. Whatever may change who gets what is used or refused, and never dropped.

#![forbid(unsafe_code)]

mod amount;
mod column;
mod currency;
mod error;
mod number_format;
mod table;
mod title;
mod totals;
mod workbook;

use std::fmt;
use std::io::Read;

pub use amount::{AmountCellError, DecimalSeparator, parse_typed_amount};
use column::{
    Column, is_descriptive_abbreviation, is_descriptive_name, is_ignored_name, is_nonmonetary_name, is_note_name,
    strip_column_name,
};
use currency::{check_markers, iterate_markers};
use error::quote_cell;
pub use error::{MAX_FILE_SIZE, MAX_ROW_COUNT, PaymentFileError, RowProblem, RowProblems};
use table::{AmountSplit, Row, RowKind, Table, contains_address};
use tilbury_types::{
    Address, Amount, AssetId, AssetRecord, Lane, MAX_LANE_COUNT, Reference, Transfer, is_small_order_key,
};
use title::{Title, find_scale};
use totals::Totals;
use workbook::CellType;

use tilbury_client::{find_asset, parse_reference_text};

/// How to read the cells that a file leaves open.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// The asset of rows without an asset cell.
    pub default_asset: Option<AssetId>,
    /// The decimal separator of all amounts. By default, the file's unambiguous amounts determine it.
    pub decimal_separator: Option<DecimalSeparator>,
}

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

/// Reads the payments in `input`, whose amounts are in `assets`.
///
/// # Errors
/// Returns [`PaymentFileError::InvalidRows`] with every invalid cell, or the reason why the file has no valid table.
pub fn read_payment_file(
    input: impl Read,
    assets: &[AssetRecord],
    options: ReadOptions,
) -> Result<PaymentFile, PaymentFileError> {
    read_payment_file_ignoring(input, assets, options, &[])
}

/// As [`read_payment_file`], but also ignores the columns with `ignored_names`.
///
/// # Errors
/// As [`read_payment_file`].
pub fn read_payment_file_ignoring(
    input: impl Read,
    assets: &[AssetRecord],
    options: ReadOptions,
    ignored_names: &[String],
) -> Result<PaymentFile, PaymentFileError> {
    let mut bytes = Vec::new();
    if input.take(MAX_FILE_SIZE + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_SIZE {
        return Err(PaymentFileError::TooLarge);
    }
    let (sheet, text);
    let mut sheet_name = String::new();
    let table = if bytes.starts_with(workbook::WORKBOOK_PREFIX) {
        (sheet_name, sheet) = workbook::read_workbook(&bytes)?;
        Table::from_sheet(&sheet, ignored_names)?
    } else {
        text = encoding_rs::UTF_8.decode(&bytes).0.replace("\r\n", "\n").replace('\r', "\n");
        // The CSV reader would skip a repeated byte order mark without counting it as a cell's text.
        Table::from_text(text.trim_start_matches('\u{feff}'), ignored_names)?
    };
    drop(bytes);
    let mut parser = RowParser::new(&table, assets, options)?;
    parser.check_unit(&sheet_name).map_err(|problem| PaymentFileError::SheetName(quote_cell(&sheet_name), problem))?;
    let mut rows = Vec::new();
    table.visit_rows(|kind, row| {
        let line_number = row.line_number;
        rows.extend(parser.parse_row(kind, row).map(|transfer| PaymentRow { line_number, transfer }));
        Ok(())
    })?;
    if parser.problems.is_empty() {
        check_unused_columns(&table, assets, options.default_asset, ignored_names)?;
        parser.check_labels(&table, ignored_names)?;
        parser.problems.extend(parser.totals.list_problems(assets));
        parser.problems.sort_by_key(|(line_number, _)| *line_number);
    }
    if !parser.problems.is_empty() {
        return Err(PaymentFileError::InvalidRows(RowProblems(parser.problems)));
    }
    let ignored_columns = table.iterate_unused_columns().map(|(_, name)| name.to_owned());
    let ignored_columns = ignored_columns.filter(|name| !name.is_empty()).collect();
    if rows.is_empty() { Err(PaymentFileError::NoRows) } else { Ok(PaymentFile { rows, ignored_columns }) }
}

/// Refuses a value in an unknown column, and a currency or another address in a descriptive one.
fn check_unused_columns(
    table: &Table,
    assets: &[AssetRecord],
    default_asset: Option<AssetId>,
    ignored_names: &[String],
) -> Result<(), PaymentFileError> {
    let columns: Vec<_> = (table.iterate_unused_columns())
        .filter(|(_, name)| !is_ignored_name(name, ignored_names))
        // Data-frame libraries write the row index as a first column without a name.
        .map(|(index, name)| {
            (index, name, is_descriptive_name(name) || (index == 0 && name.is_empty()), is_note_name(name))
        })
        .collect();
    table.visit_rows(|kind, row| {
        let present_columns = columns.iter().take(row.iterate_cells().count());
        for (index, name, is_descriptive, is_note) in present_columns.filter(|_| kind == RowKind::Payment) {
            let is_formula = row.get_cell_type_at(*index) == Some(&CellType::Uncalculated);
            let Some(cell) = row.get_cell_at(*index).or(is_formula.then_some("=")) else { continue };
            let is_other_address = cell.parse::<Address>().is_ok()
                && row.get_cell(Column::Recipient).is_some_and(|recipient| !recipient.eq_ignore_ascii_case(cell));
            let is_other_currency = |asset: AssetId| {
                let note = Title::from_text(cell);
                note.is_currency_name() && note.find_other_currency(assets, &assets[usize::from(asset.0)]).is_some()
            };
            // A person or a town can have the name of a currency, so only notes are read as titles are.
            let has_other_currency = *is_note
                && cell.len() <= Title::MAX_NAME_SIZE
                && row.get_cell(Column::Asset).is_none()
                && default_asset.is_some_and(is_other_currency);
            let is_marker = iterate_markers(cell, assets).eq([cell]) || cell.chars().eq([char::REPLACEMENT_CHARACTER]);
            if !is_descriptive || is_other_address || has_other_currency || is_marker {
                let (name, line_number, value) = (quote_cell(name), row.line_number, quote_cell(cell));
                return Err(PaymentFileError::UnknownColumn { column_number: index + 1, name, line_number, value });
            }
        }
        Ok(())
    })
}

struct RowParser<'a> {
    assets: &'a [AssetRecord],
    options: ReadOptions,
    /// The currency symbols in the header of the amounts.
    header_labels: Vec<String>,
    /// Whether a row takes the default asset.
    uses_default_asset: bool,
    /// Whether the file shows that its author fills the column after the amount, and omits no cell. A split amount
    /// then makes its row too long.
    is_next_column_filled: bool,
    totals: Totals,
    problems: Vec<(u64, RowProblem)>,
}

impl<'a> RowParser<'a> {
    /// Creates a parser with the conventions that the rows of `table` have in common.
    fn new(table: &Table, assets: &'a [AssetRecord], options: ReadOptions) -> Result<Self, PaymentFileError> {
        let (totals, problems) = Default::default();
        let header_labels =
            iterate_markers(table.get_amount_name(), &[]).map(strip_column_name).map(String::from).collect();
        let mut parser = Self {
            assets,
            options,
            header_labels,
            uses_default_asset: false,
            is_next_column_filled: false,
            totals,
            problems,
        };
        let (mut separator, mut is_consistent, mut has_all_cells, mut row_count) = (None, true, true, 0);
        table.visit_rows(|kind, row| {
            row_count += usize::from(matches!(kind, RowKind::Payment | RowKind::Total));
            if kind == RowKind::Payment {
                has_all_cells &= row.has_all_cells();
                parser.uses_default_asset |= row.get_cell(Column::Asset).is_none();
                parser.is_next_column_filled |= row.detect_amount_split(assets) == Some(AmountSplit::Impossible);
                if let (Ok(asset), Some(cell)) = (parser.parse_asset(row), row.get_cell(Column::Amount))
                    && row.get_cell_type(Column::Amount).is_none()
                    && let Some(detected) = amount::detect_separator(cell, &assets[usize::from(asset.0)])
                {
                    is_consistent &= *separator.get_or_insert(detected) == detected;
                }
            }
            if row_count > MAX_ROW_COUNT { Err(PaymentFileError::TooLarge) } else { Ok(()) }
        })?;
        parser.is_next_column_filled &= has_all_cells;
        parser.options.decimal_separator = options.decimal_separator.or(separator.filter(|_| is_consistent));
        Ok(parser)
    }

    /// Returns the row's payment if it is one, and records all of its problems.
    fn parse_row(&mut self, kind: RowKind, row: &Row) -> Option<Transfer> {
        let result = match kind {
            RowKind::Title => self.check_title(row),
            RowKind::Header => {
                row.check_quotes().and(check_encoding("the header", row.get_cell(Column::Amount).unwrap_or_default()))
            }
            RowKind::Total => row.check_quotes().and(row.check_cell_count()).and_then(|()| self.parse_total(row)),
            RowKind::Payment => return self.parse_payment(row),
        };
        self.record_problem(row, result);
        None
    }

    fn check_title(&self, row: &Row) -> Result<(), RowProblem> {
        let is_amount = |cell: &str| {
            let is_number =
                |asset| !matches!(amount::parse_amount_cell(cell, asset, None), Err(AmountCellError::Malformed(_)));
            self.assets.iter().any(is_number)
        };
        if row.iterate_cells().any(|cell| cell.contains('\n') && contains_address(cell))
            || (row.iterate_cells().any(|cell| cell.parse::<Address>().is_ok()) && row.iterate_cells().any(is_amount))
            || (row.get_cell(Column::Recipient).is_some_and(contains_address) && row.get_cell(Column::Amount).is_some())
        {
            return Err(RowProblem::PaymentAboveHeader);
        }
        if self.options.default_asset.is_some() && self.uses_default_asset && row.has_uncalculated_cell() {
            return Err(RowProblem::UncalculatedCell("the title"));
        }
        self.check_unit(&row.iterate_cells().filter(|cell| !cell.is_empty()).collect::<Vec<_>>().join(", "))
    }

    /// Reads the cells of the header and of the totals that have no other meaning as titles.
    fn check_labels(&mut self, table: &Table, ignored_names: &[String]) -> Result<(), PaymentFileError> {
        let columns = table.iterate_unused_columns().filter(|(_, name)| !is_ignored_name(name, ignored_names));
        let indices: Vec<_> = columns.map(|(index, _)| index).collect();
        table.visit_rows(|kind, row| {
            if !matches!(kind, RowKind::Header | RowKind::Total) {
                return Ok(());
            }
            let present_indices = indices.iter().take(row.iterate_cells().count());
            let mut cells: Vec<_> = present_indices.filter_map(|index| row.get_cell_at(*index)).collect();
            if kind == RowKind::Total {
                cells.extend(row.get_cell(Column::Asset).filter(|cell| find_asset(self.assets, cell).is_none()));
                let columns = [Column::Lane, Column::Invoice, Column::PartnerAddress, Column::Refund];
                cells.extend(columns.into_iter().filter_map(|column| row.get_cell(column)));
            }
            let label = if kind == RowKind::Total { "Total: " } else { "" };
            let mut texts = cells.iter().map(|cell| format!("{label}{}", self.strip_column_brackets(cell)));
            self.record_problem(row, texts.try_for_each(|text| self.check_unit(&text)));
            Ok(())
        })
    }

    /// Returns `cell` without a bracket that describes another column, as in "Hours (OT)" and "Date (mm/dd/yyyy)".
    fn strip_column_brackets(&self, cell: &str) -> String {
        let Some((name, unit)) =
            cell.split_once(['(', '[']).filter(|(name, _)| !name.trim().is_empty() && cell.len() <= Title::MAX_SIZE)
        else {
            return cell.into();
        };
        let lower_case_unit = unit.to_lowercase();
        let first_word = lower_case_unit.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
        let has_choices = unit.contains('/') && unit.trim_end_matches([')', ']']).split('/').all(|choice| {
            matches!(choice.as_bytes(), [letter] if letter.is_ascii_uppercase() || b"dfmw".contains(letter))
        });
        let choices = Vec::from_iter(lower_case_unit.trim_end_matches([')', ']', '*']).split('/'));
        let is_gender = matches!(choices[..], ["f", "m", ..] | ["m", "f" | "w", ..])
            && choices.iter().all(|choice| choice.chars().all(char::is_alphabetic));
        if is_gender || (has_choices && find_scale(cell, self.assets).is_none()) {
            return name.into();
        }
        let is_format = ["yy", "dd"].iter().any(|pattern| lower_case_unit.contains(pattern));
        let is_description = match first_word.len() {
            1 | 2 => is_format || is_nonmonetary_name(name) || !Title::from_text(unit).starts_with_unit(),
            _ => is_descriptive_abbreviation(first_word),
        };
        if is_description && (is_format || find_scale(cell, self.assets).is_none()) {
            format!("{name} {unit}")
        } else {
            cell.into()
        }
    }

    /// Refuses the title `text` if it can give the amounts another unit.
    fn check_unit(&self, text: &str) -> Result<(), RowProblem> {
        if text.len() > Title::MAX_SIZE {
            return Err(RowProblem::from_invalid_cell("title", text, format!("exceeds {} bytes", Title::MAX_SIZE)));
        }
        if let Some(word) = find_scale(text, self.assets) {
            return Err(RowProblem::from_invalid_cell(
                "the title's word",
                word,
                "can scale the amounts; write them in full, and remove that word",
            ));
        }
        let Some(default_asset) = self.options.default_asset.filter(|_| self.uses_default_asset) else { return Ok(()) };
        check_encoding("the title", text)?;
        let default_record = &self.assets[usize::from(default_asset.0)];
        match Title::from_text(text).find_other_currency(self.assets, default_record) {
            Some(code) => {
                Err(RowProblem::TitleAsset { title_code: quote_cell(code), default_code: default_record.code.clone() })
            }
            None => Ok(()),
        }
    }

    fn parse_total(&mut self, row: &Row) -> Result<(), RowProblem> {
        let asset = row.get_cell(Column::Asset).and_then(|cell| find_asset(self.assets, cell));
        match row.get_cell(Column::Amount) {
            Some(cell) => {
                let is_grand_total = row.iterate_cells().any(|cell| cell.to_lowercase().starts_with("grand total"));
                self.totals.add_total(
                    row.line_number,
                    asset,
                    (cell, get_format_labels(row)),
                    self.get_separator(row),
                    is_grand_total,
                );
            }
            None if row.iterate_cells().any(|cell| cell.contains(char::is_numeric)) => {
                return Err(RowProblem::MissingCell("the amount of the total"));
            }
            None => {}
        }
        Ok(())
    }

    fn parse_payment(&mut self, row: &Row) -> Option<Transfer> {
        self.record_problem(row, row.check_quotes().and(row.check_cell_count()))?;
        let recipient = parse_cell(row, Column::Recipient, "recipient", parse_recipient);
        let recipient = self.record_problem(row, recipient.unwrap_or(Err(RowProblem::MissingCell("recipient"))));
        let asset = self.record_problem(row, self.parse_asset(row));
        let amount = asset.and_then(|asset| self.record_problem(row, self.parse_amount(row, asset)));
        let lane = self.record_problem(row, parse_cell(row, Column::Lane, "lane", parse_lane).unwrap_or(Ok(Lane(0))));
        let reference = self.record_problem(row, parse_reference(row));
        self.totals.add_payment(asset?, amount?);
        Some(Transfer { recipient: recipient?, lane: lane?, asset: asset?, amount: amount?, reference: reference? })
    }

    fn record_problem<T>(&mut self, row: &Row, result: Result<T, RowProblem>) -> Option<T> {
        result.map_err(|problem| self.problems.push((row.line_number, problem))).ok()
    }

    fn parse_asset(&self, row: &Row) -> Result<AssetId, RowProblem> {
        let find_asset = |cell: &str| find_asset(self.assets, cell).ok_or("is not an asset of this chain");
        parse_cell(row, Column::Asset, "asset", find_asset)
            .unwrap_or(self.options.default_asset.ok_or(RowProblem::MissingCell("asset (or --asset)")))
    }

    fn parse_amount(&self, row: &Row, asset: AssetId) -> Result<Amount, RowProblem> {
        check_cell_type(row, Column::Amount, "amount")?;
        let cell = row.get_cell(Column::Amount).ok_or(RowProblem::MissingCell("amount"))?;
        let record = &self.assets[usize::from(asset.0)];
        check_markers("the header", &self.header_labels, record)?;
        check_markers("the number format", get_format_labels(row), record)?;
        let is_split = match row.detect_amount_split(self.assets) {
            Some(AmountSplit::Likely) => true,
            Some(AmountSplit::Possible) => !self.is_next_column_filled,
            Some(AmountSplit::Impossible) | None => false,
        };
        if is_split {
            return Err(RowProblem::SplitAmount(quote_cell(cell)));
        }
        amount::parse_amount_cell(cell, record, self.get_separator(row))
            .map_err(|cause| RowProblem::from_invalid_cell("amount", cell, cause))
    }

    /// Returns the decimal separator of the amount of `row`, if it is known.
    fn get_separator(&self, row: &Row) -> Option<DecimalSeparator> {
        match row.get_cell_type(Column::Amount) {
            Some(CellType::Number(_)) => Some(DecimalSeparator::Point),
            _ => self.options.decimal_separator,
        }
    }
}

/// Returns the text that the number format adds to the amount of `row`.
fn get_format_labels<'a>(row: &'a Row) -> &'a [String] {
    if let Some(CellType::Number(format)) = row.get_cell_type(Column::Amount) { &format.labels } else { &[] }
}

/// Refuses `text`, the cell with `name`, if it has lost a character, which can be a currency sign.
fn check_encoding(name: &'static str, text: &str) -> Result<(), RowProblem> {
    if text.contains(char::REPLACEMENT_CHARACTER) {
        Err(RowProblem::from_invalid_cell(name, text, "is not UTF-8; save the file as CSV UTF-8"))
    } else {
        Ok(())
    }
}

/// Returns whether `cell` has the form of a spreadsheet's error value in any language, such as `#REF!` or `Err:502`.
fn is_formula_error(cell: &str) -> bool {
    let is_error_name = |name: &str| {
        ["N/A", "NV", "N/D", "N/B"].contains(&name)
            || (name.len() > 1 && name.bytes().all(|byte| byte == b'#'))
            || (name.ends_with(['!', '?']) && !name.contains(char::is_lowercase))
    };
    cell.strip_prefix('#').is_some_and(is_error_name)
        || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

/// Refuses the cell of `row` in `column` if its text is not what the sheet shows.
fn check_cell_type(row: &Row, column: Column, column_name: &'static str) -> Result<(), RowProblem> {
    let cell = row.get_cell(column).unwrap_or_default();
    let cause = match row.get_cell_type(column) {
        Some(CellType::Uncalculated) => return Err(RowProblem::UncalculatedCell(column_name)),
        Some(CellType::Merged) => return Err(RowProblem::MergedCell(column_name)),
        Some(CellType::Error) => "is the error of a formula",
        // A spreadsheet saves these as text in a CSV file.
        None if is_formula_error(cell) => "is the error of a formula",
        None if column == Column::PartnerAddress
            && cell.to_ascii_uppercase().contains("E+")
            && cell.replace(',', ".").parse::<f64>().is_ok() =>
        {
            "is in scientific notation, to which a spreadsheet rounds a long number; enter it as text"
        }
        Some(CellType::Reformatted) => "has a format that shows other text; enter that text",
        Some(CellType::Number(format))
            if matches!(column, Column::Invoice | Column::PartnerAddress) && !format.displays_exactly(cell) =>
        {
            "is a number whose format shows other digits or text; enter it as text"
        }
        Some(CellType::Number(format)) if format.is_scaled => "is a number whose format shows it at another scale",
        _ => return Ok(()),
    };
    Err(RowProblem::from_invalid_cell(column_name, cell, cause))
}

/// Applies `parse` to the cell of `row` in `column`. Returns `None` if the cell is empty.
fn parse_cell<T, E: fmt::Display>(
    row: &Row,
    column: Column,
    column_name: &'static str,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> Option<Result<T, RowProblem>> {
    if let Err(problem) = check_cell_type(row, column, column_name) {
        return Some(Err(problem));
    }
    let cell = row.get_cell(column)?;
    Some(parse(cell).map_err(|cause| RowProblem::from_invalid_cell(column_name, cell, cause)))
}

fn parse_recipient(cell: &str) -> Result<Address, String> {
    let address: Address = cell.parse().map_err(|error| format!("is invalid: {error}"))?;
    if is_small_order_key(&address.0) {
        return Err("is a small-order key, from which anyone could spend".into());
    }
    Ok(address)
}

fn parse_lane(cell: &str) -> Result<Lane, String> {
    // Data-frame libraries write an integer column that has empty cells as floating-point numbers.
    let lane = cell.strip_suffix(".0").unwrap_or(cell).parse().ok().filter(|lane: &Lane| lane.0 < MAX_LANE_COUNT);
    lane.ok_or_else(|| format!("is not an integer below {MAX_LANE_COUNT}"))
}

fn parse_reference(row: &Row) -> Result<Reference, RowProblem> {
    let parse_refund = |cell: &str| cell.parse().map(Reference::Refund).map_err(|_| "is not a transaction ID");
    let references = [
        parse_cell(row, Column::Invoice, "reference", |cell| parse_reference_text(cell).map(Reference::Invoice)),
        parse_cell(row, Column::PartnerAddress, "partner_address", |cell| {
            parse_reference_text(cell).map(Reference::PartnerAddress)
        }),
        parse_cell(row, Column::Refund, "refund", parse_refund),
    ];
    let mut references = references.into_iter().flatten();
    let reference = references.next().unwrap_or(Ok(Reference::None));
    if references.next().is_some() { Err(RowProblem::MultipleReferences) } else { reference }
}
