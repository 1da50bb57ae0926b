//! Which rows a hospital's lists reach, and what a replacement must bring, against real processes.

use trefoil_client::files::{Action, Export, Sources};
use trefoil_client::upload::{Duplicates, Progress, Workspace};
use trefoil_wire::Profile;

use crate::corrections::{SCHEMA, assert_holds, rows, upload, visits, withdraw};
use crate::support::{Ended, Network};

pub fn alter(network: &Network, ddl: &str) -> Ended {
    Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl)))
}

#[test]
fn a_list_stands_for_later_batches_and_tables_until_it_is_withdrawn() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let night = |name, rows| upload(&network, 1, name, &[("--update", "visits", &visits(rows))]);
    // The second is no INT, though its low bits are those of person 2.
    withdraw(&network, "--name out", "person 1 4294967298").succeeds();
    let sent = night("monday", "1,1,10,1 2,1,11,2");
    assert!(sent.stderr.contains("apply to this batch: 1"), "{}", sent.stderr);
    let other = upload(&network, 2, "monday", &[("", "visits", &visits("1,2,10,3"))]);
    assert!(!other.stderr.contains("apply to this batch"));
    night("tuesday", "1,1,10,1 2,1,11,2 1,1,12,4").succeeds();
    assert_holds(&network, "visits", "1,2,10,3 2,1,11,2");

    alter(&network, &format!("{SCHEMA} CREATE TABLE labs (person INT, n INT);")).succeeds();
    upload(&network, 1, "labs", &[("", "labs", "person,n 1,1 2,2 ,3")]).succeeds();
    assert_holds(&network, "labs", ",3 2,2");

    // The patient consents again. What was left out stays out, until it is sent once more.
    withdraw(&network, "--name out --wait", "person 1 4294967298").succeeds();
    Ended::of(&mut network.client("withdraw --batch out", "hospital-1")).succeeds();
    night("wednesday", "1,1,13,5").succeeds();
    assert_holds(&network, "visits", "1,1,13,5 1,2,10,3 2,1,11,2");
    assert_eq!(rows(&network, "labs"), ",3 2,2");

    // The columns of patients are no longer alike.
    withdraw(&network, "--name last --wait", "person 2").succeeds();
    Ended::of(&mut network.client("withdraw --batch last", "hospital-1")).succeeds();
    assert_holds(&network, "labs", ",3");
    assert_eq!(rows(&network, "visits"), "1,1,13,5 1,2,10,3");
}

#[test]
fn a_replacement_must_name_what_the_old_batch_added_and_what_it_took_out() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let (people, deletion) = (("", "people", "person,hospital_id 1,1"), ("--delete", "visits", "id 11"));
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 1,1,11,2"))]).succeeds();
    upload(&network, 1, "x --replaces a", &[deletion]).fails(2, &["rows of visits too"]);
    upload(&network, 1, "b", &[people, deletion]).succeeds();
    upload(&network, 1, "x --replaces b", &[people]).fails(2, &["deleted rows of visits"]);
    let changed = visits("1,1,10,3");
    upload(&network, 1, "c", &[("--update", "visits", &changed)]).succeeds();
    upload(&network, 1, "x --replaces c", &[("", "visits", &changed)]).fails(2, &["deleted rows of visits"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,3");

    upload(&network, 1, "x --replaces b", &[people, ("--delete", "visits", "id")]).succeeds();
    assert_eq!(rows(&network, "visits"), "1,1,10,3 1,1,11,2");
}

#[test]
fn padding_counts_in_no_key_and_goes_when_a_char_becomes_a_varchar() {
    let ddl =
        "CREATE TABLE t (person CHAR(4) NOT NULL, hospital_id INT NOT NULL, id CHAR(3) PRIMARY KEY, n INT);
        CREATE INDEX ON t (person, n);";
    let network = Network::with_schema(ddl, &["--hospitals", "2"]);
    let padded = "person,hospital_id,id,n\nA   ,1,a  ,1\nB   ,1,b  ,2\nB   ,1,c  ,3\nB  ,1,d  ,4\nB,1,e,5\n";
    let file = format!("t={}", network.write("padded.csv", padded).display());
    Ended::of(network.client("upload --batch a", "hospital-1").arg(file)).succeeds();
    withdraw(&network, "--name out --wait", "person A").succeeds();
    // From here on, only the rewritten batch keeps the patient out.
    Ended::of(&mut network.client("withdraw --batch out", "hospital-1")).succeeds();
    let fix = [("--update", "t", "person,hospital_id,id,n B,1,b,7"), ("--delete", "t", "id c")];
    upload(&network, 1, "b", &fix).succeeds();
    assert_eq!(rows(&network, "(SELECT n FROM t) it"), "4 5 7");

    alter(&network, &ddl.replace("CHAR", "VARCHAR")).succeeds();
    assert_eq!(rows(&network, "(SELECT COUNT(DISTINCT person) FROM t) it"), "1");
    assert_holds(&network, "t", "B,1,b,7 B,1,d,4 B,1,e,5");
    alter(&network, ddl).fails(2, &["cannot go from VARCHAR(4) to CHAR(4)"]);
}

fn with_labs(person: &str) -> String {
    format!(
        "{SCHEMA} CREATE TABLE labs (person {person}); COMMENT ON COLUMN labs.person IS 'trefoil: patient';
        COMMENT ON COLUMN visits.person IS 'trefoil: patient';"
    )
}

#[test]
fn no_change_of_schema_puts_patients_out_of_a_list_s_reach() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    withdraw(&network, "--name out", "person 1").succeeds();
    for person in ["VARCHAR(20)", "NUMERIC(8, 2)"] {
        alter(&network, &with_labs(person)).fails(2, &["no list of patients could reach"]);
    }
    alter(&network, &with_labs("NUMERIC(8, 0)")).succeeds();
    upload(&network, 1, "labs", &[("", "labs", "person 1 2")]).succeeds();
    assert_holds(&network, "labs", "2");
}

