//! The latest statements of each seat, grouped by statement.

use std::collections::BTreeMap;

use tilbury_types::{BlsSignature, SeatIndex, Stake, Statement};

use crate::StatementSignature;

/// Number of statements that a pool keeps per seat. A seat that sends more evicts only its own lowest statements.
const MAX_STATEMENT_COUNT_PER_SEAT: usize = 8;

/// The seats that sent one statement over their authenticated connections. The signatures are not verified.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    pub(crate) stake: Stake,
    pub(crate) signatures: BTreeMap<SeatIndex, BlsSignature>,
}

#[derive(Debug, Default)]
pub(crate) struct SignaturePool {
    tallies: BTreeMap<Statement, Tally>,
    /// Ascending per seat.
    statements_by_seat: BTreeMap<SeatIndex, Vec<Statement>>,
}

impl SignaturePool {
    /// Adds the signature of `seat`, which holds `stake`. Returns the statement's new stake, or `None` for a repetition
    /// or a statement that is evicted at once.
    pub(crate) fn insert(&mut self, seat: SeatIndex, stake: Stake, signed: &StatementSignature) -> Option<Stake> {
        let statements = self.statements_by_seat.entry(seat).or_default();
        let index = statements.binary_search(&signed.statement).err()?;
        if index == 0 && statements.len() == MAX_STATEMENT_COUNT_PER_SEAT {
            return None;
        }
        statements.insert(index, signed.statement);
        if statements.len() > MAX_STATEMENT_COUNT_PER_SEAT {
            let evicted = statements.remove(0);
            self.subtract_signature(seat, stake, &evicted);
        }
        let tally = self.tallies.entry(signed.statement).or_default();
        tally.signatures.insert(seat, signed.signature);
        tally.stake.0 += stake.0;
        Some(tally.stake)
    }

    /// Removes every statement of `seat`, which holds `stake`.
    pub(crate) fn remove_seat(&mut self, seat: SeatIndex, stake: Stake) {
        for statement in self.statements_by_seat.remove(&seat).unwrap_or_default() {
            self.subtract_signature(seat, stake, &statement);
        }
    }

    fn subtract_signature(&mut self, seat: SeatIndex, stake: Stake, statement: &Statement) {
        let tally = self.tallies.get_mut(statement).expect("every statement of a seat has a tally");
        tally.signatures.remove(&seat);
        tally.stake.0 -= stake.0;
        if tally.signatures.is_empty() {
            self.tallies.remove(statement);
        }
    }

    pub(crate) fn get_tally(&self, statement: &Statement) -> Option<&Tally> {
        self.tallies.get(statement)
    }

    /// Iterates over the tallies in ascending order of statement.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = (&Statement, &Tally)> {
        self.tallies.iter()
    }

    /// Returns the statements of `seat` in ascending order.
    pub(crate) fn get_statements(&self, seat: SeatIndex) -> &[Statement] {
        self.statements_by_seat.get(&seat).map_or(&[], Vec::as_slice)
    }

    /// Returns the highest statement of `seat` that satisfies `predicate`, with its signature.
    pub(crate) fn find_latest(
        &self,
        seat: SeatIndex,
        predicate: impl Fn(&Statement) -> bool,
    ) -> Option<StatementSignature> {
        let statement = *self.get_statements(seat).iter().rfind(|statement| predicate(statement))?;
        Some(StatementSignature { statement, signature: self.tallies[&statement].signatures[&seat] })
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{Hash, Slot};

    use super::*;

    fn build_proposal(slot: u64) -> StatementSignature {
        let statement = Statement::Proposal { slot: Slot(slot), block_hash: Hash::ZERO };
        StatementSignature { statement, signature: BlsSignature::ZERO }
    }

    #[test]
    fn counts_each_seat_once() {
        let mut pool = SignaturePool::default();
        assert_eq!(pool.insert(SeatIndex(0), Stake(5), &build_proposal(1)), Some(Stake(5)));
        assert_eq!(pool.insert(SeatIndex(0), Stake(5), &build_proposal(1)), None);
        assert_eq!(pool.insert(SeatIndex(1), Stake(2), &build_proposal(1)), Some(Stake(7)));
        pool.remove_seat(SeatIndex(0), Stake(5));
        assert_eq!(pool.get_tally(&build_proposal(1).statement).unwrap().stake, Stake(2));
    }

    #[test]
    fn flood_evicts_only_the_statements_of_its_sender() {
        let mut pool = SignaturePool::default();
        pool.insert(SeatIndex(1), Stake(2), &build_proposal(1));
        for slot in 1..1000 {
            pool.insert(SeatIndex(0), Stake(5), &build_proposal(slot));
        }
        assert_eq!(pool.iter().count(), MAX_STATEMENT_COUNT_PER_SEAT + 1);
        assert_eq!(pool.get_tally(&build_proposal(1).statement).unwrap().stake, Stake(2));
        assert_eq!(pool.find_latest(SeatIndex(0), |_| true), Some(build_proposal(999)));
    }
}
