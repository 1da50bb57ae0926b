//! `trefoil acknowledge`: an operator ends the alarms of their own party, having looked into them.

use std::path::PathBuf;

use trefoil_coordinator::jobs::alarms;
use trefoil_node::{Config, Duty};
use trefoil_store::catalog;

use crate::failure::{Blame, Failure};
use crate::files;

#[derive(clap::Args)]
pub struct Arguments {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(Arguments { config }: Arguments) -> Result<(), Failure> {
    let config: Config = files::read_toml(&config)?;
    let Duty::Coordinator(own) = &config.duty else {
        return Err(Failure::bad_input("these are a worker's settings, and a coordinator's are needed"));
    };
    let catalog = catalog::open(&own.catalog).await.or_unavailable("the catalog")?;
    let ended = alarms::acknowledge(&*catalog).await.or_unavailable("the catalog")?;
    ended.iter().for_each(|alarm| println!("{alarm}"));
    eprintln!("Alarms acknowledged: {}.", ended.len());
    Ok(())
}
