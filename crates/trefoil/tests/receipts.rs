//! What a hospital's receipts must know, so that lost changes come again with their first effect.

use crate::restores::{DISKS, founded, offline, shell};
use crate::support::eventually;
use crate::support::site::{COUNT, Site};

const LIST: &str = "withdraw --name list --patients list.csv";

fn send(site: &Site, command: &str) {
    site.ok(&format!("{command} --profile 1 --work-dir work"));
}

fn back_up(site: &mut Site) {
    offline(site, &format!("mkdir old; cp -a {DISKS} old"));
}

fn go_back(site: &mut Site) {
    offline(site, &format!("rm -r {DISKS}; cp -a old/* ."));
}

/// Signs a network file with these columns and this key. It takes effect when the nodes next start.
fn declare(site: &Site, columns: &str, key: &str) {
    let table = format!("CREATE TABLE visits ({columns}); CREATE INDEX ON visits (person);");
    let patient = "COMMENT ON COLUMN visits.person IS 'trefoil: patient';";
    site.write(
        "schema.sql",
        &format!("{table} {patient} COMMENT ON TABLE visits IS 'trefoil: key ({key})';"),
    );
    site.agree("--min-cell 0");
}

fn start(site: &mut Site) {
    for party in 0..3 {
        ["coordinator", "worker"].into_iter().for_each(|role| _ = site.start(party, role));
        let name = format!("coordinator-{party}");
        site.write(&name, &site.read(&name).replace("queries_per_day = 20", "queries_per_day = 100000"));
        site.spawn(&name);
    }
}

fn founded_with(columns: &str, key: &str) -> Site {
    let mut site = Site::new();
    declare(&site, columns, key);
    start(&mut site);
    site.enrol("hospital", "1", [1; 3]);
    site.enrol("researcher", "ada", [1; 3]);
    site
}

/// What `batches` says of the lost changes, on one line.
fn advice(site: &Site) -> String {
    let said = site.expect("batches --profile 1", 4, "no longer has snapshot");
    Vec::from_iter(said.split_whitespace().filter(|word| *word != "│")).join(" ")
}

#[track_caller]
fn assert_recovered(site: &Site, rows: &str) {
    site.ok("batches --profile 1");
    assert_eq!(site.ok(&format!("{COUNT} ada")).lines().nth(1), Some(rows));
}

#[test]
fn a_listing_saves_the_receipts_that_no_command_has_saved() {
    let mut site = founded(None);
    site.write("list.csv", "person\n7\n");
    site.write("two.csv", "person\n5\n");
    site.write("new.csv", "person\n7\n8\n");
    send(&site, "upload --batch two visits=two.csv");
    back_up(&mut site);
    let change = |site: &Site| {
        send(site, "upload --batch new --replaces one visits=new.csv");
        site.ok("withdraw --batch two --profile 1");
        send(site, LIST);
    };
    // As if each command had been interrupted.
    shell(&site, "cp -a 1.notes before");
    change(&site);
    shell(&site, "mv 1.notes own; mv before 1.notes");
    site.ok("batches --profile 1");
    go_back(&mut site);
    let rest = "the withdrawal of \"two\": trefoil withdraw --batch two \
                the batch or list of patients \"list\": trefoil withdraw --name list --patients FILE --wait";
    let assert_advice = |command| {
        let expected = format!("the batch or list of patients \"new\": {command} {rest}");
        assert_eq!(advice(&site).split_once("in this order: ").unwrap().1, expected);
    };
    assert_advice("with the options that it had, and --replaces one");
    shell(&site, "cp 1.notes/* own; cp own/* 1.notes");
    assert_advice("trefoil upload --batch new --replaces one visits=FILE");
    change(&site);
    assert_recovered(&site, "1");
}

#[test]
fn a_batch_without_shares_gives_its_turn_to_its_lost_replacement() {
    let mut site = founded_with("person INT NOT NULL", "person");
    site.write("gone.csv", "person\n1\n");
    site.write("right.csv", "person\n1\n2\n3\n4\n");
    let replacement = "upload --batch right --replaces wrong visits=right.csv";
    send(&site, "upload --batch wrong visits=visits.csv");
    shell(&site, "ls -d store-?/uploads/* >shares");
    send(&site, "upload --batch deletion --delete visits=gone.csv");
    back_up(&mut site);
    send(&site, replacement);
    shell(&site, "cd old; rm -r $(cat ../shares)");
    go_back(&mut site);
    eventually(|| advice(&site).contains("The shares of \"wrong\" are lost"));
    site.expect("withdraw --batch wrong --profile 1", 2, "lost changes");
    assert!(!advice(&site).contains("withdraw it"));
    send(&site, replacement);
    assert_recovered(&site, "3");
}

const PADDED: &str = "person CHAR(4) NOT NULL, line INT NOT NULL";
const UNPADDED: &str = "person VARCHAR(4) NOT NULL, line INT NOT NULL";

/// Waits until the schema in force has this column.
fn await_column(site: &Site, column: &str) {
    site.write("column.sql", &format!("SELECT COUNT({column}) FROM visits"));
    eventually(|| site.run("query --file column.sql --profile ada").0 == 0);
}

/// The last of the `columns` must be new.
fn alter(site: &mut Site, columns: &str, key: &str) {
    declare(site, columns, key);
    start(site);
    await_column(site, columns.rsplit(' ').nth(1).unwrap());
}

/// Two patients have two rows each. The `change` is sent under a second schema, which the backup may have. A third has these
/// `columns` and this `key`, and is in force again after the restore.
fn lose_before_a_new_schema(change: &str, columns: &str, key: &str, backup_has_its_schema: bool) -> Site {
    let mut site = founded_with(PADDED, "person");
    site.write("base.csv", "person,line\na   ,1\na   ,2\nb   ,1\nb   ,2\n");
    site.write("list.csv", "person\na   \n");
    site.write("fix.csv", "person,line\na,1\n");
    send(&site, "upload --batch base --spaces keep visits=base.csv");
    if !backup_has_its_schema {
        back_up(&mut site);
    }
    alter(&mut site, &format!("{PADDED}, x INT"), "person");
    if backup_has_its_schema {
        back_up(&mut site);
    }
    send(&site, change);
    alter(&mut site, &format!("{columns}, x INT, y INT"), key);
    go_back(&mut site);
    await_column(&site, "y");
    site
}

#[test]
fn a_lost_list_names_the_same_patients_after_a_change_of_their_type() {
    let list = format!("{LIST} --spaces keep");
    for backup_has_its_schema in [true, false] {
        let site = lose_before_a_new_schema(&list, UNPADDED, "person", backup_has_its_schema);
        for _ in 0..2 {
            send(&site, &list);
            assert_recovered(&site, "2");
        }
    }
}

const UPDATE: &str = "upload --batch fix --update visits=fix.csv";

#[test]
fn a_lost_update_goes_by_the_key_that_it_had() {
    let site = lose_before_a_new_schema(UPDATE, PADDED, "person, line", true);
    for _ in 0..2 {
        send(&site, UPDATE);
        assert_recovered(&site, "3");
    }
}

/// See journal/bugs/L3910.
#[test]
#[should_panic(expected = "cannot be repeated")]
fn known_issue_a_lost_update_cannot_go_by_a_key_whose_schema_is_lost_too() {
    let site = lose_before_a_new_schema(UPDATE, PADDED, "person, line", false);
    let (code, said) = site.run(&format!("{UPDATE} --profile 1 --work-dir work"));
    assert!(code != 2, "the update cannot be repeated: {said}");
    assert_recovered(&site, "3");
}
