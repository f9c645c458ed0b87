//! The URLs to which personal data may be sent.

use std::net::IpAddr;

use reqwest::Url;

/// Returns the URL `text` if its requests are encrypted, or stay on this machine.
pub(crate) fn parse_confidential_url(text: &str) -> Option<Url> {
    let url = Url::parse(text).ok()?;
    let host = url.host_str()?.trim_matches(['[', ']']);
    let is_loopback = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    (url.scheme() == "https" || (url.scheme() == "http" && is_loopback)).then_some(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_may_be_unencrypted() {
        for url in ["https://bank.example.com/tilbury", "http://127.0.0.1:7411", "http://[::1]", "http://localhost"] {
            assert!(parse_confidential_url(url).is_some(), "{url}");
        }
        for url in ["http://192.0.2.1", "http://localhost.example.com", "http://127.0.0.1@example.com", "ftp://[::1]"] {
            assert!(parse_confidential_url(url).is_none(), "{url}");
        }
    }
}
