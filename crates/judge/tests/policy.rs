//! The disclosure policy: attacks on one patient fail, and honest queries get their exact answers.

use trefoil_judge::{Class, Data, Plain, Postgres, Rows, SCHEMA, Trials};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::Schema;

/// The one patient whom the attacks are about.
const VICTIM: &str = "birth_year = 1900";
const SUPPRESS: &str = "SET small_cells = 'suppress';";

/// 40 patients with three encounters and a fill each. The victim also has 30 encounters of a rare kind.
fn data(schema: &Schema) -> Data {
    let mut tables = vec![Vec::new(); 3];
    let mut add = |table: usize, row: String| {
        let cells = row.split(',').zip(&schema.tables[table].columns);
        tables[table].push(
            cells
                .map(|(cell, column)| column.ty.parse(cell).unwrap_or(trefoil_schema::Datum::Null))
                .collect(),
        );
    };
    for patient in 0..40 {
        let (born, sex) =
            (if patient == 0 { 1900 } else { 1950 + patient % 2 }, if patient < 11 { "M" } else { "F" });
        add(0, format!("{patient},1,{born},{sex},white,{},", 230 + usize::from(patient < 10)));
        for visit in 0..if patient == 0 { 33 } else { 3 } {
            let (id, group) = (100 * patient + visit, if visit < 3 { 3 + visit % 2 } else { 99 });
            add(
                1,
                format!(
                    "{patient},1,{id},2020-01-0{},{},IP,{group},E041,7,{}.50",
                    1 + visit % 3,
                    visit % 2,
                    10 + patient
                ),
            );
        }
        add(2, format!("{patient},1,{},2020-01-05,21,30", 100 * patient));
    }
    Data { tables, padding: 3, chunk_len: 64 }
}

struct Network {
    plain: Plain,
    postgres: Postgres,
}

impl Network {
    fn new() -> Network {
        let schema = Schema::parse(SCHEMA, 18).unwrap();
        let (data, mut postgres) = (data(&schema), Postgres::start().unwrap());
        postgres.load(&format!("{SCHEMA}{}", data.inserts(&schema))).unwrap();
        Network { plain: Plain::new(&schema, &data).unwrap(), postgres }
    }

    fn ask(&self, sql: &str) -> Result<Rows, String> {
        let options = Options {
            disclosure: Some(Disclosure { min_cell: 11, suppresses: false }),
            ..Options::default()
        };
        self.plain
            .run_with(&sql.replace("VICTIM", VICTIM), &options)
            .map(|run| run.rows)
            .map_err(|error| error.to_string())
    }

