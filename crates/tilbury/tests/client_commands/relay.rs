//! Relayers and the bridge contract, against a cluster and a local EVM node.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use alloy::primitives::{Address, U256};
use alloy::providers::{Provider, ProviderBuilder};
use alloy::signers::local::PrivateKeySigner;
use serde_json::{Value, json};

use crate::cluster::Cluster;
use crate::evm_node::{TestToken, start_evm_node};
use crate::metrics::MetricsListener;
use crate::workspace::wait_until;

const ROUND_COUNT: u8 = 6;
const ROW_COUNT: u8 = 40;

#[test]
#[ignore = "needs anvil"]
fn evm_balances_equal_the_payments_across_kills_a_second_relayer_a_stuck_transaction_and_a_reorganization() {
    let (cluster, node, runtime) = (Cluster::start(16), start_evm_node(), tokio::runtime::Runtime::new().unwrap());
    let workspace = &cluster.workspace;
    for (index, key) in node.keys.iter().enumerate() {
        workspace.write_file(&format!("evm-{index}.key"), format!("{key}\n"));
        std::fs::set_permissions(workspace.get_path(&format!("evm-{index}.key")), PermissionsExt::from_mode(0o600))
            .unwrap();
    }
    let signer: PrivateKeySigner = node.keys[3].parse().unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let provider = ProviderBuilder::new().wallet(signer).connect_reqwest(client, node.url.parse().unwrap()).erased();
    let call_node = |method: &'static str, parameters: Value| -> Value {
        runtime.block_on(provider.raw_request(method.into(), parameters)).unwrap()
    };
    let format_partner = |key_index: u8| format!("--rpc-url {} --key evm-{key_index}.key", node.url);
    let (gateways, bridge_address) = (cluster.format_gateway_arguments(), cluster.get_address(0));

    workspace.run_command("light init --genesis genesis.json --state light.state");
    let arguments = format!("{} --state light.state --address {bridge_address} --first-sequence 1", format_partner(0));
    let deployment = workspace.run_command(&format!("relay deploy {arguments}")).remove(0);
    let contract: Address = deployment["contract"].as_str().unwrap().parse().unwrap();
    let token = runtime.block_on(async {
        let token = TestToken::deploy(provider.clone(), 6).await.unwrap();
        token.mintTokens(contract, U256::from(u64::MAX)).send().await.unwrap().get_receipt().await.unwrap();
        token
    });
    let format_target = |key_index| format!("{} --contract {contract}", format_partner(key_index));
    let asset = format!("--genesis genesis.json --asset USD --token {} --limit 100000", token.address());
    workspace.run_command(&format!("relay set-asset {} {asset}", format_target(0)));

    let start_relayer = |key_index| {
        let timing = "--poll-interval-ms 100 --replacement-timeout-ms 1000";
        workspace.spawn_command(&format!("relay run {} {gateways} {timing}", format_target(key_index)), "relay.jsonl")
    };
    let fetch_status = || workspace.run_command(&format!("relay status {}", format_target(0))).remove(0);
    let wait_for_rounds = |round_count: u8| {
        let next_sequence = u64::from(round_count) * u64::from(ROW_COUNT) + 1;
        wait_until("the contract has paid", || fetch_status()["next_sequence"] == next_sequence);
    };
    let get_amount = |round: u8, row: u8| 10 * u64::from(round) + u64::from(row);
    let pay_round = |round: u8| {
        let format_row =
            |row| format!("{bridge_address},{},USD,{}\n", get_amount(round, row), Address::repeat_byte(row));
        let rows: String = (1..=ROW_COUNT).map(format_row).collect();
        workspace.write_file(&format!("round-{round}.csv"), format!("recipient,amount,asset,partner_address\n{rows}"));
        let chain = cluster.format_chain_arguments();
        workspace
            .run_command(&format!("transfer {chain} --key payer.key --file round-{round}.csv --batch round-{round}"));
    };
    let get_pending_fee = || {
        let pending = call_node("txpool_content", json!([]))["pending"].take();
        let transaction = pending.as_object()?.values().next()?.as_object()?.values().next()?;
        transaction["maxFeePerGas"].as_str()?.parse::<U256>().ok()
    };

    let mut relayers = vec![start_relayer(1)];
    pay_round(0);
    wait_for_rounds(1);
    let snapshot = call_node("evm_snapshot", json!([]));
    pay_round(1);
    wait_for_rounds(2);
    assert_eq!(call_node("evm_revert", json!([snapshot])), true);
    wait_for_rounds(2);

    // The successor of a relayer that is killed with a stuck transaction outbids that transaction.
    call_node("evm_setAutomine", json!([false]));
    pay_round(2);
    wait_until("a transaction is pending", || get_pending_fee().is_some());
    relayers.clear();
    let stuck_fee = get_pending_fee();
    relayers.push(start_relayer(1));
    wait_until("the transaction is replaced", || get_pending_fee() > stuck_fee);
    relayers.push(start_relayer(2));
    call_node("evm_setIntervalMining", json!([1]));
    for round in 3..ROUND_COUNT {
        let key_index = 1 + (round + 1) % 2;
        let index = usize::from(key_index - 1);
        pay_round(round);
        drop(relayers.remove(index));
        relayers.insert(index, start_relayer(key_index));
        wait_for_rounds(round + 1);
    }

    for row in 1..=ROW_COUNT {
        let expected: u64 = (0..ROUND_COUNT).map(|round| get_amount(round, row) * 1_000_000).sum();
        let balance = runtime.block_on(async { token.balanceOf(Address::repeat_byte(row)).call().await });
        assert_eq!(balance.unwrap(), U256::from(expected), "recipient {row}");
    }
    let status = fetch_status();
    assert!(status["status"] == "usable" && status["finalized_height"].as_u64() > Some(20), "{status}");

    let administrator = node.keys[0].parse::<PrivateKeySigner>().unwrap().address();
    let data = alloy::hex::encode_prefixed(&alloy::primitives::keccak256("freezeClient()")[..4]);
    let freeze_contract =
        || call_node("eth_sendTransactionSync", json!([{"from": administrator, "to": contract, "data": data}]));
    freeze_contract();
    let move_command = format!(
        "relay deploy {} --previous-contract {contract} --no-fork",
        arguments.split(" --first").next().unwrap()
    );
    assert!(
        workspace.run_failing_command(&format!("{move_command} --lane 1")).contains("another chain, account or lane")
    );
    let trust_command = format!("relay trust {} --state light.state", format_target(0));
    assert!(workspace.run_failing_command(&trust_command).contains("pass --fork-height"));
    let (fork_command, trust_command) = (format!("{trust_command} {gateways}"), format!("{trust_command} --no-fork"));
    assert!(workspace.run_failing_command(&trust_command).contains("--state has height 0, below"));
    drop(relayers);
    assert_eq!(workspace.run_command(&format!("{trust_command} --allow-lower-height"))[0]["status"], "usable");
    assert!(workspace.run_failing_command(&move_command).contains("is not frozen"));

    let next_sequence = u64::from(ROUND_COUNT) * u64::from(ROW_COUNT) + 1;
    let deploy_command = format!("relay deploy {}", arguments.strip_suffix(" 1").unwrap());
    assert!(workspace.run_failing_command(&format!("{deploy_command} {next_sequence}")).contains("needs a --gateway"));
    // Another gateway than the payer's could be a block behind.
    let gateway = gateways.split(',').next().unwrap();
    let next_command = format!("{deploy_command} {} {gateway}", next_sequence + 1);
    assert!(workspace.run_failing_command(&next_command).contains("would skip future ones"));
    let payment = format!("--key payer.key --to {bridge_address} --asset USD --amount 1");
    workspace.run_command(&format!("transfer --genesis genesis.json {gateway} {payment}"));
    assert!(workspace.run_failing_command(&next_command).contains("would skip future ones"));
    workspace.run_command(&format!("light sync --state light.state {gateway}"));
    assert_eq!(workspace.run_command(&next_command)[0]["next_sequence"], next_sequence + 1);

    // That payment names no recipient.
    let listener = MetricsListener::reserve();
    let relayer = workspace.spawn_command(
        &format!("relay run {} {gateways} {}", format_target(1), listener.format_option()),
        "relay.jsonl",
    );
    wait_until("the payment is parked", || fetch_status()["parked"] != json!([]));
    let parked = &fetch_status()["parked"][0];
    assert_eq!((&parked["sequence"], &parked["cause"]), (&json!(next_sequence), &json!("BadAddress")));
    listener.wait_for_present("relayer");

    // Only that payment is above this height.
    drop(relayer);
    freeze_contract();
    let recovery =
        workspace.run_command(&format!("{fork_command} --fork-height {}", status["finalized_height"])).remove(0);
    assert_eq!((&recovery["status"], &recovery["next_sequence"]), (&json!("usable"), &json!(next_sequence)));
    freeze_contract();
    assert_eq!(workspace.run_command(&move_command)[0]["next_sequence"], next_sequence);
    assert!(workspace.run_failing_command(&trust_command).contains("the contract is retired"));
    assert!(workspace.run_failing_command(&move_command).contains("is already retired"));
}

