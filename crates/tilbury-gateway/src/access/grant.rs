//! What an authentic token permits.

use std::sync::Arc;

use tilbury_api::{AccessGrant, ErrorCode};
use tilbury_types::{Address, Hash};

use crate::failure::{Failure, Result};

/// The grant of a token that one of the server's operators has signed for its chain. It can have ended since.
pub(crate) struct VerifiedGrant {
    pub(super) content: AccessGrant,
    pub(super) id: Hash,
    pub(crate) customer: Arc<str>,
}

impl VerifiedGrant {
    pub(crate) fn is_peer(&self) -> bool {
        self.content.is_peer
    }

    pub(crate) fn covers_account(&self, address: &Address) -> bool {
        let is_recipient = |account| tilbury_types::derive_notice_address(account) == Some(*address);
        self.is_peer()
            || self.content.accounts.contains(address)
            || (tilbury_types::is_notice_address(address) && self.content.accounts.iter().any(is_recipient))
    }

    pub(crate) fn check_account(&self, address: Address) -> Result<()> {
        if self.covers_account(&address) { Ok(()) } else { Err(self.forbid_action(&format!("read account {address}"))) }
    }

    pub(crate) fn forbid_action(&self, action: &str) -> Failure {
        Failure::new(ErrorCode::Forbidden, format!("the access token of {:?} may not {action}", self.customer))
    }
}
