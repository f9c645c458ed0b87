//! The nodes that the chain names, and that a validator therefore admits as peers.

use std::collections::BTreeSet;

use tilbury_types::{BlsPublicKey, Genesis, NetworkKey};

use crate::FinalizedState;

/// A node is a member if it proves either kind of key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberKeys {
    /// The keys of the candidates' endpoints, and of the listed gateways.
    pub network_keys: BTreeSet<NetworkKey>,
    /// The seats' keys and each candidate's latest one. During a rotation, one of its two nodes has no recorded endpoint.
    pub vote_keys: BTreeSet<BlsPublicKey>,
}

impl MemberKeys {
    /// Returns the members at the genesis block.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let registrations = genesis.validators.iter().map(|validator| &validator.registration);
        let (network_keys, vote_keys) = registrations.map(|it| (it.endpoint.network_key, it.key.vote_key)).unzip();
        Self { network_keys, vote_keys }
    }
}

impl FinalizedState {
    /// Returns the members after the finalized block. A removed candidate is one until a term after its last seat.
    pub fn list_member_keys(&self) -> MemberKeys {
        let (staking, governance) = (&self.state.staking, &self.state.governance);
        let sets = staking.previous_set.iter().chain([&staking.validator_set, &staking.elected_set]);
        let vote_keys = BTreeSet::from_iter(sets.flat_map(|set| set.get_seats()).map(|seat| seat.vote_key));
        let seated_owners = BTreeSet::from_iter(vote_keys.iter().map(|key| staking.get_key_record(key).owner));
        let mut members = MemberKeys { network_keys: staking.settings.listed_gateways.clone(), vote_keys };
        let candidates = staking.candidates.iter();
        let admitted = candidates.filter(|it| seated_owners.contains(&it.owner) || !governance.is_removed(&it.owner));
        for node in admitted.filter_map(|candidate| candidate.node.as_ref()) {
            members.network_keys.insert(node.endpoint.network_key);
            members.vote_keys.insert(node.vote_key);
        }
        members
    }
}
