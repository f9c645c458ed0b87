//! [`Strategy::CertifyInvalid`](crate::Strategy::CertifyInvalid), which takes two rounds.
//!
//! In the first, both a repeat and the honest backup's block get a certificate. In the second, four seats propose an
//! invalid child of each. Validators ack before they execute, so all eight get a certificate, and their IDs are below
//! and above those of all valid proposals.

use rand::RngExt;
use tilbury_consensus::{Claim, Message, Quorum};
use tilbury_types::{BlockId, Hash, SeatIndex, Slot};

use super::attacks::{AttackedRound, build_child};
use super::forger::{Base, Delivery, Forger};
use crate::checks::CheckResult;

/// Number of seats that propose invalid blocks in the second round.
const PROPOSER_COUNT: usize = 4;
/// Time after which the second half of the nodes receives a proposal. The first half has acked it by then.
const SECOND_HALF_DELAY_US: u64 = 60_000;

/// Returns the honest seats of `round`, other than `excluded_validator`.
fn list_honest_seats(forger: &Forger<'_, '_>, round: &AttackedRound, excluded_validator: Option<usize>) -> Vec<usize> {
    let is_included =
        |validator: &usize| !forger.validators.contains(*validator) && Some(*validator) != excluded_validator;
    round.set.validators.iter().copied().filter(is_included).collect()
}

/// Proposes an invalid child of `base` whose ID satisfies `is_acceptable`, and returns that ID.
fn propose_invalid_child(
    forger: &mut Forger<'_, '_>,
    (round, base): (&AttackedRound, &Base),
    (proposer, slot): ((usize, SeatIndex), Slot),
    is_acceptable: impl Fn(BlockId) -> bool,
    delivery: &Delivery,
) -> CheckResult<Option<BlockId>> {
    let Some(mut block) = build_child(forger, round, base, proposer, slot)? else { return Ok(None) };
    let valid_root = block.header.receipts_root;
    while block.header.receipts_root == valid_root || !is_acceptable(block.header.compute_id()) {
        block.header.receipts_root = Hash(forger.random.random());
    }
    let proposal = forger.sign_proposal(proposer, round.id, base, Some(block))?;
    let id = proposal.content.block;
    forger.send_message(proposer.0, &Message::Proposal(Box::new(proposal)), delivery);
    Ok(Some(id))
}

/// Makes just over half of the honest seats ack a repeat, before the proposal of the honest `backup` reaches them.
pub(super) fn certify_repeat(
    forger: &mut Forger<'_, '_>,
    round: &AttackedRound,
    backup: usize,
    slot: Slot,
) -> CheckResult {
    let (proposer, seats) = (round.order[0], list_honest_seats(forger, round, Some(backup)));
    let build_delivery =
        |delay_us| Vec::from_iter(seats.iter().take(seats.len() / 2 + 2).map(|node| (*node, delay_us)));
    let repeat = forger.sign_proposal(proposer, round.id, &round.base, None)?;
    forger.send_message(proposer.0, &Message::Proposal(Box::new(repeat)), &build_delivery(0));
    // A second proposal removes the seat, so that the recipients also ack the backup's block.
    propose_invalid_child(forger, (round, &round.base), (proposer, slot), |_| true, &build_delivery(20_000)).map(drop)
}

/// Sends the eight proposals, if the round has the required parents and the forging seats are first. Returns their blocks.
pub(super) fn propose_invalid_blocks(
    forger: &mut Forger<'_, '_>,
    round: &AttackedRound,
    slot: Slot,
) -> CheckResult<Vec<BlockId>> {
    let proposers = &round.order[..PROPOSER_COUNT.min(round.order.len())];
    let is_repeat = |quorum: &Quorum| quorum.claim.get_block().height < round.base.block.height;
    let Some(repeat) = forger.knowledge.list_certificates(round.id).into_iter().find(is_repeat) else {
        return Ok(Vec::new());
    };
    if !proposers.iter().all(|(validator, _)| forger.validators.contains(*validator)) {
        return Ok(Vec::new());
    }
    let repeated_base = Base { block: repeat.claim.get_block(), certificate: Some(repeat) };
    let seats = list_honest_seats(forger, round, None);
    let build_delivery = |parity: usize| {
        let get_delay_us = |index: usize| if index % 2 == parity { 1000 } else { SECOND_HALF_DELAY_US };
        Vec::from_iter(seats.iter().enumerate().map(|(index, node)| (*node, get_delay_us(index))))
    };
    let mut blocks = Vec::new();
    for proposer in proposers.iter().map(|proposer| (*proposer, slot)) {
        let is_low = |id: BlockId| id < round.base.block;
        blocks.extend(propose_invalid_child(forger, (round, &repeated_base), proposer, is_low, &build_delivery(0))?);
        let is_high = |id: BlockId| id.hash.0[..2] >= [0xff, 0xc0][..];
        blocks.extend(propose_invalid_child(forger, (round, &round.base), proposer, is_high, &build_delivery(1))?);
    }
    // With these acks, one honest ack makes the other half join.
    let delivery = forger.build_broadcast(SECOND_HALF_DELAY_US / 1000);
    for block in &blocks {
        forger.send_signatures(Claim::Certificate(round.id.with_block(*block)), &delivery)?;
    }
    Ok(blocks)
}
