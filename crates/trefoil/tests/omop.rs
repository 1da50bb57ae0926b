//! The OMOP preset and its sample, on a real network of three hospitals, against PostgreSQL.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use trefoil_client::files::build_vocabulary;
use trefoil_client::synth::omop::SCHEMA;
use trefoil_judge::omop::plain_ddl;
use trefoil_judge::{Data, Network, Plain, Postgres};
use trefoil_schema::Schema;

const COUNT_CONCEPTS: &str = "SELECT COUNT(*) FROM concept WHERE valid_start_date < CURRENT_DATE";
const ON_CONCEPTS: [&str; 2] = [
    "SELECT CAST(valid_start_date AS TIMESTAMP) FROM death JOIN concept ON concept_id = cause_concept_id WHERE person_id = 7",
    "SELECT STRING_AGG(concept_name, ',' ORDER BY n) FROM (
        SELECT person_id, concept_name, ROW_NUMBER() OVER (PARTITION BY person_id ORDER BY death_date) AS n
        FROM death JOIN concept ON concept_id = cause_concept_id) s WHERE n <= 2 GROUP BY person_id ORDER BY person_id",
];
const HOSPITALS: usize = 3;
const TABLES: [&str; 6] =
    ["PERSON", "OBSERVATION_PERIOD", "VISIT_OCCURRENCE", "CONDITION_OCCURRENCE", "DRUG_EXPOSURE", "DEATH"];

