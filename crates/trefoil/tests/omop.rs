//! The OMOP preset and its sample, on a real network of three hospitals, against PostgreSQL.

use std::fs;
use std::path::Path;

use trefoil_client::synth::omop::SCHEMA;
use trefoil_judge::{Network, Postgres};

const HOSPITALS: usize = 3;
const COUNT_CONCEPTS: &str = "SELECT COUNT(*) FROM cdm.concept";
const TABLES: [&str; 6] =
    ["PERSON", "OBSERVATION_PERIOD", "VISIT_OCCURRENCE", "CONDITION_OCCURRENCE", "DRUG_EXPOSURE", "DEATH"];

/// Deals each file's lines out in turn, so that every person's rows lie at several hospitals.
fn upload_part(network: &Network, sample: &Path, hospital: usize) {
    let command = format!("upload --profile net/profiles/hospital-{}.toml --batch all", hospital + 1);
    let mut arguments: Vec<String> = command.split(' ').map(str::to_owned).collect();
    for table in TABLES {
        let text = fs::read_to_string(sample.join(format!("{table}.csv"))).unwrap();
        let lines = || text.split_inclusive('\n');
        let part: String = lines().take(1).chain(lines().skip(1 + hospital).step_by(HOSPITALS)).collect();
        fs::write(network.folder().join(table), part).unwrap();
        arguments.push(format!("{table}={table}"));
    }
    network.call(&arguments).unwrap();
}

fn use_vocabulary(network: &Network, concepts: &Path) {
    let build =
        ["vocabulary", "build", "--schema", "schema.sql", "--out", "built", concepts.to_str().unwrap()];
    network.call(&build).unwrap();
    network.call(&["dev", "alter", "--dir", "net", "--vocabulary", "built"]).unwrap();
}

#[test]
fn the_sample_loads_as_it_is_and_gives_postgresqls_answers() {
    let preset = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop");
    let sample = preset.join("sample");
    let [model, declarations] =
        ["cdm.sql", "declarations.sql"].map(|it| fs::read_to_string(preset.join(it)).unwrap());
    let schema = model.clone() + &declarations;

    let flags = format!("--hospitals {HOSPITALS} --workers 1");
    let network = Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), &schema, &flags).unwrap();
    (0..HOSPITALS).for_each(|hospital| upload_part(&network, &sample, hospital));
    assert!(network.run(COUNT_CONCEPTS).unwrap_err().to_string().contains("has no vocabulary"));
    use_vocabulary(&network, &sample.join("CONCEPT.csv"));
    let mut postgres = Postgres::start().unwrap();
    postgres.load(&model).unwrap();
    for table in TABLES.into_iter().chain(["CONCEPT"]) {
        postgres.copy(table, &sample.join(format!("{table}.csv"))).unwrap();
    }

    for file in fs::read_dir(preset.join("queries")).unwrap() {
        let sql = fs::read_to_string(file.unwrap().path()).unwrap();
        let wanted = postgres.run(&sql).unwrap().unwrap();
        assert!(!wanted.rows.is_empty(), "{sql}");
        // A line break keeps the opening comment from looking like an option.
        assert_eq!(wanted.difference(&network.run(&format!("\n{sql}")).unwrap(), true), None, "{sql}");
    }

    // A party that has lost its copy fetches it, and a vocabulary can be replaced.
    let all = network.run(COUNT_CONCEPTS).unwrap();
    fs::remove_dir_all(network.folder().join("net/party-1/vocabularies")).unwrap();
    assert_eq!(network.run(COUNT_CONCEPTS).unwrap(), all);
    let text = fs::read_to_string(sample.join("CONCEPT.csv")).unwrap();
    let few = network.folder().join("concept.csv");
    fs::write(&few, text.split_inclusive('\n').take(4).collect::<String>()).unwrap();
    use_vocabulary(&network, &few);
    assert_eq!(network.run(COUNT_CONCEPTS).unwrap(), [[Some("3".to_owned())]]);
}

#[test]
fn a_definition_from_atlas_is_counted_and_saved_on_synthetic_hospitals() {
    let network =
        Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, "--hospitals 1 --workers 1")
            .unwrap();
    let call = |command: &str| network.call(&command.split(' ').collect::<Vec<_>>()).unwrap();
    call("synth --dir data --omop 40 --concepts 17000 --hospitals 1 --csv");
    call("vocabulary build --schema data/schema.sql --out built data/vocabulary");
    call("dev alter --dir net --vocabulary built");
    let files = ["observation_period", "condition_occurrence"]
        .map(|it| format!("{it}=data/hospital-1/night-0/{it}.csv"));
    call(&format!("upload --profile net/profiles/hospital-1.toml --batch all {}", files.join(" ")));

    let definition =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop/cohorts/first_diagnosis.json");
    fs::copy(definition, network.folder().join("first.json")).unwrap();
    let attrition =
        call("cohort --profile net/profiles/researcher.toml --format csv --save first first.json");
    let saved =
        network.run("SELECT COUNT(*) FROM first WHERE cohort_start_date < CURRENT_DATE + 36500").unwrap();
    let people = saved[0][0].as_deref().unwrap();
    assert_ne!(people, "0");
    assert_eq!(attrition, format!("step,events,people\nEntry,{people},{people}\n"));

    // The client fetches the vocabulary to show this name.
    let first = "SELECT domain_id FROM (SELECT MIN(condition_concept_id) AS id FROM condition_occurrence) t
        JOIN concept ON concept_id = id";
    assert_eq!(network.run(first).unwrap(), [[Some("Condition".to_owned())]]);
    assert_eq!(fs::read_dir(network.folder().join("vocabularies")).unwrap().count(), 1);
}

/// Its planes lie beside the timeline and in a projection, so several tasks of one job each store some.
#[test]
fn a_table_is_stored_by_several_tasks() {
    let network =
        Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, "--hospitals 1 --workers 1")
            .unwrap();
    let call = |command: &str| network.call(&command.split(' ').collect::<Vec<_>>()).unwrap();
    call("synth --dir data --omop 200 --concepts 500 --hospitals 1 --csv");
    let files = TABLES.map(|it| format!("{it}=data/hospital-1/night-0/{}.csv", it.to_lowercase()));
    call(&format!("upload --profile net/profiles/hospital-1.toml --batch all {}", files.join(" ")));

    let firsts = "SELECT person_id, MIN(condition_start_date) AS day FROM condition_occurrence GROUP BY 1";
    let summary =
        |from: &str| format!("SELECT COUNT(*), MAX(day) FROM {from} f JOIN person USING (person_id)");
    let stored = network.run(&format!("CREATE TABLE firsts AS {firsts}; {}", summary("firsts"))).unwrap();
    assert_eq!(stored, network.run(&summary(&format!("({firsts})"))).unwrap());
    assert_eq!(fs::read_dir(network.folder().join("net/party-1/store/tables")).unwrap().count(), 1);
}
