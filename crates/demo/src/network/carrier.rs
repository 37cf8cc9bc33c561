//! A thread that carries the connections of some pairs of regions.
//!
//! Its work follows the traffic, not the number of connections: it touches one only when a socket
//! signals, when its turn on a link comes, or when its next bytes are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::{Events, Poll, Token, Waker};

use super::alarm::Alarm;
use super::conditions::Conditions;
use super::connection::{Arrival, Connection, EndId};
use super::directory::Route;
use super::link::{LONGEST_TURN, Link};

const ORDERS: Token = Token(usize::MAX);
const ALARM: Token = Token(usize::MAX - 1);
const QUEUED_ORDERS: usize = 1024;
/// Wake-ups fall on multiples of this, so that one serves all that is due at about the same time.
const TICK: Duration = Duration::from_micros(100);

enum Order {
    Carry(Arrival),
    Impose(Arc<Conditions>, SyncSender<()>),
    DropHeldFrom(String),
    Stop,
}

pub struct Carrier {
    orders: SyncSender<Order>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Carrier {
    pub fn spawn(window: usize) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), ORDERS)?;
        let (orders, inbox) = sync_channel(QUEUED_ORDERS);
        let event_loop = EventLoop {
            alarm: Alarm::new(poll.registry(), ALARM)?,
            poll,
            started: Instant::now(),
            window,
            conditions: Arc::default(),
            connections: HashMap::default(),
            next_number: 0,
            links: Vec::new(),
            wake_ups: BinaryHeap::new(),
            buffer: vec![0; LONGEST_TURN],
        };
        let thread = std::thread::Builder::new().name("proxy".into()).spawn(|| event_loop.run(inbox))?;
        Ok(Self { orders, waker, thread: Some(thread) })
    }

    pub fn carry(&self, arrival: Arrival) {
        self.order(Order::Carry(arrival));
    }

    /// Returns once the conditions are in force.
    pub fn impose(&self, conditions: Arc<Conditions>) {
        let (confirm, confirmed) = sync_channel(1);
        self.order(Order::Impose(conditions, confirm));
        let _ = confirmed.recv();
    }

    pub fn drop_held_from(&self, node: &str) {
        self.order(Order::DropHeldFrom(node.to_owned()));
    }

    fn order(&self, order: Order) {
        if self.orders.send(order).is_ok() {
            let _ = self.waker.wake();
        }
    }
}

impl Drop for Carrier {
    fn drop(&mut self) {
        self.order(Order::Stop);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

struct EventLoop {
    poll: Poll,
    alarm: Alarm,
    started: Instant,
    window: usize,
    conditions: Arc<Conditions>,
    connections: HashMap<usize, Connection>,
    next_number: usize,
    links: Vec<Link>,
    /// An entry counts only while it matches its connection's `wake_at`.
    wake_ups: BinaryHeap<Reverse<(Instant, usize)>>,
    buffer: Vec<u8>,
}

impl EventLoop {
    fn run(mut self, inbox: Receiver<Order>) {
        let mut events = Events::with_capacity(1024);
        loop {
            let timeout = self.next_work().and_then(|at| self.alarm.set(at));
            if let Err(error) = self.poll.poll(&mut events, timeout) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "the proxy cannot poll: {error}");
            }
            let now = Instant::now();
            for event in &events {
                let id = EndId::from(event.token());
                if let Some(connection) = self.connections.get_mut(&id.connection) {
                    connection.notice(id.side, event);
                    self.advance(id.connection, now);
                }
            }
            for order in inbox.try_iter().take(QUEUED_ORDERS) {
                match order {
                    Order::Carry(arrival) => self.admit(arrival, Instant::now()),
                    Order::Impose(conditions, confirm) => {
                        self.impose(conditions, Instant::now());
                        let _ = confirm.send(());
                    }
                    Order::DropHeldFrom(node) => {
                        self.connections.values_mut().for_each(|each| each.drop_held_from(&node, now));
                    }
                    Order::Stop => return,
                }
            }
            self.give_turns(now);
            self.wake_those_due(Instant::now());
        }
    }

    fn next_work(&self) -> Option<Instant> {
        let turn = self.links.iter().filter_map(Link::next_turn_at).min();
        let wake_up = self.wake_ups.peek().map(|Reverse((at, _))| {
            let ticks = (*at - self.started).as_nanos().div_ceil(TICK.as_nanos());
            self.started + Duration::from_nanos((ticks * TICK.as_nanos()) as u64)
        });
        turn.into_iter().chain(wake_up).min()
    }

    fn admit(&mut self, arrival: Arrival, now: Instant) {
        let links = arrival.path.routes.each_ref().map(|route| self.link_for(route, now));
        let number = self.next_number;
        self.next_number += 1;
        // If the socket cannot be polled it is dropped, and the dialler tries again.
        if let Ok(mut connection) = Connection::new(number, arrival, links, self.poll.registry(), now) {
            connection.impose(&self.conditions, now);
            self.connections.insert(number, connection);
            self.advance(number, now);
        }
    }

    fn link_for(&mut self, route: &Arc<Route>, now: Instant) -> usize {
        self.links.iter().position(|link| Arc::ptr_eq(&link.route, route)).unwrap_or_else(|| {
            self.links.push(Link::new(route.clone(), &self.conditions, now));
            self.links.len() - 1
        })
    }

    fn impose(&mut self, conditions: Arc<Conditions>, now: Instant) {
        for link in &mut self.links {
            link.impose(&conditions, now);
        }
        for connection in self.connections.values_mut() {
            connection.impose(&conditions, now);
        }
        self.conditions = conditions;
        for number in self.connections.keys().copied().collect::<Vec<_>>() {
            self.advance(number, now);
        }
    }

    /// Gives one turn to each end that is waiting, as far as its link has room.
    fn give_turns(&mut self, now: Instant) {
        for link in 0..self.links.len() {
            for _ in 0..self.links[link].waiting.len() {
                let Some((id, bytes)) = self.links[link].next_turn(now) else { break };
                let Some(connection) = self.connections.get_mut(&id.connection) else { continue };
                connection.ends[id.side].awaits_turn = false;
                if connection.wants_turn(id.side, self.window, now) {
                    connection.take_turn(id.side, &mut self.links[link], &mut self.buffer[..bytes]);
                    self.advance(id.connection, Instant::now());
                }
            }
        }
    }

    fn wake_those_due(&mut self, now: Instant) {
        while let Some(&Reverse((at, number))) = self.wake_ups.peek()
            && at <= now
        {
            self.wake_ups.pop();
            let connection = self.connections.get_mut(&number);
            if connection.and_then(|connection| connection.wake_at.take_if(|noted| *noted == at)).is_some() {
                self.advance(number, now);
            }
        }
    }

    /// Lets a connection do what is due, and notes what it waits for next.
    fn advance(&mut self, number: usize, now: Instant) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let next = connection.advance(self.poll.registry(), now);
        if connection.is_over() {
            self.connections.remove(&number);
            return;
        }
        if let Some(next) = next
            && connection.wake_at.is_none_or(|noted| next < noted)
        {
            connection.wake_at = Some(next);
            self.wake_ups.push(Reverse((next, number)));
        }
        for side in 0..2 {
            if !connection.ends[side].awaits_turn && connection.wants_turn(side, self.window, now) {
                connection.ends[side].awaits_turn = true;
                self.links[connection.ends[side].link].waiting.push_back(EndId { connection: number, side });
            }
        }
    }
}
