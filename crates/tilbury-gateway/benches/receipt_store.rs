//! Measures the receipt store's ingestion, look-ups and restart, after N receipts and after 10 N.
//!
//! `cargo bench -p tilbury-gateway --bench receipt_store -- RECEIPTS_PER_BLOCK N`
//!
//! With the arguments `cold SIZE_MB RUN_COUNT`, it instead writes a store of that size to `TMPDIR`, whose index has that many
//! files, and drops the store from the page cache before each look-up. 21 days have about 85 files at 5,000 receipts per
//! second, and 260 at 50,000.

use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tilbury_api::ReceiptStream;
use tilbury_gateway::GatewayConfig;
use tilbury_gateway::receipt_store::{BlockReceipts, ReceiptReader, ReceiptStore};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::*;

const ACCOUNT_COUNT: usize = 1_000_000;
const SAMPLE_COUNT: usize = 2000;

/// Generates receipts between accounts with a Zipf distribution.
struct Generator {
    random: SmallRng,
    /// The outgoing and incoming counters of each account.
    counters: Vec<[u64; 2]>,
}

impl Generator {
    fn draw_account(&mut self, counter_index: usize) -> (Address, u64) {
        let index = (ACCOUNT_COUNT as f64).powf(self.random.random()) as usize - 1;
        let mut address = Address([0; 32]);
        address.0[..8].copy_from_slice(&index.to_le_bytes());
        self.counters[index][counter_index] += 1;
        (address, self.counters[index][counter_index])
    }

    fn generate_receipt(&mut self) -> Receipt {
        let ((sender, outgoing_sequence), (recipient, incoming_sequence)) =
            (self.draw_account(0), self.draw_account(1));
        let reference = Reference::Invoice(ShortBytes::new(b"INV-00000001").unwrap());
        let transfer = Transfer { recipient, lane: Lane(0), asset: AssetId(1), amount: Amount(1250), reference };
        let (id, detail) =
            (TransactionId(self.random.random()), ReceiptDetail::Transfer { transfer, incoming_sequence });
        Receipt { id, sender, outgoing_sequence, fee: Amount(1), code: ResultCode::SUCCESS, detail }
    }
}

/// `prepare_lookup` runs before each look-up, and is not timed.
fn print_lookup_times(
    name: &str,
    store: &ReceiptStore,
    samples: &[Receipt],
    prepare_lookup: &dyn Fn(),
    look_up: impl Fn(ReceiptReader, &Receipt) -> bool,
) {
    let measure_lookup = |receipt| {
        prepare_lookup();
        let start_time = Instant::now();
        assert!(look_up(store.get_source().create_reader(Height(u64::MAX)), receipt), "{name} has a wrong result");
        start_time.elapsed()
    };
    let mut times: Vec<_> = samples.iter().map(measure_lookup).collect();
    times.sort_unstable();
    println!("  {name}: p50 {:.0?}, p99 {:.0?}", times[times.len() / 2], times[times.len() * 99 / 100]);
}

fn measure_lookups(store: &ReceiptStore, samples: &[Receipt], prepare_lookup: &dyn Fn()) {
    print_lookup_times("proof by ID", store, samples, prepare_lookup, |mut reader, receipt| {
        reader.prove_receipt(&receipt.id).unwrap().is_some_and(|block| block.receipts[0].receipt == *receipt)
    });
    print_lookup_times("absent ID", store, samples, prepare_lookup, |mut reader, _| {
        reader.prove_receipt(&TransactionId(rand::random())).unwrap().is_none()
    });
    print_lookup_times("proof by lane sequence", store, samples, prepare_lookup, |mut reader, receipt| {
        let (stream, sequence) = ReceiptStream::list_positions(receipt).next().unwrap();
        reader.prove_stream(&stream, sequence..=sequence, Height(0)).unwrap()[0].receipts[0].receipt == *receipt
    });
}

