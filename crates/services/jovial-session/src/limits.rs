//! Limits on callers. Input past a size is `invalid`, and a call past a capacity is `overloaded`.

use std::time::Duration;

/// The largest gRPC message, HTTP request body, or line of a streamed HTTP request.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The most request bytes of all calls in progress. A stream counts as one message at most.
pub const MAX_BUFFERED_REQUEST_BYTES: usize = 128 << 20;
/// The same for the calls that renew or release a handle, which no other call can take. It admits one
/// call for each lease and each hold.
pub const MAX_BUFFERED_RENEWAL_BYTES: usize = (MAX_LEASES + MAX_HANDLES) * CALL_OVERHEAD_BYTES;
/// What a call counts toward `MAX_BUFFERED_REQUEST_BYTES` before it has sent anything.
pub const CALL_OVERHEAD_BYTES: usize = 8 << 10;
/// The most bytes of one HTTP/2 request that arrive before the call reads them.
pub const STREAM_WINDOW_BYTES: usize = 1 << 20;
/// The most bytes that commits and catalog changes keep beyond their request bytes: decoded entries,
/// conditions and names.
pub const MAX_WRITE_STATE_BYTES: usize = 256 << 20;
/// The most bytes that reads, listens and holds keep: their targets, and the first pages of reads.
pub const MAX_READ_STATE_BYTES: usize = 256 << 20;
/// What each target, condition or name counts toward those limits, without its keys.
pub const TARGET_OVERHEAD_BYTES: usize = 256;
/// The most bytes of the pages that reads of several pages have in flight.
pub const MAX_SCAN_BYTES: usize = 192 << 20;
/// The most bytes of the pages that listens have in flight. Further listens with large batches wait.
pub const MAX_LISTEN_BYTES: usize = 128 << 20;
/// A read or a batch of a listen up to this size is served whatever waits for other callers.
pub const SMALL_RESPONSE_BYTES: usize = 32 << 10;
/// While more bytes wait in connections for callers to read them, no large response is begun.
pub const MAX_UNSENT_RESPONSE_BYTES: usize = 128 << 20;
/// The size at which a message of a read or a listen ends.
pub const PAGE_BYTES: usize = 256 << 10;
/// Further connections wait in the listen backlog. A low descriptor limit lowers it.
pub const MAX_CONNECTIONS: usize = 4096;
/// The most listens, watches and reads of several pages in progress.
pub const MAX_STREAMS: usize = 1024;
/// A listen counts as one stream for each this many partitions, since it buffers pages of each.
pub const PARTITIONS_PER_STREAM: usize = 3;
/// The most lists of collections or views that run or wait.
pub const MAX_LISTINGS: usize = 64;
/// The most lists of collections that are being built, each of which is in memory whole.
pub const MAX_RUNNING_LISTINGS: usize = 2;
/// The most calls on views that run, each of which has the outlines of up to all views in memory.
pub const MAX_RUNNING_VIEW_CALLS: usize = 8;
/// The most bytes that calls on single savepoints keep for their collections. Further calls wait.
pub const MAX_SAVEPOINT_STATE_BYTES: usize = 128 << 20;
/// The most holds, and separately the most reservations.
pub const MAX_HANDLES: usize = 16_384;
/// The most `CommitOrdered` calls. Each may buffer one message outside `MAX_BUFFERED_REQUEST_BYTES`.
pub const MAX_ORDERED_STREAMS: usize = 64;
/// The most bytes of their transactions that have no outcome. Further messages wait.
pub const MAX_ORDERED_BYTES: usize = 256 << 20;
/// The most leases, leaderships and waiting campaigns of callers.
pub const MAX_LEASES: usize = 4096;
/// The most leases and leaderships of tenants that the authority has not released, ended ones included.
/// One tenant's share in 30 sessions is below the 50,000 that their common credential can have there.
pub const MAX_UNRELEASED_LEASES: usize = 6400;
/// One tenant's credentials can take this fraction of each capacity.
pub const TENANT_SHARE_DIVISOR: usize = 4;
/// The most targets of a read or a listen, and the most collections of a hold.
pub const MAX_TARGETS: usize = 4096;
/// The most collections that one call creates, drops, watches or holds under a lease.
pub const MAX_CHANGED_COLLECTIONS: usize = 200_000;

/// A hold that is not renewed, or a stream that is not read, is released after this long.
pub const CALLER_TIMEOUT: Duration = Duration::from_secs(20);
/// A request whose next bytes take longer than this is cancelled.
pub const REQUEST_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
