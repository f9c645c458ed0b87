//! The chain of `test-vectors/`, and the assertions that several fuzz targets share.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;
use tilbury_ledger::Ledger;
use tilbury_light::{FinalityRule, LightClient, Settings, VerifiedHeader};
use tilbury_types::{Batch, Block, ChainId, Genesis, Header, decode, encode};

#[derive(Deserialize)]
struct HexBytes(#[serde(with = "hex")] Vec<u8>);

#[derive(Deserialize)]
struct ChainFile {
    genesis: Genesis,
    allocations_file: HexBytes,
    blocks: Vec<EncodedBlock>,
}

#[derive(Deserialize)]
struct EncodedBlock {
    block: HexBytes,
    batches: Vec<HexBytes>,
}

#[derive(Deserialize)]
struct ProofFile {
    cases: Vec<ProofCase>,
}

#[derive(Deserialize)]
struct ProofCase {
    accepts_commit_certificates: bool,
    now_ms: u64,
    setup: Vec<HexBytes>,
    proof: HexBytes,
    is_valid: bool,
}

/// The content of a chain's vector file.
pub struct Chain {
    pub genesis: Genesis,
    pub id: ChainId,
    /// The blocks from height 1, with their batches.
    pub blocks: Vec<(Block, Vec<Arc<Batch>>)>,
    /// The headers by height.
    pub headers: Vec<Header>,
    allocations_file: Vec<u8>,
}

impl Chain {
    pub fn parse_file(json_text: &str) -> Self {
        let file: ChainFile = serde_json::from_str(json_text).unwrap();
        let (genesis, id) = (file.genesis.clone(), file.genesis.compute_chain_id());
        let decode_block = |encoded: EncodedBlock| {
            let batches = encoded.batches.into_iter().map(|bytes| Arc::new(Batch::decode(&id, bytes.0).unwrap()));
            (decode::<Block>(&encoded.block.0).unwrap(), batches.collect())
        };
        let blocks: Vec<_> = file.blocks.into_iter().map(decode_block).collect();
        let headers = [genesis.build_header()].into_iter().chain(blocks.iter().map(|(block, _)| block.header.clone()));
        Self { headers: headers.collect(), genesis, id, blocks, allocations_file: file.allocations_file.0 }
    }

    /// Returns the finalized ledger at each height.
    pub fn build_ledgers(&self) -> Vec<Ledger> {
        let mut ledger = Ledger::from_genesis_file(&self.genesis, &self.allocations_file[..]).unwrap();
        let mut ledgers = vec![ledger.clone()];
        for (block, batches) in &self.blocks {
            let executed = ledger.execute_block(block, batches).unwrap();
            ledger.finalize(&executed.id.hash).unwrap();
            ledgers.push(ledger.clone());
        }
        ledgers
    }
}

pub static CHAIN: LazyLock<Chain> = LazyLock::new(|| Chain::parse_file(include_str!("../../test-vectors/chain.json")));
pub static LEDGERS: LazyLock<Vec<Ledger>> = LazyLock::new(|| CHAIN.build_ledgers());

/// For each case of `proofs.json`, the light client after its `setup`, and its `now_ms`.
pub static CLIENTS: LazyLock<Vec<(LightClient, u64)>> = LazyLock::new(|| {
    let build_client = |case: ProofCase| {
        let finality_rule =
            if case.accepts_commit_certificates { FinalityRule::Commit } else { FinalityRule::DirectChild };
        let settings = Settings { finality_rule, ..Settings::default() };
        let mut client = LightClient::from_genesis(&CHAIN.genesis).unwrap().with_settings(settings);
        for proof in &case.setup {
            client.verify_proof(&decode(&proof.0).unwrap(), case.now_ms).unwrap();
        }
        (client, case.now_ms)
    };
    read_proof_cases().map(build_client).collect()
});

/// The headers of the valid handoffs in `proofs.json`. One of them is signed although it is not on [`CHAIN`].
static HANDOFF_HEADERS: LazyLock<Vec<Header>> = LazyLock::new(|| {
    let get_header = |case: ProofCase| match decode(&case.proof.0) {
        Ok(tilbury_types::Proof::Handoff(proof)) if case.is_valid => Some(proof.finality.header),
        _ => None,
    };
    read_proof_cases().filter_map(get_header).collect()
});

fn read_proof_cases() -> impl Iterator<Item = ProofCase> {
    serde_json::from_str::<ProofFile>(include_str!("../../test-vectors/proofs.json")).unwrap().cases.into_iter()
}

/// Returns the item that the first byte of `input` indexes, and the remaining bytes.
pub fn select_item<'a, 'b, T>(items: &'a [T], input: &'b [u8]) -> Option<(&'a T, &'b [u8])> {
    let (index, remaining_bytes) = input.split_first()?;
    Some((items.get(usize::from(*index))?, remaining_bytes))
}

/// Decodes `bytes`, and asserts that the value has no other encoding.
pub fn decode_canonically<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value: &T| assert_eq!(encode(value), bytes))
}

/// Asserts that `block` is a block of [`CHAIN`], or one that the test vectors sign. A fuzzer cannot sign another one.
pub fn assert_on_chain(block: &VerifiedHeader) {
    let header = block.get_header();
    assert!(CHAIN.headers.contains(header) || HANDOFF_HEADERS.contains(header), "{header:?}");
}

/// Asserts that `client`, which was `initial` before an input, is unchanged if it refused the input, and otherwise has
/// not moved backwards or off the chain and survives a restart.
pub fn assert_valid_transition(initial: &LightClient, client: &LightClient, is_accepted: bool) {
    if !is_accepted {
        return assert_eq!(client, initial);
    }
    assert!(client.get_finalized_height() >= initial.get_finalized_height());
    assert_on_chain(client.get_finalized());
    assert_eq!(LightClient::from_bytes(&client.to_bytes()).as_ref(), Ok(client));
}
