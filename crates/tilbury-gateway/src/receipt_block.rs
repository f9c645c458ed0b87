//! A block as pushes and proofs need it, whether this process has executed or downloaded it.

use tilbury_ledger::ExecutedBlock;
use tilbury_types::merkle::MerkleTree;
use tilbury_types::{BlockId, Header, Receipt};

pub(crate) trait ReceiptBlock: Send + Sync {
    fn get_id(&self) -> BlockId;
    fn get_header(&self) -> &Header;
    fn get_receipts(&self) -> &[Receipt];
    /// Returns the tree of the receipts, whose root is the header's `receipts_root`.
    fn get_tree(&self) -> &MerkleTree;
}

impl ReceiptBlock for ExecutedBlock {
    fn get_id(&self) -> BlockId {
        self.id
    }

    fn get_header(&self) -> &Header {
        &self.header
    }

    fn get_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    fn get_tree(&self) -> &MerkleTree {
        &self.receipt_tree
    }
}
