//! The state of the API, which gateways and edges share.

use std::sync::Arc;

use tilbury_api::{FinalityMode, Status};
use tilbury_types::state::StatePath;
use tilbury_types::{Address, ChainId, FinalityProof, Genesis};

use crate::access::TokenVerifier;
use crate::backend::Backend;
use crate::chain_tips::ChainTips;
use crate::failure::Result;
use crate::limits::Limits;
use crate::push::SubscriberRegistry;
use crate::signature_screen::SignatureScreen;
use crate::terminal_list::TerminalList;

pub(crate) struct ApiService {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) chain_id: ChainId,
    pub(crate) tips: Arc<ChainTips>,
    pub(crate) subscribers: Arc<SubscriberRegistry>,
    pub(crate) terminals: Arc<TerminalList>,
    pub(crate) limits: Arc<Limits>,
    pub(crate) signature_screen: SignatureScreen,
    /// It is `None` if access is open.
    pub(crate) tokens: Option<Arc<TokenVerifier>>,
    pub(crate) backend: Arc<dyn Backend>,
}

/// The extractor of a handler that needs no node.
pub(crate) type SharedService = axum::extract::State<Arc<ApiService>>;

impl ApiService {
    pub(crate) fn build_status(&self) -> Status {
        Status { subscriber_count: self.limits.get_subscriber_count(), ..self.backend.build_status() }
    }

    /// As [`Backend::prove_accounts`]. Later requests find every receipt that the records count.
    pub(crate) async fn prove_accounts(&self, addresses: Vec<Address>) -> Result<(Arc<FinalityProof>, Vec<StatePath>)> {
        let (proof, paths) = self.backend.prove_accounts(addresses).await?;
        self.tips.wait_for_tip(FinalityMode::DirectChild, proof.get_proven_header().height).await?;
        Ok((proof, paths))
    }

    /// As [`Self::prove_accounts`], for one `address`.
    pub(crate) async fn prove_account(&self, address: Address) -> Result<(Arc<FinalityProof>, StatePath)> {
        let (proof, mut paths) = self.prove_accounts(vec![address]).await?;
        Ok((proof, paths.pop().expect("a backend returns one path per address")))
    }
}
