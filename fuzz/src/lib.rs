//! The chain of `test-vectors/`, and the assertions that several fuzz targets share.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_executor::{block_on, block_on_stream};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::Deserialize;
use tilbury_ledger::{Ledger, Snapshot};
use tilbury_light::{FinalityRule, LightClient, Settings, VerifiedHeader};
use tilbury_payment_file::{Layout, ReadOptions, read_unconfirmed_file, stream_payment_file};
use tilbury_types::{AssetId, Batch, Block, ChainId, Genesis, Hash, Header, MAX_LANE_COUNT, decode, encode};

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

/// The chains from protocol version 4 on, each with its ledgers: keys and compound transactions, holds, settings, and limited keys.
pub static VERSION_4_CHAINS: LazyLock<[(Chain, Vec<Ledger>); 4]> = LazyLock::new(|| {
    let files = [
        include_str!("../../test-vectors/chain-version-4.json"),
        include_str!("../../test-vectors/chain-holds.json"),
        include_str!("../../test-vectors/chain-settings.json"),
        include_str!("../../test-vectors/chain-limited-keys.json"),
    ];
    files.map(Chain::parse_file).map(|chain| {
        let ledgers = chain.build_ledgers();
        (chain, ledgers)
    })
});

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

/// Applies `patch` to `bytes`. It consists of the `u16` offset and the `u8` length of a range, and that range's replacement.
/// The length 255 stands for all remaining bytes.
pub fn apply_patch(bytes: &mut Vec<u8>, patch: &[u8]) {
    let &[low_byte, high_byte, length, ref replacement @ ..] = patch else { return };
    let offset = usize::from(u16::from_le_bytes([low_byte, high_byte])) % (bytes.len() + 1);
    let end_offset = if length == u8::MAX { bytes.len() } else { bytes.len().min(offset + usize::from(length)) };
    bytes.splice(offset..end_offset, replacement.iter().copied());
}

/// Applies the remainder of `input` as a patch to the object of `store` that its first byte indexes. Returns that object's path.
pub fn patch_object(store: &InMemory, input: &[u8]) -> Option<String> {
    let paths = Vec::from_iter(block_on_stream(store.list(None)).map(|object| object.unwrap().location));
    let (path, patch) = select_item(&paths, input)?;
    let mut content = block_on(async { store.get(path).await?.bytes().await }).unwrap().to_vec();
    apply_patch(&mut content, patch);
    block_on(store.put(path, content.into())).unwrap();
    Some(path.to_string())
}

/// The chunks of a snapshot or of a delta, by ID.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chunks(BTreeMap<Hash, Vec<u8>>);

impl Chunks {
    pub fn from_snapshot(snapshot: &Snapshot) -> Self {
        let mut chunks = Self::default();
        snapshot.write_chunks(|id, bytes| chunks.write_chunk(id, bytes)).unwrap();
        chunks
    }

    pub fn write_chunk(&mut self, id: Hash, bytes: &[u8]) -> io::Result<()> {
        self.0.insert(id, bytes.to_vec());
        Ok(())
    }

    pub fn read_chunk(&self, id: &Hash) -> io::Result<Vec<u8>> {
        self.0.get(id).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    /// Applies the remainder of `input` as a patch to the chunk that its first byte indexes.
    pub fn patch_chunk(&mut self, input: &[u8]) {
        let Some((index, patch)) = input.split_first() else { return };
        let index = usize::from(*index) % self.0.len();
        apply_patch(self.0.values_mut().nth(index).unwrap(), patch);
    }
}

/// Decodes `bytes`, and asserts that the value has no other encoding.
pub fn decode_canonically<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value: &T| assert_eq!(encode(value), bytes))
}

/// Asserts that the payment file `bytes` has valid rows if it is accepted, and that the streaming reader returns the same.
pub fn check_payment_file(bytes: &[u8]) {
    let assets = &CHAIN.genesis.assets;
    let read_rows = |default_asset| {
        let options = ReadOptions { default_asset, decimal_separator: None };
        let file = read_unconfirmed_file(bytes, assets, options, &Layout::default());
        file.map(|file| file.skip_confirmation().rows).inspect_err(|error| assert_ne!(error.to_string(), "")).ok()
    };
    let rows = read_rows(Some(AssetId(1))).unwrap_or_default();
    assert!(rows.is_sorted_by(|first, second| first.line_number < second.line_number));
    assert!(rows.iter().all(|row| row.transfer.amount.0 > 0 && row.transfer.lane.0 < MAX_LANE_COUNT));
    let mut streamed_rows = Vec::new();
    let collect_rows = |section: &[_], _: &[_]| {
        streamed_rows.extend_from_slice(section);
        Ok(())
    };
    let result = stream_payment_file(io::Cursor::new(bytes), assets, collect_rows, drop);
    assert_eq!(result.ok().map(|()| streamed_rows), read_rows(None));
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
