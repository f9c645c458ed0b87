//! Input: a payment request, in which `CHAIN` stands for the chain ID.

#![no_main]

use tilbury_client::PaymentRequest;
use tilbury_fuzz::CHAIN;
use tilbury_types::MAX_LANE_COUNT;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let genesis = &CHAIN.genesis;
    let uri = String::from_utf8_lossy(input).replace("CHAIN", &genesis.compute_chain_id().to_string());
    match PaymentRequest::parse_uri(&uri, genesis) {
        Ok(request) => {
            assert!(request.amount.0 > 0 && request.lane.0 < MAX_LANE_COUNT);
            assert_eq!(PaymentRequest::parse_uri(&request.format_uri(genesis), genesis), Ok(request));
        }
        Err(error) => assert_ne!(error.to_string(), ""),
    }
});
