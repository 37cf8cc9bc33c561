//! Sessions that make many edits and do not read, while others edit too.

use rand::prelude::*;
use trellis_lattice::list::Edit;
use trellis_lattice::{Cut, EditRequest, ItemKey, Object, Rejected, Token};

use crate::replica::{Entry, FORMATS, NewList, Replica, id, sealed, written};

const REMOVE: Edit = Edit::Remove { item: "milk" };

fn add(item: &str, quantity: i64) -> Edit<'_> {
    Edit::Add { item, quantity }
}

#[derive(Clone, Default)]
struct Session {
    token: Token,
    edits: u64,
}

impl Session {
    /// Gives the answer's token, and keeps its own.
    fn send(&mut self, at: &mut Replica, edit: Edit) -> Result<Token, Rejected> {
        self.edits += 1;
        let request = sealed(self.edits + 1, &[edit]);
        let (accepted, _) = at.submit(&request, &self.token)?;
        Ok(at.token_of_edit(self.token.clone(), &request, accepted))
    }

    fn edit(&mut self, at: &mut Replica, edit: Edit) -> Result<(), Rejected> {
        self.send(at, edit).map(|token| self.token = token)
    }

    fn bytes(&self) -> usize {
        written(|out| self.token.write(out)).len()
    }
}

#[test]
fn a_run_that_nobody_interrupts_takes_constant_room() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    west.plain(add("milk", 100));
    ann.edit(&mut west, add("milk", 1)).unwrap();
    (0..5000).for_each(|nth| ann.edit(&mut west, add(&format!("jar {nth}"), 1)).unwrap());
    assert!(ann.bytes() < 200, "{} bytes", ann.bytes());
    ann.edit(&mut east, REMOVE).unwrap();
    east.merge(&west);
    assert_eq!(east.shown().quantity("milk"), 100);
}

#[test]
fn a_join_of_concurrent_answers_covers_just_their_edits_in_any_order() {
    for count in [9, 40, 1000] {
        let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
        let mut answers = Vec::from_iter((0..count).map(|nth| {
            (nth % (count / 4) == 0).then(|| west.plain(add("milk", 10_000)));
            ann.send(&mut west, add("milk", 1)).unwrap()
        }));
        let due = west.shown().quantity("milk") - count;
        answers.shuffle(&mut SmallRng::seed_from_u64(1));
        ann.token.join_all(&answers);
        ann.edit(&mut east, REMOVE).unwrap();
        east.merge(&west);
        assert_eq!(east.shown().quantity("milk"), due);
    }
}

/// Ann and Bob add in turn, so that each of her edits is a span.
fn in_turn(turns: usize, bobs_item: &str) -> (Replica, Session) {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    for _ in 0..turns {
        west.plain(add(bobs_item, 1000));
        ann.edit(&mut west, add("milk", 1)).unwrap();
    }
    (west, ann)
}

#[test]
fn a_token_with_too_many_gaps_is_refused_only_for_an_item_that_both_may_have_edited() {
    let (mut west, mut ann) = in_turn(256, "milk");
    assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), (Ok(()), 256_000));

    let (mut west, mut ann) = in_turn(2000, "milk");
    assert!(ann.bytes() < 1000, "{} bytes", ann.bytes());
    for at in [&mut Replica::list(2), &mut west] {
        assert_eq!(ann.edit(at, REMOVE), Err(Rejected::TokenTooOld));
        assert_eq!(ann.clone().edit(&mut at.clone(), Edit::Remove { item: "eggs" }), Ok(()));
        let request = EditRequest { only_seen: false, ..sealed(1, &[REMOVE]) };
        assert_eq!(at.submit(&request, &ann.token).err(), Some(Rejected::StaleToken));
        let fresh = at.fresh_token(ann.token.clone(), &request);
        assert!(at.submit(&sealed(1, &[REMOVE]), &fresh).is_ok());
    }
    assert_eq!(west.shown().quantity("milk"), 0);
}

/// Ann's claim of her milk is repeated at east, which no longer knows the step. Then she removes the milk at west.
#[test]
fn a_blurred_token_is_refused_where_others_edits_are_lacking_but_not_for_its_own() {
    for (bobs_item, has_reached_west, refusal) in [
        ("eggs", false, Some(Rejected::StaleToken)),
        ("milk", false, Some(Rejected::StaleToken)),
        ("milk", true, Some(Rejected::StaleToken)),
        ("eggs", true, None),
    ] {
        let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
        let bobs = east.plain(add(bobs_item, 5));
        has_reached_west.then(|| west.apply(&bobs));
        ann.edit(&mut east, add("milk", 1)).unwrap();
        ann.token.join(&Token::blurred(&[ItemKey::of(b"milk")], &east.frontier().seen));

        let request = EditRequest { only_seen: false, ..sealed(1, &[REMOVE]) };
        assert_eq!(west.submit(&request, &ann.token).err(), refusal, "{bobs_item}, {has_reached_west}");
        if refusal.is_some() {
            let fresh = west.fresh_token(ann.token.clone(), &request);
            west.submit(&sealed(1, &[REMOVE]), &fresh).unwrap();
        }
        west.merge(&east);
        let left = ["milk", "eggs"].map(|item| west.shown().quantity(item));
        assert_eq!(left, [0, if bobs_item == "eggs" { 5 } else { 0 }]);
    }
}

