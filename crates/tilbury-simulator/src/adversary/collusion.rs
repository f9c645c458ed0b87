//! The vote-splitting attack.
//!
//! A colluder shows its block to just enough honest validators for a certificate, and so late that the others cannot
//! fetch it in time. The colluders withhold their acks, so that only they hold the certificate. They then propose a
//! rival block. Once that has a certificate too, they release each certificate to a different group, and withhold
//! their own votes. Other certificates go to random groups after random delays.

use rand::RngExt;
use rand::seq::SliceRandom;
use tilbury_consensus::{AckCertificate, Message};
use tilbury_types::{Ack, BlockId, QuorumSignature, Statement};

use super::Delivery;
use crate::Strategy::{self, Collude, ColludeAndForge};
use crate::checks::CheckResult;
use crate::keys::{IndexedSet, ValidatorMask, sign_statement};
use crate::simulation::Simulation;

const COLLUSION: &[Strategy] = &[Collude, ColludeAndForge];

impl Simulation<'_, '_> {
    /// Lets the colluders choose who learns, and when, of a certificate that their signatures would complete.
    pub(crate) fn exploit_certificate(
        &mut self,
        statement: Statement,
        set: &IndexedSet,
        signers: ValidatorMask,
    ) -> CheckResult {
        if self.adversary.list_validators(COLLUSION).is_empty() {
            return Ok(());
        }
        let Statement::Ack(ack) = statement else {
            let delivery = self.draw_delivery();
            return if self.random.random() { self.send_signatures(COLLUSION, statement, &delivery) } else { Ok(()) };
        };
        let bitmap = set.to_bitmap(signers);
        let aggregate = sign_statement(&self.chain_id, &statement, set.to_mask(&bitmap).iter());
        let certificate = AckCertificate { ack, signature: QuorumSignature { signers: bitmap, aggregate } };
        let is_rival = |withheld: &mut AckCertificate| {
            let is_ancestor =
                self.store.find_ancestor(&ack.block.hash, withheld.ack.block.height).map(|stored| stored.id)
                    == Some(withheld.ack.block);
            withheld.ack.term == ack.term && !is_ancestor
        };
        if let Some(withheld) = self.adversary.withheld_certificate.take_if(is_rival) {
            return self.release_rival_certificates(withheld, certificate, signers);
        }
        match self.random.random_range(0..4) {
            0 => {
                let delivery = self.draw_delivery();
                return self.release_certificate(&certificate, &delivery);
            }
            // One validator decides at the last moment of the slot, and the others learn of it in the next slot.
            1 => {
                let mut recipients = self.list_honest_nodes();
                recipients.truncate(self.random.random_range(1..=recipients.len().div_ceil(3)));
                let delivery = self.deliver_at_slot_end(recipients, ack);
                self.release_certificate(&certificate, &delivery)?;
            }
            _ => {}
        }
        self.adversary.withheld_certificate = Some(certificate);
        Ok(())
    }

    /// Returns the parent of the block whose certificate is withheld, if `validator` can build a rival on it.
    pub(super) fn find_rival_parent(&mut self, validator: usize) -> Option<BlockId> {
        let block = self.adversary.withheld_certificate.as_ref()?.ack.block;
        let parent = self.store.iterate_chain(&block.hash).nth(1)?.id;
        let process = self.nodes[validator].get_process();
        let is_open = parent.height >= process.status.justified.height;
        (is_open && process.ledger.get_child_sets(&parent.hash).is_some()).then_some(parent)
    }

    fn deliver_at_slot_end(&mut self, recipients: Vec<usize>, ack: Ack) -> Delivery {
        let arrival_ms = self.store.parameters.get_slot_start_ms(ack.slot.next()) - self.random.random_range(1..=60);
        Delivery { recipients, arrival_delay_ms: arrival_ms.saturating_sub(self.get_now_ms()) }
    }

    /// Releases `later` to validators that acked it, and `earlier` to the others.
    fn release_rival_certificates(
        &mut self,
        earlier: AckCertificate,
        later: AckCertificate,
        later_signers: ValidatorMask,
    ) -> CheckResult {
        let (later_group, mut earlier_group): (Vec<usize>, Vec<usize>) =
            self.list_honest_nodes().into_iter().partition(|node| later_signers.contains(*node));
        earlier_group.shuffle(&mut self.random);
        self.release_certificate(&earlier, &Delivery { recipients: earlier_group, arrival_delay_ms: 0 })?;
        self.release_certificate(&later, &Delivery { recipients: later_group, arrival_delay_ms: 0 })
    }

    /// Sends the colluders' acks, locks or both for `certificate`, and sometimes their votes.
    fn release_certificate(&mut self, certificate: &AckCertificate, delivery: &Delivery) -> CheckResult {
        let ack = certificate.ack;
        let (has_acks, has_locks) =
            [(true, false), (false, true), (true, true), (true, true)][self.random.random_range(0..4)];
        if has_acks {
            self.send_signatures(COLLUSION, Statement::Ack(ack), delivery)?;
        }
        if has_locks {
            for validator in self.adversary.list_validators(COLLUSION) {
                self.deliver_message(validator, Message::Lock(certificate.clone()), delivery)?;
            }
        }
        if self.random.random_ratio(1, 4) {
            let delivery = self.draw_delivery();
            self.send_signatures(COLLUSION, Statement::Vote(self.build_vote(ack.term, ack.block)), &delivery)?;
        }
        Ok(())
    }
}
