//! The model of a till: sales with payments, late payments, cancellations, expiry, kills, pruning, a wrong clock, and a
//! gateway that withholds. It is checked against the payments on the chain.

mod accidents;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tilbury_api::ServerMessage;
use tilbury_types::{Amount, AssetId, Height, Reference, ShortBytes};

use super::chain::Chain;
use super::process::{FallibleTerminal, Process};
use super::seeds::{DEFAULT_SEED_COUNT, assert_no_violation, create_directory};
use crate::guard::Guard;
use crate::{Checkout, Invoice, InvoiceStatus, Outcome, PaymentRecord, Settlement, Terminal, prune_payment_records};
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_test_support::guard::assert_guards_are_needed;

const STEP_COUNT: usize = 168;
/// A clock that is 5 s ahead from the start cannot be told from a delay.
const MAX_EXPIRY_ERROR_MS: u64 = 7000;
const PRICE: u64 = 10;

type Verdict = Result<(), String>;

#[derive(Default)]
struct Sale {
    payment_reference: Reference,
    /// The value of [`Till::run_count`] at its opening.
    run_count: usize,
    expiry_ms: Option<u64>,
    /// The payments of the exact price, in sequence order.
    exact_sequences: Vec<u64>,
    /// The first outcome that the till reported in any way.
    outcome: Option<InvoiceStatus>,
    release_count: usize,
}

struct Till {
    random: StdRng,
    chain: Chain,
    path: PathBuf,
    process: Option<Process<FallibleTerminal>>,
    /// Number of processes that have started.
    run_count: usize,
    is_write_failing: Rc<Cell<bool>>,
    /// The time by which the local clock is ahead.
    clock_offset_ms: i64,
    sales: Vec<Sale>,
    /// The sale and the amount of each payment on the chain.
    payments: Vec<(usize, u64)>,
    /// How often each payment was reported, and whether it has released goods.
    reports: BTreeMap<u64, (usize, bool)>,
    refunded_sequences: BTreeSet<u64>,
    /// Whether the process has had a current audit while the local clock was not far ahead.
    is_clock_confirmed: bool,
    log: Vec<String>,
}

fn get_reference(sale_index: usize) -> ShortBytes {
    ShortBytes::new(sale_index.to_string().as_bytes()).unwrap()
}

impl Till {
    fn update_clock(&self) {
        self.chain.set_clock(self.clock_offset_ms);
    }

    fn run_steps(&mut self) -> Verdict {
        self.get_process();
        let checkout = Checkout::open(&self.path).unwrap();
        self.open_sale(&checkout)?;
        self.deliver_records(0)?;
        for _ in 0..STEP_COUNT {
            let sale_index = self.sales.len().saturating_sub(self.random.random_range(1..4));
            match self.random.random_range(0..139) {
                0..12 => self.open_sale(&checkout)?,
                12..30 => self.pay_sale(sale_index),
                30..48 => self.chain.advance_time(self.random.random_range(0..20)),
                48..66 => self.follow_gateway()?,
                66..74 => self.withhold_payments()?,
                74..78 => self.pass_payment()?,
                78..82 => self.fill_gap()?,
                82..87 => self.cancel_sale(&checkout, sale_index)?,
                87..91 => self.accept_payments(&checkout, sale_index)?,
                91..95 => self.kill_process(),
                95..97 => drop(prune_payment_records::<Terminal>(&self.path, self.chain.get_time_ms()).unwrap()),
                100..110 => self.refund_payment(),
                110..116 => self.examine_refund(),
                116..124 => self.accept_for_new_sale(&checkout)?,
                124..127 => self.follow_lagging_gateway(&checkout)?,
                127..130 => self.stop_process(),
                130..133 => self.copy_within_commit()?,
                133..139 => self.deliver_records(4)?,
                _ => self.clock_offset_ms = [0, -50_000, 5_000, 3_600_000][self.random.random_range(0..4)],
            }
            self.update_clock();
            self.process.iter().for_each(|process| _ = process.recorder.update_clock_offset().unwrap());
            (0..self.sales.len()).try_for_each(|index| self.check_status(&checkout, index))?;
        }
        self.chain.advance_time(2 * 3_600_000 / 750);
        self.follow_gateway()?;
        (0..self.payments.len()).try_for_each(|_| self.fill_gap())?;
        self.follow_gateway()?;
        self.check_refunds()?;
        self.deliver_records(self.chain.get_payment_count())?;
        for index in 0..self.sales.len() {
            self.check_status(&checkout, index)?;
            if self.sales[index].expiry_ms.is_some() && self.sales[index].outcome.is_none() {
                return Err(format!("sale {index} has no outcome after its expiry"));
            }
        }
        let unaccounted =
            (1..=self.payments.len() as u64).find(|it| self.reports.get(it).is_none_or(|report| report.0 != 1));
        unaccounted.map_or(Ok(()), |sequence| Err(format!("payment {sequence} is not accounted for once")))
    }

