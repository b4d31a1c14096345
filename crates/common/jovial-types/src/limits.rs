//! Size limits. Input past one is refused as `invalid`.

/// The longest key.
pub const MAX_KEY_BYTES: usize = 8 << 10;
/// The longest key and value of one row, together.
pub const MAX_ROW_BYTES: usize = 1 << 20;
/// The most row data in one request. Larger transactions and appends are staged in chunks.
pub const MAX_REQUEST_ROW_BYTES: usize = 4 << 20;
/// The most row data in one staged transaction or append.
pub const MAX_STAGED_BYTES: u64 = 2 << 30;
/// The most collections that one transaction writes or has preconditions on.
pub const MAX_TRANSACTION_COLLECTIONS: usize = 4096;
/// The most targets in one request of a read. The client library divides a read with more.
pub const MAX_READ_TARGETS: usize = 4096;
/// The most ranges that a snapshot is split into.
pub const MAX_SPLIT_COUNT: u32 = 1024;
/// The longest bound between two such ranges, so keys that share a longer prefix stay together.
pub const MAX_SPLIT_KEY_BYTES: usize = 256;
/// The most key ranges that one transaction requires to be unchanged.
pub const MAX_PRECONDITIONS: usize = 4096;
/// The most collections of a commit at a node: those of a transaction, and the table of its idempotency key.
pub const MAX_COMMIT_COLLECTIONS: usize = MAX_TRANSACTION_COLLECTIONS + 1;
/// The most preconditions of a commit at a node: those of a transaction, its idempotency key and its attempt.
pub const MAX_COMMIT_PRECONDITIONS: usize = MAX_PRECONDITIONS + 2;
/// The longest metadata of a collection.
pub const MAX_METADATA_BYTES: usize = 64 << 10;
/// The longest name of a tenant, collection or role.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest frame from a client.
pub const MAX_FRAME_BYTES: usize = 8 << 20;
/// The most collections of one partition in a change of holds, or in an opening of write handles.
pub const MAX_MUTATION_COLLECTIONS: usize = 65_536;
/// The most metadata of one tenant in one partition.
pub const MAX_TENANT_METADATA_BYTES: usize = 8 << 20;
/// The most metadata in one partition.
pub const MAX_PARTITION_METADATA_BYTES: usize = 16 << 20;
/// The most holds on one tenant's collections in one partition.
pub const MAX_TENANT_HOLDS: usize = 2 << 20;
/// The most holds in one partition.
pub const MAX_PARTITION_HOLDS: usize = 4 << 20;
/// The longest lag of a trailing hold.
pub const MAX_HOLD_LAG: std::time::Duration = std::time::Duration::from_hours(30 * 24);
/// The most outcomes of attempts that one partition keeps for a lease.
pub const MAX_LEASE_OUTCOMES: usize = 1 << 20;
/// The most uncommitted stages of a lease on one tenant's collections in one partition.
pub const MAX_LEASE_STAGES: usize = 16_384;

/// The longest time for which one request keeps a partition's dropped collections.
pub const MAX_DELETION_DELAY: std::time::Duration = std::time::Duration::from_secs(20);
