//! `multiproofs.json`: valid and invalid multiproofs about block 1 of `chain.json`, each checked with the light client.

use serde_json::{Value, json};
use tilbury_light::LightClient;
use tilbury_types::{
    Amount, FinalityCertificate, FinalityProof, Hash, HeaderProof, PaymentMultiproof, Proof, ReceiptMultiproof, decode,
    encode,
};

use super::encode_hex;
use crate::test_chain::TestChain;

type ProofEdit = fn(&mut ReceiptMultiproof);

fn build_proof(chain: &TestChain, indices: impl IntoIterator<Item = u32>) -> PaymentMultiproof {
    let executed = &chain.get_block(1).executed;
    let certificate = FinalityCertificate::from_attestation(&chain.sign_attestation(0, 2)).unwrap();
    let header = HeaderProof::Finality(FinalityProof { header: chain.get_header(1), certificate, ancestor: None });
    let receipts = indices.into_iter().map(|index| (index, executed.receipts[index as usize].clone())).collect();
    PaymentMultiproof { header, multiproof: ReceiptMultiproof::from_tree(&executed.receipt_tree, receipts).unwrap() }
}

pub(super) fn build_vectors(chain: &TestChain) -> Value {
    let (now_ms, mut cases) = (chain.genesis.parameters.genesis_time_ms + 30_000, Vec::new());
    let mut add_case = |name: &str, is_valid: bool, bytes: Vec<u8>| {
        let mut client = LightClient::from_genesis(&chain.genesis).unwrap();
        let accepted_proof = decode(&bytes).ok().filter(|proof| client.verify_multiproof(proof, now_ms).is_ok());
        assert_eq!(accepted_proof.is_some(), is_valid, "{name}");
        let payment_proof = accepted_proof.map(|proof| encode_hex(&Proof::Payment(proof.to_payment_proof().unwrap())));
        cases.push(json!({ "name": name, "multiproof": hex::encode(bytes), "payment_proof": payment_proof }));
    };
    let last_index = chain.get_block(1).executed.receipts.len() as u32 - 1;
    add_case("first receipt", true, encode(&build_proof(chain, [0])));
    add_case("last receipt", true, encode(&build_proof(chain, [last_index])));
    add_case("all receipts", true, encode(&build_proof(chain, 0..=last_index)));
    let valid_proof = build_proof(chain, [0, 1, 4, 7]);
    add_case("two siblings and two distant receipts", true, encode(&valid_proof));
    add_case("trailing byte", false, [encode(&valid_proof), vec![0]].concat());
    let edits: [(&str, ProofEdit); 12] = [
        ("no receipts", |proof| proof.receipts.clear()),
        ("repeated receipt", |proof| proof.receipts.insert(0, proof.receipts[0].clone())),
        ("forged receipt at a repeated index", |proof| proof.receipts.insert(3, (4, proof.receipts[0].1.clone()))),
        ("descending indices", |proof| proof.receipts.swap(0, 1)),
        ("forged receipt past the count", |proof| proof.receipts.push((1 << 20, proof.receipts[0].1.clone()))),
        ("changed receipt", |proof| proof.receipts[2].1.fee = Amount(0)),
        ("changed index", |proof| proof.receipts[2].0 = 5),
        ("changed count", |proof| proof.receipt_count += 1),
        ("count of zero", |proof| proof.receipt_count = 0),
        ("missing sibling", |proof| proof.siblings.truncate(proof.siblings.len() - 1)),
        ("unused sibling", |proof| proof.siblings.push(Hash::ZERO)),
        ("siblings in another order", |proof| proof.siblings.swap(0, 1)),
    ];
    for (name, edit) in edits {
        let mut proof = valid_proof.clone();
        edit(&mut proof.multiproof);
        add_case(name, false, encode(&proof));
    }
    let mut computable_sibling = valid_proof;
    computable_sibling.multiproof.siblings.insert(0, computable_sibling.multiproof.receipts[1].1.compute_leaf());
    add_case("sibling that a receipt determines", false, encode(&computable_sibling));
    json!({ "now_ms": now_ms, "cases": cases })
}
