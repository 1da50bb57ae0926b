//! Party 0 is corrupt, and drafts the network file. The other two take only the steps of `docs/operators.md`.

use crate::support::site::{DRAFT, Site};

const ENTRIES: &str = "party-0 party-1 party-2";

fn edit(site: &Site, from: &str, to: &str, change: impl FnOnce(&mut toml::Table)) {
    let mut file: toml::Table = site.read(from).parse().unwrap();
    change(&mut file);
    site.write(to, &toml::to_string(&file).unwrap());
}

#[test]
fn the_drafter_cannot_speak_for_another_party() {
    let site = Site::new();
    site.expect(
        &format!("party init --party 0 {} --keys keys-0 --out x", site.addresses(0)),
        2,
        "would be lost",
    );
    site.expect(&format!("{DRAFT} --out swapped party-1 party-0 party-2"), 2, "the entry of party 1");
    site.ok(&format!("party init --party 1 {} --keys rogue-keys --out rogue", site.addresses(1)));
    let rogue: toml::Table = site.read("rogue").parse().unwrap();

    // It lists a root, or a signing key, of its own as an earlier one of party 1.
    site.ok(&format!("{DRAFT} --out draft {ENTRIES}"));
    let earlier_key = toml::Table::from_iter([("key".into(), rogue["info"]["signing_key"].clone())]);
    for (field, added) in
        [("earlier_roots", rogue["info"]["root"].clone()), ("earlier_signing_keys", earlier_key.into())]
    {
        edit(&site, "draft", "edited", |file| file["network"]["parties"][1][field] = vec![added].into());
        for keys in ["keys-1", "keys-2"] {
            site.expect(
                &site.review(keys, "edited"),
                2,
                "the entry of party 1 is not as that party has signed it",
            );
        }
    }

    // It puts a whole entry of its own in party 1's place.
    site.ok(&format!("{DRAFT} --out usurped party-0 rogue party-2"));
    site.expect(&site.review("keys-1", "usurped"), 2, "is not the newest of these keys");
    site.expect(&site.review("keys-2", "usurped"), 2, "party 1's entry is new here");

    // It changes the file between the reading and the signing, or afterwards.
    let shown = site.expect(&site.review("keys-1", "draft"), 2, "CREATE TABLE visits");
    let accept = &shown[shown.find("--accept ").unwrap()..][..73];
    site.ok(&format!("{DRAFT} --min-cell 0 --out draft {ENTRIES}"));
    site.expect(
        &format!("{} {accept}", site.review("keys-1", "draft")),
        2,
        "not the file that you have read",
    );
    for p in 0..3 {
        site.expect("network verify draft", 2, &format!("party {p} has not signed"));
        site.sign(&format!("keys-{p}"), "draft");
    }
    site.ok("network verify draft");
    site.write("edited", &site.read("draft").replace("visits", "visitors"));
    site.expect("network verify edited", 2, "has not signed");
}

#[test]
fn every_change_is_shown_against_the_file_in_force_and_no_older_file_comes_back() {
    let mut site = Site::new();
    site.agree("");
    let worker = |p: usize, file: &str| {
        let own = "--host 127.0.0.1 --cores 1 --memory-mib 64 --store store --revoked revoked-0";
        format!("party worker --keys keys-{p} --network {file} {own} --out worker")
    };
    (0..3).for_each(|p| drop(site.ok(&worker(p, "network"))));
    site.copy("network", "first");

    let schema = site.read("schema.sql");
    site.write("schema.sql", &schema.replace("visits", "visitors"));
    site.ok(&format!("{DRAFT} --replaces first --out next {ENTRIES}"));
    site.expect("network sign --keys keys-2 next", 2, "visits is dropped");
    site.write("schema.sql", &format!("{schema}\nCREATE TABLE labs (n INT); -- \x1b[2K"));
    site.ok(&format!("{DRAFT} --out next {ENTRIES}"));
    site.expect("network sign --keys keys-2 next", 2, "the next is version 2");

    let told_before = site.review("keys-2", "next");
    site.publish(0, "move --keys keys-0 --coordinator elsewhere:1 --workers 10.0.0.0/8");
    site.ok(&format!("{DRAFT} --min-cell 0 --replaces first --out next {ENTRIES}"));
    let shown = site.expect(&told_before, 2, "party 0's entry is new here");
    for line in
        ["- policy ", "+ policy ", "+ party 0      workers in 10.0.0.0/8", "labs is a new table", "\\u{1b}"]
    {
        assert!(shown.contains(line), "{line} in {shown}");
    }
    assert!(!shown.contains(&site.fingerprints[0]) && !shown.contains('\x1b'));

    // The drafter has a draft signed by the other two, and completes it only after a later file.
    edit(&site, "next", "far", |file| file["version"] = i64::from(u32::MAX).into());
    site.expect(&site.review("keys-2", "far"), 2, "the next is version 2");
    (0..3).for_each(|p| site.sign(&format!("keys-{p}"), "next"));
    site.agree("");
    site.expect(&worker(2, "next"), 2, "neither the network file in force");
    site.ok(&worker(2, "network"));
    site.expect(&worker(2, "first"), 2, "neither the network file in force");
    site.enrol("hospital", "1", [9; 3]);
    site.expect("enrol finish --key 1.key --network first --out 1 from-0 from-1 from-2", 2, "out of date");
}

