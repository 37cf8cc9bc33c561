//! Puts the Rust client under the suite in `clients/conformance`, whose `driver.py` describes the orders.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fs, io};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::task::JoinSet;
use trellis_client::api::{
    BatchEdit, CounterDecided, CounterOutcome, Decided, Edited, FeedRequest, List, Outcome, Receipt, Shown,
    Sync,
};
use trellis_client::outbox::{Change, Outbox, Store};
use trellis_client::{
    Access, Client, Counter, CredentialSource, Error, Operation, Options, Route, Session, Watch, Watches,
    edit,
};

#[derive(Clone)]
enum Subject {
    List(Session),
    Counter(Counter),
}

#[derive(Default)]
struct Opened {
    last_client: Option<(Client, Route)>,
    subjects: HashMap<Value, (Client, Subject)>,
    watches: HashMap<Value, Watch>,
    groups: HashMap<Value, Watches>,
    outboxes: HashMap<Value, Outbox>,
}

struct Folder(PathBuf);

impl Store for Folder {
    fn update(&self, _: &str, change: Change<'_>) -> io::Result<()> {
        let (lock, file, draft) = (fs::File::open(&self.0)?, self.0.join("outbox"), self.0.join("draft"));
        lock.lock()?;
        fs::write(&draft, change(fs::read(&file).ok().as_deref())?)?;
        fs::rename(draft, file)
    }
}

/// One thread, so that no call can end while a watch hands a list over.
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    let opened = Arc::<Mutex<Opened>>::default();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::exit(1);
    }));
    while let Some(line) = lines.next_line().await.unwrap() {
        let (order, opened): (Value, _) = (serde_json::from_str(&line).unwrap(), opened.clone());
        tokio::spawn(async move {
            let began = now_us();
            let result = obey(&opened, &order).await;
            let ended = now_us();
            let sent = if order["op"] == "next" && result.is_ok() { ended } else { began };
            let mut report = report(result);
            (report["tag"], report["sent_us"], report["answered_us"]) =
                (order["tag"].clone(), sent.into(), (ended + 1).into());
            println!("{report}");
        });
    }
}

fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_micros() as u64
}

fn report(result: Result<Value, Error>) -> Value {
    match result {
        Ok(answer) => json!({"answer": answer}),
        Err(Error::Refused(error)) => json!({"refused": error.code().name()}),
        Err(Error::Unknown { id, token, last }) => {
            json!({"unknown": id, "last": last.code().name(), "token": token})
        }
    }
}

