//! `trefoil node`: one coordinator or worker, in the foreground.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::failure::{Blame, Failure};
use crate::files;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's settings and keys
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(arguments: Arguments) -> Result<(), Failure> {
    let filter = EnvFilter::try_from_env("TREFOIL_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .init();
    // Each running attempt has connections of its own, and the usual soft limit is 1,024 files.
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "the limit on open files stays as it is");
    }
    trefoil_node::run(files::read_toml(&arguments.config)?).await.or_unavailable("the node stopped")
}
