//! The sales of a terminal, from any process that can open its database.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::{Connection, params};
use tilbury_terminal::audit::MAX_AUDIT_AGE_MS;
use tilbury_terminal::invoice::{Phase, compute_expiry_ms};
use tilbury_types::{Address, Lane, Reference, ShortBytes};
use tokio::time::Instant;

use super::Terminal;
use super::acceptance::{RefundCheck, check_unrefunded, correct_min_time_ms, select_payments};
use super::invoices::{Invoice, StoredInvoice, describe_reference, insert_invoice, read_invoice, set_phase};
use crate::consumer::{
    PositionPublisher, add_to_checksum, commit_shared_write, create_query_client, open_shared_database, raise_revision,
    read_audit_record, read_clock_error_ms, read_first_complete_sequence, read_first_unprocessed_sequence,
    read_light_client, read_next_outgoing_sequence, read_unrefunded_payments, request_later_audit, store_conflict,
};
use crate::migrations::DatabaseReader;
use crate::{Payment, PaymentRecord};
use tilbury_client::internal::try_lock_file;
use tilbury_client::{GatewayPool, InvoiceError, PaymentRequest, StorageError, SubscriptionConfig, get_unix_time_ms};

/// Time in which a terminal that was idle notices a new invoice, connects and audits.
const FIRST_AUDIT_TIMEOUT_MS: u64 = 3_000;
/// Time beyond the finality lag in which a running terminal audits a new block, and verifies the account's receipts.
const REFUND_AUDIT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// What is known of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InvoiceStatus {
    /// No block before this Unix time has paid it, and the terminal is following the chain.
    Open {
        /// The time of the latest audited block.
        unpaid_until_ms: u64,
    },
    /// The goods are released.
    Paid {
        /// The payment that released them, or the last of those that were accepted.
        sequence: u64,
    },
    /// It was cancelled before the terminal processed a payment for it.
    Cancelled,
    /// The lane is proven complete up to a block after the expiry, and no payment settled it.
    Expired,
    /// It may be paid: the terminal is not running, has no current proof, or lacks payments since the invoice was opened.
    Unknown,
}

impl InvoiceStatus {
    /// Returns `open`, `paid`, `cancelled`, `expired` or `unknown`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Open { .. } => "open",
            Self::Paid { .. } => "paid",
            Self::Cancelled => "cancelled",
            Self::Expired => "expired",
            Self::Unknown => "unknown",
        }
    }

    /// Returns whether the status never changes again.
    pub fn is_outcome(self) -> bool {
        !matches!(self, Self::Open { .. } | Self::Unknown)
    }
}

/// An invoice with its status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InvoiceState {
    /// Its price, reference and expiry, and where to pay.
    pub request: PaymentRequest,
    /// What is known of it.
    pub status: InvoiceStatus,
    /// The parked payments with its reference that are neither accepted nor refunded.
    pub parked_payments: Vec<PaymentRecord>,
}

/// Returns a reference of 80 random bits, which a spreadsheet does not take for a number.
pub fn generate_reference() -> ShortBytes {
    let text = format!("INV-{:020X}", rand::random::<u128>() >> 48);
    ShortBytes::new(text.as_bytes()).expect("24 bytes fit in a reference")
}

/// Opens, follows and ends the invoices of a [`Terminal`], which can be running in this process or in another.
pub struct Checkout {
    reader: DatabaseReader,
    path: PathBuf,
    marker_directory: Option<PathBuf>,
    gateways: Option<GatewayPool>,
}

impl Checkout {
    /// Opens the database at `path`, which a terminal has created. Only the methods that write change its format.
    ///
    /// # Errors
    /// Returns [`StorageError`] if `path` is not a writable database of a terminal.
    pub fn open(path: &Path) -> Result<Self, StorageError> {
        let path = path.canonicalize().map_err(StorageError::from_io(path))?;
        Ok(Self {
            reader: DatabaseReader::new(open_shared_database::<Terminal>(&path)?),
            path,
            marker_directory: None,
            gateways: None,
        })
    }

    /// Sets the absolute directory of [`crate::ConsumerDatabase::open_with_marker_directory`], for a database that does not
    /// name one, such as a restored backup of an earlier release.
    #[must_use]
    pub fn with_marker_directory(self, marker_directory: Option<PathBuf>) -> Self {
        Self { marker_directory, ..self }
    }

    /// Sets the gateways that an acceptance or a cancellation asks instead of the terminal's, whose credentials the database does not store.
    /// Those block their thread, so they must share no connection with a client on that thread.
    #[must_use]
    pub fn with_gateways(self, gateways: Option<GatewayPool>) -> Self {
        Self { gateways, ..self }
    }

