//! The whole workload makes the same traffic on very different data of one padded size, with faults and without.

mod corrections;
mod models;
mod nights;
mod sets;
mod tables;
mod transcript;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use trefoil_client::query::{self, QueryError};
use trefoil_client::synth::{Population, SCHEMA};
use trefoil_client::upload::{Workspace, upload};
use trefoil_schema::Datum;
use trefoil_wire::Policy;

use self::transcript::{Recorder, Transcript};
use super::message::Message;
use super::tapped::Tapped;

const TWO_CHUNKS: [usize; 3] = [768, 8192, 1024];
/// A smaller table claims no cap.
const LEAST_CAPPED_ROWS: usize = 1024;

/// What a hospital's rows are like.
#[derive(Clone, Copy)]
enum Data {
    /// Made-up patients, who fill each table to its padded size. Rows that would pass a cap are left out.
    Lifelike,
    /// One patient, with one row again and again that is NULL wherever it may be. There are as few as fit the size.
    /// No cap is on that row's setting.
    OnePatient,
    /// The same, but the encounters are just the stays that their cap allows. So the cap alone gives the padded size.
    OnlyStays,
}

/// What happens to the first gate of each upload and query.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// It comes twice, which breaks its attempt.
    Break,
    /// It is lost, and then so are all connections to the coordinators.
    Cut,
}

struct Run {
    data: Data,
    /// Padded, for each table of each of two hospitals.
    rows: [usize; 3],
    policy: Policy,
    fault: Fault,
    queries: Vec<PathBuf>,
    /// Whether every task of a query writes a checkpoint. Otherwise none does.
    checkpoints: bool,
}

impl Run {
    fn csv(&self, network: &Tapped, hospital: u32, table: usize) -> String {
        let (padded, described) = (self.rows[table], &network.cluster.schema.tables[table]);
        let (columns, settings) = (&described.columns, described.partition_values());
        let mut room = vec![padded; settings.len()];
        let caps = described.caps.iter().filter(|_| padded >= LEAST_CAPPED_ROWS);
        caps.for_each(|cap| room[cap.value] = cap.of(padded));
        let population = Population {
            encounters: 8 * self.rows[1] as u64,
            hospitals: 2,
            nights: 0,
            seed: 1,
            prescribed: 0.15,
        };
        let field = |value: &Datum| if *value == Datum::Null { String::new() } else { value.to_string() };
        let records = population.records(hospital).filter(|record| record.table == table);
        let rows: Vec<String> = match self.data {
            Data::Lifelike => records
                .filter(|it| {
                    let left = &mut room[described.cell_of(&settings, &it.values).0];
                    std::mem::replace(left, left.saturating_sub(1)) > 0
                })
                .take(padded)
                .map(|it| it.values.iter().map(field).collect::<Vec<_>>().join(","))
                .collect(),
            Data::OnlyStays if let Ok(stays) = settings.binary_search(&Datum::Text("IP".into())) => {
                vec![format!("1,{hospital},0,2020-01-01,,IP,530,Z,,"); room[stays]]
            }
            Data::OnePatient | Data::OnlyStays => {
                let row = ["1,H,2155,U,,,", "1,H,0,1990-01-01,,AV,530,Z,,", "1,H,,2069-12-31,4095,"][table];
                let fewest = (1..=padded).find(|&rows| trefoil_ingest::padded(rows) == padded).unwrap();
                vec![row.replace(",H,", &format!(",{hospital},")); fewest]
            }
        };
        let header: Vec<_> = columns.iter().map(|column| column.name.as_str()).collect();
        format!("{}\n{}\n", header.join(","), rows.join("\n"))
    }

