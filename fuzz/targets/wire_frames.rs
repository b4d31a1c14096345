//! The first byte selects the type of frame. A frame that decodes must survive a round trip.
#![no_main]

use jovial_core::PeerMessage;
use jovial_fuzz::{block_on, build_frame, build_handshake};
use jovial_net::{Hello, Purpose, Security, Welcome};
use jovial_proto::{RequestFrame, ResponseFrame};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;

async fn receive_frames<T: Serialize + DeserializeOwned>(payload: &[u8]) {
    let hello = postcard::to_stdvec(&Hello { purpose: Purpose::Client, cluster_id: None });
    let bytes = [&build_handshake(&hello.unwrap()), &build_frame(payload), payload].concat();
    let (mut remote, local) = tokio::io::duplex(bytes.len() + 1024);
    remote.write_all(&bytes).await.unwrap();
    remote.shutdown().await.unwrap();
    let incoming = jovial_net::accept(local, &Security::plaintext()).await.unwrap();
    let connection = incoming.welcome(Welcome::default()).await.unwrap();
    let (mut reader, _sender) = connection.split(jovial_types::limits::MAX_FRAME_BYTES);
    while let Ok(frame) = reader.receive::<T>().await {
        postcard::from_bytes::<T>(&postcard::to_stdvec(&frame).unwrap()).map(drop).unwrap();
    }
    // The sender's task ends when it is next polled.
    drop((reader, _sender));
    tokio::task::yield_now().await;
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| match input {
    [0, payload @ ..] => block_on(receive_frames::<RequestFrame>(payload)),
    [1, payload @ ..] => block_on(receive_frames::<ResponseFrame>(payload)),
    [2, payload @ ..] => block_on(receive_frames::<PeerMessage>(payload)),
    _ => {}
});
