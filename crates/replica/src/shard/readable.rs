//! Reads that need not ask the [gate](crate::recovery::gate), and wait for nothing.
//!
//! Their caller keeps its token as bytes for as long as it can, and has the view written straight into its answer.
//! Debug builds hold every such answer to the general path's.

use trellis_format::FORMAT_6;
use trellis_lattice::{Key, Object, Point};

use super::Shard;
use crate::host::context::Context;
use crate::object::task::Caller;
use crate::object::visit::Visit;
use crate::{Answer, Request, Ticket, Token};

/// A short object in memory, in a shard that is clear. It may be shown to a session once one of its methods has said yes to that.
pub struct Readable<'a, O>(Visit<'a, O>);

impl<O: Object> Shard<O> {
    /// Answers a read of such an object, unless it must ask the gate. Says whether it did.
    pub fn read_at_once(&mut self, cx: &mut Context, request: &mut Request) -> bool {
        let Request { ticket, key, session, .. } = request;
        let Some(mut object) = self.readable(cx, key) else { return false };
        let Some((caller, answer)) = object.answer_for(*ticket, session) else { return false };
        object.0.answer(&caller, answer);
        true
    }

    /// See [`Host::readable`](crate::Host::readable).
    #[inline]
    pub fn readable_now<'a>(
        &'a mut self,
        cx: &'a mut Context,
        key: &Key,
        bytes: usize,
    ) -> Option<Readable<'a, O>> {
        self.readable(cx, key).filter(|Readable(Visit { cx, slot, .. })| {
            cx.outbox.is_synced(slot.written_in) && slot.object.view_bytes() < bytes
        })
    }

    #[inline]
    fn readable<'a>(&'a mut self, cx: &'a mut Context, key: &Key) -> Option<Readable<'a, O>> {
        let is_clear = self.is_clear_now();
        let slot = self.cache.slots.get_mut(key).filter(|_| is_clear)?;
        debug_assert!(!slot.changed, "invariant: a visit that changes an object is finished");
        (!slot.is_long() && !slot.old_ids.is_being_read()).then_some(Readable(Visit {
            replica: &mut self.replica,
            cx,
            slot,
        }))
    }
}

