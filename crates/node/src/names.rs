//! The listing: walks the shards in their order, and asks each for its names as if a client had.
//!
//! A *part* is one shard under one of the prefixes that the caller may list, and a cursor is a part and a name.
//! So it holds no state at any node, and outlasts restarts and moves.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use futures_util::future::join_all;
use prost::Message;
use tokio::time::{Instant, timeout};
use trellis_api::{Error, Names, NamesRequest, Overload};
use trellis_lattice::list::{KIND, MAX_NAME};
use trellis_lattice::{Key, Token};
use trellis_replica::{Action, NamesFrom, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::admission::Account;
use crate::call::Call;
use crate::door;
use crate::errors::{self, invalid};
use crate::guard::Caller;

/// The field of a `Response` in which a worker gives one shard's page. No client sees it.
pub const ANSWER_FIELD: u8 = 14;
/// A page ends with the shard that brings it to so many names, or once it has taken so long.
const ENOUGH_NAMES: usize = 1000;
const ENOUGH_TIME: Duration = Duration::from_millis(250);
const MAX_WAIT_FOR_TURN: Duration = Duration::from_secs(3);
const MAX_SHARDS_AT_ONCE: u32 = 16;

pub async fn page(caller: &Caller, NamesRequest { prefix, after }: NamesRequest) -> Result<Names, Error> {
    if prefix.len() > MAX_NAME {
        let why = format!("give a `prefix` of at most {MAX_NAME} bytes, not {}", prefix.len());
        return Err(caller.door().refuse(invalid(why)));
    }
    let shards = caller.node.map.borrow().shards.len() as u32;
    let turn = timeout(MAX_WAIT_FOR_TURN, caller.account.for_page()).await;
    let account = turn.map_err(|_| caller.door().refuse(Overload::HouseholdLoads.into()))?;
    let listing = Listing { caller, account, prefixes: caller.narrow(&prefix), shards };
    let (mut part, mut from) = listing.start(&after).map_err(|error| caller.door().refuse(error))?;
    let (began, first, parts) = (Instant::now(), part, listing.parts());
    let (mut names, mut at_once) = (Vec::new(), 1);
    'page: while part < parts && began.elapsed() < ENOUGH_TIME {
        let window = part..parts.min(part + at_once);
        for answer in join_all(window.map(|it| listing.ask(it, if it == part { &from } else { "" }))).await {
            let found = match answer {
                Ok(found) => found,
                // The next page begins with this part, and gets the error if it lasts.
                Err(_) if part > first => break 'page,
                Err(error) => return Err(error),
            };
            names.extend(found.names);
            (part, from) = found.next.map_or((part + 1, String::new()), |next| (part, next));
            if names.len() >= ENOUGH_NAMES || !from.is_empty() {
                break 'page;
            }
        }
        at_once = MAX_SHARDS_AT_ONCE.min(2 * at_once);
    }
    Ok(Names {
        names,
        next: (part < parts).then(|| listing.cursor(part, &from)),
        percent: 100 * part / parts,
    })
}

struct Listing<'a> {
    caller: &'a Caller,
    account: Account,
    prefixes: Vec<&'a str>,
    shards: u32,
}

impl Listing<'_> {
    fn parts(&self) -> u32 {
        self.prefixes.len() as u32 * self.shards
    }

    async fn ask(&self, part: u32, from: &str) -> Result<Names, Error> {
        let prefix = Key::new(KIND, self.prefixes[(part / self.shards) as usize]);
        let action =
            Action::Names(NamesFrom { shard: ShardId(part % self.shards), key: Key::new(KIND, from) });
        let door = self.caller.door();
        let call = door.admit(Ok(Call::new(prefix, Token::default(), action)))?;
        let answer = door::until(self.caller.deadline, door.submit(call, &self.account)).await?;
        answer.and_then(|it| Names::decode(it.message()).ok()).ok_or_else(errors::unknown)
    }

    /// A damaged cursor, or one of other prefixes or another number of shards, would skip names. So it has a hash of those.
    fn cursor(&self, part: u32, name: &str) -> String {
        const WRITTEN: &str = "it can be written to memory";
        let hash = xxh3_64(&postcard::to_stdvec(&(self.shards, &self.prefixes, part, name)).expect(WRITTEN));
        URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&(part, name, hash)).expect(WRITTEN))
    }

    fn start(&self, after: &str) -> Result<(u32, String), Error> {
        let read = || {
            let (part, name): (u32, String) =
                postcard::from_bytes(&URL_SAFE_NO_PAD.decode(after).ok()?).ok()?;
            (part < self.parts() && name.len() <= MAX_NAME && self.cursor(part, &name) == after)
                .then_some((part, name))
        };
        let start = if after.is_empty() { Some(Default::default()) } else { read() };
        start.ok_or_else(|| {
            invalid("`after` is not the `next` of a page with this `prefix`; send that, or leave it out")
        })
    }
}
