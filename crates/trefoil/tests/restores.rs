//! Stores that are lost, restored or mixed up, and the ways out that `docs/runbook.md` gives for each.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, eventually};

const NODES: [&str; 6] =
    ["coordinator-0", "coordinator-1", "coordinator-2", "worker-0", "worker-1", "worker-2"];
pub const DISKS: &str = "store-? catalog-?";

/// A network whose log has pages of `page_entries`, if given, and to which hospital 1 has sent the batch "one".
pub fn founded(page_entries: Option<u16>) -> Site {
    let mut site = Site::new();
    site.agree("--min-cell 0");
    for party in 0..3 {
        ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(party, role));
    }
    site.enrol("hospital", "1", [1; 3]);
    site.enrol("researcher", "ada", [1; 3]);
    set_pages_and_lift_quota(&mut site, page_entries);
    upload(&site, "one");
    site
}

pub fn set_pages_and_lift_quota(site: &mut Site, page_entries: Option<u16>) {
    for name in &NODES[..3] {
        let pages =
            page_entries.map(|entries| format!("timers.log_page_entries = {entries}\n")).unwrap_or_default();
        let settings =
            site.read(name).replace("[duty.coordinator]\n", &format!("[duty.coordinator]\n{pages}"));
        site.write(name, &settings.replace("queries_per_day = 20", "queries_per_day = 100000"));
        site.spawn(name);
    }
}

/// Sends three rows, and returns the file with their receipt.
fn upload(site: &Site, batch: &str) -> String {
    let receipt = format!("{batch}.receipt");
    _ = fs::remove_file(path(site, &receipt));
    site.ok(&format!(
        "upload --profile 1 --work-dir work --allow-duplicates --batch {batch} --receipt {receipt} visits=visits.csv"
    ));
    receipt
}

/// Hospital 1 sends the rows of so many batches as its present state.
pub fn refresh(site: &Site, batches: usize) {
    let visits = site.read("visits.csv");
    let (header, rows) = visits.split_once('\n').unwrap();
    site.write("present.csv", &format!("{header}\n{}", rows.repeat(batches)));
    site.write("opt-outs.csv", "person\n");
    let code = code_for(site);
    site.ok(&format!(
        "upload --profile 1 --work-dir work --batch present --refresh --opt-outs opt-outs.csv --answer {code} visits=present.csv"
    ));
}

/// What `batches` tells hospital 1 to answer with.
pub fn code_for(site: &Site) -> String {
    let printed = || Ended::of(&mut site.command("batches --profile 1")).stderr;
    crate::support::first_of(|| crate::after_a_restore::code_in(&printed()))
}

/// A hospital that has lost nothing states its last change.
pub fn confirm(site: &Site, hospital: u32) {
    let list = || Ended::of(&mut site.command(&format!("batches --json --profile {hospital}")));
    let listed = crate::support::first_of(|| Some(list()).filter(|it| it.code != Some(3))).succeeds();
    site.ok(&format!("confirm --profile {hospital} {}", crate::backup::last_change_in(&listed)));
}

/// The steward has no study to withdraw again.
pub fn confirm_steward(site: &Site) {
    let code = crate::after_a_restore::code_in(&site.expect("steward confirm --profile sam", 2, "--answer"));
    site.ok(&format!("steward confirm --profile sam --answer {}", code.unwrap()));
}

/// Hospital 1 has answered, and hospital 2 has never joined.
pub fn reopen(site: &Site) {
    for name in &NODES[..3] {
        site.ok(&format!("reopen --config {name} --accept-loss --forgive-budgets --without-hospitals 2"));
    }
}

fn path(site: &Site, name: &str) -> PathBuf {
    site.folder.path().join(name)
}

pub fn shell(site: &Site, script: &str) -> String {
    Ended::of(Command::new("sh").args(["-ec", script]).current_dir(&site.folder)).succeeds()
}

/// Runs a script while all nodes are down.
pub fn offline(site: &mut Site, script: &str) {
    site.nodes.values_mut().for_each(stop);
    shell(site, script);
    NODES.iter().for_each(|name| site.spawn(name));
}

#[track_caller]
fn assert_batches(site: &Site, batches: usize) {
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(&*(3 * batches).to_string()));
}

