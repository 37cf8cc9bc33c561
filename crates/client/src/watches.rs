//! Following many lists. Their streams share the client's connection to each node, as far as that has room.

use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream, SelectAll};
use trellis_api::Shown;

use crate::{Error, Session};

/// A list's name, and its next state or the final refusal that has ended its watch.
pub type News = (String, Result<Shown, Error>);

/// Collect it from sessions. Each list has the promises of a [`Watch`](crate::Watch), and outlasts any outage.
#[derive(Default)]
pub struct Watches(SelectAll<BoxStream<'static, News>>);

impl Watches {
    pub fn add(&mut self, session: &Session) {
        let name = session.list.to_string();
        let states = stream::unfold(Some(session.watch()), |watch| async {
            let mut watch = watch?;
            loop {
                match watch.next().await {
                    Ok(shown) => return Some((Ok(shown), Some(watch))),
                    Err(error) if watch.is_final(&error) => return Some((Err(error), None)),
                    Err(_) => {}
                }
            }
        });
        self.0.push(states.map(move |state| (name.clone(), state)).boxed());
    }

    /// `None` once no list is left. Safe to cancel.
    pub async fn next(&mut self) -> Option<News> {
        self.0.next().await
    }
}

impl<'a> FromIterator<&'a Session> for Watches {
    fn from_iter<I: IntoIterator<Item = &'a Session>>(sessions: I) -> Self {
        let mut watches = Self::default();
        sessions.into_iter().for_each(|session| watches.add(session));
        watches
    }
}