/// Only the eggs are blurred, so the removal takes Ann's milk and leaves Bob's.
#[test]
fn a_token_that_is_blurred_for_one_item_is_taken_for_another() {
    for (bobs_item, has_reached_west) in [("milk", true), ("milk", false), ("tea", false)] {
        let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list_of_format_6), Session::default());
        let bobs = east.plain(add(bobs_item, 5));
        has_reached_west.then(|| west.apply(&bobs));
        ann.edit(&mut west, add("tea", 1)).unwrap();
        west.plain(add("jam", 1));
        ann.edit(&mut west, add("milk", 1)).unwrap();

        ann.token.join(&Token::blurred(&[ItemKey::of(b"eggs")], &east.frontier().seen));
        assert_eq!(ann.edit(&mut west, REMOVE), Ok(()), "{bobs_item}");
        if !has_reached_west {
            assert_eq!(ann.edit(&mut west, Edit::Remove { item: "eggs" }), Err(Rejected::TokenTooOld));
        }
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), if bobs_item == "milk" { 5 } else { 0 });
    }
}

/// Gives the token after `brief` claims of so many jars in format 6. Bob has added to each, and to the milk.
fn told_of_jars(west: &mut Replica, count: usize) -> Token {
    let mut token = Token::default();
    token.extend();
    west.plain(add("milk", 5));
    for jar in (0..count).map(|nth| format!("jar {nth}")) {
        west.plain(add(&jar, 1));
        token.list_blurred_items();
        token.show_items(&[ItemKey::of(jar.as_bytes())], &west.frontier(), west.object.clock(), &[]);
    }
    token
}

#[test]
fn a_token_lists_256_items_that_it_has_had_no_room_for_and_then_doubts_all() {
    for (count, result) in [(32, Ok(())), (32 + 255, Ok(())), (32 + 257, Err(Rejected::TokenTooOld))] {
        let (mut west, mut ann) = (Replica::list_of_format_6(1), Session::default());
        ann.token = told_of_jars(&mut west, count);
        ann.edit(&mut west, add("milk", 1)).unwrap();
        assert!(ann.bytes() < 2000, "{} bytes", ann.bytes());
        assert_eq!(ann.edit(&mut west, REMOVE), result, "{count}");
        assert_eq!(west.shown().quantity("milk"), if result.is_ok() { 5 } else { 6 });
        for jar in (0..count - 32).map(|nth| format!("jar {nth}")) {
            assert_eq!(ann.edit(&mut west, Edit::Remove { item: &jar }), Err(Rejected::TokenTooOld));
        }
    }
}

#[test]
#[should_panic(expected = "TokenTooOld")]
fn known_issue_brief_claims_of_over_288_items_leave_a_token_good_for_another() {
    let (mut west, mut ann) = (Replica::list_of_format_7(1), Session::default());
    ann.token = told_of_jars(&mut west, 300);
    ann.edit(&mut west, add("milk", 1)).unwrap();
    ann.edit(&mut west, REMOVE).unwrap();
}

#[test]
fn a_join_is_blurred_for_the_items_of_both_tokens_whether_or_not_they_list_them() {
    let mut west = Replica::list_of_format_6(1);
    ["milk", "eggs"].into_iter().for_each(|item| _ = west.plain(add(item, 5)));
    let [milk, eggs] = [b"milk", b"eggs"].map(|it| Token::blurred(&[ItemKey::of(it)], &west.frontier().seen));
    let unlisted = eggs.clone().without_blurred_items();
    assert!(eggs.needs_format_6() && !unlisted.needs_format_6());
    for (first, second) in [(&milk, &eggs), (&milk, &unlisted), (&unlisted, &milk)] {
        let mut ann = Session { token: first.clone(), ..Session::default() };
        ann.token.join(second);
        for item in ["milk", "eggs"] {
            assert_eq!(ann.edit(&mut west, Edit::Remove { item }), Err(Rejected::TokenTooOld));
        }
    }
}

