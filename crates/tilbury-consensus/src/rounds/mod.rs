//! Rounds decide one chain, in the manner of Internet Computer Consensus.
//!
//! Decisions lie on one branch whatever the ranks and timers, because a validator locks a block only if it has acked no
//! other in that round, and every acked block is or extends a certified block of the previous round.

mod duties;
mod forecast;
mod ledger_wait;
pub(crate) mod order;
mod proposals;
mod starvation;
mod state;

pub(crate) use duties::{
    Action, RoundView, find_announcing_seat, find_first_seat, is_proposal_obsolete, list_contending_blocks, list_duties,
};
pub(crate) use forecast::predict_proposers;
pub(crate) use proposals::{ProposalError, check_proposal};
pub(crate) use starvation::Starvation;
pub(crate) use state::{OwnAck, OwnProposal, Rounds};
