//! Measures the alternative of keeping the receipt index in fjall: the same three 16-byte entries per receipt.
//!
//! `cargo bench -p tilbury-gateway --bench fjall_index -- RECEIPTS_PER_BLOCK RECEIPT_COUNT`

use std::time::{Duration, Instant};

use cpu_time::ProcessTime;

fn main() {
    let arguments: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    let [block_size, receipt_count] = arguments[..] else {
        return println!("arguments: RECEIPTS_PER_BLOCK RECEIPT_COUNT");
    };
    let directory = tempfile::TempDir::new().unwrap();
    let database = fjall::Database::builder(directory.path()).open().unwrap();
    let keyspace = database.keyspace("index", fjall::KeyspaceCreateOptions::default).unwrap();
    let (start_time, mut longest_commit, mut samples) = (ProcessTime::now(), Duration::ZERO, Vec::new());
    for _ in 0..receipt_count / block_size {
        let mut keys: Vec<u64> = (0..3 * block_size).map(|_| rand::random()).collect();
        samples.extend(keys.iter().copied().step_by(10_000));
        keys.sort_unstable();
        let (commit_start, mut batch) = (Instant::now(), database.batch());
        keys.iter().for_each(|key| batch.insert(&keyspace, key.to_be_bytes(), key.to_le_bytes()));
        batch.commit().unwrap();
        longest_commit = longest_commit.max(commit_start.elapsed());
    }
    let cpu_ns = start_time.elapsed().as_nanos() as usize / receipt_count;
    println!("{receipt_count} receipts: {cpu_ns} ns of CPU each, longest commit {longest_commit:.0?}");
    let start_time = Instant::now();
    samples.iter().for_each(|key| assert!(keyspace.get(key.to_be_bytes()).unwrap().is_some()));
    println!("mean look-up: {:.0?}", start_time.elapsed() / samples.len() as u32);
}
