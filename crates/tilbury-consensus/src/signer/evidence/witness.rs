//! The latest statements of every seat. They show a validator its own history, and turn conflicts into evidence.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use tilbury_types::{
    BlsPublicKey, BlsSignature, ChainId, Evidence, Height, Operation, QuorumSignature, SignedStatement, Statement,
    Term, ValidatorSet,
};

use crate::{RoundId, SignatureScheme, StatementSignature, VerificationKey};

/// Number of positions that are kept per key of each kind of slashable statement: the highest, and those that are
/// nearest to the node's own position.
const SLASHABLE_POSITION_COUNT: usize = 8;
/// Number of kinds of statement that are kept: votes, commits, proposals, acks and locks.
pub const WITNESSED_KIND_COUNT: usize = 5;

/// Returns the order of `statement` within its kind, and the number of positions that are kept of that kind.
fn get_position(statement: &Statement) -> Option<((Term, u64), usize)> {
    match statement {
        Statement::Vote(vote) => Some(((vote.term, vote.source.height.0), SLASHABLE_POSITION_COUNT)),
        Statement::Commit(commit) => Some(((commit.term, commit.block.height.0), SLASHABLE_POSITION_COUNT)),
        Statement::RoundProposal(subject) => Some(((subject.term, subject.round.0), SLASHABLE_POSITION_COUNT)),
        Statement::RoundAck(subject) | Statement::Lock(subject) => Some(((subject.term, subject.round.0), 1)),
        _ => None,
    }
}

/// Such a vote can surround another, but need not conflict with the direct link from its source.
fn is_indirect_vote(statement: &Statement) -> bool {
    matches!(statement, Statement::Vote(vote) if !vote.is_direct_link())
}

/// Returns whether `signed` has a valid signature of `vote_key`.
pub(crate) fn verify_signature(
    scheme: &dyn SignatureScheme,
    chain_id: &ChainId,
    vote_key: &BlsPublicKey,
    signed: &StatementSignature,
) -> bool {
    verify_message(scheme, vote_key, &signed.statement.to_message(chain_id), &signed.signature)
}

pub(crate) fn verify_message(
    scheme: &dyn SignatureScheme,
    vote_key: &BlsPublicKey,
    message: &[u8],
    signature: &BlsSignature,
) -> bool {
    vote_key
        .decompress()
        .is_ok_and(|point| scheme.verify(message, signature, &[VerificationKey { vote_key, point: &point }]))
}

#[derive(Debug, Default)]
struct KeyRecord {
    /// One list per kind and one of indirect votes, highest position first. Signatures are not verified.
    lists: Vec<Vec<StatementSignature>>,
    /// Whether evidence against this key has been built in this term. One offense suffices.
    is_convicted: bool,
}

impl KeyRecord {
    fn insert(&mut self, signed: &StatementSignature, own_position: (Term, u64)) {
        let Some((position, capacity)) = get_position(&signed.statement) else { return };
        let get_kind = |statement: &Statement| (discriminant(statement), is_indirect_vote(statement));
        let kind = get_kind(&signed.statement);
        let Some(list) = self.lists.iter_mut().find(|list| get_kind(&list[0].statement) == kind) else {
            return self.lists.push(vec![*signed]);
        };
        if let Err(index) = list.binary_search_by(|held| Some((position, capacity)).cmp(&get_position(&held.statement)))
        {
            list.insert(index, *signed);
        }
        if list.len() > capacity {
            let get_distance = |index: &usize| {
                let ((term, number), _) = get_position(&list[*index].statement)?;
                Some((term != own_position.0, number.abs_diff(own_position.1)))
            };
            let farthest_index = (1..list.len()).max_by_key(get_distance).expect("the capacity is at least 1");
            list.remove(farthest_index);
        }
    }

    fn find_conflict(&self, statement: &Statement) -> Option<StatementSignature> {
        let mut held = self.lists.iter().flatten().filter(|_| !self.is_convicted);
        held.find(|held| held.statement.conflicts_in_version_2(statement)).copied()
    }

    fn remove(&mut self, signed: &StatementSignature) {
        self.lists.iter_mut().for_each(|list| list.retain(|held| held != signed));
        self.lists.retain(|list| !list.is_empty());
    }
}

/// Holds the highest statements of each key, however old, and those around the node's own position.
pub struct Witness {
    chain_id: ChainId,
    signature_scheme: Arc<dyn SignatureScheme>,
    records: BTreeMap<BlsPublicKey, KeyRecord>,
    invalid_senders: Vec<BlsPublicKey>,
    /// The positions of the votes and of the proposals that the node expects.
    vote_position: (Term, u64),
    round_position: (Term, u64),
}

