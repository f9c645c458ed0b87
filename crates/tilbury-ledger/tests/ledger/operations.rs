//! Checkpoint signatures, fence nonces and slashing.

use tilbury_ledger::OperationRejection::{
    self, AlreadyApplied, CheckpointMismatch, InactiveKey, NoSlashableOffender, OtherTerm, PossibleFork,
    TooManyFenceNonces, UnknownKey,
};
use tilbury_ledger::fixture::derive_authority_key;
use tilbury_types::StakingAction::{Bond, Unbond, Unjail, Withdraw};
use tilbury_types::{
    BlockId, BlsPublicKey, BlsSignature, Checkpoint, CommitVote, Evidence, GovernanceAction, Hash, Height,
    MAX_BLOCK_OPERATION_COUNT, Operation, ResultCode, STAKING_ASSET, SignedStatement, Slot, Stake, Statement, Term,
    VersionSchedule, Vote, encode,
};

use crate::test_chain::{OWNER_BALANCE, TestChain, describe_network, get_vote_key};

fn build_id(height: u64, hash_byte: u8) -> BlockId {
    BlockId { height: Height(height), hash: Hash([hash_byte; 32]) }
}

fn build_vote(term: u64, source_height: u64, target_height: u64, hash_byte: u8) -> Statement {
    let (source, target) = (build_id(source_height, 0), build_id(target_height, hash_byte));
    Statement::Vote(Vote { term: Term(term), source, target })
}

/// Checks that `operation` is accepted once, by the pool's check and by a block.
fn assert_applies(chain: &mut TestChain, operation: Operation) {
    assert_eq!(chain.ledger.check_operation(&operation), Ok(()));
    assert_block_applies(chain, operation);
}

fn assert_block_applies(chain: &mut TestChain, operation: Operation) {
    assert_eq!(operation.verify(&chain.chain_id), Ok(()));
    assert_eq!(chain.add_block(&[], &[operation.clone(), operation.clone()]).applied_operations, [operation]);
    chain.assert_supplies();
}

/// Checks that `operation` is refused for `reason`, and leaves the same state as a block without it.
fn assert_has_no_effect(chain: &TestChain, operation: Operation, reason: OperationRejection) {
    assert_eq!(chain.ledger.check_operation(&operation), Err(reason));
    let state_roots = [vec![operation], Vec::new()].map(|operations| {
        let mut chain = chain.clone();
        assert_eq!(chain.add_block(&[], &operations).applied_operations, []);
        chain.add_block(&[], &[]).header.state_root
    });
    assert_eq!(state_roots[0], state_roots[1]);
}

fn get_jailed_owners(chain: &TestChain) -> Vec<usize> {
    (0..9).filter(|index| chain.get_candidate(*index).is_jailed).collect()
}

#[test]
fn checkpoint_signature_marks_its_key_ready_for_one_term() {
    let mut chain = TestChain::new();
    let signature = chain.sign_checkpoint(7, chain.get_checkpoint(0));
    assert_applies(&mut chain, signature.clone());
    assert_eq!([6, 7].map(|index| chain.get_candidate(index).is_ready), [false, true]);
    assert_has_no_effect(&chain, signature.clone(), AlreadyApplied);
    chain.advance_to(14);
    assert!(!chain.get_candidate(7).is_ready);
    assert_has_no_effect(&chain, signature, OtherTerm { term: Term(0), open_term: Term(1) });
}

#[test]
fn rejects_checkpoint_signatures_of_other_roots_and_keys() {
    let chain = TestChain::new();
    let checkpoint = chain.get_checkpoint(0);
    let other_checkpoint = Checkpoint { root_slot: Slot(1), ..checkpoint };
    assert_has_no_effect(&chain, chain.sign_checkpoint(0, other_checkpoint), CheckpointMismatch(Term(0)));
    assert_has_no_effect(&chain, chain.sign_checkpoint(20, checkpoint), UnknownKey(get_vote_key(20)));
    let reason = OtherTerm { term: Term(1), open_term: Term(0) };
    assert_has_no_effect(&chain, chain.sign_checkpoint(0, Checkpoint { term: Term(1), ..checkpoint }), reason);
    assert!(reason.is_retryable());
}

