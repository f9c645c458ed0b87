//! The procedures of `docs/operate/operations.md` and `docs/operate/runbook.md`, on real processes and without `devnet`.

mod admin_access;
mod archive;
mod backup;
mod closed_mesh;
mod compressed_year;
mod config_secrets;
mod consumer_history;
mod delivered_secrets;
mod deployment;
mod expired_nodes;
mod faulty_peers;
mod fencing;
mod frozen_bridge;
mod gateways;
mod host_conditions;
mod key_custody;
mod killed_chain;
mod lowered_limits;
mod monitored_clients;
mod monitoring;
mod network;
mod new_network;
mod node;
mod old_proofs;
mod payer_history;
mod pruned_chain;
mod queued_state;
mod regulated_network;
mod released_clients;
mod restored_validators;
mod saturation;
mod seaweedfs_server;
mod signer_recovery;
mod snapshot_sync;
mod staking;
mod startup;
mod statements;
#[path = "../client_commands/store_id.rs"]
mod store_id;
mod stored_formats;
mod unfinalized_export;
#[path = "../client_commands/webhook_receiver.rs"]
#[allow(dead_code, reason = "the fixtures contain their own secret")]
mod webhook_receiver;
#[path = "../client_commands/workspace.rs"]
mod workspace;
