//! The upgrade from the previous release: the nodes one at a time, each later protocol version, and then the payers.

use tilbury_types::LATEST_PROTOCOL_VERSION;

use crate::clients::run_under_load;
use crate::cluster::Version::{Current, Released};
use crate::cluster::{Devnet, EPOCH_LENGTH, Node, wait_until};
use crate::payers::HalfPaidBatch;
use crate::{DEFAULT_SLOT_DURATION_MS, GATEWAY_INDEX, checks, resume_released_chain, wait_for_height};

/// Replaces the released binary of `node`, and waits until the current one has finalized half an epoch.
pub(crate) fn upgrade_node(node: &mut Node) {
    wait_until("the node follows the chain", || node.read_finalized_height(Released) >= EPOCH_LENGTH);
    node.stop_process();
    let height = node.read_finalized_height(Released) + EPOCH_LENGTH / 2;
    node.start_process(Current);
    wait_for_height(std::slice::from_mut(node), [0], height);
}

/// The authority of a chain, which uses the first gateway.
pub(crate) struct Authority<'a> {
    devnet: &'a Devnet,
    chain_options: String,
}

impl<'a> Authority<'a> {
    pub(crate) fn new(devnet: &'a Devnet) -> Self {
        let url = devnet.read_status()["gateway_urls"][0].as_str().unwrap().to_owned();
        Self { devnet, chain_options: format!("--genesis net/genesis.json --gateway {url}") }
    }

    pub(crate) fn read_version(&self) -> u16 {
        let view = self.devnet.run_command(Released, &format!("governance {}", self.chain_options));
        serde_json::from_value(view["protocol_version"].clone()).unwrap()
    }

    /// Schedules `version` for the third term after that of the upgraded `gateway`, and returns that term.
    pub(crate) fn schedule_version(&self, gateway: &Node, version: u16) -> u64 {
        let term = gateway.read_finalized_height(Current) / EPOCH_LENGTH + 3;
        let schedule = format!("--key net/keys/authority.key --protocol-version {version} --term {term}");
        self.devnet.run_command(Current, &format!("authority schedule-version {schedule} {}", self.chain_options));
        term
    }
}

#[test]
#[ignore = "needs the released binary, which scripts/check-upgrade builds"]
fn chain_is_upgraded_one_node_at_a_time_and_switches_to_each_later_version_under_load() {
    let devnet = Devnet::start(Released, DEFAULT_SLOT_DURATION_MS, 1);
    let authority = Authority::new(&devnet);
    let (released_version, mut nodes) = (authority.read_version(), devnet.take_nodes());
    assert!(released_version < LATEST_PROTOCOL_VERSION);
    resume_released_chain(&mut nodes);
    let batches =
        [(8, true), (9, false)].map(|(index, keeps_journal)| (HalfPaidBatch::start(&devnet, index), keeps_journal));
    let (upgrade_height, payment_count) = run_under_load(&devnet, || {
        nodes.iter_mut().for_each(upgrade_node);
        assert_eq!(authority.read_version(), released_version);
        let upgrade_height = nodes[GATEWAY_INDEX].read_finalized_height(Current);
        for version in released_version + 1..=LATEST_PROTOCOL_VERSION {
            let term = authority.schedule_version(&nodes[GATEWAY_INDEX], version);
            wait_for_height(&mut nodes, [GATEWAY_INDEX], term * EPOCH_LENGTH);
            wait_until(&format!("version {version} is in effect"), || authority.read_version() == version);
            let height = nodes[GATEWAY_INDEX].read_finalized_height(Current) + EPOCH_LENGTH;
            wait_for_height(&mut nodes, 0..GATEWAY_INDEX + 2, height);
        }
        upgrade_height
    });
    assert!(payment_count > 0);
    checks::check_final_blocks(&nodes);
    checks::check_signatures(&nodes[..GATEWAY_INDEX]);
    checks::check_stalls(&nodes[GATEWAY_INDEX], Current, upgrade_height);
    batches.iter().for_each(|(batch, keeps_journal)| batch.complete(*keeps_journal));
}
