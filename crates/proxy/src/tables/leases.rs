//! Has the parties keep the snapshots that saved tables are of, and checks that a table's number still names its snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parking_lot::Mutex;
use trefoil_client::notes::Notes;
use trefoil_client::retention::{Claims, InUse, RetentionClient, TableSnapshot, Term};
use trefoil_client::upload::Failure;
use trefoil_wire::Profile;

use super::{Table, quoted};
use crate::error::{Error, NOT_SUPPORTED};
use crate::session::{Network, schema_of};
use crate::text::Text;
use crate::views::{self, View, Views};
use crate::{sources, view_file};

/// No snapshot has it. It is for an earlier release's table whose snapshot can no longer be told.
const UNKNOWN_DIGEST: [u8; 32] = [0; 32];

/// The snapshots of one session's tables that no other process can see: the temporary ones, and those yet to be committed.
#[derive(Default)]
pub struct Leases(Mutex<BTreeMap<(u64, Term), InUse>>);

impl Leases {
    /// Puts the table on a snapshot, and has that kept. It is the first of those that its statement is `moving`, whose
    /// earlier snapshots do not count against the limit.
    pub async fn keep(
        &self,
        network: &Network,
        views: &Views,
        table: &mut Table,
        number: u64,
        may_be_later: bool,
        moving: &[View],
    ) -> Result<(), Error> {
        let (Network { profile, notes, .. }, term) =
            (network, if moving[0].is_temporary { Term::TwoDays } else { Term::Year });
        // The new lease must not pass for that of an earlier release's table.
        note_digests(profile, notes).await?;
        let mut staying = views.lasting()?;
        staying.retain(|view| !moving.iter().any(|moved| moved.is_named_as(view)));
        let staying = snapshots_of(staying);
        let (snapshot, in_use) =
            match Claims::new(profile, notes, needed)?.take(number, may_be_later, term, &staying).await {
                Err(Failure::Refused(why)) => return Err(refusal(&why, &tables_by_snapshot(notes)?)),
                taken => taken?,
            };
        self.0.lock().insert((snapshot.number, term), in_use);
        (table.snapshot, table.digest) = (Some(snapshot.number), Some(snapshot.digest));
        Ok(())
    }

    /// Whether a lasting table has been begun since [`Leases::settle`].
    pub fn is_unsettled(&self) -> bool {
        self.0.lock().keys().any(|&(_, term)| term == Term::Year)
    }

    /// For the end of a transaction, with the `views` that the session is left with. What fails now is done by a later call.
    pub async fn settle(&self, network: &Network, views: &[View]) {
        let is_left = |number| views.iter().any(|view| view.snapshot() == Some(number));
        self.0.lock().retain(|&(number, term), _| term == Term::TwoDays && is_left(number));
        _ = settled_claims(&network.profile, &network.notes).await;
    }
}

fn refusal(why: &str, tables: &BTreeMap<u64, String>) -> Error {
    let in_the_way = tables.iter().map(|(number, names)| format!("snapshot {number} has {names}; "));
    Error::from(Failure::Refused(format!("the table's snapshot cannot be kept: {why}"))).with_hint(format!(
        "{}DROP TABLE ends a table's lease, and a view needs none; `trefoil snapshots list` shows the snapshots that are kept, for SET snapshot",
        String::from_iter(in_the_way)
    ))
}

/// Before a `query`, notes the types that an earlier release's views read. Takes the leases of its tables, and of those
/// that the query reads and that have none. Reading needs neither, so what fails is left to the next query.
pub(crate) async fn adopt(profile: &Profile, notes: &Notes, views: &[View], query: &str) {
    let reads_unleased = || {
        let used = views::used_by(views, &Text::new(query).ok()?);
        let number = used.into_iter().find_map(View::snapshot)?;
        let unleased = Claims::new(profile, notes, needed).ok()?.unleased().ok()?;
        Some(unleased.iter().any(|it| it.number == number))
    };
    if views.iter().flat_map(|view| &view.table).any(Table::lacks_digest) || reads_unleased() == Some(true) {
        _ = settled_claims(profile, notes).await;
    }
    if views.iter().any(sources::is_untyped)
        && let Ok(schema) = schema_of(profile, None).await
    {
        _ = view_file::amend(notes, |views| sources::note_types(views, &schema));
    }
}

