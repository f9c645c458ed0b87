//! The routing of the replica and its jobs, with a scripted engine. The simulator runs it with the real one.

mod finality;
mod harness;
mod storage_jobs;
