//! The rules that protocol version 2 adds, and the upgrade to it.

use proptest::prelude::*;
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key};
use tilbury_ledger::{Ledger, LedgerError};
use tilbury_types::*;

use crate::test_chain::*;

fn create_chain(protocol_version: u16) -> TestChain {
    let mut chain = TestChain::new();
    chain.protocol_version = protocol_version;
    chain
}

fn build_next_block(chain: &mut TestChain, edit: impl FnOnce(&mut BlockTemplate)) -> Result<Block, LedgerError> {
    let mut template = chain.build_template();
    edit(&mut template);
    chain.ledger.build_block(template, Vec::new(), &[]).map(|(block, _)| block)
}

fn get_lag_state(chain: &TestChain) -> (u64, bool) {
    let state = chain.ledger.get_finalized_state().get_lag_state();
    (state.recorded_final_height.0, state.is_lag_rule_active)
}

fn build_lag_error(recorded_final_height: u64, required_height: u64) -> LedgerError {
    let (recorded_final_height, required_height) = (Height(recorded_final_height), Height(required_height));
    LagRuleError::LagTooLarge { recorded_final_height, required_height }.into()
}

#[test]
fn new_chain_refuses_version_1_and_a_lag_of_four() {
    let mut chain = TestChain::with_version_2_genesis();
    let version_error = LedgerError::HeaderMismatch("protocol_version");
    assert_eq!(build_next_block(&mut chain, |template| template.protocol_version = 1), Err(version_error));
    chain.has_attestations = false;
    chain.advance_to(3);
    assert_eq!(build_next_block(&mut chain, |_| ()), Err(build_lag_error(0, 1)));
    let (mut long_link, direct_link) = (chain.sign_attestation(0, 3), chain.sign_attestation(0, 2));
    long_link.vote.source = chain.get_id(1);
    let result = build_next_block(&mut chain, |template| template.attestations = vec![long_link]);
    assert_eq!(result, Err(build_lag_error(0, 1)));
    build_next_block(&mut chain, |template| template.attestations = vec![direct_link]).unwrap();
}

#[test]
fn version_never_falls_and_the_source_is_the_parent() {
    let mut chain = create_chain(PROTOCOL_VERSION_2);
    chain.advance_to(2);
    let result = build_next_block(&mut chain, |template| template.protocol_version = 1);
    assert_eq!(result, Err(LedgerError::HeaderMismatch("protocol_version")));
    let grandparent = chain.get_id(1);
    let result = build_next_block(&mut chain, |template| template.source = grandparent);
    assert_eq!(result, Err(LedgerError::HeaderMismatch("source")));
}

#[test]
fn upgrade_bounds_only_roots_until_a_version_2_root_is_recorded_as_final() {
    let mut chain = create_chain(PROTOCOL_VERSION_1);
    chain.advance_to(16);
    (chain.protocol_version, chain.has_attestations) = (PROTOCOL_VERSION_2, false);
    chain.advance_to(25);
    chain.has_attestations = true;
    chain.advance_to(27);
    assert_eq!(get_lag_state(&chain), (25, false));
    let result = build_next_block(&mut chain, |template| template.attestations.reverse());
    assert_eq!(result, Err(LagRuleError::RootNotRecorded(Term(2)).into()));
    chain.advance_to(28);
    assert_eq!(get_lag_state(&chain), (26, true));
    chain.has_attestations = false;
    chain.advance_to(29);
    assert_eq!(build_next_block(&mut chain, |_| ()), Err(build_lag_error(26, 27)));
}

#[test]
fn upgrade_requires_the_attestation_of_a_version_2_root_only() {
    let mut chain = create_chain(PROTOCOL_VERSION_1);
    chain.advance_to(16);
    (chain.protocol_version, chain.has_attestations) = (PROTOCOL_VERSION_2, false);
    chain.advance_to(37);
    assert_eq!(build_next_block(&mut chain, |_| ()), Err(build_lag_error(0, 26)));
}

