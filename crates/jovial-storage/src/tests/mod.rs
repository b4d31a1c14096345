//! Tests on a simulated disk. They run each background step themselves, so a seed replays exactly.

mod archive;
mod faults;
mod harness;
mod model;
mod random_commands;
mod simulated_disk;
mod space;
mod threads;
