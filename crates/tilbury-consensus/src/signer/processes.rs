//! The connected processes, and what each has said about this node's key.
//!
//! The network layer keeps one session per network key, and never lets another process replace a responsive one. So
//! two processes with one vote key are either two peers here, or each peer is connected to only one of them. In that
//! case at most one of them is connected to a quorum.

use std::collections::{BTreeMap, BTreeSet};

use tilbury_types::{BlsPublicKey, Hash, NetworkKey, Stake, ValidatorSet};

use super::interface::{SignerEffect, SignerMessage};

/// A peer's answer to this node's current signature request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// The peer sees no other process with this node's key, and its statements are verified.
    Confirmed,
    /// The peer sees another process with this node's key.
    Duplicate,
}

#[derive(Debug)]
pub(super) struct Process {
    pub(super) vote_key: Option<BlsPublicKey>,
    /// Whether its latest status says that it signs.
    pub(super) is_signing: bool,
    /// Number of unanswered requests to it, up to 2. At most one response is verified per request.
    pub(super) due_response_count: u8,
    pub(super) answer: Option<Answer>,
}

impl Process {
    pub(super) fn request_signatures(&mut self, peer: NetworkKey, request_id: Hash) -> SignerEffect {
        self.due_response_count = (self.due_response_count + 1).min(2);
        SignerEffect::Send { to: peer, message: SignerMessage::SignatureRequest { request_id } }
    }
}

/// The network layer bounds the number of connections.
#[derive(Debug, Default)]
pub(super) struct Processes(pub(super) BTreeMap<NetworkKey, Process>);

impl Processes {
    pub(super) fn insert(&mut self, peer: NetworkKey, vote_key: Option<BlsPublicKey>) {
        self.0.insert(peer, Process { vote_key, is_signing: false, due_response_count: 0, answer: None });
        if self.iterate_duplicates(&peer).next().is_some() {
            tracing::warn!(?vote_key, %peer, "two connected processes have one vote key");
        }
    }

    /// Iterates over the other processes that have the vote key of `peer`.
    pub(super) fn iterate_duplicates<'a>(&'a self, peer: &'a NetworkKey) -> impl Iterator<Item = &'a Process> {
        let vote_key = self.0.get(peer).and_then(|process| process.vote_key);
        let is_duplicate = move |(other_peer, other): &(_, &Process)| {
            vote_key.is_some() && other.vote_key == vote_key && *other_peer != peer
        };
        self.0.iter().filter(is_duplicate).map(|(_, process)| process)
    }

    /// Iterates over the processes that have `vote_key`.
    pub(super) fn iterate_with_key<'a>(&'a self, vote_key: &'a BlsPublicKey) -> impl Iterator<Item = &'a Process> {
        self.0.values().filter(move |process| process.vote_key.as_ref() == Some(vote_key))
    }

    /// Returns the stake in `set` of `added_key`, and of the keys with `answer`. `None` selects all connected keys.
    pub(super) fn sum_stake(
        &self,
        set: &ValidatorSet,
        answer: Option<Answer>,
        added_key: Option<&BlsPublicKey>,
    ) -> Stake {
        let answered = self.0.values().filter(|process| answer.is_none() || process.answer == answer);
        let vote_keys: BTreeSet<_> =
            answered.filter_map(|process| process.vote_key.as_ref()).chain(added_key).collect();
        set.sum_stake(vote_keys.into_iter().filter_map(|vote_key| set.find_seat(vote_key)))
    }

    /// Returns whether the seats that see a duplicate of this node prevent a quorum, and so include an honest one.
    pub(super) fn is_duplicate_attested(&self, set: &ValidatorSet) -> bool {
        self.0.values().any(|process| process.answer == Some(Answer::Duplicate))
            && !set.is_quorum(Stake(set.get_total_stake().0 - self.sum_stake(set, Some(Answer::Duplicate), None).0))
    }

    pub(super) fn forget_answers(&mut self, forgotten: Answer) {
        for process in self.0.values_mut() {
            process.answer = process.answer.filter(|answer| *answer != forgotten);
        }
    }
}
