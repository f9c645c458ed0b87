//! A governance proof with everything that a machine without gateways needs to verify it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tilbury_api::paths;
use tilbury_light::{CatchUpPage, CheckpointFile, LightClient, Recovery, VerifiedGovernance};
use tilbury_types::{GovernanceProof, Proof};

use super::{MAX_CATCH_UP_COUNT, QueryClient};
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms};

/// The proof of a governance state, and the changes of the validators that lead to it from a start that every client trusts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PortableGovernanceProof {
    /// The content of the operator's checkpoint file. Without one, the pages start at the genesis block.
    checkpoint: Option<Vec<u8>>,
    pages: Vec<CatchUpPage>,
    governance: GovernanceProof,
}

/// Returns `genesis_client` after it has imported `checkpoint`.
fn import_checkpoint(
    genesis_client: &LightClient,
    checkpoint: Option<&[u8]>,
    now_ms: u64,
) -> Result<LightClient, GatewayError> {
    let mut client = genesis_client.clone();
    if let Some(bytes) = checkpoint {
        let file = CheckpointFile::from_bytes(bytes).map_err(GatewayError::InvalidCheckpoint)?;
        client.import_checkpoint(&file, now_ms).map_err(GatewayError::InvalidCheckpoint)?;
    }
    Ok(client)
}

impl PortableGovernanceProof {
    /// Returns the proven state. `genesis_client` trusts only the genesis block and its operator key.
    ///
    /// # Errors
    /// Returns [`GatewayError`] if a part is invalid, or the start is older than the trusting period at `now_ms`.
    pub fn verify_state(&self, genesis_client: &LightClient, now_ms: u64) -> Result<VerifiedGovernance, GatewayError> {
        let mut client = import_checkpoint(genesis_client, self.checkpoint.as_deref(), now_ms)?;
        for page in &self.pages {
            client.verify_page(page, now_ms).map_err(GatewayError::InvalidProof)?;
        }
        client.verify_governance(&self.governance, now_ms).map_err(GatewayError::InvalidProof)
    }
}

async fn fetch_proof(gateway: &Gateway, genesis_client: &LightClient) -> Result<PortableGovernanceProof, GatewayError> {
    let mut checkpoint = None;
    // A checkpoint is later than the genesis block, so a proof that starts at it is shorter, and expires later.
    if let Some(key) = genesis_client.get_settings().operator_key {
        let bytes = gateway.fetch_bytes(&paths::fill_path(paths::CHECKPOINT, key)).await.ok().map(Vec::from);
        checkpoint = bytes.filter(|it| import_checkpoint(genesis_client, Some(it), get_unix_time_ms()).is_ok());
    }
    let mut client = import_checkpoint(genesis_client, checkpoint.as_deref(), get_unix_time_ms())?;
    let mut pages = Vec::new();
    let mut catch_up_count = 0;
    loop {
        let Proof::Governance(governance) = gateway.fetch_binary(paths::GOVERNANCE_PROOF).await? else {
            return Err(GatewayError::Malformed("the proof is not a governance proof".into()));
        };
        match client.verify_governance(&governance, get_unix_time_ms()) {
            Ok(_) => return Ok(PortableGovernanceProof { checkpoint, pages, governance }),
            Err(error) if error.get_recovery() == Recovery::CatchUp && catch_up_count < MAX_CATCH_UP_COUNT => {}
            Err(error) => return Err(GatewayError::InvalidProof(error)),
        }
        catch_up_count += 1;
        // Each page without a head raises the known term, which the local clock bounds.
        let mut is_complete = false;
        while !is_complete {
            let bytes = gateway.fetch_page(client.get_known_term(), client.get_finalized_height()).await?;
            let page = CatchUpPage::from_bytes(&bytes).map_err(GatewayError::InvalidProof)?;
            is_complete =
                client.verify_page(&page, get_unix_time_ms()).map_err(GatewayError::InvalidProof)?.is_complete;
            pages.push(page);
        }
    }
}

impl QueryClient {
    /// Returns a proof of at least `asset_count` assets that `genesis_client` accepts now.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] if no gateway serves one. That includes a chain without a checkpoint whose
    /// genesis block has expired.
    pub async fn fetch_portable_proof(
        &mut self,
        genesis_client: &LightClient,
        asset_count: usize,
    ) -> Result<PortableGovernanceProof, ClientError> {
        self.send_request(|gateway: Arc<Gateway>| async move {
            let proof = fetch_proof(&gateway, genesis_client).await?;
            match proof.governance.path.governance.assets.len() {
                count if count < asset_count => {
                    Err(GatewayError::Malformed(format!("the proof has {count} assets, expected {asset_count}")))
                }
                _ => Ok(proof),
            }
        })
        .await
    }
}