/// Waits until `status` has these words. Meanwhile it must never say that all is well.
#[track_caller]
fn await_stop(site: &Site, code: i32, words: &str) {
    eventually(|| {
        let status = Ended::of(&mut site.command("status --profile ada"));
        assert_ne!(status.code, Some(0), "{}", status.stdout);
        status.code == Some(code) && status.stdout.contains(words)
    });
}

/// A party forgets a pending change a moment after it has given the receipt.
fn records_a_pending_change(site: &Site, party: usize) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let folder = path(site, &format!("catalog-{party}"));
        let catalog = trefoil_store::catalog::open(folder.to_str().unwrap()).await.unwrap();
        !catalog.list("passed/").await.unwrap().is_empty()
    })
}

/// Runs `trefoil log resolve` at one party after another, and starts each coordinator again.
fn resolve_everywhere(site: &mut Site, arguments: &str) {
    for name in &NODES[..3] {
        site.expect(&format!("log resolve --config {name} {arguments}"), 0, "has dropped");
        site.spawn(name);
    }
}

#[test]
fn stores_that_are_lost_in_turn_lose_nothing_and_all_at_once_stop_the_network() {
    let mut site = founded(Some(2));
    ["two", "three", "four"].iter().for_each(|batch| _ = upload(&site, batch));
    for party in 0..3 {
        let files =
            || shell(&site, &format!("cd store-{party}; find uploads log log-pages owner -type f | sort"));
        eventually(|| path(&site, &format!("store-{party}/log-pages/0/content")).exists());
        let before = files();
        site.harm(|| shell(&site, &format!("mkdir lost-{party}; mv store-{party}/* lost-{party}")));
        upload(&site, &format!("after-{party}"));
        eventually(|| before.lines().all(|file| path(&site, &format!("store-{party}/{file}")).exists()));
        assert_batches(&site, 5 + party);
    }
    offline(&mut site, "rm -r catalog-?");
    assert_batches(&site, 7);

    upload(&site, "last");
    offline(&mut site, "mkdir unmounted; mv store-? unmounted");
    await_stop(&site, 3, "but it has held snapshot");
    offline(&mut site, "rm -r store-?; mv unmounted/* .");
    assert_batches(&site, 8);
}

#[test]
fn snapshots_that_are_lost_for_good_stop_the_network_until_operators_accept_that() {
    let mut site = founded(None);
    let lost = [upload(&site, "two"), upload(&site, "three")].join(" ");
    offline(&mut site, "rm -r catalog-? store-?/log/00000000000000000002-*");
    await_stop(&site, 3, "its log ends at snapshot 1, but it has held snapshot 3");
    site.expect("log resolve --config coordinator-0", 4, "--accept-loss");
    resolve_everywhere(&mut site, "--accept-loss");
    await_stop(&site, 3, "trefoil reopen");
    site.expect("batches --profile 1", 4, "no longer has snapshot");

    refresh(&site, 3);
    reopen(&site);
    assert_batches(&site, 3);
    site.ok("batches --profile 1");

    // A lost receipt shows the loss, until the same batch has a receipt that the log upholds. It never shows a fork.
    let compare = |receipts: &str| format!("log compare --config coordinator-0 {receipts}");
    shell(&site, &format!("mkdir old; cp {lost} old"));
    let three = upload(&site, "three");
    site.ok(&compare(&three));
    site.ok(&compare(&format!("old/three.receipt {three}")));
    site.expect(
        &compare(&format!("old/two.receipt {three}")),
        4,
        "snapshot 2 was acknowledged, and no party has it",
    );
}

#[test]
fn a_party_with_empty_disks_waits_for_one_that_is_below_its_word() {
    let mut site = founded(None);
    upload(&site, "two");
    offline(&mut site, "rm -r catalog-? store-[01]; mv store-2/log .");
    await_stop(&site, 3, "At party 2, nothing is signed, answered or deleted");
    // Not exit 2, for a batch that it does not know.
    assert_eq!(Ended::of(&mut site.command("withdraw --profile 1 --batch one")).code, Some(3));
}

#[test]
fn a_loss_without_a_restore_stops_the_hospital_s_batches_from_any_machine_until_it_has_refreshed() {
    let mut site = founded(None);
    offline(&mut site, &format!("mkdir old; cp -a {DISKS} old"));
    upload(&site, "two");
    offline(&mut site, &format!("rm -r {DISKS}; mv old/* ."));
    let third = "upload --profile 1 --work-dir work --batch three visits=visits.csv";
    site.expect(third, 2, "no longer has snapshot 2");
    shell(&site, "mv 1.notes aside");
    site.expect(third, 2, "lost changes");
    refresh(&site, 2);
    upload(&site, "three");
    shell(&site, "mv aside/* 1.notes");
    site.ok("batches --profile 1");
    assert_batches(&site, 3);
}

