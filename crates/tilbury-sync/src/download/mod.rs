//! One sync, as a sequence of stages.

mod ancestry;
mod blocks;
mod bodies;
mod catalogs;
mod earlier_blocks;
mod history;
mod offer_check;
mod pace;
mod plan;
mod prefetch;
mod review;
mod run;
mod session;
mod signature_merge;
mod snapshot;
mod transfer;

pub(crate) use self::prefetch::Prefetch;
pub use self::prefetch::PrefetchedBlocks;
pub(crate) use self::run::Run;
pub(crate) use self::session::{Event, Session};
