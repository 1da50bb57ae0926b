//! What researchers ask, and the right answers, worked out without any SQL engine.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::data::{Row, TABLES, Tables};

/// One of the queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Question {
    /// Counts and sums every table by hospital, so that no row can be missing or doubled unseen.
    Census,
    /// A cohort: a drug within 30 days of a visit, at any hospital.
    Exposure,
    /// A cohort: visits that another follows within 30 days.
    Returns,
    /// Groups a table that is not stored in order, so it sorts.
    TopClaims,
    /// The same, sorted by a shuffle.
    ShuffledClaims,
    /// [`Question::Returns`] of a saved table, which is stored in shares whenever a party lacks it.
    StoredReturns,
}

impl Question {
    /// Those that change no setting.
    pub const USUAL: [Question; 4] = [Self::Census, Self::Exposure, Self::Returns, Self::TopClaims];
    /// All that can be asked of the newest snapshot.
    pub const ALL: [Question; 5] =
        [Self::Census, Self::Exposure, Self::Returns, Self::TopClaims, Self::ShuffledClaims];

    /// Its text.
    pub fn sql(self) -> String {
        let count = |table| {
            format!(
                "SELECT '{table}' AS name, hospital_id, COUNT(*) AS n, SUM(amount) AS total \
                 FROM {table} GROUP BY hospital_id"
            )
        };
        match self {
            Self::Census => TABLES.map(count).join(" UNION ALL ") + " ORDER BY 1, 2",
            Self::Exposure => "SELECT p.code, COUNT(DISTINCT p.patient_id) AS n FROM patients p \
                JOIN visits v ON v.patient_id = p.patient_id JOIN drugs d ON d.patient_id = v.patient_id \
                WHERE v.code = 3 AND d.code = 5 AND d.day BETWEEN v.day AND v.day + 30 GROUP BY 1 ORDER BY 1"
                .into(),
            Self::Returns => "SELECT a.hospital_id, COUNT(*) AS n, SUM(a.amount) AS total FROM visits a \
                WHERE a.code = 1 AND EXISTS (SELECT 1 FROM visits b WHERE b.patient_id = a.patient_id \
                AND b.code = 2 AND b.day > a.day AND b.day <= a.day + 30) GROUP BY 1 ORDER BY 1"
                .into(),
            Self::TopClaims => {
                "SELECT patient_id, SUM(amount) AS total FROM claims GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
                    .into()
            }
            Self::ShuffledClaims => format!("SET sort_method = 'shuffle'; {}", Self::TopClaims.sql()),
            Self::StoredReturns => format!(
                "WITH visits AS TABLE WITH (max_rows = 32768) (SELECT * FROM visits WHERE code IN (1, 2)) {}",
                Self::Returns.sql()
            ),
        }
    }

    /// The lines of CSV that answer it on the union of `batches`, header first.
    pub fn answer(self, batches: &[&Tables]) -> Vec<String> {
        let table = |index: usize| batches.iter().flat_map(move |tables| &tables[index]);
        let [claims, drugs, patients, visits] = [0, 1, 2, 3].map(table);
        let (header, lines) = match self {
            Self::Census => {
                let lines = TABLES.iter().enumerate().flat_map(|(index, name)| {
                    by_hospital(table(index)).into_iter().map(move |line| format!("{name},{line}"))
                });
                ("name,hospital_id,n,total", lines.collect())
            }
            Self::Exposure => ("code,n", exposure(patients, visits, &days(drugs, 5))),
            Self::Returns | Self::StoredReturns => {
                let later = days(visits.clone(), 2);
                let returned = |row: &&Row| row.code == 1 && has_day(&later, row, 1, 30);
                ("hospital_id,n,total", by_hospital(visits.filter(returned)))
            }
            Self::TopClaims | Self::ShuffledClaims => ("patient_id,total", top_claims(claims)),
        };
        std::iter::once(header.to_owned()).chain(lines).collect()
    }
}

/// Pairs of a patient and a day.
type Days = BTreeSet<(i64, u32)>;

fn days<'a>(rows: impl Iterator<Item = &'a Row>, code: u32) -> Days {
    rows.filter(|row| row.code == code).map(|row| (row.patient, row.day)).collect()
}

/// Whether the row's patient has one of `days` from `first` to `last` days after the row's own.
fn has_day(days: &Days, row: &Row, first: u32, last: u32) -> bool {
    days.range((row.patient, row.day + first)..=(row.patient, row.day + last)).next().is_some()
}

fn by_hospital<'a>(rows: impl Iterator<Item = &'a Row>) -> Vec<String> {
    let mut groups = BTreeMap::<u32, (u64, u64)>::new();
    for row in rows {
        let (count, total) = groups.entry(row.hospital).or_default();
        (*count, *total) = (*count + 1, *total + row.amount);
    }
    groups.iter().map(|(hospital, (count, total))| format!("{hospital},{count},{total}")).collect()
}

fn exposure<'a>(
    patients: impl Iterator<Item = &'a Row>,
    visits: impl Iterator<Item = &'a Row>,
    drugs: &Days,
) -> Vec<String> {
    let exposed: BTreeSet<i64> =
        visits.filter(|row| row.code == 3 && has_day(drugs, row, 0, 30)).map(|row| row.patient).collect();
    let mut groups = BTreeMap::<u32, BTreeSet<i64>>::new();
    for row in patients.filter(|row| exposed.contains(&row.patient)) {
        groups.entry(row.code).or_default().insert(row.patient);
    }
    groups.iter().map(|(code, people)| format!("{code},{}", people.len())).collect()
}

fn top_claims<'a>(claims: impl Iterator<Item = &'a Row>) -> Vec<String> {
    let mut totals = BTreeMap::<i64, u64>::new();
    claims.for_each(|row| *totals.entry(row.patient).or_default() += row.amount);
    let mut totals: Vec<_> = totals.into_iter().collect();
    totals.sort_by_key(|&(patient, total)| (Reverse(total), patient));
    totals.iter().take(10).map(|(patient, total)| format!("{patient},{total}")).collect()
}
