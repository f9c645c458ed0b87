//! A dealer's quotes, and a customer's acceptance of one.

use axum::Json;
use axum::extract::State;
use futures_util::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tilbury_client::get_unix_time_ms;
use tilbury_payer::{OrderError, PayError, Payer, Quote, QuoteTerms, QuoteView};
use tilbury_types::{Address, ResultCode, TransactionId};
use utoipa::ToSchema;

use crate::error::{Result, ServiceError};
use crate::input::{Body, Path, check_key, load_asset, parse_options};
use crate::transfers::TransferFields;
use crate::views::Status;

const DEFAULT_QUOTE_LIFETIME_S: u32 = 120;

/// What the service's account offers as a dealer.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Offer {
    /// The only account that can accept it.
    #[schema(value_type = String)]
    customer: Address,
    /// The customer's key.
    order: String,
    /// The time after which the quote cannot execute, whatever `expires_in_s`.
    deadline: Option<String>,
    /// The time for which the quote is firm. The default is 120.
    expires_in_s: Option<u32>,
    /// The customer's transfer, normally to the dealer.
    payment: QuoteLeg,
    /// The dealer's transfer. Without one, the dealer only sponsors the fees.
    payout: Option<QuoteLeg>,
    /// A further transfer of the customer.
    commission: Option<QuoteLeg>,
}

/// One transfer of a quote.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct QuoteLeg {
    #[serde(flatten)]
    transfer: TransferFields,
}

/// A signed quote, and its legs and fees.
#[derive(Serialize, ToSchema)]
pub(crate) struct DescribedQuote {
    /// The content of a quote file, to be passed on unchanged.
    #[schema(value_type = Object)]
    quote: Quote,
    #[serde(flatten)]
    view: QuoteView,
}

#[derive(Deserialize, ToSchema)]
pub(crate) struct QuoteBody {
    #[schema(value_type = Object)]
    quote: Quote,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Acceptance {
    #[schema(value_type = Object)]
    quote: Quote,
    /// The time by which the quote must expire.
    deadline: Option<String>,
}

/// The proven result of an exchange. With `failed`, no transfer has executed.
#[derive(Serialize, ToSchema)]
pub(crate) struct ExchangeOutcome {
    status: Status,
    /// `success`, or the cause of the failure.
    result: String,
    /// The receipt of the payout, or of the leg that has failed. An order that has expired has none.
    #[schema(value_type = Option<String>)]
    id: Option<TransactionId>,
}

/// Signs a firm quote. It sends and reserves nothing.
#[utoipa::path(post, path = "/v1/quotes", request_body = Offer,
    responses((status = 200, description = "The quote", body = DescribedQuote)))]
pub(crate) async fn create_quote(
    State(client): State<Payer>,
    Body(offer): Body<Offer>,
) -> Result<Json<DescribedQuote>> {
    let parse_optional = |leg: Option<QuoteLeg>| OptionFuture::from(leg.map(|it| it.transfer.parse_transfer(&client)));
    let lifetime_s = offer.expires_in_s.unwrap_or(DEFAULT_QUOTE_LIFETIME_S);
    let terms = QuoteTerms {
        customer: offer.customer,
        order: offer.order,
        payment: offer.payment.transfer.parse_transfer(&client).await?,
        payout: parse_optional(offer.payout).await.transpose()?,
        commission: parse_optional(offer.commission).await.transpose()?,
        expiry_ms: get_unix_time_ms() + u64::from(lifetime_s) * 1000,
        deadline_s: parse_options(offer.deadline.as_deref())?.deadline_s,
    };
    let (quote, view) = client.create_quote(terms).await?;
    Ok(Json(DescribedQuote { quote, view }))
}

/// Returns every leg and fee of a dealer's quote. Compare them with the order before accepting it.
#[utoipa::path(post, path = "/v1/quote-reviews", request_body = QuoteBody,
    responses((status = 200, description = "The quote", body = DescribedQuote)))]
pub(crate) async fn review_quote(
    State(client): State<Payer>,
    Body(QuoteBody { quote }): Body<QuoteBody>,
) -> Result<Json<DescribedQuote>> {
    quote.verify(*client.get_light_client().get_chain_id()).map_err(PayError::from)?;
    let last_asset = quote.iterate_legs().map(|(.., transfer)| transfer.asset).max();
    load_asset(&client, last_asset.expect("a quote has a payment")).await?;
    Ok(Json(DescribedQuote { view: quote.to_view(&client.get_governance().assets), quote }))
}

/// Accepts a quote whose order is the key. Of all quotes for one key, at most one executes.
#[utoipa::path(put, path = "/v1/exchanges/{key}", params(("key" = String, Path)), request_body = Acceptance,
    responses((status = 200, description = "The result", body = ExchangeOutcome)))]
pub(crate) async fn put_exchange(
    State(client): State<Payer>,
    Path(key): Path<String>,
    Body(Acceptance { quote, deadline }): Body<Acceptance>,
) -> Result<Json<ExchangeOutcome>> {
    let order = &quote.get_terms().order;
    if order != check_key(&key)? {
        return Err(ServiceError::from_invalid_input(format_args!("the quote is for order {order:?}, not {key:?}")));
    }
    let deadline_s = parse_options(deadline.as_deref())?.deadline_s;
    let (id, code) = match client.accept_quote(&quote, deadline_s, None).await {
        Err(PayError::Order(OrderError::Expired(_))) => {
            return Ok(Json(ExchangeOutcome { status: Status::Expired, result: "expired".into(), id: None }));
        }
        Err(PayError::Order(OrderError::Cancelled(id))) => (id, ResultCode::CANCELLED),
        Err(PayError::Failed(id, code)) => (id, code),
        result => (result?.id, ResultCode::SUCCESS),
    };
    Ok(Json(ExchangeOutcome { status: code.into(), result: code.to_string(), id: Some(id) }))
}
