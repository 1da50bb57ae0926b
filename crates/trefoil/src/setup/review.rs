//! A network file in words, for whoever signs or relies on it. Nothing that it says is left out.

use similar::{ChangeTag, TextDiff};
use trefoil_wire::{Network, NetworkFile, PARTIES, Party, PartyInfo};

/// Lines of the schema that are shown around each change.
const CONTEXT_LINES: usize = 3;

/// Prints all terms of `file`. Those that `old` lacks are marked with `+`, and those that only it has with `-`.
pub fn print(old: Option<&NetworkFile>, file: &NetworkFile) {
    let (before, now) = (old.map(terms).unwrap_or_default(), terms(file));
    for change in TextDiff::from_lines(&before, &now).iter_all_changes() {
        print_line(change.tag(), change.value());
    }
    let before = old.map_or("", |old| &old.proposed().schema);
    let schema = TextDiff::from_lines(before, &file.proposed().schema);
    for (number, hunk) in schema.grouped_ops(CONTEXT_LINES).iter().enumerate() {
        if number > 0 {
            print_line(ChangeTag::Equal, "schema       ...");
        }
        for change in hunk.iter().flat_map(|operation| schema.iter_changes(operation)) {
            print_line(change.tag(), &format!("schema       {}", change.value()));
        }
    }
}

/// Prints the fingerprint, and who has signed.
pub fn print_signatures(file: &NetworkFile) {
    println!("fingerprint {}", file.fingerprint());
    for party in 0..PARTIES {
        println!("party {party} has {}", if file.is_signed_by(party) { "signed" } else { "NOT signed" });
    }
}

/// The drafter chose the text, and must not be able to move the cursor or to reverse what is read.
pub fn print_line(tag: ChangeTag, text: &str) {
    let visible = |c: char| match c {
        '\t' | '\'' | '"' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    println!("{tag} {}", text.trim_end_matches(['\n', '\r']).chars().map(visible).collect::<String>());
}

/// All but the schema, one term on each line.
fn terms(file: &NetworkFile) -> String {
    // Every field is named, so that a new one cannot go unshown.
    let Network { hospitals, schema: _, capacities, policy, links, parties, upload_window } = file.proposed();
    let mut lines =
        vec![format!("version      {}", file.version()), format!("hospitals    {}", ranges(hospitals))];
    lines.extend(capacities.iter().map(|capacity| format!("no effect    {capacity:?}")));
    let speed = links.mbit_s.map(|mbit_s| format!(", {mbit_s} Mbit/s")).unwrap_or_default();
    lines.push(format!("links        {} ms each way{speed}", links.delay_ms));
    lines.extend(upload_window.map(|window| format!("uploads      {window} UTC")));
    lines.extend(policy.describe().iter().map(|line| format!("policy       {line}")));
    for (party, info) in parties.iter().enumerate() {
        lines.extend(party_terms(party, info));
    }
    lines.iter().map(|line| line.replace('\n', "\\n") + "\n").collect()
}

pub fn party_terms(party: Party, info: &PartyInfo) -> Vec<String> {
    let PartyInfo {
        root: _,
        earlier_roots: _,
        signing_key,
        earlier_signing_keys,
        coordinators,
        worker_networks,
    } = info;
    let mut lines = Vec::new();
    for (place, root) in info.root_keys().unwrap_or_default().into_iter().enumerate() {
        let state = if place == 0 { "" } else { ", an earlier one that is STILL BELIEVED" };
        lines.push(format!("root {}{state}", String::from(root)));
    }
    lines.push(format!("signing key {}", String::from(*signing_key)));
    for earlier in earlier_signing_keys {
        let state =
            earlier.last_snapshot.map_or("that is STILL BELIEVED".into(), |n| format!("up to snapshot {n}"));
        lines.push(format!("signing key {}, an earlier one {state}", String::from(earlier.key)));
    }
    lines.extend(coordinators.iter().map(|address| format!("a coordinator at {address}")));
    lines.extend(worker_networks.iter().map(|network| format!("workers in {network}")));
    lines.iter().map(|line| format!("party {party}      {line}")).collect()
}

/// Such as `1 to 18, 20`.
fn ranges(numbers: &[u32]) -> String {
    let range = |run: &[u32]| match run {
        [first, .., last] => format!("{first} to {last}"),
        _ => run[0].to_string(),
    };
    numbers.chunk_by(|a, b| a.checked_add(1) == Some(*b)).map(range).collect::<Vec<_>>().join(", ")
}
