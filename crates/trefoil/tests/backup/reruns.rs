//! A backup or a restore that follows an earlier one.

use super::*;

const BACK_UP: &str = "backup --to backup-1";

#[test]
fn no_backup_drops_a_lease_or_an_audit_record_that_only_the_last_one_has() {
    for (command, words, lost) in [("query", &[COUNT][..], "audit"), ("snapshots keep", &[], "certified")] {
        let network = Network::loaded(&[]);
        network.kill(|node| node["party"] == 1);
        shell(&network, "mkdir image; cp -a party-1/store party-1/catalog image");
        start(&network);
        ask(&network, "query", &[COUNT]).succeeds();
        run(&network, "researcher", command, words).succeeds();
        back_up(&network, 1);
        wipe(&network, &[1]);
        shell(&network, "mv image/* party-1");
        operate(&network, 1, BACK_UP).fails(2, &[lost]);
        operate(&network, 1, &format!("{BACK_UP} --accept-loss")).succeeds();
        back_up(&network, 1);
    }
}

#[test]
fn backups_go_on_once_the_audit_log_is_repaired() {
    for fills_a_page in [false, true] {
        let network = Network::loaded(&[]);
        network.kill(|node| node["party"] == 1);
        shell(&network, "mkdir image; cp -a party-1/store party-1/catalog image");
        start(&network);
        let has_a_page = || !shell(&network, "ls party-1/store/audit/*/content || true").is_empty();
        ask(&network, "query", &[COUNT]).succeeds();
        while fills_a_page && !has_a_page() {
            ask(&network, "query", &[COUNT]).succeeds();
        }
        back_up(&network, 1);
        wipe(&network, &[1]);
        shell(&network, "mv image/* party-1");
        operate(&network, 1, BACK_UP).fails(2, &["audit"]);
        start(&network);
        eventually(|| run(&network, "auditor", "audit", &[]).code == Some(0));
        eventually(|| operate(&network, 1, BACK_UP).code == Some(0));
    }
}

#[test]
fn each_loss_of_shares_is_accepted_once() {
    let network = Network::loaded(&[]);
    network.kill(|node| node["party"] == 1);
    for folder in ["timelines", "uploads"] {
        shell(&network, &format!("rm -rf party-1/store/{folder} backup-1/{folder}"));
        operate(&network, 1, BACK_UP).fails(3, &["missing"]);
        operate(&network, 1, &format!("{BACK_UP} --accept-loss")).succeeds();
        (0..2).for_each(|_| _ = back_up(&network, 1));
    }
}

#[test]
fn a_finished_restore_outlasts_a_late_mark_and_can_be_run_again_until_a_node_starts() {
    let network = Network::loaded(&[]);
    await_lineages(&network);
    back_up(&network, 1);
    wipe(&network, &[1]);
    (0..2).for_each(|_| _ = restore(&network, 1).succeeds());
    shell(
        &network,
        "cd party-1/store/owner; for mark in restored-*; do cp $mark restoring-${mark#restored-}; done",
    );
    start(&network);
    restore(&network, 1).fails(2, &["overwrites nothing"]);
}
