//! The rows of "When things break" in `docs/operators.md`, and the other guides' procedures, with real processes and
//! a log of 130 snapshots. Those of links and of a full disk are in `links.rs`.

mod support;

use std::fs::File;

use rustix::process::Signal;
use support::aged::*;
use support::eventually;
use support::site::{COUNT, Site, stop};
use trefoil_store::{catalog, encode};

fn resolve(site: &mut Site, coordinators: &[&str], arguments: &str) {
    for name in coordinators {
        site.expect(&format!("log resolve --config {name} {arguments}"), 0, "has dropped");
        site.spawn(name);
    }
}

fn start_another_worker(site: &mut Site, name: &str, store: &str) {
    site.ok(&format!(
        "party worker --keys keys-1 --network network --store {store} --revoked revoked-1 --host 127.0.0.1 --cores 2 \
         --memory-mib 256 --out {name}"
    ));
    site.spawn(name);
}

#[test]
fn a_worker_stalls_dies_or_has_another_store() {
    let (mut site, _) = aged();
    start_another_worker(&mut site, "spare", "store-1");
    signal(&site, "worker-1", Signal::STOP);
    assert_batches(&site, NIGHTS);
    site.spawn("worker-1");
    site.nodes.get_mut("spare").map(stop);
    assert_recovered(&site, NIGHTS + 1);

    site.nodes.get_mut("worker-1").map(stop);
    start_another_worker(&mut site, "spare", "elsewhere");
    await_status(&site, Some(3), "does not see its coordinator's store");
    start_another_worker(&mut site, "spare", "store-1");
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn a_worker_keeps_failing_its_tasks() {
    let (mut site, _) = aged();
    // It sees the coordinator's token, and no share.
    shell(&site, "mkdir half; ln -s ../store-1/probe half");
    site.nodes.get_mut("worker-1").map(stop);
    start_another_worker(&mut site, "broken", "half");
    await_status(&site, None, "keeps failing its tasks");
    site.spawn("worker-1");
    assert_recovered(&site, NIGHTS + 1);
}

#[test]
fn a_coordinator_dies_or_is_paused_or_has_its_log_on_a_full_disk() {
    let (mut site, standbys) = aged();
    for (p, how) in [(0, Signal::KILL), (2, Signal::STOP)] {
        let (first, standby) = (format!("coordinator-{p}"), make_standby(&site, p, standbys[p]));
        let full = File::options().write(true).open("/dev/full").unwrap();
        let node = site.command(&format!("node --config {standby}")).stderr(full).spawn().unwrap();
        site.nodes.insert(standby, node);
        signal(&site, &first, how);
        assert_recovered(&site, NIGHTS + 1 + p / 2);
        site.spawn(&first);
    }
    assert_recovered(&site, NIGHTS + 3);
}

#[test]
fn a_party_or_its_store_is_down() {
    let (mut site, _) = aged();
    _ = ["coordinator-1", "worker-1"].map(|name| site.nodes.get_mut(name).map(stop));
    once(&site, &format!("{COUNT} ada")).fails(3, &["party 1"]);
    await_status(&site, Some(3), "");
    _ = ["coordinator-1", "worker-1"].map(|name| site.spawn(name));
    assert_recovered(&site, NIGHTS + 1);

    shell(&site, "mv store-2 away; until ln -s nowhere -T store-2; do rm -rf store-2; done");
    await_status(&site, Some(3), "its store");
    shell(&site, "rm store-2; mv -T away store-2");
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn catalogs_are_old_empty_or_damaged() {
    let (mut site, _) = aged();
    let scripts = [
        "rm -r catalog-0; cp -a early/catalog-0 .",
        "rm -r catalog-1",
        "for file in catalog-2/catalog.db*; do head -c 9000 /dev/urandom >$file; done",
        "dd if=/dev/urandom of=catalog-0/catalog.db bs=4096 seek=1 count=20 conv=notrunc; rm -f catalog-0/catalog.db-*",
        "rm -r catalog-?; cp -a early/catalog-? .",
        // One party's store is enough.
        "rm -r catalog-? store-[01]/log store-[01]/log-pages",
    ];
    for (done, script) in scripts.into_iter().enumerate() {
        offline(&mut site, script);
        assert_recovered(&site, NIGHTS + done + 1);
    }
}

#[test]
fn a_catalog_is_restored_under_a_running_coordinator() {
    let (site, _) = aged();
    let restore =
        "import sqlite3, sys; sqlite3.connect('early/' + sys.argv[1]).backup(sqlite3.connect(sys.argv[1]))";
    for p in 0..3 {
        shell(&site, &format!("python3 -c \"{restore}\" catalog-{p}/catalog.db"));
        assert_recovered(&site, NIGHTS + p + 1);
    }
}

#[test]
fn objects_and_pages_of_the_log_are_missing_or_damaged() {
    let (mut site, _) = aged();
    let sums = "find uploads log-pages -type f | sort | xargs cksum";
    let before = [0, 1].map(|p| shell(&site, &format!("cd store-{p}; {sums}")));
    offline(
        &mut site,
        "rm -r store-0/uploads store-0/log-pages/0
         for file in $(find store-1/log-pages store-1/timelines -type f); do echo damage >$file; done",
    );
    assert_recovered(&site, NIGHTS + 1);
    for (p, before) in before.iter().enumerate() {
        eventually(|| {
            let now = shell(&site, &format!("cd store-{p}; {sums} || true"));
            before.lines().all(|line| now.contains(line))
        });
    }
}

#[test]
fn no_store_is_mounted() {
    let (mut site, _) = aged();
    offline(&mut site, "mkdir unmounted; mv store-? unmounted");
    await_status(&site, Some(3), "but it has held snapshot");
    offline(&mut site, "rm -r store-?; mv unmounted/* .");
    assert_recovered(&site, NIGHTS + 1);
}

#[test]
fn a_party_has_lost_everything_but_a_backup_of_its_keys() {
    let (mut site, _) = aged();
    _ = ["coordinator-0", "worker-0"].map(|name| site.nodes.get_mut(name).map(stop));
    shell(&site, "rm -r catalog-0 store-0 coordinator-0 worker-0; tar -xf .archive keys-0");
    site.sign("keys-0", "network");
    _ = ["coordinator", "worker"].map(|role| site.start(0, role));
    assert_recovered(&site, NIGHTS + 1);
    site.ok("withdraw --profile 1 --batch night-70");
    assert_batches(&site, NIGHTS);
}

#[test]
fn all_disks_are_old_until_two_parties_restore_newer_backups() {
    let (mut site, _) = aged();
    offline(&mut site, &format!("mkdir newer; mv {DISKS} newer; cp -a early/* ."));
    site.expect("batches --profile 1", 4, "no longer has snapshot");
    offline(&mut site, "rm -r store-[12] catalog-[12]; mv newer/*-[12] .");
    assert_recovered(&site, NIGHTS + 1);
}

#[test]
fn only_one_backup_has_the_newest_snapshots() {
    let (mut site, _) = aged();
    offline(&mut site, "mkdir old; cp -a store-[01] catalog-[01] old");
    _ = ["one", "two"].map(|batch| upload(&site, batch));
    offline(&mut site, "rm -r store-[01] catalog-[01]; mv old/* .");
    await_status(&site, Some(3), "have its hospital upload it again or withdraw it");
    once(&site, &format!("{COUNT} ada")).fails(3, &[]);
    upload(&site, "one");
    site.ok("withdraw --profile 1 --batch two");
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn both_holders_have_lost_a_timeline_and_a_kept_snapshot() {
    let (mut site, _) = aged();
    site.ok("snapshots keep --profile ada");
    upload(&site, "later");
    offline(&mut site, "mkdir backup; mv store-0/timelines backup; rm -r store-1/timelines");
    assert_batches(&site, NIGHTS + 1);
    let kept = format!("{COUNT} ada --snapshot {NIGHTS}");
    site.expect(&kept, 2, "lost");
    await_status(&site, None, &format!("snapshot {NIGHTS}. Only a backup"));
    offline(&mut site, "cp -a backup/timelines store-0");
    site.expect(&kept, 0, &format!("n\n{}\n", 3 * NIGHTS));
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn a_lost_batch_is_sent_again_and_only_with_its_own_rows() {
    let (mut site, _) = aged();
    let folders = || shell(&site, "cd store-0; find uploads -type f | xargs dirname | sort -u");
    let before = folders();
    upload(&site, "lost");
    let lost: Vec<_> = folders().lines().filter(|it| !before.contains(it)).map(str::to_owned).collect();
    site.ok("snapshots keep --profile ada");
    offline(&mut site, &format!("for p in 0 1; do (cd store-$p; rm -rf {}); done", lost.join(" ")));
    once(&site, "batches --profile 1");
    await_status(&site, None, "have its hospital upload it again or withdraw it");
    assert_batches(&site, NIGHTS + 1);

    // As many rows, more or fewer within the padding, and none.
    for rows in ["1\n2\n4\n", "1\n2\n3\n3\n", "1\n2\n", ""] {
        site.write("visits.csv", &format!("person\n{rows}"));
        site.expect(&upload_line("lost"), 2, "other rows");
    }
    site.write("visits.csv", "person\n3\n1\n2\n");
    upload(&site, "lost");
    site.ok("remerge --profile eve");
    site.write("sum.sql", "SELECT SUM(person) AS n FROM visits");
    for snapshot in [String::new(), format!("--snapshot {}", NIGHTS + 1)] {
        let sum = format!("query --profile ada --format csv --file sum.sql {snapshot}");
        site.expect(&sum, 0, &format!("n\n{}\n", 6 * (NIGHTS + 1)));
    }
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn a_party_shows_a_forked_log() {
    let (mut site, _) = aged();
    offline(&mut site, &format!("mkdir old rival; cp -a {DISKS} old"));
    upload(&site, "rival");
    offline(&mut site, &format!("mv {DISKS} rival; mv old/* .; rm 1.notes/receipt-*{}-*", NIGHTS + 1));
    let receipt = upload(&site, "true");
    offline(&mut site, "rm -r store-2 catalog-2; mv rival/*-2 .");
    await_status(&site, Some(4), "");
    site.expect(&format!("log compare --config coordinator-2 {receipt}"), 4, "never acknowledged");
    resolve(&mut site, &["coordinator-2"], &receipt);
    await_status(&site, Some(0), "");
    // The party may still have it waiting, and it counts once either way.
    upload(&site, "rival");
    assert_recovered(&site, NIGHTS + 3);
}

#[test]
fn a_backup_is_copied_over_a_store_that_had_gone_on() {
    let (mut site, _) = aged();
    offline(&mut site, &format!("mkdir long; mv {DISKS} long; cp -a early/* ."));
    upload(&site, "rival");
    offline(&mut site, "for p in 0 1 2; do cp -a long/store-$p/. store-$p; done; mv 1.notes aside");
    await_status(&site, Some(4), "two different snapshots with the number 2");
    resolve(&mut site, &NODES[..3], &format!("night-{NIGHTS}.receipt"));
    await_status(&site, Some(0), "");
    upload(&site, "rival");
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn snapshots_are_lost_for_good() {
    let (mut site, _) = aged();
    _ = ["one", "two"].map(|batch| upload(&site, batch));
    offline(&mut site, &format!("rm -r catalog-? store-?/log/*0{}-*", NIGHTS + 1));
    await_status(&site, Some(3), &format!("its log ends at snapshot {NIGHTS}"));
    resolve(&mut site, &NODES[..3], "--accept-loss");
    assert_batches(&site, NIGHTS);
    site.expect("batches --profile 1", 4, "no longer has snapshot");
    _ = ["two", "one"].map(|batch| upload(&site, batch));
    assert_recovered(&site, NIGHTS + 3);
}

/// The third remedy of `docs/stolen-keys.md`, and then a party that starts on its settings from before.
#[test]
fn a_stolen_root_is_replaced_and_old_settings_lose_nothing() {
    let (mut site, _) = aged();
    site.copy("coordinator-2", "old-settings");
    site.nodes.values_mut().for_each(stop);
    site.replace_keys();
    site.publish(1, &format!("retire --keys keys-1 --last-snapshot {NIGHTS}"));
    put_new_file_in_force(&mut site);
    site.ok("remerge --profile eve");
    assert_recovered(&site, NIGHTS + 1);

    site.nodes.get_mut("coordinator-2").map(stop);
    site.spawn("old-settings");
    eventually(|| matches!(once(&site, "status --profile eve").code, Some(3 | 4)));
    assert_ne!(once(&site, &format!("{COUNT} ada")).code, Some(0));
    site.nodes.get_mut("old-settings").map(stop);
    site.spawn("coordinator-2");
    assert_recovered(&site, NIGHTS + 2);
    site.ok("audit --profile eve");
}

/// `docs/schema-changes.md`: only coordinators restart, each in its own time, and nobody gets a new profile.
#[test]
fn the_schema_changes_while_all_work_goes_on() {
    let (mut site, _) = aged();
    site.write("schema.sql", &site.read("schema.sql").replace("INT NOT NULL", "BIGINT NOT NULL, age INT"));
    site.agree(OPEN);
    for p in 0..3 {
        site.start(p, "coordinator");
        assert_recovered(&site, NIGHTS + p + 1);
    }
    site.write("ages.sql", "SELECT COUNT(age) AS n FROM visits");
    eventually(|| site.run("query --profile ada --format csv --file ages.sql").1.starts_with("n\n0\n"));
    upload(&site, "night-3");
    site.ok("withdraw --profile 1 --batch night-70");
    assert_batches(&site, NIGHTS + 2);
}

#[test]
fn a_job_makes_no_progress() {
    let (mut site, _) = aged();
    shell(&site, "mkdir half; ln -s ../store-1/probe half");
    site.nodes.get_mut("worker-1").map(stop);
    start_another_worker(&mut site, "broken", "half");
    await_status(&site, None, "keeps failing its tasks");
    once(&site, &format!("{COUNT} ada")).fails(3, &["no progress"]);
    start_another_worker(&mut site, "broken", "store-1");
    assert_recovered(&site, NIGHTS + 1);
}

/// The shipped program cannot cheat, so the record of a failed proof is planted.
#[tokio::test]
async fn an_alarm_stands_until_it_is_acknowledged() {
    let (mut site, _) = aged();
    let (key, alarm) =
        (format!("alarms/{}", "07".repeat(32)), encode(&(false, 1_u64, [7_u8; 32], "a false proof")));
    let catalog = catalog::open(site.folder.path().join("catalog-1").to_str().unwrap()).await.unwrap();
    assert!(catalog.swap(&[], &[(&key, Some(&alarm))]).await.unwrap());
    drop(catalog);
    for _restart in 0..2 {
        site.spawn("coordinator-1");
        await_status(&site, Some(4), "a false proof");
    }
    site.expect("acknowledge --config coordinator-1", 0, "a false proof");
    assert_recovered(&site, NIGHTS + 1);
}
