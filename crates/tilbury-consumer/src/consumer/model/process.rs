//! One process of a consumer, without its network code.

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;

use rusqlite::Connection;
use tilbury_api::{ReceiptStream, ServerMessage};

use super::chain::{Chain, LANE};
use crate::consumer::recorder::Recorder;
use crate::{Completeness, ConsumerDatabase, ConsumerSetup, Outcome, Payment, PaymentHandler, PaymentRecord, Terminal};
use tilbury_client::internal::{AcceptedMessage, Cursor, DEFAULT_MAX_STALENESS, check_age};
use tilbury_client::{Event, EventKind, StateStore, StorageError, get_unix_time_ms};

/// A terminal whose write fails after it has applied a payment, while `is_failing` is set.
pub(super) struct FallibleTerminal {
    is_failing: Rc<Cell<bool>>,
}

impl PaymentHandler for FallibleTerminal {
    const ROLE: &str = Terminal::ROLE;
    const SCHEMA: &str = Terminal::SCHEMA;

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
}

pub(super) struct Process {
    pub(super) recorder: Recorder<FallibleTerminal>,
    pub(super) cursor: Cursor,
    pub(super) is_write_failing: Rc<Cell<bool>>,
}

impl Process {
    pub(super) fn start(chain: &Chain, path: &Path, first_sequence: Option<u64>) -> Result<Self, StorageError> {
        let (address, light_client) = (chain.address, chain.blocks.create_client());
        let setup = ConsumerSetup { light_client, address, lane: LANE, first_sequence };
        let marker_directory = Some(path.with_file_name("state")).filter(|path| !path.is_file());
        let database =
            ConsumerDatabase::open_with_marker_directory::<Terminal>(path, &setup, marker_directory.as_deref())?;
        let (light_client, is_write_failing) = (database.load_light_client()?, Rc::default());
        let handler = FallibleTerminal { is_failing: Rc::clone(&is_write_failing) };
        let (recorder, next_sequence) = Recorder::new(database, handler)?;
        let cursor = Cursor::new(light_client, ReceiptStream::Incoming { address, lane: LANE }, next_sequence);
        Ok(Self { recorder, cursor, is_write_failing })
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
        self.recorder.commit_events(&[Event::new(kind, 0)], &self.cursor.light_client, self.cursor.next_sequence)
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
