//! Finds the header of a delimited text file or a sheet, and splits the rows below it into the columns of a payment.

use csv::{ReaderBuilder, StringRecord};
use tilbury_types::AssetRecord;

use super::Layout;
use super::cell::is_formula_error;
use super::column::{Column, is_note_name, match_header};
use super::currency::iterate_markers;
use super::error::{MAX_TITLE_ROW_COUNT, PaymentFileError, RowProblem};
use super::sections::Section;
use super::workbook::{CellType, SheetRow};

pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// A word of this length in the recipients' column is a damaged or foreign address, and no label.
const MIN_ADDRESS_LENGTH: usize = 25;
const TOTAL_LABELS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];

/// The content of a file.
#[derive(Clone, Copy)]
enum Content<'a> {
    Text { text: &'a str, delimiter: u8 },
    Sheet(&'a [SheetRow]),
}

/// Where a row is in its file.
#[derive(Clone, Copy)]
enum RowSource<'a> {
    /// `text` is that of the file from the start of the row on.
    Text {
        text: &'a str,
        delimiter: u8,
    },
    Sheet(&'a SheetRow),
}

/// A file whose header has been found.
pub(super) struct Table<'a> {
    content: Content<'a>,
    /// The byte offset of the header in a text, or its index in a sheet.
    header_position: usize,
    /// The number of lines of the file before `content`.
    line_offset: u64,
    header: StringRecord,
    columns: Vec<Option<Column>>,
}

/// The position of a row relative to the header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RowKind {
    Title,
    /// The header, or a repetition of it.
    Header,
    Total,
    /// A row below the header that has no recipient, such as a sign-off or a total in another language.
    Text,
    Payment,
}

/// A non-empty row.
pub(super) struct Row<'a> {
    pub(super) line_number: u64,
    source: RowSource<'a>,
    record: &'a StringRecord,
    table: &'a Table<'a>,
}

/// The evidence that the cells after an amount are its remaining digits, which an unquoted comma split off.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AmountSplit {
    /// The next cell cannot continue the amount.
    Impossible,
    /// The next cell is a number of two or three digits, as a reference can be too.
    Possible,
    /// The next cells are digit groups that are zero, or that end with a fraction.
    Likely,
}

pub(super) fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

fn is_blank(record: &StringRecord) -> bool {
    record.as_slice().trim().is_empty()
}

fn get_offset(record: &StringRecord) -> usize {
    record.position().expect("the reader sets the position of each record").byte() as usize
}

/// Returns whether `text` contains the start of an address, in either letter case.
pub(super) fn contains_address(text: &str) -> bool {
    text.split(|character: char| !character.is_ascii_alphanumeric())
        .any(|word| word.len() > 32 && word[..4].eq_ignore_ascii_case("til1"))
}

pub(super) fn is_address_like(word: &str) -> bool {
    word.len() >= MIN_ADDRESS_LENGTH || word.get(..4).is_some_and(|prefix| prefix.eq_ignore_ascii_case("til1"))
}

impl<'a> Table<'a> {
    /// Finds the first row of `text` that names a recipient column and an amount column. Lines must end with `\n`.
    pub(super) fn from_text(text: &'a str, assets: &[AssetRecord], layout: &Layout) -> Result<Self, PaymentFileError> {
        let find_header = |delimiter| {
            let records = create_reader(text, delimiter).into_records().map_while(Result::ok);
            let records = records.filter(|record| !is_blank(record)).map(|record| (get_offset(&record), record));
            Self::find_header(Content::Text { text, delimiter }, records, assets, layout)
        };
        Self::check_header(DELIMITERS.into_iter().filter_map(find_header).min_by_key(|table| table.header_position))
    }

    /// As [`Self::from_text`], for the `rows` of a sheet.
    pub(super) fn from_sheet(
        rows: &'a [SheetRow],
        assets: &[AssetRecord],
        layout: &Layout,
    ) -> Result<Self, PaymentFileError> {
        let records = rows.iter().map(|row| row.record.clone()).enumerate();
        Self::check_header(Self::find_header(Content::Sheet(rows), records, assets, layout))
    }

