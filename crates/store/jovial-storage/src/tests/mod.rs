//! Tests on a simulated disk. They run each background step themselves, so a seed replays exactly.

#[cfg(test)]
mod archive;
#[cfg(test)]
mod counts;
#[cfg(test)]
mod erasure;
#[cfg(test)]
mod faults;
pub mod fuzzing;
mod harness;
#[cfg(test)]
mod key_indexes;
#[cfg(test)]
mod live_size;
mod model;
#[cfg(test)]
mod pages;
#[cfg(test)]
mod random_commands;
#[cfg(test)]
mod salvage;
#[cfg(test)]
mod shared_files;
mod simulated_disk;
#[cfg(test)]
mod space;
#[cfg(test)]
mod splits;
#[cfg(test)]
mod threads;
