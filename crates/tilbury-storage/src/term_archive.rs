//! Each term's validator set, handoff proof, root header and checkpoint signatures, contiguous from term 0.
//!
//! One log holds all records in the order in which they became known, so a crash leaves a consistent prefix. Two
//! indexes map a term to the offset of its election and of its root. A term's signatures lie between its root and the
//! next root. Opening brings the indexes in line with the log.

use std::collections::BTreeSet;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{BlsPublicKey, BlsSignature, HandoffProof, Header, Seat, Term, encode};

use crate::directory::lock_directory;
use crate::error::Result;
use crate::row_file::{append_rows, get_row_count, get_row_offset, read_row};
use crate::{FIRST_RECORD_OFFSET, FileFormat, FileLock, RecordFile, RecordReader, StorageError};

const LOG_FORMAT: FileFormat = FileFormat { magic: *b"TLBYTERM", version: 1 };
const INDEX_FORMAT: FileFormat = FileFormat { magic: *b"TLBYTIDX", version: 1 };
const ELECTION_KIND: u8 = 0;
const ROOT_KIND: u8 = 1;
const SIGNATURES_KIND: u8 = 2;

/// The part of a term that is known once its election is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermElection {
    /// The term's validator set, whose keys stay compressed until a caller needs them.
    pub seats: Vec<Seat>,
    /// The previous set's proof of this set. Term 0 has none.
    pub handoff: Option<HandoffProof>,
}

/// Everything that is stored about a term. Peers exchange these records to backfill an archive.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermRecord {
    /// The set and its proof.
    pub election: TermElection,
    /// The term's root, once it is final.
    pub root: Option<Header>,
    /// Signatures of the root's checkpoint, one per key.
    pub signatures: Vec<(BlsPublicKey, BlsSignature)>,
}

/// Reads a [`TermArchive`] concurrently with its writer. Reads fail only if a record is unreadable.
#[derive(Clone, Debug)]
pub struct TermArchiveReader {
    log: RecordReader,
    election_index: RecordReader,
    root_index: RecordReader,
}

impl TermArchiveReader {
    /// Returns the number of terms whose election is stored.
    pub fn get_election_count(&self) -> u64 {
        get_row_count::<1>(&self.election_index)
    }

    /// Returns the number of terms whose root is stored. It does not exceed the election count.
    pub fn get_root_count(&self) -> u64 {
        get_row_count::<1>(&self.root_index)
    }

    /// Returns the set and the handoff proof of `term`, or `None` if they are not stored yet.
    pub fn read_election(&self, term: Term) -> Result<Option<TermElection>> {
        read_row(&self.election_index, term.0)?.map(|[offset]| self.log.read_value(offset)).transpose()
    }

    /// Returns the root header of `term`, or `None` if it is not stored yet.
    pub fn read_root(&self, term: Term) -> Result<Option<Header>> {
        read_row(&self.root_index, term.0)?.map(|[offset]| self.log.read_value(offset)).transpose()
    }

    /// Returns the checkpoint signatures of `term` that are stored so far, in the order of their appends.
    pub fn read_signatures(&self, term: Term) -> Result<Vec<(BlsPublicKey, BlsSignature)>> {
        let mut signatures = Vec::new();
        let Some([root_offset]) = read_row(&self.root_index, term.0)? else { return Ok(signatures) };
        for record in self.log.iterate_records(root_offset).skip(1) {
            let record = record?;
            match record.kind {
                ROOT_KIND => break,
                SIGNATURES_KIND => signatures.append(&mut self.log.decode(&record)?),
                _ => {}
            }
        }
        Ok(signatures)
    }

    /// Returns everything that is stored about `term`, or `None` if its election is not stored yet.
    pub fn read_record(&self, term: Term) -> Result<Option<TermRecord>> {
        let Some(election) = self.read_election(term)? else { return Ok(None) };
        let root = self.read_root(term)?;
        let signatures = if root.is_some() { self.read_signatures(term)? } else { Vec::new() };
        Ok(Some(TermRecord { election, root, signatures }))
    }
}

/// The writer of the archive. The caller verifies what it appends, and repeating an append has no effect.
///
/// A crash loses only what was appended after the last [`TermArchive::sync`].
#[derive(Debug)]
pub struct TermArchive {
    log: RecordFile,
    election_index: RecordFile,
    root_index: RecordFile,
    reader: TermArchiveReader,
    /// The keys whose signature of the latest root is stored.
    latest_signers: BTreeSet<BlsPublicKey>,
    _lock: FileLock,
}

