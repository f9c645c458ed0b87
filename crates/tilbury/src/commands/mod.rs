//! The subcommands. Each module has an `Arguments` type and a `run_command` function.

mod account;
mod account_key;
mod assets;
mod authority;
mod balance;
mod bank_arguments;
mod batch;
#[cfg(feature = "test-tools")]
mod bench;
#[cfg(feature = "test-tools")]
mod bench_catch_up;
mod bridge;
mod changeover;
mod changeover_arguments;
mod client_arguments;
mod consumer;
mod consumer_assets;
mod consumer_events;
mod cross_check_arguments;
#[cfg(feature = "test-tools")]
mod demo;
#[cfg(feature = "test-tools")]
mod devnet;
mod directory;
mod edge;
mod election_limits;
mod exchange;
mod file_arguments;
mod former_issuers;
mod genesis;
mod governance;
mod hold;
mod invoice;
mod issuer;
mod key;
mod lane;
mod light;
mod limited_key;
mod metrics_arguments;
mod node;
mod operator_arguments;
mod output_file;
mod payer_arguments;
mod payer_outcome;
mod payment_arguments;
mod payments;
mod probe;
mod record_view;
mod relay;
mod replay;
mod sale;
mod seats;
mod sender_arguments;
mod serve;
mod signer;
#[cfg(feature = "test-tools")]
mod simulate;
mod staking;
mod statement;
mod suspension;
mod terminal;
mod time_arguments;
mod token;
mod transaction;
mod transfer;
mod trust_arguments;
mod upgrade;
mod webhook;

pub(crate) use payer_outcome::classify_error;
use tracing::level_filters::LevelFilter;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run the main job for a minute on a small local cluster.
    #[cfg(feature = "test-tools")]
    Demo(Box<demo::Arguments>),
    /// Manage a local cluster that stays up.
    #[cfg(feature = "test-tools")]
    Devnet(devnet::Arguments),
    /// Measure the main job on a cluster of real processes, and check the promises.
    #[cfg(feature = "test-tools")]
    Bench(Box<bench::Arguments>),
    #[cfg(feature = "test-tools")]
    BenchCatchUp(bench_catch_up::Arguments),
    Transfer(Box<transfer::Arguments>),
    Batch(Box<batch::Arguments>),
    Serve(Box<serve::Arguments>),
    Directory(directory::Arguments),
    Exchange(Box<exchange::Arguments>),
    Hold(Box<hold::Arguments>),
    Balance(balance::Arguments),
    Statement(statement::Arguments),
    Replay(replay::Arguments),
    Terminal(terminal::Arguments),
    Invoice(invoice::Arguments),
    Sale(Box<sale::Arguments>),
    Bridge(bridge::Arguments),
    Lane(Box<lane::Arguments>),
    Payments(payments::Arguments),
    Upgrade(upgrade::Arguments),
    Relay(Box<relay::Arguments>),
    Governance(governance::Arguments),
    Authority(Box<authority::Arguments>),
    Issuer(Box<issuer::Arguments>),
    Account(account::Arguments),
    Transaction(Box<transaction::Arguments>),
    Light(light::Arguments),
    Node(node::Arguments),
    Edge(edge::Arguments),
    Token(token::Arguments),
    Seats(seats::Arguments),
    Probe(Box<probe::Arguments>),
    Key(key::Arguments),
    Genesis(genesis::Arguments),
    Staking(staking::Arguments),
    Signer(signer::Arguments),
    #[cfg(feature = "test-tools")]
    Simulate(simulate::Arguments),
}

impl Command {
    /// Returns the level of the command's log unless `RUST_LOG` sets another.
    pub(crate) fn get_log_level(&self) -> LevelFilter {
        match self {
            Self::Node(_) | Self::Edge(_) | Self::Relay(_) | Self::Serve(_) | Self::Terminal(_) | Self::Bridge(_) => {
                LevelFilter::INFO
            }
            Self::Probe(_) => LevelFilter::INFO,
            // Its injected faults cause warnings by design.
            #[cfg(feature = "test-tools")]
            Self::Simulate(_) => LevelFilter::OFF,
            _ => LevelFilter::WARN,
        }
    }

    pub(crate) fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            #[cfg(feature = "test-tools")]
            Self::Demo(arguments) => demo::run_command(*arguments, output),
            #[cfg(feature = "test-tools")]
            Self::Devnet(arguments) => devnet::run_command(arguments, output),
            #[cfg(feature = "test-tools")]
            Self::Bench(arguments) => bench::run_command(*arguments, output),
            #[cfg(feature = "test-tools")]
            Self::BenchCatchUp(arguments) => bench_catch_up::run_command(arguments, output),
            Self::Transfer(arguments) => transfer::run_command(*arguments, output),
            Self::Batch(arguments) => batch::run_command(*arguments, output),
            Self::Serve(arguments) => serve::run_command(*arguments, output),
            Self::Directory(arguments) => directory::run_command(arguments, output),
            Self::Exchange(arguments) => exchange::run_command(*arguments, output),
            Self::Hold(arguments) => hold::run_command(*arguments, output),
            Self::Balance(arguments) => balance::run_command(arguments, output),
            Self::Statement(arguments) => statement::run_command(arguments, output),
            Self::Replay(arguments) => replay::run_command(arguments, output),
            Self::Terminal(arguments) => terminal::run_command(arguments, output),
            Self::Invoice(arguments) => invoice::run_command(arguments, output),
            Self::Bridge(arguments) => bridge::run_command(arguments, output),
            Self::Payments(arguments) => payments::run_command(arguments, output),
            Self::Sale(arguments) => sale::run_command(*arguments, output),
            Self::Lane(arguments) => lane::run_command(*arguments, output),
            Self::Upgrade(arguments) => upgrade::run_command(arguments, output),
            Self::Relay(arguments) => relay::run_command(*arguments, output),
            Self::Governance(arguments) => governance::run_command(arguments, output),
            Self::Authority(arguments) => authority::run_command(*arguments, output),
            Self::Issuer(arguments) => issuer::run_command(*arguments, output),
            Self::Account(arguments) => account::run_command(arguments, output),
            Self::Transaction(arguments) => transaction::run_command(*arguments, output),
            Self::Light(arguments) => light::run_command(arguments, output),
            Self::Node(arguments) => node::run_command(arguments, output),
            Self::Edge(arguments) => edge::run_command(arguments),
            Self::Token(arguments) => token::run_command(arguments, output),
            Self::Seats(arguments) => seats::run_command(arguments, output),
            Self::Probe(arguments) => probe::run_command(*arguments, output),
            Self::Key(arguments) => key::run_command(arguments, output),
            Self::Genesis(arguments) => genesis::run_command(arguments, output),
            Self::Staking(arguments) => staking::run_command(arguments, output),
            Self::Signer(arguments) => signer::run_command(arguments, output),
            #[cfg(feature = "test-tools")]
            Self::Simulate(arguments) => simulate::run_command(arguments, output),
        }
    }
}
