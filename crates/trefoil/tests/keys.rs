//! The timeline of keys against real processes, at the least size that has one.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::corrections::upload;
use crate::support::{Ended, Network};

const SCHEMA: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 65535));
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 65535), hospital_id INT NOT NULL,
        id INT NOT NULL CHECK (id BETWEEN 0 AND 1000000),
        day DATE NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-01-04'),
        cost SMALLINT NOT NULL CHECK (cost BETWEEN 0 AND 15));
    CREATE INDEX ON people (person); CREATE INDEX ON visits (person, day);
    COMMENT ON TABLE visits IS 'trefoil: key (id)';";

/// It reads the row of every person, and ties go by the key.
const RANKS: &str = "SET row_sets = 'none';
    SELECT COUNT(*) AS people, SUM(place * person) AS weighted FROM (
        SELECT person, ROW_NUMBER() OVER (ORDER BY SUM(cost) DESC, person) AS place FROM visits GROUP BY 1) ranked";

/// The person and the cost of each visit, by its id.
type Visits = BTreeMap<u64, [u64; 2]>;

fn made_up(ids: std::ops::Range<u64>, people: u64) -> Visits {
    let mixed = |id: u64| id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
    ids.map(|id| (id, [mixed(id) % people, mixed(id) % 13])).collect()
}

fn file(hospital: u32, visits: &Visits) -> String {
    let line = |(id, [person, cost]): (&u64, &[u64; 2])| {
        format!(" {person},{hospital},{id},2020-01-0{},{cost}", id % 4 + 1)
    };
    "person,hospital_id,id,day,cost".to_owned() + &String::from_iter(visits.iter().map(line))
}

#[track_caller]
fn assert_ranks(network: &Network, hospitals: [&Visits; 2]) {
    let mut totals = BTreeMap::<u64, u64>::new();
    hospitals
        .into_iter()
        .flat_map(Visits::values)
        .for_each(|[person, cost]| *totals.entry(*person).or_default() += cost);
    let mut people = Vec::from_iter(totals.iter().map(|(&person, &total)| (Reverse(total), person)));
    people.sort_unstable();
    let weighted: u64 = people.iter().zip(1..).map(|((_, person), place)| place * person).sum();

    let ask = |verb| Ended::of(network.client(verb, "researcher").arg(RANKS)).succeeds();
    let plan = ask("explain");
    assert!(plan.contains("move to the timeline of keys"), "{plan}");
    assert_eq!(ask("query --format csv"), format!("people,weighted\n{},{weighted}\n", people.len()));
}

#[test]
fn ranks_of_people_stay_right_through_a_night_a_correction_and_a_withdrawal() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    // Nearly all of these people are missing from `people`, so the uploader has to pad that table.
    let mut first = made_up(0..270_000, 9001);
    upload(&network, 1, "all", &[("", "people", "person 1 2"), ("", "visits", &file(1, &first))]).succeeds();
    assert_ranks(&network, [&first, &Visits::new()]);

    let second = made_up(0..900, 20_011);
    upload(&network, 2, "all", &[("", "visits", &file(2, &second))]).succeeds();
    assert_ranks(&network, [&first, &second]);

    // Some visits turn out to be of new people, and one person loses every visit.
    let updated = made_up(0..300, 60_013);
    first.extend(updated.clone());
    let gone = first.extract_if(.., |id, [person, _]| *id >= 300 && *person == 0);
    let gone = "id".to_owned() + &String::from_iter(gone.map(|(id, _)| format!(" {id}")));
    upload(&network, 1, "fix", &[("--update", "visits", &file(1, &updated)), ("--delete", "visits", &gone)])
        .succeeds();
    assert_ranks(&network, [&first, &second]);

    Ended::of(&mut network.client("withdraw --batch all", "hospital-2")).succeeds();
    assert_ranks(&network, [&first, &Visits::new()]);
}
