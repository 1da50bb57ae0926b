//! Each reason to keep a snapshot stands by itself: `snapshots keep`, the saved tables of each machine, and each ticket.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::time::UNIX_EPOCH;

use rand::prelude::*;

use crate::support::{Ended, Network, eventually};

const DESK: &str = "researcher";
const LAPTOP: &str = "laptop";
const AS_EARLIER: &str = "cd profiles/researcher.notes; rm claims.json; sed -i s/digest/unknown/g views.json";

fn sql(network: &Network, machine: &str, text: &str) -> Ended {
    Ended::of(network.client("query --format csv", machine).arg(text))
}

fn create(network: &Network, machine: &str, table: &str) -> Ended {
    sql(network, machine, &format!("CREATE TABLE {table} AS SELECT * FROM visits"))
}

fn count(network: &Network, machine: &str, table: &str) -> Ended {
    sql(network, machine, &format!("SELECT COUNT(*) AS n FROM {table}"))
}

fn snapshots(network: &Network, machine: &str, words: &str) -> Ended {
    Ended::of(&mut network.client(&format!("snapshots {words}"), machine))
}

fn shell(network: &Network, script: &str) {
    Ended::of(Command::new("sh").args(["-ec", script]).current_dir(network.path())).succeeds();
}

fn offline(network: &Network, script: &str) {
    network.kill(|_| true);
    shell(network, script);
    Ended::of(&mut network.dev("up")).succeeds();
}

/// Snapshot 2, with four visits, and the researcher's profile on a second machine.
fn start() -> Network {
    let network = Network::loaded(&[]);
    shell(&network, "cp profiles/researcher.toml profiles/laptop.toml");
    network
}

fn night(network: &Network, person: u64) {
    network.upload(1, &format!("night-{person}"), &format!("{},1,2022-01-01,a,1\n", 100 + person)).succeeds();
}

/// The whole days that are left, by the snapshot and by whether the lease is for tables.
fn days_left(network: &Network) -> BTreeMap<(u64, bool), u64> {
    let row = |line: &str| {
        let [number, _, holder, until] = Vec::from_iter(line.split('|').map(str::trim))[..] else {
            return None;
        };
        let number = number.parse().ok()?;
        let until_s: u64 = Ended::of(Command::new("date").args(["-u", "+%s", "-d", until]))
            .succeeds()
            .trim()
            .parse()
            .unwrap();
        Some((
            (number, holder.contains("tables")),
            (until_s + 3600 - UNIX_EPOCH.elapsed().unwrap().as_secs()) / 86400,
        ))
    };
    snapshots(network, DESK, "list").succeeds().lines().filter_map(row).collect()
}

#[test]
fn no_command_on_either_machine_changes_a_lease_that_is_not_its_own() {
    let (network, mut random) = (start(), StdRng::seed_from_u64(56));
    let (mut newest, mut kept, mut tables) =
        (2, BTreeMap::<u64, u64>::new(), BTreeMap::<(&str, &str), u64>::new());
    let mut leased = BTreeSet::new();
    for _ in 0..50 {
        let table @ (machine, name) =
            ([DESK, LAPTOP][random.random_range(0..2)], ["a", "b"][random.random_range(0..2)]);
        let number = leased.iter().copied().chain([newest]).choose(&mut random).unwrap();
        let is_granted = |ended: Ended, number| match ended.code {
            Some(0) => true,
            _ => {
                assert!(leased.len() == 2 && !leased.contains(&number), "{}", ended.stderr);
                let named = Vec::from_iter(leased.iter().map(|it| format!("snapshot {it} is kept")));
                ended.fails(2, &Vec::from_iter(named.iter().map(String::as_str)));
                false
            }
        };
        match random.random_range(0..8) {
            0 => {
                newest += 1;
                night(&network, newest);
            }
            1 => {
                let days = [1, 190, 365, 700][random.random_range(0..4)];
                if is_granted(snapshots(&network, machine, &format!("keep {number} --days {days}")), number) {
                    kept.insert(number, days);
                }
            }
            2 | 3 => {
                snapshots(&network, machine, &format!("release {number}")).succeeds();
                kept.remove(&number);
            }
            4 => {
                _ = is_granted(
                    sql(&network, machine, "CREATE TEMP TABLE t AS SELECT * FROM visits; DROP TABLE t"),
                    newest,
                )
            }
            _ if tables.remove(&table).is_some() => {
                _ = sql(&network, machine, &format!("DROP TABLE {name}")).succeeds()
            }
            _ => {
                tables.extend(is_granted(create(&network, machine, name), newest).then_some((table, newest)))
            }
        }
        let mut listed = days_left(&network);
        leased = listed.keys().map(|&(number, _)| number).collect();
        listed.retain(|&(_, is_for_tables), &mut days| !(is_for_tables && days == 2));
        let own = kept.iter().map(|(&number, &days)| ((number, false), days));
        assert_eq!(listed, own.chain(tables.values().map(|&number| ((number, true), 365))).collect());
        for (&(machine, name), number) in &tables {
            assert_eq!(count(&network, machine, name).succeeds(), format!("n\n{}\n", number + 2));
        }
    }
}