    /// Returns the delimiter of a text file.
    pub(super) fn get_delimiter(&self) -> u8 {
        let Content::Text { delimiter, .. } = self.content else { unreachable!("a sheet is not read in sections") };
        delimiter
    }

    /// Returns the table of one `section` of this table's file.
    pub(super) fn with_section<'b>(&self, Section { text, line_offset }: &'b Section) -> Table<'b> {
        Table {
            content: Content::Text { text, delimiter: self.get_delimiter() },
            header_position: if *line_offset == 0 { self.header_position } else { 0 },
            line_offset: *line_offset,
            header: self.header.clone(),
            columns: self.columns.clone(),
        }
    }

    fn check_header(table: Option<Self>) -> Result<Self, PaymentFileError> {
        let table = table.ok_or(PaymentFileError::MissingHeader)?;
        for (index, column) in table.columns.iter().enumerate().filter(|(_, column)| column.is_some()) {
            if let Some(first_index) = table.columns[..index].iter().position(|other| other == column) {
                let [first_name, second_name] = [first_index, index].map(|index| table.header[index].trim().into());
                return Err(PaymentFileError::DuplicateColumn(first_name, second_name));
            }
        }
        Ok(table)
    }

    fn find_header(
        content: Content<'a>,
        records: impl Iterator<Item = (usize, StringRecord)>,
        assets: &[AssetRecord],
        layout: &Layout,
    ) -> Option<Self> {
        records.take(MAX_TITLE_ROW_COUNT + 1).find_map(|(header_position, header)| {
            let columns = match_header(&Vec::from_iter(header.iter().map(str::trim)), assets, layout)?;
            Some(Self { content, header_position, line_offset: 0, header, columns })
        })
    }

    /// Iterates over the index and name of each column that is not part of a payment.
    pub(super) fn iterate_unused_columns(&self) -> impl Iterator<Item = (usize, &str)> {
        self.header.iter().map(str::trim).enumerate().filter(|(index, _)| self.columns[*index].is_none())
    }

    /// Returns the header's cell of the amounts.
    pub(super) fn get_amount_name(&self) -> &str {
        self.find_column(Column::Amount).map_or("", |index| &self.header[index])
    }

    fn find_column(&self, column: Column) -> Option<usize> {
        self.columns.iter().position(|candidate| *candidate == Some(column))
    }

    /// Passes each non-empty row to `visit_row`.
    pub(super) fn visit_rows(
        &self,
        mut visit_row: impl FnMut(RowKind, &Row) -> Result<(), PaymentFileError>,
    ) -> Result<(), PaymentFileError> {
        let (text, delimiter) = match self.content {
            Content::Text { text, delimiter } => (text, delimiter),
            Content::Sheet(rows) => {
                return rows.iter().enumerate().try_for_each(|(index, row)| {
                    let (line_number, source) = (row.get_line_number(), RowSource::Sheet(row));
                    let row = Row { line_number, source, record: &row.record, table: self };
                    visit_row(self.classify_row(index, &row), &row)
                });
            }
        };
        let (mut reader, mut record) = (create_reader(text, delimiter), StringRecord::new());
        while reader.read_record(&mut record)? {
            if is_blank(&record) {
                continue;
            }
            // The position precedes the empty lines that the reader skipped.
            let following_text = &text[get_offset(&record)..];
            let source = following_text.trim_start_matches('\n');
            let line_number = self.line_offset
                + record.position().map_or(0, csv::Position::line)
                + (following_text.len() - source.len()) as u64;
            let row =
                Row { line_number, source: RowSource::Text { text: source, delimiter }, record: &record, table: self };
            visit_row(self.classify_row(get_offset(&record), &row), &row)?;
        }
        Ok(())
    }

    /// Returns the kind of `row`, whose `position` has the unit of the header's.
    fn classify_row(&self, position: usize, row: &Row) -> RowKind {
        if position < self.header_position {
            RowKind::Title
        } else if row.has_all_cells()
            && row.iterate_cells().zip(&self.header).all(|(cell, name)| cell.eq_ignore_ascii_case(name.trim()))
        {
            RowKind::Header
        } else if row.is_total() {
            RowKind::Total
        } else if row.lacks_recipient() {
            RowKind::Text
        } else {
            RowKind::Payment
        }
    }
}

