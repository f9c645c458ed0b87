//! One question to several gateways at the same time.

use std::future::{Ready, ready};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::future::{Join, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};

use super::{Gateway, GatewayPool};

impl GatewayPool {
    /// Starts `request` for each gateway whose index `is_selected`. The requests run while the result is polled, and end when
    /// it is dropped. Each needs its own timeout, such as [`super::limit_response_time`].
    ///
    /// | The caller needs | It calls |
    /// |---|---|
    /// | any one valid answer, such as a proof | [`GatewayAnswers::find_first_success`] |
    /// | every gateway's answer, such as denials | [`GatewayAnswers::collect_all`] |
    /// | to stop by its own rule, such as at a conflict | `next`, as on any stream |
    pub fn query_gateways<'a, F: Future>(
        &'a self,
        is_selected: impl Fn(usize) -> bool,
        mut request: impl FnMut(usize, &'a Arc<Gateway>) -> F,
    ) -> GatewayAnswers<F> {
        let gateways = self.get_gateways().iter().enumerate().filter(|(index, _)| is_selected(*index));
        GatewayAnswers(gateways.map(|(index, gateway)| join(ready(index), request(index, gateway))).collect())
    }
}

/// The running requests of [`GatewayPool::query_gateways`]. As a stream, it yields each gateway's index and answer in the
/// order of arrival.
#[must_use = "the requests run only while they are polled"]
pub struct GatewayAnswers<F: Future>(FuturesUnordered<Join<Ready<usize>, F>>);

impl<F: Future> Default for GatewayAnswers<F> {
    fn default() -> Self {
        Self(FuturesUnordered::new())
    }
}

impl<F: Future> Stream for GatewayAnswers<F> {
    type Item = (usize, F::Output);

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(context)
    }
}

impl<F: Future> GatewayAnswers<F> {
    /// Waits for every answer. They are in the pool's order, so that a result does not depend on the network's delays.
    pub async fn collect_all(self) -> Vec<(usize, F::Output)> {
        let mut answers: Vec<_> = self.collect().await;
        answers.sort_by_key(|(index, _)| *index);
        answers
    }
}

impl<T, E, F: Future<Output = Result<T, E>>> GatewayAnswers<F> {
    /// Returns the first successful answer with its gateway's index, and ends the other requests.
    ///
    /// # Errors
    /// Returns the error of every selected gateway, in the order of arrival. There is none if no gateway was selected.
    pub async fn find_first_success(mut self) -> Result<(usize, T), Vec<E>> {
        let mut errors = Vec::new();
        while let Some((index, result)) = self.next().await {
            match result {
                Ok(value) => return Ok((index, value)),
                Err(error) => errors.push(error),
            }
        }
        Err(errors)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    /// The delay in seconds and the answer of each gateway.
    const GATEWAYS: [(u64, Result<char, char>); 4] = [(9, Ok('a')), (1, Err('b')), (3, Ok('c')), (2, Err('d'))];

    fn query_indices(indices: &[usize]) -> GatewayAnswers<impl Future<Output = Result<char, char>> + use<>> {
        let pool = GatewayPool::without_proxy(["http://gateway.invalid"; GATEWAYS.len()]).unwrap();
        let answer_request = |index: usize| async move {
            let (delay_s, answer) = GATEWAYS[index];
            sleep(Duration::from_secs(delay_s)).await;
            answer
        };
        pool.query_gateways(|index| indices.contains(&index), |index, _| answer_request(index))
    }

    #[tokio::test(start_paused = true)]
    async fn first_success_passes_earlier_failures_and_awaits_no_slower_gateway() {
        let start_time = Instant::now();
        assert_eq!(query_indices(&[0, 1, 2, 3]).find_first_success().await, Ok((2, 'c')));
        assert_eq!(start_time.elapsed(), Duration::from_secs(3));
    }

    #[tokio::test(start_paused = true)]
    async fn failure_names_the_error_of_each_selected_gateway() {
        assert_eq!(query_indices(&[1, 3]).find_first_success().await, Err(vec!['b', 'd']));
        assert_eq!(query_indices(&[]).find_first_success().await, Err(Vec::new()));
    }

    #[tokio::test(start_paused = true)]
    async fn all_answers_are_requested_concurrently_and_have_the_order_of_the_pool() {
        let start_time = Instant::now();
        assert_eq!(query_indices(&[0, 1, 2]).collect_all().await, [(0, Ok('a')), (1, Err('b')), (2, Ok('c'))]);
        assert_eq!(start_time.elapsed(), Duration::from_secs(9));
    }
}
