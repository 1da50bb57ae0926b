//! `trefoil snapshots`, `trefoil tickets` and `trefoil discard`: what the parties keep for a researcher.

use trefoil_client::retention::{Lease, RetentionClient, Stage, StoredResult, Ticket};
use trefoil_proxy::{settled_claims, tables_by_snapshot};
use trefoil_wire::Role;

use crate::failure::Failure;
use crate::files::ProfileOption;
use crate::output::{excerpt, grid, moment};

#[derive(clap::Subcommand)]
pub enum Snapshots {
    /// List the newest snapshot and the kept ones
    List(ProfileOption),
    /// Ask all three parties to keep a snapshot, and print its number
    Keep {
        #[command(flatten)]
        profile: ProfileOption,
        /// The newest, or one that is kept already [default: the newest]
        number: Option<u64>,
        /// For how long from now
        #[arg(long, value_name = "N", default_value_t = 365, value_parser = clap::value_parser!(u32).range(1..))]
        days: u32,
    },
    /// End your lease on a snapshot. It is deleted once no researcher, saved table or ticket needs it
    Release {
        #[command(flatten)]
        profile: ProfileOption,
        /// As `list` shows it
        number: u64,
        /// End the leases of your saved tables on it too, wherever they were made. Those tables lose their rows
        #[arg(long)]
        tables: bool,
    },
}

pub async fn snapshots(command: Snapshots) -> Result<(), Failure> {
    match command {
        Snapshots::List(profile) => {
            let (notes, profile) = (profile.notes(), profile.load()?);
            let retention = RetentionClient::new(&profile)?;
            // The list is of use even if the notes cannot be written.
            _ = settled_claims(&profile, &notes).await;
            let row = |Lease { snapshot, made_s, researcher, until_s, is_for_tables, .. }| {
                let holder =
                    excerpt(&researcher) + if is_for_tables == Some(true) { " (saved tables)" } else { "" };
                vec![u64::to_string(&snapshot), moment(made_s), holder, moment(until_s)]
            };
            let (granted, unconfirmed): (Vec<_>, Vec<_>) =
                retention.all_leases().await?.into_iter().partition(|lease| lease.is_granted);
            let leases = granted.into_iter().map(row);
            println!("{}", grid(["snapshot", "made (UTC)", "kept for", "until (UTC)"], leases).trim_fmt());
            println!("The newest snapshot is {}.", retention.newest().await?);
            for why in retention.unreadable().await?.into_values() {
                eprintln!("Note: {why}.");
            }
            for Lease { snapshot, researcher, .. } in
                unconfirmed.into_iter().filter(|it| it.is_for_tables != Some(true))
            {
                eprintln!(
                    "Note: not all parties have granted the hold of {} on snapshot {snapshot}. `snapshots keep {snapshot}` renews \
                     it, and `snapshots release {snapshot}` ends it.",
                    excerpt(&researcher)
                );
            }
        }
        Snapshots::Keep { profile, number, days } => {
            let (notes, profile) = (profile.notes(), profile.load()?);
            let Role::Researcher(_) = &profile.role else {
                return Err(Failure::bad_input("only a researcher can keep a snapshot"));
            };
            let retention = RetentionClient::new(&profile)?;
            settled_claims(&profile, &notes).await?;
            let number = match number {
                Some(number) => retention.keep(number, days).await.map(|()| number)?,
                None => retention.keep_or_later(retention.newest().await?, days).await?,
            };
            println!("{number}");
            eprintln!("It is kept for {days} days. `trefoil query --snapshot {number}` reads it.");
        }
        Snapshots::Release { profile, number, tables } => release(profile, number, tables).await?,
    }
    Ok(())
}

async fn release(profile: ProfileOption, number: u64, with_tables: bool) -> Result<(), Failure> {
    let (notes, profile) = (profile.notes(), profile.load()?);
    let (retention, claims) = (RetentionClient::new(&profile)?, settled_claims(&profile, &notes).await?);
    let names = tables_by_snapshot(&notes)?;
    for unleased in claims.unleased()?.into_iter().filter(|_| !with_tables) {
        if retention.leased_as(number).await?.contains(&unleased.number) {
            return Err(Failure::bad_input(format!(
                "the parties grant no lease to your saved tables on that snapshot ({}). Drop them, or give up their rows with --tables",
                names.get(&unleased.number).map_or("", String::as_str)
            )));
        }
    }
    retention.release(number).await?;
    let mut numbers = retention.leased_as(number).await?;
    numbers.insert(number);
    if claims.release(&numbers, with_tables).await? {
        let names = Vec::from_iter(numbers.iter().filter_map(|number| names.get(number)).cloned());
        let names =
            if names.is_empty() { "temporary, or on another machine".into() } else { names.join(", ") };
        eprintln!(
            "Note: snapshot {number} stays for your saved tables ({names}). Drop them, or give up their rows with \
             `snapshots release {number} --tables`."
        );
    }
    Ok(())
}

pub async fn tickets(profile: ProfileOption) -> Result<(), Failure> {
    let row = |StoredResult { ticket, sql, since_s, until_s, stage }| {
        let state = match stage {
            Stage::Running(at) => format!("{}%", at.done.saturating_mul(100) / at.total.max(1)),
            Stage::Ready => "ready".to_owned(),
            Stage::Waiting => "waits for a steward".to_owned(),
            Stage::Failed(_) => "failed".to_owned(),
        };
        vec![Ticket::to_string(&ticket), state, moment(since_s), moment(until_s), excerpt(&sql)]
    };
    let rows = RetentionClient::new(&profile.load()?)?.parked().await?.into_iter().map(row);
    println!("{}", grid(["ticket", "state", "asked (UTC)", "kept until (UTC)", "query"], rows).trim_fmt());
    Ok(())
}

#[derive(clap::Args)]
pub struct Discard {
    #[command(flatten)]
    profile: ProfileOption,
    /// As `trefoil tickets` shows it
    ticket: Ticket,
}

pub async fn discard(Discard { profile, ticket }: Discard) -> Result<(), Failure> {
    let retention = RetentionClient::new(&profile.load()?)?;
    if retention.parked().await?.iter().all(|parked| parked.ticket != ticket) {
        let why = format!(
            "you have no query with the ticket {ticket}; it may be discarded already, or have expired"
        );
        return Err(Failure::bad_input(why));
    }
    Ok(retention.discard(ticket).await?)
}
