//! The governance rules of protocol version 2.

use tilbury_ledger::fixture::{PAYMENT_ASSET, SEATED_STAKE, derive_account_key};
use tilbury_ledger::{Ledger, LedgerError};
use tilbury_types::GovernanceAction::{self, *};
use tilbury_types::StakingAction::Unbond;
use tilbury_types::{
    Action, Amount, AssetFees, AssetId, BatchEntry, Genesis, Hash, MAX_OFFLINE_VALIDITY_MS, PROTOCOL_VERSION_2,
    ResultCode, SignerSet, SkipReason, Stake, Term, Transaction, TransactionBody, Transfer, VersionSchedule,
    compute_version_signal, to_single_use_salt,
};

use crate::test_chain::{ACCOUNT_BALANCE, FEE, OWNER_BALANCE, TestChain, build_transfer, get_address, get_owner};

/// The first asset that a test adds.
pub(crate) const EURO: AssetId = AssetId(2);
const ACCOUNT_PRICE: u64 = 10 * FEE;
const SUCCESS: ResultCode = ResultCode::SUCCESS;

pub(crate) fn add_asset(code: &str, issuer_index: usize) -> GovernanceAction {
    let fees = AssetFees { fee: Amount(1), account_price: Amount(0) };
    AddAsset { code: code.into(), decimals: 2, fees, issuer: get_address(issuer_index) }
}

/// Returns an offline transfer that is valid for as long as the next block allows.
pub(crate) fn build_offline_body(
    chain: &TestChain,
    sender_index: usize,
    transfer: Transfer,
    max_fee: u64,
) -> TransactionBody {
    let (expiry_ms, action) = (chain.get_next_time_ms() + MAX_OFFLINE_VALIDITY_MS, Action::Transfer(transfer));
    let body = TransactionBody::new(&chain.chain_id, get_address(sender_index), 0, expiry_ms, action);
    TransactionBody { offline_max_fee: Some(Amount(max_fee)), ..body }
}

fn execute_as_authority(chain: &mut TestChain, actions: impl IntoIterator<Item = GovernanceAction>) -> Vec<ResultCode> {
    let transactions: Vec<_> = actions.into_iter().map(|action| chain.sign_as_authority(action)).collect();
    chain.execute_transactions(&transactions)
}

/// Asserts that the final state names `reason` for `transaction`, and that a block skips it.
pub(crate) fn assert_skipped(chain: &mut TestChain, transaction: Transaction, reason: SkipReason) {
    let entry = BatchEntry::new(&chain.chain_id, transaction.clone()).unwrap();
    assert_eq!(chain.ledger.get_finalized_state().quote_fee(&entry), Err(reason));
    assert_eq!(chain.execute_transactions(&[transaction]), []);
}

pub(crate) fn load_snapshot(chain: &TestChain) -> Ledger {
    crate::deltas::assert_deltas_restore(chain);
    let header = chain.get_header(chain.get_height());
    Ledger::from_snapshot(&chain.genesis, &chain.write_snapshot()[..], &header).unwrap()
}

#[test]
fn block_limit_applies_from_the_next_block_and_counts_signatures() {
    let mut chain = TestChain::with_version_2_genesis();
    assert_eq!(execute_as_authority(&mut chain, [SetBlockLimit(2048)]), [SUCCESS]);
    assert_eq!(chain.get_block(1).executed.child_block_limit, 2048);
    let body = chain.sign_transfer(0, build_transfer(1, 0, 1)).body;
    let batches = chain.build_batches(&vec![chain.sign_jointly(&[0, 1], &body); 1025]);
    let result = chain.ledger.build_block(chain.build_template(), Vec::new(), &batches);
    assert_eq!(result.unwrap_err(), LedgerError::TooManyTransactions { count: 2050, limit: 2048 });
    assert_eq!(chain.ledger.filter_batches(&chain.get_id(1).hash, batches.clone()), batches[..1]);
    execute_as_authority(&mut chain, [SetBlockLimit(2050)]);
    assert_eq!(chain.ledger.get_finalized_state().get_block_limit(), 2050);
    chain.ledger.build_block(chain.build_template(), Vec::new(), &batches).unwrap();
}

