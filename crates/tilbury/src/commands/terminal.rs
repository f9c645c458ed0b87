//! `tilbury terminal`

use std::path::{Path, PathBuf};

use tilbury_consumer::{Checkout, Invoice, Terminal};
use tilbury_payment_file::ReadOptions;
use tilbury_types::Reference;

use super::assets::AssetList;
use super::consumer::ConsumerArguments;
use super::file_arguments::FileArguments;
use crate::output::Output;

/// Run a merchant terminal, which records each final payment once, and releases the goods of the sales that open while it runs.
#[derive(clap::Args)]
#[command(after_help = "Example:
  tilbury terminal --genesis genesis.json --gateway http://127.0.0.1:7402 --state till.db --address til1...
  tilbury invoice --genesis genesis.json --state till.db --reference INV-1 --amount 12.50")]
pub(crate) struct Arguments {
    #[command(flatten)]
    consumer: ConsumerArguments,
    /// A CSV file in the format of `transfer --file`. Each row for this address and lane is an invoice, whose payment is `recorded`.
    #[arg(id = "file", long = "invoices", value_name = "FILE")]
    invoices: Option<PathBuf>,
    /// States that no payment below --first-sequence has paid a row of --invoices.
    #[arg(long, requires = "file")]
    invoices_unpaid: bool,
    #[command(flatten)]
    layout: FileArguments,
    /// Record a payment that names no stored invoice, instead of parking it. This is for load tests.
    #[arg(long)]
    accept_any_invoice: bool,
}

pub(crate) fn run_command(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { consumer, invoices, invoices_unpaid, layout, accept_any_invoice } = arguments;
    let (genesis, mut assets) = consumer.genesis.read_chain()?;
    let config = consumer.build_config(false)?;
    if invoices.is_some() {
        // A cell that names an unknown asset would leave the prices in the default one.
        consumer.refresh_assets(&genesis, &mut assets, output)?;
    }
    let invoices = invoices.map(|path| read_invoices(&path, &assets, &consumer, &layout, output)).transpose()?;
    let database = consumer.open_database::<Terminal>(&genesis, output)?;
    if let Some(invoices) = invoices {
        let add_invoices = if invoices_unpaid { Terminal::add_unpaid_invoices } else { Terminal::add_invoices };
        add_invoices(&consumer.state, &invoices)?;
    }
    let unsettled_count = Checkout::open(&consumer.state)?.list_unsettled_payments()?.len();
    if unsettled_count > 0 {
        output.print_warning(format_args!(
            "{unsettled_count} paid sales are not known to be delivered or refunded; `tilbury sale list` shows them"
        ));
    }
    consumer.run_consumer(&genesis, database, Terminal { accepts_any_invoice: accept_any_invoice }, config, output)
}

fn read_invoices(
    path: &Path,
    assets: &AssetList,
    consumer: &ConsumerArguments,
    layout: &FileArguments,
    output: Output,
) -> anyhow::Result<Vec<Invoice>> {
    let options = ReadOptions { default_asset: assets.select_asset(None)?, decimal_separator: None };
    let rows = layout.read_payment_rows(path, (&assets.records, options), false, output)?.into_iter();
    let invoices: Vec<_> = rows
        .filter(|row| (row.transfer.recipient, row.transfer.lane) == (consumer.address, consumer.lane))
        .map(|row| match row.transfer.reference {
            Reference::Invoice(reference) => {
                Ok(Invoice { reference, asset: row.transfer.asset, amount: row.transfer.amount })
            }
            _ => anyhow::bail!("{}: line {}: an invoice needs a reference", path.display(), row.line_number),
        })
        .collect::<anyhow::Result<_>>()?;
    let ConsumerArguments { address, lane, .. } = consumer;
    anyhow::ensure!(!invoices.is_empty(), "{}: no row is for --address {address} and --lane {lane}", path.display());
    Ok(invoices)
}
