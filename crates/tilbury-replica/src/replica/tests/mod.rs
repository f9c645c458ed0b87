//! The routing and the jobs. The tests take the place of consensus; the simulator runs the replica with it.

mod finality;
mod harness;
mod lookahead;
mod storage_jobs;