async fn obey(opened: &Mutex<Opened>, order: &Value) -> Result<Value, Error> {
    let number = &order["session"];
    if order["op"] == "open" {
        return open(opened, order).await.map(|()| json!({}));
    }
    let (client, subject) = opened.lock().unwrap().subjects[number].clone();
    match (text(&order["op"]), subject) {
        ("new_id", _) => Ok(client.new_id().into()),
        ("names", _) => {
            let (mut names, mut after) = (Vec::new(), String::new());
            loop {
                let page = client.names(text(&order["args"][0]), &after).await?;
                names.extend(page.names);
                let Some(next) = page.next else { return Ok(names.into()) };
                after = next;
            }
        }
        ("receipts", _) => {
            let options = &order["options"];
            let (cursor, part) = (text(&options["cursor"]).into(), text(&options["part"]).into());
            let wait_s = options["wait_s"].as_u64().unwrap_or(0) as u32;
            let page = client.receipts(&FeedRequest { cursor, part, wait_s }).await?;
            let receipts = Value::from_iter(page.receipts.into_iter().map(|it| {
                let step = it.outcome.unwrap();
                let (round, is_erased) = (step.round, step.receipt.is_none());
                let checkout = (!is_erased).then(|| json!({"shopper": it.shopper, "outcome": outcome(step)}));
                json!({"list": it.list, "round": round, "checkout": checkout})
            }));
            Ok(json!({"receipts": receipts, "cursor": page.cursor, "more": page.more}))
        }
        ("next_of", _) => {
            let mut watches = {
                let Opened { groups, subjects, .. } = &mut *opened.lock().unwrap();
                let sessions = order["args"].as_array().unwrap().iter().map(|each| match &subjects[each].1 {
                    Subject::List(session) => session,
                    Subject::Counter(_) => panic!("a counter has no watch"),
                });
                groups.remove(number).unwrap_or_else(|| sessions.collect())
            };
            let (name, news) = watches.next().await.unwrap();
            opened.lock().unwrap().groups.insert(number.clone(), watches);
            Ok(match news {
                Ok(state) => json!({"name": name, "shown": shown(state)}),
                Err(error) => json!({"name": name, "error": error.code().name()}),
            })
        }
        ("next", Subject::List(session)) => {
            let mut watch = opened.lock().unwrap().watches.remove(number).unwrap_or_else(|| session.watch());
            let next = watch.next().await;
            opened.lock().unwrap().watches.insert(number.clone(), watch);
            next.map(shown)
        }
        ("outbox", Subject::List(session)) => {
            let outbox = session.outbox(Folder(text(&order["args"][0]).into())).await.unwrap();
            opened.lock().unwrap().outboxes.insert(number.clone(), outbox);
            Ok(json!({}))
        }
        ("queue" | "view" | "flush" | "dismiss", _) => {
            let outbox = opened.lock().unwrap().outboxes[number].clone();
            on_outbox(&outbox, order).await
        }
        ("together", subject) => {
            let calls = order["calls"].as_array().unwrap().iter();
            let calls: JoinSet<_> = calls.map(|call| perform(subject.clone(), call.clone())).collect();
            calls.join_all().await.into_iter().collect()
        }
        ("abandon", subject) => {
            let patience = Duration::from_secs_f64(order["after"].as_f64().unwrap());
            Ok(tokio::time::timeout(patience, perform(subject, order["call"].clone())).await.is_err().into())
        }
        (_, subject) => perform(subject, order.clone()).await,
    }
}

async fn open(opened: &Mutex<Opened>, order: &Value) -> Result<(), Error> {
    let (client, route) = match order["nodes"].as_array() {
        Some(nodes) => connect(nodes, order).await?,
        None => opened.lock().unwrap().last_client.clone().unwrap(),
    };
    let (name, token) = (text(&order["name"]), text(&order["token"]));
    let copies = order["copies"].as_u64().unwrap_or(1) as u32;
    let subject = match text(&order["kind"]) {
        "counter" => {
            Subject::Counter(client.counter(name).with_copies(copies).via(route.clone()).resume(token))
        }
        _ => Subject::List(client.session(name).with_copies(copies).via(route.clone()).resume(token)),
    };
    let mut opened = opened.lock().unwrap();
    opened.subjects.insert(order["session"].clone(), (client.clone(), subject));
    opened.last_client = Some((client, route));
    Ok(())
}

