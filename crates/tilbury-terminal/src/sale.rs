//! Which payments release goods.
//!
//! A *sale* is an invoice whose payment reference ends with a random nonce, as in `INV-1~k3v9q2m8x4c7a`. No payment that
//! precedes the sale can have that reference, even if a restored counter repeats the name `INV-1`.
//!
//! A *run* is the lifetime of one process of a terminal. Only the run during which a sale was opened releases its goods. That
//! permission is in memory, so no copy of a disk has it, and a terminal never has to find out whether it was restored. Every
//! other valid payment is only *recorded*: it is paid, and its goods may have been handed over.

use alloc::vec::Vec;

use crate::invoice::{IncomingPayment, NamedInvoice, POSSIBLY_PAID_REASON, Phase};

const NONCE_SEPARATOR: u8 = b'~';
/// Crockford's Base32 in lower case. A URI escapes none of these characters.
const NONCE_ALPHABET: &[u8; 32] = b"0123456789abcdefghjkmnpqrstvwxyz";
/// Number of characters of a nonce, which holds 64 random bits.
pub const NONCE_LENGTH: usize = 13;
/// Maximum number of bytes of a sale's name. A reference has at most 64.
pub const MAX_NAME_LENGTH: usize = 64 - 1 - NONCE_LENGTH;

/// The validity of a sale for which the merchant sets none.
pub const DEFAULT_VALIDITY_MS: u64 = 15 * 60 * 1000;
/// The chain debits only the first payer of a request that expires within 15 days. One day is left for wrong clocks.
pub const MAX_VALIDITY_MS: u64 = 14 * 24 * 60 * 60 * 1000;

/// The reason for parking a payment whose nonce the terminal does not know, as after a restore from before its sale.
pub const UNKNOWN_SALE_REASON: &str = "unknown_sale";
/// The reason for parking a payment that has a sale's name without its nonce.
pub const MISSING_NONCE_REASON: &str = "missing_nonce";

/// The random suffix of a sale's payment reference.
pub type Nonce = [u8; NONCE_LENGTH];

/// Returns the nonce for `random_bits`, which must come from a secure generator.
pub fn encode_nonce(random_bits: u64) -> Nonce {
    core::array::from_fn(|index| NONCE_ALPHABET[(random_bits >> (5 * index)) as usize % NONCE_ALPHABET.len()])
}

/// Returns the payment reference of the sale `name`.
pub fn join_reference(name: &[u8], nonce: &Nonce) -> Vec<u8> {
    [name, &[NONCE_SEPARATOR], nonce].concat()
}

/// Returns the invoice's name in a payment's `reference`, and the nonce if it has one.
pub fn split_reference(reference: &[u8]) -> (&[u8], Option<Nonce>) {
    match reference.split_last_chunk::<NONCE_LENGTH>() {
        Some(([name @ .., NONCE_SEPARATOR], nonce)) if nonce.iter().all(|byte| NONCE_ALPHABET.contains(byte)) => {
            (name, Some(*nonce))
        }
        _ => (reference, None),
    }
}

/// The stored invoice with the name in a payment's reference.
#[derive(Clone, Copy, Debug)]
pub struct NamedSale<A> {
    /// Its terms and status.
    pub invoice: NamedInvoice<A>,
    /// It is `None` for an invoice that was imported, opened without a nonce, or stored by an earlier release.
    pub nonce: Option<Nonce>,
    /// Whether it was opened during the present run.
    pub is_of_current_run: bool,
}

/// What a terminal does with a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// The payment settles its sale, whose goods are handed over.
    Release,
    /// The payment is valid, and settles its invoice if it has one. Another run may have handed over the goods.
    Record,
    /// The payment settles nothing, for this reason.
    Park(&'static str),
}

/// Decides about `payment`, whose reference has `nonce` and the name of `sale`.
pub fn decide_payment<A: PartialEq>(
    payment: &IncomingPayment<A>,
    nonce: Option<Nonce>,
    sale: Option<&NamedSale<A>>,
) -> Decision {
    // An invoice with another nonce shares only its name with the payment's sale.
    let sale = sale.filter(|sale| nonce.is_none() || nonce == sale.nonce);
    if sale.is_none() && nonce.is_some() && !payment.is_capture {
        return Decision::Park(UNKNOWN_SALE_REASON);
    }
    match (payment.find_parked_reason(sale.map(|sale| &sale.invoice)), sale) {
        (Some(_), Some(sale)) if can_precede_cancellation(payment, nonce, sale) => Decision::Park(POSSIBLY_PAID_REASON),
        (Some(reason), _) => Decision::Park(reason),
        // This payment can be older than the sale.
        (None, Some(sale)) if nonce != sale.nonce => Decision::Park(MISSING_NONCE_REASON),
        (None, Some(sale)) if can_release(nonce, sale) => Decision::Release,
        (None, _) => Decision::Record,
    }
}

/// Returns whether `sale` is cancelled, and its own run can have released it for `payment`. A backup from before that release shows
/// the sale as open, so it can be cancelled there. The merchant must not refund that payment without a check.
fn can_precede_cancellation<A: PartialEq>(
    payment: &IncomingPayment<A>,
    nonce: Option<Nonce>,
    sale: &NamedSale<A>,
) -> bool {
    let NamedInvoice { price, phase, lifetime } = &sale.invoice;
    let is_exact = nonce.is_some() && nonce == sale.nonce && payment.value == *price && !payment.is_capture;
    *phase == Phase::Cancelled && !sale.is_of_current_run && is_exact && !lifetime.is_late(payment.timestamp_ms)
}

/// Returns whether a payment with `nonce` and the name of `sale` was made for the present run, so that no other run can
/// release goods for it. An acceptance releases goods only if this holds for each of its payments.
pub fn can_release<A>(nonce: Option<Nonce>, sale: &NamedSale<A>) -> bool {
    nonce.is_some() && nonce == sale.nonce && sale.is_of_current_run
}
