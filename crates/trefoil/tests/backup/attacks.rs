//! Withdrawals, leases and saved tables that come between two backups, or between a backup and its restore.

use super::*;

#[test]
fn a_lease_on_withdrawn_rows_neither_stops_backups_nor_keeps_those_rows_in_them() {
    let network = Network::loaded(&[]);
    network.write("list.csv", "person\n1\n");
    let timelines = || shell(&network, "ls backup-1/timelines");
    for (hospital, words) in
        [("hospital-1", &["--patients", "list.csv", "--wait"][..]), ("hospital-2", &["--batch", "first"])]
    {
        run(&network, "researcher", "snapshots keep", &[]).succeeds();
        back_up(&network, 1);
        let before = timelines();
        run(&network, hospital, "withdraw", words).succeeds();
        back_up(&network, 1);
        assert!(timelines().lines().all(|folder| !before.contains(folder)), "{before}\n{}", timelines());
    }
}

#[test]
fn a_restored_party_erases_what_was_withdrawn_after_its_backup() {
    let network = Network::loaded(&[]);
    run(&network, "researcher", "snapshots keep", &[]).succeeds();
    await_lineages(&network);
    back_up(&network, 1);
    let before = shell(&network, "cd backup-1; ls -d uploads/* timelines/*");
    run(&network, "hospital-2", "withdraw", &["--batch", "first"]).succeeds();
    network.write("list.csv", "person\n1\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv", "--wait"]).succeeds();

    wipe(&network, &[1]);
    restore(&network, 1).succeeds();
    start(&network);
    assert_count(&network, 1);
    eventually(|| {
        let files = shell(&network, "find party-1/store -type f || true");
        before.lines().all(|folder| !files.contains(folder))
    });
}

#[test]
fn a_saved_table_whose_record_is_restored_without_its_shares_is_made_again() {
    let network = Network::loaded(&[]);
    let count = || ask(&network, "query", &["SELECT COUNT(*) AS n FROM cohort"]).succeeds();
    ask(&network, "query", &["CREATE TABLE cohort AS SELECT DISTINCT person FROM visits"]).succeeds();
    assert_eq!(count(), "n\n3\n");
    await_lineages(&network);
    (0..3).for_each(|party| _ = back_up(&network, party));
    for parties in [&[1][..], &[0, 1, 2]] {
        wipe(&network, parties);
        parties.iter().for_each(|&party| _ = restore(&network, party).succeeds());
        if parties.len() > 1 {
            reopen(&network, parties);
        }
        start(&network);
        assert_eq!(count(), "n\n3\n");
    }
}

/// See journal/bugs/K1820. A corrupt party 2 could act as if it had gone back.
#[test]
fn a_party_that_comes_back_from_an_image_of_its_disks_is_no_witness() {
    let network = Network::loaded(&[]);
    await_lineages(&network);
    back_up(&network, 0);
    network.kill(|node| node["party"] != 0);
    shell(
        &network,
        "for it in 1 2; do mkdir image-$it; cp -a party-$it/store party-$it/catalog image-$it; done",
    );
    start(&network);
    network.write("list.csv", "person\n1\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv", "--name", "gone"]).succeeds();
    let without = ask(&network, "query", &[COUNT]).succeeds();

    wipe(&network, &[0, 1, 2]);
    shell(&network, "for it in 1 2; do mv image-$it/* party-$it; done");
    restore(&network, 0).succeeds();
    start_closed(&network, 1);
    ask(&network, "query", &[COUNT]).fails(3, &["image of its disks", "trefoil reopen"]);
    assert_eq!(run(&network, "hospital-1", "batches", &[]).code, Some(4));
    operate(&network, 0, &format!("{REOPEN} --others-kept-their-disks")).fails(2, &["answer: 1."]);
    refresh(&network, "present", FIRST, "1\n");
    run(&network, "hospital-2", "confirm --last-sent first", &[]).succeeds();
    operate(&network, 0, REOPEN).succeeds();
    start(&network);
    assert_eq!(ask(&network, "query", &[COUNT]).succeeds(), without);
}

#[test]
fn a_start_on_empty_disks_before_the_restore_costs_no_witness() {
    let network = Network::loaded(&[]);
    await_lineages(&network);
    back_up(&network, 0);
    wipe(&network, &[0]);
    start(&network);
    eventually(|| shell(&network, "cat party-[12]/logs/coordinator-0.log").matches("can vouch").count() == 4);
    wipe(&network, &[0]);
    restore(&network, 0).succeeds();
    start(&network);
    assert_count(&network, 4);
}

#[test]
fn an_operator_s_word_spares_the_hospitals_only_if_both_other_parties_have_their_disks() {
    let network = Network::loaded(&[]);
    let on_trust =
        |party| operate(&network, party, &format!("{REOPEN} --others-kept-their-disks")).succeeds();
    await_lineages(&network);
    (0..2).for_each(|party| _ = back_up(&network, party));
    wipe(&network, &[0]);
    network.kill(|node| node["party"] == 1);
    restore(&network, 0).succeeds();
    start_closed(&network, 1);
    on_trust(0);
    start(&network);
    assert_count(&network, 4);

    wipe(&network, &[0, 1]);
    (0..2).for_each(|party| _ = restore(&network, party).succeeds());
    start_closed(&network, 2);
    (0..2).for_each(|party| _ = on_trust(party));
    let status = || run(&network, "auditor", "status", &[]).stdout;
    eventually(|| status().matches("`trefoil batches`: 1,2").count() == 2);

    // The party that was not restored must agree too.
    run(&network, "hospital-1", "confirm --last-sent first", &[]).succeeds();
    (0..3).for_each(|party| {
        _ = operate(&network, party, &format!("{REOPEN} --without-hospitals 2")).succeeds()
    });
    start(&network);
    assert_count(&network, 2);
}
