//! The claims of a list in the folder and in the cluster, and the commands that make up for one that is left out.

use std::collections::BTreeMap;

use trellis_lattice::list::{MAX_CLAIM_SECONDS, UNKNOWN_HOLDER, View};

use crate::verbs::{printable, time_of};

#[derive(Clone, Copy)]
struct Claim<'a> {
    holder: &'a str,
    /// In Unix milliseconds, or [`NEVER`].
    end: i64,
}

const NEVER: i64 = i64::MAX;

struct Side<'a> {
    claims: BTreeMap<&'a str, Claim<'a>>,
    quantities: BTreeMap<&'a str, i64>,
}

pub struct Claims<'a> {
    list: &'a str,
    folder: Side<'a>,
    cluster: Side<'a>,
    /// The cluster's time.
    unix_millis: i64,
}

impl<'a> Side<'a> {
    fn of(view: &View<'a>) -> Self {
        let ends = BTreeMap::from_iter(view.claim_ends());
        let claim = |(item, holder)| (item, Claim { holder, end: ends.get(item).copied().unwrap_or(NEVER) });
        Self { claims: view.claims().map(claim).collect(), quantities: view.items().collect() }
    }
}

impl<'a> Claims<'a> {
    pub fn new(list: &'a str, folder: &View<'a>, cluster: &View<'a>, unix_millis: i64) -> Self {
        Self { list, folder: Side::of(folder), cluster: Side::of(cluster), unix_millis }
    }

    /// The folder's claims whose time is not up: each item, with its holder there and in the cluster.
    pub fn holders(&self) -> impl Iterator<Item = (&'a str, &'a str, Option<&'a str>)> {
        let standing = self.folder.claims.iter().filter(|(_, claim)| claim.end > self.unix_millis);
        standing.map(|(item, claim)| (*item, claim.holder, self.cluster.claims.get(item).map(|it| it.holder)))
    }

    /// The words for a claim that the import has left out.
    pub fn left_out(&self, item: &str) -> String {
        let fact = format!("the claim of {item:?} is LEFT OUT, and so are the new edits that it won");
        match self.folder.claims.get(item) {
            Some(claim) => format!("{fact}; it is {claim}. {}", self.remedy(item, *claim)),
            None => format!("{fact}; add what is missing"),
        }
    }

    fn remedy(&self, item: &str, Claim { holder, end }: Claim) -> String {
        let command = |verb: &str, flags: &str, rest: &[&str]| {
            let words = [self.list, item].into_iter().chain(rest.iter().copied());
            let words = Vec::from_iter(words.map(|it| shlex::try_quote(it).unwrap_or(it.into())));
            let no_flags = if words.iter().any(|it| it.starts_with('-')) { " --" } else { "" };
            printable(&format!("trellis {verb}{flags}{no_flags} {}", words.join(" ")))
        };
        let seconds = (end.saturating_sub(self.unix_millis) / 1000 + 1).clamp(1, MAX_CLAIM_SECONDS.into());
        let time = if end == NEVER { String::new() } else { format!(" --for {seconds}") };
        // Only an item that shows can be won.
        let claim = match (command("claim", &time, &[holder]), self.folder.quantities.get(item)) {
            (claim, _) if self.cluster.quantities.contains_key(item) => claim,
            (claim, Some(quantity)) => format!("{} && {claim}", command("add", "", &[&quantity.to_string()])),
            (claim, None) => {
                format!("{} && {claim} && {}", command("add", "", &[]), command("remove", "", &[]))
            }
        };
        let add_first = "Add what is missing, and";
        let before_claim = if self.cluster.quantities.contains_key(item) { add_first } else { "Now" };
        match self.cluster.claims.get(item) {
            _ if holder == UNKNOWN_HOLDER => format!("{add_first} find out who holds it"),
            None => format!("{before_claim} claim it again: {claim}"),
            Some(live) if live.holder != holder => {
                let release = command(
                    "release",
                    "",
                    &[Some(live.holder).filter(|it| !it.is_empty()).unwrap_or(holder)],
                );
                format!(
                    "{before_claim} choose, since in the cluster it is {live}. To give it back: {release} && {claim}"
                )
            }
            // A second claim would lose to the first, and leave its end as it is.
            Some(live) if live.end < end => {
                format!(
                    "{add_first} extend it, since in the cluster it is {live}: {}",
                    command("keep", &time, &[holder])
                )
            }
            Some(live) => format!("{add_first} leave the claim, since in the cluster it is {live}"),
        }
    }
}

impl std::fmt::Display for Claim<'_> {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "held by {:?} ", self.holder)?;
        match self.end {
            NEVER => write!(out, "with no end"),
            end => write!(out, "until {}", time_of(end)),
        }
    }
}

#[test]
fn the_remedy_gives_the_cluster_the_holder_and_the_end_of_the_folder() {
    let side = |claim: Option<(&'static str, i64)>, quantity: Option<i64>| Side {
        claims: claim.map(|(holder, end)| ("a seat", Claim { holder, end })).into_iter().collect(),
        quantities: quantity.map(|it| ("a seat", it)).into_iter().collect(),
    };
    let commands = |folder, cluster| {
        let said = Claims { list: "show", folder, cluster, unix_millis: 0 }.left_out("a seat");
        said.split_once(": trellis ").map(|it| it.1.replace("trellis ", "").replace(" show 'a seat'", ""))
    };
    let (sold, held) = (Some(("ann", NEVER)), Some(("ann", 59_500)));
    for (folder, cluster, due) in [
        (side(sold, Some(1)), side(None, Some(1)), Some("claim ann")),
        (side(held, Some(2)), side(None, None), Some("add 2 && claim --for 60 ann")),
        (side(sold, None), side(None, None), Some("add && claim ann && remove")),
        (side(sold, Some(1)), side(held, Some(1)), Some("keep ann")),
        (side(held, Some(1)), side(sold, Some(1)), None),
        (side(sold, Some(1)), side(Some(("bob", NEVER)), Some(1)), Some("release bob && claim ann")),
    ] {
        assert_eq!(commands(folder, cluster).as_deref(), due);
    }
}
