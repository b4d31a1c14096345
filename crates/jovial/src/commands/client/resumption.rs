//! Skips the input lines that a named stream has committed.
//!
//! The stream's token has a digest of all lines of the latest input, so another input is refused
//! instead of skipped.

use bytes::Bytes;
use jovial_client::{Error, ErrorKind, Result, StreamPosition};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use super::input::{Change, Piece};

/// Tells the tokens of this command from those of a stream's other writers.
const TOKEN_PREFIX: &str = "lines:";
/// That of release 0.6.0, which only the digest of the latest line follows.
const LINE_TOKEN_PREFIX: &str = "xxh3:";

/// A hash of the writes of one line, which does not depend on their formatting.
#[derive(Default)]
struct Digest(Xxh3Default);

impl Digest {
    fn add_piece(&mut self, piece: &Piece) {
        for write in &piece.writes {
            let (tag, value, diff) = match &write.change {
                Change::Write { value, diff } => (0, &value[..], *diff),
                Change::Upsert { value } => (1, &value[..], 0),
                Change::Delete => (2, &[][..], 0),
                Change::Truncate => (3, &[][..], 0),
            };
            for field in [&[tag], write.table.as_bytes(), &write.key, value, &diff.to_le_bytes()] {
                self.0.update(&(field.len() as u64).to_le_bytes());
                self.0.update(field);
            }
        }
    }
}

/// The lines of an input from a position of the stream on.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Token {
    start: u64,
    /// A chain of the digests of all those lines.
    chain: u64,
    latest_line: u64,
}

impl Token {
    fn new(start: u64) -> Self {
        Self { start, chain: 0, latest_line: 0 }
    }

    fn add_line(&mut self, digest: u64) {
        (self.chain, self.latest_line) =
            (xxh3_64_with_seed(&digest.to_le_bytes(), self.chain), digest);
    }

    fn encode(&self) -> Bytes {
        format!("{TOKEN_PREFIX}{}:{:016x}:{:016x}", self.start, self.chain, self.latest_line).into()
    }

    /// Returns `None` for the token of another writer.
    fn decode(token: &[u8]) -> Option<Self> {
        let (text, parse_hex) =
            (str::from_utf8(token).ok()?, |it| u64::from_str_radix(it, 16).ok());
        if let Some(digest) = text.strip_prefix(LINE_TOKEN_PREFIX) {
            return Some(Self { latest_line: parse_hex(digest)?, ..Self::new(u64::MAX) });
        }
        let [start, chain, line] = Vec::from_iter(text.strip_prefix(TOKEN_PREFIX)?.split(':'))[..]
        else {
            return None;
        };
        Some(Self {
            start: start.parse().ok()?,
            chain: parse_hex(chain)?,
            latest_line: parse_hex(line)?,
        })
    }
}

pub struct Resumption {
    position: StreamPosition,
    stored_token: Option<Token>,
    /// The position after the lines that have been read.
    line_position: u64,
    /// Of the line that is being read.
    digest: Digest,
    /// Of the lines that have been read.
    token: Token,
    /// Of those from the start of `stored_token` on, if the input includes that.
    compared_token: Option<Token>,
}

impl Resumption {
    /// `input_position` is the number of the stream's transactions that precede the input.
    pub fn new(position: &StreamPosition, input_position: u64) -> Result<Self> {
        let transaction_count = position.transaction_count;
        let Some(remaining_count) = transaction_count.checked_sub(input_position) else {
            let message = format!(
                "the stream lacks transactions before the input: position={transaction_count}, input_position={input_position}"
            );
            return Err(Error::new(ErrorKind::Conflict, message));
        };
        if remaining_count > 0 {
            tracing::info!(skipped_count = remaining_count, "skipping the committed transactions");
        }
        Ok(Self {
            position: position.clone(),
            stored_token: Token::decode(&position.token),
            line_position: input_position,
            digest: Digest::default(),
            token: Token::new(input_position),
            compared_token: None,
        })
    }

    pub fn is_skipping(&self) -> bool {
        self.line_position < self.position.transaction_count
    }

    /// Returns the token of the input through `piece`, if that ends its line.
    pub fn add_piece(&mut self, piece: &Piece) -> Bytes {
        self.digest.add_piece(piece);
        if !piece.is_last {
            return Bytes::new();
        }
        if self.stored_token.is_some_and(|it| it.start == self.line_position) {
            self.compared_token = Some(Token::new(self.line_position));
        }
        let digest = std::mem::take(&mut self.digest).0.digest();
        self.compared_token.iter_mut().chain([&mut self.token]).for_each(|it| it.add_line(digest));
        self.line_position += 1;
        self.token.encode()
    }

    pub fn skip_piece(&mut self, piece: &Piece) -> Result<()> {
        self.add_piece(piece);
        match self.stored_token.filter(|_| !self.is_skipping()) {
            Some(stored) if stored.latest_line != self.token.latest_line => {
                Err(self.build_mismatch_error("it is not the stream's latest transaction"))
            }
            Some(stored) if self.compared_token.is_some_and(|it| it != stored) => {
                Err(self.build_mismatch_error("an earlier line is not the stream's transaction"))
            }
            _ => Ok(()),
        }
    }

    /// Call at the end of the input.
    pub fn check_end(&self) -> Result<()> {
        if self.is_skipping() {
            return Err(self.build_mismatch_error("the input ends before the stream's position"));
        }
        Ok(())
    }

    fn build_mismatch_error(&self, problem: &str) -> Error {
        let position = self.position.transaction_count;
        let message =
            format!("{problem}; to commit a new input after it, pass --input-position {position}");
        Error::new(ErrorKind::Conflict, message)
    }
}