#[test]
fn unbonding_owner_signs_checkpoints_until_it_withdraws() {
    let mut chain = TestChain::new();
    chain.execute_action(8, Unbond(Stake(999_999)));
    chain.advance_to(16);
    assert_eq!(chain.ledger.check_operation(&chain.sign_checkpoint(8, chain.get_checkpoint(1))), Ok(()));
    chain.next_slot = 100;
    assert_eq!(chain.execute_action(8, Withdraw), ResultCode::SUCCESS);
    assert_has_no_effect(&chain, chain.sign_checkpoint(8, chain.get_checkpoint(1)), InactiveKey(get_vote_key(8)));
}

#[test]
fn fence_nonce_applies_once_and_is_limited_per_term() {
    let mut chain = TestChain::new();
    let nonces = [0, 1, 2, 3, 4].map(|nonce_byte| chain.sign_fence_nonce(0, nonce_byte));
    nonces[..4].iter().for_each(|nonce| assert_applies(&mut chain, nonce.clone()));
    assert_has_no_effect(&chain, nonces[4].clone(), TooManyFenceNonces);
    chain.advance_to(14);
    assert_has_no_effect(&chain, nonces[0].clone(), AlreadyApplied);
    assert_applies(&mut chain, nonces[4].clone());
}

#[test]
fn each_kind_of_conflict_slashes_the_common_signers() {
    let build_commit = |hash_byte| Statement::Commit(CommitVote { term: Term(0), block: build_id(2, hash_byte) });
    let build_proposal = |hash_byte| Statement::Proposal { slot: Slot(3), block_hash: Hash([hash_byte; 32]) };
    let checkpoint = TestChain::new().get_checkpoint(0);
    let conflicts = [
        (build_vote(0, 1, 2, 1), build_vote(0, 1, 2, 2)),
        (build_vote(0, 1, 5, 1), build_vote(0, 2, 3, 1)),
        (build_commit(1), build_vote(0, 1, 3, 1)),
        (build_commit(1), build_commit(2)),
        (build_proposal(1), build_proposal(2)),
        (Statement::Checkpoint(checkpoint), Statement::Checkpoint(Checkpoint { root_slot: Slot(1), ..checkpoint })),
    ];
    for (first, second) in conflicts {
        let mut chain = TestChain::new();
        let evidence = chain.sign_conflict((&[0, 1, 7], first), (&[1, 2, 7], second));
        assert_applies(&mut chain, evidence);
        assert_eq!(get_jailed_owners(&chain), [1, 7]);
        assert_eq!([0, 1, 7].map(|index| chain.get_candidate(index).stake.0), [1_000_000, 900_000, 899_999]);
        assert_eq!(chain.get_balance(&derive_authority_key().get_address(), STAKING_ASSET), OWNER_BALANCE + 200_000);
    }
}

#[test]
fn false_checkpoint_of_a_past_or_future_term_slashes_its_signers() {
    let mut chain = TestChain::new();
    chain.advance_to(30);
    let past_evidence =
        chain.sign_false_checkpoint(&[0, 6], Checkpoint { root_slot: Slot(1), ..chain.get_checkpoint(1) });
    let future_evidence = chain.sign_false_checkpoint(&[3], Checkpoint { term: Term(900), ..chain.get_checkpoint(1) });
    for evidence in [past_evidence, future_evidence] {
        assert_block_applies(&mut chain, evidence);
    }
    assert_eq!(get_jailed_owners(&chain), [0, 3, 6]);

    let (chain, past_checkpoint) = create_chain_with_retired_keys(1001);
    for checkpoint in [past_checkpoint, Checkpoint { term: Term(900), ..chain.get_checkpoint(1) }] {
        let (mut chain, evidence) = (chain.clone(), chain.sign_false_checkpoint(&[0, 1, 2], checkpoint));
        assert_applies(&mut chain, evidence);
        assert_eq!(get_jailed_owners(&chain), [0, 1, 2]);
    }
}

