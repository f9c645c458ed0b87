//! Results that several clients in one process reuse, so that a benchmark can simulate thousands of devices on one machine.
//!
//! Without the feature `shared-results`, or until a client is given a store, nothing is reused.

use alloc::sync::Arc;
use alloc::vec::Vec;

use tilbury_types::ValidatorSet;

use crate::VerifyError;

/// Holds the results of successful checks. A client trusts whatever it returns.
#[cfg(feature = "shared-results")]
pub trait ResultStore: core::fmt::Debug + Send + Sync + core::panic::RefUnwindSafe {
    /// Returns the set that was inserted with `key`, unless it was evicted.
    fn get_result(&self, key: &[u8]) -> Option<Arc<ValidatorSet>>;

    /// Records that the check with the inputs `key` has yielded `set`.
    fn insert_result(&self, key: Vec<u8>, set: Arc<ValidatorSet>);
}

/// A client's store, if it has one.
#[derive(Clone, Debug, Default)]
pub(crate) struct SharedResults {
    #[cfg(feature = "shared-results")]
    store: Option<Arc<dyn ResultStore>>,
}

/// A store is no part of a client's state.
impl PartialEq for SharedResults {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for SharedResults {}

impl SharedResults {
    /// Returns the result of `run_check`, or an earlier one with the same key. `build_key` must encode all inputs of the check.
    #[cfg_attr(not(feature = "shared-results"), expect(unused_variables, reason = "there is no store"))]
    pub(crate) fn reuse_result(
        &self,
        build_key: impl FnOnce() -> Vec<u8>,
        run_check: impl FnOnce() -> Result<Arc<ValidatorSet>, VerifyError>,
    ) -> Result<Arc<ValidatorSet>, VerifyError> {
        #[cfg(feature = "shared-results")]
        if let Some(store) = &self.store {
            let key = build_key();
            return match store.get_result(&key) {
                Some(set) => Ok(set),
                None => run_check().inspect(|set| store.insert_result(key, set.clone())),
            };
        }
        run_check()
    }
}

#[cfg(feature = "shared-results")]
impl crate::LightClient {
    /// Returns the client with `store`, through which it and its clones reuse verified quorum signatures and elected sets.
    #[must_use]
    pub fn with_result_store(self, store: Arc<dyn ResultStore>) -> Self {
        Self { shared_results: SharedResults { store: Some(store) }, ..self }
    }
}
