//! Blocks with valid structure and arbitrary signatures, and helpers that modify files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tilbury_storage::StoredBlock;
use tilbury_types::*;

pub(crate) const CHAIN_ID: ChainId = ChainId::ZERO;

pub(crate) fn build_batch(salt: u64, transaction_count: usize) -> Arc<Batch> {
    let action = Action::Staking(StakingAction::Withdraw);
    let body = TransactionBody {
        chain_prefix: [0; 4],
        sender: Address([1; 32]),
        salt,
        valid_until_ms: 0,
        offline_max_fee: None,
        action,
    };
    let transaction = Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature([2; 64])) };
    Arc::new(Batch::new(vec![BatchEntry::new(&CHAIN_ID, transaction).unwrap(); transaction_count]).unwrap())
}

pub(crate) fn build_header(height: u64, parent_hash: Hash) -> Header {
    Header {
        protocol_version: PROTOCOL_VERSION_1,
        height: Height(height),
        slot: Slot(height),
        parent_hash,
        source: BlockId { height: Height(0), hash: Hash::ZERO },
        proposer: SeatIndex(0),
        body_root: Hash::ZERO,
        receipts_root: Hash::ZERO,
        state_root: Hash::ZERO,
        history_root: Hash::ZERO,
        validator_set_hash: Hash::ZERO,
        elected_set_hash: Hash::ZERO,
        extension_hash: Hash::ZERO,
        attestations_root: Hash::ZERO,
    }
}

pub(crate) fn build_child(parent: &Header, batches: Vec<Arc<Batch>>) -> StoredBlock {
    let body = Body { batch_digests: batches.iter().map(|batch| batch.get_digest()).collect(), operations: Vec::new() };
    let header = Header { body_root: body.compute_root(), ..build_header(parent.height.0 + 1, parent.compute_hash()) };
    StoredBlock {
        block: Block { header, attestations: Vec::new(), body, proposer_signature: BlsSignature::ZERO },
        batches,
    }
}

/// Returns the blocks at heights 1 to `length`, each with two batches.
pub(crate) fn build_chain(length: u64) -> Vec<StoredBlock> {
    let mut parent = build_header(0, Hash::ZERO);
    let build_next = |height| {
        let child = build_child(&parent, vec![build_batch(2 * height, 1), build_batch(2 * height + 1, 2)]);
        parent = child.block.header.clone();
        child
    };
    (1..=length).map(build_next).collect()
}

pub(crate) fn build_proof(header: &Header) -> FinalityProof {
    let signature = QuorumSignature { signers: SignerBitmap(vec![7]), aggregate: BlsSignature::ZERO };
    FinalityProof { header: header.clone(), certificate: FinalityCertificate::Commit(signature), ancestor: None }
}

pub(crate) fn modify_file(path: &Path, modify: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    modify(&mut bytes);
    fs::write(path, bytes).unwrap();
}

pub(crate) fn get_file_size(path: &Path) -> usize {
    fs::metadata(path).unwrap().len() as usize
}

pub(crate) fn list_file_names(directory: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}
