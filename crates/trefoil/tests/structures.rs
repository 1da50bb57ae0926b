//! The structures of a network that 2fc72f49 began, before and after `finalize`.

use std::collections::BTreeSet;

use trefoil_store::{Entry, Manifest, decode};
use trefoil_wire::Release;

use crate::releases::finalize;
use crate::rich_release::{answers_alike, started};
use crate::support::aged::shell;
use crate::support::site::Site;
use crate::support::{Ended, eventually};

fn newest(site: &Site) -> Manifest {
    let files = site.folder.path().join("store-0/log").read_dir().unwrap().flatten();
    let entries = files.filter_map(|file| decode::<Entry>(&std::fs::read(file.path()).ok()?));
    let entries = entries.filter(|entry| !entry.snapshot.change.keeps_manifest);
    Manifest::clone(&entries.max_by_key(|entry| entry.snapshot.parent.number).unwrap().snapshot.manifest)
}

/// The files of a snapshot's objects at party 0.
fn files_of(manifest: &Manifest) -> BTreeSet<String> {
    manifest
        .datasets
        .iter()
        .flat_map(|it| it.objects_of_party(0))
        .map(|(_, id)| format!("store-0/{id}"))
        .collect()
}

#[test]
fn a_night_before_finalize_stores_no_structure() {
    let site = started("2fc72f49");
    site.write("night.csv", "person,day,ward,code,cost\n4,2024-01-14,icu,1,7\n");
    site.ok("upload --profile 1 --work-dir work-1 --batch night visits=night.csv");
    let Manifest { sizes, datasets, .. } = newest(&site);
    assert_eq!((sizes.structures, sizes.unread), Default::default());
    assert_eq!(datasets.len(), sizes.table_groups.len());
    answers_alike(&site);
}

/// See journal/bugs/B4882.
#[test]
fn an_upload_waits_for_a_party_that_is_slow_to_hear_of_finalize() {
    let site = started("2fc72f49");
    let vote = |p| site.ok(&format!("upgrade finalize {} --config coordinator-{p}", Release::own()));
    let has_logged = |p, words| site.read(&format!("coordinator-{p}.log")).contains(words);
    let votes_at_0 = || shell(&site, "ls store-0/records/releases 2>/dev/null || true");
    let before = votes_at_0();
    vote(2);
    eventually(|| votes_at_0() != before);
    // Party 2 has shown its own vote, and can store no other.
    site.harm(|| shell(&site, "cd store-2/records; mv releases ../../votes; touch releases"));
    [0, 1].into_iter().for_each(|p| _ = vote(p));
    eventually(|| vote(0).contains(&format!("storing format {}", Release::own().stored)));

    site.write("night.csv", "person,day,ward,code,cost\n4,2024-01-14,icu,1,7\n");
    let mut upload = site.command("upload --profile 1 --work-dir work-1 --batch night visits=night.csv");
    let upload = std::thread::spawn(move || Ended::of(&mut upload));
    eventually(|| upload.is_finished() || has_logged(0, "merges wait until"));
    shell(&site, "rm store-2/records/releases");
    upload.join().unwrap().succeeds();
}

#[test]
fn finalize_alone_brings_structures_which_are_repaired_and_erased_like_any_timeline() {
    let site = started("2fc72f49");
    assert_ne!(newest(&site).sizes.unread, Default::default());
    finalize(&site);
    eventually(|| !newest(&site).sizes.structures.is_empty());

    let manifest = newest(&site);
    let exists = |file: &String| site.folder.path().join(file).exists();
    let datasets = manifest.sizes.structures.iter().flat_map(|it| it.datasets(&manifest.sizes));
    let mut lost = Vec::new();
    for (number, _) in datasets {
        let (_, object) = manifest.datasets[number].objects_of_party(0).next().unwrap();
        shell(&site, &format!("rm store-0/{object}"));
        lost.push(format!("store-0/{object}"));
    }
    // The objects that these queries do not read wait for the next scrub.
    answers_alike(&site);
    eventually(|| lost.iter().any(exists));

    site.write("leaving.csv", "person\n7\n");
    site.ok("withdraw --profile 1 --work-dir work-1 --name leaving --patients leaving.csv --wait");
    assert!(!files_of(&manifest).iter().any(exists));
    assert_eq!(newest(&site).sizes.structures.len(), manifest.sizes.structures.len());
}
