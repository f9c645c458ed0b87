//! `chain.json`: a fully signed chain that uses every action, result code and operation.

use std::collections::BTreeSet;

use borsh::BorshDeserialize;
use serde_json::{Value, json};
use tilbury_ledger::fixture::derive_account_key;
use tilbury_ledger::{Ledger, write_allocations};
use tilbury_types::StakingAction::{Admit, Bond, RotateVoteKey, SetEndpoint, Unbond, Unjail, Withdraw};
use tilbury_types::merkle::MerkleFrontier;
use tilbury_types::state::hash_state_root;
use tilbury_types::{
    Action, AssetId, BlsPublicKey, Checkpoint, Domain, GovernanceState, Hash, Header, MAX_VALIDITY_MS, Reference,
    ShortBytes, Slot, Stake, Transaction, Transfer, encode, hash_bytes, hash_value,
};

use super::encode_hex;
use crate::test_chain::{StoredBlock, TestChain, build_endpoint, build_transfer, describe_network, get_owner};

/// `SystemSummary` as `docs/specification/ledger.md` defines it.
type SystemSummary = (Hash, u64, Vec<u64>, StakingSummary, Vec<(u64, u64, Hash)>);
type Version2Summary = ((u64, bool), (u64, Hash), Vec<BlsPublicKey>);
type StakingSummary = (OpenTerm, u64, u64, Option<Hash>, Hash, Hash, [(u64, Hash); 5]);
type OpenTerm = (u64, Header, u64, Vec<u32>, Vec<bool>);

/// The height of the header whose snapshot is a vector.
const SNAPSHOT_HEIGHT: u64 = 18;

pub(super) fn run_scenario() -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.parameters.genesis_time_ms = 1_800_000_000_400;
    builder.parameters.trusting_period_ms = 59_000;
    builder.parameters.unbonding_period_ms = 60_000;
    builder.endpoint_addresses = (0..9).map(|index| build_endpoint(index).address).collect();
    let mut chain = TestChain::from_builder(&builder);
    add_transfers(&mut chain);
    add_staking_actions(&mut chain);

    // Election 1 admits a newcomer and rotates a key.
    chain.ready_keys.extend([20, 21]);
    chain.silent_seats = vec![4];
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys(), [0, 21, 20, 3, 4, 5]);

    // Election 2 replaces a slashed incumbent and an unready one.
    let checkpoint = chain.get_checkpoint(1);
    let operations = [
        chain.sign_double_proposal(3),
        chain.sign_double_proposal(3),
        chain.sign_false_checkpoint(&[2], Checkpoint { root_slot: Slot(0), ..checkpoint }),
        chain.sign_false_checkpoint(&[0], checkpoint),
        chain.sign_checkpoint(0, chain.get_checkpoint(0)),
        chain.sign_fence_nonce(5, 1),
        chain.sign_fence_nonce(5, 1),
    ];
    let transactions = [Unjail, chain.build_rotation(3, 23), Unjail].map(|action| chain.sign_staking(3, action));
    chain.add_block(&transactions, &operations);
    chain.ready_keys.retain(|index| ![4, 8].contains(index));
    chain.advance_to(26);
    assert_eq!(chain.get_elected_keys().iter().collect::<BTreeSet<_>>(), [0, 5, 6, 7, 20, 21].iter().collect());

    // Election 3 keeps the set, because no key is ready.
    chain.execute_action(0, Unbond(Stake(500)));
    let ready_keys = std::mem::take(&mut chain.ready_keys);
    chain.advance_to(40);
    (chain.ready_keys, chain.next_slot) = (ready_keys, 90);
    let withdrawals = [0, 2].map(|index| chain.sign_staking(index, Withdraw));
    chain.add_block(&withdrawals, &[]);
    chain.advance_to(48);

    let receipts = chain.blocks.iter().flat_map(|block| &block.executed.receipts);
    assert_eq!(receipts.map(|receipt| receipt.code.0).collect::<BTreeSet<_>>(), (0..=15).collect());
    chain
}

fn add_transfers(chain: &mut TestChain) {
    let with_reference = |reference, lane| Transfer { reference, ..build_transfer(1, lane, 100) };
    let invoice = chain.sign_transfer(0, with_reference(Reference::Invoice(ShortBytes::new(b"INV-1").unwrap()), 0));
    let refund = Reference::Refund(invoice.body.compute_id(&chain.chain_id));
    let sign_with_expiry = |valid_until_ms| {
        let action = Action::Transfer(build_transfer(1, 0, 1));
        Transaction::sign(&chain.chain_id, &derive_account_key(3), 0, valid_until_ms, action)
    };
    let time_ms = chain.get_next_time_ms();
    let mut transactions = [time_ms - 1, time_ms, time_ms + MAX_VALIDITY_MS + 1].map(sign_with_expiry).to_vec();
    transactions.extend([
        invoice.clone(),
        invoice,
        chain.sign_transfer(0, with_reference(Reference::PartnerAddress(ShortBytes::new(&[7; 20]).unwrap()), 255)),
        chain.sign_transfer(2, with_reference(refund, 0)),
        chain.sign_transfer(9, build_transfer(1, 0, 1)),
        chain.sign_transfer(2, build_transfer(9, 3, 880)),
        chain.sign_transfer(0, build_transfer(1, 0, 0)),
        chain.sign_transfer(0, build_transfer(10, 0, 5000)),
        chain.sign_transfer(0, Transfer { asset: AssetId(2), ..build_transfer(1, 0, 1) }),
        chain.sign_transfer(1, build_transfer(1, 1, 7)),
    ]);
    chain.add_block(&transactions, &[]);
    chain.next_slot += 1;
    chain.add_block(&transactions, &[]);
}

