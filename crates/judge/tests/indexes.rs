//! Each kind of index makes the queries cheaper that it is meant for, and changes no answer.

use trefoil_judge::{Data, Plain, SCHEMA};
use trefoil_plan::{Options, compile};
use trefoil_schema::{Schema, Sizes};

/// An index, and a query that should gain by it however it is spelled.
const CASES: [(&str, &str); 9] = [
    ("encounters (dx_code)", "SELECT COUNT(*) FROM encounters WHERE LEFT(dx_code, 3) IN ('E11', 'I10')"),
    ("encounters (provider_id)", "SELECT COUNT(*) FROM encounters WHERE provider_id BETWEEN 3 AND 70000"),
    ("patients (birth_year)", "SELECT COUNT(*) FROM patients WHERE birth_year IN (1950, 1961, 1980, 2001)"),
    ("encounters (hospital_id, charge)", "SELECT hospital_id, SUM(charge) FROM encounters GROUP BY 1 ORDER BY 1"),
    (
        "encounters (patient_id, charge)",
        "SELECT SUM(most), COUNT(most) FROM (SELECT MAX(charge) AS most FROM encounters GROUP BY patient_id) AS t",
    ),
    (
        "encounters ((EXTRACT(DOW FROM admit_date)))",
        "SELECT COUNT(*) FROM encounters WHERE EXTRACT(DOW FROM admit_date) IN (0, 6)",
    ),
    (
        "patients ((EXTRACT(MONTH FROM death_date)))",
        "SELECT EXTRACT(QUARTER FROM death_date), COUNT(*) FROM patients GROUP BY 1 ORDER BY 1",
    ),
    (
        "encounters ((dx_code LIKE 'E1%' OR dx_code IN ('I10', 'J45.909', 'too long a code')))",
        "SELECT COUNT(*) FROM encounters
         WHERE dx_code = 'I10' OR LEFT(dx_code, 2) = 'E1' OR dx_code = 'J45.909' OR dx_code = 'too long a code'",
    ),
    (
        "encounters ((dx_group NOT IN (1, 98, 99, 309, 530) AND dx_group < 400))",
        "SELECT COUNT(*) FROM encounters WHERE dx_group IN (1, 98, 99, 309) OR dx_group >= 400",
    ),
];

/// The workload's tables with their first indexes, and one more.
fn schema_with(index: &str) -> Schema {
    let (tables, _) = SCHEMA.split_once("-- Further indexes").unwrap();
    let statement = if index.is_empty() { String::new() } else { format!("CREATE INDEX ON {index};") };
    Schema::parse(&format!("{tables}{statement}"), 18).unwrap()
}

#[test]
fn an_index_makes_its_queries_cheaper() {
    for (index, sql) in CASES {
        let [without, with] = ["", index].map(|index| {
            let schema = schema_with(index);
            let sizes = Sizes::new(&schema, vec![30_000_000; 3]);
            compile(&schema, &sizes, sql, &Options::default()).unwrap().graph.cost().gates
        });
        assert!(with < without * 9 / 10, "{index}: {with} gates against {without}");
    }
}

#[test]
fn an_index_changes_no_answer() {
    let plain = schema_with("");
    for (index, _) in CASES {
        let indexed = schema_with(index);
        for data in (0..3).map(|seed| Data::hostile(&plain, seed, 2)) {
            let [without, with] = [&plain, &indexed].map(|schema| Plain::new(schema, &data).unwrap());
            for (_, sql) in CASES {
                assert_eq!(with.run(sql).unwrap().rows, without.run(sql).unwrap().rows, "{index}: {sql}");
            }
        }
    }
}

#[test]
fn an_unused_column_displaces_no_order() {
    let (tables, _) = SCHEMA.split_once("-- Further indexes").unwrap();
    let unused = "CHECK (charge >= 0), ward SMALLINT NOT NULL CHECK (ward BETWEEN 0 AND 4000)";
    let defaults = |ddl: &str| {
        let indexes = Schema::parse(ddl, 18).unwrap().default_indexes();
        indexes.into_iter().map(|(_, index)| index.text).collect::<Vec<_>>()
    };
    assert_eq!(defaults(tables), ["dx_group, patient_id", "enc_type, length_of_stay, charge"]);
    assert_eq!(defaults(&tables.replace("CHECK (charge >= 0)", unused)), defaults(tables));
}
