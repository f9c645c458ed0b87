use tilbury_api::{ErrorCode, ReceiptPage, Status, paths};
use tilbury_light::{CatchUpPage, LightClient};
use tilbury_types::merkle::{MerkleTree, hash_history_leaf};
use tilbury_types::{AncestryProof, FinalityProof, HeaderProof, Height, Lane, Proof, Term, TransactionId};

use crate::scripted_chain::{EPOCH_LENGTH, NOW_MS, ScriptedChain, get_address, get_lane_stream, send_request};

async fn catch_up(chain: &ScriptedChain) -> LightClient {
    let mut client = chain.create_light_client();
    let page: CatchUpPage = chain.get_binary(&format!("{}?term=0", paths::CATCH_UP)).await;
    assert!(client.verify_page(&page, NOW_MS).unwrap().is_complete);
    client
}

/// Returns the verified sequence numbers of the payments to account 1 that `parameters` select.
async fn verify_receipt_page(chain: &ScriptedChain, client: &mut LightClient, parameters: &str) -> Vec<u64> {
    let path = format!("{}?address={}&lane=0&{parameters}", paths::RECEIPT_PROOFS, get_address(1));
    let page: ReceiptPage = chain.get_binary(&path).await;
    let blocks = page.proofs.iter().map(|proof| client.verify_payment(proof, NOW_MS).unwrap());
    let receipts = blocks.flat_map(|block| block.get_receipts().to_vec());
    receipts.map(|receipt| get_lane_stream(1).get_sequence(&receipt).unwrap()).collect()
}

#[tokio::test]
async fn handoffs_lead_from_genesis_to_a_proof_of_every_height() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(2 * EPOCH_LENGTH + 4, 0).await;
    let mut client = chain.create_light_client();
    for term in 1..=2 {
        let Proof::Handoff(proof) = chain.get_binary(&paths::fill_path(paths::HANDOFF_PROOF, term)).await else {
            panic!()
        };
        assert_eq!(proof.difference.changes.len(), 1);
        client.verify_handoff(&proof, NOW_MS).unwrap();
    }
    for height in (0..=20).map(Height) {
        let path = format!("{}?height={height}", paths::FINALITY_PROOF);
        let Proof::Finality(proof) = chain.get_binary(&path).await else { panic!() };
        assert_eq!(client.verify_finality(&proof, NOW_MS).unwrap().get_height(), height);
    }
    let proof = tilbury_types::HeaderProof::Ancestry(chain.get_binary("/v1/proofs/ancestry/3?anchor_height=20").await);
    assert_eq!(client.verify_header(&proof, NOW_MS).unwrap().get_height(), Height(3));
    assert_eq!(chain.get_error_code("/v1/proofs/ancestry/21").await, ErrorCode::NotFinal);
    assert_eq!(chain.get_error_code("/v1/proofs/ancestry/3?anchor_height=2").await, ErrorCode::MalformedRequest);
    assert_eq!(chain.get_error_code("/v1/proofs/finality?height=21").await, ErrorCode::NotFinal);
    assert_eq!(chain.get_error_code("/v1/proofs/handoff/3").await, ErrorCode::NotFinal);
    assert_eq!(chain.get_error_code("/v1/proofs/handoff/0").await, ErrorCode::NotFound);
    assert_eq!(chain.get_error_code("/v1/proofs/catch-up?term=4").await, ErrorCode::NotFinal);
}

/// Two proofs are slashing evidence only if their certificates are for the same height.
#[tokio::test]
async fn earlier_block_of_the_current_term_is_proven_by_its_own_certificate() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(EPOCH_LENGTH + 4, 0).await;
    chain.execute_block(&[]).await;
    chain.execute_block(&[]).await;
    chain.finalize_blocks(2).await;
    // Height 10 is the last of term 0, and height 13 became final with its child.
    for (height, expected_certified_height) in [(10, 14), (11, 11), (12, 12), (13, 14), (14, 14)] {
        let path = format!("{}?height={height}", paths::FINALITY_PROOF);
        let Proof::Finality(proof) = chain.get_binary(&path).await else { panic!() };
        assert_eq!((proof.get_proven_header().height.0, proof.header.height.0), (height, expected_certified_height));
    }
    let path = format!("{}?height=10&own_certificate=true", paths::FINALITY_PROOF);
    let Proof::Finality(proof) = chain.get_binary(&path).await else { panic!() };
    assert_eq!(proof.header.height, Height(10));
}

#[tokio::test]
async fn catch_up_crosses_many_terms_in_one_step() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(6 * EPOCH_LENGTH + 4, 0).await;
    assert_eq!(chain.get_binary::<CatchUpPage>("/v1/proofs/catch-up?term=0").await.steps.len(), 1);
    let client = catch_up(&chain).await;
    assert_eq!((client.get_known_term(), client.get_finalized().get_height()), (Term(6), Height(52)));
}

