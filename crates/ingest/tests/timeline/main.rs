//! Batches are encoded, checked and merged on plain bits, over schemas that use every kind of plane.

mod bounds;
mod changing;
mod cheating;
mod correcting;
mod decode;
mod erasing;
mod evolution;
mod listed;
mod lopsided;
mod merging;
mod partitions;
mod splicing;

use rand::SeedableRng;
use rand::rngs::StdRng;
use trefoil_ingest::{Batch, BatchBuilder};
use trefoil_schema::{Datum, Schema};

use crate::evolution::random_value;

const HOSPITALS: u32 = 3;

const TIDEWATER: &str = include_str!("../../../../workload/schema.sql");

/// Keys and orders that are nullable, of text, wider than a sort entry, or unlike between tables.
const AWKWARD: &str = "
    CREATE TABLE a (k VARCHAR(13), at DATE CHECK (at BETWEEN '1999-12-30' AND '2004-03-01'), flag BOOLEAN);
    CREATE TABLE b (k CHAR(2) NOT NULL CHECK (k IN ('a', 'é', '')), hospital_id INT, only INT CHECK (only = 4));
    CREATE TABLE c (k VARCHAR(2) NOT NULL, at DATE NOT NULL CHECK (at BETWEEN '2003-01-01' AND '2006-12-31'));
    CREATE TABLE unsorted (n INT CHECK (n IN (-5, 1, 2, 3, 9)), at TIMESTAMP, big DECIMAL(37, 5));
    CREATE TABLE d (day DATE NOT NULL CHECK (day BETWEEN '2020-01-01' AND '2022-01-01'), s CHAR(1) CHECK (s IN ('x', 'z')));
    CREATE TABLE e (day DATE CHECK (day BETWEEN '2020-06-01' AND '2020-06-03'), s CHAR(1) CHECK (s IN ('y', 'z')));
    CREATE INDEX ON a (k, at); CREATE INDEX ON b (k); CREATE INDEX ON c (k, at);
    CREATE INDEX ON d (day, s); CREATE INDEX ON e (day, s);";

/// The rows of each table.
type Tables = Vec<Vec<Vec<Datum>>>;

fn schemas() -> [(Schema, StdRng); 2] {
    [TIDEWATER, AWKWARD].map(|ddl| (Schema::parse(ddl, HOSPITALS).unwrap(), StdRng::seed_from_u64(7)))
}

fn random_batch(rng: &mut StdRng, schema: &Schema, hospital: u32, counts: &[usize]) -> (Tables, Batch) {
    let mut builder = BatchBuilder::new(schema, hospital);
    let mut tables = vec![Vec::new(); schema.tables.len()];
    for (number, table) in schema.tables.iter().enumerate() {
        for _ in 0..counts[number % counts.len()] {
            let row: Vec<Datum> =
                table.columns.iter().map(|column| random_value(rng, column, hospital)).collect();
            builder.push(number, &row).unwrap();
            tables[number].push(row);
        }
    }
    (tables, builder.finish().unwrap())
}
