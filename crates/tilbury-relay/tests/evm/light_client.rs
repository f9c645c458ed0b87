//! Validator sets, the trusting period, conflicts and recovery.

use tilbury_light::test_chain::TestChain;
use tilbury_relay::contract::TilburyBridge::{freezeClientCall, submitConflictCall};
use tilbury_relay::trust_header;
use tilbury_types::*;

use crate::support::*;

const DAY_S: u64 = 24 * 3600;

fn build_finality(chain: &TestChain, height: u64) -> tilbury_relay::contract::TilburyBridge::submitProofCall {
    build_update(chain, &Proof::Finality(chain.prove_finality(Height(height))))
}

/// Extends the fixture's chain to `height`, and returns a fork that differs from its height 4.
fn create_fork(fixture: &mut Fixture, height: u64) -> TestChain {
    fixture.chain.extend_to(Height(3));
    let mut fork = fixture.chain.clone();
    fork.append_edited_block(Vec::new(), |header| header.body_root = Hash::ZERO);
    [&mut fork, &mut fixture.chain].into_iter().for_each(|chain| chain.extend_to(Height(height)));
    fork
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_follows_sets_that_shrink_grow_and_change_stakes() {
    let mut fixture = Fixture::create().await;
    let seat_lists = [(0..45, 7), (10..20, 3), (5..50, 9)];
    for (term, (indices, stake)) in (1..).zip(seat_lists) {
        fixture.chain.set_next_members(indices.map(|index| (index, Stake(stake + index as u64))).collect());
        fixture.chain.extend_to(Height(12 * term + 5));
        let (finality, handoff) =
            (build_finality(&fixture.chain, 12 * term + 4), fixture.chain.prove_handoff(Term(term)));
        assert_eq!(get_error_name(fixture.send_call(&finality).await), "HandoffRequired");
        fixture.send_call(&build_update(&fixture.chain, &Proof::Handoff(handoff))).await.unwrap();
        fixture.send_call(&finality).await.unwrap();
        let state = fixture.fetch_state().await;
        assert_eq!(Vec::from_iter(state.set_hashes), [(Term(term), fixture.chain.get_set(Term(term)).get_hash())]);
    }
    assert_eq!(get_error_name(fixture.send_call(&build_finality(&fixture.chain, 30)).await), "SetDropped");
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_conflict_freezes_until_the_administrator_trusts_a_header() {
    let mut fixture = Fixture::create().await;
    let (fork, contract) = (create_fork(&mut fixture, 8), *fixture.bridge.address());
    let mut client = fixture.chain.create_client();
    client.verify_finality(&fixture.chain.prove_finality(Height(5)), fixture.chain.get_time_ms()).unwrap();
    assert_eq!(get_error_name(trust_header(&mut fixture.admin, contract, &client).await), "ClientUsable");
    fixture.send_call(&build_finality(&fork, 6)).await.unwrap();
    fixture.send_call(&build_finality(&fixture.chain, 7)).await.unwrap();
    let state = fixture.fetch_state().await;
    assert_eq!((state.is_frozen, state.finalized.height), (true, Height(6)));
    assert_eq!(get_error_name(fixture.send_call(&build_finality(&fork, 7)).await), "ClientFrozen");

    let result = trust_header(&mut fixture.relayer, contract, &client).await;
    assert_eq!(get_error_name(result), "AccessControlUnauthorizedAccount");
    trust_header(&mut fixture.admin, contract, &client).await.unwrap();
    fixture.send_call(&build_finality(&fixture.chain, 7)).await.unwrap();
    assert!(!fixture.fetch_state().await.is_frozen);
    assert_eq!(get_error_name(fixture.send_call(&freezeClientCall).await), "AccessControlUnauthorizedAccount");
    fixture.send_as_admin(&freezeClientCall).await.unwrap();
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_two_proofs_freeze_only_if_their_blocks_conflict() {
    let mut fixture = Fixture::create().await;
    let fork = create_fork(&mut fixture, 8);
    let first = build_finality(&fixture.chain, 4);
    let through_descendant = Proof::Finality(fixture.chain.prove_through(Term(0), Height(4), Height(6)));
    for (second, is_conflict) in
        [(build_update(&fixture.chain, &through_descendant), false), (build_finality(&fork, 5), true)]
    {
        let (first, second) = ((first.proof.clone(), first.witness.clone()), (second.proof, second.witness));
        let call = submitConflictCall {
            firstProof: first.0,
            firstWitness: first.1,
            secondProof: second.0,
            secondWitness: second.1,
        };
        assert_eq!(fixture.send_call(&call).await.is_ok(), is_conflict);
        assert_eq!(fixture.fetch_state().await.is_frozen, is_conflict);
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_dropped_signer_of_a_checkpoint_can_only_freeze() {
    let mut fixture = Fixture::create().await;
    let fork = create_fork(&mut fixture, 40);
    let build_checkpoint =
        |chain: &TestChain, term| build_update(chain, &Proof::Checkpoint(chain.prove_checkpoint(Term(0), Term(term))));
    fixture.send_call(&build_checkpoint(&fork, 2)).await.unwrap();
    assert_eq!(get_error_name(fixture.send_call(&build_checkpoint(&fork, 3)).await), "SetDropped");
    fixture.send_call(&build_checkpoint(&fixture.chain, 2)).await.unwrap();
    assert!(fixture.fetch_state().await.is_frozen);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_expired_client_refuses_proofs_until_the_administrator_trusts_a_recent_header() {
    let mut fixture = Fixture::create().await;
    let (contract, mut client) = (*fixture.bridge.address(), fixture.chain.create_client());
    let height = fixture.chain.append_edited_block(Vec::new(), |header| header.slot = Slot(10 * DAY_S * 1000 / 750));
    fixture.chain.append_block(Vec::new());
    let update = build_finality(&fixture.chain, height.0);
    assert_eq!(get_error_name(fixture.send_call(&update).await), "HeaderFromFuture");
    fixture.advance_time(15 * DAY_S).await;
    assert_eq!(get_error_name(fixture.send_call(&update).await), "ClientExpired");
    assert_eq!(get_error_name(trust_header(&mut fixture.admin, contract, &client).await), "UnusableHeader");
    client.verify_finality(&fixture.chain.prove_finality(height), fixture.chain.get_time_ms()).unwrap();
    trust_header(&mut fixture.admin, contract, &client).await.unwrap();
    fixture.send_call(&update).await.unwrap();
}
