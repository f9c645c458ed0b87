//! When each terminal of the fleet has an open invoice, and so its second connection.

use std::collections::{HashMap, HashSet, VecDeque};

use anyhow::Result;
use rayon::prelude::*;
use tilbury_types::ResultCode;

use crate::load::Schedule;
use crate::plan::Plan;

/// Time from the opening of an invoice to the payer's submission.
const INVOICE_LEAD_US: u64 = 3_000_000;
/// Time after the submission at which an unpaid invoice expires. It is a transfer's default validity.
const INVOICE_VALIDITY_US: u64 = 60_000_000;
/// No payment is verified sooner, so the invoice of one is still open this long after its submission.
const MIN_LATENCY_US: u64 = 500_000;

/// Invoices of one terminal that are open without a pause. Times are those of the plan.
struct Sale {
    first_at_us: u64,
    last_at_us: u64,
    /// Number of the terminal's payments up to the last of this sale.
    end_payment_count: u64,
}

/// The sales of one terminal that have not ended, in order.
#[derive(Default)]
pub(super) struct Sales(VecDeque<Sale>);

impl Sales {
    /// Returns the sales of each of `accounts` that `plan` pays.
    pub(super) fn plan_sales(plan: &Plan, accounts: impl Iterator<Item = u32>) -> Result<HashMap<u32, Self>> {
        let (accounts, schedule) = (HashSet::<u32>::from_iter(accounts), Schedule::load(plan)?);
        let list_payments = |shard_index| {
            let mut payments = Vec::new();
            for planned in schedule.list_transactions(shard_index) {
                let legs = planned.legs.iter().filter(|leg| accounts.contains(&leg.recipient));
                let paid_legs = legs.filter(|leg| leg.expected_code.is_none_or(|code| code == ResultCode::SUCCESS));
                payments.extend(paid_legs.map(|leg| (leg.recipient, planned.at_us)));
            }
            payments
        };
        let shard_payments: Vec<_> = (0..plan.load_shard_count).into_par_iter().map(list_payments).collect();
        let mut times_us: HashMap<u32, Vec<u64>> = HashMap::new();
        for (account, at_us) in shard_payments.into_iter().flatten() {
            times_us.entry(account).or_default().push(at_us);
        }
        Ok(times_us.into_iter().map(|(account, times_us)| (account, Self::from_times(times_us))).collect())
    }

    fn from_times(mut times_us: Vec<u64>) -> Self {
        times_us.sort_unstable();
        let (mut sales, mut end_payment_count) = (VecDeque::new(), 0);
        for times_us in times_us.chunk_by(|earlier, later| later - earlier <= INVOICE_LEAD_US + MIN_LATENCY_US) {
            end_payment_count += times_us.len() as u64;
            sales.push_back(Sale {
                first_at_us: times_us[0],
                last_at_us: times_us[times_us.len() - 1],
                end_payment_count,
            });
        }
        Self(sales)
    }

    /// Returns whether an invoice is open at the Unix time `now_us`, after `payment_count` payments in a run that starts
    /// at `start_us`, and when that changes without a payment.
    pub(super) fn get_state(&mut self, start_us: u64, now_us: u64, payment_count: u64) -> (bool, Option<u64>) {
        let get_expiry_us = |sale: &Sale| start_us + sale.last_at_us + INVOICE_VALIDITY_US;
        let has_ended = |sale: &mut Sale| sale.end_payment_count <= payment_count || get_expiry_us(sale) <= now_us;
        while self.0.pop_front_if(has_ended).is_some() {}
        self.0.front().map_or((false, None), |sale| match start_us + sale.first_at_us - INVOICE_LEAD_US {
            opening_us if opening_us > now_us => (false, Some(opening_us)),
            _ => (true, Some(get_expiry_us(sale))),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invoice_is_open_from_before_its_payment_until_it_is_verified_or_expires() {
        const SECOND_US: u64 = 1_000_000;
        let mut sales = Sales::from_times([30, 10, 12].map(|seconds| seconds * SECOND_US).into());
        let mut get_state = |now_s, payment_count| {
            let (is_open, change_us) = sales.get_state(100 * SECOND_US, now_s * SECOND_US, payment_count);
            (is_open, change_us.map(|time_us| time_us / SECOND_US))
        };
        assert_eq!(get_state(100, 0), (false, Some(107)));
        assert_eq!(get_state(112, 1), (true, Some(172)));
        assert_eq!(get_state(114, 2), (false, Some(127)));
        assert_eq!(get_state(127, 2), (true, Some(190)));
        assert_eq!(get_state(190, 2), (false, None));
    }
}
