//! Multiproofs, compared with the single proofs of the same receipts.

use tilbury_light::VerifyError;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{
    Hash, HeaderProof, Height, MAX_MULTIPROOF_RECEIPT_COUNT, MultiproofError, PaymentMultiproof, Receipt,
    ReceiptMultiproof, ReceiptProof, decode, encode,
};

use crate::support::*;

const PAYMENT_HEIGHT: Height = Height(11);

/// Returns a chain whose block 11 has `receipt_count` receipts, and the multiproof of those at `indices`.
fn build_proof(receipt_count: u64, indices: &[u32]) -> (TestChain, PaymentMultiproof) {
    let mut chain = build_chain(Churn::Replace, 10);
    chain.append_block((1..=receipt_count).map(build_receipt).collect());
    chain.extend_to(Height(12));
    let proof = chain.build_multiproof(HeaderProof::Finality(chain.prove_finality(PAYMENT_HEIGHT)), indices);
    (chain, proof)
}

fn find_refusal(chain: &TestChain, proof: &PaymentMultiproof) -> VerifyError {
    get_refusal(&chain.create_client(), |client| client.verify_multiproof(proof, chain.get_time_ms()))
}

#[test]
fn every_subset_of_a_small_tree_converts_to_and_from_its_single_proofs() {
    for receipt_count in 1..=11_u32 {
        let receipts = Vec::from_iter((1..=receipt_count.into()).map(build_receipt));
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
        for subset in 1..1_u32 << receipt_count {
            let prove_receipt = |index: u32| ReceiptProof {
                receipt: receipts[index as usize].clone(),
                index,
                path: tree.build_path(index.into()),
            };
            let proofs = Vec::from_iter((0..receipt_count).filter(|index| subset >> index & 1 == 1).map(prove_receipt));
            let entries = proofs.iter().map(|proof| (proof.index, proof.receipt.clone())).collect();
            let multiproof = ReceiptMultiproof::from_tree(&tree, entries).unwrap();
            assert_eq!(multiproof.compute_root(), Ok(tree.compute_root()));
            assert_eq!(ReceiptMultiproof::from_single_proofs(receipt_count, &proofs).as_ref(), Ok(&multiproof));
            assert_eq!(multiproof.to_single_proofs(), Ok(proofs));
        }
    }
}

#[test]
fn multiproof_and_each_proof_that_is_cut_from_it_have_the_same_effect() {
    let (chain, proof) = build_proof(13, &[0, 1, 6, 12]);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let verified = client.verify_multiproof(&proof, now_ms).unwrap();
    assert_eq!(verified.get_receipts(), [1, 2, 7, 13].map(build_receipt));
    assert_eq!(client.get_finalized_height(), PAYMENT_HEIGHT);
    for (position, receipt) in verified.get_receipts().iter().enumerate() {
        let (mut single_proof, mut other_client) = (proof.to_payment_proof().unwrap(), chain.create_client());
        single_proof.receipts = vec![single_proof.receipts.remove(position)];
        let single = other_client.verify_payment(&single_proof, now_ms).unwrap();
        assert_eq!((single.get_receipts(), &other_client), (std::slice::from_ref(receipt), &client));
    }
}

#[test]
fn malformed_multiproof_is_refused_with_its_cause() {
    type Edit = fn(&mut ReceiptMultiproof);
    let (chain, valid_proof) = build_proof(13, &[0, 1, 6, 12]);
    assert_eq!(valid_proof.multiproof.siblings.len(), 4);
    let mismatch = VerifyError::MultiproofMismatch { height: PAYMENT_HEIGHT };
    let cases: [(Edit, VerifyError); 10] = [
        (|it| it.receipts.clear(), MultiproofError::ReceiptCount(0).into()),
        (|it| it.receipts.swap(0, 1), MultiproofError::InvalidIndices(13).into()),
        (|it| it.receipts.insert(1, (0, build_receipt(99))), MultiproofError::InvalidIndices(13).into()),
        (|it| it.receipts.push((13, build_receipt(99))), MultiproofError::InvalidIndices(13).into()),
        (|it| it.receipt_count = 0, MultiproofError::InvalidIndices(0).into()),
        (|it| it.receipt_count = u32::MAX, MultiproofError::SiblingCount(4).into()),
        (|it| it.siblings.truncate(3), MultiproofError::SiblingCount(3).into()),
        (|it| it.siblings.push(Hash::ZERO), MultiproofError::SiblingCount(5).into()),
        (|it| it.siblings.swap(1, 2), mismatch.clone()),
        (|it| it.receipts[3].1 = build_receipt(99), mismatch),
    ];
    for (edit, expected) in cases {
        let mut proof = valid_proof.clone();
        edit(&mut proof.multiproof);
        assert_eq!(find_refusal(&chain, &proof), expected);
    }
}

#[test]
fn multiproof_has_at_most_the_maximum_number_of_receipts() {
    let max_count = MAX_MULTIPROOF_RECEIPT_COUNT as u32;
    let (chain, mut proof) = build_proof(u64::from(max_count) + 1, &Vec::from_iter(0..max_count));
    chain.create_client().verify_multiproof(&proof, chain.get_time_ms()).unwrap();
    // The block's last receipt replaces its own leaf, which is the only sibling.
    proof.multiproof.receipts.push((max_count, build_receipt(u64::from(max_count) + 1)));
    proof.multiproof.siblings.clear();
    assert_eq!(find_refusal(&chain, &proof), MultiproofError::ReceiptCount(MAX_MULTIPROOF_RECEIPT_COUNT + 1).into());
}

#[test]
fn no_changed_byte_of_a_multiproof_verifies() {
    let (chain, proof) = build_proof(13, &[0, 1, 6, 12]);
    let bytes = encode(&proof);
    for (index, mask) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let mut changed_bytes = bytes.clone();
        changed_bytes[index] ^= mask;
        if let Ok(changed_proof) = decode(&changed_bytes) {
            find_refusal(&chain, &changed_proof);
        }
    }
}
