//! The file of `statement --proof`: an account proof, followed by the end of the period if that precedes the proof.

use std::path::Path;

use anyhow::bail;
use tilbury_client::read_small_file;
use tilbury_client::statement::PeriodEnd;
use tilbury_types::{AccountProof, Proof, decode, encode};

/// Precedes the end of the period.
const END_TAG: [u8; 4] = *b"END1";

pub(super) fn encode_proof_file(proof: &Proof, end: Option<&PeriodEnd>) -> Vec<u8> {
    end.map_or_else(|| encode(proof), |end| encode(&(proof, END_TAG, end)))
}

/// Returns the proof in `bytes`, which can be of any kind, and the end of its statement.
pub(in crate::commands) fn decode_proof_file(bytes: &[u8]) -> anyhow::Result<(Proof, Option<PeriodEnd>)> {
    match decode(bytes) {
        Ok((proof @ Proof::Account(_), END_TAG, end)) => Ok((proof, Some(end))),
        _ => Ok((decode(bytes)?, None)),
    }
}

pub(super) fn read_account_proof(path: &Path) -> anyhow::Result<(AccountProof, Option<PeriodEnd>)> {
    match decode_proof_file(&read_small_file(path)?) {
        Ok((Proof::Account(proof), end)) => Ok((proof, end)),
        _ => bail!("--earlier-proof {} is not an account proof", path.display()),
    }
}