#[test]
fn error_does_not_show_the_access_key_of_the_rpc_url() {
    let workspace = crate::workspace::Workspace::create();
    workspace.write_file("evm.key", "11".repeat(32));
    let arguments =
        format!("relay status --rpc-url http://127.0.0.1:0/v2/secret --key evm.key --contract {}", Address::ZERO);
    std::fs::set_permissions(workspace.get_path("evm.key"), PermissionsExt::from_mode(0o644)).unwrap();
    assert!(workspace.run_failing_command(&arguments).contains("chmod 600"));
    std::fs::set_permissions(workspace.get_path("evm.key"), PermissionsExt::from_mode(0o600)).unwrap();
    let error = workspace.run_failing_command(&arguments);
    assert!(error.starts_with("partner node: ") && !error.contains("secret"), "{error}");
}

#[test]
fn rpc_url_from_a_file_is_requested_and_its_redirect_is_not_followed() {
    let workspace = crate::workspace::Workspace::create();
    let [node, other_origin] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [node_address, other_address] = [&node, &other_origin].map(|listener| listener.local_addr().unwrap());
    for (name, content) in [("evm.key", "11".repeat(32)), ("rpc.url", format!("http://{node_address}/v2/secret\n"))] {
        workspace.write_file(name, content);
        std::fs::set_permissions(workspace.get_path(name), PermissionsExt::from_mode(0o600)).unwrap();
    }
    let server = std::thread::spawn(move || {
        let (mut connection, mut request_line) = (BufReader::new(node.accept().unwrap().0), String::new());
        connection.read_line(&mut request_line).unwrap();
        let response = format!("HTTP/1.1 307 \r\nlocation: http://{other_address}\r\ncontent-length: 0\r\n\r\n");
        connection.get_mut().write_all(response.as_bytes()).unwrap();
        (request_line, connection)
    });
    let error = workspace
        .run_failing_command(&format!("relay status --rpc-url @rpc.url --key evm.key --contract {}", Address::ZERO));
    assert!(error.contains("HTTP error 307"), "{error}");
    assert!(server.join().unwrap().0.starts_with("POST /v2/secret "));
    other_origin.set_nonblocking(true).unwrap();
    assert!(other_origin.accept().is_err());
}

