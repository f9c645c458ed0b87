//! Which announcements a node executes, and how that changes its execution time.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

fn build_announcement(proposer: u16) -> Announcement {
    let (parent, proposer, attestations) = (TestBlock::from_genesis().get_id(), SeatIndex(proposer), Vec::new());
    Announcement {
        parent,
        slot: Slot(1),
        proposer,
        may_signal: true,
        attestations,
        batch_prefixes: Vec::new(),
        operations: Vec::new(),
    }
}

#[test]
fn only_one_announcement_of_the_first_seat_is_executed_per_round() {
    let (mut node, valid) = (TestNode::new(0), build_announcement(1));
    node.wait_until(SLOT_MS);
    let batch_prefixes = vec![[0; 8]; MAX_BLOCK_BATCH_COUNT + 1];
    for (sender, announcement, expected_count) in [
        (4, build_announcement(4), 0),
        (4, valid.clone(), 0),
        (1, Announcement { parent: build_chain(1)[1].get_id(), ..valid.clone() }, 0),
        (1, Announcement { slot: Slot(3), ..valid.clone() }, 0),
        (1, Announcement { batch_prefixes, ..valid.clone() }, 0),
        (1, valid.clone(), 1),
        (1, Announcement { slot: Slot(2), ..valid }, 1),
    ] {
        node.send_message(sender, Message::Announcement(announcement.into()));
        let executions = node.select_effects(|effect| matches!(effect, Effect::ExecuteAhead(_)).then_some(()));
        assert_eq!(executions.len(), expected_count);
    }
}

#[test]
fn execution_ahead_of_the_proposal_counts_in_the_reported_execution_time() {
    let (mut node, block) = (TestNode::new(0), TestBlock::from_genesis().build_child(1, &[]));
    node.wait_until(SLOT_MS + 250);
    node.submit_input(Input::ExecutedAhead { hash: block.get_id().hash, duration_us: 200_000 });
    node.send_proposal(block.to_proposal(1, None));
    node.wait_until(2 * SLOT_MS);
    assert_eq!(node.get_last_status().execution_ms, 100);
}
