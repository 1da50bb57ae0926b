//! A network's catalogs and stores, as the first release with this record format wrote them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trefoil_client::retention::RetentionClient;
use trefoil_client::upload::{Acknowledgment, list_batches_against, withdraw};
use trefoil_client::{audit, query};
use trefoil_node::dev::DevNetwork;
use trefoil_schema::Datum;
use trefoil_store::{Entry, Manifest, catalog, decode, encode};
use trefoil_wire::{PARTIES, Policy, RECORD_VERSION, Role};

use crate::ledger::tests::cluster::{Cluster, SCHEMA};
use crate::testing::eventually;

/// Bytes by name, in hexadecimal.
type Named = BTreeMap<String, String>;

#[derive(Serialize, Deserialize)]
struct Fixture {
    /// Made for this file, and of no other use.
    keys: DevNetwork,
    receipts: Vec<Acknowledgment>,
    catalogs: Vec<Named>,
    stores: Vec<Named>,
}

fn bytes_of(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

fn read_files(root: &Path, folder: &Path, files: &mut Named) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            read_files(root, &path, files);
        } else {
            files.insert(
                path.strip_prefix(root).unwrap().display().to_string(),
                super::hex(&fs::read(&path).unwrap()),
            );
        }
    }
}

async fn write_disks(cluster: &Cluster, party: usize, cells: &Named, files: &Named) {
    let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
    for (key, value) in cells {
        assert!(catalog.swap(&[], &[(key, Some(&bytes_of(value)))]).await.unwrap());
    }
    for (name, content) in files {
        let path = cluster.path(party, "store").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes_of(content)).unwrap();
    }
}

async fn assert_sum(cluster: &Cluster, sum: i64) {
    let researcher = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    let sql = "SELECT SUM(p) FROM (SELECT person AS p FROM visits GROUP BY person) t";
    assert_eq!(query::run(&researcher, sql, None, drop).await.unwrap().rows.rows, [[Datum::Integer(sum)]]);
}

impl Fixture {
    fn path() -> PathBuf {
        let name = format!("formats/records-{RECORD_VERSION}-manifest-{}.json", Manifest::FORMAT);
        Path::new(env!("CARGO_MANIFEST_DIR")).join(name)
    }

    async fn record() -> Self {
        let cluster = Cluster::start();
        let receipts = vec![
            cluster.upload(1, "first", &[10, 30, 30]).await.unwrap(),
            cluster.upload(2, "second", &[200]).await.unwrap(),
        ];
        assert_sum(&cluster, 240).await;
        let (mut catalogs, mut stores) = (vec![Named::new(); PARTIES], vec![Named::new(); PARTIES]);
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        for party in 0..PARTIES {
            let catalog = catalog::open(cluster.path(party, "catalog").to_str().unwrap()).await.unwrap();
            let cells = catalog.list("").await.unwrap().into_iter();
            catalogs[party].extend(cells.map(|(key, value)| (key, super::hex(&value))));
            read_files(&cluster.path(party, "store"), &cluster.path(party, "store"), &mut stores[party]);
        }
        Self { keys: cluster.keys.clone(), receipts, catalogs, stores }
    }

    /// Starts a network with these keys and this data, on ports of its own.
    async fn start(&self) -> Cluster {
        let mut keys = self.keys.clone();
        let mut cluster = Cluster::stopped(&keys.network.schema, Policy::Open);
        for party in 0..PARTIES {
            keys.network.parties[party].coordinators = cluster.network.parties[party].coordinators.clone();
            write_disks(&cluster, party, &self.catalogs[party], &self.stores[party]).await;
        }
        cluster
            .hospitals
            .iter_mut()
            .for_each(|(&number, it)| *it = keys.profile(Role::Hospital(number)).unwrap());
        (cluster.network, cluster.keys) = (keys.network.clone(), keys);
        (0..PARTIES).for_each(|party| cluster.start_party(party));
        cluster.await_ready();
        cluster
    }
}

#[tokio::test]
async fn stored_data_of_this_format_is_read_queried_and_merged() {
    if super::is_recording() && !Fixture::path().exists() {
        fs::write(Fixture::path(), serde_json::to_vec_pretty(&Fixture::record().await).unwrap()).unwrap();
    }
    let fixture: Fixture =
        serde_json::from_slice(&fs::read(Fixture::path()).expect("see crates/wire/README.md")).unwrap();
    for (_, entry) in fixture.catalogs[0].iter().filter(|(key, _)| key.starts_with("log/")) {
        assert_eq!(encode(&decode::<Entry>(&bytes_of(entry)).unwrap()), bytes_of(entry));
    }

    let cluster = fixture.start().await;
    assert_sum(&cluster, 240).await;
    assert!(fixture.receipts.iter().all(|receipt| receipt.is_signed_in(&cluster.network)));
    assert_eq!(
        list_batches_against(&cluster.hospitals[&1], &fixture.receipts).await.unwrap().acknowledged.len(),
        1
    );
    let auditor = cluster.keys.profile(Role::Auditor("eve".into())).unwrap();
    let report = audit::audit(&auditor, &Default::default()).await.unwrap();
    assert_eq!((report.queries.len(), report.findings, report.notes), (2, vec![], vec![]));

    // The first merge reads the old timeline, and the second the old batches.
    cluster.upload(3, "third", &[1]).await.unwrap();
    assert_sum(&cluster, 241).await;
    withdraw(&cluster.hospitals[&2], "second").await.unwrap();
    assert_sum(&cluster, 41).await;
}

