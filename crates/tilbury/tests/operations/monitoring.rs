//! The log, the alerts and the dashboard explain a slow network.

use std::collections::BTreeSet;
use std::process::Command;

use serde_json::{Value, json};
use tilbury_devnet::PortLease;
use tilbury_node::TEST_CONDITIONS_PATH;

use crate::monitored_clients::MonitoredClients;
use crate::network::Network;
use crate::node::{Node, RUNTIME, send_request};
use crate::workspace::{Process, Workspace, wait_until};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");
const PROMETHEUS_CONFIG: &str = include_str!("../../../../deploy/prometheus.yml");

pub(crate) fn set_conditions(node: &Node, conditions: &Value) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client.put(format!("http://{}{TEST_CONDITIONS_PATH}", node.get_admin_address())).json(conditions);
    RUNTIME.block_on(async { request.send().await }).unwrap().error_for_status().unwrap();
}

struct Prometheus {
    _process: Process,
    port_lease: PortLease,
}

impl Prometheus {
    /// Scrapes only `node` and `clients`, with the files of `deploy/`. Their intervals are shortened, and no threshold is changed.
    fn start(workspace: &Workspace, node: &Node, clients: &MonitoredClients) -> Self {
        let replacements = [("[2m]", "[8s]"), ("[1m]", "[4s]"), ("for: 2m", "for: 8s"), ("for: 1m", "for: 4s")];
        workspace.write_file(
            "alerts.yml",
            replacements.iter().fold(ALERTS.to_owned(), |text, (old, new)| text.replace(old, new)),
        );
        let config = PROMETHEUS_CONFIG.replace("5s", "1s").replace("127.0.0.1:7401", &node.get_admin_address());
        let add_target = |config: String, address| config.replacen("[]", &format!("['{address}']"), 1);
        workspace.write_file("prometheus.yml", clients.addresses.iter().fold(config, add_target));
        let (port_lease, mut command) = (PortLease::acquire(1).unwrap(), Command::new("prometheus"));
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=samples", "--log.level=error"]);
        command.arg(format!("--web.listen-address=127.0.0.1:{}", port_lease.get_ports()[0]));
        Self { _process: Process(command.current_dir(workspace.0.path()).spawn().unwrap()), port_lease }
    }

    fn fetch_samples(&self, query: &str) -> Vec<Value> {
        let url = format!("http://127.0.0.1:{}/api/v1/query", self.port_lease.get_ports()[0]);
        let url = reqwest::Url::parse_with_params(&url, [("query", query)]).unwrap();
        let Some((200, body)) = send_request(url.as_str(), None) else { return Vec::new() };
        serde_json::from_value(serde_json::from_slice::<Value>(&body).unwrap()["data"]["result"].take()).unwrap()
    }

    /// Returns the firing alerts that name a seat's cause, each as its name or problem and the seat's owner.
    fn fetch_diagnoses(&self) -> BTreeSet<[String; 2]> {
        let query = "ALERTS{alertstate='firing',alertname=~'TilburySeatSlow.*'} or ALERTS{alertstate='firing',problem='wrong_clock'}";
        let to_diagnosis = |sample: &Value| {
            let labels = &sample["metric"];
            [labels.get("problem").unwrap_or(&labels["alertname"]), &labels["owner"]]
                .map(|it| it.as_str().unwrap().into())
        };
        self.fetch_samples(query).iter().map(to_diagnosis).collect()
    }
}

/// Confines `node` to one core, at the lowest priority and beside the returned busy loop.
fn starve_cpu(node: &Node) -> Process {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let cores = status.split_once("Cpus_allowed_list:").unwrap().1.trim_start();
    let (core, id) = (cores.split(|it: char| !it.is_ascii_digit()).next().unwrap(), node.get_process_id());
    let script = format!("taskset -a -p -c {core} {id} && renice -n 19 -p $(ls /proc/{id}/task)");
    assert!(Command::new("sh").args(["-c", &script]).output().unwrap().status.success());
    Process(Command::new("taskset").args(["-c", core, "sh", "-c", "while :; do :; done"]).spawn().unwrap())
}

