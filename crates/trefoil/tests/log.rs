//! Catalogs that go back in time, and forks, with the real binary.

use std::collections::BTreeMap;
use std::path::PathBuf;

use crate::support::aged::{CLIENTS, OPEN, assert_recovered, offline, shell, start_all, upload};
use crate::support::site::{COUNT, Site, stop};
use crate::support::{Ended, Network, eventually, trefoil};
use trefoil_node::{Config, Duty};
use trefoil_store::{Entry, Snapshot, catalog, decode, encode};

type Cells = BTreeMap<String, Vec<u8>>;

fn settings_file(network: &Network, party: usize) -> PathBuf {
    network.path().join(format!("party-{party}/config/coordinator-0.toml"))
}

fn settings(network: &Network, party: usize) -> trefoil_node::CoordinatorConfig {
    let config: Config =
        toml::from_str(&std::fs::read_to_string(settings_file(network, party)).unwrap()).unwrap();
    let Duty::Coordinator(own) = config.duty else { panic!("not a coordinator") };
    own
}

async fn back_up(network: &Network, party: usize) -> Cells {
    let catalog = catalog::open(&settings(network, party).catalog).await.unwrap();
    let mut cells = Cells::new();
    // etcd takes no empty prefix.
    for initial in 'a'..='z' {
        cells.extend(catalog.list(&initial.to_string()).await.unwrap());
    }
    cells
}

/// In one step, under a running coordinator.
async fn restore(network: &Network, party: usize, backup: &Cells) {
    let present = back_up(network, party).await;
    let keys = present.keys().chain(backup.keys().filter(|key| !present.contains_key(*key)));
    let writes: Vec<_> = keys.map(|key| (key.as_str(), backup.get(key).map(Vec::as_slice))).collect();
    let catalog = catalog::open(&settings(network, party).catalog).await.unwrap();
    assert!(catalog.swap(&[], &writes).await.unwrap());
}

async fn log_of(network: &Network, party: usize) -> Cells {
    back_up(network, party).await.into_iter().filter(|(key, _)| key.starts_with("log/")).collect()
}

async fn await_log(network: &Network, party: usize, log: &Cells) {
    let caught_up = async {
        while log_of(network, party).await != *log {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), caught_up).await.unwrap();
}

#[track_caller]
fn assert_rows(network: &Network, rows: usize) {
    eventually(|| {
        let mut query = network.client("query", "researcher");
        let answer = Ended::of(query.args(["--format", "csv", "SELECT COUNT(*) AS n FROM visits"]));
        assert!(answer.code != Some(0) || answer.stdout == format!("n\n{rows}\n"), "{answer:?}");
        answer.code == Some(0)
    });
}

fn restart_coordinators(network: &Network) {
    network.kill(|node| node["role"] == "coordinator");
    Ended::of(&mut network.dev("up")).succeeds();
}

async fn restored_catalogs_lose_nothing(network: Network) {
    let backups = [back_up(&network, 0).await, back_up(&network, 1).await, back_up(&network, 2).await];
    for (round, parties) in [&[0][..], &[1], &[2], &[0, 1, 2]].into_iter().enumerate() {
        network.upload(1, &round.to_string(), "5,1,2021-03-01,a,1.00\n").succeeds();
        let log = log_of(&network, 0).await;
        for &party in parties {
            restore(&network, party, &backups[party]).await;
        }
        // No write of the log is needed for the loss to be noticed.
        for &party in parties {
            await_log(&network, party, &log).await;
        }
        assert_rows(&network, 5 + round);
    }
    restart_coordinators(&network);
    assert_rows(&network, 8);

    // The catalogs also forget the schemas that the later snapshots are stored under.
    for table in ["a", "b"] {
        let schema = std::fs::read_to_string(network.path().join("schema.sql")).unwrap();
        let schema =
            network.write("schema.sql", &format!("{schema} CREATE TABLE {table} (n INTEGER NOT NULL);"));
        Ended::of(network.dev("alter").arg("--schema").arg(schema)).succeeds();
        network.upload(1, table, "6,1,2021-03-01,a,1.00\n").succeeds();
    }
    for (party, backup) in backups.iter().enumerate() {
        restore(&network, party, backup).await;
    }
    restart_coordinators(&network);
    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "b"])).succeeds();
    assert_rows(&network, 9);

    // With every copy of the log gone, and all that says how far it went, only the hospital's receipts can tell.
    Ended::of(&mut network.client("batches", "hospital-1")).succeeds();
    if network.path().join("party-0/store/log").exists() {
        network.kill(|node| node["role"] == "coordinator");
        for (party, backup) in backups.iter().enumerate() {
            restore(&network, party, backup).await;
            for folder in ["log", "log-vouched"] {
                std::fs::remove_dir_all(network.path().join(format!("party-{party}/store/{folder}")))
                    .unwrap();
            }
        }
        Ended::of(&mut network.dev("up")).succeeds();
        let listed = Ended::of(&mut network.client("batches", "hospital-1"));
        assert!(listed.code == Some(4) && listed.stderr.contains("no longer has snapshot 3"), "{listed:?}");
    }
}

