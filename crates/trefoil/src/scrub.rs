//! `trefoil scrub`: the evidence on which another party's disks may be replaced.

use std::path::PathBuf;
use std::time::Duration;

use trefoil_node::Config;
use trefoil_protocol::status::Status;

use crate::failure::{Exit, Failure};
use crate::files;
use crate::progress::Line;

const TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(Arguments { config }: Arguments) -> Result<(), Failure> {
    let config: Config = files::read_toml(&config)?;
    files::coordinator_of(&config)?;
    let endpoint = config.endpoint()?;
    // A party that is not ready may lack entries or leases, and so not know of all that it should have.
    let check_ready = async || match Status::test(&endpoint, endpoint.party(), TIMEOUT).await?.ready {
        true => Ok(()),
        false => {
            Err(Failure::new(Exit::Unavailable, "this party is not ready, and `trefoil status` says why"))
        }
    };
    check_ready().await?;
    let line = Line::new("Reading every file");
    let objects = trefoil_coordinator::backup::scrub(&endpoint).await?;
    drop(line);
    check_ready().await?;
    println!(
        "All {objects} share objects of this party are sound, and so are its other files. Once a second party has said the \
         same, the third party's disks may be replaced."
    );
    Ok(())
}
