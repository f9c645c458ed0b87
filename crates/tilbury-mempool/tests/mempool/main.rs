//! The mempool with a real ledger, real signatures, scripted peers and virtual time.

mod admission;
mod blocks;
mod cluster;
mod compound;
mod confirmations;
mod dissemination;
mod fairness;
mod floods;
mod hints;
mod node;
mod operations;
mod relay_loads;
mod scheduling;
mod selection;
mod short_paths;
mod waiting;
mod window;