/// Deals each file's lines out in turn, so that every person's rows lie at several hospitals.
fn upload_part(network: &Network, sample: &Path, hospital: usize) {
    let command = format!("upload --profile net/profiles/hospital-{}.toml --batch all", hospital + 1);
    let mut arguments: Vec<String> = command.split(' ').map(str::to_owned).collect();
    for table in TABLES {
        let text = fs::read_to_string(sample.join(format!("{table}.csv"))).unwrap();
        // The first hospital has the columns of version 5.3.
        let text = match hospital {
            0 => text
                .replace("admitted_from_concept", "admitting_source_concept")
                .replace("discharged_to", "discharge_to"),
            _ => text,
        };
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
    let flags = format!("--hospitals {HOSPITALS} --workers 1");
    let network = Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, &flags).unwrap();
    (0..HOSPITALS).for_each(|hospital| upload_part(&network, &sample, hospital));
    assert!(network.run(COUNT_CONCEPTS).unwrap_err().to_string().contains("has no vocabulary"));
    use_vocabulary(&network, &sample.join("CONCEPT.csv"));
    let mut postgres = Postgres::start().unwrap();
    postgres
        .load(&(plain_ddl(&Schema::parse(SCHEMA, 1).unwrap()) + "ALTER TABLE drug_exposure ADD sig TEXT"))
        .unwrap();
    for table in TABLES.into_iter().chain(["CONCEPT"]) {
        postgres.copy_by_header(table, &sample.join(format!("{table}.csv"))).unwrap();
    }

    let files = fs::read_dir(preset.join("queries")).unwrap();
    for sql in files
        .map(|file| fs::read_to_string(file.unwrap().path()).unwrap())
        .chain(ON_CONCEPTS.map(String::from))
    {
        let wanted = postgres.run(&sql).unwrap().unwrap();
        assert!(!wanted.rows.is_empty(), "{sql}");
        // A line break keeps the opening comment from looking like an option.
        assert_eq!(wanted.difference(&network.run(&format!("\n{sql}")).unwrap(), true), None, "{sql}");
    }

    // The client fetches the vocabulary to show a name. So does a party that has lost its copy.
    let named =
        "SELECT concept_name FROM death JOIN concept ON concept_id = cause_concept_id WHERE person_id = 7";
    assert_eq!(network.run(named).unwrap(), postgres.run(named).unwrap().unwrap().rows);
    // Both also replace a copy that the disk has changed, which leaves its length and its time.
    let name = network.run(named).unwrap().remove(0).remove(0).unwrap();
    let by_name = format!(
        "SELECT COUNT(*) FROM death JOIN concept ON concept_id = cause_concept_id WHERE concept_name = '{}'",
        name.replace('\'', "''")
    );
    for (folder, sql) in [("vocabularies", named), ("net/party-1/vocabularies", &by_name)] {
        let id = trefoil_vocabulary::id_of(&network.folder().join("built")).unwrap();
        let path = network.folder().join(folder).join(id.to_string());
        let (sound, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        let time = file.metadata().unwrap().modified().unwrap();
        for at in (0..sound.len()).filter(|&at| sound[at..].starts_with(name.as_bytes())) {
            file.write_all_at(&[sound[at] ^ 1], at as u64).unwrap();
        }
        file.set_modified(time).unwrap();
        assert_eq!(network.run(sql).unwrap(), postgres.run(sql).unwrap().unwrap().rows);
        assert!(fs::read(&path).unwrap() == sound, "{folder}");
    }
    let all = network.run(COUNT_CONCEPTS).unwrap();
    fs::remove_dir_all(network.folder().join("net/party-1/vocabularies")).unwrap();
    assert_eq!(network.run(COUNT_CONCEPTS).unwrap(), all);

    let text = fs::read_to_string(sample.join("CONCEPT.csv")).unwrap();
    let few = network.folder().join("concept.csv");
    fs::write(&few, text.split_inclusive('\n').take(4).collect::<String>()).unwrap();
    use_vocabulary(&network, &few);
    assert_eq!(network.run(COUNT_CONCEPTS).unwrap(), [[Some("3".to_owned())]]);
}

/// What a query gives on a small table that is made of this file, unless the file is refused.
fn read_from(file: &str, query: &str) -> Option<String> {
    let ddl = "CREATE TABLE visit (code INT); COMMENT ON TABLE term IS 'trefoil: vocabulary';
        CREATE TABLE term (id INT, name VARCHAR(20), since DATE, amount DECIMAL(9, 5));";
    let folder = tempfile::tempdir().unwrap();
    let [text, built] = ["term.csv", "built"].map(|name| folder.path().join(name));
    fs::write(&text, file).unwrap();
    let files = vec![("term".to_owned(), text)];
    let id = build_vocabulary(&Schema::parse(ddl, 1).unwrap(), files, &built, |_, _| ()).ok()?;
    let library = trefoil_vocabulary::Library::new(folder.path().to_owned());
    let built = library.path(library.add(&built).unwrap());
    let schema = Schema::parse(&format!("{ddl}{}", id.declaration()), 1).unwrap().with_vocabulary_at(built);
    let plain = Plain::new(&schema, &Data { tables: vec![Vec::new()], padding: 0, chunk_len: 64 }).unwrap();
    Some(plain.run(query).unwrap().rows.concat().into_iter().flatten().collect::<Vec<_>>().join("|"))
}

#[test]
fn a_vocabulary_with_tabs_does_not_keep_its_quotes_nor_guess_a_date() {
    let read = |file: &str| read_from(&file.replace(',', "\t"), "SELECT name, since FROM term");
    assert_eq!(read("\"id\",\"name\",\"since\",\"amount\"\n1,\"E11\",,\n").unwrap(), "E11");
    assert_eq!(
        read("\u{feff}id,name,since,amount\r\n1,\"5\" nail,20201101,\r\n").unwrap(),
        "\"5\" nail|2020-11-01"
    );
    assert_eq!(read("id,name,since,amount\n1,a,2020111,\n"), None);
}

#[test]
fn a_vocabulary_is_taken_as_it_is_or_not_at_all() {
    let read = |rows: &str| read_from(&format!("since,amount,id,name\n,,{rows}\n"), "SELECT name FROM term");
    let stray = ["1, \"E11\"", "1,E\"11\"", "1,E\r11"];
    for rows in ["1,Diabetes, type 2", "1,\"Type\" 2", "1,\"E11\n,,2,E12", "1_0,a"].into_iter().chain(stray) {
        assert_eq!(read(rows), None, "{rows}");
    }
    assert_eq!(read("1,\"a\r\nb\u{85}\"").unwrap(), "a\r\nb\u{85}");
}

#[test]
fn the_numbers_of_a_vocabulary_are_not_compared_as_texts() {
    let file = "id,name,since,amount\n100,a,,100\n20,b,,2.5e-3\n";
    assert_eq!(read_from(file, "SELECT name FROM term WHERE id < '100' AND amount = '0.0025'").unwrap(), "b");
}

#[test]
fn a_definition_from_atlas_is_counted_on_synthetic_hospitals() {
    let network =
        Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, "--hospitals 2 --workers 1")
            .unwrap();
    let call = |command: &str| network.call(&command.split(' ').collect::<Vec<_>>()).unwrap();
    call("synth --dir data --omop 60 --concepts 500 --hospitals 2 --csv");
    use_vocabulary(&network, Path::new("data/vocabulary"));
    let mut postgres = Postgres::start().unwrap();
    postgres.load(&plain_ddl(&Schema::parse(SCHEMA, 1).unwrap())).unwrap();
    for table in ["CONCEPT", "CONCEPT_ANCESTOR"] {
        postgres
            .copy_by_header(table, &network.folder().join(format!("data/vocabulary/{table}.csv")))
            .unwrap();
    }
    for hospital in [1, 2] {
        let files = ["observation_period", "condition_occurrence"].map(|table| {
            let file = format!("data/hospital-{hospital}/night-0/{table}.csv");
            postgres.copy_by_header(table, &network.folder().join(&file)).unwrap();
            format!("{table}={file}")
        });
        call(&format!(
            "upload --profile net/profiles/hospital-{hospital}.toml --batch all {}",
            files.join(" ")
        ));
    }
    fs::write(
        network.folder().join("events.json"),
        include_str!("../../../presets/omop/cohorts/incident_events.json"),
    )
    .unwrap();
    let sql = call("cohort --profile net/profiles/researcher.toml --sql events.json");
    let wanted = postgres.run(sql.split(";\n").nth(1).unwrap()).unwrap().unwrap().rows.concat();
    assert!(wanted.iter().all(|people| people.as_deref() != Some("0")), "{wanted:?}");
    let attrition = call("cohort --profile net/profiles/researcher.toml --format csv events.json");
    assert!(attrition.starts_with("step,people\nEntry,"), "{attrition}");
    assert!(
        attrition.lines().skip(1).map(|line| line.rsplit(',').next()).eq(wanted.iter().map(Option::as_deref))
    );
    assert_eq!(
        call("cohort --profile net/profiles/researcher.toml --format csv --save events events.json"),
        attrition
    );
    let totals = "SELECT COUNT(*), SUM(cohort_end_date - cohort_start_date) FROM events";
    fs::write(network.folder().join("totals.sql"), totals).unwrap();
    let inline = format!("WITH events AS ({}) {totals}", sql.split(";\n").next().unwrap());
    let wanted = Vec::from_iter(postgres.run(&inline).unwrap().unwrap().rows.concat().into_iter().flatten());
    let saved = call("query --profile net/profiles/researcher.toml --format csv --file totals.sql");
    assert_eq!(saved.lines().nth(1), Some(&*wanted.join(",")));

    // Among its own people a definition finds the same cohort, and nobody who is left out of it.
    network
        .run("CREATE EXTRACT people WITH (max_rows = 9999) AS SELECT subject_id FROM events; SELECT 1")
        .unwrap();
    let again = call(
        "cohort --profile net/profiles/researcher.toml --format csv --extract people --save again events.json",
    );
    let people = attrition.lines().last().unwrap().rsplit(',').next();
    assert!(again.lines().skip(1).all(|line| line.rsplit(',').next() == people), "{again}");
    assert_eq!(network.run(&totals.replace("events", "again")).unwrap(), network.run(totals).unwrap());
}