    /// A transcript of each upload and each query, and what the researcher got.
    async fn record(&self) -> (Vec<(String, Transcript)>, Vec<String>) {
        let network = match self.checkpoints {
            true => Tapped::start_checkpointing(SCHEMA, self.policy.clone()).await,
            false => Tapped::start_untimed(SCHEMA, self.policy.clone()).await,
        };
        let folder = tempfile::tempdir().unwrap();
        let (mut transcripts, mut answers) = (Vec::new(), Vec::new());
        for hospital in [1, 2] {
            let write = |(number, table): (usize, &trefoil_schema::Table)| {
                let path = folder.path().join(&table.name);
                std::fs::write(&path, self.csv(&network, hospital, number)).unwrap();
                (table.name.clone(), path)
            };
            let files: Vec<_> = network.cluster.schema.tables.iter().enumerate().map(write).collect();
            let workspace = Workspace::new(network.cluster.work_folder());
            let uploading = upload(
                &network.cluster.hospitals[&hospital],
                "first",
                &files,
                trefoil_client::upload::Duplicates::Refuse,
                &workspace,
                drop,
            );
            let fault = if self.fault == Fault::Cut { Fault::Break } else { self.fault };
            let (acknowledged, transcript) = watched(&network, fault, uploading).await;
            acknowledged.unwrap();
            transcripts.push((format!("upload {hospital}"), transcript));
        }
        // Self-service may not ask all of the workload.
        let mut researcher = network.researcher.clone();
        if !matches!(self.policy, Policy::Open) {
            researcher.approvals = network.cluster.keys.approved("ada").unwrap().approvals;
        }
        for path in &self.queries {
            let sql = std::fs::read_to_string(path).unwrap();
            let (answer, transcript) =
                watched(&network, self.fault, query::run(&researcher, &sql, None, drop)).await;
            answers.push(match answer {
                Ok(answer) => format!("{:?}", answer.rows.rows),
                Err(QueryError::Data(error)) => error.to_string(),
                Err(error) => panic!("{}: {error}", path.display()),
            });
            assert!(transcript.messages > 0);
            assert!(transcript.has_placed(self.checkpoints) && !transcript.has_placed(!self.checkpoints));
            transcripts.push((path.display().to_string(), transcript));
        }
        let reads_one = |(_, it): &(_, Transcript)| it.has_placed_a_reader();
        assert!(!self.checkpoints || transcripts[2..].iter().any(reads_one), "no checkpoint was read");
        (transcripts, answers)
    }
}

async fn watched<T>(network: &Tapped, mut fault: Fault, step: impl Future<Output = T>) -> (T, Transcript) {
    let (recorder, lost) = (Arc::new(Mutex::new(Recorder::default())), Arc::new(Notify::new()));
    let shared = (recorder.clone(), lost.clone());
    network.watch(move |message| {
        shared.0.lock().record(&message);
        match if message.kind == "mesh: gate" {
            std::mem::replace(&mut fault, Fault::None)
        } else {
            Fault::None
        } {
            Fault::None => message.pass(),
            Fault::Break => [message.clone(), message].into_iter().for_each(Message::pass),
            Fault::Cut => shared.1.notify_one(),
        }
    });
    let cut = async {
        lost.notified().await;
        network.cutter()();
        std::future::pending().await
    };
    let outcome = tokio::select! { outcome = step => outcome, never = cut => never };
    network.ready().await;
    network.watch(Message::pass);
    let recorder = std::mem::take(&mut *recorder.lock());
    (outcome, recorder.finish())
}

fn workload(folders: &[&str]) -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workload");
    let files = folders.iter().flat_map(|folder| std::fs::read_dir(root.join(folder)).unwrap());
    let mut queries: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    queries.sort();
    queries
}

/// The first difference between the traffic of two runs, whose answers must differ.
async fn compare(one: Run, other: Run) -> Option<String> {
    let ((first, answers), (second, other_answers)) = tokio::join!(one.record(), other.record());
    assert_ne!(answers, other_answers);
    let sum =
        |count: fn(&Transcript) -> usize| first.iter().chain(&second).map(|(_, it)| count(it)).sum::<usize>();
    assert!(one.fault == Fault::None || sum(|it| it.broken) > 0, "the faults broke nothing");
    println!(
        "{} steps, {} messages on the mesh, {} broken attempts",
        first.len(),
        sum(|it| it.messages),
        sum(|it| it.broken)
    );
    first.iter().zip(&second).find_map(|((step, a), (_, b))| Some(format!("{step}: {}", a.difference(b)?)))
}

