//! The sales of a terminal, from any process that can open its database.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::Connection;
use tilbury_client::{GatewayPool, PaymentRequest, get_unix_time_ms};
use tilbury_terminal::audit::MAX_AUDIT_AGE_MS;
use tilbury_terminal::invoice::{Phase, compute_expiry_ms};
use tilbury_terminal::sale::{DEFAULT_VALIDITY_MS, MAX_NAME_LENGTH, MAX_VALIDITY_MS, can_release, encode_nonce};
use tilbury_types::ShortBytes;
use tokio::time::Instant;

use super::acceptance::{RefundCheck, check_unrefunded, correct_min_time_ms, is_release, select_payments};
use super::handler::Terminal;
use super::invoice_state::{InvoiceState, InvoiceStatus, find_invoice, read_state};
use crate::database::access::{commit_shared_write, open_shared_database, store_conflict};
use crate::database::reader::DatabaseReader;
use crate::database::run_lock::is_consumer_running;
use crate::error::{InvoiceError, StorageError};
use crate::guard::Guard;
use crate::payment::Payment;
use crate::tables::audit_record::{
    read_audit_record, read_clock_error_ms, read_record_for_local_clock, request_later_audit,
};
use crate::tables::consumer_row::{read_light_client, read_pending_first_sequence};
use crate::tables::invoices::{
    Invoice, ProcessId, Settlement, StoredInvoice, describe_reference, insert_invoice, read_invoice, set_nonce,
    set_phase, set_settlement,
};
use crate::tables::ranges::read_next_sequence;
use crate::tables::records::{mark_accepted, read_record_page};
use crate::tables::refunds::read_next_outgoing_sequence;

/// Time in which a terminal that was idle notices a new invoice, connects and audits.
const FIRST_AUDIT_TIMEOUT_MS: u64 = 3_000;
/// Time beyond the finality lag in which a running terminal audits a new block, and verifies the account's receipts.
const REFUND_AUDIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Returns a reference of 80 random bits, which a spreadsheet does not take for a number.
pub fn generate_reference() -> ShortBytes {
    let text = format!("INV-{:020X}", rand::random::<u128>() >> 48);
    ShortBytes::new(text.as_bytes()).expect("24 bytes fit in a reference")
}

/// Opens, follows and ends the invoices of a [`Terminal`], which can be running in this process or in another. Each method takes
/// an invoice's name or its payment reference.
pub struct Checkout {
    pub(super) reader: DatabaseReader,
    path: PathBuf,
    /// It is stored with the sales that this value opens. No other process has it in memory.
    opener_id: ProcessId,
    gateways: Option<GatewayPool>,
}

