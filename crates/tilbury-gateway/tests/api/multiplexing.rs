//! The SDK's multiplexed subscription with a real server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::SinkExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_api::*;
use tilbury_client::{GatewayError, GatewayPool, MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription};
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_light::VerifyError;
use tilbury_types::*;
use tokio_tungstenite::tungstenite::Message;

use super::expose_chain;
use crate::lying_proxy::{LyingProxy, edit_payments, forge_fee, omit_first_receipt};
use crate::scripted_chain::{ScriptedChain, TIMEOUT, get_address, get_lane_stream};
use crate::subscriber::{open_socket, receive_bytes};

/// A subscription, and all that it has yielded.
struct Acquirer {
    subscription: MultiplexedSubscription,
    sequences: BTreeMap<ReceiptStream, Vec<u64>>,
    other_events: Vec<MultiplexedEvent>,
    audit_count: usize,
}

fn build_config(response_timeout: Duration) -> MultiplexedConfig {
    let (max_staleness, audit_interval, silence_timeout) = (Duration::MAX, Duration::ZERO, Duration::from_secs(20));
    MultiplexedConfig { max_staleness, audit_interval, silence_timeout, response_timeout, ..Default::default() }
}

impl Acquirer {
    fn new(chain: &ScriptedChain, addresses: &[&str], finality: FinalityMode) -> Self {
        Self::with_config(chain, addresses, MultiplexedConfig { finality, ..build_config(TIMEOUT) })
    }

    fn with_config(chain: &ScriptedChain, addresses: &[&str], config: MultiplexedConfig) -> Self {
        let pool = GatewayPool::without_proxy(addresses.iter().map(|address| format!("http://{address}"))).unwrap();
        let subscription = MultiplexedSubscription::new(pool, chain.create_light_client(), config);
        Self { subscription, sequences: BTreeMap::new(), other_events: Vec::new(), audit_count: 0 }
    }

    async fn receive_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        while !condition(self) {
            let event = tokio::time::timeout_at(deadline, self.subscription.receive_event()).await;
            match event.unwrap_or_else(|_| panic!("{:?} {:?}", self.sequences, self.other_events)).unwrap() {
                MultiplexedEvent::Receipts(receipts) => {
                    for (stream, sequence, receipt) in receipts.iterate_receipts() {
                        assert_eq!(stream.get_sequence(receipt), Some(sequence));
                        self.sequences.entry(stream).or_default().push(sequence);
                    }
                }
                MultiplexedEvent::Audited(_) => self.audit_count += 1,
                event => self.other_events.push(event),
            }
        }
    }

    /// Receives events until a round of audits has covered every stream.
    async fn wait_for_audit(&mut self) {
        let audit_count = self.audit_count + 2;
        self.receive_until(|acquirer| acquirer.audit_count >= audit_count).await;
    }

    async fn receive_through(&mut self, stream: ReceiptStream, sequence: u64) {
        self.receive_until(|it| it.subscription.get_streams().get_next_sequence(&stream) > Some(sequence)).await;
    }
}

fn sign_lane_transfer(chain: &mut ScriptedChain, sender: usize, recipient: Address, lane: u16) -> Transaction {
    let transfer =
        Transfer { recipient, lane: Lane(lane), asset: PAYMENT_ASSET, amount: Amount(1), reference: Reference::None };
    chain.sign_action(derive_account_key(sender), Action::Transfer(transfer))
}

