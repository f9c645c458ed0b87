//! Transport benchmarks. `run-wide-area.sh` runs the subcommands that need network namespaces.

mod datagram_cost;
mod loss;
mod mesh;
mod runtime;
mod sample;

use std::time::Duration;

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    /// Number of runtime threads.
    #[arg(long, global = true, default_value_t = 1)]
    worker_count: usize,
    /// The runtime's coalescing interval.
    #[arg(long, global = true, default_value_t = 0)]
    coalescing_ms: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Receives consensus traffic over each transport, and prints its latency.
    Receive(loss::Arguments),
    /// Sends consensus traffic over each transport.
    Send(loss::Arguments),
    /// Runs a full mesh of processes on loopback, and prints the CPU time and latency of some of them.
    Mesh(mesh::Arguments),
    /// Runs a full mesh of processes that exchange datagrams, and prints the CPU time of each.
    DatagramCost(datagram_cost::Arguments),
}

fn main() -> anyhow::Result<()> {
    let Arguments { worker_count, coalescing_ms, command } = Arguments::parse();
    let runtime = runtime::build_runtime(worker_count, Duration::from_millis(coalescing_ms))?;
    runtime.block_on(runtime.spawn(async {
        match command {
            Command::Receive(arguments) => loss::run_receiver(arguments).await,
            Command::Send(arguments) => loss::run_sender(arguments).await,
            Command::Mesh(arguments) => mesh::run_mesh(arguments).await,
            Command::DatagramCost(arguments) => datagram_cost::run_mesh(arguments).await,
        }
    }))?
}
