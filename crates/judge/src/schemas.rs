//! Random schemas. They have Tidewater's names, so that one generator writes the queries of all, but other types,
//! domains, indexes and caps, and a Boolean and a timestamp in each table.

use crate::choices::Choices;
use crate::data::pool;

const KEYS: &[&str] = &[
    "BIGINT",
    "INTEGER CHECK (@ BETWEEN -1 AND 9000)",
    "SMALLINT CHECK (@ IN (-1, 1, 2, 7))",
    "SMALLINT CHECK (@ = 1)",
    "DECIMAL(22, 2)",
    "VARCHAR(3)",
    "CHAR(3)",
    "VARCHAR(2) CHECK (@ IN ('1', '0', '-1', '10'))",
];
const INTEGERS: &[&str] = &[
    "INTEGER CHECK (@ BETWEEN 0 AND 2200)",
    "INTEGER CHECK (@ BETWEEN -40 AND 40)",
    "INTEGER CHECK (@ BETWEEN -9 AND -2)",
    "INTEGER CHECK (@ IN (#, -7, 100))",
    "INTEGER CHECK (@ IN (#))",
    "SMALLINT",
    "BIGINT CHECK (@ BETWEEN -5000000000 AND 5000000000)",
    "DECIMAL(4, 0)",
];
const DECIMALS: &[&str] = &[
    "DECIMAL(9, 2)",
    "DECIMAL(12, 6)",
    "DECIMAL(3, 3)",
    "DECIMAL(6, 2) CHECK (@ IN (50.01, -0.05, 1000))",
    "DECIMAL(4, 2) CHECK (@ = 50.5)",
    "DECIMAL(5, 1) CHECK (@ BETWEEN -60 AND -0.5)",
];
const DATES: &[&str] = &[
    "DATE CHECK (@ BETWEEN DATE '1990-01-01' AND DATE '2069-12-31')",
    "DATE CHECK (@ BETWEEN DATE '1899-12-31' AND DATE '2020-03-01')",
    "DATE CHECK (@ BETWEEN DATE '2020-01-01' AND DATE '2020-01-31')",
    "DATE CHECK (@ IN (DATE '2020-01-01', DATE '2020-01-31', DATE '2020-02-29', DATE '1969-12-31'))",
    "DATE CHECK (@ = DATE '2020-01-31')",
    "DATE",
];
const TEXTS: &[&str] = &[
    "VARCHAR(8)",
    "VARCHAR(8) CHECK (@ IN ('#', '', 'a ', 'Z'))",
    "VARCHAR(8) CHECK (@ = '#')",
    "VARCHAR(1)",
    "CHAR(8)",
    "CHAR(8) CHECK (@ IN ('#', 'Z'))",
];
const BOOLEANS: &[&str] = &["BOOLEAN", "BOOLEAN", "BOOLEAN CHECK (@ = true)"];
const TIMESTAMPS: &[&str] = &[
    "TIMESTAMP CHECK (@ BETWEEN TIMESTAMP '1969-12-31 23:59:59.5' AND TIMESTAMP '2021-01-01')",
    "TIMESTAMP",
];

/// A column's name, and the types that it may have.
type Candidates = (&'static str, &'static [&'static str]);

/// Each table's name, and its columns after the patient and the hospital.
const TABLES: [(&str, &[Candidates]); 3] = [
    (
        "patients",
        &[
            ("death_date", DATES),
            ("birth_year", INTEGERS),
            ("sex", TEXTS),
            ("race", TEXTS),
            ("zip3", INTEGERS),
        ],
    ),
    (
        "encounters",
        &[
            ("admit_date", DATES),
            ("encounter_id", INTEGERS),
            ("length_of_stay", INTEGERS),
            ("enc_type", TEXTS),
            ("dx_group", INTEGERS),
            ("dx_code", TEXTS),
            ("provider_id", INTEGERS),
            ("charge", DECIMALS),
        ],
    ),
    (
        "medications",
        &[
            ("start_date", DATES),
            ("encounter_id", INTEGERS),
            ("drug_id", INTEGERS),
            ("days_supply", INTEGERS),
        ],
    ),
];

/// The DDL with this seed. Its indexes come last.
pub fn random_schema(seed: u64) -> String {
    let choices = &mut Choices::random(seed);
    let key = choices.pick(KEYS);
    // A CHAR(n) beside another kind of text is refused, so a schema has only one kind.
    let text = choices.pick(&["VARCHAR", "VARCHAR", "VARCHAR", "CHAR"]);
    let is_other_text = |ty: &&str| ty.contains("CHAR") && !ty.starts_with(text);
    // Tables that are kept together are ordered by columns of like types.
    let order =
        choices.pick(&[DATES, DATES, DATES, DATES, DATES, INTEGERS, TEXTS, DECIMALS, BOOLEANS, TIMESTAMPS]);
    let (mut tables, mut indexes) = (String::new(), String::new());
    for (table, own) in TABLES {
        let others = [own, &[("is_checked", BOOLEANS), ("recorded_at", TIMESTAMPS)]].concat();
        let mut columns =
            vec![column("patient_id", key, choices), "hospital_id SMALLINT NOT NULL".to_owned()];
        for (name, types) in &others {
            let types: Vec<_> = types.iter().copied().filter(|ty| !is_other_text(ty)).collect();
            columns.push(column(name, choices.pick(&types), choices));
        }
        tables += &format!("CREATE TABLE {table} (\n    {});\n", columns.join(",\n    "));
        let fitting: Vec<_> = others.iter().filter(|(_, types)| *types == order).collect();
        let second = match choices.weighted(&[14, 4, 1]) {
            0 if !fitting.is_empty() => format!(", {}", choices.pick(&fitting).0),
            0 | 1 => String::new(),
            _ => continue,
        };
        // The judge's bounds are exact whatever the share is.
        let is_listed =
            |name: &&str| columns.iter().any(|it| it.starts_with(&format!("{name} VARCHAR(8) CHECK")));
        let capped = own.iter().map(|it| it.0).filter(is_listed).find(|name| !second.ends_with(name));
        tables.extend(capped.map(|name| {
            format!("COMMENT ON TABLE {table} IS 'trefoil: cap {name} (''{}'' 50%)';\n", pool(name)[0])
        }));
        indexes += &format!("CREATE INDEX {table}_by_patient ON {table} (patient_id{second});\n");
    }
    tables + &indexes
}

/// In `ty`, `@` stands for the column and `#` for its likeliest value.
fn column(name: &str, ty: &str, choices: &mut Choices) -> String {
    let ty = ty.replace('@', name).replace('#', pool(name)[0]);
    format!("{name} {ty}{}", choices.pick(&[" NOT NULL", ""]))
}
