//! A Tendermint chain with one block per validator set, and two light clients for it.
//!
//! The model favors Tendermint: set changes are at adjacent heights, so a client need not search for them, and its CPU
//! time covers decoding and verification but no HTTP. A round trip is counted per fetched height.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use cpu_time::ThreadTime;
use rayon::prelude::*;
use tendermint::block::signed_header::SignedHeader;
use tendermint::validator;
use tendermint_light_client_verifier::options::Options;
use tendermint_light_client_verifier::types::{TrustThreshold, TrustedBlockState, UntrustedBlockState};
use tendermint_light_client_verifier::{ProdVerifier, Verdict, Verifier};
use tendermint_proto::Protobuf;
use tendermint_proto::v0_38::types::{SignedHeader as RawSignedHeader, ValidatorSet as RawValidatorSet};

use crate::Cost;
use crate::tendermint_signing::{get_block_time, sign_block};

const TRUSTING_PERIOD: Duration = Duration::from_secs(14 * 24 * 60 * 60);

/// A signed header and its validator set, in Protocol Buffers.
struct EncodedBlock {
    signed_header: Vec<u8>,
    validators: Vec<u8>,
}

struct DecodedBlock {
    signed_header: SignedHeader,
    validators: validator::Set,
}

pub(crate) struct TendermintChain {
    blocks: Vec<EncodedBlock>,
}

impl TendermintChain {
    /// Builds one block per entry of `sets`, signed by all of its members.
    pub(crate) fn generate(sets: &[Vec<u32>]) -> Result<Self> {
        let generate_block = |(index, members): (usize, &Vec<u32>)| {
            let (signed_header, validators) = sign_block(index, members, sets.get(index + 1).unwrap_or(members))?;
            Ok(EncodedBlock {
                signed_header: Protobuf::<RawSignedHeader>::encode_vec(signed_header),
                validators: Protobuf::<RawValidatorSet>::encode_vec(validators),
            })
        };
        Ok(Self { blocks: sets.par_iter().enumerate().map(generate_block).collect::<Result<_>>()? })
    }

    fn fetch_validators(&self, index: usize, cost: &mut Cost) -> Result<validator::Set> {
        let bytes = &self.blocks[index.min(self.blocks.len() - 1)].validators;
        cost.downloaded_bytes += bytes.len();
        Ok(Protobuf::<RawValidatorSet>::decode_vec(bytes)?)
    }

    fn fetch_block(&self, index: usize, cost: &mut Cost) -> Result<DecodedBlock> {
        let bytes = &self.blocks[index].signed_header;
        cost.downloaded_bytes += bytes.len();
        cost.round_trip_count += 1;
        let signed_header = Protobuf::<RawSignedHeader>::decode_vec(bytes)?;
        Ok(DecodedBlock { signed_header, validators: self.fetch_validators(index, cost)? })
    }

    /// Returns whether `untrusted` is accepted, or `false` if too little of `next_validators` signed it.
    fn verify_block(
        &self,
        trusted: &SignedHeader,
        next_validators: &validator::Set,
        untrusted: &DecodedBlock,
        trust_threshold: TrustThreshold,
    ) -> Result<bool> {
        let trusted = TrustedBlockState {
            chain_id: &trusted.header.chain_id,
            header_time: trusted.header.time,
            height: trusted.header.height,
            next_validators,
            next_validators_hash: trusted.header.next_validators_hash,
        };
        let DecodedBlock { signed_header, validators } = untrusted;
        let untrusted = UntrustedBlockState { signed_header, validators, next_validators: None };
        let options =
            Options { trust_threshold, trusting_period: TRUSTING_PERIOD, clock_drift: Duration::from_secs(60) };
        let now = get_block_time(self.blocks.len())?;
        match ProdVerifier::default().verify_update_header(untrusted, trusted, &options, now) {
            Verdict::Success => Ok(true),
            Verdict::NotEnoughTrust(_) => Ok(false),
            Verdict::Invalid(detail) => Err(anyhow!("Tendermint refused a generated block: {detail}")),
        }
    }

    /// Verifies every block against its predecessor.
    pub(crate) fn verify_sequentially(&self) -> Result<Cost> {
        let mut trusted = self.fetch_block(0, &mut Cost::default())?.signed_header;
        let (mut cost, start) = (Cost::default(), ThreadTime::now());
        for index in 1..self.blocks.len() {
            let block = self.fetch_block(index, &mut cost)?;
            if !self.verify_block(&trusted, &block.validators, &block, TrustThreshold::ONE_THIRD)? {
                bail!("Tendermint did not trust adjacent block {index}");
            }
            trusted = block.signed_header;
        }
        Ok(Cost { cpu_ms: start.elapsed().as_secs_f64() * 1000.0, ..cost })
    }

    /// Verifies the last block by bisection: after a refusal it tries the midpoint, and after a success the nearest
    /// block that it has already fetched.
    pub(crate) fn verify_with_skipping(&self, trust_threshold: TrustThreshold) -> Result<Cost> {
        let mut trusted = self.fetch_block(0, &mut Cost::default())?.signed_header;
        let mut next_validators = self.fetch_validators(1, &mut Cost::default())?;
        let (mut cost, start) = (Cost::default(), ThreadTime::now());
        let (mut trusted_index, mut index, mut fetched_blocks) = (0, self.blocks.len() - 1, BTreeMap::new());
        loop {
            let block = match fetched_blocks.entry(index) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(self.fetch_block(index, &mut cost)?),
            };
            if !self.verify_block(&trusted, &next_validators, block, trust_threshold)? {
                index = (trusted_index + index).div_ceil(2);
                continue;
            }
            (trusted, trusted_index) = (fetched_blocks.remove(&index).expect("it was fetched").signed_header, index);
            let Some(next_index) = fetched_blocks.keys().next() else {
                return Ok(Cost { cpu_ms: start.elapsed().as_secs_f64() * 1000.0, ..cost });
            };
            index = *next_index;
            next_validators = match fetched_blocks.get(&(trusted_index + 1)) {
                Some(next_block) => next_block.validators.clone(),
                None => self.fetch_validators(trusted_index + 1, &mut cost)?,
            };
        }
    }
}
