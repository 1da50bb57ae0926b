//! No row counts twice by accident, and a repeated command is known as one, against real processes.

use std::time::Duration;

use trefoil_client::upload::{Duplicates, Progress, Workspace};
use trefoil_wire::Profile;

use crate::corrections::{SCHEMA, assert_holds, rows, upload, visits, withdraw};
use crate::lists::alter;
use crate::obstacles::lose_at_two_parties;
use crate::support::{Ended, Network, eventually};

const TWO: &[&str] = &["--hospitals", "2"];
const UNIQUE_VISITS: &str = "
    CREATE TABLE visits (person BIGINT NOT NULL, hospital_id INT NOT NULL, id INT PRIMARY KEY, cost INT);
    CREATE INDEX ON visits (person);";

#[test]
fn a_stale_update_or_deletion_undoes_no_later_change() {
    let network = Network::with_schema(SCHEMA, TWO);
    let send = |name, option, lines: &str| upload(&network, 1, name, &[(option, "visits", lines)]);
    let monday = visits("1,1,10,1 2,1,11,2");
    send("monday", "--update", &monday).succeeds();
    send("harmless", "--update", &monday).succeeds();
    send("fix", "--update", &visits("2,1,11,9")).succeeds();
    send("tuesday", "--update", &monday).fails(2, &["looks stale", "undo"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,1 2,1,11,9");

    // These are the keys of an earlier update, and no earlier deletion.
    send("gone", "--delete", "id 10 11").succeeds();
    send("still-gone", "--delete", "id 11 10").succeeds();
    send("anew", "", &visits("1,1,10,5")).succeeds();
    send("wednesday", "--delete", "id 10 11").fails(2, &["looks stale", "undo"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,5");
    send("meant --allow-duplicates", "--delete", "id 10 11").succeeds();
    assert_eq!(rows(&network, "visits"), "");
}

#[test]
fn a_replaced_batch_s_file_is_stale_until_nothing_has_its_place() {
    let network = Network::with_schema(SCHEMA, TWO);
    let notes = ("", "notes", "person,id 1,1");
    let send = |name, rows| upload(&network, 1, name, &[("", "visits", &visits(rows)), notes]);
    send("a", "1,1,10,1").succeeds();
    send("b --replaces a", "1,1,10,2").succeeds();
    send("c --replaces b", "1,1,10,3").succeeds();
    upload(&network, 1, "d", &[("", "visits", &visits("1,1,10,1"))])
        .fails(2, &["batch \"a\"", "looks stale"]);
    Ended::of(&mut network.client("withdraw --batch c", "hospital-1")).succeeds();
    send("d", "1,1,10,1").succeeds();
    assert_eq!(rows(&network, "visits"), "1,1,10,1");
}

#[test]
fn each_file_is_stale_by_itself_however_small_and_whatever_its_types() {
    let network = Network::with_schema(SCHEMA, TWO);
    let files = ["1,1,10,10", "1,1,11,2", "1,1,12,3", "1,1,13,4"].map(visits);
    let [a, b, c, fresh] = files.each_ref().map(|it| ("", "visits", it.as_str()));
    let (notes, update) = (("", "notes", "person,id 1,1"), |(_, table, lines)| ("--update", table, lines));
    upload(&network, 1, "monday", &[a, b, update(c), notes]).succeeds();
    let both = visits("1,1,11,2 1,1,10,10");
    let assert_stale = || {
        for files in
            [[a, update(fresh)], [b, fresh], [c, fresh], [notes, fresh], [("", "visits", &both), fresh]]
        {
            upload(&network, 1, "tuesday", &files).fails(2, &["batch \"monday\"", "looks stale"]);
        }
    };
    assert_stale();
    alter(&network, &SCHEMA.replace("cost INT", "cost NUMERIC(14, 2)")).succeeds();
    assert_stale();
    upload(&network, 1, "tuesday", &[fresh, ("", "visits", &visits("1,1,10,0.1"))]).succeeds();
}

#[test]
fn an_export_is_compared_with_uploads_that_run_or_wait() {
    let network = Network::with_schema(SCHEMA, TWO);
    let send = |name: &str, file: &std::path::Path| {
        let mut command = network.client(&format!("upload --batch {name}"), "hospital-1");
        Ended::of(command.arg(format!("notes={}", file.display())))
    };
    let [first, second] =
        [1, 2].map(|id| network.write(&format!("{id}.csv"), &format!("person,id\n1,{id}\n")));
    std::thread::scope(|threads| {
        for name in ["a", "b", "c"] {
            threads.spawn(|| send(name, &first));
        }
    });
    assert_eq!(rows(&network, "notes"), "1,1");

    network.kill(|node| node["party"] == 1 && node["role"] == "worker");
    send("d", &second).fails(3, &[]);
    send("e", &second).fails(2, &["batch \"d\"", "still waits"]);
}

/// See journal/bugs/W3700.
#[test]
fn an_upload_that_was_paused_is_compared_with_those_that_went_ahead() {
    /// The parties wait 20 s for an upload's shares.
    const PAUSE: Duration = Duration::from_secs(21);
    let network = &Network::with_schema(SCHEMA, TWO);
    let paused_behind = |hospital: u32, own: &str, other: &str| {
        let file =
            |row: &str, name| network.write(&format!("{name}{hospital}.csv"), &format!("person,id\n{row}\n"));
        let (once, other) = (std::sync::Once::new(), format!("notes={}", file(other, "other").display()));
        let go_ahead = || {
            std::thread::sleep(PAUSE);
            let command = || network.client("upload --batch other", &format!("hospital-{hospital}"));
            eventually(|| Ended::of(command().arg(&other)).code == Some(0));
        };
        let pause = |progress| {
            if matches!(progress, Progress::Sending { .. }) {
                once.call_once(go_ahead);
            }
        };
        let profile =
            Profile::load(&network.path().join(format!("profiles/hospital-{hospital}.toml"))).unwrap();
        let files = [("notes".to_owned(), file(own, "own"))];
        let workspace = Workspace::new(network.path().join(format!("paused-{hospital}")));
        let sent =
            trefoil_client::upload::upload(&profile, "paused", &files, Duplicates::Refuse, &workspace, pause);
        tokio::runtime::Runtime::new().unwrap().block_on(sent).map(drop).map_err(|it| it.to_string())
    };
    let [stale, fresh] = std::thread::scope(|threads| {
        [(1, "1,1", "1,1"), (2, "2,1", "2,2")]
            .map(|(hospital, own, other)| threads.spawn(move || paused_behind(hospital, own, other)))
            .map(|it| it.join().unwrap())
    });
    assert_eq!(rows(network, "notes"), "1,1 2,1 2,2", "{fresh:?}");
    assert!(stale.as_ref().is_err_and(|it| it.contains("batch \"other\"")), "{stale:?}");
}

#[test]
fn a_unique_key_holds_across_one_hospital_s_batches() {
    for column in ["hospital_id", "site"] {
        let ddl = format!(
            "CREATE TABLE t (person BIGINT NOT NULL, {column} INT, id INT PRIMARY KEY, code INT UNIQUE); CREATE INDEX ON t (person);"
        );
        let network = Network::with_schema(&ddl, TWO);
        let send = |hospital, name, option, rows| {
            upload(&network, hospital, name, &[(option, "t", &format!("person,{column},id,code {rows}"))])
        };
        let refusal = &["PRIMARY KEY", "nothing was added"];
        send(1, "a", "", "1,1,10,7 2,1,11,").succeeds();
        send(2, "a", "", "1,2,9,").succeeds();
        send(2, "b", "", "1,2,10,7").succeeds();
        send(1, "b", "", "3,1,12, 3,1,10,").fails(2, refusal);
        send(1, "b", "--update", "2,1,11,7").fails(2, refusal);
        send(1, "b", "--update", "3,1,10,7 3,1,12,").succeeds();
        send(1, "c", "", "4,1,13,").succeeds();
        send(1, "d --replaces c", "", "4,1,11,").fails(2, refusal);
        send(1, "d --replaces c", "", "4,1,13,8").succeeds();

        // The very batch that was refused goes in, once the key is free.
        send(1, "e", "", "5,1,12,").fails(2, refusal);
        upload(&network, 1, "gone", &[("--delete", "t", "id 12")]).succeeds();
        send(1, "e", "", "5,1,12,").succeeds();
        // The rows of a patient who has withdrawn have no keys.
        withdraw(&network, "--name out", "person 2").succeeds();
        send(1, "f", "", "2,1,10, 6,1,11,").succeeds();
        assert_holds(&network, "t", "1,2,10,7 1,2,9, 3,1,10,7 4,1,13,8 5,1,12, 6,1,11,");
    }
}

#[test]
fn of_batches_that_come_together_only_those_that_repeat_a_key_are_refused() {
    let network = &Network::with_schema(SCHEMA, &["--hospitals", "3"]);
    for night in [100, 200] {
        let send = |(hospital, person): (u32, u32)| {
            let name = night + person;
            let file = network.write(
                &format!("{name}.csv"),
                &format!("person,hospital_id\n{night},{hospital}\n{name},{hospital}\n"),
            );
            let mut command =
                network.client(&format!("upload --batch {name}"), &format!("hospital-{hospital}"));
            Ended::of(command.arg(format!("people={}", file.display())))
        };
        let endings = std::thread::scope(|threads| {
            [(1, 1), (1, 2), (1, 3), (2, 4)]
                .map(|it| threads.spawn(move || send(it)))
                .map(|it| it.join().unwrap())
        });
        let (refused, taken): (Vec<_>, Vec<_>) =
            endings.into_iter().partition(|it| it.stderr.contains("PRIMARY KEY"));
        assert_eq!(refused.len(), 2);
        refused.into_iter().for_each(|it| it.fails(2, &["hospital 1"]));
        taken.into_iter().for_each(|it| _ = it.succeeds());
    }
    assert_eq!(rows(network, "people WHERE person IN (100, 200)"), "100,1 100,2 200,1 200,2");
}

#[test]
fn a_correction_is_repeated_under_the_key_that_it_was_sent_with() {
    let network = Network::with_schema(SCHEMA, TWO);
    let send = |rows| {
        upload(&network, 1, "a", &[("--update", "visits", &visits(rows)), ("--delete", "visits", "id 11")])
    };
    send("1,1,10,1").succeeds();
    for comment in ["trefoil: key (person, id)", "no key"] {
        alter(&network, &SCHEMA.replace("trefoil: key (id)", comment)).succeeds();
        send("1,1,10,1").succeeds();
        send("1,1,10,2").fails(2, &["other rows"]);
    }
    assert_eq!(rows(&network, "visits"), "1,1,10,1");
}

#[test]
fn a_repeat_under_another_schema_spends_the_first_try_s_token() {
    let network = Network::with_schema(SCHEMA, TWO);
    let work = network.path().join("tokens");
    let send = || {
        upload(&network, 1, &format!("a --work-dir {}", work.display()), &[("", "notes", "person,id 1,1")])
    };
    network.kill(|node| node["party"] == 1 && node["role"] == "worker");
    send().fails(3, &[]);
    assert_eq!(work.read_dir().unwrap().count(), 1);
    Ended::of(&mut network.dev("up")).succeeds();
    crate::support::eventually(|| rows(&network, "notes") == "1,1");
    alter(&network, &SCHEMA.replace("cost INT", "cost BIGINT")).succeeds();
    send().succeeds();
    assert_eq!(work.read_dir().unwrap().count(), 0);
}

#[test]
fn a_refused_try_s_token_is_spent_even_after_a_change_of_schema() {
    let network = Network::with_schema(UNIQUE_VISITS, TWO);
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1"))]).succeeds();
    let work = network.path().join("tokens");
    let name = format!("b --work-dir {}", work.display());
    let send = |option| upload(&network, 1, &name, &[(option, "visits", &visits("1,1,10,2 2,1,11,1"))]);
    network.kill(|node| node["party"] == 1 && node["role"] == "worker");
    send("").fails(3, &[]);
    Ended::of(&mut network.dev("up")).succeeds();
    alter(&network, &UNIQUE_VISITS.replace("cost INT", "cost BIGINT")).succeeds();
    send("").fails(2, &["PRIMARY KEY"]);
    send("--update").succeeds();
    assert_eq!(work.read_dir().unwrap().count(), 0, "a token stays");
}

/// Two parties lose hospital 1's list, and hospital 2 withdraws a batch of this table.
fn withdraw_beside_a_lost_list(table: &str, lines: &str, is_shared: bool) -> (Network, Ended) {
    withdraw_beside_a_list_lost_after(table, lines, is_shared, |_| ())
}

fn withdraw_beside_a_list_lost_after(
    table: &str,
    lines: &str,
    is_shared: bool,
    first: fn(&Network),
) -> (Network, Ended) {
    let network = Network::with_schema(SCHEMA, TWO);
    upload(&network, 1, "a", &[("", "visits", &visits("1,1,10,1 2,1,11,1 3,1,12,1"))]).succeeds();
    upload(&network, 2, "wrong", &[("", table, lines)]).succeeds();
    if is_shared {
        upload(&network, 1, "shared", &[("", table, lines)]).succeeds();
    }
    // After one rewrite, the next is not due for days.
    withdraw(&network, "--name first --wait", "person 1").succeeds();
    let uploads = network.path().join("party-1/store/uploads");
    let folders = || Vec::from_iter(uploads.read_dir().unwrap().map(|it| it.unwrap().file_name()));
    let before = folders();
    withdraw(&network, "--name second", "person 2").succeeds();
    let list = Vec::from_iter(folders().into_iter().filter(|it| !before.contains(it)));
    first(&network);
    for lost in list {
        lose_at_two_parties(&network, &[&format!("uploads/{}", lost.display())]);
    }
    assert_eq!(Ended::of(&mut network.client("batches", "hospital-1")).code, Some(3));
    let ended = Ended::of(&mut network.client("withdraw --batch wrong", "hospital-2"));
    (network, ended)
}

#[test]
fn a_lost_list_holds_up_only_the_merges_that_read_it() {
    let (network, ended) = withdraw_beside_a_lost_list("visits", &visits("4,2,10,1"), false);
    ended.succeeds();
    assert_eq!(rows(&network, "visits"), "3,1,12,1");
}

#[test]
fn a_lost_list_holds_up_no_withdrawal_from_a_table_in_which_its_hospital_has_no_rows() {
    let (network, ended) = withdraw_beside_a_lost_list("notes", "person,id 4,1", false);
    ended.succeeds();
    assert_eq!([rows(&network, "visits"), rows(&network, "notes")], ["3,1,12,1", ""]);
}

#[test]
fn a_lost_list_holds_up_no_withdrawal_by_a_hospital_with_most_rows() {
    let many = Vec::from_iter((0..5000).map(|id| format!("4,2,{id},1"))).join(" ");
    let (network, ended) = withdraw_beside_a_lost_list("visits", &visits(&many), false);
    ended.succeeds();
    assert_eq!(rows(&network, "visits"), "3,1,12,1");
}

#[test]
fn a_lost_list_holds_up_no_withdrawal_from_a_shared_table_once_its_patients_are_erased() {
    let erase = |network: &Network| _ = withdraw(network, "--name second --wait", "person 2").succeeds();
    let (network, ended) = withdraw_beside_a_list_lost_after("notes", "person,id 1,1 2,2 4,3", true, erase);
    ended.succeeds();
    assert_eq!([rows(&network, "visits"), rows(&network, "notes")], ["3,1,12,1", "4,3"]);
}

#[test]
#[should_panic(expected = "stays pending")]
fn known_issue_a_lost_list_holds_up_a_withdrawal_from_a_shared_table_without_hospitals() {
    withdraw_beside_a_lost_list("notes", "person,id 4,1", true).1.succeeds();
}

#[test]
fn no_deleted_row_comes_back_once_its_unique_key_is_taken() {
    let network = Network::with_schema(UNIQUE_VISITS, TWO);
    let send = |name, option, lines: &str| upload(&network, 1, name, &[(option, "visits", lines)]);
    let undo = || Ended::of(&mut network.client("withdraw --batch gone", "hospital-1"));
    send("a", "", &visits("1,1,10,1 2,1,11,1")).succeeds();
    send("gone", "--delete", "id 10 11").succeeds();
    send("b", "", &visits("3,1,10,2")).succeeds();
    undo().fails(2, &["cannot come back"]);
    send("fewer --replaces gone", "--delete", "id 11").fails(2, &["cannot come back"]);
    assert_eq!(rows(&network, "visits"), "3,1,10,2");

    send("c", "--update", &visits("3,1,10,2")).succeeds();
    undo().succeeds();
    assert_holds(&network, "visits", "2,1,11,1 3,1,10,2");
}

/// See journal/bugs/U12.
#[test]
fn a_schema_gains_a_key_only_once_no_stored_rows_share_it() {
    let network = Network::with_schema(SCHEMA, TWO);
    let send =
        |hospital, name, option, rows| upload(&network, hospital, name, &[(option, "visits", &visits(rows))]);
    let run = |line| Ended::of(&mut network.client(line, "hospital-1"));
    send(1, "a", "", "1,1,10,1").succeeds();
    send(1, "b", "", "1,1,10,2").succeeds();
    // Another hospital's rows, and those that are withdrawn or have opted out, do not count.
    send(2, "a", "", "1,2,10,1 9,2,10,1").succeeds();
    let list = network.write("list.csv", "person\n9\n");
    Ended::of(network.client("withdraw", "hospital-2").arg("--patients").arg(list)).succeeds();
    send(2, "wrong", "", "1,2,10,2").succeeds();
    Ended::of(&mut network.client("withdraw --batch wrong", "hospital-2")).succeeds();

    let keyed = SCHEMA.replacen(", id INT NOT NULL, cost", ", id INT NOT NULL UNIQUE, cost", 1);
    let refused = alter(&network, &keyed);
    assert!(!refused.stderr.contains("hospital 2"), "{}", refused.stderr);
    refused.fails(3, &["rows of hospital 1 share"]);
    // The other two parties still know why, once the proposer has forgotten.
    network.kill(|node| node["party"] == 0);
    Ended::of(&mut network.dev("up")).succeeds();
    eventually(|| Ended::of(&mut network.client("status", "auditor")).stdout.contains("hospital 1 share"));
    send(2, "night", "", "1,2,11,1").succeeds();
    send(1, "fix", "--update", "1,1,10,3").succeeds();
    eventually(|| alter(&network, &keyed).code == Some(0));

    send(1, "c", "", "2,1,10,4").fails(2, &["UNIQUE"]);
    run("withdraw --batch fix").fails(2, &["cannot come back"]);
    assert_holds(&network, "visits", "1,1,10,3 1,2,10,1 1,2,11,1");
}

#[test]
fn a_batch_that_is_refused_for_a_key_leaves_no_shares() {
    let network = Network::with_schema(SCHEMA, TWO);
    let send =
        |name, rows| upload(&network, 1, name, &[("", "people", &format!("person,hospital_id {rows}"))]);
    let filled_folders = |party| {
        let folders = network.path().join(format!("party-{party}/store/uploads")).read_dir().unwrap();
        folders.filter_map(|it| it.unwrap().path().read_dir().ok()?.next()).count()
    };
    send("a", "1,1").succeeds();
    send("b", "1,1 2,1").fails(2, &["PRIMARY KEY"]);
    eventually(|| [0, 1, 2].map(filled_folders) == [1; 3]);
}

#[test]
fn an_update_may_repeat_a_part_of_the_table_s_last_batch() {
    let network = Network::with_schema(UNIQUE_VISITS, TWO);
    let send = |name, [old, new]: [&str; 2]| {
        upload(
            &network,
            1,
            name,
            &[("--update", "visits", &visits(old)), ("--update", "visits", &visits(new))],
        )
    };
    send("a", ["1,1,10,1", "2,1,11,1"]).succeeds();
    send("b", ["1,1,10,1", "2,1,11,2"]).succeeds();
    send("c", ["1,1,10,3", "2,1,11,2"]).succeeds();
    send("d", ["1,1,10,1", "2,1,11,4"]).fails(2, &["looks stale"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,3 2,1,11,2");
}

#[test]
fn an_unchanged_correction_may_come_beside_a_fresh_one_only_if_it_changes_no_row() {
    let network = Network::with_schema(SCHEMA, TWO);
    let part = visits("2,1,20,1");
    for (name, unchanged, shared_key) in
        [("a", ("--delete", "visits", "id 12"), 12), ("b", ("--update", "visits", &*part), 20)]
    {
        let send = |night: u32, id: u32| {
            let fresh = visits(&format!("{shared_key},1,{id},{night}"));
            upload(&network, 1, &format!("{name}{night}"), &[unchanged, ("--update", "visits", &fresh)])
        };
        (1..=3).for_each(|night| _ = send(night, 10).succeeds());
        if unchanged.0 == "--delete" {
            send(4, shared_key).succeeds();
            send(5, 10).fails(2, &["looks stale"]);
        } else {
            send(4, shared_key).fails(2, &["looks stale"]);
        }
    }
    // As an update, it would take out the older row of its key.
    let (added, deletion) = (visits("3,1,20,1"), |keys| ("--delete", "visits", keys));
    upload(&network, 1, "c", &[("", "visits", &added), deletion("id 98")]).succeeds();
    upload(&network, 1, "d", &[("--update", "visits", &added), deletion("id 99")]).fails(2, &["looks stale"]);
    assert_eq!(rows(&network, "visits"), "12,1,12,4 2,1,20,1 20,1,10,3 3,1,20,1");
}

/// See journal/bugs/B3771.
#[test]
fn an_upload_s_own_waiting_try_does_not_make_it_stale() {
    let network = Network::with_schema(SCHEMA, TWO);
    let update = |name, row| upload(&network, 1, name, &[("--update", "visits", &visits(row))]);
    update("sunday", "1,1,10,1").succeeds();
    update("monday", "1,1,10,2").succeeds();
    network.kill(|node| node["party"] == 1 && node["role"] == "worker");
    for _try in 0..2 {
        update("tuesday", "1,1,10,2").fails(3, &[]);
    }
    update("tuesday", "1,1,10,1").fails(2, &["batch \"sunday\"", "looks stale"]);
}

/// See journal/bugs/L3770.
#[test]
fn an_unchanged_update_is_stale_once_the_key_has_changed() {
    let network = Network::with_schema(&SCHEMA.replace("key (id)", "key (person, id)"), TWO);
    upload(&network, 1, "all", &[("", "visits", &visits("1,1,10,1 2,1,10,2"))]).succeeds();
    let update = |name| upload(&network, 1, name, &[("--update", "visits", &visits("1,1,10,5"))]);
    update("monday").succeeds();
    alter(&network, SCHEMA).succeeds();
    update("tuesday").fails(2, &["looks stale"]);
    assert_eq!(rows(&network, "visits"), "1,1,10,5 2,1,10,2");
}

/// See journal/bugs/W3681.
#[test]
fn two_files_of_one_batch_have_the_same_rows_only_if_that_is_meant() {
    let network = Network::with_schema(SCHEMA, TWO);
    let [part, copy] = ["1,1,10,1 2,1,11,1", "2,1,11,1 1,1,10,1"].map(visits);
    let send = |name, [first, second]: [&str; 2]| {
        upload(&network, 1, name, &[(first, "visits", &part), (second, "visits", &copy)])
    };
    for options in [["", ""], ["", "--update"], ["--update"; 2]] {
        send("a", options).fails(2, &["1.csv has just the rows of", "0.csv"]);
    }
    for name in ["a --allow-duplicates", "a"] {
        send(name, ["", ""]).succeeds();
    }
    upload(&network, 1, "b", &[("--delete", "visits", "id 11"); 2]).succeeds();
    assert_eq!(rows(&network, "visits"), "1,1,10,1 1,1,10,1");
}

#[test]
fn batches_that_are_refused_for_a_key_leave_room_for_others() {
    let network = Network::with_schema(
        "CREATE TABLE t (person BIGINT NOT NULL, id INT PRIMARY KEY); CREATE INDEX ON t (person);",
        TWO,
    );
    let send =
        |n: u32, id: u32| upload(&network, 1, &format!("b{n}"), &[("", "t", &format!("person,id {n},{id}"))]);
    send(0, 0).succeeds();
    (1..=130).for_each(|n| send(n, 0).fails(2, &["PRIMARY"]));
    send(200, 1).succeeds();
}

#[test]
fn a_stale_update_takes_no_other_row_of_a_shared_key() {
    let network = Network::with_schema(
        "CREATE TABLE t (person BIGINT NOT NULL, id INT NOT NULL, n INT); CREATE INDEX ON t (person);
        COMMENT ON TABLE t IS 'trefoil: key (id)';",
        TWO,
    );
    let send =
        |name, new| upload(&network, 1, name, &[("--update", "t", "person,id,n 1,5,1"), ("", "t", new)]);
    send("monday", "person,id,n 1,5,2").succeeds();
    send("tuesday", "person,id,n 1,6,3").fails(2, &["looks stale"]);
}

#[test]
fn a_batch_that_is_in_is_sent_again_while_another_upload_has_the_work_folder() {
    let site = crate::restores::founded(None);
    let folder = std::fs::File::open(site.folder.path().join("work")).unwrap();
    folder.lock().unwrap();
    site.ok("upload --profile 1 --work-dir work --batch one visits=visits.csv");
}
