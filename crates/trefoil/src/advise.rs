//! `trefoil advise`: proposes indexes for some queries.

use std::path::{Path, PathBuf};

use trefoil_client::advice::{self, Advice, AdviceError, Proposal, Question};
use trefoil_protocol::approval::Basis;
use trefoil_wire::{Profile, Role};

use crate::failure::{Blame, Failure};
use crate::files::{self, ProfileOption};
use crate::output;

/// Of the queries that gain by an index, so many are named.
const MAX_NAMED: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    profile: ProfileOption,
    /// Files with one query each
    #[arg(value_name = "FILE", required = true)]
    queries: Vec<PathBuf>,
}

pub async fn run(Arguments { profile, queries }: Arguments) -> Result<(), Failure> {
    let profile = profile.load()?;
    let questions = queries.iter().map(|path| question(&profile, path)).collect::<Result<Vec<_>, _>>()?;
    let advice = advice::run(&profile, questions).await.map_err(|error| match error {
        AdviceError::Failed(failure) => failure.into(),
        other => Failure::bad_input(other.to_string()),
    })?;
    for (name, refusal) in &advice.refused {
        eprintln!("{name} is left out: {refusal}");
    }
    if advice.refused.len() == queries.len() {
        return Err(Failure::bad_input("none of the queries can be planned"));
    }
    output::print_bytes(script(&advice).as_bytes())
}

fn question(profile: &Profile, path: &Path) -> Result<Question, Failure> {
    let (name, sql) = (path.display().to_string(), files::read_text(path)?);
    let researcher = if let Role::Researcher(name) = &profile.role { name.as_str() } else { "" };
    let permit = Basis::of(&Profile { study: None, ..profile.clone() }, &sql)
        .permit(&profile.network.policy, &[], researcher, &sql)
        .or_bad_input(&name)?;
    Ok(Question { name, sql, permit })
}

/// The advice as SQL, from which lines can be copied into the schema.
fn script(Advice { proposals, defaults, .. }: &Advice) -> String {
    if proposals.is_empty() {
        return "-- No further index would make these queries cheaper at the present sizes.\n".to_owned();
    }
    let mut paragraphs: Vec<String> = proposals.iter().map(paragraph).collect();
    if !defaults.is_empty() {
        let note = "-- The schema has these orders by default. If it declares another, it must declare them too to keep them.";
        paragraphs.push(format!("{note}\n{}\n", defaults.join("\n")));
    }
    paragraphs.join("\n")
}

fn paragraph(Proposal { statement, gains, saved_share, night_growth, store_growth }: &Proposal) -> String {
    let [saved, night, store] = [saved_share, night_growth, store_growth].map(|share| 100.0 * share);
    let mut text = format!(
        "-- Saves {saved:.1}% of the queries' bytes. Adds {night:.1}% to a night, and {store:.1}% to the store.\n"
    );
    for (name, share) in gains.iter().take(MAX_NAMED) {
        text += &format!("--   {:.0}% of {name}\n", 100.0 * share);
    }
    if gains.len() > MAX_NAMED {
        text += &format!("--   and less of {} more\n", gains.len() - MAX_NAMED);
    }
    format!("{text}{statement}\n")
}
