//! Queries on the OMOP Common Data Model and its vocabulary, against PostgreSQL.

use std::path::Path;

use serde_json::json;
use test_case::test_matrix;
use trefoil_client::synth::omop::{Domain, SCHEMA};
use trefoil_judge::is_ordered;
use trefoil_judge::omop::{Cohorts, Omop, Outcome, Preset, Trial, queries_in};
use trefoil_plan::{Disclosure, Options, compile, describe};
use trefoil_schema::{Datum, Definition, Schema, Sizes};

fn queries(file: &str) -> Vec<String> {
    queries_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/omop").join(file)).unwrap()
}

fn are_right(file: &str) {
    let preset = Preset::new(1000, "").unwrap();
    let records = preset.records(20, 150, 1);
    let mut omop = Omop::new(preset, records).unwrap();
    for sql in queries(file) {
        let outcome = omop.judge(&sql).unwrap();
        assert!(matches!(outcome, Outcome::Right { rows: 1.. }), "{outcome}\n{sql}");
    }
}

#[test]
fn the_vocabulary_gives_postgresqls_answers() {
    are_right("vocabulary.sql");
}

#[test]
fn queries_that_describe_a_database_give_postgresqls_answers() {
    are_right("characterisation.sql");
}

#[test]
fn the_client_looks_up_the_names_of_a_large_vocabulary() {
    let preset = Preset::new(17_000, "").unwrap();
    let (schema, mut records) = (preset.schema.clone(), preset.records(12, 150, 2));
    let drugs = schema.table_number("drug_exposure").unwrap();
    let concept = schema.tables[drugs].column_number("drug_concept_id").unwrap();
    records[drugs].iter_mut().step_by(5).for_each(|row| row[concept] = Datum::Integer(77));
    let mut omop = Omop::new(preset, records).unwrap();
    let sizes = Sizes::new(&schema, vec![100; schema.tables.len()]);
    let without_vocabulary = Schema::parse(SCHEMA, 1).unwrap();
    for sql in queries("names.sql") {
        let plan = compile(&schema, &sizes, &sql, &Options::default()).unwrap();
        assert_eq!(plan.result.lookups().next().is_none(), sql.contains("by the parties"), "{sql}");
        let (wanted, run) = (omop.postgres.run(&sql).unwrap().unwrap(), omop.plain.run(&sql).unwrap());
        assert_eq!(wanted.difference(&run.rows, is_ordered(&sql)), None, "{sql}");
        assert_eq!(describe(&without_vocabulary, &sql, false).unwrap().0, run.columns, "{sql}");
    }
    let top = "SELECT concept_name, COUNT(*) FROM drug_exposure JOIN concept ON concept_id = drug_concept_id
        GROUP BY concept_id, 1 ORDER BY 2 DESC LIMIT 3";
    assert!(omop.judge(top).unwrap().to_string().contains("concept has no concept_id 77"));
}

/// Circe's scripts join one list of all their concept sets wherever they read a table.
#[test]
fn a_saved_code_list_may_be_used_many_times() {
    let preset = Preset::new(1000, "").unwrap();
    let records = preset.records(12, 150, 1);
    let mut omop = Omop::new(preset, records).unwrap();
    let all = |of: &dyn Fn(usize) -> String| Vec::from_iter((0..20).map(of)).join(" UNION ALL ");
    let codes = all(&|set| {
        format!(
            "SELECT DISTINCT {set} AS list, descendant_concept_id AS code FROM concept
            JOIN concept_ancestor ON ancestor_concept_id = concept_id WHERE concept_name LIKE 'Drug {set},%'"
        )
    });
    let uses = all(&|set| {
        format!("SELECT list, person_id FROM drug_era JOIN codes ON code = drug_concept_id AND list = {set}")
    });
    let sql = format!(
        "WITH found AS TABLE (WITH codes AS TABLE ({codes}) {uses}) SELECT list, COUNT(*) FROM found GROUP BY 1"
    );
    let outcome = omop.compare(&sql, &sql.replace("AS TABLE", "AS")).unwrap();
    assert!(matches!(outcome, Outcome::Right { rows: 2.. }), "{outcome}");
}

#[test]
fn a_lean_network_stores_a_fraction_of_the_planes() {
    let planes = |ddl: &str| Schema::parse(ddl, 18).unwrap().table_groups[0].layout.planes;
    assert!(
        3 * planes(&format!("{SCHEMA}{}", include_str!("../../../presets/omop/lean.sql"))) < planes(SCHEMA)
    );
}

