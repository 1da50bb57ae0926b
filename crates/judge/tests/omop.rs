//! Queries on the OMOP Common Data Model and its vocabulary, against PostgreSQL.

use std::fs;
use std::path::Path;

use trefoil_atlas::{Definition, Periods};
use trefoil_client::synth::omop::SCHEMA;
use trefoil_judge::cohorts::{Cohorts, Trial};
use trefoil_judge::is_ordered;
use trefoil_judge::omop::{Omop, Outcome, queries_in};
use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Datum, Schema, Sizes};

fn are_right(file: &str) {
    let mut omop = Omop::new(20, 1000, 1).unwrap();
    for sql in queries_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/omop").join(file)).unwrap() {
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

/// The quotients and products of two ids have all sizes, and some are powers of two and of ten.
#[test]
fn doubles_have_postgresqls_text() {
    let mut omop = Omop::new(12, 100, 1).unwrap();
    let values =
        "SELECT measurement_id AS id, measurement_id % 9 AS few, value_as_number AS v FROM measurement";
    for number in [
        "1.0 * few / id",
        "-1.0 / (id * POWER(few + 1, 2)::bigint)",
        "id * 1000000.0 / (few + 1)",
        "v * 0.001",
        "0.5 / (4096 * (few + 1))",
    ] {
        let outcome = omop
            .judge(&format!(
                "SELECT id, CAST(CAST({number} AS DOUBLE PRECISION) AS VARCHAR) FROM ({values}) m"
            ))
            .unwrap();
        assert!(matches!(outcome, Outcome::Right { rows: 100.. }), "{outcome}: {number}");
    }
}

#[test]
fn random_definitions_give_circes_cohorts() {
    // These seeds have two sets of records, the second with periods that overlap.
    let cohorts =
        Cohorts { seed: 48, count: 16, python: "python3".into(), scripts: false, files: Vec::new() };
    let check = |Trial { seed, definition, outcome, .. }| {
        assert!(matches!(outcome, Outcome::Right { .. }), "seed {seed}: {outcome}\n{definition}");
    };
    cohorts.run(check).unwrap();
}

#[test]
fn the_presets_definitions_are_self_service_and_do_not_sort() {
    let omop = Omop::new(12, 1000, 1).unwrap();
    let sizes = Sizes::new(&omop.schema, vec![1 << 20; omop.schema.tables.len()]);
    for file in
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop/cohorts")).unwrap()
    {
        let file = file.unwrap().path();
        let queries = Definition::parse(&fs::read_to_string(&file).unwrap())
            .unwrap()
            .queries(Periods::Disjoint)
            .unwrap();
        let count = format!(
            "SELECT COUNT(*) FROM ({}) c WHERE cohort_end_date > cohort_start_date + 9",
            queries.cohort
        );
        let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
        for sql in [queries.attrition, count] {
            let plan = compile(&omop.schema, &sizes, &sql, &options)
                .unwrap_or_else(|error| panic!("{file:?}: {error}"));
            assert!(plan.sorts().all(|sort| !sort.is_large), "{file:?}");
        }
    }
}

#[test]
fn only_definitions_that_tell_periods_apart_assume_them_to_be_disjoint() {
    let assumes = |name: &str, periods| {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../bench/atlas/{name}.json"));
        let definition = Definition::parse(&fs::read_to_string(file).unwrap()).unwrap();
        definition.queries(periods).unwrap().assumes_disjoint_periods
    };
    for name in ["acute", "two_codes", "two_of_three", "comparator"] {
        assert!(!assumes(name, Periods::Disjoint), "{name}");
    }
    for name in ["without_cause", "inpatient_incident", "treated"] {
        assert!(assumes(name, Periods::Disjoint) && !assumes(name, Periods::Any), "{name}");
    }
}

#[test]
fn a_lean_network_stores_a_fraction_of_the_planes() {
    let planes = |ddl: &str| Schema::parse(ddl, 18).unwrap().table_groups[0].layout.planes;
    assert!(
        4 * planes(&format!("{SCHEMA}{}", include_str!("../../../presets/omop/lean.sql"))) < planes(SCHEMA)
    );
}

#[test]
fn what_a_definition_may_not_have_is_refused_by_name() {
    let refusal = |criterion: &str| {
        let json = format!(r#"{{"PrimaryCriteria": {{"CriteriaList": [{criterion}]}}}}"#);
        Definition::parse(&json).and_then(|it| it.queries(Periods::Disjoint)).unwrap_err().to_string()
    };
    assert_eq!(refusal(r#"{"LocationRegion": {}}"#), "the domain LocationRegion is not supported");
    assert_eq!(
        refusal(r#"{"DrugExposure": {"DoseUnit": [{}]}}"#),
        "the attribute DoseUnit of DrugExposure is not supported"
    );
    assert_eq!(refusal(r#"{"Death": {"CodesetId": 4}}"#), "it does not have exactly one concept set 4");
    assert!(
        refusal(r#"{"Death": {"OccurrenceStartDate": {"Op": "gt", "Value": "1' OR '1"}}}"#)
            .ends_with("is not a date")
    );
}

fn circes_scripts(seed: u64, count: u64, files: Vec<std::path::PathBuf>) -> Vec<Result<u64, String>> {
    let run = move || {
        let mut costs = Vec::new();
        let cohorts = Cohorts { seed, count, python: "python3".into(), scripts: true, files };
        let judge = |trial: trefoil_judge::cohorts::Trial| {
            assert!(
                matches!(trial.outcome, Outcome::Right { .. }),
                "{}: {}",
                trial.outcome,
                trial.definition
            );
            costs.extend(trial.cost);
        };
        cohorts.run(judge).map(|()| costs).unwrap()
    };
    std::thread::Builder::new().stack_size(256 << 20).spawn(run).unwrap().join().unwrap()
}

fn definitions_in(folder: &str) -> Vec<std::path::PathBuf> {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let mut files: Vec<_> = folder.read_dir().unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

#[test]
fn circes_scripts_run_unedited_and_their_cohorts_are_stored() {
    let files = definitions_in("tests/omop/definitions");
    for (cost, file) in circes_scripts(0, files.len() as u64, files.clone()).into_iter().zip(files) {
        assert!(cost.as_ref().is_ok_and(|&gates| gates <= 4000), "{cost:?}: {}", file.display());
    }
}

#[test]
fn circes_scripts_for_random_definitions_are_right() {
    circes_scripts(5, 10, Vec::new());
}

/// The records of these seeds have periods that overlap, so each script fails its check and is asked again.
#[test]
fn circes_scripts_are_right_where_an_event_lies_in_two_periods() {
    let mut files = definitions_in("tests/omop/definitions");
    files.retain(|file| file.ends_with("episodes.json") || file.ends_with("incident.json"));
    circes_scripts(60, 2, files);
}

#[test]
fn the_client_looks_up_the_names_of_a_large_vocabulary() {
    let unknown = |schema: &Schema, tables: &mut [Vec<Vec<Datum>>]| {
        let drugs = schema.table_number("drug_exposure").unwrap();
        let concept = schema.tables[drugs].column_number("drug_concept_id").unwrap();
        tables[drugs].iter_mut().step_by(5).for_each(|row| row[concept] = Datum::Integer(77));
    };
    let mut omop = Omop::with_changes(12, 17_000, 2, unknown).unwrap();
    let sizes = Sizes::new(&omop.schema, vec![100; omop.schema.tables.len()]);
    for sql in queries_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/omop/names.sql")).unwrap() {
        let plan = compile(&omop.schema, &sizes, &sql, &Options::default()).unwrap();
        assert_eq!(plan.result.lookups().next().is_none(), sql.contains("by the parties"), "{sql}");
        let (wanted, run) = (omop.postgres.run(&sql).unwrap().unwrap(), omop.plain.run(&sql).unwrap());
        assert_eq!(wanted.difference(&run.rows, is_ordered(&sql)), None, "{sql}");
    }
    let top = "SELECT concept_name, COUNT(*) FROM drug_exposure JOIN concept ON concept_id = drug_concept_id
        GROUP BY concept_id, 1 ORDER BY 2 DESC LIMIT 3";
    assert!(omop.judge(top).unwrap().to_string().contains("concept has no concept_id 77"));
}
