//! Holds after a restart. This is its own process, because `library.rs` measures the heap.

use std::ffi::CStr;
use std::mem::MaybeUninit;

use tilbury_light::test_chain::{Churn, TestChain};
use tilbury_types::*;
use tilbury_verifier::*;

use calls::{build_hold_terms, build_receipt};

#[expect(unsafe_code, reason = "the functions take raw pointers")]
#[allow(dead_code, reason = "library.rs uses the other wrappers")]
mod calls;

#[test]
fn restarted_terminal_accepts_no_hold_proof_from_before_its_start() {
    let mut chain = TestChain::new(ChainParameters::new(0, 4), Churn::Pool);
    let client = &mut calls::create_client(&serde_json::to_vec(chain.get_genesis()).unwrap(), false).unwrap();
    let terms = build_hold_terms(chain.get_genesis());
    let id = calls::create_hold_request(client, terms).unwrap()[1].parse().unwrap();
    let height = chain.append_block(vec![Receipt { id, ..build_receipt(0, ResultCode::HOLD_TERMS) }]);
    chain.append_block(Vec::new());
    let proof = encode(&Proof::Payment(chain.prove_payment(HeaderProof::Finality(chain.prove_finality(height)), &[0])));
    // This is the client's first verification, and any block since the placement can have ended the hold.
    assert_eq!(calls::verify_hold(client, &proof, terms, 7000), Ok(TilburyHoldStatus::Pending));
    // With a clock that is behind, the stored state has that block.
    let restored_client = &mut calls::restore_client(&calls::export_state(client)).unwrap();
    assert_eq!(calls::verify_hold(restored_client, &proof, terms, 1000), Ok(TilburyHoldStatus::Pending));
    // The correction of a clock that was ahead at the start moves the start back.
    assert_eq!(calls::verify_hold(client, &proof, terms, 1000), Ok(TilburyHoldStatus::Placed));
}
