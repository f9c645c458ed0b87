//! Writes the gateway responses that the tests of `packages/verifier` replay into the directory `argv[1]`.
//!
//! The chain has 45 seats, crosses 1,728 elections, and ends at the present time.

use std::error::Error;
use std::path::PathBuf;
use std::time::SystemTime;

use tilbury_api::{ReceiptPage, ServerMessage};
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpPlanner, CatchUpStep};
use tilbury_types::{
    AccountRecord, Address, Amount, AssetId, AssetRecord, ChainParameters, Ed25519SecretKey, GovernancePath,
    GovernanceProof, GovernanceState, Hash, HeaderProof, Height, Lane, Proof, Receipt, ReceiptDetail, Reference,
    ResultCode, ShortBytes, Stake, Term, TransactionId, Transfer, encode,
};

const MERCHANT: Address = Address([2; 32]);
const PAYMENT_HEIGHT: Height = Height(6 * 1728 + 3);

fn build_receipt(sequence: u64, amount: u64) -> Result<Receipt, Box<dyn Error>> {
    let reference = Reference::Invoice(ShortBytes::new(format!("order-{sequence}").as_bytes())?);
    let transfer =
        Transfer { recipient: MERCHANT, lane: Lane(0), asset: AssetId(0), amount: Amount(amount), reference };
    Ok(Receipt {
        id: TransactionId([sequence as u8; 32]),
        sender: Address([1; 32]),
        outgoing_sequence: sequence,
        fee: Amount(10),
        code: ResultCode::SUCCESS,
        detail: ReceiptDetail::Transfer { transfer, incoming_sequence: sequence },
    })
}

/// Appends payment 3 in an asset that the genesis document lacks, and returns its page and the proof of that asset.
fn prove_new_asset(mut chain: TestChain) -> Result<(ReceiptPage, Proof), Box<dyn Error>> {
    let (mut assets, mut receipt) = (chain.get_genesis().assets.clone(), build_receipt(3, 250)?);
    if let ReceiptDetail::Transfer { transfer, .. } = &mut receipt.detail {
        transfer.asset = AssetId(assets.len().try_into()?);
    }
    assets.push(AssetRecord { code: "EUR".into(), ..assets[0].clone() });
    let governance = GovernanceState {
        protocol_version: 2,
        schedule: None,
        authority: chain.get_genesis().authority,
        block_limit: 1,
        account_prices: vec![Amount(0); assets.len()],
        assets,
    };
    let path = GovernancePath { accounts_root: Hash::ZERO, summary_hash: Hash::ZERO, governance };
    let height = chain.append_edited_block(vec![receipt], |header| header.state_root = path.compute_state_root());
    chain.append_block(Vec::new());
    let header = HeaderProof::Finality(chain.prove_finality(height));
    let page = ReceiptPage { proofs: vec![chain.prove_payment(header.clone(), &[0])], finalized_height: height };
    Ok((page, Proof::Governance(GovernanceProof { header, path })))
}

