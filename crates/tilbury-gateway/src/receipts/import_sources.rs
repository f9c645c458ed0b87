//! The gateways from which missing receipts are imported: those of `receipt_sources`, or else the node's peers.

use std::fmt;
use std::sync::Arc;

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tilbury_api::{ErrorCode, ExportedBlock, paths};
use tilbury_client::{Gateway, GatewayError, GatewayPool};
use tilbury_node::PeerReceiptClient;
use tilbury_types::{DecodeError, Height, NetworkKey, decode};

/// Number of peers that one round asks. Anyone can be a peer, and each slow one takes a turn.
const MAX_PEER_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) enum ImportSources {
    Urls(GatewayPool),
    Peers(PeerReceiptClient),
}

pub(super) enum ImportSource {
    Url(Arc<Gateway>),
    Peer(PeerReceiptClient, NetworkKey),
}

#[derive(Debug, thiserror::Error)]
pub(super) enum SourceError {
    #[error(transparent)]
    Gateway(#[from] GatewayError),
    #[error("the peer cannot read the page, or is silent")]
    Unavailable,
    #[error(transparent)]
    Malformed(#[from] DecodeError),
}

impl SourceError {
    /// Returns whether the source may have a damaged record, and may be able to read later blocks.
    pub(super) fn is_read_failure(&self) -> bool {
        match self {
            Self::Gateway(GatewayError::Refused(refusal)) => refusal.code == ErrorCode::Internal,
            other => matches!(other, Self::Unavailable),
        }
    }
}

impl ImportSources {
    /// Returns the sources of one round.
    pub(super) async fn select_sources(&self) -> Vec<ImportSource> {
        match self {
            Self::Urls(pool) => pool.get_gateways().iter().cloned().map(ImportSource::Url).collect(),
            Self::Peers(client) => {
                // A gateway answers with an empty page, and any other node refuses.
                let probe_peer = async |peer| {
                    client.fetch_page(peer, Height(u64::MAX), 0).await.map(|_| ImportSource::Peer(client.clone(), peer))
                };
                let answers = join_all(client.list_peers().into_iter().map(probe_peer)).await;
                let mut sources = Vec::from_iter(answers.into_iter().flatten());
                sources.shuffle(&mut rand::rng());
                sources.truncate(MAX_PEER_COUNT);
                sources
            }
        }
    }
}

impl ImportSource {
    /// Returns the unverified page from receipt `index` of block `height`, or from the next block that the source has.
    pub(super) async fn fetch_page(&self, height: Height, index: usize) -> Result<Vec<ExportedBlock>, SourceError> {
        Ok(match self {
            Self::Url(gateway) => {
                gateway
                    .fetch_binary(&format!("{}?from_height={height}&from_index={index}", paths::RECEIPT_EXPORT))
                    .await?
            }
            Self::Peer(client, peer) => {
                decode(&client.fetch_page(*peer, height, index as u32).await.ok_or(SourceError::Unavailable)?)?
            }
        })
    }
}

impl fmt::Display for ImportSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Url(gateway) => gateway.fmt(formatter),
            Self::Peer(_, peer) => write!(formatter, "peer {peer}"),
        }
    }
}
