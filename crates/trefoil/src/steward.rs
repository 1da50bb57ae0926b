//! `trefoil steward` and `trefoil approvals`: all that goes beyond self-service.

use std::path::PathBuf;

use trefoil_client::retention::{RetentionClient, Waiting};
use trefoil_sandbox::permit;
use trefoil_store::Digest;
use trefoil_wire::{Approval, Budget, Profile, Role, Terms};

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output::{excerpt, grid, lines_of, moment};

const DAY_S: u64 = 24 * 60 * 60;
/// TOML holds no larger number.
const MAX_BITS: u64 = i64::MAX as u64;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Sign a study, a query or a template for one researcher
    Approve(Approve),
    /// End every approval of a study, for good
    Withdraw {
        #[command(flatten)]
        profile: ProfileOption,
        /// Its name
        study: String,
    },
    /// After a restore, say that you have withdrawn again all studies that you had withdrawn. Yours are suspended until then
    Confirm {
        #[command(flatten)]
        profile: ProfileOption,
        /// The code that this command prints without it
        #[arg(long, value_name = "CODE")]
        answer: Option<String>,
    },
    /// Show the queries whose results wait in shares
    Waiting(ProfileOption),
    /// Let a researcher fetch a result that waits
    Release {
        #[command(flatten)]
        profile: ProfileOption,
        /// As `waiting` shows it
        name: String,
    },
}

#[derive(clap::Args)]
pub struct Approve {
    #[command(flatten)]
    profile: ProfileOption,
    /// Its name in the audit log
    #[arg(long, value_name = "NAME")]
    study: String,
    /// Who may ask
    #[arg(long, value_name = "NAME")]
    researcher: String,
    /// Allow only the query in this file, in which $1, $2, ... each stand for a constant [default: any aggregate]
    #[arg(long, value_name = "FILE")]
    query: Option<PathBuf>,
    /// For how long from now
    #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..=3660))]
    days: u32,
    /// The most output bits of one query
    #[arg(long, value_name = "N", default_value_t = 1 << 22, value_parser = clap::value_parser!(u64).range(1..=MAX_BITS))]
    query_bits: u64,
    /// The most output bits in any 24 hours
    #[arg(long, value_name = "N", default_value_t = 1 << 25, value_parser = clap::value_parser!(u64).range(1..=MAX_BITS))]
    day_bits: u64,
    /// The approval to write, for the researcher's `trefoil approvals add`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub async fn run(command: Command) -> Result<(), Failure> {
    match command {
        Command::Approve(arguments) => approve(arguments)?,
        Command::Withdraw { profile, study } => {
            Role::Researcher(study.clone()).check_name().or_bad_input(&study)?;
            client(&profile)?.withdraw_study(&study).await?;
        }
        Command::Confirm { profile, answer } => confirm(&client(&profile)?, answer).await?,
        Command::Waiting(profile) => {
            let waiting = client(&profile)?.waiting().await?;
            waiting.iter().for_each(show);
            eprintln!("{} waiting. `trefoil steward release NAME` releases one.", waiting.len());
        }
        Command::Release { profile, name } => client(&profile)?.release_result(name).await?,
    }
    Ok(())
}

async fn confirm(client: &RetentionClient, answer: Option<String>) -> Result<(), Failure> {
    let (restores, withdrawn) = client.unanswered_restores().await?;
    if !restores.is_empty() {
        let code = format!("{:.12}", Digest::of("trefoil steward's question", &restores).to_string());
        if answer.as_ref() != Some(&code) {
            let withdrawn = Vec::from_iter(withdrawn.iter().map(|study| excerpt(study)));
            return Err(Failure::bad_input(format!(
                "a restore may have undone the withdrawal of studies, so yours are suspended. The parties know these to be \
                 withdrawn: {withdrawn:?}. Withdraw again any other that you or another steward had withdrawn, and then \
                 repeat this command with --answer {code}"
            )));
        }
        client.answer_restores(restores).await?;
    }
    println!("None of your studies is suspended.");
    Ok(())
}

