//! `trefoil synth`.

use std::path::PathBuf;

use trefoil_client::synth::{Format, Population};

use crate::failure::{Blame, Failure};
use crate::progress::Line;

#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write hospital-H/night-N/TABLE.parquet. Night 0 is the historical load
    #[arg(long)]
    dir: PathBuf,
    /// Over all hospitals. There are about a quarter as many other rows
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    encounters: u64,
    /// How many hospitals
    #[arg(long, value_name = "N", default_value_t = 18, value_parser = clap::value_parser!(u32).range(1..=127))]
    hospitals: u32,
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

pub fn run(Arguments { dir, encounters, hospitals, nights, seed, csv }: Arguments) -> Result<(), Failure> {
    let line = Line::new("Writing");
    let format = if csv { Format::Csv } else { Format::Parquet };
    let batches =
        Population { encounters, hospitals, nights, seed }.write(&dir, format).or_bad_input(dir.display())?;
    drop(line);
    let rows: u64 = batches.iter().map(|batch| batch.rows).sum();
    println!("Wrote {rows} rows in {} batches under {}.", batches.len(), dir.display());
    Ok(())
}
