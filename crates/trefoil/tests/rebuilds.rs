//! What a party fetches, awaits or makes again after a loss, before it says that all is well.

use std::fs;

use crate::releases::unpack;
use crate::restores::{DISKS, founded, offline, shell};
use crate::support::aged::start_all;
use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, eventually};

/// Asks for a kept snapshot until it has been made again, and returns its new number.
fn successor_of(site: &Site, number: &str) -> String {
    let words = "lives on without them as snapshot ";
    let told = site.expect(&format!("{COUNT} ada --snapshot {number}"), 2, words);
    told.split_once(words).unwrap().1.chars().take_while(char::is_ascii_digit).collect()
}

fn answer_in(site: &Site, number: &str) -> String {
    site.ok(&format!("{COUNT} ada --snapshot {number}")).lines().nth(1).unwrap().to_owned()
}

/// See journal/bugs/L3896.
#[test]
fn a_party_whose_store_is_emptied_while_it_runs_is_ready_only_with_its_shares() {
    let mut site = founded(None);
    site.ok("status --profile ada");
    let batches = shell(&site, "cd store-1; find uploads -type f ! -name '*#*'");
    let store = site.folder.path().join("store-1");

    // Without party 2, the rebuild cannot end before it is seen.
    site.nodes.get_mut("coordinator-2").map(stop);
    site.harm(|| fs::rename(&store, site.folder.path().join("dead-disk")).unwrap());
    eventually(|| {
        let status = site.command("status --profile ada").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("no other party's disks may be replaced")
    });
    site.spawn("coordinator-2");
    site.ok("status --profile ada");
    assert!(!batches.is_empty() && batches.lines().all(|file| store.join(file).exists()));
}

/// See journal/bugs/L3896.
#[test]
fn a_party_that_loses_a_part_of_its_store_is_ready_only_with_its_shares() {
    let mut site = founded(None);
    let ticket = site.ok("query --file count.sql --profile ada --detach");
    site.ok(&format!("fetch --profile ada {}", ticket.lines().next().unwrap()));
    for part in ["uploads", "timelines", "results"] {
        site.ok("status --profile ada");
        let files = shell(&site, &format!("cd store-1; find {part} -type f ! -name '*#*'"));
        // Without party 2, the rebuild cannot end before it is seen.
        site.nodes.get_mut("coordinator-2").map(stop);
        shell(&site, &format!("mv store-1/{part} dead-{part}"));
        let status =
            String::from_utf8(site.command("status --profile ada").output().unwrap().stdout).unwrap();
        assert!(status.contains("At party 1, it is still fetching"), "{part}: {status}");
        site.spawn("coordinator-2");
        site.ok("status --profile ada");
        let store = site.folder.path().join("store-1");
        assert!(!files.is_empty() && files.lines().all(|file| store.join(file).exists()), "{part}");
    }
}

/// See journal/bugs/U6.
#[test]
fn disks_that_are_replaced_on_a_scrub_s_word_take_no_last_sound_copy_with_them() {
    let mut site = founded(None);
    // Nothing reads a batch that is merged. The files keep their names and lengths.
    let damage = |parties: &str| {
        format!(
            "for file in $(find store-[{parties}]/uploads -type f); do
                 printf damaged! | dd of=$file bs=1 seek=$(($(stat -c %s $file) - 8)) conv=notrunc status=none; done"
        )
    };
    shell(&site, &damage("1"));
    site.ok("status --profile ada");
    (0..2).for_each(|party| {
        _ = site.expect(&format!("scrub --config coordinator-{party}"), 0, "may be replaced")
    });
    offline(&mut site, "rm -r store-2 catalog-2");
    site.ok("scrub --config coordinator-2");
    site.ok("batches --profile 1");

    shell(&site, &damage("01"));
    Ended::of(&mut site.command("scrub --config coordinator-0")).fails(3, &["neither holder"]);
}

