//! `bench-catch-up`: the client SDK against a real gateway process that serves generated history.

use std::process::{Command, Output};

use serde_json::Value;

const MAX_HEAP_BYTES: u64 = 256_000;

fn run_bench(arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tilbury"));
    command.args(["--json", "bench-catch-up", "--epoch-length", "6", "--runs", "1"]).args(arguments).output().unwrap()
}

fn get_report(arguments: &[&str]) -> Value {
    let output = run_bench(arguments);
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn get_counts(report: &Value) -> [u64; 3] {
    assert!(report["peak_heap_bytes"].as_u64().unwrap() <= MAX_HEAP_BYTES, "{report}");
    ["set_change_count", "round_trip_count", "signature_check_count"].map(|key| report[key].as_u64().unwrap())
}

#[test]
fn pool_churn_takes_one_checkpoint_and_the_history_is_reusable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().to_str().unwrap();
    let report = get_report(&["--epochs", "30", "--churn", "pool", "--dir", path]);
    assert_eq!(get_counts(&report), [30, 1, 2]);

    let repeated_report = get_report(&["--epochs", "30", "--churn", "pool", "--dir", path, "--terminals", "20"]);
    assert_eq!(repeated_report["downloaded_bytes"], report["downloaded_bytes"]);
    assert_eq!(repeated_report["reconnects"]["terminal_count"], 20);

    let error = String::from_utf8(run_bench(&["--epochs", "31", "--dir", path]).stderr).unwrap();
    assert!(error.contains("holds a history with other options"), "{error}");
}

#[test]
fn replace_churn_takes_every_handoff_in_bounded_pages() {
    let report = get_report(&["--epochs", "100", "--churn", "replace"]);
    assert_eq!(get_counts(&report), [100, 4, 101]);
    // Each page has 5 bytes of framing, each handoff 1,373 bytes, and the head 496.
    assert_eq!(report["downloaded_bytes"], 4 * 5 + 100 * 1373 + 496);
}

#[test]
fn refuses_history_beyond_the_trusting_period() {
    let output = run_bench(&["--epochs", "4000", "--slot-ms", "60000"]);
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("beyond the trusting period"));
}
