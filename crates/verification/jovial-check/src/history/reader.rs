//! Streams the records of a history file, in constant memory.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use super::{Event, FORMAT_VERSION, Header, MAGIC};

/// A history file that cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("cannot read history {}: {cause}", path.display())]
pub struct HistoryError {
    pub path: PathBuf,
    pub cause: String,
}

impl HistoryError {
    pub(crate) fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// An event, and its time on the clock that all files share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub time: u64,
    pub event: Event,
}

/// Iterates over the records of one file. An incomplete last record, which a killed process can
/// leave, ends the file. So does an incomplete header, since that process has sent nothing.
#[derive(Debug)]
pub struct Reader {
    path: PathBuf,
    file: BufReader<File>,
    scratch: Vec<u8>,
    header: Header,
    local_time: u64,
}

impl Reader {
    pub fn open(path: impl AsRef<Path>) -> Result<Self, HistoryError> {
        let path = path.as_ref();
        let file = File::open(path).map_err(|error| HistoryError::new(path, error))?;
        let mut reader = Self {
            path: path.to_owned(),
            file: BufReader::with_capacity(256 << 10, file),
            scratch: Vec::new(),
            header: Header::new(path.display().to_string()),
            local_time: 0,
        };
        reader.read_header().map_err(|error| HistoryError::new(path, error))?;
        Ok(reader)
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    fn read_header(&mut self) -> io::Result<()> {
        self.read_bytes(MAGIC.len() as u64)?;
        if !MAGIC.starts_with(&self.scratch) {
            return Err(io::Error::other("not a history file"));
        }
        self.read_bytes(4)?;
        if let Ok(version) = self.scratch[..].try_into().map(u32::from_le_bytes)
            && version != FORMAT_VERSION
        {
            return Err(io::Error::other(format!(
                "unknown format version: version={version}, supported_version={FORMAT_VERSION}"
            )));
        }
        if let Some(header) = self.read_value()? {
            self.header = header;
        }
        Ok(())
    }

    /// Reads up to `byte_count` bytes into `scratch`, and returns whether the file had them all.
    fn read_bytes(&mut self, byte_count: u64) -> io::Result<bool> {
        self.scratch.clear();
        Ok(self.file.by_ref().take(byte_count).read_to_end(&mut self.scratch)? as u64 == byte_count)
    }

    fn read_value<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        let byte_count = match postcard::from_io::<u64, _>((&mut self.file, &mut [])) {
            Ok((byte_count, _)) => byte_count,
            Err(postcard::Error::DeserializeUnexpectedEnd) => return Ok(None),
            Err(error) => return Err(io::Error::other(format!("malformed length: {error}"))),
        };
        if !self.read_bytes(byte_count)? {
            return Ok(None);
        }
        match postcard::take_from_bytes(&self.scratch) {
            Ok((value, [])) => Ok(Some(value)),
            Ok((_, rest)) => {
                Err(io::Error::other(format!("malformed record: {} extra bytes", rest.len())))
            }
            Err(error) => Err(io::Error::other(format!("malformed record: {error}"))),
        }
    }
}

impl Iterator for Reader {
    type Item = Result<Record, HistoryError>;

    fn next(&mut self) -> Option<Self::Item> {
        let result = self.read_value::<(u64, Event)>().transpose()?;
        Some(result.map_err(|error| HistoryError::new(&self.path, error)).map(
            |(elapsed, event)| {
                self.local_time = self.local_time.saturating_add(elapsed);
                let time = self.local_time.saturating_add_signed(self.header.clock_offset_micros);
                Record { time, event }
            },
        ))
    }
}
