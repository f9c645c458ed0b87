//! The fields that payouts, holds and the legs of a quote share.

use serde::Deserialize;
use tilbury_payer::Payer;
use tilbury_types::{Address, Lane, Reference, Transfer};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{parse_amount, parse_text, resolve_asset};

#[derive(Deserialize, ToSchema)]
pub(crate) struct TransferFields {
    /// The recipient's address.
    #[schema(value_type = String)]
    to: Address,
    /// The exact decimal amount, as a string.
    #[schema(example = "12.50")]
    amount: String,
    #[schema(example = "USD")]
    asset: String,
    /// The recipient's lane.
    #[serde(default)]
    lane: u8,
    /// The invoice that it pays.
    reference: Option<String>,
    /// For a payment to a bridge, the recipient on the partner ledger.
    partner_address: Option<String>,
}

impl TransferFields {
    pub(crate) async fn parse_transfer(self, client: &Payer) -> Result<Transfer> {
        let reference = match (self.reference.filter(|text| !text.is_empty()), self.partner_address) {
            (None, None) => Reference::None,
            (Some(text), None) => Reference::Invoice(parse_text("reference", &text)?),
            (None, Some(text)) => Reference::PartnerAddress(parse_text("partner_address", &text)?),
            (Some(_), Some(_)) => return Err(ServiceError::from_invalid_input("reference excludes partner_address")),
        };
        let asset = resolve_asset(client, &self.asset).await?;
        let amount = parse_amount(client, asset, &self.amount)?;
        Ok(Transfer { recipient: self.to, lane: Lane(self.lane.into()), asset, amount, reference })
    }
}
