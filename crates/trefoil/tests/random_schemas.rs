//! Fifty random changes of the schema on a real network. During each, a hospital uploads, a researcher keeps asking,
//! and often a node is killed. Every answer is compared with the rows of the snapshot that it says it read.

#[path = "../../ingest/tests/timeline/evolution.rs"]
mod evolution;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::support::{Ended, Network};
use evolution::{Evolution, Row, random_row, values_under};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use trefoil_schema::{Column, Datum, Definition, Schema, Table, Type, calendar};

const CHANGES: usize = 50;
/// A command that ends as unavailable is repeated, as its user would, but not for ever.
const MAX_TRIES: usize = 5;

/// A hospital's files, written for one version of the schema.
struct Batch {
    hospital: u32,
    name: String,
    schema: Arc<Schema>,
    rows: Vec<(String, Row)>,
}

/// What the network should hold in each snapshot.
#[derive(Default)]
struct Model {
    /// By the first snapshot that has them.
    schemas: BTreeMap<u64, Arc<Schema>>,
    /// With the first snapshot that has the batch, and the first that lacks it again.
    batches: Vec<(Batch, std::ops::Range<u64>)>,
    newest: u64,
}

#[derive(Clone, Copy, Debug)]
enum Question {
    Everything,
    /// It is answered by scans if `person` is the table's key, and so reads the derived columns.
    ByPerson,
    /// It reads the stored year, if there is one.
    ByYear,
}

struct Answer {
    /// As the researcher knew it. The snapshot that answered may have more columns.
    table: Table,
    question: Question,
    snapshot: u64,
    lines: Vec<String>,
}

impl Batch {
    fn random(rng: &mut StdRng, definition: &Definition, name: String) -> Batch {
        let (schema, hospital) = (definition.parse().unwrap(), rng.random_range(1..=definition.hospitals));
        let mut rows = Vec::new();
        for table in &schema.tables {
            let count = *[0, 0, 2, 7].choose(rng).unwrap();
            rows.extend((0..count).map(|_| (table.name.clone(), random_row(rng, table, hospital))));
        }
        Batch { hospital, name, schema: schema.into(), rows }
    }

    /// Returns the snapshot that added it.
    fn upload(&self, network: &Network) -> u64 {
        let file = |table: &Table| {
            let header: Vec<&str> = table.columns.iter().map(|column| column.name.as_str()).collect();
            let rows = self.rows.iter().filter(|(name, _)| *name == table.name);
            let lines = rows.map(|(name, row)| line(&values_under(&self.schema, name, row)) + "\n");
            header.join(",") + "\n" + &lines.collect::<String>()
        };
        let texts: Vec<String> = self.schema.tables.iter().map(file).collect();
        let files: Vec<(&str, &str)> =
            self.schema.tables.iter().zip(&texts).map(|(table, text)| (&*table.name, &**text)).collect();
        let as_they_are = ["--allow-duplicates", "--spaces=keep", "--empty-rows=keep"];
        let said = persist(|| {
            Ended::of(network.upload_command(self.hospital, &self.name, &files).args(as_they_are))
        });
        said.trim().trim_end_matches('.').rsplit(' ').next().unwrap().parse().unwrap()
    }
}

fn line(values: &[Datum]) -> String {
    let field = |value: &Datum| match value {
        Datum::Text(text) if text.is_empty() => "\"\"".to_owned(),
        other => other.to_string(),
    };
    values.iter().map(field).collect::<Vec<_>>().join(",")
}

#[track_caller]
fn persist(command: impl Fn() -> Ended) -> String {
    for _ in 1..MAX_TRIES {
        let ended = command();
        if ended.code != Some(3) {
            return ended.succeeds();
        }
        eprintln!("unavailable: {}", ended.stderr);
    }
    command().succeeds()
}

impl Question {
    const ALL: [Question; 3] = [Question::Everything, Question::ByPerson, Question::ByYear];

