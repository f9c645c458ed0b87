//! The ceremony in which independent operators create a genesis document.
//!
//! The ceremony ID is the hash of the genesis document without its validators. Each operator signs a registration for
//! that ID, so the coordinator can change no parameter or balance afterwards, and anyone can assemble the result.

#![forbid(unsafe_code)]

mod balances_file;
mod document;
mod exported_file;

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use tilbury_ledger::{InitialState, Ledger, LedgerError};
use tilbury_types::{
    Address, Amount, AssetId, Domain, GENESIS_FORMAT_VERSION, Genesis, GenesisError, GenesisValidator, Hash, Stake,
    compute_allocations_hash, compute_weight_cap, hash_value, is_small_order_key,
};

use crate::document::CeremonyDocument;
pub use crate::exported_file::write_exported_state;

/// A ceremony cannot produce a working chain.
#[derive(Debug, thiserror::Error)]
pub enum CeremonyError {
    /// The ceremony file or its balances file is unreadable or invalid.
    #[error("{}: {reason}", path.display())]
    InvalidFile {
        /// The ceremony file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// An asset's balances and stakes do not fit in 64 bits.
    #[error("the supply of asset {0} exceeds 2^64 - 1 base units")]
    SupplyOverflow(String),
    /// The document was edited after the validators signed.
    #[error("ceremony_id is {stated}, but the document's parameters, assets and balances have the ID {computed}")]
    CeremonyIdMismatch {
        /// The ID that the validators signed.
        stated: Hash,
        /// The ID of the content.
        computed: Hash,
    },
    /// The seats are not the candidates with the most stake.
    #[error("validators must be ordered by descending stake, then by owner")]
    ValidatorOrder,
    /// Anyone could sign for an account of the document.
    #[error("{role} {address} is a small-order key, for which anyone can sign")]
    SmallOrderKey {
        /// What the account is in the document.
        role: &'static str,
        /// The account.
        address: Address,
    },
    /// A registration is signed by a key that cannot sign for its account alone.
    #[error("validator {0} is signed by a key that the account has replaced; register with a new owner key")]
    ReplacedOwnerKey(Address),
    /// One seat could stop finality alone.
    #[error("validator {owner} has {stake} base units of stake, which is a third of its set; the limit is {limit}")]
    SeatTooLarge {
        /// The seat's owner.
        owner: Address,
        /// Its stake.
        stake: Stake,
        /// The highest stake that the other seats allow.
        limit: Stake,
    },
    /// The document is invalid.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The allocations do not match the document.
    #[error(transparent)]
    Ledger(#[from] LedgerError),
}

/// The agreed parameters, assets and balances of a new chain.
#[derive(Clone, Debug)]
pub struct Ceremony {
    /// The genesis document without validators. Its supplies are zero.
    pub draft: Genesis,
    /// The initial balances.
    pub initial_state: InitialState,
}

impl Ceremony {
    /// Reads the TOML ceremony file `path` and the balances file that it names. `report_progress` receives the
    /// fraction of the balances that is read.
    ///
    /// # Errors
    /// Returns [`CeremonyError::InvalidFile`] if either is invalid, or the parameters cannot work.
    pub fn read_file(path: &Path, report_progress: impl Fn(f64)) -> Result<Self, CeremonyError> {
        let read_ceremony = || -> Result<Self, Box<dyn std::error::Error>> {
            let document = CeremonyDocument::read_file(path)?;
            let (authority, assets, balances) = document.read_accounts()?;
            let parameters = document.build_parameters(&assets)?;
            let mut draft = Genesis {
                format_version: GENESIS_FORMAT_VERSION,
                network_name: document.network_name.clone(),
                is_test_network: document.is_test_network,
                ceremony_id: Hash::ZERO,
                parameters,
                authority,
                assets,
                allocations_hash: Hash::ZERO,
                validators: Vec::new(),
            };
            if document.exported_state_file.is_some() && !draft.is_exported() {
                draft.network_name += Genesis::EXPORT_SUFFIX;
            }
            parameters.validate()?;
            draft.validate_assets()?;
            let initial_state = balances.read_initial_state(&draft.assets, report_progress)?;
            check_account_keys(&draft, &initial_state)?;
            draft.allocations_hash = initial_state.compute_hash();
            draft.ceremony_id = compute_ceremony_id(&draft);
            Ok(Self { draft, initial_state })
        };
        read_ceremony().map_err(|error| CeremonyError::InvalidFile { path: path.into(), reason: error.to_string() })
    }

    /// Returns the genesis document with `validators`. Their order has no effect on the result.
    ///
    /// # Errors
    /// Returns [`CeremonyError`] if a registration is invalid or repeated, or a supply overflows.
    pub fn assemble_genesis(&self, mut validators: Vec<GenesisValidator>) -> Result<Genesis, CeremonyError> {
        validators.sort_by_key(get_rank);
        let mut genesis = Genesis { validators, ..self.draft.clone() };
        let stakes = genesis.validators.iter().map(|validator| (0, Amount(validator.stake.0)));
        let balances = self.initial_state.allocations.iter().map(|entry| (entry.asset.0, entry.amount));
        for (asset_index, amount) in balances.chain(stakes) {
            let unknown_asset = LedgerError::UnknownAsset(AssetId(asset_index));
            let asset = genesis.assets.get_mut(usize::from(asset_index)).ok_or(unknown_asset)?;
            asset.supply =
                asset.supply.checked_add(amount).ok_or_else(|| CeremonyError::SupplyOverflow(asset.code.clone()))?;
        }
        verify_genesis(&genesis, &self.initial_state)?;
        Ok(genesis)
    }
}

/// Checks that `genesis` and `initial_state` are the result of a ceremony that every listed validator signed.
///
/// # Errors
/// Returns [`CeremonyError`] for the first invalid part.
pub fn verify_genesis(genesis: &Genesis, initial_state: &InitialState) -> Result<(), CeremonyError> {
    let (stated, computed) = (genesis.ceremony_id, compute_ceremony_id(genesis));
    if stated != computed {
        return Err(CeremonyError::CeremonyIdMismatch { stated, computed });
    }
    if !genesis.validators.is_sorted_by_key(get_rank) {
        return Err(CeremonyError::ValidatorOrder);
    }
    genesis.validate()?;
    check_account_keys(genesis, initial_state)?;
    let state = Ledger::from_initial_state(genesis, initial_state)?.get_finalized_state();
    for &GenesisValidator { owner, .. } in &genesis.validators {
        if state.get_account_controls(&owner).signers.is_some_and(|it| it.threshold > 1 || !it.keys.contains(&owner)) {
            return Err(CeremonyError::ReplacedOwnerKey(owner));
        }
    }
    // The ceremony of a chain that started with protocol version 1 had no such limit.
    let is_version_1 = genesis.allocations_hash == compute_allocations_hash(&initial_state.allocations);
    if is_version_1 { Ok(()) } else { check_seat_weights(genesis) }
}

fn check_account_keys(genesis: &Genesis, initial_state: &InitialState) -> Result<(), CeremonyError> {
    // A version 1 chain can have paid such a key. The export keeps that balance, and version 2 lets nobody spend it.
    let allocations = if initial_state.carried.is_some() { &[][..] } else { &initial_state.allocations };
    let mut accounts = (std::iter::once(("authority", genesis.authority)))
        .chain(genesis.assets.iter().map(|asset| ("issuer", asset.issuer)))
        .chain(genesis.validators.iter().map(|validator| ("owner", validator.owner)))
        .chain(allocations.iter().map(|allocation| ("account", allocation.address)));
    match accounts.find(|(_, address)| is_small_order_key(&address.0)) {
        Some((role, address)) => Err(CeremonyError::SmallOrderKey { role, address }),
        None => Ok(()),
    }
}

/// Elections limit a seat's weight, but the set of term 0 has the stakes of the document.
fn check_seat_weights(genesis: &Genesis) -> Result<(), CeremonyError> {
    let seated = || genesis.validators.iter().take(genesis.parameters.seat_count.into());
    let limit = compute_weight_cap(&seated().map(|validator| validator.stake).collect::<Vec<_>>());
    match seated().find(|validator| validator.stake > limit) {
        Some(&GenesisValidator { owner, stake, .. }) => Err(CeremonyError::SeatTooLarge { owner, stake, limit }),
        None => Ok(()),
    }
}

fn get_rank(validator: &GenesisValidator) -> impl Ord + use<> {
    (Reverse(validator.stake), validator.owner)
}

fn compute_ceremony_id(genesis: &Genesis) -> Hash {
    let mut draft = Genesis { ceremony_id: Hash::ZERO, validators: Vec::new(), ..genesis.clone() };
    draft.assets.iter_mut().for_each(|asset| asset.supply = Amount(0));
    hash_value(Domain::Ceremony, &draft)
}
