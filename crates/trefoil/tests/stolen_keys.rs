//! Rehearses the remedy in `docs/runbook.md` for each kind of key, with the real binary.

use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, eventually};
use serde_json::Value;

const OPEN: &str = "--min-cell 0";
const CLIENTS: [(&str, &str); 3] = [("hospital", "1"), ("researcher", "ada"), ("auditor", "eve")];

/// A network with one batch, and the keys of party 1's coordinator and worker, and of the clients.
fn running_site() -> (Site, [String; 2], [String; 3]) {
    let mut site = Site::new();
    site.agree(OPEN);
    let [_, nodes, _] = [0, 1, 2].map(|p| ["coordinator", "worker"].map(|role| site.start(p, role)));
    let clients = CLIENTS.map(|(role, name)| site.enrol(role, name, [9; 3]));
    site.ok("upload --profile 1 --batch first visits=visits.csv");
    (site, nodes, clients)
}

fn statuses(site: &Site) -> Value {
    serde_json::from_str(&Ended::of(&mut site.command("status --json --profile eve")).stdout).unwrap()
}

/// Revokes a key of party 1, and waits until the other honest party knows.
fn revoke_node(site: &Site, key: &str) {
    site.ok(&format!("party revoke --keys keys-1 --revoked revoked-1 {key}"));
    eventually(|| statuses(site)[2]["revoked_keys"][1] == 1);
}

/// The thief runs a node from a copy of its settings, with a list, a catalog and a store of its own.
fn run_as_thief(site: &mut Site, settings: &str) {
    site.write("nothing-revoked", "");
    let own = site.read(settings).replace("revoked-1", "nothing-revoked");
    site.write("thief", &own.replace("catalog-1", "thiefs-catalog").replace("store-1", "loot"));
    site.spawn("thief");
}

/// The thief takes the place of party 1's coordinator, and waits for uploads and for repairs of its empty store.
fn assert_a_false_coordinator_gets_nothing(site: &mut Site, settings: &str, refusal: &str) {
    site.nodes.get_mut("coordinator-1").map(stop);
    run_as_thief(site, settings);
    eventually(|| Ended::of(&mut site.command("status --profile eve")).stdout.contains(refusal));
    let upload = Ended::of(
        &mut site.command("upload --profile 1 --allow-duplicates --batch second visits=visits.csv"),
    );
    assert_ne!(upload.code, Some(0));
    assert_no_loot(site);
}

fn assert_no_loot(site: &Site) {
    assert!(
        ["loot/uploads", "loot/timelines"].iter().all(|folder| !site.folder.path().join(folder).exists())
    );
    assert_eq!(statuses(site)[2]["lent_objects"][1], 0);
}

/// Replaces party 1's root and signing key, with no time in which both old and new count.
fn replace_keys_at_once(site: &mut Site) {
    site.nodes.get_mut("coordinator-1").map(stop);
    site.replace_keys();
    site.publish(1, "retire --keys keys-1 --last-snapshot 1");
    put_new_file_in_force(site);
}

fn put_new_file_in_force(site: &mut Site) {
    site.agree(OPEN);
    for p in 0..3 {
        site.start(p, "coordinator");
        site.start(p, "worker");
    }
    CLIENTS.iter().for_each(|(_, name)| site.certify(name, [9; 3]));
}

fn assert_works(site: &Site) {
    site.ok("upload --profile 1 --allow-duplicates --batch second visits=visits.csv");
    site.expect(&format!("{COUNT} ada"), 0, "n\n6\n");
    site.expect("batches --profile 1", 0, "first");
}

#[test]
fn a_stolen_clients_key_opens_nothing_once_revoked() {
    let (site, _, keys) = running_site();
    for ((role, name), key) in CLIENTS.into_iter().zip(keys) {
        site.copy(name, &format!("stolen-{name}"));
        (0..3).for_each(|p| {
            drop(site.ok(&format!("party revoke --keys keys-{p} --revoked revoked-{p} {key}")))
        });
        std::fs::remove_file(site.folder.path().join(format!("{name}.key"))).unwrap();
        site.enrol(role, name, [9; 3]);
    }
    for line in [
        "upload --profile stolen-1 --allow-duplicates --batch false visits=visits.csv",
        "withdraw --profile stolen-1 --batch first",
        "batches --profile stolen-1",
        "query --profile stolen-ada --file count.sql",
        "tickets --profile stolen-ada",
        "audit --profile stolen-eve",
    ] {
        site.expect(line, 2, "revoked");
    }
    assert_works(&site);
    site.ok("audit --profile eve");
}

#[test]
fn a_stolen_stewards_key_approves_nothing_once_revoked() {
    let mut site = Site::new();
    let key = site.ok("enrol apply --steward sam --key sam.key --out sam.application");
    site.write("sam.role", "--steward sam");
    site.agree("--min-cell 2 --steward sam.application");
    for p in 0..3 {
        site.start(p, "coordinator");
        site.start(p, "worker");
    }
    site.certify("sam", [9; 3]);
    CLIENTS.iter().for_each(|(role, name)| drop(site.enrol(role, name, [9; 3])));
    site.ok("upload --profile 1 --batch first visits=visits.csv");
    site.ok("steward approve --profile sam --study theft --researcher ada --out approval");
    site.ok("approvals add --profile ada approval");
    site.ok(&format!("{COUNT} ada"));

    site.ok(&format!("party revoke --keys keys-2 --revoked revoked-2 {key}"));
    site.expect("steward waiting --profile sam", 2, "revoked");
    site.expect(&format!("{COUNT} ada"), 2, "no steward of this network has signed it");
}

