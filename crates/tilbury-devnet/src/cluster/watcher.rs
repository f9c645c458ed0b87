//! A view of the chain that survives the failure of any node.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tilbury_ledger::StakingView;
use tilbury_types::Height;
use tokio::sync::watch;

use super::AdminClient;
use crate::plan::ClusterPlan;

/// Status requests per slot. It bounds how late an `at_height` fault starts.
const POLLS_PER_SLOT: u32 = 25;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The most advanced state that any polled node has shown.
#[derive(Clone, Debug, Default)]
pub(crate) struct ChainView {
    pub(crate) head_height: Height,
    pub(crate) finalized_height: Height,
    pub(crate) staking: Option<Arc<StakingView>>,
}

/// Polls one node of `plan`, from `first_node_index` on, for as long as its finalized height rises, and then the next.
/// The task ends when the last receiver is dropped.
pub(crate) fn watch_chain(plan: Arc<ClusterPlan>, first_node_index: usize) -> watch::Receiver<ChainView> {
    let (sender, receiver) = watch::channel(ChainView::default());
    tokio::spawn(async move {
        let admin = AdminClient::default();
        let slot_duration = Duration::from_millis(plan.options.slot_ms);
        let mut view = ChainView::default();
        for node in plan.nodes.iter().cycle().skip(first_node_index) {
            let mut deadline = Instant::now() + slot_duration;
            while Instant::now() < deadline {
                tokio::time::sleep((slot_duration / POLLS_PER_SLOT).max(MIN_POLL_INTERVAL)).await;
                if sender.is_closed() {
                    return;
                }
                let Some(status) = admin.fetch_status(node).await else { break };
                if status.finalized.height < view.finalized_height && !status.is_caught_up {
                    break;
                }
                view.head_height = view.head_height.max(status.head.height);
                if status.finalized.height > view.finalized_height || view.staking.is_none() {
                    let Some(staking) = admin.fetch_staking_view(node).await else { break };
                    (view.finalized_height, view.staking) = (status.finalized.height, Some(Arc::new(staking)));
                    deadline = Instant::now() + 2 * slot_duration;
                }
                sender.send_replace(view.clone());
            }
        }
    });
    receiver
}
