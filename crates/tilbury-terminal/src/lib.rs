//! The decisions of a terminal. They use no network, storage or clock: a driver passes verified values and the time.
//!
//! The drivers are `tilbury-consumer`, `packages/verifier` through `tilbury-wasm`, and firmware through `tilbury-c`. The
//! Serde encodings are the interface to JavaScript, and are never stored.

#![no_std]
#![forbid(unsafe_code)]

extern crate alloc;

pub mod audit;
pub mod clock;
pub mod gaps;
pub mod hold;
pub mod invoice;
pub mod ownership;
pub mod position;
pub mod refunds;
pub mod sale;
pub mod start;
