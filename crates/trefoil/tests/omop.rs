//! The OMOP preset and its sample, on a real network of three hospitals, against PostgreSQL.

use std::fs;
use std::path::Path;
use std::process::Command;

use trefoil_judge::{Network, Postgres};

const HOSPITALS: usize = 3;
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

#[test]
fn the_sample_loads_as_it_is_and_gives_postgresqls_answers() {
    let preset = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../presets/omop");
    let sample = preset.join("sample");
    let made = Command::new(preset.join("schema")).arg(sample.join("CONCEPT.csv")).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    let schema = String::from_utf8(made.stdout).unwrap();

    let flags = format!("--hospitals {HOSPITALS} --workers 1");
    let network = Network::empty(Path::new(env!("CARGO_BIN_EXE_trefoil")), &schema, &flags).unwrap();
    (0..HOSPITALS).for_each(|hospital| upload_part(&network, &sample, hospital));
    let mut postgres = Postgres::start().unwrap();
    postgres.load(&schema).unwrap();
    for table in TABLES {
        postgres.copy(table, &sample.join(format!("{table}.csv"))).unwrap();
    }

    for file in fs::read_dir(preset.join("queries")).unwrap() {
        let sql = fs::read_to_string(file.unwrap().path()).unwrap();
        let wanted = postgres.run(&sql).unwrap().unwrap();
        assert!(!wanted.rows.is_empty(), "{sql}");
        // A line break keeps the opening comment from looking like an option.
        assert_eq!(wanted.difference(&network.run(&format!("\n{sql}")).unwrap(), true), None, "{sql}");
    }
}

/// The schema with this vocabulary, unless it is refused.
fn made_from(vocabulary: &Path) -> Option<String> {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../presets/omop/schema");
    let made = Command::new(script).arg(vocabulary).output().unwrap();
    made.status.success().then(|| String::from_utf8(made.stdout).unwrap())
}

#[test]
fn a_vocabulary_with_tabs_does_not_keep_its_quotes_nor_guess_a_date() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("CONCEPT.csv");
    fs::write(&file, "\"concept_id\"\t\"concept_code\"\n1\t\"E11\"\n").unwrap();
    assert!(made_from(&file).is_none());
    fs::write(&file, "concept_id\tvalid_start_date\n1\t2020111\n").unwrap();
    assert!(trefoil_schema::Schema::parse(&made_from(&file).unwrap(), 1).is_err());
}

#[test]
fn a_vocabulary_is_taken_as_it_is_or_not_at_all() {
    let folder = tempfile::tempdir().unwrap();
    let schema = |rows: &str| {
        let file = folder.path().join("CONCEPT.csv");
        fs::write(&file, format!("concept_id,concept_name,concept_code\n{rows}\n")).unwrap();
        made_from(&file)
    };
    for rows in ["1,Diabetes, type 2,E11", "1,\"Type\" 2,E11", "1,a,\"E11\n2,b,E12", "1_0,a,E11"] {
        assert_eq!(schema(rows).map(|it| it.lines().last().map(str::to_owned)), None, "{rows}");
    }
    assert!(schema("1,\"a\r\nb\",c\u{85}d").unwrap().contains("(1, 'a\r\nb', 'c\u{85}d')"));
}

#[test]
fn a_vocabulary_with_a_stray_quote_or_line_break_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("CONCEPT.csv");
    for text in ["concept_id,concept_code\n1, \"E11\"\n", "concept_code\nE\"11\"\n", "concept_code\nE\r11\n"]
    {
        fs::write(&file, text).unwrap();
        assert!(made_from(&file).is_none(), "{text}");
    }
}

#[test]
fn the_numbers_of_a_vocabulary_are_not_compared_as_texts() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("STRENGTH.csv");
    let rows = "100,100,100,100,\n20,20,20,2.5e-3,\n";
    fs::write(&file, format!("concept_id_1,concept_id_2,box_size,amount_value,numerator_value\n{rows}"))
        .unwrap();
    let schema = made_from(&file).unwrap();
    trefoil_schema::Schema::parse(&schema, 1).unwrap();
    let mut postgres = Postgres::start().unwrap();
    postgres.load(&schema).unwrap();
    let sql = "SELECT 1 FROM strength
               WHERE concept_id_1 < '100' AND concept_id_2 < '100' AND box_size < '100' AND amount_value = '0.0025'";
    assert_eq!(postgres.run(sql).unwrap().unwrap().rows.len(), 1);
}
