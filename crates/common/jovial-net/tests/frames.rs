//! Frames over a loopback connection.

mod common;

use std::io::ErrorKind;

use bytes::Bytes;
use jovial_net::{FrameReader, FrameSender, Hello, Purpose, Security, Welcome};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

type Endpoint = (FrameReader, FrameSender);

async fn connect_pair() -> (Endpoint, Endpoint) {
    let (client, server) = common::connect_pair().await;
    (client.split(usize::MAX), server.split(usize::MAX))
}

#[tokio::test]
async fn keep_order_of_each_thread_under_backpressure() {
    const FRAME_COUNT: usize = 2000;
    let ((_, sender), (mut reader, _)) = connect_pair().await;
    let get_payload = |index: usize| Bytes::from(vec![index as u8; index * index % 20_000]);
    for thread in 0..4usize {
        let sender = sender.clone();
        std::thread::spawn(move || {
            for index in 0..FRAME_COUNT {
                let frame = (thread, get_payload(index));
                if thread % 2 == 0 {
                    sender.send(&frame).unwrap();
                } else {
                    sender.enqueue(&frame).unwrap();
                    sender.flush();
                }
            }
        });
    }
    let mut next_indexes = [0; 4];
    while next_indexes != [FRAME_COUNT; 4] {
        let (thread, payload): (usize, Bytes) = reader.receive().await.unwrap();
        assert_eq!(payload, get_payload(next_indexes[thread]));
        next_indexes[thread] += 1;
    }
    sender.wait_for_capacity(0).await;
}

#[tokio::test]
async fn deliver_queued_frames_after_drop() {
    let ((_, sender), (mut reader, _)) = connect_pair().await;
    sender.enqueue("last").unwrap();
    drop(sender);
    assert_eq!(reader.receive::<String>().await.unwrap(), "last");
    assert_eq!(reader.receive::<String>().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn release_waiters_when_other_side_closes() {
    let ((_reader, sender), server) = connect_pair().await;
    sender.send(&Bytes::from(vec![0; 64 << 20])).unwrap();
    drop(server);
    tokio::join!(sender.wait_for_capacity(0), sender.wait_until_closed());
    assert_eq!(sender.send("more").unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test]
async fn refuse_frame_that_a_proxy_duplicates() {
    let security = Security::plaintext();
    let server = security.listen("127.0.0.1:0").await.unwrap();
    let proxy = security.listen("127.0.0.1:0").await.unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let hello = Hello { purpose: Purpose::Client, cluster_id: None };
    let mut upstream = TcpStream::connect(server.local_addr().unwrap()).await.unwrap();
    let connect = jovial_net::connect(&address, &security, &hello);
    let accept = async {
        let incoming = jovial_net::accept(server.accept().await.unwrap().0, &security);
        incoming.await?.welcome(Welcome::default()).await
    };
    let mut downstream = None;
    let forward_handshake = async {
        let downstream = downstream.insert(proxy.accept().await.unwrap().0);
        tokio::io::copy_bidirectional(downstream, &mut upstream).await
    };
    let ((client, _), server) = tokio::select! {
        connections = async { tokio::try_join!(connect, accept) } => connections.unwrap(),
        result = forward_handshake => panic!("the proxy ended: {result:?}"),
    };
    let ((_, sender), (mut reader, _sender)) = (client.split(usize::MAX), server.split(usize::MAX));

    let mut frame = vec![0; sender.send("once").unwrap()];
    downstream.unwrap().read_exact(&mut frame).await.unwrap();
    upstream.write_all(&frame.repeat(2)).await.unwrap();
    assert_eq!(reader.receive::<String>().await.unwrap(), "once");
    assert_eq!(reader.receive::<String>().await.unwrap_err().kind(), ErrorKind::InvalidData);
}
