//! The references of transfers between participants. They are all that the chain learns of a payment.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use sha2::{Digest, Sha256};
use tilbury_service::ReasonCode;
use tilbury_types::{Hash, Reference, ShortBytes};

use crate::identifiers::Uetr;

/// The bytes of a proposal's hash that fit in a reference beside its UETR. The signed acceptance covers the whole hash.
const HASH_PREFIX_SIZE: usize = 20;

/// A reference with a UETR. Anyone can write one, so it proves nothing by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentReference {
    /// `PAY/UETR/HASH`: the transfer to the creditor's institution, with the start of the salted hash of its proposal.
    Payment(Uetr, [u8; HASH_PREFIX_SIZE]),
    /// `FXP/UETR`: the price that the sender pays a dealer.
    Price(Uetr),
    /// `RTN/UETR/REASON`: a return, with its reason encrypted, because a code such as "deceased" describes a person.
    /// A receiver that lacks the proposal cannot encrypt, and writes `RTN/UETR`.
    Return(Uetr, Option<[u8; 4]>),
}

/// Encrypts or decrypts a reason with the `salt` of its payment's proposal, which only the two institutions know.
fn apply_pad(bytes: [u8; 4], salt: &Hash) -> [u8; 4] {
    let pad = Sha256::new_with_prefix("tilbury return reason 1\n").chain_update(salt.0).finalize();
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}

/// Returns the reason in a [`PaymentReference::Return`], if its bytes decrypt to one.
pub(crate) fn decrypt_reason(bytes: Option<[u8; 4]>, salt: &Hash) -> Option<ReasonCode> {
    bytes.map_or(Some(ReasonCode::NOT_SPECIFIED), |bytes| ReasonCode::from_bytes(apply_pad(bytes, salt)))
}

fn decode_bytes<const SIZE: usize>(text: &str) -> Option<[u8; SIZE]> {
    BASE64_URL_SAFE_NO_PAD.decode(text).ok()?.try_into().ok()
}

impl PaymentReference {
    pub(crate) fn for_payment(uetr: Uetr, proposal_hash: &Hash) -> Self {
        Self::Payment(uetr, *proposal_hash.0.first_chunk().expect("a hash has 32 bytes"))
    }

    pub(crate) fn for_return(uetr: Uetr, reason: ReasonCode, salt: &Hash) -> Self {
        Self::Return(uetr, Some(apply_pad(reason.to_bytes(), salt)))
    }

    /// Returns the content of `reference`, if it has one of these forms.
    pub fn parse(reference: &Reference) -> Option<Self> {
        let Reference::Invoice(bytes) = reference else { return None };
        let fields = Vec::from_iter(str::from_utf8(bytes.as_slice()).ok()?.split('/'));
        match fields[..] {
            ["PAY", uetr, hash] => Some(Self::Payment(uetr.parse().ok()?, decode_bytes(hash)?)),
            ["FXP", uetr] => Some(Self::Price(uetr.parse().ok()?)),
            ["RTN", uetr, reason] => Some(Self::Return(uetr.parse().ok()?, Some(decode_bytes(reason)?))),
            ["RTN", uetr] => Some(Self::Return(uetr.parse().ok()?, None)),
            _ => None,
        }
    }

    /// Returns the payment's UETR.
    pub fn get_uetr(self) -> Uetr {
        let (Self::Payment(uetr, _) | Self::Price(uetr) | Self::Return(uetr, _)) = self;
        uetr
    }

    pub(crate) fn to_text(self) -> String {
        let uetr = self.get_uetr().0.simple();
        match self {
            Self::Payment(_, hash) => format!("PAY/{uetr}/{}", BASE64_URL_SAFE_NO_PAD.encode(hash)),
            Self::Price(_) => format!("FXP/{uetr}"),
            Self::Return(_, None) => format!("RTN/{uetr}"),
            Self::Return(_, Some(reason)) => format!("RTN/{uetr}/{}", BASE64_URL_SAFE_NO_PAD.encode(reason)),
        }
    }

    pub(crate) fn to_bytes(self) -> ShortBytes {
        ShortBytes::new(self.to_text().as_bytes()).expect("the longest form has 64 bytes")
    }
}

impl From<PaymentReference> for Reference {
    fn from(reference: PaymentReference) -> Self {
        Self::Invoice(reference.to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_uetr() -> Uetr {
        "eb6305c9-1f7f-49de-aed0-16487c27b42d".parse().unwrap()
    }

    #[test]
    fn each_form_has_its_documented_text() {
        let uetr = parse_uetr();
        for (reference, expected_text) in [
            (
                PaymentReference::for_payment(uetr, &Hash([0xff; 32])),
                "PAY/eb6305c91f7f49deaed016487c27b42d/__________________________8",
            ),
            (PaymentReference::Price(uetr), "FXP/eb6305c91f7f49deaed016487c27b42d"),
            (PaymentReference::Return(uetr, None), "RTN/eb6305c91f7f49deaed016487c27b42d"),
            (PaymentReference::Return(uetr, Some([0; 4])), "RTN/eb6305c91f7f49deaed016487c27b42d/AAAAAA"),
        ] {
            assert_eq!(reference.to_text(), expected_text);
            assert_eq!(PaymentReference::parse(&reference.into()), Some(reference));
        }
    }

    #[test]
    fn reason_needs_the_salt_of_its_proposal() {
        let reason: ReasonCode = "MD07".parse().unwrap();
        let PaymentReference::Return(_, bytes) = PaymentReference::for_return(parse_uetr(), reason, &Hash([1; 32]))
        else {
            unreachable!()
        };
        assert_ne!(bytes.unwrap(), reason.to_bytes());
        assert_eq!(decrypt_reason(bytes, &Hash([1; 32])), Some(reason));
        assert_eq!(decrypt_reason(bytes, &Hash([2; 32])), None);
    }
}
