//! A probe and a terminal that export every metric of `docs/operate/monitoring.md`.

use tilbury_devnet::PortLease;

use crate::network::Network;
use crate::node::send_request;
use crate::webhook_receiver::{WEBHOOK_SECRET, WebhookReceiver};
use crate::workspace::{Process, wait_until};

pub(crate) struct MonitoredClients {
    /// The `--metrics-address` of the probe, and that of the terminal.
    pub(crate) addresses: [String; 2],
    _processes: [Process; 2],
    _receiver: WebhookReceiver,
    _port_lease: PortLease,
}

impl MonitoredClients {
    pub(crate) fn start(network: &Network) -> Self {
        let (workspace, chain) = (network.workspace, network.format_chain_arguments());
        let (port_lease, receiver) = (PortLease::acquire(2).unwrap(), WebhookReceiver::start());
        let addresses = [0, 1].map(|index| format!("127.0.0.1:{}", port_lease.get_ports()[index]));
        workspace.write_secret_file("secret", WEBHOOK_SECRET);
        let probe = format!("probe {chain} --key payer.key --asset USD --interval-ms 1000");
        let terminal = format!(
            "terminal {chain} --state till.db --address {} --lane 1 --webhook {} --webhook-secret secret",
            network.merchant, receiver.url
        );
        let processes = [(probe, &addresses[0]), (terminal, &addresses[1])].map(|(command, address)| {
            workspace.spawn_command(&format!("{command} --metrics-address {address}"), &format!("{address}.out"))
        });
        Self { addresses, _processes: processes, _receiver: receiver, _port_lease: port_lease }
    }

    /// Returns the metrics of both processes, once the last ones are registered.
    pub(crate) fn fetch_pages(&self) -> String {
        let fetch_page = |address| String::from_utf8(send_request(&format!("http://{address}/metrics"), None)?.1).ok();
        let fetch_pages = || String::from_iter(self.addresses.iter().filter_map(fetch_page));
        wait_until("the probe has its balance, and the webhook runs", || {
            ["tilbury_probe_daily_fees", "tilbury_webhook_"].iter().all(|name| fetch_pages().contains(name))
        });
        fetch_pages()
    }
}