/// See journal/bugs/S3890.
#[test]
fn reopen_awaits_a_hospital_that_has_left_if_its_batches_are_back() {
    let mut site = founded(None);
    site.enrol("hospital", "2", [1; 3]);
    site.ok("upload --profile 2 --work-dir work-2 --batch theirs visits=visits.csv");
    (0..3).for_each(|p| _ = site.ok(&format!("backup --config coordinator-{p} --to backup-{p}")));
    site.ok("withdraw --profile 2 --batch theirs");
    site.nodes.values_mut().for_each(stop);
    site.ok("network draft --schema schema.sql --hospitals 1 --min-cell 0 --replaces network --out network \
             party-0 party-1 party-2");
    (0..3).for_each(|party| site.sign(&format!("keys-{party}"), "network"));

    shell(&site, &format!("mkdir dead-disks; mv {DISKS} dead-disks"));
    for p in 0..3 {
        site.ok(&format!(
            "party coordinator --keys keys-{p} --network network --store store-{p} --catalog catalog-{p} \
             --revoked revoked-{p} --name a --listen 127.0.0.1:{} --out coordinator-{p}",
            site.ports[p]
        ));
        site.ok(&format!("restore --config coordinator-{p} --from backup-{p}"));
        ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(p, role));
    }
    site.ok("confirm --profile 1 --last-sent one");
    for p in 0..3 {
        let reopen = format!("reopen --config coordinator-{p} --accept-loss --forgive-budgets");
        site.expect(&reopen, 2, "answer: 2.");
        site.expect(&format!("{reopen} --without-hospitals 2"), 0, "answers queries again");
    }
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some("3"));
}

/// See journal/bugs/L3894.
#[test]
fn a_revision_that_two_parties_lose_is_made_again() {
    let mut site = founded(None);
    let kept = site.ok("snapshots keep --profile ada");
    site.write("later.csv", "person\n4\n5\n");
    site.ok("upload --profile 1 --work-dir work --batch later visits=later.csv");
    site.write("out.csv", "person\n3\n");
    site.ok("withdraw --profile 1 --work-dir work --name out --patients out.csv --wait");
    let mut revision = successor_of(&site, kept.lines().next().unwrap());
    // The proposer first goes by the other two's word, and then by its own loss.
    for parties in ["12", "01"] {
        assert_eq!(answer_in(&site, &revision), "2");
        offline(&mut site, &format!("rm -r store-[{parties}]/timelines/{revision}-*"));
        // A party that is ready has looked for all its shares.
        eventually(|| are_all_ready(&site));
        revision = successor_of(&site, &revision);
    }
    assert_eq!(answer_in(&site, &revision), "2");
    site.ok("backup --config coordinator-1 --to backup");

    // No query has to ask for it.
    offline(&mut site, &format!("rm -r store-[12]/timelines/{revision}-*"));
    eventually(|| site.run("backup --config coordinator-2 --to backup-2").0 == 0);
}

fn are_all_ready(site: &Site) -> bool {
    let printed = site.command("status --json --profile ada").output().unwrap().stdout;
    let statuses: serde_json::Value = serde_json::from_slice(&printed).unwrap_or_default();
    (0..3).all(|party| statuses[party]["ready"] == true)
}

/// See journal/bugs/W3897.
#[test]
fn a_revision_of_6f922d06_is_made_again_only_if_it_took_a_later_schema() {
    let mut site = unpack("6f922d06-revised");
    start_all(&mut site);
    eventually(|| are_all_ready(&site));
    let revisions = site.read("revisions.said");
    let (wrong, right) = revisions.trim().split_once('\n').unwrap();
    let numbers = [&successor_of(&site, wrong), right];
    assert_eq!(numbers.map(|number| answer_in(&site, number)), ["59", "59"]);
    site.write("count.sql", "SELECT MAX(code) FROM codes");
    assert_eq!(numbers.map(|number| answer_in(&site, number)), ["0", "1"]);
}

/// See journal/bugs/W5550.
#[test]
fn a_stale_export_is_known_to_a_new_enrolment() {
    let mut site = founded(None);
    let send = |site: &Site, name: &str, person: u32| {
        site.write("night.csv", &format!("person\n{person}\n"));
        Ended::of(
            &mut site.command(&format!("upload --profile 1 --work-dir work --batch {name} visits=night.csv")),
        )
    };
    send(&site, "monday", 4).succeeds();
    send(&site, "tuesday", 5).succeeds();
    offline(&mut site, "rm -r 1 1.key store-0 catalog-0");
    site.enrol("hospital", "1", [1; 3]);
    eventually(|| are_all_ready(&site));
    send(&site, "wednesday", 4).fails(2, &["just those of batch \"monday\""]);
    send(&site, "wednesday", 6).succeeds();
}

/// See journal/bugs/U12.
#[test]
#[should_panic(expected = "both rows count")]
fn known_issue_rows_that_share_a_key_of_0_4_0_both_count() {
    let mut site = unpack("295a1301-keyed");
    start_all(&mut site);
    eventually(|| are_all_ready(&site));
    site.write("again.csv", "person,hospital_id,id\np3,1,a\n");
    site.expect("upload --profile 1 --work-dir work-1 --batch again visits=again.csv", 2, "PRIMARY");
    let totals = site.ok("totals --profile 1 --json");
    assert_ne!(crate::releases::json(&totals)[0]["rows"], 3, "both rows count");
}