impl Checkout {
    /// Opens the database at `path`, which a terminal has created. One of an earlier release can only be read.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is not a writable database of a terminal.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let path = path.canonicalize().map_err(StorageError::from_io(path))?;
        Ok(Self {
            reader: DatabaseReader::new(open_shared_database::<Terminal>(&path)?),
            path,
            opener_id: rand::random(),
            gateways: None,
        })
    }

    /// Sets the gateways that an acceptance asks instead of the terminal's, whose credentials the database does not store.
    /// Those block their thread, so they must share no connection with a client on that thread.
    #[must_use]
    pub fn with_gateways(self, gateways: Option<GatewayPool>) -> Self {
        Self { gateways, ..self }
    }

    pub(super) fn commit_write<T>(
        &self,
        write: impl FnOnce(&Connection) -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        commit_shared_write(&self.reader.stored, write)
    }

    /// Call it before reading the database, whose latest run is then the one that holds the lock, or a later one.
    fn is_terminal_running(&self) -> Result<bool, StorageError> {
        is_consumer_running(&self.path).map_err(StorageError::from_io(&self.path))
    }

    /// Opens `invoice` as a sale, and returns the request that pays it, whose reference has a random nonce. It expires `validity`
    /// after the chain's present time, by default 15 minutes. Repeating an open invoice returns its first request.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the reference has more than 50 bytes, or belongs to an invoice that has ended or has another
    /// price, or if `validity` exceeds 14 days.
    pub fn open_invoice(&self, invoice: &Invoice, validity: Option<Duration>) -> Result<PaymentRequest, StorageError> {
        let length = invoice.reference.as_slice().len();
        if length > MAX_NAME_LENGTH {
            return Err(InvoiceError::ReferenceTooLong { length, max_length: MAX_NAME_LENGTH }.into());
        }
        self.commit_invoice(invoice, validity.unwrap_or(Duration::from_millis(DEFAULT_VALIDITY_MS)), true)
    }

    /// As [`Self::open_invoice`], for a reference that the payer types by hand. An older payment can have it, so the invoice is
    /// only ever [recorded](InvoiceStatus::Recorded). The default `validity` is 14 days.
    ///
    /// # Errors
    /// As [`Self::open_invoice`]. The reference can have 64 bytes.
    pub fn open_invoice_without_nonce(
        &self,
        invoice: &Invoice,
        validity: Option<Duration>,
    ) -> Result<PaymentRequest, StorageError> {
        self.commit_invoice(invoice, validity.unwrap_or(Duration::from_millis(MAX_VALIDITY_MS)), false)
    }

    fn commit_invoice(
        &self,
        invoice: &Invoice,
        validity: Duration,
        is_sale: bool,
    ) -> Result<PaymentRequest, StorageError> {
        if validity > Duration::from_millis(MAX_VALIDITY_MS) {
            return Err(InvoiceError::ValidityTooLong(MAX_VALIDITY_MS / 1000).into());
        }
        self.commit_write(|transaction| {
            check_unfrozen(transaction)?;
            if read_pending_first_sequence(transaction)?.is_some() && Guard::UnverifiedStart.is_enabled() {
                return Err(InvoiceError::UnverifiedStart.into());
            }
            if let Some(stored) = read_invoice(transaction, invoice.reference.as_slice())? {
                check_open(&stored)?;
                if stored.nonce.is_some() && !is_sale {
                    return Err(InvoiceError::NonceConflict(describe_reference(&invoice.reference)).into());
                }
            }
            let time_ms = read_record_for_local_clock(transaction)?.estimate_chain_time_ms(get_unix_time_ms());
            let expiry_ms = compute_expiry_ms(time_ms, validity.as_millis() as u64);
            if insert_invoice(transaction, invoice, Some(expiry_ms), read_next_sequence(transaction)?)? && is_sale {
                let random_bits = if Guard::Nonce.is_enabled() { rand::random() } else { 0 };
                set_nonce(transaction, &invoice.reference, encode_nonce(random_bits), self.opener_id)?;
            }
            Ok(read_state(transaction, &invoice.reference)?.request)
        })
    }

    /// Returns whether the caller may hand over the goods of the paid sale `reference`: this value has opened it, or the terminal
    /// that has released it is still running. No backup gives that permission. Call it once for each sale.
    /// Without the permission, a paid sale becomes [recorded](InvoiceStatus::Recorded), and can be settled.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the invoice does not exist.
    pub fn confirm_release(&self, reference: &ShortBytes) -> Result<bool, StorageError> {
        let is_terminal_running = self.is_terminal_running()?;
        let stored = self.reader.read_snapshot(|database| find_invoice(database, reference))?;
        let is_opener = stored.opener_id == Some(self.opener_id) || !Guard::Opener.is_enabled();
        match (stored.phase, stored.settlement) {
            (Phase::Paid(_), None) => {
                let is_permitted = is_opener || can_release(stored.nonce, &stored.to_named_sale(is_terminal_running));
                if !is_permitted {
                    self.mark_recorded(reference)?;
                }
                Ok(is_permitted)
            }
            // The terminal has restarted since the sale was opened, and this process has not.
            (Phase::Paid(sequence), Some(Settlement::Pending)) if is_opener => self.commit_write(|transaction| {
                // An accepted payment can be older than the sale.
                let is_accepted =
                    read_record_page(transaction, sequence, 1)?.iter().any(|it| it.accepted_reference.is_some());
                if is_accepted || find_invoice(transaction, reference)?.settlement != Some(Settlement::Pending) {
                    return Ok(false);
                }
                set_settlement(transaction, &stored.invoice.reference, None)?;
                Ok(true)
            }),
            _ => Ok(false),
        }
    }

    /// Lists a released sale for settlement. A caller that still awaits it shows that the release may have reached nobody.
    fn mark_recorded(&self, reference: &ShortBytes) -> Result<(), StorageError> {
        let result = self.commit_write(|transaction| {
            let stored = find_invoice(transaction, reference)?;
            if matches!((stored.phase, stored.settlement), (Phase::Paid(_), None)) {
                set_settlement(transaction, &stored.invoice.reference, Some(Settlement::Pending))?;
            }
            Ok(())
        });
        match result {
            // The database of an earlier release has no settlements, and can only be read.
            Err(StorageError::NeedsUpgrade) => Ok(()),
            result => result,
        }
    }

    /// Returns the stored state of the invoice `reference`. A restored backup repeats it, so see [`Self::confirm_release`].
    ///
    /// # Errors
    /// Returns [`StorageError`] if it does not exist.
    pub fn read_invoice(&self, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
        self.reader.read_snapshot(|database| read_state(database, reference))
    }

    /// As [`Self::read_invoice`], but gives a terminal that was idle the time to audit an invoice that has just been opened.
    ///
    /// # Errors
    /// As [`Self::read_invoice`].
    pub async fn wait_for_first_audit(&mut self, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
        let opening_time_ms = self.reader.read_snapshot(|database| find_invoice(database, reference))?.opening_time_ms;
        let is_overdue = || get_unix_time_ms().abs_diff(opening_time_ms) > FIRST_AUDIT_TIMEOUT_MS;
        self.wait_until(reference, |state| state.status != InvoiceStatus::Unknown || is_overdue()).await
    }

    /// Waits until `condition` holds for the invoice `reference`, for example until [`InvoiceStatus::is_outcome`].
    ///
    /// # Errors
    /// As [`Self::read_invoice`].
    pub async fn wait_until(
        &mut self,
        reference: &ShortBytes,
        mut condition: impl FnMut(&InvoiceState) -> bool,
    ) -> Result<InvoiceState, StorageError> {
        let (mut state, mut read_time) = (self.read_invoice(reference)?, Instant::now());
        loop {
            if condition(&state) {
                return Ok(state);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            // A terminal that hangs within a commit keeps the database locked.
            match self.reader.stored.run_without_waiting(|| self.read_invoice(reference)) {
                Err(StorageError::Busy) if state.status.is_outcome() => {}
                Err(StorageError::Busy) if read_time.elapsed() <= Duration::from_millis(MAX_AUDIT_AGE_MS) => {}
                Err(StorageError::Busy) => state.status = InvoiceStatus::Unknown,
                result => (state, read_time) = (result?, Instant::now()),
            }
        }
    }

    /// Cancels the invoice `reference` unless it has ended, and returns its state. A later payment for it is parked.
    ///
    /// # Errors
    /// Returns [`InvoiceError::Paid`] if a payment came first.
    pub fn cancel_invoice(&self, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
        self.commit_write(|transaction| {
            let stored = find_invoice(transaction, reference)?;
            match check_open(&stored) {
                Ok(()) => set_phase(transaction, &stored.invoice.reference, Phase::Cancelled)?,
                Err(InvoiceError::Ended { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            read_state(transaction, reference)
        })
    }

    /// Settles the open invoice `reference` with the parked payments `sequences`, whatever their references are, or with
    /// all that have its reference if `sequences` is empty. The result is [`InvoiceStatus::Paid`], and the caller releases
    /// the goods, if the running terminal has seen the opening of the invoice and of each payment's sale. Otherwise it is
    /// [`InvoiceStatus::Recorded`], because a backup can lack an earlier acceptance.
    ///
    /// It blocks for a few slots, while it searches for refunds up to the time of the call. The terminal can be on the
    /// blocked thread, so it asks that terminal's gateways itself, and waits for the terminal only if they do not serve it.
    ///
    /// # Errors
    /// Returns [`InvoiceError`] if the invoice is not open, or the payments are unusable, below its price or possibly
    /// refunded.
    pub fn accept_payments(&self, reference: &ShortBytes, sequences: &[u64]) -> Result<InvoiceState, StorageError> {
        // The caller's thread can be within a runtime, which forbids a second one.
        let mut checkout = Self::open(&self.path)?.with_gateways(self.gateways.clone());
        let run_acceptance = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime
                .map_err(StorageError::from_io(&checkout.path))?
                .block_on(checkout.search_and_accept(reference, sequences, true))
        };
        let result = std::thread::scope(|scope| scope.spawn(run_acceptance).join());
        result.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// As [`Self::accept_payments`], without blocking. A running terminal makes the search, and has about 13 s
    /// for its audit and as long for the receipts.
    ///
    /// # Errors
    /// As [`Self::accept_payments`].
    pub async fn audit_and_accept_payments(
        &mut self,
        reference: &ShortBytes,
        sequences: &[u64],
    ) -> Result<InvoiceState, StorageError> {
        self.search_and_accept(reference, sequences, false).await
    }

    /// The last step of an acceptance, for a model whose terminal has just audited.
    #[cfg(test)]
    pub(crate) fn accept_audited_payments(
        &self,
        reference: &ShortBytes,
        sequences: &[u64],
    ) -> Result<InvoiceState, StorageError> {
        self.commit_acceptance(reference, sequences, |database, payment| check_unrefunded(database, payment, u64::MAX))
    }

    async fn search_and_accept(
        &mut self,
        reference: &ShortBytes,
        sequences: &[u64],
        is_blocking: bool,
    ) -> Result<InvoiceState, StorageError> {
        let call_time_ms = get_unix_time_ms();
        let (payments, chain_time_ms) = self.commit_write(|transaction| {
            let payments = select_payments(transaction, &find_payable_invoice(transaction, reference)?, sequences)?;
            Ok((payments, request_later_audit(transaction)?))
        })?;
        let sequences: Vec<_> = payments.iter().map(|payment| payment.sequence).collect();
        let slot_duration =
            Duration::from_millis(read_light_client(&self.reader.stored)?.get_parameters().slot_duration_ms);
        let timeout = REFUND_AUDIT_TIMEOUT + 4 * slot_duration;
        let is_stopped = !self.is_terminal_running()?;
        let mut search = None;
        if is_stopped || is_blocking {
            let snapshot = self.reader.stored.unchecked_transaction()?;
            search = RefundCheck::create(&snapshot, self.gateways.as_ref(), payments[0].block.height)?;
        }
        if let Some(mut search) = search {
            let result = search.check_unrefunded(&payments, chain_time_ms, timeout).await;
            store_conflict(&self.path, search.client.get_light_client())?;
            if !matches!(result, Err(InvoiceError::NoCurrentAudit(_))) {
                result?;
                return self.commit_acceptance(reference, &sequences, |_, _| Ok(()));
            }
        }
        let (mut deadline, mut error) = (Instant::now() + timeout, InvoiceError::NoCurrentAudit(sequences[0]));
        let mut end_sequence = None;
        let chain_time_ms = correct_min_time_ms(chain_time_ms, call_time_ms, read_clock_error_ms(&self.reader.stored)?);
        while !is_stopped && Instant::now() < deadline {
            // An account that keeps sending always has unexamined receipts. Those after this audit follow the call.
            if end_sequence.is_none() && read_audit_record(&self.reader.stored)?.block_time_ms >= chain_time_ms {
                end_sequence = Some(read_next_outgoing_sequence(&self.reader.stored)?);
                // A silent gateway delays the cross-check of the audit, and then that of the receipts.
                deadline = Instant::now() + timeout;
            }
            if let Some(end_sequence) = end_sequence {
                let check_payment =
                    |database: &Connection, payment: &Payment| check_unrefunded(database, payment, end_sequence);
                match self.commit_acceptance(reference, &sequences, check_payment) {
                    Err(StorageError::Invoice(gap_error @ InvoiceError::RefundGap { .. })) => error = gap_error,
                    result => return result,
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(error.into())
    }

    fn commit_acceptance(
        &self,
        reference: &ShortBytes,
        sequences: &[u64],
        check_payment: impl Fn(&Connection, &Payment) -> Result<(), StorageError>,
    ) -> Result<InvoiceState, StorageError> {
        let is_terminal_running = self.is_terminal_running()?;
        self.commit_write(|transaction| {
            let stored = find_payable_invoice(transaction, reference)?;
            let name = &stored.invoice.reference;
            let payments = select_payments(transaction, &stored, sequences)?;
            for payment in &payments {
                check_payment(transaction, payment)?;
                mark_accepted(transaction, payment.sequence, name)?;
            }
            set_phase(transaction, name, Phase::Paid(payments[payments.len() - 1].sequence))?;
            if !is_release(transaction, &stored, &payments, is_terminal_running)? {
                set_settlement(transaction, name, Some(Settlement::Pending))?;
            }
            read_state(transaction, reference)
        })
    }
}

fn check_unfrozen(database: &Connection) -> Result<(), StorageError> {
    if read_light_client(database)?.get_conflict().is_some() { Err(InvoiceError::Frozen.into()) } else { Ok(()) }
}

fn find_payable_invoice(database: &Connection, reference: &ShortBytes) -> Result<StoredInvoice, StorageError> {
    check_unfrozen(database)?;
    let stored = find_invoice(database, reference)?;
    Ok(check_open(&stored).map(|()| stored)?)
}

fn check_open(stored: &StoredInvoice) -> Result<(), InvoiceError> {
    let reference = describe_reference(&stored.invoice.reference);
    match stored.phase {
        Phase::Open => Ok(()),
        Phase::Paid(sequence) => Err(InvoiceError::Paid { reference, sequence }),
        phase => Err(InvoiceError::Ended { reference, status: phase.get_name() }),
    }
}
