//! Writes a chain with the node's own stores and workers, cuts the power at a random step, and starts again.
//!
//! A power loss keeps each record file up to its `synced_length`. Of the rest, it keeps a random prefix, in which random
//! sectors are zero. `POWER_LOSS_COUNT` sets the number of losses.

use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::StateDelta;
use tilbury_ledger::fixture::{GenesisBuilder, PAYMENT_ASSET, derive_keyless_address};
use tilbury_replica::RestoredLedger;
use tilbury_storage::RetentionPolicy;
use tilbury_types::*;

use super::restore::Restorer;
use crate::events::EventSender;
use crate::supervisor::Supervisor;
use crate::workers::SnapshotWorker;
use crate::{ChainWriter, write_snapshot_file};

const ACCOUNT_COUNT: usize = 1000;
const LOSSES_PER_CHAIN: u64 = 20;
const SEGMENT_SIZE: u64 = 16 << 10;
const SECTOR_SIZE: usize = 512;

fn cut_power(directory: &Path, random: &mut StdRng) {
    let mut paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    for path in paths {
        if path.is_dir() {
            cut_power(&path, random);
        } else if path.extension().is_some() {
            let mut bytes = std::fs::read(&path).unwrap();
            let synced_length = u64::from_le_bytes(*bytes[12..].first_chunk().unwrap()) as usize;
            bytes.truncate(random.random_range(synced_length..=bytes.len()));
            for sector in synced_length / SECTOR_SIZE..bytes.len().div_ceil(SECTOR_SIZE) {
                let range = synced_length.max(sector * SECTOR_SIZE)..bytes.len().min((sector + 1) * SECTOR_SIZE);
                if random.random_ratio(1, 4) {
                    bytes[range].fill(0);
                }
            }
            std::fs::write(&path, bytes).unwrap();
        }
    }
}

/// Returns a batch whose transfer can create its recipient.
fn generate_batch(genesis: &Genesis, slot: Slot, random: &mut StdRng) -> Arc<Batch> {
    let (chain_id, time_ms) = (genesis.compute_chain_id(), genesis.parameters.get_slot_start_ms(slot));
    let [sender, recipient] =
        [1, 2].map(|factor| derive_keyless_address(random.random_range(..factor * ACCOUNT_COUNT)));
    let transfer =
        Transfer { recipient, lane: Lane(0), asset: PAYMENT_ASSET, amount: Amount(5), reference: Reference::None };
    let body = TransactionBody::new(&chain_id, sender, 0, time_ms + 5000, Action::Transfer(transfer));
    let transaction = Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) };
    Arc::new(Batch::new(vec![BatchEntry::new(&chain_id, transaction).unwrap()]).unwrap())
}

/// Runs a process for a random number of steps. `synced_headers` gets the header of each block that a client may have seen.
fn run_process(
    genesis: &Genesis,
    writer: &mut ChainWriter,
    worker: &SnapshotWorker,
    restored: RestoredLedger,
    synced_headers: &mut Vec<Header>,
    random: &mut StdRng,
) -> Option<()> {
    let (mut ledger, mut steps) = (restored.ledger, 0..random.random_range(0..60));
    let mut delta_base = None;
    loop {
        let parent = ledger.get_finalized_header().compute_id();
        let (slot, proposer, attestations) = (Slot(parent.height.0 + 1), SeatIndex(0), Vec::new());
        let template = BlockTemplate {
            protocol_version: PROTOCOL_VERSION_1,
            parent,
            slot,
            source: parent,
            proposer,
            attestations,
        };
        // Snapshots share chunks during the idle periods.
        let batches = Vec::from_iter((slot.0 % 60 < 30).then(|| generate_batch(genesis, slot, random)));
        let (block, executed) = ledger.build_block(template, Vec::new(), &batches).unwrap();
        ledger.finalize(&executed.id.hash).unwrap();
        let signature = QuorumSignature { signers: SignerBitmap::from_signers(1, []), aggregate: BlsSignature::ZERO };
        let proof = FinalityProof {
            header: block.header.clone(),
            certificate: FinalityCertificate::Commit(signature),
            ancestor: None,
        };
        writer.log.append_block(&block, &batches).unwrap();
        writer.log.append_finalized(&[executed.id], &proof).unwrap();
        steps.next()?;
        writer.log.sync().unwrap();
        synced_headers.push(block.header);
        steps.next()?;
        writer.stores.archive_block(&executed, Some(&proof)).unwrap();
        steps.next()?;
        let target = ledger.take_snapshot().unwrap();
        match random.random_range(0..20) {
            0 => {
                let mut unfinished = writer.stores.snapshots.create_writer(executed.id.height).unwrap();
                write_snapshot_file(&target, &mut unfinished).unwrap();
                std::mem::forget(unfinished);
                return None;
            }
            1..5 => {
                delta_base = Some(target.clone());
                worker.write_snapshot(target).unwrap();
                steps.next()?;
                let oldest_height = worker.prune_snapshots(executed.id.height).unwrap();
                steps.next()?;
                writer
                    .log
                    .prune(RetentionPolicy { max_age_slots: Some(0), max_total_size: None }, oldest_height)
                    .unwrap();
            }
            5..15 if let Some(base) = delta_base.take() => {
                delta_base = Some(target.clone());
                worker.write_delta(StateDelta { base, target }).unwrap();
            }
            _ => {}
        }
    }
}

