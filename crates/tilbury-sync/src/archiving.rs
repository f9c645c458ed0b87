//! What a node records about terms when it finalizes a block, so that it can serve them.

use tilbury_ledger::ExecutedBlock;
use tilbury_storage::{TermElection, TermRecord};
use tilbury_types::{ChainParameters, FinalityProof, HandoffProof, Operation, SetDifference, Term};

/// Returns the parts of terms that the final `block` adds to an archive: checkpoint signatures, an election and a root.
/// `proof` proves exactly `block`. An archive keeps the first handoff of each term.
pub fn derive_term_records(
    parameters: &ChainParameters,
    block: &ExecutedBlock,
    proof: Option<&FinalityProof>,
) -> Vec<(Term, TermRecord)> {
    let height = block.id.height;
    let mut records = Vec::new();
    let signatures = block.applied_operations.iter().filter_map(|operation| match operation {
        Operation::CheckpointSignature(signed) => Some((signed.vote_key, signed.signature)),
        _ => None,
    });
    let signatures: Vec<_> = signatures.collect();
    if !signatures.is_empty() {
        let election = TermElection { seats: block.validator_set.get_seats().to_vec(), handoff: None };
        records.push((parameters.get_term(height), TermRecord { election, root: None, signatures }));
    }
    let elected_term = parameters.get_elected_term(height);
    let proof = proof.filter(|_| parameters.get_term(height) < elected_term);
    let root = (height == parameters.get_root_height(elected_term)).then(|| block.header.clone());
    if proof.is_some() || root.is_some() {
        let seats = block.elected_set.get_seats().to_vec();
        let handoff = proof.map(|proof| HandoffProof {
            finality: proof.clone(),
            difference: SetDifference::compute(block.validator_set.get_seats(), &seats),
        });
        let election = TermElection { seats, handoff };
        records.push((elected_term, TermRecord { election, root, signatures: Vec::new() }));
    }
    records
}
