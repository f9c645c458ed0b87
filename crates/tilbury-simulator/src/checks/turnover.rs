//! From protocol version 4, an election adds and unseats at most a third of the seats.

use tilbury_ledger::StakingView;
use tilbury_types::{Seat, Stake};

use super::violation::{CheckResult, Violation};

/// Checks the election of the block after which the state is `view`.
pub(super) fn check_turnover(view: &StakingView) -> CheckResult {
    let count_missing = |seats: &[Seat], others: &[Seat]| {
        seats.iter().filter(|seat| others.iter().all(|other| other.vote_key != seat.vote_key)).count()
    };
    let seated = view.candidates.iter().filter(|candidate| candidate.seat.is_some());
    let forced_count = seated.filter(|candidate| candidate.is_jailed || candidate.stake == Stake(0)).count();
    let limit = (view.validator_set.len() / 3).max(1);
    let is_bounded = count_missing(&view.elected_set, &view.validator_set) <= limit
        && count_missing(&view.validator_set, &view.elected_set) <= limit.max(forced_count);
    is_bounded.then_some(()).ok_or(Violation::ExcessiveTurnover(view.elected_term))
}