#[test]
fn a_backup_that_is_copied_over_a_newer_store_is_a_fork_that_operators_decide() {
    let mut site = founded(None);
    let restored = upload(&site, "two");
    offline(&mut site, &format!("mkdir backup; mv {DISKS} 1.notes backup"));
    let night = upload(&site, "night");
    // Otherwise it would be pending again after the fork, for an hour, at just those parties that were stopped too soon.
    eventually(|| (0..3).all(|party| !records_a_pending_change(&site, party)));
    offline(&mut site, "for p in 0 1 2; do cp -a backup/store-$p/. store-$p; done");
    await_stop(&site, 4, "two different snapshots with the number 1");
    site.expect("log resolve --config coordinator-0", 4, "ask every hospital");
    site.expect(&format!("log resolve --config coordinator-0 {restored} {night}"), 4, "on one side");
    resolve_everywhere(&mut site, &restored);
    eventually(|| site.run("status --profile ada").0 == 0);
    eventually(|| site.run("status --json --profile ada").1.matches("\"uploads\": 0").count() == 3);
    refresh(&site, 3);
    assert_batches(&site, 3);
}

#[test]
fn a_rival_in_one_store_is_dropped_beside_a_coordinator_of_another_name() {
    let mut site = founded(None);
    offline(&mut site, &format!("mkdir old rival; cp -a {DISKS} old"));
    upload(&site, "rival");
    offline(&mut site, &format!("mv {DISKS} rival; mv old/* ."));
    shell(&site, "rm -r 1.notes");
    let receipt = upload(&site, "two");
    site.write("standby", &site.read("coordinator-1").replace("name = \"a\"", "name = \"b\""));
    offline(&mut site, "cp -a rival/store-1/log store-1");
    await_stop(&site, 4, "two different snapshots with the number 2");
    site.ok(&format!("log resolve --config standby {receipt}"));
    site.spawn("coordinator-1");
    eventually(|| site.run("status --profile ada").0 == 0);
    assert_batches(&site, 2);
}

#[test]
fn a_coordinator_refuses_the_store_or_catalog_of_another_party_or_network() {
    let (mut site, mut other) = (founded(None), Site::new());
    other.agree("--min-cell 0");
    other.start(1, "coordinator");
    site.nodes.values_mut().chain(other.nodes.values_mut()).for_each(stop);
    let assert_refused = |user: &Site, own: &str, given: &str, whose: &str| {
        let given = path(&site, given).display().to_string();
        let settings = user.read("coordinator-1");
        let own = settings.split('"').find(|value| value.ends_with(own)).unwrap();
        user.write("slip", &settings.replace(own, &given));
        let mut node = Command::new("timeout");
        node.args(["60", env!("CARGO_BIN_EXE_trefoil"), "node", "--config", "slip"])
            .current_dir(&user.folder);
        Ended::of(&mut node).fails(3, &["belongs to", whose]);
    };
    assert_refused(&other, "store-1", "store-1", "another network");
    assert_refused(&other, "catalog-1", "catalog-1", "another network");
    assert_refused(&site, "store-1", "store-2", "party 2 of this network");
    assert_refused(&site, "catalog-1", "catalog-2", "party 2 of this network");
    // As an earlier release left them.
    shell(&site, "rm -r store-?/owner");
    assert_refused(&other, "store-1", "store-1", "another network");
    assert_refused(&site, "store-1", "store-2", "another party");
    offline(&mut site, "true");
    assert_batches(&site, 1);
}

#[test]
fn a_worker_with_another_store_gets_no_work_and_is_named() {
    let mut site = founded(None);
    // A copy has all that the store had, and is still not the store.
    offline(&mut site, "cp -a store-1 elsewhere");
    site.write("stranger", &site.read("worker-1").replace("store-1\"", "elsewhere\""));
    site.spawn("stranger");
    let files = || shell(&site, "find elsewhere -type f | sort");
    let before = files();
    eventually(|| site.run("status --profile ada").1.contains("does not see its coordinator's store"));
    upload(&site, "two");
    assert_batches(&site, 2);
    assert_eq!(files(), before);
}
