//! The task that serves a multiplexed subscription.
//!
//! It matches each new block against its [`StreamTable`], which lets only the next receipt of a stream pass. So no order
//! of events can skip or repeat one, and the rest of this module ensures that each is offered:
//!
//! - A new account is *checked*: its record shows the streams that are behind, and the recent blocks cover the remainder.
//! - A stream that is behind is *replayed* from the backend, up to the recent blocks.
//! - If a block has left the memory before its turn, all accounts are checked again.
//!
//! Checks and replays are concurrent reads, so no backlog delays another stream's new payment.

mod matching;
mod replay;

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tilbury_api::{
    AccountsProof, ErrorCode, MAX_PROVEN_ACCOUNT_COUNT, MIN_AUDIT_INTERVAL_MS, MultiplexedReply, MultiplexedRequest,
    ReceiptStream, StreamTable,
};
use tilbury_types::state::StatePath;
use tilbury_types::{Address, FinalityProof, Height, decode, encode};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Duration, Instant, sleep_until};

use self::replay::Replays;
use super::session::{Result, Session};
use crate::failure::Failure;
use crate::limits::check_item_count;
use crate::websocket::Frames;

/// The records of some accounts at a finalized header that the tips have reached.
struct AccountRecords {
    addresses: Vec<Address>,
    proof: Arc<FinalityProof>,
    paths: Vec<StatePath>,
}

/// It holds at most one read.
type RecordReads = FuturesUnordered<BoxFuture<'static, Result<AccountRecords>>>;

struct MultiplexedSubscription {
    session: Session,
    table: StreamTable,
    /// Counts the entries of `table` against the shared limit.
    table_permit: Option<OwnedSemaphorePermit>,
    /// The height up to which blocks were matched against the whole table.
    matched_height: Height,
    /// The highest block that could not be matched, until the finalized state includes it.
    missed_height: Option<Height>,
    unchecked_addresses: HashSet<Address>,
    check_reads: RecordReads,
    replays: Replays,
    /// The stages of an audit: requested, being read, and waiting for the streams to reach these counters.
    audit_request: Option<Vec<Address>>,
    audit_reads: RecordReads,
    audit_answer: Option<(AccountRecords, Vec<(ReceiptStream, u64)>)>,
    next_audit_time: Instant,
}

/// Serves a multiplexed subscription until either side ends `session`.
pub(crate) async fn run_multiplexed_subscription(session: Session) {
    let mut subscription = MultiplexedSubscription {
        matched_height: session.service.tips.get_finalized_height(),
        session,
        table: StreamTable::default(),
        table_permit: None,
        missed_height: None,
        unchecked_addresses: HashSet::new(),
        check_reads: RecordReads::new(),
        replays: Replays::default(),
        audit_request: None,
        audit_reads: RecordReads::new(),
        audit_answer: None,
        next_audit_time: Instant::now(),
    };
    let Err(ending) = subscription.serve_client().await;
    subscription.session.end_subscription(ending).await;
}

impl MultiplexedSubscription {
    async fn serve_client(&mut self) -> Result<Infallible> {
        let mut tips = self.session.service.tips.watch_tip(self.session.mode);
        tips.mark_changed();
        self.session.send_heartbeat().await?;
        loop {
            self.session.send_due_sets().await?;
            tokio::select! {
                biased;
                Ok(()) = tips.changed() => self.match_new_blocks().await?,
                () = sleep_until(self.session.get_heartbeat_time()) => self.session.send_heartbeat().await?,
                request = self.session.receive_message() => request?.map_or(Ok(()), |it| self.handle_request(it))?,
                Some(records) = self.audit_reads.next() => {
                    let records = records?;
                    self.session.client.check_paths(&records.addresses, &records.paths)?;
                    let counters = self.check_accounts(&records).await?;
                    counters.iter().for_each(|(stream, _)| self.replays.prioritize_stream(*stream));
                    self.audit_answer = Some((records, counters));
                }
                Some(records) = self.check_reads.next() => drop(self.check_accounts(&records?).await?),
                Some(read) = self.replays.reads.join_next() => self.send_page(read.map_err(Failure::new_internal)?).await?,
            }
            self.answer_audit().await?;
            self.start_reads();
        }
    }