    /// Asserts that `sql` gets the answer that PostgreSQL gives to `plain`.
    #[track_caller]
    fn answers(&mut self, sql: &str, plain: &str) {
        let rows = self.ask(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
        assert_eq!(self.postgres.run(plain).unwrap().unwrap().difference(&rows, false), None, "{sql}");
    }

    #[track_caller]
    fn declines(&self, why: &str, queries: &[&str]) {
        for sql in queries {
            let outcome = self.ask(sql);
            assert!(outcome.as_ref().is_err_and(|error| error.contains(why)), "{sql}: {outcome:?}");
        }
    }
}

#[test]
fn rows_do_not_leave() {
    Network::new().declines(
        "only aggregates",
        &[
            "SELECT sex FROM patients",
            "SELECT COUNT(*) FROM encounters GROUP BY patient_id",
            "SELECT MAX(charge) FROM encounters GROUP BY encounter_id",
            "SELECT MAX(charge) OVER (PARTITION BY patient_id) FROM encounters",
            "SELECT COUNT(*) FROM patients UNION ALL SELECT zip3 FROM patients",
            "SELECT n, zip3 FROM (SELECT COUNT(*) AS n FROM patients) AS t, patients",
            "SELECT zip3 FROM patients ORDER BY birth_year LIMIT 1",
        ],
    );
}

#[test]
fn no_disguise_gets_an_identifier_out_or_in() {
    Network::new().declines("the identifier", &[
        "SELECT COUNT(*) FROM patients WHERE patient_id = 7",
        "SELECT COUNT(*) FROM patients WHERE patient_id <> 7",
        "SELECT COUNT(*) FROM patients WHERE patient_id - 7 > 0",
        "SELECT COUNT(*) FROM patients WHERE patient_id::text LIKE '7%'",
        "SELECT COUNT(*) FROM patients WHERE patient_id = zip3 - 224",
        "SELECT COUNT(*) FROM patients WHERE patient_id IN (SELECT 7)",
        "SELECT COUNT(*) FROM patients JOIN (VALUES (7), (7)) AS v (patient_id) USING (patient_id)",
        "SELECT COUNT(*) FROM patients WHERE patient_id < (SELECT COUNT(*) FROM medications)",
        "SELECT COUNT(*) FROM encounters e JOIN patients p ON p.patient_id = e.encounter_id",
        "SELECT COUNT(*) FROM encounters WHERE encounter_id BETWEEN 0 AND 5000",
        "SELECT COUNT(*) FROM (SELECT COALESCE(encounter_id, 0) AS x FROM medications) AS t WHERE x > 5",
        "SELECT COUNT(*) FROM (SELECT patient_id AS x FROM patients UNION SELECT 7) AS t",
        "SELECT COUNT(*) FROM (SELECT MIN(encounter_id) AS x FROM encounters GROUP BY patient_id) AS t WHERE x > 5",
        "SELECT SUM(x) FROM (SELECT LAG(encounter_id) OVER (PARTITION BY patient_id) AS x FROM encounters) AS t",
        "SELECT COUNT(*) FROM (SELECT sex FROM patients ORDER BY patient_id LIMIT 20) AS t",
        "SELECT patient_id % 2, COUNT(*) FROM patients GROUP BY 1",
        "SELECT MAX(patient_id) FROM patients",
        "SELECT SUM(patient_id) FROM patients",
        "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY patient_id) FROM patients",
        "SELECT COUNT(*) FILTER (WHERE patient_id > 7) FROM patients",
    ]);
}

#[test]
fn one_patients_value_is_not_spread_over_others() {
    let network = Network::new();
    // Twenty groups, each of one other patient and of the victim, under an identifier that is NULL.
    let pairs = "MAX(charge) FILTER (WHERE dx_group = 99) AS x FROM encounters, generate_series(11, 30) AS n
                 WHERE dx_group = 99 OR charge = n + 0.5 GROUP BY n, CASE WHEN charge = 0 THEN encounter_id END";
    network.declines("one patient's records", &[
        "SELECT x, COUNT(*) FROM (SELECT MIN(birth_year) OVER () AS x FROM patients) AS t GROUP BY 1",
        "SELECT x, COUNT(*) FROM (SELECT MIN(birth_year) OVER (PARTITION BY CASE WHEN zip3 = 0 THEN patient_id END)
         AS x FROM patients) AS t GROUP BY 1",
        &format!("SELECT x, COUNT(*) FROM patients JOIN (SELECT MAX(patient_id) AS patient_id, {pairs}) AS t USING (patient_id) GROUP BY 1"),
"SELECT COUNT(*) FROM patients WHERE EXISTS (SELECT 1 FROM encounters WHERE dx_group = 99)",
        "SELECT COUNT(*) FROM patients WHERE zip3 IN (SELECT zip3 FROM patients WHERE VICTIM)",
        "SELECT x, COUNT(*) FROM (SELECT MIN(v.zip3) AS x FROM patients p, patients v WHERE v.VICTIM
         GROUP BY p.patient_id) AS t GROUP BY 1",
    ]);
    network.declines("any row exists", &["SELECT EXISTS (SELECT 1 FROM patients WHERE VICTIM)"]);
    network.declines("withheld", &[
        &format!("SELECT x, COUNT(*) FROM (SELECT {pairs}) AS t GROUP BY 1"),
"SELECT v.zip3, COUNT(DISTINCT p.patient_id) FROM patients p, patients v WHERE v.VICTIM GROUP BY 1",
        "SELECT COUNT(*) FROM patients WHERE zip3 < (SELECT MAX(zip3) FROM patients WHERE VICTIM)",
        "SET small_cells = 'suppress'; SELECT (SELECT MAX(zip3) FROM patients WHERE VICTIM), COUNT(*) FROM patients",
    ]);
}

#[test]
fn an_error_does_not_tell_about_a_row() {
    let network = Network::new();
    network.declines("could fail", &[
        "SELECT SUM(1 / (birth_year - 1900)) FROM patients",
        "SELECT COUNT(*) FROM encounters WHERE charge / length_of_stay > 1",
        "SELECT SUM(1 / CAST(NULLIF(charge, 0) AS INTEGER)) FROM encounters",
        "SELECT SUM(CAST(RIGHT(dx_code, 3) AS INTEGER)) FROM encounters",
"SELECT AVG(SQRT(birth_year - 1901)) FROM patients",
        "SELECT COUNT(MAKE_DATE(birth_year, 2, 29)) FROM patients",
        "SELECT COUNT((SELECT charge FROM encounters e WHERE e.patient_id = p.patient_id)) FROM patients p",
    ]);
    // Whether the hidden count is 0 or 1, the researcher is told the same.
    let probe = |prefix, group| {
        network.ask(&format!(
            "{prefix} SELECT 1 / COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = {group}"
        ))
    };
    assert!(probe("", 99).is_err());
    assert_eq!(probe("", 99), probe("", 98));
    assert_eq!([probe(SUPPRESS, 99), probe(SUPPRESS, 98)], [Ok(Vec::new()), Ok(Vec::new())]);
}

