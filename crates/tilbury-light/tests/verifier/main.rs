//! Tests of the verifier and the planner through the public API.

mod catch_up;
mod checkpoint_files;
mod conflicts;
mod finality;
mod multiproofs;
mod payments;
mod planner;
mod set_changes;
mod stored_state;
mod support;
