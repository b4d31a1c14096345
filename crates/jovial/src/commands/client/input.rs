//! The input of `commit` and `elect`: one transaction per line, as JSON.
//!
//! A line is parsed as it is read and passed on in pieces, so a transaction of any size takes
//! bounded memory. Blank lines, CRLF and a byte-order mark are accepted.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use jovial_api::json::{non_null, non_null_text, optional_text};
use jovial_backup::TextReader;
use jovial_client::Timestamp;
use jovial_client::limits::{MAX_FRAME_BYTES, MAX_ROW_BYTES};
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use tokio::sync::mpsc;

/// The input that one piece covers, approximately.
const PIECE_BYTES: usize = 256 << 10;
/// The most input for one piece. It has room for the largest row with every byte escaped.
const MAX_PIECE_BYTES: usize = MAX_FRAME_BYTES;
/// With fewer, the parser would sleep and wake for nearly every short line.
const QUEUED_PIECE_COUNT: usize = 32;
const _: () = assert!(PIECE_BYTES + 6 * MAX_ROW_BYTES < MAX_PIECE_BYTES);

#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "WriteFields")]
pub struct Write {
    pub table: String,
    /// Empty for a truncation.
    pub key: Bytes,
    pub change: Change,
}

#[derive(Debug, PartialEq)]
pub enum Change {
    Write { value: Bytes, diff: i64 },
    Upsert { value: Bytes },
    Delete,
    Truncate,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Operation {
    #[default]
    Write,
    Upsert,
    Delete,
    Truncate,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WriteFields {
    table: String,
    #[serde(default)]
    op: Operation,
    #[serde(default, with = "non_null_text")]
    key: Option<Bytes>,
    #[serde(default, with = "non_null_text")]
    value: Option<Bytes>,
    #[serde(default, with = "non_null")]
    diff: Option<i64>,
}

impl TryFrom<WriteFields> for Write {
    type Error = &'static str;

    fn try_from(
        WriteFields { table, op, key, value, diff }: WriteFields,
    ) -> Result<Self, Self::Error> {
        let change = match (op, &key, value, diff) {
            (Operation::Truncate, None, None, None) => Change::Truncate,
            (Operation::Truncate, ..) => {
                return Err("a truncation takes no `key`, `value` or `diff`");
            }
            (_, None, ..) => return Err("missing field `key`"),
            (Operation::Delete, _, None, None) => Change::Delete,
            (Operation::Delete, ..) => return Err("a delete takes no `value` or `diff`"),
            (_, _, None, _) => return Err("missing field `value`"),
            (Operation::Upsert, _, Some(value), None) => Change::Upsert { value },
            (Operation::Upsert, ..) => return Err("an upsert takes no `diff`"),
            (Operation::Write, _, Some(value), diff) => {
                Change::Write { value, diff: diff.unwrap_or(1) }
            }
        };
        Ok(Self { table, key: key.unwrap_or_default(), change })
    }
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(try_from = "PreconditionFields")]
pub struct Precondition {
    pub table: String,
    pub requirement: Requirement,
}

#[derive(Debug, PartialEq)]
pub enum Requirement {
    /// `key`, or the whole table, has no update above `read_timestamp`.
    Unchanged { key: Option<Bytes>, read_timestamp: Timestamp, history_version: Option<u64> },
    /// `key` has one row with `value`, or no row.
    Value { key: Bytes, value: Option<Bytes> },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PreconditionFields {
    table: String,
    #[serde(default, with = "optional_text")]
    key: Option<Bytes>,
    read_timestamp: Option<Timestamp>,
    /// The one that came with `read_timestamp` for this name, if any did.
    history_version: Option<u64>,
    #[serde(default, with = "optional_text")]
    value: Option<Bytes>,
    #[serde(default)]
    absent: bool,
}

impl TryFrom<PreconditionFields> for Precondition {
    type Error = &'static str;

    fn try_from(fields: PreconditionFields) -> Result<Self, Self::Error> {
        let PreconditionFields { table, key, read_timestamp, history_version, value, absent } =
            fields;
        let requirement = match (read_timestamp, value, absent) {
            (Some(read_timestamp), None, false) => {
                Requirement::Unchanged { key, read_timestamp, history_version }
            }
            (None, value @ Some(_), false) | (None, value @ None, true) => {
                Requirement::Value { key: key.ok_or("missing field `key`")?, value }
            }
            _ => {
                return Err(
                    "a precondition needs exactly one of `read_timestamp`, `value` and `absent`",
                );
            }
        };
        Ok(Self { table, requirement })
    }
}

/// A part of one transaction.
#[derive(Debug, Default, PartialEq)]
pub struct Piece {
    pub line_number: u64,
    pub writes: Vec<Write>,
    pub preconditions: Vec<Precondition>,
    /// The whole line is valid, and this piece ends it.
    pub is_last: bool,
}

pub type Pieces = mpsc::Receiver<anyhow::Result<Piece>>;

/// Parses `input` on a thread, slightly ahead of the receiver. An error is the last item.
pub fn spawn_parser(input: impl Read + Send + 'static) -> Pieces {
    let (sender, receiver) = mpsc::channel(QUEUED_PIECE_COUNT);
    std::thread::spawn(move || {
        if let Err(error) = parse_lines(&mut TextReader::new(input), &sender) {
            let _ = sender.blocking_send(Err(error));
        }
    });
    receiver
}

type PieceSender = mpsc::Sender<anyhow::Result<Piece>>;

fn parse_lines(input: &mut impl BufRead, sender: &PieceSender) -> anyhow::Result<()> {
    let mut line_number = 1;
    loop {
        match input.fill_buf().context("cannot read the input")?.first() {
            None => return Ok(()),
            Some(byte) if byte.is_ascii_whitespace() => {
                line_number += u64::from(*byte == b'\n');
                input.consume(1);
            }
            Some(_) => parse_line(input, line_number, sender)
                .with_context(|| format!("line {line_number}"))?,
        }
    }
}

fn parse_line(
    input: &mut impl BufRead,
    line_number: u64,
    sender: &PieceSender,
) -> anyhow::Result<()> {
    let piece_bytes = Cell::new(0);
    let piece = Piece { line_number, ..Piece::default() };
    let mut parser = TransactionParser { piece, piece_bytes: &piece_bytes, sender };
    let line = BufReader::new(LineReader { input, piece_bytes: &piece_bytes });
    let mut deserializer = serde_json::Deserializer::from_reader(line);
    let result = de::Deserializer::deserialize_map(&mut deserializer, &mut parser)
        .and_then(|()| deserializer.end());
    // The deserializer sees one line, so its own line number is always 1.
    result
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column ", " at column ")))?;
    parser.piece.is_last = true;
    Ok(parser.send_piece::<serde_json::Error>()?)
}

/// Reads up to the next newline, and leaves that unread.
struct LineReader<'a, R> {
    input: &'a mut R,
    piece_bytes: &'a Cell<usize>,
}

impl<R: BufRead> Read for LineReader<'_, R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.piece_bytes.get() > MAX_PIECE_BYTES {
            return Err(io::Error::other(format!(
                "a row or the preconditions are too large: row_limit={MAX_ROW_BYTES}"
            )));
        }
        let available = self.input.fill_buf()?;
        let byte_count =
            available.iter().take(output.len()).take_while(|byte| **byte != b'\n').count();
        output[..byte_count].copy_from_slice(&available[..byte_count]);
        self.input.consume(byte_count);
        self.piece_bytes.set(self.piece_bytes.get() + byte_count);
        Ok(byte_count)
    }
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum Field {
    Writes,
    Preconditions,
}

