//! TCP proxies that cut the traffic between processes.
//!
//! Each process that a partition can affect dials its own proxy port for each store node. While a
//! link is cut, its bytes wait in socket buffers and no connection closes, as under packet loss.
//! After healing they are delivered late, as retransmissions would be.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use jovial_net::AddressMap;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::record::Target;
use crate::workload::Direction;

const BUFFER_BYTES: usize = 32 << 10;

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
    cuts: watch::Sender<Cuts>,
    listeners: Vec<AbortOnDropHandle<()>>,
    /// Each closes the connections of one link of a source.
    closers: Vec<(Target, Arc<Notify>)>,
}

impl Network {
    /// Opens a proxy from `source` to each other store node. Returns pairs of a node's address and
    /// the address that `source` must dial instead.
    pub async fn open_links(
        &mut self,
        source: Target,
        node_addresses: &[String],
        translation: &AddressMap,
    ) -> Result<Vec<(String, String)>> {
        let mut address_map = Vec::new();
        for (index, address) in (0..).zip(node_addresses) {
            let destination = Target::Store(index);
            if destination == source {
                continue;
            }
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
                .await
                .with_context(|| format!("cannot open a proxy port for {source}"))?;
            address_map.push((address.clone(), listener.local_addr()?.to_string()));
            let address = translation.translate(address).into();
            let link = Link { source, destination, address, cuts: self.cuts.subscribe() };
            let closer = Arc::new(Notify::new());
            self.closers.push((source, closer.clone()));
            self.listeners.push(AbortOnDropHandle::new(tokio::spawn(link.serve(listener, closer))));
        }
        Ok(address_map)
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
    cuts: watch::Receiver<Cuts>,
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
                    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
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
        }
        let mut server = TcpStream::connect(&self.address).await?;
        server.write_all(&early_bytes).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        tokio::try_join!(
            self.relay_bytes(client_reader, server_writer, self.source, self.destination),
            self.relay_bytes(server_reader, client_writer, self.destination, self.source),
        )?;
        Ok(())
    }

    async fn relay_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        sender: Target,
        receiver: Target,
    ) -> Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            let byte_count = reader.read_buf(&mut buffer).await;
            self.wait_until_open(sender, receiver).await?;
            if byte_count? == 0 {
                return Ok(writer.shutdown().await?);
            }
            writer.write_all(&buffer).await?;
        }
    }

    async fn wait_until_open(&self, sender: Target, receiver: Target) -> Result<()> {
        if is_blocked(&self.cuts.borrow(), sender, receiver) {
            self.cuts.clone().wait_for(|cuts| !is_blocked(cuts, sender, receiver)).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::timeout;

    use super::*;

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