/// A FIFO as `--key` blocks the started command, without a timeout, until the payment is final.
#[test]
fn payment_during_the_deployment_does_not_confirm_a_high_first_sequence() {
    let cluster = Cluster::start(16);
    let (workspace, gateways) = (&cluster.workspace, cluster.format_gateway_arguments());
    let (gateway, address) = (gateways.split(',').next().unwrap(), cluster.get_address(0));
    workspace.write_file("evm.key", "11".repeat(32));
    std::fs::set_permissions(workspace.get_path("evm.key"), PermissionsExt::from_mode(0o600)).unwrap();
    workspace.run_command("light init --genesis genesis.json --state light.state");
    let arguments = "--rpc-url http://127.0.0.1:0 --state light.state";
    let command = format!("relay deploy {arguments} {gateway} --address {address} --first-sequence 2 --key");
    let is_refused = |key_path: &str| {
        let error = workspace.run_failing_command(&format!("{command} {key_path}"));
        // Only a command that has accepted --first-sequence calls the partner node.
        assert!(error.contains("would skip") || error.starts_with("partner node: "), "{error}");
        error.contains("would skip")
    };
    assert!(is_refused("evm.key"));

    let fifo_path = workspace.get_path("evm.fifo");
    assert!(Command::new("mkfifo").arg("-m600").arg(&fifo_path).status().unwrap().success());
    let is_refused_after_payment = std::thread::scope(|scope| {
        let deployment = scope.spawn(|| is_refused("evm.fifo"));
        let mut fifo = File::options().write(true).open(&fifo_path).unwrap();
        let payment = format!("--key payer.key --to {address} --asset USD --amount 1 --finality commit");
        workspace.run_command(&format!("transfer --genesis genesis.json {gateway} {payment}"));
        fifo.write_all(&workspace.read_file("evm.key")).unwrap();
        drop(fifo);
        deployment.join().unwrap()
    });
    assert!(is_refused_after_payment);
    wait_until("a state after the payment confirms the number", || {
        assert!(is_refused("evm.key"));
        workspace.run_command(&format!("light sync --state light.state {gateway}"));
        !is_refused("evm.key")
    });
}