#[tokio::test]
async fn payment_proof_uses_ancestry_up_to_the_anchor_and_a_certificate_above_it() {
    let mut chain = ScriptedChain::start();
    let (mut ids, mut anchored_client) = (Vec::new(), chain.create_light_client());
    for height in 1..=4 {
        let transaction = chain.sign_transfer(0, 1, height, "");
        ids.push(chain.get_id(&transaction));
        chain.execute_block(&[transaction]).await;
        chain.finalize_blocks(1).await;
        if height == 2 {
            anchored_client = catch_up(&chain).await;
        }
    }
    for (id, expects_ancestry) in ids.iter().zip([true, true, false, false]) {
        let path = paths::fill_path(paths::PAYMENT_PROOF, id) + "?anchor_height=2";
        let Proof::Payment(proof) = chain.get_binary(&path).await else { panic!() };
        assert_eq!(matches!(proof.header, HeaderProof::Ancestry(_)), expects_ancestry);
        assert_eq!(anchored_client.clone().verify_payment(&proof, NOW_MS).unwrap().get_receipts()[0].id, *id);
    }
    let path = paths::fill_path(paths::PAYMENT_PROOF, TransactionId::ZERO);
    assert_eq!(chain.get_error_code(&path).await, ErrorCode::NotFound);
}

#[tokio::test]
async fn receipt_pages_are_bounded_and_consecutive() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(3, 100).await;
    let client = &mut catch_up(&chain).await;
    assert_eq!(verify_receipt_page(&chain, client, "from_sequence=1").await, Vec::from_iter(1..=256));
    assert_eq!(
        verify_receipt_page(&chain, client, "from_sequence=257&anchor_height=3").await,
        Vec::from_iter(257..=300)
    );
    assert_eq!(verify_receipt_page(&chain, client, "from_sequence=100&to_sequence=101").await, [100, 101]);
    for from_sequence in [301, u64::MAX] {
        assert_eq!(verify_receipt_page(&chain, client, &format!("from_sequence={from_sequence}")).await, [0; 0]);
    }
}

#[tokio::test]
async fn account_proof_shows_the_counter_or_the_absence() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(3, 2).await;
    for (address, expected_counter) in [(get_address(1), Some(4)), (get_address(99), None)] {
        let Proof::Account(proof) = chain.get_binary(&paths::fill_path(paths::ACCOUNT_PROOF, address)).await else {
            panic!()
        };
        let account = chain.create_light_client().verify_account(&proof, &address, NOW_MS).unwrap();
        assert_eq!(account.get_record().map(|record| record.get_incoming_sequence(Lane(0))), expected_counter);
    }
}

#[tokio::test]
async fn restart_never_lowers_the_finalized_height_and_keeps_every_receipt() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(5, 3).await;
    let status: Status = chain.get_json(paths::STATUS).await;
    chain.restart_gateway().await;
    let restarted: Status = chain.get_json(paths::STATUS).await;
    assert_eq!((restarted.finalized_height, restarted.finalized_hash), (Height(5), status.finalized_hash));
    chain.repeat_finalizations().await;
    assert_eq!(chain.get_json::<Status>(paths::STATUS).await, restarted);
    chain.produce_blocks(1, 3).await;
    let client = &mut catch_up(&chain).await;
    assert_eq!(verify_receipt_page(&chain, client, "from_sequence=1").await, Vec::from_iter(1..=18));
}

#[tokio::test]
async fn old_payment_is_provable_while_the_certified_header_is_not_stored() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(1, 1).await;
    chain.execute_block(&[]).await;
    chain.execute_block(&[]).await;
    let [proven, certified] = [0, 1].map(|index| chain.unfinalized_blocks[index].clone());
    let hashes = [chain.genesis.build_header().compute_hash(), proven.header.parent_hash, proven.id.hash];
    let path = MerkleTree::new(hashes.iter().map(hash_history_leaf).collect()).build_path(2);
    let ancestor = Some(Box::new(AncestryProof { header: proven.header.clone(), path }));
    chain.finalize_with_proof(FinalityProof { ancestor, ..chain.sign_direct_child_proof(&certified) }).await;
    let path = paths::fill_path(paths::PAYMENT_PROOF, chain.finalizations[0].0[0].receipts[0].id);
    chain.create_light_client().verify_proof(&chain.get_binary(&path).await, NOW_MS).unwrap();
}

/// A client can have seen a block through another gateway a moment before this one finalizes it.
#[tokio::test]
async fn ancestry_proof_waits_for_its_block() {
    let mut chain = ScriptedChain::start();
    chain.produce_blocks(3, 0).await;
    chain.execute_block(&[]).await;
    let mut request = tokio::spawn(send_request(chain.build_get("/v1/proofs/ancestry/4?anchor_height=4")));
    assert!(tokio::time::timeout(std::time::Duration::from_millis(100), &mut request).await.is_err());
    chain.finalize_blocks(1).await;
    let proof: tilbury_types::AncestryProof = tilbury_types::decode(&request.await.unwrap().unwrap()).unwrap();
    assert_eq!(proof.header.height, Height(4));
}