/// Returns a chain on which the keys 0 to 5 have equal seats, and a checkpoint of another fork.
fn create_forked_chain() -> (TestChain, Checkpoint) {
    let mut chain = TestChain::with_version_3_genesis();
    chain.advance_to(30);
    let checkpoint = Checkpoint { root_slot: Slot(1), ..chain.get_checkpoint(1) };
    (chain, checkpoint)
}

/// As [`create_forked_chain`], but the keys 0 to 2 have lost their seats, and the keys 3 to 8 each have `seat_stake`.
fn create_chain_with_retired_keys(seat_stake: u64) -> (TestChain, Checkpoint) {
    let mut builder = describe_network(6, 3);
    builder.stakes = [1000, 1000, 1000, 1000, 1000, 1000, 1, 1, 1].map(Stake).into();
    let mut chain = TestChain::from_builder(&builder);
    for (index, stake) in builder.stakes.iter().enumerate().skip(3) {
        assert_eq!(chain.execute_action(index, Bond(Stake(seat_stake - stake.0))), ResultCode::SUCCESS);
    }
    chain.advance_to(42);
    let checkpoint = Checkpoint { root_slot: Slot(1), ..chain.get_checkpoint(1) };
    (chain, checkpoint)
}

#[test]
fn nodes_propose_a_false_checkpoint_only_against_a_retired_quorum() {
    let (mut chain, checkpoint) = create_chain_with_retired_keys(1001);
    for key_indices in [&[3, 4, 6, 7, 8][..], &[0, 1, 2, 6, 7, 8], &[0], &[6], &[0, 1, 6, 7]] {
        let evidence = chain.sign_false_checkpoint(key_indices, checkpoint);
        assert_eq!(chain.ledger.check_operation(&evidence), Err(PossibleFork), "{key_indices:?}");
    }
    let [forged, extended] = [[0, 1, 2, 6, 7], [0, 1, 2, 3, 8]].map(|it| chain.sign_false_checkpoint(&it, checkpoint));
    assert_applies(&mut chain, forged);
    assert_eq!(get_jailed_owners(&chain), [0, 1, 2, 6, 7]);
    // Keys that are slashed already would risk nothing by adding their signatures to honest ones.
    assert_eq!(chain.ledger.check_operation(&extended), Err(PossibleFork));
}

#[test]
fn nodes_propose_a_false_checkpoint_of_a_former_set_with_small_stakes() {
    let (mut chain, checkpoint) = create_chain_with_retired_keys(100_000);
    let evidence = chain.sign_false_checkpoint(&[0, 1, 2], checkpoint);
    assert_applies(&mut chain, evidence);
}

#[test]
fn keys_that_never_had_a_seat_make_no_evidence_of_honest_signatures() {
    let (mut chain, checkpoint) = create_forked_chain();
    // The owners 3 to 5 have caused the fork. Their keys 13 to 15 are replaced, and so cannot be slashed.
    for (owner_index, key_index) in (3..6).flat_map(|index| [(index, index + 10), (index, index + 20)]) {
        assert_eq!(
            chain.execute_action(owner_index, chain.build_rotation(owner_index, key_index)),
            ResultCode::SUCCESS
        );
    }
    for key_indices in [[0, 1, 13, 14, 15], [0, 1, 23, 24, 25], [0, 1, 6, 7, 8]] {
        let evidence = chain.sign_false_checkpoint(&key_indices, checkpoint);
        assert_eq!(chain.ledger.check_operation(&evidence), Err(PossibleFork), "{key_indices:?}");
    }
}

/// Switches `chain` to protocol `version`.
fn switch_version(chain: &mut TestChain, version: u16) {
    let term = Term(chain.get_height() / chain.genesis.parameters.epoch_length + 2);
    chain.execute_as_authority(GovernanceAction::ScheduleVersion(VersionSchedule { version, term }));
    chain.advance_to(chain.get_height() + 3 * chain.genesis.parameters.epoch_length);
    assert_eq!(chain.get_governance().protocol_version, version);
}

