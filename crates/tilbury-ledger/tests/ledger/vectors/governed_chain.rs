//! `chain-version-2.json`: a chain that starts with protocol version 2, and uses every rule that the version adds.

use std::collections::BTreeSet;

use tilbury_ledger::fixture::{PAYMENT_ASSET, derive_account_key, derive_authority_key, derive_owner_key};
use tilbury_types::GovernanceAction::*;
use tilbury_types::StakingAction::{Admit, Bond};
use tilbury_types::state::MAX_ASSET_COUNT;
use tilbury_types::{
    Action, Address, Amount, AssetFees, AssetId, MAX_OFFLINE_VALIDITY_MS, SignerSet, Stake, Term, Transaction,
    TransactionBody, Transfer, VersionSchedule, to_single_use_salt,
};

use crate::governance::{EURO, add_asset, build_offline_body};
use crate::test_chain::{TestChain, build_endpoint, build_transfer, describe_network, get_address, get_owner};

pub(super) fn run_scenario() -> TestChain {
    let mut builder = describe_network(6, 3);
    builder.parameters.genesis_time_ms = 1_800_000_000_400;
    builder.endpoint_addresses = (0..9).map(|index| build_endpoint(index).address).collect();
    let mut chain = TestChain::from_version_2_builder(&builder);
    chain.ledger.set_max_protocol_version(3);
    add_transfers(&mut chain);
    add_issuance(&mut chain);
    add_shared_account(&mut chain);

    // Election 1 caps a weight and removes two of three removed seats. Version 3 takes effect in term 2.
    let mut transactions =
        [0, 1, 2, 2, 20].map(|index| chain.sign_as_authority(RemoveCandidate(get_owner(index)))).to_vec();
    for (version, term) in [(1, 5), (3, 0), (4, 1), (2, 0), (3, 2)] {
        transactions.push(chain.sign_as_authority(ScheduleVersion(VersionSchedule { version, term: Term(term) })));
    }
    transactions.extend([chain.sign_as_authority(SetBlockLimit(2048)), chain.sign_staking(3, Bond(Stake(9_000_000)))]);
    chain.add_block(&transactions, &[]);
    chain.advance_to(15);
    assert_eq!(chain.get_elected_keys().iter().filter(|index| **index < 3).count(), 1);

    // The authority admits a removed candidate again, and passes its role on. Election 2 follows a slashing.
    let transactions = [
        chain.sign_action(&derive_authority_key(), Action::Staking(Admit(get_owner(0)))),
        chain.sign_as_authority(SetAuthority(get_owner(5))),
        chain.sign_as_authority(SetBlockLimit(4096)),
        chain.sign_admission(30),
        chain.sign_staking(5, Admit(get_owner(30))),
    ];
    chain.add_block(&transactions, &[chain.sign_double_proposal(4)]);
    chain.advance_to(28);
    assert_eq!([26, 27].map(|height| chain.get_header(height).protocol_version), [2, 3]);

    // The salts and the offline transactions expire.
    for slot_count in [1300, 8 * 24 * 3600] {
        chain.next_slot += slot_count;
        add_transfers(&mut chain);
    }
    let sign_addition =
        |index| chain.sign_governance(&derive_owner_key(5), AssetId(0), add_asset(&format!("A{index}"), 1));
    let additions: Vec<_> = (2..MAX_ASSET_COUNT).map(sign_addition).collect();
    chain.add_block(&additions, &[]);
    chain.advance_to(32);

    let codes: BTreeSet<_> =
        chain.blocks.iter().flat_map(|it| it.executed.receipts.iter().map(|it| it.code.0)).collect();
    assert!((16..=23).all(|code| codes.contains(&code)), "{codes:?}");
    chain.assert_supplies();
    chain
}

