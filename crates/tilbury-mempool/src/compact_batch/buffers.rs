//! The bytes, varints and flags of the compact encoding.

/// The input that remains, and the output so far.
pub(super) struct Buffers<'a> {
    pub(super) input: &'a [u8],
    pub(super) output: Vec<u8>,
    /// The number of flags that the compact side has had.
    flag_count: usize,
    /// The encoder's index of the last byte of flags in `output`.
    flag_index: usize,
    /// The decoder's copy of that byte.
    flag_byte: u8,
}

/// A length of the encoder's output, with its flags.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    length: usize,
    flag_count: usize,
    flag_index: usize,
}

impl<'a> Buffers<'a> {
    pub(super) fn new(input: &'a [u8], capacity: usize) -> Self {
        Self { input, output: Vec::with_capacity(capacity), flag_count: 0, flag_index: 0, flag_byte: 0 }
    }

    pub(super) fn create_checkpoint(&self) -> Checkpoint {
        Checkpoint { length: self.output.len(), flag_count: self.flag_count, flag_index: self.flag_index }
    }

    /// Discards the output after `checkpoint`.
    pub(super) fn restore_checkpoint(&mut self, checkpoint: Checkpoint) {
        self.output.truncate(checkpoint.length);
        self.flag_count = checkpoint.flag_count;
        self.flag_index = checkpoint.flag_index;
        if !self.flag_count.is_multiple_of(8) {
            self.output[self.flag_index] &= (1 << (self.flag_count % 8)) - 1;
        }
    }

    /// Writes a flag that says whether `value` is not zero, and in that case its varint. A byte with eight flags precedes
    /// the first of their values.
    pub(super) fn write_number(&mut self, value: u64) {
        if self.flag_count.is_multiple_of(8) {
            self.flag_index = self.output.len();
            self.output.push(0);
        }
        self.output[self.flag_index] |= u8::from(value != 0) << (self.flag_count % 8);
        self.flag_count += 1;
        if value != 0 {
            self.write_varint(value);
        }
    }

    /// Reverts [`Self::write_number`].
    pub(super) fn take_number(&mut self) -> Option<u64> {
        if self.flag_count.is_multiple_of(8) {
            [self.flag_byte] = *self.take_array()?;
        }
        let is_zero = self.flag_byte >> (self.flag_count % 8) & 1 == 0;
        self.flag_count += 1;
        if is_zero { Some(0) } else { self.take_varint() }
    }

    pub(super) fn take_array<const SIZE: usize>(&mut self) -> Option<&'a [u8; SIZE]> {
        self.input.split_off(..SIZE)?.try_into().ok()
    }

    pub(super) fn copy_array<const SIZE: usize>(&mut self) -> Option<[u8; SIZE]> {
        let bytes = self.take_array()?;
        self.output.extend_from_slice(bytes);
        Some(*bytes)
    }

    pub(super) fn copy_bytes(&mut self, size: usize) -> Option<()> {
        self.output.extend_from_slice(self.input.split_off(..size)?);
        Some(())
    }

    /// Reads seven bits per byte, the lowest first. The top bit of a byte says that another follows.
    pub(super) fn take_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let [byte] = self.take_array()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte & 0x80 == 0 {
                return Some(value);
            }
        }
        None
    }

    pub(super) fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.output.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.output.push(value as u8);
    }
}
