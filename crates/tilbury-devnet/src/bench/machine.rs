//! The parts that one machine of a plan runs.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::cluster::{CoreLayout, ProcessGroup};
use crate::files::write_compressed;
use crate::part::{Part, PartContext, PartOptions};
use crate::plan::Plan;
use crate::results::PartResult;
use crate::{fleet, host, load};

/// Runs `part` until the end of the run or SIGTERM, and returns the path of its result file.
///
/// Nodes, the bridge and terminal processes are processes of `executable`.
///
/// # Errors
/// Fails if the plan has no such part, if a file cannot be written, or if the run stops before its start time.
pub async fn run_part(executable: &Path, part: &Part, options: PartOptions) -> Result<PathBuf> {
    let result_file = part.get_result_file(&options.output_directory);
    let context = PartContext::create(executable, part, options)?;
    let check_shard = |shard_index: u32, shard_count: u32| {
        ensure!(
            shard_index < shard_count,
            "--shard {shard_index} is not below the plan's shard count of {shard_count}"
        );
        Ok(shard_index)
    };
    let result = match part {
        Part::Nodes { host, directory, log_directory } => {
            PartResult::Host(host::run_host(&context, host, directory, log_directory).await?.into())
        }
        Part::Load(index) => PartResult::Load(
            load::run_load(&context, check_shard(*index, context.plan.load_shard_count)?).await?.into(),
        ),
        Part::Fleet(index) => PartResult::Fleet(
            fleet::run_fleet(&context, check_shard(*index, context.plan.fleet_shard_count)?).await?.into(),
        ),
    };
    write_compressed(&result_file, &(context.plan.cluster.genesis.compute_chain_id(), &context.name, result))?;
    Ok(result_file)
}

/// Runs every part that the plan assigns to `host` as a child process, and returns the paths of their result files.
///
/// `directory` and `log_directory` are those of [`Part::Nodes`]. No child outlives this call or its process.
///
/// # Errors
/// Fails if the plan does not name `host`, or if a part fails.
pub fn run_machine(
    executable: &Path,
    host: String,
    [directory, log_directory]: [PathBuf; 2],
    options: &PartOptions,
) -> Result<Vec<PathBuf>> {
    let plan = Plan::read_file(&options.plan)?;
    let list_shards = |shard_count| (0..shard_count).filter(|index| plan.get_client_host(*index) == Some(&host));
    let mut parts = Vec::from_iter(list_shards(plan.load_shard_count).map(Part::Load));
    parts.extend(list_shards(plan.fleet_shard_count).map(Part::Fleet));
    ensure!(plan.has_host(&host), "the plan has no part on the host {host:?}");
    // On a client host, this part runs the terminal processes and samples the machine.
    parts.push(Part::Nodes { host: host.clone(), directory, log_directory });
    let (core_layout, group) = (CoreLayout::create(&plan, &host)?, ProcessGroup::create()?);
    let spawn_part = |part: &Part| {
        part.build_command(executable, options, &core_layout)
            .stdout(std::process::Stdio::null())
            .process_group(group.get_id())
            .spawn()
    };
    // The other parts continue after a failure, so that the run still has their results.
    let mut failures = Vec::new();
    for (part, mut child) in parts.iter().zip(parts.iter().map(spawn_part).collect::<Result<Vec<_>, _>>()?) {
        let status = child.wait()?;
        failures.extend((!status.success()).then(|| format!("{} ended with {status}", part.get_name())));
    }
    ensure!(failures.is_empty(), "{}", failures.join("; "));
    Ok(parts.iter().map(|part| part.get_result_file(&options.output_directory)).collect())
}
