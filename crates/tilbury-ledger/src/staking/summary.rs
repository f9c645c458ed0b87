//! The commitment to the staking state, and its section of a snapshot.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_types::{Hash, ProtocolRules, Term, ValidatorSet};

use super::checkpoint_duty::find_duty_keys;
use super::records::{Candidate, Table};
use super::terms::OpenTerm;
use super::{Settings, Staking};
use crate::chain::Chain;
use crate::state::snapshot_sections::{SectionReader, SectionWriter, SnapshotError, check_section, read_value};
use crate::state::tree::TreeDigest;

/// The fields of [`Staking`], with each set and table replaced by its hash.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StakingSummary {
    open_term: OpenTerm,
    elected_term: Term,
    confirmed_term: Term,
    previous_set_hash: Option<Hash>,
    validator_set_hash: Hash,
    elected_set_hash: Hash,
    candidates: TreeDigest,
    vote_keys: TreeDigest,
    network_keys: TreeDigest,
    terms: TreeDigest,
    fence_nonces: TreeDigest,
}

impl Staking {
    pub(crate) fn build_summary(&self) -> StakingSummary {
        StakingSummary {
            open_term: self.open_term.clone(),
            elected_term: self.elected_term,
            confirmed_term: self.confirmed_term,
            previous_set_hash: self.previous_set.as_deref().map(ValidatorSet::get_hash),
            validator_set_hash: self.validator_set.get_hash(),
            elected_set_hash: self.elected_set.get_hash(),
            candidates: self.candidates.get_digest(),
            vote_keys: self.vote_keys.get_digest(),
            network_keys: self.network_keys.get_digest(),
            terms: self.terms.get_digest(),
            fence_nonces: self.fence_nonces.get_digest(),
        }
    }

    /// Writes the sets and tables that the summary names.
    pub(crate) fn write_snapshot(&self, writer: &mut impl SectionWriter) -> io::Result<()> {
        let mut sets = self.previous_set.iter().chain([&self.validator_set, &self.elected_set]);
        sets.try_for_each(|set| set.serialize(writer))?;
        writer.write_tree(&self.candidates)?;
        writer.write_tree(&self.vote_keys)?;
        writer.write_tree(&self.network_keys)?;
        writer.write_tree(&self.terms)?;
        writer.write_tree(&self.fence_nonces)
    }

    /// Reads what [`Staking::write_snapshot`] wrote, and checks it against the authenticated `summary`.
    pub(crate) fn read_snapshot(
        chain: Arc<Chain>,
        summary: StakingSummary,
        rules: ProtocolRules,
        settings: Option<Arc<Settings>>,
        reader: &mut impl SectionReader,
    ) -> Result<Self, SnapshotError> {
        let previous_set = summary.previous_set_hash.map(|hash| read_set(hash, reader)).transpose()?;
        let validator_set = read_set(summary.validator_set_hash, reader)?;
        let elected_set = read_set(summary.elected_set_hash, reader)?;
        let candidates: Table<Candidate> = reader.read_tree("candidates", summary.candidates)?;
        let settings = settings.unwrap_or_else(|| Settings::from_genesis(&chain.parameters));
        let vote_keys = reader.read_tree("vote keys", summary.vote_keys)?;
        Ok(Self {
            duty_keys: find_duty_keys(&vote_keys, summary.open_term.term),
            electable_owners: settings.find_electable_owners(&candidates),
            settings,
            chain,
            rules,
            open_term: summary.open_term,
            elected_term: summary.elected_term,
            confirmed_term: summary.confirmed_term,
            previous_set,
            validator_set,
            elected_set,
            candidates,
            vote_keys,
            network_keys: reader.read_tree("network keys", summary.network_keys)?,
            terms: reader.read_tree("terms", summary.terms)?,
            fence_nonces: reader.read_tree("fence nonces", summary.fence_nonces)?,
        })
    }
}

fn read_set(expected_hash: Hash, reader: &mut impl SectionReader) -> Result<Arc<ValidatorSet>, SnapshotError> {
    let set: ValidatorSet = read_value(reader)?;
    check_section("validator sets", set.get_hash() == expected_hash)?;
    Ok(Arc::new(set))
}
