//! The fetcher against scripted peers. Peer `i` has a round trip of `10 i` ms.

use std::collections::BTreeSet;

use tilbury_fetch::{FetchEffect, FetchInput, FetchMode, Fetcher, Item, PeerInfo};
use tilbury_types::{Hash, NetworkKey, PeerVersion, Stake, Time};

const BLOCK_HASH: Hash = Hash([0xb0; 32]);

struct Harness {
    fetcher: Fetcher,
    now_us: u64,
}

impl Harness {
    fn new(peer_count: u8) -> Self {
        let build_peer = |index: u8| PeerInfo {
            key: NetworkKey([index; 32]),
            stake: Stake(1),
            round_trip_us: Some(u64::from(index) * 10_000),
            version: PeerVersion::LATEST,
        };
        let mut harness = Self { fetcher: Fetcher::new(7), now_us: 0 };
        harness.submit_input(FetchInput::Peers((0..peer_count).map(build_peer).collect()));
        harness
    }

    fn collect_effects(&mut self, input: FetchInput) -> Vec<FetchEffect> {
        self.fetcher.handle(Time { monotonic_us: self.now_us, slot_clock_ms: 0 }, input)
    }

    /// Returns the indices of the peers that `input` makes the fetcher ask.
    fn submit_input(&mut self, input: FetchInput) -> Vec<u8> {
        let get_index = |(FetchEffect::RequestBlock(peer, _) | FetchEffect::RequestBatches(peer, _))| peer.0[0];
        self.collect_effects(input).into_iter().map(get_index).collect()
    }

    fn run_timer(&mut self) -> Vec<u8> {
        let deadline_us = self.fetcher.get_next_deadline_us().unwrap();
        assert!(deadline_us > self.now_us);
        self.now_us = deadline_us;
        self.submit_input(FetchInput::Timer)
    }

    fn end_response(&mut self, peer_index: u8) -> Vec<u8> {
        self.submit_input(FetchInput::ResponseEnded(NetworkKey([peer_index; 32])))
    }
}

fn build_batch_input(hash: Hash, digest_bytes: &[u8], holder_index: u8) -> FetchInput {
    let digests = digest_bytes.iter().map(|byte| Hash([*byte; 32])).collect();
    FetchInput::BatchesNeeded { hash, digests, holders: vec![NetworkKey([holder_index; 32])], mode: FetchMode::Urgent }
}

fn build_block_input(holder_index: u8) -> FetchInput {
    FetchInput::BlockNeeded { hash: BLOCK_HASH, holders: vec![NetworkKey([holder_index; 32])] }
}

#[test]
fn retries_reach_every_silent_peer_for_every_peer_count() {
    for peer_count in 1..=60 {
        for input in [build_batch_input(BLOCK_HASH, &[1], 0), build_block_input(0)] {
            let mut harness = Harness::new(peer_count);
            let mut asked_indices = BTreeSet::from_iter(harness.submit_input(input));
            (0..3 * usize::from(peer_count)).for_each(|_| asked_indices.extend(harness.run_timer()));
            assert_eq!(asked_indices, (0..peer_count).collect(), "peer_count {peer_count}");
        }
    }
}

#[test]
fn first_attempt_asks_the_holder_and_the_nearest_peer_and_a_repetition_asks_nobody() {
    for input in [build_batch_input(BLOCK_HASH, &[1], 5), build_block_input(5)] {
        let mut harness = Harness::new(8);
        assert_eq!(harness.submit_input(input.clone()), [5, 0]);
        assert_eq!(harness.submit_input(input), []);
        assert_eq!(harness.fetcher.get_next_deadline_us(), Some(110_000));
    }
}

#[test]
fn block_has_at_most_three_open_batch_requests() {
    let mut harness = Harness::new(8);
    assert_eq!(harness.submit_input(build_batch_input(BLOCK_HASH, &[1], 5)), [5, 0]);
    assert_eq!(harness.run_timer(), [1]);
    assert_eq!(harness.run_timer(), []);
    assert_eq!(harness.end_response(0), [2]);
}

