//! Staking transactions.

use tilbury_ledger::fixture::{derive_vote_key, prove_vote_key};
use tilbury_ledger::{CandidateView, UnbondingView};
use tilbury_types::StakingAction::{Admit, Bond, Register, RotateVoteKey, SetEndpoint, Unbond, Unjail, Withdraw};
use tilbury_types::{BlsPublicKey, BlsSignature, ChainId, ProvenVoteKey, ResultCode, STAKING_ASSET, Stake, Term};

use crate::test_chain::{
    FEE, OWNER_BALANCE, TestChain, UNBONDING_PERIOD_MS, build_endpoint, describe_network, get_owner, get_vote_key,
};

/// Returns a chain in which owner 20 has 5,000 units of the staking asset and is admitted.
fn build_chain_with_admitted_owner() -> TestChain {
    let mut chain = TestChain::new();
    let transactions = [chain.sign_funding(20, 5000), chain.sign_admission(20)];
    assert_eq!(chain.execute_transactions(&transactions), [ResultCode::SUCCESS; 2]);
    chain
}

#[test]
fn admitted_owner_registers_and_bonds() {
    let mut chain = build_chain_with_admitted_owner();
    assert_eq!(chain.ledger.get_staking_view().admitted_owners, [get_owner(20)]);
    assert_eq!(chain.execute_action(20, Bond(Stake(1))), ResultCode::NOT_REGISTERED);
    assert_eq!(chain.execute_action(20, chain.build_registration(20, 20)), ResultCode::SUCCESS);
    assert_eq!(chain.execute_action(20, Bond(Stake(4000))), ResultCode::SUCCESS);
    let expected_candidate = CandidateView {
        lacks_retired_key: false,
        owner: get_owner(20),
        stake: Stake(4000),
        vote_key: get_vote_key(20),
        endpoint: build_endpoint(20),
        is_jailed: false,
        is_removed: false,
        is_ready: false,
        seat: None,
        elected_seat: None,
        unbonding: Vec::new(),
    };
    assert_eq!(chain.get_candidate(20), expected_candidate);
    assert_eq!(chain.get_balance(&get_owner(20), STAKING_ASSET), 1000 - 3 * FEE);
    chain.assert_supplies();
}

#[test]
fn only_the_authority_admits() {
    let mut chain = TestChain::new();
    let transactions = [
        chain.sign_funding(20, 5000),
        chain.sign_staking(0, Admit(get_owner(20))),
        chain.sign_staking(20, chain.build_registration(20, 20)),
        chain.sign_admission(0),
    ];
    let expected_codes =
        [ResultCode::SUCCESS, ResultCode::NOT_AUTHORITY, ResultCode::NOT_ADMITTED, ResultCode::ALREADY_ADMITTED];
    assert_eq!(chain.execute_transactions(&transactions), expected_codes);
}

#[test]
fn failed_action_changes_no_candidate() {
    let mut chain = TestChain::new();
    let initial_view = chain.ledger.get_staking_view();
    let cases = [
        (chain.build_registration(0, 20), ResultCode::ALREADY_REGISTERED),
        (Bond(Stake(0)), ResultCode::ZERO_AMOUNT),
        (Bond(Stake(OWNER_BALANCE)), ResultCode::INSUFFICIENT_FUNDS),
        (Unbond(Stake(0)), ResultCode::ZERO_AMOUNT),
        (Unbond(Stake(1_000_001)), ResultCode::INSUFFICIENT_STAKE),
        (Withdraw, ResultCode::NOTHING_TO_WITHDRAW),
        (Unjail, ResultCode::NOT_JAILED),
        (chain.build_rotation(0, 0), ResultCode::VOTE_KEY_USED),
        (chain.build_rotation(0, 1), ResultCode::VOTE_KEY_USED),
        (SetEndpoint(Box::new(build_endpoint(1))), ResultCode::NETWORK_KEY_USED),
    ];
    for (action, expected_code) in cases {
        assert_eq!(chain.execute_action(0, action), expected_code);
        assert_eq!(chain.ledger.get_staking_view(), initial_view);
    }
    assert_eq!(chain.get_balance(&get_owner(0), STAKING_ASSET), OWNER_BALANCE - 10 * FEE);
}

#[test]
fn rejects_missing_borrowed_and_wrong_domain_possession_proofs() {
    let mut chain = build_chain_with_admitted_owner();
    for owner_index in [0, 20] {
        let (owner, vote_key) = (get_owner(owner_index), get_vote_key(30));
        let possession_message = [&[18][..], &chain.chain_id.0, &owner.0, &vote_key.0].concat();
        let (mut identity_key, mut identity_signature) = (BlsPublicKey::ZERO, BlsSignature::ZERO);
        (identity_key.0[0], identity_signature.0[0]) = (0xc0, 0xc0);
        let invalid_keys = [
            ProvenVoteKey { vote_key, possession_proof: BlsSignature::ZERO },
            prove_vote_key(&chain.chain_id, &get_owner(1), 30),
            ProvenVoteKey { vote_key, ..prove_vote_key(&chain.chain_id, &owner, 31) },
            prove_vote_key(&ChainId::ZERO, &owner, 30),
            ProvenVoteKey { vote_key, possession_proof: derive_vote_key(30).sign(&possession_message) },
            ProvenVoteKey { vote_key: identity_key, possession_proof: identity_signature },
        ];
        for key in invalid_keys {
            let action = match chain.build_registration(owner_index, 30) {
                Register(mut registration) if owner_index == 20 => {
                    registration.key = key;
                    Register(registration)
                }
                _ => RotateVoteKey(Box::new(key)),
            };
            assert_eq!(chain.execute_action(owner_index, action), ResultCode::INVALID_POSSESSION_PROOF);
        }
    }
}

