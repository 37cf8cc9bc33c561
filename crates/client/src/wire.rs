//! The bytes of the pipelined stream. Batches cross it encoded, so that no call is copied to be sent, and a read's
//! list need not be decoded.

use prost::Message;
use prost::bytes::{Buf, BufMut, Bytes};
use prost::encoding::{decode_varint, encode_varint, encoded_len_varint};
use tokio_stream::Stream;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::{Request, Status, Streaming};
use trellis_api::request::Call;
use trellis_api::{Response, Responses};

use crate::dial::Channel;

/// A batch of answers may hold several lists of 50,000 items.
pub(crate) const MAX_ANSWER_BYTES: usize = 256 << 20;

/// Protobuf's keys: for each of `Requests` or `Responses`, and for its tag.
const ENTRY: u8 = 0x0a;
const TAG: u8 = 0x08;
/// For the answer to a read, and its two usual fields.
const SHOWN: u8 = 0x2a;
const TOKEN: u8 = 0x0a;
const LIST: u8 = 0x12;

/// Encoded `Requests`.
#[derive(Default)]
pub(crate) struct Batch(Vec<u8>);

impl Batch {
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    pub fn of(tag: u64, call: Option<&Call>) -> Self {
        let mut batch = Self::default();
        batch.push(tag, call);
        batch
    }

    pub fn push(&mut self, tag: u64, call: Option<&Call>) {
        self.0.push(ENTRY);
        let length = 1 + encoded_len_varint(tag) + call.map_or(0, Call::encoded_len);
        encode_varint(length as u64, &mut self.0);
        self.0.push(TAG);
        encode_varint(tag, &mut self.0);
        call.into_iter().for_each(|call| call.encode(&mut self.0));
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

/// What one message has brought.
#[derive(Default)]
pub(crate) struct Answers {
    pub responses: Vec<Response>,
    /// Empty unless lists are left encoded.
    pub reads: Vec<EncodedRead>,
}

/// The answer to a read, if it has only a token and a list.
pub(crate) struct EncodedRead {
    pub tag: u64,
    pub token: String,
    pub list: Bytes,
}

impl From<Vec<Response>> for Answers {
    fn from(responses: Vec<Response>) -> Self {
        Self { responses, reads: Vec::new() }
    }
}

impl Answers {
    pub fn decode(message: &Bytes, leaves_lists_encoded: bool) -> Result<Self, Status> {
        if leaves_lists_encoded && let Some(answers) = Self::split(message) {
            return Ok(answers);
        }
        let decoded = Responses::decode(&message[..]).map_err(|error| Status::internal(error.to_string()))?;
        Ok(decoded.responses.into())
    }

    /// `None` if the message has anything but responses.
    fn split(message: &Bytes) -> Option<Self> {
        let (mut answers, mut rest) = (Self::default(), &message[..]);
        while !rest.is_empty() {
            let response = take_field(ENTRY, &mut rest)?;
            match plain_read(response) {
                Some((tag, token, list)) => answers.reads.push(EncodedRead {
                    tag,
                    token: token.into(),
                    list: message.slice_ref(list),
                }),
                None => answers.responses.push(Response::decode(response).ok()?),
            }
        }
        Some(answers)
    }
}

/// Its tag, token and list.
fn plain_read(response: &[u8]) -> Option<(u64, &str, &[u8])> {
    let mut rest = response.strip_prefix(&[TAG])?;
    let tag = decode_varint(&mut rest).ok()?;
    let mut shown = take_field(SHOWN, &mut rest)?;
    let (token, list) = (take_field(TOKEN, &mut shown)?, take_field(LIST, &mut shown)?);
    (rest.is_empty() && shown.is_empty()).then_some((tag, str::from_utf8(token).ok()?, list))
}

/// The contents of the next field, if it has this key.
fn take_field<'a>(key: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    *bytes = bytes.strip_prefix(&[key])?;
    let length = decode_varint(bytes).ok()?;
    bytes.split_off(..usize::try_from(length).ok()?)
}

/// Opens `Lists.Pipeline`. Each message that comes back is encoded `Responses`.
pub(crate) async fn open(
    channel: Channel,
    outgoing: impl Stream<Item = Batch> + Send + 'static,
) -> Result<Streaming<Bytes>, Status> {
    let mut grpc = tonic::client::Grpc::new(channel).max_decoding_message_size(MAX_ANSWER_BYTES);
    grpc.ready().await.map_err(|error| Status::unknown(format!("Service was not ready: {error}")))?;
    let path = PathAndQuery::from_static("/trellis.v1.Lists/Pipeline");
    Ok(grpc.streaming(Request::new(outgoing), path, Verbatim).await?.into_inner())
}

struct Verbatim;

impl Codec for Verbatim {
    type Encode = Batch;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Verbatim {
    type Item = Batch;
    type Error = Status;

    fn encode(&mut self, batch: Batch, into: &mut EncodeBuf) -> Result<(), Status> {
        into.put_slice(batch.bytes());
        Ok(())
    }
}

impl Decoder for Verbatim {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, message: &mut DecodeBuf) -> Result<Option<Bytes>, Status> {
        Ok(Some(message.copy_to_bytes(message.remaining())))
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::response::Answer;
    use trellis_api::{Edited, Item, List, ReadRequest, Requests, Shown};

