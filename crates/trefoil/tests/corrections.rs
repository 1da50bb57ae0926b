//! A hospital replaces, updates and deletes what it has sent, against real processes.

use crate::support::{Ended, Network};

pub const SCHEMA: &str = "
    CREATE TABLE visits (person BIGINT NOT NULL, hospital_id INT NOT NULL, id INT NOT NULL, cost INT);
    CREATE TABLE people (person BIGINT PRIMARY KEY, hospital_id INT NOT NULL);
    CREATE TABLE notes (person BIGINT NOT NULL, id INT NOT NULL);
    CREATE INDEX ON visits (person); CREATE INDEX ON people (person);
    COMMENT ON TABLE visits IS 'trefoil: key (id)';";

/// Each of the `files` has an option or none, a table, and lines that end in spaces.
pub fn upload(network: &Network, hospital: u32, options: &str, files: &[(&str, &str, &str)]) -> Ended {
    let mut command = network.client(&format!("upload --batch {options}"), &format!("hospital-{hospital}"));
    for (number, (option, table, lines)) in files.iter().enumerate() {
        let file = network.write(&format!("{number}.csv"), &lines.replace(' ', "\n"));
        command.args(option.split_whitespace()).arg(format!("{table}={}", file.display()));
    }
    Ended::of(&mut command)
}

pub fn visits(rows: &str) -> String {
    format!("person,hospital_id,id,cost {rows}")
}

pub fn rows(network: &Network, table: &str) -> String {
    let mut query = network.client("query --format csv", "researcher");
    let lines = Ended::of(query.arg(format!("SELECT * FROM {table}"))).succeeds();
    let mut lines = Vec::from_iter(lines.lines().skip(1));
    lines.sort_unstable();
    lines.join(" ")
}

/// And so it is once the timelines are made again from the raw batches.
#[track_caller]
pub fn assert_holds(network: &Network, table: &str, right: &str) {
    assert_eq!(rows(network, table), right);
    Ended::of(&mut network.client("remerge", "auditor")).succeeds();
    assert_eq!(rows(network, table), right, "merged anew");
}

#[test]
fn rows_are_updated_and_deleted_by_their_hospital_and_key() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let people = "person,hospital_id 1,1 2,1 3,1";
    upload(
        &network,
        1,
        "a",
        &[("", "visits", &visits("1,1,10,1 2,1,11,2 2,1,11,3 3,1,12,4")), ("", "people", people)],
    )
    .succeeds();
    upload(&network, 2, "a", &[("", "visits", &visits("1,2,10,5 4,2,11,6"))]).succeeds();

    // An export that overlaps the last, and then the same one again.
    for name in ["b", "c"] {
        upload(&network, 1, name, &[("--update", "visits", &visits("2,1,11,7 3,1,12,4 3,1,13,8"))])
            .succeeds();
    }
    assert_holds(&network, "visits", "1,1,10,1 1,2,10,5 2,1,11,7 3,1,12,4 3,1,13,8 4,2,11,6");

    // Person 3 turns out to be person 1.
    let moved = visits("1,1,12,4 1,1,13,8");
    let merge = [
        ("--update", "visits", &*moved),
        ("--delete", "people", "person 3"),
        ("--delete", "visits", "id 10 99"),
    ];
    (0..2).for_each(|_| _ = upload(&network, 1, "d", &merge).succeeds());
    assert_eq!(rows(&network, "people"), "1,1 2,1");
    // A plain upload replaces nothing, and no earlier list reaches it.
    upload(&network, 1, "e", &[("", "visits", &visits("5,1,10,9 5,1,11,9"))]).succeeds();
    let others = "1,2,10,5 2,1,11,7";
    assert_holds(&network, "visits", &format!("1,1,12,4 1,1,13,8 {others} 4,2,11,6 5,1,10,9 5,1,11,9"));

    Ended::of(&mut network.client("withdraw --batch d", "hospital-1")).succeeds();
    assert_holds(
        &network,
        "visits",
        &format!("1,1,10,1 {others} 3,1,12,4 3,1,13,8 4,2,11,6 5,1,10,9 5,1,11,9"),
    );

    upload(&network, 1, "f", &[("--delete", "notes", "id 1")]).fails(2, &["notes has no key", "--replaces"]);
    upload(&network, 1, "f", &[("--delete", "visits", &moved)]).fails(2, &["unknown column", "are id"]);
    upload(&network, 1, "f", &[("--delete", "visits", "id x")]).fails(2, &["row 1", "id"]);
    upload(&network, 1, "f", &[("--update", "visits", &visits("1,2,10,1"))]).fails(2, &["must be 1"]);
    upload(&network, 1, "d", &merge).fails(2, &["withdrawn"]);
}

