//! Agreement on the branch to vote for, within one term.
//!
//! A validator has one vote per height, and votes that split force a recovery with a lag above 3. So validators first
//! agree, and vote only on a *decided* block:
//!
//! - **Hold.** An ack may promise a hold: its sender then acks only descendants of the block until it is released.
//! - **Lock.** A validator acks only descendants of the block of its latest certificate, and relays that certificate.
//! - **Fast decision.** A certificate and a quorum of holds, both obtained within their own slot `s`, decide the block.
//!   Honest seats with more than a third of the stake are held, so no conflicting certificate can form.
//! - **Slow decision.** A quorum of [`Message::Lock`]s for one certificate decides its block, whatever the delays.

use std::collections::BTreeMap;

use tilbury_types::{Ack, BlockId, Slot};

use crate::block_tree::{BlockTree, Stage};
use crate::timing::{Clock, InstantMs, Timeouts};
use crate::{AckCertificate, Message};

/// Number of slots for which own acks, certificates and decisions are kept.
const MAX_RETAINED_SLOT_COUNT: usize = 32;

#[derive(Debug)]
pub(crate) struct HeldCertificate {
    pub(crate) certificate: AckCertificate,
    pub(crate) received_at: InstantMs,
    /// The slot whose proposer may not know the certificate and may prefer a rival. If it bound the ack of that slot, colluding seats could
    /// fail every honest proposal by releasing a withheld certificate to one validator just before it.
    exempt_slot: Option<Slot>,
    is_relayed: bool,
    is_lock_sent: bool,
}

impl HeldCertificate {
    /// Returns the message that spreads the certificate.
    pub(crate) fn to_message(&self) -> Message {
        let certificate = self.certificate.clone();
        if self.is_lock_sent { Message::Lock(certificate) } else { Message::Certificate(certificate) }
    }
}

/// The state of the node against which locks and holds are evaluated.
#[derive(Clone, Copy)]
pub(crate) struct AckContext<'a> {
    pub(crate) tree: &'a BlockTree,
    pub(crate) justified: BlockId,
    pub(crate) clock: &'a Clock,
    pub(crate) timeouts: &'a Timeouts,
}

impl AckContext<'_> {
    /// Returns the block that a branch must extend because of `held`. A block that nobody serves stops binding.
    fn resolve_certificate(&self, held: &HeldCertificate) -> Option<BlockId> {
        let block = self.tree.resolve_commitment(held.certificate.ack.block, self.justified)?;
        let is_recent = self.clock.get_elapsed_ms(held.received_at) < self.timeouts.retention_ms;
        (is_recent || self.tree.has_reached(block, Stage::Available)).then_some(block)
    }

    fn satisfies(&self, block: BlockId, required: Option<BlockId>) -> bool {
        required.is_none_or(|required| self.tree.extends(block, required))
    }
}

#[derive(Debug, Default)]
pub(crate) struct AckState {
    own_acks: BTreeMap<Slot, BlockId>,
    certificates: BTreeMap<Slot, HeldCertificate>,
    decisions: BTreeMap<Slot, BlockId>,
}

fn insert_bounded<T>(map: &mut BTreeMap<Slot, T>, slot: Slot, value: T) {
    map.insert(slot, value);
    if map.len() > MAX_RETAINED_SLOT_COUNT {
        map.pop_first();
    }
}

