//! Threads for the reads that may need the disk.
//!
//! Scans have their own threads and queue, so a key-range read or a listen never waits for one.
//! Each queue serves its flows in turn, so one tenant's scans delay neither those of another tenant
//! nor the later pages of its own key-range reads.
//!
//! A read is refused once it has waited for half of its timeout, as at a gateway, or for so many writes
//! that it keeps flushed memory. A page is refused while those before it wait for their recipient.

mod fair_queue;
mod metered;

use std::io;
use std::sync::Arc;
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use jovial_core::gateway::{Admission, Flow, Permit};
use jovial_core::{Caller, Input, PlaneKind};
use jovial_proto::data::DataResponse;
use jovial_proto::read::{Query, ReadPage};
use jovial_proto::{Rejection, Response};
use jovial_storage::Engine;
use jovial_types::{Error, ErrorKind, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use self::fair_queue::{FairQueue, QueuedItem};
use self::metered::{MeteredRead, PageCounter, ReadBytes};
use crate::config::get_core_count;
use crate::plane::PlaneMailboxes;
use crate::responder::{MAX_QUEUED_RESPONSE_BYTES, Responder};

/// There is also at most one per core, or a backlog of reads would starve the data thread.
const MAX_SMALL_READ_THREAD_COUNT: usize = 4;
/// Scans get half of the cores, within these bounds.
const MIN_SCAN_THREAD_COUNT: usize = 2;
const MAX_SCAN_THREAD_COUNT: usize = 8;
const QUEUE_CAPACITY: usize = 8192;
/// The pages for other gateways that wait for the data plane. Large ones get half, and a quarter for one gateway.
const MAX_FORWARDED_PAGE_BYTES: usize = 64 << 20;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Where a page goes.
pub enum Reader {
    Client(Responder),
    /// The data plane, which reads a collection that moves, or for another gateway.
    Plane {
        caller: Caller,
        mailboxes: PlaneMailboxes,
        pages: Arc<Admission>,
    },
}

impl Reader {
    pub fn deliver_page(self, result: Result<ReadPage>) {
        match self {
            Self::Client(responder) => _ = responder.respond(convert_page(result)).sender.flush(),
            Self::Plane { caller, mailboxes, pages } => {
                let admission = result.as_ref().ok().zip(caller.gateway).map(|(page, gateway)| {
                    let byte_count = page.chunks.iter().map(|chunk| chunk.rows.byte_count()).sum();
                    pages.admit(gateway.0.into(), byte_count)
                });
                let (result, permit) = match admission.transpose() {
                    Ok(permit) => (result, permit),
                    Err(error) => (Err(error), None),
                };
                mailboxes.send_input(PlaneKind::Data, Input::Page { caller, result, permit });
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

struct QueuedRead {
    read: MeteredRead,
    reader: Reader,
    /// A move has none, and never expires.
    permit: Option<Permit>,
    queued_at: Instant,
}

impl QueuedItem for QueuedRead {
    fn queued_at(&self) -> Instant {
        self.queued_at
    }

    fn is_continuation(&self) -> bool {
        self.read.read.has_cursor()
    }

    fn is_expired(&self) -> bool {
        let is_overdue = |permit: &Permit| {
            self.queued_at.elapsed() >= permit.timeout / 2 || self.read.read.is_outdated()
        };
        self.permit.as_ref().is_some_and(is_overdue)
            || matches!(&self.reader, Reader::Client(it) if it.client.sender.is_closed())
    }
}

/// Moves and narrow listens have no flow, so they share one turn.
type ReadQueue = FairQueue<Option<Flow>, QueuedRead>;

/// The reader whose page each thread is reading, unless it was answered already.
type ActiveReaders = Arc<Mutex<FxHashMap<ThreadId, Option<Reader>>>>;

pub struct ReadPool {
    active_readers: ActiveReaders,
    small_reads: Arc<ReadQueue>,
    scans: Arc<ReadQueue>,
    read_bytes: Arc<Mutex<ReadBytes>>,
    pub forwarded_pages: Arc<Admission>,
}

impl ReadPool {
    pub fn start() -> io::Result<Self> {
        let thread_count = get_core_count().min(MAX_SMALL_READ_THREAD_COUNT);
        let scan_thread_count =
            (get_core_count() / 2).clamp(MIN_SCAN_THREAD_COUNT, MAX_SCAN_THREAD_COUNT);
        let active_readers = ActiveReaders::default();
        Ok(Self {
            small_reads: start_threads("read", thread_count, &active_readers)?,
            scans: start_threads("scan", scan_thread_count, &active_readers)?,
            active_readers,
            read_bytes: Arc::default(),
            forwarded_pages: Arc::new(Admission::new(MAX_FORWARDED_PAGE_BYTES)),
        })
    }

    /// Pins a read whose page counts toward [`Self::take_read_bytes`].
    pub fn pin_read(
        &self,
        engine: &Engine,
        (group, timestamp): (GroupId, Timestamp),
        query: Query,
        is_move: bool,
    ) -> MeteredRead {
        let collections = query.targets.iter().map(|target| target.collection).collect();
        let read = engine.pin_read(group, timestamp, query);
        let counter =
            PageCounter { group, is_move, collections, read_bytes: self.read_bytes.clone() };
        MeteredRead { read, counter }
    }

    pub fn take_read_bytes(&self) -> ReadBytes {
        std::mem::take(&mut self.read_bytes.lock())
    }

    /// Returns whether `thread` is reading a page for this pool.
    pub fn is_reading(&self, thread: ThreadId) -> bool {
        self.active_readers.lock().contains_key(&thread)
    }

    /// Answers every queued and running read as `unavailable`, so that its client asks the new leader.
    pub fn abort_reads(&self) {
        let running =
            Vec::from_iter(self.active_readers.lock().values_mut().filter_map(Option::take));
        let queued = [&self.small_reads, &self.scans].into_iter().flat_map(|it| it.take_all());
        for reader in running.into_iter().chain(queued.map(|it| it.reader)) {
            reader.deliver_page(Err(Error::new(ErrorKind::Unavailable, "the node's disk hangs")));
        }
    }

    /// Answers `overloaded` if the reader's flow has its share of the queue.
    pub fn submit(&self, read: MeteredRead, is_scan: bool, reader: Reader, permit: Option<Permit>) {
        let flow = permit.as_ref().and_then(|permit| permit.flow);
        let queue = if is_scan { &self.scans } else { &self.small_reads };
        let queued = QueuedRead { read, reader, permit, queued_at: Instant::now() };
        if let Err(QueuedRead { reader, .. }) = queue.try_push(flow, queued) {
            let message = format!("too many reads wait for the disk: limit={QUEUE_CAPACITY}");
            reader.deliver_page(Err(Error::overloaded(message, RETRY_AFTER)));
        }
    }
}

fn start_threads(
    name: &str,
    thread_count: usize,
    active_readers: &ActiveReaders,
) -> io::Result<Arc<ReadQueue>> {
    let queue = Arc::new(ReadQueue::new(QUEUE_CAPACITY));
    for queue in std::iter::repeat_n(queue.clone(), thread_count) {
        let active_readers = active_readers.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let thread = std::thread::current().id();
            loop {
                let QueuedRead { read, mut reader, permit: _permit, queued_at } = match queue.pop()
                {
                    Ok(queued) => queued,
                    Err(QueuedRead { reader, queued_at, .. }) => {
                        let wait = queued_at.elapsed();
                        let message =
                            format!("the read waited too long for the disk: wait={wait:.1?}");
                        reader.deliver_page(Err(Error::overloaded(message, RETRY_AFTER)));
                        continue;
                    }
                };
                let admission = match &mut reader {
                    Reader::Client(responder) => {
                        responder.started_at += queued_at.elapsed();
                        check_congestion(responder)
                    }
                    Reader::Plane { .. } => Ok(()),
                };
                active_readers.lock().insert(thread, Some(reader));
                let page = admission.and_then(|()| read.read_page());
                let reader = active_readers.lock().remove(&thread).flatten();
                if let Some(reader) = reader {
                    reader.deliver_page(page);
                }
            }
        })?;
    }
    Ok(queue)
}
