//! What is to become of each request, in either protocol.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::Value;
use trellis_client::api::ErrorCode;
use uuid::Uuid;

use crate::held::Held;

const SLOW: Duration = Duration::from_millis(1200);
const FAR: Duration = Duration::from_millis(250);
const RANDOM_STEPS: [&str; 8] =
    ["lost", "lost", "dropped", "delayed", "timeout", "fake-overloaded", "fake-forbidden", "stranger"];

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// The answer comes back after a pause.
    Pass(Duration),
    /// The node gets the request, and the connection breaks.
    Lost,
    /// The connection breaks, and the node gets nothing.
    Dropped,
    /// The connection breaks, and the node gets the request afterwards.
    Delayed(Duration),
    /// The node gets the request, and the client an error of the gateway's own.
    Timeout,
    /// The same, in the words of a node.
    Fake(ErrorCode),
    /// The node gets the request, and the client the answer to another.
    Stranger,
    /// The gateway answers as the node itself would, after a pause. Only with `unknown` does the node get the request.
    Node(ErrorCode, Duration),
    /// The gateway refuses the id for its age, and names a time that it would take.
    Aged(ErrorCode),
    /// It waits for [orders](crate::held) under this number.
    Held(u64),
}

impl Fate {
    pub fn named(name: &str) -> Self {
        let code = |name| ErrorCode::from_name(name).unwrap_or_else(|| panic!("no fate is called {name}"));
        match (name, name.split_once('-')) {
            ("pass", _) => Self::Pass(Duration::ZERO),
            ("far-pass", _) => Self::Pass(FAR),
            ("slow-pass", _) => Self::Pass(SLOW),
            ("lost", _) => Self::Lost,
            ("dropped", _) => Self::Dropped,
            ("delayed", _) => Self::Delayed(SLOW),
            ("timeout", _) => Self::Timeout,
            ("stranger", _) => Self::Stranger,
            (_, Some(("fake", name))) => Self::Fake(code(name)),
            (_, Some(("aged", name))) => Self::Aged(code(name)),
            (_, Some(("slow", name))) => Self::Node(code(name), SLOW),
            _ => Self::Node(code(name), Duration::ZERO),
        }
    }

    /// Does what there is to do before the client hears anything. Gives the node's answer, if it was waited for.
    pub async fn meet<T: Send + 'static>(
        self,
        asking: impl Future<Output = Option<T>> + Send + 'static,
    ) -> Option<T> {
        match self {
            Self::Dropped | Self::Aged(_) => None,
            Self::Delayed(pause) => {
                tokio::spawn(async move {
                    tokio::time::sleep(pause).await;
                    asking.await
                });
                None
            }
            Self::Node(code, pause) => {
                if code == ErrorCode::Unknown {
                    asking.await;
                }
                tokio::time::sleep(pause).await;
                None
            }
            Self::Pass(pause) if !pause.is_zero() => {
                let answer = asking.await;
                tokio::time::sleep(pause).await;
                answer
            }
            _ => asking.await,
        }
    }
}

/// The time that [`Fate::Aged`] names. It is ahead, so that a test can tell an id of that time from one of the client's.
pub fn least_id_millis() -> u64 {
    (SystemTime::now() + Duration::from_secs(30)).duration_since(UNIX_EPOCH).unwrap().as_millis() as u64
}

#[derive(Default)]
pub struct Plan {
    script: VecDeque<String>,
    random: Option<(SmallRng, f64)>,
    log: Vec<Value>,
    pub clocks: Clocks,
    pub held: Held,
}

impl Plan {
    /// A last step that ends in `…` goes on for ever. After any other, requests pass.
    pub fn follow(&mut self, steps: Vec<String>) {
        self.script = steps.into();
        self.log.clear();
    }

    pub fn draw_from(&mut self, seed: u64, share: f64) {
        self.random = Some((SmallRng::seed_from_u64(seed), share));
    }

    pub fn take_log(&mut self) -> Vec<Value> {
        std::mem::take(&mut self.log)
    }

    /// Notes the request. A script is about the calls that a test makes, so it lets joins of tokens pass.
    /// The script `held…` is for all requests but watches.
    pub fn fate_of(&mut self, node: &str, verb: &str, mut fields: Value) -> Fate {
        (fields["node"], fields["verb"]) = (node.into(), verb.into());
        if self.script.front().is_some_and(|step| step == "held…") {
            return if verb == "watch" { Fate::Pass(Duration::ZERO) } else { self.held.hold(&fields) };
        }
        let name = match (&mut self.random, self.script.front()) {
            (Some((random, share)), _) => {
                let step = RANDOM_STEPS.choose(random).filter(|_| random.random_bool(*share));
                step.map(|step| step.to_string())
            }
            _ if verb == "join" => None,
            (_, Some(step)) if step.ends_with('…') => Some(step.trim_end_matches('…').to_owned()),
            _ => self.script.pop_front(),
        };
        let name = name.unwrap_or_else(|| "pass".into());
        let fate = Fate::named(&name);
        fields["fate"] = name.into();
        self.log.push(fields);
        fate
    }

    /// When to break a watch that is being opened, if at all.
    pub fn life_of_watch(&mut self) -> Duration {
        match &mut self.random {
            Some((random, share)) if *share > 0.0 => Duration::from_millis(random.random_range(100..4000)),
            _ => Duration::from_secs(86_400),
        }
    }
}

/// In milliseconds. The nodes' own clocks stay right, so it is they who judge each id.
#[derive(Default)]
pub struct Clocks {
    /// How far the client's clock is behind. Its world is shifted by this much, the times in its ids included.
    pub device_lag: i64,
    /// How far ahead a node claims to be.
    pub node_leads: HashMap<String, i64>,
}

impl Clocks {
    pub fn time_for_client(&self, node: &str, unix_millis: u64) -> u64 {
        unix_millis.saturating_add_signed(self.device_lag + self.node_leads.get(node).unwrap_or(&0))
    }

    pub fn id_for_node(&self, id: &str) -> String {
        shifted(id, -self.device_lag)
    }

    pub fn id_for_client(&self, id: &str) -> String {
        shifted(id, self.device_lag)
    }
}

fn shifted(text: &str, millis: i64) -> String {
    match Uuid::try_parse(text) {
        Ok(id) if millis != 0 => {
            Uuid::from_u128(id.as_u128().wrapping_add_signed(i128::from(millis) << 80)).to_string()
        }
        _ => text.to_owned(),
    }
}
