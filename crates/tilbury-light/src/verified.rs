//! Values that only verification can construct.

use alloc::vec::Vec;

use tilbury_types::{AccountRecord, Address, BlockId, ChainParameters, GovernanceState, Header, Height, Receipt};

/// A final header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHeader {
    header: Header,
    id: BlockId,
    timestamp_ms: u64,
}

impl VerifiedHeader {
    pub(crate) fn new(header: Header, parameters: &ChainParameters) -> Self {
        Self { id: header.compute_id(), timestamp_ms: parameters.get_slot_start_ms(header.slot), header }
    }

    /// Returns the header.
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Returns the block's height and hash.
    pub fn get_id(&self) -> BlockId {
        self.id
    }

    /// Returns the block's height.
    pub fn get_height(&self) -> Height {
        self.id.height
    }

    /// Returns the block's timestamp.
    pub fn get_timestamp_ms(&self) -> u64 {
        self.timestamp_ms
    }
}

/// Receipts of a final block. A receipt may record a failure, or a payment to another account: check its fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedReceipts {
    pub(crate) block: VerifiedHeader,
    pub(crate) receipts: Vec<Receipt>,
}

impl VerifiedReceipts {
    /// Returns the block that holds the receipts.
    pub fn get_block(&self) -> &VerifiedHeader {
        &self.block
    }

    /// Returns the receipts, in execution order. There is at least one.
    pub fn get_receipts(&self) -> &[Receipt] {
        &self.receipts
    }

    /// Returns whether every receipt records a transfer that succeeded.
    pub fn is_paid(&self) -> bool {
        self.receipts.iter().all(|receipt| receipt.get_payment().is_some())
    }
}

/// An account's record, or its absence, after all blocks below a final block.
///
/// The block may be of any age. Check its timestamp before concluding that nothing more has happened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedAccount {
    pub(crate) block: VerifiedHeader,
    pub(crate) address: Address,
    pub(crate) record: Option<AccountRecord>,
}

impl VerifiedAccount {
    /// Returns the block whose `state_root` holds the record. The record excludes that block's own transactions.
    pub fn get_block(&self) -> &VerifiedHeader {
        &self.block
    }

    /// Returns the account's address.
    pub fn get_address(&self) -> Address {
        self.address
    }

    /// Returns the record, or `None` if the account is proven absent.
    pub fn get_record(&self) -> Option<&AccountRecord> {
        self.record.as_ref()
    }

    /// Returns whether the record includes every block that can execute a transaction with `valid_until_ms`.
    pub fn is_after_expiry(&self, valid_until_ms: u64) -> bool {
        self.block.timestamp_ms > valid_until_ms
    }
}

/// The roles and the assets, with their supplies, before a final block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedGovernance {
    pub(crate) block: VerifiedHeader,
    pub(crate) state: GovernanceState,
}

impl VerifiedGovernance {
    /// Returns the block whose `state_root` holds the state. The state excludes that block's own transactions.
    pub fn get_block(&self) -> &VerifiedHeader {
        &self.block
    }

    /// Returns the state.
    pub fn get_state(&self) -> &GovernanceState {
        &self.state
    }
}

/// The result of verifying a [`tilbury_types::Proof`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verified {
    /// The block of a finality proof or handoff proof, or the root of a checkpoint certificate.
    Header(VerifiedHeader),
    /// The receipts of a payment proof.
    Receipts(VerifiedReceipts),
    /// The account of an account proof.
    Account(VerifiedAccount),
    /// The state of a governance proof.
    Governance(VerifiedGovernance),
}

impl Verified {
    /// Returns the proven block.
    pub fn get_block(&self) -> &VerifiedHeader {
        match self {
            Self::Header(block) => block,
            Self::Receipts(receipts) => &receipts.block,
            Self::Account(account) => &account.block,
            Self::Governance(governance) => &governance.block,
        }
    }
}