/// The snapshot that the fixture in blocks keeps. It has the batch `history` alone.
const KEPT: u64 = 3;

/// In that fixture patient `p` is a woman if `p` is even, and has visits on the first `1 + p % 5` even days.
async fn assert_patients(cluster: &Cluster, snapshot: Option<u64>, patients: i64) {
    let researcher = cluster.keys.profile(Role::Researcher("ada".into())).unwrap();
    let sql = "SELECT COUNT(*), SUM(days), SUM(visits)
        FROM (SELECT patient_id, MAX(day) - MIN(day) AS days, COUNT(*) AS visits FROM visits GROUP BY 1) AS spans
        WHERE patient_id IN (SELECT patient_id FROM people WHERE is_female)";
    let total = |of: fn(i64) -> i64| Datum::Integer((0..patients).step_by(2).map(of).sum());
    let answer = query::run(&researcher, sql, snapshot, drop).await.unwrap();
    let texts = |row: &[Datum]| row.iter().map(Datum::to_string).collect::<Vec<_>>();
    let expected = [total(|_| 1), total(|p| 2 * (p % 5)), total(|p| 1 + p % 5)];
    assert_eq!(texts(&answer.rows.rows[0]), texts(&expected));
}

/// Its network file declares a capacity. It was packed after `history` (patients 0 to 39), and `night` (40 to 49)
/// kept the blocks. The hold lasts for a century.
#[tokio::test]
async fn a_network_in_blocks_merges_anew_by_itself_and_loses_nothing() {
    let path = Fixture::path().with_file_name("records-1-manifest-1-in-blocks.json");
    let fixture: Fixture = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    let cluster = fixture.start().await;
    assert_patients(&cluster, None, 50).await;
    for party in 0..PARTIES {
        eventually(async || !cluster.newest(party).await.manifest.sizes.has_spare_rows()).await;
    }
    assert_patients(&cluster, None, 50).await;
    assert!(cluster.log(0).await[KEPT as usize - 1].manifest.sizes.has_spare_rows());
    assert_patients(&cluster, Some(KEPT), 40).await;
    assert!(fixture.receipts.iter().all(|receipt| receipt.is_signed_in(&cluster.network)));

    // With this capacity, a withdrawal used to be followed by the opening of a bit, and by packing.
    withdraw(&cluster.hospitals[&2], "night").await.unwrap();
    let sizes = cluster.newest(0).await.manifest.sizes.clone();
    assert_eq!((sizes.has_spare_rows(), sizes.unread), (false, Default::default()));
    assert_patients(&cluster, None, 40).await;
    assert_patients(&cluster, Some(KEPT), 40).await;
}

#[tokio::test]
async fn a_catalog_of_another_format_is_refused() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open);
    let catalog = catalog::open(cluster.path(0, "catalog").to_str().unwrap()).await.unwrap();
    assert!(catalog.swap(&[], &[(&format!("format/{}", RECORD_VERSION + 1), Some(b"1"))]).await.unwrap());
    let term = catalog::Term::win(catalog, "a", crate::ELECTION_TIMEOUT).await;
    assert!(term.check_format().await.unwrap_err().to_string().contains("go back to that release"));
}

/// The cells and files are those of the first release, but for the time at which the tickets expire.
#[tokio::test]
async fn results_that_the_first_release_stored_are_fetched_and_released() {
    let disks: [[Named; 2]; PARTIES] =
        serde_json::from_str(include_str!("../../../formats/first-tickets.json")).unwrap();
    let cluster = Cluster::stopped(SCHEMA, Policy::guarded(11));
    for (party, [cells, files]) in disks.iter().enumerate() {
        write_disks(&cluster, party, cells, files).await;
    }
    let researcher = cluster.keys.profile(Role::Researcher("researcher".into())).unwrap();
    let fetch = async |ticket: &str| {
        let answer = RetentionClient::new(&researcher)?.fetch(ticket.parse().unwrap(), drop).await;
        answer.map(|answer| answer.rows.rows)
    };
    let cents = |units| Datum::Decimal { units, scale: 2 };
    let row =
        |kind: &str, count, sum| [Datum::Text(kind.into()), Datum::Integer(count), cents(sum), cents(1625)];
    // The first start converts the tickets, and the second reads what that has left.
    for _ in 0..2 {
        (0..PARTIES).for_each(|party| cluster.kill_party(party));
        (0..PARTIES).for_each(|party| cluster.start_node(party, "coordinator"));
        cluster.await_first_coordinators();
        assert_eq!(fetch("1a44e33a4d50").await.unwrap(), [row("a", 15, 24375), row("b", 16, 26000)]);
        assert!(fetch("a5f6950e6e10").await.unwrap_err().to_string().contains("ask a steward"));
    }
    let steward = RetentionClient::new(&cluster.keys.steward().unwrap()).unwrap();
    steward.release_result("a9cfc5d702fa69bd2d94dc1a57658bfadb6915c3".into()).await.unwrap();
    assert_eq!(fetch("a5f6950e6e10").await.unwrap(), [[Datum::Date(18_289)]]);
}