    fn commit_write<T>(&self, write: impl FnOnce(&Connection) -> Result<T, StorageError>) -> Result<T, StorageError> {
        commit_shared_write(&self.reader.stored, &self.path, self.marker_directory.as_deref(), write)
    }

    /// Opens `invoice` for a new sale, and returns the request that pays it. With a `validity`, it expires that long
    /// after the chain's present time. Repeating an open invoice returns its first request.
    ///
    /// # Errors
    /// Returns [`StorageError`] if the reference belongs to an invoice that has ended, or that has other terms.
    pub fn open_invoice(&self, invoice: &Invoice, validity: Option<Duration>) -> Result<PaymentRequest, StorageError> {
        self.commit_write(|transaction| {
            check_unfrozen(transaction)?;
            if let Some(stored) = read_invoice(transaction, &invoice.reference)? {
                check_open(&stored)?;
                if stored.lifetime.expiry_ms.is_some() != validity.is_some() {
                    return Err(InvoiceError::ExpiryConflict(describe_reference(&invoice.reference)).into());
                }
            }
            let time_ms = read_audit_record(transaction)?.estimate_chain_time_ms(get_unix_time_ms());
            let expiry_ms = validity.map(|validity| compute_expiry_ms(time_ms, validity.as_millis() as u64));
            insert_invoice(transaction, invoice, expiry_ms, read_first_unprocessed_sequence(transaction)?)?;
            Ok(read_state(transaction, &invoice.reference)?.request)
        })
    }

    /// Returns the state of the invoice `reference`.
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
    /// It blocks until a gateway has a later position, which would reveal a rollback past the cancellation, or for a few seconds
    /// if none answers. At a stopped terminal, it first asks them whether the database was rolled back.
    ///
    /// # Errors
    /// Returns [`InvoiceError::Paid`] if a payment came first, and [`tilbury_client::PositionError`] after a rollback.
    pub fn cancel_invoice(&self, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
        let (is_open, client) = self.commit_write(|transaction| {
            let is_open = find_invoice(transaction, reference)?.phase == Phase::Open;
            Ok((is_open, create_query_client(transaction, self.gateways.as_ref())?))
        })?;
        let Some(client) = client.filter(|_| is_open) else { return self.commit_cancellation(reference) };
        let pool = client.get_pool().clone();
        self.run_on_own_thread(async |checkout| checkout.cancel_and_publish(reference, pool).await)
    }

    async fn cancel_and_publish(
        &mut self,
        reference: &ShortBytes,
        pool: GatewayPool,
    ) -> Result<InvoiceState, StorageError> {
        let (is_running, config) = (try_lock_file(&self.path).is_err(), SubscriptionConfig::default());
        let mut publisher = PositionPublisher::for_checkout(&self.reader.stored, pool, is_running)?;
        publisher.check_position(&mut self.reader.stored).await?;
        let state = self.commit_cancellation(reference)?;
        if publisher.is_checked() {
            let publication = publisher.prepare_commit(&mut self.reader.stored, Some(0));
            tokio::time::timeout(config.silence_timeout, publication).await.unwrap_or(Ok(()))?;
        } else {
            tracing::warn!(
                "no gateway has answered, so until the terminal's next start, a rollback would reopen the invoice"
            );
        }
        Ok(state)
    }

