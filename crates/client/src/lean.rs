//! Answers whose lists stay encoded, for an owner that reads many and keeps none. Decoding a list allocates for each item.

use prost::Message;
use prost::bytes::Bytes;
use tokio_stream::Stream;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::{Request, Status, Streaming};
use trellis_api::response::Answer;
use trellis_api::{Requests, Response, Shown};

use crate::dial::Channel;
use crate::link::MAX_ANSWER_BYTES;

/// `Responses`, with each left as it came.
#[derive(Message)]
pub(crate) struct Batch {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub responses: Vec<Bytes>,
}

/// What a `Response` to a read has.
#[derive(Message)]
struct ReadResponse {
    #[prost(uint64, tag = "1")]
    tag: u64,
    #[prost(message, optional, tag = "5")]
    shown: Option<EncodedShown>,
}

#[derive(Message)]
struct EncodedShown {
    #[prost(string, tag = "1")]
    token: String,
    #[prost(bytes = "bytes", optional, tag = "2")]
    list: Option<Bytes>,
    #[prost(bool, tag = "3")]
    unverified: bool,
    #[prost(string, repeated, tag = "4")]
    unheard: Vec<String>,
}

pub(crate) async fn open(
    channel: Channel,
    outgoing: impl Stream<Item = Requests> + Send + 'static,
) -> Result<Streaming<Batch>, Status> {
    let mut grpc = tonic::client::Grpc::new(channel).max_decoding_message_size(MAX_ANSWER_BYTES);
    grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
    let path = PathAndQuery::from_static("/trellis.v1.Lists/Pipeline");
    Ok(grpc.streaming(Request::new(outgoing), path, tonic_prost::ProstCodec::default()).await?.into_inner())
}

/// The answer to a read comes without its list, and with that list's bytes.
pub(crate) fn decode(bytes: Bytes) -> Result<(Response, Option<Bytes>), Status> {
    let unreadable = |error: prost::DecodeError| Status::internal(error.to_string());
    let ReadResponse { tag, shown } = ReadResponse::decode(bytes.clone()).map_err(unreadable)?;
    let Some(EncodedShown { token, list, unverified, unheard }) = shown else {
        return Ok((Response::decode(bytes).map_err(unreadable)?, None));
    };
    let answer = Some(Answer::Shown(Shown { token, list: None, unverified, unheard }));
    Ok((Response { tag, answer, ..Response::default() }, list))
}
