//! The light client as a C library. `include/tilbury_verifier.h` is generated from this crate.
//!
//! A pointer parameter is an `Option` of a reference, which has the same ABI and makes a null pointer an error. Only
//! buffers and strings are raw pointers.

#![expect(unsafe_code, reason = "exported symbols need `no_mangle`, and C passes buffers as raw pointers")]

mod boundary;
mod client;
mod hold;
mod sale;
mod terminal;
mod values;
mod verification;

pub use boundary::{TilburyCode, tilbury_get_error_message};
pub use client::*;
pub use hold::*;
pub use sale::*;
pub use terminal::*;
pub use values::*;
pub use verification::*;

// Replaces blst's generic field arithmetic, which needs three times as many instructions. It is off by default because
// blst must then be compiled with `armv7/weak_field.h`, as scripts/build-armv7 does. See journal/verifier-targets.md.
#[cfg(all(target_arch = "arm", feature = "armv7-field"))]
core::arch::global_asm!(include_str!("../armv7/field.s"), options(raw));
