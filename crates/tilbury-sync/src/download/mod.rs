//! One sync, as a sequence of stages.

mod ancestry;
mod blocks;
mod bodies;
mod history;
mod offer_check;
mod plan;
mod run;
mod session;
mod snapshot;
mod survey;
mod transfer;

pub(crate) use self::run::Run;
pub(crate) use self::session::{Event, Session};
