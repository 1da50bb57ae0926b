//! Random comparisons: each table must be made by scans, and rightly, and self-service must be able to describe it.

use serde_json::{Value, json};
use test_case::test_matrix;
use trefoil_judge::{Data, Oracle, SCHEMA, Verdict};
use trefoil_operators::{Heading, Kind};
use trefoil_schema::Type;

use super::*;
use crate::cohort::Cohort;
use crate::cohort::random::{Builder, OMOP};
use crate::cohort::tests::passes_the_policy_and_sorts_nothing;

/// As the proxy would save it. Some have a date of exit, as ATLAS's do.
fn saved(builder: &mut Builder, schema: &Schema, name: &str) -> View {
    let mut cohort =
        if builder.choices.chance(30) { builder.cohort_with_alternatives() } else { builder.cohort() };
    cohort["strata"] = json!([]);
    cohort["rules"].as_array_mut().unwrap().truncate(1);
    // Self-service adds up no days since an entry that is chosen among dates of different ranges.
    for path in ["/entry/filters", "/or/0/filters"] {
        if let Some(Value::Array(filters)) = cohort.pointer_mut(path) {
            filters.retain(|filter| !filter["column"].as_str().unwrap().ends_with("_date"));
        }
    }
    let mut query = serde_json::from_value::<Cohort>(cohort).unwrap().query(schema).unwrap().members;
    let mut columns = vec![("who", Kind::Integer), ("since", Kind::Date)];
    if builder.choices.chance(30) {
        query = format!("SELECT *, index_date + 100 FROM ({query}) members");
        columns.push(("till", Kind::Date));
    }
    let definition =
        format!("{name}({}) AS TABLE ({query})", Vec::from_iter(columns.iter().map(|it| it.0)).join(", "));
    let columns = Vec::from_iter(columns.into_iter().map(|(name, kind)| Heading { name: name.into(), kind }));
    let table = json!({"snapshot": 1, "columns": [], "is_declared": false, "parts": []});
    serde_json::from_value(
        json!({"name": name, "definition": definition, "columns": columns, "table": table}),
    )
    .unwrap()
}

fn occurrence(builder: &mut Builder) -> Value {
    let source = builder.table(|source| source.table.columns.iter().any(|it| it.ty == Type::Date));
    match builder.column(&source, |it| it.ty == Type::Date).filter(|_| builder.choices.chance(80)) {
        Some(date) => json!({"kind": "events", "events": builder.events(&source), "column": date.name}),
        None => json!({"kind": "cohort", "name": "third"}),
    }
}

fn covariate(builder: &mut Builder) -> Value {
    let mut covariate = builder.rule();
    let other = if covariate["kind"] == "age" {
        "age"
    } else if covariate["at_least"] == 1 {
        "flag"
    } else {
        "count"
    };
    covariate["measure"] = json!(builder.choices.pick(&["flag", "year", other, other]));
    covariate["most"] = json!(builder.choices.pick(&[None, Some(10)]));
    covariate["label"] = json!(builder.choices.pick(&["", "'; é\" ~ +"]));
    covariate
}

fn descriptions(schema: &Schema, seed: u64) -> Vec<String> {
    let builder = &mut Builder::new(schema, seed);
    let views = ["first", "second", "third"].map(|name| saved(builder, schema, name));
    let mut some = |least, draw: fn(&mut Builder) -> Value| {
        Value::from_iter((0..least + builder.choices.below(3)).map(|_| draw(builder)))
    };
    let study = json!({
        "name": "analytic", "target": "first", "comparator": "second", "outcomes": some(1, occurrence), "days": 365,
        "last_day": "2060-01-01", "ends_at_exit": true, "censors": some(0, occurrence), "covariates": some(1, covariate),
        "adjustment": {"by": "terms"}, "points": 4, "max_rows": 1024,
    });
    spelled_out(study, schema, views.into())
}