#[test]
fn peer_has_one_open_request_and_one_block_does_not_use_up_the_limit_of_another() {
    let mut harness = Harness::new(8);
    harness.submit_input(build_batch_input(BLOCK_HASH, &[1], 5));
    harness.run_timer();
    assert_eq!(harness.submit_input(build_batch_input(Hash::ZERO, &[2], 5)), [2, 3]);
}

#[test]
fn end_markers_start_the_next_attempt_for_the_remaining_digests() {
    let mut harness = Harness::new(2);
    harness.submit_input(build_batch_input(BLOCK_HASH, &[1, 2], 1));
    harness.now_us = 10_000;
    harness.submit_input(FetchInput::Received(Item::Batch(Hash([1; 32]))));
    let expected = [FetchEffect::RequestBatches(NetworkKey([0; 32]), vec![Hash([2; 32])])];
    assert_eq!(harness.collect_effects(FetchInput::ResponseEnded(NetworkKey([0; 32]))), expected);
}

#[test]
fn nearest_peers_are_asked_in_turn_while_a_distant_holder_answers_although_all_are_listed_as_holders() {
    let mut harness = Harness::new(40);
    let holders = (0..40).rev().map(|index| NetworkKey([index; 32])).collect();
    let input =
        FetchInput::BatchesNeeded { hash: BLOCK_HASH, digests: vec![Hash::ZERO], holders, mode: FetchMode::Urgent };
    assert_eq!(harness.submit_input(input), [39, 0]);
    assert_eq!((harness.end_response(0), harness.run_timer()), (vec![], vec![38, 1]));
    assert_eq!((harness.end_response(1), harness.run_timer()), (vec![], vec![2]));
    assert_eq!(harness.now_us, 30_000);
}

/// The node is in Sao Paulo. The proposer's region has lost its bandwidth, and its relays have reached only the most distant
/// region. Each region has nine seats.
#[test]
fn silent_region_does_not_keep_a_fetch_from_the_more_distant_ones() {
    const ROUND_TRIPS_US: [u64; 5] = [2_000, 115_000, 185_000, 300_000, 325_000];
    let (silent_region, holding_region) = (1, 3);
    let get_region = |peer_index: u8| usize::from(peer_index / 9);
    let build_peer = |index: u8| PeerInfo {
        key: NetworkKey([index; 32]),
        stake: Stake(1),
        round_trip_us: Some(ROUND_TRIPS_US[get_region(index)]),
        version: PeerVersion::LATEST,
    };
    let mut harness = Harness::new(0);
    harness.submit_input(FetchInput::Peers((1..45).map(build_peer).collect()));
    let mut asked_indices = harness.submit_input(build_batch_input(BLOCK_HASH, &[1], 9));
    // The time of each outstanding response, with its peer.
    let mut responses = BTreeSet::new();
    loop {
        let answering = asked_indices.iter().filter(|index| get_region(**index) != silent_region);
        responses.extend(answering.map(|index| (harness.now_us + ROUND_TRIPS_US[get_region(*index)], *index)));
        let deadline_us = harness.fetcher.get_next_deadline_us().unwrap();
        let Some((time_us, peer_index)) = responses.first().copied().filter(|it| it.0 <= deadline_us) else {
            asked_indices = harness.run_timer();
            continue;
        };
        responses.pop_first();
        harness.now_us = time_us;
        if get_region(peer_index) == holding_region {
            break;
        }
        asked_indices = harness.end_response(peer_index);
    }
    assert!(harness.now_us <= 500_000, "the batch arrives after {} us", harness.now_us);
}

#[test]
fn immediate_empty_responses_are_retried_with_backoff() {
    let mut harness = Harness::new(1);
    harness.submit_input(build_batch_input(BLOCK_HASH, &[1], 0));
    for attempt_count in 1..=25 {
        let start_us = harness.now_us;
        assert_eq!((harness.end_response(0), harness.run_timer()), (vec![], vec![0]));
        assert_eq!(harness.now_us - start_us, 10_000 * attempt_count.min(20));
    }
}