#[test]
fn a_stolen_workers_key_opens_nothing_once_revoked() {
    let (mut site, [_, key], _) = running_site();
    let workers = |site: &Site| statuses(site)[1]["workers"].as_array().map(Vec::len);
    // Without the token that is in the party's store, the key alone would not get it in.
    std::fs::create_dir_all(site.folder.path().join("loot/probe")).unwrap();
    std::fs::copy(
        site.folder.path().join("store-1/probe/token"),
        site.folder.path().join("loot/probe/token"),
    )
    .unwrap();
    run_as_thief(&mut site, "worker-1");
    eventually(|| workers(&site) == Some(2));
    revoke_node(&site, &key);
    eventually(|| workers(&site) == Some(0));
    site.start(1, "worker");
    assert_works(&site);
    assert_eq!(workers(&site), Some(1));
}

/// A coordinator's settings also hold the party's signing key.
#[test]
fn a_stolen_coordinators_keys_open_nothing_once_revoked_and_retired() {
    let (mut site, [key, _], _) = running_site();
    site.copy("coordinator-1", "stolen");
    site.start(1, "coordinator");
    revoke_node(&site, &key);
    assert_a_false_coordinator_gets_nothing(&mut site, "stolen", "is revoked");
    site.nodes.get_mut("thief").map(stop);

    replace_keys_at_once(&mut site);
    assert_works(&site);
    // Not even with a good certificate does the old signing key sign another snapshot.
    let [stolen, mut new] =
        ["stolen", "coordinator-1"].map(|name| site.read(name).parse::<toml::Table>().unwrap());
    new["duty"]["coordinator"]["signing_key"] = stolen["duty"]["coordinator"]["signing_key"].clone();
    site.write("coordinator-1", &toml::to_string(&new).unwrap());
    site.spawn("coordinator-1");
    site.expect("upload --profile 1 --allow-duplicates --batch third visits=visits.csv", 4, "had retired");
}

#[test]
fn a_key_that_is_revoked_during_a_change_of_roots_is_refused_by_those_who_know_only_the_old_root() {
    let (mut site, [key, _], _) = running_site();
    site.copy("coordinator-1", "stolen");
    site.replace_keys();
    site.uses_earlier_keys = true;
    site.agree(OPEN);
    (0..3).for_each(|p| drop(site.start(p, "coordinator")));
    revoke_node(&site, &key);
    assert_a_false_coordinator_gets_nothing(&mut site, "stolen", "is revoked");
}

#[test]
fn a_stolen_root_opens_nothing_once_retired() {
    let (mut site, ..) = running_site();
    for (real, stolen) in
        [("keys-1", "stolen-keys"), ("network", "old-network"), ("ada", "stolen-ada"), ("1", "stale-1")]
    {
        site.copy(real, stolen);
    }
    replace_keys_at_once(&mut site);

    let own = format!("--name a --listen 127.0.0.1:{} --catalog catalog-1 --store store-1", site.ports[1]);
    let configure = format!("party coordinator --keys stolen-keys {own} --revoked revoked-1 --out stolen");
    site.ok(&format!("{configure} --network old-network"));
    assert_a_false_coordinator_gets_nothing(&mut site, "stolen", "certificate");
    // A hospital that has not yet taken the new file still believes the root, until the other parties tell it better.
    site.expect(
        "upload --profile stale-1 --allow-duplicates --batch second visits=visits.csv",
        2,
        "no longer believes",
    );
    assert_no_loot(&site);
    site.nodes.get_mut("thief").map(stop);
    site.start(1, "coordinator");
    site.expect(&format!("{COUNT} stolen-ada"), 2, "party 1");

    // The thief announces a successor of its own, and party 0 drafts a file with it.
    let addresses = site.addresses(1);
    site.ok(&format!(
        "party init --party 1 {addresses} --keys thiefs-keys --replaces stolen-keys --out false"
    ));
    site.ok(&format!("{} --replaces network --out draft party-0 false party-2", crate::support::site::DRAFT));
    site.expect(&site.review("keys-2", "draft"), 2, "party 1's entry");
    site.expect(
        "enrol finish --key 1.key --network old-network --out x from-0 from-1 from-2",
        2,
        "network file",
    );
    assert_works(&site);
}

#[test]
fn a_party_that_has_lost_its_keys_makes_new_ones() {
    let (mut site, ..) = running_site();
    std::fs::remove_file(site.folder.path().join("keys-1")).unwrap();
    site.publish(1, &format!("init --party 1 {} --keys keys-1 --lost-from network", site.addresses(1)));
    site.publish(1, "retire --keys keys-1 --last-snapshot 0");
    site.agree(OPEN);
    // Snapshot 1 was acknowledged, so no coordinator may start on a file by which it does not count.
    site.start(2, "coordinator");
    assert!(!site.nodes.get_mut("coordinator-2").unwrap().wait().unwrap().success());

    site.publish(1, "retire --keys keys-1 --last-snapshot 1");
    put_new_file_in_force(&mut site);
    assert_works(&site);
}
