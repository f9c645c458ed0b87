//! Schedules peers' requests fairly over a bounded number of jobs.

use std::collections::{BTreeSet, VecDeque};

use tilbury_types::NetworkKey;

use crate::jobs::{SyncJob, SyncJobId, Task};
use crate::protocol::{MAX_OPEN_CHUNK_COUNT, Request};

/// Maximum number of requests that read the disk at once.
const MAX_JOB_COUNT: usize = 2;
/// Maximum number of waiting requests of one peer, which may have repeated each of its open ones.
const MAX_QUEUE_LENGTH: usize = 2 * MAX_OPEN_CHUNK_COUNT;

#[derive(Debug, Default)]
pub(crate) struct Server {
    /// The peers that wait, in the order of their turns, each with a non-empty queue.
    queues: VecDeque<(NetworkKey, VecDeque<(u64, Request)>)>,
    job_ids: BTreeSet<SyncJobId>,
}

impl Server {
    /// Drops the request if the queue of `peer` is full.
    pub(crate) fn add_request(&mut self, peer: NetworkKey, id: u64, request: Request) {
        match self.queues.iter_mut().find(|entry| entry.0 == peer) {
            Some((_, queue)) if queue.len() >= MAX_QUEUE_LENGTH => {}
            Some((_, queue)) => queue.push_back((id, request)),
            None => self.queues.push_back((peer, [(id, request)].into())),
        }
    }

    pub(crate) fn remove_peer(&mut self, peer: NetworkKey) {
        self.queues.retain(|entry| entry.0 != peer);
    }

    /// Starts the job of the next peer in turn through `start_job`, for as long as jobs are free.
    pub(crate) fn start_jobs(&mut self, mut start_job: impl FnMut(SyncJob) -> SyncJobId) {
        while self.job_ids.len() < MAX_JOB_COUNT
            && let Some((peer, mut queue)) = self.queues.pop_front()
        {
            let (id, request) = queue.pop_front().expect("a waiting peer has a request");
            self.job_ids.insert(start_job(SyncJob(Task::Serve { peer, id, request })));
            self.queues.extend((!queue.is_empty()).then_some((peer, queue)));
        }
    }

    pub(crate) fn complete_job(&mut self, id: SyncJobId) {
        self.job_ids.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_peer_fills_only_its_own_queue() {
        let (mut server, mut served_peers) = (Server::default(), Vec::new());
        for peer in [[1; 100].as_slice(), &[2, 2]].concat() {
            server.add_request(NetworkKey([peer; 32]), 0, Request::Inventory);
        }
        for completed_count in 0..100 {
            server.start_jobs(|job| {
                let Task::Serve { peer, .. } = job.0 else { panic!("another kind of job") };
                served_peers.push(peer.0[0]);
                SyncJobId(served_peers.len() as u64)
            });
            assert!(served_peers.len() <= completed_count + MAX_JOB_COUNT);
            server.complete_job(SyncJobId(completed_count as u64 + 1));
        }
        assert_eq!((&served_peers[..5], served_peers.len()), ([1, 2, 1, 2, 1].as_slice(), MAX_QUEUE_LENGTH + 2));
    }
}
