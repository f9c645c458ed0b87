//! The work that needs a disk or much CPU time.

mod chain_checks;
mod history_check;
mod history_gaps;
mod response_check;
mod serve;

use std::sync::Arc;

use tilbury_ledger::SnapshotError;
use tilbury_storage::{StorageError, StoredBlock, TermRecord};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::{ChainParameters, FinalityProof, Header, NetworkKey, Outbound, Term};

pub(crate) use self::chain_checks::InvalidResponse;
use self::chain_checks::{CheckError, Checker};
pub(crate) use self::history_gaps::HistoryRange;
use crate::protocol::{Request, SyncMessage};
use crate::query::{Query, Response};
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
    BeginSnapshot(Box<Header>),
    AppendSnapshot(Vec<u8>),
    FinishSnapshot,
    DiscardSnapshot,
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Served(Vec<Outbound>),
    Checked(Result<Response, Box<InvalidResponse>>),
    Written(Written),
}

#[derive(Debug)]
pub(crate) enum Written {
    /// What remains of the range, and the query for its next page.
    MissingPage(HistoryRange, Option<Box<Query>>),
    /// The query for the highest blocks that an archive lacks.
    MissingBlocks(Option<Box<Query>>),
    UnreadableHistory,
    Chunk,
    Snapshot(VerifiedSnapshot),
    InvalidSnapshot(SnapshotError),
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
                let checker = Checker { parameters, store, verifier };
                Outcome::Checked(match response_check::check_response(&checker, &query, fragments.concat()) {
                    Ok(response) => Ok(response),
                    Err(CheckError::Invalid(reason)) => Err(reason),
                    Err(CheckError::Storage(error)) => return Err(error),
                })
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
        Write::BeginSnapshot(trusted) => store.begin_snapshot(&trusted).map(|()| Written::Nothing)?,
        Write::AppendSnapshot(bytes) => {
            store.append_snapshot(bytes)?.map_or_else(Written::InvalidSnapshot, |()| Written::Chunk)
        }
        Write::FinishSnapshot => store.finish_snapshot()?.map_or_else(Written::InvalidSnapshot, Written::Snapshot),
        Write::DiscardSnapshot => {
            store.discard_snapshot();
            Written::Nothing
        }
    })
}
