//! `trefoil network`: the one public file that all three parties sign.

use std::io::{IsTerminal, stderr, stdin, stdout};
use std::num::{NonZeroU16, NonZeroU32};
use std::path::PathBuf;

use similar::ChangeTag;
use trefoil_protocol::schema::{definition_of, schema_changes};
use trefoil_schema::{Schema, TokenCheck};
use trefoil_wire::{Links, Network, NetworkFile, PARTIES, PartyEntry, PartyInfo};

use super::keys::{Keys, KeysOption};
use super::policy::PolicyOptions;
use super::{agreed_file, review};
use crate::failure::{Blame, Failure};
use crate::files;
use crate::vocabulary::next_schema;

/// Only the coordinators know which schema the data is stored under, and they never drop what it holds.
const CALLED_OFF: &str =
    "the last change of the schema is called off. If the data has followed it already, it stays in force";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a network file together, for the parties to sign. Anybody may do this
    Draft(Box<Draft>),
    /// Show what a network file would change for this party, and sign it if you agree
    Sign(Sign),
    /// Show a network file's fingerprint and terms, and check that all three parties have signed it
    Verify {
        /// The network file
        file: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Draft {
    /// The tables, as CREATE TABLE and CREATE INDEX statements
    #[arg(long, value_name = "FILE", required_unless_present = "replaces")]
    schema: Option<PathBuf>,
    /// The rows of its vocabulary's tables, from `trefoil vocabulary build`
    #[arg(long, value_name = "FILE")]
    vocabulary: Option<PathBuf>,
    /// The check value of the hospitals' token key, from `trefoil token --check-value`
    #[arg(long, value_name = "VALUE")]
    token_check: Option<TokenCheck>,
    /// The hospitals are numbered from 1 to this. It can be raised later
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1000))]
    #[arg(required_unless_present = "replaces")]
    hospitals: Option<u32>,
    #[command(flatten)]
    policy: PolicyOptions,
    /// The network file in force, unless this is the first. Whatever no option names stays as it is there
    #[arg(long, value_name = "FILE")]
    replaces: Option<PathBuf>,
    /// The delay between the parties, each way. With longer delays, plans spend more bytes to save rounds [at first: 5]
    #[arg(long, value_name = "MS")]
    delay_ms: Option<NonZeroU16>,
    /// The speed of the links between the parties, or 0 for no limit. With slower links, plans send fewer bytes [at first: 0]
    #[arg(long, value_name = "MBIT")]
    mbit: Option<u32>,
    /// Uploads in these hours (UTC) wait for each other, and get one merge. `none` ends that
    #[arg(long, value_name = "HH:MM-HH:MM")]
    upload_window: Option<String>,
    /// A party's private keys, with which its operator signs a first network file that they draft themselves
    #[arg(long, value_name = "FILE", conflicts_with = "replaces", requires = "confirm")]
    keys: Option<PathBuf>,
    /// With --keys: the fingerprint of another party's entry, as its own operator has told you. May be repeated
    #[arg(long, value_name = "FINGERPRINT", requires = "keys")]
    confirm: Vec<String>,
    /// The network file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The public files of parties 0, 1 and 2, from `trefoil party init`
    #[arg(value_name = "PARTY", num_args = 3, required = true)]
    parties: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Sign {
    #[command(flatten)]
    keys: KeysOption,
    /// The fingerprint of another party's new or changed entry, as its own operator has told you. May be repeated
    #[arg(long, value_name = "FINGERPRINT")]
    confirm: Vec<String>,
    /// The fingerprint of a file that you have read. Without it, the command shows the file and asks, or in a script exits 2
    #[arg(long, value_name = "FINGERPRINT")]
    accept: Option<String>,
    /// The network has never had an upload, so it can take any schema
    #[arg(long)]
    holds_no_data: bool,
    /// The network file, which is changed in place
    file: PathBuf,
}

pub fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Draft(arguments) => draft(*arguments),
        Command::Sign(arguments) => {
            let file = files::read_toml(&arguments.file)?;
            sign(arguments, file)
        }
        Command::Verify { file: path } => {
            let file: NetworkFile = files::read_toml(&path)?;
            review::print(None, &file);
            review::print_signatures(&file);
            file.agreed().map(drop).or_bad_input(path.display())
        }
    }
}

fn sign(arguments: Sign, mut file: NetworkFile) -> Result<(), Failure> {
    let Sign { keys: keys_file, confirm, accept, holds_no_data, file: path } = arguments;
    let mut keys = keys_file.load()?;
    file.check_entries().or_bad_input(path.display())?;
    if keys.have_forgotten(&file) {
        eprintln!(
            "These keys have signed this file, and do not remember it. Ask the other two if it is the one in force."
        );
        keys.recall(&file);
    } else if file.entry(keys.party()).fingerprint() != keys.entry.fingerprint() {
        let party = keys.party();
        return Err(Failure::bad_input(format!(
            "party {party}'s entry in that file is not the newest of these keys"
        )));
    } else {
        keys.check_version(&file)?;
    }
    let old = keys.in_force.as_ref();
    review::print(old, &file);
    let stored_under = old.filter(|_| !holds_no_data).map(NetworkFile::proposed);
    let changes = match schema_changes(stored_under, file.proposed()) {
        Err(_) if keys.schema_before == Some(definition_of(file.proposed())) => vec![CALLED_OFF.to_owned()],
        changes => changes.or_bad_input(path.display())?.iter().map(ToString::to_string).collect(),
    };
    for change in changes {
        review::print_line(ChangeTag::Insert, &format!("change       {change}"));
    }
    check_other_entries(&keys, &file, &confirm)?;
    let fingerprint = file.fingerprint().to_string();
    match accept {
        Some(accepted) if accepted == fingerprint => file.sign(&keys.authority),
        Some(_) => {
            return Err(Failure::bad_input("this is not the file that you have read; nothing was signed"));
        }
        None if is_accepted_at_terminal(&fingerprint) => file.sign(&keys.authority),
        None => {
            let how =
                format!("nothing was signed; if you agree to all of the above, add --accept {fingerprint}");
            return Err(Failure::bad_input(how));
        }
    }
    keys.note_signed(&file);
    keys_file.save(&keys)?;
    review::print_signatures(&file);
    files::write_toml(&path, &file)
}

