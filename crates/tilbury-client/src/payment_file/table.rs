//! Finds the header of a delimited text file, and splits the rows below it into the columns of a payment.

use csv::{ReaderBuilder, StringRecord, Trim};

use super::{PaymentFileError, RowProblem};

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Maximum number of non-empty rows above the header.
pub(super) const MAX_TITLE_ROW_COUNT: usize = 50;

/// A column that defines part of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Recipient,
    Amount,
    Asset,
    Lane,
    Invoice,
    PartnerAddress,
    Refund,
}

impl Column {
    /// Matches the header cell `name`, ignoring case, spaces and punctuation.
    fn from_name(name: &str) -> Option<Self> {
        let letters: String = name.chars().filter(|c| c.is_alphanumeric()).flat_map(char::to_lowercase).collect();
        Some(match letters.as_str() {
            "recipient" | "recipientaddress" | "to" | "address" => Self::Recipient,
            "amount" => Self::Amount,
            "asset" | "currency" => Self::Asset,
            "lane" => Self::Lane,
            "reference" | "invoice" | "memo" => Self::Invoice,
            "partneraddress" => Self::PartnerAddress,
            "refund" => Self::Refund,
            _ => return None,
        })
    }
}

/// A delimited text file whose header has been read.
pub(super) struct Table<'a> {
    text: &'a str,
    reader: csv::Reader<&'a [u8]>,
    header: StringRecord,
    columns: Vec<Option<Column>>,
}

/// A non-empty row below the header.
pub(super) struct Row<'a> {
    pub(super) line_number: u64,
    record: &'a StringRecord,
    columns: &'a [Option<Column>],
}

impl<'a> Table<'a> {
    /// Finds the first row of `text` that names a recipient column and an amount column. Lines must end with `\n`.
    pub(super) fn find_header(text: &'a str) -> Result<Self, PaymentFileError> {
        let table = (DELIMITERS.into_iter().filter_map(|delimiter| Self::find_header_with(text, delimiter)))
            .min_by_key(|table| table.header.position().map(csv::Position::byte))
            .ok_or(PaymentFileError::MissingHeader)?;
        for (index, column) in table.columns.iter().enumerate().filter(|(_, column)| column.is_some()) {
            if let Some(first_index) = table.columns[..index].iter().position(|other| other == column) {
                let (first_name, second_name) = (table.header[first_index].into(), table.header[index].into());
                return Err(PaymentFileError::DuplicateColumn(first_name, second_name));
            }
        }
        Ok(table)
    }

    fn find_header_with(text: &'a str, delimiter: u8) -> Option<Self> {
        let mut builder = ReaderBuilder::new();
        builder.has_headers(false).flexible(true).trim(Trim::All).delimiter(delimiter);
        let mut reader = builder.from_reader(text.as_bytes());
        let records = reader.records().map_while(Result::ok).filter(|record| !record.as_slice().is_empty());
        let (header, columns) = records.take(MAX_TITLE_ROW_COUNT + 1).find_map(|record| {
            let columns: Vec<_> = record.iter().map(Column::from_name).collect();
            let is_header = columns.contains(&Some(Column::Recipient)) && columns.contains(&Some(Column::Amount));
            is_header.then_some((record, columns))
        })?;
        Some(Self { text, reader, header, columns })
    }

    /// Returns the names of the columns that are not part of a payment.
    pub(super) fn get_ignored_columns(&self) -> Vec<String> {
        let ignored =
            self.header.iter().zip(&self.columns).filter(|(name, column)| column.is_none() && !name.is_empty());
        ignored.map(|(name, _)| name.to_owned()).collect()
    }

    /// Passes each row to `visit_row`, except empty rows, repeated headers and a row of totals.
    pub(super) fn visit_rows(
        mut self,
        mut visit_row: impl FnMut(&Row) -> Result<(), PaymentFileError>,
    ) -> Result<(), PaymentFileError> {
        let mut record = StringRecord::new();
        while self.reader.read_record(&mut record)? {
            let position = record.position().expect("the reader sets the position of each record");
            // The position precedes the empty lines that the reader skipped.
            let following_bytes = self.text.as_bytes()[position.byte() as usize..].iter();
            let line_number = position.line() + following_bytes.take_while(|byte| **byte == b'\n').count() as u64;
            let row = Row { line_number, record: &record, columns: &self.columns };
            if !(record.as_slice().is_empty() || record == self.header || row.is_total()) {
                visit_row(&row)?;
            }
        }
        Ok(())
    }
}

impl Row<'_> {
    /// Returns the cell in `column`, or `None` if it is empty or absent.
    pub(super) fn get_cell(&self, column: Column) -> Option<&str> {
        let index = self.columns.iter().position(|candidate| *candidate == Some(column))?;
        self.record.get(index).filter(|cell| !cell.is_empty())
    }

    fn is_total(&self) -> bool {
        let is_label = |cell: &str| cell.trim_end_matches(':').eq_ignore_ascii_case("total");
        self.get_cell(Column::Recipient).is_none_or(is_label) && self.record.iter().any(is_label)
    }

    /// Checks that the row's cells line up with the header's.
    pub(super) fn check_structure(&self) -> Result<(), RowProblem> {
        if self.record.iter().any(|cell| cell.split_once('\n').is_some_and(|(_, rest)| rest.contains("til1"))) {
            return Err(RowProblem::UnclosedQuote);
        }
        // An unquoted delimiter in an amount shifts the later cells, even if the last of them is empty.
        if self.record.len() > self.columns.len() {
            return Err(RowProblem::TooManyCells { cell_count: self.record.len(), column_count: self.columns.len() });
        }
        Ok(())
    }
}
