//! What a party fetches, awaits or makes again after a loss, before it says that all is well.

use std::fs;

use crate::restores::{founded, shell};
use crate::support::eventually;

/// See journal/bugs/L3896.
#[test]
fn a_party_whose_store_is_emptied_while_it_runs_is_ready_only_with_its_shares() {
    let mut site = founded(None);
    site.ok("status --profile ada");
    let batches = shell(&site, "cd store-1; find uploads -type f ! -name '*#*'");
    let store = site.folder.path().join("store-1");

    // Without party 2, the rebuild cannot end before it is seen.
    site.nodes.get_mut("coordinator-2").map(stop);
    fs::rename(&store, site.folder.path().join("dead-disk")).unwrap();
    eventually(|| {
        let status = site.command("status --profile ada").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("no other party's disks may be replaced")
    });
    site.spawn("coordinator-2");
    site.ok("status --profile ada");
    assert!(!batches.is_empty() && batches.lines().all(|file| store.join(file).exists()));
}
