//! Votes while parties change their keys.

use super::{RELEASES, later_program, *};
use crate::restores::{founded, offline, shell};
use crate::support::site::{COUNT, Site};

/// Its nodes are started with the earlier program, and the later release is finalized.
fn switched() -> (Site, String) {
    let mut site = founded(None);
    site.environment.push(("TREFOIL_RELEASES", RELEASES.to_owned()));
    site.ok("upgrade install");
    let install =
        format!("{} upgrade install --releases {RELEASES}", later_program(site.folder.path()).display());
    let new = shell(&site, &install).trim().to_owned();
    offline(&mut site, "");
    for step in ["activate", "finalize"] {
        let vote = |p| site.run(&format!("upgrade {step} {new} --config coordinator-{p}"));
        eventually(|| [0, 1, 2].map(vote).iter().all(|(code, _)| *code == 0));
    }
    let status = |p| site.ok(&format!("upgrade status --config coordinator-{p}"));
    let in_force = format!("In force: {new}, storing format {}", Release::own().stored + 1);
    eventually(|| (0..3).all(|p| status(p).contains(&in_force)));
    (site, new)
}

fn hand_out_the_next_file(site: &mut Site) {
    site.agree("--min-cell 0");
    for party in 0..3 {
        _ = ["coordinator", "worker"].map(|role| site.start(party, role));
    }
    site.certify("ada", [9; 3]);
}

#[test]
fn a_party_that_has_lost_its_disks_and_its_keys_joins_the_finalized_release() {
    let (mut site, new) = switched();
    site.nodes.values_mut().for_each(crate::support::site::stop);
    shell(&site, "rm -r keys-1 store-1 catalog-1 coordinator-1 worker-1");
    site.publish(1, &format!("init --party 1 {} --keys keys-1 --lost-from network", site.addresses(1)));
    site.publish(1, "retire --keys keys-1 --last-snapshot 2");
    hand_out_the_next_file(&mut site);
    site.ok(&format!("upgrade finalize {new} --config coordinator-1"));
    site.expect(&format!("{COUNT} ada"), 0, "n\n3\n");
}

#[test]
fn votes_count_while_two_parties_still_sign_with_the_keys_that_they_are_replacing() {
    let (mut site, _) = switched();
    site.replace_keys();
    site.publish(0, &format!("init --party 0 {} --keys new-keys --replaces keys-0", site.addresses(0)));
    shell(&site, "mv new-keys keys-0");
    hand_out_the_next_file(&mut site);
    for p in 0..2 {
        site.ok(&format!(
            "party coordinator --keys keys-{p} --with-earlier-keys --network network --store store-{p} --name a \
             --revoked revoked-{p} --listen 127.0.0.1:{} --catalog catalog-{p} --out coordinator-{p}",
            site.ports[p]
        ));
    }
    offline(&mut site, "rm -r store-2 catalog-2");
    site.ok("snapshots keep --profile ada");
}
