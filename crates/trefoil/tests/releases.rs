//! What a release stored opens, whole, in this one. `releases/make` wrote each archive with that release's program.

use std::collections::BTreeSet;
use std::fs::File;
use std::time::UNIX_EPOCH;

use crate::restores::offline;
use crate::support::aged::{await_status, shell, start_all};
use crate::support::site::{Site, stop};
use crate::support::{Ended, eventually};
use serde_json::Value;
use trefoil_store::RecordedSchema;
use trefoil_wire::Release;

const POLICY: &str = "--steward sam.application --day-bits 1000 --query-bits 1000";
const WARDS: &str = "query --format csv --file wards.sql --profile";
/// The persons 1 to 40, of whom the odd ones are in ward `a`.
const FIRST_BATCH: &str = "ward,n,cost\na,20,400.00\nicu,20,420.00\n";
/// The persons 1 to 80.
const BOTH_BATCHES: &str = "ward,n,cost\na,40,1600.00\nicu,40,1640.00\n";

#[test]
fn a_network_of_8b0ad91_opens_whole() {
    opens_whole("8b0ad91");
}

#[test]
fn a_network_of_e31de846_opens_whole() {
    opens_whole("e31de846");
}

#[test]
fn a_network_of_6f922d06_opens_whole() {
    opens_whole("6f922d06");
}

#[test]
fn a_network_of_2fc72f49_opens_whole() {
    opens_whole("2fc72f49");
}

#[test]
fn a_network_of_295a1301_opens_whole() {
    opens_whole("295a1301");
}

#[test]
fn backups_and_a_saved_table_of_6f922d06_come_back_whole() {
    let mut site = unpack("6f922d06");
    start_all(&mut site);
    site.nodes.values_mut().for_each(stop);
    shell(&site, "rm -r store-? catalog-?");
    (0..3).for_each(|p| drop(site.ok(&format!("restore --config coordinator-{p} --from backup-{p}"))));
    start_all(&mut site);
    (1..=2).for_each(|hospital| crate::restores::confirm(&site, hospital));
    crate::restores::confirm_steward(&site);
    (0..3).for_each(|p| {
        _ = site.ok(&format!("reopen --config coordinator-{p} --accept-loss --forgive-budgets"))
    });
    await_status(&site, Some(0), "");
    has_its_audit_log(&site);
    has_its_batches(&site);
    has_its_kept_snapshot(&site);
    site.ok("upload --profile 2 --work-dir work-2 --batch third visits=mistaken.csv");
    site.certify("cy", [9; 3]);
    site.write("cohort.sql", "SELECT SUM(cost) FROM cohort");
    site.expect("query --profile cy --file cohort.sql", 0, "1640.00");
}

/// The backups are from before the list and from before `finalize`, which a refresh needs.
#[test]
fn a_patient_whose_list_is_lost_with_the_upgrade_stays_out() {
    use crate::after_a_restore::{REFRESH, steps_in};
    let mut site = unpack("2fc72f49");
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    site.write("list.csv", "person\n1\n2\n");
    site.ok("withdraw --profile 1 --work-dir work-1 --patients list.csv");
    finalize(&site);

    site.nodes.values_mut().for_each(stop);
    shell(&site, "rm -r store-? catalog-?");
    (0..3).for_each(|p| drop(site.ok(&format!("restore --config coordinator-{p} --from backup-{p}"))));
    start_all(&mut site);
    assert_eq!(steps_in(&site.expect("batches --profile 1", 4, "")), [REFRESH]);
    let refresh = |site: &Site| {
        let code = crate::restores::code_for(site);
        format!(
            "upload --profile 1 --work-dir work-1 --batch present --refresh --opt-outs list.csv --answer {code} visits=first.csv"
        )
    };
    site.expect(&refresh(&site), 2, "finalize");
    finalize(&site);
    site.ok(&refresh(&site));
    crate::restores::confirm(&site, 2);
    crate::restores::confirm_steward(&site);
    (0..3).for_each(|p| {
        _ = site.ok(&format!("reopen --config coordinator-{p} --accept-loss --forgive-budgets"))
    });
    let without_them = "a,39,1599.00\nicu,39,1638.00\n";
    site.expect(&format!("{WARDS} ada"), 0, without_them);
    site.write("night.csv", "person,day,ward,cost,code\n1,2024-03-01,a,5,1\n");
    site.ok("upload --profile 1 --work-dir work-1 --batch night visits=night.csv");
    site.expect(&format!("{WARDS} ada"), 0, without_them);
}

