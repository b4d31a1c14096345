//! Framed, versioned and authenticated connections.
