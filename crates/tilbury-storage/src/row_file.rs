//! Arrays of integers in a [`RecordFile`], addressed by index.

use tilbury_types::encode;

use crate::error::Result;
use crate::{FIRST_RECORD_OFFSET, RECORD_HEADER_SIZE, RecordFile, RecordReader};

/// Returns the offset of row `index` in a file whose records each hold `WIDTH` integers.
pub(crate) fn get_row_offset<const WIDTH: usize>(index: u64) -> u64 {
    FIRST_RECORD_OFFSET + index * (RECORD_HEADER_SIZE + 8 * WIDTH as u64)
}

pub(crate) fn get_row_count<const WIDTH: usize>(reader: &RecordReader) -> u64 {
    (reader.get_length() - FIRST_RECORD_OFFSET) / (RECORD_HEADER_SIZE + 8 * WIDTH as u64)
}

/// Returns row `index`, or `None` if the file has fewer rows.
pub(crate) fn read_row<const WIDTH: usize>(reader: &RecordReader, index: u64) -> Result<Option<[u64; WIDTH]>> {
    (index < get_row_count::<WIDTH>(reader)).then(|| reader.read_value(get_row_offset::<WIDTH>(index))).transpose()
}

pub(crate) fn append_rows<const WIDTH: usize>(file: &mut RecordFile, rows: &[[u64; WIDTH]]) -> Result<()> {
    let payloads: Vec<_> = rows.iter().map(encode).collect();
    file.append_all(0, &payloads.iter().map(Vec::as_slice).collect::<Vec<_>>()).map(drop)
}
