//! A command as the only process of a container.

use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::sender::Sender;
use crate::workspace::{Process, wait_until};

#[test]
#[ignore = "needs unshare and user namespaces"]
fn container_command_without_a_signal_handler_ends_at_sigterm() {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--pid", "--kill-child", env!("CARGO_BIN_EXE_tilbury")]);
    // It waits for a key that never arrives.
    let mut process = Process(command.args(["key", "show", "/dev/stdin"]).stdin(Stdio::piped()).spawn().unwrap());
    let children_path = format!("/proc/{0}/task/{0}/children", process.0.id());
    wait_until("the command has exited", || {
        if let Ok(pid) = std::fs::read_to_string(&children_path).unwrap_or_default().trim().parse() {
            let _ = kill(Pid::from_raw(pid), Signal::SIGTERM);
        }
        process.poll_success().is_some()
    });
    assert_eq!(process.0.wait().unwrap().code(), Some(128 + Signal::SIGTERM as i32));
}

#[test]
#[ignore = "needs unshare and user namespaces"]
fn container_bridge_with_a_read_only_home_needs_only_its_data_volume_and_continues_after_a_restore() {
    let sender = Sender::create();
    let run_bridge = |script: &str, arguments: &str| {
        let script = format!(
            "mkdir -p home data && mount --bind -o ro home home && export HOME=$PWD/home && {script} && exec \"$0\" {}",
            sender.format_consumer(&format!("bridge --state data/partner.db {arguments}"))
        );
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script, env!("CARGO_BIN_EXE_tilbury")]);
        let output = command.env_remove("XDG_STATE_HOME").current_dir(sender.workspace.get_path("")).output().unwrap();
        if output.status.success() { Ok(()) } else { Err(String::from_utf8(output.stderr).unwrap()) }
    };
    std::fs::create_dir(sender.workspace.get_path("data")).unwrap();
    sender.create_bridge("--state data/partner.db");
    for amount in [1, 2] {
        sender.run_transfer(&format!("--to TO --amount {amount} --partner-address A"));
    }
    run_bridge("true", "--until-sequence 2").unwrap();
    for script in ["cp -a data backup", "cp -a backup/. data"] {
        run_bridge(script, "--until-sequence 3").unwrap();
        let command = "payments --genesis genesis.json --state data/partner.db --partner-balances";
        assert_eq!(sender.workspace.run_command(command)[0]["amount"], "3.00");
    }
}
