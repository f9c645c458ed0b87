//! Reads what releases up to 0.5.0 have stored and paid. Nothing here changes their files.

mod changeover;
mod file_format;
mod journal;

#[cfg(test)]
pub(crate) use self::changeover::collect_keys;
pub use self::changeover::{ChangeoverSources, build_changeover_order, read_earlier_orders};
pub(crate) use self::file_format::parse_first_format;
pub use self::journal::{EarlierJournal, find_journals};