#[test]
fn a_session_s_tables_give_way_to_no_other_until_it_is_killed() {
    for statements in ["CREATE TEMP TABLE", "BEGIN; CREATE TABLE"] {
        let network = start();
        snapshots(&network, DESK, "keep").succeeds();
        night(&network, 3);
        let mut session =
            network.client("shell", DESK).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut input, mut lines) =
            (session.stdin.take().unwrap(), BufReader::new(session.stdout.take().unwrap()).lines());
        writeln!(input, "{statements} t AS SELECT * FROM visits;").unwrap();
        let mut assert_rows = || {
            writeln!(input, "SELECT 1000 + COUNT(*) FROM t;").unwrap();
            assert!(lines.any(|line| line.unwrap().contains("1005")));
        };
        assert_rows();
        night(&network, 4);
        create(&network, DESK, "other").fails(2, &["snapshot 3 is kept for saved tables"]);
        snapshots(&network, DESK, "release 3").succeeds();
        assert!(days_left(&network).contains_key(&(3, true)));
        assert_rows();
        session.kill().unwrap();
        session.wait().unwrap();
        create(&network, DESK, "other").succeeds();
        assert_eq!(days_left(&network), [((2, false), 365), ((4, true), 365)].into());
    }
}

#[test]
fn a_release_names_the_tables_that_stay_and_a_copy_of_the_notes_ends_nothing() {
    let network = start();
    create(&network, DESK, "cohort").succeeds();
    night(&network, 3);
    shell(&network, "cp -r profiles/researcher.notes profiles/laptop.notes");
    sql(&network, LAPTOP, "DROP TABLE cohort").succeeds();
    assert!(snapshots(&network, DESK, "release 2").stderr.contains("\"cohort\""));
    assert_eq!(days_left(&network), [((2, true), 365)].into());
    snapshots(&network, LAPTOP, "release 2 --tables").succeeds();
    assert_eq!(days_left(&network), [].into());
}

#[test]
fn leases_follow_a_snapshot_to_its_revision() {
    let network = start();
    create(&network, DESK, "cohort").succeeds();
    snapshots(&network, DESK, "keep --days 700").succeeds();
    night(&network, 3);
    snapshots(&network, DESK, "keep").succeeds();
    let list = network.write("gone.csv", "person\n3\n");
    Ended::of(network.client("withdraw --wait", "hospital-1").arg("--patients").arg(list)).succeeds();
    let revision = || days_left(&network).into_keys().map(|(number, _)| number).find(|&number| number > 3);
    eventually(|| count(&network, DESK, "cohort").code == Some(2) && revision().is_some());
    let new = revision().unwrap();
    sql(&network, DESK, &format!("SET snapshot = {new}; REFRESH TABLE cohort")).succeeds();
    snapshots(&network, DESK, &format!("keep {new} --days 30")).succeeds();
    assert_eq!(days_left(&network), [((3, false), 365), ((new, false), 30), ((new, true), 365)].into());
    snapshots(&network, DESK, &format!("release {new}")).succeeds();
    count(&network, DESK, "cohort").succeeds();
    sql(&network, DESK, "DROP TABLE cohort").succeeds();
    snapshots(&network, DESK, &format!("release {new}")).succeeds();
    assert_eq!(days_left(&network), [((3, false), 365)].into());
}

