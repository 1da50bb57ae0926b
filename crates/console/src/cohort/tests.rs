//! Random definitions over two schemas: each must pass the policy and be answered by scans, and rightly.

use serde_json::{Value, json};
use trefoil_judge::{Data, Oracle, SCHEMA, Verdict};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::Sizes;

use super::random::{Builder, OMOP};
use super::*;

/// The SQL of the definitions with these seeds, but for those that have too many strata.
fn random_queries(schema: &Schema, seeds: std::ops::Range<u64>) -> impl Iterator<Item = String> {
    let both =
        |seed| [Builder::new(schema, seed).cohort(), Builder::new(schema, seed).cohort_with_alternatives()];
    let queries = seeds.flat_map(both).filter_map(move |cohort| match query(schema, cohort) {
        Err(why) if why.contains("leave a stratum out") => None,
        made => Some(made.unwrap()),
    });
    queries.flat_map(|query| [query.sql].into_iter().chain(query.strata))
}

fn query(schema: &Schema, definition: Value) -> Result<Query> {
    serde_json::from_value::<Cohort>(definition).unwrap().query(schema)
}

pub fn passes_the_policy_and_sorts_nothing(ddl: &str, queries: impl Fn(&Schema) -> Vec<String>) {
    let schema = Schema::parse(ddl, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![1 << 20; schema.tables.len()]);
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    for sql in queries(&schema) {
        let plan = trefoil_plan::compile(&schema, &sizes, &sql, &options);
        let plan = plan.unwrap_or_else(|error| panic!("{error}\n{sql}"));
        assert!(plan.sorts().all(|sort| !sort.is_large), "it sorts:\n{sql}");
    }
}

#[test]
fn tidewater_cohorts_are_cheap_and_allowed() {
    passes_the_policy_and_sorts_nothing(SCHEMA, |schema| random_queries(schema, 0..40).collect());
}

#[test]
fn omop_cohorts_are_cheap_and_allowed() {
    passes_the_policy_and_sorts_nothing(OMOP, |schema| random_queries(schema, 0..40).collect());
}

#[test]
fn the_answers_equal_postgresqls() {
    let mut oracle = Oracle::open().unwrap();
    let schema = oracle.schema.clone();
    oracle.load(&Data::hostile(&schema, 1, 2)).unwrap();
    for sql in random_queries(&schema, 100..130) {
        let (_setting, sql) = sql.split_once('\n').unwrap();
        let verdict = oracle.judge(sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?}\n{sql}");
    }
}

/// No key holds across hospitals. See journal/bugs/W3900 and W4008.
#[test]
fn any_row_meets_a_window_whatever_the_table_s_key() {
    let rows = "INSERT INTO c SELECT n, '2021-01-15' FROM generate_series(1, 5) n;
        INSERT INTO shots VALUES (1, 1, '2017-10-15'), (1, 2, '2020-10-15'), (2, 1, '2020-10-15'),
            (3, 1, '2017-10-15'), (4, 1, NULL);";
    for key in [
        "",
        "trefoil: key (hospital_id)",
        "trefoil: key (patient_id)",
        "trefoil: key (hospital_id, patient_id)",
    ] {
        let ddl = format!(
            "CREATE TABLE c (patient_id BIGINT NOT NULL, index_date DATE NOT NULL);
            CREATE TABLE shots (patient_id BIGINT NOT NULL, hospital_id INT NOT NULL, given DATE);
            CREATE INDEX ON c (patient_id); CREATE INDEX ON shots (patient_id); COMMENT ON TABLE shots IS '{key}';"
        );
        let mut postgres = trefoil_judge::Postgres::start().unwrap();
        postgres.load(&format!("{ddl}{rows}")).unwrap();
        for (excludes, stay) in [(false, 2), (true, 3)] {
            let rule = json!({
                "kind": "events", "excludes": excludes, "events": {"table": "shots", "filters": []}, "at_least": 1,
                "window": {"column": "given", "days": {"from": -365, "to": -1}},
            });
            let rule: rule::Rule = serde_json::from_value(rule).unwrap();
            let sql = format!(
                "SELECT 1 FROM c WHERE {}",
                rule.condition(&Schema::parse(&ddl, 2).unwrap()).unwrap()
            );
            assert_eq!(postgres.run(&sql).unwrap().unwrap().rows.len(), stay, "{key}: {sql}");
        }
    }
}

/// See journal/bugs/W3906.
#[test]
fn rows_without_a_patient_are_no_member() {
    let ddl =
        "CREATE TABLE stays (patient_id BIGINT, day DATE NOT NULL); CREATE INDEX ON stays (patient_id, day);";
    fn cohort(schema: &Schema) -> Query {
        query(schema, json!({"entry": {"table": "stays", "filters": []}, "rules": [], "strata": []})).unwrap()
    }
    passes_the_policy_and_sorts_nothing(ddl, |schema| vec![cohort(schema).sql]);
    let mut postgres = trefoil_judge::Postgres::start().unwrap();
    postgres
        .load(&format!("{ddl} INSERT INTO stays VALUES (1, '2021-01-01'), (NULL, '2021-01-01')"))
        .unwrap();
    let members = cohort(&Schema::parse(ddl, 1).unwrap()).members;
    assert_eq!(postgres.run(&members).unwrap().unwrap().rows.len(), 1);
}

#[test]
fn what_is_typed_cannot_become_sql() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let with = |column: &str, value: &str| {
        let filter = json!({"column": column, "test": "is", "values": [value]});
        query(
            &schema,
            json!({"entry": {"table": "encounters", "filters": [filter]}, "rules": [], "strata": []}),
        )
    };
    assert!(with("dx_code", "' OR '").unwrap().sql.contains("t.dx_code = ''' OR '''"));
    assert!(with("dx_group", "1 OR TRUE").unwrap_err().contains("no SMALLINT value"));
    assert!(with("enc_type", "XX").unwrap_err().contains("must be one of 'AV'"));
    assert!(with("patient_id", "1").unwrap_err().contains("identifier"));
    assert!(with("1 = 1 --", "1").unwrap_err().contains("has no"));
}

#[test]
fn a_table_or_a_column_may_be_named_by_a_reserved_word() {
    for word in ["authorization", "binary", "freeze", "leading", "outer", "returning", "offset", "user"] {
        let ddl = format!(
            r#"CREATE TABLE "{word}" (patient_id BIGINT NOT NULL, day DATE NOT NULL, "{word}" BOOLEAN);
               CREATE INDEX by_patient ON "{word}" (patient_id, day)"#
        );
        let schema = Schema::parse(&ddl, 18).unwrap();
        let strata = json!([{"kind": "column", "table": word, "column": word, "cuts": []}]);
        let definition = json!({"entry": {"table": word, "filters": []}, "rules": [], "strata": strata});
        let sql = query(&schema, definition).unwrap().strata.unwrap();
        let plan = trefoil_plan::compile(&schema, &Sizes::new(&schema, vec![100]), &sql, &Options::default());
        plan.map(drop).unwrap_or_else(|error| panic!("{error}\n{sql}"));
    }
}

/// See journal/bugs/B5703.
#[test]
fn a_code_outside_its_column_s_range_is_refused() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let refusal = |test: &str| {
        let filters = [serde_json::json!({"column": "dx_group", "test": test, "values": ["30000"]})];
        let cohort = serde_json::json!({"entry": {"table": "encounters", "filters": filters}, "rules": [], "strata": []});
        query(&schema, cohort).err()
    };
    assert!(refusal("is").is_some_and(|why| why.contains("dx_group must be between")));
    assert_eq!(refusal("at_most"), None);
}
