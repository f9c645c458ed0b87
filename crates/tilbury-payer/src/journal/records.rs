//! What the journal stores of a batch.

use tilbury_types::{
    Action, Address, Amount, AssetId, Authorization, ChainId, Ed25519Signature, Height, Lane, Reference, Transaction,
    TransactionBody, TransactionId, Transfer, to_single_use_salt,
};

use crate::chain::FinalReceipt;
use crate::outcome::Fate;

/// One signed transaction for one row.
#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    pub(crate) id: TransactionId,
    pub(crate) transaction: Transaction,
    /// Distinguishes the equal rows of a batch.
    pub(crate) occurrence: usize,
    /// Equal for the attempts that one run of a batch signed, and higher for later ones.
    pub(crate) round: u64,
    /// The lowest outgoing sequence number that the attempt's receipt can have.
    pub(crate) first_sequence: u64,
    pub(crate) fate: Option<Fate>,
}

impl Attempt {
    /// The signature of an attempt that was recognized by its receipt. It has a fate, so it is never sent.
    pub(crate) const ADOPTED_AUTHORIZATION: Authorization = Authorization::Ed25519(Ed25519Signature::ZERO);

    /// Returns whether the attempt was signed without this journal. Its `round` is then that of its adoption.
    pub(crate) fn is_adopted(&self) -> bool {
        self.transaction.authorization == Self::ADOPTED_AUTHORIZATION
    }

    /// Returns an attempt that only records that its batch was ordered before `first_sequence`. It pays nothing, matches
    /// no row, and has expired before `height`.
    pub(crate) fn create_start_marker(chain_id: &ChainId, first_sequence: u64, height: Height) -> Self {
        let address = Address([0; 32]);
        let transfer = Transfer {
            recipient: address,
            lane: Lane(0),
            asset: AssetId(0),
            amount: Amount(0),
            reference: Reference::None,
        };
        let body = TransactionBody::new(chain_id, address, to_single_use_salt(0), 0, Action::Transfer(transfer));
        let (id, fate) = (body.compute_id(chain_id), Some(Fate::NeverExecuted { height }));
        let transaction = Transaction { body, authorization: Self::ADOPTED_AUTHORIZATION };
        Self { id, transaction, occurrence: 0, round: 0, first_sequence, fate }
    }

    pub(crate) fn is_start_marker(&self) -> bool {
        self.transaction.body.valid_until_ms == 0
    }

    pub(crate) fn get_action(&self) -> &Action {
        &self.transaction.body.action
    }

    pub(crate) fn is_offline(&self) -> bool {
        self.transaction.body.offline_max_fee.is_some()
    }

    /// Returns whether the attempt has paid, or is not proven not to.
    pub(crate) fn is_live(&self) -> bool {
        self.fate.is_none_or(Fate::is_paid)
    }
}

/// A stored batch.
#[derive(Clone, Debug)]
pub(crate) struct BatchRecord {
    pub(crate) name: String,
    pub(crate) is_named: bool,
    /// Whether the user has got the fate of every row since the batch last signed.
    pub(crate) is_reported: bool,
    /// Whether the batch has also run without this journal.
    pub(crate) is_adopted: bool,
    /// Whether its first run had [`crate::PayerConfig::allows_repeats`].
    pub(crate) allows_repeats: bool,
}

impl BatchRecord {
    /// The start of the name that an offline file without a batch name gets. 16 random hexadecimal digits follow.
    pub(crate) const OFFLINE_NAME_PREFIX: &str = "offline-";

    /// Returns whether the name comes from the user, who can have used it with another signer or other rows.
    pub(crate) fn has_chosen_name(&self) -> bool {
        let is_random = |suffix: &str| suffix.len() == 16 && u64::from_str_radix(suffix, 16).is_ok();
        self.is_named && !self.name.strip_prefix(Self::OFFLINE_NAME_PREFIX).is_some_and(is_random)
    }
}

/// The changes to one batch that a commit stores.
#[derive(Default)]
pub(crate) struct Changes {
    /// Number of attempts that were stored before.
    pub(crate) stored_attempt_count: usize,
    /// The stored attempts that have got a fate.
    pub(crate) resolved_attempts: Vec<usize>,
    /// New receipts, each with whether it belongs to an attempt.
    pub(crate) receipts: Vec<(FinalReceipt, bool)>,
    /// A sequence number up to which every receipt is stored.
    pub(crate) complete_sequence: u64,
    /// A sequence number up to which every receipt is stored or accepted as pruned.
    pub(crate) accepted_sequence: u64,
    /// Whether one of the new attempts was signed without this journal.
    pub(crate) is_adopted: bool,
    /// Whether one of the new attempts is signed now, which clears [`BatchRecord::is_reported`].
    pub(crate) is_unreported: bool,
}
