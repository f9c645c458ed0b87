//! What a customer sees of a quote before signing it.

use std::collections::BTreeMap;

use serde::Serialize;
use tilbury_api::{AmountView, ReferenceView};
use tilbury_types::{Address, Amount, AssetRecord, Lane, TransactionId, Transfer};

use super::{Offer, Quote};

/// The purpose of a transfer in a quote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum LegRole {
    /// See [`super::QuoteTerms::payout`].
    Payout,
    /// See [`super::QuoteTerms::payment`].
    Payment,
    /// See [`super::QuoteTerms::commission`].
    Commission,
}

/// One transfer of a quote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct LegView {
    /// Its purpose.
    pub role: LegRole,
    /// The debited account.
    #[schema(value_type = String)]
    pub from: Address,
    /// The credited account.
    #[schema(value_type = String)]
    pub to: Address,
    /// That account's lane.
    #[schema(value_type = u16)]
    pub lane: Lane,
    /// The amount.
    pub amount: AmountView,
    /// The reference, as text or else in hexadecimal. The dealer has chosen it.
    pub reference: Option<String>,
    /// `invoice`, `partner_address` or `refund`, if there is a reference. A bridge pays out only to a partner address.
    pub reference_kind: Option<String>,
    /// The network's fee without account prices. The dealer pays it.
    pub fee: AmountView,
    /// The ID of its receipt if the quote executes.
    #[schema(value_type = String)]
    pub id: TransactionId,
}

/// Every leg and fee of a quote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct QuoteView {
    /// The customer's idempotency key.
    pub order: String,
    /// The account that has signed the quote, and pays the fees.
    #[schema(value_type = String)]
    pub dealer: Address,
    /// The account that can accept it.
    #[schema(value_type = String)]
    pub customer: Address,
    /// Unix time after which it cannot execute.
    pub expires_ms: u64,
    /// The transfers.
    pub legs: Vec<LegView>,
    /// All that the customer is debited, by asset.
    pub customer_pays: Vec<AmountView>,
    /// The most that the dealer pays in fees and account prices, by asset.
    pub max_fees: Vec<AmountView>,
}

impl Quote {
    /// Describes the quote on a chain with `assets`, whose fees it shows.
    pub fn to_view(&self, assets: &[AssetRecord]) -> QuoteView {
        let (Offer { dealer, terms, max_fees, .. }, mut totals) = (&self.offer, BTreeMap::<_, Amount>::new());
        for Transfer { asset, amount, .. } in terms.commission.iter().chain([&terms.payment]) {
            let Amount(total) = totals.entry(*asset).or_default();
            *total = total.saturating_add(amount.0);
        }
        let to_leg_view = |((role, from, transfer), id): ((_, _, &Transfer), _)| {
            let fee = assets.get(usize::from(transfer.asset.0)).map_or(Amount(0), |record| record.fee);
            let [amount, fee] = [transfer.amount, fee].map(|amount| AmountView::new(assets, transfer.asset, amount));
            let (reference, reference_kind) =
                ReferenceView::new(&transfer.reference).map(|view| (view.text.unwrap_or(view.hex), view.kind)).unzip();
            LegView {
                role,
                from,
                to: transfer.recipient,
                lane: transfer.lane,
                amount,
                reference,
                reference_kind,
                fee,
                id,
            }
        };
        let [customer_pays, max_fees] = [&Vec::from_iter(totals), max_fees]
            .map(|amounts| amounts.iter().map(|(asset, amount)| AmountView::new(assets, *asset, *amount)).collect());
        QuoteView {
            order: terms.order.clone(),
            dealer: *dealer,
            customer: terms.customer,
            expires_ms: terms.expiry_ms,
            legs: self.iterate_legs().zip(self.list_receipt_ids()).map(to_leg_view).collect(),
            customer_pays,
            max_fees,
        }
    }
}