#[test]
fn version_1_block_holds_no_new_kind_of_transaction_and_an_upgrade_adds_no_price() {
    let mut chain = TestChain::new();
    let body = chain.sign_transfer(0, build_transfer(9, 0, 1)).body;
    let offline = Transaction {
        body: build_offline_body(&chain, 0, build_transfer(1, 0, 1), FEE),
        ..chain.sign_transfer(0, build_transfer(1, 0, 1))
    };
    let transactions = [chain.sign_as_authority(SetBlockLimit(4096)), chain.sign_jointly(&[0], &body), offline];
    for transaction in &transactions {
        let batches = chain.build_batches(std::slice::from_ref(transaction));
        let state = chain.ledger.get_finalized_state();
        assert_eq!(
            state.quote_fee(&batches[0].get_entries()[0]),
            Err(SkipReason::NeedsVersion { required: 2, current: 1 })
        );
        let result = chain.ledger.build_block(chain.build_template(), Vec::new(), &batches);
        assert_eq!(result.unwrap_err(), LedgerError::TransactionVersion { version: 1, required: 2 });
        assert_eq!(chain.ledger.filter_batches(&chain.get_id(0).hash, batches), []);
    }
    chain.protocol_version = PROTOCOL_VERSION_2;
    assert_eq!(chain.execute_transactions(&transactions), [SUCCESS; 3]);
    assert_eq!(chain.get_balance(&get_address(0), PAYMENT_ASSET), ACCOUNT_BALANCE - 2 * (FEE + 1));
}

#[test]
fn only_the_first_successful_payment_to_an_address_pays_the_account_price() {
    let mut chain = TestChain::with_version_2_genesis();
    let amounts = [ACCOUNT_BALANCE - FEE - ACCOUNT_PRICE + 1, 5, 5];
    let transactions = amounts.map(|amount| chain.sign_transfer(0, build_transfer(9, 0, amount)));
    let results: Vec<_> = chain.add_block(&transactions, &[]).receipts.iter().map(|it| (it.code, it.fee.0)).collect();
    assert_eq!(results, [(ResultCode::INSUFFICIENT_FUNDS, FEE), (SUCCESS, FEE + ACCOUNT_PRICE), (SUCCESS, FEE)]);
    execute_as_authority(&mut chain, [SetFees(PAYMENT_ASSET, AssetFees { fee: Amount(0), account_price: Amount(7) })]);
    let from_new_account = chain.sign_transfer(10, build_transfer(0, 0, 0));
    assert_skipped(&mut chain, from_new_account, SkipReason::BalanceBelowFee { balance: Amount(0), fee: Amount(7) });
    chain.assert_supplies();
}

#[test]
fn under_signed_copy_is_skipped_and_does_not_use_up_the_id() {
    let mut chain = TestChain::with_version_2_genesis();
    let build_signers = |indices: [usize; 3]| SetSigners(SignerSet::new(2, indices.map(get_address).to_vec()).unwrap());
    let handover = chain.sign_governance(&derive_account_key(0), PAYMENT_ASSET, build_signers([20, 21, 22]));
    let payment = chain.sign_transfer(0, build_transfer(1, 0, 5));
    assert_eq!(chain.execute_transactions(&[handover, payment.clone()]), [SUCCESS]);
    assert_skipped(&mut chain, payment.clone(), SkipReason::UnknownSigner(get_address(0)));
    let [under_signed, signed] = [&[20][..], &[20, 22]].map(|indices| chain.sign_jointly(indices, &payment.body));
    assert_skipped(&mut chain, under_signed, SkipReason::TooFewSignatures { signature_count: 1, threshold: 2 });
    assert_eq!(chain.execute_transactions(&[signed, chain.sign_jointly(&[20, 21], &payment.body)]), [SUCCESS]);

    let replacement = chain.sign_governance(&derive_account_key(0), PAYMENT_ASSET, build_signers([20, 21, 23])).body;
    assert_eq!(chain.execute_transactions(&[chain.sign_jointly(&[20, 21], &replacement)]), [SUCCESS]);
    let body = chain.sign_transfer(0, build_transfer(1, 0, 5)).body;
    let (mut ledger, height) = (load_snapshot(&chain), chain.get_height());
    let with_lost_key = chain.sign_jointly(&[20, 22], &body);
    assert_skipped(&mut chain, with_lost_key, SkipReason::UnknownSigner(get_address(22)));
    assert_eq!(chain.execute_transactions(&[chain.sign_jointly(&[20, 23], &body)]), [SUCCESS]);
    chain.assert_replays(&mut ledger, height);
}

