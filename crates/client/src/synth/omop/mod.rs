//! Writes the files of synthetic hospitals in the OMOP Common Data Model, and a vocabulary for them.
//!
//! Like real ones, the records are untidy: some lie outside any observation period, share a day, or lack an end. And a
//! person who goes to several hospitals is observed at each, so periods overlap.

mod concepts;
mod person;

use std::io;
use std::path::Path;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use trefoil_schema::Schema;

pub use concepts::{Concepts, Domain};

use super::{Format, Record, WrittenBatch, write_batches};

/// The DDL of the tables that are written.
pub const SCHEMA: &str = include_str!("../../../../../presets/omop/schema.sql");

/// A made-up network's patients. The same fields always give the same rows.
#[derive(Clone, Copy, Debug)]
pub struct Population {
    /// Over all hospitals.
    pub patients: u32,
    /// About how many rows a patient has on average, up to [`Population::MAX_ROWS_EACH`].
    pub rows_each: u32,
    pub concepts: Concepts,
    pub hospitals: u32,
    /// How many nightly batches, up to 7, follow the historical one. Each has about 1 visit in 1,750.
    pub nights: u32,
    pub seed: u64,
}

impl Population {
    /// Each takes a stream of random numbers, and those are numbered.
    pub const MAX_PATIENTS: u32 = 1 << 24;
    /// As in the largest networks.
    pub const MAX_ROWS_EACH: u32 = 1000;

    /// Writes `hospital-H/night-N/TABLE.EXTENSION` under `folder`, for some `hospitals`.
    pub fn write(&self, hospitals: &[u32], folder: &Path, format: Format) -> io::Result<Vec<WrittenBatch>> {
        let schema = Schema::parse(SCHEMA, self.hospitals).map_err(io::Error::other)?;
        let write = |&hospital| {
            write_batches(&schema, (hospital, self.nights), self.records(&schema, hospital), folder, format)
        };
        Ok(hospitals.par_iter().map(write).collect::<io::Result<Vec<_>>>()?.concat())
    }

    /// All rows of one hospital, for those tables and columns of the model that `schema` has.
    pub fn records(&self, schema: &Schema, hospital: u32) -> impl Iterator<Item = Record> {
        let people = (1..=self.patients).filter(move |&person| self.hospitals_of(person).contains(&hospital));
        let rows = people.flat_map(|person| person::rows(self, person));
        let rows = rows.chain(person::directory(self, hospital)).filter(move |row| row.hospital == hospital);
        rows.filter_map(|row| row.record(schema))
    }

    /// Where a person is at home, and two more hospitals. One person in five goes to those too.
    fn hospitals_of(&self, person: u32) -> [u32; 3] {
        let mut random = self.random(1 << 30 | u64::from(person));
        let (home, travels) = (1 + person % self.hospitals, random.random_bool(0.2));
        let mut other = || if travels { random.random_range(1..=self.hospitals) } else { home };
        [home, other(), other()]
    }

    /// The generator's output is the same on every machine.
    fn random(&self, serial: u64) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(self.seed << 32 ^ serial)
    }
}
