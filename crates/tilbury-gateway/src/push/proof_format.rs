//! The two encodings in which a subscriber can get its receipts.

use tilbury_api::{MAX_MESSAGE_RECEIPT_COUNT, ServerMessage};
use tilbury_types::{MAX_MULTIPROOF_RECEIPT_COUNT, ReceiptMultiproof, ReceiptProof, decode, encode, encode_into};

use crate::failure::{Failure, Result};
use crate::receipt_block::ReceiptBlock;

/// Typical encoded size of a receipt with its path.
pub(super) const ESTIMATED_RECEIPT_PROOF_SIZE: usize = 768;
/// The same in a dense multiproof.
const ESTIMATED_MULTIPROOF_RECEIPT_SIZE: usize = 200;

/// A *part* is the encoding of the fields of a payment message that follow its header proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProofFormat {
    /// [`ServerMessage::Payment`].
    SingleProofs,
    /// [`ServerMessage::Multiproof`].
    Multiproof,
}

impl ProofFormat {
    pub(super) const ALL: [Self; 2] = [Self::SingleProofs, Self::Multiproof];

    pub(super) fn get_message_tag(self) -> u8 {
        match self {
            Self::SingleProofs => ServerMessage::PAYMENT_TAG,
            Self::Multiproof => ServerMessage::MULTIPROOF_TAG,
        }
    }

    /// Returns the maximum number of receipts in a part.
    pub(super) fn get_part_length(self) -> usize {
        match self {
            Self::SingleProofs => MAX_MESSAGE_RECEIPT_COUNT,
            Self::Multiproof => MAX_MULTIPROOF_RECEIPT_COUNT,
        }
    }

    /// Returns the part with the receipts of `block` at `indices`, which are ascending, and fit one part.
    pub(super) fn encode_part(self, block: &dyn ReceiptBlock, indices: impl ExactSizeIterator<Item = u32>) -> Vec<u8> {
        let (receipts, tree) = (block.get_receipts(), block.get_tree());
        match self {
            Self::SingleProofs => {
                let mut bytes = Vec::with_capacity(indices.len() * ESTIMATED_RECEIPT_PROOF_SIZE);
                encode_into(&(receipts.len() as u32, indices.len() as u32), &mut bytes);
                for index in indices {
                    encode_into(&(&receipts[index as usize], index, tree.build_path(index.into())), &mut bytes);
                }
                bytes
            }
            Self::Multiproof => {
                let mut bytes = Vec::with_capacity(
                    ESTIMATED_RECEIPT_PROOF_SIZE + indices.len() * ESTIMATED_MULTIPROOF_RECEIPT_SIZE,
                );
                let receipts = indices.map(|index| (index, receipts[index as usize].clone())).collect();
                encode_into(&ReceiptMultiproof::from_tree(tree, receipts).expect("the indices are valid"), &mut bytes);
                bytes
            }
        }
    }

    /// Returns the part with `proofs`, which fit one part, and are of a block with `receipt_count` receipts.
    pub(super) fn encode_proofs(self, receipt_count: u32, proofs: &[ReceiptProof]) -> Result<Vec<u8>> {
        Ok(match self {
            Self::SingleProofs => encode(&(receipt_count, proofs)),
            Self::Multiproof => {
                encode(&ReceiptMultiproof::from_single_proofs(receipt_count, proofs).map_err(Failure::new_internal)?)
            }
        })
    }

    /// Returns `part` without its first `skipped_count` receipts.
    pub(super) fn skip_receipts(self, part: &[u8], skipped_count: usize) -> Result<Vec<u8>> {
        let (receipt_count, proofs): (u32, Vec<ReceiptProof>) = match self {
            Self::SingleProofs => decode(part)?,
            Self::Multiproof => {
                let multiproof: ReceiptMultiproof = decode(part)?;
                (multiproof.receipt_count, multiproof.to_single_proofs().map_err(Failure::new_internal)?)
            }
        };
        self.encode_proofs(receipt_count, &proofs[skipped_count..])
    }
}
