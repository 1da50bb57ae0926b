//! What a party's disk tells, against real processes.

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use support::{Ended, Network, eventually, trefoil};
use trefoil_node::{Config, KeySource, PASSPHRASE_VARIABLE};
use trefoil_store::StoreKey;

const TOTAL: &str = "SELECT COUNT(*), SUM(cost) FROM visits";

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => Vec::from_iter(path.is_file().then(|| path.to_owned())),
    }
}

/// The share objects of all parties. Each is named by the hash of its content.
fn objects(network: &Network) -> BTreeSet<PathBuf> {
    let folders =
        (0..3).flat_map(|party| ["uploads", "timelines"].map(|it| format!("party-{party}/store/{it}")));
    folders.flat_map(|folder| files_under(&network.path().join(folder))).collect()
}

fn is_encrypted(file: &Path) -> bool {
    fs::read(file).map_or(true, |bytes| bytes.starts_with(b"trefoilE"))
}

#[test]
fn a_store_from_before_is_read_and_a_refresh_leaves_only_fresh_encrypted_shares() {
    let network = Network::loaded(&[]);
    Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds();
    network.upload(1, "second", "4,1,2022-01-01,a,1\n").succeeds();
    Ended::of(network.client("query --detach", "researcher").arg(TOTAL)).succeeds();
    Ended::of(&mut network.dev("down")).succeeds();
    for party in 0..3 {
        let (store, key) = (network.path().join(format!("party-{party}/store")), network.store_key(party));
        fs::remove_file(store.join("key-check")).unwrap();
        // A writer that was killed may have left the beginning of a file.
        for file in files_under(&store).iter().filter(|file| !file.to_string_lossy().contains(['#'])) {
            assert!(is_encrypted(file) || file.starts_with(store.join("probe")), "{}", file.display());
            fs::write(file, key.decrypt(fs::read(file).unwrap().into())).unwrap();
        }
    }
    let old = objects(&network);
    Ended::of(&mut network.dev("up")).succeeds();
    assert_eq!(network.answer(&[], TOTAL), "5,110.75");

    std::thread::scope(|scope| {
        scope.spawn(|| Ended::of(&mut network.client("refresh", "auditor")).succeeds());
        assert_eq!(network.answer(&["--snapshot", "2"], TOTAL), "4,109.75");
        network.kill(|node| node["party"] == 0);
        Ended::of(&mut network.dev("up")).succeeds();
    });
    eventually(|| objects(&network).is_disjoint(&old));
    let names = |files: &BTreeSet<PathBuf>| {
        BTreeSet::from_iter(files.iter().map(|it| it.file_name().unwrap().to_owned()))
    };
    assert!(names(&objects(&network)).is_disjoint(&names(&old)));
    assert!(objects(&network).iter().all(|file| is_encrypted(file)));

    let kept = Ended::of(network.client("query --snapshot 2", "researcher").arg(TOTAL));
    assert!(!kept.stderr.contains("changed") && kept.succeeds().contains("109.75"));
    network.hospital(2, "withdraw --batch first").succeeds();
    assert_eq!(network.answer(&[], TOTAL), "3,11.50");
}

#[test]
fn a_node_runs_only_with_its_stores_key() {
    let network = Network::loaded(&[]);
    network.kill(|node| node["party"] == 1 && node["role"] == "coordinator");
    let config: Config = toml::from_str(&fs::read_to_string(network.settings_of(1)).unwrap()).unwrap();
    let node = |store_key: Option<KeySource>| {
        let settings = toml::to_string(&Config { store_key, ..config.clone() }).unwrap();
        let mut node = trefoil();
        node.args(["node", "--config"]).arg(network.write("node.toml", &settings));
        node
    };
    Ended::of(&mut node(None)).fails(3, &["no key"]);
    Ended::of(&mut node(Some(KeySource::Key(StoreKey::generate())))).fails(3, &["another key"]);
    Ended::of(&mut node(Some(KeySource::Command("exit 7".into())))).fails(3, &["cannot get the store's key"]);

    let key = network.store_key(1);
    let guarded = KeySource::under_passphrase(&key, "correct horse");
    assert!(!toml::to_string(&guarded).unwrap().contains(&String::from(key.clone())));
    Ended::of(&mut node(Some(guarded.clone()))).fails(3, &[PASSPHRASE_VARIABLE]);
    Ended::of(node(Some(guarded.clone())).env(PASSPHRASE_VARIABLE, "wrong")).fails(3, &["is wrong"]);
    for source in [guarded, KeySource::Command(format!("echo {}", String::from(key)))] {
        let mut running = node(Some(source)).env(PASSPHRASE_VARIABLE, "correct horse").spawn().unwrap();
        let answer = || Ended::of(network.client("query", "researcher").arg(TOTAL)).stdout;
        eventually(|| answer().contains("109.75"));
        running.kill().and_then(|()| running.wait()).unwrap();
    }
}
