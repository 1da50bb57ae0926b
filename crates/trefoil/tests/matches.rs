//! What a hospital is told of its lists' reach, and of a refresh that has shrunk, against real processes.

use crate::corrections::{SCHEMA, assert_holds, rows, upload, visits};
use crate::lists::alter;
use crate::support::{Ended, Network};

fn withdraw(network: &Network, options: &str, people: &str) -> Ended {
    let mut command = network.client(&format!("withdraw {options}"), "hospital-1");
    command.env_remove("TREFOIL_ALLOW_UNMATCHED");
    Ended::of(command.arg("--patients").arg(network.write("list.csv", &people.replace(' ', "\n"))))
}

fn refresh(network: &Network, options: &str, people: u32) -> Ended {
    let rows = Vec::from_iter((0..people).map(|person| format!("{person},1,{person},1"))).join(" ");
    let rows = visits(&rows);
    let files =
        [("", "visits", rows.trim_end()), ("", "people", "person,hospital_id"), ("", "notes", "person,id")];
    upload(network, 1, &format!("{options} --refresh"), &files)
}

/// See journal/bugs/S5350.
#[test]
fn a_list_says_how_many_of_its_patients_had_rows() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 2, "a", &[("", "visits", &visits("8,2,10,5"))]).succeeds();
    let notes = ("", "notes", "person,id 3,1");
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 1,1,11,1 2,1,12,2 4,1,13,3")), notes])
        .succeeds();
    // The second time, the rows are erased.
    for _ in 0..2 {
        let said = withdraw(&network, "--name first --wait", "person 1 3 1 8 9").succeeds();
        assert!(said.contains("rows of 2 of the 4 listed patients. All three parties have erased"), "{said}");
    }
    let said = withdraw(&network, "--name second", "person 1 2 9 10").succeeds();
    assert!(
        said.contains("rows of 1 of the 4 listed patients. Another 2 were in an earlier list."),
        "{said}"
    );
    withdraw(&network, "--name again", "person 2").succeeds();

    for _ in 0..2 {
        let ended = withdraw(&network, "--name nobody --wait", "person 20 21");
        assert!(!ended.stdout.contains("erased") && !ended.stderr.contains("erased"));
        ended.fails(5, &["nobody is in force", "rows of 0 of the 2", "--allow-unmatched"]);
    }
    assert!(
        withdraw(&network, "--name nobody --allow-unmatched", "person 20 21")
            .succeeds()
            .contains("0 of the 2")
    );
    // See journal/bugs/S5565.
    withdraw(&network, "--wait", "person 20").fails(5, &["nobody, which matched nobody"]);
    upload(&network, 1, "b", &[("", "visits", &visits("20,1,14,1"))]).succeeds();
    assert_holds(&network, "visits", "4,1,13,3 8,2,10,5");
}

#[test]
fn a_refresh_counts_in_its_own_files() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    for (name, list, count) in
        [("q1", "person\n1\n2\n2\n9\n", "2 of the 3"), ("q2", "person\n8\n", "0 of the 1")]
    {
        let options = format!("{name} --opt-outs {}", network.write("out.csv", list).display());
        let said = refresh(&network, &options, 4).succeeds();
        assert!(said.contains(&format!("rows of {count} listed patients")), "{said}");
    }
}

/// See journal/bugs/U10.
#[test]
fn a_list_fails_if_a_table_of_the_hospital_s_has_lost_its_patient_column() {
    let ddl = format!(
        "{SCHEMA} CREATE TABLE labs (subject BIGINT); COMMENT ON COLUMN visits.person IS 'trefoil: patient';"
    );
    let declared = format!("{ddl} COMMENT ON COLUMN labs.subject IS 'trefoil: patient';");
    let network = Network::with_schema(&declared, &["--hospitals", "1"]);
    upload(&network, 1, "a", &[("", "visits", &visits("7,1,1,1")), ("", "labs", "subject 7 8")]).succeeds();
    alter(&network, &ddl).succeeds();
    withdraw(&network, "--name out --wait", "person 7")
        .fails(5, &["in force", "rows stay in labs", "1 of the 1"]);
    withdraw(&network, "--name out --allow-unreached labs", "person 7").succeeds();
    alter(&network, &declared).succeeds();
    withdraw(&network, "--name out --wait", "person 7").succeeds();
    assert_holds(&network, "labs", "8");
}

#[test]
fn a_refresh_with_under_half_of_a_table_needs_its_count_of_rows() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let count = || rows(&network, "(SELECT COUNT(*) FROM visits) it");
    refresh(&network, "first", 90).succeeds();
    refresh(&network, "short", 30).fails(2, &["visits has 30 rows", "\"first\"", "visits=30"]);
    refresh(&network, "short --rows visits=31", 30).fails(2, &["--rows says 31"]);
    refresh(&network, "short --rows visit=30", 30).fails(2, &["no such table"]);
    refresh(&network, "short --rows people=0", 0).fails(2, &["visits has 0 rows"]);
    assert_eq!(count(), "90");
    refresh(&network, "half", 48).succeeds();
    refresh(&network, "short", 30).succeeds();
    refresh(&network, "none --rows visits=0", 0).succeeds();
    assert_eq!(count(), "0");

    // See journal/bugs/B5740.
    upload(&network, 1, "trial", &[("", "visits", &visits("7,1,1,1"))]).succeeds();
    let load = Vec::from_iter((10..100).map(|person| format!("{person},1,{person},1"))).join(" ");
    upload(&network, 1, "load", &[("", "visits", &visits(&load))]).succeeds();
    refresh(&network, "cut", 30).fails(2, &["visits has 30 rows", "\"load\""]);
}

