//! Signed Tendermint headers. `tendermint-testgen` derives every key again for each vote, which is too slow here.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use ed25519_consensus::SigningKey;
use tendermint::block::header::Version;
use tendermint::block::signed_header::SignedHeader;
use tendermint::block::{Commit, CommitSig, Header, Round, parts};
use tendermint::{Hash, PublicKey, Time, Vote, account, block, validator, vote};

const START_TIME_S: i64 = 1_800_000_000;
/// Stands for every hash that a light client does not follow.
const OPAQUE_HASH: Hash = Hash::Sha256([1; 32]);

pub(crate) fn get_block_time(index: usize) -> Result<Time> {
    Ok(Time::from_unix_timestamp(START_TIME_S + index as i64, 0)?)
}

/// Returns the set of `members` with equal voting power, and their keys.
fn build_set(members: &[u32]) -> Result<(validator::Set, BTreeMap<account::Id, SigningKey>)> {
    let (mut validators, mut keys) = (Vec::new(), BTreeMap::new());
    for member in members {
        let key = SigningKey::from(std::array::from_fn(|index| member.to_le_bytes()[index % 4]));
        let public_key = PublicKey::from_raw_ed25519(key.verification_key().as_bytes()).context("invalid key")?;
        validators.push(validator::Info::new(public_key, 100u32.into()));
        keys.insert(public_key.into(), key);
    }
    Ok((validator::Set::without_proposer(validators), keys))
}

/// Returns the header at height `index + 1` with a commit by all of `members`, and their set.
pub(crate) fn sign_block(
    index: usize,
    members: &[u32],
    next_members: &[u32],
) -> Result<(SignedHeader, validator::Set)> {
    let (validators, keys) = build_set(members)?;
    let part_set_header = parts::Header::new(1, OPAQUE_HASH)?;
    let header = Header {
        version: Version { block: 11, app: 0 },
        chain_id: "comparison".parse()?,
        height: (index as u64 + 1).try_into()?,
        time: get_block_time(index)?,
        last_block_id: (index > 0).then_some(block::Id { hash: OPAQUE_HASH, part_set_header }),
        last_commit_hash: Some(OPAQUE_HASH),
        data_hash: Some(OPAQUE_HASH),
        validators_hash: validators.hash(),
        next_validators_hash: build_set(next_members)?.0.hash(),
        consensus_hash: OPAQUE_HASH,
        app_hash: OPAQUE_HASH.as_bytes().to_vec().try_into()?,
        last_results_hash: Some(OPAQUE_HASH),
        evidence_hash: Some(OPAQUE_HASH),
        proposer_address: validators.validators()[0].address,
    };
    let (block_id, round) = (block::Id { hash: header.hash(), part_set_header }, Round::default());
    let sign_vote = |(validator_index, validator): (usize, &validator::Info)| {
        let vote = Vote {
            vote_type: vote::Type::Precommit,
            height: header.height,
            round,
            block_id: Some(block_id),
            timestamp: Some(header.time),
            validator_address: validator.address,
            validator_index: validator_index.try_into()?,
            signature: None,
            extension: Vec::new(),
            extension_signature: None,
        };
        let signature = Some(keys[&validator.address].sign(&vote.into_signable_vec(header.chain_id.clone())).into());
        Ok(CommitSig::BlockIdFlagCommit { validator_address: validator.address, timestamp: header.time, signature })
    };
    let signatures = validators.validators().iter().enumerate().map(sign_vote).collect::<Result<_>>()?;
    let commit = Commit { height: header.height, round, block_id, signatures };
    Ok((SignedHeader::new(header, commit)?, validators))
}
