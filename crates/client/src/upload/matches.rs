//! Whom an opt-out list has reached. `crates/ingest/README.md` has the argument.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use trefoil_bits::Plane;
use trefoil_ingest::{COUNT_BITS, RECENT_LISTS};
use trefoil_mpc::{Shared, reconstruct};
use trefoil_schema::{Column, Datum, Schema, Table, TablePrivacy, WITHDRAWN_PATIENTS};
use trefoil_store::upload::{CountShares, Reply};
use trefoil_wire::{PARTIES, Profile, stretched};

use super::receipts::is_list;
use super::sharing::SharedBatch;
use super::shrinking::Logged;
use super::{AGREEMENT_TIMEOUT, Failure, Hospital, Receipt};

/// A party that has its shares answers at once, and the others hold the question open.
const ASKING_PAUSE: Duration = Duration::from_millis(50);
/// Three numbers, a flag for the older lists, and one for each recent list.
const BITS: usize = 3 * COUNT_BITS + 1 + RECENT_LISTS;

/// The distinct patients of one opt-out list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Matches {
    /// All of them.
    pub listed: u64,
    /// Those whom the hospital had rows of, and who were in no earlier list.
    pub with_rows: u64,
    /// Those who were in a list that was in force already. A refresh does not count these.
    pub listed_before: u64,
}

impl Matches {
    /// Whether the list has matched neither a row nor an earlier list.
    pub fn is_of_nobody(&self) -> bool {
        self.with_rows + self.listed_before == 0
    }
}

/// What the parties have counted for one list.
#[derive(Debug, PartialEq)]
struct Count {
    matches: Matches,
    /// For each of its patients, the first list in force that names them: its place among the [recent](recent_lists) ones,
    /// or `None` for an older list.
    first_lists: BTreeSet<Option<usize>>,
}

/// What the parties have counted for an acknowledged `list`. The requests are the same whatever that is.
pub async fn count_matches(profile: &Profile, list: &str) -> Result<Matches, Failure> {
    Ok(Hospital::new(profile)?.count_of(list).await?.matches)
}

/// If this `list` has matched only earlier lists that have themselves matched nobody, the name of one of those. Its patients
/// may then be misspelled in all. The requests are the same whatever any count is.
pub async fn earlier_list_of_nobody(profile: &Profile, list: &Receipt) -> Result<Option<String>, Failure> {
    let (hospital, own) = (&Hospital::new(profile)?, (list.fate.added.number, list.name.name.clone()));
    let lists =
        hospital.agreed_batches(profile).await?.into_iter().filter(|it| is_list(&it.receipt, &it.schema));
    let lists = BTreeSet::from_iter(lists.map(|it| (it.receipt.fate.added.number, it.receipt.name.name)));
    let asked = [recent_lists(&lists, &own), vec![&own]].concat();
    let counts = join_all(asked.iter().map(|(_, name)| hospital.count_of(name))).await;
    let counts = asked.into_iter().zip(counts).filter_map(|(list, count)| Some((list, count.ok()?)));
    Ok(doubted_source(&own, &lists, counts.collect()))
}

/// The number of the snapshot that has added a list, and its name.
type List = (u64, String);

/// The lists that the count of this one tells apart, oldest first.
fn recent_lists<'a>(all: &'a BTreeSet<List>, list: &List) -> Vec<&'a List> {
    let earlier = Vec::from_iter(all.iter().filter(|it| it.0 <= list.0 && *it != list));
    earlier[earlier.len().saturating_sub(RECENT_LISTS)..].to_vec()
}

/// A list is doubted if it has matched no row, and only doubted lists. One without a count is taken to have matched.
fn doubted_source(list: &List, all: &BTreeSet<List>, counts: BTreeMap<&List, Count>) -> Option<String> {
    let sources = |(list, count): (_, Count)| {
        let recent = recent_lists(all, list);
        let sources = count.first_lists.iter().map(|&place| recent.get(place?).copied());
        Some((list, sources.collect::<Option<Vec<_>>>().filter(|_| count.matches.with_rows == 0)?))
    };
    let mut doubted = BTreeMap::from_iter(counts.into_iter().filter_map(sources));
    while let Some((&cleared, _)) =
        doubted.iter().find(|(_, from)| from.iter().any(|it| !doubted.contains_key(it)))
    {
        doubted.remove(cleared);
    }
    Some(doubted.get(list)?.first()?.1.clone())
}

impl Hospital {
    async fn count_of(&self, list: &str) -> Result<Count, Failure> {
        let mut first_shares = None;
        loop {
            let shares = self.shares_of_count(list).await?;
            if let Some(all) = of_one_run(&shares) {
                return open(all);
            }
            // The job ends at all three parties together.
            if !shares.is_empty()
                && first_shares.get_or_insert_with(Instant::now).elapsed() > stretched(AGREEMENT_TIMEOUT)
            {
                return Err(Failure::Unavailable("not all parties have their shares of the count".into()));
            }
            sleep(ASKING_PAUSE).await;
        }
    }

    /// Those of the parties that have theirs by now. Fails if one never will.
    async fn shares_of_count(&self, list: &str) -> Result<Vec<CountShares>, Failure> {
        let replies = try_join_all(self.parties.iter().map(|party| party.count(list))).await?;
        let shares = replies.into_iter().enumerate().filter_map(|(party, reply)| match reply {
            Reply::Counted(own) => Some(Ok(own)),
            Reply::NotCounted(why) => Some(Err(Failure::Unavailable(format!("{why:?}")).at(party))),
            _ => None,
        });
        shares.collect()
    }
}

fn of_one_run(shares: &[CountShares]) -> Option<&[CountShares; PARTIES]> {
    shares.try_into().ok().filter(|_| shares.iter().all(|own| own.lineage == shares[0].lineage))
}

