//! The history checker, which shares no logic with the system.
