//! Fast derivation of the keys of arbitrary accounts.

use std::collections::{HashMap, HashSet};

use curve25519_dalek::{EdwardsPoint, Scalar};
use rayon::prelude::*;

use crate::accounts::{AccountKey, SEEDED_ACCOUNT_COUNT};
use crate::plan::Plan;

/// Number of the most popular senders whose keys are derived only once. A derivation costs as much as six signatures.
const CACHED_KEY_COUNT: u32 = 1 << 16;
/// Number of bits of an account that one table of points covers.
const DIGIT_BIT_COUNT: usize = 11;

/// The keys that most transfers need, and tables from which the key of an unseeded account costs two point additions.
pub(super) struct KeyCache {
    keys: HashMap<u32, AccountKey>,
    first_unseeded_scalar: Scalar,
    /// The summands of an address, for each digit of its account's distance from the first unseeded one.
    digit_points: [Vec<EdwardsPoint>; 3],
}

impl KeyCache {
    /// Derives the keys of the most popular senders, the terminals, the flood's senders and `further_accounts`.
    pub(super) fn new(plan: &Plan, further_accounts: &[u32]) -> Self {
        let sender_count = CACHED_KEY_COUNT.min(plan.cluster.options.accounts);
        let terminal_accounts = (0..plan.workload.terminals).map(|index| plan.get_terminal_account(index));
        let accounts = (0..sender_count).chain(terminal_accounts).chain(plan.list_flood_accounts());
        let accounts = accounts.chain(further_accounts.iter().copied());
        let accounts = HashSet::<u32>::from_iter(accounts.filter(|account| *account < SEEDED_ACCOUNT_COUNT));
        let first_unseeded_scalar = AccountKey::derive(SEEDED_ACCOUNT_COUNT).scalar;
        let list_points = |digit_index: usize| {
            let first = EdwardsPoint::mul_base(if digit_index == 0 { &first_unseeded_scalar } else { &Scalar::ZERO });
            let step = EdwardsPoint::mul_base(&Scalar::from(1u32 << (digit_index * DIGIT_BIT_COUNT)));
            std::iter::successors(Some(first), |point| Some(point + step)).take(1 << DIGIT_BIT_COUNT).collect()
        };
        Self {
            keys: accounts.into_par_iter().map(|account| (account, AccountKey::derive(account))).collect(),
            first_unseeded_scalar,
            digit_points: std::array::from_fn(list_points),
        }
    }

    /// Returns the key of each of `accounts`. The unseeded ones share one field inversion.
    pub(super) fn derive_keys(&self, accounts: &[u32]) -> Vec<AccountKey> {
        let compute_point = |distance: u32| {
            let get_summand = |digit_index: usize| {
                let digit = (distance as usize >> (digit_index * DIGIT_BIT_COUNT)) % (1 << DIGIT_BIT_COUNT);
                self.digit_points[digit_index][digit]
            };
            get_summand(0) + get_summand(1) + get_summand(2)
        };
        let distances = accounts.iter().filter_map(|account| account.checked_sub(SEEDED_ACCOUNT_COUNT));
        let mut points = EdwardsPoint::compress_batch_alloc(&Vec::from_iter(distances.map(compute_point))).into_iter();
        let derive_key = |account: &u32| match account.checked_sub(SEEDED_ACCOUNT_COUNT) {
            Some(distance) => AccountKey {
                scalar: self.first_unseeded_scalar + Scalar::from(distance),
                address: tilbury_types::Address(points.next().expect("each unseeded account has a point").0),
            },
            None => self.keys.get(account).copied().unwrap_or_else(|| AccountKey::derive(*account)),
        };
        accounts.iter().map(derive_key).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::build_test_plan;

    #[test]
    fn derives_the_keys_of_cached_seeded_and_unseeded_accounts() {
        let accounts = [u32::MAX, 7, SEEDED_ACCOUNT_COUNT, SEEDED_ACCOUNT_COUNT - 1, 99_999_999];
        for (account, key) in accounts.into_iter().zip(KeyCache::new(&build_test_plan(&[]), &[]).derive_keys(&accounts))
        {
            let expected = AccountKey::derive(account);
            assert_eq!((key.address, key.scalar), (expected.address, expected.scalar));
        }
    }
}
