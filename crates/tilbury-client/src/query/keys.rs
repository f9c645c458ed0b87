//! Receipts that may not exist: those of an idempotency key, or the one with an ID.

use tilbury_api::{ApiError, ErrorCode, ReceiptStream, RetentionScope, paths};
use tilbury_light::{Verified, VerifiedHeader, VerifiedReceipts};
use tilbury_types::{
    Address, KeyId, KeyedReceiptId, MAX_KEY_LIFETIME_S, Receipt, TransactionBody, TransactionId, encode,
};

use super::{QueryClient, Search, SearchScope};
use crate::gateway::Retained;
use crate::{ClientError, GatewayError};

/// The receipts of all legs of one execution of an idempotency key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyReceipts {
    /// At least one. All are of the same block.
    pages: Vec<VerifiedReceipts>,
}

impl KeyReceipts {
    /// Returns the deadline with which the key executed, in Unix seconds.
    pub fn get_deadline_s(&self) -> u32 {
        KeyedReceiptId::from_id(&self.pages[0].get_receipts()[0].id).deadline_s
    }

    /// Returns the block that executed the key.
    pub fn get_block(&self) -> &VerifiedHeader {
        self.pages[0].get_block()
    }

    /// Returns the receipts in the order of their legs, grouped by proof.
    pub fn get_pages(&self) -> &[VerifiedReceipts] {
        &self.pages
    }

    /// Iterates over the receipts in the order of their legs.
    pub fn iterate_receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.pages.iter().flat_map(VerifiedReceipts::get_receipts)
    }
}

/// Checks that `verified` has only receipts whose IDs satisfy `is_expected`.
pub(super) fn select_receipts(
    verified: Verified,
    is_expected: impl Fn(&TransactionId) -> bool,
) -> Result<VerifiedReceipts, GatewayError> {
    let Verified::Receipts(receipts) = verified else {
        return Err(GatewayError::Malformed("the proof is not a payment proof".into()));
    };
    match receipts.get_receipts().iter().find(|receipt| !is_expected(&receipt.id)) {
        Some(receipt) => Err(GatewayError::ForeignReceipt(receipt.id)),
        None => Ok(receipts),
    }
}

impl QueryClient {
    /// Returns the receipts of an execution of `key_id` by `owner`. If the key has executed again after its deadline, an
    /// honest gateway serves the latest execution.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`]. That includes a first receipt whose successors no gateway serves.
    pub async fn fetch_key_receipts(
        &mut self,
        owner: &Address,
        key_id: &KeyId,
        scope: SearchScope,
    ) -> Result<Search<KeyReceipts>, ClientError> {
        let prefix = key_id.compute_receipt_prefix(self.light_client.get_chain_id(), owner);
        let is_first_leg =
            |id: &_| matches!(KeyedReceiptId::from_id(id), id if id.prefix == prefix && id.leg_index == 0);
        let path = paths::fill_path(paths::KEY_PROOF, prefix);
        let block_count = u64::from(MAX_KEY_LIFETIME_S) * 1000 / self.light_client.get_parameters().slot_duration_ms;
        let first_page = match self.search_gateways(&path, scope, block_count, is_first_leg).await?.take_item() {
            Ok(page) => page,
            Err(search) => return Ok(search),
        };
        let Receipt { id, outgoing_sequence, .. } = first_page.get_receipts()[0];
        // The legs of an instruction have consecutive outgoing sequence numbers.
        let end_sequence = outgoing_sequence + u64::from(KeyedReceiptId::from_id(&id).leg_count);
        let (mut pages, mut next_sequence) = (vec![first_page], outgoing_sequence + 1);
        while next_sequence < end_sequence {
            for page in self.fetch_legs(owner, next_sequence, end_sequence - 1).await? {
                next_sequence += page.get_receipts().len() as u64;
                pages.push(page);
            }
        }
        Ok(Search::Found(KeyReceipts { pages }))
    }

    /// Returns the final receipt `id`.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn find_receipt(
        &mut self,
        id: &TransactionId,
        scope: SearchScope,
    ) -> Result<Search<VerifiedReceipts>, ClientError> {
        self.search_gateways(&paths::fill_path(paths::PAYMENT_PROOF, id), scope, u64::MAX, |other| other == id).await
    }

    /// As [`Self::find_receipt`], for the receipt at `position` of the compound transaction `body`. A restricted gateway
    /// serves it to each party, also if it belongs to another one.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn find_leg_receipt(
        &mut self,
        body: &TransactionBody,
        position: usize,
        scope: SearchScope,
    ) -> Result<Search<VerifiedReceipts>, ClientError> {
        let id = body.compute_id(self.light_client.get_chain_id()).to_receipt_id(position);
        let path = format!("{}?transaction={}", paths::fill_path(paths::PAYMENT_PROOF, id), hex::encode(encode(body)));
        self.search_gateways(&path, scope, u64::MAX, |other| *other == id).await
    }

    /// Returns a page of outgoing receipts that are known to exist, so a gateway without the first has failed.
    async fn fetch_legs(
        &mut self,
        owner: &Address,
        from_sequence: u64,
        to_sequence: u64,
    ) -> Result<Vec<VerifiedReceipts>, ClientError> {
        let (stream, mut attempts) = (ReceiptStream::Outgoing { address: *owner }, self.start_attempts().await?);
        loop {
            let gateway = self.selector.start_attempt().await;
            let result =
                self.fetch_page(&gateway, stream, from_sequence, Some(to_sequence), RetentionScope::AllGateways).await;
            let result = result.and_then(|answer| match answer {
                Retained::Page(page) if !page.is_empty() => Ok(page),
                _ => {
                    let message = format!("outgoing receipt {from_sequence} of {owner} is final, but is not served");
                    Err(GatewayError::Refused(ApiError::new(ErrorCode::NotFound, message)).into())
                }
            });
            if let Some(page) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return Ok(page);
            }
        }
    }
}
