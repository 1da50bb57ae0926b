//! A steward's answer to a restore.

use super::*;

/// See journal/bugs/S5580.
#[test]
fn a_study_stays_suspended_on_new_disks_until_its_steward_has_answered() {
    let network = &guarded();
    approve(network, "ended", &[]);
    await_lineages(network);
    (0..3).for_each(|party| _ = back_up(network, party));
    run(network, "steward", "steward withdraw ended", &[]).succeeds();
    wipe(network, &[0, 1, 2]);
    (0..3).for_each(|party| _ = restore(network, party).succeeds());
    reopen(network, &[0, 1, 2]);
    let replace_disks = |party| {
        wipe(network, &[party]);
        start(network);
    };
    (0..3).for_each(replace_disks);
    ask(network, "query", &[MOST]).fails(3, &["suspended"]);
    let code = code_in(&run(network, "steward", "steward confirm", &[]).stderr).unwrap();
    run(network, "steward", "steward confirm", &["--answer", &code]).succeeds();
    replace_disks(0);
    ask(network, "query", &[MOST]).succeeds();
}
