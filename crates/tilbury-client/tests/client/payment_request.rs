use tilbury_client::{PaymentRequest, parse_reference_text};
use tilbury_types::{Address, Amount, AssetId, Genesis, Lane};

use tilbury_test_support::mock_chain::{MockChain, get_address};

fn build_request() -> (Genesis, PaymentRequest) {
    let (recipient, reference) = (get_address(1), parse_reference_text("März 1+1&#%").unwrap());
    let (lane, asset, amount) = (Lane(7), AssetId(0), Amount(1250));
    let request = PaymentRequest { recipient, lane, asset, amount, reference, expiry_ms: Some(1_800_000_000_000) };
    (MockChain::new().lock().blocks.get_genesis().clone(), request)
}

#[test]
fn request_has_the_documented_form_and_is_read_back() {
    let (genesis, request) = build_request();
    let start = format!("tilbury:{}?chain={}", request.recipient, genesis.compute_chain_id());
    let uri =
        format!("{start}&lane=7&asset=USD&amount=12.50&reference=M%C3%A4rz%201%2B1%26%23%25&expires_ms=1800000000000");
    assert_eq!(request.format_uri(genesis.compute_chain_id(), &genesis.assets), uri);
    assert_eq!(PaymentRequest::parse_uri(&uri, genesis.compute_chain_id(), &genesis.assets), Ok(request.clone()));

    let respelled_uri = format!(" {start}&reference=Ma\u{308}rz%201+1%26%23%25&amount=12.5&asset=usd&lane=7\n");
    let respelled = PaymentRequest::parse_uri(
        &respelled_uri.replace("tilbury", "TILBURY"),
        genesis.compute_chain_id(),
        &genesis.assets,
    )
    .unwrap();
    assert_eq!(respelled, PaymentRequest { expiry_ms: None, ..request.clone() });
    assert_eq!(respelled.derive_batch_name(), request.derive_batch_name());
}

#[test]
fn error_names_the_malformed_field() {
    let (genesis, request) = build_request();
    let (uri, address, chain_id) = (
        request.format_uri(genesis.compute_chain_id(), &genesis.assets),
        request.recipient.to_string(),
        genesis.compute_chain_id().to_string(),
    );
    for (old, new, expected_start) in [
        ("tilbury:", "bitcoin:", "the request does not start with the scheme"),
        (&address, "", "field address is missing"),
        (&address, &address[..40], "field address is invalid"),
        (&address, &Address([0; 32]).to_string(), "field address is invalid: anyone can sign"),
        (&chain_id, "12", "field chain is invalid"),
        (&chain_id, &"0".repeat(64), "field chain is 0000"),
        ("lane=7", "lane=256", "field lane is invalid"),
        ("lane=7", "lane=7&lane=8", "field lane is repeated"),
        ("lane=7", "tip=1", "field \"tip\" is unknown"),
        ("USD", "XYZ", "field asset is invalid"),
        ("&amount=12.50", "", "field amount is missing"),
        ("12.50", "0", "field amount is invalid: it is zero"),
        ("12.50", "1.000", "field amount is invalid: it has more than 2 decimal places"),
        ("%A4", "", "field reference is invalid"),
        ("%25", "%", "field reference is invalid"),
        ("%25", "%0A", "field reference is invalid: contains a line break"),
        ("=1800000000000", "=soon", "field expires_ms is invalid"),
        ("%25", &"a".repeat(1000), "the request has 1"),
    ] {
        let error = PaymentRequest::parse_uri(&uri.replace(old, new), genesis.compute_chain_id(), &genesis.assets)
            .unwrap_err()
            .to_string();
        assert!(error.starts_with(expected_start), "{new}: {error}");
    }
}
