//! TCP proxies that delay and cut the traffic between processes.
//!
//! A process dials its own proxy port for each store node whose link has a delay or can be cut.
//! While a link is cut, its bytes wait in socket buffers and no connection closes, as under packet
//! loss. After healing they are delivered late, as retransmissions would be.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use jovial_net::AddressMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, watch};

use super::delay_line::{BUFFER_BYTES, DelayErrors, copy_with_delay};
use crate::record::Target;
use crate::report::Latency;
use crate::workload::{Direction, NetworkModel};

const CORES_PER_THREAD: usize = 2;

/// Processes that are cut off from all others. They still reach each other.
struct Cut {
    victims: Vec<Target>,
    direction: Direction,
}

/// The active cuts, by the index of their fault.
type Cuts = BTreeMap<usize, Cut>;

fn is_blocked(cuts: &Cuts, sender: Target, receiver: Target) -> bool {
    cuts.values().any(|cut| {
        match (cut.victims.contains(&sender), cut.victims.contains(&receiver)) {
            (true, false) => cut.direction != Direction::Inbound,
            (false, true) => cut.direction != Direction::Outbound,
            _ => false,
        }
    })
}

/// The proxies of one run. Dropping it stops them.
#[derive(Default)]
pub struct Network {
    model: NetworkModel,
    cuts: watch::Sender<Cuts>,
    /// One runtime for each thread. The threads of a shared runtime would have to wake each other.
    threads: Vec<(Runtime, Arc<DelayErrors>)>,
    /// Each closes the connections of one link of a source.
    closers: Vec<(Target, Arc<Notify>)>,
}

impl Drop for Network {
    fn drop(&mut self) {
        self.threads.drain(..).for_each(|(runtime, _)| runtime.shutdown_background());
    }
}

impl Network {
    pub fn new(model: NetworkModel) -> Self {
        Self { model, cuts: watch::Sender::default(), threads: Vec::new(), closers: Vec::new() }
    }

    /// Opens a proxy from `source` to each other store node. Returns pairs of a node's address and
    /// the address that `source` must dial instead.
    pub async fn open_links(
        &mut self,
        source: Target,
        node_addresses: &[String],
        translation: &AddressMap,
    ) -> Result<Vec<(String, String)>> {
        self.open_needed_links(source, node_addresses, translation, true).await
    }

    /// Like [`Self::open_links`], but unless `can_be_cut`, a link without a delay stays direct.
    pub(super) async fn open_needed_links(
        &mut self,
        source: Target,
        node_addresses: &[String],
        translation: &AddressMap,
        can_be_cut: bool,
    ) -> Result<Vec<(String, String)>> {
        let mut address_map = Vec::new();
        for (index, address) in (0..).zip(node_addresses) {
            let (destination, actual) = (Target::Store(index), translation.translate(address));
            let delay = self.model.get_delay(source.get_index(), index);
            if destination == source || (delay.is_zero() && !can_be_cut) {
                address_map.extend((actual != address).then(|| (address.clone(), actual.into())));
                continue;
            }
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
                .await
                .with_context(|| format!("cannot open a proxy port for {source}"))?;
            address_map.push((address.clone(), listener.local_addr()?.to_string()));
            let (closer, cuts) = (Arc::new(Notify::new()), self.cuts.subscribe());
            let (runtime, errors) = self.choose_thread()?;
            let (address, errors) = (actual.into(), errors.clone());
            let link = Link { source, destination, address, delay, cuts, errors };
            let _guard = runtime.enter();
            tokio::spawn(link.serve(TcpListener::from_std(listener.into_std()?)?, closer.clone()));
            self.closers.push((source, closer));
        }
        Ok(address_map)
    }

    fn choose_thread(&mut self) -> io::Result<&(Runtime, Arc<DelayErrors>)> {
        let thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD);
        if self.threads.len() < thread_count {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(1).thread_name("proxy").enable_all().build()?;
            self.threads.push((runtime, Arc::default()));
        }
        Ok(&self.threads[self.closers.len() % self.threads.len()])
    }

    /// Returns how late the deliveries since the previous call were.
    pub(super) fn take_delay_errors(&self) -> Latency {
        let mut total = DelayErrors::default().0.into_inner();
        for (_, errors) in &self.threads {
            let mut errors = errors.0.lock();
            total += &*errors;
            errors.reset();
        }
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|it| Some(total.value_at_quantile(it) as f64 / 1000.0));
        Latency { p50, p99, p999, max, count: total.len() as usize }
    }

    /// Cuts `victims` off until [`Network::heal`] is called with `fault_index`.
    pub fn cut(&self, fault_index: usize, victims: Vec<Target>, direction: Direction) {
        self.cuts.send_modify(|cuts| drop(cuts.insert(fault_index, Cut { victims, direction })));
    }

    /// Closes the connections that `source` has dialed.
    pub fn close_connections(&self, source: Target) {
        let closers = self.closers.iter().filter(|(dialer, _)| *dialer == source);
        closers.for_each(|(_, closer)| closer.notify_waiters());
    }

    pub fn heal(&self, fault_index: usize) {
        self.cuts.send_modify(|cuts| drop(cuts.remove(&fault_index)));
    }
}

#[derive(Clone)]
struct Link {
    source: Target,
    destination: Target,
    address: String,
    /// In each direction.
    delay: Duration,
    cuts: watch::Receiver<Cuts>,
    errors: Arc<DelayErrors>,
}

