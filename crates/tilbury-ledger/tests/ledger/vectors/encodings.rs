//! `encodings.json`: addresses, transactions, statements, keys and Merkle trees.

use serde_json::{Value, json};
use tilbury_ledger::fixture::{derive_account_key, derive_vote_key};
use tilbury_types::merkle::MerkleTree;
use tilbury_types::state::compute_account_path;
use tilbury_types::{
    Ack, Action, BlockId, ChainId, Checkpoint, CommitVote, Hash, Height, NetworkKey, Reference, Round, RoundBlock,
    ShortBytes, Slot, Stake, StakingAction, Statement, Term, Transaction, Transfer, Vote,
};

use super::encode_hex;
use crate::test_chain::{build_transfer, get_address};

pub(super) const CHAIN_ID: ChainId = ChainId([0xc1; 32]);

fn build_id(height: u8) -> BlockId {
    BlockId { height: Height(height.into()), hash: Hash([height; 32]) }
}

pub(super) fn build_transaction_vector((name, action): (&str, Action)) -> Value {
    let transaction = Transaction::sign(&CHAIN_ID, &derive_account_key(0), 7, 1_800_000_060_000, action);
    let id = transaction.body.compute_id(&CHAIN_ID);
    json!({ "name": name, "encoding": encode_hex(&transaction), "id": id, "message": hex::encode(id.to_message()) })
}

fn build_statement_vector((name, statement): (&str, Statement)) -> Value {
    let message = statement.to_message(&CHAIN_ID);
    let signature = derive_vote_key(0).sign(&message);
    json!({ "name": name, "encoding": encode_hex(&statement), "message": hex::encode(message), "signature": signature })
}

fn build_tree_vector(leaf_count: u8) -> Value {
    let leaves: Vec<_> = (0..leaf_count).map(|index| Hash([index; 32])).collect();
    let tree = MerkleTree::new(leaves.clone());
    let paths: Vec<_> = (0..leaf_count).map(|index| tree.build_path(index.into())).collect();
    json!({ "leaves": leaves, "root": tree.compute_root(), "paths": paths })
}

pub(super) fn build_vectors() -> Value {
    let reference = Reference::Invoice(ShortBytes::new(b"INV-1").unwrap());
    let actions = [
        ("transfer of 2500 of asset 1 to lane 3", Action::Transfer(build_transfer(1, 3, 2500))),
        ("the same with invoice INV-1", Action::Transfer(Transfer { reference, ..build_transfer(1, 3, 2500) })),
        ("bond of 1000", Action::Staking(StakingAction::Bond(Stake(1000)))),
    ];
    let (term, slot, block_hash) = (Term(1), Slot(9), Hash([5; 32]));
    let checkpoint = Checkpoint { term, root: build_id(4), root_slot: slot, validator_set_hash: Hash([6; 32]) };
    let round_block = RoundBlock { term, round: Round(9), block: build_id(5) };
    let statements = [
        ("Vote", Statement::Vote(Vote { term, source: build_id(4), target: build_id(5) })),
        ("Commit", Statement::Commit(CommitVote { term, block: build_id(5) })),
        ("Proposal", Statement::Proposal { slot, block_hash }),
        ("Checkpoint", Statement::Checkpoint(checkpoint)),
        ("FenceNonce", Statement::FenceNonce(Hash([7; 32]))),
        ("Ack", Statement::Ack(Ack { term, slot, block: build_id(5) })),
        ("NetworkKey", Statement::NetworkKey(NetworkKey([8; 32]))),
        ("RoundProposal", Statement::RoundProposal(round_block)),
        ("RoundAck", Statement::RoundAck(round_block)),
        ("Lock", Statement::Lock(round_block)),
    ];
    let (address, vote_key) = (get_address(0), derive_vote_key(0));
    json!({
        "chain_id": CHAIN_ID,
        "account": {
            "seed": hex::encode(derive_account_key(0).to_seed()),
            "public_key": encode_hex(&address),
            "address": address,
            "path": compute_account_path(&address),
        },
        "vote_key": {
            "secret_key": hex::encode(vote_key.to_bytes()),
            "public_key": vote_key.get_public_key(),
            "possession_proof": vote_key.prove_possession(&Hash(CHAIN_ID.0), &address),
        },
        "transactions": actions.map(build_transaction_vector),
        "statements": statements.map(build_statement_vector),
        "merkle_trees": ([0, 1, 2, 3, 7].map(build_tree_vector)),
    })
}
