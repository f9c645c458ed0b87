//! Which payment releases a sale.

#![expect(unsafe_code, reason = "the functions have the C interface")]

use std::mem::MaybeUninit;

use tilbury_types::{HoldId, TransactionId};
use tilbury_verifier::*;

const TERMS: TilburySaleTerms = TilburySaleTerms { amount: 500, asset: 1, expiry_ms: 9000 };

fn open_sale(name: &[u8], random_bits: u64) -> Result<TilburySale, TilburyCode> {
    let mut sale = MaybeUninit::uninit();
    // SAFETY: The pointer and the size are those of `name`, and a successful call writes `sale`.
    match unsafe { tilbury_open_sale(name.as_ptr(), name.len(), Some(&TERMS), random_bits, Some(&mut sale)) } {
        TilburyCode::Ok => Ok(unsafe { sale.assume_init() }),
        code => Err(code),
    }
}

fn build_payment(sale: &TilburySale) -> TilburyPayment {
    // SAFETY: Zero is a valid value of each field.
    let payment: TilburyPayment = unsafe { std::mem::zeroed() };
    TilburyPayment {
        amount: TERMS.amount,
        asset: TERMS.asset,
        id: [7; 32],
        reference_kind: TilburyReferenceKind::Invoice,
        reference_size: sale.reference_size,
        reference: sale.reference,
        ..payment
    }
}

fn settle_sale(sale: &mut TilburySale, payment: &TilburyPayment) -> bool {
    let mut is_released = MaybeUninit::uninit();
    assert_eq!(tilbury_settle_sale(Some(sale), Some(payment), Some(&mut is_released)), TilburyCode::Ok);
    // SAFETY: A successful call writes it.
    unsafe { is_released.assume_init() }
}

#[test]
fn only_the_first_exact_payment_with_the_nonce_releases_a_sale() {
    let mut sale = open_sale(b"INV-1", 1).unwrap();
    let payment = build_payment(&sale);
    for other_payment in [
        build_payment(&open_sale(b"INV-1", 2).unwrap()),
        build_payment(&open_sale(b"INV-2", 1).unwrap()),
        TilburyPayment { reference_size: b"INV-1".len(), ..payment },
        TilburyPayment { reference_kind: TilburyReferenceKind::PartnerAddress, ..payment },
        TilburyPayment { amount: TERMS.amount + 1, ..payment },
        TilburyPayment { asset: 0, ..payment },
        TilburyPayment { id: HoldId::derive(&TransactionId([7; 32])).to_end_id().0, ..payment },
        TilburyPayment { block: TilburyBlock { timestamp_ms: TERMS.expiry_ms + 1, ..payment.block }, ..payment },
    ] {
        assert!(!settle_sale(&mut sale, &other_payment), "{other_payment:?}");
    }
    assert_eq!([(); 2].map(|()| settle_sale(&mut sale, &payment)), [true, false]);
}

#[test]
fn name_leaves_room_for_the_nonce() {
    assert_eq!(open_sale(&[b'x'; 50], 0).unwrap().reference_size, TILBURY_MAX_REFERENCE_SIZE);
    assert_eq!(open_sale(&[b'x'; 51], 0).err(), Some(TilburyCode::InvalidArgument));
}
