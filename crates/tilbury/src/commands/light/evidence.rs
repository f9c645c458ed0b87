//! `tilbury light export-evidence`

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use serde_json::json;
use tilbury_api::paths;
use tilbury_client::{GatewayPool, QueryConfig, limit_response_time};
use tilbury_light::Conflict;
use tilbury_types::{Evidence, encode};

use crate::commands::client_arguments::create_runtime;
use crate::commands::output_file::write_output_file;
use crate::output::Output;

/// The first field of an evidence file. The encoding of a `tilbury_light::Conflict` follows it.
const EVIDENCE_FORMAT_VERSION: u16 = 1;

/// Submits every item, and returns the first refusal.
pub(super) fn submit_evidence(
    conflict: &Conflict,
    gateway_url: String,
    includes_checkpoints: bool,
) -> anyhow::Result<()> {
    let (pool, runtime, mut items) = (GatewayPool::new([gateway_url])?, create_runtime()?, conflict.to_evidence());
    if includes_checkpoints {
        items.extend(conflict.to_checkpoint_evidence());
    }
    anyhow::ensure!(!items.is_empty(), "the two signed statements break no slashing rule by themselves");
    let submit_item = |evidence| {
        let request = pool.get_gateway(0).post_binary(paths::EVIDENCE, encode(evidence));
        runtime.block_on(limit_response_time(QueryConfig::default().response_timeout, request))
    };
    let results: Vec<Result<(), _>> = items.iter().map(submit_item).collect();
    results.into_iter().collect::<Result<(), _>>().context("cannot submit the evidence")
}

pub(super) fn export_evidence(conflict: &Conflict, path: &Path, output: Output) -> anyhow::Result<()> {
    write_output_file("--output", path, &encode(&(EVIDENCE_FORMAT_VERSION, conflict)))?;
    let [trusted, conflicting] = [&conflict.trusted, &conflict.conflicting].map(|claim| claim.header.compute_id());
    let offenders: BTreeSet<_> = conflict.to_evidence().iter().flat_map(Evidence::get_offenders).collect();
    let offender_lines: String = offenders.iter().map(|key| format!("\n  vote key {key} signed both")).collect();
    output.print_result(
        &json!({ "trusted": trusted, "conflicting": conflicting, "offenders": offenders }),
        format_args!(
            "block {} at height {} conflicts with block {} at height {}; wrote {}{offender_lines}",
            conflicting.hash,
            conflicting.height,
            trusted.hash,
            trusted.height,
            path.display()
        ),
    )
}
