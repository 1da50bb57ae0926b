//! A researcher's notes as the clients of earlier releases have written them. `releases/make-notes` made the archives.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::support::{Ended, Network};

/// 0.3.0 and 0.4.0.
const RELEASES: [&str; 2] = ["2fc72f49", "295a1301"];

fn run(network: &Network, sql: &str) -> Ended {
    Ended::of(network.client("query --format csv", "researcher").arg(sql))
}

fn value(network: &Network, sql: &str) -> String {
    run(network, sql).succeeds().lines().last().unwrap().to_owned()
}

fn note(network: &Network, name: &str) -> PathBuf {
    network.path().join("profiles/researcher.notes").join(name)
}

fn json(network: &Network, name: &str) -> Value {
    serde_json::from_slice(&fs::read(note(network, name)).unwrap()).unwrap()
}

/// Calls `change` on each object in the earlier release's files.
fn edit(network: &Network, change: &impl Fn(&mut serde_json::Map<String, Value>)) {
    fn walk(value: &mut Value, change: &impl Fn(&mut serde_json::Map<String, Value>)) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(|item| walk(item, change)),
            Value::Object(fields) => {
                change(fields);
                fields.values_mut().for_each(|field| walk(field, change));
            }
            _ => {}
        }
    }
    for file in fs::read_dir(note(network, "")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name.starts_with("views") || name.starts_with("dropped") {
            let mut contents = json(network, &name);
            walk(&mut contents, change);
            fs::write(note(network, &name), contents.to_string()).unwrap();
        }
    }
}

/// A network like the one on which the `release` made its notes. Only the digest of their snapshot is changed.
fn with_notes_of(release: &str) -> Network {
    let network = Network::loaded(&[]);
    run(&network, "CREATE TABLE t AS SELECT * FROM visits").succeeds();
    let digest = json(&network, "views.json")[2][0]["table"]["digest"].clone();
    let archive = format!("{}/tests/releases/{release}-notes.tar.gz", env!("CARGO_MANIFEST_DIR"));
    Ended::of(Command::new("tar").args(["xmf", &archive]).current_dir(network.path().join("profiles")))
        .succeeds();
    edit(&network, &|fields| {
        fields
            .get_mut("digest")
            .into_iter()
            .filter(|own| own.is_array())
            .for_each(|own| *own = digest.clone())
    });
    network
}

fn assert_rows_as_said(network: &Network, names: &[&str]) {
    for name in names {
        let said = fs::read_to_string(network.path().join(format!("profiles/{name}.said"))).unwrap();
        assert_eq!(run(network, &format!("SELECT * FROM {name} ORDER BY 1")).succeeds(), said, "{name}");
    }
}

const OF_BOTH: [&str; 8] = ["paid", "codes", "cohort", "child", "kept", "dated", "children", "overwritten"];

#[test]
fn every_table_has_its_rows_before_and_after_the_first_change_and_after_a_rollback() {
    for release in RELEASES {
        let network = with_notes_of(release);
        let more: &[&str] = if release == RELEASES[1] { &["stays", "months"] } else { &[] };
        let (names, earlier) = ([&OF_BOTH, more].concat(), fs::read(note(&network, "views.json")).unwrap());
        assert_rows_as_said(&network, &names);
        // A crash may have left any copy.
        fs::write(note(&network, "views-earlier.json"), "[").unwrap();
        run(&network, "CREATE VIEW later AS SELECT 1; CREATE VIEW latest AS SELECT 2").succeeds();
        assert_rows_as_said(&network, &names);
        assert_eq!(fs::read(note(&network, "views-earlier.json")).unwrap(), earlier);
        // Every earlier client reads a list of views and tables, each of which is an object or a list.
        assert!(json(&network, "views.json")[0].is_number());

        fs::rename(note(&network, "views-earlier.json"), note(&network, "views.json")).unwrap();
        run(&network, "CREATE VIEW later AS SELECT 3").succeeds();
        assert_rows_as_said(&network, &["children"]);
    }
}

#[test]
fn notes_of_a_later_format_are_refused_and_left_alone() {
    let network = Network::loaded(&[]);
    run(&network, "CREATE VIEW v AS SELECT 1").succeeds();
    let later = fs::read_to_string(note(&network, "views.json")).unwrap().replacen("[2,", "[3,", 1);
    fs::write(note(&network, "views.json"), &later).unwrap();
    run(&network, "CREATE VIEW w AS SELECT 1").fails(2, &["later version"]);
    assert_eq!(fs::read_to_string(note(&network, "views.json")).unwrap(), later);
}

#[test]
fn earlier_statements_and_drops_are_taken_back() {
    for release in RELEASES {
        let network = with_notes_of(release);
        let sum = "SELECT SUM(person) FROM cohort";
        run(&network, "INSERT INTO cohort VALUES (100); DELETE FROM cohort WHERE person = 1").succeeds();
        for expected in ["151", "51", "42", "42", "20", "22", "14", "7"] {
            assert_eq!(value(&network, &format!("REVERT TABLE cohort; {sum}")), expected, "{release}");
        }
        run(&network, "REVERT TABLE cohort").fails(2, &["taken back"]);
        assert_eq!(value(&network, "REVERT TABLE overwritten; SELECT COUNT(*) FROM overwritten"), "2");
    }
}

/// See journal/bugs/L4168.
#[test]
fn a_blank_table_that_0_3_0_has_written_back_does_not_replace_a_dropped_one() {
    let network = with_notes_of(RELEASES[1]);
    edit(&network, &|fields| fields.retain(|key, _| key != "is_blank" && key != "marks_temporary_sources"));
    let count = "DROP TABLE overwritten; REVERT TABLE overwritten; SELECT COUNT(*) FROM overwritten";
    assert_eq!(value(&network, count), "2");
}