#[test]
fn a_sessions_own_edits_of_a_long_item_are_neither_blurred_nor_summed_away_from_it() {
    let (mut west, mut ann) = in_turn(2000, "eggs");
    (0..2).for_each(|_| _ = west.collect(256));
    let mut east = Replica::list(2);
    ann.edits += 1_000_000;
    assert_eq!(ann.edit(&mut west, Edit::Change { item: "milk", by: -5 }), Ok(()));
    assert_eq!(west.shown().quantity("milk"), 1995);
    let request = sealed(1 << 30, &[REMOVE]);
    west.apply(&east.submit(&request, &ann.token).unwrap().1.unwrap());
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn a_token_of_format_4_keeps_its_edits_in_format_5() {
    let (mut west, mut ann) = (Replica { is_of_format_4: true, ..Replica::list(1) }, Session::default());
    west.plain(add("milk", 100));
    (0..8).for_each(|_| ann.edit(&mut west, add("milk", 1)).unwrap());
    assert!(!ann.token.is_extended());
    west.is_of_format_4 = false;
    (0..20).for_each(|_| ann.edit(&mut west, add("milk", 1)).unwrap());
    assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), (Ok(()), 100));
}

#[test]
fn the_token_of_stale_token_has_seen_only_the_items_of_its_edit() {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    ["milk", "eggs"].into_iter().for_each(|item| _ = west.plain(add(item, 5)));
    ann.token = west.fresh_token(Token::default(), &sealed(1, &[REMOVE]));
    [REMOVE, Edit::Remove { item: "eggs" }].into_iter().for_each(|edit| ann.edit(&mut west, edit).unwrap());
    assert_eq!(["milk", "eggs"].map(|item| west.shown().quantity(item)), [0, 5]);
}

#[test]
fn a_token_that_was_told_of_more_items_than_it_has_room_for_takes_no_less_of_them() {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    let jars = Vec::from_iter((0..40).map(|nth| format!("jar {nth}")));
    ann.token.extend();
    for jar in &jars {
        west.plain(add(jar, 1));
        ann.token.show_items(&[ItemKey::of(jar.as_bytes())], &west.frontier(), west.object.clock(), &[]);
    }
    let results = Vec::from_iter(jars.iter().map(|item| ann.edit(&mut west, Edit::Remove { item })));
    assert_eq!(results, [vec![Err(Rejected::TokenTooOld); 8], vec![Ok(()); 32]].concat());
    assert_eq!(west.shown().items.len(), 8);
}

#[test]
fn what_stale_token_has_told_is_taken_or_refused_but_never_forgotten() {
    for (edited, refreshed) in [(40, 0), (0, 31), (0, 40), (200, 200)] {
        let (mut west, mut ann) = (Replica::list_of_format_6(1), Session::default());
        let jars = Vec::from_iter((0..200).map(|nth| format!("jar {nth}")));
        ["milk", "tea"].into_iter().for_each(|item| _ = west.plain(add(item, 5)));
        west.everywhere = west.have.clone();
        ann.token = west.fresh_token(Token::default(), &sealed(1, &[REMOVE]));
        for item in &jars[..refreshed] {
            ann.token = west.fresh_token(ann.token, &sealed(1, &[Edit::Remove { item }]));
        }
        jars[..edited].iter().chain(&jars[..edited]).for_each(|it| ann.edit(&mut west, add(it, 1)).unwrap());
        let due = if refreshed < 32 { (Ok(()), 0) } else { (Err(Rejected::TokenTooOld), 5) };
        assert_eq!(
            (ann.edit(&mut west, REMOVE), west.shown().quantity("milk")),
            due,
            "{edited}, {refreshed}"
        );
    }
}

#[test]
fn no_batch_pushes_what_a_claim_has_told_out_of_a_token() {
    let (mut west, mut ann) = (Replica::list_of_format_7(1), Session::default());
    ann.token = told_of_jars(&mut west, 32);
    let tins = Vec::from_iter((0..100).map(|nth| format!("tin {nth}")));
    let tins = Vec::from_iter(tins.iter().map(|item| Edit::Remove { item }));
    for serial in [999, 1000, 1001] {
        let request = sealed(serial, &tins);
        if serial == 1001 {
            ann.token = west.fresh_token(ann.token, &request);
        }
        let (accepted, _) = west.submit(&request, &ann.token).unwrap();
        ann.token = west.token_of_edit(ann.token, &request, accepted);
    }
    for item in (0..32).map(|nth| format!("jar {nth}")) {
        assert_eq!(
            (ann.edit(&mut west, Edit::Remove { item: &item }), west.shown().quantity(&item)),
            (Ok(()), 0)
        );
    }
}

