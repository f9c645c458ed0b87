//! The verification of a gateway's answers. A refusal leaves the client unchanged, unless a conflict freezes it.

use std::mem::MaybeUninit;

use tilbury_api::ReceiptPage;
use tilbury_light::{CatchUpPage, LightClient, VerifyError};
use tilbury_types::{Address, Lane, Proof, decode};

use crate::boundary::{CallError, TilburyCode, read_input, require_argument, run_call, write_output};
use crate::client::TilburyClient;
use crate::values::{TilburyBlock, TilburyLane, TilburyPayment};

/// Runs `verify` on a copy of `client`, and keeps the copy if it succeeds or is frozen.
pub(crate) fn run_verification(
    client: Option<&mut TilburyClient>,
    now_ms: u64,
    verify: impl FnOnce(&mut LightClient) -> Result<(), CallError>,
) -> TilburyCode {
    run_call(|| {
        let TilburyClient { light_client: client, start_time_ms, .. } = require_argument(client, "client")?;
        *start_time_ms = now_ms.min(*start_time_ms);
        client.check_usable(now_ms)?;
        let mut copy = client.clone();
        let result = verify(&mut copy);
        if result.is_ok() || copy.get_conflict().is_some() {
            *client = copy;
        }
        result
    })
}

/// Verifies a page of `/v1/proofs/catch-up`. Request further pages until `is_complete` is true.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_verify_catch_up_page(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
    is_complete: Option<&mut MaybeUninit<bool>>,
) -> TilburyCode {
    run_verification(client, now_ms, |client| {
        let progress = client.verify_page(&CatchUpPage::from_bytes(unsafe { read_input(data, size) }?)?, now_ms)?;
        require_argument(is_complete, "is_complete")?.write(progress.is_complete);
        Ok(())
    })
}

/// Verifies a page of `/v1/proofs/receipts`, whose receipts must be the payments of `lane` from its `next_sequence`.
///
/// It writes up to `capacity` payments in order, and their number, which is 0 if there is no new one.
///
/// # Safety
/// `data` must point to `size` bytes, and `output` to `capacity` writable payments.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_verify_payments(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
    lane: Option<&TilburyLane>,
    output: *mut TilburyPayment,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> TilburyCode {
    run_verification(client, now_ms, |client| {
        let (mut lane, count) = (*require_argument(lane, "lane")?, require_argument(count, "count")?);
        let page: ReceiptPage = decode(unsafe { read_input(data, size) }?).map_err(VerifyError::Decode)?;
        let mut payments = Vec::new();
        for proof in &page.proofs {
            if payments.len() == capacity {
                break;
            }
            let verified = client.verify_payment(proof, now_ms)?;
            for receipt in verified.get_receipts().iter().take(capacity - payments.len()) {
                let TilburyLane { next_sequence, lane: lane_number, .. } = lane;
                payments.push(TilburyPayment::from_receipt(receipt, verified.get_block(), &lane).ok_or_else(|| {
                    CallError::from_gateway(format_args!(
                        "receipt is not payment {next_sequence} to lane {lane_number}"
                    ))
                })?);
                lane.next_sequence += 1;
            }
        }
        count.write(unsafe { write_output(&payments, output, capacity) }?);
        Ok(())
    })
}

/// Verifies a proof of `/v1/proofs/account`, and writes the number of payments that `lane` received below `block`.
///
/// A gateway withholds payments if `payment_count` reaches `next_sequence` and it does not serve them. It withholds
/// blocks if `block` is old.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_verify_lane(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
    lane: Option<&TilburyLane>,
    payment_count: Option<&mut MaybeUninit<u64>>,
    block: Option<&mut MaybeUninit<TilburyBlock>>,
) -> TilburyCode {
    run_verification(client, now_ms, |client| {
        let (lane, block) = (require_argument(lane, "lane")?, require_argument(block, "block")?);
        let Proof::Account(proof) = decode(unsafe { read_input(data, size) }?).map_err(VerifyError::Decode)? else {
            return Err(CallError::from_gateway("proof is not an account proof"));
        };
        let account = client.verify_account(&proof, &Address(lane.address.bytes), now_ms)?;
        let proven_count = account.get_record().map_or(0, |record| record.get_incoming_sequence(Lane(lane.lane)));
        require_argument(payment_count, "payment_count")?.write(proven_count);
        block.write(account.get_block().into());
        Ok(())
    })
}

/// Verifies a proof of any kind, and writes the block that it shows to be final.
///
/// Success does not mean that anyone was paid: only `tilbury_verify_payments` shows that.
///
/// # Safety
/// `data` must point to `size` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tilbury_verify_block(
    client: Option<&mut TilburyClient>,
    data: *const u8,
    size: usize,
    now_ms: u64,
    block: Option<&mut MaybeUninit<TilburyBlock>>,
) -> TilburyCode {
    run_verification(client, now_ms, |client| {
        let proof = decode(unsafe { read_input(data, size) }?).map_err(VerifyError::Decode)?;
        let verified = client.verify_proof(&proof, now_ms)?;
        require_argument(block, "block")?.write(verified.get_block().into());
        Ok(())
    })
}