#[test]
fn block_of_version_6_slashes_no_seated_signer_of_the_checkpoint_of_an_abandoned_fork() {
    for (version, expected_owners) in [(5, vec![0]), (6, vec![])] {
        let (mut chain, checkpoint) = create_forked_chain();
        switch_version(&mut chain, version);
        chain.add_block(&[], &[chain.sign_false_checkpoint(&[0], checkpoint)]);
        assert_eq!(get_jailed_owners(&chain), expected_owners, "version {version}");
    }
}

/// An honest signer of an abandoned fork and a forger sign the same bytes, and both can have retired.
#[test]
#[should_panic(expected = "known issue: honest signers are slashed")]
fn known_issue_block_can_slash_retired_signers_of_an_abandoned_fork() {
    let mut builder = describe_network(6, 3);
    builder.stakes = [1000, 1000, 1000, 1000, 1000, 1000, 1, 1, 1].map(Stake).into();
    let mut chain = TestChain::from_version_5_builder(&builder);
    switch_version(&mut chain, 6);
    let checkpoint = Checkpoint { root_slot: Slot(1), ..chain.get_checkpoint(1) };
    for (index, stake) in builder.stakes.iter().enumerate().skip(3) {
        assert_eq!(chain.execute_action(index, Bond(Stake(1001 - stake.0))), ResultCode::SUCCESS);
    }
    chain.advance_to(chain.get_height() + 36);
    chain.add_block(&[], &[chain.sign_false_checkpoint(&[0, 1, 2], checkpoint)]);
    assert!(get_jailed_owners(&chain).is_empty(), "known issue: honest signers are slashed");
}

#[test]
fn false_evidence_has_no_effect() {
    let mut chain = TestChain::new();
    chain.advance_to(30);
    let (vote, rival_vote) = (build_vote(0, 1, 2, 1), build_vote(0, 1, 2, 2));
    let false_evidence = [
        chain.sign_conflict((&[0, 1], vote), (&[0, 1], vote)),
        chain.sign_conflict((&[0, 1], vote), (&[0, 2], vote)),
        chain.sign_conflict((&[0], vote), (&[1], rival_vote)),
        chain.sign_conflict((&[0], vote), (&[0], build_vote(1, 1, 2, 2))),
        chain.sign_conflict((&[0], vote), (&[0], build_vote(0, 2, 3, 2))),
        chain.sign_false_checkpoint(&[0], chain.get_checkpoint(0)),
        chain.sign_false_checkpoint(&[0], chain.get_checkpoint(2)),
    ];
    false_evidence.into_iter().for_each(|operation| assert_has_no_effect(&chain, operation, NoSlashableOffender));
    let with_unregistered_key = chain.sign_conflict((&[0], vote), (&[0, 20], rival_vote));
    assert_has_no_effect(&chain, with_unregistered_key, UnknownKey(get_vote_key(20)));
}

#[test]
fn slashing_reaches_unbonding_stake_and_precedes_withdrawal() {
    let mut chain = TestChain::new();
    chain.execute_action(0, Unbond(Stake(1001)));
    chain.advance_to(16);
    chain.next_slot = 100;
    let (withdrawal, mut unslashed_chain) = (chain.sign_staking(0, Withdraw), chain.clone());
    chain.add_block(std::slice::from_ref(&withdrawal), &[chain.sign_double_proposal(0)]);
    unslashed_chain.add_block(&[withdrawal], &[]);
    let [balance, unslashed_balance] =
        [&chain, &unslashed_chain].map(|chain| chain.get_balance(&chain.get_candidate(0).owner, STAKING_ASSET));
    assert_eq!((unslashed_balance - balance, chain.get_candidate(0).stake), (101, Stake(899_099)));
    chain.assert_supplies();
}

