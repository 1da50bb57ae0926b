//! Only a person's answer to this very restore counts.

use super::*;

const NIGHTLY: &str = "upload --batch NAME --refresh --opt-outs FILE TABLE=FILE";

/// See journal/bugs/S5100.
#[test]
fn neither_a_scheduled_refresh_nor_an_earlier_code_answers_a_restore() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.back_up();
    it.withdraw("1", "out", "7");
    let mut earlier = None::<String>;
    for _ in 0..2 {
        it.go_back();
        it.present("5,1 6,1 7,1", "");
        let nightly = it.filled_in("1", NIGHTLY);
        _ = ["office", "1"].map(|machine| it.is_refused(machine, &nightly, "--answer"));
        earlier.inspect(|answer| _ = it.is_refused("1", answer, "not the code"));
        it.assert_awaited("1,2");

        it.present("5,1 6,1 7,1", "7");
        let answer = it.filled_in("1", REFRESH);
        (0..2).for_each(|_| _ = it.act("1", &answer));
        it.is_refused("1", &answer.replace("--batch ", "--batch next-"), "leave --answer out");
        earlier = Some(answer);
    }
    it.reopen();
    it.present("5,1 6,2 7,1", "");
    it.take("1", NIGHTLY);
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,2", "5,1 6,1"]);
}

/// Two parties have lost the shares of the list `out`, which has yet to take patient 6 out of a retained batch.
fn with_an_unerased_list_lost() -> (Hospital, String) {
    let mut it = Hospital::start(VISITS);
    it.withdraw("1", "first", "5");
    let kept = it.keep();
    it.back_up();
    it.write_patients("out.csv", "6");
    it.act("1", "withdraw --name out --patients out.csv");
    it.two_go_back();
    eventually(|| {
        steps_in(&Ended::of(&mut it.site.command("batches --profile 1")).stderr)
            .concat()
            .contains("--end-list=out")
    });
    (it, kept)
}

/// See journal/bugs/S5102.
#[test]
fn an_answer_takes_the_place_of_a_lost_list_in_retained_snapshots_erasures_and_backups() {
    let (mut it, kept) = with_an_unerased_list_lost();
    // The list that is sound stays in force.
    it.present("5,1 6,1 7,1 8,1", "6");
    it.act("1", "confirm --last-sent out");
    let plain = it.filled_in("1", &ending("out").replace(" --answer CODE", ""));
    it.is_refused("1", &plain, "--answer");
    let answer = it.filled_in("1", &ending("out"));
    it.act("1", &answer);
    it.reopen();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["7,1 8,1", "7,1"]);
    it.withdraw("1", "later", "7");
    assert_eq!([it.rows(), it.rows_in(&kept)], ["8,1", ""]);
    eventually(|| it.has_whole_backups());
}

/// See journal/bugs/S5102.
#[test]
fn a_hospital_that_no_longer_knows_a_lost_list_s_patients_gives_its_retained_snapshots_up() {
    let (mut it, kept) = with_an_unerased_list_lost();
    it.present("6,2 7,1", "");
    let answer = it.filled_in("1", &format!("{} --give-up-snapshots", ending("out")));
    assert_eq!(steps_in(&it.act("1", &answer)), ["withdraw --batch=history"]);
    it.follow("1", &["withdraw --batch=history"]);
    it.reopen();
    assert_eq!(it.rows(), "6,2 7,1");
    assert!(it.rows_in(&kept).starts_with("exit 2"));
    eventually(|| it.has_whole_backups());
}

/// See journal/bugs/B5620.
#[test]
fn a_retained_snapshot_whose_superseded_batch_is_lost_is_not_said_to_be_made_again() {
    let mut it = Hospital::start(VISITS);
    it.back_up();
    it.upload("1", "night", "8,1");
    let kept = it.keep();
    it.two_go_back();
    it.present("5,1 6,1 7,1 8,1", "7");
    let listed = || unwrapped(&Ended::of(&mut it.site.command("batches --profile 1")).stderr);
    eventually(|| listed().contains("can no longer be made again"));
    it.take("1", REFRESH);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 8,1");
    assert!(it.rows_in(&kept).starts_with("exit 2") && it.rows_in(&kept).contains("cannot be made again"));
}

/// The machine `1` has the receipt of a lost list, and the office has stated an earlier change.
fn reopened_on_a_wrong_statement(lost: impl Fn(&Hospital)) -> (Hospital, String) {
    let mut it = Hospital::start(VISITS);
    it.upload("2", "theirs", "20,1");
    let kept = it.keep();
    it.back_up();
    lost(&it);
    it.go_back();
    it.act("office", "confirm --last-sent history");
    it.act("2", "confirm --last-sent theirs");
    it.reopen_with("");
    assert_eq!(it.rows(), "5,1 6,1 7,1 20,1");
    (it, kept)
}

