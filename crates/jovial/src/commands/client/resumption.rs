//! Skips the input lines that a named stream has committed.
//!
//! The stream's token is a digest of its latest line, so another input is refused instead of skipped.

use bytes::Bytes;
use jovial_client::{Error, ErrorKind, Result, StreamPosition};
use xxhash_rust::xxh3::Xxh3Default;

use super::input::{Change, Piece};

/// Tells the tokens of this command from those of a stream's other writers.
const TOKEN_PREFIX: &str = "xxh3:";

/// A hash of the writes of one line, which does not depend on their formatting.
#[derive(Default)]
pub struct Digest(Xxh3Default);

impl Digest {
    pub fn add_piece(&mut self, piece: &Piece) -> &Self {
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
        self
    }

    pub fn to_token(&self) -> Bytes {
        format!("{TOKEN_PREFIX}{:016x}", self.0.digest()).into()
    }
}

pub struct Resumption {
    position: StreamPosition,
    /// The committed transactions that the input has yet to reach.
    remaining_count: u64,
    /// Of the last of them.
    digest: Digest,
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
        Ok(Self { position: position.clone(), remaining_count, digest: Digest::default() })
    }

    pub fn is_skipping(&self) -> bool {
        self.remaining_count > 0
    }

    pub fn skip_piece(&mut self, piece: &Piece) -> Result<()> {
        if self.remaining_count == 1 {
            self.digest.add_piece(piece);
        }
        self.remaining_count -= u64::from(piece.is_last);
        let token = &self.position.token;
        if !self.is_skipping()
            && token.starts_with(TOKEN_PREFIX.as_bytes())
            && *token != self.digest.to_token()
        {
            return Err(self.build_mismatch_error("it is not the stream's latest transaction"));
        }
        Ok(())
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
