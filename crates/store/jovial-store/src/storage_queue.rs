//! Runs a plane's storage commands and pins its reads, in the order of its outputs.
//!
//! A write to a memtable misses the CPU's cache several times, so a large batch goes to the `apply`
//! thread. A small one runs on the plane's thread, where it costs less than a wake-up.
//!
//! Checkpoints pass through the queue too. If the thread falls behind, the Raft logs therefore
//! reach their memory limit and refuse new rows, which bounds the queue.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::Caller;
use jovial_core::gateway::Permit;
use jovial_core::storage::StorageCommand;
use jovial_proto::read::Query;
use jovial_types::{GroupId, Timestamp};
use tokio::sync::oneshot;

use crate::member::Member;
use crate::offload::{BatchQueue, take_items};
use crate::reads::{self, Reader};
use crate::responder::ClientHandle;

/// About a millisecond of work.
const MAX_INLINE_TASK_COUNT: usize = 256;
/// While the data thread is busy.
const MAX_BUSY_INLINE_TASK_COUNT: usize = 64;
/// The memory that this many writes touch stays in the CPU's cache.
const PREFETCHED_TASK_COUNT: usize = 64;
/// A batch reads cached ranges for this long. It leaves the rest to the read threads, which serve tenants in turn.
const MAX_CACHED_READ_TIME: Duration = Duration::from_millis(1);

pub enum StorageTask {
    Command(GroupId, StorageCommand),
    Read(Box<ReadTask>),
    /// Is answered after all earlier tasks.
    Barrier(oneshot::Sender<()>),
}

pub struct ReadTask {
    pub reader: Reader,
    pub group: GroupId,
    pub timestamp: Timestamp,
    pub query: Query,
    pub permit: Option<Permit>,
}

/// Runs `tasks` in order. Passes the clients that need a flush to `handle_client`.
fn run_tasks(
    member: &Member,
    tasks: &mut Vec<StorageTask>,
    mut handle_client: impl FnMut(Arc<ClientHandle>),
) {
    let (mut tasks, mut read_time) = (tasks.drain(..), Duration::ZERO);
    while let Some(window) = tasks.as_slice().chunks(PREFETCHED_TASK_COUNT).next() {
        let get_group = |task: &StorageTask| task.get_command().map(|(group, _)| group);
        for run in window.chunk_by(|left, right| get_group(left) == get_group(right)) {
            if let Some(group) = get_group(&run[0]) {
                let commands = run.iter().filter_map(|task| Some(task.get_command()?.1));
                member.engine.prefetch_commands(group, commands);
            }
        }
        let window = tasks.by_ref().take(PREFETCHED_TASK_COUNT);
        window.filter_map(|task| task.run(member, &mut read_time)).for_each(&mut handle_client);
    }
}

impl StorageTask {
    fn get_command(&self) -> Option<(GroupId, &StorageCommand)> {
        match self {
            Self::Command(group, command) => Some((*group, command)),
            Self::Read(_) | Self::Barrier(_) => None,
        }
    }

    /// Returns the client for which it queued a response. The caller flushes its sender.
    fn run(self, member: &Member, cached_read_time: &mut Duration) -> Option<Arc<ClientHandle>> {
        match self {
            Self::Command(group, StorageCommand::SendSnapshot { to, is_optional, header }) => {
                let source = member.engine.open_snapshot(group);
                member.snapshots.start_transfer(group, to, is_optional, header, source)
            }
            Self::Command(group, StorageCommand::SendDamagedCopy { to }) => {
                let source = member.engine.open_damaged_copy(group);
                member.snapshots.start_transfer(group, to, false, Default::default(), source)
            }
            Self::Command(group, command) => member.engine.execute(group, command),
            Self::Read(read) => return read.start(member, cached_read_time),
            Self::Barrier(sender) => _ = sender.send(()),
        }
        None
    }
}

impl ReadTask {
    fn start(self, member: &Member, cached_read_time: &mut Duration) -> Option<Arc<ClientHandle>> {
        let is_scan = self.query.is_scan();
        let is_move =
            matches!(self.reader, Reader::Plane { caller: Caller { gateway: None, .. }, .. });
        let read = member.reads.pin_read(
            &member.engine,
            (self.group, self.timestamp),
            self.query,
            is_move,
        );
        let mut find_cached_page = || {
            let started_at = (*cached_read_time < MAX_CACHED_READ_TIME).then(Instant::now)?;
            let page = read.find_cached_page();
            *cached_read_time += started_at.elapsed();
            page
        };
        let page = if !is_move && read.is_cheap() {
            read.read_page()
        } else if !is_move && let Some(page) = find_cached_page() {
            Ok(page)
        } else {
            member.reads.submit(read, is_scan, self.reader, self.permit);
            return None;
        };
        match self.reader {
            Reader::Client(responder) => {
                let page = reads::check_congestion(&responder).and(page);
                Some(responder.respond(reads::convert_page(page)))
            }
            reader => {
                reader.deliver_page(page);
                None
            }
        }
    }
}

pub struct StorageQueue {
    member: Arc<Member>,
    batch: Vec<StorageTask>,
    submitted: BatchQueue<Vec<StorageTask>>,
}

impl StorageQueue {
    pub fn start(member: Arc<Member>) -> io::Result<Self> {
        let shared = member.clone();
        let submitted = BatchQueue::start("apply", move |batches: &mut Vec<Vec<StorageTask>>| {
            for mut batch in batches.drain(..) {
                // The first flush of a client writes all its pages of the batch.
                let mut clients = Vec::new();
                run_tasks(&shared, &mut batch, |client| clients.push(client));
                clients.into_iter().for_each(|client| _ = client.sender.flush());
            }
            Duration::MAX
        })?;
        Ok(Self { member, batch: Vec::new(), submitted })
    }

    /// Queues `task` until the next [`Self::flush`].
    pub fn push(&mut self, task: StorageTask) {
        self.batch.push(task);
    }

    /// Runs or submits the queued tasks. Passes the clients that need a flush to `handle_client`.
    pub fn flush(&mut self, should_offload: bool, handle_client: impl FnMut(Arc<ClientHandle>)) {
        if self.batch.is_empty() {
            return;
        }
        let max_count =
            if should_offload { MAX_BUSY_INLINE_TASK_COUNT } else { MAX_INLINE_TASK_COUNT };
        if self.submitted.is_idle() && self.batch.len() <= max_count {
            return run_tasks(&self.member, &mut self.batch, handle_client);
        }
        self.submitted.push(take_items(&mut self.batch));
    }
}