/// See journal/bugs/W2418.
#[test]
fn a_hospital_may_not_repeat_an_id_and_another_hospital_may() {
    let options = "--hospitals 2 --workers 1 --policy guarded";
    let network = Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, options).unwrap();
    let call = |command: &str| network.call(&command.split(' ').collect::<Vec<_>>());
    call("synth --dir data --omop 60 --concepts 500 --hospitals 1 --csv").unwrap();
    use_vocabulary(&network, Path::new("data/vocabulary"));
    let upload = |hospital: u32, batch: &str| {
        let file = "observation_period=data/hospital-1/night-0/observation_period.csv";
        call(&format!(
            "upload --profile net/profiles/hospital-{hospital}.toml --allow-duplicates --batch {batch} {file}"
        ))
    };
    upload(1, "first").unwrap();
    let error = format!("{:?}", upload(1, "again").unwrap_err());
    assert!(error.contains("PRIMARY KEY"), "{error}");
    upload(2, "first").unwrap();
    let definition = r#"{"PrimaryCriteria": {"CriteriaList": [{"ObservationPeriod": {}}]}}"#;
    fs::write(network.folder().join("observed.json"), definition).unwrap();
    // The name is a reserved word: see journal/bugs/B3780.
    let attrition =
        call("cohort --profile net/profiles/researcher.toml --format csv --save case observed.json");
    assert_eq!(attrition.unwrap(), "step,people\nEntry,60\n");
}