/// Flips a bit in the first record of the delta at `height`.
fn damage_delta(data_directory: &Path, height: Height) {
    let path = tilbury_storage::get_numbered_path(&data_directory.join("snapshots"), height.0, "delta");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[tilbury_storage::FIRST_RECORD_OFFSET as usize + 20] ^= 1;
    std::fs::write(&path, bytes).unwrap();
}

/// Returns the number of starts that loaded a delta. With `damages_last_delta`, they must use the deltas before the last.
fn check_chain(seed: u64, damages_last_delta: bool) -> usize {
    let (directory, random) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(seed));
    let (data_directory, allocations_file) = (directory.path().join("data"), directory.path().join("allocations"));
    let (genesis, allocations) =
        GenesisBuilder { keyless_account_count: ACCOUNT_COUNT, ..GenesisBuilder::new(1, 0, 0) }.build();
    tilbury_ledger::write_allocations(&allocations, std::fs::File::create(&allocations_file).unwrap()).unwrap();
    let (genesis, supervisor) = (&Arc::new(genesis), &Supervisor::new());
    let events = &EventSender { events: None, stop_token: supervisor.stop_token.clone() };
    let (mut synced_headers, mut delta_start_count) = (vec![genesis.build_header()], 0);
    for _ in 0..=LOSSES_PER_CHAIN {
        let (mut writer, _) = ChainWriter::open(&data_directory, genesis, SEGMENT_SIZE).unwrap();
        let (stores, restorer) = (writer.stores.clone(), Restorer { genesis, supervisor, writer: &mut writer, events });
        let mut heights = [stores.snapshots.list_heights().unwrap(), stores.snapshots.list_delta_heights().unwrap()];
        if let Some(height) = heights[1].pop_if(|_| damages_last_delta) {
            damage_delta(&data_directory, height);
        }
        let base = restorer.load_base_state(Some(&allocations_file), &(Height(0)..=Height(u64::MAX))).unwrap().unwrap();
        assert_eq!(base.get_next_height(), heights.concat().into_iter().max().unwrap_or(Height(1)), "seed {seed}");
        delta_start_count += usize::from(heights[1].contains(&base.get_next_height()));
        let restored = restorer.replay_blocks(base).unwrap();
        for header in &synced_headers {
            assert!(header.height < restored.get_next_height(), "seed {seed}");
            assert_eq!(stores.history.read_header(header.height).unwrap().as_ref(), Some(header), "seed {seed}");
        }
        let worker = SnapshotWorker {
            stores,
            throttle: Default::default(),
            events: events.clone(),
            retention: tilbury_sync::HistoryRetention::for_role(false, false),
        };
        run_process(genesis, &mut writer, &worker, restored, &mut synced_headers, random);
        drop((writer, worker));
        cut_power(&data_directory, random);
    }
    delta_start_count
}

#[tokio::test]
async fn power_losses_lose_no_final_block_and_no_published_state() {
    let loss_count: u64 = std::env::var("POWER_LOSS_COUNT").map_or(60, |text| text.parse().unwrap());
    let check_chains =
        move || (0..loss_count.div_ceil(LOSSES_PER_CHAIN)).map(|seed| check_chain(seed, false)).sum::<usize>();
    assert!(tokio::task::spawn_blocking(check_chains).await.unwrap() > 0);
}

#[tokio::test]
async fn damaged_delta_costs_only_the_execution_of_its_blocks() {
    let check_chains = || (0..2).map(|seed| check_chain(seed, true)).sum::<usize>();
    assert!(tokio::task::spawn_blocking(check_chains).await.unwrap() > 0);
}
