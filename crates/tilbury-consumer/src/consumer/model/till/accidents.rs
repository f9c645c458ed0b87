//! The till's steps with refunds, a webhook, lagging gateways, and copies of its database.

use std::fs;
use std::path::Path;

use rand::RngExt;

use super::{Process, Till, Verdict, create_directory, get_reference};
use crate::database::access::open_any_database;
use crate::tables::consumer_row::read_webhook_position;
use crate::{Checkout, Outcome, PaymentRecord, Terminal, read_payment_records};

const PAGE_SIZE: usize = 4096;

fn read_records(path: &Path) -> Vec<PaymentRecord> {
    read_payment_records::<Terminal>(path, 1, u32::MAX).unwrap()
}

impl Till {
    fn select_recent_payment(&mut self) -> Option<u64> {
        self.chain.get_payment_count().checked_sub(self.random.random_range(0..3)).filter(|sequence| *sequence > 0)
    }

    pub(super) fn refund_payment(&mut self) {
        if let Some(sequence) = self.select_recent_payment().filter(|it| self.refunded_sequences.insert(*it)) {
            self.log.push(format!("refund of payment {sequence}"));
            self.chain.append_refund(sequence);
        }
    }

    /// A gateway serves one of the unexamined outgoing receipts.
    pub(super) fn examine_refund(&mut self) {
        if let Some(gap) = self.get_process().recorder.read_refund_gaps(0).unwrap().pop() {
            self.process.as_mut().unwrap().examine_refund(&self.chain, self.random.random_range(gap));
        }
    }

    /// Checks that the till finds the refund of each parked payment once gateways serve every receipt.
    pub(super) fn check_refunds(&mut self) -> Verdict {
        (0..self.refunded_sequences.len()).for_each(|_| self.examine_refund());
        let is_wrong = |record: &PaymentRecord| {
            matches!(record.outcome, Outcome::Parked(_))
                && record.refunds.is_empty() == self.refunded_sequences.contains(&record.payment.sequence)
        };
        let record = read_records(&self.path).into_iter().find(is_wrong);
        record.map_or(Ok(()), |it| Err(format!("payment {} has the refunds {:?}", it.payment.sequence, it.refunds)))
    }

    /// Answers the request of [`Checkout::audit_and_accept_payments`].
    fn audit_next_block(&mut self) -> Verdict {
        self.chain.advance_time(0);
        self.follow_gateway()
    }

    fn accept_audited_payment(&mut self, checkout: &Checkout, sequence: u64) -> Result<bool, String> {
        let sale_index = self.sales.len();
        self.open_sale(checkout)?;
        if checkout.accept_audited_payments(&get_reference(sale_index), &[sequence]).is_err() {
            return Ok(false);
        }
        self.log.push(format!("payment {sequence} accepted for sale {sale_index}"));
        if self.refunded_sequences.contains(&sequence) {
            return Err(format!("payment {sequence} was accepted after its refund"));
        }
        self.record_release(sale_index, &[sequence]).map(|()| true)
    }

    pub(super) fn accept_for_new_sale(&mut self, checkout: &Checkout) -> Verdict {
        self.audit_next_block()?;
        self.select_recent_payment().map_or(Ok(()), |it| self.accept_audited_payment(checkout, it).map(drop))
    }

    /// Advances a webhook by at most `max_count` payments, and checks that each processed one still has its record.
    pub(super) fn deliver_records(&self, max_count: u64) -> Verdict {
        let database = open_any_database(&self.path).unwrap();
        let (mut sequence, records) =
            (read_webhook_position(&database).unwrap().unwrap_or(1), read_records(&self.path));
        let end_sequence = sequence + max_count;
        while sequence < end_sequence && self.reports.contains_key(&sequence) {
            if records.iter().all(|record| record.payment.sequence != sequence) {
                return Err(format!("payment {sequence} was pruned before its delivery"));
            }
            sequence += 1;
        }
        database
            .execute("UPDATE webhook SET next_sequence = ?", [sequence])
            .map(drop)
            .map_err(|error| error.to_string())
    }

    /// A gateway replays the chain 30 s late, or stays at one block as in a stall, and the cashier opens a sale.
    pub(super) fn follow_lagging_gateway(&mut self, checkout: &Checkout) -> Verdict {
        let first_height = self.chain.get_finalized_height();
        self.chain.advance_time(6);
        let second_height = [first_height, self.chain.get_finalized_height()][self.random.random_range(0..2)];
        for (empty_slot_count, height) in [(30, first_height), (6, second_height)] {
            self.chain.advance_time(empty_slot_count);
            self.deliver_message(self.chain.prove_account(height))?;
        }
        self.open_sale(checkout)
    }

    /// Starts a terminal on each file that a kill between two page writes of the next payment's commit leaves.
    pub(super) fn copy_within_commit(&mut self) -> Verdict {
        let sequence = self.get_process().cursor.next_sequence;
        let Some(message) = self.chain.prove_payment(sequence) else { return Ok(()) };
        let old_bytes = fs::read(&self.path).unwrap();
        self.deliver_message(message)?;
        let new_bytes = fs::read(&self.path).unwrap();
        let is_changed = |end: &usize| old_bytes[end - PAGE_SIZE..*end] != new_bytes[end - PAGE_SIZE..*end];
        for size in (PAGE_SIZE..old_bytes.len()).step_by(PAGE_SIZE).filter(is_changed) {
            let directory = create_directory();
            let path = directory.path().join("copy.db");
            fs::write(&path, [&new_bytes[..size], &old_bytes[size..]].concat()).unwrap();
            if Process::start_terminal(&self.chain, &path, None).is_ok() {
                let state =
                    Checkout::open(&path).unwrap().read_invoice(&get_reference(self.payments[sequence as usize - 1].0));
                let is_released = read_records(&path)
                    .iter()
                    .any(|it| it.payment.sequence == sequence && !matches!(it.outcome, Outcome::Parked(_)));
                if is_released && !state.unwrap().status.is_outcome() {
                    return Err(format!("a copy has released payment {sequence}, and its invoice is open"));
                }
            }
        }
        Ok(())
    }
}
