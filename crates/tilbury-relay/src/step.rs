//! The report of a mined transaction, which says what the contract's events say.

use std::fmt;

use alloy::primitives::{Address, TxHash};
use alloy::rpc::types::TransactionReceipt;
use alloy::sol_types::SolEventInterface;
use serde::Serialize;

use crate::contract::TilburyBridge::TilburyBridgeEvents;
use crate::parked::get_cause_name;

/// A mined transaction of a relayer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    /// `conflict`, `retry`, `payout`, `parked`, `set_change` or `refresh`.
    pub kind: &'static str,
    /// The transaction.
    pub transaction: TxHash,
    /// The gas that it used.
    pub gas_used: u64,
    /// The sequence numbers of the payments that it paid.
    pub paid: Vec<u64>,
    /// The payments that it parked.
    pub parked: Vec<Parking>,
}

/// A `Parked` event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Parking {
    /// The payment's sequence number.
    pub sequence: u64,
    /// The name of the contract's `Outcome`.
    pub cause: &'static str,
}

impl Step {
    /// Reads the events of `contract` in `receipt`. `kind` is that of the call, which the events can correct.
    pub(crate) fn from_receipt(mut kind: &'static str, contract: Address, receipt: &TransactionReceipt) -> Self {
        let (mut paid, mut parked) = (Vec::<u64>::new(), Vec::<Parking>::new());
        let logs = receipt.logs().iter().filter(|log| log.address() == contract);
        for event in logs.filter_map(|log| TilburyBridgeEvents::decode_log(&log.inner).ok()) {
            match event.data {
                TilburyBridgeEvents::Parked(event) => {
                    parked
                        .push(Parking { sequence: event.sequence.saturating_to(), cause: get_cause_name(event.cause) });
                }
                TilburyBridgeEvents::Processed(event) => {
                    let sequences = event.firstSequence.saturating_to::<u64>()..=event.lastSequence.saturating_to();
                    paid.extend(sequences.take(crate::batch_size::MAX_PAYMENT_COUNT as usize));
                }
                TilburyBridgeEvents::Resolved(event) => paid.push(event.sequence.saturating_to()),
                TilburyBridgeEvents::Frozen(_) => kind = "conflict",
                _ => {}
            }
        }
        paid.retain(|sequence| parked.iter().all(|parking| parking.sequence != *sequence));
        if paid.is_empty() && !parked.is_empty() {
            kind = "parked";
        }
        Self { kind, transaction: receipt.transaction_hash, gas_used: receipt.gas_used, paid, parked }
    }
}

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}, {} gas", self.kind, self.transaction, self.gas_used)?;
        if !self.paid.is_empty() || !self.parked.is_empty() {
            write!(formatter, "; {} paid, {} parked", self.paid.len(), self.parked.len())?;
        }
        self.parked
            .iter()
            .try_for_each(|Parking { sequence, cause }| write!(formatter, "\n  #{sequence} is parked: {cause}"))
    }
}
