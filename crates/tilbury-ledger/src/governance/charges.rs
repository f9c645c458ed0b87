//! Whether a state lets a transaction execute, and at which fee. Execution and admission share these rules.

use tilbury_types::{Action, Address, Amount, AssetId, GovernanceAction, SkipReason, Transaction, TransactionBody};

use super::Governance;
use crate::account::Account;

/// The properties of a transaction that determine its fee.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FeeTerms {
    pub(crate) asset: AssetId,
    pub(crate) max_fee: Amount,
    /// Whether the transaction occupies memory for long, whichever accounts exist.
    has_surcharge: bool,
    is_governance: bool,
}

impl FeeTerms {
    /// Returns the terms of a transfer of `asset` that is not an offline transaction.
    pub(crate) fn for_transfer(asset: AssetId) -> Self {
        Self { asset, max_fee: Amount(u64::MAX), has_surcharge: false, is_governance: false }
    }

    pub(crate) fn from_body(body: &TransactionBody) -> Self {
        let mut terms = Self::for_transfer(body.action.get_fee_asset());
        if let Action::Governance(request) = &body.action {
            terms.is_governance = true;
            terms.has_surcharge = matches!(request.action, GovernanceAction::SetSigners(_));
        }
        if let Some(max_fee) = body.offline_max_fee {
            (terms.max_fee, terms.has_surcharge) = (max_fee, true);
        }
        terms
    }
}

impl Governance {
    /// Checks that the keys of `transaction` authorize its sender's account, and that no freeze stops it.
    pub(crate) fn check_controls(&self, transaction: &Transaction) -> Result<(), SkipReason> {
        let (sender, terms) = (&transaction.body.sender, FeeTerms::from_body(&transaction.body));
        let controls = self.get_controls(sender);
        let (threshold, signer_keys) = match controls.and_then(|controls| controls.signers.as_ref()) {
            Some(signers) => (signers.threshold, &signers.keys[..]),
            None => (1, std::slice::from_ref(sender)),
        };
        if let Some((key, _)) = transaction.iterate_signatures().find(|(key, _)| !signer_keys.contains(key)) {
            return Err(SkipReason::UnknownSigner(*key));
        }
        let signature_count = transaction.iterate_signatures().count();
        if signature_count < threshold.into() {
            return Err(SkipReason::TooFewSignatures { signature_count, threshold });
        }
        if controls.is_some_and(|controls| controls.frozen_assets.contains(&terms.asset))
            && !self.is_free(terms, sender)
        {
            return Err(SkipReason::SenderFrozen(terms.asset));
        }
        Ok(())
    }

    /// An issuer governs without a balance, so that it can mint the first units, and no fee or freeze locks it out.
    fn is_free(&self, terms: FeeTerms, sender: &Address) -> bool {
        terms.is_governance && self.is_issuer(terms.asset, sender)
    }

    /// Returns the fee that `sender` pays before its action runs. `is_new_account` is whether it does not exist yet.
    #[inline]
    pub(crate) fn compute_fee(
        &self,
        terms: FeeTerms,
        sender: &Account,
        is_new_account: bool,
    ) -> Result<Amount, SkipReason> {
        let fees = self.get_charged_fees(terms.asset).ok_or(SkipReason::UnknownAsset(terms.asset))?;
        if self.is_free(terms, &sender.address) {
            return Ok(Amount(0));
        }
        let surcharge = if terms.has_surcharge || is_new_account { fees.account_price.0 } else { 0 };
        let (fee, balance) = (Amount(fees.fee.0.saturating_add(surcharge)), sender.get_balance(terms.asset));
        if fee > terms.max_fee {
            return Err(SkipReason::FeeAboveMaximum { fee, max_fee: terms.max_fee });
        }
        if balance < fee { Err(SkipReason::BalanceBelowFee { balance, fee }) } else { Ok(fee) }
    }

    /// Returns the account price of `asset`, which exists.
    pub(crate) fn get_account_price(&self, asset: AssetId) -> Amount {
        self.get_charged_fees(asset).expect("the fee of this asset was charged").account_price
    }

    pub(crate) fn is_frozen(&self, address: &Address, asset: AssetId) -> bool {
        self.get_controls(address).is_some_and(|controls| controls.frozen_assets.contains(&asset))
    }
}