/// The steps that need no study, each with the tables that it reads spelled out.
fn spelled_out(study: Value, schema: &Schema, views: Vec<View>) -> Vec<String> {
    let steps =
        serde_json::from_value::<Study>(study).unwrap().protocol(schema, &views, false).unwrap().steps;
    let table = steps[0].sql.split_once(" AS\n").unwrap().1.strip_suffix(";\nCOMMIT").unwrap();
    let with = format!(
        "WITH analytic AS TABLE (WITH {} SELECT * FROM ({table}) made)\n",
        Vec::from_iter(views.into_iter().map(|view| view.definition)).join(", ")
    );
    let open = steps[1..].iter().filter(|step| !step.needs_study);
    open.map(|step| step.sql.replace(SUPPRESS, &with)).collect()
}

#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11])]
fn tidewater_comparisons_are_cheap_and_allowed(seed: u64) {
    passes_the_policy_and_sorts_nothing(SCHEMA, |schema| descriptions(schema, seed));
}

#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11])]
fn omop_comparisons_are_cheap_and_allowed(seed: u64) {
    passes_the_policy_and_sorts_nothing(OMOP, |schema| descriptions(schema, seed));
}

#[test]
fn the_answers_equal_postgresqls() {
    let mut oracle = Oracle::open().unwrap();
    let schema = oracle.schema.clone();
    oracle.load(&Data::hostile(&schema, 1, 2)).unwrap();
    for sql in (100..112).flat_map(|seed| descriptions(&schema, seed)) {
        let verdict = oracle.judge(&sql.replace(" AS TABLE ", " AS ")).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?}\n{sql}");
    }
}

/// Each patient is one case of docs/console.md, "What the forms mean".
#[test]
fn the_table_follows_the_manual() {
    let ddl = "CREATE TABLE people (patient_id BIGINT NOT NULL, race VARCHAR(9) CHECK (race IN ('black', 'white')), died DATE);
        CREATE TABLE stays (patient_id BIGINT NOT NULL, began DATE NOT NULL);
        CREATE INDEX ON people (patient_id); CREATE INDEX ON stays (patient_id, began);";
    let rows = "CREATE TABLE a (who BIGINT, since DATE, till DATE); CREATE TABLE b (LIKE a);
        INSERT INTO a SELECT n, '2020-01-01', NULL FROM generate_series(1, 7) n;
        INSERT INTO a VALUES (6, '2020-02-01', '2020-02-10'), (7, '2020-01-01', '2020-01-08');
        INSERT INTO a VALUES (NULL, '2020-01-01', NULL);
        INSERT INTO stays VALUES (5, '2019-06-01'), (6, '2020-03-01');
        INSERT INTO people VALUES (1, 'white', '2019-12-31'), (2, 'white', '2020-01-01'),
            (3, 'white', '2019-12-31'), (3, 'white', '2020-01-05'), (4, NULL, '2020-01-03'),
            (5, NULL, NULL), (5, 'black', NULL), (6, 'white', NULL), (6, 'black', NULL);";
    let views = ["a", "b"].map(|name| {
        let columns = [("who", Kind::Integer), ("since", Kind::Date), ("till", Kind::Date)];
        let columns = columns.map(|(name, kind)| Heading { name: name.into(), kind });
        let table = json!({"snapshot": 1, "columns": [], "is_declared": false, "parts": []});
        serde_json::from_value(json!({"name": name, "definition": "", "columns": columns, "table": table}))
            .unwrap()
    });
    let events = |table, column| json!([{"kind": "events", "events": {"table": table, "filters": []}, "column": column}]);
    let white =
        json!({"table": "people", "filters": [{"column": "race", "test": "is", "values": ["white"]}]});
    let mut postgres = trefoil_judge::Postgres::start().unwrap();
    postgres.load(&format!("{ddl}{rows}")).unwrap();
    let mut table = |outcomes: Value, censors: Value| {
        let study = json!({
            "name": "analytic", "target": "a", "comparator": "b", "outcomes": outcomes, "days": 365, "last_day": "",
            "ends_at_exit": true, "censors": censors, "adjustment": {"by": "terms"}, "points": 4, "max_rows": 1024,
            "covariates": [{"measure": "flag", "kind": "events", "events": white, "at_least": 1, "label": ""}],
        });
        let (study, schema) =
            (serde_json::from_value::<Study>(study).unwrap(), Schema::parse(ddl, 2).unwrap());
        let steps = study.protocol(&schema, &views, false).unwrap().steps;
        let table = steps[0].sql.split_once(" AS\n").unwrap().1.strip_suffix(";\nCOMMIT").unwrap();
        let lines = format!("SELECT made::text FROM ({table}) made ORDER BY 1");
        Vec::from_iter(postgres.run(&lines).unwrap().unwrap().rows.concat().into_iter().flatten())
    };
    // The patient, the arm, the event, the days and the trait.
    assert_eq!(
        table(events("stays", "began"), events("people", "died")),
        ["(4,1,0,2,)", "(5,1,0,365,0)", "(6,1,1,60,1)", "(7,1,0,7,0)"]
    );
    assert_eq!(
        table(events("people", "died"), json!([])),
        ["(4,1,1,2,)", "(5,1,0,365,0)", "(6,1,0,365,1)", "(7,1,0,7,0)"]
    );
    let mut recurring = events("people", "died");
    recurring[0]["is_final"] = json!(false);
    assert_eq!(table(recurring, json!([]))[..3], ["(1,1,0,365,1)", "(2,1,0,365,1)", "(3,1,1,4,1)"]);
    let mut last = events("stays", "began");
    last[0]["is_final"] = json!(true);
    assert_eq!(table(last, events("people", "died")), ["(4,1,0,2,)", "(6,1,1,60,1)", "(7,1,0,7,0)"]);
}

