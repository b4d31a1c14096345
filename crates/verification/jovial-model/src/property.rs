//! The safety properties that the models check.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Property {
    /// A request's floor or stamp reaches everything that was revealed before it was issued.
    RealTimeOrder,
    /// No request that was sent after the end of its lease was reported takes effect.
    Fencing,
    /// The same for a request that only arrives after that. The protocol does not have this
    /// property.
    FencingOnArrival,
    /// Every stamp of a lease is below those of its successor.
    DisjointEpochs,
    /// A term has one leader.
    SingleLeader,
    /// Nothing that was applied or acknowledged is lost.
    NoAcknowledgedLoss,
    /// After the loss of any one zone, the other replicas can elect a leader.
    ZoneTolerance,
    /// Replicas that apply the same entries have the same state.
    ReplicaAgreement,
    /// No logged command fails an assertion.
    NoPanic,
    /// No update is added below a revealed upper.
    FinalUpper,
    /// The upper that a subscriber has for a table never decreases.
    MonotonicUpper,
    /// A query for the upper returns at least what was announced before it began.
    LinearizableUpper,
    /// A read returns exactly the committed updates of its time range.
    ExactRead,
    /// A latest read whose floor is above the drop of its collection is not served.
    LatestRead,
    /// No write is accepted after the drop of its collection was acknowledged.
    FinalDrop,
    /// A transaction is applied on all of its participants or on none.
    Atomicity,
    AtMostOnce,
    /// A transaction commits only if the keys that it read are unchanged.
    Serializability,
    /// A precondition at a revealed timestamp is not refused as being in the future.
    ValidPrecondition,
    /// An attempt never takes effect if its client or a replica concludes that it had none.
    TrueRefusal,
    /// A granted hold exists, and the since stays at or below what its owner has requested.
    HoldProtection,
    /// A hold is at or above the timestamp that the store has confirmed to its owner.
    ConfirmedDowngrade,
    /// The timestamp of an exact hold is in no gap.
    ReadableHold,
    /// No hold or campaign exists after its release or resignation.
    NoLeak,
    /// A metadata version of a name never identifies other metadata.
    UniqueMetadataVersion,
    /// A stream's transaction commits only if all earlier ones do.
    StreamPrefix,
    /// No transaction of a stream's earlier epoch commits after the stream was opened again.
    StreamFencing,
    /// Some step is enabled while a transaction is unfinished and its process runs.
    NoDeadlock,
    /// No lock is granted ahead of an older request, and no write spoils an older transaction's lock.
    OldestFirst,
}

/// Returns the first property that is paired with `true`.
pub fn find_first<const N: usize>(checks: [(bool, Property); N]) -> Option<Property> {
    checks.into_iter().find_map(|(is_violated, property)| is_violated.then_some(property))
}
