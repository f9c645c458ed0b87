//! A participant's settings and connections, and its current directory.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use sha2::{Digest, Sha256};
use tilbury_api::AmountView;
use tilbury_consumer::{WebhookEndpoint, WebhookError};
use tilbury_payer::Payer;
use tilbury_service::{Result, ServiceError, ServiceRecorder, parse_amount, resolve_asset};
use tilbury_types::{Address, Amount, AssetId, ChainId, Ed25519SecretKey, Hash};

use crate::directory::{Directory, DirectoryError, Role};
use crate::identifiers::Bic;
use crate::messages::{Request, RequestBody};
use crate::peers::Peers;
use crate::store::Store;
use crate::url::parse_confidential_url;

/// Time in which a replica notices a new directory in its file or in the database.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);

/// The settings of a [`Bank`].
pub struct BankConfig {
    /// The participant.
    pub bic: Bic,
    /// One of its `message_keys`.
    pub message_key: Ed25519SecretKey,
    /// The file of the signed directory. It is read again while the service runs.
    pub directory_path: PathBuf,
    /// The key with which the authority signs directories.
    pub directory_key: Address,
    /// The `postgres://` URL of the database that all of the participant's replicas share.
    pub database_url: String,
    /// The URL of the back end that answers look-ups, screens payments or sets prices.
    pub hook_url: String,
    /// The Base64 secret with which requests to it are signed.
    pub hook_secret: String,
}

