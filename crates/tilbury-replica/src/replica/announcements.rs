//! The routes of announcements, between the announcer, the peers and the execution in parts.

use tilbury_consensus::{Announcement, AnnouncementPart, Input, Message};
use tilbury_ledger::ExecutedBlock;
use tilbury_mempool::MempoolInput;
use tilbury_types::Time;

use super::Replica;
use crate::BlockContent;
use crate::router::Step;

/// The least time for which an announcement stays queued after the start of its round.
const MIN_ANNOUNCEMENT_LIFETIME_US: u64 = 25_000;

impl Replica {
    pub(super) fn announce_due_part(&mut self, time: Time) {
        let job = self.router.announcer.poll_part(time.monotonic_us, &self.mempool, &self.router.ledger_time);
        job.into_iter().for_each(|job| self.router.run_ledger_job(job));
    }

    /// Sends what the ledger's `content` adds to this node's announcement.
    pub(super) fn send_part(&mut self, time: Time, content: &BlockContent, is_last: bool) {
        let Some((part, start_us)) = self.router.announcer.build_part(content, is_last) else { return };
        let new_batches = &content.batches[usize::from(part.first_index)..];
        if is_last {
            // The job that builds the block executes them.
            self.lookahead.write_block_batches(new_batches.to_vec(), &mut self.router);
        } else {
            self.lookahead.receive_part(&part, new_batches, usize::MAX, &mut self.router);
        }
        // Once the block is built, a queued announcement would only delay the proposal.
        let build_us = self.router.ledger_time.get_last_exposed_us().max(MIN_ANNOUNCEMENT_LIFETIME_US);
        let expiry_us = start_us.max(time.monotonic_us) + build_us;
        let (current_keys, outdated_keys) = self.peers.partition_keys_by_version();
        self.router.send_consensus_until(current_keys, &Message::AnnouncementPart(Box::new(part)), expiry_us);
        if is_last && !outdated_keys.is_empty() {
            let whole = Announcement::new(&content.template, &content.batches, &content.operations);
            self.router.send_consensus_until(outdated_keys, &Message::Announcement(Box::new(whole)), expiry_us);
        }
    }

    /// Handles a part of the announcement that the engine follows.
    pub(super) fn receive_part(&mut self, part: &AnnouncementPart) {
        let max_weight = self.mempool.get_max_announced_weight();
        self.lookahead.receive_part(part, self.mempool.iterate_batches(), max_weight, &mut self.router);
        if part.is_last {
            self.router.push_step(Step::Mempool(MempoolInput::BlockAnnounced));
        }
    }

    /// Adds the time of its parts to that of the `executed` block. Returns the time for which it kept the ledger busy.
    pub(super) fn record_execution_time(&mut self, executed: &ExecutedBlock) -> u64 {
        let hash = executed.id.hash;
        let part_time = self.lookahead.take_part_time(&hash);
        if part_time.before_request_us > 0 {
            let duration_us = part_time.before_request_us;
            self.router.push_step(Step::Consensus(Input::ExecutedAhead { hash, duration_us }));
        }
        self.router.ledger_time.take_busy_us(executed.receipts.len(), part_time)
    }
}
