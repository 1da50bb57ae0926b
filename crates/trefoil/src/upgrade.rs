//! `trefoil upgrade`: an operator installs a release, and votes on when the network runs it.

use std::path::PathBuf;

use trefoil_coordinator::upgrades::Votes;
use trefoil_node::{Config, CoordinatorConfig};
use trefoil_protocol::upgrade::{Inquiry, Line, Report};
use trefoil_records::{Motion, Step, Tally};
use trefoil_store::{Files, RecordedSchema, StoreError, catalog, decode, encode};
use trefoil_wire::{Endpoint, PARTIES, Release};

use crate::failure::{Blame, Exit, Failure};
use crate::files;
use crate::output::grid;
use crate::serve::releases::Releases;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy this program beside the releases on this machine, and print its name. No node runs it yet
    Install(Releases),
    /// Vote for running a release. All nodes switch when all three parties have; an earlier release is a rollback
    Activate {
        /// As `trefoil upgrade install` has printed it
        release: Release,
        #[command(flatten)]
        settings: Settings,
        /// When no coordinator starts: take the other parties' votes from this file, if it exists, and add this one.
        /// Nodes are not checked
        #[arg(long, value_name = "FILE")]
        offline: Option<PathBuf>,
    },
    /// Vote for letting the running release store its own formats. This party then votes for no rollback past it
    Finalize {
        /// The release that runs now
        release: Release,
        #[command(flatten)]
        settings: Settings,
    },
    /// Show the release in force, each party's vote, and what this party's nodes have installed
    Status(Settings),
}

#[derive(clap::Args)]
pub struct Settings {
    /// The settings of this party's coordinator
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub async fn run(command: Command) -> Result<(), Failure> {
    let (tally, operator) = match command {
        Command::Install(releases) => {
            let program = releases.install_own().or_bad_input(releases.folder.display())?;
            eprintln!("Installed {}.", program.display());
            println!("{}", Release::own());
            return Ok(());
        }
        Command::Activate { release, settings, offline: Some(file) } => {
            let shown = match std::fs::read(&file) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Some(Tally::default()),
                bytes => decode(&bytes.or_bad_input(file.display())?),
            };
            let shown = shown.ok_or("it is not a file of votes").or_bad_input(file.display())?;
            let operator = Operator::new(settings).await?;
            let tally = operator.vote(Motion::Activate(release), shown).await?;
            std::fs::write(&file, encode(&tally)).or_bad_input(file.display())?;
            (tally, operator)
        }
        Command::Activate { release, settings, offline: None } => {
            let operator = Operator::new(settings).await?;
            (operator.check_and_vote(Motion::Activate(release)).await?, operator)
        }
        Command::Finalize { release, settings } => {
            let operator = Operator::new(settings).await?;
            (operator.check_and_vote(Motion::Finalize(release)).await?, operator)
        }
        Command::Status(settings) => {
            let operator = Operator::new(settings).await?;
            let Report { tally, nodes, .. } = operator.report().await?;
            let rows = nodes.into_iter().map(|(name, (running, installed))| {
                vec![name, running.into(), Vec::from_iter(installed.into_iter().map(String::from)).join(" ")]
            });
            println!("{}", grid(["node", "runs", "has installed"], rows).trim_fmt());
            (tally, operator)
        }
    };
    print_votes(&tally, operator.written_format);
    Ok(())
}

fn print_votes(tally: &Tally, written_format: u32) {
    let words = |Step { stored, sequence, release }: &Step| {
        format!("{release}, storing format {} (step {sequence})", written_format.max(*stored))
    };
    match tally.certified() {
        Some(step) => println!("In force: {}.", words(step)),
        None => println!(
            "No release has been activated. Format {} is stored.",
            written_format.max(tally.stored())
        ),
    }
    for party in (0..PARTIES).filter(|&party| tally.vote_of(party) > tally.certified()) {
        tally.vote_of(party).inspect(|step| println!("Party {party} votes for {}.", words(step)));
    }
}

