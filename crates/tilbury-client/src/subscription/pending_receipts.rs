//! The receipts that a gateway has sent before their block is final.
//!
//! They stay undecoded bytes until the gateway sends a header. Each then becomes an ordinary `Multiproof` message, which is
//! verified as any other. So nothing here can make a client accept a receipt (`journal/largest-payee.md`).

use std::collections::VecDeque;

use bytes::Bytes;
use tilbury_api::{MAX_PENDING_MESSAGE_COUNT, MAX_PENDING_SIZE, ServerMessage};
use tilbury_types::{HeaderProof, decode};

use crate::GatewayError;

#[derive(Default)]
pub(super) struct PendingReceipts {
    /// Each encoded `ReceiptMultiproof`. They are copies, because a slice of a message would retain the whole read buffer.
    multiproofs: VecDeque<Vec<u8>>,
    size: usize,
    /// The encoded `HeaderProof` of the `multiproofs`, once it has arrived.
    header_proof: Option<Vec<u8>>,
}

impl PendingReceipts {
    /// Consumes `message` and returns `true` if it is a `PendingReceipts` or a `PendingHeader`. The caller must then drain
    /// [`Self::pop_multiproof`] before it reads the connection again.
    pub(super) fn handle_message(&mut self, message: &[u8]) -> Result<bool, GatewayError> {
        match message {
            [ServerMessage::PENDING_RECEIPTS_TAG, is_first @ (0 | 1), multiproof @ ..] => {
                if *is_first == 1 {
                    *self = Self::default();
                }
                let (message_count, size) = (self.multiproofs.len() + 1, self.size + multiproof.len());
                if message_count > MAX_PENDING_MESSAGE_COUNT || size > MAX_PENDING_SIZE {
                    return Err(GatewayError::Malformed(format!(
                        "pending receipts have {message_count} messages and {size} bytes, expected at most \
                         {MAX_PENDING_MESSAGE_COUNT} and {MAX_PENDING_SIZE}"
                    )));
                }
                self.multiproofs.push_back(multiproof.to_vec());
                self.size = size;
            }
            [ServerMessage::PENDING_HEADER_TAG, header_proof @ ..] => {
                // Trailing bytes would become the start of each multiproof.
                decode::<HeaderProof>(header_proof)?;
                if self.multiproofs.is_empty() {
                    return Err(GatewayError::Malformed("no pending receipts precede the PendingHeader".into()));
                }
                self.header_proof = Some(header_proof.to_vec());
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Returns the next `Multiproof` message for which the header has arrived.
    pub(super) fn pop_multiproof(&mut self) -> Option<Bytes> {
        let header_proof = self.header_proof.as_deref()?;
        let message = [&[ServerMessage::MULTIPROOF_TAG][..], header_proof, &self.multiproofs.pop_front()?].concat();
        if self.multiproofs.is_empty() {
            *self = Self::default();
        }
        Some(message.into())
    }
}

#[cfg(test)]
mod tests {
    use tilbury_light::test_chain::{Churn, TestChain};
    use tilbury_types::{ChainParameters, Height, PaymentMultiproof, ReceiptMultiproof, encode};

    use super::*;

    fn build_multiproof(receipt_count: u32) -> ReceiptMultiproof {
        ReceiptMultiproof { receipt_count, receipts: Vec::new(), siblings: Vec::new() }
    }

    fn encode_receipts(is_first: bool, receipt_count: u32) -> Vec<u8> {
        encode(&ServerMessage::PendingReceipts { is_first, multiproof: build_multiproof(receipt_count) })
    }

    fn build_header_proof() -> HeaderProof {
        let mut chain = TestChain::new(ChainParameters::new(0, 4), Churn::Pool);
        chain.extend_to(Height(3));
        HeaderProof::Finality(chain.prove_finality(Height(1)))
    }

    fn assert_malformed(result: Result<bool, GatewayError>) {
        assert!(matches!(result, Err(GatewayError::Malformed(_))), "{result:?}");
    }

    #[test]
    fn header_completes_the_receipts_since_the_last_first_message_once() {
        let (mut pending, header) = (PendingReceipts::default(), build_header_proof());
        for (is_first, receipt_count) in [(true, 1), (false, 2), (true, 3), (false, 4)] {
            assert_eq!(pending.handle_message(&encode_receipts(is_first, receipt_count)), Ok(true));
            assert_eq!(pending.pop_multiproof(), None);
        }
        let header_message = encode(&ServerMessage::PendingHeader(header.clone()));
        assert_malformed(pending.handle_message(&[&header_message[..], &[0]].concat()));
        assert_eq!(pending.handle_message(&header_message), Ok(true));
        let messages = Vec::from_iter(std::iter::from_fn(|| pending.pop_multiproof()));
        let build_proof = |count| PaymentMultiproof { header: header.clone(), multiproof: build_multiproof(count) };
        assert_eq!(messages, [3, 4].map(|count| encode(&ServerMessage::Multiproof(build_proof(count)))));
        assert_malformed(pending.handle_message(&header_message));
    }

    #[test]
    fn gateway_cannot_exceed_the_message_count_or_the_size() {
        let half_size_message =
            [&[ServerMessage::PENDING_RECEIPTS_TAG, 0][..], &vec![0; MAX_PENDING_SIZE / 2]].concat();
        for (message, max_count) in [(encode_receipts(false, 1), MAX_PENDING_MESSAGE_COUNT), (half_size_message, 2)] {
            let mut pending = PendingReceipts::default();
            (0..max_count).for_each(|_| assert_eq!(pending.handle_message(&message), Ok(true)));
            assert_malformed(pending.handle_message(&encode_receipts(false, 1)));
        }
    }
}
