//! `trefoil network`: the one public file that all three parties sign.

use std::path::{Path, PathBuf};

use trefoil_protocol::schema::schema_changes;
use trefoil_schema::Schema;
use trefoil_wire::{Network, NetworkFile, PartyInfo};

use super::party::KeysOption;
use super::policy::PolicyOptions;
use crate::failure::{Blame, Failure};
use crate::files;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a network file together, for the parties to sign. Anybody may do this
    Draft(Draft),
    /// Sign a network file as one of its parties
    Sign {
        #[command(flatten)]
        keys: KeysOption,
        /// The network file in force. The changes to its schema are listed, and refused if the data cannot follow
        #[arg(long, value_name = "FILE")]
        replaces: Option<PathBuf>,
        /// The network file, which is changed in place
        file: PathBuf,
    },
    /// Show a network file's fingerprint and terms, and check that all three parties have signed it
    Verify {
        /// The network file
        file: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Draft {
    /// The tables, as CREATE TABLE and CREATE INDEX statements
    #[arg(long, value_name = "FILE")]
    schema: PathBuf,
    /// The hospitals are numbered from 1 to this. It can be raised later
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    hospitals: u32,
    #[command(flatten)]
    policy: PolicyOptions,
    /// The network file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The public files of parties 0, 1 and 2, from `trefoil party init`
    #[arg(value_name = "PARTY", num_args = 3, required = true)]
    parties: Vec<PathBuf>,
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Draft(arguments) => draft(arguments),
        Command::Sign { keys, replaces, file } => {
            let (keys, mut network_file) = (keys.load()?, files::read_toml::<NetworkFile>(&file)?);
            keys.find_self_in(network_file.proposed())?;
            let earlier = replaces.as_deref().map(files::read_toml::<NetworkFile>).transpose()?;
            let changes =
                schema_changes(earlier.as_ref().map(NetworkFile::proposed), network_file.proposed());
            changes.or_bad_input(file.display())?.iter().for_each(|change| println!("change       {change}"));
            network_file.sign(&keys.signing_key);
            describe(&network_file);
            files::write_toml(&file, &network_file)
        }
        Command::Verify { file } => {
            let network_file: NetworkFile = files::read_toml(&file)?;
            describe(&network_file);
            network_file.agreed().map(drop).or_bad_input(file.display())
        }
    }
}

fn draft(arguments: Draft) -> Result<(), Failure> {
    let schema = files::read_text(&arguments.schema)?;
    Schema::parse(&schema, arguments.hospitals).or_bad_input(arguments.schema.display())?;
    let party = |party: usize| files::read_toml::<PartyInfo>(Path::new(&arguments.parties[party]));
    let network_file = NetworkFile::draft(Network {
        hospitals: (1..=arguments.hospitals).collect(),
        schema,
        policy: arguments.policy.read()?,
        parties: [party(0)?, party(1)?, party(2)?],
    });
    describe(&network_file);
    files::write_toml(&arguments.out, &network_file)
}

fn describe(network_file: &NetworkFile) {
    let (network, unsigned) = (network_file.proposed(), network_file.unsigned_by());
    println!("fingerprint  {}", network_file.fingerprint());
    println!("hospitals    {}", network.hospitals.len());
    for line in network.policy.describe() {
        println!("policy       {line}");
    }
    for (number, party) in network.parties.iter().enumerate() {
        let state = if unsigned.contains(&number) { "NOT SIGNED" } else { "signed" };
        println!(
            "party {number}      {state}; key {}; at {}",
            String::from(party.signing_key),
            party.coordinators.join(", ")
        );
        if !party.earlier_roots.is_empty() {
            println!("             its earlier root is still believed");
        }
    }
}
