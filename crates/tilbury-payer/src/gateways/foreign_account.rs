//! The proof that another account has a certain receipt in a block, or has none.

use std::sync::Arc;

use tilbury_client::QueryClient;
use tilbury_orders::{Audit, FinalReceipt, ReceiptPage, ReceiptScan, ReceiptSource, TimeRange};
use tilbury_types::{Address, TransactionId};

use super::Payer;
use crate::error::PayError;

struct ForeignAccount<'a> {
    payer: &'a Payer,
    address: Address,
    audit: Arc<Audit>,
}

async fn fetch_audit(payer: &Payer, address: Address, is_settled: bool) -> Result<Arc<Audit>, PayError> {
    let query = |mut client: QueryClient| async move {
        let result = if is_settled {
            client.fetch_settled_account(&address).await
        } else {
            client.fetch_account(&address).await
        };
        (result, client)
    };
    Ok(Audit::from_account(&payer.run_order_query(query).await?.0).into())
}

impl ReceiptSource for ForeignAccount<'_> {
    type Error = PayError;

    fn get_audit(&self) -> Arc<Audit> {
        self.audit.clone()
    }

    async fn fetch_settled_audit(&self) -> Result<Arc<Audit>, PayError> {
        fetch_audit(self.payer, self.address, true).await
    }

    async fn fetch_receipts(&self, first_sequence: u64, last_sequence: u64) -> Result<ReceiptPage, PayError> {
        self.payer.fetch_outgoing_receipts(self.address, first_sequence, last_sequence).await
    }
}

impl Payer {
    /// Returns the receipt `id` of the account `address` in the block with `timestamp_ms`. `None` is proven by that account's
    /// consecutive receipts.
    pub(crate) async fn scan_block(
        &self,
        address: Address,
        id: TransactionId,
        timestamp_ms: u64,
    ) -> Result<Option<FinalReceipt>, PayError> {
        let account = ForeignAccount { payer: self, address, audit: fetch_audit(self, address, false).await? };
        let range = TimeRange { start_ms: timestamp_ms, end_ms: timestamp_ms, is_offline: false };
        let part =
            ReceiptScan::start(&account, range, None).await?.find_part(|it| (it.receipt.id == id).then_some(1)).await?;
        Ok(part.map(|part| part[0].clone()))
    }
}
