//! The encoding of one frame: a header, and a `postcard` payload.
//!
//! The header has three little-endian `u32`: the payload's length, the payload's CRC-32, and the
//! CRC-32 of these two. Without the last, a corrupt length would make the receiver wait for bytes
//! that never come.
//!
//! The last is XORed with the frame's index in its direction of the connection, so a repeated frame is
//! corrupt too. Some messages between nodes must arrive at most once. A handshake's frame has index 0.

use std::cell::Cell;
use std::io;

use bytes::BytesMut;
use jovial_types::schema::Converter;
use postcard::de_flavors::{Flavor, Slice};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) const HEADER_BYTES: usize = 12;
/// A frame may decode into this multiple of the connection's `max_frame_bytes`.
const MAX_EXPANSION: usize = 4;

/// Appends `frame` to `buffer`, with its header. Returns the number of bytes appended.
pub(crate) fn encode_frame<T: Serialize + ?Sized>(
    frame: &T,
    frame_index: u32,
    downgrade: Option<&Converter>,
    buffer: &mut BytesMut,
) -> io::Result<usize> {
    let converted = downgrade.map(|converter| convert_frame(frame, converter)).transpose()?;
    let start = buffer.len();
    buffer.extend_from_slice(&[0; HEADER_BYTES]);
    match converted {
        Some(payload) => buffer.extend_from_slice(&payload),
        None => postcard::serialize_with_flavor(frame, BufferOutput(buffer))
            .expect("frames are serializable"),
    }
    let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
    let payload_bytes = u32::try_from(payload.len()).expect("frames are below 4 GiB");
    header[..4].copy_from_slice(&payload_bytes.to_le_bytes());
    header[4..8].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let header_checksum = crc32fast::hash(&header[..8]) ^ frame_index;
    header[8..].copy_from_slice(&header_checksum.to_le_bytes());
    Ok(buffer.len() - start)
}

/// Appends to a buffer. Most fields are a single byte, which it stores without a call.
struct BufferOutput<'a>(&'a mut BytesMut);

impl postcard::ser_flavors::Flavor for BufferOutput<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.extend_from_slice(&[byte]);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.extend_from_slice(&[*byte]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cold]
fn convert_frame<T: Serialize + ?Sized>(frame: &T, downgrade: &Converter) -> io::Result<Vec<u8>> {
    let payload = postcard::to_stdvec(frame).expect("frames are serializable");
    downgrade.convert(&payload).map_err(|error| {
        tracing::warn!(%error, "cannot send a frame to a process of an earlier release");
        let message = format!("the other process runs an earlier release, so upgrade it and run `jovial upgrade finalize`: {error}");
        io::Error::new(io::ErrorKind::Unsupported, message)
    })
}

/// A header whose checksum and length are valid.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub payload_bytes: usize,
    payload_checksum: u32,
    max_decoded_bytes: usize,
}

impl Header {
    pub fn parse(
        bytes: &[u8; HEADER_BYTES],
        frame_index: u32,
        max_frame_bytes: usize,
    ) -> io::Result<Self> {
        let read_field = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        verify_checksum("header", &bytes[..8], read_field(2) ^ frame_index)?;
        let payload_bytes = read_field(0) as usize;
        if payload_bytes > max_frame_bytes {
            return Err(describe_invalid_frame(format!(
                "frame is too large: frame_bytes={payload_bytes}, limit={max_frame_bytes}"
            )));
        }
        let max_decoded_bytes = max_frame_bytes.saturating_mul(MAX_EXPANSION);
        Ok(Self { payload_bytes, payload_checksum: read_field(1), max_decoded_bytes })
    }

    pub fn decode_payload<T: DeserializeOwned>(
        &self,
        payload: &[u8],
        upgrade: Option<&Converter>,
    ) -> io::Result<T> {
        self.decode_with(payload, upgrade, |payload| {
            let (decoded_bytes, limit) = (Cell::new(0), self.max_decoded_bytes);
            let input =
                BoundedInput { input: Slice::new(payload), decoded_bytes: &decoded_bytes, limit };
            deserialize_whole(input).map_err(|reason| match decoded_bytes.get() > limit {
                true => format!("it has too many elements: max_decoded_bytes={limit}"),
                false => reason,
            })
        })
    }

    /// Like [`Self::decode_payload`], without the bound on memory, which is checked for each byte.
    pub fn decode_unbounded_payload<T: DeserializeOwned>(
        &self,
        payload: &[u8],
        upgrade: Option<&Converter>,
    ) -> io::Result<T> {
        self.decode_with(payload, upgrade, |payload| deserialize_whole(Slice::new(payload)))
    }

    fn decode_with<T>(
        &self,
        payload: &[u8],
        upgrade: Option<&Converter>,
        deserialize: impl FnOnce(&[u8]) -> Result<T, String>,
    ) -> io::Result<T> {
        verify_checksum("payload", payload, self.payload_checksum)?;
        let describe = |reason: &dyn std::fmt::Display| {
            let frame_bytes = self.payload_bytes;
            describe_invalid_frame(format!("malformed frame: frame_bytes={frame_bytes}: {reason}"))
        };
        let converted = upgrade.map(|converter| converter.convert(payload)).transpose();
        let converted = converted.map_err(|error| describe(&error))?;
        deserialize(converted.as_deref().unwrap_or(payload)).map_err(|reason| describe(&reason))
    }
}

