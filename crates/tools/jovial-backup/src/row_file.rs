//! The format of imports and exports: JSON Lines of `{"key", "value", "count"}`.

use std::io::{BufRead, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use jovial_api::json::text;
use jovial_client::limits::MAX_FRAME_BYTES;
use jovial_client::{Row, Rows, RowsBuilder};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::checksum::Contents;
use crate::load::BATCH_BYTES;
use crate::text::TextReader;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    #[serde(with = "text")]
    key: Bytes,
    #[serde(with = "text")]
    value: Bytes,
    #[serde(default = "get_default_count", alias = "diff")]
    count: i64,
}

fn get_default_count() -> i64 {
    1
}

pub(crate) fn encode_line(row: Row<'_>, output: &mut Vec<u8>) {
    let (key, value) = (Bytes::copy_from_slice(row.key), Bytes::copy_from_slice(row.value));
    serde_json::to_writer(&mut *output, &Line { key, value, count: row.diff })
        .expect("a Vec accepts every write");
    output.push(b'\n');
}

/// Parses the file on a thread, slightly ahead of the receiver. An error is the last item.
pub(crate) fn read_batches(path: &Path) -> mpsc::Receiver<Result<Rows>> {
    let (sender, receiver) = mpsc::channel(2);
    let path = PathBuf::from(path);
    std::thread::spawn(move || {
        let send_batch = |rows| sender.blocking_send(Ok(rows)).is_ok();
        let result = fs_err::File::open(&path).map_err(Into::into).and_then(|file| {
            parse_lines(file, send_batch).with_context(|| path.display().to_string())
        });
        if let Err(error) = result {
            // The receiver may have failed first.
            let _ = sender.blocking_send(Err(error));
        }
    });
    receiver
}

/// Passes batches of rows to `send_batch` until it returns false. Accepts blank lines, CRLF and a
/// byte-order mark, which may select UTF-16.
fn parse_lines(input: impl Read, mut send_batch: impl FnMut(Rows) -> bool) -> Result<()> {
    let mut input = TextReader::new(input);
    let (mut line, mut batch) = (Vec::new(), RowsBuilder::default());
    for line_number in 1_u64.. {
        line.clear();
        let result = input.by_ref().take(MAX_FRAME_BYTES as u64).read_until(b'\n', &mut line);
        if result.with_context(|| format!("line {line_number}"))? == 0 {
            break;
        }
        parse_line(&line, &mut batch).with_context(|| format!("line {line_number}"))?;
        if batch.byte_count() >= BATCH_BYTES && !send_batch(std::mem::take(&mut batch).finish()) {
            return Ok(());
        }
    }
    if batch.byte_count() > 0 {
        send_batch(batch.finish());
    }
    Ok(())
}

fn parse_line(line: &[u8], batch: &mut RowsBuilder) -> Result<()> {
    ensure!(line.len() < MAX_FRAME_BYTES, "the line is too long: limit_bytes={MAX_FRAME_BYTES}");
    if line.trim_ascii().is_empty() {
        return Ok(());
    }
    // The derived parser would also take an array for the fields in order.
    ensure!(
        line.trim_ascii_start().starts_with(b"{"),
        "expected a JSON object with `key` and `value`"
    );
    // The parser sees one line, so its own line number is always 1.
    let Line { key, value, count } = serde_json::from_slice(line.trim_ascii_end())
        .map_err(|error| anyhow::anyhow!(error.to_string().replace("line 1 column", "column")))?;
    Row { key: &key, value: &value, diff: count }.validate()?;
    batch.push(&key, &value, count);
    Ok(())
}

/// Returns the checksum that a table would have after an import of the file at `path`.
pub async fn compute_file_checksum(path: &Path) -> Result<Contents> {
    let (mut batches, mut contents) = (read_batches(path), Contents::default());
    while let Some(rows) = batches.recv().await {
        contents.add_rows(&rows?);
    }
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_text(input: &[u8]) -> Result<Vec<Rows>, String> {
        let mut batches = Vec::new();
        let collect_batch = |rows| {
            batches.push(rows);
            true
        };
        parse_lines(input, collect_batch).map_err(|error| format!("{error:#}"))?;
        Ok(batches)
    }

    #[test]
    fn parse_what_was_encoded() {
        let row = Row { key: "ключ\n".as_bytes(), value: &[0xff, 0], diff: -2 };
        let mut text = Vec::new();
        encode_line(row, &mut text);
        assert_eq!(parse_text(&text).unwrap(), [Rows::from_iter([row])]);
    }

    #[test]
    fn accept_byte_order_mark_crlf_and_blank_lines() {
        let text = "\u{feff}{\"key\": \"值\", \"value\": \"\"}\r\n \r\n\r\n";
        let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let expected = [Rows::from_iter([Row { key: "值".as_bytes(), value: b"", diff: 1 }])];
        assert_eq!(parse_text(text.as_bytes()).unwrap(), expected);
        assert_eq!(parse_text(&utf16).unwrap(), expected);
    }

    #[test]
    fn refuse_malformed_text() {
        let start = "\u{feff}\n{\"value\": \"\", \"key\": \"".encode_utf16();
        let units = start.chain([0xd83d]).chain("\"}".encode_utf16());
        let utf16: Vec<_> = units.flat_map(u16::to_le_bytes).collect();
        assert_eq!(parse_text(&utf16).unwrap_err(), "line 2: invalid UTF-16LE");
        let truncated = b"{\"key\": \"\", \"value\": \"\"}\xe5";
        assert_eq!(parse_text(truncated).unwrap_err(), "line 1: invalid UTF-8");
    }

    #[test]
    fn name_the_line_and_the_cause_of_bad_input() {
        for (line, expected_cause) in [
            (r#"{"key": "k"}"#.into(), "missing field `value` at column 12"),
            (r#"{"key": "k", "value": "", "cuont": 2}"#.into(), "unknown field `cuont`"),
            (format!(r#"{{"key": "{}", "value": ""}}"#, "k".repeat(9000)), "key is too large"),
            (r#"["key", "value"]"#.into(), "expected a JSON object"),
            ("x".repeat(MAX_FRAME_BYTES), "too long"),
        ] {
            let message = parse_text(format!("\n{line}\n").as_bytes()).unwrap_err();
            assert!(
                message.starts_with("line 2: ") && message.contains(expected_cause),
                "{message}"
            );
        }
    }
}
