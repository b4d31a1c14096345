//! Free ports that stay free while their process restarts.

use std::io;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: Range<u16> = 12_000..32_000;

/// A loopback TCP port that no other `ReservedPort` has, in any process.
#[derive(Debug)]
pub struct ReservedPort {
    port: u16,
    /// The UDP port of the same number serves as the lock.
    _lock: UdpSocket,
}

impl ReservedPort {
    /// Reserves a random free port.
    pub fn new() -> io::Result<Self> {
        let reserve = |port| {
            let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
            Some(Self { port, _lock: lock })
        };
        (0..1000).find_map(|_| reserve(rand::random_range(PORT_RANGE))).ok_or_else(|| {
            io::Error::new(io::ErrorKind::AddrInUse, format!("no free port in {PORT_RANGE:?}"))
        })
    }

    /// Returns `127.0.0.1:PORT`.
    pub fn get_address(&self) -> String {
        format!("127.0.0.1:{}", self.port)
    }
}
