//! A vote key that runs in a released and a current process at once, among seats of both binaries.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use sysinfo::Signal;
use tilbury_types::{Round, Statement, Term};

use crate::checks::list_statements;
use crate::cluster::Version::{self, Current, Released};
use crate::cluster::{Devnet, EPOCH_LENGTH, Node, wait_until};
use crate::{DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, wait_for_height};

/// Copies the keys and the data of the stopped `node`, as an operator who clones its machine does.
fn copy_node(node: &Node) -> Node {
    let directory = node.directory.with_file_name("copy");
    assert!(Command::new("cp").arg("--archive").args([&node.directory, &directory]).status().unwrap().success());
    let path = directory.join("config.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["data_directory"] = "data".into();
    for section in ["network", "admin"] {
        config[section]["listen_address"] = "127.0.0.1:0".into();
    }
    config["network"].as_table_mut().unwrap().remove("advertised_address");
    fs::write(path, config.to_string()).unwrap();
    assert!(directory.join("data/signer/state").exists());
    Node::new(directory)
}

fn list_acked_rounds(node: &Node, version: Version) -> BTreeSet<(Term, Round)> {
    let get_round =
        |statement| if let Statement::RoundAck(ack) = statement { Some((ack.term, ack.round)) } else { None };
    list_statements(node, version).into_iter().filter_map(get_round).collect()
}

fn wait_for_two_epochs(nodes: &mut [Node]) {
    let height = nodes[GATEWAY_INDEX].read_finalized_height(Current) + 2 * EPOCH_LENGTH;
    wait_for_height(nodes, [GATEWAY_INDEX], height);
}

/// Starts a copy of the first seat with `copy_version`, pauses the original until the copy signs, and then resumes it.
/// Any quorum of either process has a seat with `majority_version`.
fn check_exclusion(original_version: Version, copy_version: Version, majority_version: Version) {
    let devnet = Devnet::start(Released, DEFAULT_SLOT_DURATION_MS, 0);
    let mut nodes = devnet.take_nodes();
    let mut copy = copy_node(&nodes[0]);
    let minority_version = if majority_version == Current { Released } else { Current };
    let seat_versions = [original_version, majority_version, majority_version, minority_version];
    // The standby stays stopped, so that the key keeps its seat.
    nodes.iter_mut().zip(seat_versions).for_each(|(node, version)| node.start_process(version));
    nodes[GATEWAY_INDEX].start_process(Current);
    wait_until("the original signs", || !list_acked_rounds(&nodes[0], original_version).is_empty());

    copy.start_process(copy_version);
    wait_for_two_epochs(&mut nodes);
    assert!(copy.is_running() && list_acked_rounds(&copy, copy_version).is_empty());
    nodes[0].send_signal(Signal::Stop);
    wait_until("the copy signs", || !list_acked_rounds(&copy, copy_version).is_empty());
    let statuses = copy.read_events(copy_version, "status");
    assert!(statuses.iter().any(|status| status["is_fenced"] == true), "the copy's old signer file caused no fence");
    nodes[0].send_signal(Signal::Continue);
    wait_for_two_epochs(&mut nodes);

    let (original_rounds, copy_rounds) =
        (list_acked_rounds(&nodes[0], original_version), list_acked_rounds(&copy, copy_version));
    assert_eq!(original_rounds.intersection(&copy_rounds).next(), None);
    let original_statements = list_statements(&nodes[0], original_version);
    for statement in list_statements(&copy, copy_version) {
        assert_eq!(original_statements.iter().find(|other| other.conflicts_in_version_2(&statement)), None);
    }
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn released_and_current_processes_with_one_key_never_both_sign() {
    for majority_version in [Released, Current] {
        std::thread::scope(|scope| {
            scope.spawn(|| check_exclusion(Released, Current, majority_version));
            scope.spawn(|| check_exclusion(Current, Released, majority_version));
        });
    }
}
