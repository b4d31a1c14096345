//! The store node: threads, sockets and disks around the state machines.
