//! The procedures of `docs/operate/archive.md`.

use serde_json::json;
use tilbury_api::ExportedBlock;
use tilbury_archive::{Archive, ArchiveLocation, Series, Span};
use tilbury_types::Height;

use crate::network::Network;
use crate::node::send_request;
use crate::seaweedfs_server::SeaweedServer;
use crate::workspace::{Workspace, wait_until};

/// Pays, waits until the gateway has pruned that payment, and checks each command that needs it. `store` is the gateway's
/// `archive_store`, and `options` name it for `replay`. Returns a `replay` command that needs no gateway.
fn audit_pruned_payment(workspace: &Workspace, store: &str, options: &str) -> String {
    let mut network = Network::assemble_traced(workspace, "parameters.slot_duration_ms = 100", "");
    // Both retention periods are shorter than a segment.
    network.gateway.set_config(&format!(
        "storage = {{ snapshot_interval_blocks = 8, segment_bytes = 8192, block_retention_s = 1 }}\n\
         gateway = {{ receipt_retention_s = 1, archive_store = {store} }}"
    ));
    network.start_nodes();
    let (chain, merchant, url) =
        (network.format_chain_arguments(), &network.merchant, network.gateway.get_gateway_url());
    let command = format!("transfer {chain} --key payer.key --to {merchant} --asset USD --amount 7 --invoice =1+1");
    let payment = workspace.run_command(&command).remove(0);
    let (id, height) = (payment["id"].as_str().unwrap(), payment["height"].as_u64().unwrap());
    wait_until("the gateway has pruned the payment and its block", || {
        let page = send_request(&format!("{url}/v1/receipts?from_height=1"), None).unwrap().1;
        tilbury_types::decode::<Vec<ExportedBlock>>(&page).unwrap().first().is_some_and(|block| block.height.0 > height)
            && send_request(&format!("{url}/v1/blocks/{height}/contents"), None).unwrap().0 == 410
    });
    network.pay_merchant("2");
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command(&format!("light fetch-proof --state light.state --gateway {url} --output old.proof {id}"));
    let summary = workspace.run_command(&format!("statement {chain} {merchant} --output statement.csv")).remove(0);
    assert_eq!(
        json!([summary["assets"][0]["status"], summary["assets"][0]["incoming"]]),
        json!(["reconciled", "9.00"])
    );

    let replay = format!("replay {chain} {options}");
    let summary = workspace.run_command(&format!("{replay} --allocations allocations.bin --output all.csv")).remove(0);
    assert_eq!(json!([summary["transaction_count"], summary["is_executed"]]), json!([1, true]));
    let read_text = |name| String::from_utf8(workspace.read_file(name)).unwrap();
    let text = read_text("all.csv");
    let row = text.lines().find(|row| row.contains(id)).unwrap();
    assert!(row.contains(&format!(",{merchant},0,1,USD,7.00,7.00,USD,")) && row.ends_with(",invoice,'=1+1"), "{row}");
    assert_eq!(row.split(',').count(), text.lines().next().unwrap().split(',').count());
    let time = row.split(',').next().unwrap();
    for (option, is_included) in [("--since", true), ("--until", false)] {
        workspace.run_command(&format!("{replay} {option} {time} --output part.csv"));
        assert_eq!(read_text("part.csv").contains(id), is_included);
    }
    let error = workspace.run_failing_command(&format!("{replay} --until 2100-01-01"));
    assert!(error.contains("--until must not be later"), "{error}");

    let (height, hash) = (&summary["trusted_block"]["height"], summary["trusted_block"]["hash"].as_str().unwrap());
    drop(network);
    let offline = format!("replay --genesis genesis.json {options} --output offline.csv --trust-block {height}");
    let error = workspace.run_failing_command(&format!("{offline}:{id}"));
    assert!(error.contains("does not have the trusted hash"), "{error}");
    workspace.run_command(&format!("{offline}:{hash}"));
    assert_eq!(read_text("offline.csv"), text);
    format!("{offline}:{hash}")
}

