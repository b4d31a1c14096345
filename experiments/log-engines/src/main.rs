//! Times synced appends: `cargo run --release -- DIRECTORY`.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Instant;

use nix::fcntl::OFlag;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use raft::eraftpb::Entry;
use raft_engine::{Config, Engine, LogBatch, MessageExt, ReadableSize};

const FILE_BYTES: usize = 64 << 20;
const BLOCK_BYTES: usize = 4096;

#[derive(Clone, Copy)]
struct Shape {
    group_count: u64,
    entries_per_group: u64,
    entry_bytes: usize,
    batch_count: u64,
}

struct RaftEntry;

impl MessageExt for RaftEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

fn get_cpu_micros() -> i64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    usage.user_time().num_microseconds() + usage.system_time().num_microseconds()
}

fn measure(name: &str, shape: Shape, mut write_batch: impl FnMut(u64)) {
    let start_cpu = get_cpu_micros();
    let time_batch = |batch| {
        let start = Instant::now();
        write_batch(batch);
        start.elapsed().as_micros()
    };
    let mut micros: Vec<u128> = (0..shape.batch_count).map(time_batch).collect();
    let cpu = (get_cpu_micros() - start_cpu) / shape.batch_count as i64;
    micros.sort_unstable();
    println!("  {name:<22} p50={:>5} p99={:>6} cpu={cpu:>5} us", micros[micros.len() / 2], micros[micros.len() * 99 / 100]);
}

fn measure_engine(directory: &Path, shape: Shape, is_prefilled: bool) {
    let directory = tempfile::tempdir_in(directory).unwrap();
    let config = Config {
        dir: directory.path().display().to_string(),
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize::mb(16),
        prefill_for_recycle: is_prefilled,
        prefill_limit: Some(ReadableSize::mb(64)),
        ..Config::default()
    };
    let engine = Engine::open(config).unwrap();
    let mut batch = LogBatch::default();
    if is_prefilled {
        // The first file is never a prefilled one.
        batch.put(0, b"padding".to_vec(), vec![1; 16 << 20]).unwrap();
        engine.write(&mut batch, true).unwrap();
    }
    let entry = Entry { data: vec![7; shape.entry_bytes].into(), ..Entry::default() };
    measure(if is_prefilled { "raft-engine, prefilled" } else { "raft-engine" }, shape, |number| {
        for group in 1..=shape.group_count {
            let indexes = (1..=shape.entries_per_group).map(|offset| number * shape.entries_per_group + offset);
            let entries: Vec<Entry> = indexes.map(|index| Entry { index, ..entry.clone() }).collect();
            batch.add_entries::<RaftEntry>(group, &entries).unwrap();
            batch.put(group, b"state".to_vec(), vec![1; 16]).unwrap();
        }
        engine.write(&mut batch, true).unwrap();
    });
}

fn measure_file(directory: &Path, shape: Shape, is_direct: bool) {
    let directory = tempfile::tempdir_in(directory).unwrap();
    let path = directory.path().join("segment");
    let zeroed = File::create(&path).unwrap();
    (0..FILE_BYTES).step_by(BLOCK_BYTES).for_each(|offset| zeroed.write_all_at(&[0; BLOCK_BYTES], offset as u64).unwrap());
    zeroed.sync_all().unwrap();
    let flags = if is_direct { OFlag::O_DIRECT | OFlag::O_DSYNC } else { OFlag::empty() };
    let file = OpenOptions::new().write(true).custom_flags(flags.bits()).open(&path).unwrap();
    let data = vec![7; shape.entry_bytes];
    let batch_bytes = (shape.group_count * shape.entries_per_group) as usize * shape.entry_bytes;
    let write_bytes = if is_direct { batch_bytes.next_multiple_of(BLOCK_BYTES) } else { batch_bytes };
    let mut allocation = vec![0u8; write_bytes + BLOCK_BYTES];
    let padding = allocation.as_ptr().align_offset(BLOCK_BYTES);
    let buffer = &mut allocation[padding..][..write_bytes];
    measure(if is_direct { "zeroed, O_DIRECT|DSYNC" } else { "zeroed, fdatasync" }, shape, |number| {
        buffer.chunks_exact_mut(shape.entry_bytes).for_each(|chunk| chunk.copy_from_slice(&data));
        std::hint::black_box(crc32fast::hash(buffer));
        file.write_all_at(buffer, (number as usize * write_bytes % FILE_BYTES) as u64).unwrap();
        if !is_direct {
            file.sync_data().unwrap();
        }
    });
}

fn main() {
    let directory = std::env::args().nth(1).expect("usage: log-engines DIRECTORY");
    let directory = Path::new(&directory);
    let small = Shape { group_count: 2, entries_per_group: 1, entry_bytes: 800, batch_count: 1500 };
    let large = Shape { group_count: 16, entries_per_group: 10, entry_bytes: 800, batch_count: 400 };
    for shape in [small, large] {
        for _ in 0..3 {
            println!("{} groups x {} entries x {} bytes", shape.group_count, shape.entries_per_group, shape.entry_bytes);
            measure_engine(directory, shape, false);
            measure_engine(directory, shape, true);
            measure_file(directory, shape, false);
            measure_file(directory, shape, true);
        }
    }
}
