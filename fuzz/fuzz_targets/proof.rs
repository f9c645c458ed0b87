//! Input: the index of a light client, then a `Proof`.

#![no_main]

use tilbury_fuzz::{CLIENTS, LEDGERS, assert_on_chain, assert_valid_transition, decode_canonically, select_item};
use tilbury_light::Verified;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(((initial, now_ms), bytes)) = select_item(&CLIENTS, input) else { return };
    let Some(proof) = decode_canonically(bytes) else { return };
    let mut client = initial.clone();
    let result = client.verify_proof(&proof, *now_ms);
    assert_valid_transition(initial, &client, result.is_ok());
    let Ok(verified) = result else { return };
    assert_on_chain(verified.get_block());
    let height = verified.get_block().get_height().0 as usize;
    match verified {
        Verified::Header(_) => {}
        Verified::Receipts(proven) => {
            let executed = LEDGERS[height].get_executed_block(&proven.get_block().get_id().hash).unwrap();
            assert!(proven.get_receipts().iter().all(|receipt| executed.receipts.contains(receipt)));
        }
        Verified::Governance(governance) => {
            assert_eq!(governance.get_state(), &**LEDGERS[height - 1].get_finalized_state().get_governance());
        }
        Verified::Account(account) => {
            assert_eq!(account.get_record(), LEDGERS[height - 1].get_account(&account.get_address()).as_ref());
        }
    }
});