/// Each stored format has a record of the schema of its own.
#[test]
fn a_network_of_9cad2026_opens_whole_and_keeps_its_format_until_the_next_is_finalized() {
    let mut site = opens_whole("9cad2026");
    let formats = |site: &Site| {
        let records = site.folder.path().join("store-0/schemas").read_dir().unwrap();
        let records = records.map(|it| std::fs::read(it.unwrap().path().join("content")).unwrap());
        // A file ends in a checksum.
        let records = records.map(|file| file[..file.len() - 32].to_vec());
        BTreeSet::from_iter(records.map(|it| RecordedSchema::read_unnamed(it.into()).unwrap().format()))
    };
    assert_eq!(formats(&site), [1].into());
    site.ok("upgrade activate 0.1.0-e28-s1 --offline votes --config coordinator-0");

    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    let finalize = |p| site.run(&format!("upgrade finalize {} --config coordinator-{p}", Release::own())).1;
    eventually(|| [0, 1, 2].map(finalize).iter().all(|said| said.contains("In force")));
    site.write("late.csv", "person,day,ward,cost,code\n999,2024-03-01,a,1,530\n");
    // It must succeed at the first try.
    Ended::of(&mut site.command("upload --profile 2 --work-dir work-2 --batch late visits=late.csv"))
        .succeeds();
    assert_eq!(formats(&site), [1, Release::own().stored].into());
    site.expect(&format!("{WARDS} running"), 0, "a,40,1600.00\nicu,39,1638.00\n");
}

/// Its parties may have backups of which they have no note.
#[test]
fn a_backup_in_an_upgraded_network_waits_for_each_party_s_first_new_one() {
    let mut site = unpack("9cad2026");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    let back_up = |p| site.expect(&format!("backup --config coordinator-{p} --to backup-{p}"), 0, "--up-to");
    back_up(1);
    site.write("list.csv", "person\n1\n");
    site.ok("withdraw --profile 1 --work-dir work-1 --patients list.csv --wait --allow-other-token-key");
    assert!(back_up(1).contains("until party 0"));
    back_up(0);
    assert!(!back_up(1).contains("until party 0"));
}

#[test]
fn a_list_that_does_not_stand_claims_nothing_of_later_batches() {
    let mut site = unpack("9cad2026");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    site.write("out.csv", "person\n999\n");
    site.write("late.csv", "person,day,ward,cost,code\n999,2024-03-01,a,1,530\n");
    let withdraw =
        "withdraw --profile 2 --work-dir work-2 --allow-other-token-key --patients out.csv --name out";
    (0..2).for_each(|_| _ = site.ok(withdraw));
    site.ok("upload --profile 2 --work-dir work-2 --batch late visits=late.csv");
    site.expect(withdraw, 2, "applies only to");
    site.ok(&format!("{withdraw}-again"));
}

fn visits_in(totals: &str) -> u64 {
    json(totals)[0]["rows"].as_u64().unwrap()
}

fn visits(site: &Site) -> u64 {
    visits_in(&site.ok("totals --profile 1 --json"))
}

/// Starts this release, installed, on an archive in which the earlier one counted three visits.
fn start_on_three_visits(archive: &str) -> Site {
    let mut site = unpack(archive);
    assert_eq!(visits_in(&site.read("totals.said")), 3);
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    site
}

/// Of five visits, two were deleted by their padded keys, before and after those became a `VARCHAR(n)`. A list has missed
/// the padded patient of a third.
#[test]
fn padded_keys_of_6f922d06_stay_deleted_and_a_patient_whom_it_missed_is_erased() {
    let site = start_on_three_visits("6f922d06-padded");
    eventually(|| visits(&site) != 3);
    assert_eq!(visits(&site), 2);
    let commands = ["--work-dir work-1 --name out --patients out.csv --wait", "--batch out"];
    let commands = commands.map(|it| format!("withdraw --profile 1 {it}"));
    let waited = Ended::of(&mut site.command(&commands[0]));
    assert!(waited.code == Some(3) && waited.stderr.contains("may have missed"), "{}", waited.stderr);
    site.expect(&commands[1], 2, "may have missed");

    finalize(&site);
    commands.iter().for_each(|it| drop(site.ok(it)));
    site.ok("remerge --profile eve");
    assert_eq!(visits(&site), 2);
}

