//! Each term's validator set, handoff proof, root header and checkpoint signatures.
//!
//! A span's log holds all records in the order in which they became known, so a crash leaves a consistent prefix. Two
//! indexes map a term to the offset of its election and of its root. A term's signatures lie between its root and the
//! next root. A span ends with the election of the term after its last root, because its last set signs that handoff.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{BlsPublicKey, BlsSignature, HandoffProof, Header, Seat, Term, encode};

use crate::error::Result;
use crate::row_file::{append_rows, get_row_count, get_row_offset, read_row};
use crate::spans::{Span, SpanFile, SpanLayout, Spans};
use crate::{FIRST_RECORD_OFFSET, FileFormat, RecordFile, RecordReader, StorageError};

const LOG_FORMAT: FileFormat = FileFormat { magic: *b"TLBYTERM", version: 1 };
const INDEX_FORMAT: FileFormat = FileFormat { magic: *b"TLBYTIDX", version: 1 };
const LAYOUT: SpanLayout = SpanLayout {
    files: &[
        SpanFile { first_name: "terms.log", extension: "log", format: LOG_FORMAT },
        SpanFile { first_name: "elections.index", extension: "elections", format: INDEX_FORMAT },
        SpanFile { first_name: "roots.index", extension: "roots", format: INDEX_FORMAT },
    ],
    repair_files: repair_indexes,
    read_end_index: |span| read_end_term(span, ROOT_KIND),
};
const ELECTION_KIND: u8 = 0;
const ROOT_KIND: u8 = 1;
const SIGNATURES_KIND: u8 = 2;

/// The part of a term that is known once its election is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermElection {
    /// The term's validator set, whose keys stay compressed until a caller needs them.
    pub seats: Vec<Seat>,
    /// The previous set's proof of this set. Term 0 has none, and it may be missing where the previous term is.
    pub handoff: Option<HandoffProof>,
}

/// Everything that is stored about a term.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermRecord {
    /// The set and its proof.
    pub election: TermElection,
    /// The term's root, once it is final.
    pub root: Option<Header>,
    /// Signatures of the root's checkpoint, one per key.
    pub signatures: Vec<(BlsPublicKey, BlsSignature)>,
}

/// Returns the number of rows of `index` whose records `log` holds. After a crash, either file can be the longer one.
fn count_rows(index: &RecordReader, log: &RecordReader) -> Result<u64> {
    let mut row_count = get_row_count::<1>(index);
    while row_count > 0 && read_row(index, row_count - 1)?.is_none_or(|[offset]| offset >= log.get_length()) {
        row_count -= 1;
    }
    Ok(row_count)
}

/// Returns the term after the last one whose record of `kind` is in `span`.
fn read_end_term(span: &Span, kind: u8) -> Result<u64> {
    Ok(span.first_index + count_rows(&span.files[get_index_position(kind)], &span.files[0])?)
}

fn get_index_position(kind: u8) -> usize {
    1 + usize::from(kind)
}

fn read_offset(span: &Span, kind: u8, term: Term) -> Result<Option<u64>> {
    let row = read_row(&span.files[get_index_position(kind)], term.0 - span.first_index)?;
    Ok(row.map(|[offset]| offset).filter(|offset| *offset < span.files[0].get_length()))
}

fn read_signatures(span: &Span, term: Term) -> Result<Vec<(BlsPublicKey, BlsSignature)>> {
    let (log, mut signatures) = (&span.files[0], Vec::new());
    let Some(root_offset) = read_offset(span, ROOT_KIND, term)? else { return Ok(signatures) };
    for record in log.iterate_records(root_offset).skip(1) {
        let record = record?;
        match record.kind {
            ROOT_KIND => break,
            SIGNATURES_KIND => signatures.append(&mut log.decode(&record)?),
            _ => {}
        }
    }
    Ok(signatures)
}

/// Makes each index list exactly the log's records of its kind.
fn repair_indexes(files: &mut [RecordFile]) -> Result<()> {
    let log = files[0].get_reader().clone();
    for kind in [ELECTION_KIND, ROOT_KIND] {
        let index = &mut files[get_index_position(kind)];
        let row_count = count_rows(index.get_reader(), &log)?;
        index.truncate(get_row_offset::<1>(row_count))?;
        let scan_offset = match read_row(index.get_reader(), row_count.wrapping_sub(1))? {
            Some([offset]) => log.read(offset)?.get_end_offset(),
            None => FIRST_RECORD_OFFSET,
        };
        for record in log.iterate_records(scan_offset) {
            let record = record?;
            if record.kind == kind {
                append_rows(index, &[[record.offset]])?;
            }
        }
    }
    Ok(())
}

