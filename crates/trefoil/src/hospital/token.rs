//! `trefoil token`: linkage tokens for a hospital's identifiers. It talks to nobody.

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use trefoil_client::token::TokenKey;

use super::export::read_token_key;
use crate::failure::{Blame, Failure};

#[derive(clap::Args)]
pub struct Arguments {
    /// The key that the hospitals share, and that no party or researcher has
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Make the key. One hospital does that once, and gives it to the others
    #[arg(long, conflicts_with = "identifiers")]
    new_key: bool,
    /// With none, one is read from each line of standard input, and a blank line gives a blank line
    #[arg(value_name = "IDENTIFIER")]
    identifiers: Vec<String>,
}

pub fn run(Arguments { key, new_key, identifiers }: Arguments) -> Result<(), Failure> {
    if new_key {
        return write_key(&key).or_bad_input(key.display());
    }
    let (key, mut output) = (read_token_key(&key)?, BufWriter::new(std::io::stdout().lock()));
    let mut print = |identifier: &str| match key.token(identifier) {
        Some(token) => writeln!(output, "{token}"),
        None => writeln!(output),
    };
    let printed = match &identifiers[..] {
        [] => std::io::stdin().lines().try_for_each(|line| print(line?.trim_start_matches('\u{feff}'))),
        given => given.iter().try_for_each(|identifier| print(identifier)),
    };
    printed.and_then(|()| output.flush()).or_bad_input("the identifiers")
}

/// Never over another: tokens under a lost key can no longer be linked or withdrawn.
fn write_key(path: &Path) -> std::io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", TokenKey::generate())?;
    file.sync_all()
}
