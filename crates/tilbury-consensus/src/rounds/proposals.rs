//! The checks of a proposal that need no signature.
//!
//! Any peer can attach another block or certificate to a seat's signature, so a failure here removes no seat.

use tilbury_types::{BlockId, Height, Round};

use crate::blocks::{BlockTree, EncodingError, check_encoding};
use crate::message::Proposal;
use crate::quorum::{Claim, RoundId};

/// A proposal message is malformed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ProposalError {
    #[error("the attached quorum is not a certificate of the previous round of the same term")]
    WrongCertificate,
    #[error("no certificate is attached, but the parent {0:?} is not a held root whose slot precedes the round")]
    UnknownRoot(BlockId),
    #[error("the proposed block is neither the certified block {0:?} nor its attached child")]
    WrongParent(BlockId),
    #[error("header field {0} does not match the proposal")]
    HeaderMismatch(&'static str),
    #[error(transparent)]
    Encoding(#[from] EncodingError),
}

/// Returns the block that `proposal` repeats or extends.
pub(super) fn get_base(proposal: &Proposal) -> BlockId {
    proposal.block.as_ref().map_or(proposal.content.block, |block| BlockId {
        height: Height(block.header.height.0.saturating_sub(1)),
        hash: block.header.parent_hash,
    })
}

/// Checks that the parts of `proposal` belong together. A root must still prove to be the decided one.
pub(crate) fn check_proposal(tree: &BlockTree, proposal: &Proposal) -> Result<(), ProposalError> {
    let (round, base) = (RoundId::from_statement(&proposal.content), get_base(proposal));
    match proposal.certificate.as_ref().map(|certificate| certificate.claim) {
        Some(Claim::Certificate(ack)) if RoundId::from_statement(&ack).next() == round => {
            if ack.block != base {
                return Err(ProposalError::WrongParent(ack.block));
            }
        }
        Some(_) => return Err(ProposalError::WrongCertificate),
        None => {
            let root = tree.find_header(base).filter(|root| root.height == tree.parameters.get_root_height(round.term));
            if root.is_none_or(|root| Round(root.slot.0).next() != round.round) {
                return Err(ProposalError::UnknownRoot(base));
            }
        }
    }
    let Some(block) = &proposal.block else { return Ok(()) };
    let header = &block.header;
    let comparisons = [
        ("hash", header.compute_id() == proposal.content.block),
        ("height", header.height > base.height && tree.parameters.get_term(header.height) == round.term),
        ("protocol_version", header.get_rules().has_rounds),
        ("proposer", header.proposer == proposal.proposer),
    ];
    match comparisons.into_iter().find(|(_, is_equal)| !is_equal) {
        Some((field_name, _)) => Err(ProposalError::HeaderMismatch(field_name)),
        None => Ok(check_encoding(block)?),
    }
}
