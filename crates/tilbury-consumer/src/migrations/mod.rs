//! Converts what earlier releases stored. Every other module knows only the current format.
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
mod reader;
mod side_files;
mod tables;
mod upgrade;
mod webhook_files;

pub use claims::{has_earlier_consumer, replace_earlier_bridges};
pub(crate) use format::{FORMAT, check_current_format};
pub(crate) use reader::DatabaseReader;
pub(crate) use tables::drop_obsolete_columns;
pub use upgrade::{UpgradeResult, upgrade_database};
