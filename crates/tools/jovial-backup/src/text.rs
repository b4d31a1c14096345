//! Strict decoding of text input.
//!
//! `encoding_rs_io` replaces malformed text, and `encoding_rs_rw` waits for further input before it
//! returns the last bytes of a line.

use std::io::{self, BufRead, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};

const BUFFER_BYTES: usize = 64 << 10;

/// Reads UTF-8, or UTF-16 with a byte-order mark, as UTF-8 without that mark. Malformed text is an
/// error, after the text that precedes it.
pub struct TextReader<R> {
    input: io::BufReader<R>,
    decoder: Decoder,
    text: Cursor<String>,
    is_malformed: bool,
    has_ended: bool,
}

impl<R: Read> TextReader<R> {
    /// Decodes `input`, which needs no buffer of its own.
    pub fn new(input: R) -> Self {
        Self {
            input: io::BufReader::with_capacity(BUFFER_BYTES, input),
            decoder: UTF_8.new_decoder(),
            text: Cursor::new(String::with_capacity(BUFFER_BYTES)),
            is_malformed: false,
            has_ended: false,
        }
    }
}

impl<R: Read> BufRead for TextReader<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        while self.text.fill_buf()?.is_empty() {
            if self.is_malformed {
                let message = format!("invalid {}", self.decoder.encoding().name());
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            } else if self.has_ended {
                break;
            }
            let bytes = self.input.fill_buf()?;
            self.has_ended = bytes.is_empty();
            self.text.set_position(0);
            let text = self.text.get_mut();
            text.clear();
            let (result, byte_count) =
                self.decoder.decode_to_string_without_replacement(bytes, text, self.has_ended);
            self.input.consume(byte_count);
            self.is_malformed = matches!(result, DecoderResult::Malformed(..));
        }
        self.text.fill_buf()
    }

    fn consume(&mut self, byte_count: usize) {
        self.text.consume(byte_count);
    }
}

impl<R: Read> Read for TextReader<R> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.text.read(output)
    }
}
