//! End-to-end tests of `bench`, `demo` and `devnet`, on small clusters of real processes.

mod bench;
mod cleanup;
mod devnet;
mod edges;
mod faults;
mod workspace;
