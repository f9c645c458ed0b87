//! The message of a received transfer.

use axum::extract::State;
use axum::http::StatusCode;
use sha2::{Digest, Sha256};
use tilbury_bank::{Bank, Entry};
use tilbury_iso20022::{CreditTransfer, write_credit_transfer, write_return};
use tilbury_service::{Path, Result, ServiceError, require_receipt};
use tilbury_types::TransactionId;

use crate::response::{Xml, build_header, describe_unrepresentable};

/// Returns the feed's `credit` with this receipt as a pacs.008, or its `return` as a pacs.004. Every replica writes the same
/// bytes each time.
#[utoipa::path(get, path = "/v1/bank/receipts/{id}/iso20022", params(("id" = String, Path)),
    responses((status = 200, description = "A pacs.008.001.08 or a pacs.004.001.09", body = String, content_type = "application/xml")))]
pub(crate) async fn get_received_message(State(bank): State<Bank>, Path(id): Path<TransactionId>) -> Result<Xml> {
    let receipts = [require_receipt(bank.get_payer(), &id).await?];
    // The receipts of one order differ only in their last bytes, so a prefix of the ID would not identify the message.
    let id_bytes = *Sha256::digest(id.0).first_chunk().expect("a digest has 32 bytes");
    let header = build_header(id_bytes, receipts[0].timestamp_ms);
    let message = match bank.classify_receipts(&receipts).await?.pop().flatten() {
        Some(Entry::Credit { uetr, debtor_agent, payment }) => {
            write_credit_transfer(&header, &debtor_agent, &CreditTransfer { uetr, payment })
        }
        Some(Entry::Return { uetr, reason, payment }) => {
            write_return(&header, bank.get_bic(), &CreditTransfer { uetr, payment }, reason)
        }
        Some(Entry::Unmatched) | None => {
            let message = "the receipt is neither a credit nor a return of this bank";
            return Err(ServiceError::new(StatusCode::UNPROCESSABLE_ENTITY, "unmatched", message));
        }
    };
    message.map(Xml).map_err(describe_unrepresentable)
}
