//! `transfer --file` with `--column` and `--total`.

use crate::sender::Sender;

#[test]
fn payroll_with_titles_and_other_column_names_is_paid_only_with_its_total() {
    let sender = Sender::create();
    let text = "Example (K) Ltd\nWallet;Gross;Net\nTO;9,00;7,50\nTO;0,00;0,00\nJumla;9,00;7,50\nApproved by\n";
    sender.workspace.write_file("payroll.csv", text.replace("TO", &sender.recipient));
    let command = sender.format_transfer_through(&sender.get_gateway_url(), "--file payroll.csv --column amount=Net");
    for (total, expected) in [("", "needs a control total"), (" --total 9.00 USD", "but 1 row has 7.50 USD")] {
        let error = sender.workspace.run_failing_command(&format!("{command}{total}"));
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(sender.workspace.run_command(&format!("{command} --dry-run"))[0]["amount"], "7.50");
    let report = &sender.workspace.run_command(&format!("{command} --total 7.50 USD"))[0];
    assert_eq!([&report["paid_count"], &report["paid_earlier_count"]], [1, 0]);
}
