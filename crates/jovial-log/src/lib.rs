//! The write-ahead log and its sync marker.