#[test]
fn directory_archive_serves_an_audit_and_its_damage_is_found() {
    let workspace = Workspace::create();
    std::fs::create_dir(workspace.get_path("records")).unwrap();
    let replay = audit_pruned_payment(&workspace, "{ url = '../records' }", "--archive records");
    let (expected, mut changed_count) = (workspace.read_file("offline.csv"), 0);
    for entry in walkdir::WalkDir::new(workspace.get_path("records")) {
        let path = entry.unwrap().into_path();
        let original = std::fs::read(&path).unwrap_or_default();
        let Some(offset) = original.windows(5).position(|bytes| bytes.ends_with(b"=1+1")) else { continue };
        let mut changed = original.clone();
        changed[offset + 4] = b'2';
        std::fs::write(&path, changed).unwrap();
        let error = workspace.run_failing_command(&replay);
        assert!(error.contains("match the trusted header"), "{error}");
        assert_eq!(workspace.read_file("offline.csv"), expected);
        std::fs::write(&path, original).unwrap();
        changed_count += 1;
    }
    // The reference is in the signed transaction and in its receipt.
    assert_eq!(changed_count, 2);
}

/// Stores the first segment of `workspace`'s archive as single blocks too, apart from the one at `missing_height`.
async fn split_first_segment(workspace: &Workspace, missing_height: Option<Height>) {
    let chain_id = tilbury_node::read_genesis_file(&workspace.get_path("genesis.json")).unwrap().compute_chain_id();
    let url = workspace.get_path("records").to_str().unwrap().into();
    let location = ArchiveLocation { url, endpoint: None, region: None, credentials_file: None };
    let archive = Archive::open(&location, &chain_id).unwrap();
    let segment = Span::from_height(Height(1));
    let manifest = archive.read_manifest(Series::Blocks, segment).await.unwrap();
    for header in archive.read_headers(segment).await.unwrap() {
        if Some(header.height) != missing_height {
            let (block, batches) = archive.read_block(&chain_id, &manifest, &header).await.unwrap();
            let batches = batches.iter().map(|batch| batch.as_bytes().to_vec()).collect();
            archive.upload_single_block(&block, batches).await.unwrap();
        }
    }
}

#[test]
fn audit_reads_the_single_blocks_of_an_incomplete_segment() {
    let workspace = Workspace::create();
    std::fs::create_dir(workspace.get_path("records")).unwrap();
    let replay = audit_pruned_payment(&workspace, "{ url = '../records' }", "--archive records");
    let expected_rows = workspace.read_file("offline.csv");
    let paths =
        walkdir::WalkDir::new(workspace.get_path("records")).into_iter().map(|entry| entry.unwrap().into_path());
    let marker_path = paths.into_iter().find(|path| path.ends_with("blocks/catalog/0000/0/0/0/0.complete")).unwrap();
    let marker = std::fs::read(&marker_path).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();

    runtime.block_on(split_first_segment(&workspace, Some(Height(7))));
    std::fs::remove_file(&marker_path).unwrap();
    let error = workspace.run_failing_command(&replay);
    assert!(error.contains("the archive lacks the blocks of heights 1 to 64"), "{error}");

    std::fs::write(&marker_path, marker).unwrap();
    runtime.block_on(split_first_segment(&workspace, None));
    std::fs::remove_file(&marker_path).unwrap();
    std::fs::remove_file(workspace.get_path("offline.csv")).unwrap();
    workspace.run_command(&replay);
    assert_eq!(workspace.read_file("offline.csv"), expected_rows);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_archive_serves_an_audit() {
    let workspace = Workspace::create();
    let server = SeaweedServer::start(&workspace);
    let endpoint = &server.endpoint;
    let store = format!("{{ url = 's3://records/a', endpoint = '{endpoint}', credentials_file = '../s3.secret' }}");
    let options = format!("--archive s3://records/a --endpoint {endpoint} --credentials-file s3.secret");
    let replay = audit_pruned_payment(&workspace, &store, &options);
    workspace.write_secret_file("s3.secret", "tester:wrong-secret");
    let error = workspace.run_failing_command(&replay);
    assert!(error.contains("403") && !error.contains("wrong-secret"), "{error}");
}
