//! The chain as the npm package proves it, one request at a time.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use futures_channel::oneshot;
use serde::Serialize;
use tilbury_orders::{
    Account, AttemptResult, Audit, Chain, FinalReceipt, OrderError, Part, Progress, ReceiptPage, ReceiptSource,
    Submission,
};
use tilbury_types::{Height, KeyId, KeyedReceiptId, TransactionId};

/// What a run needs from the gateways.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub(super) enum Request {
    /// The sender's account before a block above `after_height`.
    Audit { after_height: Height },
    /// The first receipt of the key with which `id` starts.
    Key { id: TransactionId, is_thorough: bool },
    /// The sender's receipts from `from_sequence` on.
    Receipts { from_sequence: u64 },
    /// The submission of the payment at `index`, and its first receipt.
    Submission { index: usize },
}

pub(super) enum Answer {
    Audit(Audit),
    /// Without any, a gateway claims that there are none.
    Receipts(Vec<FinalReceipt>),
    Pruned,
    /// No gateway has answered before the call's timeout.
    TimedOut,
}

struct HostState {
    time_ms: u64,
    audit: Arc<Audit>,
    next_request_id: u32,
    new_requests: Vec<(u32, Request)>,
    answer_senders: HashMap<u32, oneshot::Sender<Answer>>,
}

/// What the runs of one call share.
pub(super) struct Host {
    account: Account,
    state: Mutex<HostState>,
}

impl Host {
    pub(super) fn new(account: Account) -> Self {
        // Most runs need no audit. This one is from before every block, so it proves nothing.
        let audit =
            Arc::new(Audit { record: Default::default(), height: Height(0), timestamp_ms: 0, protocol_version: 0 });
        let state = HostState {
            time_ms: 0,
            audit,
            next_request_id: 0,
            new_requests: Vec::new(),
            answer_senders: HashMap::new(),
        };
        Self { account, state: state.into() }
    }

    fn lock_state(&self) -> MutexGuard<'_, HostState> {
        self.state.lock().expect("a panic ends the module")
    }

    pub(super) fn set_time(&self, time_ms: u64) {
        self.lock_state().time_ms = time_ms;
    }

    pub(super) fn take_requests(&self) -> Vec<(u32, Request)> {
        std::mem::take(&mut self.lock_state().new_requests)
    }

    pub(super) fn answer_request(&self, request_id: u32, answer: Answer) {
        let sender = self.lock_state().answer_senders.remove(&request_id);
        sender.map(|sender| sender.send(answer));
    }

    async fn send_request(&self, request: Request) -> Answer {
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.lock_state();
            let request_id = state.next_request_id;
            state.next_request_id += 1;
            state.answer_senders.insert(request_id, sender);
            state.new_requests.push((request_id, request));
        }
        receiver.await.unwrap_or(Answer::TimedOut)
    }
}

/// The chain of the payment at `index`.
pub(super) struct PaymentChain {
    pub(super) host: Arc<Host>,
    pub(super) index: usize,
}

impl PaymentChain {
    /// Returns the part whose first receipt answers `request`. With `is_keyed`, that receipt's ID has its number of legs.
    async fn request_part(&self, request: Request, is_keyed: bool) -> Result<Option<Part>, OrderError> {
        let Answer::Receipts(mut receipts) = self.host.send_request(request).await else {
            return Err(OrderError::TimedOut);
        };
        let Some(first) = receipts.first() else { return Ok(None) };
        let leg_count = if is_keyed { u64::from(first.parse_id().leg_count) } else { 1 };
        let first_sequence = first.receipt.outgoing_sequence;
        while (receipts.len() as u64) < leg_count {
            match self.fetch_receipts(first_sequence + receipts.len() as u64, first_sequence + leg_count - 1).await? {
                ReceiptPage::Receipts(page) if !page.is_empty() => receipts.extend(page),
                _ => return Err(OrderError::KeyUsed),
            }
        }
        Ok(Some(receipts.into()))
    }
}

impl ReceiptSource for PaymentChain {
    type Error = OrderError;

    fn get_audit(&self) -> Arc<Audit> {
        self.host.lock_state().audit.clone()
    }

    async fn fetch_settled_audit(&self) -> Result<Arc<Audit>, OrderError> {
        let request = Request::Audit { after_height: self.get_audit().height };
        let Answer::Audit(audit) = self.host.send_request(request).await else { return Err(OrderError::TimedOut) };
        let mut state = self.host.lock_state();
        if audit.height > state.audit.height {
            state.audit = audit.into();
        }
        Ok(state.audit.clone())
    }

    async fn fetch_receipts(&self, first_sequence: u64, last_sequence: u64) -> Result<ReceiptPage, OrderError> {
        match self.host.send_request(Request::Receipts { from_sequence: first_sequence }).await {
            Answer::Receipts(mut receipts) => {
                receipts.retain(|it| it.receipt.outgoing_sequence <= last_sequence);
                Ok(ReceiptPage::Receipts(receipts))
            }
            Answer::Pruned => Ok(ReceiptPage::Pruned { first_retained_sequence: first_sequence + 1 }),
            _ => Err(OrderError::TimedOut),
        }
    }
}

impl Chain for PaymentChain {
    fn get_account_settings(&self) -> &Account {
        &self.host.account
    }

    fn get_local_time_ms(&self) -> u64 {
        self.host.lock_state().time_ms
    }

    async fn find_part(&self, key_id: &KeyId, is_thorough: bool) -> Result<Option<Part>, OrderError> {
        let prefix = key_id.compute_receipt_prefix(&self.host.account.chain_id, &self.host.account.address);
        let id = KeyedReceiptId { prefix, deadline_s: 0, leg_count: 0, leg_index: 0 }.to_id();
        self.request_part(Request::Key { id, is_thorough }, true).await
    }

    async fn submit_part(&self, submission: Submission, _: usize) -> AttemptResult {
        let is_keyed = !matches!(submission, Submission::Signed { key: None, .. });
        match self.request_part(Request::Submission { index: self.index }, is_keyed).await {
            Ok(part) => part.map_or(AttemptResult::Unanswered, AttemptResult::Executed),
            Err(error) => AttemptResult::NotSent(error.to_string()),
        }
    }

    fn report_progress(&self, _: impl FnOnce() -> Progress) {}
}
