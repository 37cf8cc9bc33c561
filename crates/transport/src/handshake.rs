//! Each end proves that it knows the cluster's secret, without showing it. It takes one round trip.
//!
//! ```text
//! dialler  → greeting
//! acceptor → greeting, proof      (only the greeting, if the two do not match)
//! dialler  → proof, QUIC packets…
//! ```
//!
//! A greeting names a key that was made for this connection alone. A proof is an HMAC of the prover's role, both
//! greetings, and under TLS a value from that very session. So it cannot be replayed, reflected, or used for another
//! node, and it vouches for the keys with which the two ends then set up QUIC.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use trellis_format::Formats;
use trellis_mesh::NodeId;

use crate::Config;
use crate::quic::Fingerprint;
use crate::tls::Binding;

/// The first bytes on a connection, which say what it is for.
pub(crate) type Opening = [u8; 4];

const MAGIC: Opening = *b"TRLS";
/// Of the handshake and the inquiry. Changing it would end rolling upgrades; all that follows them goes by [`Formats`].
pub(crate) const VERSION: u8 = 9;
const CLUSTER_BYTES: usize = 6;
const GREETING: usize = 42;
const PROOF: usize = 32;
const DIALLER: &[u8] = b"trellis peer dialler ";
const ACCEPTOR: &[u8] = b"trellis peer acceptor";

/// Who is at the other end, proven.
pub(crate) struct Introduction {
    pub node: NodeId,
    pub life: u64,
    pub formats: Formats,
    pub terms: Terms,
}

/// What one end says about the QUIC connection that is to follow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Terms {
    /// Of a fresh key, so that it also serves as the handshake's nonce.
    pub fingerprint: Fingerprint,
    /// It dialled through a proxy, which packets must not go around.
    pub is_proxied: bool,
}

pub(crate) struct Identity {
    pub node: NodeId,
    pub life: u64,
    cluster: AtomicU64,
    pub formats: Mutex<Formats>,
    key: hmac::Key,
}

/// The other end is there but is not who it should be. Dialling again will not help; an operator might.
pub(crate) fn mismatch(reason: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.into())
}

fn random<const N: usize>() -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).map_err(|_| io::Error::other("the system gives no randomness"))?;
    Ok(bytes)
}

fn digest_of(cluster: &str) -> u64 {
    digest::digest(&digest::SHA256, cluster.as_bytes()).as_ref().get_uint(CLUSTER_BYTES)
}

impl Identity {
    pub fn new(config: &Config) -> io::Result<Self> {
        let cluster = digest_of(&config.cluster).into();
        let key = hmac::Key::new(hmac::HMAC_SHA256, &config.secret);
        Ok(Self {
            node: config.node,
            life: u64::from_le_bytes(random()?),
            cluster,
            formats: config.formats.into(),
            key,
        })
    }

    pub fn set_cluster(&self, cluster: &str) {
        self.cluster.store(digest_of(cluster), Relaxed);
    }

    pub async fn introduce(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        binding: &Binding,
        to: NodeId,
        terms: Terms,
    ) -> io::Result<Introduction> {
        let ours = self.greeting(to, terms);
        send(stream, &ours).await?;
        let theirs = receive::<GREETING>(stream).await?;
        let (peer, _) = self.read_greeting(&theirs)?;
        if peer.node != to {
            return Err(mismatch(format!("node {} answers there", peer.node.0)));
        }
        let transcript = [&ours[..], &theirs, binding].concat();
        self.verify(ACCEPTOR, &transcript, &receive::<PROOF>(stream).await?)?;
        send(stream, self.prove(DIALLER, &transcript).as_ref()).await?;
        Ok(peer)
    }

    pub async fn admit(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        binding: &Binding,
        opening: Opening,
        terms: Terms,
    ) -> io::Result<Introduction> {
        let theirs = receive::<GREETING>(&mut AsyncReadExt::chain(&opening[..], &mut *stream)).await?;
        let peer = match self.read_greeting(&theirs) {
            Ok((peer, to)) if to == self.node && peer.node != self.node => peer,
            wrong => {
                // Our greeting lets the dialler tell its operator what is wrong.
                send(stream, &self.greeting(self.node, Terms::default())).await?;
                return Err(wrong.err().unwrap_or_else(|| mismatch("it wants another node")));
            }
        };
        let ours = self.greeting(peer.node, terms);
        let transcript = [&theirs[..], &ours, binding].concat();
        send(stream, &[&ours, self.prove(ACCEPTOR, &transcript).as_ref()].concat()).await?;
        self.verify(DIALLER, &transcript, &receive::<PROOF>(stream).await?)?;
        Ok(peer)
    }

    fn greeting(&self, to: NodeId, terms: Terms) -> Vec<u8> {
        let mut greeting = MAGIC.to_vec();
        greeting.put_u8(VERSION);
        greeting.put_uint(self.cluster.load(Relaxed), CLUSTER_BYTES);
        let Formats { oldest, newest } = *self.formats.lock();
        greeting.put_slice(&[oldest, newest]);
        greeting.put_u16_le(self.node.0);
        greeting.put_u16_le(to.0);
        greeting.put_u64_le(self.life);
        greeting.put_u8(terms.is_proxied.into());
        greeting.put_slice(&terms.fingerprint);
        greeting
    }