#[test]
fn old_set_records_no_finality_above_its_last_height() {
    let mut chain = TestChain::with_version_2_genesis();
    chain.advance_to(15);
    chain.has_attestations = false;
    chain.advance_to(16);
    let mut template = chain.build_template();
    template.attestations = vec![chain.sign_attestation(0, 16)];
    let (_, executed) = chain.ledger.build_block(template, Vec::new(), &[]).unwrap();
    assert_eq!(chain.ledger.get_lag_state(&executed.id.hash).unwrap().recorded_final_height, Height(14));
}

fn sign_with_salt(chain: &TestChain, sender_index: usize, salt: u64, amount: u64) -> Transaction {
    let (key, action) = (derive_account_key(sender_index), Action::Transfer(build_transfer(3, 0, amount)));
    Transaction::sign(&chain.chain_id, &key, salt, chain.get_next_time_ms() + 10_000, action)
}

#[test]
fn single_use_salt_succeeds_once_per_sender_for_15_minutes() {
    let (mut chain, salt) = (create_chain(PROTOCOL_VERSION_2), to_single_use_salt(7));
    let transfers = [(0, salt, 5000), (0, salt, 1), (0, salt, 2), (1, salt, 1), (0, 7, 1), (0, 7, 2)];
    let transactions = transfers.map(|(sender_index, salt, amount)| sign_with_salt(&chain, sender_index, salt, amount));
    let (success, salt_used) = (ResultCode::SUCCESS, ResultCode::SALT_USED);
    let expected = [ResultCode::INSUFFICIENT_FUNDS, success, salt_used, success, success, success];
    assert_eq!(chain.execute_transactions(&transactions), expected);
    assert_eq!(chain.get_balance(&get_address(3), PAYMENT_ASSET), ACCOUNT_BALANCE + 5);
    for (elapsed_s, expected) in [(1, salt_used), (450, salt_used), (900, salt_used), (1200, success)] {
        chain.next_slot = 1 + elapsed_s;
        assert_eq!(chain.execute_transactions(&[sign_with_salt(&chain, 0, salt, 1)]), [expected], "{elapsed_s} s");
    }
    chain.assert_supplies();
}

#[test]
fn version_1_ignores_single_use_salts() {
    let mut chain = create_chain(PROTOCOL_VERSION_1);
    let transactions = [1, 2].map(|amount| sign_with_salt(&chain, 0, to_single_use_salt(7), amount));
    assert_eq!(chain.execute_transactions(&transactions), [ResultCode::SUCCESS; 2]);
}

#[test]
fn snapshot_holds_the_lag_state_and_the_used_salts() {
    let (mut chain, salt) = (TestChain::with_version_2_genesis(), to_single_use_salt(7));
    chain.execute_transactions(&[sign_with_salt(&chain, 0, salt, 1)]);
    chain.advance_to(20);
    let mut bytes = chain.write_snapshot();
    let mut ledger = Ledger::from_snapshot(&chain.genesis, &bytes[..], &chain.get_header(20)).unwrap();
    assert_eq!(chain.execute_transactions(&[sign_with_salt(&chain, 0, salt, 2)]), [ResultCode::SALT_USED]);
    chain.assert_replays(&mut ledger, 20);
    bytes[0] = 1;
    let error = Ledger::from_snapshot(&chain.genesis, &bytes[..], &chain.get_header(20)).unwrap_err();
    assert_eq!(error, tilbury_ledger::SnapshotError::Mismatch("summary"));
}

#[test]
fn only_version_2_skips_transactions_that_name_a_small_order_key() {
    for (protocol_version, expected_count) in [(PROTOCOL_VERSION_1, 2), (PROTOCOL_VERSION_2, 0)] {
        let mut chain = create_chain(PROTOCOL_VERSION_1);
        let transfer = Transfer { recipient: Address([0; 32]), ..build_transfer(0, 0, 100) };
        let funding = chain.sign_transfer(0, transfer.clone());
        chain.execute_transactions(&[funding]);
        chain.protocol_version = protocol_version;
        let mut theft = chain.sign_transfer(1, build_transfer(1, 0, 50));
        theft.body.sender = Address([0; 32]);
        let transactions = [chain.sign_transfer(0, transfer), theft];
        assert_eq!(chain.execute_transactions(&transactions).len(), expected_count);
    }
}