fn append_indexed(files: &mut [RecordFile], kind: u8, value: &impl BorshSerialize) -> Result<()> {
    // An index that failed earlier must not let a retry write the record twice.
    files[get_index_position(kind)].check_writable()?;
    let offset = files[0].append(kind, &encode(value))?;
    append_rows(&mut files[get_index_position(kind)], &[[offset]])
}

/// Writes the next term of a new span.
fn write_record(files: &mut [RecordFile], record: &TermRecord) -> Result<()> {
    append_indexed(files, ELECTION_KIND, &record.election)?;
    record.root.iter().try_for_each(|root| append_indexed(files, ROOT_KIND, root))?;
    if !record.signatures.is_empty() {
        files[0].append(SIGNATURES_KIND, &encode(&record.signatures))?;
    }
    Ok(())
}

/// The stored terms, which may have gaps. Clones share the files, and may be used concurrently.
///
/// The caller verifies what it appends, and repeating an append has no effect. A crash loses only what was appended after
/// the last [`TermArchive::sync`]. A read returns `None` for what is not stored, and fails only if a record is unreadable.
#[derive(Clone, Debug)]
pub struct TermArchive(Arc<Spans>);

impl TermArchive {
    /// Opens or creates the archive in `directory`. A log of `span_size` bytes is the unit of pruning.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the directory is locked or a file is unreadable.
    pub fn open(directory: &Path, span_size: u64) -> Result<Self> {
        Ok(Self(Arc::new(Spans::open(directory, &LAYOUT, span_size)?)))
    }

    /// Returns the term after the highest one whose root is stored.
    pub fn read_end_term(&self) -> Result<Term> {
        self.0.read_end_index(u64::MAX).map(Term)
    }

    /// Reads the record of `kind` for `term` from the span of `span_term`.
    fn read_value<T: BorshDeserialize>(&self, span_term: Term, kind: u8, term: Term) -> Result<Option<T>> {
        let Some(span) = self.0.find_span(span_term.0)? else { return Ok(None) };
        read_offset(&span, kind, term)?.map(|offset| span.files[0].read_value(offset)).transpose()
    }

    /// Returns the set and the handoff proof of `term`.
    pub fn read_election(&self, term: Term) -> Result<Option<TermElection>> {
        let election: Option<TermElection> = self.read_value(term, ELECTION_KIND, term)?;
        match term.previous().filter(|_| election.as_ref().is_none_or(|election| election.handoff.is_none())) {
            Some(previous_term) => Ok(self.read_value(previous_term, ELECTION_KIND, term)?.or(election)),
            None => Ok(election),
        }
    }

    /// Returns whether the set of `term` is stored.
    fn has_election(&self, term: Term) -> Result<bool> {
        self.0.find_span(term.0)?.map_or(Ok(false), |span| Ok(read_offset(&span, ELECTION_KIND, term)?.is_some()))
    }

    /// Returns the root header of `term`.
    pub fn read_root(&self, term: Term) -> Result<Option<Header>> {
        self.read_value(term, ROOT_KIND, term)
    }

    /// Returns the checkpoint signatures of `term` that are stored so far, in the order of their appends.
    pub fn read_signatures(&self, term: Term) -> Result<Vec<(BlsPublicKey, BlsSignature)>> {
        self.0.find_span(term.0)?.map_or(Ok(Vec::new()), |span| read_signatures(&span, term))
    }

    /// Returns everything that is stored about `term`, or `None` if its election is not stored.
    pub fn read_record(&self, term: Term) -> Result<Option<TermRecord>> {
        let Some(election) = self.read_election(term)? else { return Ok(None) };
        let root = self.read_root(term)?;
        let signatures = if root.is_some() { self.read_signatures(term)? } else { Vec::new() };
        Ok(Some(TermRecord { election, root, signatures }))
    }

    /// Returns the highest range of terms at or below `term` that lack their root or the handoff to their successor.
    pub fn find_gap(&self, term: Term) -> Result<Option<RangeInclusive<Term>>> {
        let read_complete_end = |span: &Span| {
            let last_elected_term = read_end_term(span, ELECTION_KIND)?.saturating_sub(1).max(span.first_index);
            Ok(read_end_term(span, ROOT_KIND)?.min(last_elected_term))
        };
        Ok(self.0.find_gap(term.0, read_complete_end)?.map(|gap| Term(*gap.start())..=Term(*gap.end())))
    }