impl Row<'_> {
    pub(super) fn iterate_cells(&self) -> impl Iterator<Item = &str> {
        self.record.iter().map(str::trim)
    }

    /// Returns the cell at `index`, or `None` if it is empty or absent.
    pub(super) fn get_cell_at(&self, index: usize) -> Option<&str> {
        let cell = self.record.get(index)?.trim();
        // Exports protect leading zeros in a CSV file with a formula that yields the text.
        let text = cell.strip_prefix("=\"").and_then(|it| it.strip_suffix('"')).filter(|it| !it.contains('"'));
        Some(text.map_or(cell, str::trim)).filter(|cell| !cell.is_empty())
    }

    /// Returns the cell in `column`, or `None` if it is empty or absent.
    pub(super) fn get_cell(&self, column: Column) -> Option<&str> {
        self.get_cell_at(self.table.find_column(column)?)
    }

    /// Returns the type of the cell at `index`, or `None` if it is text.
    pub(super) fn get_cell_type_at(&self, index: usize) -> Option<&CellType> {
        if let RowSource::Sheet(row) = self.source { row.get_cell_type(index) } else { None }
    }

    /// Returns the type of the cell in `column`, or `None` if it is text.
    pub(super) fn get_cell_type(&self, column: Column) -> Option<&CellType> {
        self.get_cell_type_at(self.table.find_column(column)?)
    }

    /// Returns whether the row names the recipients' column as the header does, or has a header's default names.
    pub(super) fn is_other_header(&self, assets: &[AssetRecord]) -> bool {
        let (cells, table) = (Vec::from_iter(self.iterate_cells()), self.table);
        let recipient_name = table.find_column(Column::Recipient).map_or("", |index| table.header[index].trim());
        cells.iter().any(|cell| cell.eq_ignore_ascii_case(recipient_name))
            || match_header(&cells, assets, &Layout::default()).is_some()
    }

    pub(super) fn is_hidden(&self) -> bool {
        matches!(self.source, RowSource::Sheet(row) if row.is_hidden)
    }

    /// Returns the non-empty cells as one text.
    pub(super) fn join_cells(&self) -> String {
        Vec::from_iter(self.iterate_cells().filter(|cell| !cell.is_empty())).join(", ")
    }

    /// Returns whether the author gave the row no recipient. A mistyped, misplaced or uncalculated one is an error instead.
    fn lacks_recipient(&self) -> bool {
        let cell = self.get_cell(Column::Recipient).unwrap_or_default();
        let mut words = cell.split(|character: char| !character.is_ascii_alphanumeric());
        let has_indirect_recipient = match self.get_cell_type(Column::Recipient) {
            Some(CellType::Uncalculated | CellType::Error) => true,
            Some(CellType::MergedWithRowAbove) => self.get_cell(Column::Amount).is_some(),
            _ => is_formula_error(cell),
        };
        !(words.any(is_address_like) || has_indirect_recipient || self.iterate_cells().any(contains_address))
    }

    fn is_total(&self) -> bool {
        let is_label =
            |cell: &str| TOTAL_LABELS.iter().any(|label| cell.trim_end_matches(':').eq_ignore_ascii_case(label));
        self.get_cell(Column::Recipient).is_none_or(is_label) && self.iterate_cells().any(is_label)
    }

    /// Returns whether the row has as many cells as the header.
    pub(super) fn has_all_cells(&self) -> bool {
        self.record.len() == self.table.columns.len()
    }

    /// Checks that the row has no more cells than the header. An unquoted delimiter shifts the later cells, even if the
    /// last of them is empty.
    pub(super) fn check_cell_count(&self) -> Result<(), RowProblem> {
        let (cell_count, column_count) = (self.record.len(), self.table.columns.len());
        if cell_count > column_count { Err(RowProblem::TooManyCells { cell_count, column_count }) } else { Ok(()) }
    }

    /// Checks that no cell contains another row, and that each cell is what the file says by RFC 4180.
    pub(super) fn check_quotes(&self) -> Result<(), RowProblem> {
        if self.record.iter().any(|cell| cell.contains('\n') && contains_address(cell)) {
            return Err(RowProblem::UnclosedQuote);
        }
        self.list_quoted_cells().map(drop).ok_or(RowProblem::MalformedQuote)
    }

    /// Returns whether each cell is quoted, or `None` if the quotes are malformed. The CSV reader repairs those without
    /// an error, so this encodes each cell again and compares it with the source.
    fn list_quoted_cells(&self) -> Option<Vec<bool>> {
        let RowSource::Text { text: mut source, delimiter } = self.source else {
            return Some(vec![true; self.record.len()]);
        };
        let match_cell = |cell: &str| {
            let is_quoted = source.starts_with('"');
            source = if is_quoted {
                let strip_quoted = |cell: &str| source.strip_prefix(&format!("\"{}\"", cell.replace('"', "\"\"")));
                strip_quoted(cell).or_else(|| strip_quoted(cell.trim_end_matches(' ')))?.trim_start_matches(' ')
            } else {
                source.strip_prefix(cell).filter(|_| !cell.trim_start().starts_with('"'))?
            };
            if !source.is_empty() {
                source = source.strip_prefix([char::from(delimiter), '\n'])?;
            }
            Some(is_quoted)
        };
        self.record.iter().map(match_cell).collect()
    }

    /// Returns the evidence that an unquoted comma has split the amount, or `None` if the next cell is empty.
    pub(super) fn detect_amount_split(&self, assets: &[AssetRecord]) -> Option<AmountSplit> {
        let index = self.table.find_column(Column::Amount)?;
        let (amount, next_cell) = (self.get_cell_at(index)?, self.get_cell_at(index + 1)?);
        // The amount's currency follows its last digits.
        let marker = next_cell.trim_start_matches(|it: char| it.is_ascii_digit() || it.is_whitespace());
        let has_marker = iterate_markers(marker, assets).eq([marker]);
        let next_cell = next_cell.strip_suffix(marker).filter(|_| has_marker).map_or(next_cell, str::trim_end);
        let is_digits = |text: &str, length| text.len() == length && text.bytes().all(|byte| byte.is_ascii_digit());
        let is_unquoted_integer = matches!(self.source, RowSource::Text { delimiter: b',', .. })
            && !amount.contains('.')
            && self.record[index].ends_with(|character: char| character.is_ascii_digit())
            && self.record[index + 1].starts_with(|character: char| character.is_ascii_digit())
            && self.list_quoted_cells().is_some_and(|is_quoted| !is_quoted[index] && !is_quoted[index + 1]);
        if !is_unquoted_integer {
            return Some(AmountSplit::Impossible);
        }
        let is_leading_group = amount.bytes().filter(u8::is_ascii_digit).count() <= 3;
        let has_fraction =
            self.iterate_cells().skip(index + 1).find(|cell| !is_digits(cell, 3)).and_then(|cell| cell.split_once('.'));
        let has_fraction = has_fraction
            .is_some_and(|(group, fraction)| is_digits(group, 3) && fraction.starts_with(|c: char| c.is_ascii_digit()));
        let is_lane = self.table.find_column(Column::Lane) == Some(index + 1);
        Some(if is_leading_group && (has_fraction || next_cell == "000") {
            AmountSplit::Likely
        } else if (is_leading_group && is_digits(next_cell, 3))
            || (is_digits(next_cell, 2) && !is_lane)
            || (is_digits(next_cell, 1) && (has_marker || self.table.header.get(index + 1).is_some_and(is_note_name)))
        {
            AmountSplit::Possible
        } else {
            AmountSplit::Impossible
        })
    }
}
