//! Threads for the reads that may need the disk.
//!
//! Scans have their own threads and queue, so a key-range read or a listen never waits for one.

use std::io;
use std::time::Duration;

use crossbeam_channel::{Sender, TrySendError};
use jovial_core::{Input, PlaneKind};
use jovial_proto::data::DataResponse;
use jovial_proto::read::{Query, ReadPage};
use jovial_proto::{Rejection, Response};
use jovial_storage::PinnedRead;
use jovial_types::{Error, Result};

use crate::plane::PlaneMailboxes;
use crate::responder::{MAX_QUEUED_RESPONSE_BYTES, Responder};

const SMALL_READ_THREAD_COUNT: usize = 4;
const SCAN_THREAD_COUNT: usize = 2;
const QUEUE_CAPACITY: usize = 4096;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Where a page goes.
pub enum Reader {
    Client(Responder),
    /// The data plane, which reads a collection that moves.
    Plane {
        request_id: u64,
        mailboxes: PlaneMailboxes,
    },
}

impl Reader {
    fn read_page(self, read: PinnedRead) {
        let page = match &self {
            Self::Client(responder) => check_congestion(responder).and_then(|()| read.read_page()),
            Self::Plane { .. } => read.read_page(),
        };
        self.deliver_page(page);
    }

    fn deliver_page(self, result: Result<ReadPage>) {
        match self {
            Self::Client(responder) => drop(responder.respond(convert_page(result)).sender.flush()),
            Self::Plane { request_id, mailboxes } => {
                mailboxes.send_input(PlaneKind::Data, Input::Page { request_id, result });
            }
        }
    }
}

/// Refuses to read for a client that does not take its responses.
pub fn check_congestion(responder: &Responder) -> Result<()> {
    if responder.client.sender.queued_bytes() > MAX_QUEUED_RESPONSE_BYTES {
        return Err(Error::overloaded(
            "the client has not received its earlier responses",
            RETRY_AFTER,
        ));
    }
    Ok(())
}

pub fn convert_page(page: Result<ReadPage>) -> Result<Response, Rejection> {
    page.map(|page| Response::Data(DataResponse::Page(page))).map_err(Rejection::Failed)
}

/// Returns whether `query` probably fills its page.
pub fn is_scan(query: &Query) -> bool {
    let is_unbounded = query.targets.iter().any(|target| target.range.end.is_none());
    query.cursor.is_some() || (is_unbounded && query.updates_after.is_none())
}

pub struct ReadPool {
    small_reads: Sender<(PinnedRead, Reader)>,
    scans: Sender<(PinnedRead, Reader)>,
}

impl ReadPool {
    pub fn start() -> io::Result<Self> {
        Ok(Self {
            small_reads: start_threads("read", SMALL_READ_THREAD_COUNT)?,
            scans: start_threads("scan", SCAN_THREAD_COUNT)?,
        })
    }

    /// Answers `overloaded` if the queue is full.
    pub fn submit(&self, read: PinnedRead, is_scan: bool, reader: Reader) {
        let queue = if is_scan { &self.scans } else { &self.small_reads };
        if let Err((_, reader)) = queue.try_send((read, reader)).map_err(TrySendError::into_inner) {
            let message = format!("too many reads wait for the disk: limit={QUEUE_CAPACITY}");
            reader.deliver_page(Err(Error::overloaded(message, RETRY_AFTER)));
        }
    }
}

fn start_threads(name: &str, thread_count: usize) -> io::Result<Sender<(PinnedRead, Reader)>> {
    let (sender, receiver) = crossbeam_channel::bounded::<(PinnedRead, Reader)>(QUEUE_CAPACITY);
    for receiver in std::iter::repeat_n(receiver, thread_count) {
        let serve = move || receiver.into_iter().for_each(|(read, reader)| reader.read_page(read));
        std::thread::Builder::new().name(name.into()).spawn(serve)?;
    }
    Ok(sender)
}