#[test]
fn a_join_of_concurrent_adds_is_not_too_old_for_their_sum() {
    for (rounds, at_once, bobs_item) in [(1, 600, "tea"), (2, 300, "tea"), (1, 600, "milk")] {
        let (mut west, mut ann) = (Replica::list_of_format_6(1), Session::default());
        west.plain(add(bobs_item, 1000));
        for _ in 0..rounds {
            let answers = Vec::from_iter((0..at_once).map(|_| ann.send(&mut west, add("milk", 1)).unwrap()));
            ann.token.join_all(&answers);
        }
        (0..2).for_each(|_| _ = west.collect(256));
        let due = if bobs_item == "tea" { (Ok(()), 0) } else { (Err(Rejected::TokenTooOld), 1600) };
        assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), due, "{rounds} rounds");
    }
}

#[test]
fn an_edit_that_is_resent_under_a_later_token_takes_no_later_edit() {
    for (first, between, due) in
        [(&[REMOVE][..], 0, 3), (&[REMOVE], 20, 3), (&[Edit::Set { item: "milk", quantity: 2 }], 0, 5)]
    {
        let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
        east.apply(&west.plain(add("milk", 1)));
        let (read, request) = (east.read(Token::default()).unwrap(), sealed(1, first));
        let (accepted, _) = east.submit(&request, &read).unwrap();
        let answered = east.token_of_edit(read, &request, accepted);
        ann.token = answered.clone();
        ann.edit(&mut east, add("milk", 3)).unwrap();
        (0..between).for_each(|_| ann.edit(&mut east, add("eggs", 1)).unwrap());

        let mut joined = answered.clone();
        joined.join(&ann.token);
        let again = |answered| EditRequest { answered: Some(Box::new(answered)), ..request.clone() };
        if between == 0 {
            assert_eq!(west.submit(&again(joined), &ann.token).err(), Some(Rejected::LacksFirstCopy));
        }
        west.submit(&again(answered), &ann.token).unwrap();
        assert_eq!(west.shown().quantity("milk"), due - 3);
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), due);
    }
}

#[test]
fn the_repeat_of_an_edit_that_had_no_id_leaves_it_in_its_place() {
    for (before, by) in [(&[5][..], -2), (&[1, -5], 3)] {
        let [mut west, mut east] = [1, 2].map(Replica::list);
        before.iter().for_each(|&by| _ = east.plain(Edit::Change { item: "milk", by }));
        let again = EditRequest {
            id: Some(id(9, 9).made_by_a_node()),
            ..sealed(0, &[Edit::Change { item: "milk", by }])
        };
        east.submit(
            &EditRequest { is_first_copy: true, only_seen: false, ..again.clone() },
            &Token::default(),
        )
        .unwrap();
        west.submit(&again, &Token::default()).unwrap();
        west.merge(&east);
        assert_eq!([west, east].map(|it| it.shown().quantity("milk")), [3, 3]);
    }
}

#[test]
fn a_session_that_has_some_short_items_to_itself_is_never_refused() {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    let jars = Vec::from_iter((0..30).map(|nth| format!("jar {nth}")));
    for jar in jars.iter().cycle().take(600) {
        west.plain(add("eggs", 1));
        ann.edit(&mut west, add(jar, 1)).unwrap();
    }
    jars.iter().for_each(|item| assert_eq!(ann.edit(&mut west, Edit::Remove { item }), Ok(())));
    assert_eq!(Vec::from_iter(west.shown().items), [("eggs".into(), 600)]);
}

/// Seed 8616372 of the simulator, on 0a842926, had `stale_token` here.
#[test]
fn a_sessions_own_batch_is_not_sealed_away_from_it() {
    let mut west = Replica::list(1);
    west.plain(add("eggs", 1));
    let batch = sealed(1, &[add("milk", 1); 4]);
    let (accepted, _) = west.submit(&batch, &Token::default()).unwrap();
    let token = west.token_of_edit(Token::default(), &batch, accepted);
    (0..2).for_each(|_| _ = west.collect(1));
    assert!(west.submit(&EditRequest { only_seen: false, ..sealed(1 << 40, &[REMOVE]) }, &token).is_ok());
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn an_edit_that_is_resent_under_a_later_token_takes_its_sessions_earlier_resent_edits() {
    for (last, due) in [(REMOVE, 3), (Edit::Change { item: "milk", by: -2 }, 6)] {
        let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list), Token::default());
        let edits = [add("milk", 5)].into_iter().chain([add("eggs", 1); 12]).chain([last, add("milk", 3)]);
        let mut send = |at: &mut Replica, request: &EditRequest| {
            let (accepted, _) = at.submit(request, &token).unwrap();
            token = at.token_of_edit(token.clone(), request, accepted);
            EditRequest { answered: Some(token.clone().into()), ..request.clone() }
        };
        let again =
            Vec::from_iter(edits.zip(1..).map(|(edit, serial)| send(&mut east, &sealed(serial, &[edit]))));
        again.iter().for_each(|request| _ = send(&mut west, request));
        assert!(!west.object.is_in_doubt(&Default::default(), None));
        assert_eq!(west.shown().quantity("milk"), due);
    }
}