#[tokio::test]
async fn embedded_catalogs_that_are_restored_under_running_coordinators_lose_nothing() {
    restored_catalogs_lose_nothing(Network::loaded(&[])).await;
}

#[tokio::test]
async fn etcds_that_are_restored_under_running_coordinators_lose_nothing() {
    restored_catalogs_lose_nothing(Network::loaded(&["--etcd-and-s3", "--standby"])).await;
}

#[tokio::test]
async fn a_fork_raises_an_alarm_and_is_resolved_by_a_receipt() {
    let network = Network::loaded(&[]);
    let mut cells = back_up(&network, 2).await;
    let newest = cells.iter_mut().rfind(|(key, _)| key.starts_with("log/")).unwrap().1;
    let rival = Snapshot { time_s: 1, ..Snapshot::clone(&decode::<Entry>(newest).unwrap().snapshot) };
    let signatures = [0, 1, 2].map(|party| rival.position().sign(&settings(&network, party).signing_key));
    *newest = encode(&Entry { snapshot: rival.into(), signatures });
    network.kill(|node| node["role"] == "coordinator" && node["party"] == 2);
    restore(&network, 2, &cells).await;
    let mut forked = trefoil().args(["node", "--config"]).arg(settings_file(&network, 2)).spawn().unwrap();
    eventually(|| Ended::of(&mut network.client("status", "researcher")).code == Some(4));

    let notes = network.path().join("profiles/hospital-2.notes");
    let mut notes = std::fs::read_dir(notes).unwrap().map(Result::unwrap);
    let receipt = notes.find(|it| it.file_name().to_string_lossy().starts_with("receipt")).unwrap().path();
    let log = |verb: &str, party| {
        Ended::of(trefoil().args(["log", verb, "--config"]).arg(settings_file(&network, party)).arg(&receipt))
    };
    for (verb, party, words) in [("resolve", 0, "party 2 must resolve"), ("compare", 2, "never acknowledged")]
    {
        let ended = log(verb, party);
        assert!(ended.code == Some(4) && ended.stderr.contains(words), "{ended:?}");
    }
    log("resolve", 2).succeeds();
    forked.wait().unwrap();
    assert!(network.path().join("party-2/store/log-dropped").exists());
    Ended::of(&mut network.dev("up")).succeeds();
    assert_rows(&network, 4);
    log("compare", 2).succeeds();
    eventually(|| Ended::of(&mut network.client("status", "researcher")).code == Some(0));
}

/// An earlier release signed any time that the proposer chose, and the log keeps it.
#[test]
fn no_time_in_an_old_snapshot_breaks_a_command() {
    for time_s in [1 << 50, 1 << 62, u64::MAX] {
        let mut site = Site::new();
        site.agree(OPEN);
        start_all(&mut site);
        CLIENTS.iter().for_each(|(role, name)| _ = site.enrol(role, name, [9; 3]));
        upload(&site, "night");
        site.nodes.values_mut().for_each(stop);

        let file = site.folder.path().join(shell(&site, "echo store-0/log/*").trim());
        let entry: Entry = decode(&std::fs::read(file).unwrap()).unwrap();
        let snapshot = Snapshot { time_s, ..Snapshot::clone(&entry.snapshot) };
        let position = snapshot.position();
        let signatures = [0, 1, 2].map(|p| {
            let config: Config = toml::from_str(&site.read(&format!("coordinator-{p}"))).unwrap();
            let Duty::Coordinator(own) = config.duty else { unreachable!() };
            position.sign(&own.signing_key)
        });
        std::fs::write(
            site.folder.path().join("entry"),
            encode(&Entry { snapshot: snapshot.into(), signatures }),
        )
        .unwrap();
        let name = format!("{:020}-{}", position.number, position.digest);
        let forget = "rm -r catalog-? store-?/log/* store-?/log-vouched 1.notes";
        offline(&mut site, &format!("{forget}; for log in store-?/log; do cp entry $log/{name}; done"));

        site.expect("batches --profile 1", 0, "1970-01-01");
        site.ok("status --profile eve");
        site.ok("snapshots keep --profile ada");
        assert_recovered(&site, 2);
        site.ok("snapshots list --profile ada");
        site.expect(&format!("{COUNT} ada --snapshot 1"), 0, "n\n3\n");
        site.ok("withdraw --profile 1 --batch night");
        site.ok("audit --profile eve");
    }
}
