//! Validators that reach a quorum only through a peer.

use sysinfo::Signal;

use crate::network::Network;
use crate::node::send_request;
use crate::workspace::{Workspace, wait_until};

#[test]
fn chain_with_one_seat_down_and_one_failed_link_continues_after_a_restart_and_a_pause() {
    let workspace = Workspace::create();
    let mut network = Network::start_traced(&workspace, "", "");
    network.validators[3].stop_process();
    let blocked_key = network.validators[2].show_key("network.key");
    let node = &mut network.validators[0];
    let url = node.get_gateway_url();
    node.stop_process();
    node.set_config(&format!("testing.conditions.blocked_peers = ['{blocked_key}']"));
    node.set_config(&format!("gateway.listen_address = '{}'", url.trim_start_matches("http://")));
    node.start_process();
    node.wait_for_blocks(8);

    let [node, _, grantor, _] = &network.validators[..] else { unreachable!("the network has four validators") };
    grantor.send_signal(Signal::Stop);
    wait_until("the grants have expired", || node.fetch_admin_page("/ready").unwrap().1.starts_with("suspended"));
    wait_until("the gateway of a suspended validator is ready", || {
        send_request(&format!("{url}/ready"), None).unwrap().0 == 200
    });
    grantor.send_signal(Signal::Continue);
    network.validators[..3].iter().for_each(|node| _ = node.wait_for_blocks(4));
    network.assert_nobody_is_slashed();
}
