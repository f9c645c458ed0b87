//! Certificates of invalid blocks do not displace that of a valid block.

use tilbury_consensus::*;
use tilbury_types::*;

use crate::chain::*;
use crate::node::*;

/// Returns a node that holds the certificates of 8 invalid blocks, and a valid block whose ID is the median of all 9.
fn certify_invalid_blocks(is_held: fn(&Input) -> bool) -> (TestNode, TestBlock) {
    let mut node = TestNode::new(0);
    node.wait_until(SLOT_MS);
    let first_block = TestBlock::from_genesis().build_child(1, &[]);
    let mut blocks =
        Vec::from_iter((0..9).map(|byte| first_block.edit_block(|it| it.header.receipts_root.0[0] = byte)));
    blocks.sort_by_key(TestBlock::get_id);
    node.serve_blocks(&blocks);
    let valid_block = blocks.remove(4);
    node.is_held = is_held;
    for block in &blocks {
        node.invalid_blocks.insert(block.get_id().hash);
        node.send_quorum(block.to_certificate(1));
    }
    (node, valid_block)
}

#[test]
fn valid_certificate_ends_the_round_after_8_invalid_ones() {
    let (mut node, valid_block) = certify_invalid_blocks(|_| false);
    node.send_quorum(valid_block.to_certificate(1));
    assert_eq!(node.get_status().head, valid_block.get_id());
}

#[test]
fn acks_that_arrive_during_the_execution_of_8_invalid_blocks_form_a_certificate() {
    let (mut node, valid_block) = certify_invalid_blocks(|input| matches!(input, Input::BlockInvalid(_)));
    node.send_signatures(&SIGNERS, Statement::RoundAck(valid_block.in_round(1)));
    node.release_held_inputs();
    assert_eq!(node.get_status().head, valid_block.get_id());
}
