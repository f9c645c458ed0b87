//! A deposit is made once, also across a change of the issuer. Keys belong to an account and the chain does not list
//! former issuers, so only the depositor's receipts show their deposits.

use tilbury_types::AssetId;

use crate::error::PayError;
use crate::journal::Journal;
use crate::match_key::Fields;

/// Says that some receipts of a depositor are pruned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PrunedDeposits {
    /// The deposit's asset.
    pub asset: AssetId,
    /// Whether the genesis document names the sender as its issuer.
    pub is_first_issuer: bool,
}

impl PrunedDeposits {
    /// Fails if the asset can have had another issuer, unless the user confirms that with `is_accepted`. `journal`
    /// keeps the confirmation until the sender hands the asset over.
    pub(crate) fn check_issuers(self, journal: &Journal, is_accepted: bool) -> Result<(), PayError> {
        let hand_over = journal.find_latest_match(Fields::IssuerChange(self.asset).compute_key(), |_| true)?;
        let sequence = hand_over.map_or(0, |receipt| receipt.sequence);
        if is_accepted {
            return Ok(journal.accept_asset(self.asset, sequence)?);
        }
        let is_known = (self.is_first_issuer && sequence == 0) || journal.has_accepted_asset(self.asset, sequence)?;
        if is_known { Ok(()) } else { Err(PayError::PrunedDeposit) }
    }
}
