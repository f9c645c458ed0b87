//! The accidents of a merchant's machine, an operator who answers each error truthfully, and the reference model: the
//! set of payments on which anyone has acted.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tilbury_types::{Amount, AssetId, Height, Reference, Transfer};

use super::chain::{Chain, LANE};
use super::process::Process;
use crate::consumer::ranges;
use crate::{PaymentRecord, Terminal, read_gaps, read_payment_records};
use tilbury_client::internal::SIMULATED_TIMES_MS;
use tilbury_client::{EventKind, PositionError, StorageError};

const STEP_COUNT: usize = 68;
const DAY_MS: u64 = 86_400_000;

type Verdict = Result<(), String>;

pub(super) struct Operator {
    random: StdRng,
    chain: Chain,
    directory: TempDir,
    /// The database that the next process opens.
    path: PathBuf,
    process: Option<Process>,
    /// The contents of the database and its marker at earlier times.
    backups: Vec<[Vec<u8>; 2]>,
    /// The time by which the local clock is behind.
    clock_lag_ms: u64,
    /// The payments that a process has reported, or that the operator has settled by hand.
    settled_sequences: BTreeSet<u64>,
    /// Whether the database can hold a commit that its process did not report.
    has_unreported_commit: bool,
    pub(super) log: Vec<String>,
}

impl Operator {
    pub(super) fn new(seed: u64) -> Self {
        let directory = super::create_directory();
        if seed % 2 == 1 {
            // A file in place of the state directory leaves one marker.
            fs::write(directory.path().join("state"), []).unwrap();
        }
        let (process, backups, settled_sequences, log) = Default::default();
        Self {
            random: StdRng::seed_from_u64(seed),
            chain: Chain::new(),
            path: directory.path().join("till.db"),
            directory,
            process,
            backups,
            clock_lag_ms: 0,
            settled_sequences,
            has_unreported_commit: false,
            log,
        }
    }

    pub(super) fn run_steps(&mut self) -> Verdict {
        for _ in 0..STEP_COUNT {
            self.update_clock();
            match self.random.random_range(0..108) {
                0..22 => self.receive_payment(),
                22..30 => self.chain.advance_time(self.random.random_range(0..200)),
                30..58 => self.follow_honest_gateway()?,
                58..64 => self.follow_lying_gateway()?,
                64..72 => self.pass_pruned_payments()?,
                72..78 => self.fill_gap()?,
                78..84 => self.interrupt_commit()?,
                84..90 => self.back_up_files(),
                90..94 => self.back_up_open_gap()?,
                _ => {
                    let backup_index = self.random.random::<u32>() as usize;
                    self.cause_accident(backup_index)?;
                }
            }
        }
        self.clock_lag_ms = 0;
        for _ in 0..4 {
            self.chain.advance_time(0);
            self.follow_honest_gateway()?;
            (0..self.chain.get_payment_count()).try_for_each(|_| self.fill_gap())?;
        }
        self.check_complete(self.chain.get_payment_count())
    }

    fn update_clock(&self) {
        SIMULATED_TIMES_MS.set(Some((self.chain.get_time_ms() - self.clock_lag_ms, self.chain.get_time_ms())));
    }

    fn get_marker_path(&self) -> PathBuf {
        self.path.with_added_extension("position")
    }

    fn receive_payment(&mut self) {
        let (recipient, asset, amount) = (self.chain.address, AssetId(0), Amount(1));
        self.chain.append_payment(Transfer { recipient, lane: LANE, asset, amount, reference: Reference::None });
        self.log.push(format!("payment {}", self.chain.get_payment_count()));
    }

    fn check_complete(&self, payment_count: u64) -> Verdict {
        let missing_sequence = (1..=payment_count).find(|sequence| !self.settled_sequences.contains(sequence));
        missing_sequence.map_or(Ok(()), |sequence| Err(format!("payment {sequence} was skipped")))
    }

    /// Checks the result of a commit. An error ends the process, and the operator reacts to it.
    fn handle_result(&mut self, result: Result<Vec<PaymentRecord>, StorageError>) -> Verdict {
        for record in result.or_else(|error| self.handle_error(error).map(|()| Vec::new()))? {
            self.log.push(format!("processed {}", record.payment.sequence));
            if !self.settled_sequences.insert(record.payment.sequence) {
                return Err(format!("payment {} was processed twice", record.payment.sequence));
            }
        }
        Ok(())
    }

    fn handle_error(&mut self, error: StorageError) -> Verdict {
        self.process = None;
        self.log.push(format!("error: {error:?}"));
        match error {
            StorageError::Position(PositionError::Unconfirmed { next_sequence }) if self.is_database_complete() => {
                self.start_process(Some(next_sequence))
            }
            StorageError::Position(PositionError::Unconfirmed { .. }) => self.restart_after(self.read_next_sequence()),
            StorageError::Position(PositionError::Outdated { processed_next_sequence, keeps_gaps: true, .. }) => {
                self.start_process(Some(processed_next_sequence))
            }
            StorageError::Position(PositionError::Outdated { processed_next_sequence, .. }) => {
                self.restart_after(processed_next_sequence)
            }
            StorageError::Position(_) | StorageError::Database(_) => Ok(()),
            StorageError::Corrupt(_) => {
                fs::remove_file(&self.path).unwrap();
                Ok(())
            }
            error => Err(format!("unexpected error: {error}")),
        }
    }

