//! Validators that admit only candidates and listed gateways.

use tilbury_node::{NodeConfig, PeerPolicy};

use crate::network::{Network, select_ports};
use crate::node::{GATEWAY_CONFIG, LISTED_KEY_DIRECTORY, Node, VALIDATOR_CONFIG};
use crate::workspace::{Workspace, wait_until};

impl<'a> Network<'a> {
    /// Makes the network's gateway the only listed peer of the validators.
    pub(crate) fn list_only_gateway(&self) {
        assert_eq!(toml::from_str::<NodeConfig>(VALIDATOR_CONFIG).unwrap().network.peers, PeerPolicy::Listed);
        std::fs::remove_dir_all(self.workspace.get_path(LISTED_KEY_DIRECTORY)).unwrap();
        let config = format!("network.listed_peers = ['{}']", self.gateway.show_key("network.key"));
        self.validators.iter().chain([&self.spare]).for_each(|node| node.set_config(&config));
    }

    /// Starts a second gateway, and returns it with its network key.
    pub(crate) fn start_unlisted_gateway(&self, seeds: &[&Node]) -> (Node<'a>, String) {
        let mut node = Node::create(self.workspace, "unlisted", GATEWAY_CONFIG, select_ports(&self.port_lease, 7));
        let network_key = node.generate_key("network", "network.key");
        let format_seed = |seed: &&Node| {
            format!(
                "{{ network_key = '{}', address = '{}' }},",
                seed.fetch_status().network_key,
                seed.get_peer_address()
            )
        };
        node.set_config(&format!("network.seeds = [{}]", String::from_iter(seeds.iter().map(format_seed))));
        node.start_process();
        (node, network_key)
    }

    pub(crate) fn run_authority_command(&self, action: &str) {
        self.workspace
            .run_command(&format!("authority {action} {} --key authority.key", self.format_chain_arguments()));
    }
}

pub(crate) fn start_closed_network(workspace: &Workspace, validator_count: usize) -> Network<'_> {
    let mut network = Network::prepare_ceremony(workspace, validator_count, "");
    network.assemble_genesis();
    network.list_only_gateway();
    network.start_nodes();
    network
}

pub(crate) fn wait_for_refusal(node: &Node, message: &str, network_key: &str) {
    let expected = format!("the mesh is closed: network key {network_key}");
    wait_until(&format!("{} has logged `{message}`", node.name), || {
        node.find_log_entries(message).iter().any(|entry| entry["cause"].as_str().unwrap().contains(&expected))
    });
}

#[test]
fn gateway_is_a_peer_only_while_the_authority_lists_it() {
    let workspace = Workspace::create();
    let network = start_closed_network(&workspace, 2);
    let ((gateway, key), validator) = (network.start_unlisted_gateway(&[]), &network.validators[0]);
    wait_for_refusal(&gateway, "cannot connect to peer", &key);
    wait_for_refusal(validator, "inbound peer connection refused", &key);
    assert_eq!(gateway.fetch_status().peer_count, 0);

    network.run_authority_command(&format!("list-gateway --network-key {key}"));
    gateway.wait_for_blocks(2);
    validator.wait_for_status("has three peers", |status| status.peer_count == 3);

    network.run_authority_command(&format!("unlist-gateway --network-key {key}"));
    wait_for_refusal(validator, "peer disconnected", &key);
    assert_eq!(validator.wait_for_blocks(8).peer_count, 2);
}

#[test]
fn gateway_that_only_its_own_validator_lists_serves_after_a_restart_and_names_the_lost_seat() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 4, "");
    network.assemble_genesis();
    network.validators[1..].iter().for_each(|node| node.set_config("network.listed_peers = []"));
    network.start_nodes();
    network.gateway.kill_process();
    network.validators[0].stop_process();
    network.gateway.start_process();
    let wait_for_readiness = |gateway: &Node, expected: &str| {
        wait_until(expected, || gateway.fetch_admin_page("/ready").is_some_and(|(_, body)| body.trim() == expected));
    };
    wait_for_readiness(&network.gateway, "not caught up; no seat is reachable, or none lists this gateway");
    network.validators[0].start_process();
    wait_for_readiness(&network.gateway, "ready");
    println!("{}", network.pay_merchant("5"));
    network.wait_for_balance(&network.merchant, "USD", "5.00", "");
    assert_eq!(network.gateway.fetch_status().peer_count, 1);
}

