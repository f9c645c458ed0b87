//! Prints the CPU time per signature of each back end, with and without hints, and the cost of invalid signatures.
//!
//! `cargo run --release -p tilbury-signatures --example signature_benchmark [BACKEND...]`

use cpu_time::ThreadTime;
use ed25519_zebra::{SigningKey, VerificationKey};
use rand::random;
use tilbury_signatures::{Backend, Group, Hint, SignedMessage};

const GROUP_SIZES: [usize; 6] = [8, 32, 128, 512, 2048, 8192];
/// Every sample verifies this many signatures, so that no group is in the cache from the previous one.
const MESSAGE_COUNT: usize = 16_384;
const SAMPLE_COUNT: usize = 7;
const ACCOUNT_COUNT: f64 = 1e8;

/// Draws a sender of the national workload: one payer sends a quarter, and the others follow Zipf's law.
fn draw_national_sender() -> u64 {
    if random::<f64>() < 0.25 { 0 } else { ACCOUNT_COUNT.powf(random()) as u64 }
}

fn sign_message(sender: u64) -> SignedMessage {
    let mut seed = [0; 32];
    seed[..8].copy_from_slice(&sender.to_le_bytes());
    let signing_key = SigningKey::from(seed);
    let message: [u8; 33] = random();
    let key = VerificationKey::from(&signing_key).into();
    SignedMessage { key, signature: signing_key.sign(&message).into(), message, hint: Hint::NONE }
}

fn attach_hints(messages: &[SignedMessage]) -> Vec<SignedMessage> {
    let group = Group::new(Backend::get_default(), messages);
    let attach_hint =
        |(index, message): (_, &SignedMessage)| SignedMessage { hint: group.create_hint(index), ..*message };
    messages.iter().enumerate().map(attach_hint).collect()
}

/// Returns the least and the median microseconds per signature of finding up to `max_count` invalid ones per group.
fn measure_cost(backend: Backend, messages: &[SignedMessage], group_size: usize, max_count: usize) -> String {
    let measure_sample = |_| {
        let start_time = ThreadTime::now();
        for chunk in messages.chunks(group_size) {
            let mut group = Group::new(backend, chunk);
            let first = group.find_next_invalid(0);
            let invalid = std::iter::successors(first, |index| group.find_next_invalid(index + 1));
            let invalid_count = invalid.take(max_count.max(1)).count();
            assert_eq!(invalid_count, max_count);
        }
        start_time.elapsed().as_secs_f64() * 1e6 / messages.len() as f64
    };
    let mut samples = Vec::from_iter((0..SAMPLE_COUNT).map(measure_sample));
    samples.sort_by(f64::total_cmp);
    format!("{:.2}; {:.2}", samples[0], samples[SAMPLE_COUNT / 2])
}

fn main() {
    let names = Vec::from_iter(std::env::args().skip(1));
    let mut backends = Backend::list_supported();
    backends.retain(|backend| names.is_empty() || names.contains(&backend.to_string()));
    let distinct = Vec::from_iter((0..MESSAGE_COUNT as u64).map(sign_message));
    let national = Vec::from_iter((0..MESSAGE_COUNT).map(|_| sign_message(draw_national_sender())));
    let workloads = [
        ("distinct", attach_hints(&distinct), "yes"),
        ("distinct", distinct, "no"),
        ("national", attach_hints(&national), "yes"),
        ("national", national.clone(), "no"),
    ];

    println!("Microseconds per signature (least; median) in groups of {GROUP_SIZES:?}:");
    for backend in &backends {
        for (senders, messages, has_hints) in &workloads {
            // Small groups are slow, and need fewer signatures for a stable figure.
            let measure_size = |size: usize| measure_cost(*backend, &messages[..MESSAGE_COUNT.min(32 * size)], size, 0);
            println!("| {backend} | {senders} | hints: {has_hints} | {} |", GROUP_SIZES.map(measure_size).join(" | "));
        }
    }

    println!("The same in a group of 2048 without hints, by invalid signatures and by how many of them are searched:");
    for backend in &backends {
        for (invalid_count, max_count) in [(1, 1), (16, 16), (2048, 1), (2048, 2048)] {
            let mut messages = national[..2048].to_vec();
            messages.iter_mut().rev().step_by(2048 / invalid_count).for_each(|message| message.message[0] ^= 1);
            let cost = measure_cost(*backend, &messages, messages.len(), max_count);
            println!("| {backend} | {invalid_count} invalid | {max_count} searched | {cost} |");
        }
    }
}
