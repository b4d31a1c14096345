//! Frames over a loopback connection.

mod common;

use std::io::ErrorKind;

use bytes::Bytes;
use jovial_net::{FrameReader, FrameSender};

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
