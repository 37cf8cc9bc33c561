//! Keeps the usual path on its side of the gate. Rust cannot: the two share `Replica` and `Visit`.

use std::collections::BTreeSet;
use std::path::Path;

const METHODS: [&str; 7] = [
    "blind_spots",
    "gate",
    "lacking_earlier_edits",
    "lasting_frontier",
    "note_epoch",
    "report",
    "unmerged_dots",
];
const FIELDS: [&str; 9] = [
    "standing",
    "damage",
    "losses",
    "fragments",
    "unspread",
    "unspread_edits",
    "salvage",
    "ended",
    "disowned",
];

/// The lines of a folder's files, without comments and tests.
fn code_of(folder: &Path) -> Vec<String> {
    let mut lines = Vec::new();
    for path in std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()) {
        if path.is_dir() {
            lines.extend(code_of(&path));
        } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with("tests.rs") {
            let text = std::fs::read_to_string(&path).unwrap();
            let mut is_test = false;
            for line in text.lines() {
                is_test |= ["#[test]", "#[cfg(test)]"].contains(&line);
                if !is_test && !line.trim_start().starts_with("//") {
                    lines.push(line.to_owned());
                }
                is_test &= line != "}" && (line.starts_with(' ') || !line.ends_with(';'));
            }
        }
    }
    lines
}

fn methods_of_replica_and_visit(code: &[String]) -> BTreeSet<&str> {
    let (mut methods, mut is_theirs) = (BTreeSet::new(), false);
    for line in code {
        if line.starts_with("impl") {
            is_theirs = line == "impl Replica {" || line.contains(" Visit<");
        }
        let name = line.strip_prefix("    pub fn ").and_then(|rest| rest.split(['(', '<']).next());
        methods.extend(name.filter(|_| is_theirs));
    }
    methods
}

#[test]
fn replication_and_claims_know_recovery_only_by_its_gate() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let recovery = code_of(&source.join("recovery"));
    let methods = methods_of_replica_and_visit(&recovery);
    // Without spaces, a chain of calls reads the same however it is wrapped.
    let usual: String = ["replication", "claims"]
        .map(|it| code_of(&source.join(it)))
        .concat()
        .concat()
        .split_whitespace()
        .collect();
    let uses = |member: &str| {
        ["self.", "replica.", "visit.", "checkpoints."]
            .iter()
            .any(|owner| usual.contains(&format!("{owner}{member}")))
    };
    let called = Vec::from_iter(methods.into_iter().filter(|it| uses(&format!("{it}("))));
    assert_eq!(called, METHODS, "state a `Need` instead");
    assert_eq!(FIELDS.into_iter().find(|it| uses(&format!("{it}."))), None);
    assert_eq!(usual.matches("recovery::").count(), usual.matches("recovery::gate::").count());
}
