//! `trefoil synth`.

use std::path::PathBuf;

use trefoil_client::synth::{Format, Population, omop};

use crate::failure::{Blame, Failure};
use crate::progress::Line;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write hospital-H/night-N/TABLE.parquet. Night 0 is the historical load
    #[arg(long)]
    dir: PathBuf,
    /// Over all hospitals. There are about a tenth as many rows of patients
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    encounters: u64,
    /// Medications for each encounter, from 0 to 1
    #[arg(long, value_name = "SHARE", default_value_t = Population::USUALLY_PRESCRIBED)]
    medications: f64,
    /// Write so many patients in the OMOP Common Data Model, and also schema.sql and the files of a vocabulary
    #[arg(long, value_name = "PATIENTS", conflicts_with_all = ["encounters", "medications"],
          value_parser = clap::value_parser!(u32).range(1..=i64::from(omop::Population::MAX_PATIENTS)))]
    omop: Option<u32>,
    /// The rows of such a patient, on average
    #[arg(long, value_name = "N", default_value_t = 150, requires = "omop",
          value_parser = clap::value_parser!(u32).range(10..=i64::from(omop::Population::MAX_ROWS_EACH)))]
    rows_each: u32,
    /// The size of that vocabulary. OHDSI's has about 6,000,000
    #[arg(long, value_name = "N", default_value_t = 5000, requires = "omop",
          value_parser = clap::value_parser!(u64).range(1..=omop::Concepts::MAX))]
    concepts: u64,
    /// How many hospitals
    #[arg(long, value_name = "N", default_value_t = 18, value_parser = clap::value_parser!(u32).range(1..=127))]
    hospitals: u32,
    /// Write only these hospitals' files, such as 3,4. They are the same as when all are written
    #[arg(long, value_name = "H", value_delimiter = ',')]
    only: Vec<u32>,
    /// How many small nightly batches follow the historical one
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=7))]
    nights: u32,
    /// The same seed gives the same rows
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Write CSV files
    #[arg(long)]
    csv: bool,
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments {
        dir,
        encounters,
        medications,
        omop,
        rows_each,
        concepts,
        hospitals,
        only,
        nights,
        seed,
        csv,
    } = arguments;
    if !(0.0..=1.0).contains(&medications) {
        return Err(Failure::bad_input("--medications takes a number from 0 to 1"));
    }
    if only.iter().any(|hospital| !(1..=hospitals).contains(hospital)) {
        return Err(Failure::bad_input(format!("--only takes hospitals from 1 to {hospitals}")));
    }
    let chosen =
        Vec::from_iter((1..=hospitals).filter(|hospital| only.is_empty() || only.contains(hospital)));
    let format = if csv { Format::Csv } else { Format::Parquet };
    let line = Line::new("Writing");
    let batches = if let Some(patients) = omop {
        let concepts = omop::Concepts::new(concepts);
        concepts.write(&dir.join("vocabulary")).or_bad_input(dir.display())?;
        std::fs::write(dir.join("schema.sql"), omop::SCHEMA).or_bad_input(dir.display())?;
        omop::Population { patients, rows_each, concepts, hospitals, nights, seed }
            .write(&chosen, &dir, format)
    } else {
        Population { encounters, prescribed: medications, hospitals, nights, seed }
            .write_only(&chosen, &dir, format)
    };
    let batches = batches.or_bad_input(dir.display())?;
    drop(line);
    let rows: u64 = batches.iter().map(|batch| batch.rows).sum();
    println!("Wrote {rows} rows in {} batches under {}.", batches.len(), dir.display());
    Ok(())
}
