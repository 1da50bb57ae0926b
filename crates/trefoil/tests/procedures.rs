//! The procedures of `docs/operators.md` for keys and files, and the slips that people make in them.

use crate::support::site::{COUNT, DRAFT, Site};

const ENTRIES: &str = "party-0 party-1 party-2";
const UPLOAD: &str = "upload --profile 1 --work-dir work --batch first visits=visits.csv";

fn worker(party: usize, network: &str, out: &str) -> String {
    format!(
        "party worker --keys keys-{party} --network {network} --host 127.0.0.1 --cores 1 --memory-mib 64 --store s \
         --revoked r --out {out}"
    )
}

fn put_in_force(site: &Site, parties: std::ops::Range<usize>) {
    parties.for_each(|party| _ = site.ok(&worker(party, "network", "spare")));
}

/// With one batch, the hospital `1` and the researcher `ada`.
fn running() -> Site {
    let mut site = Site::new();
    site.agree("--min-cell 0");
    for party in 0..3 {
        site.start(party, "coordinator");
        site.start(party, "worker");
    }
    site.enrol("hospital", "1", [9; 3]);
    site.enrol("researcher", "ada", [9; 3]);
    site.ok(UPLOAD);
    site
}

#[test]
fn no_command_writes_over_a_file_of_another_kind() {
    let site = running();
    let addresses = site.addresses(1);
    for (line, victims) in [
        (
            "party certify --keys keys-1 --researcher ada ada.application --out".to_owned(),
            &["keys-1", "ada.key"][..],
        ),
        (format!("party move {addresses} --keys keys-1 --out"), &["keys-1"]),
        (format!("party init --party 1 {addresses} --replaces keys-1 --keys new-keys --out"), &["keys-1"]),
        (worker(0, "network", ""), &["keys-0", "coordinator-0", "ada"]),
        (format!("{DRAFT} {ENTRIES} --out"), &["keys-1", "schema.sql"]),
        ("enrol apply --hospital 2 --key 2.key --out".to_owned(), &["1.key", "1"]),
        (
            "enrol finish --key ada.key --network network from-0 from-1 from-2 --out".to_owned(),
            &["ada.key", "1"],
        ),
        (format!("{UPLOAD} --receipt"), &["1", "visits.csv"]),
        (format!("{COUNT} ada --stats"), &["ada", "keys-2"]),
        (format!("party revoke --keys keys-1 {} --revoked", "0".repeat(64)), &["keys-1"]),
    ] {
        for victim in victims {
            let before = site.read(victim);
            site.expect(&format!("{line} {victim}"), 2, victim);
            assert!(site.read(victim) == before, "{line} {victim}");
        }
    }
    for line in [format!("{UPLOAD} --receipt receipt"), format!("{COUNT} ada --stats stats")] {
        site.ok(&line);
        site.ok(&line);
    }
}

#[test]
fn a_hospital_with_a_new_key_still_repeats_its_batches() {
    let site = running();
    site.ok("enrol apply --hospital 1 --key new.key --out 1.application");
    site.copy("new.key", "1.key");
    site.certify("1", [9; 3]);
    site.expect(UPLOAD, 0, "since snapshot 1");
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
}

#[test]
fn a_bad_line_hides_no_revocation_and_is_named() {
    let site = running();
    let key = site.enrol("researcher", "thief", [9; 3]);
    let printed = site.ok(&format!("party revoke --keys keys-0 --revoked spare {key}"));
    let mut false_line = printed.lines().next().unwrap().to_owned();
    let at = false_line.len() - 10;
    false_line.replace_range(at..=at, if &false_line[at..=at] == "0" { "1" } else { "0" });
    site.write("revoked-1", &false_line);
    site.ok(&format!("party revoke --keys keys-1 --revoked revoked-1 {key}"));
    crate::support::eventually(|| {
        let statuses = site.command("status --profile ada --json").output().unwrap().stdout;
        let statuses: serde_json::Value = serde_json::from_slice(&statuses).unwrap();
        statuses[2]["revoked_keys"] == serde_json::json!([0, 1, 0])
    });
    site.expect("status --profile ada", 0, "party 1's list of revoked keys, line 1 has a false signature");
}

