//! Requests that wait for orders: one to send each on to its node, and one for what its client hears. Either may come first.
//!
//! A line with `request` tells of each, and one with `served` of its node's answer.

use std::collections::HashMap;

use serde_json::{Value, json};
use tokio::sync::oneshot;

use crate::Front;
use crate::plan::Fate;

#[derive(Default)]
pub struct Held {
    last: u64,
    forwards: HashMap<u64, oneshot::Sender<()>>,
    replies: HashMap<u64, oneshot::Sender<Fate>>,
    orders: HashMap<u64, (oneshot::Receiver<()>, oneshot::Receiver<Fate>)>,
}

impl Held {
    pub fn hold(&mut self, request: &Value) -> Fate {
        let ((forward, forwarded), (reply, replied)) = (oneshot::channel(), oneshot::channel());
        self.last += 1;
        self.forwards.insert(self.last, forward);
        self.replies.insert(self.last, reply);
        self.orders.insert(self.last, (forwarded, replied));
        println!("{}", json!({"number": self.last, "request": request}));
        Fate::Held(self.last)
    }

    pub fn forward(&mut self, number: u64) {
        let _ = self.forwards.remove(&number).unwrap().send(());
    }

    pub fn reply(&mut self, number: u64, fate: Fate) {
        let _ = self.replies.remove(&number).unwrap().send(fate);
    }
}

/// As [`Fate::meet`], for any fate. It also gives the one that the client is to meet.
pub async fn meet<T: Send + 'static>(
    front: &Front,
    fate: Fate,
    asking: impl Future<Output = Option<T>> + Send + 'static,
    is_error: fn(&T) -> bool,
) -> (Fate, Option<T>) {
    let Fate::Held(number) = fate else { return (fate, fate.meet(asking).await) };
    let (forwarded, replied) = front.plan().held.orders.remove(&number).unwrap();
    let served = tokio::spawn(async move {
        forwarded.await.ok()?;
        let answer = asking.await;
        println!("{}", json!({"number": number, "served": answer.as_ref().is_some_and(|it| !is_error(it))}));
        answer
    });
    match replied.await.unwrap() {
        fate @ Fate::Pass(_) => (fate, served.await.unwrap()),
        fate => (fate, None),
    }
}
