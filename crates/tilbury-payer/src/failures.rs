//! Which failures are final. The user of a final one can have paid the order under another name, so nothing retries it.
//!
//! A failure is final if its key had a caller's deadline, or was a quote's. The receipt shows the first by a deadline that
//! [`crate::validity::choose_deadline`] does not produce, and the second by a fee of zero. Where a batch's own receipt
//! can look the same, only its journal or a confirmation permits the retry.

use tilbury_client::ClientError;
use tilbury_types::{KeyedReceiptId, MAX_OFFLINE_VALIDITY_MS, MAX_VALIDITY_MS};

use crate::chain::Chain;
use crate::comparison::iterate_signer_journals;
use crate::error::PayError;
use crate::journal::{Journal, StoredReceipt};
use crate::row::has_opaque_receipt;
use crate::validity::MINUTE_S;

const DAY_S: u32 = 24 * 60 * MINUTE_S;
/// A quote's customer pays at most a payment and a commission.
pub(crate) const MAX_QUOTE_LEG_COUNT: u16 = 2;

/// Returns whether the key of `receipt` certainly had a caller's deadline.
pub(crate) fn has_caller_deadline(receipt: &StoredReceipt) -> bool {
    let deadline_s = KeyedReceiptId::from_id(&receipt.id).deadline_s;
    let validity_ms = (u64::from(deadline_s) * 1000).checked_sub(receipt.timestamp_ms + MAX_OFFLINE_VALIDITY_MS);
    let is_default = |validity_ms| {
        let (is_online, is_offline) = (validity_ms <= MAX_VALIDITY_MS + 2000, deadline_s % DAY_S == 1);
        is_online || is_offline || receipt.leg.as_ref().is_none_or(has_opaque_receipt)
    };
    !validity_ms.is_some_and(is_default)
}

/// Returns whether the keyed `failure` of the batch `name` can be final, although it lacks [`has_caller_deadline`].
pub(crate) async fn is_possibly_final(
    chain: &mut impl Chain,
    journal: &Journal,
    name: &str,
    failure: &StoredReceipt,
) -> Result<bool, PayError> {
    let mut was_due = false;
    for journal in iterate_signer_journals(journal) {
        if journal.has_sent(&failure.id)? && !journal.has_only_other_deadlines(&failure.id)? {
            return Ok(false);
        }
        was_due |= journal.find_run(name)?.and_then(|run| run.due_sequence).is_some_and(|it| it <= failure.sequence);
    }
    let KeyedReceiptId { deadline_s, leg_count, .. } = KeyedReceiptId::from_id(&failure.id);
    // The checksum of an action hides whether its caller's deadline was a whole minute.
    let max_online_ms =
        failure.timestamp_ms + MAX_OFFLINE_VALIDITY_MS + MAX_VALIDITY_MS + (u64::from(u16::MAX) + 2) * 1000;
    let is_distant_action =
        failure.leg.as_ref().is_none_or(has_opaque_receipt) && u64::from(deadline_s) * 1000 > max_online_ms;
    if !was_due && (deadline_s.is_multiple_of(MINUTE_S) || is_distant_action) {
        return Ok(true);
    }
    Ok(leg_count <= MAX_QUOTE_LEG_COUNT
        && failure.leg.as_ref().is_some_and(|leg| leg.get_transfer().is_some())
        && match chain.fetch_receipt(&failure.id).await {
            Err(ClientError::Unavailable(_)) => true,
            result => result?.receipt.fee.0 == 0,
        })
}
