//! Signs as many rows as can still be sent before they expire.

use std::collections::HashSet;

use rayon::prelude::*;
use tilbury_types::SINGLE_USE_SALT_LIFETIME_MS;

use super::batch::Batch;
use super::chain::Chain;
use super::error::PayError;
use super::expiry::choose_expiry;
use super::history::History;
use super::identity::BatchSigner;
use super::journal::Attempt;
use super::plan::{PayableRow, Plan, RowState};
use super::refund_lock::{LOCK_INDEX, has_refund_lock};
use super::review::Review;
use super::sender::Sender;
use super::signer::Signer;

/// A chunk ends when its signatures have taken the validity divided by this.
const SIGNING_TIME_DIVISOR: u32 = 4;

/// Returns the payable rows of `plan` that have not failed in the run of `review`, and for which `signer` has a new
/// transaction. An offline transaction cannot be signed anew, and its ID has only one fate.
pub(super) fn list_signable_rows<'a>(
    (review, signer): (&Review<'a>, &BatchSigner),
    batch: &'a Batch,
    plan: &Plan,
) -> Vec<PayableRow<'a>> {
    let attempts = batch.get_attempts();
    let signed_attempts = review.signed_attempts.iter().map(|index| &attempts[*index]);
    let failed_salts: HashSet<_> =
        signed_attempts.filter_map(|attempt| attempt.fate?.get_code().map(|_| attempt.transaction.body.salt)).collect();
    let mut rows = plan.list_payable_rows(review.rows, attempts);
    rows.retain(|row| !row.unpaid_attempt.is_some_and(|attempt| failed_salts.contains(&attempt.transaction.body.salt)));
    if let Signer::Offline(file) = &review.sender.signer {
        let known_ids: HashSet<_> = attempts.iter().map(|attempt| attempt.id).collect();
        rows.retain(|PayableRow { row, occurrence, .. }| {
            let signed_row = signer.find_signed_row(&row.action, *occurrence);
            signed_row.is_some_and(|signed_row| !known_ids.contains(&signed_row.body.compute_id(&file.chain_id)))
        });
    }
    if has_refund_lock(&batch.get_record().name, review.rows) {
        // The lock is signed first, and the burn only after it has succeeded.
        rows.reverse();
        let is_locked = matches!(plan.rows[LOCK_INDEX], RowState::Live(index) if attempts[index].fate.is_some());
        if !is_locked && rows.first().is_some_and(|first| first.row.action != review.rows[LOCK_INDEX].action) {
            rows.clear();
        }
    }
    rows
}

/// Returns attempts for the first of `rows`, which belong to `batch`, with one expiry.
pub(super) fn sign_chunk(
    chain: &impl Chain,
    (Review { sender, signed_attempts, .. }, signer): (&Review, &BatchSigner),
    (batch, history): (&Batch, &History),
    rows: &[PayableRow],
) -> Result<Vec<Attempt>, PayError> {
    let (Sender { chain_id, config, .. }, start_time_ms) = (sender, chain.get_time_ms());
    let valid_until_ms = choose_expiry(config, batch.get_attempts(), start_time_ms + history.clock_lag_ms)?;
    let deadline_ms = start_time_ms + (config.validity / SIGNING_TIME_DIVISOR).as_millis() as u64;
    let first_sequence = match &sender.signer {
        Signer::Offline(file) => file.first_sequence.clamp(1, history.next_sequence),
        _ => history.unused_sequence,
    };
    let own_round = signed_attempts.iter().next().map(|index| batch.get_attempts()[*index].round);
    let (round, mut attempts) = (own_round.unwrap_or_else(|| batch.get_next_round()), Vec::new());
    let sign_row = |&PayableRow { row, occurrence, .. }: &PayableRow| {
        let transaction = signer.sign_row(&row.action, occurrence, valid_until_ms)?;
        let id = transaction.body.compute_id(chain_id);
        Ok(Attempt { id, transaction, occurrence, round, first_sequence, fate: None })
    };
    while attempts.len() < rows.len() && (attempts.is_empty() || chain.get_time_ms() < deadline_ms) {
        // Each group takes at most half as long as the earlier ones together, at any speed of the signer.
        let group = rows[attempts.len()..].par_iter().take(attempts.len() / 2 + 1);
        attempts.extend(group.map(sign_row).collect::<Result<Vec<_>, PayError>>()?);
    }
    Ok(attempts)
}

/// Checks that the ledger keeps every salt that was used after `history` until `attempts` have expired.
pub(super) fn check_salt_lifetime(history: &History, attempts: &[Attempt], now_ms: u64) -> Result<(), PayError> {
    let online_body = attempts.first().filter(|it| !it.is_offline()).map(|it| &it.transaction.body);
    if online_body.is_some_and(|body| body.valid_until_ms > history.audit.timestamp_ms + SINGLE_USE_SALT_LIFETIME_MS) {
        return Err(PayError::StaleHistory(now_ms.saturating_sub(history.audit.timestamp_ms)));
    }
    Ok(())
}