#[test]
fn a_table_that_gains_a_key_is_corrected_though_its_rows_do_not_say_whose_they_are() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    (1..=2).for_each(|hospital| {
        _ = upload(&network, hospital, "a", &[("", "notes", "person,id 1,1 2,2")]).succeeds()
    });
    let alter = |ddl: &str| {
        Ended::of(network.dev("alter").arg("--schema").arg(network.write("new.sql", ddl))).succeeds()
    };
    let keyed = format!("{SCHEMA} COMMENT ON TABLE notes IS 'trefoil: key (id)';");
    alter(&keyed);
    let update = [("--update", "notes", "person,id 3,1")];
    upload(&network, 2, "b", &update).succeeds();
    assert_eq!(rows(&network, "notes"), "1,1 2,2 2,2 3,1");
    alter(&keyed.replace("id INT NOT NULL);\n    CREATE INDEX", "id BIGINT NOT NULL);\n    CREATE INDEX"));
    upload(&network, 2, "b", &update).succeeds();
    assert_holds(&network, "notes", "1,1 2,2 2,2 3,1");
}

#[test]
fn a_batch_is_replaced_in_one_snapshot_and_later_corrections_still_apply() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let many = Vec::from_iter((0..200).map(|person| format!("{person},2"))).join(" ");
    upload(&network, 2, "a", &[("", "people", &format!("person,hospital_id {many}"))]).succeeds();
    let people = ("", "people", "person,hospital_id 1,1");
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 1,1,11,2")), people]).succeeds();
    upload(&network, 1, "b", &[("--update", "visits", &visits("1,1,11,3"))]).succeeds();

    let better = visits("1,1,10,4 1,1,11,2 1,1,12,5");
    let again = [("", "visits", &*better), people];
    upload(&network, 1, "c --replaces a", &again[..1]).fails(2, &["rows of people too"]);
    for _ in 0..2 {
        assert!(upload(&network, 1, "c --replaces a", &again).succeeds().contains("since snapshot 4"));
    }
    assert_holds(&network, "visits", "1,1,10,4 1,1,11,3 1,1,12,5");
    let batches = Ended::of(&mut network.client("batches --json", "hospital-1")).succeeds();
    let batches: serde_json::Value = serde_json::from_str(&batches).unwrap();
    assert_eq!(batches[0]["receipt"]["fate"]["withdrawn"], batches[2]["receipt"]["fate"]["added"]);

    let other = visits("7,1,7,7");
    let other = [("", "visits", &*other)];
    upload(&network, 1, "d --replaces a", &other).fails(2, &["withdrawn or replaced before"]);
    upload(&network, 1, "d --replaces z", &other).fails(2, &["there is no batch \"z\""]);
    upload(&network, 1, "d --replaces d", &other).fails(2, &["cannot replace itself"]);
    upload(&network, 1, "c --replaces b", &again).fails(2, &["has not replaced"]);
    upload(&network, 2, "d --replaces b", &[("", "visits", &visits("7,2,7,7"))])
        .fails(2, &["there is no batch"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,4 1,1,11,3 1,1,12,5");
}

pub fn withdraw(network: &Network, options: &str, people: &str) -> Ended {
    let file = network.write("list.csv", &people.replace(' ', "\n"));
    Ended::of(
        network.client(format!("withdraw {options}").trim_end(), "hospital-1").arg("--patients").arg(file),
    )
}

/// See journal/bugs/C1822.
#[test]
fn a_stale_update_brings_no_withdrawn_patient_back_unasked() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let night = |options, rows| upload(&network, 1, options, &[("--update", "visits", &visits(rows))]);
    let (stale, renewed) = ("1,1,10,1 2,1,11,2", "2,1,11,2");
    night("monday", stale).succeeds();
    withdraw(&network, "--wait", "person 1").succeeds();
    night("tuesday", stale).fails(2, &["\"monday\"", "patients who have withdrawn", "--allow-duplicates"]);
    night("monday", stale).succeeds();
    assert_eq!(rows(&network, "visits"), renewed);

    // An export that is rightly the same needs the option once.
    night("tuesday", renewed).succeeds();
    withdraw(&network, "", "person 3").succeeds();
    night("wednesday --allow-duplicates", renewed).succeeds();
    night("thursday", renewed).succeeds();
    assert_eq!(rows(&network, "visits"), renewed);
}

