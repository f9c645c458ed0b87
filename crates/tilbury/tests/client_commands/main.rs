//! The commands of payers and verifiers, run as processes.

mod acting_once;
mod cluster;
mod crashes;
mod faulty_proxy;
mod http_clients;
mod offline;
mod payer_links;
mod paying_once;
mod payments;
mod sender;
mod workspace;
