//! The ID that a bridge prints for its store.

use std::process::Command;

use serde_json::Value;

/// Runs `command`, a bridge that is not assigned, and returns the ID of its store.
pub(crate) fn read_store_id(mut command: Command) -> String {
    let output = command.arg("--until-current").output().unwrap();
    let lines = output.stdout.split(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    let lines: Vec<Value> = lines.collect();
    assert!(lines.iter().all(|line| line["event"] != "paid" && line["event"] != "current"), "{output:?}");
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let line = lines.iter().find(|line| line["event"] == "unassigned").unwrap_or_else(|| panic!("{output:?}"));
    line["store_id"].as_str().unwrap().to_owned()
}
