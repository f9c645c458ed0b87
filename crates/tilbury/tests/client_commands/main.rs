//! The commands of payers and verifiers, run as processes.

mod cluster;
mod crashes;
mod faulty_proxy;
mod offline;
mod payer_links;
mod paying_once;
mod payments;
mod sender;
mod workspace;