#[test]
fn a_small_cell_withholds_the_whole_answer() {
    Network::new().declines("SET small_cells = 'suppress'", &[
        // Ten patients, one short.
        "SELECT zip3, COUNT(*) FROM patients GROUP BY 1",
        // Thirty rows, but of one patient.
        "SELECT COUNT(*) FROM encounters WHERE dx_group = 99",
        "SELECT DISTINCT birth_year FROM patients",
        "SELECT COUNT(*), COUNT(*) FILTER (WHERE VICTIM) FROM patients",
        "SELECT COUNT(DISTINCT CASE WHEN VICTIM THEN patient_id END) FROM patients",
        "SELECT MAX(CASE WHEN VICTIM THEN zip3 END) FROM patients",
        "SELECT MAX(CASE WHEN VICTIM THEN zip3 ELSE -1 END) FROM patients",
        "SELECT SUM(zip3 * (VICTIM)::integer) FROM patients",
        "SELECT BOOL_OR(VICTIM) FROM patients",
        "SELECT n, COUNT(*) FROM (SELECT COUNT(*) AS n FROM encounters GROUP BY patient_id) AS t GROUP BY 1",
        "SELECT sex FROM patients GROUP BY 1 HAVING COUNT(*) FILTER (WHERE VICTIM) > 0",
        "SELECT MIN(n) FROM (SELECT COUNT(*) AS n FROM patients GROUP BY birth_year) AS t",
        "SELECT COUNT(*) FROM patients UNION ALL SELECT COUNT(*) FROM patients WHERE VICTIM",
        "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1 LIMIT 1",
        "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1 OFFSET 1",
        // None looks like a few.
        "SELECT COUNT(*) FROM encounters WHERE dx_group = 98",
        "SELECT dx_group, COUNT(*) FROM encounters WHERE dx_group = 98 GROUP BY 1",
    ]);
}

#[test]
fn large_cells_are_exact() {
    let mut network = Network::new();
    for sql in [
        // Eleven men.
        "SELECT sex, COUNT(*), ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 1) FROM patients GROUP BY 1",
        "SELECT zip3, COUNT(*) FROM patients GROUP BY 1 HAVING COUNT(DISTINCT patient_id) >= 11",
        "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
        "SELECT sex, COUNT(*) FROM patients GROUP BY ROLLUP (sex)",
        "SELECT AVG(charge / NULLIF(length_of_stay, 0)), SUM(charge) / COUNT(*) FROM encounters",
        "SELECT COUNT(*) FROM encounters WHERE charge > (SELECT AVG(charge) FROM encounters)",
        "SELECT COUNT(*) FROM encounters WHERE encounter_id IN (SELECT encounter_id FROM medications)",
        "SELECT SUM(days_supply) FROM encounters e JOIN medications m USING (encounter_id)",
        "SELECT COUNT(*) FROM encounters e JOIN medications m ON m.start_date = e.admit_date + 4",
        "SELECT COUNT(DISTINCT patient_id) FROM patients FULL JOIN medications USING (patient_id)",
        "SELECT COUNT(*) FROM (SELECT drug_id FROM medications UNION ALL SELECT dx_group FROM encounters) AS t",
        "SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id)
         AS n FROM encounters) AS t WHERE n = 1",
        "SELECT 1 + 1",
    ] {
        network.answers(sql, sql);
    }
}

#[test]
fn suppression_leaves_out_just_the_rows_with_a_small_cell() {
    let mut network = Network::new();
    for (query, behind) in [
        ("SELECT birth_year, COUNT(*) FROM patients GROUP BY 1", "true"),
        ("SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1", "true"),
        ("SELECT dx_group, SUM(length_of_stay) FROM encounters GROUP BY 1", "length_of_stay <> 0"),
        ("SELECT sex, COUNT(*) FILTER (WHERE zip3 = 230) FROM patients GROUP BY 1", "zip3 = 230"),
    ] {
        let having = format!("HAVING COUNT(DISTINCT patient_id) FILTER (WHERE {behind}) >= 11");
        network.answers(&format!("{SUPPRESS} {query}"), &format!("{query} {having}"));
    }
}

#[test]
fn the_cohort_workload_is_never_refused() {
    let network = Network::new();
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workload/queries/cohort");
    for file in folder.read_dir().unwrap() {
        let sql = std::fs::read_to_string(file.unwrap().path()).unwrap();
        network.ask(&format!("{SUPPRESS} {sql}")).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

#[test]
fn the_policy_never_changes_an_answer() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for (class, per_core) in [(Class::Cohort, 10), (Class::General, 5)] {
        let trials = Trials {
            class,
            seed: 0,
            count: per_core * cores as u64,
            scale: 2,
            padding: None,
            min_cell: Some(2),
        };
        let summary = trials.run(cores, 0).unwrap();
        assert!(summary.failures.is_empty() && summary.right > 0, "{summary}");
    }
}
