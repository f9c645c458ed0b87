//! Execution of a block in parts before its proposal, which must change no result.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_keyless_address};
use tilbury_ledger::{ExecutionCounters, Ledger, MAX_UNFINALIZED_BLOCK_COUNT};
use tilbury_types::{
    Action, Amount, Authorization, Block, BlockTemplate, Compound, Ed25519Signature, GovernanceAction, HoldId,
    IdempotencyKey, KeyId, LATEST_PROTOCOL_VERSION, Leg, ReceiptDetail, SeatIndex, Slot, Term, Transaction,
    TransactionBody, Transfer, VersionSchedule, to_single_use_salt,
};

use crate::governance::{EURO, add_asset};
use crate::properties::generate_transaction;
use crate::test_chain::{StoredBlock, TestChain, build_transfer, describe_network, get_address};
use crate::version_4::generator::Generator;
use crate::version_4::model::get_seed_count;

/// It covers two elections, and so the block that switches the protocol version, and the rewards of a term.
const LAST_HEIGHT: u64 = 28;

/// Returns the template of `block` without its attestations, which a proposer chooses last.
fn to_template(chain: &TestChain, Block { header, .. }: &Block) -> BlockTemplate {
    BlockTemplate { slot: header.slot, proposer: header.proposer, attestations: Vec::new(), ..chain.build_template() }
}

/// Returns a chain that has protocol `version` from its second term on. Account 0 issues [`EURO`], unless `version` is 1.
fn create_chain(version: u16) -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.account_balance = Amount(500_000);
    if version == 1 {
        return TestChain::from_builder(&builder);
    }
    let mut chain = TestChain::from_version_2_builder(&builder);
    let schedule = GovernanceAction::ScheduleVersion(VersionSchedule { version, term: Term(1) });
    let mut transactions = Vec::from([add_asset("EUR", 0), schedule].map(|action| chain.sign_as_authority(action)));
    let mint = GovernanceAction::Mint(EURO, Amount(400_000));
    transactions.push(chain.sign_governance(&derive_account_key(0), PAYMENT_ASSET, mint));
    for index in 1..4 {
        transactions.push(chain.sign_transfer(0, Transfer { asset: EURO, ..build_transfer(index, 0, 100_000) }));
    }
    chain.add_block(&transactions, &[]);
    chain
}

/// Returns the holds that the last blocks have placed.
fn list_recent_holds(chain: &TestChain) -> Vec<(HoldId, Transfer)> {
    let receipts = chain.blocks.iter().rev().take(3).flat_map(|stored| &stored.executed.receipts);
    let holds = receipts.filter_map(|receipt| match &receipt.detail {
        ReceiptDetail::Transfer { transfer, .. } => Some((HoldId::from_receipt_id(&receipt.id)?, transfer.clone())),
        _ => None,
    });
    holds.collect()
}

/// Returns a transaction of any kind that the chain's current version allows. It can follow one of `earlier`.
fn generate_any_transaction(chain: &mut TestChain, random: &mut StdRng, earlier: &[Transaction]) -> Transaction {
    let version = chain.get_header(chain.get_height()).protocol_version;
    let addresses = [0, 1, 2, 3].map(get_address);
    let index = random.random_range(0..4);
    match random.random_range(0..12) {
        0..4 if version >= 4 => Generator { random, chain, addresses: &addresses }.generate_transaction(earlier),
        4..7 if version >= 4 => {
            Generator { random, chain, addresses: &addresses }.generate_hold_transaction(&list_recent_holds(chain))
        }
        7 if version >= 2 => {
            let actions = [GovernanceAction::Freeze, GovernanceAction::Unfreeze, GovernanceAction::Unfreeze];
            let action = actions.choose(random).unwrap()(EURO, addresses[index]);
            chain.sign_governance(&derive_account_key(0), PAYMENT_ASSET, action)
        }
        // A salt is the kind of replay key that preparation does not list.
        8 | 9 if version >= 2 => {
            let transfer = Transfer { asset: EURO, ..build_transfer(random.random_range(0..6), 0, 5) };
            let salt = to_single_use_salt(random.random_range(0..20));
            let expiry_ms = chain.get_next_time_ms() + random.random_range(0..9000);
            Transaction::sign(&chain.chain_id, &derive_account_key(index), salt, expiry_ms, Action::Transfer(transfer))
        }
        _ => generate_transaction(chain, random),
    }
}