/// Adds and removes accounts at random while blocks arrive, and compares the yielded receipts with the executed ones.
async fn check_random_changes(chain: &mut ScriptedChain, seed: u64) {
    chain.waits_for_edge = false;
    let mode = if seed.is_multiple_of(2) { FinalityMode::DirectChild } else { FinalityMode::Commit };
    let (mut random, mut acquirer) = (StdRng::seed_from_u64(seed), Acquirer::new(chain, &[&chain.address], mode));
    let list_streams = |address| [None, Some(Lane(0)), Some(Lane(1))].map(|lane| ReceiptStream::new(address, lane));
    let (mut counters, mut first_sequences) = (BTreeMap::<_, u64>::new(), BTreeMap::new());
    for _ in 0..40 {
        let mut transactions = Vec::new();
        for _ in 0..random.random_range(0..100) {
            let (sender, recipient, lane) =
                (random.random_range(0..2), get_address(random.random_range(0..4)), random.random_range(0..2));
            transactions.push(sign_lane_transfer(chain, sender, recipient, lane));
            for stream in
                [ReceiptStream::new(get_address(sender), None), ReceiptStream::new(recipient, Some(Lane(lane)))]
            {
                *counters.entry(stream).or_default() += 1;
            }
        }
        chain.execute_block(&transactions).await;
        chain.commit_head().await;
        if random.random_bool(0.7) {
            chain.finalize_blocks(chain.unfinalized_blocks.len()).await;
        }
        let address = get_address(random.random_range(0..4));
        acquirer.subscription.remove_streams([StreamSelector::Account(address)]);
        for stream in list_streams(address) {
            let is_named = stream.get_lane() != Some(Lane(1));
            let from_sequence =
                if is_named { random.random_range(0..=*counters.entry(stream).or_default()) + 1 } else { 1 };
            let (yielded, first) = (acquirer.sequences.remove(&stream), first_sequences.insert(stream, from_sequence));
            assert!(
                yielded
                    .into_iter()
                    .flatten()
                    .zip(first.unwrap_or(0)..)
                    .all(|(sequence, expected)| sequence == expected)
            );
            acquirer.subscription.add_streams(is_named.then_some(StreamStart::Stream { stream, from_sequence }));
        }
        acquirer.subscription.add_streams([StreamStart::AllLanes(address)]);
        let duration = Duration::from_millis(random.random_range(0..20));
        tokio::time::timeout(duration, acquirer.receive_until(|_| false)).await.unwrap_err();
    }
    chain.execute_block(&[]).await;
    chain.finalize_blocks(chain.unfinalized_blocks.len()).await;
    for (stream, first_sequence) in first_sequences {
        acquirer.receive_through(stream, counters[&stream]).await;
        let yielded = acquirer.sequences.remove(&stream).unwrap_or_default();
        assert_eq!(yielded, Vec::from_iter(first_sequence..=counters[&stream]), "seed {seed}");
    }
    acquirer.wait_for_audit().await;
    // These blocks have no slots between them, so an edge on a busy machine can trail its gateway by seconds.
    if chain.edge.is_some() {
        acquirer.other_events.retain(|event| {
        !matches!(event, MultiplexedEvent::Disconnected(_, GatewayError::Refused(it)) if it.code == ErrorCode::NotFinal)
    });
    }
    assert_eq!((acquirer.sequences, acquirer.other_events), Default::default(), "seed {seed}");
}