    fn open_sale(&mut self, checkout: &Checkout) -> Verdict {
        let invoice = Invoice { reference: get_reference(self.sales.len()), asset: AssetId(0), amount: Amount(PRICE) };
        let validity = self.random.random_bool(0.8).then(|| Duration::from_secs(self.random.random_range(1..20)));
        let request = checkout.open_invoice(&invoice, validity).unwrap();
        let expiry_ms = request.expiry_ms;
        self.log.push(format!("sale {} expires at {expiry_ms:?}", self.sales.len()));
        self.sales.push(Sale {
            payment_reference: Reference::Invoice(request.reference),
            run_count: self.run_count,
            expiry_ms,
            ..Sale::default()
        });
        match expiry_ms.zip(validity).filter(|_| self.is_clock_confirmed) {
            Some((expiry_ms, validity))
                if expiry_ms.abs_diff(self.chain.get_time_ms() + validity.as_millis() as u64) > MAX_EXPIRY_ERROR_MS =>
            {
                Err(format!("an invoice for {validity:?} at {} expires at {expiry_ms}", self.chain.get_time_ms()))
            }
            _ => Ok(()),
        }
    }

    fn pay_sale(&mut self, sale_index: usize) {
        let amount = [PRICE, PRICE, PRICE / 2, PRICE + 1][self.random.random_range(0..4)];
        self.chain.append_payment(self.chain.build_transfer(amount, self.sales[sale_index].payment_reference.clone()));
        self.payments.push((sale_index, amount));
        let sequence = self.payments.len() as u64;
        self.sales[sale_index].exact_sequences.extend((amount == PRICE).then_some(sequence));
        self.log.push(format!(
            "payment {sequence} of {amount} for sale {sale_index} at {}",
            self.chain.get_payment_time_ms(sequence)
        ));
    }

    fn get_process(&mut self) -> &mut Process<FallibleTerminal> {
        self.update_clock();
        self.process.get_or_insert_with(|| {
            self.run_count += 1;
            let handler = FallibleTerminal { is_failing: self.is_write_failing.clone() };
            Process::start(&self.chain, &self.path, None, handler).unwrap()
        })
    }

    fn stop_process(&mut self) {
        self.process = None;
        self.is_clock_confirmed = false;
    }

    /// Kills the process while it writes the next payment.
    fn kill_process(&mut self) {
        let next_sequence = self.get_process().cursor.next_sequence;
        let mut process = self.process.take().unwrap();
        self.is_clock_confirmed = false;
        self.is_write_failing.set(true);
        if let Some(kind) = self.chain.prove_payment(next_sequence).and_then(|message| process.verify_message(message))
        {
            process.commit_event(kind).unwrap_err();
        }
        self.is_write_failing.set(false);
    }

    fn deliver_message(&mut self, message: ServerMessage) -> Verdict {
        let records = self.get_process().deliver_message(message).unwrap();
        self.check_records(records)
    }

