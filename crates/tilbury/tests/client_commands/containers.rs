//! A command as the only process of a container.

use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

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
