//! A store loses any of its files under running nodes, and its folders stay. Once the party is called ready, it has them again.
//!
//! See journal/bugs/L5546, L5547 and B5503. The judge goes by what it has seen in the store, and not by the party's own list.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use trefoil_protocol::audit::PAGE_RECORDS;
use trefoil_store::{Position, decode};

use crate::restores::{founded, offline, set_pages_and_lift_quota, shell};
use crate::support::aged::start_all;
use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, eventually};

/// The folders that [`furnished`] must fill. The tests harm whatever else is in the store too.
const KINDS: [&str; 11] = [
    "audit",
    "audit/tail",
    "log",
    "log-pages",
    "log-vouched",
    "owner",
    "records/certified",
    "records/ticket",
    "results",
    "schemas",
    "uploads",
];

fn upload(site: &Site, batch: &str) {
    site.ok(&format!(
        "upload --profile 1 --work-dir work --allow-duplicates --batch {batch} visits=visits.csv"
    ));
}

/// A network at rest that has files of every kind, and the commands that count 3, 6 and 12 rows in it.
fn furnished() -> (Site, [String; 3]) {
    let mut site = founded(Some(2));
    let first_line = |site: &Site, line| site.ok(line).lines().next().unwrap().to_owned();
    let kept = first_line(&site, "snapshots keep --profile ada");
    upload(&site, "two");
    let ticket = first_line(&site, "query --file count.sql --profile ada --detach");
    site.ok(&format!("fetch --profile ada {ticket}"));

    site.write("schema.sql", &site.read("schema.sql").replace("NOT NULL)", "NOT NULL, cost INT)"));
    site.agree("--min-cell 0");
    start_all(&mut site);
    set_pages_and_lift_quota(&mut site, Some(2));
    ["1", "ada"].iter().for_each(|name| site.certify(name, [1; 3]));
    eventually(|| site.ok("status --json --profile ada").matches("\"schema_version\": 2").count() == 3);
    ["three", "four"].iter().for_each(|batch| upload(&site, batch));
    while (0..3).any(|party| !files_of(&site, party).contains_key("audit")) {
        site.ok(&format!("{COUNT} ada"));
    }
    // The newest, the retained one and the ticket's.
    eventually(|| shell(&site, "ls -d store-?/timelines/*").lines().count() == 3 * 3);
    await_ready(&site);
    let counts = [
        format!("{COUNT} ada --snapshot {kept}"),
        format!("fetch --profile ada --format csv {ticket}"),
        format!("{COUNT} ada"),
    ];
    (site, counts)
}

fn await_ready(site: &Site) {
    eventually(|| !site.ok("status --profile ada").contains("could not be listed"));
}

/// The lasting files of a store, by kind. Each timeline is a kind of its own.
fn files_of(site: &Site, party: usize) -> BTreeMap<String, Vec<String>> {
    let find =
        "find . -name scratch -prune -o -name probe -prune -o -type f ! -name '*#*' ! -name reserve -print";
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for line in shell(site, &format!("cd store-{party}; {find} | sort")).lines() {
        let file = &line["./".len()..];
        let depth =
            1 + usize::from(["records/", "audit/tail/", "timelines/"].iter().any(|it| file.starts_with(it)));
        let kind = Vec::from_iter(file.split('/').take(depth)).join("/");
        kinds.entry(kind).or_default().push(file.to_owned());
    }
    kinds
}

