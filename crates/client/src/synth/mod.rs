//! Writes the files of synthetic Tidewater hospitals, for the demo and for benchmarks.

pub mod omop;
mod records;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
pub use records::Record;
use trefoil_schema::Schema;
use writer::Writer;

/// The DDL of the tables that are written.
pub const SCHEMA: &str = include_str!("../../../../workload/schema.sql");

/// A made-up network's patients. The same fields always give the same rows.
#[derive(Clone, Copy, Debug)]
pub struct Population {
    /// Over all hospitals. There are about a tenth as many rows of patients.
    pub encounters: u64,
    /// The share of encounters that a medication follows, from 0 to 1.
    pub prescribed: f64,
    pub hospitals: u32,
    /// How many nightly batches, up to 7, follow the historical one. Each has 1 row in 1,750.
    pub nights: u32,
    pub seed: u64,
}

/// The kind of file to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Csv,
    Parquet,
}

/// The files of one upload.
#[derive(Clone, Debug)]
pub struct WrittenBatch {
    pub hospital: u32,
    /// 0 is the historical load.
    pub night: u32,
    /// Each with the name of its table.
    pub files: Vec<(String, PathBuf)>,
    pub rows: u64,
}

impl Population {
    /// The share of encounters that a medication follows in `workload/generate.sql`.
    pub const USUALLY_PRESCRIBED: f64 = 0.15;

    /// Writes `hospital-H/night-N/TABLE.EXTENSION` under `folder`, and lists the batches by night.
    pub fn write(&self, folder: &Path, format: Format) -> io::Result<Vec<WrittenBatch>> {
        self.write_only(&Vec::from_iter(1..=self.hospitals), folder, format)
    }

    /// Writes the same files as [`Self::write`], but only those of some `hospitals`.
    pub fn write_only(
        &self,
        hospitals: &[u32],
        folder: &Path,
        format: Format,
    ) -> io::Result<Vec<WrittenBatch>> {
        let schema = Schema::parse(SCHEMA, self.hospitals).map_err(io::Error::other)?;
        let write = |&hospital| {
            write_batches(&schema, (hospital, self.nights), self.records(hospital), folder, format)
        };
        let mut batches = hospitals.par_iter().map(write).collect::<io::Result<Vec<_>>>()?.concat();
        batches.sort_by_key(|batch| batch.night);
        Ok(batches)
    }
}

/// Writes one hospital's `records`, in a batch for the history and one for each of so many nights.
fn write_batches(
    schema: &Schema,
    (hospital, nights): (u32, u32),
    records: impl Iterator<Item = Record>,
    folder: &Path,
    format: Format,
) -> io::Result<Vec<WrittenBatch>> {
    let (mut batches, mut writers) = (Vec::new(), Vec::new());
    for night in 0..=nights {
        let folder = folder.join(format!("hospital-{hospital}/night-{night}"));
        std::fs::create_dir_all(&folder)?;
        let mut files = Vec::new();
        for table in &schema.tables {
            let path = folder.join(&table.name).with_extension(if format == Format::Csv {
                "csv"
            } else {
                "parquet"
            });
            writers.push(Writer::create(&path, table, format)?);
            files.push((table.name.clone(), path));
        }
        batches.push(WrittenBatch { hospital, night, files, rows: 0 });
    }
    for Record { table, night, values } in records {
        batches[night as usize].rows += 1;
        writers[night as usize * schema.tables.len() + table].push(values)?;
    }
    writers.into_iter().try_for_each(Writer::finish)?;
    Ok(batches)
}
