//! The bridge and the terminals that run as processes of their own commands.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tilbury_consumer::{
    Bridge, ConsumerDatabase, ConsumerSetup, Outcome, PaymentRecord, Terminal, read_payment_records,
};
use tilbury_light::LightClient;
use tilbury_types::{Address, Lane, TransactionId, encode};

use crate::accounts::AccountKey;
use crate::clock::get_time_us;
use crate::cluster::{Cluster, GENESIS_FILE_NAME};
use crate::files::{FORMAT_VERSION, create_directory, open_for_append, read_json_lines, write_json};
use crate::label::TransferLabel;
use crate::plan::{BRIDGE_ACCOUNT, Customer, Plan, ProcessName};
use crate::receipt_ids::ReceiptIds;
use crate::results::{Deliveries, Promise, compute_fingerprint};

/// The fields that are read from a line of a consumer's standard output.
#[derive(Deserialize)]
struct OutputLine {
    event: String,
    sequence: Option<u64>,
    id: Option<TransactionId>,
}

/// A payment that a consumer announced, with the time at which the line was read.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Announcement {
    time_us: u64,
    sequence: u64,
    id: TransactionId,
}

fn get_account(plan: &Plan, name: ProcessName) -> u32 {
    if let ProcessName::Terminal(index) = name { plan.get_terminal_account(index) } else { BRIDGE_ACCOUNT }
}

fn get_address(plan: &Plan, name: ProcessName) -> Address {
    AccountKey::derive(get_account(plan, name)).address
}

fn get_state_file(cluster: &Cluster, name: ProcessName) -> PathBuf {
    cluster.get_process_directory(name).join("state.db")
}

/// Returns the command-line arguments of the consumer `name`, which uses the servers at `server_urls`.
pub(super) fn build_consumer_arguments(
    plan: &Plan,
    cluster: &Cluster,
    name: ProcessName,
    server_urls: Vec<String>,
) -> Vec<OsString> {
    let mut arguments: Vec<OsString> = vec!["--json".into(), name.get_role().into()];
    let mut add_option = |flag: &str, value: OsString| arguments.extend([flag.into(), value]);
    add_option("--genesis", cluster.directory.join(GENESIS_FILE_NAME).into());
    add_option("--state", get_state_file(cluster, name).into());
    add_option("--address", get_address(plan, name).to_string().into());
    add_option("--finality", plan.workload.finality.to_string().into());
    let authorize_url = plan.cluster.create_url_authorizer(Customer::Merchant(get_address(plan, name)));
    for url in server_urls {
        add_option("--gateway", authorize_url(url).into());
    }
    if name != ProcessName::Bridge {
        arguments.push("--accept-any-invoice".into());
    } else if !plan.ends_with_server_majority() {
        // The default bridge would never complete its payouts.
        arguments.push("--min-gateways=1".into());
    }
    arguments
}

/// Creates the bridge's database as the store of its lane. An assignment would be a transaction that the load has not planned.
fn create_bridge_database(cluster: &Cluster) -> Result<()> {
    let light_client = LightClient::from_genesis(&cluster.plan.genesis)?;
    let address = AccountKey::derive(BRIDGE_ACCOUNT).address;
    let setup = ConsumerSetup { light_client, address, lane: Lane(0), first_sequence: Some(1) };
    create_directory(&cluster.get_process_directory(ProcessName::Bridge))?;
    let database = ConsumerDatabase::open_or_create::<Bridge>(&get_state_file(cluster, ProcessName::Bridge), &setup)?;
    Ok(database.assume_genesis_assignment()?)
}

/// Follows the standard output of one consumer, and notes when each payment appears there.
pub(super) struct ConsumerMonitor {
    pub(super) name: ProcessName,
    state_file: PathBuf,
    output: BufReader<File>,
    /// The part of a line that has been read so far.
    line: Vec<u8>,
    /// It outlives this process, so that a restarted host still has the earlier times.
    announcement_file: PathBuf,
    announcement_log: File,
    pub(super) is_subscribed: bool,
    pub(super) highest_sequence: u64,
}

impl ConsumerMonitor {
    /// Call this before the consumer starts.
    pub(super) fn open(cluster: &Cluster, name: ProcessName) -> Result<Self> {
        if name == ProcessName::Bridge && !get_state_file(cluster, name).exists() {
            create_bridge_database(cluster)?;
        }
        let stdout_file = cluster.get_handle(name).stdout_file;
        open_for_append(&stdout_file)?;
        let mut output = BufReader::new(File::open(&stdout_file)?);
        output.seek(SeekFrom::End(0))?;
        let announcement_file = stdout_file.with_file_name("announcements.jsonl");
        Ok(Self {
            name,
            state_file: get_state_file(cluster, name),
            output,
            line: Vec::new(),
            announcement_log: open_for_append(&announcement_file)?,
            announcement_file,
            is_subscribed: false,
            highest_sequence: 0,
        })
    }

