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
use crate::session::Network;
use crate::text::Text;
use crate::view_file;
use crate::views::{self, View};

/// No snapshot has it. It is for an earlier release's table whose snapshot can no longer be told.
const UNKNOWN_DIGEST: [u8; 32] = [0; 32];

/// The snapshots of one session's tables that no other process can see: the temporary ones, and those yet to be committed.
#[derive(Default)]
pub struct Leases(Mutex<BTreeMap<(u64, Term), InUse>>);

impl Leases {
    /// Puts the table on a snapshot, and has that kept.
    pub async fn keep(
        &self,
        network: &Network,
        table: &mut Table,
        number: u64,
        may_be_later: bool,
        is_temporary: bool,
    ) -> Result<(), Error> {
        let (Network { profile, notes, .. }, term) =
            (network, if is_temporary { Term::TwoDays } else { Term::Year });
        // The new lease must not pass for that of an earlier release's table.
        note_digests(profile, notes).await?;
        let (snapshot, in_use) =
            match Claims::new(profile, notes, needed)?.take(number, may_be_later, term).await {
                Err(Failure::Refused(why)) => {
                    let earlier = left_by_earlier_tables(profile, notes).await.unwrap_or_default();
                    return Err(refusal(&why, &tables_by_snapshot(notes)?, &earlier));
                }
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

fn refusal(why: &str, tables: &BTreeMap<u64, String>, earlier: &[u64]) -> Error {
    let in_the_way = tables.iter().map(|(number, names)| format!("snapshot {number} has {names}; "));
    let earlier = earlier.iter().map(|number| {
        format!("an earlier version of trefoil kept snapshot {number} for a table, until `trefoil snapshots release {number}`; ")
    });
    Error::from(Failure::Refused(format!("the table's snapshot cannot be kept: {why}"))).with_hint(format!(
        "{}DROP TABLE ends a table's lease once it is committed, and a view needs none; `trefoil snapshots list` shows the snapshots that are kept, for SET snapshot",
        String::from_iter(earlier.chain(in_the_way))
    ))
}

/// The snapshots whose ordinary lease an earlier release took for a table. Only the researcher can end such a lease: a
/// table on another machine may count on it.
async fn left_by_earlier_tables(profile: &Profile, notes: &Notes) -> Result<Vec<u64>, Failure> {
    let ends_s: BTreeMap<u64, u64> = notes.read("leases-of-tables.json").map_err(unusable)?;
    let leases = RetentionClient::new(profile)?.leases().await?.into_iter();
    Ok(leases.filter(|it| ends_s.get(&it.snapshot) == Some(&it.until_s)).map(|it| it.snapshot).collect())
}

/// Before a `query`, takes the leases of an earlier release's tables, and of those that it reads and that have none.
/// Reading needs no lease, so what fails is left to the next query.
pub(crate) async fn adopt(profile: &Profile, notes: &Notes, views: &[View], query: &str) {
    let is_earlier = |table: &Table| table.snapshot.is_some() && table.digest.is_none();
    let reads_unleased = || {
        let used = views::used_by(views, &Text::new(query).ok()?);
        let number = used.into_iter().find_map(View::snapshot)?;
        let unleased = Claims::new(profile, notes, needed).ok()?.unleased().ok()?;
        Some(unleased.iter().any(|it| it.number == number))
    };
    if views.iter().flat_map(|view| &view.table).any(is_earlier) || reads_unleased() == Some(true) {
        _ = settled_claims(profile, notes).await;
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
    let of = |table: Table| Some(TableSnapshot { number: table.snapshot?, digest: table.digest? });
    Ok(View::lasting(notes)?.into_iter().filter_map(|view| of(view.table?)).collect())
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
            "whose lease was released, so that a restore could have given its number to another"
        }
        _ => "which is lost: the parties' log has gone back",
    };
    Err(Error::new(NOT_SUPPORTED, format!("{subject} is of a snapshot {number}, {why}")).with_hint(format!(
        "REFRESH TABLE name makes it again: on the newest snapshot, or after SET snapshot = {number} on the one that has this number now"
    )))
}

/// An earlier release noted only a table's number. The lease that it took has the digest.
async fn leased_digest(parties: &RetentionClient, number: u64) -> Result<[u8; 32], Failure> {
    let (identity, leased) = tokio::try_join!(parties.identify(number), parties.leased_as(number))?;
    Ok(identity.filter(|_| !leased.is_empty()).map_or(UNKNOWN_DIGEST, |it| it.digest.0))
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
        view_file::change(notes, note).map_err(unusable)?;
    }
    Ok(())
}
