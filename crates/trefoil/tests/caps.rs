//! Caps and the bound on patients against real processes, through every kind of change.

use std::ops::Range;

use trefoil_schema::{Cells, Schema, Years};

use crate::orders::newest_sizes;
use crate::support::{Ended, Network};

const TABLES: &str = "
    CREATE TABLE people (person INT NOT NULL CHECK (person BETWEEN 0 AND 4095), hospital_id INT NOT NULL);
    CREATE TABLE visits (person INT NOT NULL CHECK (person BETWEEN 0 AND 4095), hospital_id INT NOT NULL,
        visit INT NOT NULL CHECK (visit BETWEEN 0 AND 262143),
        day DATE NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-01-02'),
        kind VARCHAR(2) NOT NULL CHECK (kind IN ('AV', 'IP')));
    CREATE INDEX ON people (person); CREATE INDEX ON visits (person, day);
    COMMENT ON TABLE visits IS 'trefoil: key (visit)';";

fn with_cap(percent: usize) -> String {
    format!("{TABLES} COMMENT ON TABLE visits IS 'trefoil: cap kind (IP {percent}%)';")
}

/// Runs a `command` of a hospital, which names the files `people.csv` and `visits.csv`. It has the people below 100. The
/// first so many of its `visits` are `stays`, and they go round 2,000 people.
fn act(network: &Network, hospital: u32, command: &str, visits: Range<usize>, stays: usize) -> Ended {
    let people = String::from_iter((0..100).map(|person| format!("{person},{hospital}\n")));
    network.write("people.csv", &format!("person,hospital_id\n{people}"));
    let line = |(nth, visit): (usize, usize)| {
        format!("{},{hospital},{visit},2020-01-01,{}\n", visit % 2000, if nth < stays { "IP" } else { "AV" })
    };
    let lines = String::from_iter(visits.enumerate().map(line));
    network.write("visits.csv", &format!("person,hospital_id,visit,day,kind\n{lines}"));
    Ended::of(network.client(command, &format!("hospital-{hospital}")).current_dir(network.path()))
}

/// The stays that a query finds in a set of them, and the bounds on stays and on patients.
fn stays_and_bounds(network: &Network) -> [usize; 3] {
    let sql = "SET row_sets = 'working'; SELECT COUNT(*) AS n FROM visits WHERE kind = 'IP'";
    let answer = Ended::of(network.client("query --format csv", "researcher").arg(sql)).succeeds();
    let (schema, sizes) = (Schema::parse(&with_cap(1), 2).unwrap(), newest_sizes(network));
    let most_stays = sizes.rows_in(&schema, 1, &Cells(vec![Years::NONE, Years::ALL]));
    [answer.trim_start_matches("n\n").trim().parse().unwrap(), most_stays, sizes.most_keys(0)]
}

const BOTH: &str = "people=people.csv visits=visits.csv";

#[test]
fn bounds_hold_through_corrections_replacements_refreshes_and_withdrawals() {
    let network = Network::with_schema(&with_cap(10), &["--hospitals", "2"]);
    let checked = act(&network, 1, &format!("upload --check {BOTH}"), 0..100_000, 12_000);
    for told in
        ["2000 distinct values of person", "120832 rows instead of 100352", "the cap on kind (IP 10%)"]
    {
        assert!(checked.stderr.contains(told), "{}", checked.stderr);
    }
    assert_eq!(checked.succeeds(), "All 100100 rows are good.\n");
    for _ in ["the first time", "once more"] {
        act(&network, 1, &format!("upload --batch history {BOTH}"), 0..100_000, 12_000).succeeds();
        assert_eq!(stays_and_bounds(&network), [12_000, 12_083, 2048]);
    }

    // Visits that become stays count under the cap of the batch that says so.
    act(&network, 1, "upload --batch stays --update visits=visits.csv", 50_000..51_024, 1024).succeeds();
    assert_eq!(stays_and_bounds(&network), [13_024, 12_083 + 1024, 2048 + 10_240]);
    network.write("gone.csv", "visit\n0\n1\n");
    act(&network, 1, "upload --batch gone --delete visits=gone.csv", 0..0, 0).succeeds();
    assert_eq!(stays_and_bounds(&network), [13_022, 12_083 + 1024, 2048 + 10_240]);

    act(&network, 2, "upload --batch small visits=visits.csv", 0..500, 500).succeeds();
    assert_eq!(stays_and_bounds(&network), [13_522, 12_083 + 1024 + 512, 2048 + 10_240 + 512]);
    act(&network, 2, "upload --batch night --replaces small visits=visits.csv", 0..2000, 200).succeeds();
    assert_eq!(stays_and_bounds(&network), [13_222, 12_083 + 1024 + 204, 2048 + 10_240 + 2048]);

    // The batch is rewritten without the patient, and then merged once more.
    network.write("out.csv", "person\n5\n");
    act(&network, 1, "withdraw --name out --patients out.csv", 0..0, 0).succeeds();
    act(&network, 1, "withdraw --batch stays", 0..0, 0).succeeds();
    assert_eq!(stays_and_bounds(&network), [12_200 - 2 - 6, 12_083 + 204, 2048 + 2048]);

    act(&network, 2, &format!("upload --batch anew --refresh {BOTH}"), 0..4000, 300).succeeds();
    assert_eq!(stays_and_bounds(&network), [12_300 - 2 - 6, 12_083 + 409, 2048 + 112 + 4096]);
}

#[test]
fn a_running_network_gains_a_cap_changes_it_and_loses_it() {
    let network = Network::with_schema(TABLES, &["--hospitals", "2"]);
    let steps = [
        (TABLES.to_owned(), [400, 2048]),
        (with_cap(25), [800, 2048 + 512]),
        (with_cap(5), [1200, 2048 + 512 + 409]),
        (TABLES.to_owned(), [1600, 3 * 2048 + 8192]),
    ];
    for (night, (ddl, expected)) in steps.into_iter().enumerate() {
        if night > 0 {
            Ended::of(network.dev("alter").arg("--schema").arg(network.write("next.sql", &ddl))).succeeds();
        }
        let visits = 2000 * night..2000 * (night + 1);
        act(&network, 1, &format!("upload --batch night-{night} visits=visits.csv"), visits, 400).succeeds();
        assert_eq!(stays_and_bounds(&network)[..2], expected);
    }
}
