//! The open bugs of hospitals' and stewards' answers to a restore.

use super::*;

/// All three parties go back to backups from before the `change`.
fn restored_to_before(network: &Network, change: impl FnOnce()) {
    await_lineages(network);
    (0..3).for_each(|party| _ = back_up(network, party));
    change();
    wipe(network, &[0, 1, 2]);
    (0..3).for_each(|party| _ = restore(network, party).succeeds());
}

/// See journal/bugs/S5581.
#[test]
#[should_panic(expected = "the patient is back")]
fn known_issue_an_answer_that_names_nobody_passes_for_a_lost_list() {
    let network = &Network::loaded(&[]);
    network.write("list.csv", "person\n2\n");
    let withdraw = || run(network, "hospital-1", "withdraw --patients list.csv --name gone", &[]);
    restored_to_before(network, || _ = withdraw().succeeds());
    start_closed(network, 3);
    refresh(network, "present", FIRST, "");
    let last = run(network, "hospital-2", "batches --json", &[]).stdout;
    run(network, "hospital-2", &format!("confirm {}", last_change_in(&last)), &[]).succeeds();
    (0..3).for_each(|party| _ = operate(network, party, REOPEN).succeeds());
    start(network);
    assert_ne!(ask(network, "query", &[COUNT]).succeeds(), "n\n4\n", "the patient is back");
}

/// See journal/bugs/S5580.
#[test]
#[should_panic(expected = "the withdrawn study answers")]
fn known_issue_new_disks_at_all_parties_end_a_steward_s_suspension() {
    let network = &guarded();
    approve(network, "ended", &[]);
    restored_to_before(network, || _ = run(network, "steward", "steward withdraw ended", &[]).succeeds());
    reopen(network, &[0, 1, 2]);
    ask(network, "query", &[MOST]).fails(3, &["suspended"]);
    for party in 0..3 {
        wipe(network, &[party]);
        start(network);
    }
    assert_ne!(ask(network, "query", &[MOST]).code, Some(0), "the withdrawn study answers");
}
