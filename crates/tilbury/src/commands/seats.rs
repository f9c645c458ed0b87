//! `tilbury seats`

use std::time::Duration;

use anyhow::{Context, ensure};
use tilbury_api::{SeatHealth, paths};
use tilbury_client::{GatewayPool, limit_response_time};
use tilbury_keys::resolve_secret_argument;

use super::client_arguments::create_runtime;
use crate::output::Output;

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// Show each seat's connection, clock, votes and problems, as one node observes them.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tilbury seats --node http://127.0.0.1:7401")]
pub(crate) struct Arguments {
    /// The admin API of any node, or the public API of a gateway.
    #[arg(long, value_name = "URL", default_value = "http://127.0.0.1:7401", value_parser = resolve_secret_argument)]
    node: String,
}

pub(crate) fn run_command(Arguments { node }: Arguments, output: Output) -> anyhow::Result<()> {
    let pool = GatewayPool::new([&node])?;
    let node = &pool.get_gateways()[0];
    let request = async { limit_response_time(RESPONSE_TIMEOUT, node.fetch_json(paths::SEATS)).await };
    let seats: Vec<SeatHealth> = create_runtime()?.block_on(request).with_context(|| format!("cannot ask {node}"))?;
    ensure!(!seats.is_empty(), "{node} has not loaded the chain yet");
    let header = ["seat", "address", "version", "round trip", "clock", "last vote", "problems"].map(String::from);
    let rows = Vec::from_iter([header].into_iter().chain(seats.iter().map(list_cells)));
    let format_row = |row: &[String; 7]| {
        let get_width = |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
        let cells = row.iter().enumerate().map(|(index, cell)| format!("{cell:<0$}  ", get_width(index)));
        cells.collect::<String>().trim_end().to_owned()
    };
    output.print_result(&serde_json::json!({ "seats": seats }), Vec::from_iter(rows.iter().map(format_row)).join("\n"))
}

fn list_cells(health: &SeatHealth) -> [String; 7] {
    // A candidate chooses its address and its version, which must not control the terminal.
    let escape_text = |text: &String| text.escape_debug().to_string();
    let cells = [
        Some(health.seat.to_string()),
        Some(escape_text(&health.address)),
        health.version.as_ref().map(escape_text),
        health.round_trip_ms.map(|time_ms| format!("{time_ms} ms")),
        health.clock_offset_ms.map(|offset_ms| format!("{offset_ms:+} ms")),
        health.last_recorded_vote_height.map(|height| height.to_string()),
        Some(Vec::from_iter(health.problems.iter().map(ToString::to_string)).join(", ")),
    ];
    cells.map(|cell| cell.unwrap_or_else(|| "-".into()))
}
