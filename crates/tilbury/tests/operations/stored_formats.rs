//! Every later version opens the files in `tests/fixtures`. Never regenerate them: add another directory.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use tilbury_devnet::PortLease;
use tilbury_node::{ChainWriter, read_genesis_file};
use tilbury_payer::{BatchName, EarlierJournal};
use tilbury_types::{Height, Term};
use walkdir::WalkDir;

use crate::network::{Network, select_ports};
use crate::node::{GATEWAY_CONFIG, Node, PORTS_PER_NODE, VALIDATOR_CONFIG};
use crate::workspace::{Workspace, wait_until};

pub(crate) const STORAGE_CONFIG: &str = "storage = { snapshot_interval_blocks = 32, segment_bytes = 32768 }";

pub(crate) fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name)
}

/// Copies the files for which `is_included` holds. The copies are private, as key files must be.
pub(crate) fn copy_files(source: &Path, destination: &Path, is_included: impl Fn(&str) -> bool) {
    for entry in WalkDir::new(source).into_iter().map(Result::unwrap).filter(|entry| entry.file_type().is_file()) {
        let name = entry.path().strip_prefix(source).unwrap();
        if is_included(name.to_str().unwrap()) {
            let path = destination.join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::copy(entry.path(), &path).unwrap();
            std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        }
    }
}

pub(crate) fn format_seed(node: &Node) -> String {
    format!("{{ network_key = '{}', address = '{}' }}", node.show_key("network.key"), node.get_peer_address())
}

/// Starts both nodes. The genesis document has no usable address, so the validator dials the gateway.
pub(crate) fn start_nodes<'a>(validator: &mut Node<'a>, gateway: &mut Node<'a>) {
    validator.set_config(&format!("network.seeds = [{}]", format_seed(gateway)));
    for node in [&mut *validator, gateway] {
        node.set_config(STORAGE_CONFIG);
        node.start_process();
    }
    gateway.wait_for_blocks(2);
}

/// Pays an invoice once with the further `options`, runs the terminal up to `sequence`, and returns the payer's result.
fn pay_invoice(workspace: &Workspace, gateway: &Node, merchant: &str, sequence: u64, options: &str) -> Value {
    let chain = format!("--genesis genesis.json --gateway {}", gateway.get_gateway_url());
    let terminal = format!("terminal {chain} --state till.db --address {merchant}");
    if workspace.get_path("till.db").exists() {
        workspace.run_command("upgrade --genesis genesis.json --state till.db");
    }
    workspace.run_command(&format!("{terminal} --until-current"));
    // A terminal releases only the sales that were opened while it ran.
    let output_name = format!("terminal-{sequence}.out");
    let mut terminal_process =
        workspace.spawn_command(&format!("{terminal} --until-sequence {sequence}"), &output_name);
    workspace.wait_for_consumer(&output_name);
    let price = "--asset USD --amount 12.50";
    let invoice = format!("invoice --genesis genesis.json --state till.db {price} --reference INV-{sequence} --wait");
    let mut checkout = workspace.spawn_command(&invoice, "checkout.out");
    wait_until("the invoice is open", || !workspace.read_output("checkout.out").is_empty());
    let reference = workspace.read_output("checkout.out")[0]["payment_reference"].take();
    let payment = format!("{price} --reference {}", reference.as_str().unwrap());
    let transfer = format!("transfer {chain} --key payer.key --to {merchant} {payment} {options}");
    let result = workspace.run_command(&transfer).remove(0);
    for process in [&mut terminal_process, &mut checkout] {
        wait_until("the sale has its outcome", || process.poll_success().is_some());
        assert_eq!(process.poll_success(), Some(true));
    }
    result
}

