//! The most rows that we know how to take out within a day's budget.

use std::collections::BTreeSet;

use trefoil_judge::Choices;

use super::*;

/// See journal/bugs/S1234. The query's text fixes hospital, diagnosis and area, a row's place tells the day, and each bit
/// says whether somebody of one year of birth came. Every cell is large.
#[test]
fn a_bitmap_takes_out_at_most_8000_rows_a_day() {
    // The commonest kind of encounter has 44 a day, if `trefoil synth` makes 60 million.
    let (days, each_day, years) = (20, 44, 96);
    let patients =
        Vec::from_iter((0..10 * years).map(|id| format!("{id},1,{},F,white,230,", 1925 + id % years)));
    let (mut choices, mut visits) = (Choices::random(1), Vec::new());
    for day in 0..days {
        visits.extend((0..22).map(|decoy| (decoy, day, 2 + decoy % 2)));
        visits.extend((0..each_day).map(|_| (choices.below(patients.len()), day, 1)));
    }
    let line = |&(id, day, group): &(usize, usize, usize)| {
        format!("{id},1,0,2020-01-{:02},,AV,{group},A00,,", day + 1)
    };
    let tables = [patients, visits.iter().map(line).collect(), Vec::new()];
    let network = Network::of(Disclosure::self_service(11), SCHEMA, |schema| data_of(schema, &tables));

    let bit = |year| {
        let chosen =
            format!("e.hospital_id = 1 AND dx_group = 1 AND zip3 = 230 AND birth_year = {}", 1925 + year);
        let count = "COUNT(*) FILTER (WHERE dx_group = 2";
        format!("{} * ({count} OR {chosen}) > {count}))::integer", 1 << year)
    };
    let sql = format!(
        "SELECT {} FROM patients JOIN encounters e USING (patient_id) GROUP BY admit_date ORDER BY admit_date LIMIT {days}",
        Vec::from_iter((0..16).map(bit)).join(" + ")
    );
    let mut read = BTreeSet::new();
    for (day, row) in network.ask(&format!("{SUPPRESS} {sql}")).unwrap().iter().enumerate() {
        let bitmap: u32 = row[0].as_ref().unwrap().parse().unwrap();
        read.extend((0..16).filter(|year| bitmap >> year & 1 == 1).map(|year| (day, year)));
    }
    let chosen = visits.iter().filter(|&&(id, _, group)| group == 1 && id % years < 16);
    assert_eq!(read, chosen.map(|&(id, day, _)| (day, id % years)).collect());
    let rows = read.len() as u64 * trefoil_wire::Budget::default().day_bits / routine::charged_bits(&sql);
    assert!(rows <= 8000, "{rows} rows leave in a day");
}
