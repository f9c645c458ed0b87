//! Measures the least time in which this machine could load a state: the first touch of its memory, the hashes that
//! compare it with the state root, and the read of its snapshot.
//!
//! ```text
//! taskset -c 0-3 cargo run --release -p tilbury-ledger --example restart_roofline -- --directory /var/tmp
//! ```
//!
//! Run it when no large process has ended for 10 s, because a virtual machine keeps freed pages for a moment.
//! `MIMALLOC_ALLOW_THP=0` measures small pages.

use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use clap::Parser;
use tilbury_storage::{BulkReader, SnapshotStore};
use tilbury_types::{Domain, Hash, Height, allow_vector_hashing, hash_fixed_messages};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The memory of an account with one asset: its row, its part of the tree and of the index.
const ACCOUNT_MEMORY_SIZE: f64 = 115.0;
/// Its size in a snapshot.
const ACCOUNT_FILE_SIZE: f64 = 59.0;
/// A binary trie of random paths has this many inner nodes per leaf.
const NODES_PER_ACCOUNT: f64 = std::f64::consts::LOG2_E;
/// Small pages first use the free fragments, which a virtual machine has not returned. The sample must exceed them.
const TOUCHED_SIZE: usize = 8 << 30;
const ALLOCATION_SIZE: usize = 16 << 20;
const CHUNK_SIZE: usize = 720 << 10;
const CHUNK_COUNT: usize = 2048;
const HASH_GROUP_LENGTH: usize = 1024;
const HASH_GROUP_COUNT: usize = 16_384;

#[derive(Parser)]
struct Arguments {
    /// Number of accounts.
    #[arg(long, default_value_t = 100_000_000)]
    accounts: u64,
    /// A directory on the node's disk. It gets a temporary file of 1.5 GB.
    #[arg(long)]
    directory: PathBuf,
    /// Hashes as a CPU without AVX-512 does.
    #[arg(long)]
    scalar: bool,
}

/// Runs `run_task` for each index below `task_count` on `thread_count` threads. Returns the seconds, and the results.
fn time_tasks<T: Send>(thread_count: usize, task_count: usize, run_task: impl Fn(usize) -> T + Sync) -> (f64, Vec<T>) {
    let (start, run_task) = (Instant::now(), &run_task);
    let results = std::thread::scope(|scope| {
        let start_thread =
            |first| scope.spawn(move || Vec::from_iter((first..task_count).step_by(thread_count).map(run_task)));
        let threads = Vec::from_iter((0..thread_count).map(start_thread));
        threads.into_iter().flat_map(|thread| thread.join().expect("no task panics")).collect()
    });
    (start.elapsed().as_secs_f64(), results)
}

/// Returns the seconds per message of `LENGTH` bytes.
fn time_hashes<const LENGTH: usize>(thread_count: usize) -> f64 {
    let inputs = [[7; LENGTH]; HASH_GROUP_LENGTH];
    let hash_group = |_| {
        black_box(hash_fixed_messages::<LENGTH>(Domain::AccountNode, inputs.iter().map(|input| &input[1..])));
    };
    time_tasks(thread_count, HASH_GROUP_COUNT, hash_group).0 / (HASH_GROUP_COUNT * HASH_GROUP_LENGTH) as f64
}

/// Returns the seconds per byte of a snapshot that is read directly, and from the page cache.
fn time_reads(directory: &Path, thread_count: usize) -> Result<[f64; 2]> {
    let directory = tempfile::tempdir_in(directory)?;
    let store = SnapshotStore::open(directory.path())?;
    let build_id = |index: usize| Hash(std::array::from_fn(|offset| index.to_le_bytes()[offset % size_of::<usize>()]));
    let (mut writer, chunk) =
        (store.create_writer(Height(1))?, Vec::from_iter((0..CHUNK_SIZE).map(|_| rand::random())));
    (0..CHUNK_COUNT).try_for_each(|index| writer.append_chunk(build_id(index), &chunk))?;
    writer.publish()?;

    let reader = BulkReader::new(store.open_reader(Height(1))?.context("the snapshot is missing")?);
    let time_pass = |is_direct: bool| {
        let read_chunk = |index| match is_direct {
            true => reader.read_chunk(&build_id(index)).map(drop),
            false => reader.get_reader().read_chunk(&build_id(index)).map(drop),
        };
        // A load also has two threads per core.
        let (seconds, results) = time_tasks(2 * thread_count, CHUNK_COUNT, read_chunk);
        results.into_iter().collect::<Result<(), _>>().map(|()| seconds / (CHUNK_COUNT * CHUNK_SIZE) as f64)
    };
    let direct_s = time_pass(true)?;
    // The first buffered pass fills the page cache.
    time_pass(false)?;
    Ok([direct_s, time_pass(false)?])
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    allow_vector_hashing(!arguments.scalar);
    let (thread_count, account_count) = (std::thread::available_parallelism()?.get(), arguments.accounts as f64);

    // Zeros could come from the kernel without a write.
    let (seconds, memory) = time_tasks(thread_count, TOUCHED_SIZE / ALLOCATION_SIZE, |_| vec![1u8; ALLOCATION_SIZE]);
    let touch_s = seconds / TOUCHED_SIZE as f64 * ACCOUNT_MEMORY_SIZE * account_count;
    drop(black_box(memory));

    let [path_s, leaf_s, node_s] = [time_hashes::<33>, time_hashes::<60>, time_hashes::<65>].map(|it| it(thread_count));
    let hash_s = (path_s + leaf_s + NODES_PER_ACCOUNT * node_s) * account_count;
    let [disk_s, cache_s] =
        time_reads(&arguments.directory, thread_count)?.map(|seconds| seconds * ACCOUNT_FILE_SIZE * account_count);

    println!("{} accounts on {thread_count} cores", arguments.accounts);
    println!("first touch {touch_s:.1} s, hashing {hash_s:.1} s, disk {disk_s:.1} s, page cache {cache_s:.1} s");
    // The first touch and the hashes need the same cores, and the disk works meanwhile.
    println!("roofline {:.1} s; with huge_page_bytes {:.1} s", disk_s.max(touch_s + hash_s), disk_s.max(hash_s));
    Ok(())
}
