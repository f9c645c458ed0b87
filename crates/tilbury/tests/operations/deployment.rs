//! The files of `deploy/` and the tables of `docs/operate/operations.md` agree with the code.

use std::collections::BTreeSet;

use tilbury_gateway::GatewayConfig;
use tilbury_node::NodeConfig;

use crate::monitored_clients::MonitoredClients;
use crate::network::Network;
use crate::node::{GATEWAY_CONFIG, VALIDATOR_CONFIG, send_request};
use crate::workspace::Workspace;

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const MONITORING_PAGE: &str = include_str!("../../../../docs/operate/monitoring.md");
const OPERATIONS_PAGE: &str = include_str!("../../../../docs/operate/operations.md");

fn remove_histogram_suffix(name: &str) -> &str {
    name.strip_suffix("_bucket").or(name.strip_suffix("_count").filter(|it| it.ends_with("_seconds"))).unwrap_or(name)
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("tilbury_")).map(remove_histogram_suffix).collect()
}

#[test]
fn example_configurations_parse_and_every_default_is_documented() {
    let validator: NodeConfig = toml::from_str(VALIDATOR_CONFIG).unwrap();
    let gateway: NodeConfig = toml::from_str(GATEWAY_CONFIG).unwrap();
    assert_eq!((validator.vote_key_file.is_some(), gateway.vote_key_file), (true, None));
    let _: GatewayConfig = gateway.gateway.unwrap().try_into().unwrap();

    for (key, value) in toml::Table::try_from(validator).unwrap() {
        let Some(section) = value.as_table() else {
            assert!(OPERATIONS_PAGE.contains(&format!("| `{key}` |")), "{key} is not documented");
            continue;
        };
        for (name, value) in section {
            let default = if value.is_str() { String::new() } else { format!(" `{value}`") };
            let row = format!("| `{key}.{name}` |{default}");
            assert!(OPERATIONS_PAGE.contains(&row), "no row starts with {row}");
        }
    }
}

#[test]
fn alerts_and_documentation_name_the_metrics_that_nodes_and_clients_serve() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "", "");
    network.pay_merchant("1");
    // A counter with labels appears at its first increment.
    send_request(&format!("{}/v1/proofs/handoff/1000000", network.gateway.get_gateway_url()), None).unwrap();
    network.validators[0].wait_for_blocks(8);
    let [validator_page, gateway_page] =
        [&network.validators[0], &network.gateway].map(|node| node.fetch_admin_page("/metrics").unwrap().1);
    let pages = [validator_page, gateway_page, MonitoredClients::start(&network).fetch_pages()];
    for page in &pages {
        let list_names =
            |prefix| BTreeSet::from_iter(page.lines().filter_map(|it| it.strip_prefix(prefix)?.split(' ').next()));
        assert_eq!(&list_names("# TYPE ") - &list_names("# HELP "), BTreeSet::new(), "metrics without a help text");
    }
    let declared_names = pages.iter().flat_map(|page| page.lines()).filter_map(|line| line.strip_prefix("# TYPE "));
    let mut served: BTreeSet<_> = declared_names.flat_map(list_metric_names).collect();
    assert_eq!(&list_metric_names(ALERTS) - &served, BTreeSet::new());
    let mut documented = &list_metric_names(OPERATIONS_PAGE) | &list_metric_names(MONITORING_PAGE);
    // These appear at their first event, and `docs/operate/gateway.md` lists the gateway's own.
    for names in [&mut served, &mut documented] {
        names.retain(|name| !["tilbury_invalid_messages_total", "tilbury_requested_batches_total"].contains(name));
        names.retain(|name| !name.starts_with("tilbury_gateway_"));
    }
    assert_eq!(&documented ^ &served, BTreeSet::new());
}

#[test]
fn votes_that_arrive_too_late_for_the_chain_count_as_missed() {
    let workspace = Workspace::create();
    let mut network = Network::assemble_traced(&workspace, "", "");
    network.validators[0].set_config("testing.conditions.vote_delay_ms = 900");
    network.start_nodes();
    network.validators[0].wait_for_blocks(20);
    let [missed_count, expected_count] =
        ["missed", "expected"].map(|kind| network.validators[0].fetch_metric(&format!("tilbury_{kind}_votes_total")));
    assert!(missed_count >= 10.0 && missed_count <= expected_count, "{missed_count} of {expected_count}");
    assert!(network.validators[1].fetch_metric("tilbury_missed_votes_total") < missed_count / 2.0);
    assert_eq!(network.gateway.fetch_metric("tilbury_expected_votes_total"), 0.0);
}

#[test]
fn checkpoint_of_another_operator_does_not_hide_the_age_of_the_default_one() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(&workspace, 1, "");
    network.assemble_genesis();
    network.gateway.set_config(&format!("gateway.checkpoint_operators = ['{}']", network.merchant));
    network.start_nodes();
    let url = network.gateway.get_gateway_url();
    workspace.run_command("light init --state light.state --genesis genesis.json");
    workspace.run_command(&format!(
        "light create-checkpoint --state light.state --gateway {url} --publish --key merchant.key"
    ));
    let authority = workspace.run_command("key show authority.key")[0]["public_key"].as_str().unwrap().to_owned();
    crate::workspace::wait_until("the authority's checkpoint is the older one", || {
        let (_, metrics) = network.gateway.fetch_admin_page("/metrics").unwrap();
        let [authority_ratio, operator_ratio] = [&authority, &network.merchant].map(|operator| {
            let name = format!("tilbury_gateway_checkpoint_age_ratio{{operator=\"{operator}\"}} ");
            metrics.lines().find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok())
        });
        operator_ratio.is_some() && authority_ratio > operator_ratio
    });
}