#[test]
fn only_version_2_refuses_operations_of_unregistered_keys() {
    let operation = create_chain(PROTOCOL_VERSION_1).sign_double_proposal(50);
    let build_block = |protocol_version| {
        let mut chain = create_chain(protocol_version);
        chain.ledger.build_block(chain.build_template(), vec![operation.clone()], &[]).map(drop)
    };
    assert_eq!(build_block(PROTOCOL_VERSION_1), Ok(()));
    assert_eq!(build_block(PROTOCOL_VERSION_2), Err(LedgerError::UnregisteredOperationKey(get_vote_key(50))));
}

#[test]
fn only_version_2_slashes_two_round_proposals() {
    for (protocol_version, is_jailed) in [(PROTOCOL_VERSION_1, false), (PROTOCOL_VERSION_2, true)] {
        let mut chain = create_chain(protocol_version);
        chain.advance_to(2);
        let [first, second] = [1, 2].map(|height| {
            Statement::RoundProposal(RoundBlock { term: Term(0), round: Round(1), block: chain.get_id(height) })
        });
        let evidence = chain.sign_conflict((&[0], first), (&[0], second));
        evidence.verify(&chain.chain_id).unwrap();
        chain.add_block(&[], &[evidence]);
        assert_eq!(chain.get_candidate(0).is_jailed, is_jailed);
    }
}

#[test]
fn only_version_2_keeps_a_large_bond_below_a_third_of_the_set() {
    for (protocol_version, are_others_a_quorum) in [(PROTOCOL_VERSION_1, false), (PROTOCOL_VERSION_2, true)] {
        let mut chain = TestChain::from_builder(&describe_network(5, 0));
        chain.protocol_version = protocol_version;
        let bond = StakingAction::Bond(Stake(9 * chain.get_candidate(0).stake.0));
        assert_eq!(chain.execute_action(0, bond), ResultCode::SUCCESS);
        chain.advance_to(14);
        let stakes: Vec<_> = chain.get_set(1).get_seats().iter().map(|seat| seat.stake.0).collect();
        assert!(stakes[0] > stakes[1]);
        assert_eq!(is_quorum(Stake(stakes[1..].iter().sum()), Stake(stakes.iter().sum())), are_others_a_quorum);
    }
}

#[test]
fn active_endpoints_omit_a_candidate_that_has_left() {
    let mut chain = create_chain(PROTOCOL_VERSION_1);
    let candidate = chain.get_candidate(0);
    chain.execute_action(0, StakingAction::Unbond(candidate.stake));
    for (height, expected_count) in [(2, 9), (25, 9), (26, 8)] {
        chain.advance_to(height);
        let endpoints = chain.ledger.get_finalized_state().list_active_endpoints();
        assert_eq!((endpoints.len(), endpoints.contains(&candidate.endpoint)), (expected_count, expected_count == 9));
    }
}

proptest! {
    #[test]
    fn weight_cap_is_the_highest_under_which_any_one_seat_can_fail(
        stakes in prop::collection::vec(prop_oneof![1..10u64, 1..u64::MAX / 64], 4..46),
    ) {
        let is_sufficient = |cap: u64| {
            let weights: Vec<_> = stakes.iter().map(|stake| cap.min(*stake)).collect();
            let total: u64 = weights.iter().sum();
            weights.iter().all(|weight| is_quorum(Stake(total - weight), Stake(total)))
        };
        let cap = compute_weight_cap(&stakes.iter().copied().map(Stake).collect::<Vec<_>>()).0;
        prop_assert!(is_sufficient(cap));
        prop_assert!(stakes.iter().max() == Some(&cap) || !is_sufficient(cap + 1));
    }
}
