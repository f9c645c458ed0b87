//! Measures write latency, and open and read time at two lengths of each store, in a temporary directory.

#[allow(dead_code, reason = "the tests use the other fixtures")]
#[path = "../tests/storage/fixtures.rs"]
mod fixtures;

use std::hint::black_box;
use std::path::Path;
use std::time::{Duration, Instant};

use fixtures::{CHAIN_ID, build_batch, build_child, build_header, build_proof};
use tilbury_storage::*;
use tilbury_types::*;

const SIGNER_IDENTITY: SignerIdentity = SignerIdentity { chain_id: ChainId::ZERO, vote_key: BlsPublicKey::ZERO };
const SEGMENT_SIZE: u64 = 128 << 20;

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Prints the median and the maximum duration, and the mean CPU time, of `run(prepare(index))` for each index below `count`.
fn measure_duration<T>(name: &str, count: u64, mut prepare: impl FnMut(u64) -> T, mut run: impl FnMut(T)) {
    let mut cpu_time = Duration::ZERO;
    let measure_run = |index| {
        let input = prepare(index);
        let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
        run(input);
        cpu_time += read_cpu_time() - start_cpu_time;
        start_time.elapsed()
    };
    let mut durations: Vec<_> = (0..count).map(measure_run).collect();
    durations.sort();
    let (median, maximum) = (durations[durations.len() / 2], durations[durations.len() - 1]);
    println!("{name}: p50 {median:.2?}, max {maximum:.2?}, CPU {:.2?}", cpu_time / count as u32);
}

fn measure_block_log(directory: &Path, batch_size: usize, block_count: u64) {
    let (mut log, _) = BlockLog::open(directory, CHAIN_ID, SEGMENT_SIZE).unwrap();
    let mut parent = build_header(0, Hash::ZERO);
    let build_block = |index| {
        let stored = build_child(&parent, (0..100).map(|salt| build_batch(100 * index + salt, batch_size)).collect());
        parent = stored.block.header.clone();
        stored
    };
    let name = format!("append and sync {} kB", build_batch(0, batch_size).as_bytes().len() / 10);
    let mut written_blocks = Vec::new();
    measure_duration(&name, block_count, build_block, |StoredBlock { block, batches }| {
        log.append_block(&block, &batches).unwrap();
        log.append_finalized(&[block.header.compute_id()], &build_proof(&block.header)).unwrap();
        log.sync().unwrap();
        // Deallocation is not part of the measurement.
        written_blocks.push(batches);
    });
    let name = format!("open block log of {} MB", log.get_reader().get_total_size() / 1_000_000);
    drop(log);
    measure_duration(&name, 3, drop, |()| drop(BlockLog::open(directory, CHAIN_ID, SEGMENT_SIZE).unwrap()));
}

const SPAN_SIZE: u64 = 32 << 20;

fn measure_history(directory: &Path, header_count: u64) {
    let (store, mut parent_hash) = (HistoryStore::open(directory, SPAN_SIZE).unwrap(), Hash::ZERO);
    for height in 0..header_count {
        let header = build_header(height, parent_hash);
        store.append(&header).unwrap();
        parent_hash = header.compute_hash();
    }
    store.sync().unwrap();
    measure_duration(
        &format!("ancestry proof among {header_count}"),
        1000,
        |index| index * 7919 % header_count,
        |height| {
            black_box(store.build_ancestry_proof(Height(height), Height(header_count)).unwrap());
        },
    );
    drop(store);
    measure_duration("open history", 3, drop, |()| drop(HistoryStore::open(directory, SPAN_SIZE).unwrap()));
}

fn measure_term_archive(directory: &Path, term_count: u64) {
    let seats = (0..45).map(|index| Seat { vote_key: BlsPublicKey([index; 48]), stake: Stake(1) }).collect();
    let signatures = (0..90).map(|index| (BlsPublicKey([index; 48]), BlsSignature::ZERO)).collect();
    let record = TermRecord {
        election: TermElection { seats, handoff: None },
        root: Some(build_header(0, Hash::ZERO)),
        signatures,
    };
    let archive = TermArchive::open(directory, SPAN_SIZE).unwrap();
    (0..term_count).for_each(|term| archive.append_record(Term(term), &record).unwrap());
    archive.sync().unwrap();
    measure_duration(
        &format!("term record among {term_count}"),
        1000,
        |index| index * 7919 % term_count,
        |term| {
            black_box(archive.read_record(Term(term)).unwrap());
        },
    );
    drop(archive);
    measure_duration("open term archive", 3, drop, |()| drop(TermArchive::open(directory, SPAN_SIZE).unwrap()));
}

fn main() {
    let create_directory = || tempfile::tempdir().unwrap();
    let directory = create_directory();
    let mut signer_file = SignerFile::open(&directory.path().join("signer/state"), SIGNER_IDENTITY).unwrap();
    measure_duration("signer file write", 200, drop, |()| signer_file.write(&[0; 128]).unwrap());
    measure_block_log(create_directory().path(), 35, 200);
    measure_block_log(create_directory().path(), 100, 100);
    measure_block_log(create_directory().path(), 300, 100);
    measure_block_log(create_directory().path(), 1700, 48);
    for scale in [1, 10] {
        measure_history(create_directory().path(), 100_000 * scale);
        measure_term_archive(create_directory().path(), 2000 * scale);
    }
}
