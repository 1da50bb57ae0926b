//! Backups that are taken under load, and parties that are restored from them.

mod support;

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use support::{Ended, Network, trefoil};

const COUNT: &str = "SELECT COUNT(*) FROM visits";

fn run(network: &Network, verb: &str, party: usize) -> Ended {
    let backup = network.path().join(format!("backup-{party}"));
    Ended::of(trefoil().args([verb, "--config"]).arg(network.settings_of(party)).arg(backup))
}

fn lose(network: &Network, party: usize) {
    network.kill(|node| node["party"] == party);
    for lost in ["store", "catalog"] {
        std::fs::remove_dir_all(network.path().join(format!("party-{party}/{lost}"))).unwrap();
    }
}

#[test]
fn a_party_is_restored_from_a_backup_that_was_taken_under_load() {
    let (network, is_over, nights) = (Network::loaded(&[]), AtomicBool::new(false), AtomicU32::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                let night = nights.load(Ordering::Relaxed);
                match network.upload(1, &night.to_string(), &format!("{night},1,2022-01-01,a,1\n")) {
                    Ended { code: Some(3), .. } => continue,
                    ended => ended.succeeds(),
                };
                nights.fetch_add(1, Ordering::Relaxed);
            }
        });
        let outcome = scope.spawn(|| {
            for least in [1, 3, 5] {
                support::eventually(|| nights.load(Ordering::Relaxed) >= least);
                run(&network, "backup", 0).succeeds();
            }
            run(&network, "restore", 0).fails(2, &["not empty"]);
            lose(&network, 0);
            run(&network, "backup", 0).fails(2, &["newer than the catalog"]);
            run(&network, "restore", 0).succeeds();
            Ended::of(&mut network.dev("up")).succeeds();
        });
        let outcome = outcome.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    // It reads every raw batch.
    network.hospital(2, "withdraw --batch first").succeeds();
    assert_eq!(network.answer(&[], COUNT), (2 + nights.into_inner()).to_string());
}

#[test]
fn all_three_are_restored_from_backups_of_one_snapshot() {
    let network = Network::loaded(&[]);
    let mut elsewhere = trefoil();
    Ended::of(
        elsewhere
            .args(["backup", "--config"])
            .arg(network.settings_of(0))
            .arg(network.path().join("profiles")),
    )
    .fails(2, &["neither empty nor a backup"]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    (0..3).for_each(|party| assert!(run(&network, "backup", party).succeeds().contains("snapshot 3")));
    (0..3).for_each(|party| lose(&network, party));
    (0..3).for_each(|party| drop(run(&network, "restore", party).succeeds()));
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(
        (network.answer(&[], COUNT), network.answer(&["--snapshot", "2"], COUNT)),
        ("5".into(), "4".into())
    );
    network.hospital(1, "batches").succeeds();
}
