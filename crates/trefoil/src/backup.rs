//! `trefoil backup` and `trefoil restore`: one party's store and catalog.

use std::path::PathBuf;
use std::sync::Arc;

use trefoil_node::Duty;
use trefoil_store::backup::{self, BackupReport};
use trefoil_store::catalog::Catalog;
use trefoil_store::{Location, StoreError};

use crate::failure::{Exit, Failure};
use crate::settings_file;

#[derive(clap::Args)]
pub struct Arguments {
    /// The settings of one of the party's coordinators
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where the backup is: a folder, or `http(s)://[KEY:SECRET@]HOST/BUCKET`
    #[arg(value_name = "LOCATION")]
    backup: String,
}

impl Arguments {
    async fn open(&self) -> Result<(Location, Arc<dyn Catalog>), Failure> {
        let config = settings_file::read(&self.config)?;
        let Duty::Coordinator(own) = &config.duty else {
            return Err(Failure::bad_input("those are a worker's settings, which name no catalog"));
        };
        let store = config.unlock_store().map_err(explain)?;
        let catalog = own.open_catalog(&store).await.map_err(explain)?;
        Ok((store, catalog))
    }
}

fn explain(error: StoreError) -> Failure {
    let exit = if matches!(error, StoreError::Configuration(_)) { Exit::BadInput } else { Exit::Unavailable };
    Failure::new(exit, error)
}

pub async fn back_up(arguments: Arguments) -> Result<(), Failure> {
    let (store, catalog) = arguments.open().await?;
    let BackupReport { snapshot, is_whole } =
        backup::back_up(&store, &*catalog, &arguments.backup).await.map_err(explain)?;
    println!("The backup has snapshot {snapshot}.");
    if !is_whole {
        eprintln!(
            "New snapshots kept coming, so it may lack some shares. A party that is restored from it fetches those from the others."
        );
    }
    Ok(())
}

pub async fn restore(arguments: Arguments) -> Result<(), Failure> {
    let (store, catalog) = arguments.open().await?;
    let snapshot = backup::restore(&store, &*catalog, &arguments.backup).await.map_err(explain)?;
    println!("The party is back at snapshot {snapshot}. Start its nodes, and it catches up with the others.");
    Ok(())
}
