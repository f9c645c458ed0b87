//! One process of a consumer, without its network code.

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;

use rusqlite::Connection;
use tilbury_api::{ReceiptStream, ServerMessage};

use super::chain::{Chain, LANE};
use crate::consumer::recorder::Recorder;
use crate::error::StorageError;
use crate::tables::consumer_row::read_pending_first_sequence;
use crate::{Completeness, ConsumerDatabase, ConsumerSetup, Outcome, Payment, PaymentHandler, PaymentRecord, Terminal};
use tilbury_client::internal::{AcceptedMessage, Cursor, DEFAULT_MAX_STALENESS, check_age};
use tilbury_client::{Event, EventKind, StateStore, get_unix_time_ms};

/// A terminal whose write fails after it has applied a payment, while `is_failing` is set.
#[derive(Default)]
pub(super) struct FallibleTerminal {
    pub(super) is_failing: Rc<Cell<bool>>,
}

impl PaymentHandler for FallibleTerminal {
    const ROLE: &str = Terminal::ROLE;
    const SCHEMA: &str = Terminal::SCHEMA;
    const NEEDS_ASSIGNMENT: bool = Terminal::NEEDS_ASSIGNMENT;

    fn handle_payment(&self, database: &Connection, payment: &Payment) -> rusqlite::Result<Outcome> {
        let outcome = Terminal::default().handle_payment(database, payment)?;
        if self.is_failing.get() { Err(rusqlite::Error::InvalidQuery) } else { Ok(outcome) }
    }

    fn read_demand(&self, database: &Connection) -> rusqlite::Result<crate::Demand> {
        Terminal::default().read_demand(database)
    }

    fn handle_audit(&self, database: &Connection, completeness: Completeness) -> rusqlite::Result<()> {
        Terminal::default().handle_audit(database, completeness)
    }

    fn compute_checksum(database: &Connection) -> rusqlite::Result<Option<u64>> {
        Terminal::compute_checksum(database)
    }
}

pub(super) struct Process<H> {
    pub(super) recorder: Recorder<H>,
    pub(super) cursor: Cursor,
}

impl Process<Terminal> {
    pub(super) fn start_terminal(
        chain: &Chain,
        path: &Path,
        first_sequence: Option<u64>,
    ) -> Result<Self, StorageError> {
        Self::start(chain, path, first_sequence, Terminal::default())
    }
}

impl<H: PaymentHandler> Process<H> {
    pub(super) fn start(
        chain: &Chain,
        path: &Path,
        first_sequence: Option<u64>,
        handler: H,
    ) -> Result<Self, StorageError> {
        let address = chain.address;
        let setup = ConsumerSetup { light_client: chain.blocks.create_client(), address, lane: LANE, first_sequence };
        let database = ConsumerDatabase::open_or_create::<H>(path, &setup)?;
        let light_client = database.load_light_client()?;
        let recorder = Recorder::new(database, handler)?;
        let stream = ReceiptStream::Incoming { address, lane: LANE };
        Ok(Self { cursor: Cursor::new(light_client, stream, recorder.read_next_sequence()?), recorder })
    }

    /// Commits the first payment, if the database needs one and a gateway that has `proven_count` payments proves it. Returns
    /// whether the process can follow the lane.
    pub(super) fn prove_start(&mut self, chain: &Chain, proven_count: u64) -> bool {
        if !self.recorder.needs_start_proof().unwrap() {
            return true;
        }
        let stated_sequence = read_pending_first_sequence(&self.recorder.database.connection).unwrap();
        if stated_sequence > Some(proven_count + 1) {
            return false;
        }
        let proof = chain.blocks.prove_finality(chain.get_finalized_height());
        let block = chain.blocks.create_client().verify_finality(&proof, chain.get_time_ms()).unwrap();
        self.recorder.database.commit_start::<H>(stated_sequence.unwrap_or(proven_count + 1), &block).unwrap();
        self.cursor.next_sequence = self.recorder.return_to_cursor().unwrap();
        true
    }

    /// Verifies and commits `message`, unless the subscription refuses it.
    pub(super) fn deliver_message(&mut self, message: ServerMessage) -> Result<Vec<PaymentRecord>, StorageError> {
        self.verify_message(message).map_or(Ok(Vec::new()), |kind| self.commit_event(kind))
    }

    /// Commits the claim of all gateways that they have pruned the next payment, if that exists.
    pub(super) fn deliver_gap(&mut self, chain: &Chain) {
        let sequence = self.cursor.next_sequence;
        if sequence <= chain.get_payment_count() {
            // A subscription reports a gap only after a proof of a later block.
            let proof = chain.blocks.prove_finality(chain.get_finalized_height());
            self.verify_message(ServerMessage::Finality(proof));
            self.cursor.next_sequence += 1;
            self.commit_event(EventKind::Gap(sequence..=sequence)).unwrap();
        }
    }

    /// Returns the event that `message` causes, or `None` if the subscription refuses it.
    pub(super) fn verify_message(&mut self, message: ServerMessage) -> Option<EventKind> {
        match self.cursor.verify_message(message).ok()? {
            AcceptedMessage::Receipts(verified) => Some(EventKind::Receipts(verified)),
            AcceptedMessage::Account(account) => {
                let age_ms = get_unix_time_ms().saturating_sub(account.get_block().get_timestamp_ms());
                let result = check_age(self.cursor.light_client.get_parameters(), age_ms, DEFAULT_MAX_STALENESS);
                Some(match result {
                    Ok(()) => EventKind::Audited(account),
                    Err(error) => EventKind::Stalled(error, Some(account)),
                })
            }
            AcceptedMessage::Heartbeat(_) | AcceptedMessage::Header { .. } => None,
        }
    }

    pub(super) fn commit_event(&mut self, kind: EventKind) -> Result<Vec<PaymentRecord>, StorageError> {
        let events = [Event::new(kind, 0)];
        let commit = self.recorder.commit_events(&events, &self.cursor.light_client, self.cursor.next_sequence)?;
        if commit.is_interrupted {
            self.cursor.next_sequence = self.recorder.return_to_cursor()?;
        }
        Ok(commit.records)
    }

    /// Commits the account's outgoing receipt `sequence`.
    pub(super) fn examine_refund(&mut self, chain: &Chain, sequence: u64) {
        let stream = ReceiptStream::Outgoing { address: chain.address };
        let mut cursor = Cursor::new(self.cursor.light_client.clone(), stream, sequence);
        if let Ok(AcceptedMessage::Receipts(verified)) = cursor.verify_message(chain.prove_refund(sequence)) {
            self.recorder.commit_refunds(&[verified]).unwrap();
        }
    }

    /// Commits the missing payment `sequence`, which another gateway proves to a copy of the trusted state.
    pub(super) fn fill_payment(&mut self, chain: &Chain, sequence: u64) -> Result<Vec<PaymentRecord>, StorageError> {
        let mut cursor = Cursor::new(self.cursor.light_client.clone(), self.cursor.stream, sequence);
        match chain.prove_payment(sequence).map(|message| cursor.verify_message(message)) {
            Some(Ok(AcceptedMessage::Receipts(verified))) => self.recorder.commit_filled_page(&[verified]),
            _ => Ok(Vec::new()),
        }
    }
}
