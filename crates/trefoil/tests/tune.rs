//! Blocks and their capacities, against real processes.

mod support;

use std::fmt::Write;
use std::fs;

use support::{Ended, Network};

const SCHEMA: &str = "
    CREATE TABLE people (patient_id INT NOT NULL, is_female BOOLEAN NOT NULL);
    CREATE TABLE visits (patient_id INT NOT NULL, day SMALLINT NOT NULL CHECK (day BETWEEN 0 AND 99));
    CREATE INDEX ON people (patient_id); CREATE INDEX ON visits (patient_id, day);";
const QUERY: &str = "
    SELECT COUNT(*) AS patients, SUM(last_day - first_day) AS days
    FROM (SELECT patient_id, MIN(day) AS first_day, MAX(day) AS last_day FROM visits GROUP BY 1) AS spans
    WHERE patient_id IN (SELECT patient_id FROM people WHERE is_female)";

/// Uploads women with these numbers, each with visits on these days.
fn upload(network: &Network, batch: &str, patients: std::ops::Range<u32>, days: &[u32]) {
    let (mut people, mut visits) = ("patient_id,is_female\n".to_owned(), "patient_id,day\n".to_owned());
    for patient in patients {
        writeln!(people, "{patient},t").unwrap();
        days.iter().for_each(|day| writeln!(visits, "{patient},{day}").unwrap());
    }
    network.upload_files(1, batch, &[("people", &people), ("visits", &visits)]).succeeds();
}

/// Checks the answer, and returns the bytes that a party has sent for it.
fn assert_answer(network: &Network, patients: u32, days: u32) -> u64 {
    let stats = network.path().join("stats.json");
    let answer =
        Ended::of(network.client("query --format csv", "researcher").arg("--stats").arg(&stats).arg(QUERY));
    assert_eq!(answer.succeeds(), format!("patients,days\n{patients},{days}\n"));
    let stats: serde_json::Value = serde_json::from_slice(&fs::read(stats).unwrap()).unwrap();
    stats["bytes_sent"][0].as_u64().unwrap()
}

fn has_lapsed(network: &Network) -> bool {
    Ended::of(&mut network.client("status", "researcher")).stdout.contains("did not fit the declared blocks")
}

#[test]
fn tuning_makes_queries_cheaper_and_rows_that_do_not_fit_are_still_answered() {
    let network = Network::with_schema(SCHEMA, &[]);
    Ended::of(&mut network.dev("tune")).succeeds();
    upload(&network, "history", 0..30_000, &[10, 11, 12, 13, 14, 15, 20]);
    let untuned = assert_answer(&network, 30_000, 300_000);

    let proposal = network.path().join("capacities.toml");
    Ended::of(network.client("tune", "researcher").arg("--out").arg(&proposal)).succeeds();
    assert!(fs::read_to_string(proposal).unwrap().contains("block = 8\npercent = 101"));
    Ended::of(network.dev("tune").args(["--block", "3"])).fails(2, &["--block"]);
    Ended::of(&mut network.dev("tune")).succeeds();
    let tuned = assert_answer(&network, 30_000, 300_000);
    assert!(tuned < untuned * 2 / 3, "{tuned} bytes against {untuned}");

    upload(&network, "night", 29_990..30_010, &[5]);
    assert!(assert_answer(&network, 30_010, 300_050) < untuned * 2 / 3);
    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "night"])).succeeds();
    support::eventually(|| assert_answer(&network, 30_000, 300_000) < untuned * 2 / 3);

    // A hospital plants so many short records that the blocks cannot hold them.
    upload(&network, "planted", 30_000..50_000, &[1]);
    support::eventually(|| has_lapsed(&network));
    assert_answer(&network, 50_000, 300_000);
    // That they would fit again is not opened, until the operators have signed.
    Ended::of(network.client("withdraw", "hospital-1").args(["--batch", "planted"])).succeeds();
    assert_eq!(assert_answer(&network, 30_000, 300_000), untuned);
    assert!(has_lapsed(&network));
    Ended::of(&mut network.dev("tune")).succeeds();
    assert_eq!(assert_answer(&network, 30_000, 300_000), tuned);

    Ended::of(network.dev("tune").args(["--block", "1"])).succeeds();
    assert_eq!(assert_answer(&network, 30_000, 300_000), untuned);
    assert!(!has_lapsed(&network));
}
