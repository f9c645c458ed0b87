//! A node's block log and signer file. Writes reach the disk in order, and a crash loses a suffix of the unsynced ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::RngExt;
use tilbury_consensus::{DurableState, PersistId, SignerState};
use tilbury_types::{Block, FinalityProof, Hash, Height};

use crate::{DamagedFiles, DiskDamage, Random};

#[derive(Clone, Debug)]
pub(crate) enum Write {
    Block(Arc<Block>),
    State(DurableState),
    Finality(Box<FinalityProof>),
    Signer(Option<SignerState>),
    /// Stores nothing. The driver answers this request once every earlier write is synced.
    Barrier(PersistId),
}

/// What a restart would read.
#[derive(Default)]
pub(crate) struct DiskContent {
    pub(crate) blocks: BTreeMap<Hash, Arc<Block>>,
    pub(crate) state: DurableState,
    /// The stored finality proofs, in ascending order of height.
    pub(crate) proofs: Vec<FinalityProof>,
    pub(crate) signer_state: Option<SignerState>,
}

impl DiskContent {
    pub(crate) fn get_finalized_height(&self) -> Height {
        self.proofs.last().map_or(Height(0), |proof| proof.get_proven_header().height)
    }

    fn apply_write(&mut self, write: &Write) {
        match write {
            Write::Block(block) => drop(self.blocks.insert(block.header.compute_hash(), block.clone())),
            Write::State(state) => self.state = state.clone(),
            Write::Finality(proof) => self.proofs.push((**proof).clone()),
            Write::Signer(signer_state) => self.signer_state = *signer_state,
            Write::Barrier(_) => {}
        }
    }
}

#[derive(Default)]
pub(crate) struct Disk {
    pub(crate) content: DiskContent,
    synced_writes: Vec<Write>,
    pending_writes: VecDeque<Write>,
}

impl Disk {
    pub(crate) fn append_writes(&mut self, writes: Vec<Write>) {
        self.pending_writes.extend(writes);
    }

    /// Makes the oldest `write_count` pending writes durable, and returns them.
    pub(crate) fn sync_writes(&mut self, write_count: usize) -> &[Write] {
        let first_index = self.synced_writes.len();
        self.synced_writes.extend(self.pending_writes.drain(..write_count));
        self.synced_writes[first_index..].iter().for_each(|write| self.content.apply_write(write));
        &self.synced_writes[first_index..]
    }

    /// Replaces the signer file of a node that is not running.
    pub(crate) fn replace_signer_file(&mut self, signer_state: SignerState) {
        self.pending_writes.push_back(Write::Signer(Some(signer_state)));
        self.sync_writes(1);
    }

    /// Loses a random suffix of the pending writes.
    pub(crate) fn cut_power(&mut self, random: &mut Random) {
        let max_count = if random.random() { self.pending_writes.len() } else { 0 };
        self.sync_writes(random.random_range(0..=max_count));
        self.pending_writes.clear();
    }

    /// Applies `damage` to the disk of a node that is not running.
    pub(crate) fn apply_damage(&mut self, damage: DiskDamage, random: &mut Random) {
        let write_count = self.synced_writes.len();
        let (files, kept_count) = match damage {
            DiskDamage::None => return,
            DiskDamage::Wipe(files) => (files, 0),
            DiskDamage::Rollback(files) if random.random() => {
                (files, write_count.saturating_sub(random.random_range(1..=20)))
            }
            DiskDamage::Rollback(files) => (files, random.random_range(0..=write_count)),
        };
        let is_intact = |write: &Write| match write {
            Write::Signer(_) => files == DamagedFiles::Log,
            _ => files == DamagedFiles::Signer,
        };
        let intact_writes = self.synced_writes.split_off(kept_count).into_iter().filter(is_intact);
        self.synced_writes.extend(intact_writes);
        *self = Self { pending_writes: std::mem::take(&mut self.synced_writes).into(), ..Self::default() };
        self.sync_writes(self.pending_writes.len());
    }
}