    fn handle_request(&mut self, request: MultiplexedRequest) -> Result<()> {
        match request {
            MultiplexedRequest::Add(starts) => {
                self.session.client.check_accounts(starts.iter().map(|start| start.get_address()))?;
                self.unchecked_addresses.extend(starts.iter().map(|start| start.get_address()));
                starts.into_iter().for_each(|start| self.table.add_streams(start));
            }
            MultiplexedRequest::Remove(selectors) => {
                let streams = selectors.into_iter().flat_map(|selector| self.table.remove_streams(selector));
                streams.for_each(|stream| self.replays.remove_stream(&stream));
            }
            MultiplexedRequest::Audit(addresses) => {
                check_item_count("accounts", addresses.len(), MAX_PROVEN_ACCOUNT_COUNT)?;
                self.session.client.check_accounts(addresses.iter().copied())?;
                self.session.service.backend.check_caught_up()?;
                let is_pending = !self.audit_reads.is_empty() || self.audit_answer.is_some();
                if self.audit_request.replace(addresses).is_some() || is_pending {
                    return Err(Failure::new(ErrorCode::MalformedRequest, "another audit is pending").into());
                }
            }
        }
        // A removed stream can remain in the queues of checks and replays.
        let queued_count = self.unchecked_addresses.len() + self.replays.get_queued_count();
        let entry_count = self.table.get_entry_count().max(queued_count);
        Ok(self.session.service.limits.stream_entries.resize_reservation(&mut self.table_permit, entry_count)?)
    }

    fn start_reads(&mut self) {
        let finalized_height = self.session.service.tips.get_finalized_height();
        if finalized_height == Height(0) {
            return;
        }
        if self.missed_height.take_if(|height| *height < finalized_height).is_some() {
            self.unchecked_addresses.extend(self.table.list_addresses());
        }
        if let Some(addresses) = self.audit_request.take() {
            let read = self.read_records(addresses);
            self.audit_reads.push(sleep_until(self.next_audit_time).then(|()| read).boxed());
        }
        if self.check_reads.is_empty() && !self.unchecked_addresses.is_empty() {
            let addresses = self.unchecked_addresses.extract_if(|_| true).take(MAX_PROVEN_ACCOUNT_COUNT).collect();
            self.check_reads.push(self.read_records(addresses));
        }
        self.start_replays();
    }

    fn read_records(&self, addresses: Vec<Address>) -> BoxFuture<'static, Result<AccountRecords>> {
        let service = self.session.service.clone();
        Box::pin(async move {
            let (proof, paths) = service.prove_accounts(addresses.clone()).await?;
            Ok(AccountRecords { addresses, proof, paths })
        })
    }

    /// Starts the replay of each stream that is behind `records`, and returns those with their counters.
    async fn check_accounts(&mut self, records: &AccountRecords) -> Result<Vec<(ReceiptStream, u64)>> {
        self.match_accounts(&records.addresses, records.proof.get_proven_header().height).await?;
        let mut counters = Vec::new();
        for (address, path) in records.addresses.iter().zip(&records.paths) {
            counters.extend(self.table.list_incomplete_streams(*address, path.get_record(address)));
        }
        counters.iter().for_each(|(stream, _)| self.request_replay(*stream));
        Ok(counters)
    }

    /// Sends the answer to the pending audit, once every receipt that it counts has been sent or reported as pruned.
    async fn answer_audit(&mut self) -> Result<()> {
        let Some((_, counters)) = &mut self.audit_answer else { return Ok(()) };
        let is_settled = |(stream, counter): &mut (ReceiptStream, u64)| {
            self.table.get_next_sequence(stream).is_none_or(|sequence| sequence > *counter)
                || self.replays.is_pruned(stream)
        };
        while counters.pop_if(is_settled).is_some() {}
        let Some((records, _)) = self.audit_answer.take_if(|(_, counters)| counters.is_empty()) else { return Ok(()) };
        let header = decode(&self.session.encode_header_proof(records.proof.get_proven_header()).await?)?;
        self.next_audit_time = Instant::now() + Duration::from_millis(MIN_AUDIT_INTERVAL_MS);
        self.send_reply(&MultiplexedReply::Accounts(AccountsProof { header, paths: records.paths }.into())).await
    }

    async fn send_reply(&mut self, reply: &MultiplexedReply) -> Result<()> {
        self.session.send_frames(Frames::from_parts(&[&encode(reply)])).await
    }
}
