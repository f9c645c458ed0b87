//! Divides a text file of any size into sections of whole rows.

use std::borrow::Cow;
use std::io::Read;

use encoding_rs::{Decoder, UTF_8};

use crate::table::create_reader;
use crate::{MAX_FILE_SIZE, PaymentFileError};

/// Consecutive rows, whose lines end with `\n`.
pub(super) struct Section {
    pub(super) text: String,
    /// The number of lines before it.
    pub(super) line_offset: u64,
}

pub(super) struct SectionReader<R> {
    input: R,
    /// Number of bytes that are read at once.
    section_size: usize,
    /// `None` at the end of the input.
    decoder: Option<Decoder>,
    /// The decoded text that is in no section yet.
    text: String,
    /// Whether the last decoded character is `\r`, so that a following `\n` ends no further line.
    is_after_return: bool,
    line_count: u64,
    pub(super) read_size: u64,
}

impl<R: Read> SectionReader<R> {
    pub(super) fn start(input: R, section_size: usize) -> Result<Self, PaymentFileError> {
        let (decoder, text) = (Some(UTF_8.new_decoder()), String::new());
        let mut reader =
            Self { input, section_size, decoder, text, is_after_return: false, line_count: 0, read_size: 0 };
        reader.read_text()?;
        reader.text = reader.text.trim_start_matches('\u{feff}').into();
        Ok(reader)
    }

    /// Returns the start of the next section.
    pub(super) fn peek_text(&self) -> &str {
        &self.text
    }

    fn read_text(&mut self) -> Result<(), PaymentFileError> {
        let Some(decoder) = &mut self.decoder else { return Ok(()) };
        let mut bytes = Vec::with_capacity(self.section_size);
        self.read_size += self.input.by_ref().take(self.section_size as u64).read_to_end(&mut bytes)? as u64;
        let is_last = bytes.len() < self.section_size;
        let capacity = decoder.max_utf8_buffer_length(bytes.len()).ok_or(PaymentFileError::TooLarge)?;
        let mut text = String::with_capacity(capacity);
        let (_, decoded_size, _) = decoder.decode_to_string(&bytes, &mut text, is_last);
        assert_eq!(decoded_size, bytes.len(), "the text has the capacity that the decoder asked for");
        self.text += &normalize_line_ends(text.strip_prefix('\n').filter(|_| self.is_after_return).unwrap_or(&text));
        self.is_after_return = text.ends_with('\r');
        self.decoder.take_if(|_| is_last);
        Ok(())
    }

    /// Returns the size of the rows of `text` that are certain to be complete.
    fn measure_whole_rows(&self, delimiter: u8) -> Result<usize, PaymentFileError> {
        if self.decoder.is_none() {
            return Ok(self.text.len());
        } else if !self.text.contains('"') {
            return Ok(self.text.rfind('\n').map_or(0, |offset| offset + 1));
        }
        let (mut reader, mut record, mut size) = (create_reader(&self.text, delimiter), csv::ByteRecord::new(), 0);
        while reader.read_byte_record(&mut record)? {
            size = record.position().map_or(0, csv::Position::byte) as usize;
        }
        Ok(size)
    }

    /// Returns the next section, or `None` at the end of the input.
    pub(super) fn read_section(&mut self, delimiter: u8) -> Result<Option<Section>, PaymentFileError> {
        let mut size = self.measure_whole_rows(delimiter)?;
        while size == 0 && self.decoder.is_some() {
            if self.text.len() as u64 > MAX_FILE_SIZE {
                return Err(PaymentFileError::RowTooLong(self.line_count + 1));
            }
            self.read_text()?;
            size = self.measure_whole_rows(delimiter)?;
        }
        let rest = self.text.split_off(size);
        let section = Section { text: std::mem::replace(&mut self.text, rest), line_offset: self.line_count };
        self.line_count += section.text.matches('\n').count() as u64;
        self.read_text()?;
        Ok((size > 0).then_some(section))
    }
}

pub(super) fn normalize_line_ends(text: &str) -> Cow<'_, str> {
    if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n").into() } else { text.into() }
}
