//! One question and its answer at a node's peer port, between processes that may have no cluster or number in common.
//!
//! It takes the same way as frames do, through the same proxy and TLS, so an answer also shows that way to be open.
//! The bytes are the caller's, and so is proving who wrote them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Tls;
use crate::dial::Dialler;
use crate::door::MAX_HANDSHAKES;
use crate::handshake::{Opening, VERSION, mismatch, receive, send};

pub(crate) const MAGIC: Opening = *b"TRLQ";
/// Anyone may send one, so it is short.
const MAX_QUESTION: u32 = 8 << 10;
const MAX_ANSWER: u32 = 64 << 20;
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

pub struct Inquirer {
    dialler: Dialler,
    credentials: Option<Tls>,
}

impl Inquirer {
    /// The arguments are as in [`Config`](crate::Config).
    pub fn new(name: &str, proxy: Option<&str>, tls: Option<&Tls>) -> Self {
        Self { dialler: Dialler::new(name, proxy), credentials: tls.cloned() }
    }

    /// See [`Transport::set_members`](crate::Transport::set_members).
    pub fn set_members(&self, members: usize) {
        self.dialler.set_members(members);
    }

    /// Give it a timeout.
    pub async fn ask(&self, address: &str, question: &[u8]) -> io::Result<Vec<u8>> {
        let mut socket = self.dialler.connect(address).await?;
        match &self.credentials {
            Some(credentials) => ask(&mut credentials.connect(socket, address).await?.0, question).await,
            None => ask(&mut socket, question).await,
        }
    }

    /// Answers until it is dropped. Once there is a transport, [`Shell::answer`](crate::Shell::answer) does.
    pub async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        reply: impl Fn(&[u8]) -> Vec<u8> + Clone + Send + Sync + 'static,
    ) {
        let mut tasks = JoinSet::new();
        loop {
            while tasks.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((socket, _)) if tasks.len() < *MAX_HANDSHAKES => {
                    tasks.spawn(timeout(ANSWER_WITHIN, self.clone().serve_one(socket, reply.clone())));
                }
                _ => sleep(Duration::from_millis(10)).await,
            }
        }
    }

    async fn serve_one(
        self: Arc<Self>,
        mut socket: TcpStream,
        reply: impl Fn(&[u8]) -> Vec<u8>,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        match &self.credentials {
            Some(credentials) => answer_if_asked(&mut credentials.accept(socket).await?.0, reply).await,
            None => answer_if_asked(&mut socket, reply).await,
        }
    }
}

async fn ask(stream: &mut (impl AsyncRead + AsyncWrite + Unpin), question: &[u8]) -> io::Result<Vec<u8>> {
    write(stream, question).await?;
    if receive(stream).await? != MAGIC {
        return Err(mismatch("it is no peer port of this build, or only one of the two uses TLS"));
    }
    read(stream, MAX_ANSWER).await
}

async fn answer_if_asked(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    reply: impl Fn(&[u8]) -> Vec<u8>,
) -> io::Result<()> {
    if receive(stream).await? == MAGIC { answer(stream, reply).await } else { Ok(()) }
}

/// The magic has been read.
pub(crate) async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    reply: impl Fn(&[u8]) -> Vec<u8>,
) -> io::Result<()> {
    // Even an empty answer tells an asker of another version ours.
    let answer = read(stream, MAX_QUESTION).await.map(|question| reply(&question)).unwrap_or_default();
    write(stream, &answer).await?;
    stream.shutdown().await
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
    send(stream, &[&MAGIC[..], &[VERSION], &(body.len() as u32).to_le_bytes(), body].concat()).await
}

async fn read(stream: &mut (impl AsyncRead + Unpin), limit: u32) -> io::Result<Vec<u8>> {
    let [version, length @ ..] = receive::<5>(stream).await?;
    let (length, mut body) = (u32::from_le_bytes(length), Vec::new());
    stream.take(length.min(limit).into()).read_to_end(&mut body).await?;
    if version != VERSION {
        return Err(mismatch(format!("it speaks version {version} between nodes, not {VERSION}")));
    }
    if body.len() == length as usize { Ok(body) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