#[test]
fn the_repeat_of_a_decrease_that_had_no_id_takes_no_less_than_its_first_copy() {
    let decrease = Edit::Change { item: "milk", by: -3 };
    for (edits, west_has_the_add) in
        [(&[decrease][..], false), (&[decrease], true), (&[add("eggs", 1), decrease], true)]
    {
        let [mut west, mut east] = [1, 2].map(Replica::list);
        west.apply(&east.plain(add("milk", 1)));
        let (token, unread) = (east.read(Token::default()).unwrap(), east.plain(add("milk", 5)));
        west_has_the_add.then(|| west.apply(&unread));
        let again = EditRequest { id: Some(id(9, 9).made_by_a_node()), ..sealed(0, edits) };
        east.submit(&EditRequest { is_first_copy: true, only_seen: false, ..again.clone() }, &token).unwrap();
        west.submit(&again, &token).unwrap();
        west.merge(&east);
        assert_eq!([west, east].map(|it| it.shown().quantity("milk")), [3, 3]);
    }
}

#[test]
fn a_resend_is_not_refused_for_what_its_token_had_no_room_for() {
    let (mut east, mut ann) = (Replica::list(1), Session::default());
    for nth in 0..300 {
        east.plain(add("eggs", 1));
        ann.edit(&mut east, add(&format!("jar {nth}"), 1)).unwrap();
    }
    let (mut west, edits) = (Replica::list(2), [sealed(1000, &[add("milk", 1)]), sealed(1001, &[REMOVE])]);
    for request in edits {
        let (accepted, _) = east.submit(&request, &ann.token).unwrap();
        let answered = east.token_of_edit(ann.token.clone(), &request, accepted);
        west.submit(&EditRequest { answered: Some(answered.clone().into()), ..request }, &ann.token).unwrap();
        ann.token = answered;
    }
    assert_eq!(west.shown().quantity("milk"), 0);
}

#[test]
fn a_put_is_bound_to_none_of_its_sessions_puts_of_other_fields() {
    let (mut west, mut ann) = (Replica::list(1), Session::default());
    for nth in 0..1000 {
        west.plain(Edit::Put { item: None, field: &format!("his {nth}"), text: "x" });
        ann.edit(&mut west, Edit::Put { item: None, field: &format!("her {nth}"), text: "x" }).unwrap();
    }
    assert!(west.object.heap_bytes() < 2000 * 500, "{} bytes", west.object.heap_bytes());
}

/// Seed 8610738 of the simulator, on 0a842926.
#[test]
fn a_join_with_a_resends_answer_still_covers_the_edits_that_were_not_resent() {
    let notes = [true, false].map(|is_of_format_4| {
        let [mut west, mut east] = [1, 2].map(|origin| Replica { is_of_format_4, ..Replica::list(origin) });
        let mut ann = Session::default();
        east.plain(add("tea", 1));
        ann.edit(&mut east, Edit::Put { item: Some("milk"), field: "note", text: "oat" }).unwrap();
        let sent = ann.token.clone();
        ann.edit(&mut east, add("eggs", 1)).unwrap();
        let again = EditRequest { answered: Some(ann.token.clone().into()), ..sealed(3, &[add("eggs", 1)]) };
        let (accepted, _) = west.submit(&again, &sent).unwrap();
        ann.token.join(&west.token_of_edit(sent, &again, accepted));
        (0..8).for_each(|_| ann.edit(&mut east, add("eggs", 1)).unwrap());
        ann.edit(&mut east, REMOVE).unwrap();
        east.shown().text("milk", "note").is_some()
    });
    assert_eq!(notes, [true, false]);
}

