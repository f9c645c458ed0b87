//! Delivers a consumer's payments and holds to an HTTP endpoint.

mod endpoint;
mod holds;
mod payments;

pub use endpoint::{WebhookEndpoint, WebhookError};
pub use holds::{HoldWebhook, NoticeRecord};
pub use payments::Webhook;