/// As the changelog says.
#[test]
fn a_network_on_the_earlier_preset_can_follow() {
    let [earlier, now] = [
        include_str!("omop/preset-e31de846.sql").to_owned(),
        SCHEMA.replace("drug_exposure DROP sig", "drug_exposure ALTER sig TYPE VARCHAR(100)"),
    ]
    .map(|ddl| Definition { ddl, hospitals: 18, capacities: Vec::new() });
    earlier.changes_to(&now).unwrap();
}

fn are_circes(seed: u64, count: u64, in_postgresql: bool) {
    let cohorts = Cohorts { seed, count, python: "python3".into(), in_postgresql, files: Vec::new() };
    let check = |Trial { seed, definition, outcome }| {
        assert!(matches!(outcome, Outcome::Right { .. }), "seed {seed}: {outcome}\n{definition}");
    };
    cohorts.run(check).unwrap();
}

/// The first seeds have periods that overlap, and the last have none.
#[test_matrix([74, 76, 78, 80])]
fn random_definitions_give_circes_cohorts(first_seed: u64) {
    are_circes(first_seed, 2, false);
}

#[test]
fn what_a_definition_may_not_have_is_refused_by_name() {
    let refusal = |criterion: &str| {
        let json = format!(r#"{{"PrimaryCriteria": {{"CriteriaList": [{criterion}]}}}}"#);
        let definition = trefoil_atlas::Definition::parse(&json);
        definition.and_then(|it| it.attrition()).unwrap_err().to_string()
    };
    assert_eq!(refusal(r#"{"LocationRegion": {}}"#), "the domain LocationRegion is not supported");
    assert_eq!(
        refusal(r#"{"DrugExposure": {"DoseUnit": [{}]}}"#),
        "the attribute DoseUnit of DrugExposure is not supported"
    );
    assert_eq!(refusal(r#"{"Death": {"CodesetId": 4}}"#), "it does not have exactly one concept set 4");
    let injected = r#"{"Death": {"OccurrenceStartDate": {"Op": "gt", "Value": "1' OR '1"}}}"#;
    assert!(refusal(injected).ends_with("is not a date"));
}

/// Each concept set names six tables, and a query may name only some hundreds.
#[test]
fn a_definition_with_fifty_concept_sets_can_be_planned() {
    let preset = Preset::new(2000, "").unwrap();
    let item = |number, is_excluded| {
        let id = preset.concepts.id(Domain::Condition, number);
        json!({"concept": {"CONCEPT_ID": id}, "includeDescendants": true, "isExcluded": is_excluded})
    };
    let set = |id| json!({"id": id, "expression": {"items": [item(id, false), item(4 * id + 1, true)]}});
    let records = |id| json!({"ConditionOccurrence": {"CodesetId": id}});
    let window = json!({"Start": {"Days": 30, "Coeff": -1}, "End": {"Days": 1, "Coeff": -1}});
    let none =
        |id| json!({"Criteria": records(id), "StartWindow": window, "Occurrence": {"Type": 0, "Count": 0}});
    let definition = json!({
        "ConceptSets": Vec::from_iter((0..50).map(set)),
        "PrimaryCriteria": {"CriteriaList": [records(0)]},
        "InclusionRules": [{"expression": {"Type": "ALL", "CriteriaList": Vec::from_iter((1..50).map(none))}}],
    });
    let sql = trefoil_atlas::Definition::parse(&definition.to_string()).unwrap().attrition().unwrap();
    let sizes = Sizes::new(&preset.schema, vec![1000; preset.schema.tables.len()]);
    compile(&preset.schema, &sizes, &sql, &Options::default()).unwrap();
}

#[test]
fn the_presets_definitions_can_be_planned_on_an_extract_of_one_of_them() {
    let preset = Preset::new(1000, "").unwrap();
    let sizes = Sizes::new(&preset.schema, vec![1 << 16; preset.schema.tables.len()]);
    let options = Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() };
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop/cohorts");
    let read =
        |file: &Path| trefoil_atlas::Definition::parse(&std::fs::read_to_string(file).unwrap()).unwrap();
    let cohort = format!(
        "SELECT subject_id FROM ({}) c",
        read(&folder.join("incident_events.json")).cohort().unwrap()
    );
    for file in folder.read_dir().unwrap() {
        let sql =
            trefoil_judge::under_extract(&cohort, 5000, &read(&file.unwrap().path()).attrition().unwrap());
        assert!(compile(&preset.schema, &sizes, &sql, &options).unwrap().tables.are_read_alone);
    }
}

#[test]
fn the_presets_definitions_are_self_service() {
    let preset = Preset::new(1000, "").unwrap();
    let sizes = Sizes::new(&preset.schema, vec![1 << 16; preset.schema.tables.len()]);
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    for file in Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop/cohorts").read_dir().unwrap() {
        let json = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let sql = trefoil_atlas::Definition::parse(&json).unwrap().attrition().unwrap();
        compile(&preset.schema, &sizes, &sql, &options).unwrap_or_else(|error| panic!("{error}\n{json}"));
    }
}

fn plan(concepts: u64, sql: &str, disclosure: Option<Disclosure>) {
    let preset = Preset::new(concepts, "").unwrap();
    let sizes = Sizes::new(&preset.schema, vec![100; preset.schema.tables.len()]);
    compile(&preset.schema, &sizes, sql, &Options { disclosure, ..Options::default() }).unwrap();
}

#[test]
fn a_definition_with_a_hundred_nested_criteria_can_be_planned() {
    let window = json!({"Start": {"Days": 7, "Coeff": -1}, "End": {"Days": 7, "Coeff": 1}});
    let any = |count: u8, criteria: Vec<serde_json::Value>| {
        let near = |it| json!({"Criteria": it, "StartWindow": window, "Occurrence": {"Type": 2 * count, "Count": count}});
        json!({"Type": "ANY", "CriteriaList": Vec::from_iter(criteria.into_iter().map(near))})
    };
    let drugs = any(1, (0..12).map(|id| json!({"DrugExposure": {"CodesetId": id}})).collect());
    let visit = any(1, vec![json!({"VisitOccurrence": {"CodesetId": 0, "CorrelatedCriteria": drugs}})]);
    let set = |id| json!({"id": id, "expression": {"items": [{"concept": {"CONCEPT_ID": id}, "includeDescendants": true}]}});
    let entry = |id| json!({"ConditionOccurrence": {"CodesetId": id, "CorrelatedCriteria": visit}});
    let rule = |id| json!({"expression": any(0, vec![json!({"ProcedureOccurrence": {"CodesetId": id}})])});
    let definition = json!({
        "ConceptSets": Vec::from_iter((0..12).map(set)),
        "PrimaryCriteria": {"CriteriaList": Vec::from_iter((0..8).map(entry)), "PrimaryCriteriaLimit": {"Type": "All"}},
        "InclusionRules": Vec::from_iter((0..5).map(rule)),
    });
    plan(200, &trefoil_atlas::Definition::parse(&definition.to_string()).unwrap().attrition().unwrap(), None);
}

#[test]
#[should_panic(expected = "does not allow the identifier")]
fn known_issue_the_first_event_of_two_domains_needs_a_study() {
    let definition = json!({
        "PrimaryCriteria": {
            "CriteriaList": [{"ConditionOccurrence": {}}, {"ProcedureOccurrence": {}}],
            "PrimaryCriteriaLimit": {"Type": "First"},
        },
        "EndStrategy": {"DateOffset": {"DateField": "EndDate", "Offset": 7}},
    });
    let cohort = trefoil_atlas::Definition::parse(&definition.to_string()).unwrap().cohort().unwrap();
    plan(
        200,
        &format!("WITH c AS TABLE ({cohort}) SELECT COUNT(*) FROM c"),
        Some(Disclosure::self_service(11)),
    );
}

#[test]
#[should_panic(expected = "[0, 0]")]
fn known_issue_some_names_are_not_left_to_the_client() {
    let preset = Preset::new(17_000, "").unwrap();
    let sizes = Sizes::new(&preset.schema, vec![100; preset.schema.tables.len()]);
    let lookups = [("LEFT JOIN", 0), ("JOIN", 1)].map(|(join, offset)| {
        let sql = format!(
            "SELECT concept_id, valid_end_date, COUNT(*) FROM drug_exposure {join} concept ON concept_id = drug_concept_id
            GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 5 OFFSET {offset}"
        );
        compile(&preset.schema, &sizes, &sql, &Options::default()).unwrap().result.lookups().count()
    });
    assert!(!lookups.contains(&0), "{lookups:?}");
}

/// The rows of a definition's cohort, as text. The hospitals' `rows` give a table and its first columns, and arrive in both orders.
fn cohort_of(rows: &[&str], definition: serde_json::Value) -> String {
    let sql = trefoil_atlas::Definition::parse(&definition.to_string()).unwrap().cohort().unwrap();
    let [forwards, backwards] = [false, true].map(|is_reversed| {
        let preset = Preset::new(200, "").unwrap();
        let (sample, mut tables) = (preset.records(100, 20, 1), vec![Vec::new(); preset.schema.tables.len()]);
        for row in ["observation_period 1 1 2019-01-01 2021-12-31"].iter().chain(rows) {
            let (name, cells) = row.split_once(' ').unwrap();
            let table = preset.schema.table_number(name).unwrap();
            let mut row = sample[table][0].clone();
            let columns = row.iter_mut().zip(&preset.schema.tables[table].columns);
            for ((value, column), cell) in columns.zip(cells.split(' ')) {
                *value = column.ty.parse(cell).unwrap_or(Datum::Null);
            }
            let place = if is_reversed { 0 } else { tables[table].len() };
            tables[table].insert(place, row);
        }
        let mut omop = Omop::new(preset, tables).unwrap();
        let sql = format!("SELECT * FROM ({sql}) c ORDER BY 1, 2");
        let rows = omop.postgres.run(&sql).unwrap().unwrap().rows;
        assert_eq!(omop.plain.run(&sql).unwrap().rows, rows, "{sql}");
        Vec::from_iter(rows.concat().into_iter().flatten()).join(" ")
    });
    assert_eq!(forwards, backwards, "the order of the rows decides");
    forwards
}

/// See journal/bugs/W2418.
#[test]
fn records_that_share_an_id_and_a_day_are_told_apart() {
    let rows = [
        "condition_occurrence 7 1 5 2020-01-01 - 2020-01-20 - 2",
        "condition_occurrence 7 1 5 2020-01-01 - 2020-01-10 - 2",
        "condition_occurrence 7 1 5 2020-01-01 - 2020-01-10 - 1",
    ];
    let cohort = |criterion, limit| {
        let entry = json!({"CriteriaList": [{"ConditionOccurrence": criterion}], "PrimaryCriteriaLimit": {"Type": limit}});
        let exit = json!({"DateOffset": {"DateField": "EndDate", "Offset": 0}});
        cohort_of(&rows, json!({"PrimaryCriteria": entry, "EndStrategy": exit}))
    };
    assert_eq!(cohort(json!({}), "First"), "1 2020-01-01 2020-01-10");
    let of_type = |id| json!({"First": true, "ConditionType": [{"CONCEPT_ID": id}]});
    assert_eq!(cohort(of_type(1), "All"), "1 2020-01-01 2020-01-10");
    assert_eq!(cohort(of_type(2), "All"), "");
}

/// See journal/bugs/W2418.
#[test]
fn a_person_dies_once_however_many_hospitals_report_it() {
    let rows = ["death 1 2020-03-05 - 1", "death 1 2020-03-01 - 2", "death 1 2020-03-01 - 2"];
    let cohort = |criterion| {
        let entry = json!({"CriteriaList": [{"Death": criterion}], "PrimaryCriteriaLimit": {"Type": "All"}});
        let exit = json!({"DateOffset": {"DateField": "StartDate", "Offset": 0}});
        let all = json!({"Type": "All"});
        cohort_of(&rows, json!({"PrimaryCriteria": entry, "EndStrategy": exit, "ExpressionLimit": all}))
    };
    assert_eq!(cohort(json!({})), "1 2020-03-01 2020-03-01");
    assert_eq!(cohort(json!({"DeathType": [{"CONCEPT_ID": 1}]})), "1 2020-03-05 2020-03-05");
}

/// See journal/bugs/W2418.
#[test]
fn the_preset_has_a_key_for_each_table_that_a_definition_reads() {
    let schema = Schema::parse(SCHEMA, 1).unwrap();
    for table in schema.tables.iter().filter(|table| table.key_column.is_some()) {
        let key = if table.name == "death" { "person_id".to_owned() } else { format!("{}_id", table.name) };
        assert_eq!((table.describe_row_key(), table.unique_keys.len()), (key, 1));
    }
}
