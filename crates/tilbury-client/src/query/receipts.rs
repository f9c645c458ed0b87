//! Pages of a stream's receipts and proofs of old blocks, from whichever gateway retains them.

use std::collections::BTreeMap;

use tilbury_api::{ApiError, ErrorCode, ReceiptStream, RetentionScope, paths};
use tilbury_light::{Recovery, VerifiedReceipts, VerifyError};
use tilbury_types::{FinalityProof, Height, Proof};
use tokio::time::{Instant, sleep};

use super::{MAX_CATCH_UP_COUNT, QueryClient};
use crate::error::Failure;
use crate::gateway::Retained;
use crate::timeouts::PRUNED_ROUND_INTERVAL;
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms};

/// The answer of [`QueryClient::fetch_receipts`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiptsResult {
    /// Consecutive receipts from the first requested one on. It is empty if no gateway has served that one, which
    /// does not prove its absence.
    Page(Vec<VerifiedReceipts>),
    /// The receipts below `first_retained_sequence` are proven to exist, and the gateways claim to have pruned them.
    Pruned {
        /// The lowest later receipt that a gateway claims to retain, or else the stream's next.
        first_retained_sequence: u64,
    },
}

/// Checks that `verified` holds the receipts of `stream` from `next_sequence` on, and returns the following number.
pub(crate) fn check_sequences(
    stream: ReceiptStream,
    next_sequence: u64,
    verified: &VerifiedReceipts,
) -> Result<u64, GatewayError> {
    verified.get_receipts().iter().try_fold(next_sequence, |expected_sequence, receipt| {
        match stream.get_sequence(receipt).ok_or(GatewayError::ForeignReceipt(receipt.id))? {
            sequence if sequence == expected_sequence => Ok(sequence + 1),
            sequence => Err(GatewayError::OutOfSequence { sequence, expected_sequence }),
        }
    })
}

