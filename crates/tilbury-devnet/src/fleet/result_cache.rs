//! The verified certificates and sets that the terminals of one shard share with `--shared-verification`.

use std::collections::HashMap;
use std::sync::{Arc, PoisonError, RwLock};

use tilbury_light::ResultStore;
use tilbury_types::ValidatorSet;

/// Each gateway has its own certificate of a block, so this covers minutes. A full cache starts again.
const MAX_ENTRY_COUNT: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct ResultCache(RwLock<HashMap<Vec<u8>, Arc<ValidatorSet>>>);

impl ResultStore for ResultCache {
    fn get_result(&self, key: &[u8]) -> Option<Arc<ValidatorSet>> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).get(key).cloned()
    }

    fn insert_result(&self, key: Vec<u8>, set: Arc<ValidatorSet>) {
        let mut entries = self.0.write().unwrap_or_else(PoisonError::into_inner);
        if entries.len() >= MAX_ENTRY_COUNT {
            entries.clear();
        }
        entries.insert(key, set);
    }
}

#[cfg(test)]
mod tests {
    use tilbury_light::test_chain::{Churn, TestChain};
    use tilbury_types::{Height, Proof, Term};

    use super::*;
    use crate::plan::build_test_plan;

    #[test]
    fn clients_reuse_only_the_results_of_identical_valid_proofs() {
        let parameters = build_test_plan(&["--epoch-length", "24", "--switch-delay", "4"]).cluster.genesis.parameters;
        let mut chain = TestChain::new(parameters, Churn::Replace);
        chain.extend_to(Height(27));
        let cache = Arc::new(ResultCache::default());
        let verify_proof = |proof: &Proof| {
            let mut client = chain.create_client().with_result_store(cache.clone());
            client.verify_proof(proof, chain.get_time_ms()).map(|_| client)
        };
        let handoff = Proof::Handoff(chain.prove_handoff(Term(1)));
        let clients = [(); 2].map(|()| verify_proof(&handoff).unwrap());
        let [first_set, second_set] = clients.each_ref().map(|client| client.get_validator_set(Term(1)).unwrap());
        assert!(Arc::ptr_eq(first_set, second_set));
        assert_eq!(cache.0.read().unwrap().len(), 2);

        // Both the header and the certificate are in the cache, but not together.
        let [mut proof, other_proof] = [5, 6].map(|height| chain.prove_finality(Height(height)));
        for valid_proof in [&proof, &other_proof] {
            verify_proof(&Proof::Finality(valid_proof.clone())).unwrap();
        }
        proof.certificate = other_proof.certificate;
        for _ in 0..2 {
            assert!(verify_proof(&Proof::Finality(proof.clone())).is_err());
        }
    }
}
