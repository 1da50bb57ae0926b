//! Stored orders against real processes, at the least size that has them.

use std::ops::Range;

use crate::support::{Ended, Network};

const SCHEMA: &str = "
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), visit INT NOT NULL CHECK (visit BETWEEN 0 AND 1000000));
    CREATE TABLE fills (person INT NOT NULL CHECK (person BETWEEN 0 AND 1023), visit INT CHECK (visit BETWEEN 0 AND 1000000));
    CREATE INDEX ON visits (person); CREATE INDEX ON fills (person);
    CREATE INDEX ON visits (visit); CREATE INDEX ON fills (visit);";
const JOIN: &str = "SELECT COUNT(*) AS pairs, COUNT(DISTINCT v.visit) AS visits FROM visits v JOIN fills f ON f.visit = v.visit";

fn upload(network: &Network, hospital: u32, visits: Range<u32>, fills: Range<u32>) {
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