fn add_staking_actions(chain: &mut TestChain) {
    let RotateVoteKey(borrowed_key) = chain.build_rotation(0, 30) else { unreachable!() };
    let transactions = [
        chain.sign_funding(20, 2_000_000),
        chain.sign_staking(20, Withdraw),
        chain.sign_staking(0, Admit(get_owner(20))),
        chain.sign_admission(20),
        chain.sign_admission(20),
        chain.sign_admission(22),
        chain.sign_staking(20, Bond(Stake(1))),
        chain.sign_staking(20, chain.build_registration(20, 0)),
        chain.sign_staking(20, chain.build_registration(20, 20)),
        chain.sign_staking(20, Bond(Stake(1_200_000))),
        chain.sign_staking(20, Bond(Stake(1))),
        chain.sign_staking(1, chain.build_registration(1, 21)),
        chain.sign_staking(1, RotateVoteKey(borrowed_key)),
        chain.sign_staking(1, chain.build_rotation(1, 21)),
        chain.sign_staking(1, SetEndpoint(Box::new(build_endpoint(21)))),
        chain.sign_staking(2, SetEndpoint(Box::new(build_endpoint(1)))),
        chain.sign_staking(2, Unbond(Stake(1_000_001))),
        chain.sign_staking(2, Unbond(Stake(400_001))),
        chain.sign_staking(2, Unjail),
    ];
    chain.add_block(&transactions, &[]);
}

pub(super) fn build_vectors(chain: &TestChain) -> Value {
    let mut ledger = Ledger::from_genesis(&chain.genesis, &chain.allocations).unwrap();
    ledger.set_max_protocol_version(chain.ledger.get_max_protocol_version());
    let (mut blocks, mut snapshot_vector, mut allocations_file) = (Vec::new(), Value::Null, Vec::new());
    write_allocations(&chain.allocations, &mut allocations_file).unwrap();
    for StoredBlock { block, batches, executed } in &chain.blocks {
        ledger.execute_block(block, batches).unwrap();
        ledger.finalize(&executed.id.hash).unwrap();
        let mut snapshot = Vec::new();
        ledger.take_snapshot().unwrap().write_to(&mut snapshot).unwrap();
        let reader = &mut &snapshot[..];
        let (format_version, _, _, _, accounts_root, summary) =
            <(u16, Header, Header, MerkleFrontier, Hash, SystemSummary)>::deserialize(reader).unwrap();
        let mut summary_bytes = encode(&summary);
        let system_hash = if format_version == 1 {
            hash_value(Domain::SystemState, &summary)
        } else {
            let (extension, governance) = <(Version2Summary, GovernanceState)>::deserialize(reader).unwrap();
            summary_bytes.extend(encode(&extension));
            if format_version >= 3 {
                summary_bytes.extend(encode(&Vec::<(u16, [u64; 3])>::deserialize(reader).unwrap()));
            }
            if format_version == 4 {
                summary_bytes.extend(encode(&<(Vec<(u16, u32)>, u32, Hash)>::deserialize(reader).unwrap()));
                summary_bytes.extend(encode(&<([u8; 12], Option<[u8; 20]>, Vec<Hash>)>::deserialize(reader).unwrap()));
                summary_bytes.extend(encode(&<(u64, Hash)>::deserialize(reader).unwrap()));
            }
            let mut summary_hash = hash_bytes(Domain::SystemState, &[&summary_bytes]);
            if format_version == 4 {
                let holdings_root = summary_bytes.last_chunk::<32>().unwrap();
                summary_hash = hash_bytes(Domain::HoldingsSummary, &[&summary_hash.0, holdings_root]);
            }
            summary_bytes.extend(encode(&governance));
            hash_value(Domain::GovernedSystemState, &(summary_hash, governance))
        };
        assert_eq!(hash_state_root(&accounts_root, &system_hash), block.header.state_root);
        if executed.id.height.0 == SNAPSHOT_HEIGHT {
            snapshot_vector = json!({ "height": SNAPSHOT_HEIGHT, "encoding": hex::encode(snapshot) });
        }
        blocks.push(json!({
            "hash": executed.id.hash,
            "header": block.header,
            "block": encode_hex(block),
            "batches": batches.iter().map(|batch| hex::encode(batch.as_bytes())).collect::<Vec<_>>(),
            "receipts": executed.receipts.iter().map(encode_hex).collect::<Vec<_>>(),
            "applied_operation_count": executed.applied_operations.len(),
            "parent_accounts_root": accounts_root,
            "parent_system_summary": hex::encode(summary_bytes),
        }));
    }
    json!({
        "genesis": chain.genesis,
        "genesis_encoding": encode_hex(&chain.genesis),
        "chain_id": chain.chain_id,
        "allocations_file": hex::encode(allocations_file),
        "genesis_header": encode_hex(&chain.get_header(0)),
        "genesis_hash": chain.get_id(0).hash,
        "blocks": blocks,
        "snapshot": snapshot_vector,
    })
}
