//! The verification of a stream's messages. It performs no I/O.

use tilbury_api::{ReceiptStream, ServerMessage};
use tilbury_light::{CatchUpPage, LightClient, VerifiedAccount, VerifiedReceipts, VerifyError};
use tilbury_types::{FinalityProof, HeaderProof, Height, Term};

use super::config::SubscriptionConfig;
use crate::error::Failure;
use crate::query::{QueryClient, check_sequences};
use crate::{GatewayError, GatewayPool, get_unix_time_ms};

/// What a client has verified of one stream.
///
/// A gateway builds ancestry proofs for the exact header that its own messages led to. While a connection is open, only
/// that connection therefore advances `light_client`. Every other source of proofs gets a copy as its own anchor.
#[derive(Clone)]
#[doc(hidden)]
pub struct Cursor {
    pub light_client: LightClient,
    pub stream: ReceiptStream,
    pub next_sequence: u64,
    /// The unverified certificate of a skipped duplicate. The gateway's next ancestry proof refers to its header.
    deferred_proof: Option<Box<FinalityProof>>,
}

/// A message that [`Cursor::verify_message`] has accepted.
#[doc(hidden)]
pub enum AcceptedMessage {
    /// The gateway's unverified finalized height.
    Heartbeat(Height),
    Receipts(VerifiedReceipts),
    /// The counter includes no receipt that the cursor lacks. The block can be of any age.
    Account(VerifiedAccount),
    Header {
        has_advanced: bool,
    },
}

pub(super) fn get_position(light_client: &LightClient) -> (Height, Term) {
    (light_client.get_finalized_height(), light_client.get_known_term())
}

fn get_header_proof(message: &ServerMessage) -> Option<&HeaderProof> {
    match message {
        ServerMessage::Payment(proof) => Some(&proof.header),
        ServerMessage::Multiproof(proof) => Some(&proof.header),
        ServerMessage::Account(proof) => Some(&proof.header),
        _ => None,
    }
}

/// Verifies `message`, which must not be about a stream.
pub(super) fn verify_chain_message(light_client: &mut LightClient, message: ServerMessage) -> Result<(), Failure> {
    let now_ms = get_unix_time_ms();
    match message {
        ServerMessage::Heartbeat { .. } => {}
        ServerMessage::Payment(_)
        | ServerMessage::Multiproof(_)
        | ServerMessage::PendingReceipts { .. }
        | ServerMessage::PendingHeader(_)
        | ServerMessage::Account(_) => {
            return Err(GatewayError::Malformed("the proof was not requested".into()).into());
        }
        ServerMessage::Error(error) => return Err(GatewayError::Refused(error).into()),
        ServerMessage::Handoff(proof) => _ = light_client.verify_handoff(&proof, now_ms)?,
        ServerMessage::Finality(proof) => _ = light_client.verify_finality(&proof, now_ms)?,
        ServerMessage::CatchUp(bytes) => _ = light_client.verify_page(&CatchUpPage::from_bytes(&bytes)?, now_ms)?,
    }
    Ok(())
}

impl Cursor {
    pub fn new(light_client: LightClient, stream: ReceiptStream, next_sequence: u64) -> Self {
        Self { light_client, stream, next_sequence, deferred_proof: None }
    }

    /// Returns a client with a copy of the trusted state, which asks each gateway once, from `gateway_index` on.
    pub(super) fn create_query_client(
        &self,
        pool: &GatewayPool,
        gateway_index: usize,
        config: SubscriptionConfig,
    ) -> QueryClient {
        let mut client = QueryClient::new(pool.clone(), self.light_client.clone(), config.to_query_config());
        client.select_gateway(gateway_index);
        client
    }

    /// Adopts `other`, a copy of the trusted state, if it is ahead. A conflict freezes it.
    pub(super) fn merge_light_client(&mut self, other: &LightClient) -> Result<(), VerifyError> {
        self.light_client.cross_check(other)?;
        if get_position(other) > get_position(&self.light_client) {
            self.light_client.clone_from(other);
        }
        Ok(())
    }

    /// Removes the receipts below `first_sequence`, which another source has yielded, from `message`, and returns whether
    /// there were any. If none remains, the message needs no verification, which saves a pairing.
    pub(super) fn skip_duplicates(
        &mut self,
        message: &mut ServerMessage,
        first_sequence: u64,
    ) -> Result<bool, VerifyError> {
        let receipt_count = message.count_receipts();
        let duplicate_count = first_sequence.saturating_sub(self.next_sequence).min(receipt_count as u64) as usize;
        if duplicate_count == 0 {
            return Ok(false);
        }
        match message {
            ServerMessage::Payment(proof) => drop(proof.receipts.drain(..duplicate_count)),
            ServerMessage::Multiproof(proof) if duplicate_count == receipt_count => proof.multiproof.receipts.clear(),
            // The other receipts of a multiproof need the hashes of the duplicates.
            ServerMessage::Multiproof(proof) => {
                let mut proof = proof.to_payment_proof()?;
                proof.receipts.drain(..duplicate_count);
                *message = ServerMessage::Payment(proof);
            }
            _ => unreachable!("no other message has receipts"),
        }
        self.next_sequence += duplicate_count as u64;
        if duplicate_count == receipt_count
            && let Some(HeaderProof::Finality(finality)) = get_header_proof(message)
        {
            self.deferred_proof = Some(Box::new(finality.clone()));
        }
        Ok(true)
    }