#[test]
fn replaced_keys_stay_reserved() {
    let mut chain = build_chain_with_admitted_owner();
    assert_eq!(chain.execute_action(0, chain.build_rotation(0, 30)), ResultCode::SUCCESS);
    assert_eq!(chain.execute_action(0, chain.build_rotation(0, 0)), ResultCode::VOTE_KEY_USED);
    assert_eq!(chain.execute_action(20, chain.build_registration(20, 0)), ResultCode::VOTE_KEY_USED);
    assert_eq!(chain.execute_action(0, SetEndpoint(Box::new(build_endpoint(20)))), ResultCode::SUCCESS);
    assert_eq!(chain.execute_action(0, SetEndpoint(Box::new(build_endpoint(0)))), ResultCode::SUCCESS);
    assert_eq!(chain.execute_action(20, chain.build_registration(20, 20)), ResultCode::NETWORK_KEY_USED);
    let candidate = chain.get_candidate(0);
    assert_eq!((candidate.vote_key, candidate.endpoint), (get_vote_key(30), build_endpoint(0)));
}

#[test]
fn limits_the_actions_of_a_candidate_per_block() {
    let mut chain = TestChain::new();
    let transactions = [0, 0, 0, 0, 1, 0].map(|index| chain.sign_staking(index, Bond(Stake(1))));
    let expected_codes = [[ResultCode::SUCCESS; 5].as_slice(), &[ResultCode::TOO_MANY_ACTIONS]].concat();
    assert_eq!(chain.execute_transactions(&transactions), expected_codes);
    assert_eq!(chain.execute_action(0, Bond(Stake(1))), ResultCode::SUCCESS);
    assert_eq!(chain.get_candidate(0).stake, Stake(1_000_005));
}

#[test]
fn unbonding_period_starts_when_the_last_term_is_proven_final() {
    let mut chain = TestChain::new();
    assert_eq!(chain.execute_action(0, Unbond(Stake(400))), ResultCode::SUCCESS);
    chain.advance_to(15);
    let entry = UnbondingView { stake: Stake(400), last_term: Term(0), release_time_ms: None };
    assert_eq!(chain.get_candidate(0).unbonding, [entry]);
    // Block 16 records the first attestation of term 1.
    chain.advance_to(16);
    let release_time_ms = Some(16_000 + UNBONDING_PERIOD_MS);
    assert_eq!(chain.get_candidate(0).unbonding, [UnbondingView { release_time_ms, ..entry }]);
    chain.next_slot = 45;
    assert_eq!(chain.execute_action(0, Withdraw), ResultCode::NOTHING_TO_WITHDRAW);
    let balance = chain.get_balance(&get_owner(0), STAKING_ASSET);
    assert_eq!(chain.execute_action(0, Withdraw), ResultCode::SUCCESS);
    assert_eq!(chain.get_balance(&get_owner(0), STAKING_ASSET), balance + 400 - FEE);
    assert_eq!(chain.get_candidate(0).unbonding, []);
    chain.assert_supplies();
}

#[test]
fn stake_stays_locked_without_proof_of_finality() {
    let mut chain = TestChain::new();
    chain.has_attestations = false;
    chain.execute_action(0, Unbond(Stake(400)));
    chain.advance_to(30);
    chain.next_slot = 1000;
    assert_eq!(chain.execute_action(0, Withdraw), ResultCode::NOTHING_TO_WITHDRAW);
}

#[test]
fn stake_that_a_kept_set_counts_stays_locked() {
    let mut chain = TestChain::new();
    chain.ready_keys.clear();
    chain.execute_action(0, Unbond(Stake(1_000_000)));
    chain.advance_to(24);
    assert_eq!(chain.get_elected_keys(), [0, 1, 2, 3, 4, 5]);
    chain.ready_keys = (0..7).collect();
    chain.advance_to(36);
    assert_eq!(chain.get_elected_keys(), [6, 1, 2, 3, 4, 5]);
    let expected_entry = UnbondingView { stake: Stake(1_000_000), last_term: Term(2), release_time_ms: None };
    assert_eq!(chain.get_candidate(0).unbonding, [expected_entry]);
}

#[test]
fn unbonding_entries_merge_within_a_term_and_at_the_limit() {
    let mut chain = TestChain::from_builder(&describe_network(1, 0));
    chain.execute_action(0, Unbond(Stake(1)));
    for term in 0..18 {
        chain.advance_to(12 * term);
        chain.execute_action(0, Unbond(Stake(1)));
    }
    let entries: Vec<_> =
        chain.get_candidate(0).unbonding.iter().map(|entry| (entry.last_term.0, entry.stake.0)).collect();
    let expected_entries: Vec<_> = [(0, 2)].into_iter().chain((1..15).map(|term| (term, 1))).chain([(17, 3)]).collect();
    assert_eq!(entries, expected_entries);
}
