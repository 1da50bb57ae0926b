//! Scripts that make and change tables give what they give in PostgreSQL.

use trefoil_judge::script::{Step, steps};
use trefoil_judge::{Data, Plain, Postgres, SCHEMA};
use trefoil_plan::{Disclosure, Options, StoredTable, TablePlan, compile, compile_table};
use trefoil_schema::{Schema, Sizes};
use trefoil_tables::Tables;

fn schema() -> Schema {
    Schema::parse(SCHEMA, 18).unwrap()
}

/// Returns how many parts could not be stored. Every other set of data is under the policy, with a least cell that changes
/// no answer, if the script `aggregates`.
fn judge(script: &str, seeds: u64, aggregates: bool) -> usize {
    let mut not_stored = 0;
    let schema = schema();
    let steps = steps(script, &mut Tables::new(), &schema).unwrap();
    for seed in 0..seeds {
        let (data, mut postgres) = (Data::hostile(&schema, seed, 1), Postgres::start().unwrap());
        postgres.load(&format!("{SCHEMA}{}", data.inserts(&schema))).unwrap();
        let mut plain =
            Plain::new(&schema, &data).unwrap().guarded((aggregates && seed % 2 == 1).then_some(1));
        for Step { statement, query, new_parts } in &steps {
            not_stored +=
                new_parts.iter().filter(|(sql, fingerprint)| plain.store(sql, *fingerprint).is_err()).count();
            let Some(query) = query else {
                postgres.execute(statement).unwrap_or_else(|error| panic!("{error:#}: {statement}"));
                continue;
            };
            let rows = plain.run(query).unwrap_or_else(|error| panic!("{error}: {query}")).rows;
            let wanted = postgres.run(statement).unwrap().unwrap();
            assert_eq!(wanted.difference(&rows, false), None, "on data {seed}: {query}");
        }
    }
    not_stored
}

#[test]
fn each_statement_does_what_it_does_in_postgresql() {
    judge(include_str!("scripts/statements.sql"), 3, false);
}

#[test]
fn a_stored_table_has_the_rows_of_its_lineage() {
    assert_eq!(judge(include_str!("scripts/stored.sql"), 12, true), 0);
}

#[test]
fn an_error_in_making_a_stored_table_comes_when_it_is_read() {
    let script =
        "CREATE TABLE t AS SELECT patient_id, 1 / (hospital_id - 1) AS x FROM patients; SELECT SUM(x) FROM t";
    let steps = steps(script, &mut Tables::new(), &schema()).unwrap();
    let mut plain = Plain::new(&schema(), &Data::hostile(&schema(), 0, 1)).unwrap();
    plain.store(&steps[0].new_parts[0].0, steps[0].new_parts[0].1).unwrap();
    assert!(plain.run(steps[1].query.as_ref().unwrap()).err().unwrap().to_string().contains("zero"));
}

#[test]
fn in_self_service_a_column_that_is_not_read_raises_no_stored_error() {
    let script = "CREATE TABLE t AS SELECT patient_id, 1 / (hospital_id - 1) AS x FROM patients; SELECT COUNT(*) FROM t";
    let steps = steps(script, &mut Tables::new(), &schema()).unwrap();
    let mut plain = Plain::new(&schema(), &Data::hostile(&schema(), 0, 1)).unwrap();
    plain.options.disclosure = Some(Disclosure::self_service(1));
    let count = steps[1].query.as_ref().unwrap();
    let before = plain.run(count).unwrap().rows;
    plain.store(&steps[0].new_parts[0].0, steps[0].new_parts[0].1).unwrap();
    assert_eq!(plain.run(count).unwrap().rows, before);
}

#[test]
fn a_count_of_a_stored_cohort_by_age_and_sex_takes_a_few_gates_a_row() {
    let script = "CREATE TABLE cohort AS
        SELECT patient_id, MIN(admit_date) AS day FROM encounters e WHERE dx_group = 98 AND EXISTS (
            SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.start_date - e.admit_date BETWEEN 7 AND 90)
        GROUP BY 1;
        SELECT (EXTRACT(YEAR FROM day)::int - birth_year) / 10, sex, COUNT(*) FROM cohort JOIN patients USING (patient_id) GROUP BY 1, 2;
        SELECT (2024 - birth_year) / 10, sex, COUNT(DISTINCT patient_id) FROM cohort JOIN patients USING (patient_id) GROUP BY 1, 2";
    let (schema, rows) = (schema(), [6_000_000, 60_000_000, 9_000_000]);
    let (steps, sizes) =
        (steps(script, &mut Tables::new(), &schema).unwrap(), Sizes::new(&schema, rows.to_vec()));
    let (sql, fingerprint) = steps[0].new_parts[0].clone();
    let TablePlan { layout, graph } =
        compile_table(&schema, &sizes, &sql, fingerprint, &Options::default()).unwrap();
    let per_row = |gates: u64| gates as f64 / rows.iter().sum::<usize>() as f64;
    println!(
        "storing takes {:.1} gates a row, and {} MiB",
        per_row(graph.cost().gates),
        layout.bytes() >> 20
    );
    let disclosure = Some(Disclosure { suppresses: true, ..Disclosure::approved(11) });
    let stored_tables = vec![StoredTable { fingerprint, layout, first_dataset: 1 }];
    // The second has to find each patient's first row in each group, since `patients` may have several.
    for (query, max_gates) in steps.iter().filter_map(|step| step.query.as_ref()).zip([12.0, 20.0]) {
        let [stored, made] = [stored_tables.clone(), Vec::new()].map(|stored_tables| {
            compile(&schema, &sizes, query, &Options { disclosure, stored_tables, ..Options::default() })
                .unwrap()
        });
        let [stored, made] =
            [stored, made].map(|query| (per_row(query.graph.cost().gates), query.graph.cost().rounds));
        println!("gates a row, and rounds: {stored:.1?} if it is stored, and {made:.1?} if not");
        assert!(stored.0 <= max_gates, "{stored:?}");
    }
}