#[test]
fn a_collection_that_leaves_a_replica_out_ends_no_doubt_and_drops_no_name() {
    let collect_without_east = |west: &mut Replica| {
        let cut = Some(Cut { seen: west.have.clone(), ids_before: u64::MAX, ..Cut::default() });
        west.take(&Entry { delta: west.delta(), cut, is_of_format_5: true, ..Entry::default() });
        west.reload();
    };
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    ann.clone().edit(&mut west, add("milk", 1)).unwrap();
    ann.edit(&mut east, add("milk", 1)).unwrap();
    (0..9).for_each(|_| ann.edit(&mut east, add("eggs", 1)).unwrap());
    collect_without_east(&mut west);

    east.submit(&sealed(100, &[REMOVE]), &west.read(Token::default()).unwrap()).unwrap();
    assert_eq!(east.shown().quantity("milk"), 0);

    ann.edit(&mut west, REMOVE).unwrap();
    for _ in 0..2 {
        assert!(west.object.is_in_doubt(&Default::default(), None));
        collect_without_east(&mut west);
    }
}

/// West's add is Bob's in one history, and a copy of one of Ann's in the other. Her token has no room to say which.
#[test]
fn limit_an_add_from_the_time_of_a_sessions_unnamed_edits_looks_like_a_copy_of_one() {
    let [bobs, anns] = [false, true].map(|is_anns| {
        let ([mut west, mut east], mut token) = ([1, 2].map(Replica::list), Token::default());
        let stray = EditRequest { id: Some(id(1000, 0)), ..sealed(0, &[add("milk", 1)]) };
        west.submit(&stray, &token).unwrap();
        for serial in 1..3000 {
            let request =
                if is_anns && serial == 1000 { stray.clone() } else { sealed(serial, &[add("milk", 1)]) };
            let (accepted, _) = east.submit(&request, &token).unwrap();
            token = east.token_of_edit(token, &request, accepted);
        }
        west.submit(&sealed(3000, &[REMOVE]), &token).unwrap();
        assert!(west.object.is_in_doubt(&Default::default(), None));
        let before_the_heal = (token, west.bytes());
        west.merge(&east);
        (before_the_heal, west.shown().quantity("milk"))
    });
    assert_eq!((bobs.0, bobs.1, anns.1), (anns.0, 1, 0));
}

#[test]
fn a_doubt_stays_in_agreed_until_the_copy_is_agreed() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    ann.clone().edit(&mut west, add("milk", 1)).unwrap();
    ann.edit(&mut east, add("milk", 1)).unwrap();
    (0..9).for_each(|_| ann.edit(&mut east, add("eggs", 1)).unwrap());
    ann.edit(&mut west, REMOVE).unwrap();
    let agree = |west: &mut Replica| west.take(&Entry { delta: west.delta(), ..Entry::default() });
    let doubts = |it: &mut Replica| {
        (it.object.is_in_doubt(&it.everywhere, None), it.object.is_agreed_in_doubt(&it.everywhere))
    };
    assert_eq!(doubts(&mut west), (true, false));
    agree(&mut west);
    assert_eq!(doubts(&mut west), (true, true));
    west.merge(&east);
    west.everywhere = west.have.clone();
    assert_eq!(doubts(&mut west), (false, true));
    agree(&mut west);
    assert_eq!(doubts(&mut west), (false, false));
}

/// East has made room for the first copy of another repeat, a second earlier.
#[test]
fn the_repeat_of_a_decrease_that_had_no_id_goes_above_the_room_that_other_repeats_have_made() {
    let [mut west, mut east] = [1, 2].map(Replica::list);
    let repeat = |second: u64, edit| EditRequest {
        id: Some(id(1_800_000_000_000 + 1000 * second, 0).made_by_a_node()),
        ..sealed(0, &[edit])
    };
    let (token, again) = (Token::default(), repeat(1, Edit::Change { item: "milk", by: -3 }));
    east.submit(&repeat(0, add("eggs", 1)), &token).unwrap();
    east.plain(add("milk", 5));
    east.submit(&EditRequest { is_first_copy: true, only_seen: false, ..again.clone() }, &token).unwrap();
    west.submit(&again, &token).unwrap();
    west.merge(&east);
    assert_eq!(west.shown().quantity("milk"), 2);
}

const NOON: u64 = 1_800_000_000_000;

/// East takes these requests by a clock that is so far ahead. At noon it takes milk 5 and a decrease by 3, which is repeated at west.
fn milk_after_a_repeat_behind(list_at: NewList, earlier: &[EditRequest], lead_millis: u64) -> i64 {
    let mut west = Replica { unix_millis: Some(NOON + 5000), ..list_at(1) };
    let mut east = Replica { unix_millis: Some(NOON + lead_millis), ..list_at(2) };
    (east.is_unverified, east.old_ids_before) = (true, 1000);
    let token = Token::default();
    earlier.iter().for_each(|request| _ = east.submit(request, &token).unwrap());
    east.unix_millis = Some(NOON);
    east.plain(add("milk", 5));
    let again = EditRequest {
        id: Some(id(NOON - 2000, 0).made_by_a_node()),
        ..sealed(0, &[Edit::Change { item: "milk", by: -3 }])
    };
    east.submit(&EditRequest { is_first_copy: true, only_seen: false, ..again.clone() }, &token).unwrap();
    west.submit(&again, &token).unwrap();
    west.merge(&east);
    west.shown().quantity("milk")
}