#[test]
fn slowly_arriving_batches_postpone_the_next_attempt_by_a_bounded_time() {
    let mut harness = Harness::new(8);
    harness.submit_input(build_batch_input(BLOCK_HASH, &Vec::from_iter(0..100), 1));
    let is_followed_by_attempt = |byte: &u8| {
        harness.now_us += 50_000;
        !harness.submit_input(FetchInput::Received(Item::Batch(Hash([*byte; 32])))).is_empty()
    };
    assert_eq!((0..100).find(is_followed_by_attempt), Some(16));
}

#[test]
fn arrival_or_cancellation_ends_a_fetch() {
    for (start_input, end_input) in [
        (build_block_input(0), FetchInput::Received(Item::Block(BLOCK_HASH))),
        (build_block_input(0), FetchInput::Cancelled(BLOCK_HASH)),
        (build_batch_input(BLOCK_HASH, &[1], 0), FetchInput::Received(Item::Batch(Hash([1; 32])))),
        (build_batch_input(BLOCK_HASH, &[1], 0), FetchInput::Cancelled(BLOCK_HASH)),
    ] {
        let mut harness = Harness::new(3);
        harness.submit_input(start_input);
        harness.submit_input(end_input);
        assert_eq!(harness.fetcher.get_next_deadline_us(), None);
    }
}

#[test]
fn fetch_without_peers_starts_when_one_connects() {
    let mut harness = Harness::new(0);
    assert_eq!(harness.submit_input(build_block_input(0)), []);
    assert_eq!(harness.fetcher.get_next_deadline_us(), None);
    let peer =
        PeerInfo { key: NetworkKey([9; 32]), stake: Stake(0), round_trip_us: None, version: PeerVersion::LATEST };
    assert_eq!(harness.submit_input(FetchInput::Peers([peer].into())), [9]);
}

#[test]
fn bulk_is_requested_only_when_it_stops_arriving() {
    let (mut harness, digests) = (Harness::new(2), vec![Hash([1; 32]), Hash([2; 32])]);
    assert_eq!(
        harness.submit_input(FetchInput::BatchesNeeded {
            hash: BLOCK_HASH,
            digests,
            holders: vec![],
            mode: FetchMode::Bulk
        }),
        []
    );
    harness.now_us = 90_000;
    harness.submit_input(FetchInput::Received(Item::Batch(Hash([1; 32]))));
    assert_eq!((harness.run_timer(), harness.now_us), (vec![0, 1], 150_000));
}

/// Four responses of 3.4 MB that share 60 Mbit/s take 1.8 s.
#[test]
fn peer_is_not_asked_again_while_its_response_arrives_and_does_not_block_other_peers() {
    let mut harness = Harness::new(4);
    let mut asked_peers = harness.submit_input(build_batch_input(BLOCK_HASH, &[1], 1));
    for _ in 0..40 {
        harness.now_us += 50_000;
        for peer_index in BTreeSet::from_iter(asked_peers.clone()) {
            asked_peers.extend(harness.submit_input(FetchInput::ResponseContinued(NetworkKey([peer_index; 32]))));
        }
    }
    assert_eq!(asked_peers, [1, 0, 2, 3]);
    assert_eq!((harness.run_timer(), harness.now_us), (vec![1, 0], 2_800_000));
}

#[test]
fn congested_fetches_ask_one_peer_at_a_time_for_each_batch() {
    let (mut harness, digests) = (Harness::new(6), Vec::from_iter((1..=4).map(|byte| Hash([byte; 32]))));
    for hash in [BLOCK_HASH, Hash([0xee; 32])] {
        let (digests, mode) = (digests.clone(), FetchMode::Congested);
        harness.submit_input(FetchInput::BatchesNeeded { hash, digests, holders: vec![], mode });
    }
    let count_requested_batches = |now_us| -> usize {
        harness.now_us = now_us;
        let count_batches =
            |effect| if let FetchEffect::RequestBatches(_, digests) = effect { digests.len() } else { 0 };
        harness.collect_effects(FetchInput::Timer).into_iter().map(count_batches).sum()
    };
    assert_eq!([100_000, 1_500_000, 1_700_000].map(count_requested_batches), [4, 0, 4]);
}
