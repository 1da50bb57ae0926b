//! `trefoil confirm`: after a restore, a person states the hospital's last change.

use trefoil_client::upload::{self, StatedChange};

use crate::failure::Failure;
use crate::files::ProfileOption;

#[derive(clap::Args)]
#[command(
    after_help = "Take the name from your own records, and count commands that were interrupted. `trefoil batches` shows only \
                  what the parties still have. If you are not sure, send the refresh that it prints instead."
)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    #[command(flatten)]
    last: Last,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Last {
    /// Your last change, from any machine, was to send this batch or list of patients
    #[arg(long, value_name = "NAME")]
    last_sent: Option<String>,
    /// Your last change, from any machine, was to withdraw this batch or to end this list
    #[arg(long, value_name = "NAME")]
    last_withdrawn: Option<String>,
    /// You have never sent anything
    #[arg(long)]
    nothing_sent: bool,
}

pub async fn run(Arguments { profile, last }: Arguments) -> Result<(), Failure> {
    let stated = last.last_sent.map(StatedChange::Sent).or(last.last_withdrawn.map(StatedChange::Withdrew));
    upload::confirm(&profile.load()?, &profile.notes(), &stated.unwrap_or(StatedChange::Nothing)).await?;
    super::confirm("All three parties have that as your last change.");
    Ok(())
}
