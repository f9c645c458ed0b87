//! The light client and the terminal's rules as a WebAssembly module. `packages/verifier/index.js` is its only caller.
//!
//! The module has no imports, and one instance holds one client. The caller writes a call's input to the buffer from
//! [`resize_buffer`], invokes [`call_method`], and reads the output from the same buffer. Rust code never dereferences
//! a pointer from the caller.

#![expect(unsafe_code, reason = "an exported symbol needs the `no_mangle` attribute")]

mod comparison;
mod error;
mod offers;
mod order_keys;
mod payment;
mod rules;
mod session;
mod settlement;
mod state;

use std::cell::RefCell;

use crate::session::Session;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static SESSION: RefCell<Option<Session>> = const { RefCell::new(None) };
}

/// Sets the buffer's length to `length`, keeping its content, and returns its address.
#[unsafe(no_mangle)]
pub extern "C" fn resize_buffer(length: usize) -> *mut u8 {
    BUFFER.with_borrow_mut(|buffer| {
        buffer.resize(length, 0);
        buffer.as_mut_ptr()
    })
}

/// Runs the method whose name is the first `name_length` bytes of the buffer, with the other bytes as its input.
///
/// Returns the length of the output, or the negated length of a JSON error.
#[unsafe(no_mangle)]
pub extern "C" fn call_method(name_length: usize, now_ms: u64) -> isize {
    let request = BUFFER.take();
    let (name, input) = request.split_at(name_length);
    let result = rules::apply_rule(name, input)
        .unwrap_or_else(|| SESSION.with_borrow_mut(|session| session::call_method(session, name, input, now_ms)));
    let (output, sign) = match result {
        Ok(output) => (output, 1),
        Err(error) => (serde_json::to_vec(&error).expect("an error has only strings"), -1),
    };
    let length = output.len() as isize;
    BUFFER.set(output);
    sign * length
}
