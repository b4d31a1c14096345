//! The protobuf codec, with a bound on the memory that one request decodes to.
//!
//! An empty entry of a list has 2 bytes on the wire and up to 140 in memory, so the size of a
//! message is no such bound. The entries are counted before any is allocated.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::Buf;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::{ProstDecoder, ProstEncoder};

use crate::{
    AppendStreamRequest, CommitOrderedRequest, CommitStreamRequest, ListCollectionsResponse,
    ListViewsResponse, ListenResponse, ReadResponse, WatchCatalogResponse,
};

/// The most top-level fields and list entries of a request. The rows of a `WriteBatch` do not count.
pub const MAX_ENTRY_COUNT: usize = 1 << 18;

/// Encodes `T` and decodes `U`.
pub struct BoundedCodec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for BoundedCodec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T, U> Codec for BoundedCodec<T, U>
where
    T: Message + Send + 'static,
    U: Message + Default + Send + 'static,
{
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = BoundedDecoder<U>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self::Decoder {
        BoundedDecoder(ProstDecoder::default())
    }
}

/// Fails with `OUT_OF_RANGE`, as for an oversized message, above [`MAX_ENTRY_COUNT`].
pub struct BoundedDecoder<U>(ProstDecoder<U>);

impl<U: Message + Default + 'static> Decoder for BoundedDecoder<U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        check_entry_count::<U>(buffer.chunk())?;
        self.0.decode(buffer)
    }
}

fn check_entry_count<U: 'static>(message: &[u8]) -> Result<(), Status> {
    let unbounded_types = [
        TypeId::of::<ReadResponse>(),
        TypeId::of::<ListenResponse>(),
        TypeId::of::<ListCollectionsResponse>(),
        TypeId::of::<ListViewsResponse>(),
        TypeId::of::<WatchCatalogResponse>(),
    ];
    if message.len() <= MAX_ENTRY_COUNT || unbounded_types.contains(&TypeId::of::<U>()) {
        return Ok(());
    }
    let wrapper_types = [
        TypeId::of::<CommitStreamRequest>(),
        TypeId::of::<CommitOrderedRequest>(),
        TypeId::of::<AppendStreamRequest>(),
    ];
    match count_entries(message, wrapper_types.contains(&TypeId::of::<U>())) {
        Ok(..=MAX_ENTRY_COUNT) => Ok(()),
        Ok(entry_count) => Err(Status::out_of_range(format!(
            "the message is too large: entry_count={entry_count}, limit={MAX_ENTRY_COUNT}"
        ))),
        Err(error) => Err(Status::invalid_argument(error.to_string())),
    }
}

/// With `is_wrapper`, also counts the entries of each embedded message.
fn count_entries(mut message: &[u8], is_wrapper: bool) -> Result<usize, DecodeError> {
    let mut entry_count = 0;
    while !message.is_empty() {
        let (tag, wire_type) = decode_key(&mut message)?;
        let mut field = message;
        skip_field(wire_type, tag, &mut message, DecodeContext::default())?;
        entry_count += 1;
        if is_wrapper && wire_type == WireType::LengthDelimited {
            let field_bytes = decode_varint(&mut field)? as usize;
            entry_count += count_entries(&field[..field_bytes], false)?;
        }
    }
    Ok(entry_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CommitRequest, Write};

    #[test]
    fn refuse_entries_above_limit_before_decoding() {
        for (write_count, is_valid) in [(MAX_ENTRY_COUNT - 2, true), (MAX_ENTRY_COUNT + 1, false)] {
            let writes = vec![Write::default(); write_count];
            let part = CommitRequest { writes, ..Default::default() };
            assert_eq!(check_entry_count::<CommitRequest>(&part.encode_to_vec()).is_ok(), is_valid);
            let message = CommitStreamRequest { part: Some(part), is_last: true }.encode_to_vec();
            assert_eq!(check_entry_count::<CommitStreamRequest>(&message).is_ok(), is_valid);
        }
    }
}
