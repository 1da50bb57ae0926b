//! Parties that come back from backups of before a switch.

use super::*;
use crate::backup::{REOPEN, await_lineages, back_up, confirm_all, operate, restore, wipe};

impl Upgrade {
    /// Starts the nodes after the restore of these `parties`.
    fn reopen(&self, parties: &[usize]) {
        std::thread::scope(|threads| {
            threads.spawn(|| self.up(&[]));
            if parties.len() > 1 {
                confirm_all(&self.network);
                parties.iter().for_each(|&party| _ = operate(&self.network, party, REOPEN).succeeds());
            }
        });
    }

    fn back_up_with_new_program(&self, party: usize) {
        let mut backup = Command::new(self.network.path().join(format!("{RELEASES}/{}/trefoil", self.new)));
        let line = format!("backup --to backup-{party} --config party-{party}/config/coordinator-0.toml");
        Ended::of(backup.args(line.split(' ')).current_dir(self.network.path())).succeeds();
    }
}

#[test]
fn no_restore_undoes_a_finalized_release_while_one_party_remembers_it() {
    let site = Upgrade::prepared(&["--workers", "1"]);
    let Upgrade { network, old, new } = &site;
    await_lineages(network);
    (0..2).for_each(|party| _ = back_up(network, party));
    site.switch_to(new);
    site.agree(&["finalize", new]);
    let is_final = |party| {
        site.operate(party, &["status"]).succeeds().contains(&format!("In force: {new}, storing format 6"))
    };
    eventually(|| (0..3).all(is_final));
    operate(network, 0, "backup --to backup-0").fails(2, &["cannot read format 6"]);

    for parties in [&[0][..], &[0, 1]] {
        wipe(network, parties);
        parties.iter().for_each(|&party| _ = restore(network, party).succeeds());
        site.reopen(parties);
        assert!(site.all_run(new) && site.count() == 1);
        site.operate(0, &["activate", old]).fails(2, &["cannot read format 6"]);
    }
    site.back_up_with_new_program(0);
}

#[test]
fn backups_that_name_a_release_which_was_rolled_back_and_deleted_can_be_restored() {
    let site = Upgrade::prepared(&["--workers", "1"]);
    let Upgrade { network, old, new } = &site;
    site.switch_to(new);
    site.upload(1).succeeds();
    await_lineages(network);
    (0..3).for_each(|party| site.back_up_with_new_program(party));
    site.switch_to(old);
    fs::remove_dir_all(network.path().join(RELEASES).join(new)).unwrap();
    // A switch is a restart, after which a party is no witness until it has caught up.
    for party in [0, 2] {
        let log = || fs::read_to_string(network.path().join(format!("party-{party}/logs/coordinator-0.log")));
        eventually(|| log().unwrap().rsplit_once("switching releases").unwrap().1.contains("can vouch"));
    }

    wipe(network, &[1]);
    restore(network, 1).succeeds();
    site.up(&[]);
    assert_eq!(site.count(), 2);

    wipe(network, &[0, 1, 2]);
    (0..3).for_each(|party| _ = restore(network, party).succeeds());
    operate(network, 0, "node --releases releases").fails(3, &[new, "not installed"]);
    let votes = network.path().join("votes");
    (0..3).for_each(|_| site.agree(&["activate", old, "--offline", votes.to_str().unwrap()]));
    site.reopen(&[0, 1, 2]);
    assert_eq!(site.count(), 2);
}
