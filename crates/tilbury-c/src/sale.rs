//! Which payment releases goods.

use std::mem::MaybeUninit;

use tilbury_terminal::invoice::{AssetAmount, IncomingPayment, Lifetime, NamedInvoice, Phase};
use tilbury_terminal::sale::{
    Decision, MAX_NAME_LENGTH, NamedSale, decide_payment, encode_nonce, join_reference, split_reference,
};
use tilbury_types::{HoldId, TransactionId};

use crate::boundary::{CallError, TilburyCode, read_input, require_argument, run_call};
use crate::{TILBURY_MAX_REFERENCE_SIZE, TilburyPayment, TilburyReferenceKind};

/// What a customer must pay.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburySaleTerms {
    /// The price, in base units of `asset`.
    pub amount: u64,
    /// The asset's index in the genesis document.
    pub asset: u16,
    /// The latest time of a block that can pay it. Keep it within 14 days, and put it in the payment request.
    pub expiry_ms: u64,
}

/// The permission to release the goods of one sale. Keep it in memory only: a stored one would release them again after a restore.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct TilburySale {
    /// Its terms.
    pub terms: TilburySaleTerms,
    /// Whether no payment has released it yet. Clear it to cancel the sale.
    pub is_open: bool,
    /// The number of bytes of `reference` that are used.
    pub reference_size: usize,
    /// The reference for the payment request: the sale's name and a nonce. It is not terminated.
    pub reference: [u8; TILBURY_MAX_REFERENCE_SIZE],
}

/// Writes a `sale` whose reference starts with `name`, of at most 50 bytes. `random_bits` must come from a secure generator, so that
/// no earlier payment has that reference.
///
/// # Safety
/// `name` must point to `name_size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_open_sale(
    name: *const u8,
    name_size: usize,
    terms: Option<&TilburySaleTerms>,
    random_bits: u64,
    sale: Option<&mut MaybeUninit<TilburySale>>,
) -> TilburyCode {
    run_call(|| {
        if name_size > MAX_NAME_LENGTH {
            return Err(CallError::from_argument(format_args!("name_size {name_size} is above {MAX_NAME_LENGTH}")));
        }
        let terms = *require_argument(terms, "terms")?;
        let bytes = join_reference(unsafe { read_input(name, name_size) }?, &encode_nonce(random_bits));
        let mut reference = [0; TILBURY_MAX_REFERENCE_SIZE];
        reference[..bytes.len()].copy_from_slice(&bytes);
        require_argument(sale, "sale")?.write(TilburySale {
            terms,
            is_open: true,
            reference_size: bytes.len(),
            reference,
        });
        Ok(())
    })
}

/// Writes whether the verified `payment` releases the goods of `sale`, which is then closed. A payment that releases no sale in memory
/// is only recorded: an earlier run can have acted on it.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_settle_sale(
    sale: Option<&mut TilburySale>,
    payment: Option<&TilburyPayment>,
    is_released: Option<&mut MaybeUninit<bool>>,
) -> TilburyCode {
    run_call(|| {
        let sale = require_argument(sale, "sale")?;
        let payment = require_argument(payment, "payment")?;
        let is_released = require_argument(is_released, "is_released")?;
        let (name, nonce) = split_reference(get_reference(&sale.reference, sale.reference_size)?);
        let (payment_name, payment_nonce) = split_reference(get_reference(&payment.reference, payment.reference_size)?);
        let incoming = IncomingPayment {
            value: AssetAmount { asset: payment.asset, base_units: payment.amount },
            timestamp_ms: payment.block.timestamp_ms,
            has_invoice_reference: payment.reference_kind == TilburyReferenceKind::Invoice,
            is_capture: HoldId::from_receipt_id(&TransactionId(payment.id)).is_some(),
        };
        let invoice = NamedInvoice {
            price: AssetAmount { asset: sale.terms.asset, base_units: sale.terms.amount },
            phase: if sale.is_open { Phase::Open } else { Phase::Cancelled },
            // No payment before the sale has its nonce.
            lifetime: Lifetime { first_sequence: 1, expiry_ms: Some(sale.terms.expiry_ms) },
        };
        let named_sale = NamedSale { invoice, nonce, is_of_current_run: true };
        let named_sale = (incoming.has_invoice_reference && payment_name == name).then_some(&named_sale);
        if *is_released.write(decide_payment(&incoming, payment_nonce, named_sale) == Decision::Release) {
            sale.is_open = false;
        }
        Ok(())
    })
}

fn get_reference(bytes: &[u8], size: usize) -> Result<&[u8], CallError> {
    bytes
        .get(..size)
        .ok_or_else(|| CallError::from_argument(format_args!("reference_size {size} is above {}", bytes.len())))
}
