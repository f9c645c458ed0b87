//! The arguments that describe the payment of a hold or a quote.

use tilbury_client::parse_reference_text;
use tilbury_types::{Address, Lane, Reference, ShortBytes, Transfer};

use super::assets::AssetList;
use super::client_arguments::create_lane_parser;

#[derive(clap::Args)]
pub(super) struct PaymentArguments {
    /// The recipient.
    #[arg(long, value_name = "ADDRESS")]
    to: Address,
    /// The amount, such as 12.50.
    #[arg(long)]
    amount: String,
    /// The asset's code. It is optional if the genesis document has one asset.
    #[arg(long, value_name = "CODE")]
    asset: Option<String>,
    /// The recipient's lane.
    #[arg(long, default_value = "0", value_parser = create_lane_parser())]
    lane: Lane,
    /// The identifier that the recipient sees with the payment.
    #[arg(long, value_name = "TEXT", value_parser = parse_reference_text)]
    pub(super) reference: Option<ShortBytes>,
}

impl PaymentArguments {
    pub(super) fn parse_transfer(&self, assets: &AssetList) -> anyhow::Result<Transfer> {
        let (asset, amount) = assets.parse_price(self.asset.as_deref(), &self.amount)?;
        let reference = self.reference.clone().map_or(Reference::None, Reference::Invoice);
        Ok(Transfer { recipient: self.to, lane: self.lane, asset, amount, reference })
    }
}