/// Reads every block, header, term and snapshot of a stopped node, and returns their summary.
pub(crate) fn read_whole_chain(workspace: &Workspace, node: &Node) -> Value {
    let genesis = read_genesis_file(&workspace.get_path("genesis.json")).unwrap();
    let (ChainWriter { stores, .. }, _) = ChainWriter::open(&node.get_path("data"), &genesis, 1 << 20).unwrap();
    let retained_range = stores.blocks.get_retained_range().unwrap();
    let mut parent = stores.history.read_header(Height(0)).unwrap().unwrap();
    let mut batch_count = 0;
    for height in (1..=retained_range.end().0).map(Height) {
        let stored = stores.blocks.read_stored_block(height).unwrap().unwrap();
        assert_eq!(stored.block.header.parent_hash, parent.compute_hash());
        assert!(stores.blocks.read_proof(height).unwrap().is_some());
        parent = stores.history.read_header(height).unwrap().unwrap();
        assert_eq!(stored.block.header, parent);
        batch_count += stored.batches.len();
    }
    let count_signatures = |term| stores.terms.read_record(Term(term)).unwrap().unwrap().signatures.len();
    let signature_counts: Vec<_> =
        (0..=genesis.parameters.get_open_term(parent.height).0).map(count_signatures).collect();
    let snapshot_heights = stores.snapshots.list_heights().unwrap();
    for height in &snapshot_heights {
        let header = stores.history.read_header(*height).unwrap().unwrap();
        tilbury_node::load_snapshot_file(&genesis, stores.snapshots.open_reader(*height).unwrap().unwrap(), &header)
            .unwrap();
    }
    json!({
        "finalized": parent.compute_id(), "batch_count": batch_count,
        "signature_counts": signature_counts, "snapshot_heights": snapshot_heights,
    })
}

#[test]
fn opens_and_continues_the_files_of_format_1() {
    assert_opens_and_continues("format-1");
}

#[test]
fn opens_and_continues_the_files_of_version_0_2() {
    assert_opens_and_continues("version-0.2.0");
}

#[test]
fn opens_and_continues_the_files_of_version_0_3() {
    assert_opens_and_continues("version-0.3.0");
}

#[test]
fn opens_and_continues_the_files_of_version_0_4() {
    assert_opens_and_continues("version-0.4.0");
}

#[test]
fn opens_and_continues_the_files_of_version_0_5() {
    assert_opens_and_continues("version-0.5.0");
}

#[test]
fn snapshot_of_version_0_3_can_be_served_without_a_new_final_block() {
    let workspace = Workspace::create();
    copy_files(&get_fixture_directory("version-0.3.0"), &workspace.get_path(""), |_| true);
    let lease = PortLease::acquire(PORTS_PER_NODE).unwrap();
    let mut gateway = Node::create(&workspace, "gateway", GATEWAY_CONFIG, select_ports(&lease, 0));
    gateway.start_process();
    crate::workspace::wait_until("the gateway has a ledger", || {
        !gateway.find_log_entries("loaded the ledger").is_empty()
    });
    gateway.stop_process();
    let store = tilbury_storage::SnapshotStore::open(&gateway.get_path("data/snapshots")).unwrap();
    assert!(store.list_heights().unwrap().into_iter().any(|height| store.read_served_size(height).unwrap().is_some()));
}