pub fn ask_kept(network: &Network, number: &str) -> Ended {
    let sql = "SELECT person, hospital_id FROM visits ORDER BY 1, 2";
    Ended::of(network.client("query --format csv", "researcher").args(["--snapshot", number, sql]))
}

/// The number under which a kept snapshot lives on.
pub fn new_number(network: &Network, old: &str) -> String {
    loop {
        let ended = ask_kept(network, old);
        assert!(ended.stderr.contains("patients who have withdrawn"), "{}{}", ended.stdout, ended.stderr);
        if let Some((_, rest)) = ended.stderr.split_once("lives on without them as snapshot ") {
            return rest.chars().take_while(char::is_ascii_digit).collect();
        }
    }
}

#[test]
fn a_patient_who_withdraws_leaves_every_answer_and_a_kept_snapshot_lives_on() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let first = visits("1,1,10,1 2,1,11,2 3,1,12,3");
    upload(&network, 1, "a", &[("", "visits", &first), ("", "notes", "person,id 1,1 2,2")]).succeeds();
    upload(&network, 2, "a", &[("", "visits", &visits("1,2,10,4")), ("", "notes", "person,id 1,3")])
        .succeeds();
    assert_eq!(Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds(), "2\n");
    upload(&network, 1, "b", &[("--update", "visits", &visits("4,1,12,5 1,1,13,6"))]).succeeds();

    assert!(withdraw(&network, "--wait ", "person 1 99").succeeds().contains("have erased"));
    assert_holds(&network, "visits", "1,2,10,4 2,1,11,2 4,1,12,5");
    assert_eq!(rows(&network, "notes"), "1,3 2,2");
    let revised = new_number(&network, "2");
    assert_eq!(ask_kept(&network, &revised).succeeds(), "person,hospital_id\n1,2\n2,1\n3,1\n");

    // The newest snapshot is still the one before, to queries, to leases and to the next merge.
    assert_eq!(rows(&network, "visits"), "1,2,10,4 2,1,11,2 4,1,12,5");
    assert_ne!(Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds().trim(), revised);
    network.kill(|_| true);
    Ended::of(&mut network.dev("up")).succeeds();
    upload(&network, 2, "b", &[("", "visits", &visits("5,2,14,7"))]).succeeds();
    assert_eq!(ask_kept(&network, &revised).succeeds(), "person,hospital_id\n1,2\n2,1\n3,1\n");

    // Its batches have only just been rewritten, so this time they wait.
    withdraw(&network, "--name second ", "person 2").succeeds();
    Ended::of(&mut network.client("withdraw --batch second", "hospital-1")).fails(2, &["not yet erased"]);
    let again = new_number(&network, &revised);
    assert_eq!(new_number(&network, "2"), again);
    assert_eq!(ask_kept(&network, &again).succeeds(), "person,hospital_id\n1,2\n3,1\n");
    upload(&network, 1, "c --replaces a", &[("", "visits", &first), ("", "notes", "person,id")]).succeeds();
    assert_holds(&network, "visits", "1,2,10,4 4,1,12,5 5,2,14,7");
    ask_kept(&network, &again).fails(2, &["is erased", "batch \"a\""]);
    withdraw(&network, "--name second --wait ", "person 2").succeeds();
    Ended::of(&mut network.client("withdraw --batch second", "hospital-1")).succeeds();
    assert_holds(&network, "visits", "1,2,10,4 4,1,12,5 5,2,14,7");

    let wider = network.write("new.sql", &format!("{SCHEMA} CREATE TABLE labs (visit INT);"));
    Ended::of(network.dev("alter").arg("--schema").arg(wider)).succeeds();
    assert!(withdraw(&network, "", "person 7").stderr.contains("labs has no column of patients"));
    withdraw(&network, "", "person").fails(2, &["names no patient"]);
    withdraw(&network, "", "patient 1").fails(2, &["unknown column", "person"]);
}