#[test]
fn a_table_is_not_read_from_another_snapshot_that_has_got_its_number() {
    let network = start();
    offline(&network, "tar cf old.tar party-*/store party-*/catalog");
    night(&network, 3);
    create(&network, DESK, "cohort").succeeds();
    offline(&network, "rm -r party-*/store party-*/catalog; tar xf old.tar");
    network.upload(2, "other", "50,2,2022-01-01,a,1\n51,2,2022-01-01,a,1\n").succeeds();
    for text in [
        "SELECT * FROM cohort",
        "SET snapshot = 3; SELECT * FROM cohort",
        "INSERT INTO cohort SELECT * FROM visits",
        "CREATE TABLE copy AS SELECT * FROM cohort",
    ] {
        sql(&network, DESK, text).fails(2, &["is lost"]);
    }
    let repaired = sql(&network, DESK, "REPAIR TABLES");
    assert!(repaired.stderr.contains("REFRESH TABLE \"cohort\""), "{repaired:?}");
    shell(&network, AS_EARLIER);
    count(&network, DESK, "cohort").fails(2, &["restore"]);
    sql(&network, DESK, "REFRESH TABLE cohort").succeeds();
    assert_eq!(count(&network, DESK, "cohort").succeeds(), "n\n6\n");
}

fn with_an_earlier_table() -> Network {
    let network = start();
    create(&network, DESK, "cohort").succeeds();
    // That release had one lease for both purposes, and noted no digest.
    snapshots(&network, LAPTOP, "release 2 --tables").succeeds();
    snapshots(&network, LAPTOP, "keep 2").succeeds();
    shell(&network, AS_EARLIER);
    night(&network, 3);
    network
}

#[test]
fn any_query_gives_an_earlier_release_s_table_its_lease() {
    for text in [
        "SELECT COUNT(*) FROM cohort",
        "ANALYZE; SELECT COUNT(*) FROM visits",
        "SELECT COUNT(*) FROM cohort; ANALYZE",
    ] {
        let network = with_an_earlier_table();
        sql(&network, DESK, text).succeeds();
        snapshots(&network, LAPTOP, "release 2").succeeds();
        assert_eq!(count(&network, DESK, "cohort").succeeds(), "n\n4\n");
    }
}

#[test]
fn an_earlier_release_s_table_gets_its_lease_though_a_view_is_made_first() {
    let network = with_an_earlier_table();
    shell(&network, "sed -i s/column_types/unnoted/g profiles/researcher.notes/views.json");
    sql(&network, DESK, "CREATE VIEW v AS SELECT * FROM visits").succeeds();
    count(&network, DESK, "cohort").succeeds();
    snapshots(&network, LAPTOP, "release 2").succeeds();
    assert_eq!(count(&network, DESK, "cohort").succeeds(), "n\n4\n");
}

#[test]
fn an_earlier_release_s_lease_stays_but_takes_no_room() {
    let network = with_an_earlier_table();
    let profile = trefoil_wire::Profile::load(&network.path().join("profiles/researcher.toml")).unwrap();
    let leases = async { trefoil_client::retention::RetentionClient::new(&profile)?.leases().await };
    let until_s = tokio::runtime::Runtime::new().unwrap().block_on(leases).unwrap()[0].until_s;
    network.write("profiles/researcher.notes/leases-of-tables.json", &format!("{{\"2\": {until_s}}}"));
    for number in 4..7 {
        night(&network, number);
        sql(&network, DESK, "REFRESH TABLE cohort").succeeds();
    }
    snapshots(&network, LAPTOP, "keep 6 --days 9").succeeds();
    assert_eq!(
        days_left(&network),
        [((2, false), 365), ((5, true), 2), ((6, true), 365), ((6, false), 9)].into()
    );
}