    /// Appends the set and the handoff proof of `term`.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if the election of the previous term is not stored.
    pub fn append_election(&self, term: Term, election: &TermElection) -> Result<()> {
        // A span that starts at `term` holds its set, but perhaps not its handoff.
        let is_stored = self.has_election(term)?;
        if is_stored && election.handoff.is_none() {
            return Ok(());
        }
        self.0.write_span(term.0.saturating_sub(1), |writer| {
            let expected = writer.as_ref().map_or(Ok(0), |writer| read_end_term(&writer.span, ELECTION_KIND))?;
            match writer {
                Some(mut writer) if term.0 == expected => append_indexed(writer.get_files(), ELECTION_KIND, election),
                _ if is_stored || term.0 < expected => Ok(()),
                _ => Err(StorageError::Gap { item_name: "election of term", found: term.0, expected }),
            }
        })
    }

    /// Appends the `root` header of `term`, which closes the previous term's list of signatures.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the election of `term` is not stored, and [`StorageError::Gap`] if the
    /// root of the previous term is not.
    pub fn append_root(&self, term: Term, root: &Header) -> Result<()> {
        self.0.write_span(term.0, |writer| {
            let missing_election = || StorageError::InvalidAppend(format!("root of term {term} precedes its election"));
            let mut writer = writer.ok_or_else(missing_election)?;
            let election_offset = read_offset(&writer.span, ELECTION_KIND, term)?.ok_or_else(missing_election)?;
            let expected = read_end_term(&writer.span, ROOT_KIND)?;
            if term.0 != expected {
                let gap_error = StorageError::Gap { item_name: "root of term", found: term.0, expected };
                return if term.0 < expected { Ok(()) } else { Err(gap_error) };
            }
            let election = writer.span.files[0].read_value(election_offset)?;
            let record = TermRecord { election, root: Some(root.clone()), signatures: Vec::new() };
            if !writer.start_next_span(term.0, |files| write_record(files, &record))? {
                append_indexed(writer.get_files(), ROOT_KIND, root)?;
            }
            Ok(())
        })
    }

    /// Appends those checkpoint `signatures` of `term` whose keys are new, unless a later root follows them in its span.
    ///
    /// # Errors
    /// Returns [`StorageError::InvalidAppend`] if the root of `term` is not stored.
    pub fn append_signatures(&self, term: Term, signatures: &[(BlsPublicKey, BlsSignature)]) -> Result<()> {
        self.0.write_span(term.0, |writer| {
            let end_term = writer.as_ref().map_or(Ok(0), |writer| read_end_term(&writer.span, ROOT_KIND))?;
            let missing_root = || StorageError::InvalidAppend(format!("signatures of term {term} precede its root"));
            let mut writer = writer.filter(|_| term.0 < end_term).ok_or_else(missing_root)?;
            let mut keys: BTreeSet<_> = read_signatures(&writer.span, term)?.into_iter().map(|(key, _)| key).collect();
            let new_signatures: Vec<_> = signatures.iter().filter(|(key, _)| keys.insert(*key)).collect();
            if term.0 + 1 == end_term && !new_signatures.is_empty() {
                writer.get_files()[0].append(SIGNATURES_KIND, &encode(&new_signatures))?;
            }
            Ok(())
        })
    }

    /// Appends the parts of `record` that are not stored yet.
    ///
    /// # Errors
    /// Returns [`StorageError::Gap`] if the previous term is incomplete.
    pub fn append_record(&self, term: Term, record: &TermRecord) -> Result<()> {
        self.append_election(term, &record.election)?;
        record.root.iter().try_for_each(|root| self.append_root(term, root))?;
        if record.signatures.is_empty() { Ok(()) } else { self.append_signatures(term, &record.signatures) }
    }

    /// Durably stores the consecutive `records` from `first_term` on. All but the first have a handoff, and all but the
    /// last a root. It has no effect if the root of the first is missing and that of a later one is stored.
    ///
    /// # Errors
    /// Returns [`StorageError`] if a write fails.
    pub fn insert_records(&self, first_term: Term, records: &[TermRecord]) -> Result<()> {
        if self.read_root(first_term)?.is_some() {
            (first_term.0..).zip(records).try_for_each(|(term, record)| self.append_record(Term(term), record))?;
            return self.sync();
        }
        let root_count = records.iter().filter(|record| record.root.is_some()).count().max(1) as u64;
        self.0.insert_span(first_term.0..=first_term.0 + root_count - 1, |files| {
            records.iter().try_for_each(|record| write_record(files, record))
        })
    }

    /// Makes all appends durable. It does not block them.
    ///
    /// # Errors
    /// Returns [`StorageError`] if an fsync fails.
    pub fn sync(&self) -> Result<()> {
        self.0.sync_spans()
    }

    /// Removes files whose terms are all below `first_required_term`.
    ///
    /// # Errors
    /// Returns [`StorageError::Io`] if a file cannot be removed.
    pub fn prune(&self, first_required_term: Term) -> Result<()> {
        self.0.prune_spans(first_required_term.0)
    }
}
