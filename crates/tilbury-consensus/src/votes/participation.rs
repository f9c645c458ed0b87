//! The latest vote of each key that a final block records. Only operators read it.

use std::collections::BTreeMap;

use tilbury_types::{Attestation, BlsPublicKey, Height};

use crate::terms::{TermSet, Terms};

/// The target height by signer.
#[derive(Debug, Default)]
pub(crate) struct Participation(BTreeMap<BlsPublicKey, Height>);

impl Participation {
    /// Records the signers of a verified `attestation` of `set`.
    pub(crate) fn record_attestation(&mut self, set: &TermSet, attestation: &Attestation) {
        let height = attestation.vote.target.height;
        self.0.extend(attestation.signature.signers.iter().map(|seat| (set.get_vote_key(seat), height)));
    }

    pub(crate) fn find_last_height(&self, vote_key: &BlsPublicKey) -> Option<Height> {
        self.0.get(vote_key).copied()
    }

    /// Drops the keys without a seat in any known set.
    pub(crate) fn prune(&mut self, terms: &Terms) {
        self.0.retain(|vote_key, _| terms.is_seated(Some(*vote_key)));
    }
}
