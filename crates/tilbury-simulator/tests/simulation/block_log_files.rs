//! Power losses of nodes that write the real block log.

use tilbury_simulator::DiskDamage;
use tilbury_simulator::FaultKind::Crash;

use crate::{build_fault, build_height_trigger, run_variants};

#[test]
fn real_block_logs_keep_every_synced_record_through_power_losses() {
    run_variants(3, |scenario| {
        (scenario.writes_block_log_files, scenario.handoff_count) = (true, 2);
        let build_power_loss = |index: u64| {
            let mut fault =
                build_fault(build_height_trigger(3 * index), 500, scenario.list_nodes(), Crash(DiskDamage::None));
            fault.delay_ms = (7 * index + scenario.seed) * 97 % 750;
            fault
        };
        scenario.faults = (1..=8).map(build_power_loss).collect();
    });
}
