//! The functions of `tilbury-terminal`. The input is a JSON array of the arguments. The caller holds all state, so a
//! function that changes its first argument returns it.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tilbury_terminal::audit::{AuditRecord, Backlog, DEFAULT_MAX_STALENESS_MS, compute_max_block_age_ms};
use tilbury_terminal::clock::{ChainClock, TimeSample};
use tilbury_terminal::gaps::Position;
use tilbury_terminal::invoice::{
    AssetAmount, IncomingPayment, Lifetime, NamedInvoice, UnresolvedPayment, compute_expiry_ms, select_payments,
};
use tilbury_terminal::refunds::RefundSearch;
use tilbury_terminal::sale::{self, Decision, NamedSale, Nonce};
use tilbury_terminal::start::StartCheck;

use crate::error::CallError;

/// JavaScript identifies an asset by its code.
type AssetCode = String;

fn call_with_json<A: DeserializeOwned, R: Serialize>(input: &[u8], function: fn(A) -> R) -> Result<Vec<u8>, CallError> {
    let arguments = serde_json::from_slice(input).map_err(CallError::from_input)?;
    serde_json::to_vec(&function(arguments)).map_err(CallError::from_input)
}

/// Runs the function `name`, if there is one.
pub(crate) fn apply_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    [apply_clock_rule, apply_lane_rule, apply_invoice_rule, apply_sale_rule, apply_refund_rule]
        .into_iter()
        .find_map(|apply| apply(name, input))
}

fn apply_clock_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    Some(match name {
        b"create_clock" => call_with_json(input, |(settings,)| (ChainClock::new(settings, 0), AuditRecord::default())),
        b"estimate_time" => call_with_json(input, |(clock, now): (ChainClock, _)| clock.estimate_time_ms(now)),
        b"record_audit" => call_with_json(
            input,
            |(mut clock, mut record, block_time_ms, age, now): (ChainClock, AuditRecord, _, _, TimeSample)| {
                record.record_audit(block_time_ms, clock.record_audit(block_time_ms, age, now), now.unix_ms);
                (clock, record)
            },
        ),
        b"set_clock_error" => call_with_json(input, |(mut clock, error_ms, now): (ChainClock, _, _)| {
            clock.set_clock_error(error_ms, now);
            clock
        }),
        b"compute_later_block_time" => {
            call_with_json(input, |(clock, record, now): (ChainClock, AuditRecord, TimeSample)| {
                AuditRecord { clock_offset_ms: clock.compute_offset_ms(now), ..record }
                    .compute_later_block_time_ms(now.unix_ms)
            })
        }
        _ => return None,
    })
}

fn apply_lane_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    Some(match name {
        b"compute_max_block_age" => call_with_json(input, |(slot_duration_ms,)| {
            compute_max_block_age_ms(slot_duration_ms, DEFAULT_MAX_STALENESS_MS)
        }),
        b"record_backlog_page" => {
            call_with_json(input, |(mut backlog, page_length, next_sequence, now_ms): (Backlog, _, _, _)| {
                (backlog.record_page(page_length, next_sequence, now_ms), backlog)
            })
        }
        b"skip_to_sequence" => call_with_json(input, |(mut position, sequence): (Position, _)| {
            position.skip_to_sequence(sequence);
            position
        }),
        b"record_payments" => call_with_json(input, |(mut position, range): (Position, _)| {
            position.record_payments(range).then_some(position)
        }),
        b"create_start_check" => {
            call_with_json(input, |(sequence, gateway_count, slot_duration_ms, finalized_time_ms, now_ms)| {
                StartCheck::new(sequence, gateway_count, slot_duration_ms, finalized_time_ms, now_ms)
            })
        }
        b"check_start_audit" => call_with_json(input, |(mut check, audit, payment, now): (StartCheck, _, _, _)| {
            (check.check_audit(audit, payment, now), check)
        }),
        _ => return None,
    })
}

fn apply_invoice_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    Some(match name {
        b"compute_expiry" => call_with_json(input, |(time_ms, validity_ms)| compute_expiry_ms(time_ms, validity_ms)),
        b"has_expired" => call_with_json(input, |(lifetime, position, until_ms): (Lifetime, Position, _)| {
            lifetime.has_expired(position.get_first_complete_sequence(), until_ms)
        }),
        b"find_unpaid_time" => {
            call_with_json(input, |(lifetime, position, record, now_ms): (Lifetime, Position, _, _)| {
                lifetime.find_unpaid_time_ms(position.get_first_complete_sequence(), record, now_ms)
            })
        }
        b"select_payments" => call_with_json(
            input,
            |(price, candidates, sequences): (AssetAmount<AssetCode>, Vec<UnresolvedPayment<_>>, Vec<_>)| {
                select_payments(&price, candidates, &sequences)
            },
        ),
        _ => return None,
    })
}

/// A [`NamedSale`] whose nonce is text.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct SaleFields {
    invoice: NamedInvoice<AssetCode>,
    nonce: Option<String>,
    is_of_current_run: bool,
}

fn parse_nonce(text: Option<String>) -> Option<Nonce> {
    text?.as_bytes().try_into().ok()
}

fn format_text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into_owned()
}

fn apply_sale_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    Some(match name {
        b"get_sale_limits" => call_with_json(input, |[]: [(); 0]| {
            (sale::MAX_NAME_LENGTH, sale::DEFAULT_VALIDITY_MS, sale::MAX_VALIDITY_MS)
        }),
        b"encode_nonce" => {
            call_with_json(input, |(bytes,)| format_text(&sale::encode_nonce(u64::from_le_bytes(bytes))))
        }
        b"split_reference" => call_with_json(input, |(reference,): (String,)| {
            let (name, nonce) = sale::split_reference(reference.as_bytes());
            (format_text(name), nonce.map(|nonce| format_text(&nonce)))
        }),
        // The result is the parked reason, and whether the payment releases goods.
        b"decide_payment" => {
            call_with_json(input, |(payment, nonce, fields): (IncomingPayment<AssetCode>, _, Option<SaleFields>)| {
                let named_sale = fields.map(|SaleFields { invoice, nonce, is_of_current_run }| NamedSale {
                    invoice,
                    nonce: parse_nonce(nonce),
                    is_of_current_run,
                });
                match sale::decide_payment(&payment, parse_nonce(nonce), named_sale.as_ref()) {
                    Decision::Park(reason) => (Some(reason), false),
                    decision => (None, decision == Decision::Release),
                }
            })
        }
        _ => return None,
    })
}

fn apply_refund_rule(name: &[u8], input: &[u8]) -> Option<Result<Vec<u8>, CallError>> {
    Some(match name {
        b"count_outgoing_receipts" => call_with_json(input, |(mut search, count, time_ms): (RefundSearch, _, _)| {
            search.record_audit(count, time_ms);
            search
        }),
        b"remove_examined_range" => call_with_json(input, |(mut search, range, time_ms): (RefundSearch, _, _)| {
            search.remove_range(range, time_ms);
            search
        }),
        b"retain_refund_candidates" => call_with_json(input, |(mut search, time_ms): (RefundSearch, _)| {
            search.retain_candidates(time_ms);
            search
        }),
        _ => return None,
    })
}