    fn ask(self, network: &Network, table: &Table, snapshot: Option<u64>) -> Answer {
        // A date may have become a timestamp by the time of the answer.
        let shown = |Column { name, ty, .. }: &Column| match ty {
            Type::Date | Type::Timestamp => format!("CAST({name} AS TIMESTAMP) AS {name}"),
            _ => name.clone(),
        };
        let (name, columns) = (&table.name, table.columns.iter().map(shown).collect::<Vec<_>>().join(", "));
        let sql = match self {
            Question::Everything => format!("SELECT {columns} FROM {name}"),
            Question::ByPerson => {
                format!("SELECT person, COUNT(*), CAST(MAX(day) AS DATE) FROM {name} GROUP BY 1")
            }
            Question::ByYear => format!("SELECT EXTRACT(YEAR FROM day), COUNT(*) FROM {name} GROUP BY 1"),
        };
        let stats = tempfile::NamedTempFile::new_in(network.path()).unwrap();
        let csv = persist(|| {
            let mut query = network.client("query --format csv", "researcher");
            query.args(snapshot.map(|number| format!("--snapshot={number}")));
            Ended::of(query.arg("--stats").arg(stats.path()).arg(&sql))
        });
        let stats: serde_json::Value = serde_json::from_slice(&std::fs::read(stats.path()).unwrap()).unwrap();
        let lines = csv.lines().skip(1).map(str::to_owned).collect();
        Answer { table: table.clone(), question: self, snapshot: stats["snapshot"].as_u64().unwrap(), lines }
    }

    /// The lines of the answer about these rows, which have the columns of `table`.
    fn expected(self, table: &Table, rows: Vec<Vec<Datum>>) -> Vec<String> {
        let [person, day] = ["person", "day"].map(|name| table.column_number(name).unwrap());
        let mut groups = BTreeMap::<Datum, Vec<Datum>>::new();
        for row in &rows {
            let key = if let Question::ByYear = self { year_of(&row[day]) } else { row[person].clone() };
            groups.entry(key).or_default().push(date_of(&row[day]));
        }
        let group = |(key, days): (Datum, Vec<Datum>)| {
            let count = Datum::Integer(days.len() as i64);
            let last = days.into_iter().filter(|day| *day != Datum::Null).max().unwrap_or(Datum::Null);
            if let Question::ByYear = self { line(&[key, count]) } else { line(&[key, count, last]) }
        };
        let whole = |row: &Vec<Datum>| line(&row.iter().map(timestamp_of).collect::<Vec<_>>());
        match self {
            Question::Everything => rows.iter().map(whole).collect(),
            Question::ByPerson | Question::ByYear => groups.into_iter().map(group).collect(),
        }
    }
}

fn timestamp_of(value: &Datum) -> Datum {
    match *value {
        Datum::Date(day) => Datum::Timestamp(i64::from(day) * calendar::MICROS_PER_DAY),
        _ => value.clone(),
    }
}

fn date_of(value: &Datum) -> Datum {
    match *value {
        Datum::Timestamp(micros) => Datum::Date(micros.div_euclid(calendar::MICROS_PER_DAY) as i32),
        _ => value.clone(),
    }
}

fn year_of(value: &Datum) -> Datum {
    let Datum::Date(day) = date_of(value) else { return Datum::Null };
    Datum::Integer(calendar::civil(day).unwrap().0.into())
}

impl Model {
    fn schema_in(&self, snapshot: u64) -> &Schema {
        self.schemas.range(..=snapshot).next_back().unwrap().1
    }

    #[track_caller]
    fn check(&self, Answer { table, question, snapshot, mut lines }: Answer) {
        let schema = self.schema_in(snapshot);
        let batches = self.batches.iter().filter(|(_, held)| held.contains(&snapshot));
        let rows = batches.flat_map(|(batch, _)| &batch.rows).filter(|(name, _)| *name == table.name);
        let stored = schema.table(&table.name).unwrap();
        let asked_for = |(name, row): &(String, Row)| {
            let values = values_under(schema, name, row);
            table
                .columns
                .iter()
                .map(|column| values[stored.column_number(&column.name).unwrap()].clone())
                .collect()
        };
        let mut expected = question.expected(&table, rows.map(asked_for).collect());
        expected.sort();
        lines.sort();
        assert_eq!(lines, expected, "{question:?} of {} in snapshot {snapshot}", table.name);
    }

    /// Asks for all of a snapshot. The newest must have all that has been acknowledged.
    fn check_all(&self, network: &Network, kept: Option<u64>) {
        let snapshot = kept.unwrap_or(self.newest);
        std::thread::scope(|scope| {
            for table in &self.schema_in(snapshot).tables {
                scope.spawn(move || {
                    let answer = Question::Everything.ask(network, table, kept);
                    assert_eq!(answer.snapshot, snapshot);
                    self.check(answer);
                });
            }
        });
    }
}

/// Kills some nodes after a moment and starts them again.
fn crash(network: &Network, rng: &mut StdRng) {
    let (party, role) = (rng.random_range(0..3), *["coordinator", "worker", "all"].choose(rng).unwrap());
    std::thread::sleep(Duration::from_millis(rng.random_range(0..1500)));
    network.kill(|node| node["party"] == party && (role == "all" || node["role"] == role));
    persist(|| Ended::of(&mut network.dev("up")));
}

