//! The promises of an upgrade, checked against the traces of both binaries.

use std::collections::BTreeMap;

use serde_json::Value;
use tilbury_types::{Statement, decode};

use crate::cluster::{Node, Version};

const VERSIONS: [Version; 2] = [Version::Released, Version::Current];
/// Time from a node's start to its first new final block. It is the simulator's limit for any start.
const MAX_PAUSE_MS: u64 = 6000;
/// Time between two later final blocks, as in P4.
const MAX_STALL_MS: u64 = 3000;

fn get_number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

/// Every node reports the same block at each height, and restarts at or above its last final block.
pub(crate) fn check_final_blocks(nodes: &[Node]) {
    let mut hashes = BTreeMap::new();
    for node in nodes {
        for event in VERSIONS.into_iter().flat_map(|version| node.read_events(version, "finalized")) {
            let (height, hash) = (get_number(&event["block"]["height"]), &event["block"]["hash"]);
            assert_eq!(hashes.entry(height).or_insert_with(|| hash.clone()), hash, "{} at height {height}", node.name);
        }
        let last_height =
            get_number(&node.read_events(Version::Released, "finalized").last().unwrap()["block"]["height"]);
        let restored_height = get_number(&node.read_events(Version::Current, "started")[0]["finalized"]["height"]);
        assert!(restored_height >= last_height, "{} restored height {restored_height} of {last_height}", node.name);
    }
}

pub(crate) fn list_statements(node: &Node, version: Version) -> Vec<Statement> {
    let decode_statement = |event: &Value| decode(&hex::decode(event["statement"].as_str().unwrap()).unwrap()).unwrap();
    node.read_events(version, "signed").iter().map(decode_statement).collect()
}

/// No validator is fenced by the upgrade, or signs a slashable pair across it.
pub(crate) fn check_signatures(validators: &[Node]) {
    for node in validators {
        let [released, current] = VERSIONS.map(|version| list_statements(node, version));
        assert!(!current.is_empty(), "{} has signed nothing since the upgrade", node.name);
        for statement in &current {
            let conflict = released.iter().chain(&current).find(|other| other.conflicts_in_version_2(statement));
            assert_eq!(conflict, None, "{} has signed {statement:?}", node.name);
        }
        assert!(node.read_events(Version::Current, "status").iter().all(|status| status["is_fenced"] == false));
    }
}

fn get_time_ms(event: &Value) -> u64 {
    get_number(&event["time_us"]) / 1000
}

/// Returns the times at which the process of `version` finalized the blocks above `height`.
fn list_finalization_times_ms(node: &Node, version: Version, height: u64) -> Vec<u64> {
    let events = node.read_events(version, "finalized");
    events.iter().filter(|event| get_number(&event["block"]["height"]) > height).map(get_time_ms).collect()
}

/// The process of `version` finalizes the blocks above `height` at most [`MAX_STALL_MS`] apart. Returns the longest stall.
pub(crate) fn check_stalls(node: &Node, version: Version, height: u64) -> u64 {
    let times_ms = list_finalization_times_ms(node, version, height);
    let stall_ms = times_ms.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap();
    assert!(stall_ms <= MAX_STALL_MS, "{} stalled for {stall_ms} ms above height {height}", node.name);
    stall_ms
}

/// On every node, the current binary finalizes a block above `released_height` within [`MAX_PAUSE_MS`] of its start, and
/// each further one within [`MAX_STALL_MS`]. Returns the longest pause and the longest stall, in milliseconds.
pub(crate) fn check_time_limits(nodes: &[Node], released_height: u64) -> (u64, u64) {
    let (mut max_pause_ms, mut max_stall_ms) = (0, 0);
    for node in nodes {
        let times_ms = list_finalization_times_ms(node, Version::Current, released_height);
        let pause_ms = times_ms[0] - get_time_ms(&node.read_events(Version::Current, "started")[0]);
        assert!(pause_ms <= MAX_PAUSE_MS, "{} finalized no new block for {pause_ms} ms after its start", node.name);
        let stall_ms = check_stalls(node, Version::Current, released_height);
        (max_pause_ms, max_stall_ms) = (max_pause_ms.max(pause_ms), max_stall_ms.max(stall_ms));
    }
    (max_pause_ms, max_stall_ms)
}

/// Returns the largest finality lag of the current binary while the final height was at least `first_height`.
pub(crate) fn measure_max_lag(nodes: &[Node], first_height: u64) -> u64 {
    let statuses = nodes.iter().flat_map(|node| node.read_events(Version::Current, "status"));
    let heights = statuses.map(|status| (get_number(&status["head_height"]), get_number(&status["finalized_height"])));
    heights.filter(|(_, finalized)| *finalized >= first_height).map(|(head, finalized)| head - finalized).max().unwrap()
}
