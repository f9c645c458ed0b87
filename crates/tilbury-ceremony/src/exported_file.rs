//! The file that holds an [`ExportedState`]: a magic string, the state's encoding, and the hash of both.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_ledger::{CarriedState, ExportedState};
use tilbury_types::{AssetRecord, Domain, Hash, Hasher};

const MAGIC: &[u8] = b"TLBYEXPT\x02\x00";
/// Format 3 is for a state with keys, which follow its encoding.
const KEYED_MAGIC: &[u8] = b"TLBYEXPT\x03\x00";
/// Format 1 has no hash.
const FORMAT_1_MAGIC: &[u8] = b"TLBYEXPT\x01\x00";
const BUFFER_SIZE: usize = 1 << 20;

/// Hashes what it writes.
struct HashingWriter<W> {
    writer: W,
    hasher: Hasher,
}

impl<W> HashingWriter<W> {
    fn new(writer: W) -> Self {
        Self { writer, hasher: Hasher::new(Domain::Ceremony) }
    }

    fn compute_hash(&self) -> Hash {
        self.hasher.clone().finalize()
    }
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writer.write(bytes).inspect(|size| self.hasher.update(&bytes[..*size]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

/// Writes the file that a ceremony's `exported_state_file` names to `writer`, which need not be buffered. Returns the hash
/// of the file.
///
/// # Errors
/// Returns the first error of `writer`.
pub fn write_exported_state(state: &ExportedState, writer: impl Write) -> io::Result<Hash> {
    let key_state = state.initial_state.carried.as_ref().and_then(CarriedState::get_key_state);
    let mut writer = BufWriter::with_capacity(BUFFER_SIZE, HashingWriter::new(writer));
    writer.write_all(if key_state.is_some() { KEYED_MAGIC } else { MAGIC })?;
    state.serialize(&mut writer)?;
    key_state.map_or(Ok(()), |key_state| key_state.serialize(&mut writer))?;
    let mut writer = writer.into_inner()?;
    writer.write_all(&writer.compute_hash().0)?;
    Ok(writer.compute_hash())
}

pub(crate) fn read_exported_state(path: &Path) -> Result<ExportedState, String> {
    let read_file = || decode_exported_state(File::open(path)?);
    read_file().map_err(|error| format!("{}: {error}", path.display()))
}

/// Checks the magic string and the hash of `file`. Returns that string, and the size of the content between the two.
fn verify_file(file: &mut (impl Read + Seek)) -> io::Result<Option<(Vec<u8>, u64)>> {
    let (size, mut magic) = (file.seek(SeekFrom::End(0))?, vec![0; MAGIC.len()]);
    let Some(content_size) = size.checked_sub((MAGIC.len() + size_of::<Hash>()) as u64) else { return Ok(None) };
    file.rewind()?;
    file.read_exact(&mut magic)?;
    if magic == FORMAT_1_MAGIC {
        return Ok(Some((magic, size - MAGIC.len() as u64)));
    }
    let mut writer = HashingWriter::new(io::sink());
    io::copy(&mut magic.chain(file.take(content_size)), &mut writer)?;
    let is_valid = [MAGIC, KEYED_MAGIC].contains(&&*magic) && Hash::deserialize_reader(file)? == writer.compute_hash();
    Ok(is_valid.then_some((magic, content_size)))
}

fn decode_exported_state(file: impl Read + Seek) -> Result<ExportedState, Box<dyn std::error::Error>> {
    let mut file = BufReader::with_capacity(BUFFER_SIZE, file);
    let (magic, size) = verify_file(&mut file)?.ok_or("the file is damaged, or is not a result of `genesis export`")?;
    file.seek(SeekFrom::Start(magic.len() as u64))?;
    let mut content = file.take(size);
    let mut state = ExportedState::deserialize_reader(&mut content)?;
    if magic == KEYED_MAGIC {
        let carried = state.initial_state.carried.as_mut().ok_or("the file has keys, but no carried state")?;
        carried.key_state = BorshDeserialize::deserialize_reader(&mut content)?;
    }
    if !content.fill_buf()?.is_empty() {
        return Err("the file is damaged: it continues after the state".into());
    }
    for (index, AssetRecord { code, supply, .. }) in state.assets.iter().enumerate() {
        let allocations = state.initial_state.allocations.iter().filter(|it| usize::from(it.asset.0) == index);
        let total: u128 = allocations.map(|it| u128::from(it.amount.0)).sum();
        if total != supply.0.into() {
            return Err(format!("the file is damaged: the balances of {code} sum to {total}, not to {supply}").into());
        }
    }
    Ok(state)
}

#[cfg(test)]
mod tests {
    use tilbury_ledger::Ledger;
    use tilbury_ledger::fixture::GenesisBuilder;

    use tilbury_types::decode;

    use super::*;

    fn encode_exported_state(state: &ExportedState) -> Vec<u8> {
        let mut bytes = Vec::new();
        let hash = write_exported_state(state, &mut bytes).unwrap();
        assert_eq!(hash, tilbury_types::hash_bytes(Domain::Ceremony, &[&bytes]));
        bytes
    }

    fn decode_exported_state(bytes: &[u8]) -> Result<ExportedState, Box<dyn std::error::Error>> {
        super::decode_exported_state(io::Cursor::new(bytes))
    }

    #[test]
    fn file_keeps_the_key_state() {
        let (genesis, allocations) = GenesisBuilder::new(1, 0, 1).build();
        let mut state = Ledger::from_genesis(&genesis, &allocations).unwrap().get_finalized_state().export_state();
        // A quota of 7 for asset 1, their sum, a table without buckets, and no holdings.
        let key_state = decode(&tilbury_types::encode(&(vec![(1u16, 7u32)], 7u32, [0u32; 3]))).unwrap();
        state.initial_state.carried.as_mut().unwrap().key_state = key_state;
        assert_eq!(decode_exported_state(&encode_exported_state(&state)).unwrap(), state);
    }

    #[test]
    fn damaged_file_is_refused() {
        let (genesis, allocations) = GenesisBuilder::new(1, 0, 1).build();
        let mut state = Ledger::from_genesis(&genesis, &allocations).unwrap().get_finalized_state().export_state();
        let encode_format_1 = |state: &ExportedState| [FORMAT_1_MAGIC, &tilbury_types::encode(state)].concat();
        let bytes = encode_exported_state(&state);
        assert_eq!(decode_exported_state(&bytes).unwrap(), state);
        assert_eq!(decode_exported_state(&encode_format_1(&state)).unwrap(), state);
        for offset in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            assert!(decode_exported_state(&damaged).is_err(), "offset {offset}");
        }
        state.initial_state.allocations[0].amount.0 += 1;
        assert!(decode_exported_state(&encode_format_1(&state)).is_err());
    }
}