impl QueryClient {
    /// Returns a current, verified proof of the final block at `height`, however old that block is. It can replace the
    /// header proof of a saved proof, whose own signers the client no longer trusts.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_finality_proof(&mut self, height: Height) -> Result<FinalityProof, ClientError> {
        let (path, mut attempts) = (format!("{}?height={height}", paths::FINALITY_PROOF), self.start_attempts().await?);
        loop {
            let gateway = self.selector.start_attempt().await;
            let result = self.verify_response(&gateway, &path).await.and_then(|(_, proof)| match proof {
                Proof::Finality(proof) if proof.get_proven_header().height == height => Ok(proof),
                _ => {
                    Err(GatewayError::Malformed(format!("the proof is not a finality proof of height {height}")).into())
                }
            });
            if let Some(proof) = self.finish_attempt(&mut attempts, &gateway, result).await? {
                return Ok(proof);
            }
        }
    }

    /// Returns one page of the receipts of `stream` from `from_sequence` to at most `to_sequence`. They are
    /// [`ReceiptsResult::Pruned`] only if every gateway says so.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`]. That includes a gateway that has not answered, while the others have pruned the receipts.
    pub async fn fetch_receipts(
        &mut self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
    ) -> Result<ReceiptsResult, ClientError> {
        self.search_receipts(stream, from_sequence, to_sequence, RetentionScope::AllGateways).await
    }

    /// As [`Self::fetch_receipts`], but one gateway's claim makes the receipts [`ReceiptsResult::Pruned`] if no other serves
    /// them now. It is only for a caller that skips nothing on that answer, or requests them again later.
    ///
    /// # Errors
    /// As [`QueryClient::catch_up`].
    pub async fn fetch_reachable_receipts(
        &mut self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
    ) -> Result<ReceiptsResult, ClientError> {
        self.search_receipts(stream, from_sequence, to_sequence, RetentionScope::ReachableGateways).await
    }

    /// Asks every gateway until one serves the receipts. They are pruned if the gateways of `scope` say so.
    async fn search_receipts(
        &mut self,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
        scope: RetentionScope,
    ) -> Result<ReceiptsResult, ClientError> {
        let (mut attempts, gateway_count) = (self.start_attempts().await?, self.get_pool().get_gateways().len());
        // The first retained receipt of each gateway that has pruned the requested one.
        let mut claims = BTreeMap::new();
        loop {
            let (first_index, slow_attempt_count) = (self.get_gateway_index(), attempts.slow_attempt_count);
            let mut empty_index = None;
            for index in (0..gateway_count).map(|offset| (first_index + offset) % gateway_count) {
                self.select_gateway(index);
                let gateway = self.selector.start_attempt().await;
                let start_time = Instant::now();
                let result = self.fetch_page(&gateway, stream, from_sequence, to_sequence, scope).await;
                match self.finish_attempt(&mut attempts, &gateway, result).await? {
                    Some(Retained::Page(page)) if !page.is_empty() => {
                        let response_time = start_time.elapsed();
                        self.compare_page(&page).await?;
                        // Otherwise short pages that each take almost a timeout could hold the caller for hours.
                        if response_time > self.config.response_timeout / 4 {
                            self.select_gateway(self.get_pool().find_available_index(index + 1).unwrap_or(index));
                        }
                        return Ok(ReceiptsResult::Page(page));
                    }
                    Some(Retained::Page(_)) => empty_index = empty_index.or(Some(index)),
                    Some(Retained::Pruned { first_sequence }) => _ = claims.insert(index, first_sequence),
                    None => {}
                }
            }
            // A gateway whose page was too long for the link gets another round.
            if slow_attempt_count < attempts.slow_attempt_count {
                continue;
            }
            let Some((&index, &claimed_sequence)) = claims.iter().min_by_key(|(_, sequence)| **sequence) else {
                let Some(index) = empty_index else { continue };
                self.select_gateway(index);
                return Ok(ReceiptsResult::Page(Vec::new()));
            };
            self.select_gateway(index);
            let (account, _) = self.fetch_account(&stream.get_address()).await?;
            let first_retained_sequence = claimed_sequence.min(stream.get_counter(account.get_record()) + 1);
            if first_retained_sequence <= from_sequence {
                return Ok(ReceiptsResult::Page(Vec::new()));
            }
            if claims.len() == gateway_count || scope == RetentionScope::ReachableGateways {
                return Ok(ReceiptsResult::Pruned { first_retained_sequence });
            }
            if attempts.deadline <= Instant::now() {
                let describe_answer = |index| {
                    let error = match (claims.contains_key(&index), attempts.last_errors.remove(&index)) {
                        (true, _) => GatewayError::Refused(ApiError::new(
                            ErrorCode::Pruned,
                            format!("receipt {from_sequence} is not retained"),
                        )),
                        (false, failure) => {
                            let cause =
                                failure.map_or_else(|| "it has sent no receipt".into(), |(_, error)| error.to_string());
                            GatewayError::Awaited { sequence: from_sequence, cause }
                        }
                    };
                    (self.get_pool().get_gateway(index).to_string(), error)
                };
                return Err(ClientError::Unavailable((0..gateway_count).map(describe_answer).collect()));
            }
            sleep(PRUNED_ROUND_INTERVAL).await;
        }
    }

    /// Returns one page of the receipts of `stream` from `from_sequence` on, from the first gateway that answers. An
    /// empty page is that gateway's claim.
    pub async fn fetch_latest_receipts(
        &mut self,
        stream: ReceiptStream,
        from_sequence: u64,
    ) -> Result<Vec<VerifiedReceipts>, ClientError> {
        let mut attempts = self.start_attempts().await?;
        loop {
            let gateway = self.selector.start_attempt().await;
            let result =
                self.fetch_page(&gateway, stream, from_sequence, None, RetentionScope::ReachableGateways).await;
            match self.finish_attempt(&mut attempts, &gateway, result).await? {
                Some(Retained::Page(page)) => return self.compare_page(&page).await.map(|()| page),
                Some(Retained::Pruned { .. }) => return Ok(Vec::new()),
                None => {}
            }
        }
    }

    pub(super) async fn fetch_page(
        &mut self,
        gateway: &Gateway,
        stream: ReceiptStream,
        from_sequence: u64,
        to_sequence: Option<u64>,
        scope: RetentionScope,
    ) -> Result<Retained<Vec<VerifiedReceipts>>, Failure> {
        let (timeout, mut catch_up_count) = (self.get_response_timeout(), 0);
        loop {
            let anchor_height = self.light_client.get_finalized_height();
            let request_page =
                |height| gateway.fetch_retained_page(stream, from_sequence, to_sequence, height, scope, timeout);
            let answer = match request_page(anchor_height).await {
                // A gateway that trails the client proves old receipts with its own finalized block, and cannot deny newer ones.
                Err(error @ GatewayError::Refused(ApiError { code: ErrorCode::NotFinal, .. })) => {
                    match request_page(Height(0)).await? {
                        Retained::Page(page) if page.proofs.is_empty() => return Err(error.into()),
                        answer => answer,
                    }
                }
                result => result?,
            };
            let page = match answer {
                Retained::Page(page) => page,
                Retained::Pruned { first_sequence } => return Ok(Retained::Pruned { first_sequence }),
            };
            let verify_proof = |proof| self.light_client.verify_payment(proof, get_unix_time_ms());
            match page.proofs.iter().map(verify_proof).collect::<Result<Vec<_>, VerifyError>>() {
                Err(error) if error.get_recovery() == Recovery::CatchUp && catch_up_count < MAX_CATCH_UP_COUNT => {
                    self.catch_up_for_proof(gateway, &mut catch_up_count).await?;
                }
                result => {
                    let page = result?;
                    let end_sequence = page
                        .iter()
                        .try_fold(from_sequence, |next, verified| check_sequences(stream, next, verified))?;
                    if !page.is_empty() && to_sequence.is_some_and(|to_sequence| end_sequence - 1 > to_sequence) {
                        return Err(GatewayError::Malformed("the page exceeds to_sequence".into()).into());
                    }
                    return Ok(Retained::Page(page));
                }
            }
        }
    }
}