/// See journal/bugs/B6540.
#[test]
fn padding_to_a_cap_neither_hides_a_short_refresh_nor_makes_a_whole_one_seem_short() {
    let schema = include_str!("../../../workload/schema.sql");
    let network = Network::with_schema(schema, &["--hospitals", "1"]);
    // The others are outpatients' visits. Stays are capped, so each is padded with several rows.
    let send = |options: &str, stays: usize, others: usize| {
        let row = |id| {
            format!(" {},1,{id},2020-01-01,1,{},5,A1,7,10", id % 997, if id < stays { "IP" } else { "AV" })
        };
        let encounters = "patient_id,hospital_id,encounter_id,admit_date,length_of_stay,enc_type,dx_group,dx_code,provider_id,charge"
            .to_owned() + &String::from_iter((0..stays + others).map(row));
        let files = [
            ("", "encounters", &*encounters),
            ("", "patients", "patient_id,hospital_id,birth_year,sex,race,zip3,death_date"),
            ("", "medications", "patient_id,hospital_id,encounter_id,start_date,drug_id,days_supply"),
        ];
        upload(&network, 1, options, &files)
    };
    send("load", 1500, 8500).succeeds();
    send("stays --refresh", 1500, 0).fails(2, &["encounters has 1500 rows"]);
    send("stays --refresh --rows encounters=1500", 1500, 0).succeeds();
    send("again --refresh", 1490, 0).succeeds();
    std::fs::remove_file(network.path().join("profiles/hospital-1.notes/rows.json")).unwrap();
    send("elsewhere --refresh", 1480, 0).fails(2, &["encounters=1480"]);
}

/// See journal/bugs/W6520.
#[test]
#[should_panic(expected = "the deleted visit is back")]
fn known_issue_an_erased_deletion_does_not_reach_a_replacement() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let replace = |options: &str, rows: &str| upload(&network, 1, options, &[("", "visits", &visits(rows))]);
    replace("first", "1,1,7,5 2,1,8,5").succeeds();
    upload(&network, 1, "cancelled", &[("--delete", "visits", "id 7")]).succeeds();
    assert!(!replace("second --replaces first", "1,1,7,5 2,1,8,6").stderr.contains("correct that row again"));
    withdraw(&network, "--name out --wait", "person 1").succeeds();
    assert!(replace("third --replaces second", "2,1,7,5 2,1,8,6").stderr.contains("correct that row again"));
    assert_eq!(rows(&network, "visits"), "2,1,8,6", "the deleted visit is back");
}

/// See journal/bugs/S5741.
#[test]
fn a_misspelled_list_vouches_for_no_later_try() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let refresh = |name: &str, list: &str, people| {
        let options = format!("{name} --opt-outs {}", network.write("out.csv", list).display());
        assert!(refresh(&network, &options, people).succeeds().contains("rows of 0 of the 1"));
    };
    upload(&network, 1, "first", &[("", "visits", &visits("3,1,3,1"))]).succeeds();
    // The export leaves this patient out, so the list matches only a row that the refresh supersedes.
    refresh("q1", "person\n3\n", 3);
    withdraw(&network, "--name right", "person 3").succeeds();

    refresh("q2", "person\n8\n", 3);
    withdraw(&network, "--name second", "person 8").fails(5, &["q2.opt-outs, which matched nobody"]);
    refresh("q3 --end-list q2.opt-outs", "person\n3\n", 3);
    withdraw(&network, "--name third", "person 8").fails(5, &["second, which matched nobody"]);
}

/// See journal/bugs/B6264.
#[test]
fn a_misspelled_list_casts_no_doubt_on_right_ones() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    upload(&network, 1, "first", &[("", "visits", &visits("3,1,3,1 4,1,4,1"))]).succeeds();
    withdraw(&network, "--name monday --wait", "person 3 4").succeeds();
    withdraw(&network, "--name typo", "person 93 94").fails(5, &["rows of 0 of the 2"]);
    withdraw(&network, "--name tuesday", "person 3 4").succeeds();
    withdraw(&network, "--name again", "person 93 94").fails(5, &["typo, which matched nobody"]);
    Ended::of(&mut network.client("withdraw --batch monday", "hospital-1")).succeeds();
    withdraw(&network, "--name wednesday", "person 3 4").succeeds();
}

/// See journal/bugs/B6265.
#[test]
#[should_panic(expected = "the right list exits")]
fn known_issue_a_list_is_doubted_until_one_has_matched_a_row() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let options = format!("first --opt-outs {}", network.write("out.csv", "person\n3\n").display());
    refresh(&network, &options, 3).succeeds();
    assert_eq!(withdraw(&network, "--name night", "person 3").code, Some(0), "the right list exits");
}
