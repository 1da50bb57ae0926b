//! A batch's planes and a result's planes mean what they meant to every client that is still served.
//!
//! The inputs are recorded beside the outputs, so that a new layout of timelines or a new planner changes nothing here.

use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;
use trefoil_ingest::{BatchBuilder, batch_sizes, padded};
use trefoil_operators::ResultLayout;
use trefoil_plan::Disclosure;
use trefoil_sandbox::permit::Permit;
use trefoil_sandbox::planning::{STACK_BYTES, plan};
use trefoil_schema::{Datum, Definition, SchemaRecord, SchemaVersion, Sizes};
use trefoil_store::{
    Batch, BatchKind, BatchName, ChunkSize, Dataset, Digest, Manifest, Object, Seed, decode, encode,
};
use trefoil_wire::{CLIENT, Links, OLDEST_CLIENT};

use super::protocol_version::root;
use super::recorded;

/// Between them they have every kind of column, an order, a fault and masks.
const QUERIES: [(&str, Option<u32>); 3] = [
    (
        "SELECT dx_code, enc_type, admit_date, admit_date::timestamp, charge, dx_group > 7, 900 / length_of_stay,
             CASE WHEN dx_group > 3 THEN 1000000 ELSE 5 END FROM encounters ORDER BY 2 DESC, 5 LIMIT 40",
        None,
    ),
    ("SELECT enc_type, AVG(charge), AVG(charge)::float FROM encounters GROUP BY 1 ORDER BY 2", None),
    ("SELECT race, COUNT(*), COUNT(zip3) FROM patients GROUP BY 1", Some(11)),
];

#[derive(Serialize, Deserialize)]
struct Samples {
    schema: Vec<u8>,
    layouts: Vec<Vec<u8>>,
}

impl Samples {
    fn new() -> Self {
        let ddl = std::fs::read_to_string(root().join("workload/schema.sql")).unwrap();
        let version = SchemaVersion::first(Definition { ddl, hospitals: 18, capacities: vec![] }).unwrap();
        let sizes = Sizes::new(&version.schema, vec![64; 3]);
        let layout = |(sql, min_cell): (&str, Option<u32>)| {
            let permit = Permit { disclosure: min_cell.map(Disclosure::self_service), ..Permit::default() };
            let sql = format!("{}{sql}", if min_cell.is_some() { "SET small_cells = 'mark'; " } else { "" });
            encode(&plan(&version.schema, &sizes, &sql, &permit, Links::default()).unwrap().result)
        };
        Self { schema: encode(&version.record()), layouts: QUERIES.map(layout).into() }
    }

    /// Of the planes of a few rows, their shares, their description, and the sizes of larger batches.
    fn batch(&self) -> Digest {
        let schema = decode::<SchemaRecord>(&self.schema).unwrap().into_version().unwrap().schema;
        let mut builder = BatchBuilder::new(&schema, 2);
        let (number, text) = (Datum::Integer, |text: &str| Datum::Text(text.into()));
        for n in 0..70 {
            let (patient, day) = (number(n * 37 % 23 - 9), Datum::Date(15_000 - n as i32));
            let charge = Datum::Decimal { units: (n * 101).into(), scale: 2 };
            let rows = [
                vec![number(1950 + n), text("M"), text("other"), Datum::Null, day.clone()],
                vec![
                    number(n),
                    day.clone(),
                    Datum::Null,
                    text("IP"),
                    number(n + 1),
                    text("E11.9"),
                    number(n),
                    charge,
                ],
                vec![number(n), day, number(n + 1), number(30)],
            ];
            for (table, rest) in rows.into_iter().enumerate() {
                builder.push(table, &[vec![patient.clone(), number(2)], rest].concat()).unwrap();
            }
        }
        let sizes = builder.sizes_in(2027).unwrap();
        let (seed, salt) = (Seed::derive(&[1; 32]), [2; 32]);
        let mut chunks = builder.finish_as(sizes.clone()).planes.concat();
        chunks.push(vec![seed.planes().plane(3, 300)]);
        let size = ChunkSize { planes: 4, rows: 300 };
        let objects = chunks.iter().map(|planes| Object::from_planes(0, &salt, planes));
        let objects = objects.chain([Object::from_seed(1, &salt, &seed, size)]);
        let objects = Vec::from_iter(objects.map(|it| (it.commitment(), it.bytes().clone())));

        let (name, nonce) = (BatchName { hospital: 2, name: "night".into() }, Digest([3; 32]));
        let dataset = Dataset { folder: name.folder(&nonce), size, chunks: vec![[objects[0].0; 3]] };
        let manifest = Manifest::new(Default::default(), sizes, vec![dataset]);
        let (table_macs, replaces, kind) = (vec![nonce], Some("earlier".into()), BatchKind::Rows);
        let batch = Batch { table_macs, replaces, kind, ..Batch::new(name, nonce, nonce, manifest) };
        let batches = [Batch { replaces: None, ..batch.clone() }, batch];
        let larger =
            [0, 1000, 123_456, 9_000_000].map(|rows| batch_sizes(&schema, &[padded(rows); 3]).unwrap());
        Digest::of("batch", &(objects, batches, larger))
    }

    /// Of the answers that each layout finds in noise, and then in noise without faults.
    fn results(&self, version: u32) -> Digest {
        // Clients before 29 give both columns of one name the same mark. See journal/bugs/W2516.
        let marked_as_then = |cell: &mut Datum| match cell {
            Datum::Text(marks) if version < 29 => *marks = marks.replace("count_2", "count"),
            _ => {}
        };
        let mut answers = Vec::new();
        for layout in &self.layouts {
            let layout: ResultLayout = decode(layout).unwrap();
            let (rows, faults) = (layout.padded_rows(), layout.faults().len());
            let count = faults + (layout.output_bits() as usize - faults) / rows;
            let before = answers.len();
            for seed in 0..=u8::MAX {
                let noise = Seed::derive(&[seed; 32]).planes();
                let mut planes = Vec::from_iter((0..count).map(|plane| noise.plane(plane as _, rows)));
                planes[usize::from(seed == 0) * faults..faults].fill(Plane::zeros(rows));
                // With few real rows, all codes are often in their dictionaries.
                planes[faults] = Plane::from_fn(rows, |row| row < 3);
                answers.push(layout.decode(&planes).ok().map(|mut rows| {
                    rows.rows.iter_mut().flatten().for_each(marked_as_then);
                    encode(&rows)
                }));
            }
            assert!(answers[before..].iter().flatten().count() > 1);
        }
        Digest::of("results", &answers)
    }
}

#[test]
fn batches_and_results_mean_the_same_to_every_client_that_is_served() {
    let write = || {
        let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn(Samples::new);
        let samples = thread.unwrap().join().unwrap();
        serde_json::to_string(&(samples.batch(), samples.results(CLIENT), samples)).unwrap()
    };
    for version in OLDEST_CLIENT..=CLIENT {
        let (batch, results, samples): (Digest, Digest, Samples) = serde_json::from_str(&recorded(
            &format!("client-{version}-samples.json"),
            version == CLIENT,
            write,
        ))
        .unwrap();
        assert_eq!(samples.batch(), batch, "clients of version {version} encode batches otherwise");
        assert_eq!(samples.results(version), results, "clients of version {version} read results otherwise");
    }
}
