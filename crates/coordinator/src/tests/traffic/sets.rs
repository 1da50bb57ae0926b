//! Stored sets, working sets and partitions on real nodes, at the least size that has them all.

use std::sync::Arc;

use parking_lot::Mutex;
use trefoil_client::query::{self, QueryError};
use trefoil_client::upload::{Duplicates, Workspace, upload, withdraw};
use trefoil_schema::Datum;
use trefoil_store::upload::Failure;
use trefoil_wire::Policy;

use super::transcript::Transcript;
use super::{Fault, watched};
use crate::tests::tapped::Tapped;

const SCHEMA: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), hospital_id INT NOT NULL);
    CREATE TABLE visits (
        person INT NOT NULL CHECK (person BETWEEN 0 AND 1023),
        hospital_id INT NOT NULL,
        kind VARCHAR(2) NOT NULL CHECK (kind IN ('AV', 'ED', 'IP')));
    CREATE INDEX ON people (person); CREATE INDEX by_person ON visits (person);
    COMMENT ON COLUMN visits.kind IS 'trefoil: partition';
    COMMENT ON INDEX by_person IS 'trefoil: store people, visits WHERE kind = ''IP''';";

/// How a query is to run, and the kind of visit that it counts.
const QUERIES: [(&str, &str); 3] = [
    ("SET row_sets = 'stored';", "IP"),
    ("SET row_sets = 'working';", "ED"),
    ("SET row_sets = 'working'; SET sort_method = 'shuffle';", "ED"),
];

/// A batch has the people below 512, and so many visits of each kind, which go round so many people.
#[derive(Clone, Copy)]
struct Rows {
    visits: [(&'static str, usize); 3],
    visitors: usize,
}

const MANY: Rows = Rows { visits: [("AV", 252_000), ("ED", 1024), ("IP", 8192)], visitors: 1000 };
/// It declares just what [`MANY`] does, and has no emergency at all.
const FEW: Rows = Rows { visits: [("AV", 251_000), ("ED", 0), ("IP", 7169)], visitors: 1 };
const NIGHT: Rows = Rows { visits: [("AV", 1000), ("ED", 30), ("IP", 700)], visitors: 600 };

impl Rows {
    async fn upload(self, network: &Tapped, hospital: u32) -> Result<(), Failure> {
        let (folder, workspace) =
            (tempfile::tempdir().unwrap(), Workspace::new(network.cluster.work_folder()));
        let visits =
            |(kind, rows)| (0..rows).map(move |row| format!("{},{hospital},{kind}\n", row % self.visitors));
        let files = [
            (
                "people",
                "person,hospital_id\n",
                String::from_iter((0..512).map(|person| format!("{person},{hospital}\n"))),
            ),
            (
                "visits",
                "person,hospital_id,kind\n",
                String::from_iter(self.visits.into_iter().flat_map(visits)),
            ),
        ];
        let files = files.map(|(table, header, rows)| {
            std::fs::write(folder.path().join(table), format!("{header}{rows}")).unwrap();
            (table.to_owned(), folder.path().join(table))
        });
        upload(&network.cluster.hospitals[&hospital], "all", &files, Duplicates::Allow, &workspace, drop)
            .await
            .map(drop)
    }

    /// Those of people below 512.
    fn visits_of_known_people(self, kind: &str) -> i64 {
        let rows = self.visits.into_iter().filter(|it| it.0 == kind).flat_map(|(_, rows)| 0..rows);
        rows.filter(|row| row % self.visitors < 512).count() as i64
    }
}

async fn ask(network: &Tapped, (settings, kind): (&str, &str)) -> Result<Datum, QueryError> {
    let sql = format!(
        "{settings} SELECT COUNT(*) FROM visits WHERE kind = '{kind}' AND person IN (SELECT person FROM people)"
    );
    Ok(query::run(&network.researcher, &sql, None, drop).await?.rows.rows.remove(0).remove(0))
}

async fn assert_right(network: &Tapped, batches: &[Rows]) -> Vec<Transcript> {
    assert_eq!(network.cluster.newest(0).await.manifest.sizes.sets_of(0).count(), 1);
    let mut transcripts = Vec::new();
    for query in QUERIES {
        let (answer, transcript) = watched(network, Fault::None, ask(network, query)).await;
        let right = batches.iter().map(|rows| rows.visits_of_known_people(query.1)).sum();
        assert_eq!(answer.unwrap(), Datum::Integer(right), "{query:?}");
        transcripts.push(transcript);
    }
    transcripts
}

#[tokio::test(flavor = "multi_thread")]
async fn sets_make_the_same_traffic_on_other_rows_with_the_same_counts() {
    let record = async |rows: Rows| {
        let network = Tapped::start_untimed(SCHEMA, Policy::Open).await;
        let (uploaded, transcript) = watched(&network, Fault::None, rows.upload(&network, 1)).await;
        uploaded.unwrap();
        assert_right(&network, &[rows]).await.into_iter().chain([transcript])
    };
    let (first, second) = tokio::join!(record(MANY), record(FEW));
    first.zip(second).for_each(|(a, b)| assert_eq!(a.difference(&b), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn sets_follow_a_night_and_a_withdrawal_and_no_party_can_alter_a_cut() {
    let network = Tapped::start_untimed(SCHEMA, Policy::Open).await;
    MANY.upload(&network, 1).await.unwrap();
    let sizes = async || network.cluster.newest(0).await.manifest.sizes.clone();
    let before = sizes().await;
    NIGHT.upload(&network, 2).await.unwrap();
    assert_right(&network, &[MANY, NIGHT]).await;
    withdraw(&network.cluster.hospitals[&2], "all").await.unwrap();
    assert_right(&network, &[MANY]).await;
    assert_eq!(sizes().await, before);

    // Gates of a job that has failed may still be on their way, and to alter one of those would test nothing.
    let altered = Arc::new(Mutex::new(Vec::new()));
    for (cheat, query) in QUERIES.into_iter().enumerate() {
        let altered = altered.clone();
        network.watch(move |message| {
            let (job, mut altered) = (message.attempt.as_ref().map(|attempt| attempt.job), altered.lock());
            if message.kind != "mesh: gate"
                || message.path.from.party != cheat
                || altered.len() > cheat
                || altered.contains(&job)
            {
                return message.pass();
            }
            altered.push(job);
            let mut payload = message.payload().to_vec();
            payload[0] ^= 1;
            message.with_payload(&payload).pass();
        });
        let answer = ask(&network, query).await;
        assert!(matches!(answer, Err(QueryError::Failed(Failure::Tampered(_)))), "{query:?}: {answer:?}");
    }
}
