//! The exported functions, on a chain of 45 seats. It is one test, because it measures the heap of the process.

use std::ffi::CStr;
use std::mem::MaybeUninit;

use tilbury_api::ReceiptPage;
use tilbury_light::CatchUpPlanner;
use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::*;
use tilbury_verifier::*;

use calls::{MERCHANT, build_receipt};

#[global_allocator]
static ALLOCATOR: dhat::Alloc = dhat::Alloc;

fn build_lane(next_sequence: u64) -> TilburyLane {
    TilburyLane { address: TilburyAddress { bytes: MERCHANT.0 }, lane: 3, next_sequence }
}

#[expect(unsafe_code, reason = "the functions take raw pointers")]
mod calls;

fn check_requested_hold() {
    let mut chain = TestChain::new(ChainParameters::new(0, 4), Churn::Pool);
    let genesis = chain.get_genesis().clone();
    let client = &mut calls::create_client(&serde_json::to_vec(&genesis).unwrap(), false).unwrap();
    let terms = calls::build_hold_terms(&genesis);
    let [uri, receipt_id] = calls::create_hold_request(client, terms).unwrap();
    let request = tilbury_offer::HoldRequest::parse_uri(&uri, genesis.compute_chain_id(), &genesis.assets).unwrap();
    let id = request.compute_hold_id().to_terms_id();
    assert_eq!(receipt_id, id.to_string());
    for terms in [TilburyHoldTerms { hold_for_s: 0, ..terms }, TilburyHoldTerms { reference: [65; 65], ..terms }] {
        assert_eq!(calls::create_hold_request(client, terms), Err(TilburyCode::InvalidArgument));
    }

    let height = chain.append_block(vec![Receipt { id, ..build_receipt(0, ResultCode::HOLD_TERMS) }]);
    chain.append_block(Vec::new());
    let proof = encode(&Proof::Payment(chain.prove_payment(HeaderProof::Finality(chain.prove_finality(height)), &[0])));
    assert_eq!(
        calls::verify_hold(client, &proof, TilburyHoldTerms { amount: 1, ..terms }, 1000),
        Err(TilburyCode::ChangeGateway)
    );
    assert_eq!(calls::verify_hold(client, &proof, terms, 2000), Ok(TilburyHoldStatus::Placed));
    // A capture that follows the placement can be in the second block after it.
    for expected in [TilburyHoldStatus::Placed, TilburyHoldStatus::Pending] {
        let tip_height = chain.append_block(Vec::new()).previous().unwrap();
        let ancestor = Some(chain.prove_ancestry(height, tip_height).into());
        let header = HeaderProof::Finality(FinalityProof { ancestor, ..chain.prove_finality(tip_height) });
        let proof = encode(&Proof::Payment(chain.prove_payment(header, &[0])));
        assert_eq!(calls::verify_hold(client, &proof, terms, 5000), Ok(expected));
    }
    assert_eq!(calls::verify_hold(client, &proof, terms, 721_000), Ok(TilburyHoldStatus::Expired));
}

#[test]
fn terminal_accepts_only_its_next_payments_within_bounded_memory() {
    use TilburyCode::{CatchUp, ChangeGateway, ImportCheckpoint, InvalidArgument};
    use calls::*;

    check_requested_hold();
    let parameters = ChainParameters { epoch_length: 6, switch_delay: 2, ..ChainParameters::new(0, 45) };
    let mut chain = TestChain::new(parameters, Churn::Pool);
    chain.extend_to(Height(HEIGHT.0 - 1));
    let mut fork = chain.clone();
    chain.set_account(MERCHANT, AccountRecord { incoming_sequences: vec![(Lane(3), 4)], ..AccountRecord::default() });
    let (paid, failed) = (ResultCode::SUCCESS, ResultCode::INSUFFICIENT_FUNDS);
    chain.append_block(vec![build_receipt(5, paid), build_receipt(6, paid), build_receipt(7, failed)]);
    fork.append_block(vec![build_receipt(5, paid)]);
    [&mut chain, &mut fork].into_iter().for_each(|chain| _ = chain.append_block(Vec::new()));
    let encode_page = |chain: &TestChain, indices: &[u32]| {
        let proof = chain.prove_payment(HeaderProof::Finality(chain.prove_finality(HEIGHT)), indices);
        encode(&ReceiptPage { proofs: vec![proof], finalized_height: HEIGHT })
    };
    let (page, failed_page, fork_page) =
        (encode_page(&chain, &[0, 1]), encode_page(&chain, &[2]), encode_page(&fork, &[0]));
    let head = chain.prove_finality(HEIGHT);
    let catch_up_page = encode(&CatchUpPlanner::new(parameters).plan_page(&chain, Term(0), &head).unwrap());
    let account_proof = encode(&Proof::Account(chain.prove_account(HeaderProof::Finality(head), MERCHANT)));
    let genesis = serde_json::to_vec(chain.get_genesis()).unwrap();
    let oversized_page = vec![0; TILBURY_MAX_INPUT_SIZE + 1];

    let _profiler = dhat::Profiler::builder().testing().build();
    assert_eq!(create_client(&genesis, true).err(), Some(InvalidArgument));
    assert_eq!(tilbury_get_status(None, None), InvalidArgument);
    assert_eq!(get_error_message(), "client is null");
    let client = &mut create_client(&genesis, false).unwrap();
    assert_eq!(verify_payments(client, &page, build_lane(5), 8), Err(CatchUp));
    assert_eq!(verify_catch_up_page(client, &catch_up_page), Ok(true));

    let mut state = export_state(client);
    let other_account = TilburyLane { address: TilburyAddress { bytes: [3; 32] }, ..build_lane(5) };
    for lane in [build_lane(4), build_lane(6), TilburyLane { lane: 0, ..build_lane(5) }, other_account] {
        assert_eq!(verify_payments(client, &page, lane, 8), Err(ChangeGateway));
    }
    for page in [&failed_page, &page[1..], &[255; 4], &oversized_page] {
        assert_eq!(verify_payments(client, page, build_lane(7), 8), Err(ChangeGateway));
    }
    assert_eq!(export_state(client), state);

    let client = &mut restore_client(&state).unwrap();
    let payments = verify_payments(client, &page, build_lane(5), 8).unwrap();
    let summaries: Vec<_> = payments.iter().map(|payment| (payment.sequence, payment.amount, payment.asset)).collect();
    assert_eq!(summaries, [(5, 250, 1), (6, 250, 1)]);
    assert_eq!(
        (&payments[0].reference[..payments[0].reference_size], payments[0].block.height),
        (&b"order"[..], HEIGHT.0)
    );
    assert_eq!(verify_payments(client, &page, build_lane(5), 1).unwrap(), payments[..1]);
    assert_eq!(verify_lane(client, &account_proof, build_lane(5)), Ok(4));
    assert_eq!(verify_lane(client, &account_proof, other_account), Err(ChangeGateway));

    assert_eq!(verify_payments(client, &fork_page, build_lane(5), 8), Err(ImportCheckpoint));
    let frozen_client = &mut restore_client(&export_state(client)).unwrap();
    assert_eq!(verify_payments(frozen_client, &page, build_lane(5), 8), Err(ImportCheckpoint));
    state[100] ^= 1;
    assert_eq!(restore_client(&state).err(), Some(InvalidArgument));
    let peak_size = dhat::HeapStats::get().max_bytes;
    println!("peak heap: {peak_size} bytes");
    assert!(peak_size < 256 << 10, "peak heap is {peak_size} bytes");
}