fn lose_a_disk(network: &Network, party: usize) {
    network.kill(|node| node["party"] == party);
    for lost in ["store", "catalog"] {
        std::fs::remove_dir_all(network.path().join(format!("party-{party}/{lost}"))).unwrap();
    }
    Ended::of(&mut network.dev("up")).succeeds();
}

/// Changes the schema while `batch` is uploaded and questions are asked. Returns the batch's snapshot, and the answers.
fn alter_under_load(
    network: &Network,
    rng: &mut StdRng,
    (old, new): (&Schema, &Definition),
    batch: &Batch,
) -> (u64, Vec<Answer>) {
    let (is_over, file) = (AtomicBool::new(false), network.write("new.sql", &new.ddl));
    let [mut asking, mut crashing] = [(); 2].map(|()| StdRng::from_rng(rng));
    let upload_delay = Duration::from_millis(rng.random_range(0..1500));
    std::thread::scope(|scope| {
        let answers = scope.spawn(|| {
            let mut answers = Vec::new();
            while !is_over.load(Ordering::Relaxed) {
                let table = old.tables.choose(&mut asking).unwrap();
                answers.push(Question::ALL.choose(&mut asking).unwrap().ask(network, table, None));
            }
            answers
        });
        if crashing.random_bool(0.5) {
            scope.spawn(|| crash(network, &mut crashing));
        }
        let added = scope.spawn(|| {
            std::thread::sleep(upload_delay);
            batch.upload(network)
        });
        let altered = scope.spawn(|| {
            let hospitals = format!("--hospitals={}", new.hospitals);
            persist(|| Ended::of(network.dev("alter").arg("--schema").arg(&file).arg(&hospitals)))
        });
        let (altered, added) = (altered.join(), added.join());
        is_over.store(true, Ordering::Relaxed);
        altered.unwrap();
        (added.unwrap(), answers.join().unwrap())
    })
}

#[test]
fn every_answer_is_right_through_fifty_changes_of_the_schema() {
    let seed = std::env::var("TREFOIL_SEED").map_or(1, |seed| seed.parse().unwrap());
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut evolution = Evolution::new(rng);
    let mut definitions = vec![evolution.definition()];
    let network = &Network::with_schema(&definitions[0].ddl, &["--hospitals", "2"]);
    let first = Batch::random(rng, &definitions[0], "first".into());
    let mut model = Model { newest: first.upload(network), ..Model::default() };
    model.schemas.insert(0, first.schema.clone());
    model.batches.push((first, 1..u64::MAX));
    let (mut kept, mut answered) = (None, 0);

    for step in 0..CHANGES {
        evolution.advance(rng);
        let (old, new) = (model.schema_in(model.newest).clone(), evolution.definition());
        let age = *[0, 0, 1, step].choose(rng).unwrap();
        let batch = Batch::random(rng, &definitions[step.saturating_sub(age)], format!("night {step}"));
        let (added, answers) = alter_under_load(network, rng, (&old, &new), &batch);
        // The upload and the change have made one snapshot each, in either order.
        assert!([1, 2].contains(&(added - model.newest)), "at step {step}");
        model.schemas.insert(model.newest + 3 - (added - model.newest), new.parse().unwrap().into());
        model.batches.push((batch, added..u64::MAX));
        assert!(answers.iter().all(|answer| answer.snapshot >= model.newest));
        model.newest += 2;
        definitions.push(new);
        answered += answers.len();
        answers.into_iter().for_each(|answer| model.check(answer));

        let live = model.batches.iter_mut().filter(|(_, held)| held.end == u64::MAX);
        let (batch, held) = live.choose(rng).unwrap();
        match step % 10 {
            0 => kept = Some(Ended::of(&mut network.client("snapshots keep", "researcher")).succeeds()),
            2 | 7 => assert_eq!(batch.upload(network), held.start, "a repeat adds nothing"),
            4 => lose_a_disk(network, step / 10 % 3),
            8 => {
                let kept = kept.take().unwrap();
                model.check_all(network, Some(kept.trim().parse().unwrap()));
                Ended::of(network.client("snapshots release", "researcher").arg(kept.trim())).succeeds();
            }
            9 => {
                let mut withdraw = network.client("withdraw", &format!("hospital-{}", batch.hospital));
                Ended::of(withdraw.args(["--batch", &batch.name])).succeeds();
                model.newest += 1;
                held.end = model.newest;
            }
            _ => {}
        }
        model.check_all(network, None);
    }
    eprintln!("{answered} answers during the changes were right, with the seed {seed}");
}
