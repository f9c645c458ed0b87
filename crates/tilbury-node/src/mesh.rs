//! Tells the network which peers the chain and the configuration name.

use tilbury_ledger::{FinalizedState, MemberKeys};
use tilbury_network::{Network, PeerFilter};
use tilbury_types::{ChainId, Endpoint, Genesis, NetworkKey};

use crate::peers::{HelloVerifier, parse_claimed_key};
use crate::{NetworkSection, PeerPolicy};

pub(crate) struct Mesh {
    chain_id: ChainId,
    /// The seeds and `listed_peers`, or `None` if the mesh is open.
    configured_keys: Option<Vec<NetworkKey>>,
    members: MemberKeys,
    /// The seats and the standby, which the network dials.
    known_peers: Vec<Endpoint>,
}

impl Mesh {
    /// A recovery of the signer opens the mesh. Its state can be older than the listing of the only node that still
    /// holds the last final block, and continuing below that block would fork the chain.
    pub(crate) fn new(section: &NetworkSection, genesis: &Genesis, is_recovery: bool) -> Self {
        let keys = section.seeds.iter().map(|seed| seed.network_key).chain(section.listed_peers.iter().copied());
        Self {
            chain_id: genesis.compute_chain_id(),
            configured_keys: (section.peers == PeerPolicy::Listed && !is_recovery).then(|| keys.collect()),
            members: MemberKeys::from_genesis(genesis),
            known_peers: Vec::new(),
        }
    }

    pub(crate) fn build_filter(&self) -> Option<PeerFilter> {
        let network_keys = self.configured_keys.as_ref()?.iter().chain(&self.members.network_keys).copied().collect();
        let (vote_keys, mut verifier) = (self.members.vote_keys.clone(), HelloVerifier::new(self.chain_id));
        let accepts_hello = move |peer, process_key, hello: &[u8]| {
            parse_claimed_key(hello).is_some_and(|vote_key| vote_keys.contains(&vote_key))
                && verifier.verify_proof(peer, process_key, hello).is_some()
        };
        Some(PeerFilter { network_keys, accepts_hello: Box::new(accepts_hello) })
    }

    pub(crate) fn apply_state(&mut self, network: &Network, state: &FinalizedState) {
        let endpoints = state.list_active_endpoints();
        if self.known_peers != endpoints {
            network.set_known_peers(endpoints.clone());
            self.known_peers = endpoints;
        }
        let members = self.configured_keys.is_some().then(|| state.list_member_keys());
        if let Some(members) = members.filter(|members| *members != self.members) {
            self.members = members;
            self.build_filter().into_iter().for_each(|filter| network.set_peer_filter(filter));
        }
    }
}

#[cfg(test)]
mod tests {
    use tilbury_types::fixtures::{build_genesis, derive_vote_key};
    use tilbury_types::{ChainParameters, Stake};

    use super::*;
    use crate::peers::build_hello;

    #[test]
    fn unlisted_network_key_needs_its_own_proof_of_a_member_vote_key() {
        let genesis = build_genesis(ChainParameters::new(0, 1), &[Stake(1)], 0).0;
        let section = NetworkSection { peers: PeerPolicy::Listed, ..NetworkSection::default() };
        let mut accepts_hello = Mesh::new(&section, &genesis, false).build_filter().unwrap().accepts_hello;
        let [peer, process_key, other_peer] = [1, 2, 3].map(|byte| NetworkKey([byte; 32]));
        let [member_hello, foreign_hello] = [0, 1]
            .map(|index| build_hello(&genesis.compute_chain_id(), peer, process_key, Some(&derive_vote_key(index))));
        assert!(accepts_hello(peer, process_key, &member_hello));
        assert!(!accepts_hello(other_peer, process_key, &member_hello));
        assert!(!accepts_hello(peer, process_key, &foreign_hello));
    }
}
