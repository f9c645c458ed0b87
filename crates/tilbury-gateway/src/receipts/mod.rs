//! The receipts that a gateway stores: its own store, the stores that it imports, and their checks.

pub(crate) mod disk_budget;
pub(crate) mod fork_check;
pub(crate) mod import_sources;
pub(crate) mod imported_stores;
pub(crate) mod importer;
pub(crate) mod local;
pub(crate) mod migrations;
pub mod store;
pub(crate) mod store_identity;
pub(crate) mod stream_search;
pub(crate) mod unarchived_stores;
pub(crate) mod writer;
