//! The conversion of pointers to Rust values, and of errors and panics to result codes.

use std::cell::RefCell;
use std::ffi::c_char;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tilbury_light::{Recovery, VerifyError};

use crate::TILBURY_MAX_INPUT_SIZE;

/// The result of a call. After a refusal, it says what the caller does next.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum TilburyCode {
    /// The call succeeded.
    Ok = 0,
    /// Apply catch-up pages, then verify the proof again.
    CatchUp = 1,
    /// Request the proof again, with the finalized height as `anchor_height`.
    RequestAncestry = 2,
    /// The client is expired or frozen. Store its state, and act on nothing until a checkpoint file is imported.
    ImportCheckpoint = 3,
    /// The proof is invalid. Ask another gateway.
    ChangeGateway = 4,
    /// An argument that did not come from a gateway is null or invalid.
    InvalidArgument = 5,
    /// The library has a defect. The client is unchanged.
    InternalError = 6,
}

pub(crate) struct CallError {
    code: TilburyCode,
    message: String,
}

impl CallError {
    pub(crate) fn from_argument(cause: impl Display) -> Self {
        Self { code: TilburyCode::InvalidArgument, message: cause.to_string() }
    }

    fn from_aborting_build() -> Self {
        let message = "a panic in this build would end the process; build the library with --profile firmware";
        Self { code: TilburyCode::InternalError, message: message.into() }
    }

    pub(crate) fn from_gateway(cause: impl Display) -> Self {
        Self { code: TilburyCode::ChangeGateway, message: cause.to_string() }
    }
}

impl From<VerifyError> for CallError {
    fn from(error: VerifyError) -> Self {
        let code = match error.get_recovery() {
            Recovery::CatchUp => TilburyCode::CatchUp,
            Recovery::RequestAncestry => TilburyCode::RequestAncestry,
            Recovery::ImportCheckpoint => TilburyCode::ImportCheckpoint,
            Recovery::ChangeGateway => TilburyCode::ChangeGateway,
        };
        Self { code, message: error.to_string() }
    }
}

/// The size of the longest message, with its terminator.
const MESSAGE_CAPACITY: usize = 512;

thread_local! {
    /// It has no destructor, so that an exit handler, or the destructor of another thread-local value, can still use it.
    static ERROR_MESSAGE: RefCell<[u8; MESSAGE_CAPACITY]> = const { RefCell::new([0; MESSAGE_CAPACITY]) };
}

/// Returns the UTF-8 message of this thread's latest failed call. It is valid until the thread's next failed call.
#[unsafe(no_mangle)]
pub extern "C" fn tilbury_get_error_message() -> *const c_char {
    ERROR_MESSAGE.with_borrow(|message| message.as_ptr().cast())
}

/// Runs the body of an exported function.
pub(crate) fn run_call(body: impl FnOnce() -> Result<(), CallError>) -> TilburyCode {
    // Cargo sets the panic strategy per profile, and a compile error would fail the workspace's release build too.
    let run_body = || if cfg!(panic = "unwind") { body() } else { Err(CallError::from_aborting_build()) };
    let error = match catch_unwind(AssertUnwindSafe(run_body)) {
        Ok(Ok(())) => return TilburyCode::Ok,
        Ok(Err(error)) => error,
        Err(_) => CallError { code: TilburyCode::InternalError, message: "the verifier panicked".into() },
    };
    let mut message = error.message.replace('\0', " ");
    message.truncate(message.floor_char_boundary(MESSAGE_CAPACITY - 1));
    message.push('\0');
    ERROR_MESSAGE.with_borrow_mut(|buffer| buffer[..message.len()].copy_from_slice(message.as_bytes()));
    error.code
}

pub(crate) fn require_argument<T>(argument: Option<T>, name: &str) -> Result<T, CallError> {
    argument.ok_or_else(|| CallError::from_argument(format_args!("{name} is null")))
}

/// Returns the input buffer at `data`.
///
/// # Safety
/// Unless it is null, `data` must point to `size` bytes that stay unchanged for `'a`.
pub(crate) unsafe fn read_input<'a>(data: *const u8, size: usize) -> Result<&'a [u8], CallError> {
    if size > TILBURY_MAX_INPUT_SIZE {
        return Err(CallError::from_gateway(format_args!(
            "size {size} is above the limit of {TILBURY_MAX_INPUT_SIZE}"
        )));
    }
    if size == 0 {
        return Ok(&[]);
    }
    require_argument((!data.is_null()).then_some(()), "data")?;
    // SAFETY: `data` is not null, and the caller guarantees the rest.
    Ok(unsafe { std::slice::from_raw_parts(data, size) })
}

/// Copies `items` to the array at `output`.
///
/// # Safety
/// Unless it is null, `output` must point to `capacity` writable items.
pub(crate) unsafe fn write_output<T: Copy>(items: &[T], output: *mut T, capacity: usize) -> Result<usize, CallError> {
    require_argument((!output.is_null()).then_some(()), "output")?;
    if items.len() > capacity {
        return Err(CallError::from_argument(format_args!("capacity {capacity} is below {}", items.len())));
    }
    // SAFETY: `output` has room for `items`, which are this library's own memory and so do not overlap it.
    unsafe { output.copy_from_nonoverlapping(items.as_ptr(), items.len()) };
    Ok(items.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_becomes_an_internal_error() {
        assert_eq!(run_call(|| panic!("defect")), TilburyCode::InternalError);
        assert!(ERROR_MESSAGE.with_borrow(|message| message.starts_with(b"the verifier panicked\0")));
    }
}
