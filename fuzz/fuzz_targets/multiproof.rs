//! Input: the index of a light client, then a `PaymentMultiproof`. The same bytes also select leaves of a tree, whose
//! multiproof they then damage. In both uses, the verdict must be that of the single proofs.

#![no_main]

use std::sync::LazyLock;

use tilbury_fuzz::{CLIENTS, LEDGERS, apply_patch, assert_on_chain, decode_canonically, select_item};
use tilbury_types::merkle::{MerkleTree, compute_root_from_path};
use tilbury_types::{
    Address, Amount, PaymentMultiproof, Receipt, ReceiptDetail, ReceiptMultiproof, ReceiptProof, ResultCode,
    TransactionId, encode,
};

static RECEIPTS: LazyLock<Vec<Receipt>> = LazyLock::new(|| {
    let build_receipt = |outgoing_sequence| Receipt {
        id: TransactionId::ZERO,
        sender: Address([1; 32]),
        outgoing_sequence,
        fee: Amount(1),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Staking,
    };
    (0..=u8::MAX.into()).map(build_receipt).collect()
});

fn compare_verdicts(input: &[u8]) {
    let Some(((initial, now_ms), bytes)) = select_item(&CLIENTS, input) else { return };
    let Some(proof) = decode_canonically::<PaymentMultiproof>(bytes) else { return };
    let (mut client, mut single_client) = (initial.clone(), initial.clone());
    let verified = client.verify_multiproof(&proof, *now_ms).ok();
    let single_verified = proof.to_payment_proof().ok().and_then(|it| single_client.verify_payment(&it, *now_ms).ok());
    assert_eq!((&verified, client), (&single_verified, single_client));
    let Some(verified) = verified else { return };
    assert_on_chain(verified.get_block());
    let id = verified.get_block().get_id();
    let executed = LEDGERS[id.height.0 as usize].get_executed_block(&id.hash).unwrap();
    assert_canonical(&proof.multiproof, &executed.receipts, &executed.receipt_tree);
}

/// Asserts that `multiproof` is the only one for its indices in the `tree` of `receipts`, and that its cuts are their paths.
fn assert_canonical(multiproof: &ReceiptMultiproof, receipts: &[Receipt], tree: &MerkleTree) {
    let prove_receipt = |&(index, _): &(u32, _)| ReceiptProof {
        receipt: receipts[index as usize].clone(),
        index,
        path: tree.build_path(index.into()),
    };
    let proofs = Vec::from_iter(multiproof.receipts.iter().map(prove_receipt));
    assert_eq!(ReceiptMultiproof::from_single_proofs(receipts.len() as u32, &proofs).as_ref(), Ok(multiproof));
    assert_eq!(multiproof.to_single_proofs(), Ok(proofs));
}

fn compare_generated_tree(input: &[u8]) {
    let &[last_index, index_count, ref remaining_bytes @ ..] = input else { return };
    let Some((index_bytes, patch)) = remaining_bytes.split_at_checked(usize::from(index_count) + 1) else { return };
    let receipts = &RECEIPTS[..=last_index.into()];
    let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_leaf).collect());
    let indices = std::collections::BTreeSet::from_iter(index_bytes.iter().map(|it| usize::from(*it) % receipts.len()));
    let entries = indices.into_iter().map(|index| (index as u32, receipts[index].clone())).collect();
    let valid_multiproof = ReceiptMultiproof::from_tree(&tree, entries).unwrap();
    assert_eq!(valid_multiproof.compute_root(), Ok(tree.compute_root()));

    let mut bytes = encode(&valid_multiproof);
    apply_patch(&mut bytes, patch);
    let Some(multiproof) = decode_canonically::<ReceiptMultiproof>(&bytes) else { return };
    let Ok(root) = multiproof.compute_root() else { return };
    for ReceiptProof { receipt, index, path } in multiproof.to_single_proofs().unwrap() {
        let leaf_count = multiproof.receipt_count.into();
        assert_eq!(compute_root_from_path(receipt.compute_leaf(), index.into(), leaf_count, &path), Ok(root));
    }
    if root == tree.compute_root() {
        assert_canonical(&multiproof, receipts, &tree);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    compare_verdicts(input);
    compare_generated_tree(input);
});
