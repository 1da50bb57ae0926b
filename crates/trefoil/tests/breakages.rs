//! The rows of `docs/runbook.md`, and the other guides' procedures, with real processes and
//! a log of 130 snapshots. Those of links and of a full disk are in `links.rs`, and that of S3 in `services.rs`.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, UNIX_EPOCH};

use crate::support::aged::*;
use crate::support::eventually;
use crate::support::link::{Link, Quality};
use crate::support::relays::{Relays, endpoint_of, work_message};
use crate::support::site::{COUNT, Site, stop};
use rustix::process::Signal;
use trefoil_client::upload::Acknowledgment;
use trefoil_protocol::work::{Command, Source, WorkerEvent};
use trefoil_store::upload::Failure;
use trefoil_store::{ChunkSize, Digest, Entry, ObjectId, catalog, decode, encode, shares_of};
use trefoil_wire::tap::Path;
use trefoil_wire::{Role, Service, rpc};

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

/// Kills a coordinator once a merge has finished one task. A worker dies too, so that only its store has the outputs.
fn assert_merge_goes_on(site: &mut Site, dead: &str, successor: &str) {
    let relays = Relays::around_worker(site, 1);
    // The worker hears of the first task alone.
    let first = Arc::new(OnceLock::new());
    let seen = first.clone();
    relays.watch(move |path, frame| {
        if let Some(Command::Start(job, assignment)) = work_message(path, &frame, &Role::Coordinator) {
            let task = (job, assignment.placement.name.task);
            if *seen.get_or_init(|| task) != task {
                return;
            }
        }
        path.send(frame);
    });
    let auditor = site.command("remerge --profile eve").stderr(Stdio::null()).spawn().unwrap();
    site.nodes.insert("auditor".into(), auditor);
    eventually(|| first.get().is_some());
    let (merge, finished) = *first.get().unwrap();
    let records = |p| format!("find store-{p}/scratch/{merge} -name '{finished}-*.record' || true");
    eventually(|| (0..3).all(|p| !shell(site, &records(p)).is_empty()));
    _ = [dead, "worker-1", "auditor"].map(|name| site.nodes.get_mut(name).map(stop));

    let (tell, started) = mpsc::channel();
    relays.watch(move |path, frame| {
        if let Some(Command::Start(job, assignment)) = work_message(path, &frame, &Role::Coordinator) {
            _ = tell.send((job, assignment.placement));
        }
        path.send(frame);
    });
    _ = [successor, "worker-1"].map(|name| site.spawn(name));
    site.ok("remerge --profile eve");
    let rest: Vec<_> = started.try_iter().filter(|(job, _)| *job == merge).map(|(_, it)| it).collect();
    assert!(rest.iter().all(|it| it.name.task != finished), "it was done again");
    assert!(
        rest.iter().flat_map(|it| &it.inputs).any(|it| it.task == finished),
        "none of {} read it",
        rest.len()
    );
    assert_recovered(site, NIGHTS + 1);
}

#[test]
fn a_standby_carries_on_a_merge_from_its_finished_tasks() {
    let (mut site, standbys) = aged();
    let standby = make_standby(&site, 0, standbys[0]);
    assert_merge_goes_on(&mut site, "coordinator-0", &standby);
}

#[test]
fn a_restarted_coordinator_carries_on_a_merge_from_its_finished_tasks() {
    assert_merge_goes_on(&mut aged().0, "coordinator-1", "coordinator-1");
}