    fn read_next_sequence(&self) -> u64 {
        ranges::read_next_sequence(&rusqlite::Connection::open(&self.path).unwrap()).unwrap()
    }

    /// Returns whether nobody has settled a payment that the database lacks.
    fn is_database_complete(&self) -> bool {
        let mut ranges = read_gaps(&self.path).unwrap().into_iter().chain([self.read_next_sequence()..=u64::MAX]);
        ranges.all(|range| self.settled_sequences.range(range).next().is_none())
    }

    /// Starts after every settled payment, at `min_sequence` or later. The operator first settles the earlier ones by
    /// hand, so that the statement of `first_sequence` is true.
    fn restart_after(&mut self, min_sequence: u64) -> Verdict {
        let first_sequence = self.settled_sequences.last().map_or(1, |sequence| sequence + 1).max(min_sequence);
        self.settled_sequences.extend(1..first_sequence);
        self.start_process(Some(first_sequence))
    }

    fn start_process(&mut self, first_sequence: Option<u64>) -> Verdict {
        self.process = None;
        self.update_clock();
        self.log.push(format!("start with first_sequence {first_sequence:?}"));
        match Process::start(&self.chain, &self.path, first_sequence) {
            Ok(process) => self.process = Some(process),
            Err(error) => return self.handle_error(error),
        }
        if std::mem::take(&mut self.has_unreported_commit) {
            let records = read_payment_records::<Terminal>(&self.path, 1, u32::MAX).unwrap();
            self.settled_sequences.extend(records.iter().map(|record| record.payment.sequence));
        }
        Ok(())
    }

    fn ensure_process(&mut self) -> Verdict {
        self.update_clock();
        if self.process.is_none() { self.start_process(None) } else { Ok(()) }
    }

    /// Passes `message` to the process, and returns whether that accepted and committed it.
    fn deliver_message(&mut self, message: Option<tilbury_api::ServerMessage>) -> Result<bool, String> {
        let Some(process) = &mut self.process else { return Ok(false) };
        let Some(kind) = message.and_then(|message| process.verify_message(message)) else { return Ok(false) };
        let audit = if let EventKind::Audited(account) = &kind { Some(account.clone()) } else { None };
        let result = process.commit_event(kind);
        if let Some(account) = audit.filter(|_| result.is_ok() && process.recorder.is_complete().unwrap()) {
            self.log.push("current".into());
            self.check_complete(account.get_record().map_or(0, |record| record.get_incoming_sequence(LANE)))?;
        }
        let is_committed = result.is_ok();
        self.handle_result(result).map(|()| is_committed)
    }

    fn deliver_payment(&mut self, offset: i64) -> Result<bool, String> {
        let sequence = self.process.as_ref().map_or(0, |process| process.cursor.next_sequence);
        self.deliver_message(self.chain.prove_payment(sequence.saturating_add_signed(offset)))
    }

    fn follow_honest_gateway(&mut self) -> Verdict {
        self.ensure_process()?;
        while self.deliver_payment(0)? {}
        self.deliver_message(Some(self.chain.prove_account(self.chain.get_finalized_height()))).map(drop)
    }

    /// Repeats a payment, skips one, and withholds the newest behind a current and an old audit.
    fn follow_lying_gateway(&mut self) -> Verdict {
        self.ensure_process()?;
        self.log.push("lying gateway".into());
        [-1, 1].into_iter().try_for_each(|offset| self.deliver_payment(offset).map(drop))?;
        let finalized_height = self.chain.get_finalized_height();
        // A slow clock makes an old block look current, and the docs bound that error.
        let oldest_height = if self.clock_lag_ms == 0 { 1 } else { finalized_height.0 };
        for height in [finalized_height, Height(self.random.random_range(oldest_height..=finalized_height.0))] {
            self.deliver_message(Some(self.chain.prove_account(height)))?;
        }
        Ok(())
    }

    fn pass_pruned_payments(&mut self) -> Verdict {
        self.ensure_process()?;
        let payment_count = self.chain.get_payment_count();
        let Some(process) = self.process.as_mut().filter(|it| it.cursor.next_sequence <= payment_count) else {
            return Ok(());
        };
        let gap = process.cursor.next_sequence..=self.random.random_range(process.cursor.next_sequence..=payment_count);
        self.log.push(format!("gap {gap:?}"));
        process.cursor.next_sequence = gap.end() + 1;
        let result = process.commit_event(EventKind::Gap(gap));
        self.handle_result(result)
    }

    fn fill_gap(&mut self) -> Verdict {
        let Some(process) = self.process.as_mut().filter(|it| it.recorder.is_position_proven()) else { return Ok(()) };
        let Some(gap) = process.recorder.read_gaps().unwrap().pop() else { return Ok(()) };
        let result = process.fill_payment(&self.chain, self.random.random_range(gap));
        self.handle_result(result)
    }

