//! The checks that tie downloaded headers to the stored chain, to a proof and to the trusted block.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tilbury_ledger::SnapshotError;
use tilbury_light::VerifyError;
use tilbury_storage::StorageError;
use tilbury_types::merkle::{compute_root_from_path, hash_history_leaf};
use tilbury_types::{
    BatchError, BlockId, BlockStructureError, ChainParameters, DecodeError, Header, Height, Term, ValidatorSet,
};

use crate::protocol::Link;
use crate::store::SyncStore;
use crate::verifier::{ProofVerifier, TrustedTerm};

/// Why a response is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum InvalidResponse {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Proof(#[from] VerifyError),
    #[error(transparent)]
    Block(#[from] BlockStructureError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    Chunk(#[from] SnapshotError),
    #[error("the response has {count} {item_name}, which is not the requested number")]
    WrongCount { item_name: &'static str, count: u64 },
    #[error("the {0} is not the requested one")]
    WrongItem(&'static str),
    #[error("the header at height {0} does not continue this node's chain")]
    ForeignHeader(Height),
    #[error("the headers do not lead to block {} at height {}", .0.hash, .0.height)]
    Unconnected(BlockId),
    #[error("the response depends on term {0}, which this node lacks")]
    UnknownTerm(Term),
}

#[derive(Debug)]
pub(super) enum CheckError {
    Invalid(Box<InvalidResponse>),
    Storage(StorageError),
}

impl<T: Into<InvalidResponse>> From<T> for CheckError {
    fn from(reason: T) -> Self {
        Self::Invalid(Box::new(reason.into()))
    }
}

pub(super) type CheckResult<T> = Result<T, CheckError>;

pub(super) struct Checker<'a> {
    pub(super) parameters: &'a ChainParameters,
    pub(super) store: &'a dyn SyncStore,
    pub(super) verifier: &'a dyn ProofVerifier,
}

impl Checker<'_> {
    pub(super) fn read_header(&self, height: Height) -> CheckResult<Option<Header>> {
        self.store.read_header(height).map_err(CheckError::Storage)
    }

    pub(super) fn read_trusted_term(&self, term: Term) -> CheckResult<TrustedTerm> {
        let record = self.store.read_term(term).map_err(CheckError::Storage)?;
        let parts = record.and_then(|record| record.root.zip(ValidatorSet::new(record.election.seats).ok()));
        let (root, set) = parts.ok_or(InvalidResponse::UnknownTerm(term))?;
        Ok(TrustedTerm { header: root, set: Arc::new(set) })
    }

    /// Checks that `headers` are the descendants of `parent` in order, and agree with those that are stored already.
    pub(super) fn check_continuation(&self, parent: &Header, headers: &[Header]) -> CheckResult<()> {
        check_parents(parent, headers)?;
        for header in headers {
            if self.read_header(header.height)?.is_some_and(|stored| stored != *header) {
                return Err(InvalidResponse::ForeignHeader(header.height).into());
            }
        }
        Ok(())
    }
}

/// Checks that `headers` are the descendants of `parent` in order.
pub(super) fn check_parents(parent: &Header, headers: &[Header]) -> CheckResult<()> {
    let mut previous = parent.compute_id();
    for header in headers {
        if (header.parent_hash, header.height) != (previous.hash, previous.height.next()) {
            return Err(InvalidResponse::ForeignHeader(previous.height.next()).into());
        }
        previous = header.compute_id();
    }
    Ok(())
}

pub(super) fn decode_response<T: BorshDeserialize>(bytes: &[u8]) -> CheckResult<T> {
    Ok(tilbury_types::decode(bytes)?)
}

pub(super) fn check_count(item_name: &'static str, count: usize, is_valid: bool) -> CheckResult<()> {
    if is_valid { Ok(()) } else { Err(InvalidResponse::WrongCount { item_name, count: count as u64 }.into()) }
}

/// Checks that the consecutive `headers` are on the chain of `block`: they contain it, or `link` leads from the last of
/// them to it. Headers that start above `block` pass, because their parent was checked.
pub(super) fn check_connection(headers: &[Header], block: BlockId, link: Option<&Link>) -> CheckResult<()> {
    let (Some(first), Some(last)) = (headers.first(), headers.last()) else { return Ok(()) };
    let Some(index) = block.height.0.checked_sub(first.height.0) else { return Ok(()) };
    let is_connected = match headers.get(index as usize) {
        Some(header) => header.compute_id() == block,
        None => link.is_some_and(|Link { descendant, path }| {
            let leaf = hash_history_leaf(&last.compute_hash());
            descendant.compute_id() == block
                && compute_root_from_path(leaf, last.height.0, block.height.0, path) == Ok(descendant.history_root)
        }),
    };
    if is_connected { Ok(()) } else { Err(InvalidResponse::Unconnected(block).into()) }
}
