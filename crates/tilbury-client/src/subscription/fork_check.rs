//! The check that a new connection's gateway is on the chain that the client has followed so far.

use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{self, BoxFuture};
use tilbury_light::LightClient;

use crate::error::Failure;
use crate::query::{KnownBlock, compare_known_block};
use crate::{Gateway, GatewayError};

/// Compares the client's finalized block with the gateway's block of that height, before a message can advance beyond it.
/// A gateway that lacks that height is asked again after each message.
pub(super) struct ForkCheck(Option<Box<OpenCheck>>);

struct OpenCheck {
    gateway: Arc<Gateway>,
    timeout: Duration,
    request: Option<BoxFuture<'static, KnownBlock>>,
    /// The message that waits for `request`.
    message: Option<Bytes>,
}

impl ForkCheck {
    /// Runs `handshake` and the first comparison at the same time.
    pub(super) async fn start_with<T>(
        handshake: impl Future<Output = Result<T, GatewayError>>,
        gateway: Arc<Gateway>,
        light_client: Box<LightClient>,
        timeout: Duration,
    ) -> Result<(T, Self), GatewayError> {
        let comparison = compare_known_block(gateway.clone(), light_client, timeout).boxed();
        let (connection, result) = future::try_join(handshake, comparison.map(Ok)).await?;
        let request = Some(future::ready(result).boxed());
        Ok((connection, Self(Some(OpenCheck { gateway, timeout, request, message: None }.into()))))
    }

    /// Returns the next message of `poll_connection` that may be verified. A conflict freezes `light_client`.
    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        light_client: &mut LightClient,
        mut poll_connection: impl FnMut(&mut Context<'_>, &LightClient) -> Poll<Result<Bytes, GatewayError>>,
    ) -> Poll<Result<Bytes, Failure>> {
        while let Some(check) = &mut self.0 {
            let Some(request) = &mut check.request else {
                check.message = Some(ready!(poll_connection(context, light_client))?);
                let state = Box::new(light_client.clone());
                check.request = Some(compare_known_block(check.gateway.clone(), state, check.timeout).boxed());
                continue;
            };
            let result = ready!(request.poll_unpin(context));
            let message = check.message.take();
            check.request = None;
            match result {
                KnownBlock::NotFinal => {}
                KnownBlock::Undisputed => self.0 = None,
                KnownBlock::Conflict(frozen_client) => light_client.cross_check(&frozen_client)?,
            }
            if let Some(message) = message {
                return Poll::Ready(Ok(message));
            }
        }
        poll_connection(context, light_client).map_err(Failure::from)
    }
}
