//! Input: a Byzantine seat, then its messages to an active validator, each after a 16-bit delay in milliseconds.
//!
//! Every signature of that seat alone is valid, and no other seat votes, so nothing may become justified.

#![no_main]

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use borsh::BorshDeserialize;
use tilbury_consensus::{
    Config, Consensus, Effect, Input, LeaseExtension, LeaseResponse, Message, PeerStatus, Progress, RestoredState,
    SignatureScheme, SignerMessage, SignerState, SigningStatus, StateRecord, VerificationKey,
};
use tilbury_fuzz::{CHAIN, select_item};
use tilbury_types::fixtures::derive_vote_key;
use tilbury_types::{
    BlsPublicKey, BlsSecretKey, BlsSignature, FinalizedTip, Height, NetworkKey, SignerBitmap, Time, encode,
};

const STARTUP_DURATION_MS: u64 = 5000;

static TIP: LazyLock<FinalizedTip> = LazyLock::new(|| FinalizedTip::from_genesis(&CHAIN.genesis).unwrap());
static CONFIG: LazyLock<Config> = LazyLock::new(|| Config::new(&CHAIN.genesis, Some(derive_vote_key(0)), [0; 32]));
static PEERS: LazyLock<Vec<(NetworkKey, BlsPublicKey)>> = LazyLock::new(|| {
    let seats = TIP.child_validator_set.get_seats().iter().zip(0..).skip(1);
    seats.map(|(seat, index)| (NetworkKey([index; 32]), seat.vote_key)).collect()
});

/// Accepts every signature of one key, and no other.
struct SingleKeyScheme(BlsPublicKey);

impl SignatureScheme for SingleKeyScheme {
    fn sign(&self, _: &BlsSecretKey, _: &[u8]) -> BlsSignature {
        BlsSignature::ZERO
    }

    fn aggregate(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        signatures.first().copied()
    }

    fn verify(&self, _: &[u8], _: &BlsSignature, signers: &[VerificationKey<'_>]) -> bool {
        matches!(signers, [signer] if *signer.vote_key == self.0)
    }
}

fn to_time(now_ms: u64) -> Time {
    Time { monotonic_us: now_ms * 1000, slot_clock_ms: now_ms }
}

/// Submits `input` and the completions of its effects. Every block is valid.
fn submit_input(consensus: &mut Consensus, now_ms: u64, input: Input) {
    let mut inputs = VecDeque::from([input]);
    while let Some(input) = inputs.pop_front() {
        inputs.extend(consensus.handle(to_time(now_ms), input).into_iter().filter_map(|effect| match effect {
            Effect::Persist { id, .. } => Some(Input::Persisted(id)),
            Effect::FetchBatches { hash, .. } => Some(Input::BatchesAvailable(hash)),
            Effect::ExecuteBlock { hash, .. } => {
                let child_elected_set = TIP.child_elected_set.clone();
                Some(Input::BlockExecuted { hash, child_elected_set, has_skipped_signatures: false })
            }
            Effect::Send { to, message: Message::Signer(SignerMessage::LeaseRequest(request)) } => {
                let response = SignerMessage::LeaseResponse(LeaseResponse {
                    request,
                    granted: Some(LeaseExtension::NONE),
                    statements: Vec::new(),
                    has_duplicate: false,
                });
                Some(Input::Message { from: to, message: Message::Signer(response) })
            }
            _ => None,
        }));
    }
}

fn submit_statuses(consensus: &mut Consensus, now_ms: u64) {
    let progress = Progress {
        round: consensus.get_status().round,
        decided_height: Height(0),
        committed_height: Height(0),
        finalized_height: Height(0),
        needs_root_attestation: false,
        base_height: None,
    };
    let status = PeerStatus {
        is_signing: true,
        is_caught_up: true,
        is_yielding: false,
        clock_ms: now_ms,
        execution_ms: 0,
        stored_round: None,
        late_seats: SignerBitmap::from_signers(PEERS.len() + 1, []),
        progress,
    };
    for (from, _) in PEERS.iter().copied() {
        submit_input(consensus, now_ms, Input::Message { from, message: Message::Status(Box::new(status.clone())) });
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&(from, vote_key), mut bytes)) = select_item(&PEERS, input) else { return };
    let config = Config { signature_scheme: Arc::new(SingleKeyScheme(vote_key)), ..CONFIG.clone() };
    let (state, signer_state) = (StateRecord::default(), Some(SignerState::default()));
    let restored = RestoredState { tip: TIP.clone(), blocks: Vec::new(), state, signer_state };
    let mut now_ms = CHAIN.genesis.parameters.genesis_time_ms;
    let start_ms = now_ms - STARTUP_DURATION_MS;
    let consensus = &mut Consensus::new(config, restored, to_time(start_ms));
    for (peer, vote_key) in PEERS.iter().copied() {
        submit_input(consensus, start_ms, Input::PeerConnected { peer, vote_key: Some(vote_key) });
    }
    (start_ms..=now_ms).step_by(500).for_each(|time_ms| submit_statuses(consensus, time_ms));
    assert_eq!(consensus.get_status().signing, SigningStatus::Active);

    loop {
        let initial_bytes = bytes;
        let Ok(entry) = <(u16, Message)>::deserialize(&mut bytes) else { return };
        assert_eq!(encode(&entry), initial_bytes[..initial_bytes.len() - bytes.len()]);
        let (delay_ms, mut message) = entry;
        // A fuzzer cannot compute hashes.
        if let Message::Proposal(proposal) = &mut message
            && let Some(block) = &proposal.block
        {
            proposal.content.block = block.header.compute_id();
        }
        if delay_ms > 0 {
            // Without timers the delay would be a pause of the process, after which a node is not caught up.
            for time_ms in (now_ms..now_ms + u64::from(delay_ms)).step_by(2500).skip(1) {
                submit_input(consensus, time_ms, Input::Timer);
            }
            now_ms += u64::from(delay_ms);
            submit_statuses(consensus, now_ms);
        }
        submit_input(consensus, now_ms, Input::Message { from, message });
        submit_input(consensus, now_ms, Input::Timer);
        let status = consensus.get_status();
        assert_eq!((status.justified.height, status.signing), (Height(0), SigningStatus::Active));
        assert!(status.is_caught_up && status.decided.height == Height(0));
    }
});