/// The latest format of any layout that the party has signed for. A network that began in it has no certificate to say so.
/// A network without a snapshot begins in this release's.
async fn written_format(store: &str) -> Result<u32, StoreError> {
    let (records, mut format) = (Files::schemas(store)?, None);
    for name in records.list().await? {
        let record = records.get(&name).await?.and_then(|bytes| RecordedSchema::read_unnamed(bytes.into()));
        format = format.max(Some(record.map_or(1, |it| it.format())));
    }
    Ok(format.unwrap_or(Release::own().stored))
}

struct Operator {
    endpoint: Endpoint,
    own: CoordinatorConfig,
    written_format: u32,
}

impl Operator {
    async fn new(Settings { config }: Settings) -> Result<Self, Failure> {
        let config: Config = files::read_toml(&config)?;
        let (own, endpoint) = (files::coordinator_of(&config)?.clone(), config.endpoint()?);
        Ok(Self {
            own,
            endpoint,
            written_format: written_format(&config.store).await.or_unavailable("the store")?,
        })
    }

    async fn report(&self) -> Result<Report, Failure> {
        let mut line = Line::new(&self.endpoint, self.endpoint.party());
        line.ask(&Inquiry::default()).await.or_unavailable("this party's coordinator")
    }

    async fn check_and_vote(&self, motion: Motion) -> Result<Tally, Failure> {
        let Report { running, tally, is_caught_up, nodes } = self.report().await?;
        if !is_caught_up {
            let why = "the coordinator has yet to hear from both other parties";
            return Err(Failure::new(Exit::Unavailable, why));
        }
        let in_force = tally.certified().map_or(&running, |step| &step.release);
        let needed = match &motion {
            Motion::Activate(release)
                if release.works_like(&running) && ![in_force, &running].contains(&release) =>
            {
                return Err(Failure::bad_input(format!(
                    "{release} needs no vote; restart one node at a time with it"
                )));
            }
            // The one in force is the way back.
            Motion::Activate(release) => vec![release, in_force],
            Motion::Finalize(release) if release.works_like(&running) => vec![release],
            // A party that has lost its disks and its keys has lost its vote, and runs the release only once it is back.
            Motion::Finalize(release) if tally.others_finalize(self.endpoint.party(), release) => {
                vec![release]
            }
            Motion::Finalize(release) => {
                return Err(Failure::bad_input(format!(
                    "this party runs {running}; activate {release} first"
                )));
            }
        };
        for release in needed {
            let lacking = nodes.iter().filter(|(_, (_, installed))| !installed.contains(release));
            let lacking = Vec::from_iter(lacking.map(|(name, _)| name.as_str())).join(", ");
            if !lacking.is_empty() {
                return Err(Failure::bad_input(format!(
                    "{release} is not installed at {lacking}; run its `trefoil upgrade install` there"
                )));
            }
        }
        self.vote(motion, tally).await
    }

    async fn vote(&self, motion: Motion, shown: Tally) -> Result<Tally, Failure> {
        let (network, party, key) = (self.endpoint.network(), self.endpoint.party(), &self.own.signing_key);
        if key.public() != network.parties[party].signing_key {
            return Err(Failure::bad_input(
                "these settings have an earlier key; finish the change of keys first",
            ));
        }
        let (Motion::Activate(release) | Motion::Finalize(release), format) = (&motion, self.written_format);
        if release.stored < format {
            return Err(Failure::bad_input(format!(
                "{release} cannot read format {format}, which this party stores"
            )));
        }
        let catalog = catalog::open(&self.own.catalog).await.or_unavailable("the catalog")?;
        let mut votes = Votes::read(&*catalog, network).await.or_unavailable("the catalog")?;
        votes.tally.take(shown, network);
        votes.tally.vote(motion, party, key).map_err(Failure::bad_input)?;
        if !votes.write(&*catalog).await.or_unavailable("the catalog")? {
            return Err(Failure::new(Exit::Unavailable, "somebody else has just voted for this party"));
        }
        Ok(votes.tally)
    }
}