impl AckState {
    /// Iterates, from the latest slot, over the certificates that still require a block, with that block. A certificate
    /// that requires nothing releases no earlier one.
    fn iterate_binding<'a>(&self, context: AckContext<'a>) -> impl Iterator<Item = (&HeldCertificate, BlockId)> {
        self.certificates.values().rev().filter_map(move |held| Some((held, context.resolve_certificate(held)?)))
    }

    /// Returns the latest certificate that requires a block above the justified block, and that block.
    pub(crate) fn find_latest_certificate(&self, context: AckContext<'_>) -> Option<(&HeldCertificate, BlockId)> {
        self.iterate_binding(context).next()
    }

    /// Returns the block of the certificate with the highest slot, whether or not it binds.
    pub(crate) fn get_last_certified_block(&self) -> Option<BlockId> {
        self.certificates.values().next_back().map(|held| held.certificate.ack.block)
    }

    /// Returns the block of the certificate of `slot`.
    pub(crate) fn get_certified_block(&self, slot: Slot) -> Option<BlockId> {
        self.certificates.get(&slot).map(|held| held.certificate.ack.block)
    }

    /// Returns whether this node holds a certificate of `slot` or of a later slot.
    pub(crate) fn is_certified_since(&self, slot: Slot) -> bool {
        self.certificates.range(slot..).next().is_some()
    }

    /// Returns whether a certificate of `ack` could become the latest one that binds.
    pub(crate) fn is_certificate_needed(&self, context: AckContext<'_>, ack: &Ack) -> bool {
        let mut later_certificates = self.certificates.range(ack.slot..);
        ack.block.height > context.justified.height
            && later_certificates.clone().count() < MAX_RETAINED_SLOT_COUNT
            && later_certificates.all(|(slot, held)| *slot != ack.slot && context.resolve_certificate(held).is_none())
    }

    /// Returns the latest certificate whose block is in the log or about to be.
    pub(crate) fn find_durable_certificate(&self, tree: &BlockTree) -> Option<&AckCertificate> {
        let mut certificates = self.certificates.values().rev().map(|held| &held.certificate);
        certificates.find(|certificate| tree.has_reached(certificate.ack.block, Stage::Stored))
    }

    /// Iterates over the decided blocks, from the latest decision.
    pub(crate) fn iterate_decisions(&self) -> impl Iterator<Item = BlockId> {
        self.decisions.values().rev().copied()
    }

    pub(crate) fn iterate_own_acks(&self) -> impl Iterator<Item = BlockId> {
        self.own_acks.values().copied()
    }

    /// Returns the highest acked slot. Acks of future slots predate a backward jump of the clock, and do not count.
    pub(crate) fn get_last_ack_slot(&self, clock: &Clock) -> Option<Slot> {
        self.own_acks.range(..=clock.get_slot().next()).next_back().map(|(slot, _)| *slot)
    }

    /// Returns whether the lock allows an ack of `block` in `slot`.
    pub(crate) fn allows_ack(&self, context: AckContext<'_>, slot: Slot, block: BlockId) -> bool {
        let lock = self.iterate_binding(context).find(|(held, _)| held.exempt_slot != Some(slot));
        let satisfies_lock = [lock, self.find_latest_certificate(context)]
            .into_iter()
            .any(|binding| context.satisfies(block, binding.map(|(_, required)| required)));
        satisfies_lock && !self.own_acks.contains_key(&slot)
    }

    /// Returns a certificate of the slot of `block`, or of a later slot, that is known not to extend it. It proves that
    /// too few honest seats held `block` for a fast decision.
    pub(crate) fn find_conflicting_certificate(&self, tree: &BlockTree, block: BlockId) -> Option<&AckCertificate> {
        let certificates = self.certificates.range(tree.get_header(block)?.slot..);
        certificates.map(|(_, held)| &held.certificate).find(|certificate| {
            let other = certificate.ack.block;
            other.height < block.height
                || tree.find_ancestor(other, block.height).is_some_and(|ancestor| ancestor != block)
        })
    }

    pub(crate) fn record_own_ack(&mut self, ack: &Ack) {
        insert_bounded(&mut self.own_acks, ack.slot, ack.block);
    }

    pub(crate) fn is_decided(&self, slot: Slot) -> bool {
        self.decisions.contains_key(&slot)
    }

    pub(crate) fn record_decision(&mut self, ack: &Ack) {
        insert_bounded(&mut self.decisions, ack.slot, ack.block);
    }

    /// Decides the block of `ack` without the locking round, if this node holds its certificate. Returns whether it did.
    pub(crate) fn decide_early(&mut self, tree: &BlockTree, ack: &Ack) -> bool {
        let is_allowed = !self.is_decided(ack.slot) && self.are_later_acks_compatible(tree, ack);
        let Some(held) = self.certificates.get_mut(&ack.slot).filter(|held| is_allowed && held.certificate.ack == *ack)
        else {
            return false;
        };
        held.exempt_slot = None;
        self.record_decision(ack);
        true
    }

    /// Adds a verified certificate.
    pub(crate) fn record_certificate(&mut self, context: AckContext<'_>, certificate: AckCertificate) {
        let (ack, clock) = (certificate.ack, context.clock);
        let upcoming_slot = clock.get_slot_after(context.timeouts.lock_margin_ms);
        let is_on_branch = |block| context.tree.extends(block, ack.block) || context.tree.extends(ack.block, block);
        // A node without acks has just started, and may have sent a lock for this certificate in its previous run.
        let is_contested =
            self.own_acks.values().next_back().is_some_and(|acked| !context.tree.extends(*acked, ack.block))
                || !self.iterate_binding(context).all(|(_, block)| is_on_branch(block));
        let exempt_slot = (ack.slot < upcoming_slot && is_contested).then_some(upcoming_slot);
        let received_at = clock.get_now();
        let held = HeldCertificate { certificate, received_at, exempt_slot, is_relayed: false, is_lock_sent: false };
        insert_bounded(&mut self.certificates, ack.slot, held);
    }

    /// Lets each certificate bind once a timely proposal of its exempt slot would have arrived.
    pub(crate) fn expire_exemptions(&mut self, clock: &mut Clock, timeouts: &Timeouts) {
        for held in self.certificates.values_mut() {
            held.exempt_slot.take_if(|slot| clock.poll_deadline(clock.get_slot_start(*slot) + timeouts.delay_bound_ms));
        }
    }

    /// Returns the message to broadcast for the latest certificate: a lock as soon as it is allowed, and a plain relay
    /// if the certificate is new and the lock is not allowed yet.
    pub(crate) fn take_certificate_message(&mut self, context: AckContext<'_>) -> Option<Message> {
        let (held, _) = self.find_latest_certificate(context).filter(|(held, _)| !held.is_lock_sent)?;
        let certificate_slot = held.certificate.ack.slot;
        let is_binding = held.exempt_slot.is_none_or(|slot| self.own_acks.range(slot..).next().is_some());
        let may_lock = is_binding && self.are_later_acks_compatible(context.tree, &held.certificate.ack);
        let held = self.certificates.get_mut(&certificate_slot).filter(|held| may_lock || !held.is_relayed)?;
        held.is_relayed = true;
        if may_lock {
            (held.is_lock_sent, held.exempt_slot) = (true, None);
        }
        Some(held.to_message())
    }

    fn are_later_acks_compatible(&self, tree: &BlockTree, ack: &Ack) -> bool {
        self.own_acks.range(ack.slot.next()..).all(|(_, acked)| tree.extends(*acked, ack.block))
    }
}
