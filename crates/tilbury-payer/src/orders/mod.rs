//! The kinds of order. Each checks its input, and gives the engine an [`Order`] and a [`PartBuilder`].

mod batch;
mod builder;
mod cancellation;
mod exchange;
mod hold;
mod hold_queries;
mod refund;
mod request;
mod signed_file;
mod unsigned_file;

use futures_util::FutureExt;
use tilbury_orders::{FinalReceipt, Order, OrderId, Part, PartBuilder, Run};
use tilbury_types::Leg;

pub use self::batch::{BatchOptions, BatchReport};
use self::builder::RowBuilder;
pub(crate) use self::builder::generate_salt;
pub use self::cancellation::Cancellation;
pub use self::exchange::ExchangeResult;
pub use self::hold::{HoldEnd, HoldResult, fetch_hold_for_end};
pub(crate) use self::hold_queries::HoldQueries;
pub use self::unsigned_file::MAX_OFFLINE_DAY_COUNT;
use crate::error::PayError;
use crate::gateways::Payer;

/// The settings of one order.
#[derive(Clone, Copy, Debug)]
pub struct OrderOptions {
    /// The last Unix second in which this call's transactions can execute. It changes no key, so calls need not agree on it.
    pub deadline_s: Option<u32>,
    /// Whether no later call may retry a failure. That of a timed ID is always final.
    pub is_failure_final: bool,
    /// Whether to refuse an order that the gateways expect to fail, which costs a request for each account.
    pub checks_accounts: bool,
}

impl Default for OrderOptions {
    fn default() -> Self {
        Self { deadline_s: None, is_failure_final: true, checks_accounts: false }
    }
}

impl OrderOptions {
    fn get_limit_ms(&self) -> Option<u64> {
        self.deadline_s.map(|deadline_s| u64::from(deadline_s) * 1000 + 999)
    }

    fn build_order<'a>(&self, id: &'a OrderId, legs: &'a [Leg]) -> Order<'a> {
        Order {
            limit_ms: self.get_limit_ms(),
            is_failure_final: self.is_failure_final,
            ..Order::from_legs(Some(id), legs)
        }
    }
}

impl Payer {
    /// Executes the indivisible `order`, and returns its receipts and whether they precede this call's attempts.
    async fn run_order(
        &self,
        order: Order<'_>,
        builder: &mut impl PartBuilder<PayError>,
    ) -> Result<(Part, bool), PayError> {
        order.legs.iter().try_for_each(|leg| crate::row::check_leg(1, leg))?;
        let mut run = Run::new(self, order);
        // Erasing the type keeps a caller's `Send` check within the compiler's default recursion limit.
        run.execute_rows(builder).boxed().await?;
        run.get_executed_part()
    }

    /// Executes `leg` unless the order `id` has executed, and returns the order's receipt, which can have a failure. If the
    /// call is dropped, the order can still execute.
    ///
    /// # Errors
    /// Returns [`crate::OrderError::Cancelled`] or [`crate::OrderError::Expired`] if the order is proven never to execute. No other error
    /// proves that it is unpaid.
    pub async fn execute_order(&self, id: &str, leg: Leg, options: OrderOptions) -> Result<FinalReceipt, PayError> {
        let id = OrderId::parse(id);
        let (part, _) = self.run_order(options.build_order(&id, &[leg]), &mut RowBuilder::new(self)).await?;
        Ok(part[0].clone())
    }
}
