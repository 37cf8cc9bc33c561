//! Joining, from both ends. A new node has no number yet, so it cannot use the transport: it asks any member
//! over HTTP, with proof that it has the cluster's secret, and is answered with a map that names it.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail};
use bytes::Bytes;
use rand::seq::SliceRandom;
use ring::hmac;
use serde::{Deserialize, Serialize};
use trellis_api::{Error, ErrorCode};
use trellis_map::{Change, Member, Refusal};
use trellis_security::Http;

use super::commands::{bring_about, refused};
use super::message::probe;
use super::{current, lock};
use crate::Config;
use crate::errors::invalid;
use crate::map::ClusterMap;
use crate::node::Node;
use crate::secret::Secret;

const PATIENCE: Duration = Duration::from_secs(120);
const ATTEMPT_PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(1);
/// An application that was overheard is of no use after this long.
const GOOD_FOR: Duration = Duration::from_secs(15 * 60);
const PROOF_BYTES: usize = 32;

pub struct JoinKey(hmac::Key);

impl JoinKey {
    pub fn new(secret: &Secret, cluster: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &secret.derive("joins", cluster)))
    }
}

#[derive(Serialize, Deserialize)]
struct Application {
    member: Member,
    since_1970: Duration,
}

fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Keeps asking for as long as the obstacle may pass.
pub fn join(config: &Config, key: &JoinKey) -> Result<ClusterMap> {
    let http = Http::new(&config.access()?, ATTEMPT_PATIENCE)?;
    let (mut addresses, deadline) = (config.join.clone(), Instant::now() + PATIENCE);
    addresses.shuffle(&mut rand::rng());
    let application =
        postcard::to_stdvec(&Application { member: config.me().clone(), since_1970: since_1970() })?;
    let body = [hmac::sign(&key.0, &application).as_ref(), &application].concat();
    loop {
        for address in &addresses {
            let answer = http.post(address, "/v1/join").send(&body);
            let obstacle = match answer.map(Http::body) {
                Ok(Ok(mut map)) => match map.read_to_vec() {
                    Ok(map) => return Ok(ClusterMap::decode(&map)?),
                    Err(error) => error.to_string(),
                },
                Ok(Err(refused)) if matches!(refused.status.as_u16(), 400..=403) => {
                    bail!("cannot join through {address}: {}", refused.message)
                }
                Ok(Err(refused)) => refused.message,
                Err(error) => format!("{error}; is that the HTTP address of a running member?"),
            };
            let obstacle = anyhow!("cannot join through {address}: {obstacle}");
            if Instant::now() >= deadline {
                return Err(obstacle);
            }
            tracing::warn!("{obstacle}");
        }
        std::thread::sleep(BETWEEN_ROUNDS);
    }
}

/// The member's end. Returns the bytes of a map that names the applicant.
pub async fn admit(node: &Node, body: &[u8]) -> Result<Bytes, Error> {
    let forbidden = |message: &str| Error::new(ErrorCode::Forbidden, message);
    let is_proven = |(proof, application): &(&[u8], &[u8])| {
        hmac::verify(&node.membership.join_key.0, application, proof).is_ok()
    };
    let (_, application) = body.split_at_checked(PROOF_BYTES).filter(is_proven).ok_or_else(|| {
        forbidden("that is not this cluster's secret or name; give the node the members' `secret_file` and `cluster`")
    })?;
    let Application { member, since_1970: made } = postcard::from_bytes(application)
        .map_err(|_| invalid("the application cannot be read; run the members' build"))?;
    if made.abs_diff(since_1970()) > GOOD_FOR {
        return Err(forbidden("the joining node's clock is too far from this one's; set it"));
    }
    let map = current(node);
    if let Some(namesake) =
        map.node_named(&member.name).filter(|namesake| map.members[namesake].peer != member.peer)
        && !probe(node, [namesake].into()).await.is_empty()
    {
        let Member { name, region, .. } = map.members[&namesake].clone();
        return Err(refused(Refusal::NameTaken { name, region }));
    }
    bring_about(node, Change::Join(member)).await?;
    Ok(lock(&node.membership.encoded).clone())
}
