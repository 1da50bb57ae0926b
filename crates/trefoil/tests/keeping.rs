//! Retained snapshots and detached queries, against real processes.

use std::path::Path;
use std::process::Command;

use crate::support::{Ended, Network, eventually};

const COUNT: &str = "SELECT COUNT(*) AS n FROM visits";

fn run(network: &Network, verb: &str, arguments: &[&str]) -> Ended {
    Ended::of(network.client(verb, "researcher").args(arguments))
}

fn count_in(network: &Network, snapshot: &str) -> Ended {
    run(network, "query", &["--format", "csv", "--snapshot", snapshot, COUNT])
}

/// The snapshots of which a party has timelines on its disk.
fn stored(network: &Network, party: usize) -> usize {
    let folder = network.path().join(format!("party-{party}/store/timelines"));
    std::fs::read_dir(folder).map_or(0, Iterator::count)
}

#[test]
fn a_kept_snapshot_outlasts_later_nights_and_a_lost_disk_but_not_a_withdrawal() {
    let network = Network::loaded(&[]);
    run(&network, "snapshots keep", &["--days", "9999"]).fails(2, &["at most 730 days"]);
    run(&network, "snapshots keep", &["1"]).fails(2, &["snapshot 1 is not kept"]);
    assert_eq!(run(&network, "snapshots keep", &[]).succeeds(), "2\n");
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    network.upload(1, "third", "5,1,2022-01-01,a,1\n").succeeds();
    eventually(|| (0..3).all(|party| stored(&network, party) == 2));
    count_in(&network, "3").fails(2, &["snapshot 3 is not kept"]);
    count_in(&network, "9").fails(2, &["no snapshot 9"]);

    network.kill(|node| node["party"] == 1);
    for lost in ["store", "catalog"] {
        std::fs::remove_dir_all(network.path().join("party-1").join(lost)).unwrap();
    }
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(count_in(&network, "2").succeeds(), "n\n4\n");
    assert_eq!(run(&network, "query", &["--format", "csv", COUNT]).succeeds(), "n\n6\n");

    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "third"])).succeeds();
    assert_eq!(count_in(&network, "2").succeeds(), "n\n4\n", "it never had that batch");
    assert!(run(&network, "snapshots list", &[]).succeeds().contains("researcher"));
    Ended::of(network.client("withdraw", "hospital-2").args(["--batch", "first"])).succeeds();
    count_in(&network, "2").fails(2, &["erased", "hospital 2"]);
    eventually(|| (0..3).all(|party| stored(&network, party) == 1));
}

#[test]
fn a_flipped_bit_in_each_cell_of_a_catalog_costs_no_hold_result_or_audit_record() {
    const FLIP: &str = "import sqlite3, sys
with sqlite3.connect(sys.argv[1]) as catalog:
    for key, value in catalog.execute('SELECT * FROM cells WHERE key NOT LIKE ?', [sys.argv[2]]).fetchall():
        value = bytearray(value)
        value[len(value) // 3] ^= 2
        catalog.execute('UPDATE cells SET value = ? WHERE key = ?', [value, key])";
    let network = Network::loaded(&[]);
    assert_eq!(run(&network, "snapshots keep", &[]).succeeds(), "2\n");
    let ticket = run(&network, "query", &["--detach", COUNT]).succeeds();
    let fetch = || run(&network, "fetch", &["--format", "csv", ticket.trim()]).succeeds();
    assert_eq!(fetch(), "n\n4\n");
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();

    // Party 1 keeps one audit record sound, so that those before it are not simply the log's lost end.
    for (party, spared) in [(0, ""), (1, "audit/records/%3")] {
        network.kill(|node| node["party"] == party);
        let catalog = network.path().join(format!("party-{party}/catalog/catalog.db"));
        Ended::of(Command::new("python3").args(["-c", FLIP]).arg(catalog).arg(spared)).succeeds();
        Ended::of(&mut network.dev("up")).succeeds();
        assert_eq!(count_in(&network, "2").succeeds(), "n\n4\n");
        assert_eq!(fetch(), "n\n4\n");
        Ended::of(&mut network.client("audit", "auditor")).succeeds();
    }
}

#[test]
fn holds_outlast_the_loss_of_each_catalog_in_turn_and_an_old_one_brings_none_back() {
    let network = Network::loaded(&[]);
    let restart = |party: usize, meanwhile: &dyn Fn(&Path)| {
        network.kill(|node| node["party"] == party);
        meanwhile(&network.path().join(format!("party-{party}/catalog")));
        Ended::of(&mut network.dev("up")).succeeds();
    };
    run(&network, "snapshots keep", &["2"]).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    run(&network, "snapshots keep", &["3"]).succeeds();
    let old = network.path().join("old");
    restart(1, &|catalog| std::fs::rename(catalog, &old).unwrap());
    run(&network, "snapshots release", &["3"]).succeeds();
    network.upload(1, "third", "5,1,2022-01-01,a,1\n").succeeds();
    for party in [2, 0] {
        restart(party, &|catalog| std::fs::remove_dir_all(catalog).unwrap());
    }
    restart(1, &|catalog| {
        std::fs::remove_dir_all(catalog).and_then(|()| std::fs::rename(&old, catalog)).unwrap()
    });
    assert_eq!(count_in(&network, "2").succeeds(), "n\n4\n");
    run(&network, "snapshots keep", &["4"]).succeeds();
}

#[test]
fn holds_are_bounded_and_can_be_released() {
    let network = Network::loaded(&[]);
    for (night, is_granted) in [("a", true), ("b", true), ("c", false)] {
        network.upload(1, night, "4,1,2022-01-01,a,1\n").succeeds();
        assert_eq!(run(&network, "snapshots keep", &[]).code, Some(if is_granted { 0 } else { 2 }));
    }
    run(&network, "snapshots release", &["3"]).succeeds();
    eventually(|| (0..3).all(|party| stored(&network, party) == 2));
    count_in(&network, "3").fails(2, &["not kept"]);
    assert_eq!(count_in(&network, "4").succeeds(), "n\n6\n");
}

#[test]
fn a_detached_query_outlasts_its_client_and_the_coordinators() {
    // The delay makes the query last until the coordinators are killed.
    let network = Network::loaded(&["--delay-ms", "10"]);
    run(&network, "query", &["--detach", "SELECT wards FROM visits"]).fails(2, &["wards"]);
    let sql = "SELECT COUNT(*) AS n FROM visits a JOIN visits b ON a.cost < b.cost";
    let ticket = run(&network, "query", &["--detach", sql]).succeeds();
    let fetch = || run(&network, "fetch", &["--format", "csv", ticket.trim()]);
    let restart = || {
        network.kill(|node| node["role"] == "coordinator");
        Ended::of(&mut network.dev("up")).succeeds();
    };

    restart();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    assert_eq!(fetch().succeeds(), "n\n3\n", "it reads the snapshot that it began on");
    restart();
    assert_eq!(fetch().succeeds(), "n\n3\n");
    assert!(run(&network, "tickets", &[]).succeeds().contains("ready"));

    run(&network, "discard", &[ticket.trim()]).succeeds();
    fetch().fails(2, &["no query with the ticket"]);
    assert_eq!(std::fs::read_dir(network.path().join("party-0/store/results")).unwrap().count(), 0);
}
