//! The ID of an order, and the idempotency keys that follow from it.

use sha2::{Digest, Sha256};
use tilbury_types::{IdempotencyKey, KeyExpiry, KeyId, Leg, ProtocolRules, TIMED_ID_LIFETIME_S, encode};
use uuid::fmt::Hyphenated;
use uuid::{Builder, Uuid, Variant, Version};

use crate::IdError;

/// The time by which an ID can be ahead of the latest verified block when it is signed. It bounds the receipts that
/// prove an expiry, and with the ID's lifetime it stays within the 15 minutes of the ledger's short entries.
pub const MAX_TIME_LEAD_MS: u64 = 5 * 60 * 1000;

/// Identifies an order among those of its account. The text is compared exactly, letter case included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderId {
    text: String,
    kind: IdKind,
    /// The key of part 0, if `text` is not the name from which that is derived.
    first_key_id: Option<KeyId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum IdKind {
    /// A UUIDv7 with this Unix time.
    Timed {
        time_ms: u64,
    },
    /// The order's content fixes its last second, as the expiry of a payment request does.
    Expiring {
        deadline_s: u32,
    },
    Permanent,
}

/// Returns the Unix time in `text` if that is a UUIDv7 with hyphens. One random hexadecimal name in 64 would pass for
/// a UUIDv7 without them.
fn parse_time_ms(text: &str) -> Option<u64> {
    let uuid = Uuid::try_parse(text).ok().filter(|_| text.len() == Hyphenated::LENGTH)?;
    let is_timed = uuid.get_version() == Some(Version::SortRand) && uuid.get_variant() == Variant::RFC4122;
    // RFC 9562, section 5.7: the first 48 bits are the Unix time in milliseconds.
    is_timed.then_some(uuid.as_u64_pair().0 >> 16)
}

/// Returns whether the receipt of `leg` omits its arguments.
pub fn has_opaque_receipt(leg: &Leg) -> bool {
    matches!(leg, Leg::Staking(_) | Leg::SetKeyQuota { .. } | Leg::Configure { .. })
}

/// Returns the `checksum` of a [`KeyExpiry::Permanent`] for `leg`. The keys of release 0.5.0 end with the same bits.
pub fn compute_checksum(leg: &Leg) -> u16 {
    let digest = Sha256::digest(encode(&(0u8, leg)));
    u16::from_le_bytes([digest[0], digest[1]])
}

impl OrderId {
    /// Returns a timed ID if `text` is a UUIDv7, and otherwise a permanent name.
    pub fn parse(text: &str) -> Self {
        let kind = parse_time_ms(text).map_or(IdKind::Permanent, |time_ms| IdKind::Timed { time_ms });
        Self { text: text.into(), kind, first_key_id: None }
    }

    /// Returns the timed ID with the Unix time `time_ms` and `random_bytes`.
    pub fn generate(time_ms: u64, random_bytes: &[u8; 10]) -> Self {
        let uuid = Builder::from_unix_timestamp_millis(time_ms, random_bytes).into_uuid();
        Self::parse(&uuid.to_string())
    }

    /// Returns the ID of an order that no payer can execute after `deadline_s`, whatever its options.
    pub fn with_deadline(text: &str, deadline_s: u32) -> Self {
        Self { text: text.into(), kind: IdKind::Expiring { deadline_s }, first_key_id: None }
    }

    /// Returns this ID with the first key `key_id`, for a signed transaction that was stored without its name.
    #[must_use]
    pub fn with_first_key(self, key_id: KeyId) -> Self {
        Self { first_key_id: Some(key_id), ..self }
    }

    /// Returns the text.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns whether the chain remembers the ID for ever.
    pub fn is_permanent(&self) -> bool {
        self.kind == IdKind::Permanent
    }

    /// Returns whether the ID is a UUIDv7.
    pub fn is_timed(&self) -> bool {
        matches!(self.kind, IdKind::Timed { .. })
    }

    /// Returns the last Unix second in which the ID can execute, unless it is permanent.
    pub fn get_deadline_s(&self) -> Option<u32> {
        match self.kind {
            IdKind::Timed { time_ms } => {
                // An ID from the far future must not get the deadline of a permanent key.
                let max_deadline_s = u64::from(tilbury_types::MIN_PERMANENT_DEADLINE_S - 1);
                Some((time_ms / 1000 + u64::from(TIMED_ID_LIFETIME_S)).min(max_deadline_s) as u32)
            }
            IdKind::Expiring { deadline_s } => Some(deadline_s),
            IdKind::Permanent => None,
        }
    }

    /// Returns the earliest timestamp of a block that can have executed the ID.
    pub fn get_start_ms(&self) -> u64 {
        match self.kind {
            IdKind::Timed { time_ms } => time_ms.saturating_sub(MAX_TIME_LEAD_MS),
            IdKind::Expiring { .. } | IdKind::Permanent => 0,
        }
    }

