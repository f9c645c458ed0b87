//! `tilbury devnet`: a local cluster that stays up, and manually injected faults.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;
use tilbury_devnet::{ClusterOptions, Devnet, FaultAction, NodeView, ProcessName};

use crate::output::Output;

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  tilbury devnet up --dir net\n  tilbury devnet kill validator-1 --dir net\n  tilbury devnet down --dir net"
)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: DevnetCommand,
}

#[derive(clap::Subcommand)]
enum DevnetCommand {
    /// Create a cluster and start it. An existing cluster starts again with its data and its original options.
    #[command(after_help = "Example:\n  tilbury devnet up --dir net --validators 7")]
    Up(Box<UpArguments>),
    /// List the nodes with their processes and heights.
    #[command(after_help = "Example:\n  tilbury devnet status --dir net --json")]
    Status(DirectoryArgument),
    /// Kill every process, and keep the files.
    #[command(after_help = "Example:\n  tilbury devnet down --dir net")]
    Down(DirectoryArgument),
    /// Send SIGKILL to a node.
    #[command(after_help = "Example:\n  tilbury devnet kill validator-1 --dir net")]
    Kill(FaultArguments),
    /// Send SIGSTOP to a node.
    #[command(after_help = "Example:\n  tilbury devnet pause validator-1 --dir net")]
    Pause(FaultArguments),
    /// Send SIGCONT to a node.
    #[command(after_help = "Example:\n  tilbury devnet resume validator-1 --dir net")]
    Resume(FaultArguments),
    /// Start a node, after SIGKILL if it is running.
    #[command(after_help = "Example:\n  tilbury devnet restart validator-1 --dir net")]
    Restart(FaultArguments),
    /// Delete a node's data directory, with its signer file. A running node is killed first and started again.
    #[command(after_help = "Example:\n  tilbury devnet wipe validator-1 --dir net")]
    Wipe(FaultArguments),
    /// The process through which `up` sends the staking transactions of each election.
    #[command(hide = true, after_help = "Example:\n  tilbury devnet drive-elections --dir net")]
    DriveElections(DirectoryArgument),
}

#[derive(clap::Args)]
struct DirectoryArgument {
    /// The cluster's directory.
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

/// Replaces the defaults of `bench` with a cluster that any machine can run.
fn set_devnet_default(argument: clap::Arg) -> clap::Arg {
    match argument.get_id().as_str() {
        "validators" => argument.default_value("4"),
        "standby" => argument.default_value("1"),
        "gateways" => argument.default_value("2"),
        "accounts" => argument.default_value("1000"),
        _ => argument,
    }
}

#[derive(clap::Args)]
#[command(mut_args(set_devnet_default))]
struct UpArguments {
    #[command(flatten)]
    location: DirectoryArgument,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
struct FaultArguments {
    /// The node, such as validator-1 or gateway-0.
    node: ProcessName,
    #[command(flatten)]
    location: DirectoryArgument,
}

impl DirectoryArgument {
    fn open_devnet(&self) -> Result<Devnet> {
        Devnet::open(&std::env::current_exe()?, &self.directory)
    }
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> Result<()> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(run_subcommand(arguments.command, output))
}

async fn run_subcommand(command: DevnetCommand, output: Output) -> Result<()> {
    let (action, FaultArguments { node, location }) = match command {
        DevnetCommand::Up(arguments) => return start_devnet(*arguments, output).await,
        DevnetCommand::Status(location) => return print_status(&location.open_devnet()?, "", output).await,
        DevnetCommand::Down(location) => {
            let devnet = location.open_devnet()?;
            devnet.stop_cluster().await?;
            return print_status(&devnet, "", output).await;
        }
        DevnetCommand::DriveElections(location) => return location.open_devnet()?.drive_elections().await,
        DevnetCommand::Kill(arguments) => (FaultAction::Kill, arguments),
        DevnetCommand::Pause(arguments) => (FaultAction::Pause, arguments),
        DevnetCommand::Resume(arguments) => (FaultAction::Resume, arguments),
        DevnetCommand::Restart(arguments) => (FaultAction::Restart, arguments),
        DevnetCommand::Wipe(arguments) => (FaultAction::Wipe, arguments),
    };
    location.open_devnet()?.inject_fault(action, node).await?;
    output.print_result(&serde_json::json!({ "action": action, "node": node }), format_args!("{action:?} {node}: done"))
}

async fn start_devnet(UpArguments { location, cluster }: UpArguments, output: Output) -> Result<()> {
    let devnet = if Devnet::is_in_directory(&location.directory) {
        eprintln!("{} holds a devnet, which starts with its original options", location.directory.display());
        location.open_devnet()?
    } else {
        Devnet::create(&std::env::current_exe()?, &location.directory, cluster)?
    };
    devnet.start_cluster().await?;
    let (accounts, directory) = (devnet.list_accounts(), location.directory.display());
    let server_url = [devnet.list_edge_urls(), devnet.list_gateway_urls()].concat().remove(0);
    let network = format!("--genesis {} --gateway {}", devnet.get_genesis_file().display(), server_url);
    let (key_file, recipient) = (accounts[0].key_file.display(), accounts[1].address);
    let export = devnet.get_certificate_file().map(|path| format!("\n  export SSL_CERT_FILE={}", path.display()));
    let export = export.unwrap_or_default();
    let instructions = format!(
        "\n\nPay, receive and verify:{export}\n  \
         tilbury transfer {network} --key {key_file} --to {recipient} --amount 12.50 --asset USD --reference order-1 \
         --new-order\n  \
         tilbury terminal {network} --state {directory}/terminal.db --address {recipient} --first-sequence 1 \
         --accept-any-invoice\n  \
         tilbury light init --genesis {} --state {directory}/light.state\n  \
         tilbury light sync --gateway {} --state {directory}/light.state\n\
         Stop:\n  tilbury devnet down --dir {directory}",
        devnet.get_genesis_file().display(),
        server_url,
    );
    print_status(&devnet, &instructions, output).await
}

async fn print_status(devnet: &Devnet, footer: &str, output: Output) -> Result<()> {
    let nodes = devnet.fetch_node_views().await;
    let mut table = format!("{:<14}{:<9}{:<9}{:<6}{:<8}{:<11}API", "NAME", "STATE", "PID", "SEAT", "HEAD", "FINALIZED");
    for NodeView { name, state, pid, seat, head_height, finalized_height, api_url, is_caught_up, is_fenced, .. } in
        &nodes
    {
        let state = match (is_caught_up, is_fenced) {
            (Some(false), _) => "syncing".into(),
            (_, Some(true)) => "fenced".into(),
            _ => format!("{state:?}").to_lowercase(),
        };
        let values = [
            pid.map(u64::from),
            seat.map(|it| it.0.into()),
            head_height.map(|it| it.0),
            finalized_height.map(|it| it.0),
        ];
        let [pid, seat, head, finalized] = values.map(|value| value.map_or("-".into(), |value| value.to_string()));
        write!(table, "\n{name:<14}{state:<9}{pid:<9}{seat:<6}{head:<8}{finalized:<11}{api_url}")?;
    }
    let status = serde_json::json!({
        "nodes": nodes,
        "genesis_file": devnet.get_genesis_file(),
        "gateway_urls": devnet.list_gateway_urls(),
        "edge_urls": devnet.list_edge_urls(),
        "accounts": devnet.list_accounts(),
    });
    output.print_result(&status, table + footer)
}