#[test]
fn offline_transaction_executes_once_within_a_week_and_within_its_maximum_fee() {
    let mut chain = TestChain::with_version_2_genesis();
    let fee = FEE + ACCOUNT_PRICE;
    let [too_cheap, payment, to_new_account, late] =
        [(1, fee - 1), (1, fee), (9, fee), (2, fee)].map(|(recipient, max_fee)| {
            chain.sign_jointly(&[0], &build_offline_body(&chain, 0, build_transfer(recipient, 0, 5), max_fee))
        });
    let last_slot = chain.next_slot + MAX_OFFLINE_VALIDITY_MS / 1000;
    assert_skipped(&mut chain, too_cheap, SkipReason::FeeAboveMaximum { fee: Amount(fee), max_fee: Amount(fee - 1) });
    assert_eq!(chain.execute_transactions(std::slice::from_ref(&payment)), [SUCCESS]);
    chain.next_slot = last_slot;
    assert_eq!(chain.execute_transactions(&[payment, to_new_account]), [ResultCode::FEE_ABOVE_MAXIMUM]);
    assert_eq!(chain.execute_transactions(&[late]), []);
    assert_eq!(chain.get_balance(&get_address(0), PAYMENT_ASSET), ACCOUNT_BALANCE - 2 * fee - 5);
}

#[test]
fn issuer_of_a_new_asset_mints_once_per_salt_and_the_supply_is_provable() {
    let mut chain = TestChain::with_version_2_genesis();
    let actions = [add_asset("EUR", 9), add_asset("EUR", 9), Mint(EURO, Amount(1))];
    assert_eq!(
        execute_as_authority(&mut chain, actions),
        [SUCCESS, ResultCode::ASSET_CODE_USED, ResultCode::NOT_ISSUER]
    );
    let actions =
        [Mint(EURO, Amount(500)), Mint(EURO, Amount(u64::MAX)), Burn(EURO, Amount(501)), Burn(EURO, Amount(100))];
    let mut transactions = actions.map(|action| chain.sign_governance(&derive_account_key(9), EURO, action)).to_vec();
    for valid_until_ms in [10_000, 20_000] {
        let body = TransactionBody { salt: to_single_use_salt(1), valid_until_ms, ..transactions[0].body.clone() };
        transactions.push(chain.sign_jointly(&[9], &body));
    }
    assert_eq!(
        chain.execute_transactions(&transactions),
        [SUCCESS, ResultCode::SUPPLY_OVERFLOW, ResultCode::INSUFFICIENT_FUNDS, SUCCESS, SUCCESS, ResultCode::SALT_USED]
    );
    chain.advance_to(3);
    let (header, path) = chain.ledger.get_finalized_state().prove_governance().unwrap();
    assert_eq!((path.compute_state_root(), path.governance.assets[2].supply), (header.state_root, Amount(900)));
    chain.assert_supplies();
}

#[test]
fn frozen_account_neither_sends_nor_receives_from_the_next_transaction_on() {
    let mut chain = TestChain::with_version_2_genesis();
    let [earlier, outgoing] = [1, 2].map(|amount| chain.sign_transfer(0, build_transfer(1, 0, amount)));
    let (freeze, incoming) = (
        chain.sign_as_authority(Freeze(PAYMENT_ASSET, get_address(0))),
        chain.sign_transfer(1, build_transfer(0, 0, 1)),
    );
    let codes = chain.execute_transactions(&[earlier, freeze, outgoing.clone(), incoming]);
    assert_eq!(codes, [SUCCESS, SUCCESS, ResultCode::RECIPIENT_FROZEN]);
    assert_skipped(&mut chain, outgoing.clone(), SkipReason::SenderFrozen(PAYMENT_ASSET));
    let incoming = chain.sign_transfer(1, build_transfer(0, 0, 1));
    assert_eq!(chain.execute_transactions(&[incoming]), [ResultCode::RECIPIENT_FROZEN]);
    assert_eq!(chain.get_balance(&get_address(0), PAYMENT_ASSET), ACCOUNT_BALANCE - FEE - 1);
    let unfreeze = chain.sign_as_authority(Unfreeze(PAYMENT_ASSET, get_address(0)));
    assert_eq!(chain.execute_transactions(&[unfreeze, outgoing]), [SUCCESS; 2]);
}

