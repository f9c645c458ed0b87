//! The search of all gateways for a receipt that may not exist (`journal/negative-answers.md`).
//!
//! A proof ends the search. A denial is a claim of the one backend that sent it, about the heights that it names.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use backon::ExponentialBackoff;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tilbury_api::{ApiError, ErrorCode, HeightRange};
use tilbury_light::{Recovery, VerifiedReceipts};
use tilbury_types::{Height, Proof, TransactionId};
use tokio::time::{Instant, sleep, timeout};

use super::keys::select_receipts;
use super::{Attempts, QueryClient};
use crate::error::Failure;
use crate::gateway::{SAMPLE_COUNT, create_backoff};
use crate::timeouts::{BLOCK_POLL_INTERVAL, MAX_SEARCH_RETRY_DELAY, SILENCE_TIMEOUT};
use crate::{ClientError, Gateway, GatewayError, get_unix_time_ms, limit_response_time};

/// Number of response timeouts that a search can add to its retry timeout.
const MAX_SAMPLING_TIMEOUT_COUNT: u32 = 4;

/// The result of a search.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Search<T> {
    /// A gateway has proven the item.
    Found(T),
    /// The gateways claim that these blocks lack the item. Only an account's counter, with every receipt that it counts,
    /// proves that.
    Absent(HeightRange),
    /// The answers are incomplete. It holds each gateway's URL, and its denial or failure.
    Unknown(Vec<(String, GatewayError)>),
}

impl<T> Search<T> {
    /// Returns the item, or `None` if it is absent.
    ///
    /// # Errors
    /// Returns [`ClientError::Unavailable`] for [`Self::Unknown`].
    pub fn into_result(self) -> Result<Option<T>, ClientError> {
        match self {
            Self::Found(item) => Ok(Some(item)),
            Self::Absent(_) => Ok(None),
            Self::Unknown(failures) => Err(ClientError::Unavailable(failures)),
        }
    }

    /// Returns the item, or else this result for another type of item.
    pub(super) fn take_item<U>(self) -> Result<T, Search<U>> {
        match self {
            Self::Found(item) => Ok(item),
            Self::Absent(heights) => Err(Search::Absent(heights)),
            Self::Unknown(failures) => Err(Search::Unknown(failures)),
        }
    }
}

/// The denials that make a search [`Search::Absent`]. A receipt of any height is [`Search::Found`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SearchScope {
    /// Every gateway has searched up to the last of these blocks, and one has searched them all. It is for a conclusion.
    Complete(HeightRange),
    /// Every gateway has searched the blocks that it retains. It is for a conclusion about a receipt of any age.
    RetainedByAll {
        /// The block up to which a denial must reach.
        last_height: Height,
    },
    /// One gateway has searched all blocks, or for a key those of its longest lifetime. Failing that, every gateway has
    /// searched those that it retains. It is for a check before a submission, which waits for no spare gateway.
    Retained {
        /// The block up to which a denial must reach.
        last_height: Height,
    },
}

impl SearchScope {
    /// Returns the scope of a receipt that only the block at `height` can have.
    pub fn in_block(height: Height) -> Self {
        Self::Complete(HeightRange { first_height: height, last_height: height })
    }
}

/// The answer of one URL.
enum Answer {
    Proof(Box<Proof>),
    /// A current backend denies the receipt from `first_height` on.
    Denial {
        first_height: Height,
        is_complete: bool,
        error: GatewayError,
    },
    Failure(GatewayError),
}

/// The requests to one URL. Each denial closes the connections, so the next request can reach another backend.
struct GatewaySearch {
    index: usize,
    gateway: Arc<Gateway>,
    /// The delay before the next request.
    delay: Duration,
    backoff: ExponentialBackoff,
    /// The first searched height of each consecutive denial of a current backend.
    first_heights: Vec<Height>,
}

impl GatewaySearch {
    fn new(index: usize, gateway: Arc<Gateway>) -> Self {
        let backoff = create_backoff(BLOCK_POLL_INTERVAL, MAX_SEARCH_RETRY_DELAY);
        Self { index, gateway, delay: Duration::ZERO, backoff, first_heights: Vec::new() }
    }

    async fn request_proof(mut self, path: &str, timeout: Duration) -> (Self, Result<Box<Proof>, GatewayError>) {
        if !self.delay.is_zero() {
            sleep(std::mem::take(&mut self.delay)).await;
        }
        let response = limit_response_time(timeout, self.gateway.fetch_binary(path)).await;
        (self, response)
    }

    /// Returns the answer of the URL about the blocks up to `last_height`, or `None` if `error` calls for another request.
    fn judge_error(
        &mut self,
        error: GatewayError,
        last_height: Height,
        covers_scope: impl Fn(HeightRange) -> bool,
        retry_deadline: Instant,
    ) -> Option<Answer> {
        if let GatewayError::Refused(ApiError { code: ErrorCode::NotFound, searched_heights: Some(searched), .. }) =
            error
            && searched.last_height >= last_height
        {
            self.first_heights.push(searched.first_height);
            let (first_height, is_complete) = (*self.first_heights.iter().min()?, covers_scope(searched));
            return (is_complete || self.first_heights.len() == SAMPLE_COUNT).then_some(Answer::Denial {
                first_height,
                is_complete,
                error,
            });
        }
        // This backend can have what the sampled ones lack.
        self.first_heights.clear();
        self.delay = self.backoff.next().unwrap_or(MAX_SEARCH_RETRY_DELAY);
        let is_permanent = error.is_forbidden() && self.gateway.has_credentials();
        (is_permanent || retry_deadline <= Instant::now()).then_some(Answer::Failure(error))
    }
}