fn repeat_from(unix_millis: u64) -> EditRequest {
    EditRequest { id: Some(id(unix_millis, 1 << 32).made_by_a_node()), ..sealed(0, &[add("eggs", 1)]) }
}

#[test]
fn the_repeat_of_a_decrease_that_had_no_id_takes_as_much_whatever_ids_came_before_its_first_copy() {
    let many = Vec::from_iter((NOON - 4000..NOON - 3000).map(repeat_from));
    let of_a_fast_device = EditRequest { after: vec![id(1, 1)], ..sealed(NOON + 600_000, &[add("eggs", 1)]) };
    for earlier in [vec![repeat_from(NOON - 1)], many, vec![of_a_fast_device]] {
        assert_eq!(FORMATS.map(|list_at| milk_after_a_repeat_behind(list_at, &earlier, 0)), [2; 3]);
    }
}

#[test]
fn the_repeat_of_a_decrease_takes_as_much_after_a_clock_went_back() {
    assert_eq!(milk_after_a_repeat_behind(Replica::list_of_format_6, &[repeat_from(NOON - 3000)], 60_000), 2);
}

/// East takes milk by a clock that is so far ahead, and two shoppers each take it off. After noon an empty disk takes an add.
fn milk_after_an_add_at_an_empty_disk(list_at: NewList, lead_millis: u64) -> i64 {
    let unverified =
        |origin, millis| Replica { unix_millis: Some(millis), is_unverified: true, ..list_at(origin) };
    let [mut west, mut east] = [unverified(1, NOON + 5000), unverified(2, NOON + lead_millis)];
    east.plain(add("milk", 1));
    let token = east.read(Token::default()).unwrap();
    for serial in [1, 2] {
        east.submit(&sealed(serial, &[Edit::Change { item: "milk", by: -1 }]), &token).unwrap();
    }
    west.plain(add("milk", 1));
    west.merge(&east);
    west.shown().quantity("milk")
}

#[test]
fn an_add_at_an_empty_disk_shows_after_a_clock_went_back() {
    assert_eq!(FORMATS.map(|list_at| milk_after_an_add_at_an_empty_disk(list_at, 0)), [1; 3]);
    assert_eq!(milk_after_an_add_at_an_empty_disk(Replica::list_of_format_6, 60_000), 1);
}

#[test]
fn limit_a_decrease_of_format_5_can_miss_what_it_saw_or_take_a_later_add() {
    assert_eq!(milk_after_a_repeat_behind(Replica::list, &[repeat_from(NOON - 3000)], 60_000), 5);
    assert_eq!(milk_after_an_add_at_an_empty_disk(Replica::list, 60_000), 0);
}

#[test]
fn the_repeat_of_a_decrease_that_had_no_id_is_never_shown_to_take_its_sessions_later_add() {
    for (between, list_at) in [0, 9, 30, 2000].into_iter().flat_map(|it| FORMATS.map(|list_at| (it, list_at)))
    {
        let [mut west, mut east] = [1, 2].map(list_at);
        west.apply(&east.plain(add("milk", 1)));
        let read = east.read(Token::default()).unwrap();
        let again = EditRequest {
            id: Some(id(1, 1).made_by_a_node()),
            ..sealed(0, &[Edit::Change { item: "milk", by: -3 }])
        };
        let first = EditRequest { is_first_copy: true, only_seen: false, ..again.clone() };
        let (accepted, _) = east.submit(&first, &read).unwrap();
        let mut ann = Session { token: east.token_of_edit(read.clone(), &first, accepted), edits: 0 };
        (0..between).for_each(|_| ann.edit(&mut east, add("eggs", 1)).unwrap());
        ann.edit(&mut west, add("milk", 2)).unwrap();
        west.submit(&again, &read).unwrap();
        let is_in_doubt = west.object.is_in_doubt(&Default::default(), None);
        let is_known = between < 30 || west.is_of_format_6;
        assert_eq!((!is_in_doubt).then(|| west.shown().quantity("milk")), is_known.then_some(2));
        west.merge(&east);
        assert_eq!(west.shown().quantity("milk"), 2);
    }
}