/// See journal/bugs/U2.
#[test]
fn a_loss_that_is_reported_after_reopen_stops_queries_until_the_hospital_answers_or_is_left_out() {
    let (mut it, kept) = reopened_on_a_wrong_statement(|it| it.withdraw("1", "out", "7"));
    assert_eq!(it.advice("1"), [REFRESH]);
    for options in [String::new(), format!("--snapshot {kept}")] {
        let (code, said) = it.try_query(&options);
        assert!(code == Some(3) && said.contains("rows of hospital 1"), "{said}");
    }
    let status = Ended::of(&mut it.site.command("status --profile ada"));
    assert!(status.code == Some(3) && status.stdout.contains("--without-hospitals"), "{status:?}");
    assert!(!it.site.expect("batches --json --profile office", 4, "").contains("superseded_in"));

    it.reopen_with("--without-hospitals 1");
    assert_eq!(it.rows(), "20,1");
    it.present("5,1 6,1 7,1", "7");
    it.follow("office", &[REFRESH]);
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,1 20,1"; 2]);
}

/// See journal/bugs/U4.
#[test]
fn a_new_list_under_the_name_of_a_lost_and_ended_one_stays_in_force() {
    let (mut it, kept) = reopened_on_a_wrong_statement(|it| {
        it.withdraw("1", "out", "7");
        it.act("1", "withdraw --batch out");
    });
    it.withdraw("office", "out", "5");
    it.present("5,1 6,1 7,2", "7");
    it.follow("1", &[REFRESH]);
    it.take_patient_7_back();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["6,1 7,2 20,1", "6,1 20,1"]);
}

#[test]
fn a_party_that_has_not_heard_of_an_answer_learns_of_it_from_the_other_two() {
    let mut it = Hospital::start(VISITS);
    it.back_up();
    it.withdraw("1", "out", "7");
    it.upload("office", "night", "8,1");
    it.go_back();
    it.present("5,1 6,1 7,1 8,1", "7");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!(it.rows(), "5,1 6,1 8,1");
    for party in 0..2 {
        crate::restores::offline(&mut it.site, &format!("rm -r store-{party} catalog-{party}"));
        // The office reports its old loss for the first time.
        ["1", "office"].iter().for_each(|machine| assert!(!it.act(machine, "batches").contains("trefoil")));
        it.site.ok("status --profile ada");
    }
    assert_eq!(it.rows(), "5,1 6,1 8,1");
}

/// See journal/bugs/S5581.
#[test]
fn no_answer_that_names_nobody_passes_for_a_lost_list() {
    let mut it = Hospital::start(VISITS);
    let kept = it.keep();
    it.back_up();
    it.withdraw("1", "out", "7");
    it.go_back();
    it.present("5,1 6,1 7,1", "");
    // This machine has no receipt of the list.
    it.take("office", REFRESH);
    assert_eq!(it.advice("1"), [REFRESH]);
    let answer = it.filled_in("1", REFRESH);
    it.is_refused("1", &answer, "sent under the names \"out\"");
    it.present("5,1 6,1 7,1", "7");
    it.follow("1", &[REFRESH]);
    it.reopen();
    assert_eq!([it.rows(), it.rows_in(&kept)], ["5,1 6,1"; 2]);
}

/// See journal/bugs/S5581.
#[test]
fn nor_for_one_that_the_operators_have_ended() {
    let mut it = Hospital::start(VISITS);
    it.back_up();
    it.withdraw("1", "out", "7");
    it.two_go_back();
    it.act("2", "confirm --nothing-sent");
    it.reopen_with("--without-hospitals 1");
    assert_eq!(it.rows(), "");
    it.present("5,1 6,1 7,1", "");
    let answer = it.filled_in("1", REFRESH);
    it.is_refused("1", &answer, "sent under the names \"out\"");
    it.present("5,1 6,1 7,1", "7");
    it.follow("1", &[REFRESH]);
    assert_eq!(it.rows(), "5,1 6,1");
}

