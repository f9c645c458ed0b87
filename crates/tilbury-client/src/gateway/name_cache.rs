//! The last addresses of each host name, for when the name servers are slow or down (RFC 8767).
//!
//! Every connection still asks the system's resolver, so a changed address applies at once while that resolver works.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::timeouts::{MAX_ADDRESS_AGE, RESOLUTION_ALLOWANCE};

/// Redirections and webhooks can name any number of hosts.
const MAX_NAME_COUNT: usize = 1024;

/// The cache of this process. It outlives the HTTP clients, which are replaced to close their connections.
pub(super) static SYSTEM_NAMES: LazyLock<NameCache> =
    LazyLock::new(|| NameCache::new(|name| Ok((name, 0).to_socket_addrs()?.collect())));

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
type LookupResult = Result<Vec<SocketAddr>, Arc<io::Error>>;

/// One call of the system's resolver, which all concurrent connections to the host share.
#[derive(Clone)]
struct Lookup {
    start_time: Instant,
    result: watch::Receiver<Option<LookupResult>>,
}

impl Lookup {
    fn is_running(&self) -> bool {
        // The sender is dropped when the call has ended.
        self.result.has_changed().is_ok()
    }

    async fn wait_for_result(&mut self) -> io::Result<Vec<SocketAddr>> {
        let result = self.result.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
        result.expect("the wait has ended with a result").map_err(|error| io::Error::new(error.kind(), error))
    }
}

struct Entry {
    lookup: Lookup,
    /// The result of the latest earlier lookup that has succeeded, and when that began.
    last_addresses: Option<(Instant, Vec<SocketAddr>)>,
}

pub(super) struct NameCache {
    look_up_name: Arc<LookupFunction>,
    entries: Mutex<HashMap<String, Entry>>,
}

impl NameCache {
    fn new(look_up_name: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up_name: Arc::new(look_up_name), entries: Mutex::default() }
    }

    /// Returns the addresses of `name`, or its last ones if the lookup fails or is slow. The lookup continues when the call
    /// is cancelled, so a resolver that needs longer than a request's timeout serves the next request.
    pub(super) async fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let (mut lookup, last_addresses) = self.join_lookup(name);
        let Some(last_addresses) = last_addresses else { return lookup.wait_for_result().await };
        match timeout_at(lookup.start_time + RESOLUTION_ALLOWANCE, lookup.wait_for_result()).await {
            Ok(Ok(addresses)) => Ok(addresses),
            Ok(Err(_)) | Err(_) => Ok(last_addresses),
        }
    }

    /// Returns the running lookup of `name`, or else a new one, and the last addresses unless they are too old.
    fn join_lookup(&self, name: &str) -> (Lookup, Option<Vec<SocketAddr>>) {
        let mut entries = self.entries.lock();
        if entries.len() >= MAX_NAME_COUNT && !entries.contains_key(name) {
            entries.clear();
        }
        let entry = match entries.get_mut(name) {
            Some(entry) if entry.lookup.is_running() => entry,
            Some(entry) => {
                let ended = std::mem::replace(&mut entry.lookup, self.start_lookup(name));
                if let Some(Ok(addresses)) = ended.result.borrow().clone() {
                    entry.last_addresses = Some((ended.start_time, addresses));
                }
                entry
            }
            None => {
                entries.entry(name.into()).or_insert(Entry { lookup: self.start_lookup(name), last_addresses: None })
            }
        };
        let last_addresses = entry.last_addresses.clone().filter(|(time, _)| time.elapsed() < MAX_ADDRESS_AGE);
        (entry.lookup.clone(), last_addresses.map(|(_, addresses)| addresses))
    }

    fn start_lookup(&self, name: &str) -> Lookup {
        let (sender, result) = watch::channel(None);
        let (look_up_name, name) = (self.look_up_name.clone(), name.to_owned());
        // A runtime would wait for a blocking task before it shuts down, and so delay a command's exit.
        let thread = std::thread::Builder::new().name("resolver".into());
        if let Err(error) = thread.spawn(move || sender.send_replace(Some(look_up_name(&name).map_err(Arc::new)))) {
            return Lookup { start_time: Instant::now(), result: watch::channel(Some(Err(error.into()))).1 };
        }
        Lookup { start_time: Instant::now(), result }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures_util::FutureExt;

    use super::*;

    const NAME: &str = "gateway.test";

    fn build_addresses(last_byte: u8) -> Vec<SocketAddr> {
        vec![([127, 0, 0, last_byte], 0).into()]
    }

    async fn wait_for_lookup_end(cache: &NameCache) {
        let mut result = cache.entries.lock()[NAME].lookup.result.clone();
        while result.changed().await.is_ok() {}
    }

    #[tokio::test]
    async fn last_addresses_replace_a_lookup_that_hangs_or_fails() {
        let (answers, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let cache = NameCache::new(move |_| receiver.lock().recv().map_err(io::Error::other)?);

        // The first request ends before its lookup does.
        assert!(cache.resolve_name(NAME).now_or_never().is_none());
        answers.send(Ok(build_addresses(1))).unwrap();
        wait_for_lookup_end(&cache).await;
        assert_eq!(cache.resolve_name(NAME).await.unwrap(), build_addresses(1));
        // The second lookup is still running, and is not awaited again.
        assert_eq!(cache.resolve_name(NAME).await.unwrap(), build_addresses(1));

        answers.send(Ok(build_addresses(2))).unwrap();
        wait_for_lookup_end(&cache).await;
        answers.send(Err(io::ErrorKind::NotFound.into())).unwrap();
        assert_eq!(cache.resolve_name(NAME).await.unwrap(), build_addresses(2));
    }

    #[tokio::test]
    async fn name_that_never_resolved_yields_the_error() {
        let cache = NameCache::new(|_| Err(io::ErrorKind::NotFound.into()));
        assert_eq!(cache.resolve_name(NAME).await.unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