#[tokio::test(flavor = "multi_thread")]
async fn random_additions_and_removals_yield_each_receipt_once() {
    for seed in 0..4 {
        check_random_changes(&mut expose_chain(ScriptedChain::start_recent()), seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_accounts_get_one_certificate_per_block() {
    let (mut chain, certificate_count) = (expose_chain(ScriptedChain::start_recent()), Arc::new(AtomicUsize::new(0)));
    let counter = certificate_count.clone();
    let proxy = LyingProxy::start(&chain.address, move |_, answer| {
        if let Some(HeaderProof::Finality(_)) = ServerMessage::decode_payment_header(&answer) {
            counter.fetch_add(1, Ordering::Relaxed);
        }
        vec![answer]
    });
    let mut acquirer = Acquirer::new(&chain, &[&proxy.address], FinalityMode::DirectChild);
    let addresses = Vec::from_iter((4..5004).map(get_address));
    acquirer.subscription.add_streams(addresses.iter().copied().map(StreamStart::AllLanes));
    chain.produce_blocks(1, 0).await;
    acquirer.receive_until(|it| it.audit_count == 1).await;
    let transactions = Vec::from_iter(addresses.iter().step_by(10).map(|it| sign_lane_transfer(&mut chain, 0, *it, 7)));
    chain.execute_block(&transactions).await;
    chain.finalize_blocks(1).await;
    acquirer.receive_until(|it| it.sequences.len() == 500).await;
    assert!(certificate_count.load(Ordering::Relaxed) <= 1);
    assert_eq!(acquirer.other_events, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn proven_records_start_accounts_after_their_history() {
    let mut chain = expose_chain(ScriptedChain::start_recent());
    chain.produce_blocks(20, 2).await;
    let mut acquirer = Acquirer::new(&chain, &[&chain.address], FinalityMode::DirectChild);
    let addresses = Vec::from_iter((0..300).rev().map(get_address));
    for account in acquirer.subscription.create_query_client().fetch_accounts(&addresses).await.unwrap() {
        acquirer.subscription.add_streams(StreamStart::list_lanes_after(account.get_address(), account.get_record()));
    }
    acquirer.wait_for_audit().await;
    assert_eq!(acquirer.sequences, [(get_lane_stream(1), vec![39, 40])].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_that_no_gateway_has_are_a_gap() {
    let chain = &mut expose_chain(ScriptedChain::start_recent());
    let mut acquirer = Acquirer::new(chain, &[&chain.address], FinalityMode::DirectChild);
    acquirer.subscription.add_streams([StreamStart::AllLanes(get_address(1))]);
    chain.produce_blocks(1, 2).await;
    acquirer.receive_through(get_lane_stream(1), 2).await;
    chain.skip_blocks(2, 2).await;
    chain.produce_blocks(2, 1).await;
    acquirer.receive_through(get_lane_stream(1), 8).await;
    acquirer.wait_for_audit().await;
    assert_eq!(acquirer.sequences, [(get_lane_stream(1), vec![1, 2, 7, 8])].into());
    assert_eq!(acquirer.other_events, [MultiplexedEvent::Gap(get_lane_stream(1), 3..=6)]);
}

/// Checks that the server behind `proxy` completes six payments, and returns the errors with which `proxy` was left.
async fn list_errors(chain: &ScriptedChain, proxy: LyingProxy, response_timeout: Duration) -> Vec<GatewayError> {
    let mut acquirer = Acquirer::with_config(chain, &[&proxy.address, &chain.address], build_config(response_timeout));
    acquirer.subscription.add_streams([StreamStart::AllLanes(get_address(1))]);
    acquirer.receive_until(|it| it.audit_count == 1).await;
    assert_eq!(acquirer.sequences, [(get_lane_stream(1), Vec::from_iter(1..=6))].into());
    let to_error =
        |event| if let MultiplexedEvent::Disconnected(0, error) = event { error } else { panic!("{event:?}") };
    acquirer.other_events.into_iter().map(to_error).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn lying_server_is_left_before_an_audit_succeeds() {
    let chain = &mut expose_chain(ScriptedChain::start_recent());
    chain.produce_blocks(3, 2).await;
    chain.produce_blocks(1, 0).await;
    let lie = async |edit_proof| {
        list_errors(chain, LyingProxy::start(&chain.address, edit_payments(edit_proof)), TIMEOUT).await
    };
    let withheld = [GatewayError::Withheld { proven_sequence: 6, next_sequence: 1 }];
    assert_eq!(lie(|_| Vec::new()).await, withheld);
    assert_eq!(lie(omit_first_receipt).await, withheld);
    assert_eq!(lie(|proof| vec![proof.clone(), proof]).await, []);
    let mismatch = VerifyError::MultiproofMismatch { height: Height(1) };
    assert_eq!(lie(forge_fee).await, [GatewayError::InvalidProof(mismatch)]);

    let hide_account = |_: &str, answer: Vec<u8>| match decode(&answer) {
        Ok(MultiplexedReply::Accounts(mut proof)) => {
            proof.paths[0].leaf = None;
            vec![encode(&MultiplexedReply::Accounts(proof))]
        }
        _ => edit_payments(|_| Vec::new())("", answer),
    };
    let errors = list_errors(chain, LyingProxy::start(&chain.address, hide_account), TIMEOUT).await;
    assert_eq!(errors, [GatewayError::InvalidProof(VerifyError::StateRootMismatch)]);

    let silent_proxy = LyingProxy::start(&chain.address, |_, answer| vec![answer]);
    silent_proxy.set_paused(true);
    let errors = list_errors(chain, silent_proxy, MultiplexedConfig::default().response_timeout).await;
    assert!(matches!(errors[..], [GatewayError::Timeout(_)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_requests_end_the_subscription() {
    let chain = expose_chain(ScriptedChain::start());
    let audit = |count| encode(&MultiplexedRequest::Audit(vec![get_address(1); count]));
    for (requests, expected_code) in [
        (vec![vec![9]], ErrorCode::MalformedRequest),
        (vec![audit(MAX_PROVEN_ACCOUNT_COUNT + 1)], ErrorCode::RequestTooLarge),
        (vec![audit(1), audit(1)], ErrorCode::MalformedRequest),
    ] {
        let mut socket = open_socket(&chain, "/v1/streams?term=0&height=0&heartbeat_ms=60000").await.unwrap();
        assert!(matches!(decode(&receive_bytes(&mut socket).await), Ok(ServerMessage::Heartbeat { .. })));
        for request in requests {
            socket.send(Message::binary(request)).await.unwrap();
        }
        let message = decode(&receive_bytes(&mut socket).await);
        assert!(matches!(&message, Ok(ServerMessage::Error(error)) if error.code == expected_code), "{message:?}");
    }
}
