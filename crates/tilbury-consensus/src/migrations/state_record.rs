//! Reads the state record of protocol version 1.

use borsh::BorshDeserialize;
use tilbury_types::{Ack, Attestation, DecodeError, QuorumSignature, decode};

use crate::quorum::{Claim, Quorum};
use crate::record::StateRecord;

#[derive(BorshDeserialize)]
struct Version1Record {
    attestations: Vec<Attestation>,
    _certificate: Option<(Ack, QuorumSignature)>,
}

pub(crate) fn decode_version_1_record(bytes: &[u8]) -> Result<StateRecord, DecodeError> {
    let to_quorums = |Attestation { vote, signature }| {
        [Claim::Attestation(vote), Claim::Justification(vote)]
            .map(|claim| Quorum { claim, signature: QuorumSignature::clone(&signature) })
    };
    let attestations = decode::<Version1Record>(bytes)?.attestations;
    Ok(StateRecord { quorums: attestations.into_iter().flat_map(to_quorums).collect() })
}
