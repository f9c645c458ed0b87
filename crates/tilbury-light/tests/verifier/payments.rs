//! Payment proofs and account proofs.

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{Recovery, VerifyError};
use tilbury_types::merkle::MerkleError;
use tilbury_types::state::StateLeaf;
use tilbury_types::{
    AccountProof, AccountRecord, Address, Hash, HeaderProof, Height, Lane, PaymentProof, Proof, Term, decode, encode,
};

use crate::support::*;

const PAYMENT_HEIGHT: Height = Height(11);

/// Returns a chain whose block 11 has `receipt_count` receipts and names a state with accounts 1 to 20.
fn build_payment_chain(receipt_count: u64, head_height: u64) -> TestChain {
    let mut chain = build_chain(Churn::Replace, 10);
    (1..=20).for_each(|index| chain.set_account(Address([index; 32]), build_record(index)));
    chain.append_block((1..=receipt_count).map(build_receipt).collect());
    chain.extend_to(Height(head_height));
    chain
}

fn build_record(index: u8) -> AccountRecord {
    AccountRecord { incoming_sequences: vec![(Lane(1), index.into())], ..AccountRecord::default() }
}

fn prove_block(chain: &TestChain) -> HeaderProof {
    HeaderProof::Finality(chain.prove_finality(PAYMENT_HEIGHT))
}

#[test]
fn verifies_receipts_and_finalizes_their_block() {
    let chain = build_payment_chain(7, 12);
    let mut client = chain.create_client();
    let verified =
        client.verify_payment(&chain.prove_payment(prove_block(&chain), &[0, 6]), chain.get_time_ms()).unwrap();
    assert_eq!(verified.get_receipts(), [build_receipt(1), build_receipt(7)]);
    assert_eq!(verified.get_block().get_height(), PAYMENT_HEIGHT);
    assert_eq!(client.get_finalized_height(), PAYMENT_HEIGHT);
}

#[test]
fn payment_by_a_dropped_set_needs_an_ancestry_proof() {
    let chain = build_payment_chain(7, 410);
    let (mut client, now_ms) = (build_client(&chain, 2), chain.get_time_ms());
    let error =
        get_refusal(&client, |client| client.verify_payment(&chain.prove_payment(prove_block(&chain), &[2]), now_ms));
    assert_eq!(error, VerifyError::SetDropped { signer_term: Term(0), finalized_height: Height(400) });
    assert_eq!(error.get_recovery(), Recovery::RequestAncestry);

    let to_other_height =
        chain.prove_payment(HeaderProof::Ancestry(chain.prove_ancestry(PAYMENT_HEIGHT, Height(401))), &[2]);
    let error = get_refusal(&client, |client| client.verify_payment(&to_other_height, now_ms));
    assert_eq!(error, VerifyError::AncestryMismatch { height: PAYMENT_HEIGHT, descendant_height: Height(400) });

    for header in [
        HeaderProof::Ancestry(chain.prove_ancestry(PAYMENT_HEIGHT, Height(400))),
        HeaderProof::Finality(chain.prove_through(Term(1), PAYMENT_HEIGHT, Height(405))),
    ] {
        let verified = client.verify_payment(&chain.prove_payment(header, &[2]), now_ms).unwrap();
        assert_eq!(verified.get_receipts(), [build_receipt(3)]);
    }
}

#[test]
fn empty_ancestry_path_proves_only_the_finalized_header() {
    let chain = build_payment_chain(7, 14);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let proof = chain.prove_payment(HeaderProof::Ancestry(chain.prove_ancestry(PAYMENT_HEIGHT, PAYMENT_HEIGHT)), &[2]);
    for finalized_height in [Height(10), Height(11), Height(12)] {
        client.verify_finality(&chain.prove_finality(finalized_height), now_ms).unwrap();
        let mismatch = VerifyError::AncestryMismatch { height: PAYMENT_HEIGHT, descendant_height: finalized_height };
        assert_eq!(
            client.verify_payment(&proof, now_ms).err(),
            (finalized_height != PAYMENT_HEIGHT).then_some(mismatch)
        );
    }
}