fn main() -> Result<(), Box<dyn Error>> {
    let output_directory = PathBuf::from(std::env::args_os().nth(1).ok_or("missing output directory")?);
    let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let defaults = ChainParameters::new(now_ms - PAYMENT_HEIGHT.0 * 750, 45);
    let parameters = ChainParameters { epoch_length: 6, switch_delay: 2, ..defaults };
    let mut chain = TestChain::new(parameters, Churn::Pool);
    chain.extend_to(Height(PAYMENT_HEIGHT.0 - 12));
    let mut other_set_fork = chain.clone();
    other_set_fork.set_next_members((0..45).map(|index| (index, Stake(7))).collect());
    other_set_fork.extend_to(PAYMENT_HEIGHT.next());
    let other_set_head = other_set_fork.prove_finality(PAYMENT_HEIGHT);
    let other_set_page = CatchUpPlanner::new(parameters).plan_page(&other_set_fork, Term(0), &other_set_head)?;
    chain.extend_to(Height(PAYMENT_HEIGHT.0 - 1));
    let mut fork = chain.clone();
    fork.append_edited_block(vec![build_receipt(2, 1)?], |header| header.body_root = Hash::ZERO);
    fork.append_block(Vec::new());
    let (balances, incoming_sequences) = (vec![(AssetId(0), Amount(5))], vec![(Lane(0), 2)]);
    chain.set_account(MERCHANT, AccountRecord { balances, incoming_sequences, ..AccountRecord::default() });
    let failed_receipt = Receipt { code: ResultCode::INSUFFICIENT_FUNDS, ..build_receipt(3, 1)? };
    chain.append_block(vec![build_receipt(1, 1250)?, build_receipt(2, u64::MAX)?, failed_receipt]);
    chain.append_block(Vec::new());

    let head = chain.prove_finality(PAYMENT_HEIGHT);
    let page = CatchUpPlanner::new(parameters).plan_page(&chain, Term(0), &head)?;
    let handoffs = (1..=33).map(|term| CatchUpStep::Handoff(chain.prove_handoff(Term(term))));
    let handoff_page = CatchUpPage { steps: handoffs.collect(), head: None };
    let mut operator_client = chain.create_client();
    operator_client.verify_page(&page, now_ms)?;
    let operator_key = Ed25519SecretKey::from_seed([7; 32]);
    let payment = chain.prove_payment(HeaderProof::Finality(head.clone()), &[0, 1]);
    let prove_receipt = |index| chain.prove_payment(HeaderProof::Finality(head.clone()), &[index]);
    let second_page = ReceiptPage { proofs: vec![prove_receipt(1)], finalized_height: PAYMENT_HEIGHT };
    let failure = prove_receipt(2);
    let ancestry = HeaderProof::Ancestry(chain.prove_ancestry(PAYMENT_HEIGHT, PAYMENT_HEIGHT));
    let anchored_page =
        ReceiptPage { proofs: vec![chain.prove_payment(ancestry, &[0])], finalized_height: PAYMENT_HEIGHT };
    let fork_payment = fork.prove_payment(HeaderProof::Finality(fork.prove_finality(PAYMENT_HEIGHT)), &[0]);
    let conflicting_page = ReceiptPage { proofs: vec![anchored_page.proofs[0].clone(), fork_payment], ..anchored_page };
    let mut later_chain = chain.clone();
    later_chain.extend_to(Height(PAYMENT_HEIGHT.0 + 4));
    let mut later_client = operator_client.clone();
    let rival_proof = later_chain.prove_finality(Height(PAYMENT_HEIGHT.0 + 3));
    later_client.verify_finality(&rival_proof, now_ms)?;
    let (new_asset_page, governance_proof) = prove_new_asset(chain.clone())?;
    fork.extend_to(Height(PAYMENT_HEIGHT.0 + 3));
    fork.append_block(vec![build_receipt(1, 1)?]);
    fork.append_block(Vec::new());
    let (mut fork_client, fork_head) = (chain.create_client(), fork.prove_finality(Height(PAYMENT_HEIGHT.0 + 4)));
    fork_client.verify_page(&CatchUpPlanner::new(parameters).plan_page(&fork, Term(0), &fork_head)?, now_ms)?;
    let proofs = vec![fork.prove_payment(HeaderProof::Finality(fork_head.clone()), &[0])];
    let fork_page = ReceiptPage { proofs, finalized_height: fork_head.header.height };
    let addresses =
        serde_json::json!({ "merchant": MERCHANT, "payer": Address([1; 32]), "operator": operator_key.get_address() });
    for (name, content) in [
        ("genesis.json", serde_json::to_vec(chain.get_genesis())?),
        ("addresses.json", serde_json::to_vec(&addresses)?),
        ("catch-up-page", encode(&page)),
        ("handoff-page", encode(&handoff_page)),
        ("payment-proof", encode(&Proof::Payment(payment.clone()))),
        ("payment-message", encode(&ServerMessage::Payment(payment.clone()))),
        ("receipt-page", encode(&ReceiptPage { proofs: vec![payment], finalized_height: PAYMENT_HEIGHT })),
        ("receipt-page-2", encode(&second_page)),
        ("anchored-receipt-page", encode(&anchored_page)),
        ("conflicting-receipt-page", encode(&conflicting_page)),
        ("new-asset-page", encode(&new_asset_page)),
        ("governance-proof", encode(&governance_proof)),
        ("proof-without-new-asset", encode(&Proof::Finality(rival_proof))),
        ("later-checkpoint-file", later_client.export_checkpoint(&operator_key, now_ms)?.to_bytes()),
        ("fork-checkpoint-file", fork_client.export_checkpoint(&operator_key, now_ms)?.to_bytes()),
        ("fork-account-proof", encode(&Proof::Account(fork.prove_account(HeaderProof::Finality(fork_head), MERCHANT)))),
        ("fork-receipt-page", encode(&fork_page)),
        ("other-set-proof", encode(&Proof::Finality(other_set_head))),
        ("other-set-page", encode(&other_set_page)),
        ("head-proof", encode(&Proof::Finality(head.clone()))),
        ("later-proof", encode(&Proof::Finality(later_chain.prove_finality(PAYMENT_HEIGHT.next())))),
        ("failure-proof", encode(&Proof::Payment(failure.clone()))),
        ("failure-message", encode(&ServerMessage::Payment(failure))),
        ("empty-receipt-page", encode(&ReceiptPage { proofs: Vec::new(), finalized_height: PAYMENT_HEIGHT })),
        ("account-proof", encode(&Proof::Account(chain.prove_account(HeaderProof::Finality(head), MERCHANT)))),
        ("conflicting-proof", encode(&Proof::Finality(fork.prove_finality(PAYMENT_HEIGHT)))),
        ("checkpoint-file", operator_client.export_checkpoint(&operator_key, now_ms)?.to_bytes()),
    ] {
        std::fs::write(output_directory.join(name), content)?;
    }
    for term in 0..3 {
        let steps = vec![CatchUpStep::Handoff(chain.prove_handoff(Term(term + 1)))];
        let head = Some(chain.prove_finality(parameters.get_root_height(Term(term + 1)).next()));
        std::fs::write(output_directory.join(format!("catch-up-page-{term}")), encode(&CatchUpPage { steps, head }))?;
    }
    let last_page =
        CatchUpPlanner::new(parameters).plan_page(&chain, Term(3), &chain.prove_finality(PAYMENT_HEIGHT))?;
    Ok(std::fs::write(output_directory.join("catch-up-page-3"), encode(&last_page))?)
}
