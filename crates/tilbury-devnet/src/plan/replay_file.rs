//! The reader of `--transfers` files.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::Path;

use anyhow::{Context, Result};
use csv::{ReaderBuilder, StringRecord, Trim};
use tilbury_types::{Domain, Hash, Hasher};

use crate::files::read_file;

const COLUMN_NAMES: [&str; 5] = ["at_ms", "from", "to", "amount", "memo"];
const DELIMITERS: [u8; 4] = *b",;\t|";
const MAX_AT_MS: u64 = 7 * 86_400_000;
const MAX_ACCOUNT_INDEX: u64 = 99_999_999;

/// One row of a transfer file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ReplayRow {
    pub(crate) at_ms: u64,
    pub(crate) from: u32,
    pub(crate) to: u32,
    pub(crate) amount: u64,
    pub(crate) memo: String,
    /// The index of the earliest row with the same memo, if that is another row.
    pub(crate) original_index: Option<usize>,
    line: u64,
}

/// A transfer file is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum ReplayFileError {
    #[error("no header row has the columns at_ms, from, to, amount and memo")]
    MissingHeader,
    #[error("the file has no transfer")]
    Empty,
    #[error("line {line}: {column} is {value:?}, expected an integer from 0 to {maximum} without separators")]
    InvalidInteger { line: u64, column: &'static str, value: String, maximum: u64 },
    #[error("line {line} has a value outside the columns of the header; quote values that contain the delimiter")]
    ExtraField { line: u64 },
    #[error("line {line} repeats the memo of line {original_line} with another from, to or amount")]
    InconsistentRepeat { line: u64, original_line: u64 },
}

/// Returns the rows of `path` in the order of their `at_ms`.
pub(crate) fn read_replay_file(path: &Path) -> Result<Vec<ReplayRow>> {
    parse_rows(&encoding_rs::UTF_8.decode(&read_file(path)?).0).with_context(|| path.display().to_string())
}

/// Returns a hash of the transfers and retries that `rows` describe.
pub(crate) fn compute_replay_hash(rows: &[ReplayRow]) -> Hash {
    let mut hasher = Hasher::new(Domain::Batch);
    rows.iter().for_each(|row| hasher.update_value(&(row.at_ms, row.from, row.to, row.amount, row.original_index)));
    hasher.finalize()
}

fn parse_rows(text: &str) -> Result<Vec<ReplayRow>, ReplayFileError> {
    for delimiter in DELIMITERS {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
        // A flexible reader of in-memory UTF-8 has no failure case.
        let mut records = builder.from_reader(text.as_bytes()).into_records().flatten();
        let Some((columns, column_count)) = records.find_map(|record| Some((find_columns(&record)?, record.len())))
        else {
            continue;
        };
        let data_records = records.filter(|record| record.iter().any(|field| !field.is_empty()));
        let rows = data_records.map(|record| parse_row(&record, columns, column_count));
        return link_repeats(rows.collect::<Result<_, _>>()?);
    }
    Err(ReplayFileError::MissingHeader)
}

/// Returns the index of each of [`COLUMN_NAMES`] if `record` is the header.
fn find_columns(record: &StringRecord) -> Option<[usize; 5]> {
    let normalize_name = |name: &str| name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "");
    let names: Vec<_> = record.iter().map(normalize_name).collect();
    let indices = COLUMN_NAMES.iter().map(|column| names.iter().position(|name| *name == normalize_name(column)));
    indices.collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn parse_row(record: &StringRecord, columns: [usize; 5], column_count: usize) -> Result<ReplayRow, ReplayFileError> {
    let line = record.position().map_or(0, csv::Position::line);
    if record.iter().skip(column_count).any(|field| !field.is_empty()) {
        return Err(ReplayFileError::ExtraField { line });
    }
    let get_field = |index: usize| record.get(columns[index]).unwrap_or_default();
    let parse_integer = |index: usize, maximum: u64| {
        let (column, value) = (COLUMN_NAMES[index], get_field(index));
        (value.parse().ok().filter(|integer| *integer <= maximum)).ok_or_else(|| ReplayFileError::InvalidInteger {
            line,
            column,
            value: value.into(),
            maximum,
        })
    };
    Ok(ReplayRow {
        at_ms: parse_integer(0, MAX_AT_MS)?,
        from: parse_integer(1, MAX_ACCOUNT_INDEX)? as u32,
        to: parse_integer(2, MAX_ACCOUNT_INDEX)? as u32,
        amount: parse_integer(3, u64::MAX)?,
        memo: get_field(4).into(),
        original_index: None,
        line,
    })
}

/// Sorts `rows` by time and sets their `original_index`. An empty memo repeats nothing.
fn link_repeats(mut rows: Vec<ReplayRow>) -> Result<Vec<ReplayRow>, ReplayFileError> {
    rows.sort_by_key(|row| row.at_ms);
    let mut first_indices: HashMap<String, usize> = HashMap::new();
    for index in 0..rows.len() {
        match first_indices.entry(rows[index].memo.clone()) {
            Entry::Vacant(entry) => drop(entry.insert(index)),
            Entry::Occupied(entry) if entry.key().is_empty() => {}
            Entry::Occupied(entry) => {
                let (row, original) = (&rows[index], &rows[*entry.get()]);
                if (row.from, row.to, row.amount) != (original.from, original.to, original.amount) {
                    return Err(ReplayFileError::InconsistentRepeat { line: row.line, original_line: original.line });
                }
                rows[index].original_index = Some(*entry.get());
            }
        }
    }
    if rows.is_empty() { Err(ReplayFileError::Empty) } else { Ok(rows) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_values(text: &str) -> Vec<(u64, u32, u32, u64, Option<usize>)> {
        let rows = parse_rows(text).unwrap();
        rows.iter().map(|row| (row.at_ms, row.from, row.to, row.amount, row.original_index)).collect()
    }

    #[test]
    fn sorts_rows_and_links_repeated_memos() {
        let text = "at_ms,from,to,amount,memo\n90,1,2,5,a\n10,1,2,5,a\n20,3,0,7,\n30,3,0,7,\n";
        let expected = [(10, 1, 2, 5, None), (20, 3, 0, 7, None), (30, 3, 0, 7, None), (90, 1, 2, 5, Some(0))];
        assert_eq!(parse_values(text), expected);
    }

    #[test]
    fn reads_spreadsheet_export() {
        let text = "Transfers, March\r\n\r\nMemo;At ms;From;To;Amount;\r\n;;;;;\r\n\"a;b\"; 10 ;1;2;5;\r\n";
        assert_eq!(parse_values(text), [(10, 1, 2, 5, None)]);
    }

    #[test]
    fn rejects_ambiguous_rows() {
        let parse_body = |body: &str| parse_rows(&format!("at_ms,from,to,amount,memo\n{body}")).unwrap_err();
        let expected =
            ReplayFileError::InvalidInteger { line: 2, column: "amount", value: "1.500".into(), maximum: u64::MAX };
        assert_eq!(parse_body("0,1,2,1.500,a"), expected);
        assert_eq!(parse_body("0,1,2,1,500,a"), ReplayFileError::ExtraField { line: 2 });
        assert_eq!(
            parse_body("0,1,2,5,a\n1,1,2,6,a"),
            ReplayFileError::InconsistentRepeat { line: 3, original_line: 2 }
        );
        assert_eq!(parse_body(""), ReplayFileError::Empty);
        assert_eq!(parse_rows("0,1,2,5,a").unwrap_err(), ReplayFileError::MissingHeader);
    }
}