/// A [`Bank`] cannot start, or cannot use a new directory.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// The directory's file cannot be read.
    #[error("cannot read --directory: {0}")]
    File(#[from] std::io::Error),
    /// The directory is invalid.
    #[error("--directory: {0}")]
    Directory(#[from] DirectoryError),
    /// The hook's URL is not confidential.
    #[error("--hook receives personal data, so it must start with https://, or with http:// and a loopback address")]
    HookUrl,
    /// The hook's secret is invalid.
    #[error("--hook-secret: {0}")]
    HookSecret(#[from] WebhookError),
    /// The database has failed, or the directory does not list this service.
    #[error(transparent)]
    Service(#[from] ServiceError),
}

/// Where directories come from.
struct DirectorySource {
    path: PathBuf,
    key: Address,
    chain_id: ChainId,
}

impl DirectorySource {
    fn verify_text(&self, text: String) -> std::result::Result<Arc<Peers>, DirectoryError> {
        let directory = Directory::verify_file(&text, self.key, self.chain_id)?;
        Ok(Arc::new(Peers::new(text, directory)))
    }

    /// Stores `peers` unless the database has a later directory, and returns the one that it then has. So no replica goes back
    /// to an older one, whether its file is stale or the database was restored.
    async fn select_latest(&self, store: &Store, peers: Arc<Peers>) -> std::result::Result<Arc<Peers>, SetupError> {
        let scope = format!("{} {}", self.chain_id, self.key);
        if store.fetch_directory_digest(&scope).await?.is_some_and(|it| it == Sha256::digest(&peers.text)[..]) {
            return Ok(peers);
        }
        let Some(text) = store.offer_directory(&scope, peers.directory.serial, &peers.text).await? else {
            return Ok(peers);
        };
        let stored = self.verify_text(text)?;
        Ok(if stored.directory.serial >= peers.directory.serial { stored } else { peers })
    }
}

pub(crate) struct Shared {
    pub(crate) payer: Payer,
    pub(crate) bic: Bic,
    pub(crate) role: Role,
    pub(crate) message_key: Ed25519SecretKey,
    pub(crate) store: Store,
    pub(crate) hook: WebhookEndpoint,
    pub(crate) recorder: ServiceRecorder,
    source: DirectorySource,
    peers: parking_lot::RwLock<Arc<Peers>>,
}

/// One replica of a participant's service. Clones share everything.
#[derive(Clone)]
pub struct Bank(pub(crate) Arc<Shared>);

/// Returns the role of the participant `bic`, if `peers` lists it with `account` and `message_key`.
fn find_own_role(peers: &Peers, bic: &Bic, account: Address, message_key: Address) -> Result<Role> {
    let participant = peers.find_participant(bic);
    let participant = participant.filter(|it| it.account == account && it.message_keys.contains(&message_key));
    participant.map(|participant| participant.role).ok_or_else(|| {
        let serial = peers.directory.serial;
        let message = format!("directory {serial} lists no {bic} with account {account} and message key {message_key}");
        ServiceError::new(StatusCode::SERVICE_UNAVAILABLE, "not_listed", message)
    })
}

impl Bank {
    /// Opens the database, and loads the latest directory. The participant pays from the account of `payer`.
    ///
    /// # Errors
    /// Returns [`SetupError`].
    pub async fn open(payer: Payer, config: BankConfig) -> std::result::Result<Self, SetupError> {
        let BankConfig { bic, message_key, directory_path, directory_key, database_url, hook_url, hook_secret } =
            config;
        parse_confidential_url(&hook_url).ok_or(SetupError::HookUrl)?;
        let hook = WebhookEndpoint::new(&hook_url, &hook_secret)?;
        let chain_id = *payer.get_light_client().get_chain_id();
        let source = DirectorySource { path: directory_path, key: directory_key, chain_id };
        let peers = source.verify_text(tokio::fs::read_to_string(&source.path).await?)?;
        let store = Store::open(database_url).await?;
        let peers = source.select_latest(&store, peers).await?;
        let role = match find_own_role(&peers, &bic, payer.get_account(), message_key.get_address()) {
            Ok(role) => store.claim_tables(&bic, role).await.map(|()| role)?,
            Err(error) if peers.find_participant(&bic).is_some() => return Err(error.into()),
            // A participant that was removed must still be able to read its feed, and to return payments.
            Err(error) => {
                let role = store.find_role(&bic).await?.ok_or(error)?;
                tracing::warn!("directory {} does not list {bic}, so it gets no new payment", peers.directory.serial);
                role
            }
        };
        let recorder = ServiceRecorder::default();
        Ok(Self(Arc::new(Shared { payer, bic, role, message_key, store, hook, recorder, source, peers: peers.into() })))
    }

    /// Returns the payer of the participant's account.
    pub fn get_payer(&self) -> &Payer {
        &self.0.payer
    }

    /// Returns the participant's BIC.
    pub fn get_bic(&self) -> &Bic {
        &self.0.bic
    }

    /// Returns whether the directory lists `bic`.
    pub fn is_listed(&self, bic: &Bic) -> bool {
        self.get_peers().find_participant(bic).is_some()
    }

    pub(crate) fn get_chain_id(&self) -> ChainId {
        self.0.source.chain_id
    }

    pub(crate) fn get_peers(&self) -> Arc<Peers> {
        self.0.peers.read().clone()
    }

    /// Returns the directory, if it is current and lists this service with `role`.
    pub(crate) fn get_peers_as(&self, role: Role) -> Result<Arc<Peers>> {
        let peers = self.get_peers();
        find_own_role(&peers, &self.0.bic, self.0.payer.get_account(), self.0.message_key.get_address())?;
        peers.get_peer(&self.0.bic, role)?;
        Ok(peers)
    }

    pub(crate) fn build_request(&self, to: &Bic, body: RequestBody) -> Request {
        let from = self.0.bic.clone();
        Request { chain_id: self.get_chain_id(), from, to: to.clone(), salt: Hash(rand::random()), body }
    }

    /// Returns the asset and the base units of `amount`, which must be above zero.
    pub(crate) async fn parse_money(&self, amount: &AmountView) -> Result<(AssetId, Amount)> {
        let asset = resolve_asset(&self.0.payer, &amount.asset).await?;
        match parse_amount(&self.0.payer, asset, &amount.value)? {
            Amount(0) => Err(ServiceError::from_invalid_input("an amount must be above 0")),
            units => Ok((asset, units)),
        }
    }

    pub(crate) fn format_money(&self, asset: AssetId, units: Amount) -> AmountView {
        AmountView::new(&self.0.payer.get_governance().assets, asset, units)
    }

    /// Returns the one spelling of `amount` that messages have.
    pub(crate) async fn normalize_money(&self, amount: &AmountView) -> Result<AmountView> {
        let (asset, units) = self.parse_money(amount).await?;
        Ok(self.format_money(asset, units))
    }

    /// Continues with the later one of the current directory and `peers`, or with that of the database.
    async fn adopt_directory(&self, peers: Arc<Peers>) -> std::result::Result<(), SetupError> {
        let current = self.get_peers();
        let latest = if peers.directory.serial > current.directory.serial { peers } else { current.clone() };
        let latest = self.0.source.select_latest(&self.0.store, latest).await?;
        if latest.text != current.text {
            tracing::info!("using directory {}", latest.directory.serial);
            *self.0.peers.write() = latest;
        }
        Ok(())
    }

    /// Reads the directory's file unless that has `verified_text`, and shares the latest directory with the other replicas.
    async fn refresh_directory(&self, verified_text: &mut String) -> std::result::Result<(), SetupError> {
        // A replica whose file is damaged must still learn of the others' directory.
        self.adopt_directory(self.get_peers()).await?;
        let text = tokio::fs::read_to_string(&self.0.source.path).await?;
        if text != *verified_text {
            self.adopt_directory(self.0.source.verify_text(text.clone())?).await?;
            let current = self.get_peers();
            if current.text != text {
                let serial = current.directory.serial;
                tracing::warn!(
                    "--directory is ignored, because its serial is not above {serial}, that of the one in use"
                );
            }
            *verified_text = text;
        }
        Ok(())
    }

    /// Keeps the directory current, until the future is dropped.
    pub(crate) async fn follow_directory(&self) -> Infallible {
        let mut verified_text = String::new();
        let mut reported_error = None;
        loop {
            let error = self.refresh_directory(&mut verified_text).await.err().map(|error| error.to_string());
            if let Some(error) = error.as_ref().filter(|_| error != reported_error) {
                tracing::warn!("keeping directory {}: {error}", self.get_peers().directory.serial);
            }
            reported_error = error;
            let Directory { serial, expiry_ms, .. } = self.get_peers().directory;
            self.0.recorder.record_metrics(|| {
                metrics::gauge!("tilbury_directory_serial").set(serial);
                metrics::gauge!("tilbury_directory_expiry_timestamp_seconds").set(expiry_ms as f64 / 1000.0);
            });
            tokio::time::sleep(DIRECTORY_INTERVAL).await;
        }
    }
}