#[test]
fn a_party_that_has_lost_its_keys_believes_no_file_that_it_is_handed() {
    let (mut site, false_site) = (Site::new(), Site::new());
    false_site.agree("");
    for name in ["network", "party-0", "party-2"] {
        site.write(&format!("false-{name}"), &false_site.read(name));
    }
    site.publish(
        1,
        &format!("init --party 1 {} --keys new-keys --lost-from false-network", site.addresses(1)),
    );
    site.ok(&format!("{DRAFT} --replaces false-network --out next false-party-0 party-1 false-party-2"));
    site.expect(&site.review("new-keys", "next"), 2, "entry is new here");
}

#[test]
fn a_party_certifies_only_the_role_that_its_operator_names() {
    let site = Site::new();
    site.ok("enrol apply --hospital 2 --key key --out application");
    site.write("as-node", &site.read("application").replace("[role]\nhospital = 2", "role = \"worker\""));
    for (application, asked) in [("application", "hospital 2"), ("as-node", "a worker of party 1")] {
        site.expect(
            &format!("party certify --keys keys-1 --researcher ada --out out {application}"),
            2,
            asked,
        );
    }
    site.expect("party certify --keys keys-1 --out out application", 2, "required");
}

/// What the file in force says, but for its version.
fn terms(site: &Site) -> toml::Value {
    site.read("network").parse::<toml::Table>().unwrap()["network"].clone()
}

#[test]
fn a_later_file_keeps_whatever_is_not_named() {
    let site = Site::new();
    site.ok("enrol apply --steward sam --key sam.key --out sam");
    site.agree("--min-cell 20 --zeros nobody --query-bits 900 --day-bits 1000 --steward sam --delay-ms 40 --mbit 300");
    let mut expected = terms(&site);
    site.agree("");
    assert_eq!(terms(&site), expected);

    site.agree("--day-bits 2000 --mbit 0");
    expected["policy"]["guarded"]["self_service"]["day_bits"] = 2000.into();
    expected["links"].as_table_mut().unwrap().remove("mbit_s").unwrap();
    assert_eq!(terms(&site), expected);

    site.ok(&format!("network draft --replaces network --out network {ENTRIES}"));
    assert_eq!(terms(&site), expected);
    site.expect(&format!("network draft --out first {ENTRIES}"), 2, "--schema");
}

#[test]
fn an_open_network_stays_open_and_takes_no_rules() {
    let site = Site::new();
    site.agree("--min-cell 0");
    site.agree("");
    assert_eq!(terms(&site)["policy"], "open".into());
    site.expect(&format!("{DRAFT} --day-bits 9 --replaces network --out next {ENTRIES}"), 2, "--min-cell");
    site.agree("--min-cell 5");
    assert_eq!(terms(&site)["policy"]["guarded"]["min_cell"], 5.into());
}

#[test]
fn a_steward_stays_until_removed_or_given_another_key() {
    let site = Site::new();
    let keys = [("sam", "sam"), ("kim", "kim"), ("sam", "sam-again")]
        .map(|(name, file)| site.ok(&format!("enrol apply --steward {name} --key {file}.key --out {file}")));
    for (options, listed) in [
        ("--steward sam", [true, false, false]),
        ("--steward kim", [true, true, false]),
        ("--steward sam-again", [false, true, true]),
        ("--remove-steward kim", [false, false, true]),
    ] {
        site.agree(options);
        assert_eq!(keys.each_ref().map(|key| site.read("network").contains(key.trim())), listed, "{options}");
    }
    let again = format!("{DRAFT} --remove-steward kim --replaces network --out next {ENTRIES}");
    site.expect(&again, 2, "lists no steward called kim");
}

#[test]
fn a_hospital_that_the_network_file_does_not_list_is_told_so() {
    let mut site = Site::new();
    site.agree("--min-cell 0");
    (0..3).for_each(|p| drop(site.start(p, "coordinator")));
    site.ok("enrol apply --hospital 3 --key 3.key --out 3.application");
    for p in 0..3 {
        site.ok(&format!("party certify --keys keys-{p} --hospital 3 --out from-{p} 3.application"));
    }
    let finish = "enrol finish --key 3.key --network network --out 3 from-0 from-1 from-2";
    site.expect(finish, 2, "does not list hospital 3");

    site.ok(&format!("network draft --hospitals 3 --replaces network --out network {ENTRIES}"));
    (0..3).for_each(|p| site.sign(&format!("keys-{p}"), "network"));
    site.write("3.role", "--hospital 3");
    site.certify("3", [9; 3]);
    site.expect(
        "upload --profile 3 --batch first visits=visits.csv",
        2,
        "network file that the node runs with",
    );
}

#[test]
fn a_renewed_worker_keeps_the_speed_of_its_link() {
    let site = Site::new();
    site.agree("");
    let renew = "party worker --keys keys-1 --network network --store s --revoked r --host 127.0.0.1 --cores 2 \
                 --memory-mib 64 --out w";
    for (option, is_limited) in [("--link-mbit 300", true), ("", true), ("--link-mbit 0", false)] {
        site.ok(&format!("{renew} {option}"));
        assert_eq!(site.read("w").contains("link_mbit = 300"), is_limited, "{option}");
    }
}
