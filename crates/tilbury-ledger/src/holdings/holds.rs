//! The open holds, their sums by holder, and their order of expiry.

use std::sync::Arc;

use tilbury_types::{Address, Amount, AssetId, Hold, HoldId, HoldingKey, HoldingValue, OpenHold};

use super::{ExpiryQueue, Holdings};
use crate::FinalizedState;
use crate::account::Account;
use crate::state::accounts::PathPrefix;

/// Maximum number of holds that one block ends because of their expiry. journal/holds.md has their cost.
const MAX_EXPIRY_COUNT: usize = 1024;

impl Holdings {
    pub(crate) fn get_hold(&self, id: HoldId) -> Option<&OpenHold> {
        if let HoldingValue::Hold(open) = self.get_value(&HoldingKey::Hold(id))? { Some(open) } else { None }
    }

    /// Returns the number of open holds in `asset`.
    #[inline]
    pub(crate) fn count_holds(&self, asset: AssetId) -> usize {
        self.expiry_queues.get(&asset).map_or(0, ExpiryQueue::size)
    }

    /// Returns whether `address`, whose path starts with `prefix`, had an open hold at the last commit.
    #[inline]
    pub(crate) fn is_holder(&self, address: &Address, prefix: PathPrefix) -> bool {
        !self.expiry_queues.is_empty()
            && self.tree.find(&HoldingKey::Holder(*address), prefix.get_upper_bits()).is_some()
    }

    /// Returns the balance of `account` in `asset` without its open holds.
    pub(crate) fn get_available_balance(&self, account: &Account, asset: AssetId) -> Amount {
        Amount(account.get_balance(asset).0.saturating_sub(self.get_held_amount(account.address, asset).0))
    }

    /// Subtracts `amount` from the balance of `account` in `asset`, or returns `None` if less is available.
    pub(crate) fn debit_available(&self, account: &mut Account, asset: AssetId, amount: Amount) -> Option<()> {
        (amount <= self.get_available_balance(account, asset)).then(|| account.debit(asset, amount))?
    }

    /// Adds `open`, or returns `None` if a hold has `id` or the holder's sum would overflow.
    pub(crate) fn insert_hold(&mut self, id: HoldId, open: OpenHold) -> Option<()> {
        let (asset, amount) = (open.hold.transfer.asset, open.hold.transfer.amount);
        let sum =
            self.get_held_amount(open.holder, asset).checked_add(amount).filter(|_| self.get_hold(id).is_none())?;
        self.set_held_amount(open.holder, asset, sum);
        self.enqueue_hold(id, &open.hold);
        self.set_value(HoldingKey::Hold(id), Some(HoldingValue::Hold(Box::new(open))));
        Some(())
    }

    /// Removes the open hold `id`, and frees its amount.
    pub(crate) fn remove_hold(&mut self, id: HoldId) -> OpenHold {
        let open = self.get_hold(id).expect("the caller has found the hold").clone();
        let (asset, amount) = (open.hold.transfer.asset, open.hold.transfer.amount);
        self.set_held_amount(open.holder, asset, Amount(self.get_held_amount(open.holder, asset).0 - amount.0));
        let queues = Arc::make_mut(&mut self.expiry_queues);
        let queue = queues.entry(asset).or_default();
        queue.remove_mut(&(open.hold.expiry_s, id));
        if queue.is_empty() {
            queues.remove(&asset);
        }
        self.set_value(HoldingKey::Hold(id), None);
        open
    }

    /// Returns the expired holds that a block with the timestamp `time_ms` ends.
    ///
    /// The assets that have any share [`MAX_EXPIRY_COUNT`] equally, so that a backlog in one does not delay another.
    pub(crate) fn list_expiring_holds(&self, time_ms: u64) -> Vec<HoldId> {
        let is_expired = |(expiry_s, _): &(u32, HoldId)| u64::from(*expiry_s) < time_ms / 1000;
        let queues = self.expiry_queues.values().filter(|queue| queue.first().is_some_and(is_expired));
        let share = MAX_EXPIRY_COUNT / queues.clone().count().max(1);
        queues.flat_map(|queue| queue.iter().take(share).take_while(|it| is_expired(it))).map(|(_, id)| *id).collect()
    }

    pub(super) fn enqueue_hold(&mut self, id: HoldId, hold: &Hold) {
        Arc::make_mut(&mut self.expiry_queues).entry(hold.transfer.asset).or_default().insert_mut((hold.expiry_s, id));
    }

    fn list_held_amounts(&self, holder: Address) -> &[(AssetId, Amount)] {
        match self.get_value(&HoldingKey::Holder(holder)) {
            Some(HoldingValue::HeldAmounts(amounts)) => amounts,
            _ => &[],
        }
    }

    pub(super) fn get_held_amount(&self, holder: Address, asset: AssetId) -> Amount {
        let amounts = if self.count_holds(asset) == 0 { &[] } else { self.list_held_amounts(holder) };
        amounts.iter().find(|entry| entry.0 == asset).map_or(Amount(0), |entry| entry.1)
    }

    fn set_held_amount(&mut self, holder: Address, asset: AssetId, amount: Amount) {
        let other_amounts = self.list_held_amounts(holder).iter().copied().filter(|entry| entry.0 != asset);
        let mut amounts = Vec::from_iter(other_amounts.chain((amount.0 > 0).then_some((asset, amount))));
        amounts.sort_unstable();
        amounts.shrink_to_fit();
        self.set_value(HoldingKey::Holder(holder), (!amounts.is_empty()).then_some(HoldingValue::HeldAmounts(amounts)));
    }
}

impl FinalizedState {
    /// Returns the sum of the open holds of `holder` in `asset` after the finalized block.
    pub fn get_held_amount(&self, holder: Address, asset: AssetId) -> Amount {
        self.state.governance.holdings.get_held_amount(holder, asset)
    }
}