/// Fails with the reason unless `input` has exactly one value.
fn deserialize_whole<'de, T: DeserializeOwned>(
    input: impl Flavor<'de, Remainder = &'de [u8]>,
) -> Result<T, String> {
    let mut deserializer = postcard::Deserializer::from_flavor(input);
    let value = T::deserialize(&mut deserializer).map_err(|error| error.to_string())?;
    match deserializer.finalize().map_err(|error| error.to_string())? {
        [] => Ok(value),
        rest => Err(format!("{} trailing bytes", rest.len())),
    }
}

fn verify_checksum(part: &str, bytes: &[u8], expected: u32) -> io::Result<()> {
    let actual = crc32fast::hash(bytes);
    if actual == expected {
        return Ok(());
    }
    Err(describe_invalid_frame(format!(
        "corrupt frame {part}: expected_checksum={expected:08x}, actual_checksum={actual:08x}"
    )))
}

fn describe_invalid_frame(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Estimates the memory of the decoded value, and fails above `limit`. An empty string takes one
/// byte of a frame and 24 or 32 of memory, so a frame's length is a weak bound.
struct BoundedInput<'de> {
    input: Slice<'de>,
    decoded_bytes: &'de Cell<usize>,
    limit: usize,
}

impl BoundedInput<'_> {
    fn charge_bytes(&self, byte_count: usize) -> postcard::Result<()> {
        self.decoded_bytes.set(self.decoded_bytes.get().saturating_add(byte_count));
        match self.decoded_bytes.get() <= self.limit {
            true => Ok(()),
            false => Err(postcard::Error::SerdeDeCustom),
        }
    }
}

impl<'de> Flavor<'de> for BoundedInput<'de> {
    type Remainder = &'de [u8];
    type Source = &'de [u8];

    /// A byte below 0x80 ends an integer, a tag or a length.
    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.input.pop()?;
        self.charge_bytes(usize::from(byte < 0x80) * size_of::<u64>())?;
        Ok(byte)
    }

    /// Is called at the start of a sequence. An excess fails the next `pop`.
    fn size_hint(&self) -> Option<usize> {
        let _ = self.charge_bytes(2 * size_of::<usize>());
        self.input.size_hint()
    }

    fn try_take_n(&mut self, byte_count: usize) -> postcard::Result<&'de [u8]> {
        let bytes = self.input.try_take_n(byte_count)?;
        self.charge_bytes(size_of::<String>() + byte_count)?;
        Ok(bytes)
    }

    fn finalize(self) -> postcard::Result<&'de [u8]> {
        self.input.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_frame<T: DeserializeOwned>(bytes: &[u8], max_frame_bytes: usize) -> io::Result<T> {
        let (header, payload) = bytes.split_first_chunk().unwrap();
        let header = Header::parse(header, 0, max_frame_bytes)?;
        assert_eq!(header.payload_bytes, payload.len(), "a corrupt length was accepted");
        header.decode_payload(payload, None)
    }

    fn encode_value(value: &impl Serialize) -> BytesMut {
        let mut buffer = BytesMut::new();
        encode_frame(value, 0, None, &mut buffer).unwrap();
        buffer
    }

    #[test]
    fn detect_every_flipped_bit() {
        let bytes = encode_value(&"balance=100");
        assert_eq!(decode_frame::<String>(&bytes, usize::MAX).unwrap(), "balance=100");
        for bit_index in 0..8 * bytes.len() {
            let mut corrupt = bytes.clone();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            let error = decode_frame::<String>(&corrupt, usize::MAX).unwrap_err();
            assert!(error.to_string().starts_with("corrupt frame"), "{error}");
        }
    }

    #[test]
    fn convert_frames_of_an_earlier_version() {
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Earlier {
            id: u64,
        }
        #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
        struct Latest {
            priority: u8,
            id: u64,
        }
        let earlier = jovial_types::schema::Tracer::default().add_root::<Earlier>("Frame").finish();
        let latest = jovial_types::schema::Tracer::default().add_root::<Latest>("Frame").finish();
        let [upgrade, downgrade] = [(&earlier, &latest), (&latest, &earlier)]
            .map(|(from, to)| Converter::new("Frame", from, to, &[]).unwrap());
        let mut buffer = BytesMut::new();
        let mut encode = |frame| encode_frame(&frame, 0, Some(&downgrade), &mut buffer);
        assert_eq!(
            encode(Latest { priority: 1, id: 6 }).unwrap_err().kind(),
            io::ErrorKind::Unsupported
        );
        encode(Latest { priority: 0, id: 7 }).unwrap();
        assert_eq!(buffer, encode_value(&Earlier { id: 7 }));
        let (header, payload) = buffer.split_first_chunk().unwrap();
        let frame = Header::parse(header, 0, 100).unwrap().decode_payload(payload, Some(&upgrade));
        assert_eq!(frame.ok(), Some(Latest { priority: 0, id: 7 }));
    }

    #[test]
    fn refuse_frame_that_expands_beyond_limit() {
        const LIMIT: usize = 1 << 16;
        let strings = encode_value(&vec![""; LIMIT / 2]);
        let lists = encode_value(&vec![Vec::<u64>::new(); LIMIT / 2]);
        for error in [
            decode_frame::<Vec<String>>(&strings, LIMIT).unwrap_err(),
            decode_frame::<Vec<Vec<u64>>>(&lists, LIMIT).unwrap_err(),
        ] {
            assert!(error.to_string().contains("too many elements"), "{error}");
        }
        let (text, ids) = ("x".repeat(LIMIT - 3), vec![20_000u32; LIMIT / 4]);
        assert_eq!(decode_frame::<String>(&encode_value(&text), LIMIT).unwrap(), text);
        assert_eq!(decode_frame::<Vec<u32>>(&encode_value(&ids), LIMIT).unwrap(), ids);
    }
}