/// Puts the table on a snapshot, and has nothing kept.
pub(super) async fn rehearse(profile: &Profile, table: &mut Table, number: u64) -> Result<(), Error> {
    let identity = RetentionClient::new(profile)?.identify(number).await?;
    (table.snapshot, table.digest) = (Some(number), Some(identity.map_or(UNKNOWN_DIGEST, |it| it.digest.0)));
    Ok(())
}

/// The claims of these notes, once each lasting table has its lease. The leases that no table needs are shortened.
pub async fn settled_claims(profile: &Profile, notes: &Notes) -> Result<Claims, Failure> {
    let claims = Claims::new(profile, notes, needed)?;
    note_digests(profile, notes).await?;
    claims.adopt().await?;
    // A lease that stays longer loses nothing.
    _ = claims.shorten_unused().await;
    Ok(claims)
}

/// The names of the lasting tables, as a list for each snapshot's number.
pub fn tables_by_snapshot(notes: &Notes) -> Result<BTreeMap<u64, String>, Failure> {
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for view in View::lasting(notes).map_err(unusable)? {
        if let Some(number) = view.snapshot() {
            tables.entry(number).or_default().push(quoted(&view.name));
        }
    }
    Ok(tables.into_iter().map(|(number, names)| (number, names.join(", "))).collect())
}

fn needed(notes: &Notes) -> io::Result<BTreeSet<TableSnapshot>> {
    View::lasting(notes).map(snapshots_of)
}

fn snapshots_of(views: Vec<View>) -> BTreeSet<TableSnapshot> {
    let of = |table: Table| Some(TableSnapshot { number: table.snapshot?, digest: table.digest? });
    views.into_iter().filter_map(|view| of(view.table?)).collect()
}

fn unusable(error: io::Error) -> Failure {
    Failure::Refused(format!("the notes on saved tables cannot be used: {error}"))
}

/// Refuses the tables whose number has come to name another snapshot, as it does after the parties restore backups.
pub(super) async fn verify(profile: &Profile, views: &[&View]) -> Result<(), Error> {
    let mut seen = BTreeSet::new();
    for view in views {
        if let Some(table) = view.table.as_ref().filter(|table| seen.insert((table.snapshot, table.digest))) {
            verify_table(profile, &format!("the table {}", quoted(&view.name)), table).await?;
        }
    }
    Ok(())
}

pub(super) async fn verify_table(profile: &Profile, subject: &str, table: &Table) -> Result<(), Error> {
    let Some(number) = table.snapshot else { return Ok(()) };
    let parties = RetentionClient::new(profile)?;
    let digest = match table.digest {
        Some(digest) => digest,
        None => leased_digest(&parties, number).await?,
    };
    let why = match parties.identify(number).await? {
        Some(identity) if identity.digest.0 == digest => return Ok(()),
        _ if digest == UNKNOWN_DIGEST => {
            "on which the parties know of no lease of yours: a restore may have given its number to another"
        }
        _ => "which is lost: the parties' log has gone back",
    };
    Err(Error::new(NOT_SUPPORTED, format!("{subject} is of a snapshot {number}, {why}")).with_hint(format!(
        "REFRESH TABLE name makes it again: on the newest snapshot, or after SET snapshot = {number} on the one that has this number now"
    )))
}

/// An earlier release noted only a table's number. The lease that it took has the digest, even if that has ended.
async fn leased_digest(parties: &RetentionClient, number: u64) -> Result<[u8; 32], Failure> {
    Ok(parties.identify(number).await?.filter(|it| it.was_leased).map_or(UNKNOWN_DIGEST, |it| it.digest.0))
}

async fn note_digests(profile: &Profile, notes: &Notes) -> Result<(), Failure> {
    let lacking = |table: &Table| table.snapshot.filter(|_| table.digest.is_none());
    let views = View::lasting(notes).map_err(unusable)?;
    let numbers = BTreeSet::from_iter(views.iter().filter_map(|view| lacking(view.table.as_ref()?)));
    for number in numbers {
        let digest = leased_digest(&RetentionClient::new(profile)?, number).await?;
        let note = |views: &mut Vec<View>| {
            let tables = views.iter_mut().filter_map(|view| view.table.as_mut());
            tables
                .filter(|table| lacking(table) == Some(number))
                .for_each(|table| table.digest = Some(digest));
        };
        view_file::amend(notes, note).map_err(unusable)?;
    }
    Ok(())
}
