//! The operator who runs `signer recover` when fenced validators halt the chain.

use tilbury_engine::{Recovery, RoundWatermark, SigningStatus};

use crate::checks::Safety;
use crate::cluster::Cluster;
use crate::keys::{FaultyValidators, get_vote_key};

/// Number of blocks from the final block within which a set must have a quorum.
const HANDOFF_DISTANCE: u64 = 3;

/// Recovers the signers of the fenced validators if the chain cannot continue without them, and returns those nodes.
pub(crate) fn recover_fenced_signers(
    cluster: &mut Cluster<'_>,
    safety: &mut Safety,
    faulty: &FaultyValidators,
    validator_count: usize,
) -> Vec<usize> {
    let is_fenced =
        |node: &usize| cluster.find_process(*node).is_some_and(|it| it.status.signing == SigningStatus::Fenced);
    let honest_validators = (0..validator_count).filter(|node| !faulty.controlled.contains(*node));
    let (fenced_nodes, other_nodes): (Vec<usize>, Vec<usize>) = honest_validators.partition(is_fenced);
    let available_validators = other_nodes.into_iter().collect();
    if safety.chain.list_nearby_sets(HANDOFF_DISTANCE).iter().all(|set| set.is_quorum(available_validators)) {
        return Vec::new();
    }
    for node in fenced_nodes.iter().copied() {
        let vote_key = get_vote_key(node).get_public_key();
        let processes = cluster.get_machines().iter().filter_map(|machine| machine.process.as_ref());
        let signatures = processes.flat_map(|process| process.replica.get_engine().get_latest_signatures(&vote_key));
        let round = cluster.find_process(node).expect("a fenced node is running").status.round;
        let disk = &cluster.get_machines()[node].hardware.disk;
        let mut signer_state = disk.read_signer_state().unwrap_or_default();
        signatures.for_each(|signed| signer_state.raise_to(&signed.statement));
        signer_state.recover(&Recovery {
            round: RoundWatermark { term: round.term, round: round.round },
            finalized_height: disk.get_finalized_height(),
            transition_votes: None,
        });
        safety.statements.forget_history(node);
        cluster.restart_with_signer(node, &signer_state);
    }
    fenced_nodes
}
