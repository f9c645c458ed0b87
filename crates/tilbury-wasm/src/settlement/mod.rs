//! Runs the engine of [`tilbury_orders`] for the signed payments of `packages/verifier/settlement.js`.
//!
//! The module cannot send a request. So each call polls the runs, and returns their requests and results. The package
//! answers each request in a later call, with receipts and accounts that this module has verified.

mod host;
mod stored_payment;
mod views;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tilbury_orders::{Account, EarlierOrders};
use tilbury_types::{Address, AssetRecord, ChainId};

use self::host::{Host, Request};
use self::stored_payment::{PaymentResult, StoredPayment};
use self::views::AnswerView;
use crate::error::CallError;

thread_local! {
    /// By the package's number for each running call.
    static SETTLEMENTS: RefCell<BTreeMap<u32, Settlement>> = const { RefCell::new(BTreeMap::new()) };
}

struct Settlement {
    host: Arc<Host>,
    runs: FuturesUnordered<LocalBoxFuture<'static, PaymentResult>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Start {
    sender: Address,
    /// The earliest time of a block that describes the present.
    since_ms: u64,
    gateway_count: usize,
    payments: Vec<StoredPayment>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct StepInput {
    settlement_id: u32,
    start: Option<Start>,
    /// By the ID of their requests.
    #[serde(default)]
    answers: Vec<(u32, AnswerView)>,
    /// Whether to drop the runs, as after an error of the client.
    #[serde(default)]
    is_ended: bool,
}

#[derive(Default, Serialize)]
struct StepOutput {
    requests: Vec<(u32, Request)>,
    results: Vec<PaymentResult>,
}

/// Records that a run can continue without an answer.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Settlement {
    fn start(chain_id: ChainId, export_time_ms: Option<u64>, start: Start) -> Result<Self, CallError> {
        // A payment that was signed after the changeover has been compared with its list.
        let is_before_changeover = start.payments.iter().any(|payment| payment.is_id_enforced == Some(false));
        let host = Arc::new(Host::new(Account {
            chain_id,
            address: start.sender,
            earlier_orders: if is_before_changeover { EarlierOrders::Unknown } else { EarlierOrders::None },
            recent_keys: Default::default(),
            export_time_ms,
            validity: std::time::Duration::from_millis(tilbury_types::MAX_OFFLINE_VALIDITY_MS),
            gateway_count: start.gateway_count,
        }));
        let start_run = |(index, payment): (usize, StoredPayment)| {
            Ok(payment.decode_order(&start.sender)?.settle_order(host.clone(), index, start.since_ms).boxed_local())
        };
        let runs = start.payments.into_iter().enumerate().map(start_run).collect::<Result<_, CallError>>()?;
        Ok(Self { host, runs })
    }

    /// Polls the runs until each waits for an answer.
    fn poll_runs(&mut self) -> StepOutput {
        let flag = Arc::<WakeFlag>::default();
        let waker = Waker::from(flag.clone());
        let mut results = Vec::new();
        loop {
            match self.runs.poll_next_unpin(&mut Context::from_waker(&waker)) {
                Poll::Ready(Some(result)) => results.push(result),
                Poll::Pending if flag.0.swap(false, Ordering::Relaxed) => {}
                _ => return StepOutput { requests: self.host.take_requests(), results },
            }
        }
    }
}

/// Starts, continues or ends the settlement that the JSON `input` names, and returns its new requests and results as JSON.
pub(crate) fn advance_settlement(
    chain_id: ChainId,
    export_time_ms: Option<u64>,
    assets: &[AssetRecord],
    input: &[u8],
    now_ms: u64,
) -> Result<Vec<u8>, CallError> {
    let input: StepInput = serde_json::from_slice(input)
        .map_err(|error| CallError::from_input(format_args!("invalid payment: {error}")))?;
    let stored = SETTLEMENTS.with_borrow_mut(|settlements| settlements.remove(&input.settlement_id));
    let started = input.start.map(|start| Settlement::start(chain_id, export_time_ms, start)).transpose()?;
    let mut output = StepOutput::default();
    if let Some(mut settlement) = started.or(stored).filter(|_| !input.is_ended) {
        settlement.host.set_time(now_ms);
        for (request_id, view) in input.answers {
            settlement.host.answer_request(request_id, view.parse_answer(assets)?);
        }
        output = settlement.poll_runs();
        SETTLEMENTS.with_borrow_mut(|settlements| settlements.insert(input.settlement_id, settlement));
    }
    Ok(serde_json::to_vec(&output).expect("every key is a string"))
}
