//! Writes a history file that stays sound when the process is killed.
//!
//! A mutation's call is handed to the kernel before `record_call` returns, so it is in the file
//! before the store can see it. Other events are buffered. Losing a reply makes its call
//! indeterminate, and losing a read or an observation only removes evidence.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use nix::time::{ClockId, clock_gettime};
use parking_lot::Mutex;
use serde::Serialize;

use super::{Call, CallId, Event, FORMAT_VERSION, Header, MAGIC, Observation, Reply};

const BUFFER_BYTES: usize = 64 << 10;
/// An event flushes the buffer if the last flush is older than this.
const FLUSH_INTERVAL_MICROS: u64 = 100_000;

/// Returns `CLOCK_MONOTONIC`, which the processes of one machine share, in microseconds.
pub fn get_monotonic_micros() -> u64 {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has CLOCK_MONOTONIC");
    std::time::Duration::from(time).as_micros() as u64
}

/// Appends events to one file. Threads may share it. Dropping it flushes the buffer.
#[derive(Debug)]
pub struct Recorder(Mutex<Output>);

#[derive(Debug)]
struct Output {
    file: BufWriter<File>,
    scratch: Vec<u8>,
    call_count: u64,
    last_time: u64,
    last_flush_time: u64,
}

impl Recorder {
    /// Creates the file `path`, which must not exist.
    pub fn create(path: impl AsRef<Path>, header: Header) -> io::Result<Self> {
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, File::create_new(path)?);
        file.write_all(MAGIC)?;
        file.write_all(&FORMAT_VERSION.to_le_bytes())?;
        let mut output =
            Output { file, scratch: Vec::new(), call_count: 0, last_time: 0, last_flush_time: 0 };
        output.write_value(&header)?;
        output.file.flush()?;
        Ok(Self(Mutex::new(output)))
    }

    /// Records a call. If this fails, the call must not be sent.
    pub fn record_call(&self, call: Call) -> io::Result<CallId> {
        let mut output = self.0.lock();
        let call_id = CallId(output.call_count);
        output.call_count += 1;
        output.write_event(get_monotonic_micros(), &Event::Call(call_id, call))?;
        Ok(call_id)
    }

    pub fn record_reply(&self, call_id: CallId, reply: Reply) -> io::Result<()> {
        self.0.lock().write_event(get_monotonic_micros(), &Event::Reply(call_id, reply))
    }

    pub fn record_observation(&self, observation: Observation) -> io::Result<()> {
        self.0.lock().write_event(get_monotonic_micros(), &Event::Observation(observation))
    }

    /// Records `event` at a given `time`, for simulated clocks. Times must not decrease.
    pub fn record_at(&self, time: u64, event: &Event) -> io::Result<()> {
        self.0.lock().write_event(time, event)
    }

    /// Like [`Self::record_at`] for each of `events`, with one flush at the end. For a process that
    /// has already finished.
    pub fn record_all<'a>(
        &self,
        events: impl IntoIterator<Item = (u64, &'a Event)>,
    ) -> io::Result<()> {
        let mut output = self.0.lock();
        events.into_iter().try_for_each(|(time, event)| output.buffer_event(time, event))?;
        output.file.flush()
    }

    pub fn flush(&self) -> io::Result<()> {
        self.0.lock().file.flush()
    }
}

impl Output {
    fn buffer_event(&mut self, time: u64, event: &Event) -> io::Result<()> {
        let elapsed = time.checked_sub(self.last_time).ok_or_else(|| {
            io::Error::other(format!("time decreased: last_time={}, time={time}", self.last_time))
        })?;
        self.write_value(&(elapsed, event))?;
        self.last_time = time;
        Ok(())
    }

    fn write_event(&mut self, time: u64, event: &Event) -> io::Result<()> {
        self.buffer_event(time, event)?;
        let is_needed_for_soundness = match event {
            Event::Call(_, call) => call.is_mutation(),
            Event::Observation(Observation::Resumed { .. } | Observation::OutageStarted) => true,
            Event::Reply(..) | Event::Observation(_) => false,
        };
        if is_needed_for_soundness || time - self.last_flush_time >= FLUSH_INTERVAL_MICROS {
            self.last_flush_time = time;
            self.file.flush()?;
        }
        Ok(())
    }

    fn write_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.scratch.clear();
        self.scratch = postcard::to_extend(value, std::mem::take(&mut self.scratch))
            .map_err(io::Error::other)?;
        let mut length = [0; 10];
        let length =
            postcard::to_slice(&self.scratch.len(), &mut length).map_err(io::Error::other)?;
        self.file.write_all(length)?;
        self.file.write_all(&self.scratch)
    }
}