/// See journal/bugs/B2423.
#[test]
#[should_panic(expected = "too long")]
fn known_issue_a_script_with_twelve_exclusions_is_too_long() {
    use serde_json::json;
    let year = json!({"Start": {"Days": 365, "Coeff": -1}, "End": {"Days": 0, "Coeff": 1}});
    let never = json!({"Type": 0, "Count": 0});
    let none = |id| json!({"Criteria": {"ConditionOccurrence": {"CodesetId": id}}, "StartWindow": year, "Occurrence": never});
    let six =
        |first: u32| json!({"Type": "ALL", "CriteriaList": Vec::from_iter((first..first + 6).map(none))});
    let item = |id| json!({"concept": {"CONCEPT_ID": id}, "includeDescendants": true});
    let set = |id| json!({"id": id, "name": "set", "expression": {"items": [item(id)]}});
    let definition = json!({
        "ConceptSets": Vec::from_iter((1..14).map(set)),
        "PrimaryCriteria": {
            "CriteriaList": [{"DrugExposure": {"CodesetId": 1, "First": true}}],
            "ObservationWindow": {"PriorDays": 0, "PostDays": 0}, "PrimaryCriteriaLimit": {"Type": "All"},
        },
        "QualifiedLimit": {"Type": "All"}, "ExpressionLimit": {"Type": "All"},
        "AdditionalCriteria": six(2), "InclusionRules": [{"name": "rule", "expression": six(8)}],
    });
    let network =
        Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), SCHEMA, "--hospitals 3 --workers 1")
            .unwrap();
    let (root, file) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), network.folder().join("definition"));
    upload_part(&network, &root.join("presets/omop/sample"), 1);
    use_vocabulary(&network, &root.join("presets/omop/sample/CONCEPT.csv"));
    fs::write(&file, definition.to_string()).unwrap();
    let mut circe = std::process::Command::new("python3");
    circe
        .arg("-P")
        .arg(root.join("crates/judge/src/omop/cohorts/circe.py"))
        .stdin(fs::File::open(file).unwrap());
    let script: String = serde_json::from_slice(&circe.output().unwrap().stdout).unwrap();
    let columns = "cohort_definition_id INT, subject_id BIGINT, cohort_start_date DATE, cohort_end_date DATE";
    network.run(&format!("CREATE TABLE cohort ({columns}); {script}; SELECT 1")).unwrap();
}