#[test]
fn an_earlier_table_is_refreshed_and_repaired_but_takes_no_other_source() {
    for release in RELEASES {
        let network = with_notes_of(release);
        let list = network.write("list.csv", "person\n3\n");
        Ended::of(network.client("withdraw --wait", "hospital-2").arg("--patients").arg(list)).succeeds();
        assert_eq!(value(&network, "REPAIR TABLES; SELECT SUM(person) FROM child"), "2");
        assert_rows_as_said(&network, &["dated"]);

        network.upload(1, "second", "3,1,2022-01-01,a,1\n4,1,2022-01-01,a,1\n").succeeds();
        run(&network, "DELETE FROM codes WHERE code = 1; REFRESH TABLE child")
            .fails(2, &["earlier release", "KEEP SOURCES"]);
        assert_eq!(value(&network, "REFRESH TABLE child KEEP SOURCES; SELECT SUM(person) FROM child"), "5");
        // Its only source is gone.
        assert_eq!(value(&network, "REFRESH TABLE kept; SELECT SUM(person) FROM kept"), "9");
        run(&network, "CREATE TABLE scratch AS SELECT 100 AS person; REFRESH TABLE kept")
            .fails(2, &["KEEP SOURCES"]);
        // These two zones never share a date.
        let day = |zone: &str| {
            value(&network, &format!("SET TIME ZONE '{zone}'; REFRESH TABLE dated; SELECT * FROM dated"))
        };
        assert!(day("Pacific/Pago_Pago") < day("Pacific/Kiritimati"));
        // A new table may be made from it, and follows it.
        let follow = "CREATE TABLE next AS SELECT * FROM child; DELETE FROM child WHERE person = 3; REFRESH TABLE next";
        assert_eq!(value(&network, &format!("{follow}; SELECT SUM(person) FROM next")), "2");
    }
}

/// See journal/bugs/W4166.
#[test]
fn a_column_whose_zone_was_not_noted_is_refused_until_a_refresh_gives_it_one() {
    let network = with_notes_of(RELEASES[0]);
    let (least, in_new_york) = ("SELECT MIN(month) FROM months", "SET TIME ZONE 'America/New_York'");
    for script in ["ANALYZE", in_new_york, "REPAIR TABLES"] {
        run(&network, &format!("{script}; {least}"))
            .fails(2, &["did not note", "SET snapshot = 2; REFRESH TABLE"]);
    }
    run(&network, "INSERT INTO months VALUES (9, NULL)").fails(2, &["did not note"]);
    assert_eq!(value(&network, "SELECT SUM(person) FROM months"), "7");
    let refresh = "SET snapshot = 2; REFRESH TABLE months KEEP SOURCES";
    run(&network, &format!("{in_new_york}; {refresh}")).succeeds();
    let said = fs::read_to_string(network.path().join("profiles/months.said")).unwrap();
    assert_eq!(run(&network, &format!("{in_new_york}; SELECT * FROM months ORDER BY 1")).succeeds(), said);
    run(&network, least).fails(2, &["time zone America/New_York"]);
}

/// The clients of 0.2.0 and 0.1.0 write back only the fields that they know.
#[test]
fn notes_that_a_still_earlier_client_has_written_back_are_read() {
    let network = with_notes_of(RELEASES[0]);
    let written_back = |entry: &Value| match entry {
        Value::Array(fields) => {
            let mut table = fields[4].as_object().unwrap().clone();
            table.retain(|key, _| {
                ["snapshot", "max_rows", "join_rows", "columns", "is_declared", "parts"].contains(&&**key)
            });
            let table = Some(table).filter(|_| fields[0] != "kept");
            serde_json::json!({"name": fields[0], "definition": fields[1], "columns": fields[2], "table_columns": fields[3], "table": table})
        }
        view => view.clone(),
    };
    let entries = Value::from_iter(json(&network, "views.json").as_array().unwrap().iter().map(written_back));
    for has_copy in [true, false] {
        fs::write(note(&network, "views.json"), entries.to_string()).unwrap();
        assert_rows_as_said(&network, &["codes", "cohort", "children"]);
        for sql in ["SELECT COUNT(*) FROM kept", "INSERT INTO cohort SELECT * FROM kept"] {
            run(&network, sql).fails(2, &["was a saved table"]);
        }
        // Only the copy has the way back.
        assert_eq!(run(&network, "REVERT TABLE cohort").code, Some(if has_copy { 0 } else { 2 }));
        assert_eq!(value(&network, "DROP VIEW kept; REFRESH TABLE dated; SELECT COUNT(*) FROM dated"), "1");
        fs::write(note(&network, "views-in-full.json"), "[]").unwrap();
    }
}

/// See journal/bugs/W3224.
#[test]
#[should_panic(expected = "it has kept its day")]
fn known_issue_a_refresh_leaves_the_current_date_of_an_earlier_release_s_table() {
    let network = with_notes_of(RELEASES[0]);
    // 0.2.0 wrote its day with no mark.
    let age = r"s|/\* CURRENT_DATE \*/DATE '[0-9-]+'|DATE '2020-01-01'|g";
    Ended::of(Command::new("sed").args(["-i", "-E", age]).arg(note(&network, "views.json"))).succeeds();
    let day = value(&network, "REFRESH TABLE dated; SELECT made FROM dated");
    assert!(day != "2020-01-01", "it has kept its day");
}
