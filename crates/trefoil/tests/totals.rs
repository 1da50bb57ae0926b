//! A hospital sees its own totals and who asked, and nothing else.

use serde_json::{Value, json};

use crate::records::run;
use crate::support::{Ended, Network};

const SCHEMA: &str = r#"
    CREATE TABLE visits (person BIGINT NOT NULL, hospital_id INT NOT NULL, "the ""Day""" DATE);
    CREATE TABLE notes (person BIGINT NOT NULL);
    CREATE INDEX ON visits (person); CREATE INDEX ON notes (person);"#;
/// Older clients send just this.
const OWN: &str = r#"SELECT COUNT(*) AS n, COUNT("person") AS n0, COUNT("hospital_id") AS n1, COUNT("the ""Day""") AS n2, MIN("the ""Day""") AS min2, MAX("the ""Day""") AS max2 FROM "visits" WHERE hospital_id = 1"#;

#[test]
fn a_hospital_gets_exact_totals_of_its_own_rows_and_can_ask_nothing_else() {
    let network = Network::stopped();
    let schema = network.write("schema.sql", SCHEMA);
    Ended::of(network.dev("up").args(["--policy", "guarded", "--hospitals", "3", "--schema"]).arg(schema))
        .succeeds();
    let totals = |hospital| {
        let ended = run(&network, hospital, "totals", &["--json"]);
        assert!(ended.stderr.contains("notes has no hospital_id"), "{}", ended.stderr);
        let visits = serde_json::from_str::<Value>(&ended.succeeds()).unwrap()[0].take();
        let day = &visits["columns"][2];
        json!([visits["rows"], day["nulls"], day["first"], day["last"]])
    };
    assert_eq!(totals("hospital-1"), json!([0, 0, null, null]));
    for (hospital, rows) in
        [("hospital-1", "1,1,2020-01-01\n2,1,\n3,1,2021-03-01\n"), ("hospital-2", "1,2,2024-01-01\n")]
    {
        network.write("visits.csv", &format!("person,hospital_id,\"the \"\"Day\"\"\"\n{rows}"));
        run(&network, hospital, "upload", &["--batch", "a", "visits=visits.csv"]).succeeds();
    }
    assert_eq!(totals("hospital-1"), json!([3, 1, "2020-01-01", "2021-03-01"]));
    network.write("list.csv", "person\n1\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv"]).succeeds();
    assert_eq!(totals("hospital-1"), json!([2, 1, "2021-03-01", "2021-03-01"]));
    assert_eq!(totals("hospital-2"), json!([1, 0, "2024-01-01", "2024-01-01"]));
    assert!(run(&network, "hospital-3", "totals", &[]).succeeds().starts_with("visits: 0 rows"));
    run(&network, "researcher", "totals", &[]).fails(2, &["not a hospital's"]);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ask = |who: &str, sql: &str| {
        let profile = std::fs::read_to_string(network.path().join(format!("profiles/{who}.toml"))).unwrap();
        let asked =
            runtime.block_on(trefoil_client::query::run(&toml::from_str(&profile).unwrap(), sql, None, drop));
        asked.map(|answer| answer.rows.rows[0][0].to_string()).map_err(|error| error.to_string())
    };
    assert_eq!(ask("hospital-1", OWN), Ok("2".into()));
    assert_ne!(ask("researcher", OWN), Ok("2".into()));
    let wider = format!("{OWN} OR true");
    for (who, sql) in
        [("hospital-2", OWN), ("hospital-1", &wider), ("hospital-1", "SELECT COUNT(*) FROM visits")]
    {
        assert!(ask(who, sql).unwrap_err().contains("only for its own totals"));
    }

    run(&network, "approved", "query", &["SET small_cells = 'mark'; SELECT COUNT(*) FROM notes"]).succeeds();
    let audit = run(&network, "hospital-2", "audit", &[]).succeeds();
    assert!(["approved", "FROM notes", "hospital 1"].iter().all(|it| audit.contains(it)), "{audit}");
}
