//! The memory of a submission's compound transactions, whose legs can take 60 times the size of their encodings.

use borsh::BorshDeserialize;
use tilbury_api::{MAX_REQUEST_BODY_SIZE, MAX_SUBMIT_TRANSACTION_COUNT};
use tilbury_types::{Action, DecodeError, GovernanceRequest, Hold, Instruction, Leg, Transaction, decode};

use crate::buffer_pool::Reservation;
use crate::failure::Result;
use crate::limits::{Limits, check_item_count};

/// The largest body of transfers decodes to about a third of it.
const MAX_DECODED_SIZE: usize = 32 << 20;

#[derive(Default)]
pub(super) struct DecodedSize(usize);

fn decode_prefix<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T> {
    T::deserialize(bytes).map_err(|error| DecodeError(error.to_string()).into())
}

fn measure_legs(legs: &Vec<Leg>) -> usize {
    let measure_box = |leg: &Leg| match leg {
        Leg::Governance(_) => size_of::<GovernanceRequest>(),
        Leg::Hold(_) => size_of::<Hold>(),
        _ => 0,
    };
    legs.capacity() * size_of::<Leg>() + legs.iter().map(measure_box).sum::<usize>()
}

fn measure_compound(transaction: &Transaction) -> usize {
    let Action::Compound(compound) = &transaction.body.action else { return 0 };
    let leg_sizes = compound.instructions.iter().map(|instruction| measure_legs(&instruction.legs));
    compound.instructions.capacity() * size_of::<Instruction>() + leg_sizes.sum::<usize>()
}

/// Returns the share of a request's limit of decoded legs that `transaction` takes, in units of which the limit has
/// [`MAX_REQUEST_BODY_SIZE`].
pub(crate) fn measure_decoded_share(transaction: &Transaction) -> usize {
    measure_compound(transaction).div_ceil(MAX_DECODED_SIZE / MAX_REQUEST_BODY_SIZE)
}

impl DecodedSize {
    /// Decodes the `Vec<Transaction>` in `bytes`. It stops at the first one that exceeds a limit.
    pub(super) fn decode_transactions(&mut self, mut bytes: &[u8]) -> Result<Vec<Transaction>> {
        let count = decode_prefix::<u32>(&mut bytes)? as usize;
        check_item_count("transactions", count, MAX_SUBMIT_TRANSACTION_COUNT)?;
        let mut transactions = Vec::with_capacity(count);
        for _ in 0..count {
            let transaction = decode_prefix(&mut bytes)?;
            self.add_transaction(&transaction)?;
            transactions.push(transaction);
        }
        Ok(decode::<()>(bytes).map(|()| transactions)?)
    }

    pub(super) fn add_transaction(&mut self, transaction: &Transaction) -> Result<()> {
        self.0 += measure_compound(transaction);
        check_item_count("bytes of decoded legs", self.0, MAX_DECODED_SIZE)
    }

    pub(super) fn reserve_memory(self, limits: &Limits) -> Result<Reservation> {
        limits.request_buffers.reserve_bytes(self.0)
    }
}