#[test]
fn a_profile_is_made_only_from_a_current_network_file() {
    let site = Site::new();
    site.agree("");
    put_in_force(&site, 0..3);
    site.copy("network", "first");
    site.copy("keys-0", "keys-of-the-cheat");
    site.ok(&format!("{DRAFT} --min-cell 0 --replaces first --out abandoned {ENTRIES}"));
    site.sign("keys-1", "abandoned");
    site.sign("keys-2", "abandoned");
    site.agree("--min-cell 20");
    put_in_force(&site, 0..3);
    site.sign("keys-of-the-cheat", "abandoned");
    site.enrol("hospital", "1", [9; 3]);
    for file in ["abandoned", "first"] {
        site.expect(
            &format!("enrol finish --key 1.key --network {file} --out 1 from-0 from-1 from-2"),
            2,
            "out of date",
        );
    }
}

#[test]
fn a_party_makes_settings_from_the_first_backup_of_its_keys() {
    let mut site = Site::new();
    site.copy("keys-1", "backup");
    site.agree("");
    put_in_force(&site, 0..3);
    site.publish(1, "move --keys keys-1 --coordinator elsewhere:1 --workers 10.0.0.0/8");
    site.agree("");
    put_in_force(&site, 0..3);
    site.copy("backup", "keys-1");
    site.expect(&worker(1, "network", "spare"), 2, "from a backup");
    site.sign("keys-1", "network");
    put_in_force(&site, 1..2);
    site.agree("--min-cell 20");
    put_in_force(&site, 0..3);
}

#[test]
fn a_renewal_keeps_limits_and_approvals() {
    let site = Site::new();
    site.ok("enrol apply --steward sam --key sam.key --out sam.application");
    site.agree("--steward sam.application");
    let settings = "party coordinator --keys keys-1 --network network --name a --listen 127.0.0.1:1 --catalog c --store s \
                    --revoked r --out a";
    site.ok(&format!("{settings} --queries-per-day 7"));
    site.write(
        "a",
        &site
            .read("a")
            .replace("exceptions]\n", "exceptions]\nada = 0\n")
            .replace("retention]\n", "retention]\nsnapshots = 1\n"),
    );
    site.ok(settings);
    assert!(
        ["\nada = 0\n", "\nsnapshots = 1\n", "queries_per_day = 7\n"]
            .iter()
            .all(|it| site.read("a").contains(it))
    );

    site.write("sam.role", "--steward sam");
    site.certify("sam", [9; 3]);
    site.enrol("researcher", "ada", [9; 3]);
    site.ok("steward approve --profile sam --study statins --researcher ada --days 700 --out statins");
    site.ok("approvals add --profile ada statins");
    site.certify("ada", [9; 3]);
    assert!(site.read("ada").contains("statins"));
}

#[test]
fn a_change_of_the_schema_that_one_party_has_taken_is_called_off() {
    let mut site = running();
    let schema = site.read("schema.sql");
    site.write("schema.sql", &schema.replace("NOT NULL", "NOT NULL, mistake INT"));
    site.agree("--min-cell 0");
    site.start(0, "coordinator");
    site.write("schema.sql", &schema);
    site.agree("--min-cell 0");
    (0..3).for_each(|party| _ = site.start(party, "coordinator"));
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
    assert!(!site.ok("status --profile ada").contains("The data follows"));
}

/// The drafter keeps a complete draft with a high number, and shows it once party 1 has retired its stolen root.
#[test]
fn an_abandoned_draft_does_not_pass_for_a_file_that_the_keys_have_forgotten() {
    let mut site = Site::new();
    site.agree("");
    put_in_force(&site, 0..3);
    site.replace_keys();
    site.agree("");
    put_in_force(&site, 0..3);
    site.copy("network", "in-force");
    (0..2).for_each(|_| site.agree(""));
    site.copy("network", "abandoned");
    site.copy("in-force", "network");
    site.publish(1, "retire --keys keys-1 --last-snapshot 0");
    site.agree("");
    put_in_force(&site, 0..3);
    site.expect(&site.review("keys-1", "abandoned"), 2, "is not the newest of these keys");
}
