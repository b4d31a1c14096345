//! What commands print: tables and sentences for people, or JSON Lines with `--json`.
//!
//! A failure is named on standard error. With `--json`, standard output also gets
//! `{"error": KIND, "message": ...}`. KIND is that of the [`Error`] in the failure's chain of
//! causes, or `invalid` if there is none.
//!
//! A command prints its result after its effect, so a failed write to standard output is
//! `indeterminate` unless the command is marked as read-only.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use jovial_types::{Error, ErrorKind};
use serde::Serialize;
use serde_json::json;
use tabwriter::TabWriter;

/// The most bytes of one write to standard output, so that a slow reader's progress shows.
const MAX_WRITE_BYTES: usize = 8 << 10;

/// Rises before and after each write to standard output, so it is odd during one.
static WRITE_SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// Writes to standard output. Every call flushes.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    is_json: bool,
    is_read_only: bool,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, is_read_only: false }
    }

    /// Returns the output of a command that changes nothing.
    pub fn for_read_only_command(self) -> Self {
        Self { is_read_only: true, ..self }
    }

    /// Wraps a failure of standard output around the [`Error`] that reports it.
    fn classify_failure(self, cause: io::Error) -> io::Error {
        if self.is_read_only {
            return io::Error::new(cause.kind(), format!("cannot write the output: {cause}"));
        }
        let message = format!("cannot write the output of a change that may be done: {cause}");
        io::Error::new(cause.kind(), Error::new(ErrorKind::Indeterminate, message))
    }

    pub fn is_json(self) -> bool {
        self.is_json
    }

    /// Prints one line per record: its JSON, or else `to_text` of it.
    pub fn print_lines<T: Serialize>(
        self,
        records: impl IntoIterator<Item = T>,
        to_text: impl Fn(&T) -> String,
    ) -> io::Result<()> {
        let result = if self.is_json {
            print_json_lines(records)
        } else {
            let mut stdout = open_stdout();
            (records.into_iter())
                .try_for_each(|record| writeln!(stdout, "{}", to_text(&record)))
                .and_then(|()| stdout.flush())
        };
        result.map_err(|cause| self.classify_failure(cause))
    }

    /// Prints `record` as one JSON line, or else `text` and a newline.
    pub fn print(self, record: &impl Serialize, text: impl Display) -> io::Result<()> {
        self.print_lines([record], |_| text.to_string())
    }

    /// Prints one JSON line per record, or else a table with one row per record.
    pub fn print_table<T: Serialize, const N: usize>(
        self,
        records: &[T],
        header: [&str; N],
        to_row: impl Fn(&T) -> [String; N],
    ) -> io::Result<()> {
        if self.is_json {
            self.print_lines(records, |_| String::new())
        } else {
            self.print(&(), format_table(header, records.iter().map(to_row)))
        }
    }

    /// Reports the failure of a command, and returns the exit code.
    pub fn report_failure(self, failure: &anyhow::Error) -> ExitCode {
        let error = failure.chain().find_map(find_store_error);
        // The reader of the output has gone, as `head` does. A shell reports SIGPIPE as 141.
        let is_broken_pipe = failure
            .downcast_ref::<io::Error>()
            .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
        let exit_code = if is_broken_pipe { ExitCode::from(141) } else { ExitCode::FAILURE };
        if is_broken_pipe && error.is_none() {
            return exit_code;
        }
        let causes = failure.chain().map(|cause| match find_store_error(cause) {
            Some(error) => error.message.clone(),
            None => cause.to_string(),
        });
        let message = causes.collect::<Vec<_>>().join(": ");
        let kind = get_failure_kind(failure);
        let _ = writeln!(io::stderr(), "error: {kind}: {message}");
        self.print_json_error(&Error {
            retry_after: error.and_then(|error| error.retry_after),
            kind,
            message,
        });
        exit_code
    }

    /// Prints a command-line error, the help or the version, and exits.
    pub fn exit_with_usage_error(self, error: &clap::Error) -> ! {
        if error.use_stderr() {
            let text = error.to_string();
            let cause = text.split("\n\n").next().unwrap_or_default();
            self.print_json_error(&Error::invalid(cause.trim_start_matches("error: ")));
        }
        error.exit()
    }

    fn print_json_error(self, error: &Error) {
        if self.is_json {
            let mut record = json!({"error": error.kind, "message": error.message});
            if let Some(retry_after) = error.retry_after {
                record["retry_after_secs"] = retry_after.as_secs_f64().into();
            }
            // Standard output may be closed, and standard error already has the cause.
            let _ = print_json_lines([record]);
        }
    }
}

/// Returns the kind with which `failure` is reported.
pub fn get_failure_kind(failure: &anyhow::Error) -> ErrorKind {
    failure.chain().find_map(find_store_error).map_or(ErrorKind::Invalid, |error| error.kind)
}

/// An `io::Error` does not list the error that it wraps among its causes.
fn find_store_error<'a>(cause: &'a (dyn std::error::Error + 'static)) -> Option<&'a Error> {
    cause.downcast_ref().or_else(|| cause.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
}

struct MonitoredStdout(io::StdoutLock<'static>);

fn open_stdout() -> impl Write {
    io::BufWriter::new(MonitoredStdout(io::stdout().lock()))
}

fn record_write<T>(write: impl FnOnce() -> T) -> T {
    WRITE_SEQUENCE.fetch_add(1, Ordering::Relaxed);
    let result = write();
    WRITE_SEQUENCE.fetch_add(1, Ordering::Relaxed);
    result
}

impl Write for MonitoredStdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        record_write(|| self.0.write(&bytes[..bytes.len().min(MAX_WRITE_BYTES)]))
    }

    fn flush(&mut self) -> io::Result<()> {
        record_write(|| self.0.flush())
    }
}

/// Returns once one write to standard output has lasted for `duration`.
pub fn wait_until_blocked(duration: Duration) {
    loop {
        let sequence = WRITE_SEQUENCE.load(Ordering::Relaxed);
        std::thread::sleep(duration);
        if sequence % 2 == 1 && sequence == WRITE_SEQUENCE.load(Ordering::Relaxed) {
            return;
        }
    }
}

fn print_json_lines(records: impl IntoIterator<Item = impl Serialize>) -> io::Result<()> {
    let mut stdout = open_stdout();
    for record in records {
        serde_json::to_writer(&mut stdout, &record)?;
        stdout.write_all(b"\n")?;
    }
    stdout.flush()
}

/// Aligns `rows` in columns. Escapes control characters in cells.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = TabWriter::new(Vec::new()).minwidth(0).padding(2);
    for row in std::iter::once(header.map(String::from)).chain(rows) {
        let line = row.map(|cell| escape_control_characters(&cell)).join("\t");
        writeln!(table, "{line}").expect("a Vec accepts every write");
    }
    let aligned = table.into_inner().expect("a Vec accepts every write");
    String::from_utf8_lossy(&aligned).lines().map(str::trim_end).collect::<Vec<_>>().join("\n")
}

/// Replaces control characters with escapes, so that stored text cannot drive the terminal or
/// reorder the text after it.
pub fn escape_control_characters(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_bidi_control = matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_bidi_control {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escape_bidirectional_controls() {
        assert_eq!(escape_control_characters("a\u{202e}b\u{2066}א"), r"a\u{202e}b\u{2066}א");
    }

    #[test]
    fn align_wide_characters_and_escape_separators() {
        let rows = [["值值值", ""], ["a\tb\n", "x"]].map(|row| row.map(String::from));
        assert_eq!(format_table(["KEY", "VALUE"], rows), "KEY     VALUE\n值值值\na\\tb\\n  x");
    }
}