    /// Ends the process inside a transaction, between its commit and the marker, or before it reports the commit.
    fn interrupt_commit(&mut self) -> Verdict {
        self.ensure_process()?;
        let (phase, marker_path) = (self.random.random_range(0..3), self.get_marker_path());
        let Some(mut process) = self.process.take() else { return Ok(()) };
        self.log.push(format!("kill in phase {phase}"));
        let (marker, message) =
            (fs::read(&marker_path).unwrap(), self.chain.prove_payment(process.cursor.next_sequence));
        process.is_write_failing.set(phase == 0);
        let Some(kind) = message.and_then(|message| process.verify_message(message)) else { return Ok(()) };
        let Ok(records) = process.commit_event(kind) else { return Ok(()) };
        if phase == 1 {
            fs::write(marker_path, marker).unwrap();
        }
        self.has_unreported_commit = true;
        if records.iter().any(|record| self.settled_sequences.contains(&record.payment.sequence)) {
            return self.handle_result(Ok(records));
        }
        // The application learns of the commit from the database, after the restart.
        drop(process);
        self.start_process(None)
    }

    fn back_up_files(&mut self) {
        // Closing a descriptor of a database would release the locks of a process in this thread.
        self.process = None;
        if let [Ok(database), Ok(marker)] = [self.path.clone(), self.get_marker_path()].map(fs::read) {
            self.log.push(format!("backup {}", self.backups.len()));
            self.backups.push([database, marker]);
        }
    }

    /// Takes a backup with a gap that the original then fills, and has an accident with that backup.
    fn back_up_open_gap(&mut self) -> Verdict {
        self.follow_honest_gateway()?;
        self.receive_payment();
        self.pass_pruned_payments()?;
        self.back_up_files();
        self.chain.advance_time(0);
        self.follow_honest_gateway()?;
        self.fill_gap()?;
        self.cause_accident(self.backups.len().saturating_sub(1))
    }

    /// Continues at a new path, whose file has another creation time than every earlier one.
    fn move_to_new_path(&mut self) {
        std::thread::sleep(std::time::Duration::from_millis(11));
        self.path = self.directory.path().join(format!("till-{}.db", self.log.len()));
    }

    fn cause_accident(&mut self, backup_index: usize) -> Verdict {
        self.process = None;
        self.chain.advance_time(self.random.random_range(0..40));
        let accident = self.random.random_range(0..11);
        let backup_index = backup_index.checked_rem(self.backups.len());
        match (accident, backup_index.map(|index| self.backups[index].clone())) {
            (0, _) => {
                self.log.push("database lost".into());
                let _ = fs::remove_file(&self.path);
            }
            (1, Some([database, _])) => {
                self.log.push(format!("backup {backup_index:?} overwrites the database"));
                fs::write(&self.path, database).unwrap();
            }
            (2 | 3, Some([database, marker])) => {
                self.log.push(format!("backup {backup_index:?} on a new machine"));
                self.move_to_new_path();
                fs::write(&self.path, database).unwrap();
                fs::write(self.get_marker_path(), marker).unwrap();
            }
            (4, _) if self.path.exists() => {
                let mask = 1 << self.random.random_range(0..3);
                self.log.push(format!("counter flipped with mask {mask}"));
                let update = "UPDATE consumer SET next_sequence = (next_sequence | ?1) - (next_sequence & ?1)";
                rusqlite::Connection::open(&self.path).unwrap().execute(update, [mask]).unwrap();
            }
            (5, _) => {
                self.log.push("new path, and a first_sequence that is too high".into());
                self.move_to_new_path();
                self.start_process(Some(self.chain.get_payment_count() + 3))?;
                self.chain.advance_time(1);
                return self.follow_honest_gateway();
            }
            (8, Some([database, marker])) if !self.path.with_file_name("state").is_file() => {
                self.log.push(format!("backup {backup_index:?} overwrites the directory"));
                fs::write(&self.path, database).unwrap();
                fs::write(self.get_marker_path(), marker).unwrap();
            }
            (9, Some([_, marker])) => {
                self.log.push(format!("the marker of backup {backup_index:?} on a new machine"));
                self.move_to_new_path();
                fs::write(self.get_marker_path(), marker).unwrap();
            }
            (10, _) => {
                self.log.push("new path, and a first_sequence that a later payment reaches".into());
                self.move_to_new_path();
                self.start_process(Some(self.chain.get_payment_count() + 2))?;
                self.chain.advance_time(1);
                self.receive_payment();
                self.chain.advance_time(1);
                return self.follow_honest_gateway();
            }
            _ => {
                self.move_to_new_path();
                self.clock_lag_ms = [0, 50_000, 400 * DAY_MS][self.random.random_range(0..3)];
                self.log.push(format!("new path, and a clock that is {} ms behind", self.clock_lag_ms));
                self.start_process(None)?;
                // A large error is corrected once the machine has a network.
                self.clock_lag_ms %= DAY_MS;
            }
        }
        Ok(())
    }
}