async fn connect(nodes: &[Value], order: &Value) -> Result<(Client, Route), Error> {
    let addresses: Vec<_> = nodes.iter().map(|node| text(&node["grpc"])).collect();
    let deadline = Duration::from_secs_f64(order["deadline"].as_f64().unwrap());
    let access = match order["ca_file"].as_str() {
        Some(file) => Access::secured(fs::read(file).unwrap(), text(&order["credential"])),
        None => Access::default(),
    };
    let mut options = Options { access, deadline, ..Options::default() };
    if let Some(seconds) = order["patience"].as_f64() {
        options.patience = Duration::from_secs_f64(seconds);
    }
    if let Some(file) = order["credential_file"].as_str().map(PathBuf::from) {
        options.credentials =
            Some(CredentialSource::new(move || std::future::ready(fs::read_to_string(&file))));
    }
    let route = match nodes {
        [only] => Route::Node(text(&only["name"]).into()),
        _ => Route::Near(text(&nodes[0]["region"]).into()),
    };
    if order["is_lazy"] == true {
        return Ok((Client::connect_lazily(&addresses, options), route));
    }
    Ok((Client::connect(&addresses, options).await?, route))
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
        "add" | "change" | "set" | "remove" => {
            let edit = json!({"op": order["op"], "item": first, "quantity": number, "by": number});
            return with_options(edit_of(session, &edit), order).await.map(edited);
        }
        "put" | "unset" => {
            let args = &order["args"];
            let edit = json!({"op": order["op"], "item": args[0], "field": args[1], "text": args[2]});
            return with_options(edit_of(session, &edit), order).await.map(edited);
        }
        "batch" => return with_options(edit_of(session, &order["args"][0]), order).await.map(edited),
        "prepare" => {
            return Ok(with_options(edit_of(session, &order["args"][0]), order)
                .try_prepare()
                .map_err(Error::Refused)?
                .into());
        }
        "send" => return session.send(first).await.map(edited),
        "read" if order["options"]["ordered"] == true => return session.read_ordered().await.map(shown),
        "read" => return session.read().await.map(shown),
        "outcome" => return Ok(outcome(session.outcome(first).await?.outcome.unwrap())),
        "claim" => session.claim(first, text(second)),
        "claim_all" => session.claim_all(order["args"][0].as_array().unwrap().iter().map(text), text(second)),
        "receipt" => {
            let checkout = session.receipt(order["args"][0].as_u64().unwrap()).await?;
            return Ok(json!({"shopper": checkout.shopper, "outcome": checkout.outcome.map(outcome)}));
        }
        "keep" => session.keep(first, text(second)),
        "keep_all" => session.keep_all(order["args"][0].as_array().unwrap().iter().map(text), text(second)),
        "erase" => session.erase(),
        "release" => session.release(first, text(second)),
        "checkout" => session.checkout(first, number.unsigned_abs()),
        other => panic!("a list has no {other}"),
    };
    let operation = if order["options"]["brief"] == true { operation.brief() } else { operation };
    let operation = match order["options"]["for_s"].as_u64() {
        Some(seconds) => operation.for_seconds(seconds as u32),
        None => operation,
    };
    let item = |(name, quantity): (&String, &Value)| trellis_client::api::Item {
        name: name.clone(),
        quantity: quantity.as_i64().unwrap(),
    };
    let operation = match order["options"]["expect"].as_object() {
        Some(items) => operation.expecting(items.iter().map(item)),
        None => operation,
    };
    let Decided { id, outcome: step, unheard, list: after, .. } =
        under(operation, order).sync(sync(order)).await?;
    Ok(json!({"id": id, "outcome": step.map(outcome), "unheard": unheard, "list": after.map(list)}))
}

async fn on_outbox(outbox: &Outbox, order: &Value) -> Result<Value, Error> {
    let first = &order["args"][0];
    Ok(match text(&order["op"]) {
        "queue" => {
            let edits = first.as_array().map_or(std::slice::from_ref(first), Vec::as_slice);
            let queued = outbox.queue(Vec::from_iter(edits.iter().map(part))).await;
            queued.map_err(|error| Error::Refused(error.downcast().unwrap()))?.into()
        }
        "flush" => {
            outbox.flush().await;
            true.into()
        }
        "dismiss" => outbox.dismiss(first.as_u64().unwrap()).await.map(Value::from).unwrap(),
        _ => {
            let view = outbox.view();
            let failed: Value = view
                .failed
                .iter()
                .map(|it| json!({"number": it.number, "code": it.error.code().name()}))
                .collect();
            json!({"list": list(view.list), "pending": view.pending, "failed": failed, "problem": view.problem})
        }
    })
}

