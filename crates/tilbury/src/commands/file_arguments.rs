//! The options that describe a payment file, and the confirmation of its total.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::path::Path;

use anyhow::{Context, anyhow};
use serde_json::json;
use tilbury_client::find_asset;
use tilbury_payment_file::{
    Column, Layout, PaymentFileError, PaymentRow, ReadOptions, UnconfirmedFile, Uninterpreted, parse_typed_amount,
    read_unconfirmed_file,
};
use tilbury_types::{Amount, AssetId, AssetRecord};

use crate::output::Output;

#[derive(clap::Args)]
pub(super) struct FileArguments {
    /// The sum that you intend, once for each asset. A workbook needs it, and so does a file with titles, footers, unknown
    /// columns or --column. On a terminal, you can confirm the sum at a prompt instead.
    #[arg(long = "total", num_args = 2, value_names = ["AMOUNT", "ASSET"], requires = "file")]
    totals: Vec<String>,
    /// The file's name for a column, as in amount="Net Pay". FIELD is recipient, amount, asset, lane, reference,
    /// partner_address or refund. Repeat it for each.
    #[arg(long = "column", value_name = "FIELD=NAME", value_parser = parse_column_name, requires = "file")]
    column_names: Vec<(Column, String)>,
    /// A column that does not change any payment. Repeat it for each.
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_names: Vec<String>,
    /// The sheet to read, if several sheets of the workbook have content.
    #[arg(long = "sheet", value_name = "NAME", requires = "file")]
    sheet_name: Option<String>,
}

fn parse_column_name(text: &str) -> Result<(Column, String), &'static str> {
    let (field, name) =
        text.split_once('=').filter(|(_, name)| !name.trim().is_empty()).ok_or("expected FIELD=NAME")?;
    let column = Column::from_name(field)
        .ok_or("FIELD must be recipient, amount, asset, lane, reference, partner_address or refund")?;
    Ok((column, name.trim().into()))
}

/// Returns whether the user answers `question` with yes at a prompt. A script gets no prompt.
pub(super) fn request_approval(question: &str, output: Output) -> std::io::Result<bool> {
    if output.is_json || !std::io::stdin().is_terminal() || !std::io::stderr().is_terminal() {
        return Ok(false);
    }
    write!(std::io::stderr(), "{question} [y/N] ")?;
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

impl FileArguments {
    /// Returns the rows of the payment file at `path`, once its total is confirmed or needs no confirmation. With
    /// `is_dry_run`, it prints that total, and checks it only if one is stated.
    pub(super) fn read_payment_rows(
        &self,
        path: &Path,
        (assets, options): (&[AssetRecord], ReadOptions),
        is_dry_run: bool,
        output: Output,
    ) -> anyhow::Result<Vec<PaymentRow>> {
        let totals = self.parse_totals(assets)?;
        let file = self.read_file(path, assets, options).with_context(|| path.display().to_string())?;
        let is_skipped = |part: &&Uninterpreted| !matches!(part, Uninterpreted::Workbook | Uninterpreted::ColumnNames);
        file.get_uninterpreted().iter().filter(is_skipped).for_each(|part| output.print_warning(part));
        let description = file.describe_totals(assets);
        if is_dry_run {
            // Standard output has one line per payment.
            let line = if output.is_json {
                json!({ "total": description }).to_string()
            } else {
                format!("total: {description}")
            };
            writeln!(std::io::stderr(), "{line}")?;
        }
        let lacks_total = totals.is_empty() && !file.get_uninterpreted().is_empty();
        if lacks_total
            && (is_dry_run || request_approval(&format!("{description}. Is that the total that you intend?"), output)?)
        {
            return Ok(file.skip_confirmation().rows);
        }
        Ok(file.confirm_totals(assets, &totals).with_context(|| path.display().to_string())?.rows)
    }

    pub(super) fn read_file(
        &self,
        path: &Path,
        assets: &[AssetRecord],
        options: ReadOptions,
    ) -> Result<UnconfirmedFile, PaymentFileError> {
        let layout = Layout {
            sheet_name: self.sheet_name.clone(),
            column_names: self.column_names.clone(),
            ignored_names: self.ignored_names.clone(),
        };
        read_unconfirmed_file(File::open(path)?, assets, options, &layout)
    }

    fn parse_totals(&self, assets: &[AssetRecord]) -> anyhow::Result<Vec<(AssetId, Amount)>> {
        let parse_total = |[amount, code]: &[String; 2]| {
            let asset =
                find_asset(assets, code).with_context(|| format!("--total: {code:?} is no asset of this chain"))?;
            let base_units = parse_typed_amount(amount, &assets[usize::from(asset.0)]);
            Ok((asset, base_units.map_err(|error| anyhow!("--total {amount:?} {error}"))?))
        };
        self.totals.as_chunks().0.iter().map(parse_total).collect()
    }
}
