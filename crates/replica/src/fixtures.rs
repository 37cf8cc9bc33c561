//! Every kind of message, log record, Raft entry and backup item, against its recorded bytes.

use strum::VariantNames;
use trellis_fixtures::hold_postcard;

use crate::disk::record::Record;
use crate::message::Message;

#[track_caller]
fn assert_all_kinds(meanings: &[String], kinds: &[&str]) {
    let found =
        meanings.iter().filter_map(|it| it.split(|it: char| !it.is_alphabetic()).find(|it| !it.is_empty()));
    let found = Vec::from_iter(found);
    let missing = Vec::from_iter(kinds.iter().filter(|kind| !found.contains(kind)));
    assert!(missing.is_empty(), "no format has {missing:?}; see tests/fixtures/README.md");
}

#[test]
fn messages_match_their_fixtures() {
    assert_all_kinds(&hold_postcard!("messages", Message), Message::VARIANTS);
}

#[test]
fn log_records_match_their_fixtures() {
    assert_all_kinds(&hold_postcard!("log-records", (u64, Record)), Record::VARIANTS);
}

#[test]
fn raft_entries_match_their_fixtures() {
    hold_postcard!("raft-entries", crate::claims::entry::Command);
}

#[test]
fn backup_items_match_their_fixtures() {
    hold_postcard!("backup-items", crate::backup::Item);
}
