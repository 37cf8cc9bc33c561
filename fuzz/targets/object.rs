//! An object, then deltas, changes and operations for it: each a kind, a length and its bytes.

#![no_main]

use trellis_lattice::{
    AnyObject, Cut, Dot, EditRequest, Key, Object, Origin, Point, RequestId, Seen, Submission,
};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&kind, mut rest)) = input.split_first() else { return };
    let key = Key::new(kind.into(), "home");
    let (mut object, mut out) = (AnyObject::empty(&key), Vec::new());
    let mut retired = Seen::default();
    while let [what, length, high, after @ ..] = rest
        && let Some((bytes, after)) = after.split_at_checked(u16::from_le_bytes([*length, *high]).into())
    {
        let (seen, origin) = (object.seen(Point::Merged).clone(), Origin(u64::from(what / 8)));
        let dot = Dot { origin, number: seen.get(origin).saturating_add(1) };
        match what % 8 {
            0 => object = AnyObject::decode(&key, bytes).unwrap_or(object),
            1 => drop(object.merge(bytes, &retired)),
            2 => drop(object.agree(bytes)),
            3 => drop(object.step(bytes, &mut out)),
            4 => drop(object.apply(dot, &seen, bytes)),
            5 if bytes.is_empty() => object.collect(
                1,
                &Cut { seen, turn: 1, ids_before: u64::MAX, unsummed: Some(1), ..Cut::default() },
            ),
            5 => {
                let agreed = object.seen(Point::Agreed).clone();
                object.retire(&agreed, true);
                retired.join(&agreed.iter().filter(Dot::is_edit).collect());
            }
            _ => {
                let mut change = Vec::new();
                let request = EditRequest {
                    edit: bytes.into(),
                    id: Some(RequestId([what ^ length; 16])),
                    is_first_copy: what % 8 == 6,
                    only_seen: what % 8 == 7,
                    ..EditRequest::default()
                };
                let submission = Submission {
                    request: &request,
                    token: &Default::default(),
                    ahead: &Seen::default(),
                    hidden: &Seen::default(),
                    unsalvaged: &[],
                    lacks_object: false,
                    unix_millis: 0,
                    old_ids_before: 0,
                    is_unverified: false,
                    is_of_format_6: origin.0 % 2 == 0,
                    is_of_format_7: origin.0 % 4 == 0,
                };
                if object.prepare(&submission, &mut change).is_ok() {
                    let _ = object.apply(dot, &seen, &change);
                }
            }
        }
        object.view(Point::Merged, &mut out);
        object.view(Point::Agreed, &mut out);
        object.unagreed(&mut out);
        out.clear();
        object.encode(&mut out);
        AnyObject::decode(&key, &out).expect("an object that was accepted can be stored and read back");
        rest = after;
    }
});
