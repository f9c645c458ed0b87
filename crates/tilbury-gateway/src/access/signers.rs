//! The present signers of the accounts that tokens cover.
//!
//! Each account costs one read of the backend. After that, the receipts of the final blocks report every change.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::try_join_all;
use quick_cache::sync::Cache;
use tilbury_api::FinalityMode;
use tilbury_types::{Address, GovernanceAction, Height, Receipt, ReceiptDetail, ResultCode, SignerSet};

use super::VerifiedGrant;
use crate::backend::Backend;
use crate::chain_tips::ChainTips;
use crate::failure::Result;

/// An entry takes about 150 bytes.
const MAX_CACHED_ACCOUNT_COUNT: usize = 1 << 19;

pub(crate) struct SignerCache {
    signers: Cache<Address, SignerSet>,
    /// It rises after each change of `signers`.
    generation: AtomicU64,
}

impl SignerCache {
    pub(super) fn new() -> Self {
        Self { signers: Cache::new(MAX_CACHED_ACCOUNT_COUNT), generation: AtomicU64::new(1) }
    }

    /// Applies each block that becomes final in `tips`.
    pub(crate) async fn follow_blocks(&self, tips: &ChainTips) {
        let (mut changes, mut applied_height) = (tips.watch_tip(FinalityMode::DirectChild), Height(0));
        changes.mark_changed();
        while changes.changed().await.is_ok() {
            let (height, blocks) = tips.list_proven_blocks(FinalityMode::DirectChild);
            let has_gap = applied_height.0 + (blocks.len() as u64) < height.0;
            if has_gap {
                self.signers.clear();
            }
            let new_blocks = blocks.iter().filter(|block| block.get_height() > applied_height);
            let receipts = new_blocks.flat_map(|block| block.executed.get_receipts());
            if receipts.filter(|receipt| self.apply_receipt(receipt)).count() > 0 || has_gap {
                self.generation.fetch_add(1, Ordering::SeqCst);
            }
            applied_height = height;
        }
    }

    /// Returns whether `receipt` changes signers. The backend's state can trail its block, so the new ones are stored.
    fn apply_receipt(&self, receipt: &Receipt) -> bool {
        let (ResultCode::SUCCESS, ReceiptDetail::Governance(request)) = (receipt.code, &receipt.detail) else {
            return false;
        };
        let GovernanceAction::SetSigners(signers) = &request.action else { return false };
        self.signers.insert(receipt.sender, signers.clone());
        true
    }

    pub(crate) fn is_outdated(&self, grant: &VerifiedGrant) -> bool {
        grant.token.is_bound() && grant.consent.read().generation < self.generation.load(Ordering::SeqCst)
    }

    /// Excludes from `grant` each account that the keys which have consented to it no longer control.
    pub(crate) async fn update_consent(&self, grant: &VerifiedGrant, backend: &dyn Backend) -> Result<()> {
        let generation = self.generation.load(Ordering::SeqCst);
        let find_exclusion = |account: Address| async move {
            let signers = self.signers.get_or_insert_async(&account, backend.fetch_signers(account)).await?;
            Result::Ok(
                (grant.token.count_consenting_keys(&account, &signers.keys) < signers.threshold.into())
                    .then_some(account),
            )
        };
        let exclusions =
            try_join_all(Vec::from_iter(grant.token.grant.accounts.iter().copied().map(find_exclusion))).await?;
        let (accounts, mut consent) = (BTreeSet::from_iter(exclusions.into_iter().flatten()), grant.consent.write());
        if generation > consent.generation {
            consent.exclusion_count += u32::from(!accounts.is_subset(&consent.excluded_accounts));
            (consent.generation, consent.excluded_accounts) = (generation, accounts);
        }
        Ok(())
    }
}