/// Opens the index at `path` and makes it list exactly the records of `kind` in `log`.
fn open_index(path: &Path, log: &RecordReader, kind: u8) -> Result<RecordFile> {
    let mut index = RecordFile::open(path, INDEX_FORMAT)?;
    let mut row_count = get_row_count::<1>(index.get_reader());
    let mut scan_offset = FIRST_RECORD_OFFSET;
    while row_count > 0 {
        let last_row = read_row(index.get_reader(), row_count - 1)?;
        if let Some([offset]) = last_row.filter(|[offset]| *offset < log.get_length()) {
            scan_offset = log.read(offset)?.get_end_offset();
            break;
        }
        row_count -= 1;
    }
    index.truncate(get_row_offset::<1>(row_count))?;
    for record in log.iterate_records(scan_offset) {
        let record = record?;
        if record.kind == kind {
            append_rows(&mut index, &[[record.offset]])?;
        }
    }
    Ok(index)
}

/// Appends `payload` as the record of `term` unless `index` already lists one. Returns whether it was appended.
fn append_indexed(log: &mut RecordFile, index: &mut RecordFile, kind: u8, term: Term, payload: &[u8]) -> Result<bool> {
    let expected = get_row_count::<1>(index.get_reader());
    if term.0 > expected {
        let item_name = if kind == ROOT_KIND { "root of term" } else { "election of term" };
        return Err(StorageError::Gap { item_name, found: term.0, expected });
    }
    if term.0 == expected {
        // An index that failed earlier must not let a retry write the record twice.
        index.check_writable()?;
        append_rows(index, &[[log.append(kind, payload)?]])?;
    }
    Ok(term.0 == expected)
}

impl TermArchive {
    /// Opens or creates the archive in `directory`.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the directory is locked or a file is unreadable.
    pub fn open(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory)?;
        let log = RecordFile::open(&directory.join("terms.log"), LOG_FORMAT)?;
        let election_index = open_index(&directory.join("elections.index"), log.get_reader(), ELECTION_KIND)?;
        let root_index = open_index(&directory.join("roots.index"), log.get_reader(), ROOT_KIND)?;
        let reader = TermArchiveReader {
            log: log.get_reader().clone(),
            election_index: election_index.get_reader().clone(),
            root_index: root_index.get_reader().clone(),
        };
        let latest_signatures = reader.read_signatures(Term(reader.get_root_count().saturating_sub(1)))?;
        let latest_signers = latest_signatures.into_iter().map(|(vote_key, _)| vote_key).collect();
        Ok(Self { log, election_index, root_index, reader, latest_signers, _lock: lock })
    }

    /// Returns a reader, which can be cloned.
    pub fn get_reader(&self) -> &TermArchiveReader {
        &self.reader
    }

    /// Appends the set and the handoff proof of `term`.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if the election of the previous term is not stored.
    pub fn append_election(&mut self, term: Term, election: &TermElection) -> Result<()> {
        append_indexed(&mut self.log, &mut self.election_index, ELECTION_KIND, term, &encode(election)).map(drop)
    }

    /// Appends the `root` header of `term`, which closes the previous term's list of signatures.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the election of `term` is not stored, and [`StorageError::Gap`] if the
    /// root of the previous term is not.
    pub fn append_root(&mut self, term: Term, root: &Header) -> Result<()> {
        if term.0 >= self.reader.get_election_count() {
            return Err(StorageError::InvalidAppend(format!("root of term {term} precedes its election")));
        }
        if append_indexed(&mut self.log, &mut self.root_index, ROOT_KIND, term, &encode(root))? {
            self.latest_signers.clear();
        }
        Ok(())
    }

    /// Appends those checkpoint `signatures` of `term` whose keys are new. It has no effect once a later root is stored.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the root of `term` is not stored.
    pub fn append_signatures(&mut self, term: Term, signatures: &[(BlsPublicKey, BlsSignature)]) -> Result<()> {
        let root_count = self.reader.get_root_count();
        if term.0 >= root_count {
            return Err(StorageError::InvalidAppend(format!("signatures of term {term} precede its root")));
        }
        if term.0 + 1 == root_count {
            let new_signatures: Vec<_> =
                signatures.iter().filter(|(key, _)| self.latest_signers.insert(*key)).collect();
            if !new_signatures.is_empty() {
                self.log.append(SIGNATURES_KIND, &encode(&new_signatures))?;
            }
        }
        Ok(())
    }

    /// Appends the parts of `record` that are not stored yet.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if the previous term is incomplete.
    pub fn append_record(&mut self, term: Term, record: &TermRecord) -> Result<()> {
        self.append_election(term, &record.election)?;
        record.root.iter().try_for_each(|root| self.append_root(term, root))?;
        if record.signatures.is_empty() { Ok(()) } else { self.append_signatures(term, &record.signatures) }
    }

    /// Makes all appends durable.
    ///
    /// # Errors
    /// Returns [`StorageError`] if an fsync fails.
    pub fn sync(&mut self) -> Result<()> {
        [&mut self.log, &mut self.election_index, &mut self.root_index].into_iter().try_for_each(RecordFile::sync)
    }
}
