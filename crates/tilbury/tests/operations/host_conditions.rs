//! Accidents of a host's administration, none of which may stop a node.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;

use sysinfo::Signal;
use tilbury_node::{TEST_CONDITIONS_PATH, TraceEvent};

use crate::network::Network;
use crate::node::{RUNTIME, send_request};
use crate::workspace::{Workspace, wait_until};

/// Returns the ends of a stream whose buffer is full, so that a write to the first blocks.
fn create_full_stream() -> (UnixStream, UnixStream) {
    let (mut writer, reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (writer, reader)
}

#[test]
fn node_votes_and_stops_while_its_standard_error_is_full_or_closed() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    for is_closed in [false, true] {
        let (writer, reader) = create_full_stream();
        let _reader = (!is_closed).then_some(reader);
        node.start_with_standard_error(OwnedFd::from(writer).into());
        node.wait_for_blocks(2);
        node.wait_for_vote();
        node.stop_process();
    }
}

#[test]
fn failed_node_exits_with_code_1_while_its_standard_error_is_full_or_closed() {
    let workspace = Workspace::create();
    let node = &mut Network::prepare_ceremony(&workspace, 1, "").gateway;
    for is_closed in [false, true] {
        let (writer, reader) = create_full_stream();
        let _reader = (!is_closed).then_some(reader);
        // The genesis file does not exist.
        node.start_with_standard_error(OwnedFd::from(writer).into());
        assert_eq!(node.wait_for_exit(), Some(1));
    }
}

pub(crate) fn create_pipe(path: &Path) {
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
}

#[test]
fn gateway_stops_while_it_opens_its_receipt_store() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    let (path, node) = (network.gateway.get_path("data/receipts/chain-id"), &mut network.gateway);
    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
    create_pipe(&path);
    node.start_process();
    // This returns once the node reads the pipe. That read outlasts the test, as the rebuild of a large index would.
    let opener = std::thread::spawn(|| std::fs::File::options().write(true).open(path));
    wait_until("the node reads the pipe", || opener.is_finished());
    node.stop_process();
}

#[test]
fn gateway_whose_fsync_hangs_is_not_ready_once_the_chain_has_left_it_behind() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "is_test_network = true");
    network.assemble_genesis();
    network.gateway.set_config("testing.trace_file = 'trace.jsonl'");
    network.start_nodes();
    let (node, client) = (&network.gateway, reqwest::Client::builder().no_proxy().build().unwrap());
    let request = client.put(format!("http://{}{TEST_CONDITIONS_PATH}", node.get_admin_address()));
    let request = request.header("content-type", "application/json").body(r#"{"fsync_delay_ms":1000000}"#);
    RUNTIME.block_on(async { request.send().await.unwrap().error_for_status().unwrap() });
    wait_until("consensus is 16 blocks ahead of the disk", || {
        let height = node.fetch_status().finalized.height.0 + 16;
        node.read_trace()
            .any(|it| matches!(it, TraceEvent::Status { finalized_height, .. } if finalized_height.0 >= height))
    });
    assert_eq!(send_request(&format!("{}/ready", node.get_gateway_url()), None).unwrap().0, 503);
}

#[test]
fn node_survives_the_signals_of_log_rotation() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    for signal in [Signal::Hangup, Signal::User1, Signal::User2] {
        node.send_signal(signal);
    }
    node.wait_for_blocks(2);
    node.stop_process();
}

#[test]
fn leaked_connections_leave_descriptors_for_storage_and_for_other_clients() {
    rlimit::increase_nofile_limit(4096).unwrap();
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    let node = &mut network.validators[0];
    node.stop_process();
    node.start_after_script("ulimit -n 256");
    node.wait_for_vote();
    let addresses = [node.get_admin_address(), node.get_peer_address()];
    let _leaked: Vec<_> = (0..800).map(|index| TcpStream::connect(&addresses[index % 2]).unwrap()).collect();
    node.wait_for_blocks(8);
    node.wait_for_vote();
    node.stop_process();
}
