//! The work that needs a disk or much CPU time.

mod chain_checks;
mod history_check;
mod history_gaps;
mod response_check;
mod serve;

use std::sync::Arc;

use tilbury_ledger::ChunkSpec;
use tilbury_storage::{StorageError, StoredBlock, TermRecord};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{ChainParameters, FinalityProof, Hash, Header, Height, NetworkKey, Outbound, Term};

pub(crate) use self::chain_checks::InvalidResponse;
use self::chain_checks::{CheckError, Checker};
pub(crate) use self::history_gaps::HistoryRange;
use crate::protocol::{Request, SyncMessage};
use crate::query::{Query, Response, VerifiedChunk};
use crate::store::{StoreResult, SyncStore, VerifiedSnapshot};
use crate::verifier::ProofVerifier;

/// Identifies an outstanding [`SyncJob`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncJobId(pub u64);

/// A piece of work for [`SyncJob::run`].
#[derive(Debug)]
pub struct SyncJob(pub(crate) Task);

/// What a [`SyncJob`] produced.
#[derive(Debug)]
pub struct SyncJobResult(pub(crate) Outcome);

#[derive(Debug)]
pub(crate) enum Task {
    Serve { peer: NetworkKey, id: u64, request: Request },
    Check { query: Query, fragments: Vec<Vec<u8>> },
    CheckStoredChunk(ChunkSpec),
    Write(Write),
}

/// See the methods of [`SyncStore`] with the same names.
#[derive(Debug)]
pub(crate) enum Write {
    /// It only reads, but must see the earlier writes.
    FindMissingPage(HistoryRange),
    /// It only reads too.
    FindMissingBlocks {
        block_count: u64,
    },
    PrependBlocks {
        blocks: Vec<StoredBlock>,
        proof: Arc<FinalityProof>,
    },
    InsertHeaders {
        frontier: MerkleFrontier,
        headers: Vec<Header>,
    },
    InsertTerms {
        first_term: Term,
        records: Vec<TermRecord>,
    },
    ListDownloads,
    OpenDownload(Box<Header>),
    FinishDownload,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Served(Vec<Outbound>),
    Checked(Result<Response, Box<InvalidResponse>>),
    /// A damaged chunk has no result.
    StoredChunk(ChunkSpec, Option<VerifiedChunk>),
    Written(Written),
}

#[derive(Debug)]
pub(crate) enum Written {
    /// What remains of the range, and the query for its next page.
    MissingPage(HistoryRange, Option<Box<Query>>),
    /// The query for the highest blocks that an archive lacks.
    MissingBlocks(Option<Box<Query>>),
    UnreadableHistory,
    Downloads(Vec<Height>),
    /// The IDs of its stored chunks.
    OpenedDownload(Vec<Hash>),
    Snapshot(Option<VerifiedSnapshot>),
    Nothing,
}

impl SyncJob {
    /// Does the work. It blocks on `store`.
    ///
    /// # Errors
    /// Returns the failure of `store`, after which the node must stop. A failed read for a peer is only logged.
    pub fn run(
        self,
        parameters: &ChainParameters,
        store: &dyn SyncStore,
        verifier: &dyn ProofVerifier,
    ) -> StoreResult<SyncJobResult> {
        Ok(SyncJobResult(match self.0 {
            Task::Serve { peer, id, request } => {
                let response = serve::read_response(store, request).unwrap_or_else(|error| {
                    tracing::error!(%error, ?request, "cannot read the data that a peer requested");
                    None
                });
                let messages = SyncMessage::split_response(id, response.as_deref());
                Outcome::Served(messages.iter().map(|message| message.to_outbound(peer)).collect())
            }
            Task::Check { query, fragments } => {
                let (checker, bytes) = (Checker { parameters, store, verifier }, fragments.concat());
                drop(fragments);
                Outcome::Checked(match response_check::check_response(&checker, &query, bytes) {
                    Ok(response) => Ok(response),
                    Err(CheckError::Invalid(reason)) => Err(reason),
                    Err(CheckError::Storage(error)) => return Err(error),
                })
            }
            Task::CheckStoredChunk(spec) => {
                let bytes = match store.read_downloaded_chunk(&spec.get_id()) {
                    Err(StorageError::Corrupt { .. }) => None,
                    result => result?,
                };
                let chunk = bytes.and_then(|bytes| response_check::verify_chunk(store, &spec, &bytes).ok());
                Outcome::StoredChunk(spec, chunk)
            }
            Task::Write(write) => Outcome::Written(run_write(parameters, store, write)?),
        }))
    }
}

fn report_unreadable_history(error: &StorageError) -> Written {
    tracing::error!(%error, "cannot read the history; delete the file, and peers will supply it again");
    Written::UnreadableHistory
}

fn run_write(parameters: &ChainParameters, store: &dyn SyncStore, write: Write) -> StoreResult<Written> {
    Ok(match write {
        Write::FindMissingPage(mut range) => match history_gaps::find_missing_page(parameters, store, &mut range) {
            Ok(query) => Written::MissingPage(range, query.map(Box::new)),
            Err(error) => report_unreadable_history(&error),
        },
        Write::FindMissingBlocks { block_count } => {
            match history_gaps::find_missing_blocks(parameters, store, block_count) {
                Ok(written) => written,
                Err(error) => report_unreadable_history(&error),
            }
        }
        Write::PrependBlocks { blocks, proof } => store.prepend_blocks(&blocks, &proof).map(|()| Written::Nothing)?,
        Write::InsertHeaders { frontier, headers } => {
            store.insert_headers(&frontier, &headers).map(|()| Written::Nothing)?
        }
        Write::InsertTerms { first_term, records } => {
            store.insert_terms(first_term, &records).map(|()| Written::Nothing)?
        }
        Write::ListDownloads => Written::Downloads(store.list_downloads()?),
        Write::OpenDownload(trusted) => Written::OpenedDownload(store.open_download(&trusted)?),
        Write::FinishDownload => Written::Snapshot(store.finish_download()?),
    })
}
