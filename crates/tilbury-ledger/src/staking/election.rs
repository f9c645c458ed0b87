//! The election rule, as a function of plain inputs.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tilbury_types::{Address, BlsPublicKey, ProtocolRules, Seat, Stake, compute_weight_cap, is_quorum};

/// A seat of the current set.
#[derive(Clone, Copy, Debug)]
pub(super) struct Incumbent {
    pub(super) owner: Address,
    pub(super) seat: Seat,
    /// Whether the seat's key is ready and, from version 5, running.
    pub(super) is_ready: bool,
    /// Whether the previous set lacks the seat's key.
    pub(super) is_new: bool,
    /// Whether the seat's key is slashed.
    pub(super) is_slashed: bool,
    /// Whether the seat proposed a block of the current term.
    pub(super) has_proposed: bool,
}

/// A candidate that is not jailed and has bonded the minimum stake, seated or not. From version 4, any stake
/// suffices for the owner of a seat.
#[derive(Clone, Copy, Debug)]
pub(super) struct Contender {
    pub(super) owner: Address,
    pub(super) stake: Stake,
    /// The most recently registered key.
    pub(super) vote_key: BlsPublicKey,
    /// Whether `vote_key` is ready and, from version 5, running.
    pub(super) is_ready: bool,
    /// Whether any key of the owner that must sign the checkpoint is not ready.
    pub(super) is_withholding: bool,
    /// Whether the authority has removed the candidate.
    pub(super) is_removed: bool,
    pub(super) is_below_minimum: bool,
}

/// The inputs of an election.
#[derive(Debug)]
pub(super) struct Election {
    pub(super) seat_count: usize,
    pub(super) max_swap_count: usize,
    pub(super) rules: ProtocolRules,
    /// In seat order.
    pub(super) incumbents: Vec<Incumbent>,
    pub(super) contenders: Vec<Contender>,
}

/// A contender with the index of its seat, if it holds one with a key that is not slashed.
type Ranked = (Contender, Option<usize>);

/// A seat of the result.
#[derive(Clone, Copy)]
struct Member {
    seat: Seat,
    is_ready: bool,
}

impl Election {
    /// Returns the elected seats, or `None` if the current set stays because their ready members hold no quorum.
    pub(super) fn elect_seats(&self) -> Option<Vec<Seat>> {
        let ranking = self.rank_contenders();
        let repeat_allowance =
            if self.rules.defers_repeated_rotations { self.fill_seats(&ranking, 0).1 } else { usize::MAX };
        let (mut members, _) = self.fill_seats(&ranking, repeat_allowance);
        if self.rules.caps_seat_weights {
            let weight_cap = compute_weight_cap(&members.iter().map(|member| member.seat.stake).collect::<Vec<_>>());
            members.iter_mut().for_each(|member| member.seat.stake = member.seat.stake.min(weight_cap));
        }
        let ready_stake = sum_stakes(members.iter().filter(|member| member.is_ready).map(|member| &member.seat));
        let seats: Vec<Seat> = members.iter().map(|member| member.seat).collect();
        is_quorum(ready_stake, sum_stakes(&seats)).then_some(seats)
    }

    /// Orders the contenders by descending stake and ascending owner, with the demoted ones last.
    fn rank_contenders(&self) -> Vec<Ranked> {
        let find_seat = |owner| self.incumbents.iter().position(|seat| seat.owner == owner && !seat.is_slashed);
        let mut ranking: Vec<Ranked> =
            self.contenders.iter().map(|contender| (*contender, find_seat(contender.owner))).collect();
        ranking.sort_unstable_by_key(|(contender, _)| (Reverse(contender.stake), contender.owner));
        self.drop_leavers(&mut ranking);
        let demoted_owners = self.find_demoted_owners(&ranking);
        ranking.sort_by_key(|(contender, _)| demoted_owners.contains(&contender.owner));
        ranking
    }

    /// Returns the number of vote keys that an election can add, and the number that it can unseat.
    fn compute_turnover_limit(&self) -> usize {
        if self.rules.limits_turnover { (self.incumbents.len() / 3).max(1) } else { usize::MAX }
    }

    /// Returns how many of the incumbents in `ranking` must keep their seats and keys, and how many need not.
    fn divide_incumbents(&self, ranking: &[Ranked]) -> (usize, usize) {
        let incumbent_count = ranking.iter().filter(|(_, index)| index.is_some()).count();
        let kept_count = self.incumbents.len().saturating_sub(self.compute_turnover_limit()).min(incumbent_count);
        (kept_count, incumbent_count - kept_count)
    }

