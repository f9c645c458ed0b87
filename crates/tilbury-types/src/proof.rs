//! The proofs that gateways serve. `tilbury-light` verifies them.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::state::StatePath;
use crate::{
    Address, Attestation, BlockId, ChainParameters, CommitVote, GovernancePath, Hash, Header, Height, QuorumSignature,
    Receipt, SetDifference, Statement, Term, Vote,
};

/// A quorum signature that makes a header final. The header supplies the other fields of the signed statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FinalityCertificate {
    /// An attestation whose source is the header and whose target is at the next height.
    DirectChild {
        /// The attestation's term.
        term: Term,
        /// Hash of the attestation's target.
        child_hash: Hash,
        /// The attestation's signature.
        signature: QuorumSignature,
    },
    /// A quorum of commit votes for the header, by the set of the header's term.
    Commit(QuorumSignature),
}

impl FinalityCertificate {
    /// Returns the certificate for the source of `attestation`, or `None` if its target is not the direct child.
    pub fn from_attestation(attestation: &Attestation) -> Option<Self> {
        let Attestation { vote, signature } = attestation;
        vote.is_direct_link().then(|| Self::DirectChild {
            term: vote.term,
            child_hash: vote.target.hash,
            signature: signature.clone(),
        })
    }

    /// Returns the term whose set must have signed, the statement about `block`, and the signature.
    pub fn to_statement(&self, parameters: &ChainParameters, block: BlockId) -> (Term, Statement, &QuorumSignature) {
        let term = self.get_signer_term(parameters, block.height);
        match self {
            Self::DirectChild { child_hash, signature, .. } => {
                let target = BlockId { height: block.height.next(), hash: *child_hash };
                (term, Statement::Vote(Vote { term, source: block, target }), signature)
            }
            Self::Commit(signature) => (term, Statement::Commit(CommitVote { term, block }), signature),
        }
    }

    fn get_signer_term(&self, parameters: &ChainParameters, height: Height) -> Term {
        match self {
            Self::DirectChild { term, .. } => *term,
            Self::Commit(_) => parameters.get_term(height),
        }
    }
}

/// Proof that `header` is an ancestor of another header, whose height is the size of the history tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AncestryProof {
    /// The ancestor. Its height is the leaf index.
    pub header: Header,
    /// The path to the descendant's `history_root`.
    pub path: Vec<Hash>,
}

/// Proof that a header is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    /// The header that `certificate` covers. It is not final if it is above the last height of the signing term.
    pub header: Header,
    /// The quorum signature.
    pub certificate: FinalityCertificate,
    /// The proven block, if it is an ancestor of `header` and not `header` itself.
    pub ancestor: Option<Box<AncestryProof>>,
}

impl FinalityProof {
    /// Returns the header whose finality this proof claims.
    pub fn get_proven_header(&self) -> &Header {
        self.ancestor.as_ref().map_or(&self.header, |ancestor| &ancestor.header)
    }

    /// Returns the term whose set must have signed the certificate.
    pub fn get_signer_term(&self, parameters: &ChainParameters) -> Term {
        self.certificate.get_signer_term(parameters, self.header.height)
    }
}

/// Proof, by the set of term `e - 1`, of the set of term `e`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoffProof {
    /// Proves a block whose `elected_set_hash` names the set of term `e`.
    pub finality: FinalityProof,
    /// The set of term `e`, relative to the set of term `e - 1`.
    pub difference: SetDifference,
}

/// A checkpoint signed by a quorum of the set that a light client trusts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointCertificate {
    /// The term of the signing set.
    pub signer_term: Term,
    /// The root of the checkpoint's term. It determines the signed [`crate::Checkpoint`].
    pub root: Header,
    /// The set of the checkpoint's term, relative to the signing set.
    pub difference: SetDifference,
    /// Signers from the signing set.
    pub signature: QuorumSignature,
}

/// Proof that the header which a payment or account proof refers to is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum HeaderProof {
    /// A quorum signature.
    Finality(FinalityProof),
    /// The header is an ancestor of the client's finalized header or, with an empty path, is that header.
    Ancestry(AncestryProof),
}

impl HeaderProof {
    /// Returns the header whose finality this proof claims.
    pub fn get_proven_header(&self) -> &Header {
        match self {
            Self::Finality(proof) => proof.get_proven_header(),
            Self::Ancestry(proof) => &proof.header,
        }
    }
}

/// A receipt with its position in a block's receipt tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    /// The receipt.
    pub receipt: Receipt,
    /// Its leaf index.
    pub index: u32,
    /// The path to the header's `receipts_root`.
    pub path: Vec<Hash>,
}

/// Proof that one or more receipts of one block are final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PaymentProof {
    /// Proves the block's header.
    pub header: HeaderProof,
    /// Number of receipts in the block.
    pub receipt_count: u32,
    /// The proven receipts: at least one, in strictly ascending order of index.
    pub receipts: Vec<ReceiptProof>,
}

/// Proof of an account's record, or of its absence, in the state after the parent of a final header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    /// Proves the header.
    pub header: HeaderProof,
    /// The account.
    pub address: Address,
    /// The path to the header's `state_root`.
    pub path: StatePath,
}

/// Proof of the governance state after the parent of a final header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GovernanceProof {
    /// Proves the header.
    pub header: HeaderProof,
    /// The path to the header's `state_root`.
    pub path: GovernancePath,
}

/// Any proof, with its kind tag. This is the encoding of proof files and of proofs in the gateway API.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    /// A finality proof.
    Finality(FinalityProof),
    /// A handoff proof.
    Handoff(HandoffProof),
    /// A checkpoint certificate.
    Checkpoint(CheckpointCertificate),
    /// A payment proof.
    Payment(PaymentProof),
    /// An account proof.
    Account(AccountProof),
    /// A governance proof.
    Governance(GovernanceProof),
}