impl Witness {
    /// Returns a witness that holds no statement.
    pub fn new(chain_id: ChainId, signature_scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            chain_id,
            signature_scheme,
            records: BTreeMap::new(),
            invalid_senders: Vec::new(),
            vote_position: (Term(0), 0),
            round_position: (Term(0), 0),
        }
    }

    /// Records the node's open term with its final height, and its round.
    pub fn set_position(&mut self, (term, finalized_height): (Term, Height), round: RoundId) {
        (self.vote_position, self.round_position) = ((term, finalized_height.next().0), (round.term, round.round.0));
    }

    /// Records `signed`, and returns evidence if it conflicts with another statement of `vote_key`.
    ///
    /// `vote_key` must have a seat. Either the signature is verified, or a peer that proved `vote_key` sent it.
    pub fn observe_signature(&mut self, vote_key: BlsPublicKey, signed: &StatementSignature) -> Option<Operation> {
        let record = self.records.entry(vote_key).or_default();
        let conflict = record.find_conflict(&signed.statement);
        let conflict = conflict.and_then(|conflict| self.verify_or_drop(vote_key, &conflict));
        let is_vote = matches!(signed.statement, Statement::Vote(_) | Statement::Commit(_));
        let own_position = if is_vote { self.vote_position } else { self.round_position };
        self.records.entry(vote_key).or_default().insert(signed, own_position);
        let statements = [conflict?, self.verify_or_drop(vote_key, signed)?];
        Some(self.build_evidence(vote_key, statements))
    }

    /// Returns evidence against the signers of a verified quorum of `set` that have sent a conflicting statement.
    pub fn observe_quorum(
        &mut self,
        set: &ValidatorSet,
        statement: &Statement,
        signature: &QuorumSignature,
    ) -> Vec<Operation> {
        if !matches!(statement, Statement::Vote(_) | Statement::Commit(_)) {
            return Vec::new();
        }
        let mut signers: Vec<_> =
            signature.signers.iter().filter_map(|seat| Some(set.get_seat(seat)?.vote_key)).collect();
        signers.sort_unstable();
        let quorum = SignedStatement { statement: *statement, signers, signature: signature.aggregate };
        let find_evidence = |vote_key: &BlsPublicKey| {
            let conflict = self.records.get(vote_key)?.find_conflict(statement)?;
            let statements = [self.verify_or_drop(*vote_key, &conflict)?, quorum.clone()];
            Some(self.build_evidence(*vote_key, statements))
        };
        quorum.signers.iter().filter_map(find_evidence).collect()
    }

    /// Returns the highest statement of each kind that `vote_key` has sent. The signatures are not verified.
    pub fn get_latest_signatures(&self, vote_key: &BlsPublicKey) -> Vec<StatementSignature> {
        let lists = self.records.get(vote_key).into_iter().flat_map(|record| &record.lists);
        lists.map(|list| list[0]).filter(|signed| !is_indirect_vote(&signed.statement)).collect()
    }

    /// Drops the keys that no longer have a seat. Call it once per term.
    pub fn retain_keys(&mut self, mut is_seated: impl FnMut(&BlsPublicKey) -> bool) {
        self.records.retain(|vote_key, _| is_seated(vote_key));
        self.records.values_mut().for_each(|record| record.is_convicted = false);
    }

    /// Takes the keys whose peers have sent an invalid signature. The caller must ignore them, which bounds the checks
    /// that a key can cause.
    pub fn take_invalid_senders(&mut self) -> Vec<BlsPublicKey> {
        std::mem::take(&mut self.invalid_senders)
    }

    fn verify_or_drop(&mut self, vote_key: BlsPublicKey, signed: &StatementSignature) -> Option<SignedStatement> {
        if verify_signature(&*self.signature_scheme, &self.chain_id, &vote_key, signed) {
            return Some(SignedStatement::new(signed.statement, vote_key, signed.signature));
        }
        self.records.entry(vote_key).or_default().remove(signed);
        self.invalid_senders.push(vote_key);
        None
    }

    fn build_evidence(&mut self, vote_key: BlsPublicKey, statements: [SignedStatement; 2]) -> Operation {
        let [first, second] = statements.each_ref().map(|signed| signed.statement);
        tracing::warn!(%vote_key, ?first, ?second, "validator signed conflicting statements");
        self.records.entry(vote_key).or_default().is_convicted = true;
        Operation::Evidence(Evidence::Conflict(Box::new(statements)))
    }
}
