//! The list of assets that a running consumer and its webhook share.

use std::cell::RefCell;
use std::path::Path;
use std::time::Duration;

use tilbury_client::{GatewayPool, QueryClient, QueryConfig};
use tilbury_consumer::{PaymentRecord, read_light_client};
use tilbury_types::{AssetId, Genesis};
use tokio::sync::{Mutex, watch};

use super::assets::AssetList;
use super::record_view::RecordView;
use crate::output::Output;

/// Time between requests for a list that lacks the asset of a payment.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub(super) struct ConsumerAssets<'a> {
    pub(super) list: RefCell<AssetList>,
    pub(super) genesis: &'a Genesis,
    pub(super) pool: &'a GatewayPool,
    pub(super) database_path: &'a Path,
    pub(super) output: Output,
    /// Held during a request.
    pub(super) request_lock: Mutex<()>,
}

impl ConsumerAssets<'_> {
    /// Returns whether the list has `asset`, which another command on this machine can have verified meanwhile.
    fn find_asset(&self, asset: AssetId) -> bool {
        let has_asset = |list: &AssetList| usize::from(asset.0) < list.records.len();
        if !has_asset(&self.list.borrow())
            && let Some(list) = AssetList::load(self.genesis, None).ok().filter(has_asset)
        {
            self.list.replace(list);
        }
        has_asset(&self.list.borrow())
    }

    /// Returns the printed form of `record`. An asset that is still unknown is in base units.
    pub(super) fn create_view<'a>(&self, role: &str, record: &'a PaymentRecord) -> RecordView<'a> {
        self.find_asset(record.payment.transfer.asset);
        RecordView::new(role, &self.list.borrow().records, record)
    }

    /// Asks the gateways until one proves a list with `asset`.
    pub(super) async fn wait_for_asset(&self, asset: AssetId) {
        while !self.find_asset(asset) {
            let _guard = self.request_lock.lock().await;
            if !self.find_asset(asset)
                && let Err(error) = self.fetch_list(asset).await
            {
                self.output.print_warning(format_args!("cannot verify the list of assets: {error}"));
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Fetches each asset that `needed_assets` announces. Once its sender is dropped, it waits for at most one timeout.
    pub(super) async fn fetch_needed_assets(&self, mut needed_assets: watch::Receiver<AssetId>) {
        while needed_assets.changed().await.is_ok() {
            let (mut receiver, asset) = (needed_assets.clone(), *needed_assets.borrow_and_update());
            let wait_for_exit = async {
                while receiver.changed().await.is_ok() {}
                tokio::time::sleep(QueryConfig::default().response_timeout).await;
            };
            tokio::select! {
                () = self.wait_for_asset(asset) => {}
                () = wait_for_exit => return,
            }
        }
    }

    async fn fetch_list(&self, asset: AssetId) -> anyhow::Result<()> {
        let light_client = read_light_client(self.database_path)?;
        let mut client = QueryClient::new(self.pool.clone(), light_client, QueryConfig::default());
        let governance = client.fetch_asset_definition(asset).await?;
        self.list.borrow_mut().update_records(&governance.get_state().assets, self.output);
        Ok(())
    }
}