#[test]
fn a_decrease_that_falls_short_beside_a_copy_of_an_add_that_it_may_have_seen_puts_its_item_in_doubt() {
    for (by, is_in_doubt) in [(-1, false), (-3, true)] {
        let [mut west, mut east] = [1, 2].map(Replica::list_of_format_6);
        west.apply(&east.plain(add("milk", 1)));
        let request = sealed(1, &[add("milk", 5)]);
        for list in [&mut west, &mut east] {
            list.submit(&request, &Token::default()).unwrap();
        }
        (0..100).for_each(|_| _ = east.plain(add("milk", 1)));
        let token = east.read(Token::default()).unwrap();
        west.submit(&sealed(2, &[Edit::Change { item: "milk", by }]), &token).unwrap();
        assert_eq!(west.object.is_in_doubt(&Default::default(), None), is_in_doubt, "by {by}");
        west.merge(&east);
        assert!(!west.object.is_in_doubt(&Default::default(), None));
        assert_eq!(west.shown().quantity("milk"), 106 + by);
    }
}

#[test]
fn a_session_that_changes_sides_brings_no_doubt_on_an_earlier_add() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    west.submit(&sealed(1, &[add("milk", 1)]), &Token::default()).unwrap();
    (0..2000).for_each(|_| ann.edit(&mut east, add("milk", 1)).unwrap());
    ann.edit(&mut west, REMOVE).unwrap();
    assert!(!west.object.is_in_doubt(&Default::default(), None), "in doubt for nothing");
}

/// West's clock is ahead, and it has a stray copy of the second add.
#[test]
fn a_young_resend_is_taken_under_a_fast_clock() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    let edits = [Edit::Change { item: "milk", by: -1 }, add("milk", 1)];
    edits.into_iter().for_each(|edit| ann.edit(&mut east, edit).unwrap());
    west.submit(&sealed(3, &edits[1..]), &Token::default()).unwrap();
    let shown = west.read(Token::default()).unwrap();
    west.submit(&sealed(2, &edits[..1]), &shown).unwrap();
    west.old_ids_before = 1000;
    let again =
        EditRequest { answered: Some(ann.token.into()), after: vec![id(2, 2)], ..sealed(3, &edits[1..]) };
    west.submit(&again, &Token::default()).unwrap();
}

#[test]
fn the_repeat_of_a_decrease_that_had_no_id_takes_no_less_beside_a_later_add() {
    let [mut west, mut east] = [1, 2].map(Replica::list);
    west.apply(&east.plain(add("milk", 1)));
    let token = east.read(Token::default()).unwrap();
    east.plain(add("milk", 5));
    let again = EditRequest {
        id: Some(id(9, 9).made_by_a_node()),
        ..sealed(0, &[Edit::Change { item: "milk", by: -3 }])
    };
    east.submit(&EditRequest { is_first_copy: true, only_seen: false, ..again.clone() }, &token).unwrap();
    west.submit(&sealed(10, &[add("milk", 10)]), &token).unwrap();
    west.submit(&again, &token).unwrap();
    west.merge(&east);
    assert_eq!(west.shown().quantity("milk"), 13, "it takes less");
}

#[test]
fn a_session_that_keeps_editing_an_item_has_not_seen_its_retired_edits() {
    let ([mut west, mut east], mut ann) = ([1, 2].map(Replica::list), Session::default());
    west.apply(&east.plain(add("milk", 100)));
    west.take(&Entry { delta: west.delta(), retired: Some(east.have.clone()), ..Entry::default() });
    west.plain(add("eggs", 1));
    (0..3).for_each(|_| ann.edit(&mut west, add("milk", 1)).unwrap());
    assert_eq!((ann.edit(&mut west, REMOVE), west.shown().quantity("milk")), (Ok(()), 100));
}

#[test]
fn an_item_that_many_sessions_keep_changing_stores_under_16_kib_beside_its_ids() {
    for new_list in FORMATS {
        changes_take_under_16_kib(new_list(1), 256);
        changes_take_under_16_kib(new_list(1), 512);
    }
}

fn changes_take_under_16_kib(mut west: Replica, unsummed: u32) {
    let mut tokens = vec![Token::default(); 32];
    for nth in 0..6000 {
        let by = if nth / 32 % 2 == 0 { 2 } else { -1 };
        let (request, token) =
            (sealed(nth as u64 + 1, &[Edit::Change { item: "milk", by }]), &mut tokens[nth % 32]);
        let (accepted, _) = west.submit(&request, token).unwrap();
        *token = west.token_of_edit(token.clone(), &request, accepted);
    }
    let shown = west.shown();
    for _ in 0..2 {
        let entry = west.clone().collect(unsummed);
        west.take(&Entry { is_of_format_5: true, ..entry });
    }
    assert_eq!(west.shown(), shown);
    assert!(west.bytes().len() < 3 * 6000 + (16 << 10), "{} bytes with its ids", west.bytes().len());
}