    /// Returns the deferred certificate if `message` refers to its header. The caller must verify it first.
    pub(super) fn take_anchor(&mut self, message: &ServerMessage) -> Option<ServerMessage> {
        let header = get_header_proof(message)?;
        let proof = self.deferred_proof.take_if(|_| matches!(header, HeaderProof::Ancestry(_)))?;
        (proof.header.height > self.light_client.get_finalized_height()).then(|| ServerMessage::Finality(*proof))
    }

    pub fn verify_message(&mut self, message: ServerMessage) -> Result<AcceptedMessage, Failure> {
        let (light_client, now_ms) = (&mut self.light_client, get_unix_time_ms());
        let previous_position = get_position(light_client);
        match message {
            ServerMessage::Heartbeat { finalized_height } => return Ok(AcceptedMessage::Heartbeat(finalized_height)),
            ServerMessage::Payment(proof) => {
                let verified = light_client.verify_payment(&proof, now_ms)?;
                return self.accept_receipts(verified);
            }
            ServerMessage::Multiproof(proof) => {
                let verified = light_client.verify_multiproof(&proof, now_ms)?;
                return self.accept_receipts(verified);
            }
            ServerMessage::Account(proof) => {
                let account = light_client.verify_account(&proof, &self.stream.get_address(), now_ms)?;
                let proven_sequence = self.stream.get_counter(account.get_record());
                if proven_sequence >= self.next_sequence {
                    return Err(GatewayError::Withheld { proven_sequence, next_sequence: self.next_sequence }.into());
                }
                return Ok(AcceptedMessage::Account(account));
            }
            message => verify_chain_message(light_client, message)?,
        }
        Ok(AcceptedMessage::Header { has_advanced: get_position(light_client) != previous_position })
    }

    fn accept_receipts(&mut self, verified: VerifiedReceipts) -> Result<AcceptedMessage, Failure> {
        self.next_sequence = check_sequences(self.stream, self.next_sequence, &verified)?;
        Ok(AcceptedMessage::Receipts(verified))
    }
}

#[cfg(test)]
mod tests {
    use tilbury_light::test_chain::{Churn, TestChain};
    use tilbury_types::{
        Address, Amount, ChainParameters, PaymentMultiproof, Receipt, ReceiptDetail, ResultCode, TransactionId,
    };

    use super::*;

    const ADDRESS: Address = Address([7; 32]);

    /// Returns a chain whose block 3 has the first five outgoing receipts of [`ADDRESS`], and their multiproof.
    fn build_chain() -> (TestChain, PaymentMultiproof) {
        let build_receipt = |outgoing_sequence| Receipt {
            id: TransactionId::ZERO,
            sender: ADDRESS,
            outgoing_sequence,
            fee: Amount(1),
            code: ResultCode::SUCCESS,
            detail: ReceiptDetail::Staking,
        };
        let mut chain = TestChain::new(ChainParameters::new(get_unix_time_ms() - 60_000, 4), Churn::Pool);
        chain.extend_to(Height(2));
        chain.append_block((1..=5).map(build_receipt).collect());
        chain.extend_to(Height(5));
        let proof = chain.build_multiproof(HeaderProof::Finality(chain.prove_finality(Height(3))), &[0, 1, 2, 3, 4]);
        (chain, proof)
    }

    #[test]
    fn multiproof_that_starts_with_duplicates_yields_only_its_new_receipts() {
        let (chain, proof) = build_chain();
        let mut forged_proof = proof.clone();
        forged_proof.multiproof.receipts[4].1.fee = Amount(0);
        let verify_remainder = |proof| {
            let mut cursor = Cursor::new(chain.create_client(), ReceiptStream::Outgoing { address: ADDRESS }, 1);
            let mut message = ServerMessage::Multiproof(proof);
            assert_eq!(cursor.skip_duplicates(&mut message, 3), Ok(true));
            let Ok(AcceptedMessage::Receipts(verified)) = cursor.verify_message(message) else { return None };
            Some(Vec::from_iter(verified.get_receipts().iter().map(|receipt| receipt.outgoing_sequence)))
        };
        assert_eq!([proof, forged_proof].map(verify_remainder), [Some(vec![3, 4, 5]), None]);
    }

    #[test]
    fn certificate_of_a_duplicate_is_verified_only_when_an_ancestry_proof_needs_it() {
        let (chain, proof) = build_chain();
        let mut cursor = Cursor::new(chain.create_client(), ReceiptStream::Outgoing { address: ADDRESS }, 1);
        assert_eq!(cursor.skip_duplicates(&mut ServerMessage::Multiproof(proof), 6), Ok(true));
        let prove_account = |header| ServerMessage::Account(chain.prove_account(header, ADDRESS));
        assert_eq!(cursor.take_anchor(&prove_account(HeaderProof::Finality(chain.prove_finality(Height(4))))), None);

        let message = prove_account(HeaderProof::Ancestry(chain.prove_ancestry(Height(2), Height(3))));
        assert!(cursor.clone().verify_message(message.clone()).is_err());
        let anchor = cursor.take_anchor(&message).unwrap();
        assert!([anchor, message].into_iter().all(|message| cursor.verify_message(message).is_ok()));
    }
}