impl Link {
    async fn serve(self, listener: TcpListener, closer: Arc<Notify>) {
        loop {
            match listener.accept().await {
                // A failed connection closes, which is all that its ends need to know.
                Ok((stream, _)) => {
                    let relay = Box::pin(self.clone().relay_connection(stream));
                    let closed = Box::pin(closer.clone().notified_owned());
                    tokio::spawn(async { drop(futures::future::select(relay, closed).await) });
                }
                Err(error) => {
                    eprintln!("warning: the proxy of {} cannot accept: {error}", self.source);
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
    }

    async fn relay_connection(self, mut client: TcpStream) -> Result<()> {
        let mut early_bytes = Vec::new();
        let mut early_reader = (&mut client).take(BUFFER_BYTES as u64);
        // A TCP handshake needs both directions.
        let handshake = async {
            self.wait_until_open(self.source, self.destination).await?;
            self.wait_until_open(self.destination, self.source).await
        };
        tokio::select! {
            biased;
            result = handshake => result?,
            // A lost SYN leaves no state, so an attempt that the client gave up takes no socket.
            _ = early_reader.read_to_end(&mut early_bytes) => return Ok(()),
        };
        if !self.delay.is_zero() {
            // The handshake takes one round trip, and the bytes that were read early half of one.
            let delay_count = if early_bytes.is_empty() { 2 } else { 3 };
            tokio_timerfd::Delay::new(Instant::now() + delay_count * self.delay)?.await?;
        }
        let mut server = TcpStream::connect(&self.address).await?;
        server.write_all(&early_bytes).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        let (delay, errors) = (self.delay, &self.errors);
        tokio::try_join!(
            copy_with_delay(client_reader.as_ref(), server_writer, delay, errors, || {
                self.wait_until_open(self.source, self.destination)
            }),
            copy_with_delay(server_reader.as_ref(), client_writer, delay, errors, || {
                self.wait_until_open(self.destination, self.source)
            }),
        )?;
        Ok(())
    }

    /// Returns whether the link was cut.
    async fn wait_until_open(&self, sender: Target, receiver: Target) -> io::Result<bool> {
        let is_cut = is_blocked(&self.cuts.borrow(), sender, receiver);
        if is_cut {
            let mut cuts = self.cuts.clone();
            let result = cuts.wait_for(|cuts| !is_blocked(cuts, sender, receiver)).await;
            result.map_err(io::Error::other)?;
        }
        Ok(is_cut)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn delay_both_directions_between_zones_in_order() {
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut network = Network::new(NetworkModel { round_trip_ms: 40.0, zone_count: 2 });
        let (addresses, direct) = ([node.local_addr().unwrap().to_string()], AddressMap::default());
        let same_zone = network.open_needed_links(Target::Store(2), &addresses, &direct, false);
        assert_eq!(same_zone.await.unwrap(), []);
        let other_zone = network.open_needed_links(Target::Store(1), &addresses, &direct, false);
        let mut client = TcpStream::connect(&other_zone.await.unwrap()[0].1).await.unwrap();
        let (mut server, _) = node.accept().await.unwrap();

        let send_byte = async |sender: &mut TcpStream, receiver: &mut TcpStream| {
            let send_time = Instant::now();
            sender.write_u8(1).await.unwrap();
            assert_eq!(receiver.read_u8().await.unwrap(), 1);
            assert!(send_time.elapsed() >= Duration::from_millis(20));
        };
        send_byte(&mut client, &mut server).await;
        send_byte(&mut server, &mut client).await;
        assert_eq!(network.take_delay_errors().count, 2);

        // More than the window, followed by the end of the stream.
        let expected: Vec<u8> = (0..3_000_000u32).flat_map(u32::to_le_bytes).collect();
        let mut received = Vec::new();
        let send = async { client.write_all(&expected).await.and(client.shutdown().await) };
        tokio::try_join!(send, server.read_to_end(&mut received)).unwrap();
        assert!(received == expected);
    }

    #[tokio::test]
    async fn delay_cut_direction_until_healed() {
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (mut network, victim) = (Network::default(), Target::Store(1));
        let addresses = [node.local_addr().unwrap().to_string()];
        let address_map =
            network.open_links(victim, &addresses, &AddressMap::default()).await.unwrap();
        let mut client = TcpStream::connect(&address_map[0].1).await.unwrap();
        let (mut server, _) = node.accept().await.unwrap();

        network.cut(0, vec![victim], Direction::Outbound);
        client.write_u8(1).await.unwrap();
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_millis(200), server.read_u8()).await.is_err());

        network.heal(0);
        assert_eq!(server.read_u8().await.unwrap(), 1);

        // A connection that is opened and closed during a cut never reaches the node.
        network.cut(0, vec![victim], Direction::Inbound);
        let mut abandoned = TcpStream::connect(&address_map[0].1).await.unwrap();
        abandoned.shutdown().await.unwrap();
        assert!(abandoned.read_u8().await.is_err());
        let mut waiting = TcpStream::connect(&address_map[0].1).await.unwrap();
        waiting.write_u8(3).await.unwrap();
        network.heal(0);
        assert_eq!(node.accept().await.unwrap().0.read_u8().await.unwrap(), 3);
    }
}