    fn follow_gateway(&mut self) -> Verdict {
        for sequence in self.get_process().cursor.next_sequence..=self.chain.get_payment_count() {
            self.deliver_message(self.chain.prove_payment(sequence).unwrap())?;
        }
        self.is_clock_confirmed |= self.clock_offset_ms <= 5000;
        self.deliver_message(self.chain.prove_account(self.chain.get_finalized_height()))
    }

    /// Answers audits with the latest block and with an older one, and sends no payment.
    fn withhold_payments(&mut self) -> Verdict {
        let height = self.chain.get_finalized_height().0;
        let heights = [height, height.saturating_sub(self.random.random_range(0..10)).max(1)];
        heights.into_iter().try_for_each(|height| self.deliver_message(self.chain.prove_account(Height(height))))
    }

    /// Claims that the next payment is pruned.
    fn pass_payment(&mut self) -> Verdict {
        let sequence = self.get_process().cursor.next_sequence;
        let process = self.process.as_mut().unwrap();
        process.deliver_gap(&self.chain);
        self.log.push(format!("gap {sequence}"));
        if process.cursor.next_sequence > sequence && process.recorder.is_complete().unwrap() {
            return Err(format!("the till is complete without payment {sequence}"));
        }
        Ok(())
    }

    fn fill_gap(&mut self) -> Verdict {
        let Some(process) = self.process.as_mut() else { return Ok(()) };
        let Some(gap) = process.recorder.read_gaps().unwrap().pop() else { return Ok(()) };
        let records = process.fill_payment(&self.chain, *gap.start()).unwrap();
        self.check_records(records)
    }

    fn is_in_time(&self, sale: &Sale, sequence: u64) -> bool {
        sale.expiry_ms.is_none_or(|expiry_ms| self.chain.get_payment_time_ms(sequence) <= expiry_ms)
    }

    fn check_records(&mut self, records: Vec<PaymentRecord>) -> Verdict {
        for PaymentRecord { payment, outcome, .. } in records {
            let (sequence, (sale_index, amount)) = (payment.sequence, self.payments[payment.sequence as usize - 1]);
            self.log.push(format!("payment {sequence}: {outcome:?}"));
            self.reports.entry(sequence).or_default().0 += 1;
            let sale = &self.sales[sale_index];
            let is_due = amount == PRICE && sale.outcome.is_none() && self.is_in_time(sale, sequence);
            let valid_outcome = if sale.run_count == self.run_count { Outcome::Fulfilled } else { Outcome::Recorded };
            let is_expected = if is_due { outcome == valid_outcome } else { matches!(outcome, Outcome::Parked(_)) };
            if !is_expected {
                return Err(format!(
                    "payment {sequence} for sale {sale_index}, which is {:?}, is {outcome:?}",
                    sale.outcome
                ));
            }
            if is_due {
                self.record_release(sale_index, &[sequence])?;
            }
        }
        Ok(())
    }

    fn record_release(&mut self, sale_index: usize, sequences: &[u64]) -> Verdict {
        self.sales[sale_index].release_count += 1;
        for sequence in sequences {
            if std::mem::replace(&mut self.reports.entry(*sequence).or_default().1, true) {
                return Err(format!("payment {sequence} has released goods twice"));
            }
        }
        self.record_outcome(sale_index, InvoiceStatus::Paid { sequence: sequences[sequences.len() - 1] })
    }

    fn record_outcome(&mut self, sale_index: usize, status: InvoiceStatus) -> Verdict {
        // The model `sales` checks which paid sales are released.
        let status = match status {
            InvoiceStatus::Recorded { sequence, settlement: Settlement::Pending } => InvoiceStatus::Paid { sequence },
            status => status,
        };
        let sale = &mut self.sales[sale_index];
        let is_paid = matches!(status, InvoiceStatus::Paid { .. });
        match *sale.outcome.get_or_insert(status) {
            outcome if outcome == status && sale.release_count == usize::from(is_paid) => Ok(()),
            outcome => {
                Err(format!("sale {sale_index} is {outcome:?} and {status:?}, with {} releases", sale.release_count))
            }
        }
    }

