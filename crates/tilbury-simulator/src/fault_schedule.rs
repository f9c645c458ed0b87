//! Starts and ends the faults of a scenario.

use std::collections::BTreeMap;

use tilbury_types::Term;

use crate::checks::Safety;
use crate::cluster::Cluster;
use crate::event_log::Logger;
use crate::keys::FaultyValidators;
use crate::{DamagedFiles, DiskDamage, Fault, FaultKind, Trigger};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Untriggered,
    StartsAt(u64),
    EndsAt(u64),
    /// It has ended, or is permanent.
    Settled,
}

pub(crate) struct FaultSchedule<'a> {
    faults: &'a [Fault],
    stages: Vec<Stage>,
    /// Number of votes that honest validators have sent in each term.
    vote_counts: BTreeMap<Term, usize>,
    pub(crate) started_count: u64,
}

impl<'a> FaultSchedule<'a> {
    pub(crate) fn new(faults: &'a [Fault]) -> Self {
        Self { faults, stages: vec![Stage::Untriggered; faults.len()], vote_counts: BTreeMap::new(), started_count: 0 }
    }

    /// Schedules the faults that wait for `trigger`.
    pub(crate) fn fire_trigger(&mut self, now_us: u64, trigger: Trigger) {
        for (fault, stage) in self.faults.iter().zip(&mut self.stages) {
            if fault.trigger == trigger && *stage == Stage::Untriggered {
                *stage = Stage::StartsAt(now_us + 1000 * fault.delay_ms);
            }
        }
    }

    /// Counts a new vote of an honest validator.
    pub(crate) fn count_vote(&mut self, now_us: u64, term: Term) {
        let count = *self.vote_counts.entry(term).and_modify(|count| *count += 1).or_insert(1);
        self.fire_trigger(now_us, Trigger::Votes { term, count });
    }

    /// Returns the time of the next start or end, or `None` if every triggered fault has ended or is permanent.
    pub(crate) fn get_next_time_us(&self) -> Option<u64> {
        let get_time_us = |stage: &Stage| match *stage {
            Stage::StartsAt(time_us) | Stage::EndsAt(time_us) => Some(time_us),
            Stage::Untriggered | Stage::Settled => None,
        };
        self.stages.iter().filter_map(get_time_us).min()
    }

    /// Starts and ends the faults that are due.
    pub(crate) fn apply_due_changes(
        &mut self,
        cluster: &mut Cluster<'_>,
        safety: &mut Safety,
        faulty: &mut FaultyValidators,
        logger: &mut Logger<'_>,
    ) {
        let now_us = cluster.get_now_us();
        for (index, (fault, stage)) in self.faults.iter().zip(&mut self.stages).enumerate() {
            match *stage {
                Stage::StartsAt(time_us) if time_us <= now_us => {
                    logger.log_event(now_us, format_args!("fault {:?} starts on {:?}", fault.kind, fault.nodes));
                    *stage = fault.duration_ms.map_or(Stage::Settled, |it| Stage::EndsAt(now_us + 1000 * it));
                    self.started_count += 1;
                    cluster.start_fault(index, fault);
                    if let FaultKind::Crash(damage) = fault.kind {
                        fault.nodes.iter().for_each(|node| damage_disk(cluster, safety, faulty, logger, *node, damage));
                    }
                }
                Stage::EndsAt(time_us) if time_us <= now_us => {
                    logger.log_event(now_us, format_args!("fault {:?} ends on {:?}", fault.kind, fault.nodes));
                    *stage = Stage::Settled;
                    cluster.end_fault(index, fault);
                }
                _ => {}
            }
        }
    }
}

/// Damages the disk of the stopped `node`, if it is a validator and the faulty stake stays within the fault model.
fn damage_disk(
    cluster: &mut Cluster<'_>,
    safety: &mut Safety,
    faulty: &mut FaultyValidators,
    logger: &mut Logger<'_>,
    node: usize,
    damage: DiskDamage,
) {
    let Some(validator) = cluster.get_machines()[node].validator.filter(|_| damage != DiskDamage::None) else { return };
    let faulty_validators = faulty.damaged.union(faulty.controlled).with(validator);
    let is_tolerated = safety.chain.store.list_elected_sets().iter().all(|set| {
        let ordering = set.compare_with_third(faulty_validators);
        ordering.is_lt() || (ordering.is_eq() && matches!(damage, DiskDamage::Wipe(_)))
    });
    if is_tolerated || matches!(damage, DiskDamage::UnboundedWipe(_) | DiskDamage::UnboundedRollback(_)) {
        logger.log_event(cluster.get_now_us(), format_args!("n{node} disk damage: {damage:?}"));
        cluster.damage_disk(node, damage);
        faulty.damaged = faulty.damaged.with(validator);
        if let DiskDamage::Rollback(files) | DiskDamage::UnboundedRollback(files) = damage
            && files != DamagedFiles::Log
        {
            safety.statements.forget_history(validator);
        }
    }
}
