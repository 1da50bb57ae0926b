//! `trefoil acknowledge`: an operator ends the alarms of their own party, having looked into them.

use std::path::PathBuf;

use trefoil_coordinator::jobs::alarms;
use trefoil_node::Config;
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
    let own = files::coordinator_of(&config)?;
    let catalog = catalog::open(&own.catalog).await.or_unavailable("the catalog")?;
    let ended = alarms::acknowledge(&*catalog).await.or_unavailable("the catalog")?;
    ended.iter().for_each(|alarm| println!("{alarm}"));
    eprintln!("Alarms acknowledged: {}.", ended.len());
    Ok(())
}
