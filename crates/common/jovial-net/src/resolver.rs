//! Name resolution that a slow name server cannot stall.
//!
//! `getaddrinfo` blocks and cannot be cancelled. So each name has at most one lookup in progress,
//! on a thread of its own, which outlives its callers' timeouts. While a lookup is slow, the
//! previous result is used. That is safe because a connection checks which node it has reached.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::Instant;

/// How long a lookup may take before the previous result is used.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_millis(250);

type SocketAddresses = Arc<[SocketAddr]>;

struct Resolver {
    look_up: fn(&str) -> io::Result<SocketAddresses>,
    entries: Mutex<FxHashMap<String, Entry>>,
}

#[derive(Default)]
struct Entry {
    previous: Option<SocketAddresses>,
    lookup: Option<Lookup>,
}

#[derive(Clone)]
struct Lookup {
    started_at: Instant,
    result: watch::Receiver<Option<Result<SocketAddresses, String>>>,
}

/// Returns the socket addresses of `HOST:PORT`. Has no timeout of its own.
pub(crate) async fn resolve_address(address: &str) -> io::Result<SocketAddresses> {
    static RESOLVER: LazyLock<Arc<Resolver>> =
        LazyLock::new(|| Resolver::new(|address| Ok(address.to_socket_addrs()?.collect())));
    match address.parse() {
        Ok(socket_address) => Ok([socket_address].into()),
        Err(_) => RESOLVER.resolve_address(address).await,
    }
}

impl Resolver {
    fn new(look_up: fn(&str) -> io::Result<SocketAddresses>) -> Arc<Self> {
        Arc::new(Self { look_up, entries: Mutex::default() })
    }

    async fn resolve_address(self: &Arc<Self>, address: &str) -> io::Result<SocketAddresses> {
        let (Lookup { started_at, mut result }, previous) = self.start_lookup(address)?;
        let slow_lookup = tokio::time::sleep_until(started_at + SLOW_LOOKUP_DURATION);
        tokio::select! {
            biased;
            result = result.wait_for(Option::is_some) => {
                let result = result.map_err(io::Error::other)?.clone();
                result.expect("the result is set").map_err(io::Error::other)
            }
            Some(previous) = async { slow_lookup.await; previous } => Ok(previous),
        }
    }

    /// Returns the lookup in progress, and the latest successful result.
    fn start_lookup(
        self: &Arc<Self>,
        address: &str,
    ) -> io::Result<(Lookup, Option<SocketAddresses>)> {
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.into()).or_default();
        if let Some(lookup) = &entry.lookup {
            return Ok((lookup.clone(), entry.previous.clone()));
        }
        let (sender, result) = watch::channel(None);
        let (resolver, address) = (self.clone(), address.to_owned());
        std::thread::Builder::new().name("resolver".into()).spawn(move || {
            let result = (resolver.look_up)(&address).map_err(|error| error.to_string());
            let mut entries = resolver.entries.lock();
            let previous = entries.remove(&address).and_then(|entry| entry.previous);
            if let previous @ Some(_) = result.clone().ok().or(previous) {
                entries.insert(address, Entry { previous, lookup: None });
            }
            sender.send_replace(Some(result));
        })?;
        let lookup = entry.lookup.insert(Lookup { started_at: Instant::now(), result }).clone();
        Ok((lookup, entry.previous.clone()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering};

    use super::*;

    #[tokio::test]
    async fn use_previous_result_while_one_lookup_hangs() {
        static LOOKUP_COUNT: AtomicU16 = AtomicU16::new(0);
        let resolver = Resolver::new(|_| {
            let port = LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
            if port > 1 {
                std::thread::sleep(Duration::from_secs(3600));
            }
            Ok([SocketAddr::from(([127, 0, 0, 1], port))].into())
        });
        for _ in 0..100 {
            assert_eq!(resolver.resolve_address("node:1").await.unwrap()[0].port(), 1);
        }
        assert!(LOOKUP_COUNT.load(Ordering::Relaxed) <= 2);
    }
}
