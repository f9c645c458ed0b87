//! The rules of block validity that the ledger checks, apart from the results of execution.

use std::sync::Arc;

use tilbury_types::merkle::{MerkleFrontier, hash_history_leaf};
use tilbury_types::{Batch, Block, Hash, Header, LagState, Operation, PROTOCOL_VERSION_1};

use crate::LedgerError;
use crate::error::MAX_OPERATION_KEY_COUNT;
use crate::execution::CheckedBlock;
use crate::state::State;

/// Returns `chosen` with the fields that `parent` determines, and the history tree of that child.
pub(crate) fn derive_header(parent: &State, chosen: &Header) -> (Header, MerkleFrontier) {
    let mut history = parent.history.clone();
    history.append(hash_history_leaf(&parent.id.hash));
    let header = Header {
        height: parent.id.height.next(),
        parent_hash: parent.id.hash,
        state_root: parent.compute_root(),
        history_root: history.compute_root(),
        validator_set_hash: parent.staking.validator_set.get_hash(),
        elected_set_hash: parent.staking.elected_set.get_hash(),
        ..*chosen
    };
    (header, history)
}

pub(crate) fn check_derived_fields(header: &Header, expected: &Header) -> Result<(), LedgerError> {
    let comparisons = [
        ("height", header.height == expected.height),
        ("receipts_root", header.receipts_root == expected.receipts_root),
        ("state_root", header.state_root == expected.state_root),
        ("history_root", header.history_root == expected.history_root),
        ("validator_set_hash", header.validator_set_hash == expected.validator_set_hash),
        ("elected_set_hash", header.elected_set_hash == expected.elected_set_hash),
    ];
    match comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
        Some((field_name, _)) => Err(LedgerError::HeaderMismatch(field_name)),
        None => Ok(()),
    }
}

/// Checks `block`, whose derived fields are those of a child of `parent`, as far as that needs no execution.
pub(crate) fn check_block(
    parent: &State,
    history: MerkleFrontier,
    block: &Block,
    batches: &[Arc<Batch>],
) -> Result<CheckedBlock, LedgerError> {
    check_chosen_fields(parent, &block.header, batches)?;
    let lag_state = check_version_rules(parent, block)?;
    Ok(CheckedBlock { block: block.clone(), batches: batches.to_vec(), history, lag_state })
}

/// Checks what the execution of the first `batches` of `block` relies on. Its attestations are not known yet.
pub(crate) fn check_prefix(parent: &State, block: &Block, batches: &[Arc<Batch>]) -> Result<(), LedgerError> {
    check_chosen_fields(parent, &block.header, batches)?;
    check_operation_keys(parent, &block.body.operations)
}

fn check_chosen_fields(parent: &State, header: &Header, batches: &[Arc<Batch>]) -> Result<(), LedgerError> {
    if header.slot <= parent.header.slot {
        return Err(LedgerError::SlotNotIncreasing { slot: header.slot, parent_slot: parent.header.slot });
    }
    if parent.staking.validator_set.get_seat(header.proposer).is_none() {
        return Err(LedgerError::UnknownProposer(header.proposer));
    }
    if ![Hash::ZERO, parent.governance.compute_signal(u16::MAX)].contains(&header.extension_hash) {
        return Err(LedgerError::HeaderMismatch("extension_hash"));
    }
    let (version, required) = (header.protocol_version, batches.iter().map(|batch| batch.get_min_version()).max());
    if let Some(required) = required.filter(|required| *required > version) {
        return Err(LedgerError::TransactionVersion { version, required });
    }
    let count = batches.iter().map(|batch| batch.get_weight()).sum();
    let limit = parent.governance.state.block_limit;
    if count > limit as usize {
        return Err(LedgerError::TooManyTransactions { count, limit });
    }
    Ok(())
}

/// Checks the rules that depend on the protocol version of `block`, and returns the lag state after it.
fn check_version_rules(parent: &State, block: &Block) -> Result<Option<LagState>, LedgerError> {
    let header = &block.header;
    match (header.protocol_version, parent.lag_state) {
        (PROTOCOL_VERSION_1, None) => Ok(None),
        (version, lag_state) if version == parent.governance.state.protocol_version => {
            if header.source != parent.id {
                return Err(LedgerError::HeaderMismatch("source"));
            }
            check_operation_keys(parent, &block.body.operations)?;
            let (parameters, root) = (&parent.chain.parameters, parent.staking.get_root_header());
            Ok(Some(lag_state.unwrap_or_default().apply_block(parameters, root, header.height, &block.attestations)?))
        }
        _ => Err(LedgerError::HeaderMismatch("protocol_version")),
    }
}

/// Checks that `operations`, which pay no fee, name a bounded number of keys, and only registered ones.
pub(crate) fn check_operation_keys(parent: &State, operations: &[Operation]) -> Result<(), LedgerError> {
    let iterate_keys = || operations.iter().flat_map(Operation::iterate_vote_keys);
    let key_count = iterate_keys().count();
    if key_count > MAX_OPERATION_KEY_COUNT {
        return Err(LedgerError::TooManyOperationKeys(key_count));
    }
    match iterate_keys().find(|vote_key| !parent.staking.is_registered(vote_key)) {
        Some(vote_key) => Err(LedgerError::UnregisteredOperationKey(*vote_key)),
        None => Ok(()),
    }
}
