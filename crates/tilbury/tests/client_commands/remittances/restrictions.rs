//! An issuer's lists of holders.

use tilbury_types::{Address, Domain, hash_value};

use super::*;

#[test]
fn excluded_sender_is_refused_with_the_cause_before_it_signs() {
    let corridor @ Corridor { cluster, issuer, alice, bob } = &Corridor::start();
    let others: String =
        (0..300u32).map(|index| format!("x;{}\r\n", Address(hash_value(Domain::Ceremony, &index).0))).collect();
    cluster.workspace.write_file("holders.csv", format!("Name;Wallet\r\n{others}Alice;{alice}\r\n"));
    let format_action = |arguments: &str| format!("issuer {arguments} --key issuer.key --asset KES");
    let format_transfer =
        |name, recipient| format!("transfer --key {name}.key --to {recipient} --asset KES --amount 1");
    corridor.assert_error("issuer admit --file holders.csv --key alice.key --asset KES", 1, "refused");
    for _ in 0..2 {
        let result = corridor.run_command(&format_action("admit --file holders.csv --batch kyc"));
        assert_eq!(result, json!({ "row_count": 301, "final_count": 301 }));
    }
    corridor.run_command(&format_action("restrict"));
    corridor.run_command(&format_transfer("alice", issuer));
    corridor.assert_error(&format_transfer("bob", alice), 1, "not_admitted");
    let error = cluster.workspace.run_failing_command(&corridor.add_chain(&format_transfer("alice", bob)));
    assert!(error.ends_with("recipient_not_admitted"), "{error}");

    corridor.run_command(&format_action("freeze --file holders.csv"));
    corridor.assert_error(&format_transfer("alice", issuer), 1, "frozen");
    corridor.run_command(&format_action("unfreeze --file holders.csv"));
    corridor.run_command(&format_action(&format!("revoke --holder {alice}")));
    corridor.assert_error(&format_transfer("alice", issuer), 1, "not_admitted");
    corridor.run_command(&format_action("unrestrict"));
    corridor.run_command(&format_transfer("bob", alice));
}