/// See journal/bugs/B3950.
#[test]
fn self_service_describes_a_comparison_though_a_few_patients_enter_twice() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let visit =
        |who: usize, day: &str, group: usize| format!("{who},1,{who},2020-{day},1,IP,{group},E041,7,1");
    let entries = (0..80).map(|who| visit(who, "01-01", 1 + who % 2)).chain([visit(0, "06-01", 1)]);
    let outcomes = (0..40).map(|who| visit(who, "01-20", 3));
    let parse = |line: String| {
        let cells = line.split(',').zip(&schema.tables[1].columns);
        Vec::from_iter(cells.map(|(cell, column)| column.ty.parse(cell).unwrap()))
    };
    let tables = vec![Vec::new(), entries.chain(outcomes).map(parse).collect(), Vec::new()];
    let plain = trefoil_judge::Plain::new(&schema, &Data { tables, padding: 3, chunk_len: 64 }).unwrap();
    let views: [View; 2] = [("first", 1), ("second", 2)].map(|(name, group)| {
        let definition = format!(
            "{name}(who, since, till) AS TABLE (SELECT patient_id, admit_date, admit_date + 100 FROM encounters WHERE dx_group = {group})"
        );
        let columns = [("who", Kind::Integer), ("since", Kind::Date), ("till", Kind::Date)];
        let columns = columns.map(|(name, kind)| Heading { name: name.into(), kind });
        let table = json!({"snapshot": 1, "columns": [], "is_declared": false, "parts": []});
        serde_json::from_value(json!({"name": name, "definition": definition, "columns": columns, "table": table}))
            .unwrap()
    });
    let events =
        json!({"table": "encounters", "filters": [{"column": "dx_group", "test": "is", "values": ["3"]}]});
    let study = json!({
        "name": "analytic", "target": "first", "comparator": "second", "days": 365, "last_day": "", "ends_at_exit": true,
        "outcomes": [{"kind": "events", "events": events, "column": "admit_date"}], "censors": [], "covariates": [],
        "adjustment": {"by": "terms"}, "points": 4, "max_rows": 1024,
    });
    let options = trefoil_plan::Options {
        disclosure: Some(trefoil_plan::Disclosure::self_service(11)),
        ..Default::default()
    };
    let queries = spelled_out(study, &schema, views.into());
    assert!(!queries.is_empty());
    for sql in queries {
        let [guarded, open] = [plain.run_with(&sql, &options), plain.run(&sql)];
        assert_eq!(guarded.unwrap_or_else(|error| panic!("{error}\n{sql}")).rows, open.unwrap().rows);
    }
}
