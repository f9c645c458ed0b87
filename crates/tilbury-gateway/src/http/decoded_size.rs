//! The size of a submission's compound transactions when decoded. Their legs can take 60 times the size of their
//! encodings, and admission decodes them several times, one transaction at a time.

use tilbury_api::MAX_REQUEST_BODY_SIZE;
use tilbury_types::{Action, GovernanceRequest, Hold, Instruction, Leg, Transaction};

use crate::failure::Result;
use crate::limits::check_item_count;

/// The largest body of transfers decodes to about a third of it.
const MAX_DECODED_SIZE: usize = 32 << 20;

#[derive(Default)]
pub(super) struct DecodedSize(usize);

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
    pub(super) fn add_transaction(&mut self, transaction: &Transaction) -> Result<()> {
        self.0 += measure_compound(transaction);
        check_item_count("bytes of decoded legs", self.0, MAX_DECODED_SIZE)
    }
}
