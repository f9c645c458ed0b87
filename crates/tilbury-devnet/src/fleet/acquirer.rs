//! The fleet of `--multiplexed`: one subscription follows the accounts of all terminals of a shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use tilbury_api::StreamStart;
use tilbury_client::{MultiplexedConfig, MultiplexedEvent, MultiplexedSubscription};
use tilbury_light::LightClient;
use tilbury_types::Address;

use super::payments::PaymentCounter;
use super::{Recorder, derive_addresses};
use crate::clock::get_time_us;
use crate::load::build_gateway_pool;
use crate::plan::{Customer, Plan, ProcessName};
use crate::results::Promise;

pub(super) struct Acquirer {
    name: ProcessName,
    subscription: MultiplexedSubscription,
    counters: HashMap<Address, PaymentCounter>,
    recorder: Arc<Recorder>,
}

impl Acquirer {
    /// Creates the subscription for the terminals `indices`, of which there must be one.
    pub(super) fn new(plan: &Plan, indices: &[u32], recorder: Arc<Recorder>) -> Result<Self> {
        let (cluster, first_index) = (&plan.cluster, indices[0] as usize);
        let pool = build_gateway_pool(
            cluster,
            Customer::Peer,
            first_index,
            &cluster.regions.rank_gateways(first_index, cluster.get_server_count()),
        )?;
        let config = MultiplexedConfig { finality: plan.workload.finality, ..MultiplexedConfig::default() };
        let mut subscription = MultiplexedSubscription::new(pool, LightClient::from_genesis(&cluster.genesis)?, config);
        let addresses = derive_addresses(plan, indices);
        subscription.add_streams(addresses.iter().copied().map(StreamStart::AllLanes));
        let counters =
            indices.iter().zip(addresses).map(|(index, address)| (address, PaymentCounter::new(plan, *index, address)));
        Ok(Self { name: ProcessName::Terminal(indices[0]), subscription, counters: counters.collect(), recorder })
    }

    /// Records every event. The accounts count as subscribed after their first audit.
    pub(super) async fn run_subscription(mut self) {
        let (recorder, name) = (&self.recorder, self.name);
        loop {
            match self.subscription.receive_event().await {
                Ok(MultiplexedEvent::Receipts(receipts)) => {
                    let verified_us = get_time_us();
                    let payments = receipts.iterate_receipts().filter_map(|(stream, _, receipt)| {
                        let counter =
                            self.counters.get_mut(&stream.get_address()).expect("only followed streams are yielded");
                        counter.count_payment(receipt, recorder)
                    });
                    recorder.record_payments(name, receipts.get_block(), payments.collect(), verified_us);
                }
                Ok(MultiplexedEvent::Audited(_)) => {
                    recorder.subscribed_count.store(self.counters.len() as u64, Ordering::Relaxed)
                }
                Ok(MultiplexedEvent::Gap(stream, gap)) => {
                    recorder.add_violation(
                        name,
                        Promise::P5,
                        format!("found no gateway with payments {gap:?} of {stream:?}"),
                    );
                }
                Ok(MultiplexedEvent::Disconnected(pool_index, error)) => {
                    recorder.record_disconnection(name, pool_index, &error)
                }
                Ok(MultiplexedEvent::Stalled(_)) => {}
                Err(error) => {
                    return recorder.add_violation(name, Promise::UnexpectedExit, format!("stopped: {error}"));
                }
            }
        }
    }
}
