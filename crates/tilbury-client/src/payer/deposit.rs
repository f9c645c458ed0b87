//! A deposit is made once, also across a change of the issuer. The chain does not list former issuers, so only the
//! depositor's receipts show their deposits.

use tilbury_types::{AssetId, GovernanceAction};

use super::error::PayError;
use super::other_payments::OtherPayments;

/// Says that some receipts of a depositor are pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrunedDeposits {
    /// The deposit's asset.
    pub asset: AssetId,
    /// Whether the genesis document names the sender as its issuer.
    pub is_first_issuer: bool,
}

impl PrunedDeposits {
    /// Returns the sequence number of the sender's latest hand-over of the asset, or zero.
    fn find_hand_over(self, others: &OtherPayments) -> Result<u64, PayError> {
        let is_hand_over = |action: &_| matches!(action, GovernanceAction::SetIssuer(asset, _) if *asset == self.asset);
        Ok(others.find_last_action(|action| is_hand_over(action).then_some(()))?.map_or(0, |(sequence, ())| sequence))
    }

    /// Fails if the asset can have had another issuer, unless the journal has the user's confirmation.
    pub(super) fn check_issuers(self, others: &OtherPayments) -> Result<(), PayError> {
        let sequence = self.find_hand_over(others)?;
        let is_known =
            (self.is_first_issuer && sequence == 0) || others.journal.has_accepted_asset(self.asset, sequence)?;
        if is_known { Ok(()) } else { Err(PayError::PrunedDeposit) }
    }

    /// Keeps the user's confirmation until the sender hands the asset over.
    pub(super) fn record_confirmation(self, others: &OtherPayments) -> Result<(), PayError> {
        Ok(others.journal.accept_asset(self.asset, self.find_hand_over(others)?)?)
    }
}
