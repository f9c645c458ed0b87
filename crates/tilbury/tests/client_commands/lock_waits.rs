//! A command beside a suspended one.

use tilbury_files::{FileLock, get_lock_path};

use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

#[test]
fn transfer_reports_a_locked_state_file_and_obeys_its_timeout() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    workspace.run_command("light init --state light.state --genesis genesis.json");
    let _lock = FileLock::acquire(&get_lock_path(&workspace.get_path("light.state"))).unwrap();
    let arguments = "--to TO --amount 5 --state light.state --timeout-s 3";
    let mut command = workspace.build_command(&sender.format_transfer_through(&sender.get_gateway_url(), arguments));
    command
        .stdout(std::process::Stdio::null())
        .stderr(std::fs::File::create(workspace.get_path("transfer.log")).unwrap());
    let mut process = Process(command.spawn().unwrap());
    wait_until("the transfer has exited", || process.poll_success().is_some());
    let log = String::from_utf8(workspace.read_file("transfer.log")).unwrap();
    assert!(log.contains("waiting up to 3s") && log.contains("light.state.lock"), "{log}");
}
