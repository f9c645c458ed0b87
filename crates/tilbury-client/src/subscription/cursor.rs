//! The verification of a stream's messages. It performs no I/O.

use tilbury_api::{ReceiptStream, ServerMessage};
use tilbury_light::{CatchUpPage, LightClient, VerifiedAccount, VerifiedReceipts};
use tilbury_types::Height;

use crate::error::Failure;
use crate::query::check_sequences;
use crate::{GatewayError, get_unix_time_ms};

/// What a client has verified of one stream.
///
/// A gateway builds ancestry proofs for the exact header that its own messages led to. While a connection is open, only
/// that connection therefore advances `light_client`. Every other source of proofs gets a copy as its own anchor.
pub(crate) struct Cursor {
    pub(crate) light_client: LightClient,
    pub(crate) stream: ReceiptStream,
    pub(crate) next_sequence: u64,
}

/// A message that [`Cursor::verify_message`] has accepted.
pub(crate) enum AcceptedMessage {
    /// The gateway's unverified finalized height.
    Heartbeat(Height),
    Receipts(VerifiedReceipts),
    /// The counter includes no receipt that the cursor lacks. The block can be of any age.
    Account(VerifiedAccount),
    Header {
        has_advanced: bool,
    },
}

impl Cursor {
    pub(crate) fn verify_message(&mut self, message: ServerMessage) -> Result<AcceptedMessage, Failure> {
        let (light_client, now_ms) = (&mut self.light_client, get_unix_time_ms());
        let get_position = |client: &LightClient| (client.get_known_term(), client.get_finalized_height());
        let previous_position = get_position(light_client);
        match message {
            ServerMessage::Heartbeat { finalized_height } => return Ok(AcceptedMessage::Heartbeat(finalized_height)),
            ServerMessage::Payment(proof) => {
                let verified = light_client.verify_payment(&proof, now_ms)?;
                self.next_sequence = check_sequences(self.stream, self.next_sequence, &verified)?;
                return Ok(AcceptedMessage::Receipts(verified));
            }
            ServerMessage::Account(proof) => {
                let account = light_client.verify_account(&proof, &self.stream.get_address(), now_ms)?;
                let proven_sequence = self.stream.get_counter(account.get_record());
                if proven_sequence >= self.next_sequence {
                    return Err(GatewayError::Withheld { proven_sequence, next_sequence: self.next_sequence }.into());
                }
                return Ok(AcceptedMessage::Account(account));
            }
            ServerMessage::Error(error) => return Err(GatewayError::Refused(error).into()),
            ServerMessage::Handoff(proof) => _ = light_client.verify_handoff(&proof, now_ms)?,
            ServerMessage::Finality(proof) => _ = light_client.verify_finality(&proof, now_ms)?,
            ServerMessage::CatchUp(bytes) => _ = light_client.verify_page(&CatchUpPage::from_bytes(&bytes)?, now_ms)?,
        }
        Ok(AcceptedMessage::Header { has_advanced: get_position(light_client) != previous_position })
    }
}
