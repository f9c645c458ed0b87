//! Prints test-vectors/proofs.json, followed by seeded mutations of each case with the Rust verifier's verdicts.

use rand::prelude::*;
use serde_json::{Value, json};
use tilbury_light::{FinalityRule, LightClient, Settings};
use tilbury_types::{Genesis, decode};

const MUTATION_COUNT: usize = 12;

fn read_vectors(name: &str) -> Value {
    let path = format!("{}/../../test-vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

/// Changes the proof's bytes, or offers the proof to the trusted state of `other_case`, which may accept it.
fn mutate_case(case: &Value, other_case: &Value, rng: &mut StdRng) -> Value {
    let (mut mutated, mut proof) = (case.clone(), decode_hex(&case["proof"]));
    let offset = rng.random_range(1..proof.len());
    match rng.random_range(0..6) {
        0 => proof.truncate(offset),
        1 => proof.insert(offset, rng.random()),
        2 | 3 => proof[offset] ^= 1 << rng.random_range(0..8),
        _ => mutated = other_case.clone(),
    }
    mutated["proof"] = json!(hex::encode(proof));
    mutated["name"] = json!(format!("mutation of: {}", case["name"].as_str().unwrap()));
    mutated
}

fn add_verdict(genesis: &Genesis, case: &mut Value) {
    let accepts_commits = case["accepts_commit_certificates"] == true;
    let finality_rule = if accepts_commits { FinalityRule::Commit } else { FinalityRule::DirectChild };
    let settings = Settings { finality_rule, ..Settings::default() };
    let mut client = LightClient::from_genesis(genesis).unwrap().with_settings(settings);
    let now_ms = case["now_ms"].as_u64().unwrap();
    let mut verify_proof = |proof: &Value| {
        Some(client.verify_proof(&decode(&decode_hex(proof)).ok()?, now_ms).ok()?.get_block().get_height())
    };
    assert!(case["setup"].as_array().unwrap().iter().all(|proof| verify_proof(proof).is_some()));
    let proven_height = verify_proof(&case["proof"]);
    case["is_valid"] = json!(proven_height.is_some());
    case["proven_height"] = json!(proven_height);
    case["finalized_height"] = json!(client.get_finalized_height());
    case["is_frozen"] = json!(client.get_conflict().is_some());
}

fn main() {
    let genesis: Genesis = serde_json::from_value(read_vectors("chain")["genesis"].take()).unwrap();
    let (mut corpus, mut rng) = (read_vectors("proofs"), StdRng::seed_from_u64(1));
    let mut byzantine_cases = corpus["byzantine_cases"].take();
    let cases = corpus["cases"].as_array_mut().unwrap();
    cases.append(byzantine_cases.as_array_mut().unwrap());
    let originals = cases.clone();
    for case in originals.iter().cycle().take(MUTATION_COUNT * originals.len()) {
        let mut mutated = mutate_case(case, originals.choose(&mut rng).unwrap(), &mut rng);
        add_verdict(&genesis, &mut mutated);
        cases.push(mutated);
    }
    println!("{corpus}");
}
