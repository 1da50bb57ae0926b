//! A hospital sees its own totals and who asked, and nothing else.

use serde_json::{Value, json};
use trefoil_client::query;
use trefoil_schema::Definition;

use crate::records::run;
use crate::support::{Ended, Network};

const SCHEMA: &str = r#"
    CREATE TABLE visits (person BIGINT NOT NULL, hospital_id INT, "the ""Day""" DATE);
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
    for owner in ["1", ""] {
        network.write("visits.csv", &format!("person,hospital_id,\"the \"\"Day\"\"\"\n9,{owner},\n"));
        run(&network, "hospital-2", "upload", &["--batch", "b", "visits=visits.csv"])
            .fails(2, &["hospital_id"]);
    }
    assert_eq!(totals("hospital-1"), json!([3, 1, "2020-01-01", "2021-03-01"]));
    assert_eq!(run(&network, "researcher", "snapshots keep", &[]).succeeds(), "2\n");
    network.write("list.csv", "person\n1\n");
    run(&network, "hospital-1", "withdraw", &["--patients", "list.csv"]).succeeds();
    assert_eq!(totals("hospital-1"), json!([2, 1, "2021-03-01", "2021-03-01"]));
    assert_eq!(totals("hospital-2"), json!([1, 0, "2024-01-01", "2024-01-01"]));
    assert!(run(&network, "hospital-3", "totals", &[]).succeeds().starts_with("visits: 0 rows"));
    run(&network, "researcher", "totals", &[]).fails(2, &["not a hospital's"]);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let profile = |who: &str| {
        toml::from_str(&std::fs::read_to_string(network.path().join(format!("profiles/{who}.toml"))).unwrap())
            .unwrap()
    };
    let ask = |who: &str, sql: &str| {
        let asked = runtime.block_on(query::run(&profile(who), sql, None, drop));
        asked.map(|answer| answer.rows.rows[0][0].to_string()).map_err(|error| error.to_string())
    };
    assert_eq!(ask("hospital-1", OWN), Ok("2".into()));
    assert_ne!(ask("researcher", OWN), Ok("2".into()));
    let (wider, stored) = (format!("{OWN} OR true"), query::storing(0, OWN));
    for (who, sql) in [
        ("hospital-2", OWN),
        ("hospital-1", &wider),
        ("hospital-1", &stored),
        ("hospital-1", "SELECT COUNT(*) FROM visits"),
    ] {
        assert!(ask(who, sql).unwrap_err().contains("only for its own totals"));
    }

    let own = profile("hospital-1");
    let before_the_list = runtime.block_on(query::run(&own, OWN, Some(2), drop)).err().unwrap().to_string();
    assert!(before_the_list.contains("patients who have withdrawn"), "{before_the_list}");
    assert!(runtime.block_on(query::detach(&own, OWN, None)).is_err());
    assert!(runtime.block_on(query::for_release(&own, OWN, None)).is_err());

    run(&network, "approved", "query", &["SET small_cells = 'mark'; SELECT COUNT(*) FROM notes"]).succeeds();
    let audit = run(&network, "hospital-2", "audit", &[]).succeeds();
    assert!(["approved", "FROM notes", "hospital 1"].iter().all(|it| audit.contains(it)), "{audit}");

    // See journal/bugs/K1843.
    network.kill(|_| true);
    let ended = run(&network, "hospital-1", "totals", &[]);
    assert!(ended.code == Some(3) && !ended.stderr.contains("schema in the profile"), "{}", ended.stderr);
}

/// Totals rest on every stored `hospital_id` having been checked under that name.
#[test]
fn no_change_of_the_schema_gives_stored_rows_another_owner() {
    let definition = |ddl: &str| Definition { ddl: ddl.into(), hospitals: 3, capacities: Vec::new() };
    let old = "CREATE TABLE owned (hospital_id INT, a INT CHECK (a BETWEEN 1 AND 3));
        CREATE TABLE plain (a INT CHECK (a BETWEEN 1 AND 3));";
    let is_allowed = |more: &str| definition(old).changes_to(&definition(&format!("{old} {more}"))).is_ok();
    assert!(is_allowed("ALTER TABLE plain ADD COLUMN b INT"));
    for change in [
        "ALTER TABLE plain ADD COLUMN hospital_id INT",
        "ALTER TABLE plain ADD COLUMN hospital_id INT DEFAULT 3",
        "ALTER TABLE plain RENAME COLUMN a TO hospital_id",
        "ALTER TABLE owned RENAME COLUMN hospital_id TO b",
        "ALTER TABLE owned DROP COLUMN hospital_id",
        "ALTER TABLE plain RENAME TO other",
        "CREATE TABLE new (hospital_id VARCHAR(3))",
    ] {
        assert!(!is_allowed(change), "{change}");
    }
    // Totals are only of the tables that hospitals upload.
    let reference = format!("{old} CREATE TABLE sites (hospital_id INT); INSERT INTO sites VALUES (1);");
    assert_eq!(definition(&reference).parse().unwrap().tables.len(), 2);
}