/// Each share comes from both its holders, so a party that lies about one is found out.
fn open(shares: &[CountShares; PARTIES]) -> Result<Count, Failure> {
    if shares.iter().any(|own| own.bits.len() != BITS) {
        return Err(Failure::Tampered("a party's shares of the count have another length".into()));
    }
    let plane = |own: &CountShares, share: usize| Plane::from_fn(own.bits.len(), |bit| own.bits[bit][share]);
    let held = shares.each_ref().map(|own| Shared::new([plane(own, 0), plane(own, 1)]));
    let bits = reconstruct(held.each_ref()).map_err(|tampering| Failure::Tampered(tampering.to_string()))?;
    let number = |first: usize| (0..COUNT_BITS).map(|bit| u64::from(bits.get(first + bit)) << bit).sum();
    let [listed, with_rows, listed_before] = [0, COUNT_BITS, 2 * COUNT_BITS].map(number);
    let flags = (0..=RECENT_LISTS).filter(|flag| bits.get(3 * COUNT_BITS + flag));
    let first_lists = flags.map(|flag| flag.checked_sub(1)).collect();
    Ok(Count { matches: Matches { listed, with_rows, listed_before }, first_lists })
}

/// Counts in the `rows` and the `list` of a refresh, each of which comes with its batch's schema.
pub(super) fn in_export(rows: (&SharedBatch, &Schema), list: (&SharedBatch, &Schema)) -> io::Result<Matches> {
    let (mut unmatched, table) =
        (HashSet::new(), list.1.table_number(WITHDRAWN_PATIENTS).expect("it has that list"));
    let column = &list.1.tables[table].columns[0];
    list.0.for_each_value(list.1, (table, 0), |value| unmatched.extend(compared(column, &value)))?;
    let listed = unmatched.len() as u64;
    for (number, table) in rows.1.tables.iter().enumerate() {
        if let Some(place) = table.patient_column().filter(|_| !unmatched.is_empty()) {
            rows.0.for_each_value(rows.1, (number, place), |value| {
                compared(&table.columns[place], &value).inspect(|patient| _ = unmatched.remove(patient));
            })?;
        }
    }
    Ok(Matches { listed, with_rows: listed - unmatched.len() as u64, listed_before: 0 })
}

/// A patient in the form that is the same in each table.
#[derive(PartialEq, Eq, Hash)]
enum Patient {
    Text(String),
    Ordinal(i128),
}

fn compared(column: &Column, value: &Datum) -> Option<Patient> {
    match value {
        Datum::Text(text) => Some(Patient::Text(column.compared(text).to_owned())),
        other => column.ty.ordinal(other).map(Patient::Ordinal),
    }
}

/// The tables that no list reaches under this `schema`, though they may be about patients.
pub fn unreached_tables(schema: &Schema) -> impl Iterator<Item = &Table> {
    schema
        .tables
        .iter()
        .filter(|table| table.patient_column().is_none() && table.privacy != TablePrivacy::Public)
}

/// Those of them in which the hospital has rows, and that had a patient column when it sent some batch.
pub async fn tables_no_longer_reached(
    profile: &Profile,
    schema: &Schema,
) -> Result<BTreeSet<String>, Failure> {
    let unreached = Vec::from_iter(unreached_tables(schema).map(|table| &table.name));
    let (hospital, mut had_patients, mut filled) =
        (Hospital::new(profile)?, BTreeSet::new(), BTreeSet::new());
    if unreached.is_empty() {
        return Ok(filled);
    }
    for Logged { receipt, schema, end } in hospital.agreed_batches(profile).await? {
        let tables = schema
            .tables
            .iter()
            .zip(receipt.table_rows)
            .filter(|(table, _)| unreached.contains(&&table.name));
        for (table, rows) in tables {
            had_patients.extend(table.patient_column().map(|_| table.name.clone()));
            filled.extend((rows > 0 && end.is_none()).then(|| table.name.clone()));
        }
    }
    Ok(&had_patients & &filled)
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;

    #[test]
    fn no_party_can_change_a_count() {
        let (mut random, secret) = (rand::rng(), 8_u128 | 5 << COUNT_BITS | 2 << (2 * COUNT_BITS));
        let share = |bit: usize| {
            let [first, second] = random.random::<[bool; 2]>();
            [
                first,
                second,
                first ^ second ^ (bit < 3 * COUNT_BITS && secret >> bit & 1 == 1 || bit == BITS - 1),
            ]
        };
        let shares = Vec::from_iter((0..BITS).map(share));
        let honest: [_; PARTIES] = std::array::from_fn(|party| {
            let pair = |bit: &[bool; 3]| [bit[party], bit[(party + 1) % PARTIES]];
            CountShares { lineage: Default::default(), bits: shares.iter().map(pair).collect() }
        });
        let matches = Matches { listed: 8, with_rows: 5, listed_before: 2 };
        assert_eq!(open(&honest), Ok(Count { matches, first_lists: [Some(RECENT_LISTS - 1)].into() }));
        for (cheat, bit) in (0..PARTIES).flat_map(|party| (0..BITS).map(move |bit| (party, bit))) {
            for flips in [[true, false], [false, true], [true, true]] {
                let mut told = honest.clone();
                told[cheat].bits[bit] = [0, 1].map(|share| told[cheat].bits[bit][share] ^ flips[share]);
                assert!(matches!(open(&told), Err(Failure::Tampered(_))));
            }
            let mut told = honest.clone();
            told[cheat].bits.truncate(bit);
            assert!(matches!(open(&told), Err(Failure::Tampered(_))));
        }
    }
}