    fn commit_cancellation(&self, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
        self.commit_write(|transaction| {
            match check_open(&find_invoice(transaction, reference)?) {
                Ok(()) => {
                    set_phase(transaction, reference, Phase::Cancelled).and_then(|()| raise_revision(transaction))?
                }
                Err(InvoiceError::Ended { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            read_state(transaction, reference)
        })
    }

    /// Settles the open invoice `reference` with the parked payments `sequences`, whatever their references are, or with
    /// all that have its reference if `sequences` is empty. The caller releases the goods if it succeeds.
    ///
    /// It blocks for a few slots, while it searches for refunds up to the time of the call. The terminal can be on the
    /// blocked thread, so it asks that terminal's gateways itself, and waits for the terminal only if they do not serve it.
    ///
    /// # Errors
    /// Returns [`InvoiceError`] if the invoice is not open, or the payments are unusable, below its price or possibly
    /// refunded.
    pub fn accept_payments(&self, reference: &ShortBytes, sequences: &[u64]) -> Result<InvoiceState, StorageError> {
        self.run_on_own_thread(async |checkout| checkout.search_and_accept(reference, sequences, true).await)
    }

    /// Runs `action` with another connection to the database. The caller's thread can be within a runtime, which forbids a second one.
    fn run_on_own_thread(
        &self,
        action: impl AsyncFnOnce(&mut Self) -> Result<InvoiceState, StorageError> + Send,
    ) -> Result<InvoiceState, StorageError> {
        let mut checkout = Self::open(&self.path)?
            .with_marker_directory(self.marker_directory.clone())
            .with_gateways(self.gateways.clone());
        let run_action = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.map_err(StorageError::from_io(&checkout.path))?.block_on(action(&mut checkout))
        };
        let result = std::thread::scope(|scope| scope.spawn(run_action).join());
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
        let (timeout, is_stopped) = (REFUND_AUDIT_TIMEOUT + 4 * slot_duration, try_lock_file(&self.path).is_ok());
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
                // A stopped terminal has not asked the gateways whether this database was rolled back.
                let pool = search.client.get_pool().clone();
                let mut publisher = PositionPublisher::for_checkout(&self.reader.stored, pool, false)?;
                let publication =
                    tokio::time::timeout(timeout, publisher.prepare_commit(&mut self.reader.stored, Some(0)));
                publication.await.map_err(|_| InvoiceError::NoCurrentAudit(sequences[0]))??;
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
        self.commit_write(|transaction| {
            let payments = select_payments(transaction, &find_payable_invoice(transaction, reference)?, sequences)?;
            for payment in &payments {
                check_payment(transaction, payment)?;
                let update = "UPDATE payments SET accepted_reference = ? WHERE sequence = ?";
                transaction.prepare_cached(update)?.execute(params![reference.as_slice(), payment.sequence])?;
            }
            add_to_checksum(transaction, payments.len() as u64)?;
            set_phase(transaction, reference, Phase::Paid(payments[payments.len() - 1].sequence))?;
            raise_revision(transaction)?;
            read_state(transaction, reference)
        })
    }
}

fn check_unfrozen(database: &Connection) -> Result<(), StorageError> {
    if read_light_client(database)?.get_conflict().is_some() { Err(InvoiceError::Frozen.into()) } else { Ok(()) }
}

fn find_payable_invoice(database: &Connection, reference: &ShortBytes) -> Result<Invoice, StorageError> {
    check_unfrozen(database)?;
    let stored = find_invoice(database, reference)?;
    Ok(check_open(&stored).map(|()| stored.invoice)?)
}

fn find_invoice(database: &Connection, reference: &ShortBytes) -> Result<StoredInvoice, StorageError> {
    Ok(read_invoice(database, reference)?.ok_or_else(|| InvoiceError::NotFound(describe_reference(reference)))?)
}

fn check_open(stored: &StoredInvoice) -> Result<(), InvoiceError> {
    let reference = describe_reference(&stored.invoice.reference);
    match stored.phase {
        Phase::Open => Ok(()),
        Phase::Paid(sequence) => Err(InvoiceError::Paid { reference, sequence }),
        phase => Err(InvoiceError::Ended { reference, status: phase.get_name() }),
    }
}

fn read_status(database: &Connection, stored: &StoredInvoice) -> Result<InvoiceStatus, StorageError> {
    Ok(match stored.phase {
        Phase::Paid(sequence) => InvoiceStatus::Paid { sequence },
        Phase::Cancelled => InvoiceStatus::Cancelled,
        Phase::Expired => InvoiceStatus::Expired,
        Phase::Open => {
            let (first_sequence, audit) = (read_first_complete_sequence(database)?, read_audit_record(database)?);
            let time_ms = stored.lifetime.find_unpaid_time_ms(first_sequence, audit, get_unix_time_ms());
            time_ms.map_or(InvoiceStatus::Unknown, |unpaid_until_ms| InvoiceStatus::Open { unpaid_until_ms })
        }
    })
}

fn read_state(database: &Connection, reference: &ShortBytes) -> Result<InvoiceState, StorageError> {
    let stored = find_invoice(database, reference)?;
    let (status, Invoice { reference, asset, amount }) = (read_status(database, &stored)?, stored.invoice);
    let (recipient, lane) = database
        .query_row("SELECT address, lane FROM consumer", [], |row| Ok((Address(row.get(0)?), Lane(row.get(1)?))))?;
    let mut parked_payments = read_unrefunded_payments(database)?;
    parked_payments.retain(|record| {
        record.accepted_reference.is_none()
            && record.payment.transfer.reference == Reference::Invoice(reference.clone())
    });
    let request = PaymentRequest { recipient, lane, asset, amount, reference, expiry_ms: stored.lifetime.expiry_ms };
    Ok(InvoiceState { request, status, parked_payments })
}
