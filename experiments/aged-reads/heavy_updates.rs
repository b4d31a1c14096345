//! Replaces random rows of one table at a fixed rate, in real time and with the engine's own threads,
//! and prints the size of its directory. `build.sh` compiles it as a module of `jovial-storage`.

use std::time::{Duration, Instant};

use jovial_core::storage::{Checkpoint, StorageCommand};
use jovial_types::{CollectionId, GroupId, RowsBuilder, Timestamp};
use rand::prelude::*;

use crate::aged_reads::read_setting;
use crate::{Engine, Options};

const VALUE_BYTES: usize = 1012;
const BATCH_COUNT_PER_MIB: u64 = 8;
const ROWS_PER_BATCH: usize = 128;
const CHECKPOINT_MIB: u64 = 16;
const SINCE_LAG_MICROS: u64 = 2_000_000;

/// `LIVE_MIB` is the size of the table, and `MIB_PER_SEC` the rate of insertions and retractions.
pub fn run_benchmark() {
    let directory = std::env::temp_dir().join(format!("heavy-updates-{}", std::process::id()));
    let (engine, _) = Engine::open(&directory, Options::default(), |_| {}).unwrap();
    let (group, collection, mut random) = (GroupId(2), CollectionId(1), SmallRng::seed_from_u64(1));
    let batches_per_sec = read_setting("MIB_PER_SEC", 78.0) as u64 * BATCH_COUNT_PER_MIB;
    let (row_count, mut versions) = (read_setting("LIVE_MIB", 400.0) as usize * 1024, Vec::new());
    let started_at = Instant::now();
    for batch in 1..=read_setting("SECONDS_OF_LOAD", 120.0) as u64 * batches_per_sec {
        let micros = batch * 1_000_000 / batches_per_sec;
        std::thread::sleep(Duration::from_micros(micros).saturating_sub(started_at.elapsed()));
        while engine.write_pressure().is_some() {
            std::thread::sleep(Duration::from_millis(10));
        }
        let mut rows = RowsBuilder::default();
        while rows.byte_count() < ROWS_PER_BATCH * VALUE_BYTES {
            let is_loaded = versions.len() == row_count;
            let key = if is_loaded { random.random_range(0..row_count) } else { versions.len() };
            match versions.get_mut(key) {
                Some(version) => {
                    rows.push(&key.to_be_bytes(), &[*version; VALUE_BYTES], -1);
                    *version = u8::wrapping_add(*version, 1);
                }
                None => versions.push(0),
            }
            rows.push(&key.to_be_bytes(), &[versions[key]; VALUE_BYTES], 1);
        }
        let (timestamp, rows) = (Timestamp(micros), rows.finish());
        engine.execute(group, StorageCommand::Write { collection, timestamp, rows });
        if batch % (CHECKPOINT_MIB * BATCH_COUNT_PER_MIB) == 0 {
            let since = Timestamp(micros.saturating_sub(SINCE_LAG_MICROS));
            engine.execute(group, StorageCommand::AdvanceSinces(vec![(collection, since)]));
            let checkpoint = Checkpoint { index: batch, metadata: "".into(), state: "".into() };
            engine.execute(group, StorageCommand::Checkpoint(checkpoint));
        }
        if batch % (5 * batches_per_sec) == 0 {
            let files = std::fs::read_dir(&directory).unwrap().flatten();
            let byte_count: u64 = files.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
            let statistics = engine.statistics();
            println!(
                "elapsed_secs={} disk_mib={} file_count={} flushed_mib={} merged_mib={}",
                started_at.elapsed().as_secs(),
                byte_count >> 20,
                statistics.file_count,
                statistics.flushed_bytes >> 20,
                statistics.compacted_bytes >> 20
            );
        }
    }
    drop(engine);
    std::fs::remove_dir_all(directory).unwrap();
}
