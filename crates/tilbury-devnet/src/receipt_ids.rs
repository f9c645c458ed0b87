//! The check that a recipient gets no receipt ID twice. A transfer that executes again has a new sequence number.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::{Result, ensure};
use tilbury_types::{MAX_VALIDITY_MS, TransactionId};

use crate::label::TransferLabel;

/// A transfer is signed to expire at most `MAX_VALIDITY_MS` after its intended send time. The rest is a margin for clocks.
const RETENTION_US: u64 = 2 * MAX_VALIDITY_MS * 1000;

/// The intended send times and the hashes of the IDs of one recipient's payments, for [`RETENTION_US`] before the latest one.
#[derive(Default)]
pub(crate) struct ReceiptIds(BTreeSet<(u64, u64)>);

impl ReceiptIds {
    /// Adds the recipient's next payment.
    ///
    /// # Errors
    /// Fails if an earlier payment has `id`, or was sent after this one had expired.
    pub(crate) fn add_payment(&mut self, label: TransferLabel, id: &TransactionId) -> Result<()> {
        let first_us = self.0.last().map_or(0, |(at_us, _)| at_us.saturating_sub(RETENTION_US));
        ensure!(label.at_us >= first_us, "received receipt {id} after its transfer had expired");
        // The legs of a transaction share the prefix of their IDs.
        let id_hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(id.0);
        ensure!(self.0.insert((label.at_us, id_hash)), "received receipt {id} twice");
        while self.0.first().is_some_and(|(at_us, _)| *at_us < first_us) {
            self.0.pop_first();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::label::{RecipientGroup, TransferClass};

    #[test]
    fn repeated_id_is_refused_within_and_after_the_retention() {
        let mut ids = ReceiptIds::default();
        for (at_us, id_byte, expected_error) in [
            (5, 1, None),
            (5, 2, None),
            (4, 3, None),
            (5, 1, Some("twice")),
            (RETENTION_US + 6, 4, None),
            (RETENTION_US + 7, 5, None),
            (5, 1, Some("expired")),
        ] {
            let label = TransferLabel { class: TransferClass::Regular, group: RecipientGroup::Other, at_us };
            let id = TransactionId(std::array::from_fn(|index| if index == 31 { id_byte } else { 0 }));
            let error = ids.add_payment(label, &id).err().map(|error| error.to_string());
            assert_eq!(error.as_deref().and_then(|text| text.rsplit(' ').next()), expected_error);
        }
        assert_eq!(ids.0.len(), 2);
    }
}