impl QueryClient {
    /// Returns the [`SearchScope::Retained`] of the blocks that this client has verified. With commit certificates, its
    /// header can be one above every finalized one.
    pub fn get_retained_scope(&self) -> SearchScope {
        SearchScope::Retained { last_height: self.light_client.get_finalized_height().previous().unwrap_or_default() }
    }

    /// Requests `path` from one gateway after another, without waiting for a silent one. `retained_block_count` is the
    /// number of blocks whose denial ends a [`SearchScope::Retained`].
    pub(super) async fn search_gateways(
        &mut self,
        path: &str,
        scope: SearchScope,
        retained_block_count: u64,
        is_expected: impl Fn(&TransactionId) -> bool,
    ) -> Result<Search<VerifiedReceipts>, ClientError> {
        let mut heights = match scope {
            SearchScope::Complete(heights) => heights,
            SearchScope::Retained { last_height } | SearchScope::RetainedByAll { last_height } => {
                HeightRange { first_height: Height(last_height.0.saturating_sub(retained_block_count)), last_height }
            }
        };
        heights.first_height = heights.first_height.max(Height(1));
        // A gateway counts a key's lifetime from its own finalized block.
        let covers_scope = |searched: HeightRange| {
            searched.first_height <= heights.first_height
                || (!matches!(scope, SearchScope::Complete(_))
                    && searched.last_height.0.saturating_sub(searched.first_height.0) >= retained_block_count)
        };
        let Attempts { deadline: retry_deadline, mut earlier_client, .. } = self.start_attempts().await?;
        let (pool, response_timeout) = (self.get_pool().clone(), self.get_response_timeout());
        let mut unasked_indices = VecDeque::from(pool.list_indices(self.get_gateway_index()));
        let (mut requests, mut answers) = (FuturesUnordered::new(), BTreeMap::new());
        let (needs_all_blocks, mut first_heights) = (matches!(scope, SearchScope::Complete(_)), Vec::new());
        // A gateway that sends each sample just within its timeout must not hold the caller.
        let end_time = retry_deadline + response_timeout * MAX_SAMPLING_TIMEOUT_COUNT;
        while answers.len() < pool.get_gateways().len() {
            let latest_index = unasked_indices.pop_front().inspect(|&index| {
                let search = GatewaySearch::new(index, pool.get_gateway(index).clone());
                requests.push(search.request_proof(path, response_timeout));
            });
            let Ok(Some((mut search, response))) = timeout(SILENCE_TIMEOUT, requests.next()).await else {
                latest_index.into_iter().for_each(|index| _ = pool.set_available(index, false));
                continue;
            };
            let answer = match response {
                Ok(proof) => Some(Answer::Proof(proof)),
                Err(error) if end_time <= Instant::now() => Some(Answer::Failure(error)),
                Err(error) => search.judge_error(error, heights.last_height, covers_scope, retry_deadline),
            };
            let error = match answer {
                None => {
                    requests.push(search.request_proof(path, response_timeout));
                    continue;
                }
                Some(Answer::Proof(proof)) => {
                    let result = self.verify_found_proof(&search.gateway, path, &proof, &is_expected).await;
                    self.save_advanced_state(&mut earlier_client, search.index).await?;
                    match result {
                        Ok(receipts) => {
                            self.record_answer(search.index);
                            self.compare_result_block(receipts.get_block()).await?;
                            return Ok(Search::Found(receipts));
                        }
                        Err(Failure::Client(error)) => return Err(error),
                        Err(Failure::Gateway(error)) => error,
                    }
                }
                Some(Answer::Denial { first_height, is_complete: true, .. })
                    if matches!(scope, SearchScope::Retained { .. }) =>
                {
                    self.record_answer(search.index);
                    return Ok(Search::Absent(HeightRange { first_height, ..heights }));
                }
                Some(Answer::Denial { first_height, error, .. }) => {
                    first_heights.push(first_height);
                    error
                }
                Some(Answer::Failure(error)) => error,
            };
            answers.insert(search.index, (search.gateway.to_string(), error));
        }
        let is_sufficient = |first_height: &Height| {
            first_heights.len() == answers.len() && (!needs_all_blocks || *first_height <= heights.first_height)
        };
        Ok(match first_heights.iter().copied().min().filter(is_sufficient) {
            Some(first_height) => Search::Absent(HeightRange { first_height, ..heights }),
            None => Search::Unknown(answers.into_values().collect()),
        })
    }

    fn record_answer(&mut self, index: usize) {
        self.selector.select_gateway(index);
        self.selector.record_success();
    }

    /// Verifies `proof`, which `gateway` has served at `path`.
    async fn verify_found_proof(
        &mut self,
        gateway: &Gateway,
        path: &str,
        proof: &Proof,
        is_expected: impl Fn(&TransactionId) -> bool,
    ) -> Result<VerifiedReceipts, Failure> {
        let verified = match self.light_client.verify_proof(proof, get_unix_time_ms()) {
            Err(error) if error.get_recovery() == Recovery::CatchUp => self.verify_response(gateway, path).await?.0,
            result => result?,
        };
        Ok(select_receipts(verified, is_expected)?)
    }
}
