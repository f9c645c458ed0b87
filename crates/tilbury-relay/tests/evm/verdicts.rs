//! The contract and the Rust verifier give the same verdict on the test vectors and on seeded mutations.

use alloy::primitives::Address as EvmAddress;
use alloy::providers::{DynProvider, Provider};
use alloy::rpc::types::TransactionRequest;
use alloy::sol_types::{SolCall, SolValue};
use rand::prelude::*;
use serde_json::Value;
use tilbury_light::LightClient;
use tilbury_relay::calldata::{build_witness, convert_parameters, encode_receipts, get_signature};
use tilbury_relay::contract::TilburyBridge::submitProofCall;
use tilbury_relay::{Partner, trust_header};
use tilbury_types::*;

use crate::node::{EvmNode, start_evm_node};
use crate::support::connect_partner;

alloy::sol!(
    #[sol(rpc)]
    VerifierHarness,
    "artifacts/VerifierHarness.json"
);

const MUTATION_COUNT: usize = 120;

fn read_vectors(name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(format!("../../test-vectors/{name}.json")).unwrap()).unwrap()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

/// Converts between the bindings of two contracts.
fn convert_value<T: SolValue + From<<T::SolType as alloy::sol_types::SolType>::RustType>>(value: &impl SolValue) -> T {
    T::abi_decode(&value.abi_encode()).unwrap()
}

/// The two verifiers, in the state of one case.
struct Verifiers {
    client: LightClient,
    /// The only set that a case drops.
    first_set: std::sync::Arc<ValidatorSet>,
    harness: VerifierHarness::VerifierHarnessInstance<DynProvider>,
    partner: Partner,
    now_ms: u64,
    /// The latest proof that both have accepted.
    last_proof: Option<Proof>,
}

impl Verifiers {
    async fn create(node: &EvmNode, case: &Value) -> Self {
        let genesis: Genesis = serde_json::from_value(read_vectors("chain")["genesis"].take()).unwrap();
        let (client, mut partner) = (LightClient::from_genesis(&genesis).unwrap(), connect_partner(node, 0));
        let (provider, now_ms) = (partner.get_provider().clone(), case["now_ms"].as_u64().unwrap());
        let chain = convert_value(&convert_parameters(client.get_chain_id(), client.get_parameters()));
        let deployment = VerifierHarness::deploy_builder(&provider, chain).into_transaction_request();
        let harness = VerifierHarness::new(
            partner.send_transaction(deployment).await.unwrap().contract_address.unwrap(),
            provider,
        );
        trust_header(&mut partner, *harness.address(), &client).await.unwrap();
        partner.send_transaction(harness.setTime(now_ms.try_into().unwrap()).into_transaction_request()).await.unwrap();
        let first_set = client.get_validator_set(Term(0)).unwrap().clone();
        let mut verifiers = Self { client, first_set, harness, partner, now_ms, last_proof: None };
        for bytes in case["setup"].as_array().unwrap().iter().map(decode_hex) {
            let proof = decode(&bytes).unwrap();
            verifiers
                .partner
                .send_transaction(verifiers.build_request(verifiers.encode_call(&bytes, &proof)))
                .await
                .unwrap();
            verifiers.client.verify_proof(&proof, now_ms).unwrap();
            verifiers.last_proof = Some(proof);
        }
        verifiers
    }

    fn build_request(&self, calldata: Vec<u8>) -> TransactionRequest {
        TransactionRequest::default().to(*self.harness.address()).input(calldata.into())
    }

    fn build_update(&self, bytes: Vec<u8>, proof: &Proof) -> submitProofCall {
        let set = get_signature(proof).and_then(|(term, _)| self.client.get_validator_set(term));
        let set = set.unwrap_or(&self.first_set);
        submitProofCall { proof: bytes.into(), witness: build_witness(set, proof) }
    }

    /// Returns the call for `bytes`. `proof` is their value or, if they have none, the value that they were made from.
    fn encode_call(&self, bytes: &[u8], proof: &Proof) -> Vec<u8> {
        let Proof::Payment(payment) = proof else { return self.build_update(bytes.into(), proof).abi_encode() };
        let finality = match &payment.header {
            HeaderProof::Finality(finality) => Proof::Finality(finality.clone()),
            // The contract's ancestry proofs lead to the proof in the same call. Without one, it must refuse.
            HeaderProof::Ancestry(_) => self.last_proof.clone().unwrap_or(proof.clone()),
        };
        let final_header = match &finality {
            Proof::Finality(proof) => proof.get_proven_header(),
            Proof::Handoff(proof) => proof.finality.get_proven_header(),
            _ => payment.header.get_proven_header(),
        };
        let submitProofCall { proof, witness } = self.build_update(encode(&finality), &finality);
        let (witness, receipts) = (convert_value(&witness), convert_value(&encode_receipts(payment, final_header)));
        VerifierHarness::verifyReceiptsCall { proof, witness, receipts }.abi_encode()
    }

    /// Returns the proven height, or `None` for a refusal or a freeze.
    async fn call_contract(&self, calldata: Vec<u8>) -> Option<u64> {
        match self.partner.get_provider().call(self.build_request(calldata)).await {
            Ok(output) if output.get(63) == Some(&1) => None,
            Ok(output) => Some(u64::from_be_bytes(output[24..32].try_into().unwrap())),
            Err(error) => error.as_error_resp().map(|_| None).expect("the node answers"),
        }
    }