#[test]
fn a_patient_whom_6f922d06_missed_is_erased_though_it_made_the_column_a_varchar() {
    let site = start_on_three_visits("6f922d06-varchar");
    eventually(|| visits(&site) == 2);
    site.expect("withdraw --profile 1 --batch out", 2, "may have missed");

    finalize(&site);
    site.write("new.csv", "person\np2\n");
    for name in ["out", "new"] {
        site.ok(&format!(
            "withdraw --profile 1 --work-dir work-1 --name {name} --patients {name}.csv --wait --allow-other-token-key"
        ));
        // From here on, only the rewritten batch keeps the patient out.
        site.ok(&format!("withdraw --profile 1 --batch {name}"));
    }
    assert_eq!(visits(&site), 1);
    site.ok("remerge --profile eve");
    assert_eq!(visits(&site), 1);
}

/// Hospital 1 has corrections of padded keys. A batch of `loser` is lost, and after `finalize` the `other` uploads.
fn upload_beside_a_lost_batch(loser: u32, other: u32) {
    let mut site = unpack("6f922d06-padded");
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    eventually(|| json(&site.ok("totals --profile 1 --json"))[0]["rows"] == 2);
    let upload = |site: &Site, it| {
        site.write("x.csv", &format!("person,hospital_id,id\nx,{it},x\n"));
        format!("upload --profile {it} --work-dir work-{it} --batch x visits=x.csv")
    };
    shell(&site, "ls store-0/uploads >before");
    site.ok(&upload(&site, loser));
    offline(&mut site, "rm -r $(ls -d store-?/uploads/* | grep -vFf before)");
    assert_eq!(Ended::of(&mut site.command(&format!("batches --profile {loser}"))).code, Some(3));
    finalize(&site);
    Ended::of(&mut site.command(&upload(&site, other))).succeeds();
}

#[test]
fn a_lost_batch_holds_up_no_other_hospital_while_padded_keys_are_matched_anew() {
    upload_beside_a_lost_batch(2, 1);
}

/// See journal/bugs/B3185.
#[test]
#[should_panic(expected = "stays pending")]
fn known_issue_a_lost_batch_of_a_hospital_with_padded_corrections_holds_up_all_after_finalize() {
    upload_beside_a_lost_batch(1, 2);
}

/// See journal/bugs/W3666.
#[test]
fn a_file_that_6f922d06_sent_is_stale_after_a_type_has_widened() {
    let mut site = unpack("6f922d06");
    site.write("schema.sql", &site.read("schema.sql").replace("DECIMAL(6, 2)", "DECIMAL(8, 3)"));
    site.agree(POLICY);
    start_all(&mut site);
    site.write("describe.sql", "\\d visits\n");
    eventually(|| {
        let input = File::open(site.folder.path().join("describe.sql")).unwrap();
        Ended::of(site.command("shell --profile ada").stdin(input)).stdout.replace(' ', "").contains("(8,3)")
    });
    let upload = "upload --profile 1 --work-dir work-1 --batch again visits=first.csv";
    site.expect(upload, 2, "looks stale");
    site.write("first.csv", &site.read("first.csv").replace(",40,40", ",40.001,40"));
    site.ok(upload);
}

/// A network with a batch of one visit that 6f922d06 has read with a token key and a time zone.
fn with_a_batch_of_6f922d06(signs_the_key: bool) -> Site {
    let mut site = unpack("6f922d06-files");
    if signs_the_key {
        site.agree(&format!(
            "{POLICY} --token-check {}",
            site.ok("token --key token.key --check-value").trim()
        ));
    }
    site.environment.push(("TREFOIL_RELEASES", "releases".to_owned()));
    site.ok("upgrade install");
    start_all(&mut site);
    await_status(&site, Some(0), "");
    // The check value is in force once the parties have taken the new schema.
    let check = "upload --profile 1 --check --token-key token.key --time-zone UTC visits=first.csv";
    eventually(|| !signs_the_key || site.run(check).0 == 0);
    site.write("out.csv", "person\n7\n");
    site
}

