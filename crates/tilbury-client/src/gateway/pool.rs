//! The list of a client's gateways, and what the client knows about their availability.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
#[cfg(feature = "simulated-delay")]
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::Url;
use rustls::pki_types::CertificateDer;
use tilbury_light::VerifiedHeader;
use tokio::time::Instant;

use super::http::Gateway;
use super::link::LinkConfig;
use super::tls;
use crate::GatewayConfigError;

/// An ordered, non-empty list of gateways. Clones share their HTTP connections and their knowledge of which gateways
/// have failed, so every part of a client avoids a gateway that one part saw fail.
#[derive(Clone)]
pub struct GatewayPool {
    gateways: Arc<[Arc<Gateway>]>,
    availability: Arc<[AtomicBool]>,
    /// For each gateway, the time until which it counts as late.
    pub(super) late_until_times: Arc<[Mutex<Option<Instant>>]>,
    /// The block of the latest query result that was compared with the other gateways' chains.
    pub(crate) compared_block: Arc<Mutex<Option<VerifiedHeader>>>,
}

impl GatewayPool {
    /// Creates the pool without connecting. A URL can have a path, and credentials for basic authentication. Requests
    /// follow redirects, and obey `http_proxy`, `https_proxy`, `all_proxy` and `no_proxy`. `https` gateways are
    /// authenticated with the system's root certificates, or with those in the file that `SSL_CERT_FILE` names.
    ///
    /// # Errors
    /// Returns [`GatewayConfigError`] if `urls` is empty or has an invalid URL, or the root certificates are unreadable.
    pub fn new(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, GatewayConfigError> {
        let urls = parse_urls(urls)?;
        if urls.iter().any(|url| url.scheme() == "https") {
            tls::check_system_certificates()?;
        }
        Ok(Self::from_links(urls, std::iter::repeat(build_link(tls::build_system_config()))))
    }

    /// Creates a pool that authenticates `https` gateways with `root_certificates` only.
    ///
    /// # Errors
    /// As [`GatewayPool::new`].
    pub fn with_root_certificates(
        urls: impl IntoIterator<Item: AsRef<str>>,
        root_certificates: Vec<CertificateDer<'static>>,
    ) -> Result<Self, GatewayConfigError> {
        Ok(Self::from_links(parse_urls(urls)?, std::iter::repeat(build_link(tls::build_config(root_certificates)))))
    }

    /// Creates a pool that ignores the environment's proxies.
    ///
    /// # Errors
    /// As [`GatewayPool::new`].
    pub fn without_proxy(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, GatewayConfigError> {
        let link = LinkConfig { uses_proxy: false, ..build_link(tls::build_system_config()) };
        Ok(Self::from_links(parse_urls(urls)?, std::iter::repeat(link)))
    }

    /// Creates a pool without proxies, in which each gateway's URL has a simulated one-way delay.
    ///
    /// # Errors
    /// As [`GatewayPool::new`].
    #[cfg(feature = "simulated-delay")]
    pub fn with_simulated_delays(
        gateways: impl IntoIterator<Item = (String, Duration)>,
    ) -> Result<Self, GatewayConfigError> {
        let (urls, delays): (Vec<_>, Vec<_>) = gateways.into_iter().unzip();
        let to_link = |delay| LinkConfig { tls: tls::build_system_config(), uses_proxy: false, delay };
        Ok(Self::from_links(parse_urls(urls)?, delays.into_iter().map(to_link)))
    }

    /// As [`GatewayPool::with_simulated_delays`], but authenticates `https` gateways with `root_certificates` only.
    ///
    /// # Errors
    /// As [`GatewayPool::new`].
    #[cfg(feature = "simulated-delay")]
    pub fn with_delays_and_root_certificates(
        gateways: impl IntoIterator<Item = (String, Duration)>,
        root_certificates: Vec<CertificateDer<'static>>,
    ) -> Result<Self, GatewayConfigError> {
        let ((urls, delays), tls): ((Vec<_>, Vec<_>), _) =
            (gateways.into_iter().unzip(), tls::build_config(root_certificates));
        let to_link = |delay| LinkConfig { tls: tls.clone(), uses_proxy: false, delay };
        Ok(Self::from_links(parse_urls(urls)?, delays.into_iter().map(to_link)))
    }

    fn from_links(urls: Vec<Url>, links: impl Iterator<Item = LinkConfig>) -> Self {
        Self::from_gateways(urls.into_iter().zip(links).map(|(url, link)| Arc::new(Gateway::new(url, link))).collect())
    }

    pub(crate) fn from_gateways(gateways: Arc<[Arc<Gateway>]>) -> Self {
        let availability = gateways.iter().map(|_| AtomicBool::new(true)).collect();
        let late_until_times = gateways.iter().map(|_| Mutex::default()).collect();
        Self { gateways, availability, late_until_times, compared_block: Arc::default() }
    }

    /// Returns a pool for another client in this process. It shares the connections, but no knowledge of failures.
    #[must_use]
    pub fn create_independent_copy(&self) -> Self {
        Self::from_gateways(self.gateways.clone())
    }

    /// Returns a pool of only the gateway at `index`.
    #[must_use]
    pub fn create_single_pool(&self, index: usize) -> Self {
        Self::from_gateways([self.get_gateway(index).clone()].into())
    }

    /// Returns the gateways in their configured order.
    pub fn get_gateways(&self) -> &[Arc<Gateway>] {
        &self.gateways
    }

    /// Returns the gateway at `index`, modulo the number of gateways.
    pub fn get_gateway(&self, index: usize) -> &Arc<Gateway> {
        &self.gateways[index % self.gateways.len()]
    }

    /// Returns the index of the first available gateway from `first_index` on, in cyclic order.
    pub fn find_available_index(&self, first_index: usize) -> Option<usize> {
        let mut indices = (0..self.gateways.len()).map(|offset| (first_index + offset) % self.gateways.len());
        indices.find(|index| self.is_available(*index))
    }

    /// Returns all indices from `first_index` on in cyclic order, with the available gateways first.
    pub(crate) fn list_indices(&self, first_index: usize) -> Vec<usize> {
        let mut indices = Vec::from_iter(0..self.gateways.len());
        indices.rotate_left(first_index);
        indices.sort_by_key(|index| !self.is_available(*index));
        indices
    }

    /// Returns whether the clock of a gateway, as of its latest response, agrees with the local one. An old final block then
    /// shows that the gateways are behind, and not that the local clock is ahead.
    pub fn confirms_local_clock(&self) -> bool {
        self.gateways.iter().any(|gateway| gateway.clock.matches_local_clock())
    }

    /// Returns the time by which the local clock is at least ahead of the clocks of all gateways that have answered. It is negative
    /// if it is behind all of them, and zero if it agrees with one or lies between them.
    pub fn estimate_clock_error_ms(&self) -> i64 {
        // A `Date` header has whole seconds.
        let times_ms = self.gateways.iter().filter_map(|gateway| Some(gateway.clock.estimate_time_ms()? + 1000));
        match (times_ms.clone().min().zip(times_ms.max()), crate::get_unix_time_ms()) {
            (Some((min_ms, max_ms)), now_ms) if !self.confirms_local_clock() => {
                now_ms.wrapping_sub(now_ms.clamp(min_ms, max_ms)).cast_signed()
            }
            _ => 0,
        }
    }

    /// Returns whether a gateway other than `gateway` is available.
    pub(crate) fn has_available_alternative(&self, gateway: &Gateway) -> bool {
        (self.gateways.iter().enumerate())
            .any(|(index, other)| self.is_available(index) && !std::ptr::eq(other.as_ref(), gateway))
    }

    /// Returns whether the gateway at `index` is not known to have failed.
    pub fn is_available(&self, index: usize) -> bool {
        self.availability[index].load(Ordering::Relaxed)
    }

    /// Records whether the gateway at `index` is available, and returns the previous value. A gateway that becomes
    /// unavailable gets its next request on a new connection.
    pub(crate) fn set_available(&self, index: usize, is_available: bool) -> bool {
        let was_available = self.availability[index].swap(is_available, Ordering::Relaxed);
        if was_available && !is_available {
            self.gateways[index].close_connections();
        }
        was_available
    }
}

fn build_link(tls: rustls::ClientConfig) -> LinkConfig {
    LinkConfig {
        tls,
        uses_proxy: true,
        #[cfg(feature = "simulated-delay")]
        delay: Duration::ZERO,
    }
}

fn parse_urls(urls: impl IntoIterator<Item: AsRef<str>>) -> Result<Vec<Url>, GatewayConfigError> {
    // An `@` in the path is the end of a password with an unescaped `/`.
    let is_valid = |url: &Url| {
        matches!(url.scheme(), "http" | "https")
            && (url.query(), url.fragment()) == (None, None)
            && !url.path().contains('@')
    };
    let parse_url = |(position, text): (_, &str)| {
        Url::parse(text).ok().filter(is_valid).ok_or(GatewayConfigError::InvalidUrl { position })
    };
    let urls = (1..).zip(urls).map(|(position, url)| parse_url((position, url.as_ref())));
    let urls = urls.collect::<Result<Vec<_>, _>>()?;
    if urls.is_empty() { Err(GatewayConfigError::NoGateways) } else { Ok(urls) }
}