    use super::*;

    #[test]
    fn a_batch_decodes_to_the_calls_that_were_pushed() {
        let read = |bytes| Some(Call::Read(ReadRequest { token: "t".repeat(bytes), ..Default::default() }));
        let calls = [(0, None), (1, read(0)), (1 << 32, read(120)), (u64::MAX, read(20_000))];
        let mut batch = Batch::default();
        calls.iter().for_each(|(tag, call)| batch.push(*tag, call.as_ref()));
        let requests = calls.map(|(tag, call)| trellis_api::Request { tag, call }).into();
        assert_eq!(Requests::decode(batch.bytes()), Ok(Requests { requests }));
    }

    /// In an order that does not depend on how they were decoded.
    fn decoded(bytes: &[u8], leaves_lists_encoded: bool) -> Option<Vec<Vec<u8>>> {
        let Answers { mut responses, reads } =
            Answers::decode(&bytes.to_vec().into(), leaves_lists_encoded).ok()?;
        for EncodedRead { tag, token, list } in reads {
            let shown = Shown { token, list: Some(List::decode(list).ok()?), ..Shown::default() };
            responses.push(Response { tag, answer: Some(Answer::Shown(shown)), ..Response::default() });
        }
        let mut encoded = Vec::from_iter(responses.iter().map(Message::encode_to_vec));
        encoded.sort();
        Some(encoded)
    }

    #[test]
    fn leaving_lists_encoded_changes_no_answer_whichever_bit_is_wrong() {
        let list = List { items: vec![Item { name: "milk".into(), quantity: 2 }], ..List::default() };
        let shown = Shown { token: "t".repeat(130), list: Some(list), ..Shown::default() };
        let answers = [
            Answer::Shown(shown.clone()),
            Answer::Shown(Shown { list: Some(List::default()), ..shown.clone() }),
            Answer::Shown(Shown { unverified: true, ..shown }),
            Answer::Edited(Edited { id: "id".into(), token: "t".into(), copies: None }),
        ];
        let responses = (1 << 32..).zip(answers);
        let responses =
            responses.map(|(tag, answer)| Response { tag, answer: Some(answer), ..Response::default() });
        let right = Responses { responses: responses.collect() }.encode_to_vec();
        assert_eq!(Answers::decode(&right.clone().into(), true).unwrap().reads.len(), 2);
        for bit in 0..8 * right.len() {
            let mut bytes = right.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decoded(&bytes, true), decoded(&bytes, false), "bit {bit}");
            assert_eq!(decoded(&right[..=bit / 8], true), decoded(&right[..=bit / 8], false));
        }
    }
}