fn assert_opens_and_continues(fixture_name: &str) {
    let workspace = Workspace::create();
    copy_files(&get_fixture_directory(fixture_name), &workspace.get_path(""), |_| true);
    let expected: Value = serde_json::from_slice(&workspace.read_file("expected.json")).unwrap();
    workspace.run_command("genesis verify --genesis genesis.json --allocations allocations.bin");
    // Without this file, a node cannot replace a snapshot that it fails to read.
    std::fs::remove_file(workspace.get_path("allocations.bin")).unwrap();
    let lease = PortLease::acquire(2 * PORTS_PER_NODE).unwrap();
    let mut validator = Node::create(&workspace, "validator-0", VALIDATOR_CONFIG, select_ports(&lease, 0));
    let mut gateway = Node::create(&workspace, "gateway", GATEWAY_CONFIG, select_ports(&lease, 1));
    validator.set_config(&format!("network.listed_peers = ['{}']", gateway.show_key("network.key")));
    for node in [&validator, &gateway] {
        assert_eq!(read_whole_chain(&workspace, node), expected[&node.name]);
    }
    // The signer directory is a copy, and no other seat exists.
    let block = &expected[&validator.name]["finalized"];
    validator.run_command(&format!("node --trust-block {}:{}", block["height"], block["hash"].as_str().unwrap()));
    start_nodes(&mut validator, &mut gateway);
    assert_eq!(validator.find_log_entries("fenced").len(), 0);

    let (merchant, id) = (expected["merchant"].as_str().unwrap(), expected["id"].as_str().unwrap());
    let url = gateway.get_gateway_url();
    workspace.run_command(&format!("light fetch-proof --state light.state --gateway {url} --output old.proof {id}"));
    // The fixture lacks the authority's key, so its chain stays below version 6. `released_clients` has the changeovers.
    let options = format!("--genesis genesis.json --gateway {url} --key payer.key");
    let command = format!("account change-over {options} --confirm-stopped --accept-key-price --accept-history-gap");
    assert_eq!(workspace.run_until_error(&command).1["code"], "unsupported_version");
    assert!(!workspace.get_path("payer.key.changeover").exists());
    let command =
        format!("account add-key {merchant} --limit USD:1:1 --until 2100-01-01T00:00Z --fee-asset USD {options}");
    assert!(workspace.run_failing_command(&command).contains("limited keys need protocol version 6"));
    let journal = EarlierJournal::open(&workspace.get_path("payer.key.journal")).unwrap();
    assert!(journal.contains_batch(&BatchName::Explicit("order-1".into())).unwrap());
    let second = pay_invoice(&workspace, &gateway, merchant, 2, "");
    let records = workspace.run_command("payments --genesis genesis.json --state till.db");
    let outcomes: Vec<_> = records.iter().map(|record| json!([record["event"], record["id"]])).collect();
    assert_eq!(outcomes, [json!(["released", id]), json!(["released", second["id"]])]);
}

#[test]
fn refused_start_does_not_convert_the_signer_file() {
    let workspace = Workspace::create();
    copy_files(&get_fixture_directory("format-1"), &workspace.get_path(""), |_| true);
    let lease = PortLease::acquire(PORTS_PER_NODE).unwrap();
    let mut node = Node::create(&workspace, "validator-0", VALIDATOR_CONFIG, select_ports(&lease, 0));
    let content = workspace.read_file("validator-0/data/signer/state");
    node.set_config(&format!("sync.trusted_block = {{ height = 5, hash = '{}' }}", "0".repeat(64)));
    node.start_process();
    let message = node.wait_for_failure();
    assert!(message.contains("height 5"), "{message}");
    assert_eq!(workspace.read_file("validator-0/data/signer/state"), content);
}

#[test]
#[ignore = "writes the fixture, which is done once per release"]
fn write_fixture() {
    let directory = get_fixture_directory(concat!("version-", env!("CARGO_PKG_VERSION")));
    assert!(!directory.exists(), "{} exists", directory.display());
    let workspace = Workspace::create();
    // The trusted states stay usable for a century.
    let periods = "parameters = { trusting_period_ms = 3_000_000_000_000, unbonding_period_ms = 3_000_000_000_001 }";
    let mut network = Network::prepare_ceremony(&workspace, 1, periods);
    let registration = network.register_validator(&network.validators[0], "127.0.0.1:1");
    workspace.run_command(&format!("genesis assemble --ceremony ceremony.toml --output-directory . {registration}"));
    let (validator, gateway) = (&mut network.validators[0], &mut network.gateway);
    validator.run_command("node --init");
    start_nodes(validator, gateway);
    let payment = pay_invoice(&workspace, gateway, &network.merchant, 1, "--batch order-1");
    workspace.run_command("light init --state light.state --genesis genesis.json");
    gateway.wait_for_blocks(70);
    let mut expected = json!({ "merchant": network.merchant, "id": payment["id"] });
    for node in [gateway, validator] {
        node.stop_process();
        expected[&node.name] = read_whole_chain(&workspace, node);
    }
    workspace.write_file("expected.json", serde_json::to_vec_pretty(&expected).unwrap());
    let prefixes = ["gateway/data", "gateway/network", "validator-0/data", "validator-0/network", "validator-0/vote"];
    let prefixes = [&prefixes[..], &["genesis", "allocations", "expected", "payer", "till", "light"]].concat();
    copy_files(&workspace.get_path(""), &directory, |name| {
        prefixes.iter().any(|prefix| name.starts_with(prefix)) && !name.ends_with("lock")
    });
}
