//! What an authentic token permits.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::RwLock;
use tilbury_api::{ErrorCode, VerifiedToken};
use tilbury_types::Address;
use tilbury_types::state::{StateLeaf, StatePath};

use crate::failure::{Failure, Result};

/// The grant of a token that one of the server's operators has signed for its chain. It can have ended since.
pub(crate) struct VerifiedGrant {
    pub(super) token: VerifiedToken,
    pub(crate) customer: Arc<str>,
    pub(super) consent: RwLock<Consent>,
}

/// The result of [`super::SignerCache::update_consent`].
#[derive(Default)]
pub(super) struct Consent {
    /// Zero until the first update.
    pub(super) generation: u64,
    /// The token's accounts whose present signers have not consented to it.
    pub(super) excluded_accounts: BTreeSet<Address>,
    /// The number of updates that have added an excluded account.
    pub(super) exclusion_count: u32,
}

impl VerifiedGrant {
    pub(super) fn new(token: VerifiedToken) -> Self {
        Self { customer: token.grant.customer[..].into(), token, consent: RwLock::default() }
    }

    pub(crate) fn is_peer(&self) -> bool {
        self.token.grant.is_peer
    }

    pub(crate) fn get_exclusion_count(&self) -> u32 {
        self.consent.read().exclusion_count
    }

    /// Returns the token's account that is `address`, or whose notice account that is.
    fn find_account(&self, address: &Address) -> Option<&Address> {
        let accounts = &self.token.grant.accounts;
        let find_recipient = || accounts.iter().find(|it| tilbury_types::derive_notice_address(it) == Some(*address));
        accounts.get(address).or_else(|| tilbury_types::is_notice_address(address).then(find_recipient)?)
    }

    pub(crate) fn covers_account(&self, address: &Address) -> bool {
        self.is_peer()
            || self.find_account(address).is_some_and(|it| !self.consent.read().excluded_accounts.contains(it))
    }

    /// Returns whether the token was issued for the account `address`, even if its signers have changed since.
    pub(crate) fn names_account(&self, address: &Address) -> bool {
        self.token.grant.accounts.contains(address)
    }

    pub(crate) fn check_account(&self, address: Address) -> Result<()> {
        if self.covers_account(&address) {
            return Ok(());
        }
        let cause =
            if self.find_account(&address).is_some() { ", whose signers have changed since its issue" } else { "" };
        Err(self.forbid_action(&format!("read account {address}{cause}")))
    }

    /// Checks that `path` has no foreign record, as that of an absent `address` can.
    pub(crate) fn check_path(&self, address: &Address, path: &StatePath) -> Result<()> {
        match &path.leaf {
            Some(StateLeaf::Account { address: other, .. }) if other != address && !self.covers_account(other) => {
                Err(self.forbid_action(&format!(
                    "read the proof that {address} has no account yet, which has another's record"
                )))
            }
            _ => self.check_account(*address),
        }
    }

    pub(crate) fn forbid_action(&self, action: &str) -> Failure {
        Failure::new(ErrorCode::Forbidden, format!("the access token of {:?} may not {action}", self.customer))
    }
}