/// Adds a block of small batches, in which some transactions repeat those of `sent` or of the same block.
fn add_random_block(chain: &mut TestChain, random: &mut StdRng, sent: &mut Vec<Transaction>) -> StoredBlock {
    for _ in 0..12 {
        let transaction = generate_any_transaction(chain, random, sent);
        sent.push(transaction);
    }
    let recent = &sent[sent.len().saturating_sub(30)..];
    let transactions = Vec::from_iter((0..random.random_range(0..30)).map(|_| recent.choose(random).unwrap().clone()));
    let mut operations = chain.sign_due_checkpoints();
    operations.extend(random.random_ratio(1, 3).then(|| chain.sign_fence_nonce(random.random_range(0..6), 1)));
    let operations = chain.ledger.filter_operations(&chain.get_id(chain.get_height()).hash, operations);
    chain.batch_length = random.random_range(1..4);
    chain.add_block(&transactions, &operations);
    chain.get_block(chain.get_height()).clone()
}

/// Executes up to four random prefixes of `stored`, a child of the last block of `parent_chain`.
fn execute_random_prefixes(ledger: &mut Ledger, parent_chain: &TestChain, stored: &StoredBlock, random: &mut StdRng) {
    let template = to_template(parent_chain, &stored.block);
    let mut end_indices = Vec::from_iter((0..4).map(|_| random.random_range(0..=stored.batches.len())));
    end_indices.truncate(random.random_range(0..=4));
    end_indices.sort_unstable();
    for end_index in end_indices {
        let is_expected = !ledger.has_executed_child(&template.parent.hash);
        let operations = stored.block.body.operations.clone();
        let is_executed = ledger.execute_prefix(template.clone(), operations, &stored.batches[..end_index]);
        assert_eq!(is_executed, is_expected);
    }
}

/// Executes a prefix that differs from the start of `stored` in one of the fields that an execution reads.
fn execute_false_prefix(ledger: &mut Ledger, parent_chain: &TestChain, stored: &StoredBlock, random: &mut StdRng) {
    let mut template = to_template(parent_chain, &stored.block);
    let mut operations = stored.block.body.operations.clone();
    let mut batches = stored.batches.clone();
    match random.random_range(0..4) {
        0 => template.slot = Slot(template.slot.0 + 5),
        1 => template.proposer = SeatIndex((template.proposer.0 + 1) % 6),
        2 => operations.push(parent_chain.sign_double_proposal(0)),
        _ => batches.reverse(),
    }
    ledger.execute_prefix(template, operations, &batches);
}