    /// Returns the ID of the key of part `part_index`.
    pub fn derive_key_id(&self, part_index: u32) -> KeyId {
        self.first_key_id.filter(|_| part_index == 0).unwrap_or_else(|| KeyId::derive(self.text.as_bytes(), part_index))
    }

    /// Returns the key of part `part_index`, which starts with `leg`. Only a permanent key can record `is_failure_final`.
    pub fn build_key(&self, part_index: u32, leg: &Leg, is_failure_final: bool) -> IdempotencyKey {
        let checksum = if has_opaque_receipt(leg) { compute_checksum(leg) } else { 0 };
        let expiry =
            self.get_deadline_s().map_or(KeyExpiry::Permanent { is_failure_final, checksum }, KeyExpiry::Deadline);
        IdempotencyKey { id: self.derive_key_id(part_index), deadline_s: expiry.to_deadline_s() }
    }

    /// Returns whether this release gives the ID a key with `deadline_s`. Any other key is of an earlier release.
    pub fn has_own_key(&self, deadline_s: u32) -> bool {
        match self.kind {
            IdKind::Timed { .. } => self.get_deadline_s() == Some(deadline_s),
            IdKind::Expiring { .. } => true,
            IdKind::Permanent => matches!(KeyExpiry::from_deadline_s(deadline_s), KeyExpiry::Permanent { .. }),
        }
    }

    /// Returns whether no payer retries a leg of this order that has failed under a key with `deadline_s`.
    pub fn is_failure_final(&self, deadline_s: u32) -> bool {
        // The customer of a payment request can add funds and scan it again.
        !matches!(self.kind, IdKind::Expiring { .. }) && KeyExpiry::from_deadline_s(deadline_s).is_failure_final()
    }

    /// Checks that a part that starts with `leg` may be signed after a verified block with `protocol_version` and
    /// `block_time_ms`.
    ///
    /// # Errors
    /// Returns [`IdError`].
    pub fn check_signing(&self, leg: &Leg, protocol_version: u16, block_time_ms: u64) -> Result<(), IdError> {
        let rules = ProtocolRules::for_version(protocol_version);
        match self.kind {
            _ if !rules.has_compound_transactions => Err(IdError::NeedsKeys(protocol_version)),
            IdKind::Permanent if !rules.has_permanent_keys => Err(IdError::NeedsPermanentKeys(protocol_version)),
            IdKind::Timed { .. } if has_opaque_receipt(leg) => Err(IdError::OpaqueAction),
            IdKind::Timed { time_ms } if block_time_ms < self.get_start_ms() => {
                Err(IdError::FutureId(time_ms - block_time_ms))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::{AssetId, FINAL_DEADLINE_S, RETRYABLE_DEADLINE_S};

    use super::*;

    /// The example of RFC 9562, appendix A.6.
    const EXAMPLE_ID: &str = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";
    const EXAMPLE_TIME_MS: u64 = 1_645_557_742_000;
    const LEG: Leg = Leg::Cancel { fee_asset: AssetId(0) };

    #[test]
    fn uuid_version_7_lasts_ten_minutes_from_its_time() {
        for id in [OrderId::parse(EXAMPLE_ID), OrderId::generate(EXAMPLE_TIME_MS + 999, &[0xff; 10])] {
            assert_eq!(id.build_key(0, &LEG, false).deadline_s, 1_645_557_742 + 600);
        }
    }

    #[test]
    fn other_text_is_a_permanent_name() {
        let texts = [
            "order-1042",
            "919108f7-52d1-4320-9bac-f847db4148a8",
            "017f22e279b07cc398c4dc0c0c07398f",
            "017f22e2-79b0-7cc3-18c4-dc0c0c07398f",
        ];
        for id in texts.map(OrderId::parse) {
            assert_eq!(id.build_key(0, &LEG, false).deadline_s, RETRYABLE_DEADLINE_S);
            assert_eq!(id.build_key(0, &LEG, true).deadline_s, FINAL_DEADLINE_S);
        }
    }

    #[test]
    fn timed_id_is_signed_from_five_minutes_before_its_time() {
        let id = OrderId::parse(EXAMPLE_ID);
        assert_eq!(id.check_signing(&LEG, 5, EXAMPLE_TIME_MS - 300_000), Ok(()));
        assert_eq!(id.check_signing(&LEG, 5, EXAMPLE_TIME_MS - 300_001), Err(IdError::FutureId(300_001)));
    }

    #[test]
    fn latest_timed_id_is_not_permanent() {
        assert!(!OrderId::parse("ffffffff-ffff-7fff-bfff-ffffffffffff").build_key(0, &LEG, true).is_permanent());
    }

    #[test]
    fn name_needs_version_6() {
        let id = OrderId::parse("order-1042");
        assert_eq!(id.check_signing(&LEG, 3, 0), Err(IdError::NeedsKeys(3)));
        assert_eq!(id.check_signing(&LEG, 5, 0), Err(IdError::NeedsPermanentKeys(5)));
        assert_eq!(id.check_signing(&LEG, 6, 0), Ok(()));
    }
}
