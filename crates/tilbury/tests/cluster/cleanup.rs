//! `demo` leaves no process and no file behind, however it ends.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use serde_json::json;

use crate::workspace::{SMALL_CLUSTER, Workspace, wait_until};

/// Starts `demo`, and returns when it is measuring with a paused validator.
fn start_demo(workspace: &Workspace) -> Child {
    workspace.write_file("faults.json", json!([{"at_ms": 0, "action": "pause", "nodes": ["validator-0"]}]));
    let arguments =
        format!("demo {SMALL_CLUSTER} --terminals 20 --rate 50 --duration-s 600 --faults faults.json --json");
    let mut child = workspace.build_command(&arguments).stderr(Stdio::piped()).spawn().unwrap();
    let has_verified_payment =
        |line: String| serde_json::from_str::<serde_json::Value>(&line).unwrap()["verified_count"] != 0;
    assert!(BufReader::new(child.stderr.as_mut().unwrap()).lines().map(Result::unwrap).any(has_verified_payment));
    assert!(workspace.count_processes() > 10);
    child
}

fn count_files(workspace: &Workspace) -> usize {
    workspace.get_path().read_dir().unwrap().count()
}

#[test]
fn interrupt_ends_every_process_before_demo_exits() {
    let workspace = Workspace::create();
    let mut child = start_demo(&workspace);
    assert!(Command::new("sh").arg("-c").arg(format!("kill -s INT {}", child.id())).status().unwrap().success());
    assert_eq!(child.wait().unwrap().code(), Some(1));
    assert_eq!((workspace.count_processes(), count_files(&workspace)), (0, 1));
}

#[test]
fn sigkill_of_demo_ends_every_process() {
    let workspace = Workspace::create();
    let mut child = start_demo(&workspace);
    child.kill().unwrap();
    child.wait().unwrap();
    wait_until(|| (workspace.count_processes(), count_files(&workspace)) == (0, 1));
}