#[cfg(target_os = "linux")]
fn measure_cold_lookups(size_mb: usize, run_count: usize) {
    const RUN_BLOCK_COUNT: usize = 64;
    const STORED_RECEIPT_SIZE: usize = 207;
    let (directory, block_count) = (tempfile::TempDir::new().unwrap(), run_count * RUN_BLOCK_COUNT);
    // Without merges, a store of any size has one run per 64 blocks or 2^21 entries.
    let retention = GatewayConfig::default().get_retention(&ChainParameters::new(0, 4));
    let retention = tilbury_gateway::receipt_store::ReceiptRetention { max_run_size: 0, ..retention };
    let mut store = ReceiptStore::open(directory.path(), retention).unwrap();
    let mut generator = Generator { random: SmallRng::seed_from_u64(0), counters: vec![[0; 2]; ACCOUNT_COUNT] };
    let block_size = (size_mb * 1_000_000).div_ceil(STORED_RECEIPT_SIZE * block_count);
    let (tree, mut samples) = (MerkleTree::new(vec![Hash::ZERO; block_size]), Vec::new());
    for height in (1..=block_count as u64).map(Height) {
        let receipts: Vec<_> = (0..block_size).map(|_| generator.generate_receipt()).collect();
        if generator.random.random_range(0..block_count) < SAMPLE_COUNT / 2 {
            samples.push(receipts[generator.random.random_range(0..block_size)].clone());
        }
        store.append_block(BlockReceipts { height, timestamp_ms: height.0, receipts: &receipts, tree: &tree }).unwrap();
    }
    store.sync().unwrap();
    let paths = walkdir::WalkDir::new(directory.path()).into_iter().map(|entry| entry.unwrap().into_path());
    let files = Vec::from_iter(paths.filter(|path| path.is_file()).map(|path| std::fs::File::open(path).unwrap()));
    let total_size: u64 = files.iter().map(|file| file.metadata().unwrap().len()).sum();
    let index_directory = directory.path().join("index");
    let run_count = tilbury_storage::list_file_numbers(&index_directory, "run").unwrap().len();
    println!("{} MB in {run_count} runs, {} samples", total_size / 1_000_000, samples.len());
    let drop_pages = |file| rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    measure_lookups(&store, &samples, &|| files.iter().for_each(drop_pages));

    drop((store, files));
    std::fs::remove_dir_all(index_directory).unwrap();
    let start_time = Instant::now();
    let store = ReceiptStore::open(directory.path(), retention).unwrap();
    println!("  start without the index: {:.2?}", start_time.elapsed());
    while store.get_source().create_reader(Height(u64::MAX)).prove_receipt(&TransactionId::ZERO).is_err() {
        std::thread::sleep(Duration::from_millis(50));
    }
    println!("  end of the rebuild: {:.2?}\nwith the page cache:", start_time.elapsed());
    measure_lookups(&store, &samples, &|| {});
}

fn main() {
    let arguments: Vec<usize> = std::env::args().filter_map(|argument| argument.parse().ok()).collect();
    #[cfg(target_os = "linux")]
    if let ([size_mb, run_count], true) = (&arguments[..], std::env::args().any(|argument| argument == "cold")) {
        return measure_cold_lookups(*size_mb, *run_count);
    }
    let [block_size, receipt_count] = arguments[..] else { return println!("arguments: RECEIPTS_PER_BLOCK N") };
    let (directory, retention) = (
        tempfile::TempDir::new().unwrap(),
        GatewayConfig::default().get_retention(&tilbury_types::ChainParameters::new(0, 4)),
    );
    let mut store = ReceiptStore::open(directory.path(), retention).unwrap();
    let mut generator = Generator { random: SmallRng::seed_from_u64(0), counters: vec![[0; 2]; ACCOUNT_COUNT] };
    // The store copies the tree's nodes without checking them, so one tree serves all blocks.
    let tree = MerkleTree::new(vec![Hash::ZERO; block_size]);
    let (mut height, mut samples, mut store_cpu_time) = (Height(0), Vec::new(), Duration::ZERO);
    for block_count in [receipt_count, 10 * receipt_count].map(|count| (count / block_size) as u64) {
        let (start_time, mut generator_time, mut longest_append) = (ProcessTime::now(), Duration::ZERO, Duration::ZERO);
        while height.0 < block_count {
            height = height.next();
            let generation_start = cpu_time::ThreadTime::now();
            let receipts: Vec<_> = (0..block_size).map(|_| generator.generate_receipt()).collect();
            samples.extend(receipts.iter().step_by((receipt_count / SAMPLE_COUNT).max(1)).cloned());
            generator_time += generation_start.elapsed();
            let append_start = Instant::now();
            store
                .append_block(BlockReceipts { height, timestamp_ms: height.0 * 750, receipts: &receipts, tree: &tree })
                .unwrap();
            longest_append = longest_append.max(append_start.elapsed());
        }
        // The background merges have ended once the process is idle.
        while {
            let idle_start = ProcessTime::now();
            std::thread::sleep(Duration::from_millis(500));
            idle_start.elapsed() > Duration::from_millis(5)
        } {}
        store_cpu_time += start_time.elapsed() - generator_time;
        let stored_count = block_count as usize * block_size;
        let cpu_ns = store_cpu_time.as_nanos() as usize / stored_count;
        println!("{stored_count} receipts: {cpu_ns} ns of CPU each, longest append {longest_append:.0?}");
        measure_lookups(&store, &samples, &|| {});
        drop(store);
        let start_time = Instant::now();
        store = ReceiptStore::open(directory.path(), retention).unwrap();
        println!("  restart: {:.0?}", start_time.elapsed());
    }
}
