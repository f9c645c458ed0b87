//! Consumers that cannot store their second marker.

use crate::sender::Sender;
use crate::workspace::wait_until;

#[test]
fn consumer_stops_while_its_state_directory_is_not_writable() {
    let sender = Sender::create();
    let workspace = &sender.workspace;
    let build_consumer = |role: &str, arguments: &str| {
        let mut command =
            workspace.build_command(&sender.format_consumer(&format!("{role} --state {role}.db {arguments}")));
        command.env("XDG_STATE_HOME", workspace.get_path("volume/state"));
        command
    };
    // A directory below a regular file is not writable for root either.
    workspace.write_file("volume", "");
    sender.run_transfer("--to TO --amount 1 --partner-address A");
    for role in ["terminal", "bridge"] {
        let output = build_consumer(role, "--first-sequence 1 --until-sequence 1").output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        assert!(["volume/state", "Not a directory", "XDG_STATE_HOME"].iter().all(|it| error.contains(it)), "{error}");
    }

    std::fs::remove_file(workspace.get_path("volume")).unwrap();
    let mut bridge = workspace.spawn_built_command(build_consumer("bridge", "--first-sequence 1"), "bridge.out");
    let count_payouts = || workspace.read_output("bridge.out").iter().filter(|line| line["event"] == "paid").count();
    wait_until("the bridge has paid", || count_payouts() == 1);
    std::fs::rename(workspace.get_path("volume"), workspace.get_path("detached")).unwrap();
    sender.run_transfer("--to TO --amount 2 --partner-address A");
    wait_until("the bridge has paid or exited", || count_payouts() == 2 || bridge.poll_success().is_some());
    assert_eq!(count_payouts(), 2);

    // The bridge can create the directory again between these two calls.
    wait_until("a file has replaced the directory", || {
        let path = workspace.get_path("volume");
        std::fs::remove_dir_all(&path).and_then(|()| std::fs::write(&path, [])).is_ok()
    });
    sender.run_transfer("--to TO --amount 3 --partner-address A");
    wait_until("the bridge has failed", || bridge.poll_success() == Some(false));
    assert_eq!(count_payouts(), 2);
}