impl<O: Object> Readable<'_, O> {
    /// Whether the token that [has these bytes](Token::write) is also that of the answer.
    #[inline]
    pub fn leaves_unchanged(&self, token: &[u8]) -> bool {
        let Visit { replica, cx, slot } = &self.0;
        let everywhere = replica.stability.everywhere();
        Token::is_up_to_date(token, slot.head.turn, slot.seen(), slot.object.clock(), everywhere)
            && cx.format() >= FORMAT_6
            && self.0.is_plainly_readable_at_its_frontier()
    }

    /// Makes it the token of the answer. Says false, and changes nothing, if the read must ask the gate.
    #[inline]
    pub fn show_to(&mut self, session: &mut Token) -> bool {
        let is_readable = self.0.is_plainly_readable(session);
        if is_readable {
            self.0.show_merged_to(session);
        }
        is_readable
    }

    /// Appends what `render` makes of the object's position and view, and says how long that view is.
    /// The result is kept, so `render` must always be the same function of those two.
    #[inline]
    pub fn write_view<E>(
        &mut self,
        out: &mut Vec<u8>,
        render: impl FnOnce(&mut Vec<u8>, u64, &[u8]) -> Result<(), E>,
    ) -> Result<usize, E> {
        let Visit { replica, cx, slot } = &mut self.0;
        slot.used = true;
        let view_bytes = if let Some((kept, view_bytes)) = slot.rendered.get() {
            out.extend_from_slice(kept);
            view_bytes
        } else {
            cx.scratch.clear();
            slot.object.view(Point::Merged, &mut cx.scratch);
            let (start, view_bytes) = (out.len(), cx.scratch.len());
            render(out, slot.head.position, &cx.scratch)?;
            slot.rendered.keep(cx, &out[start..], view_bytes);
            view_bytes
        };
        if !slot.rendered.has_spread {
            slot.rendered.has_spread = replica.stability.everywhere().covers_edits_of(slot.seen());
        }
        Ok(view_bytes)
    }

    /// The whole answer, where [`show_to`](Self::show_to) would say true. Only then is `session` taken.
    pub fn answer(&mut self, session: &mut Token) -> Option<Answer> {
        self.answer_for(Ticket(0), session).map(|(_, answer)| answer)
    }

    fn answer_for(&mut self, ticket: Ticket, session: &mut Token) -> Option<(Caller, Answer)> {
        let unchanged =
            (cfg!(debug_assertions) && self.would_leave_unchanged(session)).then(|| session.clone());
        if !self.0.is_plainly_readable(session) {
            debug_assert!(unchanged.is_none());
            return None;
        }
        let visit = &mut self.0;
        visit.slot.used = true;
        let (token, view_bytes) = (std::mem::take(session), visit.slot.object.view_bytes());
        let mut caller = Caller { ticket, token, arrived: visit.cx.now(), view_bytes };
        let expected = cfg!(debug_assertions).then(|| visit.try_view(&mut caller.clone()));
        let answer = visit.show(&mut caller, false).expect("the view has not grown meanwhile");
        debug_assert!(visit.replica.is_clear() && expected.flatten().as_ref() == Some(&answer));
        if let Answer::Shown { token, view, .. } = &answer
            && cfg!(debug_assertions)
        {
            assert!(unchanged.is_none_or(|it| it == *token));
            visit.cx.last_views.assert_unchanged(&visit.slot.key, view);
        }
        Some((caller, answer))
    }

    fn would_leave_unchanged(&self, session: &Token) -> bool {
        let mut bytes = Vec::new();
        session.write(&mut bytes);
        self.leaves_unchanged(&bytes)
    }
}

#[test]
fn a_view_is_rendered_once_for_each_change_and_counts_as_cached_meanwhile() {
    let mut rig = crate::rig::Rig::new(crate::Tenant::founder(crate::rig::ME));
    let read = |rig: &mut crate::rig::Rig, text: &str| {
        let mut out = b"before ".to_vec();
        let render = |out: &mut Vec<u8>, _, _: &[u8]| std::io::Write::write_all(out, text.as_bytes());
        Readable(rig.visit()).write_view(&mut out, render).unwrap();
        String::from_utf8(out).unwrap()
    };
    let change = |rig: &mut crate::rig::Rig| {
        rig.slot.changed = true;
        rig.visit().finish(&mut Default::default());
    };
    change(&mut rig);
    let bare = rig.cx.cached_bytes;
    assert_eq!([read(&mut rig, "first"), read(&mut rig, "second")], ["before first"; 2]);
    let with_room = rig.cx.cached_bytes;
    assert_eq!(with_room, bare + 64);
    change(&mut rig);
    assert_eq!([read(&mut rig, "3rd"), read(&mut rig, "fourth")], ["before 3rd"; 2]);
    assert_eq!(rig.cx.cached_bytes, with_room);
    (0..2).for_each(|_| change(&mut rig));
    assert_eq!((rig.cx.cached_bytes, read(&mut rig, "fifth")), (bare, "before fifth".into()));
    // Its room grows in steps of 64 bytes, and is given back once it is over twice the view and a step.
    for (length, room) in [(64, 64), (65, 128), (1000, 1024), (480, 1024), (479, 512), (1, 64)] {
        change(&mut rig);
        read(&mut rig, &"x".repeat(length));
        assert_eq!(rig.cx.cached_bytes, bare + room, "{length}");
    }
    rig.slot.count_as(&mut rig.cx, crate::ShardId(0), 0);
    assert_eq!(rig.cx.cached_bytes, 0);

    (rig.cx.settings.cache_bytes, rig.cx.cached_bytes) = (1 << 20, 1 << 40);
    assert_eq!([read(&mut rig, "too"), read(&mut rig, "full")], ["before too", "before full"]);
}