fn add_transfers(chain: &mut TestChain) {
    let sign_salted = |amount| {
        let (action, expiry_ms) = (Action::Transfer(build_transfer(1, 0, amount)), chain.get_next_time_ms() + 5000);
        Transaction::sign(&chain.chain_id, &derive_account_key(0), to_single_use_salt(7), expiry_ms, action)
    };
    let mut transactions = [5000, 1, 2].map(sign_salted).to_vec();
    transactions.extend([
        chain.sign_transfer(0, Transfer { recipient: Address([0; 32]), ..build_transfer(0, 0, 1) }),
        chain.sign_transfer(0, build_transfer(9, 0, 50)),
        chain.sign_transfer(0, build_transfer(9, 0, 50)),
        chain.sign_transfer(9, build_transfer(10, 0, 50)),
    ]);
    chain.add_block(&transactions, &[]);
}

fn add_issuance(chain: &mut TestChain) {
    let mut transactions = ["EUR", "USD"].map(|code| chain.sign_as_authority(add_asset(code, 1))).to_vec();
    let (issuer, fees) = (derive_account_key(1), AssetFees { fee: Amount(3), account_price: Amount(20) });
    let minting = [Mint(EURO, Amount(10_000)), Mint(EURO, Amount(u64::MAX)), Mint(EURO, Amount(0))];
    let burning = [Burn(EURO, Amount(1000)), Burn(EURO, Amount(9001)), Burn(PAYMENT_ASSET, Amount(1))];
    for action in minting.into_iter().chain(burning).chain([SetFees(EURO, fees), SetBlockLimit(4096)]) {
        transactions.push(chain.sign_governance(&issuer, EURO, action));
    }
    let sign_payment = |chain: &mut TestChain, sender, recipient, amount| {
        chain.sign_transfer(sender, Transfer { asset: EURO, ..build_transfer(recipient, 0, amount) })
    };
    transactions.extend([
        sign_payment(chain, 1, 2, 500),
        chain.sign_governance(&issuer, EURO, Freeze(EURO, get_address(2))),
        sign_payment(chain, 1, 2, 5),
        sign_payment(chain, 2, 1, 5),
        chain.sign_transfer(2, build_transfer(1, 0, 5)),
        chain.sign_governance(&issuer, EURO, Unfreeze(EURO, get_address(2))),
        sign_payment(chain, 2, 11, 5),
        chain.sign_governance(&issuer, EURO, Freeze(EURO, get_address(12))),
        chain.sign_governance(&issuer, EURO, SetIssuer(EURO, get_address(13))),
        chain.sign_governance(&issuer, EURO, Mint(EURO, Amount(1))),
        chain.sign_governance(&derive_account_key(13), EURO, Mint(EURO, Amount(1))),
    ]);
    chain.add_block(&transactions, &[]);
}

fn add_shared_account(chain: &mut TestChain) {
    let signers = SignerSet::new(2, [20, 21, 22].map(get_address).to_vec()).unwrap();
    let handover = chain.sign_governance(&derive_account_key(3), PAYMENT_ASSET, SetSigners(signers));
    let payment = chain.sign_transfer(3, build_transfer(1, 0, 5));
    let offline = |recipient, max_fee| build_offline_body(chain, 3, build_transfer(recipient, 0, 5), max_fee);
    let too_early =
        TransactionBody { valid_until_ms: chain.get_next_time_ms() + MAX_OFFLINE_VALIDITY_MS + 1, ..offline(1, 500) };
    let transactions = [
        handover,
        payment.clone(),
        chain.sign_jointly(&[20], &payment.body),
        chain.sign_jointly(&[20, 21, 23], &payment.body),
        chain.sign_jointly(&[20, 22], &payment.body),
        chain.sign_jointly(&[20, 21], &payment.body),
        chain.sign_jointly(&[20, 21], &offline(1, 109)),
        chain.sign_jointly(&[20, 21], &offline(1, 110)),
        chain.sign_jointly(&[21, 22], &offline(1, 110)),
        chain.sign_jointly(&[20, 21], &offline(14, 209)),
        chain.sign_jointly(&[20, 21, 22], &offline(14, 210)),
        chain.sign_jointly(&[20, 21], &too_early),
    ];
    chain.add_block(&transactions, &[]);
}
