//! The rows that hospitals upload. They follow from a seed, so a record need not hold them.

use std::fmt::Write;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

/// The tables that the network under test must have.
pub const SCHEMA: &str = include_str!("../schema.sql");
/// Their names, in the order of [`Tables`].
pub const TABLES: [&str; 4] = ["claims", "drugs", "patients", "visits"];
/// The columns of their keys.
const KEYS: [&str; 4] = ["day", "patient_id,day", "patient_id", "day,code"];
/// The number of the table of patients.
pub const PATIENTS: usize = 2;
/// Of sixteen rows, how many go to each table.
const SIXTEENTHS: [usize; 4] = [1, 4, 2, 9];
const DAYS_IN_MONTH: [u32; 12] = [31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];

/// The rows of each table.
pub type Tables = [Vec<Row>; 4];

/// A row of any of the tables.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    pub patient: i64,
    pub hospital: u32,
    /// From 0, which is the first of January.
    pub day: u32,
    pub code: u32,
    pub amount: u64,
}

/// What is in one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Content {
    pub seed: u64,
    /// In all tables together, roughly.
    pub rows: usize,
    /// How many people there are to draw from. All hospitals draw from the same ones.
    pub people: u32,
    #[serde(default)]
    pub kind: Kind,
}

/// What a batch does with its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    #[default]
    Insert,
    Update,
    /// Only their keys are sent.
    Delete,
    /// The people in its table of patients withdraw.
    Patients,
}

impl Row {
    /// Its values in the key of the table with this number.
    pub fn key(&self, table: usize) -> String {
        let Row { patient, day, code, .. } = *self;
        match table {
            0 => date(day),
            1 => format!("{patient},{}", date(day)),
            PATIENTS => patient.to_string(),
            _ => format!("{},{code}", date(day)),
        }
    }
}

impl Content {
    /// Its rows, as sent by `hospital`.
    pub fn tables(&self, hospital: u32) -> Tables {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let mut row = || Row {
            patient: i64::from(random.random_range(0..self.people)).wrapping_mul(0x2545_f491_4f6c_dd1d),
            hospital,
            day: random.random_range(0..366),
            code: random.random_range(0..8),
            amount: random.random_range(0..1 << 16),
        };
        SIXTEENTHS.map(|share| (0..self.rows * share / 16).map(|_| row()).collect())
    }
}

/// A table as a file to upload.
pub fn csv(rows: &[Row]) -> String {
    let mut text = String::from("patient_id,hospital_id,day,code,amount\n");
    for Row { patient, hospital, day, code, amount } in rows {
        writeln!(text, "{patient},{hospital},{},{code},{amount}", date(*day)).expect("a string takes all");
    }
    text
}

/// The keys of a table's rows, as a file to upload.
pub fn keys_csv(table: usize, rows: &[Row]) -> String {
    rows.iter().fold(format!("{}\n", KEYS[table]), |text, row| text + &row.key(table) + "\n")
}

fn date(mut day: u32) -> String {
    let mut month = 0;
    while day >= DAYS_IN_MONTH[month] {
        day -= DAYS_IN_MONTH[month];
        month += 1;
    }
    format!("2020-{:02}-{:02}", month + 1, day + 1)
}
