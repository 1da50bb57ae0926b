//! Stored orders, and the other stored structures, against real processes, at the least size that has them.

use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_schema::{Order, Sizes};
use trefoil_store::{Entry, decode};

use crate::support::{Ended, Network};

pub const SCHEMA: &str = "
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), visit INT NOT NULL CHECK (visit BETWEEN 0 AND 1000000));
    CREATE TABLE fills (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), visit INT CHECK (visit BETWEEN 0 AND 1000000));
    CREATE INDEX ON visits (person); CREATE INDEX ON fills (person);
    CREATE INDEX ON visits (visit); CREATE INDEX ON fills (visit);";
pub const JOIN: &str = "SELECT COUNT(*) AS pairs, COUNT(DISTINCT v.visit) AS visits FROM visits v JOIN fills f ON f.visit = v.visit";

pub fn upload(network: &Network, hospital: u32, visits: Range<u32>, fills: Range<u32>) {
    let file = |visits: Range<u32>, people: u32| {
        "person,visit\n".to_owned()
            + &String::from_iter(visits.map(|visit| format!("{},{visit}\n", visit % people)))
    };
    network
        .upload_files(
            hospital,
            "all",
            &[("visits", &file(visits, 1000)), ("fills", &(file(fills, 7) + "1,\n"))],
        )
        .succeeds();
}

#[test]
fn a_first_load_a_night_and_a_withdrawal_each_leave_an_order_that_joins_use() {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "2"]);
    let ask = |verb| Ended::of(network.client(verb, "researcher").arg(JOIN)).succeeds();
    upload(&network, 1, 0..140_000, 1..141_000);
    let plan = ask("explain");
    assert!(!plan.contains("by sorting"), "{plan}");
    assert_eq!(ask("query --format csv"), "pairs,visits\n139999,139999\n");

    upload(&network, 2, 139_900..140_100, 0..10);
    assert_eq!(ask("query --format csv"), "pairs,visits\n140209,140100\n");

    Ended::of(&mut network.client("withdraw --batch all", "hospital-2")).succeeds();
    assert_eq!(ask("query --format csv"), "pairs,visits\n139999,139999\n");
}

const RICH_SCHEMA: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), sex SMALLINT NOT NULL CHECK (sex BETWEEN 0 AND 1));
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023),
        day DATE NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-01-04'),
        kind SMALLINT NOT NULL CHECK (kind BETWEEN 0 AND 7), code SMALLINT NOT NULL CHECK (code BETWEEN 0 AND 255),
        cost SMALLINT CHECK (cost BETWEEN 0 AND 15));
    CREATE INDEX ON people (person); CREATE INDEX by_person ON visits (person, day); CREATE INDEX ON visits (code);
    COMMENT ON INDEX by_person IS 'trefoil: store people';";

/// Person, day, kind, code and cost.
fn visit(number: u64) -> [u64; 5] {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20;
    [mixed % 997, mixed % 3 + 1, mixed % 7, mixed % 251, mixed % 13]
}

/// Each group's count and cost, as a query prints them.
fn totals(visits: Range<u64>, group: fn([u64; 5]) -> u64) -> String {
    let mut groups = BTreeMap::<u64, (u64, u64)>::new();
    for row in visits.map(visit) {
        let (count, cost) = groups.entry(group(row)).or_default();
        (*count, *cost) = (*count + 1, *cost + row[4]);
    }
    groups
        .iter()
        .fold("k,n,cost\n".into(), |text, (key, (count, cost))| text + &format!("{key},{count},{cost}\n"))
}

pub fn newest_sizes(network: &Network) -> Sizes {
    let entries = std::fs::read_dir(network.path().join("party-0/store/log")).unwrap().flatten();
    let newest =
        entries.filter_map(|it| Some((it.path(), decode::<Entry>(&std::fs::read(it.path()).ok()?)?)));
    let newest = newest.filter(|(_, entry)| !entry.snapshot.change.keeps_manifest);
    newest.max_by_key(|it| it.0.clone()).unwrap().1.snapshot.manifest.sizes.clone()
}

#[test]
fn a_timeline_with_every_stored_structure_is_read_before_and_after_a_night() {
    let network = Network::with_schema(RICH_SCHEMA, &["--hospitals", "2"]);
    let people = (0..997).fold("person,sex\n".to_owned(), |text, it| text + &format!("{it},{}\n", it % 2));
    for (hospital, new) in [(1, 0..1 << 22), (2, 1 << 22..(1 << 22) + 500)] {
        let line = |[person, day, kind, code, cost]: [u64; 5]| {
            format!("{person},2020-01-0{day},{kind},{code},{cost}\n")
        };
        let visits =
            new.clone().fold("person,day,kind,code,cost\n".to_owned(), |text, it| text + &line(visit(it)));
        let files = [("people", &people[..]), ("visits", &visits)];
        network.upload_files(hospital, "all", &files[hospital as usize - 1..]).succeeds();

        let ask = |key: &str, from: &str| {
            let sql = format!(
                "SELECT {key} AS k, COUNT(*) AS n, SUM(cost) AS cost FROM {from} GROUP BY 1 ORDER BY 1"
            );
            Ended::of(network.client("query --format csv", "researcher").arg(sql)).succeeds()
        };
        assert_eq!(ask("kind", "visits"), totals(0..new.end, |row| row[2]));
        assert_eq!(ask("code", "visits"), totals(0..new.end, |row| row[3]));
        assert_eq!(ask("sex", "visits JOIN people USING (person)"), totals(0..new.end, |row| row[0] % 2));
        let of_people = "SELECT SUM(sex) AS n FROM people";
        assert_eq!(
            Ended::of(network.client("query --format csv", "researcher").arg(of_people)).succeeds(),
            "n\n498\n"
        );
    }
    let sizes = newest_sizes(&network);
    let clustered = sizes.structures.iter().filter(|it| matches!(it.order, Order::Clustered { .. })).count();
    assert_eq!(
        [clustered, sizes.has_projection(0).into(), sizes.orders_of(0).count(), sizes.sets_of(0).count()],
        [2, 1, 1, 1]
    );
}