    /// Drops those that are removed or below the minimum stake: every newcomer, and as many incumbents from the top as
    /// one election may unseat.
    fn drop_leavers(&self, ranking: &mut Vec<Ranked>) {
        let (_, mut allowance) = self.divide_incumbents(ranking);
        let mut removal_allowance = self.max_swap_count.min(self.incumbents.len() / 3);
        let mut incumbents =
            Vec::from_iter(ranking.iter().filter_map(|(contender, index)| Some((*contender, (*index)?))));
        if self.rules.limits_turnover {
            // Otherwise the remaining seats can lack a ready quorum, which discards every election.
            incumbents.sort_by_key(|(_, index)| self.incumbents[*index].is_ready);
        }
        incumbents.retain(|(contender, _)| {
            let is_leaving =
                allowance > 0 && (contender.is_below_minimum || contender.is_removed && removal_allowance > 0);
            allowance -= usize::from(is_leaving);
            removal_allowance -= usize::from(is_leaving && !contender.is_below_minimum);
            !is_leaving
        });
        ranking.retain(|(contender, index)| match index {
            Some(index) => incumbents.iter().any(|(_, staying_index)| staying_index == index),
            None => !contender.is_removed && !contender.is_below_minimum,
        });
    }

    /// Returns the owners that lose their rank because they have not signed the checkpoint.
    ///
    /// Few proposers could have censored the signatures, so they demote nobody. Version 1 requires a quorum of them,
    /// which withholding seats prevent once one other seat is offline. Demoted seats hold at most a third of the stake.
    fn find_demoted_owners(&self, ranking: &[Ranked]) -> BTreeSet<Address> {
        let total_stake = sum_stakes(self.incumbents.iter().map(|incumbent| &incumbent.seat));
        let proposers = self.incumbents.iter().filter(|incumbent| incumbent.has_proposed);
        let proposer_stake = sum_stakes(proposers.map(|incumbent| &incumbent.seat));
        let has_enough_proposers = if self.rules.has_checkpoint_duty {
            proposer_stake.0 > total_stake.0 / 2
        } else {
            is_quorum(proposer_stake, total_stake)
        };
        let (mut demoted_owners, mut allowance) = (BTreeSet::new(), Stake(total_stake.0 / 3));
        for (contender, index) in ranking.iter().rev().filter(|_| has_enough_proposers) {
            let incumbent = index.map(|index| &self.incumbents[index]);
            let is_unready = !contender.is_ready && incumbent.is_some_and(|incumbent| !incumbent.is_ready);
            let is_demotable = if self.rules.has_checkpoint_duty { contender.is_withholding } else { is_unready };
            let seat_stake = incumbent.map_or(Stake(0), |incumbent| incumbent.seat.stake);
            if let Some(remainder) = allowance.checked_sub(seat_stake).filter(|_| is_demotable) {
                allowance = remainder;
                demoted_owners.insert(contender.owner);
            }
        }
        demoted_owners
    }

    /// Selects from the top of `ranking` within the swap limit. Newcomers take the vacated seats in order. At most
    /// `repeat_allowance` seats with a new key rotate it. Also returns the number of further rotations that the limits allow.
    fn fill_seats(&self, ranking: &[Ranked], mut repeat_allowance: usize) -> (Vec<Member>, usize) {
        let (mut seats, mut newcomers) = (vec![None; self.incumbents.len()], Vec::new());
        let (kept_count, mut rotation_allowance) = self.divide_incumbents(ranking);
        let seat_count = self.seat_count.max(kept_count);
        let max_swap_count = self.max_swap_count.min(self.compute_turnover_limit()).min(seat_count - kept_count);
        let (mut member_count, mut swap_count) = (0, 0);
        for (Contender { vote_key, stake, is_ready, .. }, index) in ranking.iter().copied() {
            if member_count == seat_count {
                break;
            }
            let incumbent = index.map(|index| &self.incumbents[index]);
            let can_swap = incumbent.is_none_or(|it| it.seat.vote_key != vote_key && rotation_allowance > 0);
            let is_repeat = incumbent.is_some_and(|it| it.is_new);
            let member = if can_swap && is_ready && swap_count < max_swap_count && (!is_repeat || repeat_allowance > 0)
            {
                repeat_allowance -= usize::from(is_repeat);
                swap_count += 1;
                rotation_allowance -= usize::from(incumbent.is_some());
                Member { seat: Seat { vote_key, stake }, is_ready }
            } else if let Some(incumbent) = incumbent {
                Member { seat: Seat { stake, ..incumbent.seat }, is_ready: incumbent.is_ready }
            } else {
                continue;
            };
            member_count += 1;
            match index {
                Some(index) => seats[index] = Some(member),
                None => newcomers.push(member),
            }
        }
        let mut newcomers = newcomers.into_iter();
        let mut members: Vec<_> = seats.into_iter().filter_map(|seat| seat.or_else(|| newcomers.next())).collect();
        members.extend(newcomers);
        (members, rotation_allowance.min(max_swap_count - swap_count))
    }
}

fn sum_stakes<'a>(seats: impl IntoIterator<Item = &'a Seat>) -> Stake {
    Stake(seats.into_iter().map(|seat| seat.stake.0).sum())
}
