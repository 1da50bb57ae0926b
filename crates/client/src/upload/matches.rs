//! Whom an opt-out list has reached. `crates/ingest/README.md` has the argument.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use trefoil_bits::Plane;
use trefoil_ingest::COUNT_BITS;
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
/// A month of nightly lists and refreshes.
const RECENT_LISTS: usize = 64;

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

/// What the parties have counted for an acknowledged `list`. The requests are the same whatever that is.
pub async fn count_matches(profile: &Profile, list: &str) -> Result<Matches, Failure> {
    Hospital::new(profile)?.count_of(list).await
}

/// The name of a recent list that was in force when this one went in, and has matched no row, nor only lists that have.
/// A patient whom that names may be misspelled in both. The requests are the same whatever any count is.
pub async fn earlier_list_of_nobody(profile: &Profile, list: &Receipt) -> Result<Option<String>, Failure> {
    let hospital = &Hospital::new(profile)?;
    let mut earlier = hospital.agreed_batches(profile).await?;
    earlier.retain(|it| is_list(&it.receipt, &it.schema) && it.receipt.fate.added < list.fate.added);
    let earlier = &earlier[earlier.len().saturating_sub(RECENT_LISTS)..];
    let counts = join_all(earlier.iter().map(|it| hospital.count_of(&it.receipt.name.name))).await;
    let was_in_force =
        |earlier: &Logged, later: &Receipt| earlier.end.is_none_or(|end| end >= later.fate.added.number);
    let mut doubted = Vec::<&Logged>::new();
    for (batch, matches) in earlier.iter().zip(counts).filter_map(|(it, count)| Some((it, count.ok()?))) {
        let follows_doubted = doubted.iter().any(|it| was_in_force(it, &batch.receipt));
        if matches.is_of_nobody() || matches.with_rows == 0 && follows_doubted {
            doubted.push(batch);
        }
    }
    Ok(doubted.into_iter().find(|it| was_in_force(it, list)).map(|it| it.receipt.name.name.clone()))
}

impl Hospital {
    async fn count_of(&self, list: &str) -> Result<Matches, Failure> {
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
fn open(shares: &[CountShares; PARTIES]) -> Result<Matches, Failure> {
    if shares.iter().any(|own| own.bits.len() != 3 * COUNT_BITS) {
        return Err(Failure::Tampered("a party's shares of the count have another length".into()));
    }
    let plane = |own: &CountShares, share: usize| Plane::from_fn(own.bits.len(), |bit| own.bits[bit][share]);
    let held = shares.each_ref().map(|own| Shared::new([plane(own, 0), plane(own, 1)]));
    let bits = reconstruct(held.each_ref()).map_err(|tampering| Failure::Tampered(tampering.to_string()))?;
    let number = |first: usize| (0..COUNT_BITS).map(|bit| u64::from(bits.get(first + bit)) << bit).sum();
    let [listed, with_rows, listed_before] = [0, COUNT_BITS, 2 * COUNT_BITS].map(number);
    Ok(Matches { listed, with_rows, listed_before })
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
        let [first, second] = random.random::<[u128; 2]>();
        let shares = [first, second, first ^ second ^ secret];
        let honest: [_; PARTIES] = std::array::from_fn(|party| {
            let pair = |bit| [party, (party + 1) % PARTIES].map(|share| shares[share] >> bit & 1 == 1);
            CountShares { lineage: Default::default(), bits: (0..3 * COUNT_BITS).map(pair).collect() }
        });
        assert_eq!(open(&honest), Ok(Matches { listed: 8, with_rows: 5, listed_before: 2 }));
        for (cheat, bit) in (0..PARTIES).flat_map(|party| (0..3 * COUNT_BITS).map(move |bit| (party, bit))) {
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
