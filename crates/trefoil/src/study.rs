//! `trefoil study`: a steward draws a study up, hospitals join and leave it, and its researchers use it.

use std::path::PathBuf;

use trefoil_client::studies;
use trefoil_wire::{OptIn, Role, Study, StudyTerms};

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::hospital::{WorkspaceOptions, save_receipt};
use crate::output::moment;
use crate::steward::{Limits, steward_of};

#[derive(clap::Subcommand)]
pub enum Command {
    /// As a steward, sign a study for the hospitals to consider
    Create(Create),
    /// Show the terms in a study's file
    Show {
        #[command(flatten)]
        profile: ProfileOption,
        /// From `trefoil study create`
        file: PathBuf,
    },
    /// As a hospital, sign that a study may read your rows
    Join {
        #[command(flatten)]
        profile: ProfileOption,
        /// From `trefoil study create`
        file: PathBuf,
        #[command(flatten)]
        workspace: WorkspaceOptions,
    },
    /// As a hospital, take your rows out of a study's later queries
    Leave {
        #[command(flatten)]
        profile: ProfileOption,
        /// Its name
        study: String,
    },
    /// List the studies, and the hospitals in each
    List(ProfileOption),
    /// As a researcher, ask all your queries under this study from now on
    Use {
        #[command(flatten)]
        profile: ProfileOption,
        /// Its name. With none, you are back to self-service and your approvals
        study: Option<String>,
    },
}

#[derive(clap::Args)]
pub struct Create {
    #[command(flatten)]
    profile: ProfileOption,
    /// The study's name
    name: String,
    /// What it is for, in words that a hospital can decide on
    #[arg(long, value_name = "TEXT")]
    purpose: String,
    /// Who may ask. May be repeated
    #[arg(long = "researcher", value_name = "NAME", required = true)]
    researchers: Vec<String>,
    #[command(flatten)]
    limits: Limits,
    /// The file to write, for the hospitals
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub async fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Create(arguments) => create(arguments)?,
        Command::Show { profile, file } => show(&signed_study(&profile, &file)?.terms),
        Command::Join { profile, file, workspace } => {
            let study = signed_study(&profile, &file)?;
            show(&study.terms);
            let acknowledgment = studies::join(&profile.load()?, study, &workspace.workspace()).await?;
            save_receipt(&profile.notes(), &acknowledgment);
            println!("You are in it since snapshot {}.", acknowledgment.receipt.fate.added.number);
        }
        Command::Leave { profile, study } => {
            let acknowledgments = studies::leave(&profile.load()?, &study).await?;
            acknowledgments.iter().for_each(|it| save_receipt(&profile.notes(), it));
            match acknowledgments.last() {
                Some(last) => {
                    println!("You are out of {study} since snapshot {}.", last.receipt.fate.latest().number)
                }
                None => println!("You are in no study called {study}."),
            }
        }
        Command::List(profile) => list(studies::opt_ins(&profile.load()?).await?),
        Command::Use { profile: option, study } => {
            let mut profile = option.load()?;
            if !matches!(profile.role, Role::Researcher(_)) {
                return Err(Failure::bad_input("only a researcher asks queries under a study"));
            }
            profile.study = study;
            files::write_toml(option.path(), &profile)?;
        }
    }
    Ok(())
}

fn create(arguments: Create) -> Result<(), Failure> {
    let Create { name, purpose, researchers, limits, .. } = arguments;
    let profile = arguments.profile.load()?;
    for name in researchers.iter().chain([&name]) {
        Role::Researcher(name.clone()).check_name().or_bad_input(name)?;
    }
    let (steward, until_s) = (steward_of(&profile)?.to_owned(), limits.until_s()?);
    let terms = StudyTerms { name, purpose, steward, researchers, until_s, budget: limits.budget() };
    if !terms.are_short_enough() {
        return Err(Failure::bad_input(format!(
            "a study's terms take at most {} bytes",
            StudyTerms::MAX_BYTES
        )));
    }
    files::write_toml(&arguments.out, &terms.sign(&profile.key))
}

fn signed_study(profile: &ProfileOption, file: &std::path::Path) -> Result<Study, Failure> {
    let study: Study = files::read_toml(file)?;
    match profile.load()?.network.policy.rules() {
        Some(rules) if study.is_signed_under(rules) => Ok(study),
        _ => Err(Failure::bad_input(format!("{}: no steward of this network has signed it", file.display()))),
    }
}

fn list(mut opt_ins: Vec<OptIn>) {
    opt_ins.sort_by_key(|it| (it.study.terms.name.clone(), it.study.terms.until_s, it.hospital));
    for alike in opt_ins.chunk_by(|a, b| a.study == b.study) {
        let mut hospitals: Vec<String> = alike.iter().map(|it| it.hospital.to_string()).collect();
        hospitals.dedup();
        show(&alike[0].study.terms);
        println!("  hospitals:    {}", hospitals.join(", "));
    }
}

/// The words are a steward's, and must not steer the terminal or pass for other lines.
fn show(StudyTerms { name, purpose, steward, researchers, until_s, budget }: &StudyTerms) {
    let printable = |text: &str| text.replace(char::is_control, " ");
    println!("{}, signed by {}, until {} UTC", printable(name), printable(steward), moment(*until_s));
    println!("  purpose:      {}", printable(purpose));
    println!("  researchers:  {}", printable(&researchers.join(", ")));
    println!("  output bits:  {} a query, {} a day", budget.query_bits, budget.day_bits);
}
