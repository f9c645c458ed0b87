//! `tilbury upgrade`

use std::path::PathBuf;

use anyhow::{Context, bail};
use serde_json::json;
use tilbury_consumer::{
    Bridge, LaneId, PaymentHandler, PostgresLedger, Terminal, UpgradeResult, read_consumer_role, upgrade_database,
    upgrade_sink,
};
use tilbury_keys::resolve_secret_argument;
use tilbury_types::{Address, Lane};

use super::client_arguments::{GenesisArguments, check_chain, create_lane_parser, create_runtime};
use super::trust_arguments::find_state_directory;
use crate::output::Output;

const TERMINAL_CHANGES: &str = "\
Your programs must handle these changes:
- A paid invoice is `recorded` instead of `released`, and `invoice --wait` exits with 6, unless it was opened while the terminal
  or that command was running. So are captures, --invoices and the invoices that are open now. Act on each once per `id`.
- A request's reference ends with a nonce. If payers type the reference, open the invoice with --no-nonce.
- An invoice expires after 15 minutes, unless it has --expires-in-s.
- A restored backup starts without a flag, and repeats lines and webhooks. Webhook bodies do not change.";
const BRIDGE_CHANGES: &str = "\
A restored backup now starts without a flag, and repeats `paid` lines and webhooks, so act on each once per `id`. Do not assign the lane if another bridge has processed later payments: this one would pay them too.";

/// Convert the database of a stopped terminal or bridge, or a sink, that an earlier release has written.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tilbury upgrade --genesis genesis.json --state till.db
  tilbury upgrade --genesis genesis.json --sink @sink.url --address til1... --lane 0

The earlier release refuses the result. A bridge then pays nothing until `tilbury lane assign` names its ID.")]
pub(crate) struct Arguments {
    #[command(flatten)]
    genesis: GenesisArguments,
    /// The database.
    #[arg(long, value_name = "FILE", required_unless_present = "sink", conflicts_with = "sink")]
    state: Option<PathBuf>,
    /// States that exactly the payments below N have been processed. A bridge's database needs it if it is a copy.
    #[arg(long, value_name = "N", conflicts_with = "sink", value_parser = clap::value_parser!(u64).range(1..1 << 62))]
    first_sequence: Option<u64>,
    /// The PostgreSQL sink, with a role that owns its tables. @FILE reads the URL from a private file.
    #[arg(long, value_name = "URL", requires = "address", value_parser = resolve_secret_argument)]
    sink: Option<String>,
    /// The account whose payments the sink receives.
    #[arg(long, requires = "sink")]
    address: Option<Address>,
    /// The lane of that account.
    #[arg(long, default_value = "0", requires = "sink", value_parser = create_lane_parser())]
    lane: Lane,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let genesis = arguments.genesis.read_genesis()?;
    let result = match (&arguments.state, arguments.sink.as_ref().zip(arguments.address)) {
        (Some(path), _) => {
            check_chain(path, &genesis)?;
            let is_bridge = read_consumer_role(path)? == Bridge::ROLE;
            let upgrade = if is_bridge { upgrade_database::<Bridge> } else { upgrade_database::<Terminal> };
            upgrade(path, arguments.first_sequence, find_state_directory().as_deref())
                .with_context(|| format!("cannot convert --state {}", path.display()))?
        }
        (None, Some((url, address))) => {
            let lane_id = LaneId { chain_id: genesis.compute_chain_id(), address, lane: arguments.lane };
            create_runtime()?.block_on(upgrade_sink(&mut PostgresLedger::new(url)?, lane_id))?
        }
        (None, None) => bail!("pass --state, or --sink with --address"),
    };
    let UpgradeResult { lane_id: LaneId { lane, .. }, next_sequence, ownership } = result;
    if let Some(first_sequence) = arguments.first_sequence.filter(|sequence| *sequence != next_sequence) {
        bail!(
            "--first-sequence is {first_sequence}, but the database is converted, and continues at payment #{next_sequence}"
        );
    }
    let store_id = ownership.map(|ownership| ownership.store_id);
    let changes = match store_id {
        Some(store_id) => format!(
            "It pays nothing until the account runs: tilbury lane assign --lane {lane} --store {store_id} --asset CODE --confirm-upgraded\n{BRIDGE_CHANGES}"
        ),
        None => TERMINAL_CHANGES.into(),
    };
    output.print_result(
        &json!({ "event": "upgraded", "next_sequence": next_sequence, "store_id": store_id, "changes": changes }),
        format_args!("upgraded: the store continues at payment #{next_sequence}.\n{changes}"),
    )
}
