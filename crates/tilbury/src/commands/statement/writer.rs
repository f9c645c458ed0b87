//! Writes a statement as CSV or JSON, one entry at a time. The summary is known last, so it follows the entries.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::bail;
use tilbury_payer::{BYTE_ORDER_MARK, escape_formulas};

use super::views::{EntryView, SummaryView};

/// The fields of [`EntryView`]. The value of a summary row is in `balance`, so that it stays out of the sum of `amount`.
const HEADER: &str = "time,height,kind,asset,amount,fee_asset,fee,counterparty,lane,description,result,sequence,\
                      transaction_id,balance,purpose,related_id";

#[derive(Clone, Copy)]
pub(super) enum Format {
    Csv,
    Json,
}

impl Format {
    pub(super) fn from_path(path: &Path) -> anyhow::Result<Self> {
        match path.extension().unwrap_or_default() {
            extension if extension.eq_ignore_ascii_case("csv") => Ok(Self::Csv),
            extension if extension.eq_ignore_ascii_case("json") => Ok(Self::Json),
            _ => bail!("--output {} must end in .csv or .json", path.display()),
        }
    }
}

pub(super) enum StatementWriter<'a> {
    Csv(Box<csv::Writer<&'a File>>),
    Json { writer: BufWriter<&'a File>, separator: &'static str },
}

impl<'a> StatementWriter<'a> {
    pub(super) fn start(mut file: &'a File, format: Format) -> io::Result<Self> {
        Ok(match format {
            Format::Csv => {
                writeln!(file, "{BYTE_ORDER_MARK}{HEADER}")?;
                Self::Csv(Box::new(csv::WriterBuilder::new().has_headers(false).from_writer(file)))
            }
            Format::Json => {
                file.write_all(br#"{"entries":["#)?;
                Self::Json { writer: BufWriter::new(file), separator: "" }
            }
        })
    }

    pub(super) fn write_entry(&mut self, mut entry: EntryView) -> io::Result<()> {
        match self {
            Self::Csv(writer) => {
                entry.description = entry.description.as_deref().map(escape_formulas);
                entry.balance = Some(());
                Ok(writer.serialize(entry)?)
            }
            Self::Json { writer, separator } => {
                writeln!(writer, "{}", std::mem::replace(separator, ","))?;
                Ok(serde_json::to_writer(writer, &entry)?)
            }
        }
    }

    pub(super) fn finish(self, summary: &SummaryView) -> io::Result<()> {
        match self {
            Self::Csv(mut writer) => write_summary_rows(&mut writer, summary),
            Self::Json { mut writer, .. } => {
                writeln!(writer, "\n],\"summary\":{}}}", serde_json::to_string(summary)?)?;
                writer.flush()
            }
        }
    }
}

fn write_summary_rows(writer: &mut csv::Writer<&File>, summary: &SummaryView) -> io::Result<()> {
    let mut write_row = |time: &str, kind: &str, asset: &str, description: &str, result: &str, balance: &str| {
        writer.write_record([time, "", kind, asset, "", "", "", "", "", description, result, "", "", balance, "", ""])
    };
    for asset in &summary.assets {
        for (time, kind, balance) in [
            (summary.since.as_deref().unwrap_or_default(), "opening_balance", &asset.opening_balance),
            (&summary.until, "closing_balance", &asset.closing_balance),
            ("", "unexplained", &asset.unexplained),
        ] {
            write_row(time, kind, &asset.asset, "", asset.status, balance.as_deref().unwrap_or("unknown"))?;
        }
    }
    for range in &summary.missing_ranges {
        write_row(&range.latest_time, "missing", "", &range.to_string(), "incomplete", "")?;
    }
    writer.flush()
}