#[test]
fn removed_seats_leave_within_the_swap_limit_and_can_be_admitted_again() {
    let mut chain = TestChain::with_version_2_genesis();
    let codes = execute_as_authority(&mut chain, [0, 1, 2, 8, 8].map(|index| RemoveCandidate(get_owner(index))));
    assert_eq!(codes, [SUCCESS, SUCCESS, SUCCESS, SUCCESS, ResultCode::NOT_ADMITTED]);
    let count_removed_seats = |chain: &TestChain| {
        let keys = chain.get_elected_keys();
        (keys.len(), keys.iter().filter(|index| chain.get_candidate(**index).is_removed).count())
    };
    chain.advance_to(12);
    assert_eq!(count_removed_seats(&chain), (6, 1));
    chain.advance_to(24);
    assert_eq!(count_removed_seats(&chain), (5, 0));
    let admission = chain.sign_admission(8);
    assert_eq!(chain.execute_transactions(&[admission]), [SUCCESS]);
    chain.advance_to(36);
    assert!(chain.get_elected_keys().contains(&8));
}

#[test]
fn scheduled_version_waits_for_its_term_and_for_a_quorum_of_signals() {
    for (term, upgrade_height, first_height) in [(2, 1, 27), (1, 1, 15), (1, 10, 27), (1, 9, 15)] {
        let mut chain = TestChain::with_version_2_genesis();
        chain.ledger.set_max_protocol_version(2);
        let mut released = chain.ledger.clone();
        execute_as_authority(&mut chain, [ScheduleVersion(VersionSchedule { version: 3, term: Term(term) })]);
        chain.advance_to(upgrade_height);
        chain.ledger.set_max_protocol_version(3);
        chain.advance_to(first_height);
        let [root, first] = [first_height - 1, first_height].map(|height| chain.get_header(height));
        assert_eq!((root.protocol_version, root.extension_hash), (2, compute_version_signal(3)));
        assert_eq!((first.protocol_version, first.extension_hash), (3, Hash::ZERO));
        let mut errors = chain.blocks.iter().map(|stored| released.execute_block(&stored.block, &stored.batches).err());
        assert!(errors.by_ref().take(first_height as usize - 1).all(|error| error.is_none()));
        assert_eq!(errors.next(), Some(Some(LedgerError::UnsupportedVersion { version: 3, max_version: 2 })));
    }
}

#[test]
fn exported_state_keeps_supplies_signers_freezes_and_prices() {
    let mut chain = TestChain::with_version_2_genesis();
    let fees = AssetFees { fee: Amount(3), account_price: Amount(4) };
    let signers = SignerSet::new(1, vec![get_address(20)]).unwrap();
    let actions = [add_asset("EUR", 9), SetFees(PAYMENT_ASSET, fees), Freeze(PAYMENT_ASSET, get_address(1))];
    execute_as_authority(&mut chain, actions.into_iter().chain([RemoveCandidate(get_owner(0)), SetSigners(signers)]));
    assert_eq!(chain.execute_action(0, Unbond(Stake(5))), SUCCESS);
    let exported = chain.ledger.get_finalized_state().export_state();

    let mut genesis = Genesis { assets: exported.assets.clone(), ..chain.genesis.clone() };
    genesis.assets[0].supply.0 += genesis.validators.iter().map(|validator| validator.stake.0).sum::<u64>();
    genesis.allocations_hash = exported.initial_state.compute_hash();
    let mut file = Vec::new();
    exported.initial_state.write_to(&mut file).unwrap();
    let state = Ledger::from_genesis_file(&genesis, &file[..]).unwrap().get_finalized_state();
    let old_state = chain.ledger.get_finalized_state();
    for address in [exported.authority, get_address(1)] {
        assert_eq!(state.get_account_controls(&address), old_state.get_account_controls(&address));
    }
    assert!(!state.get_account_controls(&get_owner(0)).is_removed);
    assert_eq!(state.get_governance().account_prices, old_state.get_governance().account_prices);
    let balance = state.get_account(&get_owner(0)).unwrap().get_balance(AssetId(0));
    assert_eq!(balance.0, OWNER_BALANCE - FEE + SEATED_STAKE.0);

    let mut without_controls = exported.initial_state;
    without_controls.carried.as_mut().unwrap().controls.clear();
    let result = Ledger::from_initial_state(&genesis, &without_controls);
    assert!(matches!(result, Err(LedgerError::AllocationsHashMismatch { .. })));
}
