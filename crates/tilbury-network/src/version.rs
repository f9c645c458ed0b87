//! The `version` of an introduction, such as `0.4.0+protocol.4`: the release, and its highest protocol version.
//!
//! Earlier releases decode no further field, so the protocol version is build metadata of the release.

use tilbury_types::LATEST_PROTOCOL_VERSION;

const PROTOCOL_PREFIX: &str = "+protocol.";

pub(crate) fn format_own_version() -> String {
    format!("{}{PROTOCOL_PREFIX}{LATEST_PROTOCOL_VERSION}", env!("CARGO_PKG_VERSION"))
}

/// Returns `version` without the protocol version.
pub(crate) fn parse_release(version: &str) -> &str {
    version.split_once(PROTOCOL_PREFIX).map_or(version, |(release, _)| release)
}

/// Returns the protocol version that `version` reports. Releases up to 0.3.0 report none.
pub(crate) fn parse_protocol_version(version: &str) -> Option<u16> {
    version.split_once(PROTOCOL_PREFIX)?.1.split('.').next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn protocol_version_is_known_only_if_it_is_reported() {
        assert_eq!(parse_protocol_version(&format_own_version()), Some(LATEST_PROTOCOL_VERSION));
        assert_eq!(parse_protocol_version("1.0.0+protocol.12.later"), Some(12));
        for version in ["0.3.0", "", "0.4.0+protocol.", "0.4.0+protocol.65536"] {
            assert_eq!(parse_protocol_version(version), None, "{version}");
        }
    }
}
