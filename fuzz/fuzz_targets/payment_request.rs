//! Input: a payment request, in which `CHAIN` stands for the chain ID.

#![no_main]

use tilbury_client::{HoldRequest, PaymentRequest};
use tilbury_fuzz::CHAIN;
use tilbury_types::MAX_LANE_COUNT;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (chain_id, assets) = (CHAIN.genesis.compute_chain_id(), &CHAIN.genesis.assets);
    let uri = String::from_utf8_lossy(input).replace("CHAIN", &chain_id.to_string());
    if let Ok(request) = HoldRequest::parse_uri(&uri, chain_id, assets) {
        assert!(PaymentRequest::parse_uri(&uri, chain_id, assets).is_err());
        assert_eq!(HoldRequest::parse_uri(&request.format_uri(chain_id, assets), chain_id, assets), Ok(request));
    }
    match PaymentRequest::parse_uri(&uri, chain_id, assets) {
        Ok(request) => {
            assert!(request.amount.0 > 0 && request.lane.0 < MAX_LANE_COUNT);
            assert_eq!(PaymentRequest::parse_uri(&request.format_uri(chain_id, assets), chain_id, assets), Ok(request));
        }
        Err(error) => assert_ne!(error.to_string(), ""),
    }
});
