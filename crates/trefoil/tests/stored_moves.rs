//! The objects of a stored move, against real processes: repair, leases, backups and erasure cover them.

use std::fs;
use std::path::PathBuf;

use trefoil_store::{Dataset, Entry, decode};

use crate::backup::{back_up, reopen, restore, wipe};
use crate::orders::{JOIN, SCHEMA, upload};
use crate::support::{Ended, Network, eventually, first_of};

const FIRST_ANSWER: &str = "pairs,visits\n139999,139999\n";

fn loaded() -> Network {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    upload(&network, 1, 0..140_000, 1..141_000);
    network
}

fn ask(network: &Network, options: &str) -> String {
    Ended::of(network.client(&format!("query --format csv{options}"), "researcher").arg(JOIN)).succeeds()
}

/// The dataset of the newest snapshot's one move, and the share that has its lists.
fn newest_move(network: &Network) -> (Dataset, usize) {
    let files = fs::read_dir(network.path().join("party-0/store/log")).unwrap().flatten();
    let entries = files.filter_map(|file| decode::<Entry>(&fs::read(file.path()).ok()?));
    let entries = entries.filter(|entry| !entry.snapshot.change.keeps_manifest);
    let manifest =
        entries.max_by_key(|entry| entry.snapshot.parent.number).unwrap().snapshot.manifest.clone();
    let [moves] = Vec::from_iter(manifest.sizes.structures.iter().filter_map(|it| it.moves))[..] else {
        panic!("the snapshot has one move")
    };
    assert_eq!(manifest.datasets[moves.dataset].folder, manifest.datasets[0].folder);
    (manifest.datasets[moves.dataset].clone(), moves.holder)
}

/// The files of one share at one party.
fn files(network: &Network, moves: &Dataset, party: usize, share: usize) -> Vec<PathBuf> {
    moves.objects_of_share(share).map(|id| network.path().join(format!("party-{party}/store/{id}"))).collect()
}

/// The bytes of those files, for each party and share.
fn contents(network: &Network, moves: &Dataset) -> Vec<Vec<Option<Vec<u8>>>> {
    let of = |party, share| files(network, moves, party, share).iter().map(|it| fs::read(it).ok()).collect();
    (0..9).map(|at| of(at / 3, at % 3)).collect()
}

#[test]
fn lost_or_damaged_seeds_and_lists_are_repaired_from_their_other_holder_and_reach_no_third_party() {
    let network = loaded();
    let (moves, holder) = newest_move(&network);
    let sound = contents(&network, &moves);
    for (at, objects) in sound.iter().enumerate() {
        let (party, share) = (at / 3, at % 3);
        let is_as_due = |bytes: &Option<Vec<u8>>| match bytes {
            None => share == (party + 2) % 3,
            Some(bytes) => share != (party + 2) % 3 && (bytes.len() > 100) == (share == holder),
        };
        assert!(objects.iter().all(is_as_due), "share {share} at party {party}");
    }

    // Each party loses one of its two shares. The last byte is part of a seed, or of a list.
    network.harm(|| {
        for party in 0..3 {
            let files = files(&network, &moves, party, party);
            fs::remove_file(&files[0]).unwrap();
            let mut bytes = fs::read(&files[1]).unwrap();
            let middle = if party == holder { bytes.len() / 2 } else { bytes.len() - 1 };
            bytes[middle] ^= 1;
            fs::write(&files[1], bytes).unwrap();
        }
    });
    assert_eq!(ask(&network, ""), FIRST_ANSWER);
    eventually(|| contents(&network, &moves) == sound);
}

#[test]
fn a_retained_snapshot_keeps_its_own_move_through_a_night_and_a_lost_disk_until_a_patient_withdraws() {
    let network = loaded();
    let (moves, _) = newest_move(&network);
    let sound = contents(&network, &moves);
    let kept = Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    let in_kept = format!(" --snapshot {}", kept.trim());
    upload(&network, 2, 139_900..140_100, 0..10);
    let (later, _) = newest_move(&network);

    wipe(&network, &[1]);
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(ask(&network, &in_kept), FIRST_ANSWER);
    assert_eq!(ask(&network, ""), "pairs,visits\n140209,140100\n");
    eventually(|| contents(&network, &moves) == sound);

    // Person 999 has one visit in each thousand, and no fill.
    let leaving = network.write("leaving.csv", "person\n999\n");
    let mut withdraw = network.client("withdraw --name leaving --wait", "hospital-1");
    Ended::of(withdraw.arg("--patients").arg(leaving)).succeeds();
    for erased in [moves, later] {
        assert!(contents(&network, &erased).iter().flatten().all(Option::is_none));
    }
    let revision = first_of(|| {
        let ended = Ended::of(network.client(&format!("query{in_kept}"), "researcher").arg(JOIN));
        let (_, rest) = ended.stderr.split_once("lives on without them as snapshot ")?;
        Some(String::from_iter(rest.chars().take_while(char::is_ascii_digit)))
    });
    assert_eq!(ask(&network, &format!(" --snapshot {revision}")), "pairs,visits\n139859,139859\n");
}

#[test]
fn a_move_comes_back_from_the_backups_of_both_holders_of_its_lists() {
    let network = loaded();
    let (moves, holder) = newest_move(&network);
    let (sound, holders) = (contents(&network, &moves), trefoil_store::holders_of(holder));
    (0..3).for_each(|party| _ = back_up(&network, party));
    wipe(&network, &holders);
    holders.iter().for_each(|&party| _ = restore(&network, party).succeeds());
    reopen(&network, &holders);
    assert_eq!(ask(&network, ""), FIRST_ANSWER);
    assert!(contents(&network, &moves) == sound);
}