struct TransactionParser<'a> {
    piece: Piece,
    /// The input that was read for `piece`.
    piece_bytes: &'a Cell<usize>,
    sender: &'a PieceSender,
}

impl TransactionParser<'_> {
    fn send_piece<E: de::Error>(&mut self) -> Result<(), E> {
        self.piece_bytes.set(0);
        let next = Piece { line_number: self.piece.line_number, ..Piece::default() };
        let piece = std::mem::replace(&mut self.piece, next);
        self.sender.blocking_send(Ok(piece)).map_err(|_| E::custom("the command has ended"))
    }
}

impl<'de> Visitor<'de> for &mut TransactionParser<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(r#"{"writes": [...]}"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut has_writes = false;
        while let Some(field) = map.next_key()? {
            match field {
                Field::Writes if has_writes => return Err(de::Error::duplicate_field("writes")),
                Field::Writes => {
                    has_writes = map.next_value_seed(WritesParser(self)).map(|()| true)?
                }
                Field::Preconditions => self.piece.preconditions.append(&mut map.next_value()?),
            }
        }
        if has_writes { Ok(()) } else { Err(de::Error::missing_field("writes")) }
    }
}

struct WritesParser<'a, 'b>(&'a mut TransactionParser<'b>);

impl<'de> DeserializeSeed<'de> for WritesParser<'_, '_> {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for WritesParser<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an array of writes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut writes: A) -> Result<(), A::Error> {
        while let Some(write) = writes.next_element()? {
            self.0.piece.writes.push(write);
            if self.0.piece_bytes.get() >= PIECE_BYTES {
                self.0.send_piece()?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: &str = r#"{"table": "a/b", "key": "ключ", "value": "值"}"#;

    fn parse(input: impl Into<Vec<u8>>) -> Result<Vec<Piece>, String> {
        let mut pieces = spawn_parser(io::Cursor::new(input.into()));
        let results = std::iter::from_fn(|| pieces.blocking_recv());
        results.collect::<Result<_, _>>().map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn accept_byte_order_mark_crlf_and_blank_lines() {
        let text =
            format!("\u{feff}{{\"writes\": [{WRITE}]}}\r\n\r\n  \r\n{{\"writes\": [{WRITE}]}}");
        let build_piece = |line_number| Piece {
            line_number,
            writes: vec![Write {
                table: "a/b".into(),
                key: "ключ".into(),
                change: Change::Write { value: "值".into(), diff: 1 },
            }],
            preconditions: Vec::new(),
            is_last: true,
        };
        let utf16: Vec<_> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(parse(text).unwrap(), [build_piece(1), build_piece(4)]);
        assert_eq!(parse(utf16).unwrap(), [build_piece(1), build_piece(4)]);
    }

    #[test]
    fn refuse_unpaired_surrogate() {
        let start = "\u{feff}{\"writes\": [{\"table\": \"a/b\", \"value\": \"\", \"key\": \"";
        let units = start.encode_utf16().chain([0xd83d]).chain("\"}]}".encode_utf16());
        let message = parse(Vec::from_iter(units.flat_map(u16::to_le_bytes))).unwrap_err();
        assert!(message.starts_with("line 1: ") && message.contains("invalid UTF-16"), "{message}");
    }

    #[test]
    fn split_long_line_into_pieces() {
        let pieces = parse(format!("{{\"writes\": [{}]}}", vec![WRITE; 20_000].join(","))).unwrap();
        assert!(pieces.len() > 2);
        assert_eq!(pieces.iter().map(|piece| piece.writes.len()).sum::<usize>(), 20_000);
        assert_eq!(pieces.iter().position(|piece| piece.is_last), Some(pieces.len() - 1));
    }

    #[test]
    fn name_line_and_cause_of_malformed_input() {
        let oversized = format!(r#"{{"writes": [{{"key": "{}"#, "x".repeat(2 * MAX_PIECE_BYTES));
        for (line, expected_cause) in [
            ("{\"writes\": [\n]}", "EOF while parsing"),
            (r#"{"writes": []} {"writes": []}"#, "trailing characters at column 16"),
            (r#"{"write": []}"#, "unknown field `write`"),
            ("{}", "missing field `writes`"),
            (r#"{"writes": [{"table": "a/b", "key": "k"}]}"#, "missing field `value`"),
            (r#"{"writes": [{"table": "a/b", "key": 1, "value": ""}]}"#, "expected a string"),
            (r#"{"writes": [{"table": "a/b", "op": "truncate", "key": "k"}]}"#, "takes no `key`"),
            (r#"{"writes": [{"table": "a/b", "op": "delete"}]}"#, "missing field `key`"),
            (r#"{"writes": [], "preconditions": [{"table": "a/b", "key": "k"}]}"#, "exactly one"),
            (&oversized, "too large"),
        ] {
            let message = parse(format!("\n{line}")).unwrap_err();
            assert!(
                message.starts_with("line 2: ") && message.contains(expected_cause),
                "{message}"
            );
        }
    }
}
