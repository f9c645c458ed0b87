//! The mempool with a real ledger, real signatures, scripted peers and virtual time.

mod admission;
mod blocks;
mod compound;
mod dissemination;
mod fairness;
mod floods;
mod hints;
mod node;
mod operations;
mod scheduling;
mod selection;
mod waiting;
mod window;
