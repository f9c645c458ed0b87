//! Transport benchmarks. `run-wide-area.sh` runs the subcommands that need network namespaces.

mod loss;
mod mesh;
mod sample;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Receives consensus traffic over each transport, and prints its latency.
    Receive(loss::Arguments),
    /// Sends consensus traffic over each transport.
    Send(loss::Arguments),
    /// Runs a full mesh of processes on loopback, and prints the CPU time and latency of some of them.
    Mesh(mesh::Arguments),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Receive(arguments) => loss::run_receiver(arguments).await,
        Command::Send(arguments) => loss::run_sender(arguments).await,
        Command::Mesh(arguments) => mesh::run_mesh(arguments).await,
    }
}