#[test]
fn a_query_about_one_cohort_carries_no_other() {
    let insert = |id| {
        format!(
            "DELETE FROM c WHERE id = {id}; INSERT INTO c SELECT {id}, patient_id FROM patients WHERE zip3 = 99{id};"
        )
    };
    let inserts: String = [1, 2, 3, 2].map(insert).concat();
    let script =
        format!("CREATE TABLE c (id INT, who BIGINT); {inserts} SELECT COUNT(*) FROM c WHERE c.id = 2");
    let mut tables = Tables::new();
    let query = steps(&script, &mut tables, &schema()).unwrap().pop().unwrap().query.unwrap();
    assert_eq!((query.matches("zip3").count(), query.contains("992")), (1, true), "{query}");
    assert_eq!(tables.values().next().unwrap().parts.len(), 3);
}

#[test]
fn a_long_script_has_a_lineage_in_proportion_to_its_length() {
    let step = "CREATE TEMP TABLE next AS SELECT a.patient_id, b.day + 1 AS day FROM t a JOIN t b USING (patient_id);
        TRUNCATE t; INSERT INTO t SELECT * FROM next; DROP TABLE next;";
    let first =
        "CREATE TEMP TABLE t AS SELECT patient_id, MIN(admit_date) AS day FROM encounters GROUP BY 1;";
    let script = format!("{first}{} SELECT COUNT(*), MAX(day) FROM t", step.repeat(40));
    let query = steps(&script, &mut Tables::new(), &schema()).unwrap().pop().unwrap().query.unwrap();
    assert!(query.len() < 4 * script.len());
    judge(&script, 1, false);
}

#[test]
fn a_wrong_statement_says_why() {
    for (script, words) in [
        ("CREATE TABLE patients (a INT)", "already exists"),
        ("CREATE TABLE t (a INT); CREATE TABLE t AS SELECT 1", "already exists"),
        ("CREATE TABLE t AS SELECT sex, sex FROM patients", "more than once"),
        ("CREATE TABLE t (a JSON)", "JSON"),
        ("CREATE TABLE t AS SELECT 1) SELECT (1", "syntax error"),
        ("CREATE TABLE t (a INT); INSERT INTO t VALUES (1, 2)", "2 values"),
        ("CREATE TABLE t (a INT); INSERT INTO t (b) VALUES (1)", "no column b"),
        ("CREATE TABLE t (a INT); INSERT INTO t SELECT 1 RETURNING a", "not supported"),
        ("CREATE TABLE t (a INT); DELETE FROM t WHERE b = 1", "no column b"),
        ("CREATE TEMP TABLE t (a INT) ON COMMIT DROP", "syntax error"),
        ("INSERT INTO patients SELECT * FROM patients", "read-only"),
        ("DROP TABLE IF EXISTS patients", "read-only"),
        ("TRUNCATE t", "does not exist"),
    ] {
        let error = steps(script, &mut Tables::new(), &schema()).err().map(|error| error.to_string());
        assert!(error.as_ref().is_some_and(|error| error.contains(words)), "{script}: {error:?}");
    }
}

#[test]
fn a_stored_table_is_read_for_no_lineage_but_its_own() {
    let script = "CREATE TEMP TABLE base AS SELECT patient_id FROM patients WHERE sex = 'F';
        CREATE TABLE t AS SELECT * FROM base; SELECT COUNT(*) FROM t";
    let steps = steps(script, &mut Tables::new(), &schema()).unwrap();
    let mut plain = Plain::new(&schema(), &Data::hostile(&schema(), 0, 1)).unwrap();
    let [women, men] = ["'F'", "'M'"].map(|sex| steps[2].query.as_ref().unwrap().replace("'F'", sex));
    let before = [&women, &men].map(|query| plain.run(query).unwrap().rows);
    assert_ne!(before[0], before[1]);
    plain.store(&steps[1].new_parts[0].0, steps[1].new_parts[0].1).unwrap();
    assert_eq!([&women, &men].map(|query| plain.run(query).unwrap().rows), before);

    plain.options.disclosure = Some(Disclosure::self_service(1));
    let identifiers = women.replace("COUNT(*)", "MAX(patient_id)");
    assert!(plain.run(&identifiers).err().unwrap().to_string().contains("refused by the disclosure policy"));
}
