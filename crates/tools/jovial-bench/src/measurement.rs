//! The file in which each client process records its latencies and frontier arrivals.
//!
//! A file is [`MAGIC`] and then `postcard` values. A killed process can leave an incomplete last
//! value, which ends the file. Collections are numbered as in [`crate::generator::Layout`].

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use jovial_types::ErrorKind;
use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// Ends with the version of the format.
const MAGIC: &[u8] = b"JOVIALME2";
pub const FILE_EXTENSION: &str = "measurements";

/// A call other than a session's transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationKind {
    LatestRangeRead,
    HistoricalRangeRead,
    FullScan,
    LargeTableRangeRead,
    LargeTableScan,
    Append,
    AcquireHolds,
    DowngradeHolds,
    EpochWrite,
}

impl OperationKind {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::LatestRangeRead => "latest range read",
            Self::HistoricalRangeRead => "historical range read",
            Self::FullScan => "full scan",
            Self::LargeTableRangeRead => "large table range read",
            Self::LargeTableScan => "large table scan",
            Self::Append => "append",
            Self::AcquireHolds => "acquire holds",
            Self::DowngradeHolds => "downgrade holds",
            Self::EpochWrite => "epoch write",
        }
    }

    pub fn is_range_read(self) -> bool {
        self.is_read() && self != Self::FullScan
    }

    /// Returns whether the call is part of the workload's `[reads]`.
    pub fn is_read(self) -> bool {
        self <= Self::LargeTableRangeRead
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Measurement {
    /// `result` has the commit timestamp.
    Transaction {
        scheduled_time: Micros,
        latency: Micros,
        result: Result<u64, ErrorKind>,
        tables: Vec<u32>,
        is_conditional: bool,
        is_multi_partition: bool,
    },
    Operation {
        kind: OperationKind,
        scheduled_time: Micros,
        latency: Micros,
        error: Option<ErrorKind>,
        /// Whether it is an append without rows, or a read that returned none.
        is_empty: bool,
    },
    /// A listener has every update of `table` below `upper`.
    ListenUpper {
        time: Micros,
        table: u32,
        upper: u64,
    },
    /// The tables that later `Frontier` values of `partition` cover.
    PartitionTables {
        partition: u32,
        tables: Vec<u32>,
    },
    Frontier {
        time: Micros,
        partition: u32,
        table_upper: u64,
        lagging_tables: Vec<(u32, u64)>,
    },
    /// The controller has an upper for every table that it watches.
    WatchStarted {
        time: Micros,
    },
    /// The controller goes on watching only until it has seen the commits acknowledged by `time`.
    WatchEnding {
        time: Micros,
    },
    HoldsAcquired {
        time: Micros,
        lease: u64,
        hold_count: u64,
    },
    /// The requested holds on the sampled collections.
    HoldSinces {
        time: Micros,
        lease: u64,
        sinces: Vec<(u32, u64)>,
    },
    LeaseLost {
        time: Micros,
        lease: u64,
    },
    /// A write or a hold change under an epoch that has ended, which a node answered.
    FencedCall {
        is_refused: bool,
    },
    /// A read of whole collections after the run.
    Audit {
        collection_count: u64,
        is_complete: bool,
    },
    /// The CPU time since the previous value.
    CpuUsage {
        time: Micros,
        cpu_micros: Micros,
    },
}

pub struct MeasurementWriter(BufWriter<File>);

impl MeasurementWriter {
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = File::create_new(path)?;
        file.write_all(MAGIC)?;
        Ok(Self(BufWriter::with_capacity(64 << 10, file)))
    }

    pub fn write(&mut self, measurement: &Measurement) -> io::Result<()> {
        postcard::to_io(measurement, &mut self.0).map(drop).map_err(io::Error::other)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Calls `visit` with each value in `path`. A process that was killed at once may have no file.
pub fn read_measurements(path: &Path, mut visit: impl FnMut(Measurement)) -> Result<()> {
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let mut remaining = match bytes.strip_prefix(MAGIC) {
        Some(remaining) => remaining,
        None if bytes.is_empty() => return Ok(()),
        None => bail!("{} has an unknown format or version", path.display()),
    };
    loop {
        match postcard::take_from_bytes(remaining) {
            Ok((measurement, rest)) => {
                visit(measurement);
                remaining = rest;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(()),
            Err(error) => bail!("{} is malformed: {error}", path.display()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignore_incomplete_last_value() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("session.measurements");
        let measurement = Measurement::LeaseLost { time: 1 << 40, lease: 7 };
        let mut writer = MeasurementWriter::create(&path).unwrap();
        writer.write(&measurement).and_then(|()| writer.write(&measurement)).unwrap();
        writer.flush().unwrap();
        let file = writer.0.get_ref();
        file.set_len(file.metadata().unwrap().len() - 2).unwrap();

        let mut measurements = Vec::new();
        read_measurements(&path, |value| measurements.push(value)).unwrap();
        assert_eq!(measurements, [measurement]);
    }
}