#[test]
fn an_earlier_release_s_table_is_read_though_its_lease_was_released() {
    let network = start();
    create(&network, DESK, "cohort").succeeds();
    snapshots(&network, LAPTOP, "release 2 --tables").succeeds();
    shell(&network, AS_EARLIER);
    count(&network, DESK, "cohort").succeeds();
}

#[test]
fn a_transaction_replaces_a_table_at_the_limit_of_snapshots() {
    let network = start();
    snapshots(&network, DESK, "keep").succeeds();
    night(&network, 3);
    create(&network, DESK, "cohort").succeeds();
    night(&network, 4);
    sql(&network, DESK, "BEGIN; DROP TABLE cohort; CREATE TABLE cohort AS SELECT * FROM visits; COMMIT")
        .succeeds();
    assert_eq!(days_left(&network), [((2, false), 365), ((4, true), 365)].into());
    night(&network, 5);
    create(&network, DESK, "other").fails(2, &["cannot be kept"]);
}

#[test]
fn a_rollback_leaves_the_old_table_its_year_and_the_new_one_no_room() {
    let network = start();
    create(&network, DESK, "cohort").succeeds();
    for (number, change) in
        [(3, "DROP TABLE cohort; CREATE TABLE cohort AS SELECT * FROM visits"), (4, "REFRESH TABLE cohort")]
    {
        night(&network, number);
        sql(&network, DESK, &format!("BEGIN; {change}; ROLLBACK")).succeeds();
        assert_eq!(days_left(&network), [((2, true), 365), ((number, true), 2)].into());
    }
    snapshots(&network, DESK, "keep").succeeds();
    night(&network, 5);
    sql(&network, DESK, "BEGIN; DROP TABLE cohort; CREATE TABLE other AS SELECT * FROM visits; ROLLBACK")
        .succeeds();
    assert_eq!(days_left(&network), [((2, true), 365), ((4, false), 365)].into());
    assert_eq!(count(&network, DESK, "cohort").succeeds(), "n\n4\n");
}

#[test]
fn an_earlier_release_s_table_takes_its_own_lease_before_the_shared_one_ends() {
    for command in ["release 2", "keep 2 --days 1"] {
        let network = with_an_earlier_table();
        snapshots(&network, DESK, command).succeeds();
        assert_eq!(days_left(&network)[&(2, true)], 365);
        assert_eq!(count(&network, DESK, "cohort").succeeds(), "n\n4\n");
    }
}

fn detach(network: &Network, text: &str) -> String {
    Ended::of(network.client("query --detach", DESK).arg(text)).succeeds().trim().to_owned()
}

fn fetch(network: &Network, ticket: &str) -> String {
    Ended::of(network.client("fetch --format csv", DESK).arg(ticket)).succeeds()
}

const TWO_TABLES: &str = "CREATE TABLE everyone WITH (max_rows = 100) AS SELECT person, cost FROM visits;
    CREATE TABLE cohort WITH (max_rows = 100) AS SELECT person FROM everyone";

#[test]
fn a_result_on_dropped_tables_of_a_replaced_snapshot_outlasts_a_party_s_disks() {
    let network = start();
    sql(&network, DESK, TWO_TABLES).succeeds();
    let ticket = detach(&network, "SELECT COUNT(*) AS n FROM cohort");
    fetch(&network, &ticket);
    sql(&network, DESK, "DROP TABLE cohort, everyone").succeeds();
    snapshots(&network, DESK, "release 2").succeeds();
    night(&network, 3);
    offline(&network, "rm -r party-1/store party-1/catalog");
    assert_eq!(fetch(&network, &ticket), "n\n4\n");
    sql(&network, DESK, "SET snapshot = 2; SELECT COUNT(*) FROM visits").fails(2, &["not kept"]);
}

#[test]
fn a_query_on_a_dropped_table_outlasts_a_restart() {
    let network = start();
    sql(&network, DESK, TWO_TABLES).succeeds();
    network.kill(|node| node["party"] == 2 && node["role"] == "worker");
    let ticket = detach(&network, "SELECT COUNT(*) AS n FROM cohort");
    sql(&network, DESK, "DROP TABLE cohort").succeeds();
    network.kill(|node| node["party"] == 1);
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(fetch(&network, &ticket), "n\n4\n");
}
