//! The ceremony from its files to a verified genesis document.

use tilbury_ceremony::{Ceremony, CeremonyError, verify_genesis, write_exported_state};
use tilbury_ledger::fixture::GenesisBuilder;
use tilbury_ledger::{AccountControls, Ledger};
use tilbury_types::fixtures::{derive_account_key, derive_network_key, derive_owner_key, derive_vote_key};
use tilbury_types::{Address, Amount, Endpoint, GenesisError, GenesisValidator, Hash, SignerSet, Stake};

fn read_ceremony(parameters: &str, balance_rows: &[(usize, &str)]) -> Result<Ceremony, CeremonyError> {
    read_titled_ceremony("", parameters, balance_rows)
}

fn read_titled_ceremony(
    title: &str,
    parameters: &str,
    balance_rows: &[(usize, &str)],
) -> Result<Ceremony, CeremonyError> {
    let directory = tempfile::tempdir().unwrap();
    let get_address = |index| {
        if index < 100 {
            derive_account_key(index).get_address()
        } else {
            tilbury_ledger::fixture::derive_keyless_address(index)
        }
    };
    let rows: String =
        balance_rows.iter().map(|(index, amount)| format!("{},{amount},USD\n", get_address(*index))).collect();
    std::fs::write(directory.path().join("balances.csv"), format!("{title}recipient,amount,asset\n{rows}")).unwrap();
    let document = format!(
        "network_name = \"test\"\ngenesis_time = 2027-03-01T12:00:00Z\nauthority = \"{}\"\n\
         balances_file = \"balances.csv\"\n[parameters]\n{parameters}\n\
         [[assets]]\ncode = \"USD\"\ndecimals = 2\nfee = \"0.01\"\n",
        get_address(0)
    );
    std::fs::write(directory.path().join("ceremony.toml"), document).unwrap();
    Ceremony::read_file(&directory.path().join("ceremony.toml"), drop)
}

fn sign_registration(ceremony_id: &Hash, index: usize) -> GenesisValidator {
    sign_with_stake(ceremony_id, index, 100)
}

fn sign_with_stake(ceremony_id: &Hash, index: usize, stake: u64) -> GenesisValidator {
    let endpoint = Endpoint { network_key: derive_network_key(index).get_network_key(), address: "host:7400".into() };
    GenesisValidator::sign(ceremony_id, &derive_owner_key(index), &derive_vote_key(index), endpoint, Stake(stake))
}

#[test]
fn result_is_independent_of_the_order_of_rows_and_registrations() {
    let assemble_genesis = |rows: &[_], indices: [usize; 4]| {
        let ceremony = read_ceremony("seat_count = 4", rows).unwrap();
        ceremony
            .assemble_genesis(indices.map(|index| sign_registration(&ceremony.draft.ceremony_id, index)).into())
            .unwrap()
    };
    let genesis = assemble_genesis(&[(0, "10.50"), (1, "2")], [0, 1, 2, 3]);
    assert_eq!(genesis, assemble_genesis(&[(1, "2.00"), (0, "10.5")], [3, 1, 0, 2]));
    assert_eq!(genesis.assets[0].supply, Amount(1050 + 200 + 400));
    assert_eq!((genesis.parameters.genesis_time_ms, genesis.parameters.max_swap_count), (1_803_902_400_000, 1));
}

#[test]
fn rejects_registration_for_other_balances() {
    let signed_id = read_ceremony("", &[(0, "1")]).unwrap().draft.ceremony_id;
    let error = read_ceremony("", &[(0, "2")]).unwrap().assemble_genesis(vec![sign_registration(&signed_id, 0)]);
    assert!(matches!(error, Err(CeremonyError::Genesis(GenesisError::InvalidOwnerSignature(_)))));
}

#[test]
fn rejects_parameter_edited_after_signing() {
    let ceremony = read_ceremony("", &[(0, "1")]).unwrap();
    let mut genesis = ceremony.assemble_genesis(vec![sign_registration(&ceremony.draft.ceremony_id, 0)]).unwrap();
    genesis.parameters.epoch_length += 1;
    assert!(matches!(verify_genesis(&genesis, &ceremony.initial_state), Err(CeremonyError::CeremonyIdMismatch { .. })));
}

