//! The generated chain of `--past-epochs`, with which every node of a host starts.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::json;
use tilbury_history::write_history;
use tilbury_ledger::fixture::derive_vote_key;
use tilbury_node::{NodeConfig, import_signer};
use tilbury_types::{Vote, decode, encode};

use crate::files::{create_directory, create_durable_file, create_empty_directory, read_file, write_json};
use crate::plan::ClusterPlan;

const DATA_DIRECTORY_NAME: &str = "past-chain";
/// The file is written last.
const VOTE_FILE_NAME: &str = "past-chain-vote.bin";

/// Generates the past chain of `plan` in the cluster's `directory`, unless it exists or the plan has none.
pub(super) fn generate_past_chain(plan: &ClusterPlan, directory: &Path) -> Result<()> {
    let Some(options) = plan.options.get_past_chain() else { return Ok(()) };
    create_durable_file(&directory.join(VOTE_FILE_NAME), |mut file| {
        let data_directory = directory.join(DATA_DIRECTORY_NAME);
        create_empty_directory(&data_directory)?;
        let vote = write_history(&plan.genesis, &plan.derive_allocations()?, options, &data_directory, |_| ());
        Ok(file.write_all(&encode(&vote.context("--past-epochs")?))?)
    })
}

/// Copies the past chain in the cluster's `directory` to the node of `config_file`, whose keys have `key_index`.
pub(super) fn install_past_chain(
    plan: &ClusterPlan,
    directory: &Path,
    config_file: &Path,
    key_index: usize,
) -> Result<()> {
    let (config, source) = (NodeConfig::read_file(config_file)?, directory.join(DATA_DIRECTORY_NAME));
    for entry in walkdir::WalkDir::new(&source) {
        let entry = entry?;
        let target = config.data_directory.join(entry.path().strip_prefix(&source)?);
        if entry.file_type().is_dir() {
            create_directory(&target)?
        } else {
            std::fs::copy(entry.path(), target).map(drop)?
        }
    }
    if config.vote_key_file.is_none() {
        return Ok(());
    }
    // A validator whose log shows a vote above its watermark would fence itself.
    let Vote { term, source, target } = decode(&read_file(&directory.join(VOTE_FILE_NAME))?)?;
    let export = json!({
        "format_version": 2,
        "chain_id": plan.genesis.compute_chain_id(),
        "vote_key": derive_vote_key(key_index).get_public_key(),
        "state": {
            "vote_watermark": {
                "term": term, "source_height": source.height, "source_hash": source.hash, "target_hash": target.hash,
            },
            "recovered_height": 0,
        },
    });
    let export_file = config_file.with_file_name("signer-export.json");
    write_json(&export_file, &export)?;
    Ok(import_signer(&config, &export_file).map(drop)?)
}