fn client(profile: &ProfileOption) -> Result<RetentionClient, Failure> {
    let profile = profile.load()?;
    steward_of(&profile)?;
    Ok(RetentionClient::new(&profile)?)
}

fn steward_of(profile: &Profile) -> Result<&str, Failure> {
    match (&profile.role, profile.network.policy.rules()) {
        (Role::Steward(name), Some(rules)) if rules.has_steward(name, profile.key.public()) => Ok(name),
        _ => Err(Failure::bad_input("this is not the profile of a steward whom the network file lists")),
    }
}

fn approve(arguments: Approve) -> Result<(), Failure> {
    let Approve { study, researcher, query_bits, day_bits, .. } = arguments;
    let profile = arguments.profile.load()?;
    for name in [&study, &researcher] {
        Role::Researcher(name.clone()).check_name().or_bad_input(name)?;
    }
    let now_s = std::time::UNIX_EPOCH.elapsed().or_bad_input("the clock")?.as_secs();
    let query = arguments.query.as_deref().map(files::read_text).transpose()?;
    let terms = Terms {
        study,
        steward: steward_of(&profile)?.to_owned(),
        researcher,
        template: query.map(|text| trefoil_proxy::Script::without_snapshot(&text).to_owned()),
        until_s: now_s + u64::from(arguments.days) * DAY_S,
        budget: Budget { query_bits, day_bits },
    };
    files::write_toml(&arguments.out, &terms.sign(&profile.key))
}

/// The text comes from a researcher, and must not steer the terminal or pass for another entry.
fn show(waiting: &Waiting) {
    let Waiting { question, since_s, output_bits } = waiting;
    let (name, researcher) = (question.release_name(), excerpt(&question.researcher));
    println!("{name}  {researcher}, {} UTC, at most {output_bits} bits", moment(*since_s));
    lines_of(&question.request.sql).for_each(|line| println!("    {line}"));
}

#[derive(clap::Subcommand)]
pub enum Approvals {
    /// List the approvals in your profile
    List(ProfileOption),
    /// Put an approval into your profile. Each query that it allows then uses it
    Add {
        #[command(flatten)]
        profile: ProfileOption,
        /// From `trefoil steward approve`
        file: PathBuf,
    },
    /// Take a study's approvals out of your profile
    Remove {
        #[command(flatten)]
        profile: ProfileOption,
        /// Its name
        study: String,
    },
}

pub fn approvals(command: Approvals) -> Result<(), Failure> {
    let (Approvals::List(option)
    | Approvals::Add { profile: option, .. }
    | Approvals::Remove { profile: option, .. }) = &command;
    let mut profile = option.load()?;
    let (Role::Researcher(researcher), Some(rules)) = (&profile.role, profile.network.policy.rules()) else {
        return Err(Failure::bad_input("only a researcher on a guarded network has approvals"));
    };
    match &command {
        Approvals::List(_) => {
            let row = |approval: &Approval| {
                let Terms { study, steward, template, until_s, budget, .. } = &approval.terms;
                let state = permit::check(approval, rules, researcher, None)
                    .map_or_else(|why| why.to_string(), |()| moment(*until_s));
                let bits = format!("{} / {}", budget.query_bits, budget.day_bits);
                vec![
                    excerpt(study),
                    excerpt(steward),
                    state,
                    bits,
                    excerpt(template.as_deref().unwrap_or("any aggregate")),
                ]
            };
            let headings = ["study", "steward", "until (UTC)", "bits a query / a day", "allows"];
            println!("{}", grid(headings, profile.approvals.iter().map(row)).trim_fmt());
            return Ok(());
        }
        Approvals::Add { file, .. } => {
            let approval: Approval = files::read_toml(file)?;
            permit::check(&approval, rules, researcher, None).or_bad_input(file.display())?;
            profile.approvals.retain(|known| *known != approval);
            profile.approvals.push(approval);
        }
        Approvals::Remove { study, .. } => {
            if profile.approvals.extract_if(.., |approval| approval.terms.study == *study).count() == 0 {
                return Err(Failure::bad_input(format!("the profile has no approval for the study {study}")));
            }
        }
    }
    files::write_toml(option.path(), &profile)
}
