//! Records on which a definition can go wrong.

use std::collections::BTreeMap;

use trefoil_schema::Datum;

use super::Preset;
use crate::Choices;

const PATIENTS: u32 = 14;
/// Above the id of any synthetic record.
const FIRST_NEW_ID: i64 = 1 << 40;

/// Most dates lie on a coarse grid, so that records share days and meet the edges of windows and of periods. Some records
/// end before they start. If periods may `overlap`, most people have several that do.
pub(super) fn rough(preset: &Preset, overlap: bool, seed: u64) -> Vec<Vec<Vec<Datum>>> {
    let (mut tables, mut choices) = (preset.records(PATIENTS, 100, seed), Choices::random(seed));
    for (table, rows) in preset.schema.tables.iter().zip(&mut tables) {
        for (value, column) in rows.iter_mut().flat_map(|row| row.iter_mut().zip(&table.columns)) {
            let Datum::Date(day) = value else { continue };
            *day += choices.pick(&[0, 0, 0, 0, 1, -1, 7]) - *day % 30;
            *day -= if column.name.ends_with("end_date") && choices.chance(3) { 45 } else { 0 };
        }
    }
    let [of_periods, of_visits] = ["observation_period", "visit_occurrence"]
        .map(|it| preset.schema.table_number(it).expect("the preset has it"));
    let mut visit_days = BTreeMap::<Datum, Vec<i32>>::new();
    for visit in &tables[of_visits] {
        let [_, person, _, Datum::Date(day), ..] = &visit[..] else { unreachable!("the model says so") };
        visit_days.entry(person.clone()).or_default().push(*day);
    }
    let rows = &mut tables[of_periods];
    match overlap {
        false => {
            let mut kept: Vec<Vec<Datum>> = Vec::new();
            for row in std::mem::take(rows) {
                let overlaps =
                    |other: &Vec<Datum>| other[1] == row[1] && other[2] <= row[3] && row[2] <= other[3];
                kept.extend((!kept.iter().any(overlaps)).then(|| row.clone()));
            }
            *rows = kept;
        }
        true => {
            for (number, mut row) in (0..).zip([rows.clone(), rows.clone()].concat()) {
                let Some(days) = visit_days.get(&row[1]).filter(|_| choices.chance(60)) else { continue };
                let mut ends = [(); 2].map(|()| choices.pick(days) + choices.pick(&[0, 0, 1, -1, -30, 30]));
                ends.sort_unstable();
                row[0] = Datum::Integer(FIRST_NEW_ID + number);
                for (value, day) in row[2..].iter_mut().zip(ends).filter(|_| choices.chance(75)) {
                    *value = Datum::Date(day);
                }
                rows.push(row);
            }
        }
    }
    tables
}