/// See journal/bugs/X5582.
#[test]
fn a_new_key_does_not_wait_for_an_answer_that_needs_its_schema() {
    for has_receipt in [true, false] {
        let mut it = Hospital::start(&with_claims("payer"));
        it.upload("1", "again", "5,2");
        it.back_up();
        present_claims(&mut it);
        let refresh =
            |machine: &str| _ = it.act(machine, &format!("upload --batch clean --refresh {}", it.export));
        if has_receipt {
            refresh("1")
        } else {
            it.interrupted(refresh)
        }
        it.install(&with_claims("member").replace("x INT", "x INT, UNIQUE (person)"));
        it.await_schema();
        it.go_back();
        let status = || Ended::of(&mut it.site.command("status --profile ada")).stdout;
        eventually(|| status().contains("it has to run `trefoil batches` first"));
        it.act("2", "confirm --nothing-sent");
        match has_receipt {
            true => assert_eq!(it.advice("1"), [REFRESH]),
            false => it.reopen_with("--without-hospitals 1"),
        }
        eventually(|| !status().contains("another schema"));
        it.follow("1", &[REFRESH]);
        if has_receipt {
            it.reopen_with("");
        }
        assert_eq!([it.rows(), it.ask("SELECT member FROM claims", "")], ["5,1 6,1", "9"]);
    }
}

/// See journal/bugs/S6120.
#[test]
fn steps_stay_due_while_all_parties_replace_their_disks() {
    let mut it = Hospital::start(VISITS);
    it.upload("1", "faulty", "8,1");
    let kept = it.keep();
    it.back_up();
    it.act("1", "withdraw --batch faulty");
    it.withdraw("2", "out", "20");
    shell(&it.site, "rm -r 2.notes");
    it.go_back();
    it.present("5,1 6,1 7,1", "");
    it.take("1", REFRESH);
    it.reopen_with("--without-hospitals 1,2");
    assert_eq!(it.rows(), "5,1 6,1 7,1");
    for party in 0..3 {
        crate::restores::offline(&mut it.site, &format!("rm -r store-{party} catalog-{party}"));
        eventually(|| it.site.run("status --profile ada").0 == 0);
    }
    let (_, said) = it.try_query(&format!("--snapshot {kept}"));
    assert!(said.contains("rows of hospital 1"), "{said}");
    it.write_visits("night.csv", "2", "20,1");
    it.is_refused("2", "upload --batch night visits=night.csv", "trefoil confirm");
    it.follow("office", &["withdraw --batch=faulty"]);
}

/// See journal/bugs/S6260.
#[test]
fn a_reported_list_of_a_hospital_without_rows_stays_due_while_all_parties_replace_their_disks() {
    let mut it = Hospital::start(VISITS);
    it.site.copy("2", "their-office");
    it.back_up();
    it.write_patients("out.csv", "20");
    it.act("their-office", "withdraw --name out --patients out.csv --allow-unmatched");
    it.go_back();
    it.act("1", "confirm --last-sent history");
    it.act("2", "confirm --nothing-sent");
    it.reopen_with("");
    assert_eq!(it.rows(), "5,1 6,1 7,1");
    assert_eq!(it.advice("their-office"), [REFRESH]);
    for party in 0..3 {
        crate::restores::offline(&mut it.site, &format!("rm -r store-{party} catalog-{party}"));
        eventually(|| it.site.run("status --profile ada").0 == 0);
    }
    it.write_visits("night.csv", "2", "20,1");
    it.is_refused("2", "upload --batch night visits=night.csv", "sent under the names \"out\"");
}

/// See journal/bugs/S6267.
#[test]
fn an_answer_that_gives_up_snapshots_does_not_pass_for_a_list_that_it_was_not_asked_about() {
    let mut it = Hospital::start(VISITS);
    it.keep();
    it.back_up();
    it.withdraw("1", "ended", "5");
    it.act("1", "withdraw --batch ended");
    it.withdraw("office", "out", "7");
    it.go_back();
    it.present("5,1 6,1 7,1", "");
    it.take("1", &format!("{REFRESH} --give-up-snapshots"));
    it.follow("1", &["withdraw --batch=history"]);
    it.reopen();
    it.present("5,1 6,1 7,1", "7");
    it.follow("office", &[REFRESH]);
    assert_eq!(it.rows(), "5,1 6,1");
}

/// See journal/bugs/U8.
#[test]
#[should_panic(expected = "the patient is back")]
fn known_issue_disk_images_undo_a_withdrawal_until_its_receipt_is_reported() {
    let mut it = Hospital::start(VISITS);
    crate::restores::offline(&mut it.site, &format!("mkdir images; cp -a {DISKS} images"));
    it.withdraw("1", "out", "7");
    crate::restores::offline(&mut it.site, &format!("rm -r {DISKS}; mv images/* ."));
    let unreported = it.rows();
    assert_eq!(it.advice("1"), [REFRESH]);
    assert_eq!(it.try_query("").0, Some(3));
    assert_ne!(unreported, "5,1 6,1 7,1", "the patient is back");
}
