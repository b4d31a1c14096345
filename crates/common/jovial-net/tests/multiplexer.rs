//! Channels over a loopback connection.

mod common;

use std::io::ErrorKind;
use std::time::Duration;

use jovial_net::{Channel, Multiplexer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

const MAX_CHANNEL_COUNT: usize = 64;

struct Pair {
    opener: Multiplexer,
    acceptor: Multiplexer,
    accepted: mpsc::UnboundedReceiver<Channel>,
}

impl Pair {
    async fn connect() -> Self {
        let (client, server) = common::connect_pair().await;
        let (opener, reader) = Multiplexer::start(client, MAX_CHANNEL_COUNT, &Handle::current());
        tokio::spawn(reader.serve_opened_channels());
        let (acceptor, reader) = Multiplexer::start(server, MAX_CHANNEL_COUNT, &Handle::current());
        let (sender, accepted) = mpsc::unbounded_channel();
        tokio::spawn(reader.accept_channels(move |channel| drop(sender.send(channel))));
        Self { opener, acceptor, accepted }
    }

    async fn open_channel(&mut self) -> (Channel, Channel) {
        (self.opener.open_channel().unwrap(), self.accepted.recv().await.unwrap())
    }
}

fn build_payload(seed: usize, byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| ((index + seed) % 251) as u8).collect()
}

async fn read_to_end(mut channel: Channel) -> Vec<u8> {
    let mut bytes = Vec::new();
    channel.read_to_end(&mut bytes).await.unwrap();
    bytes
}

#[tokio::test]
async fn deliver_every_byte_through_spliced_channels() {
    let (mut first, mut second) = (Pair::connect().await, Pair::connect().await);
    second.acceptor.share_send_interval(Duration::from_millis(5));
    let mut transfers = tokio::task::JoinSet::new();
    for seed in 0..16 {
        let ((client, downstream), (upstream, server)) =
            (first.open_channel().await, second.open_channel().await);
        tokio::spawn(downstream.splice(upstream, [drop; 2]));
        let (mut writer, reader) = if seed % 2 == 0 { (client, server) } else { (server, client) };
        let expected = build_payload(seed, seed.pow(4) * 40);
        let payload = expected.clone();
        tokio::spawn(async move { writer.write_all(&payload).await.unwrap() });
        transfers.spawn(async move { assert!(read_to_end(reader).await == expected) });
    }
    transfers.join_all().await;
    let multiplexers = [first.opener, first.acceptor, second.opener, second.acceptor];
    while multiplexers.iter().any(|multiplexer| multiplexer.channel_count() > 0) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn block_only_writer_of_unread_channel() {
    let mut pair = Pair::connect().await;
    let (mut blocked, unread) = pair.open_channel().await;
    let payload = build_payload(0, 4 << 20);
    let expected = payload.clone();
    let writer = tokio::spawn(async move { blocked.write_all(&payload).await.unwrap() });
    let (mut left, mut right) = pair.open_channel().await;
    for byte in 0..100 {
        left.write_u8(byte).await.unwrap();
        assert_eq!(right.read_u8().await.unwrap(), byte);
    }
    assert!(!writer.is_finished());
    assert!(read_to_end(unread).await == expected);
}

#[tokio::test]
async fn end_channels_with_connection() {
    let mut pair = Pair::connect().await;
    let (mut channel, _accepted) = pair.open_channel().await;
    assert!(pair.opener.probe(Duration::from_millis(10), 6000).await);
    pair.acceptor.close();
    assert_eq!(channel.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    assert_eq!(channel.write_u8(0).await.unwrap_err().kind(), ErrorKind::BrokenPipe);
    assert!(pair.opener.open_channel().is_err());
    assert!(!pair.opener.probe(Duration::from_millis(1), 2).await);
}

#[tokio::test]
async fn refuse_channel_over_limit_and_keep_others() {
    let mut pair = Pair::connect().await;
    let (mut left, mut right) = pair.open_channel().await;
    let others: Vec<_> = std::iter::from_fn(|| pair.opener.open_channel().ok()).collect();
    assert_eq!(others.len() + 1, MAX_CHANNEL_COUNT / 2);
    left.write_u8(7).await.unwrap();
    assert_eq!(right.read_u8().await.unwrap(), 7);
}