    /// Who it says that it is, and whom it wants.
    fn read_greeting(&self, greeting: &[u8; GREETING]) -> io::Result<(Introduction, NodeId)> {
        let Some(mut rest) = greeting.strip_prefix(&MAGIC) else {
            return Err(mismatch("it is no node's peer port, or only one of the two uses TLS"));
        };
        let version = rest.get_u8();
        if version != VERSION {
            return Err(mismatch(format!("it speaks version {version} between nodes, not {VERSION}")));
        }
        if rest.get_uint(CLUSTER_BYTES) != self.cluster.load(Relaxed) {
            return Err(mismatch("it is of another cluster"));
        }
        let (formats, ours) =
            (Formats { oldest: rest.get_u8(), newest: rest.get_u8() }, *self.formats.lock());
        if !formats.overlaps(ours) {
            return Err(mismatch(format!(
                "it takes {formats}, and this node {ours}; upgrade the older of the two"
            )));
        }
        let (node, to, life) = (NodeId(rest.get_u16_le()), NodeId(rest.get_u16_le()), rest.get_u64_le());
        let mut terms = Terms { is_proxied: rest.get_u8() != 0, ..Terms::default() };
        rest.copy_to_slice(&mut terms.fingerprint);
        Ok((Introduction { node, life, formats, terms }, to))
    }

    fn prove(&self, role: &[u8], transcript: &[u8]) -> hmac::Tag {
        hmac::sign(&self.key, &[role, transcript].concat())
    }

    fn verify(&self, role: &[u8], transcript: &[u8], proof: &[u8]) -> io::Result<()> {
        hmac::verify(&self.key, &[role, transcript].concat(), proof)
            .map_err(|_| mismatch("it has another secret"))
    }
}

pub(crate) async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

pub(crate) async fn receive<const N: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use tokio::io::{DuplexStream, duplex};

    use super::*;

    fn identity(node: u16, cluster: u64, secret: &[u8]) -> Identity {
        let key = hmac::Key::new(hmac::HMAC_SHA256, secret);
        let formats = Formats { oldest: 4, newest: 5 }.into();
        Identity { node: NodeId(node), life: node.into(), cluster: cluster.into(), formats, key }
    }

    async fn admit(
        acceptor: &Identity,
        stream: &mut DuplexStream,
        binding: &Binding,
    ) -> io::Result<Introduction> {
        let opening = receive(stream).await?;
        acceptor.admit(stream, binding, opening, Terms::default()).await
    }

    /// What node 0 says of dialling node 1 and finding `acceptor`, and whether that lets it in.
    async fn meet(acceptor: Identity, binding: Binding) -> (Result<u64, String>, bool) {
        let (mut one, mut other) = duplex(1024);
        let dial = async move {
            identity(0, 0, b"secret").introduce(&mut one, &[0; 32], NodeId(1), Terms::default()).await
        };
        let (dialled, admitted) =
            tokio::join!(dial, async move { admit(&acceptor, &mut other, &binding).await });
        (dialled.map(|peer| peer.life).map_err(|error| error.to_string()), admitted.is_ok())
    }

    #[tokio::test]
    async fn only_the_wanted_member_of_the_same_cluster_gets_through() {
        let refused = |reason: &str| (Err(reason.to_owned()), false);
        assert_eq!(meet(identity(1, 0, b"secret"), [0; 32]).await, (Ok(1), true));
        assert_eq!(meet(identity(2, 0, b"secret"), [0; 32]).await, refused("node 2 answers there"));
        assert_eq!(meet(identity(1, 9, b"secret"), [0; 32]).await, refused("it is of another cluster"));
        assert_eq!(meet(identity(1, 0, b"guess"), [0; 32]).await, refused("it has another secret"));
        assert_eq!(meet(identity(1, 0, b"secret"), [1; 32]).await, refused("it has another secret"));
    }

    #[tokio::test]
    async fn two_nodes_need_a_format_in_common() {
        for (oldest, newest, is_let_in) in [(4, 4, true), (5, 6, true), (6, 7, false), (3, 3, false)] {
            let (acceptor, formats) = (identity(1, 0, b"secret"), Formats { oldest, newest });
            *acceptor.formats.lock() = formats;
            let refusal =
                format!("it takes {formats}, and this node formats 4 to 5; upgrade the older of the two");
            assert_eq!(meet(acceptor, [0; 32]).await, (is_let_in.then_some(1).ok_or(refusal), is_let_in));
        }
    }

    #[tokio::test]
    async fn a_stranger_cannot_send_the_acceptors_proof_back() {
        let (mut one, mut other) = duplex(1024);
        let stranger = async {
            send(&mut one, &identity(0, 0, b"guess").greeting(NodeId(1), Terms::default())).await?;
            let answer = receive::<{ GREETING + PROOF }>(&mut one).await?;
            send(&mut one, &answer[GREETING..]).await
        };
        let acceptor = identity(1, 0, b"secret");
        let (sent, admitted) = tokio::join!(stranger, admit(&acceptor, &mut other, &[0; 32]));
        assert!(sent.is_ok() && admitted.is_err());
    }
}
