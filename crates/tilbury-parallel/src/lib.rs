//! Parallelism of threads and of cache misses, for the ledger. Each needs one `unsafe` block, which the ledger forbids.
//!
//! `journal/ledger-at-full-size.md` has the measurements against rayon's pool and against plain loads.

mod pool;
mod prefetch;

pub use pool::{Helpers, ThreadPool};
pub use prefetch::{PrefetchList, prefetch_slice, prefetch_successors, prefetch_value, prefetch_values};
