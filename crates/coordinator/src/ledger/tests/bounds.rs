//! Caps and the bound on keys, from a hospital that lies and from the uploader of a release that had neither.

use trefoil_client::upload::{Acknowledgment, Duplicates, Workspace};
use trefoil_ingest::{BatchBuilder, claimed_keys};
use trefoil_schema::{Datum, Sizes};
use trefoil_store::encode;
use trefoil_wire::Policy;

use super::losses::spoil;
use super::*;

const SCHEMA: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 4095));
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 4095), is_stay BOOLEAN NOT NULL,
        day DATE NOT NULL CHECK (day BETWEEN DATE '1970-01-01' AND DATE '1970-01-02'));
    CREATE INDEX ON people (person); CREATE INDEX ON visits (person, day);
    COMMENT ON TABLE visits IS 'trefoil: cap is_stay (true 10%)';";
const YEAR: i32 = 2026;

/// Only person 0 has a row in `people`. The visits go round the `visitors`, and the first are the `stays`.
#[derive(Clone, Copy)]
struct Rows {
    visits: usize,
    stays: usize,
    visitors: usize,
}

impl Rows {
    fn builder(self, cluster: &Cluster) -> BatchBuilder<'_> {
        let mut builder = BatchBuilder::new(&cluster.schema, 1);
        builder.push(0, &[Datum::Integer(0)]).unwrap();
        for nth in 0..self.visits {
            let person = Datum::Integer((nth % self.visitors) as i64);
            builder.push(1, &[person, Datum::Boolean(nth < self.stays), Datum::Date(0)]).unwrap();
        }
        builder
    }

    async fn upload(self, cluster: &Cluster, name: &str) -> Result<Acknowledgment, Failure> {
        let folder = tempfile::tempdir().unwrap();
        let visit = |nth| format!("{},{},1970-01-01\n", nth % self.visitors, nth < self.stays);
        let visits = "person,is_stay,day\n".to_owned() + &String::from_iter((0..self.visits).map(visit));
        let files = [("people", "person\n0\n"), ("visits", &visits)].map(|(table, text)| {
            fs::write(folder.path().join(table), text).unwrap();
            (table.to_owned(), folder.path().join(table))
        });
        let (profile, workspace) = (&cluster.hospitals[&1], Workspace::new(cluster.work_folder()));
        trefoil_client::upload::upload(profile, name, &files, Duplicates::Allow, &workspace, drop).await
    }

    /// Sends them under these `sizes`, with the MAC that every uploader has given to such planes.
    async fn send_as(self, cluster: &Cluster, name: &str, sizes: Sizes) -> Result<(), Failure> {
        let (name, nonce) = (BatchName { hospital: 1, name: name.into() }, Digest::default());
        let planes = self.builder(cluster).finish_as(sizes.clone()).planes.remove(0);
        let mut mac = blake3::Hasher::new_keyed(&cluster.hospitals[&1].key.secret("trefoil batch content"));
        mac.update(&encode(&(&name, cluster.first_schema, &sizes.table_rows)));
        planes.iter().flatten().for_each(|plane| _ = mac.update(plane.as_bytes()));

        // Three equal shares add up to themselves.
        let shares =
            |chunk: &Vec<Plane>| [0, 1, 2].map(|share| Object::from_planes(share, &[share as u8; 32], chunk));
        let objects = Vec::from_iter(planes.iter().map(shares));
        let dataset = Dataset {
            folder: name.folder(&nonce),
            size: ChunkSize { planes: planes[0].len(), rows: sizes.table_groups[0].len },
            chunks: objects.iter().map(|shares| shares.each_ref().map(Object::commitment)).collect(),
        };
        let manifest = Manifest::new(cluster.first_schema, sizes, vec![dataset]);
        let batch = Batch::new(name, Digest(mac.finalize().into()), nonce, manifest);
        let (submit, objects) = (
            upload::Request::SubmitAt(batch, Default::default(), None),
            Vec::from_iter(objects.into_iter().flatten()),
        );
        submit_to(&[0, 1, 2], cluster, 1, &submit, &objects).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hospital_that_claims_a_bound_without_its_padding_is_refused() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open).started();
    let full = Rows { visits: 100_352, stays: 10_035, visitors: 16 };
    let sizes = full.builder(&cluster).bounded_sizes_in(YEAR, &[]).unwrap();
    assert_eq!(sizes.keys, claimed_keys(&cluster.schema, &[16, 100_352]));
    for (name, rows) in [("stay", Rows { stays: 10_036, ..full }), ("key", Rows { visitors: 17, ..full })] {
        let verdict = rows.send_as(&cluster, name, sizes.clone()).await;
        assert!(
            matches!(&verdict, Err(Failure::Refused(why)) if why.contains("breaks the schema's rules")),
            "{verdict:?}"
        );
    }
    let fewer = Sizes { keys: [(0, 1)].into(), ..sizes.clone() };
    let verdict = Rows { visitors: 1, ..full }.send_as(&cluster, "own number", fewer).await;
    assert!(
        matches!(&verdict, Err(Failure::Refused(why)) if why.contains("bound on its keys")),
        "{verdict:?}"
    );

    full.send_as(&cluster, "honest", sizes.clone()).await.unwrap();
    let snapshot = cluster.newest(0).await.manifest.sizes.clone();
    assert_eq!((snapshot.counts, snapshot.keys), (sizes.counts, sizes.keys));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_is_repeated_and_sent_again_with_the_padding_that_it_first_had() {
    let cluster = Cluster::stopped(SCHEMA, Policy::Open).started();
    // A cap that does not bind leaves the planes and their MAC as they are, so that only the claim differs.
    for (stays, is_old, padded_visits) in
        [(300, true, 1024), (3, true, 1024), (300, false, 3072), (3, false, 1024)]
    {
        let (rows, name) = (Rows { visits: 1024, stays, visitors: 9 }, format!("{stays}-{is_old}"));
        match is_old {
            true => {
                rows.send_as(&cluster, &name, rows.builder(&cluster).sizes_in(YEAR).unwrap()).await.unwrap()
            }
            false => drop(rows.upload(&cluster, &name).await.unwrap()),
        }
        let logged = || {
            let name = BatchName { hospital: 1, name: name.clone() };
            cluster.ledger(0).log.history().batch(&name).unwrap().0.clone()
        };
        let (first, receipt) = (logged(), rows.upload(&cluster, &name).await.unwrap().receipt);
        assert_eq!((receipt.table_rows[1], first.manifest.sizes.counts.is_empty()), (padded_visits, is_old));

        spoil(&cluster, &first.manifest.datasets[0].object(0, 1));
        assert_eq!(rows.upload(&cluster, &name).await.unwrap().receipt, receipt);
        assert!(logged().folder() != first.folder() && logged().manifest.sizes == first.manifest.sizes);
    }
}