/// How a `command` of hospital 1 ends, and its visits then.
fn after(site: &Site, command: &str) -> (i32, Value) {
    let code = site.run(&format!("{command} --profile 1 --work-dir work-1")).0;
    (code, json(&site.ok("totals --profile 1 --json"))[0]["rows"].take())
}

/// See journal/bugs/S2301.
#[test]
fn a_list_or_a_refresh_without_a_key_does_not_pass_a_batch_of_6f922d06_unasked() {
    let site = with_a_batch_of_6f922d06(false);
    assert_eq!(after(&site, "withdraw --name out --patients out.csv"), (2, 1.into()));
    finalize(&site);
    let refresh =
        "upload --profile 1 --work-dir work-1 --refresh --batch all --time-zone UTC visits=first.csv";
    site.expect(refresh, 2, "does not say whether");
    site.ok(&format!("{refresh} --allow-other-token-key"));
}

/// See journal/bugs/S2301.
#[test]
fn a_list_for_a_batch_of_6f922d06_needs_the_key_whose_check_value_is_signed() {
    let site = with_a_batch_of_6f922d06(true);
    site.ok("token --key other.key --new-key");
    for (key, ending) in [("", (2, 1)), ("--token-key other.key", (2, 1)), ("--token-key token.key", (0, 0))]
    {
        let (code, visits) = after(&site, &format!("withdraw --name out {key} --patients out.csv"));
        assert_eq!((code, visits), (ending.0, ending.1.into()), "{key}");
    }
}

/// See journal/bugs/W3124.
#[test]
#[should_panic(expected = "counts twice")]
fn known_issue_a_file_whose_times_6f922d06_misread_is_not_known_as_stale() {
    let stale = "upload --batch stale --token-key token.key --time-zone America/Vancouver visits=first.csv";
    assert_eq!(after(&with_a_batch_of_6f922d06(true), stale).1, 1, "the visit counts twice");
}

/// See journal/bugs/L3665.
#[test]
fn finalize_revises_a_kept_snapshot_only_if_an_old_list_reaches_rows_of_a_newer_table() {
    for (archive, labs, code, words) in
        [("6f922d06-newer", 2, 0, "count"), ("6f922d06-missed", 1, 2, "withdrawn")]
    {
        let site = start_on_three_visits(archive);
        await_status(&site, Some(0), "");
        finalize(&site);
        site.write("other.csv", "person,hospital_id\n9,2\n");
        site.ok("upload --profile 2 --work-dir work-2 --batch other visits=other.csv");
        let totals = json(&site.ok("totals --profile 1 --json"));
        assert_eq!((&totals[1]["table"], &totals[1]["rows"]), (&"labs".into(), &labs.into()), "{archive}");
        let kept = site.read("kept.said");
        site.write("count.sql", "SET small_cells = 'suppress'; SELECT COUNT(*) FROM visits");
        site.expect(&format!("query --profile ada --snapshot {} --file count.sql", kept.trim()), code, words);
    }
}

pub fn finalize(site: &Site) {
    let finalize = |p| site.run(&format!("upgrade finalize {} --config coordinator-{p}", Release::own())).1;
    let finalized = format!("In force: {}, storing format {}", Release::own(), Release::own().stored);
    eventually(|| [0, 1, 2].map(finalize).iter().all(|said| said.contains(&finalized)));
}

fn opens_whole(release: &str) -> Site {
    let mut site = unpack(release);
    // The second start reads what the first has migrated.
    for _ in 0..2 {
        start_all(&mut site);
        await_status(&site, Some(0), "");
        has_its_audit_log(&site);
        has_its_batches(&site);
        has_its_kept_snapshot(&site);
        has_its_studies_and_budgets(&site);
        has_its_view(&site);
    }
    has_its_results(&site);
    takes_more(&site);
    lets_patients_withdraw(&site);
    site.ok("audit --profile eve --heads heads");
    site
}

