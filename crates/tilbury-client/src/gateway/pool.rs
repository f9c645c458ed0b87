//! The list of a client's gateways, and what the client knows about their availability.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use reqwest::Url;
use rustls::pki_types::CertificateDer;

use super::http::{Gateway, LinkConfig};
use super::tls;
use crate::GatewayConfigError;

/// An ordered, non-empty list of gateways. Clones share their HTTP connections and their knowledge of which gateways
/// have failed, so every part of a client avoids a gateway that one part saw fail.
#[derive(Clone)]
pub struct GatewayPool {
    gateways: Arc<[Arc<Gateway>]>,
    availability: Arc<[AtomicBool]>,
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
        gateways: impl IntoIterator<Item = (String, std::time::Duration)>,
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
        gateways: impl IntoIterator<Item = (String, std::time::Duration)>,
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

    fn from_gateways(gateways: Arc<[Arc<Gateway>]>) -> Self {
        Self { availability: gateways.iter().map(|_| AtomicBool::new(true)).collect(), gateways }
    }

    /// Returns a pool for another client in this process. It shares the connections, but no knowledge of failures.
    #[must_use]
    pub fn create_independent_copy(&self) -> Self {
        Self::from_gateways(self.gateways.clone())
    }

    /// Returns a pool of only the gateway at `index`.
    pub(crate) fn create_single_pool(&self, index: usize) -> Self {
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

    /// Returns whether a gateway other than `gateway` is available.
    pub(crate) fn has_available_alternative(&self, gateway: &Gateway) -> bool {
        (self.gateways.iter().enumerate())
            .any(|(index, other)| self.is_available(index) && !std::ptr::eq(other.as_ref(), gateway))
    }

    /// Returns whether the gateway at `index` is not known to have failed.
    pub fn is_available(&self, index: usize) -> bool {
        self.availability[index].load(Ordering::Relaxed)
    }

    /// Returns the gateway for a connection beside one at `used_index`: the preferred one, or else the nearest available
    /// one. A gateway of unknown distance comes first, so successive connections measure each.
    pub(crate) fn find_other_index(&self, preferred_index: usize, used_index: usize) -> usize {
        let indices = (0..self.gateways.len()).map(|offset| (preferred_index + offset) % self.gateways.len());
        let get_rank = |index: &usize| {
            let (is_preferred, is_available) =
                (*index == preferred_index % self.gateways.len(), self.is_available(*index));
            (*index == used_index, !is_preferred, !is_available, self.gateways[*index].get_handshake_time())
        };
        indices.min_by_key(get_rank).expect("a pool has a gateway")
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
        delay: std::time::Duration::ZERO,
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
