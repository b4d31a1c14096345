//! The client library: leases, elections, transactions, holds and frontiers.