#[test]
fn jailed_owner_loses_its_seat_and_returns_with_a_new_key() {
    let mut chain = TestChain::from_builder(&describe_network(6, 0));
    let evidence = chain.sign_double_proposal(2);
    assert_applies(&mut chain, evidence.clone());
    assert_has_no_effect(&chain, chain.sign_checkpoint(2, chain.get_checkpoint(0)), InactiveKey(get_vote_key(2)));
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys(), [0, 1, 3, 4, 5]);
    assert_eq!(chain.execute_action(2, Unjail), ResultCode::VOTE_KEY_SLASHED);
    assert_eq!(chain.execute_action(2, chain.build_rotation(2, 20)), ResultCode::SUCCESS);
    assert_eq!(chain.execute_action(2, Unjail), ResultCode::SUCCESS);
    assert_has_no_effect(&chain, evidence, NoSlashableOffender);
    chain.ready_keys.push(20);
    chain.advance_to(23);
    assert_eq!(chain.get_elected_keys(), [0, 1, 3, 4, 5, 20]);
}

#[test]
fn slashed_key_loses_its_seat_even_if_the_owner_is_unjailed_first() {
    let mut chain = TestChain::from_builder(&describe_network(6, 0));
    chain.add_block(&[], &[chain.sign_double_proposal(2)]);
    chain.execute_action(2, chain.build_rotation(2, 20));
    assert_eq!(chain.execute_action(2, Unjail), ResultCode::SUCCESS);
    chain.advance_to(11);
    assert_eq!(chain.get_elected_keys(), [0, 1, 3, 4, 5]);
}

#[test]
fn replaced_key_is_slashable_for_the_unbonding_period_after_its_last_term() {
    let mut chain = TestChain::new();
    chain.execute_action(0, chain.build_rotation(0, 20));
    chain.ready_keys.push(20);
    chain.advance_to(16);
    let evidence = chain.sign_double_proposal(0);
    chain.next_slot = 45;
    assert_applies(&mut chain.clone(), evidence.clone());
    chain.advance_to(18);
    assert_has_no_effect(&chain, evidence, NoSlashableOffender);
}

#[test]
fn filter_drops_repeats_and_puts_evidence_first_and_retired_keys_last() {
    let mut chain = TestChain::new();
    chain.execute_action(0, chain.build_rotation(0, 20));
    chain.ready_keys.push(20);
    chain.advance_to(14);
    let [retired, current, slashed] = [0, 20, 1].map(|index| chain.sign_checkpoint(index, chain.get_checkpoint(1)));
    let evidence = chain.sign_double_proposal(1);
    let candidates = [retired.clone(), current.clone(), current.clone(), slashed, evidence.clone()];
    assert_eq!(chain.ledger.filter_operations(&Hash::ZERO, candidates.clone()), []);
    assert_eq!(chain.ledger.filter_operations(&chain.get_id(14).hash, candidates), [evidence, current, retired]);
}

#[test]
fn filter_returns_at_most_one_block_of_operations() {
    let chain = TestChain::from_builder(&describe_network(40, 0));
    let nonces: Vec<_> = (0..160).map(|index| chain.sign_fence_nonce(index / 4, index as u8)).collect();
    let operations = chain.ledger.filter_operations(&chain.get_id(0).hash, nonces.clone());
    assert_eq!(operations, nonces[..MAX_BLOCK_OPERATION_COUNT]);
}

#[test]
fn filter_keeps_a_block_of_padded_evidence_within_the_message_size() {
    let chain = TestChain::from_builder(&describe_network(4, 196));
    let mut vote_keys: Vec<_> = chain.genesis.validators.iter().map(|entry| entry.registration.key.vote_key).collect();
    vote_keys.sort_unstable();
    let build_evidence = |offender: &BlsPublicKey| {
        let [first, second] =
            [1, 2].map(|byte| SignedStatement::new(build_vote(0, 0, 1, byte), *offender, BlsSignature::ZERO));
        Operation::Evidence(Evidence::Conflict(Box::new([
            first,
            SignedStatement { signers: vote_keys.clone(), ..second },
        ])))
    };
    let evidence: Vec<_> = vote_keys.iter().map(build_evidence).collect();
    assert_eq!(encode(&evidence[0]).len(), 10_028);
    let operations = chain.ledger.filter_operations(&chain.get_id(0).hash, evidence.clone());
    assert_eq!((operations.len(), encode(&operations).len()), (5, 50_144));
    assert_eq!(operations, evidence[..5]);
}
