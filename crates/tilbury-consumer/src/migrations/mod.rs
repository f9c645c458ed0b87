//! Converts what earlier releases stored. Every other module knows only the current format, and only
//! `DatabaseReader` calls this one.
//!
//! | format | release | files beside the database |
//! |--:|---|---|
//! | 1 | 0.1.0 | none |
//! | 2 | 0.2.0 | a marker, and the webhook's position |
//! | 3 | 0.3.0 | also the webhook's ID offset; elsewhere a second marker, its start, and that offset again |
//! | 4, 5 | 0.4.0, 0.5.0 | a marker; elsewhere a second one |
//! | 6 | 0.6.0 | none |

mod claims;
mod format;
mod side_files;
mod sink;
mod tables;
mod upgrade;
mod webhook_files;

pub use claims::{may_have_earlier_consumer, replace_earlier_bridges};
#[cfg(test)]
pub(crate) use format::MIGRATIONS;
pub(crate) use format::convert_in_memory;
pub use sink::upgrade_sink;
pub use upgrade::{UpgradeResult, upgrade_database};