async fn on_counter(counter: &Counter, order: &Value) -> Result<Value, Error> {
    let amount = order["args"][0].as_i64().unwrap_or(1);
    let operation = match text(&order["op"]) {
        "token" => return Ok(counter.token().into()),
        "add" => return with_options(counter.add(amount), order).await.map(edited),
        "prepare" => return Ok(with_options(counter.add(amount), order).prepare().into()),
        "send" => return counter.send(text(&order["args"][0])).await.map(edited),
        "read" => {
            let read =
                if order["options"]["ordered"] == true { counter.read_ordered() } else { counter.read() };
            let state = read.await?.counter.unwrap();
            return Ok(json!({"counter": {"value": state.value, "position": state.position}}));
        }
        "outcome" => return Ok(taking(counter.outcome(text(&order["args"][0])).await?.outcome.unwrap())),
        "take" if order["options"]["exact"] == true => counter.take(amount).exact(),
        "take" => counter.take(amount),
        "reset" => counter.reset(),
        other => panic!("a counter has no {other}"),
    };
    let CounterDecided { id, outcome, unheard, .. } = under(operation, order).sync(sync(order)).await?;
    Ok(json!({"id": id, "outcome": outcome.map(taking), "unheard": unheard}))
}

/// An edit as a batch would have it, or a list of those.
fn edit_of(session: &Session, edit: &Value) -> Operation<Edited> {
    if let Some(edits) = edit.as_array() {
        return session.batch(edits.iter().map(part));
    }
    let part = part(edit);
    match text(&edit["op"]) {
        "add" => session.add(part.item(), part.quantity()),
        "change" => session.change(part.item(), part.by()),
        "set" => session.set(part.item(), part.quantity()),
        "remove" => session.remove(part.item()),
        "put" => session.put(part.item.as_deref(), part.field(), part.text()),
        _ => session.unset(part.item.as_deref(), part.field()),
    }
}

fn part(edit: &Value) -> BatchEdit {
    let (item, number) = (&edit["item"], |name: &str| edit[name].as_i64().unwrap_or(1));
    match text(&edit["op"]) {
        "add" => edit::add(text(item), number("quantity")),
        "change" => edit::change(text(item), number("by")),
        "set" => edit::set(text(item), number("quantity")),
        "remove" => edit::remove(text(item)),
        "put" => edit::put(item.as_str(), text(&edit["field"]), text(&edit["text"])),
        "unset" => edit::unset(item.as_str(), text(&edit["field"])),
        other => panic!("{other} is no edit"),
    }
}

fn with_options(mut operation: Operation<Edited>, order: &Value) -> Operation<Edited> {
    if order["options"]["only_seen"] == true {
        operation = operation.only_seen();
    }
    under(operation, order).writer(text(&order["options"]["writer"]))
}

fn edited(edited: Edited) -> Value {
    json!({"id": edited.id, "copies": edited.copies})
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

fn list(List { items, claims, round, position, fields, item_fields, claim_ends }: List) -> Value {
    let mut list = contents(Receipt { items, claims, fields, item_fields });
    for end in claim_ends {
        list["claim_ends"][end.item] = end.unix_millis.into();
    }
    (list["round"], list["position"]) = (round.into(), position.into());
    list
}

fn contents(Receipt { items, claims, fields, item_fields }: Receipt) -> Value {
    let items: Value = items.into_iter().map(|item| (item.name, item.quantity)).collect();
    let claims: Value = claims.into_iter().map(|claim| (claim.item, claim.shopper)).collect();
    let mut contents = json!({"items": items, "claims": claims});
    for field in fields {
        contents["fields"][field.name] = field.text.into();
    }
    for field in item_fields {
        contents["item_fields"][field.item][field.name] = field.text.into();
    }
    contents
}

fn outcome(outcome: Outcome) -> Value {
    let verdict = outcome.verdict().as_str_name().trim_start_matches("VERDICT_").to_lowercase();
    let Outcome { position, round, stamp, holder, quantity, receipt, quantities, item, .. } = outcome;
    let quantities = (!quantities.is_empty())
        .then(|| Value::from_iter(quantities.into_iter().map(|it| (it.name, it.quantity))));
    json!({
        "verdict": verdict, "position": position, "round": round, "stamp": stamp, "holder": holder,
        "quantity": quantity, "receipt": receipt.map(contents), "quantities": quantities, "item": item,
    })
}

fn taking(CounterOutcome { taken, left, position, stamp }: CounterOutcome) -> Value {
    json!({"taken": taken, "left": left, "position": position, "stamp": stamp})
}
