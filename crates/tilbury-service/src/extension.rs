//! What a crate above this one adds to the service.

use std::sync::Arc;

use axum::Router;
use axum::routing::MethodRouter;
use futures_util::future::BoxFuture;
use tilbury_payer::FinalReceipt;
use utoipa::openapi::OpenApi;

use crate::error::Result;
use crate::recorder::ServiceRecorder;

/// Adds the field `entry` to the feed's events of the payments that the service's own account has received.
pub trait ReceiptAnnotator: Send + Sync {
    /// Returns the entry of each of `receipts`, if it has one. An error ends the feed before their events.
    fn annotate_receipts<'a>(
        &'a self,
        receipts: &'a [FinalReceipt],
    ) -> BoxFuture<'a, Result<Vec<Option<serde_json::Value>>>>;
}

/// Further requests of a service. They have its token, limits, timeout and metrics.
#[derive(Default)]
pub struct ServiceExtension {
    /// Their handlers.
    pub router: Router,
    /// Replaces the handler of `/v1/receipts/{id}/return`.
    pub return_route: Option<MethodRouter>,
    /// Their description.
    pub document: OpenApi,
    /// Has their own metrics, to which the service adds its.
    pub recorder: ServiceRecorder,
    /// Extends the feed.
    pub annotator: Option<Arc<dyn ReceiptAnnotator>>,
}
