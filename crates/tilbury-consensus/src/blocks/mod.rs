//! The unfinalized blocks: which are held, which are valid, and what must be fetched or executed next.

mod ancestry;
mod execution_timer;
mod import;
mod tree;
mod validity;

pub(crate) use ancestry::build_finality_proof;
pub(crate) use execution_timer::ExecutionTimer;
pub(crate) use import::{Demand, Fetches, ImportPlan, Need};
pub(crate) use tree::{BlockTree, Branch, Entry};
pub(crate) use validity::{EncodingError, check_attestations, check_encoding, is_recordable_term};
