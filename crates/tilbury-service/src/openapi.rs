//! The OpenAPI document, generated from the handlers and their types.

use utoipa::OpenApi;
use utoipa::openapi::{Content, HttpMethod, Paths, Ref, ResponseBuilder};

use crate::error::ServiceError;
use crate::{exchanges, feed, holds, orders, payouts, queries, returns};

#[derive(OpenApi)]
#[openapi(
    info(title = "Tilbury payment service", description = "Pays from one account, and answers only with what it has verified."),
    paths(
        payouts::put_payout,
        orders::get_order,
        orders::put_cancellation,
        payouts::put_refund,
        returns::put_return,
        exchanges::create_quote,
        exchanges::review_quote,
        exchanges::put_exchange,
        holds::put_authorization,
        holds::get_hold,
        holds::put_capture,
        holds::put_release,
        feed::open_feed,
        queries::get_status,
        queries::get_receipt,
        queries::get_receipt_proof,
        queries::get_account,
        queries::get_account_proof,
    ),
    components(schemas(ServiceError)),
    security(("token" = []))
)]
struct Document;

/// Gives `collection` the look-up and the cancellation of payouts.
fn copy_order_requests(paths: &mut Paths, collection: &str) {
    let lookup = (HttpMethod::Get, "", paths.paths["/v1/payouts/{key}"].get.clone());
    let cancellation = (HttpMethod::Put, "/cancellation", paths.paths["/v1/payouts/{key}/cancellation"].put.clone());
    for (method, suffix, operation) in [lookup, cancellation] {
        let mut operation = operation.expect("payouts have the request");
        operation.operation_id = operation.operation_id.map(|id| format!("{id}_of_{collection}"));
        paths.add_path_operation(format!("/v1/{collection}/{{key}}{suffix}"), vec![method], operation);
    }
}

/// Returns the document of the service, with the requests of `extension`.
pub(crate) fn build_document(extension: utoipa::openapi::OpenApi) -> utoipa::openapi::OpenApi {
    use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
    let mut document = Document::openapi().merge_from(extension);
    document.info.license = None;
    orders::OTHER_COLLECTIONS.into_iter().for_each(|collection| copy_order_requests(&mut document.paths, collection));
    let components = document.components.get_or_insert_default();
    components.add_security_scheme("token", SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));
    let content = Content::new(Some(Ref::from_schema_name("ServiceError")));
    let error =
        ResponseBuilder::new().description("An error with a stable code").content("application/json", content).build();
    let items = document.paths.paths.values_mut();
    for operation in items.flat_map(|item| [&mut item.get, &mut item.put, &mut item.post]).flatten() {
        operation.responses.responses.insert("default".into(), error.clone().into());
    }
    document
}