    fn cancel_sale(&mut self, checkout: &Checkout, sale_index: usize) -> Verdict {
        let Ok(state) = checkout.cancel_invoice(&get_reference(sale_index)) else { return Ok(()) };
        self.log.push(format!("cancellation of sale {sale_index}: {:?}", state.status));
        self.record_outcome(sale_index, state.status)
    }

    fn accept_payments(&mut self, checkout: &Checkout, sale_index: usize) -> Verdict {
        let reference = get_reference(sale_index);
        let parked_payments = checkout.read_invoice(&reference).unwrap().parked_payments;
        if checkout.accept_audited_payments(&reference, &[]).is_err() {
            return Ok(());
        }
        let sequences: Vec<_> = parked_payments.iter().map(|record| record.payment.sequence).collect();
        self.log.push(format!("payments {sequences:?} accepted for sale {sale_index}"));
        if sequences.iter().map(|sequence| self.payments[*sequence as usize - 1].1).sum::<u64>() < PRICE {
            return Err(format!("sale {sale_index} is underpaid"));
        }
        self.record_release(sale_index, &sequences)
    }

    fn check_status(&mut self, checkout: &Checkout, sale_index: usize) -> Verdict {
        let (status, sale) =
            (checkout.read_invoice(&get_reference(sale_index)).unwrap().status, &self.sales[sale_index]);
        let mut timely_sequences = sale.exact_sequences.iter().filter(|sequence| self.is_in_time(sale, **sequence));
        let paid_time_ms = timely_sequences.next().map(|sequence| self.chain.get_payment_time_ms(*sequence));
        let is_false = match status {
            InvoiceStatus::Expired => paid_time_ms.is_some() || sale.expiry_ms >= Some(self.chain.get_time_ms()),
            InvoiceStatus::Open { unpaid_until_ms } => paid_time_ms.is_some_and(|time_ms| time_ms < unpaid_until_ms),
            _ => false,
        };
        if is_false || (sale.outcome.is_some() && !status.is_outcome()) {
            return Err(format!("sale {sale_index} is {status:?}, and was paid in time at {paid_time_ms:?}"));
        }
        if status.is_outcome() { self.record_outcome(sale_index, status) } else { Ok(()) }
    }
}

fn find_violation(seed: u64) -> Option<String> {
    let directory = create_directory();
    let mut till = Till {
        random: StdRng::seed_from_u64(seed),
        chain: Chain::new(),
        path: directory.path().join("till.db"),
        process: None,
        run_count: 0,
        is_write_failing: Rc::default(),
        clock_offset_ms: 0,
        sales: Vec::new(),
        payments: Vec::new(),
        reports: BTreeMap::new(),
        refunded_sequences: BTreeSet::new(),
        is_clock_confirmed: false,
        log: Vec::new(),
    };
    let result = till.run_steps();
    SIMULATED_TIMES_MS.set(None);
    Some(format!("seed {seed}: {}\n{}", result.err()?, till.log.join("\n")))
}

#[test]
fn each_invoice_has_one_true_outcome_and_each_payment_is_accounted_for_once() {
    assert_no_violation(find_violation);
}

#[test]
fn disabling_any_guard_causes_a_violation() {
    use Guard::*;
    let guards = [
        Cancellation,
        LatePayment,
        BlockTime,
        ExpiryAfterGap,
        OpenGap,
        Checksum,
        RefundBesideGap,
        UnexaminedRefund,
        TimeLowerBound,
        ClockStep,
        UndeliveredRecord,
    ];
    assert_guards_are_needed(&guards, DEFAULT_SEED_COUNT, find_violation);
}
