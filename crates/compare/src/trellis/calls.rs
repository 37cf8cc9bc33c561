//! Turns operations' numbers into calls on one pipeline, with a session for each list, and judges their answers.

use anyhow::{Result, bail, ensure};
use trellis_api::request::Call;
use trellis_api::response::Answer;
use trellis_api::{AddRequest, ClaimRequest, ErrorCode, ReadRequest, ReleaseRequest, Verdict};
use trellis_client::{Finished, Options, Pipeline, Route, Submission};

use crate::drive::Connection;
use crate::work::{Lists, Races, item_name};

const SHOPPER: &str = "shopper-ann";

#[derive(Clone, Copy)]
pub enum Kind {
    /// Adds 1 to an item, and is sent again for as long as it is shed.
    Add,
    /// Three reads of a full list to each add.
    ReadsAndAdds,
    /// A brief claim of an item that nobody holds, with a rival now and then.
    Race,
    /// A brief claim on each list, then its release, and so on: for lists with few items.
    ClaimAndRelease,
}

pub struct Calls {
    pipeline: Pipeline<(u64, usize)>,
    route: Route,
    kind: Kind,
    lists: Lists,
    /// Each list's latest.
    tokens: Vec<String>,
    races: Races,
    finished: Vec<Finished<(u64, usize)>>,
}

impl Calls {
    pub async fn connect(
        nodes: &[String],
        options: Options,
        region: &str,
        kind: Kind,
        lists: Lists,
    ) -> Result<Self> {
        Ok(Self {
            pipeline: Pipeline::connect(nodes, options).await?,
            route: Route::Region(region.into()),
            kind,
            lists,
            tokens: vec![String::new(); lists.count as usize],
            races: Races::default(),
            finished: Vec::new(),
        })
    }

    fn submit(&mut self, call: Call, context: (u64, usize)) {
        self.pipeline.submit(Submission { call, route: self.route.clone(), session: 0 }, context);
    }

    /// A full pipeline sheds a call at once, and would do so for ever.
    fn goes_again(&self, code: ErrorCode) -> bool {
        code == ErrorCode::Overloaded && matches!(self.kind, Kind::Add) && self.pipeline.has_room()
    }

    fn judge(&mut self, number: u64, answer: Answer) -> Result<String> {
        match answer {
            Answer::Edited(edited) => Ok(edited.token),
            Answer::Shown(shown) => {
                let items = shown.list.unwrap_or_default().items.len();
                ensure!(items as u64 == self.lists.items, "a list shows {items} items");
                Ok(shown.token)
            }
            Answer::Decided(decided) => {
                let verdict = decided.outcome.unwrap_or_default().verdict();
                ensure!(verdict != Verdict::Absent, "claim {number} did not find its item");
                if let Kind::Race = self.kind {
                    self.races.judge(number, verdict == Verdict::Won)?;
                }
                Ok(decided.token)
            }
            other => bail!("the answer to {number} is {other:?}"),
        }
    }
}

impl Connection for Calls {
    fn send(&mut self, number: u64) {
        let pass = number / self.lists.count;
        let (wanted, shopper) = match self.kind {
            Kind::Add | Kind::ReadsAndAdds => (number, SHOPPER),
            Kind::Race => Races::entrant(number),
            Kind::ClaimAndRelease => (pass / 2 * self.lists.count + number % self.lists.count, SHOPPER),
        };
        let (session, item) = self.lists.place(wanted);
        let (list, token) = (self.lists.name(session), self.tokens[session as usize].clone());
        let call = match self.kind {
            Kind::ReadsAndAdds if self.lists.is_read(number) => {
                Call::Read(ReadRequest { list, token, ordered: false })
            }
            Kind::Add | Kind::ReadsAndAdds => {
                Call::Add(AddRequest { list, token, item: item_name(item), ..Default::default() })
            }
            Kind::ClaimAndRelease if pass % 2 == 1 => {
                let (item, shopper) = (item_name(item), shopper.into());
                Call::Release(ReleaseRequest {
                    list,
                    token,
                    item,
                    shopper,
                    brief: true,
                    ..Default::default()
                })
            }
            Kind::Race | Kind::ClaimAndRelease => {
                let (item, shopper) = (item_name(item), shopper.into());
                Call::Claim(ClaimRequest { list, token, item, shopper, brief: true, ..Default::default() })
            }
        };
        self.submit(call, (number, session as usize));
    }

    async fn receive(&mut self, answers: &mut Vec<(u64, bool)>) -> Result<()> {
        while answers.is_empty() {
            self.pipeline.finished(&mut self.finished).await;
            while let Some(Finished { context, call, result, .. }) = self.finished.pop() {
                let (number, session) = context;
                match result {
                    Ok(answer) => {
                        self.tokens[session] = self.judge(number, answer)?;
                        answers.push((number, true));
                    }
                    Err(error) if self.goes_again(error.code()) => self.submit(call, context),
                    Err(_) => answers.push((number, false)),
                }
            }
        }
        Ok(())
    }
}