/// What a store holds. A record gets a new file whenever it is written, so it is known by its name or its number.
fn holdings(site: &Site, party: usize) -> BTreeSet<String> {
    let (store, mut held) = (site.folder.path().join(format!("store-{party}")), BTreeSet::new());
    let mut note = |kind: &str, file: String| {
        let bytes = fs::read(store.join(&file)).unwrap();
        match kind {
            _ if bytes == b"damaged" => {}
            "audit" => {
                let first = file.split('/').nth(1).unwrap().parse::<u64>().unwrap() * PAGE_RECORDS;
                held.extend((first..first + PAGE_RECORDS).map(|number| format!("audit record {number}")));
            }
            "audit/tail" => {
                let records = decode::<Vec<(Position, Vec<u8>)>>(&bytes).unwrap();
                held.extend(records.iter().map(|(at, _)| format!("audit record {}", at.number)));
            }
            _ if kind.starts_with("records/") => {
                held.insert(format!("{kind}: {}", decode::<String>(&bytes).unwrap()));
            }
            _ => _ = held.insert(file),
        }
    };
    site.harm(|| {
        for (kind, files) in files_of(site, party) {
            files.into_iter().for_each(|file| note(&kind, file));
        }
    });
    held
}

/// Does `harm`, and expects the store to be whole as soon as `cure` has returned.
#[track_caller]
fn assert_whole_after(site: &Site, party: usize, harm: impl FnOnce() -> String, cure: impl FnOnce()) {
    let before = holdings(site, party);
    let done = site.harm(|| shell(site, &format!("cd store-{party}; {0}; echo '{0}'", harm())));
    cure();
    let lacking = &before - &holdings(site, party);
    assert!(lacking.is_empty(), "after `{done}`, party {party} lacks {lacking:#?}");
}

/// Harms one file of each kind in turn, in a random order and at random parties.
fn harm_each_kind(site: &Site, harm: &str, cure: impl Fn(usize)) {
    let seed = std::env::var("INVENTORY_SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    println!("INVENTORY_SEED={seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let mut kinds = Vec::from_iter(files_of(site, 1).into_keys());
    assert!(KINDS.iter().all(|kind| kinds.iter().any(|it| it == kind)), "{kinds:?}");
    // The mark is all in its name.
    kinds.retain(|kind| harm == "rm" || kind != "owner");
    kinds.shuffle(&mut random);
    for kind in kinds {
        let party = random.random_range(0..3);
        let harm = || {
            let files = files_of(site, party).remove(&kind).unwrap_or_default();
            files.choose(&mut random).map_or("true".into(), |file| format!("{harm} {file}"))
        };
        assert_whole_after(site, party, harm, || cure(party));
    }
}

fn assert_counts(site: &Site, counts: &[String; 3]) {
    for (command, count) in counts.iter().zip(["3", "6", "12"]) {
        assert_eq!(site.ok(command).lines().nth(1), Some(count), "{command}");
    }
}

#[test]
fn a_party_that_is_called_ready_has_every_file_again() {
    let (mut site, counts) = furnished();
    harm_each_kind(&site, "rm", |_| await_ready(&site));
    for party in 0..3 {
        assert_whole_after(&site, party, || "find . -type f -delete".into(), || await_ready(&site));
    }
    offline(&mut site, "rm -r catalog-?");
    assert_counts(&site, &counts);
}

#[test]
fn a_scrub_repairs_every_damaged_file() {
    let (site, counts) = furnished();
    harm_each_kind(&site, "printf damaged >", |party| {
        _ = site.ok(&format!("scrub --config coordinator-{party}"))
    });
    assert_counts(&site, &counts);
}

#[test]
fn a_first_backup_fails_without_a_schema_or_a_page_of_the_audit_log() {
    let (mut site, _) = furnished();
    site.nodes.values_mut().for_each(stop);
    for (party, harm, file) in [(0, "rm", "schemas"), (1, "tee", "schemas"), (2, "rm", "audit")] {
        shell(&site, &format!("{harm} store-{party}/{file}/*/content </dev/null"));
        Ended::of(&mut site.command(&format!("backup --config coordinator-{party} --to backup-{party}")))
            .fails(3, &[file, "`trefoil scrub` repairs it"]);
    }
    offline(&mut site, "true");
    for party in 0..3 {
        site.ok(&format!("scrub --config coordinator-{party}"));
        site.ok(&format!("backup --config coordinator-{party} --to backup-{party}"));
    }
}