/// Compares a ledger that executes each block at once with one that executes parts, false parts and rivals.
fn check_seed(version: u16, seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed << 16 | u64::from(version));
    let mut chain = create_chain(version);
    let mut follower = chain.ledger.clone();
    let mut sent = Vec::new();
    while chain.get_height() < LAST_HEIGHT {
        chain.next_slot += [0, 0, 0, 0, 3, 40, 900].choose(random).unwrap();
        let parent_chain = chain.clone();
        let rival = add_random_block(&mut chain.clone(), random, &mut sent);
        let stored = add_random_block(&mut chain, random, &mut sent);
        for _ in 0..random.random_range(0..4) {
            match random.random_range(0..6) {
                0 => execute_random_prefixes(&mut follower, &parent_chain, &rival, random),
                1 => execute_random_prefixes(&mut follower, &parent_chain, &stored, random),
                2 => execute_false_prefix(&mut follower, &parent_chain, &stored, random),
                3 => assert_eq!(follower.execute_block(&rival.block, &rival.batches).as_ref(), Ok(&rival.executed)),
                4 => follower.discard_blocks(&[rival.executed.id.hash]),
                _ => leave_branch(&mut follower, &parent_chain),
            }
        }
        if random.random_ratio(4, 5) {
            execute_random_prefixes(&mut follower, &parent_chain, &stored, random);
        }
        if random.random() {
            let height = random.random_range(follower.get_finalized_header().height.0..chain.get_height());
            follower.finalize(&chain.get_id(height).hash).unwrap();
        }
        // The header commits to the whole state after the parent, and to the receipts.
        let result = follower.execute_block(&stored.block, &stored.batches);
        assert_eq!(result.as_ref(), Ok(&stored.executed), "version {version}, seed {seed}");
    }
    assert_eq!(chain.get_header(LAST_HEIGHT).protocol_version, version);
    assert_same_snapshot(&mut follower, &chain);
}

/// Makes `ledger` leave the branch of `chain`, as the proposer of a rival of its last block does.
fn leave_branch(ledger: &mut Ledger, chain: &TestChain) {
    if let Some(stored) = chain.blocks.last() {
        ledger.filter_batches(&stored.block.header.parent_hash, stored.batches.clone());
    }
}

fn assert_same_snapshot(follower: &mut Ledger, chain: &TestChain) {
    follower.finalize(&chain.get_id(chain.get_height()).hash).unwrap();
    let mut snapshot = Vec::new();
    follower.take_snapshot().unwrap().write_to(&mut snapshot).unwrap();
    assert!(snapshot == chain.write_snapshot(), "the snapshots differ");
}

#[test]
fn any_split_into_parts_with_rivals_between_them_gives_the_hashes_of_one_execution() {
    for version in 1..=LATEST_PROTOCOL_VERSION {
        (0..get_seed_count().div_ceil(3)).for_each(|seed| check_seed(version, seed));
    }
}

/// Returns an unsigned payment to a new account, with a key of its own.
fn build_keyed_transfer(chain: &TestChain, index: u64) -> Transaction {
    let transfer = Transfer { recipient: derive_keyless_address(index as usize % 30_000), ..build_transfer(0, 0, 1) };
    let key = IdempotencyKey { id: KeyId(u128::from(index).to_le_bytes()), deadline_s: 600 };
    let action = Compound::new(Some(key), vec![Leg::Transfer(transfer)]).into();
    let body = TransactionBody::new(&chain.chain_id, get_address(0), index, 100_000, action);
    Transaction { body, authorization: Authorization::Ed25519(Ed25519Signature::ZERO) }
}

#[test]
fn parts_that_use_the_worker_threads_and_split_the_indices_are_continued_or_reverted() {
    let mut builder = describe_network(6, 3);
    builder.account_balance = Amount(100_000_000);
    let mut chain = TestChain::from_version_4_builder(&builder);
    let mut follower = chain.ledger.clone();
    // The second block repeats transactions of the first one, and each block those of its own first part.
    for first_index in [0, 30_000] {
        let indices = (first_index..first_index + 36_000).chain(first_index..first_index + 2000);
        let transactions = Vec::from_iter(indices.map(|index| build_keyed_transfer(&chain, index)));
        let template = chain.build_template();
        let expected = chain.add_block(&transactions, &[]);
        assert_eq!(expected.receipts.len(), if first_index == 0 { 36_000 } else { 30_000 });
        let StoredBlock { block, batches, .. } = chain.get_block(chain.get_height());
        for prefix in [&batches[1..20], &batches[1..], &batches[..10], &batches[..11], &batches[..34]] {
            assert!(follower.execute_prefix(template.clone(), Vec::new(), prefix));
        }
        assert_eq!(follower.execute_block(block, batches).map(|executed| executed.id), Ok(expected.id));
    }
    assert_same_snapshot(&mut follower, &chain);
}