#[test]
fn patients_withdraw_though_no_column_s_check_admits_them_all() {
    for types in [
        ["SMALLINT CHECK (person BETWEEN 1 AND 5)", "INT CHECK (person BETWEEN 3 AND 70000)"],
        ["VARCHAR(9) CHECK (person IN ('1', '3', '4', 'unknown'))", "CHAR(5)"],
    ] {
        let table = |(name, ty)| {
            format!(
                "CREATE TABLE {name} (person {ty}); COMMENT ON COLUMN {name}.person IS 'trefoil: patient';"
            )
        };
        let ddl = String::from_iter(["a", "b"].into_iter().zip(types).map(table));
        let network = Network::with_schema(&ddl, &["--hospitals", "1"]);
        upload(&network, 1, "all", &[("", "a", "person 1 3 4"), ("", "b", "person 3 4 70000")]).succeeds();
        withdraw(&network, "--name out --wait", "person 1 3 70000").succeeds();
        Ended::of(&mut network.client("withdraw --batch out", "hospital-1")).succeeds();
        assert_eq!([&rows(&network, "a"), rows(&network, "b").trim_end()], ["4", "4"]);
    }
}

/// See journal/bugs/B2020 and S3168.
#[test]
fn no_network_begins_with_patients_out_of_a_list_s_reach() {
    let network = Network::with_schema(SCHEMA, &[]);
    // It has no data, and so takes whatever a new network would.
    alter(&network, &with_labs("VARCHAR(20)")).fails(2, &["no list of patients could reach", "labs.person"]);
    let restricted = format!(r#"{SCHEMA} COMMENT ON COLUMN notes."*" IS 'trefoil: sensitive';"#);
    alter(&network, &restricted)
        .fails(2, &["visits.person, people.person, notes.person", "trefoil: patient"]);
    let declared = format!("{restricted} COMMENT ON COLUMN notes.person IS 'trefoil: patient';");
    alter(&network, &declared).succeeds();
    upload(&network, 1, "a", &[("", "notes", "person,id 1,1 2,2")]).succeeds();
    alter(&network, &restricted).fails(2, &["trefoil: patient"]);
    withdraw(&network, "--name out", "person 1").succeeds();
    assert_eq!(rows(&network, "notes"), "2,2");
}

/// See journal/bugs/L3810.
#[test]
fn a_file_of_one_column_takes_no_rows_by_a_point_that_may_separate_thousands() {
    let network = Network::with_schema(
        "CREATE TABLE t (person INT NOT NULL, id INT PRIMARY KEY); CREATE INDEX ON t (person);",
        &[],
    );
    upload(&network, 1, "a", &[("", "t", "person,id 12,34 12000,1 2,34000 7,2")]).succeeds();
    let delete = |name| upload(&network, 1, name, &[("--delete", "t", "id 34.000")]);
    withdraw(&network, "--name out", "person 12.000").fails(2, &["--decimal-mark"]);
    delete("b").fails(2, &["--decimal-mark"]);
    withdraw(&network, "--name out --decimal-mark comma", "person 12.000").succeeds();
    delete("b --decimal-mark comma").succeeds();
    withdraw(&network, "--name float", "person 7.0").succeeds();
    assert_eq!(rows(&network, "t"), "12,34");
}

/// See journal/bugs/L3501.
#[test]
fn no_other_column_becomes_the_patient_while_a_list_stands() {
    let tables =
        "CREATE TABLE t (person INT NOT NULL, visit INT NOT NULL); CREATE TABLE u (visit INT NOT NULL);";
    let network = Network::with_schema(&format!("{tables} CREATE INDEX ON t (person);"), &[]);
    upload(&network, 1, "a", &[("", "t", "person,visit 7,100 8,7"), ("", "u", "visit 7")]).succeeds();
    withdraw(&network, "--name list --wait", "person 7").succeeds();
    let tables = format!("{tables} CREATE TABLE v (person INT NOT NULL);");
    let by_visit = format!("{tables} CREATE INDEX ON t (visit); CREATE INDEX ON u (visit);");
    let declaring = |column| format!("{by_visit} COMMENT ON COLUMN t.{column} IS 'trefoil: patient';");
    alter(&network, &by_visit).fails(2, &["t.person would cease to be the patient"]);
    alter(&network, &declaring("visit")).fails(2, &["t.person", "\"list\" of hospital 1"]);
    alter(&network, &declaring("person")).succeeds();
    upload(&network, 1, "b", &[("", "v", "person 7 8")]).succeeds();
    let all_rows = || ["t", "u", "v"].map(|table| rows(&network, table));
    assert_eq!(all_rows(), ["8,7", "7", "8"]);

    withdraw(&network, "--name list --wait", "person 7").succeeds();
    Ended::of(&mut network.client("withdraw --batch list", "hospital-1")).succeeds();
    alter(&network, &declaring("visit")).succeeds();
    assert_eq!(all_rows(), ["8,7", "7", "8"]);
}

#[test]
fn a_list_that_a_new_patient_column_has_overtaken_says_so_and_takes_no_rows_by_that() {
    let tables =
        "CREATE TABLE t (person INT NOT NULL, visit INT NOT NULL); CREATE TABLE u (visit INT NOT NULL);";
    let network = Network::with_schema(&format!("{tables} CREATE INDEX ON t (person);"), &[]);
    upload(&network, 1, "a", &[("", "t", "person,visit 7,100 8,7"), ("", "u", "visit 7")]).succeeds();
    let by_visit =
        format!("{tables} CREATE INDEX ON t (visit); COMMENT ON COLUMN t.visit IS 'trefoil: patient';");
    let overtake = |progress| {
        if matches!(progress, Progress::StandingLists(_)) {
            alter(&network, &by_visit).succeeds();
        }
    };
    let profile = Profile::load(&network.path().join("profiles/hospital-1.toml")).unwrap();
    let sources = Sources::Files(vec![(Action::Withdraw, network.write("list.csv", "person\n7\n"))]);
    let export = Export { sources, dialect: Default::default(), replaces: None };
    let workspace = Workspace::new(network.path().join("overtaken"));
    let sent =
        trefoil_client::upload::upload(&profile, "list", export, Duplicates::Allow, &workspace, overtake);
    let failure = tokio::runtime::Runtime::new().unwrap().block_on(sent).unwrap_err().to_string();
    assert!(failure.contains("reaches only t.person"), "{failure}");
    alter(&network, &format!("{by_visit} CREATE TABLE v (n INT);")).succeeds();
    assert_eq!([rows(&network, "t"), rows(&network, "u")], ["8,7", "7"]);
}

/// See journal/bugs/S3500.
#[test]
fn a_list_of_padded_patients_ignores_padding_in_a_later_table_too() {
    let first = "CREATE TABLE t (person CHAR(4) NOT NULL, n INT); CREATE INDEX ON t (person);";
    let network = Network::with_schema(first, &[]);
    upload(&network, 1, "a", &[("", "t", "person,n A,1 B,2")]).succeeds();
    withdraw(&network, "--name list", "person A").succeeds();
    alter(
        &network,
        &format!("{first} CREATE TABLE u (person VARCHAR(4) NOT NULL, n INT); CREATE INDEX ON u (person);"),
    )
    .succeeds();
    Ended::of(network.upload_command(1, "b", &[("u", "person,n\nA   ,3\nB,4\n")]).arg("--spaces=keep"))
        .succeeds();
    assert_eq!(rows(&network, "u"), "B,4");
}
