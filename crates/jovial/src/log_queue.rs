//! Writes logs on a thread of their own, so that a blocked standard error stalls no other thread.

use std::io::{self, Write};
use std::time::Duration;

use jovial_proto::hops::TARGET as HOP_TARGET;
use parking_lot::{Condvar, Mutex};
use tracing::Level;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 4 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// Linux's `PIPE_BUF`.
const ATOMIC_WRITE_BYTES: usize = 4096;
/// The pause between writes while hops are traced. A wake-up for each event would distort the trace.
const TRACE_BATCH_INTERVAL: Duration = Duration::from_millis(50);

struct State {
    buffer: Vec<u8>,
    dropped_line_count: u64,
    is_writing: bool,
}

static STATE: Mutex<State> =
    Mutex::new(State { buffer: Vec::new(), dropped_line_count: 0, is_writing: false });
static STATE_CHANGED: Condvar = Condvar::new();

/// Queues each write as a whole, and never blocks or fails.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut state = STATE.lock();
        if state.buffer.len() < MAX_QUEUED_BYTES {
            state.buffer.extend_from_slice(line);
        } else {
            state.dropped_line_count += 1;
        }
        STATE_CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Starts the thread. A panic's message joins the queue too, so that it cannot block an abort.
pub fn start_log_thread() {
    let thread = std::thread::Builder::new().name("stderr".into());
    thread.spawn(write_queued_lines).expect("a process can start its first thread");
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        let mut message = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
        if backtrace.status() == std::backtrace::BacktraceStatus::Captured {
            message += &backtrace.to_string();
        }
        let _ = LogWriter.write(message.as_bytes());
        flush_logs();
    }));
}

/// Waits until the queue is written, or for `FLUSH_TIMEOUT`.
pub fn flush_logs() {
    let is_pending = |state: &mut State| state.is_writing || !state.buffer.is_empty();
    STATE_CHANGED.wait_while_for(&mut STATE.lock(), is_pending, FLUSH_TIMEOUT);
}

/// Returns the length of the leading lines that fit one atomic write, or else of the first line.
fn measure_chunk(lines: &[u8]) -> usize {
    let is_newline = |byte: &u8| *byte == b'\n';
    let last_fitting = lines[..lines.len().min(ATOMIC_WRITE_BYTES)].iter().rposition(is_newline);
    last_fitting.or_else(|| lines.iter().position(is_newline)).map_or(lines.len(), |end| end + 1)
}

fn write_queued_lines() {
    loop {
        let mut state = STATE.lock();
        state.is_writing = false;
        STATE_CHANGED.notify_all();
        STATE_CHANGED.wait_while(&mut state, |state| state.buffer.is_empty());
        state.is_writing = true;
        let lines = std::mem::take(&mut state.buffer);
        let dropped_line_count = std::mem::take(&mut state.dropped_line_count);
        drop(state);
        // Whole lines keep the output of processes that share a pipe apart.
        let mut remaining = &lines[..];
        while !remaining.is_empty() {
            let chunk;
            (chunk, remaining) = remaining.split_at(measure_chunk(remaining));
            let _ = io::stderr().write_all(chunk);
        }
        if tracing::enabled!(target: HOP_TARGET, Level::TRACE) {
            std::thread::sleep(TRACE_BATCH_INTERVAL);
        }
        if dropped_line_count > 0 {
            tracing::warn!(dropped_line_count, "standard error was too slow for the logs");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_chunks_at_line_ends() {
        let line = "x".repeat(999) + "\n";
        assert_eq!(measure_chunk(line.repeat(5).as_bytes()), 4000);
        assert_eq!(measure_chunk(("x".repeat(5000) + &line + &line).as_bytes()), 6000);
        assert_eq!(measure_chunk(b"no line end"), 11);
    }
}