#[test]
fn block_executes_only_the_batches_after_its_prefix_which_stays_hidden_until_then() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.batch_length = 1;
    let mut follower = chain.ledger.clone();
    let transfers = [0, 1, 2].map(|sender_index| chain.sign_transfer(sender_index, build_transfer(3, 0, 5)));
    let template = chain.build_template();
    let batches = chain.build_batches(&transfers);
    let (block, expected) = chain.ledger.build_block(template.clone(), Vec::new(), &batches).unwrap();
    for end_index in [1, 3] {
        assert!(follower.execute_prefix(template.clone(), Vec::new(), &batches[..end_index]));
    }
    assert_eq!(follower.get_executed_block(&expected.id.hash), None);
    assert_eq!(follower.execute_block(&block, &batches), Ok(Arc::clone(&expected)));
    // A late part neither reverts nor drops the proposed block.
    assert!(!follower.execute_prefix(template, Vec::new(), &[]));
    follower.finalize(&expected.id.hash).unwrap();
    assert_eq!(
        follower.get_execution_counters(),
        ExecutionCounters { block_count: 1, weight: 3, hashed_receipt_count: 3 }
    );
}

/// The next proposer announces its first batches at that point, and all other nodes wait for them.
#[test]
fn filter_drops_the_batches_of_the_parent_without_hashing_its_state() {
    let mut chain = TestChain::with_version_4_genesis();
    chain.batch_length = 1;
    let transfers = [0, 1].map(|sender_index| chain.sign_transfer(sender_index, build_transfer(3, 0, 5)));
    let batches = chain.build_batches(&transfers);
    let (_, parent) = chain.ledger.build_block(chain.build_template(), Vec::new(), &batches[..1]).unwrap();
    assert_eq!(chain.ledger.filter_batches(&parent.id.hash, batches.clone()), batches[1..]);
    assert_eq!(chain.ledger.get_execution_counters().hashed_receipt_count, 0);
    chain.ledger.prepare_state_root(&parent.id.hash);
    assert_eq!(chain.ledger.get_execution_counters().hashed_receipt_count, 1);
}

#[test]
fn prefix_of_an_invalid_block_is_not_executed() {
    let chain = TestChain::with_version_4_genesis();
    let mut follower = chain.ledger.clone();
    let valid = chain.build_template();
    for (template, operations) in [
        (BlockTemplate { slot: Slot(0), ..valid.clone() }, Vec::new()),
        (BlockTemplate { proposer: SeatIndex(6), ..valid.clone() }, Vec::new()),
        (valid.clone(), vec![chain.sign_fence_nonce(50, 1)]),
    ] {
        assert!(!follower.execute_prefix(template, operations, &[]));
    }
    assert_eq!(follower.get_execution_counters(), ExecutionCounters::default());
}

#[test]
fn false_announcements_leave_no_state_and_use_no_capacity() {
    let mut chain = TestChain::with_version_4_genesis();
    let mut follower = chain.ledger.clone();
    for announcement_count in [1, MAX_UNFINALIZED_BLOCK_COUNT + 1, 1] {
        let transfers = [0, 1].map(|sender_index| chain.sign_transfer(sender_index, build_transfer(2, 0, 5)));
        for _ in 0..announcement_count {
            let other_transfer = chain.sign_transfer(0, build_transfer(1, 0, 7));
            let batches = chain.build_batches(&[other_transfer, transfers[1].clone()]);
            assert!(follower.execute_prefix(chain.build_template(), Vec::new(), &batches));
        }
        let expected = chain.add_block(&transfers, &[]);
        let stored = chain.get_block(chain.get_height());
        assert_eq!(follower.execute_block(&stored.block, &stored.batches), Ok(expected));
    }
}
