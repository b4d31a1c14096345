//! Gives both sides of a handshake the input: as it is, and as the payload of a valid frame.
#![no_main]

use jovial_fuzz::{block_on, build_handshake};
use jovial_net::{Hello, Purpose, Security};
use tokio::io::{AsyncWriteExt, DuplexStream};

/// Returns a pipe that delivers `bytes` and ends, and its other end.
async fn open_pipe(bytes: &[u8]) -> (DuplexStream, DuplexStream) {
    let (mut remote, local) = tokio::io::duplex(bytes.len() + 4096);
    remote.write_all(bytes).await.unwrap();
    remote.shutdown().await.unwrap();
    (local, remote)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| block_on(async {
    let security = Security::plaintext();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    for bytes in [input, &build_handshake(input)] {
        let (local, _remote) = open_pipe(bytes).await;
        drop(jovial_net::accept(local, &security).await);
        let (local, _remote) = open_pipe(bytes).await;
        drop(jovial_net::connect_over(async { Ok(local.into()) }, "pipe", &security, &hello).await);
    }
}));
