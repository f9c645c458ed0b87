//! The gas of whole transactions, for 45 seats. `--nocapture` prints it. The limits are just above the present figures.

use alloy::primitives::{Address as EvmAddress, U256, keccak256};
use tilbury_light::test_chain::TestChain;
use tilbury_types::*;

use crate::support::*;

fn add_signers(chain: &TestChain, proof: &mut FinalityProof, signer_count: usize) {
    let FinalityCertificate::DirectChild { term, signature, .. } = &mut proof.certificate else { unreachable!() };
    *signature =
        chain.sign_with_seats(*term, &Statement::Vote(chain.build_vote(*term, proof.header.height)), signer_count);
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_gas_stays_within_its_limits() {
    let mut fixture = Fixture::create().await;
    let token = fixture.add_token(0, 6).await;
    let mut measurements = Vec::new();
    fixture.chain.extend_to(Height(4));
    for (height, signer_count, limit) in [(1, 45, 259_700), (2, 31, 337_000)] {
        let mut proof = fixture.chain.prove_finality(Height(height));
        add_signers(&fixture.chain, &mut proof, signer_count);
        let gas = fixture.send_call(&build_update(&fixture.chain, &Proof::Finality(proof))).await.unwrap().gas_used;
        measurements.push((format!("update with {signer_count} signers"), gas, limit));
    }

    // The first batch creates the recipients' balances and the period's counter.
    let get_recipient = |index: u64| EvmAddress::from_word(keccak256([(index % 20) as u8]));
    let mut batch_gas = 0;
    for first_sequence in [1, 21] {
        let indices: Vec<u32> = (0..20).map(|position| position * 109 + position * position % 97).collect();
        let mut receipts = vec![build_payment(0, 0, 1, ""); 2250];
        for (sequence, index) in (first_sequence..).zip(&indices) {
            receipts[*index as usize] = build_payment(sequence, 0, 1234, &get_recipient(sequence).to_string());
        }
        let height = fixture.chain.append_block(receipts);
        fixture.chain.append_block(Vec::new());
        let mut proof = fixture.chain.prove_finality(height);
        add_signers(&fixture.chain, &mut proof, 45);
        batch_gas = fixture.send_call(&build_payout(&fixture.chain, proof, &indices)).await.unwrap().gas_used;
    }
    assert_eq!(fetch_balance(&token, get_recipient(0)).await, 2 * 12_340_000);
    // A transfer of the token by itself, less the transaction's base cost, its calldata, and the cold access to the
    // sender's balance, which a batch pays once.
    let sender = fixture.admin.get_sender();
    fixture.admin.send_transaction(token.mintTokens(sender, U256::from(9)).into_transaction_request()).await.unwrap();
    let transfer = token.transfer(get_recipient(0), U256::from(1)).into_transaction_request();
    let transfer_gas = fixture.admin.send_transaction(transfer).await.unwrap().gas_used - 21_000 - 572 - 4_800;
    let payment_gas = (batch_gas - measurements[0].1) / 20 - transfer_gas;
    println!("batch of 20: {batch_gas}; the token's transfer: {transfer_gas}");
    measurements.push(("each payment of 20 in a block of 2,250".into(), payment_gas, 16_340));

    fixture.chain.extend_to(Height(30));
    for (term, signer_count, limit) in [(1, 31, 499_000), (2, 45, 438_500)] {
        let mut proof = fixture.chain.prove_handoff(Term(term));
        assert_eq!(proof.difference.changes.len(), 15);
        add_signers(&fixture.chain, &mut proof.finality, signer_count);
        let gas = fixture.send_call(&build_update(&fixture.chain, &Proof::Handoff(proof))).await.unwrap().gas_used;
        measurements.push((format!("handoff {term} of 15 seats with {signer_count} signers"), gas, limit));
    }
    measurements.iter().for_each(|(name, gas, _)| println!("{name}: {gas}"));
    measurements.retain(|(_, gas, limit)| gas > limit);
    assert_eq!(measurements, []);
}
