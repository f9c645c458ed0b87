//! The arguments with which a command compares gateways before it acts on a block.

use std::num::NonZeroUsize;

use anyhow::ensure;
use tilbury_client::GatewayPool;

#[derive(clap::Args)]
pub(super) struct CrossCheckArguments {
    /// Before acting on a block, wait for every other gateway's answer, and freeze if one proves another block. A gateway
    /// that does not answer delays each payment by up to 10 s. Without it, a terminal waits for at most 0.5 s.
    #[arg(long)]
    cross_check: bool,
    /// Cross-check, and act on a block only once N gateways have proven it. The default of a cross-check is a majority.
    #[arg(long, value_name = "N")]
    min_gateways: Option<NonZeroUsize>,
}

impl CrossCheckArguments {
    /// Returns whether a flag requests a cross-check of the gateways in `pool`, and the value of `--min-gateways`.
    pub(super) fn check_flags(&self, pool: &GatewayPool) -> anyhow::Result<(bool, Option<usize>)> {
        let (gateway_count, min_count) = (pool.get_gateways().len(), self.min_gateways.map(usize::from));
        ensure!(!self.cross_check || gateway_count > 1, "--cross-check needs a second --gateway");
        ensure!(min_count <= Some(gateway_count), "--min-gateways exceeds the number of gateways, {gateway_count}");
        Ok((self.cross_check || min_count.is_some(), min_count))
    }
}