#[test]
#[ignore = "needs Prometheus"]
fn prometheus_names_the_seat_and_the_cause_of_each_fault_and_answers_the_dashboard() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters.slot_duration_ms = 750", "");
    let clients = MonitoredClients::start(&network);
    let (prometheus, validators) = (Prometheus::start(&workspace, &network.gateway, &clients), &network.validators);
    let peers = validators.iter().chain([&network.gateway]);
    let link_delays_ms = Value::from_iter(peers.map(|node| (node.show_key("network.key"), 400)));
    set_conditions(&validators[0], &json!({ "fsync_delay_ms": 100 }));
    set_conditions(&validators[1], &json!({ "link_delays_ms": link_delays_ms }));
    set_conditions(&validators[2], &json!({ "clock_offset_ms": -300 }));
    let wait_for_diagnoses = |causes: &[(&str, usize)]| {
        let expected =
            causes.iter().map(|(cause, index)| [cause.to_string(), validators[*index].show_key("owner.key")]);
        let (expected, mut previous) = (BTreeSet::from_iter(expected), BTreeSet::new());
        wait_until(&format!("the alerts are exactly {expected:?}"), || {
            let actual = prometheus.fetch_diagnoses();
            if std::mem::replace(&mut previous, actual.clone()) != actual {
                println!("firing: {actual:?}");
            }
            actual == expected
        });
    };
    wait_for_diagnoses(&[("TilburySeatSlowDisk", 0), ("TilburySeatSlowLink", 1), ("wrong_clock", 2)]);

    validators.iter().for_each(|node| set_conditions(node, &json!({})));
    network.pay_merchant("1");
    let busy_loops = [(); 2].map(|()| starve_cpu(&validators[3]));
    wait_for_diagnoses(&[("TilburySeatSlowCpu", 3)]);
    drop(busy_loops);

    network.pay_merchant("2");
    for panel in serde_json::from_str::<Value>(DASHBOARD).unwrap()["panels"].as_array().unwrap() {
        let query =
            panel["targets"][0]["expr"].as_str().unwrap().replace("$instance", ".+").replace("$__rate_interval", "5m");
        let has_value = |sample: &Value| sample["value"][1] != "NaN";
        wait_until(&format!("{query} returns a number"), || prometheus.fetch_samples(&query).iter().any(has_value));
    }
}

#[test]
fn log_line_of_a_slow_block_names_the_seats_whose_votes_were_late() {
    let workspace = Workspace::create();
    let network = Network::start_traced(&workspace, "parameters.slot_duration_ms = 750", "");
    let slow_validators = &network.validators[..2];
    let expected_owners = BTreeSet::from_iter(slow_validators.iter().map(|node| node.show_key("owner.key")));
    slow_validators.iter().for_each(|node| set_conditions(node, &json!({ "vote_delay_ms": 900 })));
    wait_until("the gateway has logged the late votes", || {
        network.gateway.find_log_entries("slow block").iter().any(|entry| {
            let owners = BTreeSet::from_iter(entry["owners"].as_str().unwrap().split(',').map(String::from));
            entry["cause"] == "votes" && entry["cause_ms"].as_u64() > Some(600) && owners == expected_owners
        })
    });
}

/// The quorum needs one of the two slow seats, so the other three wait for them and vote equally late.
#[test]
fn seats_with_slow_disks_are_named_in_every_sample_and_no_other_seat_has_slow_writes() {
    let workspace = Workspace::create();
    let mut network = Network::prepare_ceremony(
        &workspace,
        5,
        "is_test_network = true\nparameters = { slot_duration_ms = 750, epoch_length = 200 }",
    );
    network.validators[..2].iter().for_each(|node| node.set_config("testing.conditions.fsync_delay_ms = 400"));
    network.assemble_genesis();
    network.start_nodes();
    network.gateway.wait_for_blocks(10);
    let owners = Vec::from_iter(network.validators.iter().map(|node| node.show_key("owner.key")));
    for _ in 0..10 {
        network.gateway.wait_for_blocks(1);
        let report = workspace.run_command(&format!("seats --node {}", network.gateway.get_gateway_url())).remove(0);
        for owner in &owners[..2] {
            let seat = report["seats"].as_array().unwrap().iter().find(|seat| seat["owner"] == **owner);
            assert!(seat.unwrap()["problems"].as_array().unwrap().contains(&"late".into()), "{report}");
        }
    }
    let fetch_mean_write_s = |owner: &String| {
        let fetch_total = |suffix| {
            let name = format!("tilbury_seat_delay_seconds_{suffix}{{owner=\"{owner}\",stage=\"write\"}}");
            network.gateway.fetch_metric(&name)
        };
        fetch_total("sum") / fetch_total("count")
    };
    let mean_writes_s = Vec::from_iter(owners.iter().map(fetch_mean_write_s));
    let faster_slow_seat_s = mean_writes_s[0].min(mean_writes_s[1]);
    assert!(mean_writes_s[2..].iter().all(|mean_s| mean_s + 0.4 < faster_slow_seat_s), "{mean_writes_s:?}");
}
