//! The payers of all regions, which submit through the SDK.

use std::sync::Arc;

use anyhow::Result;
use tilbury_client::{GatewayPool, RefusalReason, Submitter, SubmitterConfig};
use tilbury_types::encode;

use super::signing::SignedTransaction;
use super::tracker::Tracker;
use crate::clock::get_time_us;
use crate::history::{HistoryRecord, HistoryWriter};
use crate::plan::{ClusterPlan, Customer, Plan, TrafficMix};

/// Returns the gateways of `gateway_indices` as client `client_index` sees them, each with the delay of its link.
pub(crate) fn build_gateway_pool(
    plan: &ClusterPlan,
    customer: Customer,
    client_index: usize,
    gateway_indices: &[usize],
) -> Result<GatewayPool> {
    plan.build_pool(
        customer,
        gateway_indices.iter().map(|&gateway_index| {
            (plan.get_server_url(gateway_index), plan.regions.get_injected_delay(client_index, gateway_index))
        }),
    )
}

/// A payer's region, and the index of a gateway in that region's pool.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub(super) region_index: usize,
    pool_index: usize,
}

/// The gateways as the payers of each region list them: nearest first, which is the order of the SDK's failover.
pub(super) struct PayerRoutes {
    /// For each region, its pool and the cluster's index of each gateway in it.
    pools: Vec<(GatewayPool, Vec<usize>)>,
    /// The first route of each account, modulo the length.
    first_routes: Vec<Route>,
}

impl PayerRoutes {
    pub(super) fn create(plan: &ClusterPlan) -> Result<Self> {
        let (regions, gateway_count) = (&plan.regions, plan.get_server_count());
        let build_pool = |region_index| {
            let gateway_indices = regions.sort_gateways(region_index, gateway_count);
            Ok((
                build_gateway_pool(plan, Customer::Payers(region_index), region_index, &gateway_indices)?,
                gateway_indices,
            ))
        };
        let pools: Vec<_> = (0..regions.get_count()).map(build_pool).collect::<Result<_>>()?;
        let find_first_route = |account| {
            let (region_index, nearest) = (account % pools.len(), regions.rank_gateways(account, gateway_count)[0]);
            let pool_index = pools[region_index].1.iter().position(|index| *index == nearest);
            Route { region_index, pool_index: pool_index.expect("a pool has every gateway") }
        };
        Ok(Self { first_routes: (0..pools.len() * gateway_count).map(find_first_route).collect(), pools })
    }

    /// Attempt 0 goes to the nearest gateway of `sender`, and later attempts to the others in turn.
    pub(super) fn find_route(&self, sender: u32, attempt_index: usize) -> Route {
        let (route, gateway_count) =
            (self.first_routes[sender as usize % self.first_routes.len()], self.pools[0].1.len());
        let offset = attempt_index.checked_sub(1).map_or(0, |index| 1 + index % (gateway_count - 1).max(1));
        Route { pool_index: (route.pool_index + offset) % gateway_count, ..route }
    }

    /// Returns the cluster's index of the gateway of `route`.
    pub(super) fn get_gateway_index(&self, route: Route) -> usize {
        self.pools[route.region_index].1[route.pool_index]
    }
}

pub(super) struct Payers {
    /// One per region.
    submitters: Vec<Submitter>,
    routes: Arc<PayerRoutes>,
    tracker: Arc<Tracker>,
    history: HistoryWriter,
    start_us: u64,
}

impl Payers {
    pub(super) fn start(
        plan: &Plan,
        routes: Arc<PayerRoutes>,
        tracker: &Arc<Tracker>,
        history: HistoryWriter,
        start_us: u64,
    ) -> Self {
        let mut config = SubmitterConfig::default();
        if plan.workload.mix == TrafficMix::Plain && !plan.workload.retry_overloaded {
            config.max_overload_retry_count = 0;
        }
        let start_submitter = |(pool, _): &(GatewayPool, _)| {
            let tracker = tracker.clone();
            Submitter::start(pool, plan.cluster.genesis.parameters, config.clone(), move |refusal| {
                let cause = match refusal.reason {
                    RefusalReason::Gateway(error) => error.code.to_string(),
                    RefusalReason::Expired => "expired".into(),
                };
                tracker.record_refusal(refusal.tag, refusal.was_accepted, cause);
            })
        };
        let submitters = routes.pools.iter().map(start_submitter).collect();
        Self { submitters, routes, tracker: tracker.clone(), history, start_us }
    }

    /// Hands attempt `attempt_index` of `transfer` to the SDK.
    pub(super) fn submit_transfer(&self, transfer: &SignedTransaction, attempt_index: usize) {
        let route = self.routes.find_route(transfer.planned.sender, attempt_index);
        let retry_transaction = transfer.retry_transaction.as_deref().filter(|_| attempt_index > 0);
        let transaction = retry_transaction.unwrap_or(&transfer.transaction);
        if self.history.is_enabled() {
            self.history.append_record(&HistoryRecord::Submitted {
                time_us: get_time_us(),
                intended_time_us: self.start_us + transfer.planned.at_us,
                gateway_index: self.routes.get_gateway_index(route) as u32,
                transaction: &encode(transaction),
            });
        }
        let submitter = &self.submitters[route.region_index];
        if submitter.submit_transaction(transaction, route.pool_index, transfer.tag).is_err() {
            self.tracker.record_refusal(transfer.tag, false, "payer_queue_full".into());
        }
    }
}
