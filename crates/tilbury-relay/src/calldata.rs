//! The conversion of a gateway's proofs to the contract's arguments. Nothing here verifies: the contract does.

use std::collections::BTreeMap;

use alloy::primitives::{Bytes, U256};
use tilbury_types::bls::{PublicKeyPoint, aggregate_public_keys};
use tilbury_types::merkle::iterate_siblings;
use tilbury_types::{
    ChainId, ChainParameters, FinalityCertificate, FinalityProof, Hash, Header, HeaderProof, PaymentProof, Proof,
    QuorumSignature, ReceiptProof, SeatIndex, SetDifference, Term, ValidatorSet, encode,
};

use crate::contract::Headers::BlockReceipts;
use crate::contract::TilburyBridge::{self, G1Point, SetSummary, Witness};

const COORDINATE_SIZE: usize = 48;

/// Returns the contract's form of `parameters`.
pub fn convert_parameters(chain_id: &ChainId, parameters: &ChainParameters) -> TilburyBridge::ChainParameters {
    TilburyBridge::ChainParameters {
        chainId: chain_id.0.into(),
        genesisTimeMs: parameters.genesis_time_ms,
        slotDurationMs: parameters.slot_duration_ms,
        epochLength: parameters.epoch_length,
        switchDelay: parameters.switch_delay,
        trustingPeriodMs: parameters.trusting_period_ms,
    }
}

/// Returns the seats of `set` without their count.
pub fn encode_seats(set: &ValidatorSet) -> Bytes {
    set.get_seats().iter().flat_map(encode).collect()
}

fn iterate_points(set: &ValidatorSet) -> impl Iterator<Item = (SeatIndex, &PublicKeyPoint)> {
    (0..).map(SeatIndex).map_while(|index| Some((index, set.get_point(index)?)))
}

fn encode_ys(points: impl Iterator<Item = PublicKeyPoint>) -> Bytes {
    points.flat_map(|point| point.to_uncompressed().into_iter().skip(COORDINATE_SIZE)).collect()
}

/// Returns the y coordinate of each key of `set`.
pub fn encode_key_ys(set: &ValidatorSet) -> Bytes {
    encode_ys(iterate_points(set).map(|(_, point)| *point))
}

fn summarize_set(set: &ValidatorSet) -> SetSummary {
    let sum = aggregate_public_keys(iterate_points(set).map(|(_, point)| point)).expect("a set has a seat");
    let bytes = sum.to_uncompressed();
    let [x_high, x_low, y_high, y_low] =
        [0..16, 16..48, 48..64, 64..96].map(|range| U256::from_be_slice(&bytes[range]));
    SetSummary {
        keySum: G1Point { xHigh: x_high, xLow: x_low, yHigh: y_high, yLow: y_low },
        seatCount: U256::from(set.get_seats().len()),
        totalStake: U256::from(set.get_total_stake().0),
    }
}

/// Returns the y coordinates of the old and the new key of each seat whose key `difference` changes.
fn encode_changed_ys(set: &ValidatorSet, difference: &SetDifference) -> Bytes {
    let changes: BTreeMap<_, _> = difference.changes.iter().map(|(index, seat)| (index.0, seat.vote_key)).collect();
    let keys = (0..difference.seat_count.max(set.get_seats().len() as u16)).flat_map(|index| {
        let old_key = set.get_seat(SeatIndex(index)).map(|seat| seat.vote_key);
        let new_key = changes.get(&index).copied().or(old_key).filter(|_| index < difference.seat_count);
        [old_key, new_key].into_iter().flatten().filter(move |_| old_key != new_key)
    });
    encode_ys(keys.filter_map(|key| key.decompress().ok()))
}

/// Returns the term and the signature of the direct-child certificate of `proof`.
pub(crate) fn get_certificate(proof: &FinalityProof) -> Option<(Term, &QuorumSignature)> {
    match &proof.certificate {
        FinalityCertificate::DirectChild { term, signature, .. } => Some((*term, signature)),
        FinalityCertificate::Commit(_) => None,
    }
}

/// Returns the signing term and the signature of `proof`, or `None` if the contract does not read its kind.
pub fn get_signature(proof: &Proof) -> Option<(Term, &QuorumSignature)> {
    match proof {
        Proof::Finality(proof) => get_certificate(proof),
        Proof::Handoff(proof) => get_certificate(&proof.finality),
        Proof::Checkpoint(certificate) => Some((certificate.signer_term, &certificate.signature)),
        Proof::Payment(_) | Proof::Account(_) | Proof::Governance(_) => None,
    }
}

/// Returns the witness for `proof`, which `set` has signed.
pub fn build_witness(set: &ValidatorSet, proof: &Proof) -> Witness {
    let signature = get_signature(proof).map(|(_, signature)| signature);
    let difference = match proof {
        Proof::Handoff(proof) => Some(&proof.difference),
        Proof::Checkpoint(certificate) => Some(&certificate.difference),
        _ => None,
    };
    let is_absent = |index| signature.is_some_and(|signature| !signature.signers.contains(index));
    let absent_ys = encode_ys(iterate_points(set).filter(|(index, _)| is_absent(*index)).map(|(_, point)| *point));
    let signature_bytes = signature.and_then(|signature| signature.aggregate.to_uncompressed().ok());
    Witness {
        summary: summarize_set(set),
        seats: if absent_ys.is_empty() && difference.is_none() { Bytes::new() } else { encode_seats(set) },
        signatureY: signature_bytes.iter().flat_map(|bytes| &bytes[2 * COORDINATE_SIZE..]).collect(),
        absentYs: absent_ys,
        changedYs: difference.map(|difference| encode_changed_ys(set, difference)).unwrap_or_default(),
    }
}

/// Joins the paths of `proof` into one, in the order that the contract's `Merkle` library reads it. It omits each node that
/// another receipt determines, and the header if that is `final_header`.
pub fn encode_receipts(proof: &PaymentProof, final_header: &Header) -> BlockReceipts {
    let (mut receipts, mut nodes) = (Vec::new(), Vec::<&Hash>::new());
    for (position, entry) in proof.receipts.iter().enumerate() {
        let receipt = encode(&entry.receipt);
        let size = u8::try_from(receipt.len()).expect("a receipt has at most 201 bytes");
        receipts.extend(entry.index.to_be_bytes().into_iter().chain([size]).chain(receipt));
        let (earlier, later) = (&proof.receipts[..position], &proof.receipts[position + 1..]);
        let mut path = entry.path.iter();
        let mut is_joined = false;
        for ((level, index), node) in iterate_siblings(entry.index.into(), proof.receipt_count.into()).zip(&mut path) {
            let is_below = |other: &ReceiptProof| u64::from(other.index) >> level == index;
            is_joined |= later.iter().any(is_below);
            nodes.extend(Some(node).filter(|_| !is_joined && !earlier.iter().any(is_below)));
        }
        nodes.extend(path);
    }
    let header = proof.header.get_proven_header();
    let ancestry = match &proof.header {
        HeaderProof::Ancestry(ancestry) => ancestry.path.iter().flat_map(|hash| hash.0).collect(),
        HeaderProof::Finality(_) => Bytes::new(),
    };
    BlockReceipts {
        header: if header == final_header { Bytes::new() } else { encode(header).into() },
        ancestry,
        receiptCount: proof.receipt_count,
        receipts: receipts.into(),
        nodes: nodes.into_iter().flat_map(|hash| hash.0).collect(),
    }
}