/// The release's network, at addresses of its own. Its clocks go on from when it stopped, so nothing has expired.
pub fn unpack(release: &str) -> Site {
    let mut site = Site::new();
    shell(&site, &format!("tar -xf '{}/tests/releases/{release}'.tar.*", env!("CARGO_MANIFEST_DIR")));
    let stopped_s: i64 = site.read("stopped").trim().parse().unwrap();
    let offset_s = stopped_s + 60 - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    site.environment = vec![
        // The program `faketime` fails if a killed process of the same id has left a semaphore. Its library does not.
        ("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1".to_owned()),
        ("FAKETIME", format!("{offset_s:+}")),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".to_owned()),
    ];
    (0..3).for_each(|p| site.publish(p, &format!("move --keys keys-{p} {}", site.addresses(p))));
    site.agree(POLICY);
    ["1", "2", "ada", "bob", "sam", "eve"].iter().for_each(|name| site.certify(name, [9; 3]));
    site
}

pub fn json(text: &str) -> Value {
    serde_json::Deserializer::from_str(text).into_iter().next().unwrap().unwrap()
}

fn has_its_audit_log(site: &Site) {
    let [then, now] =
        [site.read("audit.said"), site.ok("audit --profile eve --heads heads --json")].map(|it| json(&it));
    let queries = then["queries"].as_array().unwrap();
    assert!(queries.len() > 2);
    for (place, query) in queries.iter().enumerate() {
        for field in ["time_s", "researcher", "sql", "snapshot", "output_bits"] {
            assert_eq!(now["queries"][place][field], query[field], "{field} of query {place}");
        }
    }
}

fn has_its_batches(site: &Site) {
    for hospital in 1..=2 {
        let then = json(&site.read(&format!("batches-{hospital}.said")));
        assert_eq!(json(&site.ok(&format!("batches --profile {hospital} --json"))), then);
    }
    site.expect(&format!("{WARDS} ada"), 0, BOTH_BATCHES);
}

fn has_its_kept_snapshot(site: &Site) {
    site.expect("snapshots list --profile ada", 0, &site.read("snapshots.said"));
    site.expect(&format!("{WARDS} ada --snapshot 1"), 0, FIRST_BATCH);
    site.expect(&format!("{WARDS} ada --snapshot 2"), 2, "snapshot 2");
}

fn has_its_studies_and_budgets(site: &Site) {
    site.expect(&format!("{WARDS} bob"), 2, "left of the budget");
    for (study, code, words) in [("running", 0, BOTH_BATCHES), ("ended", 2, "withdrawn")] {
        shell(site, &format!("cp -p ada {study}"));
        site.ok(&format!("approvals add --profile {study} {study}.approval"));
        site.expect(&format!("{WARDS} {study}"), code, words);
    }
}

fn has_its_view(site: &Site) {
    site.write("critical.sql", "SELECT SUM(cost) FROM critical;\n");
    let input = File::open(site.folder.path().join("critical.sql")).unwrap();
    assert!(Ended::of(site.command("shell --profile ada").stdin(input)).succeeds().contains("1640.00"));
}

fn has_its_results(site: &Site) {
    site.expect("tickets --profile ada", 0, &site.read("tickets.said"));
    site.ok(&format!("steward release --profile sam {}", &site.read("waiting.said")[..40]));
    for ticket in ["detached.ticket", "waiting.ticket"] {
        site.expect(&format!("fetch --profile ada --format csv {}", site.read(ticket)), 0, BOTH_BATCHES);
    }
}

/// A withdrawal makes the timeline anew, from the raw batches.
fn takes_more(site: &Site) {
    site.ok("upload --profile 2 --work-dir work-2 --batch third visits=mistaken.csv");
    site.expect(&format!("{WARDS} running"), 0, "a,60,3600.00\nicu,60,3660.00\n");
    site.ok("withdraw --profile 2 --batch third");
    site.expect(&format!("{WARDS} running"), 0, BOTH_BATCHES);
}

/// That rewrites the release's raw batches, and makes its kept snapshot again from them.
fn lets_patients_withdraw(site: &Site) {
    site.write("list.csv", "person\n1\n2\n");
    site.ok("withdraw --profile 1 --work-dir work-1 --patients list.csv --wait --allow-other-token-key");
    site.ok("remerge --profile eve");
    site.expect(&format!("{WARDS} running"), 0, "a,39,1599.00\nicu,39,1638.00\n");
}