async fn assert_equal_traffic(rows: [usize; 3], policy: Policy, fault: Fault, queries: &[PathBuf]) {
    let run = |data| Run {
        data,
        rows,
        policy: policy.clone(),
        fault,
        queries: queries.to_vec(),
        checkpoints: false,
    };
    assert_eq!(compare(run(Data::Lifelike), run(Data::OnePatient)).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_workload_makes_the_same_traffic_on_other_data() {
    let queries = workload(&["queries/cohort", "queries/general"]);
    assert_equal_traffic([16, 96, 16], Policy::Open, Fault::Break, &queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_answers_make_the_same_traffic_as_others() {
    let queries = &workload(&["queries/cohort"])[..3];
    assert_equal_traffic([128, 1024, 128], Policy::guarded(11), Fault::Break, queries).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn some_queries_of_the_analysts_make_the_same_traffic_on_other_data() {
    let queries = Vec::from_iter(workload(&["more"]).into_iter().step_by(16));
    assert_equal_traffic([16, 96, 16], Policy::Open, Fault::None, &queries).await;
}

async fn assert_equal_traffic_with_checkpoints(queries: &[PathBuf]) {
    let run = |data| Run {
        data,
        rows: TWO_CHUNKS,
        policy: Policy::Open,
        fault: Fault::Break,
        queries: queries.to_vec(),
        checkpoints: true,
    };
    assert_eq!(compare(run(Data::Lifelike), run(Data::OnePatient)).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_that_write_checkpoints_make_the_same_traffic_on_other_data() {
    assert_equal_traffic_with_checkpoints(&workload(&["queries/cohort"])[..3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cap_that_binds_makes_the_same_traffic_as_no_capped_row() {
    let folder = tempfile::tempdir().unwrap();
    let query = |sets: &str| {
        let sql = "SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type = 'IP'";
        std::fs::write(folder.path().join(sets), format!("SET row_sets = '{sets}'; {sql}")).unwrap();
        folder.path().join(sets)
    };
    let queries = ["cheapest", "working"].map(query);
    let run = |data| Run {
        data,
        rows: TWO_CHUNKS,
        policy: Policy::Open,
        fault: Fault::None,
        queries: queries.to_vec(),
        checkpoints: false,
    };
    assert_eq!(compare(run(Data::OnlyStays), run(Data::OnePatient)).await, None);
}

/// The leak is a hospital that pads less, and so gives away how many rows it has.
#[tokio::test(flavor = "multi_thread")]
async fn a_size_that_follows_the_data_is_noticed() {
    let queries = workload(&["queries/cohort"])[..1].to_vec();
    let run = |data, rows| Run {
        data,
        rows,
        policy: Policy::Open,
        fault: Fault::None,
        queries: queries.clone(),
        checkpoints: false,
    };
    assert!(compare(run(Data::Lifelike, [16, 96, 16]), run(Data::OnePatient, [16, 80, 16])).await.is_some());
}

/// Under the policy, one network's answers are all withheld, and some of the other's are not.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn the_workload_makes_the_same_traffic_under_each_policy_and_fault() {
    let (queries, guarded) = (workload(&["queries/cohort", "queries/general"]), Policy::guarded(11));
    let small = [128, 1024, 128];
    assert_equal_traffic(small, guarded, Fault::Break, &queries).await;
    assert_equal_traffic(small, Policy::Open, Fault::Cut, &queries).await;
    assert_equal_traffic(TWO_CHUNKS, Policy::Open, Fault::None, &queries).await;
    assert_equal_traffic_with_checkpoints(&queries).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn the_analysts_queries_make_the_same_traffic_on_other_data() {
    assert_equal_traffic([16, 96, 16], Policy::Open, Fault::None, &workload(&["more"])).await;
}

/// At these sizes the planner would not choose to shuffle. What a shuffle opens is random, and must change no length.
#[tokio::test(flavor = "multi_thread")]
async fn sorts_by_shuffling_make_the_same_traffic_on_other_data() {
    let folder = tempfile::tempdir().unwrap();
    let shuffling = |path: PathBuf| {
        let (copy, sql) =
            (folder.path().join(path.file_name().unwrap()), std::fs::read_to_string(&path).unwrap());
        std::fs::write(&copy, format!("SET sort_method = 'shuffle'; {sql}")).unwrap();
        copy
    };
    let queries: Vec<_> = workload(&["queries/general"]).into_iter().map(shuffling).collect();
    assert_equal_traffic([16, 96, 16], Policy::Open, Fault::Break, &queries).await;
}