#[test]
fn candidate_is_a_peer_from_its_registration_until_its_removal() {
    let workspace = Workspace::create();
    let mut network = start_closed_network(&workspace, 2);
    network.spare.run_command("node --init");
    network.spare.start_process();
    let (newcomer, [owner, key]) = (&network.spare, ["owner.key", "network.key"].map(|it| network.spare.show_key(it)));
    wait_for_refusal(newcomer, "cannot connect to peer", &key);

    workspace.run_command(&format!(
        "staking admit --owner {owner} {} --key authority.key",
        network.format_chain_arguments()
    ));
    let keys = "--vote-key spare/vote.key --network-key spare/network.key";
    network.run_staking_command(newcomer, &format!("register {keys} --address {}", newcomer.get_peer_address()));
    newcomer.wait_for_blocks(2);

    network.run_authority_command(&format!("remove-candidate --owner {owner}"));
    network.validators.iter().for_each(|validator| wait_for_refusal(validator, "peer disconnected", &key));
}

#[test]
fn recovery_continues_above_the_blocks_of_a_gateway_whose_listing_is_lost() {
    let workspace = Workspace::create();
    let mut network = start_closed_network(&workspace, 1);
    let (survivor, key) = network.start_unlisted_gateway(&[]);
    network.run_authority_command(&format!("list-gateway --network-key {key}"));
    let finalized = survivor.wait_for_blocks(2).finalized;
    network.validators[0].wipe_disk();
    network.gateway.wipe_disk();
    network.gateway.set_config("network.peers = 'listed'");
    network.gateway.start_process();

    // A survivor that has only synced its blocks holds no certificate, and the command then asks for the last final block.
    if let Err(error) = network.validators[0].try_command("signer recover") {
        assert!(error.contains("no connected node holds a certificate that ends round 1 of"), "{error}");
        let block = survivor.fetch_status().finalized;
        network.validators[0].run_command(&format!("signer recover --final-block {}:{}", block.height, block.hash));
    }
    network.validators[0].start_process();
    assert!(network.validators[0].fetch_status().finalized >= finalized);
    survivor.wait_for_blocks(4);
}

#[test]
fn seats_reconnect_after_all_owners_have_recorded_new_keys_and_endpoints() {
    let workspace = Workspace::create();
    let mut network = start_closed_network(&workspace, 2);
    for (index, node) in network.validators.iter().enumerate() {
        let (name, address) = (&node.name, format!("127.0.0.1:{}", select_ports(&network.port_lease, 6 + index)[0]));
        node.generate_key("vote", "new-vote.key");
        node.generate_key("network", "new-network.key");
        network.run_staking_command(node, &format!("rotate-key --vote-key {name}/new-vote.key"));
        let endpoint = format!("--network-key {name}/new-network.key --address {address}");
        network.run_staking_command(node, &format!("set-endpoint {endpoint}"));
    }
    network.validators.iter().for_each(|node| _ = node.wait_for_blocks(4));
    network.validators[0].send_signal(sysinfo::Signal::Stop);
    network.validators[1].wait_for_status("has lost the other seat", |status| status.peer_count == 1);
    network.validators[0].send_signal(sysinfo::Signal::Continue);
    network.gateway.wait_for_blocks(4);
    network.validators.iter_mut().for_each(Node::stop_process);
    network.validators.iter_mut().for_each(Node::start_process);
    network.gateway.wait_for_blocks(4);
}

#[test]
fn validator_without_a_peers_setting_closes_its_mesh_with_the_others_and_keeps_it_closed() {
    let workspace = Workspace::create();
    let mut network = start_closed_network(&workspace, 2);
    let node = &mut network.validators[0];
    let config = std::fs::read_to_string(node.get_path("node.toml")).unwrap();
    assert!(config.contains("\npeers = \"listed\""));
    std::fs::write(node.get_path("node.toml"), config.replace("\npeers = \"listed\"", "")).unwrap();
    node.stop_process();
    node.start_process();
    node.wait_for_blocks(4);
    network.validators.iter_mut().chain([&mut network.gateway]).for_each(Node::stop_process);
    network.validators[0].remove_config_key("vote_key_file");
    network.validators[0].start_process();
    network.validators[0].fetch_status();
    let (gateway, key) = network.start_unlisted_gateway(&[]);
    wait_for_refusal(&gateway, "cannot connect to peer", &key);
    assert_eq!(gateway.fetch_status().finalized.height.0, 0);
}