    fn call_rust(&self, bytes: &[u8]) -> Option<u64> {
        Some(self.client.clone().verify_proof(&decode(bytes).ok()?, self.now_ms).ok()?.get_block().get_height().0)
    }
}

/// The contract reads no account proofs, and has no setting that accepts commit certificates.
fn list_cases() -> Vec<(Value, Vec<u8>, Proof)> {
    let cases =
        ["cases", "byzantine_cases"].map(|key| read_vectors("proofs")[key].as_array().unwrap().clone()).concat();
    let decode_case = |case: Value| {
        let bytes = decode_hex(&case["proof"]);
        let proof = decode(&bytes).or_else(|_| decode(&bytes[..bytes.len() - 1])).unwrap();
        let is_supported = !matches!(proof, Proof::Account(_)) && case["accepts_commit_certificates"] == false;
        is_supported.then_some((case, bytes, proof))
    };
    cases.into_iter().filter_map(decode_case).collect()
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_verdicts_equal_the_test_vectors() {
    let (node, cases) = (start_evm_node(), list_cases());
    assert!(cases.len() >= 30);
    for (case, bytes, proof) in cases {
        let mut verifiers = Verifiers::create(&node, &case).await;
        let calldata = verifiers.encode_call(&bytes, &proof);
        assert_eq!(verifiers.call_contract(calldata.clone()).await, case["proven_height"].as_u64(), "{}", case["name"]);
        let _ = verifiers.partner.send_transaction(verifiers.build_request(calldata)).await;
        let progress = verifiers.harness.getTrustedState().call().await.unwrap().progress;
        assert_eq!(
            (Some(progress.finalizedHeight), Some(progress.isFrozen)),
            (case["finalized_height"].as_u64(), case["is_frozen"].as_bool()),
            "{}",
            case["name"]
        );
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_verdicts_equal_those_of_rust_for_mutated_proofs() {
    let (node, mut rng) = (start_evm_node(), StdRng::seed_from_u64(1));
    let flip_bit = |bytes: &[u8], rng: &mut StdRng| {
        let mut mutated = bytes.to_vec();
        mutated[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
        mutated
    };
    for (case, bytes, proof) in list_cases().into_iter().filter(|(case, ..)| case["is_valid"] == true) {
        let verifiers = Verifiers::create(&node, &case).await;
        let calldata = verifiers.encode_call(&bytes, &proof);
        // The ABI's offsets and lengths are words with small values, and its padding is zero.
        let is_data =
            |offset: &usize| calldata[*offset] != 0 && calldata[offset - (offset - 4) % 32..][..24] != [0; 24];
        let data_offsets: Vec<_> = (4..calldata.len()).filter(is_data).collect();
        for _ in 0..MUTATION_COUNT {
            // Joining the paths of several receipts drops nodes, so a payment is mutated only after its conversion.
            if !matches!(proof, Proof::Payment(_)) {
                let mutated = flip_bit(&bytes, &mut rng);
                let mutated_proof = decode(&mutated).ok().filter(|proof| get_signature(proof).is_some());
                let verdict = verifiers
                    .call_contract(verifiers.encode_call(&mutated, mutated_proof.as_ref().unwrap_or(&proof)))
                    .await;
                assert_eq!(verdict, verifiers.call_rust(&mutated), "{}: {}", case["name"], hex::encode(&mutated));
            }
            let mut mutated = calldata.clone();
            mutated[*data_offsets.choose(&mut rng).unwrap()] ^= 1 << rng.random_range(0..8);
            assert_eq!(
                verifiers.call_contract(mutated.clone()).await,
                None,
                "{}: {}",
                case["name"],
                hex::encode(&mutated)
            );
        }
    }
}

#[tokio::test]
#[ignore = "needs anvil"]
async fn evm_address_parser_agrees_with_the_ethereum_library() {
    let (node, mut rng) = (start_evm_node(), StdRng::seed_from_u64(1));
    let verifiers = Verifiers::create(&node, &list_cases()[0].0).await;
    for index in 0..1024 {
        let digits = &EvmAddress::new(rng.random()).to_string()[2..];
        let mut text =
            format!("0x{}", [digits, &digits.to_lowercase(), &digits.to_uppercase()][index % 3]).into_bytes();
        match index / 256 {
            0 | 1 => text[rng.random_range(0..42)] = index as u8,
            2 => text[rng.random_range(0..42)] ^= 0x20,
            _ => text.resize(41 + index % 5 / 2, b'0'),
        }
        let parse_address = |text: &str| {
            let digits = text.strip_prefix("0x")?;
            let has_one_case = digits == digits.to_lowercase() || digits == digits.to_uppercase();
            if has_one_case { text.parse().ok() } else { EvmAddress::parse_checksummed(text, None).ok() }
        };
        let expected = str::from_utf8(&text).ok().and_then(parse_address).unwrap_or_default();
        assert_eq!(verifiers.harness.parseAddress(text.clone().into()).call().await.unwrap(), expected, "{text:?}");
    }
}
