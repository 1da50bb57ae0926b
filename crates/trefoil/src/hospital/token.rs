//! `trefoil token`: linkage tokens for a hospital's identifiers. It talks to nobody.

use std::fs::OpenOptions;
use std::io::{BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use trefoil_client::token::TokenKey;

use crate::failure::{Blame, Failure};
use crate::files::read_text;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key that the hospitals share, and that no party or researcher has
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Make the key. One hospital does that once, and gives it to the others
    #[arg(long, conflicts_with = "identifiers")]
    new_key: bool,
    /// Print the key's check value, which the operators sign so that no hospital uploads under another key
    #[arg(long, conflicts_with_all = ["identifiers", "new_key"])]
    check_value: bool,
    /// Hash an identifier such as 1234.00 as it is spelled, though it is then another patient than 1234
    #[arg(long)]
    exact_identifiers: bool,
    /// With none, one is read from each line of standard input, and a blank line gives a blank line
    #[arg(value_name = "IDENTIFIER")]
    identifiers: Vec<String>,
}

pub fn run(arguments: Arguments) -> Result<(), Failure> {
    let Arguments { key, new_key, check_value, exact_identifiers, identifiers } = arguments;
    if new_key {
        return write_key(&key).or_bad_input(key.display());
    }
    if check_value {
        let value = read_key(&key)?.check_value().or_bad_input(key.display())?;
        return writeln!(std::io::stdout(), "{value}").or_bad_input("the output");
    }
    let (key, mut output) = (read_key(&key)?, BufWriter::new(std::io::stdout().lock()));
    let token_of = if exact_identifiers { TokenKey::token_as_spelled } else { TokenKey::token };
    let mut print = |(identifier, number): (std::io::Result<String>, u64)| {
        let place = format_args!("identifier {number}");
        let token = token_of(&key, identifier.or_bad_input(place)?.trim_start_matches('\u{feff}'));
        let token = token.map_err(|why| Failure::bad_input(format!("{place} {why}")))?;
        writeln!(output, "{}", token.map(|token| token.to_string()).unwrap_or_default())
            .or_bad_input("the output")
    };
    match identifiers.is_empty() {
        true => std::io::stdin().lines().zip(1..).try_for_each(&mut print)?,
        false => identifiers.into_iter().map(Ok).zip(1..).try_for_each(&mut print)?,
    }
    output.flush().or_bad_input("the output")
}

pub fn read_key(path: &Path) -> Result<TokenKey, Failure> {
    read_text(path)?.parse().or_bad_input(path.display())
}

/// Never over another: tokens under a lost key can no longer be linked or withdrawn.
fn write_key(path: &Path) -> std::io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", TokenKey::generate())?;
    file.sync_all()
}