/// Asks an operator who has the terms on their screen. A script must give `--accept`.
fn is_accepted_at_terminal(fingerprint: &str) -> bool {
    if !(stdin().is_terminal() && stdout().is_terminal() && stderr().is_terminal()) {
        return false;
    }
    eprint!(
        "The file's fingerprint is {fingerprint}.\nIf you agree to all of the above, type yes to sign it: "
    );
    stdin().lines().next().is_some_and(|answer| answer.is_ok_and(|it| it.trim() == "yes"))
}

/// An entry's own signature shows nothing about whose it is: the drafter may have made it up, or have stolen the root.
/// So its fingerprint is not shown here, and has to come from its party.
fn check_other_entries(keys: &Keys, file: &NetworkFile, confirmed: &[String]) -> Result<(), Failure> {
    for party in (0..PARTIES).filter(|&party| party != keys.party()) {
        let (new, old) = (file.entry(party), keys.in_force.as_ref().map(|old| old.entry(party)));
        let refuse =
            |why: &str| Err(Failure::bad_input(format!("party {party}'s entry {why}; nothing was signed")));
        if new.info.worker_networks.is_empty() {
            return refuse("does not say where its workers are");
        }
        if old.as_ref().is_some_and(|old| drops_a_signing_key(&old.info, &new.info)) {
            return refuse("leaves out a signing key, or revives one, and the snapshot log depends on that");
        }
        if old.as_ref().is_some_and(|old| invents_a_signing_key(&old.info, &new.info)) {
            return refuse("lists an earlier signing key that it never had");
        }
        let is_known = old.is_some_and(|old| old.fingerprint() == new.fingerprint());
        if !is_known && !confirmed.contains(&new.fingerprint().to_string()) {
            return refuse(
                "is new here. Ask its own operator for its fingerprint, and give that with --confirm",
            );
        }
    }
    Ok(())
}

fn invents_a_signing_key(old: &PartyInfo, new: &PartyInfo) -> bool {
    new.earlier_signing_keys
        .iter()
        .any(|new| new.last_snapshot.is_none() && !old.signing_keys().contains(new.key))
}

fn drops_a_signing_key(old: &PartyInfo, new: &PartyInfo) -> bool {
    let new = new.signing_keys().0;
    old.signing_keys().0.iter().any(|old| {
        !new.iter()
            .any(|new| new.key == old.key && (new.last_snapshot.is_some() || old.last_snapshot.is_none()))
    })
}

fn draft(arguments: Draft) -> Result<(), Failure> {
    let replaced = arguments.replaces.as_deref().map(agreed_file).transpose()?;
    let in_force = replaced.as_ref().map(NetworkFile::proposed);
    let unchanged = || in_force.expect("the command line demands a schema and hospitals for a first file");
    let hospitals = arguments.hospitals.map_or_else(|| unchanged().hospitals.clone(), |n| (1..=n).collect());
    let before = in_force.map_or("", |network| &network.schema);
    let schema = next_schema(
        before,
        arguments.schema.as_deref(),
        arguments.vocabulary.as_deref(),
        arguments.token_check,
    )?;
    if let Some(path) = &arguments.schema {
        let tables = Schema::parse(&schema, hospitals.last().copied().unwrap_or(1));
        tables.and_then(|tables| tables.check_declarations()).or_bad_input(path.display())?;
    }
    let entry = |party: usize| {
        let entry: PartyEntry = files::read_toml(&arguments.parties[party])?;
        let misplaced =
            || format!("{} is the entry of party {}", arguments.parties[party].display(), entry.party);
        if entry.party == party { Ok(entry) } else { Err(Failure::bad_input(misplaced())) }
    };
    let policy = arguments.policy.applied_to(in_force.map(|old| &old.policy))?;
    let Links { delay_ms, mbit_s } = in_force.map(|old| old.links).unwrap_or_default();
    let links = Links {
        delay_ms: arguments.delay_ms.unwrap_or(delay_ms),
        mbit_s: arguments.mbit.map_or(mbit_s, NonZeroU32::new),
    };
    let upload_window = match arguments.upload_window.as_deref() {
        None => in_force.and_then(|old| old.upload_window),
        Some("none") => None,
        Some(hours) => Some(hours.parse().or_bad_input("--upload-window")?),
    };
    let version = replaced.as_ref().map_or(1, |old| old.version().saturating_add(1));
    let file = NetworkFile::draft(version, [entry(0)?, entry(1)?, entry(2)?], |parties| Network {
        hospitals,
        schema,
        capacities: Vec::new(),
        policy,
        links,
        parties,
        upload_window,
    });
    file.check_entries().or_bad_input("the parties' entries")?;
    let Some(path) = arguments.keys else {
        review::print(replaced.as_ref(), &file);
        review::print_signatures(&file);
        return files::write_toml(&arguments.out, &file);
    };
    // The operator has chosen every term of this file, and has only the other parties' entries to check.
    files::replaced_toml::<NetworkFile>(&arguments.out)?;
    let (keys, accept) = (KeysOption { path }, Some(file.fingerprint().to_string()));
    sign(Sign { keys, confirm: arguments.confirm, accept, holds_no_data: false, file: arguments.out }, file)
}
