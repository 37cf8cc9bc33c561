//! The listing: walks the shards in their order, and asks each for its names as if a client had.
//!
//! A cursor is a shard and a name. So it holds no state at any node, and outlasts restarts and moves.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use prost::Message;
use tokio::time::Instant;
use trellis_api::{Error, Names, NamesRequest};
use trellis_lattice::list::{KIND, MAX_NAME};
use trellis_lattice::{Key, Token};
use trellis_replica::{Action, NamesFrom, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::call::Call;
use crate::door;
use crate::errors::{self, invalid};
use crate::guard::Caller;

/// The field of a `Response` in which a worker gives one shard's page. No client sees it.
pub const ANSWER_FIELD: u8 = 14;
/// A page ends with the shard that brings it to so many names, or once it has taken so long.
const ENOUGH_NAMES: usize = 1000;
const ENOUGH_TIME: Duration = Duration::from_millis(250);
const MAX_SHARDS_AT_ONCE: u32 = 16;

pub async fn page(caller: &Caller, NamesRequest { prefix, after }: NamesRequest) -> Result<Names, Error> {
    let shards = caller.node.map.borrow().shards.len() as u32;
    let listing = Listing { caller, prefix: caller.narrow(&prefix), shards };
    let (mut shard, mut from) = listing.start(&after).map_err(|error| caller.door().refuse(error))?;
    let (began, first, mut names, mut at_once) = (Instant::now(), shard, Vec::new(), 1);
    'page: while shard < shards && began.elapsed() < ENOUGH_TIME {
        let window = shard..shards.min(shard + at_once);
        for answer in join_all(window.map(|it| listing.ask(it, if it == shard { &from } else { "" }))).await {
            let part = match answer {
                Ok(part) => part,
                // The next page begins with this shard, and gets the error if it lasts.
                Err(_) if shard > first => break 'page,
                Err(error) => return Err(error),
            };
            names.extend(part.names);
            (shard, from) = part.next.map_or((shard + 1, String::new()), |next| (shard, next));
            if names.len() >= ENOUGH_NAMES || !from.is_empty() {
                break 'page;
            }
        }
        at_once = MAX_SHARDS_AT_ONCE.min(2 * at_once);
    }
    Ok(Names {
        names,
        next: (shard < shards).then(|| listing.cursor(shard, &from)),
        percent: 100 * shard / shards,
    })
}

struct Listing<'a> {
    caller: &'a Caller,
    prefix: &'a str,
    shards: u32,
}

impl Listing<'_> {
    async fn ask(&self, shard: u32, from: &str) -> Result<Names, Error> {
        let action = Action::Names(NamesFrom { shard: ShardId(shard), key: Key::new(KIND, from) });
        let door = self.caller.door();
        let call = door.admit(Ok(Call::new(Key::new(KIND, self.prefix), Token::default(), action)))?;
        let answer = door::until(self.caller.deadline, door.submit(call, &self.caller.account)).await?;
        answer.and_then(|it| Names::decode(it.message()).ok()).ok_or_else(errors::unknown)
    }

    /// A damaged cursor, or one of another prefix or number of shards, would skip names. So it has a hash of those.
    fn cursor(&self, shard: u32, name: &str) -> String {
        let hash = xxh3_64(
            format!("{} {shard} {} {}{name}", self.shards, self.prefix.len(), self.prefix).as_bytes(),
        );
        URL_SAFE_NO_PAD
            .encode(postcard::to_stdvec(&(shard, name, hash)).expect("it can be written to memory"))
    }

    fn start(&self, after: &str) -> Result<(u32, String), Error> {
        if self.prefix.len() > MAX_NAME {
            return Err(invalid(format!(
                "give a `prefix` of at most {MAX_NAME} bytes, not {}",
                self.prefix.len()
            )));
        }
        let read = || {
            let (shard, name): (u32, String) =
                postcard::from_bytes(&URL_SAFE_NO_PAD.decode(after).ok()?).ok()?;
            (shard < self.shards && name.len() <= MAX_NAME && self.cursor(shard, &name) == after)
                .then_some((shard, name))
        };
        let start = if after.is_empty() { Some(Default::default()) } else { read() };
        start.ok_or_else(|| {
            invalid("`after` is not the `next` of a page with this `prefix`; send that, or leave it out")
        })
    }
}
