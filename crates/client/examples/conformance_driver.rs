//! Puts the Rust client under the suite in `clients/conformance`, whose `driver.py` describes the orders.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;
use trellis_client::api::{
    Claim, CounterDecided, CounterOutcome, Decided, Edited, Item, List, Outcome, Shown, Sync,
};
use trellis_client::{Access, Client, Counter, Error, Operation, Options, Route, Session};

#[derive(Clone)]
enum Subject {
    List(Session),
    Counter(Counter),
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let (mut subject, mut watch) = (None, None);
    while let Some(line) = lines.next_line().await.unwrap() {
        let order: Value = serde_json::from_str(&line).unwrap();
        let result = match (text(&order["op"]), &subject) {
            ("open", _) => open(&order).await.map(|opened| subject = Some(opened)).map(|()| json!({})),
            ("next", Some(Subject::List(session))) => {
                watch.get_or_insert_with(|| session.watch()).next().await.map(shown)
            }
            ("together", Some(subject)) => {
                let calls = order["calls"].as_array().unwrap().iter();
                let calls: JoinSet<_> = calls.map(|call| perform(subject.clone(), call.clone())).collect();
                calls.join_all().await.into_iter().collect()
            }
            _ => perform(subject.clone().unwrap(), order).await,
        };
        println!("{}", report(result));
    }
}

fn report(result: Result<Value, Error>) -> Value {
    match result {
        Ok(answer) => json!({"answer": answer}),
        Err(Error::Refused(error)) => json!({"refused": error.code().name()}),
        Err(Error::Unknown { id, .. }) => json!({"unknown": id}),
    }
}

async fn open(order: &Value) -> Result<Subject, Error> {
    let nodes = order["nodes"].as_array().unwrap();
    let addresses: Vec<_> = nodes.iter().map(|node| text(&node["grpc"])).collect();
    let deadline = Duration::from_secs_f64(order["deadline"].as_f64().unwrap());
    let access = match order["ca_file"].as_str() {
        Some(file) => Access::secured(std::fs::read(file).unwrap(), text(&order["credential"])),
        None => Access::default(),
    };
    let client = Client::connect(&addresses, Options { access, deadline, ..Options::default() }).await?;
    let route = match &nodes[..] {
        [only] => Route::Node(text(&only["name"]).into()),
        _ => Route::Near(text(&nodes[0]["region"]).into()),
    };
    let (name, token) = (text(&order["name"]), text(&order["token"]));
    Ok(match text(&order["kind"]) {
        "counter" => Subject::Counter(client.counter(name).via(route).resume(token)),
        _ => Subject::List(client.session(name).via(route).resume(token)),
    })
}

async fn perform(subject: Subject, order: Value) -> Result<Value, Error> {
    match subject {
        Subject::List(session) => on_list(&session, &order).await,
        Subject::Counter(counter) => on_counter(&counter, &order).await,
    }
}

async fn on_list(session: &Session, order: &Value) -> Result<Value, Error> {
    let (first, second) = (text(&order["args"][0]), &order["args"][1]);
    let number = second.as_i64().unwrap_or(1);
    let operation = match text(&order["op"]) {
        "token" => return Ok(session.token().into()),
        "forget" => {
            session.forget();
            return Ok(Value::Null);
        }
        "add" => return edit(session.add(first, number), order).await,
        "change" => return edit(session.change(first, number), order).await,
        "set" => return edit(session.set(first, number), order).await,
        "remove" => return edit(session.remove(first), order).await,
        "read" if order["options"]["ordered"] == true => return session.read_ordered().await.map(shown),
        "read" => return session.read().await.map(shown),
        "outcome" => return Ok(outcome(session.outcome(first).await?.outcome.unwrap())),
        "claim" => session.claim(first, text(second)),
        "release" => session.release(first, text(second)),
        "checkout" => session.checkout(first, number.unsigned_abs()),
        other => panic!("a list has no {other}"),
    };
    let operation = if order["options"]["brief"] == true { operation.brief() } else { operation };
    let Decided { id, outcome: step, unheard, list: after, .. } =
        under(operation, order).sync(sync(order)).await?;
    Ok(json!({"id": id, "outcome": step.map(outcome), "unheard": unheard, "list": after.map(list)}))
}

async fn on_counter(counter: &Counter, order: &Value) -> Result<Value, Error> {
    let amount = order["args"][0].as_i64().unwrap_or(1);
    let operation = match text(&order["op"]) {
        "token" => return Ok(counter.token().into()),
        "add" => return edit(counter.add(amount), order).await,
        "read" => {
            let read =
                if order["options"]["ordered"] == true { counter.read_ordered() } else { counter.read() };
            let state = read.await?.counter.unwrap();
            return Ok(json!({"counter": {"value": state.value, "position": state.position}}));
        }
        "outcome" => return Ok(taking(counter.outcome(text(&order["args"][0])).await?.outcome.unwrap())),
        "take" => counter.take(amount),
        "reset" => counter.reset(),
        other => panic!("a counter has no {other}"),
    };
    let CounterDecided { id, outcome, unheard, .. } = under(operation, order).sync(sync(order)).await?;
    Ok(json!({"id": id, "outcome": outcome.map(taking), "unheard": unheard}))
}

async fn edit(operation: Operation<Edited>, order: &Value) -> Result<Value, Error> {
    Ok(json!({"id": under(operation, order).await?.id}))
}

fn under<A>(operation: Operation<A>, order: &Value) -> Operation<A> {
    match order["options"]["id"].as_str() {
        Some(id) => operation.id(id),
        None => operation,
    }
}

fn sync(order: &Value) -> Sync {
    match text(&order["options"]["sync"]) {
        "all" => Sync::All,
        "session" => Sync::Session,
        _ => Sync::Reachable,
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn shown(shown: Shown) -> Value {
    json!({"list": shown.list.map(list), "unheard": shown.unheard, "unverified": shown.unverified})
}

fn list(list: List) -> Value {
    let (items, claims) = contents(list.items, list.claims);
    json!({"items": items, "claims": claims, "round": list.round, "position": list.position})
}

fn contents(items: Vec<Item>, claims: Vec<Claim>) -> (Value, Value) {
    let items = items.into_iter().map(|item| (item.name, item.quantity)).collect();
    (items, claims.into_iter().map(|claim| (claim.item, claim.shopper)).collect())
}

fn outcome(outcome: Outcome) -> Value {
    let verdict = outcome.verdict().as_str_name().trim_start_matches("VERDICT_").to_lowercase();
    let Outcome { position, round, stamp, holder, quantity, receipt, .. } = outcome;
    let receipt = receipt.map(|receipt| contents(receipt.items, receipt.claims));
    json!({
        "verdict": verdict, "position": position, "round": round, "stamp": stamp, "holder": holder,
        "quantity": quantity, "receipt": receipt.map(|(items, claims)| json!({"items": items, "claims": claims})),
    })
}

fn taking(CounterOutcome { taken, left, position, stamp }: CounterOutcome) -> Value {
    json!({"taken": taken, "left": left, "position": position, "stamp": stamp})
}
