//! The commands of payers and verifiers, run as processes.

mod acting_once;
mod checkout;
mod cluster;
mod compound_receipts;
mod containers;
mod control_total;
mod crashes;
#[path = "../../../tilbury-relay/tests/evm/node.rs"]
mod evm_node;
mod faulty_proxy;
mod governance;
mod hold_webhooks;
mod http_clients;
mod lock_waits;
mod npm_payer;
mod offline;
mod operator_key;
mod payer_links;
mod paying_once;
mod payments;
mod postgres_server;
mod relay;
mod remittances;
mod rollbacks;
mod secrets;
mod sender;
mod service;
mod shared_accounts;
mod sink;
mod state_directory;
mod statement;
mod suspended_reader;
mod webhook;
mod webhook_receiver;
mod workspace;