#[test]
fn names_the_cause_of_an_invalid_file() {
    for (parameters, rows, expected_text) in [
        ("epoch_length = 20", &[(0, "1")][..], "switch_delay is 22, but must be from 2 to 16"),
        ("seats = 4", &[(0, "1")], "unknown field `seats`"),
        ("", &[(0, "1"), (0, "2")], "line 3 repeats an account and asset"),
        ("", &[(0, "1,\n")], "A ceremony has no such option"),
    ] {
        let message = read_ceremony(parameters, rows).unwrap_err().to_string();
        assert!(message.contains(expected_text), "{message}");
    }
}

#[test]
fn rejects_a_seat_with_a_third_of_the_stake() {
    let ceremony = read_ceremony("seat_count = 4", &[(0, "1")]).unwrap();
    let assemble_genesis = |largest_stake| {
        let stakes = [100, 100, 100, largest_stake].into_iter().enumerate();
        let registrations = stakes.map(|(index, stake)| sign_with_stake(&ceremony.draft.ceremony_id, index, stake));
        ceremony.assemble_genesis(registrations.collect())
    };
    let mut genesis = assemble_genesis(149).unwrap();
    genesis.validators[0] = sign_with_stake(&ceremony.draft.ceremony_id, 3, 150);
    genesis.assets[0].supply.0 += 1;
    assert!(matches!(verify_genesis(&genesis, &ceremony.initial_state), Err(CeremonyError::SeatTooLarge { .. })));
    assert!(matches!(assemble_genesis(150), Err(CeremonyError::SeatTooLarge { limit: Stake(149), .. })));
}

#[test]
fn rejects_a_small_order_account() {
    let mut ceremony = read_ceremony("", &[(0, "1")]).unwrap();
    ceremony.initial_state.allocations[0].address = Address([0; 32]);
    let error = ceremony.assemble_genesis(vec![sign_registration(&ceremony.draft.ceremony_id, 0)]);
    assert!(matches!(error, Err(CeremonyError::SmallOrderKey { role: "account", .. })));
}

#[test]
fn syntax_error_names_its_line_without_quoting_it() {
    let message = read_ceremony(r#"{"secret": "0123abcd"}"#, &[]).unwrap_err().to_string();
    assert!(message.contains("line 6") && !message.contains("0123abcd"), "{message}");
}

#[test]
fn rejects_an_owner_key_that_the_exported_state_has_replaced() {
    let (genesis, allocations) = GenesisBuilder::new(1, 0, 1).build();
    let mut state = Ledger::from_genesis(&genesis, &allocations).unwrap().get_finalized_state().export_state();
    let signers = Some(SignerSet::new(1, vec![derive_account_key(0).get_address()]).unwrap());
    let controls = AccountControls { signers, ..AccountControls::new(genesis.validators[0].owner) };
    state.initial_state.carried.as_mut().unwrap().controls.push(controls);
    let directory = tempfile::tempdir().unwrap();
    write_exported_state(&state, std::fs::File::create(directory.path().join("state.bin")).unwrap()).unwrap();
    let document = "network_name = 'test'\ngenesis_time = 2027-03-01T12:00:00Z\nexported_state_file = 'state.bin'";
    std::fs::write(directory.path().join("ceremony.toml"), document).unwrap();
    let ceremony = Ceremony::read_file(&directory.path().join("ceremony.toml"), drop).unwrap();
    let results =
        [0, 1].map(|index| ceremony.assemble_genesis(vec![sign_registration(&ceremony.draft.ceremony_id, index)]));
    assert!(matches!(results, [Err(CeremonyError::ReplacedOwnerKey(_)), Ok(_)]), "{results:?}");
}

#[test]
fn balances_file_can_exceed_the_row_limit_of_a_payment_file() {
    let rows = Vec::from_iter((0..=tilbury_payment_file::MAX_ROW_COUNT).map(|index| (index, "1")));
    assert_eq!(read_ceremony("", &rows).unwrap().initial_state.allocations.len(), rows.len());
}

#[test]
fn refuses_a_title_above_the_balances() {
    let message = read_titled_ceremony("In thousands\n", "", &[(0, "1")]).unwrap_err().to_string();
    assert!(message.contains("is above the header"), "{message}");
}