#[test]
fn a_party_or_its_store_is_down() {
    let (mut site, _) = aged();
    _ = ["coordinator-1", "worker-1"].map(|name| site.nodes.get_mut(name).map(stop));
    once(&site, &format!("{COUNT} ada")).fails(3, &["party 1"]);
    once(&site, &upload_line("away")).fails(3, &["party 1"]);
    await_status(&site, Some(3), "");
    _ = ["coordinator-1", "worker-1"].map(|name| site.spawn(name));
    assert_recovered(&site, NIGHTS + 1);

    site.harm(|| shell(&site, "mv store-2 away; ln -s nowhere store-2"));
    await_status(&site, Some(3), "its store");
    once(&site, &format!("{COUNT} ada")).fails(3, &["party 2"]);
    shell(&site, "ln -s away back; mv -T back store-2");
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn a_long_query_waits_for_a_store_that_is_down_and_an_upload_does_not() {
    let (mut site, _) = aged();
    // At this distance the query is long enough to have checkpoints.
    let near = NODES.map(|name| site.read(name));
    for (name, settings) in NODES.iter().zip(&near) {
        assert!(settings.contains("delay_ms = 0.0"));
        site.write(name, &settings.replace("delay_ms = 0.0", "delay_ms = 12.0"));
    }
    offline(&mut site, "rm -rf store-?/scratch");
    await_status(&site, Some(0), "");
    let sorted = |rows, modulus| {
        format!("SELECT MIN(person) AS person, SUM(n) AS n FROM ({rows}) t GROUP BY person % {modulus}")
    };
    let is_long = |sorts| {
        let rows = (1_000_001..).take(sorts).fold("SELECT person, 1 AS n FROM visits".to_owned(), sorted);
        site.write("long.sql", &format!("SELECT MAX(n) AS n FROM ({rows}) t"));
        let plan = site.ok("explain --profile ada --file long.sql");
        plan.split_once(" rounds.").unwrap().0.rsplit(' ').next().unwrap().parse::<u32>().unwrap() >= 1000
    };
    assert!((5..15).any(is_long));
    let query =
        site.command("query --profile ada --format csv --file long.sql").stdout(Stdio::piped()).spawn();
    site.nodes.insert("query".into(), query.unwrap());
    eventually(|| !shell(&site, "find store-2/scratch -name '*.record' || true").is_empty());

    site.harm(|| shell(&site, "mv store-2 away; ln -s nowhere store-2"));
    once(&site, &upload_line(&format!("check-{}", NIGHTS + 1))).fails(3, &["party 2"]);
    assert!(is_running(&mut site, "query"));
    shell(&site, "ln -s away back; mv -T back store-2");
    let answer = site.nodes.remove("query").unwrap().wait_with_output().unwrap();
    assert_eq!((answer.status.code(), answer.stdout), (Some(0), format!("n\n{NIGHTS}\n").into_bytes()));

    NODES.iter().zip(&near).for_each(|(name, settings)| site.write(name, settings));
    offline(&mut site, "true");
    assert_recovered(&site, NIGHTS + 1);
}

/// The link of a node to a party's first coordinator.
fn link_to(site: &mut Site, node: &str, party: usize) -> Link {
    let link = Link::between(site, node, &format!("127.0.0.1:{}", site.ports[party]));
    site.spawn(node);
    link
}

#[test]
fn two_parties_cannot_reach_each_other() {
    let (mut site, _) = aged();
    let links = [link_to(&mut site, "coordinator-0", 2), link_to(&mut site, "coordinator-2", 0)];
    await_status(&site, Some(0), "");
    links.iter().for_each(|link| link.set(Quality::Silent));
    await_status(&site, Some(3), "Party 2 cannot reach party 0");
    std::thread::scope(|threads| {
        threads.spawn(|| once(&site, &format!("{COUNT} ada")).fails(3, &[]));
        once(&site, &upload_line(&format!("check-{}", NIGHTS + 1))).fails(3, &[]);
    });
    links.iter().for_each(|link| link.set(Quality::Sound));
    assert_recovered(&site, NIGHTS + 1);
}

/// `node` is at one end of a link of party 1's coordinator, which leads to the coordinator of party `to`.
fn assert_standby_takes_over(node: &str, to: usize, quality: Quality) {
    let (mut site, standbys) = aged();
    let (link, standby) = (link_to(&mut site, node, to), make_standby(&site, 1, standbys[1]));
    start_standby(&mut site, 1, &standby);
    link.set(quality);
    eventually(|| status_of(&site, 1)["coordinator"] == "b");
    assert_recovered(&site, NIGHTS + 1);
}

#[test]
fn a_coordinator_s_link_to_another_party_is_dead() {
    assert_standby_takes_over("coordinator-1", 0, Quality::Silent);
}

#[test]
fn a_coordinator_s_link_to_another_party_is_slow() {
    assert_standby_takes_over("coordinator-1", 2, Quality::Slow);
}

#[test]
fn a_coordinator_s_link_to_its_workers_is_dead() {
    assert_standby_takes_over("worker-1", 1, Quality::Silent);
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
fn holds_tickets_and_the_audit_log_outlast_all_three_catalogs() {
    let (mut site, _) = aged();
    site.ok("snapshots keep --profile ada");
    let ticket = site.ok("query --profile ada --detach --file count.sql");
    let fetch = format!("fetch --profile ada --format csv {}", ticket.lines().next().unwrap());
    site.ok(&fetch);
    site.ok("audit --profile eve --heads heads");
    for (done, script) in ["rm -r catalog-?; cp -a early/catalog-? .", "rm -r catalog-?"].iter().enumerate() {
        offline(&mut site, script);
        assert_recovered(&site, NIGHTS + done + 1);
        for line in [&fetch, &format!("{COUNT} ada --snapshot {NIGHTS}")] {
            site.expect(line, 0, &format!("n\n{}\n", 3 * NIGHTS));
        }
        await_audit(&site, 0, "agree");
    }
}

#[test]
fn a_withdrawn_study_outlasts_all_three_catalogs() {
    let (mut site, _) = aged();
    let most = add_steward(&mut site);
    approve(&site, "ended");
    site.ok(most);
    offline(&mut site, "mkdir older; cp -a catalog-? older");
    site.ok("steward withdraw --profile sam ended");
    for script in ["rm -r catalog-?; mv older/* .", "rm -r catalog-?"] {
        offline(&mut site, script);
        site.expect(most, 2, "withdrawn the study ended");
    }
    site.ok("approvals remove --profile ada ended");
    assert_recovered(&site, NIGHTS + 1);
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

/// Puts sockets in the place of all files in these folders, so that not even root can open them. Returns what they held.
fn make_unreadable(site: &Site, folders: &str) -> Vec<(PathBuf, Vec<u8>)> {
    let (files, socket) =
        (shell(site, &format!("find {folders} -type f")), site.folder.path().join("socket"));
    assert!(!files.is_empty());
    let replace = |file| {
        let held = fs::read(&file).unwrap();
        UnixListener::bind(&socket).unwrap();
        fs::rename(&socket, &file).unwrap();
        (file, held)
    };
    site.harm(|| files.lines().map(|file| site.folder.path().join(file)).map(replace).collect())
}

#[test]
fn objects_and_copies_of_the_log_are_unreadable() {
    let (mut site, _) = aged();
    let await_repair = |files: Vec<(PathBuf, Vec<u8>)>| {
        eventually(|| files.iter().all(|(file, held)| fs::read(file).is_ok_and(|now| now == *held)));
    };
    // On a read.
    let files = make_unreadable(&site, "store-2/uploads");
    site.ok("remerge --profile eve");
    assert_batches(&site, NIGHTS);
    await_repair(files);

    // On a start.
    site.nodes.values_mut().for_each(stop);
    make_unreadable(&site, "store-0/timelines");
    let files = make_unreadable(&site, "store-0/uploads store-1/log-pages store-2/log");
    NODES.iter().for_each(|name| site.spawn(name));
    assert_batches(&site, NIGHTS);
    await_repair(files);
    assert_recovered(&site, NIGHTS + 1);
}

/// Uploads a batch, and returns the folders that it has in a store.
fn upload_and_find(site: &Site, batch: &str) -> String {
    let folders = || shell(site, "cd store-0; find uploads -type f | xargs dirname | sort -u");
    let before = folders();
    upload(site, batch);
    Vec::from_iter(folders().lines().filter(|it| !before.contains(it))).join(" ")
}

#[test]
fn what_nobody_reads_is_repaired_before_a_receipt_and_in_a_scrub() {
    let (mut site, _) = aged();
    let new = upload_and_find(&site, "new");
    let sums = |site: &Site, folders: &str| {
        shell(site, &format!("cd store-1; find {folders} -type f ! -name '*#*' | sort | xargs cksum || true"))
    };
    let damage = |site: &Site, folders: &str| {
        let before = sums(site, folders);
        let script =
            format!("cd store-1; for file in $(find {folders} -type f); do echo damage >$file; done");
        site.harm(|| shell(site, &script));
        before
    };
    let before = damage(&site, &new);
    upload(&site, "new");
    assert_eq!(sums(&site, &new), before);

    let settings =
        site.read("coordinator-1") + "\n[duty.coordinator.timers]\nfirst_scrub_s = 1\nscrub_s = 1\n";
    site.write("coordinator-1", &settings);
    site.spawn("coordinator-1");
    await_status(&site, Some(0), "");
    let before = damage(&site, "uploads log-pages log");
    eventually(|| {
        let now = sums(&site, "uploads log-pages log");
        before.lines().all(|line| now.contains(line))
    });
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn the_log_is_written_again_into_a_running_party_s_store_that_was_emptied_or_is_old() {
    let (site, _) = aged();
    let has = |p, file: &str| !shell(&site, &format!("ls -d store-{p}/{file} || true")).is_empty();
    let await_log = |p| eventually(|| has(p, "log-pages/0/content") && has(p, &format!("log/*0{NIGHTS}-*")));
    site.harm(|| shell(&site, "mv store-1 gone-1"));
    await_log(1);
    site.harm(|| {
        shell(&site, "mv store-2 gone-2; mkdir -p store-2; cp -a early/store-2/log* store-2 || true")
    });
    await_log(2);
}

#[test]
fn no_store_is_mounted() {
    let (mut site, _) = aged();
    fill_a_page_of_the_audit_logs(&site);
    offline(&mut site, "mkdir unmounted; mv store-? unmounted");
    await_status(&site, Some(3), "but it has held snapshot");
    await_audit(&site, 3, "as when it is not mounted");
    offline(&mut site, "rm -r store-?; mv unmounted/* .");
    assert_recovered(&site, NIGHTS + 1);
    await_audit(&site, 0, "agree");
}

/// It takes most of a day's quota.
fn fill_a_page_of_the_audit_logs(site: &Site) {
    site.enrol("researcher", "bo", [9; 3]);
    (0..16).for_each(|_| _ = site.ok(&format!("{COUNT} bo")));
    let page = |p| site.folder.path().join(format!("store-{p}/audit/{:020}", 0));
    eventually(|| (0..3).all(|p| page(p).exists()));
    site.ok("audit --profile eve --heads heads");
}

/// Until then, no audit calls anything tampering.
#[track_caller]
fn await_audit(site: &Site, code: i32, words: &str) {
    eventually(|| {
        let audit = once(site, "audit --profile eve --heads heads");
        assert_ne!(audit.code, Some(4), "{}", audit.stderr);
        audit.code == Some(code) && audit.stderr.contains(words) && !audit.stderr.contains("cannot be read")
    });
}

#[test]
fn a_page_of_the_audit_log_is_lost_under_a_running_coordinator() {
    let (site, _) = aged();
    fill_a_page_of_the_audit_logs(&site);
    site.harm(|| shell(&site, "rm -r store-0/audit/0*"));
    await_audit(&site, 0, "it has restored queries");
}

/// The party cannot compare its log, and says so for as long as that lasts. A corrupt one could say the same.
#[test]
fn a_gap_in_one_audit_log_does_not_keep_the_auditor_from_remembering_the_others() {
    let (mut site, _) = aged();
    let links = [0, 1]
        .map(|party| Link::between(&site, "coordinator-2", &format!("127.0.0.1:{}", site.ports[party])));
    links.iter().for_each(|link| link.set(Quality::Silent));
    offline(&mut site, "rm -r catalog-2 store-2/audit");
    await_audit(&site, 3, "party 2's log lacks");
    // An audit may have ended well before party 2 had started.
    shell(&site, "rm -f heads");
    await_audit(&site, 3, "party 2's log lacks");
    offline(&mut site, "rm -r catalog-[01] store-[01]/audit");
    links.iter().for_each(|link| link.set(Quality::Sound));
    site.expect("audit --profile eve --heads heads", 4, "are not what they were");
}

#[test]
fn all_three_have_lost_a_page_of_the_audit_log() {
    let (mut site, _) = aged();
    fill_a_page_of_the_audit_logs(&site);
    offline(&mut site, "rm -r store-?/audit/0*");
    let audit = "audit --profile eve --heads heads";
    let alarm = || site.expect(audit, 4, "").split("--acknowledge ").nth(1).unwrap().trim().to_owned();
    site.expect(&format!("{audit} --acknowledge {}", "0".repeat(64)), 4, "");
    // Each party's break is an alarm once that party has found nothing to copy.
    eventually(|| {
        let now = once(&site, audit);
        now.code == Some(4) && !now.stderr.contains("says that") && !now.stderr.contains("cannot be read")
    });
    site.ok(&format!("{audit} --acknowledge {}", alarm()));
    assert_recovered(&site, NIGHTS + 1);
    await_audit(&site, 0, "that has been acknowledged");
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
fn all_disks_are_old_and_the_hospital_refreshes() {
    let (mut site, _) = aged();
    offline(&mut site, &format!("mkdir older; cp -a {DISKS} older"));
    _ = ["one", "two"].map(|batch| upload(&site, batch));
    offline(&mut site, &format!("rm -r {DISKS}; mv older/* ."));
    assert_batches(&site, NIGHTS);
    site.expect("batches --profile 1", 4, "no longer has snapshot");
    crate::restores::refresh(&site, NIGHTS + 2);
    assert_recovered(&site, NIGHTS + 3);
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
    site.expect("snapshots list --profile ada", 0, "lost");
    offline(&mut site, "cp -a backup/timelines store-0");
    site.expect(&kept, 0, &format!("n\n{}\n", 3 * NIGHTS));
    assert_recovered(&site, NIGHTS + 2);
}

#[test]
fn a_kept_snapshot_that_is_lost_is_released() {
    let (mut site, _) = aged();
    site.ok("snapshots keep --profile ada");
    upload(&site, "later");
    offline(&mut site, "rm -r store-[01]/timelines");
    let words = format!("snapshot {NIGHTS}. Only a backup");
    await_status(&site, None, &words);
    site.ok(&format!("snapshots release --profile ada {NIGHTS}"));
    assert_recovered(&site, NIGHTS + 2);
    eventually(|| !site.ok("status --profile eve").contains(&words));
    assert!(!site.ok("snapshots list --profile ada").contains("lost"));
}

#[test]
fn a_lost_batch_is_sent_again_and_only_with_its_own_rows() {
    let (mut site, _) = aged();
    let lost = upload_and_find(&site, "lost");
    site.ok("snapshots keep --profile ada");
    offline(&mut site, &format!("for p in 0 1; do (cd store-$p; rm -rf {lost}); done"));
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
fn withdrawals_stay_pending_until_each_lost_batch_is_back_or_is_withdrawn_too() {
    let (mut site, _) = aged();
    let lost = ["one", "two"].map(|batch| upload_and_find(&site, batch));
    offline(
        &mut site,
        &format!("cp -a store-0 backup; for p in 0 1; do (cd store-$p; rm -rf {}); done", lost.join(" ")),
    );
    await_status(&site, None, "two");
    eventually(|| once(&site, "batches --profile 1").stderr.contains("have lost shares of"));
    std::thread::scope(|threads| {
        for batch in ["one", "night-70"] {
            let site = &site;
            threads.spawn(move || {
                once(site, &format!("withdraw --profile 1 --batch {batch}"))
                    .fails(3, &["stays pending", "two"])
            });
        }
        once(&site, "remerge --profile eve").fails(3, &["lost"]);
    });
    assert_batches(&site, NIGHTS + 2);

    // Nobody asks for the withdrawals again.
    shell(&site, &format!("cd backup; cp -a --parents {} ../store-0", lost[1]));
    await_settled(&site, NIGHTS + 3);
    assert_recovered(&site, NIGHTS + 1);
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
    offline(&mut site, &format!("mkdir long; mv {DISKS} 1.notes long; cp -a early/* ."));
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
    await_status(&site, Some(3), "trefoil reopen");
    site.expect("batches --profile 1", 4, "no longer has snapshot");
    crate::restores::refresh(&site, NIGHTS + 2);
    crate::restores::reopen(&site);
    assert_recovered(&site, NIGHTS + 3);
}

/// The third remedy of `docs/runbook.md`, and then a party that starts on its settings from before.
#[test]
fn a_stolen_root_is_replaced_and_old_settings_lose_nothing() {
    let (mut site, _) = aged();
    site.copy("coordinator-2", "old-settings");
    let old_settings = NODES.map(|name| site.read(name));
    site.nodes.values_mut().for_each(stop);
    site.replace_keys();
    site.publish(1, &format!("retire --keys keys-1 --last-snapshot {NIGHTS}"));
    put_new_file_in_force(&mut site);
    site.ok("remerge --profile eve");
    assert_recovered(&site, NIGHTS + 1);

    site.nodes.get_mut("coordinator-2").map(stop);
    site.spawn("old-settings");
    await_status(&site, Some(4), "start it with the newest settings");
    assert_ne!(once(&site, &format!("{COUNT} ada")).code, Some(0));
    site.nodes.get_mut("old-settings").map(stop);
    site.spawn("coordinator-2");
    assert_recovered(&site, NIGHTS + 2);

    // If nobody has the newest, there is no alarm.
    let newest = NODES.map(|name| site.read(name));
    NODES.iter().zip(&old_settings).for_each(|(name, settings)| site.write(name, settings));
    offline(&mut site, "true");
    await_status(&site, Some(3), "start it with the newest settings");
    NODES.iter().zip(&newest).for_each(|(name, settings)| site.write(name, settings));
    offline(&mut site, "true");
    assert_recovered(&site, NIGHTS + 3);
    site.ok("audit --profile eve");
}

/// `docs/schema.md`: only coordinators restart, each in its own time, and nobody gets a new profile.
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
    await_status(&site, None, "a query has made no progress");
    start_another_worker(&mut site, "broken", "store-1");
    assert_recovered(&site, NIGHTS + 1);
}

fn has_logged(site: &Site, node: &str, words: &str) -> bool {
    site.read(&format!("{node}.log")).contains(words)
}

fn is_running(site: &mut Site, node: &str) -> bool {
    site.nodes.get_mut(node).unwrap().try_wait().unwrap().is_none()
}

/// A party's nodes trust each other, so one that talks nonsense makes another panic.
#[test]
fn a_node_panics_in_an_attempt_or_a_request() {
    let (mut site, _) = aged();
    site.expects_panics = true;
    let relays = Relays::around_worker(&mut site, 1);
    relays.alter_once(Role::Coordinator, |command| {
        let Command::Start(_, assignment) = command else { return false };
        assignment.placement.inputs.push(assignment.placement.name);
        assignment.sources.push(Source::Checkpoint(None));
        true
    });
    assert_batches(&site, NIGHTS);
    assert!(has_logged(&site, "worker-1", "panicked at"));

    let newest = shell(&site, &format!("echo store-0/log/*0{NIGHTS}-*"));
    let newest: Entry = decode(&fs::read(site.folder.path().join(newest.trim())).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = rpc::Client::<ObjectId, Result<(), Failure>>::coordinator(
            &endpoint_of(&site, "worker-0"),
            0,
            Service::Repair,
        );
        for sound in shares_of(0).map(|share| newest.snapshot.manifest.datasets[0].object(0, share)) {
            let absurd = ObjectId { size: ChunkSize { planes: usize::MAX, ..sound.size }, ..sound };
            client.call(&absurd, Duration::from_secs(60)).await.unwrap().unwrap_err();
            client.call(&sound, Duration::from_secs(60)).await.unwrap().unwrap();
        }
    });
    assert!(has_logged(&site, "coordinator-0", "panicked at"));
    assert_recovered(&site, NIGHTS + 1);
    assert!(NODES.iter().all(|node| is_running(&mut site, node)));
}

#[test]
fn a_node_panics_in_its_own_long_running_work() {
    let (mut site, _) = aged();
    site.expects_panics = true;
    let relays = Relays::around_worker(&mut site, 1);
    let await_panic_and_restart = |site: &mut Site, node: &str| {
        let shared = RefCell::new(&mut *site);
        eventually(|| {
            once(&shared.borrow(), "status --profile eve");
            !is_running(&mut shared.borrow_mut(), node)
        });
        assert_eq!(site.nodes.get_mut(node).unwrap().wait().unwrap().code(), Some(101));
        assert!(has_logged(site, node, "panicked at"));
        relays.watch(Path::send);
        site.spawn(node);
    };

    // The count of a job's bytes overflows.
    relays.watch(|path, mut frame| {
        if let Some(WorkerEvent::Attempt { job, name, state, .. }) = work_message(path, &frame, &Role::Worker)
        {
            frame.body = encode(&WorkerEvent::Attempt { job, name, state, sent_bytes: u64::MAX });
        }
        path.send(frame);
    });
    await_panic_and_restart(&mut site, "coordinator-1");
    assert_recovered(&site, NIGHTS + 1);

    // The worker is told of a fourth party.
    relays.alter_once(Role::Coordinator, |command| {
        let Command::Neighbours(neighbours) = command else { return false };
        neighbours.first_mut().map(|neighbour| neighbour.party = 3).is_some()
    });
    site.spawn("worker-2");
    await_panic_and_restart(&mut site, "worker-1");
    assert_recovered(&site, NIGHTS + 2);
}

/// The record is planted, as if the store had lost its copy.
#[tokio::test]
async fn an_alarm_that_only_a_catalog_has_stands_until_it_is_acknowledged() {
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

/// Ends the alarms of each party that has one. Returns what they said.
fn acknowledge(site: &Site) -> String {
    let said = RefCell::new(String::new());
    eventually(|| {
        for coordinator in &NODES[..3] {
            *said.borrow_mut() += &site.ok(&format!("acknowledge --config {coordinator}"));
        }
        once(site, "status --profile eve").code != Some(4)
    });
    said.into_inner()
}

#[test]
fn a_proof_fails_and_its_alarm_stands_until_it_is_acknowledged() {
    // The fourth message of a proof is its second round one way, and its last claim the other.
    assert_alarm_stands(|lane, number| (lane, number) == (1, 3), "proof");
}

/// A gate that is altered on its way sets two parties' copies apart, which the next joined round shows before any proof.
#[test]
fn a_gate_is_altered_and_its_alarm_stands_until_it_is_acknowledged() {
    assert_alarm_stands(|lane, number| lane == 0 && number >= 2, "copies");
}

/// Gates are on the first lane, after the two messages of the handshake. Proofs are on the second.
fn assert_alarm_stands(is_altered: fn(u8, u32) -> bool, cause: &str) {
    let (mut site, _) = aged();
    let relays = Relays::around_worker(&mut site, 1);
    assert_batches(&site, NIGHTS);
    relays.watch(move |path, mut frame| {
        if frame.place().is_some_and(|(_, lane, number)| is_altered(lane, number)) {
            frame.body.iter_mut().take(1).for_each(|byte| *byte ^= 1);
        }
        path.send(frame);
    });
    site.write("sum.sql", "SELECT SUM(person) FROM visits WHERE person > 1");
    let (code, printed) = site.run("query --profile ada --file sum.sql");
    assert!(code == 4 && printed.contains(cause), "exit {code}: {printed}");
    relays.watch(Path::send);

    // Only the stores are left to tell of it.
    eventually(|| !shell(&site, "find store-? -path '*/records/alarms/*' ! -name '*#*'").is_empty());
    for script in ["true", "rm -r catalog-?"] {
        offline(&mut site, script);
        assert_batches(&site, NIGHTS);
        await_status(&site, Some(4), cause);
    }
    assert!(acknowledge(&site).contains(cause));
    offline(&mut site, "true");
    assert_recovered(&site, NIGHTS + 1);
}

/// Writes into party 1's catalog how many attempts in an account were broken off, and when the last was.
fn set_tries(site: &mut Site, account: Digest, tries: u64, hours_ago: u64) {
    site.nodes.get_mut("coordinator-1").map(stop);
    let time_s = UNIX_EPOCH.elapsed().unwrap().as_secs() - 3600 * hours_ago;
    let [tries, times] = [tries, time_s].map(|value| encode(&BTreeMap::from([(account, value)])));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let catalog = catalog::open(site.folder.path().join("catalog-1").to_str().unwrap()).await.unwrap();
        assert!(
            catalog.swap(&[], &[("tries", Some(&tries)), ("times-of-tries", Some(&times))]).await.unwrap()
        );
    });
    site.spawn("coordinator-1");
}

/// So many would take hours, so all but the last few are written into the catalog, as an earlier coordinator would.
#[test]
fn too_many_attempts_at_a_merge_are_broken_off_in_their_proofs() {
    let (mut site, _) = aged();
    let relays = Relays::around_worker(&mut site, 1);
    let newest: Acknowledgment =
        serde_json::from_str(&site.read(&format!("night-{NIGHTS}.receipt"))).unwrap();
    let account = newest.receipt.fate.added.digest;
    set_tries(&mut site, account, trefoil_mpc::MAX_ATTEMPTS - 8, 0);

    let (mut merging, broken) = (HashSet::new(), Arc::new(AtomicUsize::new(0)));
    let count = broken.clone();
    relays.watch(move |path, frame| {
        if let Some(Command::Start(job, assignment)) = work_message(path, &frame, &Role::Coordinator) {
            merging.extend((assignment.account == account).then(|| assignment.placement.name.tag(job)));
        }
        // By a proof's second message it has had a challenge. A line breaks when a message comes twice.
        if frame.place().is_some_and(|(tag, lane, number)| lane > 0 && number > 0 && merging.remove(&tag)) {
            count.fetch_add(1, Ordering::SeqCst);
            path.send(frame.clone());
        }
        path.send(frame);
    });
    let is_refused = |site: &Site| {
        let upload = once(site, &upload_line("late"));
        assert_eq!(upload.code, Some(3), "{upload:?}");
        upload.stderr.contains("too many of its attempts have failed")
    };
    eventually(|| is_refused(&site));
    assert!(broken.load(Ordering::SeqCst) > 0);
    await_status(&site, Some(4), "guessing at proofs");
    relays.watch(Path::send);
    assert_batches(&site, NIGHTS);

    // Neither the end of the cheating, nor the operator's word, nor a restart allows another try.
    assert!(acknowledge(&site).contains("guessing at proofs"));
    site.spawn("coordinator-1");
    eventually(|| is_refused(&site));
    set_tries(&mut site, account, trefoil_mpc::MAX_ATTEMPTS, 25);
    upload(&site, "late");
    acknowledge(&site);
    assert_recovered(&site, NIGHTS + 2);
}

/// The first remedy of `docs/runbook.md`: all three revoke a client's key, and it makes a new one.
fn revoke_and_apply_again(site: &Site, role: &str, name: &str) {
    site.copy(name, &format!("stolen-{name}"));
    let key = trefoil_wire::Profile::load(&site.folder.path().join(name)).unwrap().key.public();
    for p in 0..3 {
        site.ok(&format!("party revoke --keys keys-{p} --revoked revoked-{p} {}", String::from(key)));
    }
    shell(site, &format!("rm {name}.key"));
    site.ok(&format!("enrol apply --{role} {name} --key {name}.key --out {name}.application"));
}

#[test]
fn the_keys_of_clients_are_stolen() {
    let (site, _) = aged();
    // What the thief does before anybody knows.
    upload(&site, "false");
    site.ok("withdraw --profile 1 --batch night-70");
    site.write("theft.sql", "SELECT MAX(person) AS theft FROM visits");
    let ticket = once(&site, "query --profile ada --detach --file theft.sql").succeeds();

    for (role, name) in CLIENTS {
        revoke_and_apply_again(&site, role, name);
        site.certify(name, [9; 3]);
    }
    for line in [
        "upload --profile stolen-1 --work-dir work --allow-duplicates --batch later visits=visits.csv",
        "withdraw --profile stolen-1 --batch night-1",
        "batches --profile stolen-1",
        "query --profile stolen-ada --file count.sql",
        &format!("fetch --profile stolen-ada {ticket}"),
        "audit --profile stolen-eve",
        "remerge --profile stolen-eve",
    ] {
        site.expect(line, 2, "revoked");
    }

    site.expect("audit --profile eve --researcher ada", 0, "AS theft");
    site.expect("batches --profile 1", 0, "false");
    site.ok("withdraw --profile 1 --batch false");
    upload(&site, "night-70-again");
    assert_batches(&site, NIGHTS);
    // A hospital that has finished its enrolment over its old profile can still repeat a batch. No other can.
    site.expect(&upload_line("night-3"), 0, "since snapshot 3");
    shell(&site, "rm 1");
    site.certify("1", [9; 3]);
    site.expect(&upload_line("night-3"), 2, "other rows");
    assert_recovered(&site, NIGHTS + 1);
}

fn put_steward_in_force(site: &mut Site) {
    site.agree("--min-cell 2 --steward sam.application");
    start_all(site);
    ["sam", "1", "ada", "eve"].iter().for_each(|name| site.certify(name, [9; 3]));
}

/// Returns a query that needs the steward's approval.
fn add_steward(site: &mut Site) -> &'static str {
    site.ok("enrol apply --steward sam --key sam.key --out sam.application");
    site.write("sam.role", "--steward sam");
    put_steward_in_force(site);
    site.write("most.sql", "SELECT MAX(n) AS most FROM (SELECT COUNT(*) AS n FROM visits GROUP BY person) t");
    "query --profile ada --format csv --file most.sql"
}

fn approve(site: &Site, study: &str) {
    site.ok(&format!("steward approve --profile sam --study {study} --researcher ada --out {study}"));
    site.ok(&format!("approvals add --profile ada {study}"));
}

#[test]
fn a_stewards_key_is_stolen() {
    let (mut site, _) = aged();
    let most = add_steward(&mut site);

    let ticket = site.ok("query --profile ada --for-release --file most.sql");
    let fetch = format!("fetch --profile ada --format csv {}", ticket.lines().next().unwrap());
    eventually(|| site.ok("steward waiting --profile sam").contains("AS most"));
    let waiting = site.ok("steward waiting --profile sam");
    let release = format!("steward release --profile sam {}", waiting.split(' ').next().unwrap());
    site.ok(&release);
    approve(&site, "theft");
    [most, &fetch].iter().for_each(|line| _ = site.expect(line, 0, &format!("most\n{NIGHTS}\n")));

    revoke_and_apply_again(&site, "steward", "sam");
    for line in ["steward waiting --profile stolen-sam", "steward withdraw --profile stolen-sam theft"] {
        site.expect(line, 2, "revoked");
    }
    [most, &fetch].iter().for_each(|line| _ = site.expect(line, 2, "steward"));

    put_steward_in_force(&mut site);
    [most, &fetch].iter().for_each(|line| _ = site.expect(line, 2, "steward"));
    site.expect("audit --profile eve --study theft", 0, "AS most");
    approve(&site, "honest");
    site.ok(&release);
    [most, &fetch].iter().for_each(|line| _ = site.expect(line, 0, &format!("most\n{NIGHTS}\n")));
    assert_recovered(&site, NIGHTS + 1);
}

/// The second remedy of `docs/runbook.md`.
#[test]
fn the_keys_of_a_worker_and_a_coordinator_are_stolen() {
    let (mut site, _) = aged();
    for (done, role) in ["worker", "coordinator"].into_iter().enumerate() {
        let key = site.start(1, role);
        assert_batches(&site, NIGHTS + done);
        site.ok(&format!("party revoke --keys keys-1 --revoked revoked-1 {key}"));
        eventually(|| once(&site, "status --profile eve").code != Some(0));
        assert_ne!(once(&site, &format!("{COUNT} ada")).code, Some(0));
        site.start(1, role);
        assert_recovered(&site, NIGHTS + done + 1);
        eventually(|| {
            let statuses: serde_json::Value =
                serde_json::from_str(&once(&site, "status --json --profile eve").stdout).unwrap();
            (0..3).all(|p| statuses[p]["revoked_keys"][1] == done + 1)
        });
    }
    assert!(
        !has_logged(&site, "coordinator-0", "lent a share")
            && !has_logged(&site, "coordinator-2", "lent a share")
    );
}

#[test]
fn a_coordinator_fails_at_each_start() {
    let (mut site, standbys) = aged();
    site.nodes.get_mut("coordinator-1").map(stop);
    // No machine has this address.
    let listen = |host| format!("listen = \"{host}:{}\"", site.ports[1]);
    site.write(
        "coordinator-1",
        &site.read("coordinator-1").replace(&listen("127.0.0.1"), &listen("192.0.2.1")),
    );
    assert_ne!(once(&site, "node --config coordinator-1").code, Some(0));
    site.spawn(&make_standby(&site, 1, standbys[1]));
    let shared = RefCell::new(&mut site);
    eventually(|| {
        let site = &mut *shared.borrow_mut();
        if !is_running(site, "coordinator-1") {
            site.spawn("coordinator-1");
        }
        has_logged(site, "standby-1", "in charge")
    });
    assert_recovered(&site, NIGHTS + 1);
}

#[test]
fn a_start_waits_for_one_read_and_status_says_so() {
    let (mut site, _) = aged();
    site.nodes.get_mut("coordinator-1").map(stop);
    // A read of a pipe waits for a writer, while all else in the store is answered.
    shell(&site, "mv store-1/log-pages/0/content page; mkfifo store-1/log-pages/0/content");
    site.spawn("coordinator-1");
    await_status(&site, Some(3), "is starting, and still waits for its store");
    offline(&mut site, "mv page store-1/log-pages/0/content");
    assert_recovered(&site, NIGHTS + 1);
}