#[test]
fn refuses_receipts_outside_the_tree_bounds() {
    for receipt_count in [1, 7] {
        let chain = build_payment_chain(receipt_count, 12);
        let valid_proof = chain.prove_payment(prove_block(&chain), &[0]);
        let get_edit_refusal = |edit_proof: fn(&mut PaymentProof)| {
            let mut proof = valid_proof.clone();
            edit_proof(&mut proof);
            get_refusal(&chain.create_client(), |client| client.verify_payment(&proof, chain.get_time_ms()))
        };
        assert_eq!(
            get_edit_refusal(|proof| proof.receipts[0].index = proof.receipt_count),
            MerkleError::IndexOutOfRange { index: receipt_count, leaf_count: receipt_count }.into()
        );
        assert_eq!(
            get_edit_refusal(|proof| proof.receipt_count = 0),
            MerkleError::IndexOutOfRange { index: 0, leaf_count: 0 }.into()
        );
        assert_eq!(
            get_edit_refusal(|proof| proof.receipts[0].path.push(Hash::ZERO)),
            MerkleError::PathLength(valid_proof.receipts[0].path.len() + 1).into()
        );
        assert_eq!(get_edit_refusal(|proof| proof.receipts.clear()), VerifyError::MalformedReceiptList);
        assert_eq!(
            get_edit_refusal(|proof| proof.receipts.push(proof.receipts[0].clone())),
            VerifyError::MalformedReceiptList
        );
        assert_eq!(
            get_edit_refusal(|proof| proof.receipts[0].receipt = build_receipt(9)),
            VerifyError::ReceiptMismatch { index: 0 }
        );
    }
}

#[test]
fn refuses_payment_proof_with_any_byte_changed() {
    let chain = build_payment_chain(100, 100);
    let (mut client, now_ms) = (chain.create_client(), chain.get_time_ms());
    assert_proof_mutations_refused(&client, Proof::Payment(chain.prove_payment(prove_block(&chain), &[5, 99])), now_ms);
    client.verify_finality(&chain.prove_finality(Height(90)), now_ms).unwrap();
    let ancestry = HeaderProof::Ancestry(chain.prove_ancestry(PAYMENT_HEIGHT, Height(90)));
    assert_proof_mutations_refused(&client, Proof::Payment(chain.prove_payment(ancestry, &[5])), now_ms);
}

#[test]
fn payment_proof_at_peak_load_has_the_documented_size() {
    // A block holds 2,250 receipts at 3,000 transfers a second, and three days are 345,600 blocks.
    let chain = build_payment_chain(2250, 12);
    let mut proof = chain.prove_payment(prove_block(&chain), &[0]);
    assert_eq!(encode(&Proof::Payment(proof.clone())).len(), 1054);
    let mut finality = chain.prove_through(Term(0), Height(10), PAYMENT_HEIGHT);
    finality.ancestor.as_mut().unwrap().path.resize(19, Hash::ZERO);
    proof.header = HeaderProof::Finality(finality);
    assert_eq!(encode(&Proof::Payment(proof)).len(), 2014);
}

#[test]
fn verifies_present_and_absent_accounts() {
    let chain = build_payment_chain(1, 12);
    let (mut client, header) = (chain.create_client(), prove_block(&chain));
    for index in 1..=60 {
        let address = Address([index; 32]);
        let proof = chain.prove_account(header.clone(), address);
        let account = client.verify_account(&proof, &address, chain.get_time_ms()).unwrap();
        assert_eq!(account.get_record().cloned(), (index <= 20).then(|| build_record(index)));
        let timestamp_ms = GENESIS_TIME_MS + 11 * 750;
        assert_eq!((account.is_after_expiry(timestamp_ms - 1), account.is_after_expiry(timestamp_ms)), (true, false));
    }
}

#[test]
fn refuses_false_absence() {
    let chain = build_payment_chain(1, 12);
    let (address, absent_address) = (Address([5; 32]), Address([50; 32]));
    let get_account_refusal = |proof: &AccountProof| {
        get_refusal(&chain.create_client(), |client| client.verify_account(proof, &address, chain.get_time_ms()))
    };
    let absence_proof = chain.prove_account(prove_block(&chain), absent_address);
    let expected_error = VerifyError::AddressMismatch { proven_address: absent_address, expected_address: address };
    assert_eq!(get_account_refusal(&absence_proof), expected_error);
    assert_eq!(get_account_refusal(&AccountProof { address, ..absence_proof }), VerifyError::StateRootMismatch);

    let valid_proof = chain.prove_account(prove_block(&chain), address);
    let other_leaf = StateLeaf::Account { address: Address([6; 32]), record: build_record(6) };
    for depth in (0..=valid_proof.path.siblings.len() + 1).chain([256, 257]) {
        for leaf in [None, Some(other_leaf.clone())] {
            let mut proof = valid_proof.clone();
            proof.path.leaf = leaf;
            proof.path.siblings.resize(depth, Hash::ZERO);
            assert_eq!(get_account_refusal(&proof), VerifyError::StateRootMismatch);
        }
    }
}

#[test]
fn refuses_account_proof_with_any_byte_changed() {
    let chain = build_payment_chain(1, 12);
    for address in [Address([5; 32]), Address([50; 32])] {
        let bytes = encode(&chain.prove_account(prove_block(&chain), address));
        assert_mutations_refused(&chain.create_client(), &bytes, |client, bytes| {
            client.verify_account(&decode(bytes)?, &address, chain.get_time_ms())
        });
    }
}
