//! Times as users type and read them.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use jiff::tz::TimeZone;
use jiff::{Timestamp, ZonedDateTime, civil};

#[derive(clap::Args)]
pub(super) struct PeriodArguments {
    /// The first block time to include: 2027-01-31 or "2027-01-31 09:00" in the local time zone, or 2027-01-31T09:00:00Z.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    since: Option<u64>,
    /// The first block time to exclude.
    #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
    until: Option<u64>,
}

impl PeriodArguments {
    /// Returns the Unix times of the period, or `None` if neither option is given.
    pub(super) fn get_period_ms(&self) -> anyhow::Result<Option<Range<u64>>> {
        let period_ms = self.since.unwrap_or(0)..self.until.unwrap_or(u64::MAX);
        ensure!(!period_ms.is_empty(), "--until must be later than --since; it is the first time that is excluded");
        Ok(self.since.or(self.until).map(|_| period_ms))
    }
}

/// Returns the local time zone. It is UTC on a system that configures none, as in the C library.
fn load_time_zone() -> anyhow::Result<TimeZone> {
    let name = std::env::var_os("TZ");
    match TimeZone::try_system() {
        Ok(zone) if !zone.is_unknown() => Ok(zone),
        _ if name.is_none() && std::fs::symlink_metadata("/etc/localtime").is_err() => Ok(TimeZone::UTC),
        _ => bail!(
            "cannot load the time zone of {}: correct it, install tzdata, or add an offset, as in 2027-01-31T09:00+01:00",
            name.map_or("/etc/localtime".into(), |name| format!("TZ={}", name.display()))
        ),
    }
}

/// Returns the Unix time of an ISO 8601 date or time. Without an offset or a zone, it is in the local time zone.
pub(super) fn parse_time_ms(text: &str) -> anyhow::Result<u64> {
    let parse_local = |_| {
        let time: civil::DateTime =
            text.parse().context("expected a date such as 2027-01-31, or a time such as 2027-01-31T09:00Z")?;
        Ok::<_, anyhow::Error>(load_time_zone()?.to_timestamp(time)?)
    };
    let timestamp = match text.contains('[') {
        true => text.parse::<ZonedDateTime>()?.timestamp(),
        false => text.parse::<Timestamp>().or_else(parse_local)?,
    };
    timestamp.as_millisecond().try_into().context("the time is before 1970")
}

/// Returns the Unix time `time_ms` in RFC 3339, in UTC.
pub(super) fn format_time(time_ms: u64) -> String {
    let timestamp = i64::try_from(time_ms).ok().and_then(|time_ms| Timestamp::from_millisecond(time_ms).ok());
    format!("{:.3}", timestamp.unwrap_or(Timestamp::MAX))
}
