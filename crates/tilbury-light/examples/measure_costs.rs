//! Prints the size and the verification time of each kind of proof on this machine, with 45 seats.
//!
//! Cross-compile it to find what a terminal's own processor needs. `argv[1]` is the number of repetitions.

use std::error::Error;
use std::time::Instant;

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_light::{CatchUpPage, CatchUpStep, LightClient, VerifyError};
use tilbury_types::{
    Address, Amount, AssetId, ChainParameters, HeaderProof, Height, Lane, Proof, Receipt, ReceiptDetail, Reference,
    ResultCode, ShortBytes, Term, TransactionId, Transfer, decode, encode,
};

/// The receipts of one block at 3,000 transfers a second.
const RECEIPT_COUNT: usize = 2250;
/// The handoffs that fill a page when each swaps 15 seats.
const PAGE_HANDOFF_COUNT: u64 = 33;

type Verify = fn(&mut LightClient, &[u8], u64) -> Result<(), VerifyError>;

fn main() -> Result<(), Box<dyn Error>> {
    let repetition_count: usize = std::env::args().nth(1).map_or(Ok(101), |text| text.parse())?;
    let mut chain = TestChain::new(ChainParameters::new(0, 45), Churn::Pool);
    let (id, sender, fee, code) = (TransactionId::ZERO, Address([1; 32]), Amount(1), ResultCode::SUCCESS);
    let reference = Reference::Invoice(ShortBytes::new(b"invoice-2027-000123")?);
    let transfer = Transfer { recipient: sender, lane: Lane(0), asset: AssetId(0), amount: Amount(1250), reference };
    let detail = ReceiptDetail::Transfer { transfer, incoming_sequence: 1 };
    let receipt = Receipt { id, sender, outgoing_sequence: 1, fee, code, detail };
    let payment_height = chain.append_block(vec![receipt; RECEIPT_COUNT]);
    let head_height = Height(200 * PAGE_HANDOFF_COUNT + 30);
    chain.extend_to(head_height.next());

    let encode_payment = |header| encode(&Proof::Payment(chain.prove_payment(header, &[0])));
    let payment = encode_payment(HeaderProof::Finality(chain.prove_finality(payment_height)));
    let old_payment = encode_payment(HeaderProof::Ancestry(chain.prove_ancestry(payment_height, head_height)));
    let checkpoint = CatchUpStep::Checkpoint(chain.prove_checkpoint(Term(0), Term(PAGE_HANDOFF_COUNT)));
    let checkpoint_page =
        encode(&CatchUpPage { steps: vec![checkpoint], head: Some(chain.prove_finality(head_height)) });
    let handoffs = (1..=PAGE_HANDOFF_COUNT).map(|term| CatchUpStep::Handoff(chain.prove_handoff(Term(term))));
    let handoff_page = encode(&CatchUpPage { steps: handoffs.collect(), head: None });
    let handoff = encode(&Proof::Handoff(chain.prove_handoff(Term(1))));

    let verify_proof: Verify = |client, bytes, now_ms| client.verify_proof(&decode(bytes)?, now_ms).map(drop);
    let verify_page: Verify =
        |client, bytes, now_ms| client.verify_page(&CatchUpPage::from_bytes(bytes)?, now_ms).map(drop);
    let (new_client, now_ms) = (chain.create_client(), chain.get_time_ms());
    let (mut paid_client, mut current_client) = (new_client.clone(), new_client.clone());
    verify_proof(&mut paid_client, &payment, now_ms)?;
    verify_page(&mut current_client, &checkpoint_page, now_ms)?;
    for (name, client, bytes, verify) in [
        ("payment in a new block", &new_client, &payment, verify_proof),
        ("payment in the finalized block", &paid_client, &payment, verify_proof),
        ("payment with an ancestry proof", &current_client, &old_payment, verify_proof),
        ("handoff", &new_client, &handoff, verify_proof),
        ("page with a checkpoint and a head", &new_client, &checkpoint_page, verify_page),
        ("page with 33 handoffs", &new_client, &handoff_page, verify_page),
    ] {
        let mut durations = Vec::new();
        for _ in 0..repetition_count.max(1) {
            let start_time = Instant::now();
            verify(&mut client.clone(), bytes, now_ms)?;
            durations.push(start_time.elapsed());
        }
        durations.sort_unstable();
        println!("{name:<34} {:>6} bytes {:>12.3?} (median)", bytes.len(), durations[durations.len() / 2]);
    }
    Ok(())
}
