//! Tells the loss of a connection from a failed attempt to open one.

use tilbury_client::{Event, EventKind};

/// The pool index of the gateway of each subscribed connection of a terminal, oldest first.
#[derive(Default)]
pub(super) struct Connections(Vec<usize>);

impl Connections {
    /// Returns whether `event` ends a subscribed connection. Each new invoice can also try a gateway that died long ago.
    pub(super) fn record_event(&mut self, event: &Event) -> bool {
        match event.kind {
            EventKind::Subscribed => self.0.push(event.gateway_index),
            EventKind::Disconnected(_) => return self.0.extract_if(.., |it| *it == event.gateway_index).count() > 0,
            _ => {}
        }
        false
    }

    /// Records that no invoice is open, which closes the second connection without an event.
    pub(super) fn close_second_connection(&mut self) {
        self.0.truncate(1);
    }
}

#[cfg(test)]
mod tests {
    use tilbury_api::{ApiError, ErrorCode};
    use tilbury_client::GatewayError;

    use super::*;

    #[test]
    fn only_the_loss_of_a_subscribed_connection_is_a_failover() {
        let mut connections = Connections::default();
        assert_eq!([0, 1].map(|index| connections.record_event(&Event::new(EventKind::Subscribed, index))), [false; 2]);
        connections.close_second_connection();
        let kind = EventKind::Disconnected(GatewayError::Refused(ApiError::new(ErrorCode::NotCaughtUp, "")));
        let losses = [1, 0, 0].map(|index| connections.record_event(&Event::new(kind.clone(), index)));
        assert_eq!(losses, [false, true, false]);
    }
}