    pub(super) fn read_new_lines(&mut self) -> Result<()> {
        let mut log_text = String::new();
        while self.output.read_until(b'\n', &mut self.line)? > 0 && self.line.ends_with(b"\n") {
            match serde_json::from_slice(&std::mem::take(&mut self.line)) {
                Ok(OutputLine { sequence: Some(sequence), id: Some(id), .. }) => {
                    self.highest_sequence = self.highest_sequence.max(sequence);
                    log_text +=
                        &(serde_json::to_string(&Announcement { time_us: get_time_us(), sequence, id })? + "\n");
                }
                Ok(OutputLine { event, .. }) => self.is_subscribed |= event == "subscribed",
                // SIGKILL can truncate a line. The database still has its payment.
                Err(_) => {}
            }
        }
        Ok(self.announcement_log.write_all(log_text.as_bytes())?)
    }

    /// Adds the payments in the database of the stopped consumer to `deliveries`, and checks them against its output.
    pub(super) fn collect_payments(
        &self,
        plan: &Plan,
        start_us: u64,
        deliveries: &mut Deliveries,
        history_directory: Option<&Path>,
    ) -> Result<()> {
        let name = self.name;
        let records = match name {
            ProcessName::Bridge => read_payment_records::<Bridge>(&self.state_file, 1, u32::MAX)?,
            _ => read_payment_records::<Terminal>(&self.state_file, 1, u32::MAX)?,
        };
        let announcements: Vec<Announcement> = read_json_lines(&self.announcement_file)?;
        let mut times_us = BTreeMap::new();
        for &Announcement { time_us, sequence, id } in &announcements {
            let stored_id = records.get((sequence as usize).wrapping_sub(1)).map(|record| record.payment.id);
            if times_us.insert(sequence, time_us).is_some() || stored_id != Some(id) {
                let message = format!("{name} announced payment {sequence} ({id}) twice, or did not store it");
                deliveries.violations.add_violation(Promise::P5, message);
            }
        }
        let group = plan.get_recipient_group(get_account(plan, name));
        let mut receipt_ids = ReceiptIds::default();
        // The load pays no sale of a terminal, so a terminal only records it.
        let expected_outcome = if name == ProcessName::Bridge { Outcome::Fulfilled } else { Outcome::Recorded };
        for (sequence, PaymentRecord { payment, outcome, .. }) in (1..).zip(&records) {
            let label = TransferLabel::from_reference(&payment.transfer.reference, group);
            let Some(label) = label.filter(|_| payment.sequence == sequence && *outcome == expected_outcome) else {
                let message =
                    format!("{name} stored {payment:?} with the outcome {outcome:?} as its payment {sequence}");
                deliveries.violations.add_violation(Promise::P5, message);
                continue;
            };
            if let Err(error) = receipt_ids.add_payment(label, &payment.id) {
                deliveries.violations.add_violation(Promise::P5, format_args!("{name} {error}"));
            }
            // A payment whose line was lost to SIGKILL counts from the next line.
            let time_us = times_us.range(sequence..).next().map_or_else(get_time_us, |(_, time_us)| *time_us);
            let fingerprint = compute_fingerprint(&payment.id, &payment.sender, &payment.transfer);
            deliveries.record_payment(label, fingerprint, start_us, time_us);
            deliveries.record_block(name, payment.block);
        }
        let balances = if name == ProcessName::Bridge { Bridge::read_balances(&self.state_file)? } else { Vec::new() };
        let paid_amount: u128 = balances.iter().map(|balance| u128::from(balance.amount.0)).sum();
        let received_amount: u128 = records.iter().map(|record| u128::from(record.payment.transfer.amount.0)).sum();
        if name == ProcessName::Bridge && paid_amount != received_amount {
            let message = format!("the bridge paid out {paid_amount} for payments of {received_amount}");
            deliveries.violations.add_violation(Promise::P5, message);
        }
        let Some(directory) = history_directory.map(|directory| directory.join("consumers")) else { return Ok(()) };
        let balances = balances.iter().map(
            |it| serde_json::json!({"partner_address": it.partner_address, "asset": it.asset, "amount": it.amount}),
        );
        let document = serde_json::json!({
            "format_version": FORMAT_VERSION,
            "name": name,
            "address": hex::encode(get_address(plan, name).0),
            "announcements": announcements,
            "payments": records.iter().map(describe_record).collect::<Vec<_>>(),
            "partner_balances": balances.collect::<Vec<_>>(),
        });
        create_directory(&directory)?;
        write_json(&directory.join(format!("{name}.json")), &document)
    }
}

fn describe_record(PaymentRecord { payment, outcome, .. }: &PaymentRecord) -> serde_json::Value {
    serde_json::json!({
        "sequence": payment.sequence,
        "id": payment.id,
        "sender": hex::encode(payment.sender.0),
        "transfer": hex::encode(encode(&payment.transfer)),
        "block": payment.block,
        "parked_reason": if let Outcome::Parked(reason) = outcome { Some(reason) } else { None },
    })
}
