//! The JSON error of a call.

use std::fmt::Display;

use serde::Serialize;
use tilbury_light::{Recovery, VerifyError};

#[derive(Serialize)]
pub(crate) struct CallError {
    pub(crate) message: String,
    /// `None` if the caller's own input is invalid.
    pub(crate) recovery: Option<&'static str>,
}

impl CallError {
    pub(crate) fn from_input(cause: impl Display) -> Self {
        Self { message: cause.to_string(), recovery: None }
    }
}

impl From<VerifyError> for CallError {
    fn from(error: VerifyError) -> Self {
        let recovery = match error.get_recovery() {
            Recovery::CatchUp => "catch_up",
            Recovery::RequestAncestry => "request_ancestry",
            Recovery::ImportCheckpoint => "import_checkpoint",
            Recovery::ChangeGateway => "change_gateway",
        };
        Self { message: error.to_string(), recovery: Some(recovery) }
    }
}
