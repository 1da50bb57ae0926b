//! Small records of the Tidewater schema, made to catch a planner out: same-day ties, duplicates, NULLs,
//! missing and conflicting `patients` rows, one patient who fills many chunks, and empty tables.

use std::fmt::Write;

use trefoil_schema::{Column, Datum, Domain, Schema};

use crate::choices::Choices;

/// The schema that the generated data and queries are for.
pub const SCHEMA: &str = include_str!("../../../workload/schema.sql");

// The values that both the data and the queries draw on, so that conditions are often true.
const HOSPITALS: &[&str] = &["1", "2", "3", "18"];
const BIRTH_YEARS: &[&str] = &["1950", "1962", "1982", "1983", "2009", "2016", "1900", "2155"];
const SEXES: &[&str] = &["F", "M", "U"];
const RACES: &[&str] = &["white", "black", "asian", "multiple"];
const ZIPS: &[&str] = &["230", "231", "235", "0", "999"];
const STAYS: &[&str] = &["1", "0", "2", "7", "30", "1023"];
const TYPES: &[&str] = &["IP", "ED", "AV", "TH"];
const DIAGNOSES: &[&str] = &["3", "2", "6", "8", "9", "12", "5", "20", "1", "530"];
const CODES: &[&str] = &["E041", "E04", "D031", "E0412", "C022", "e04_%", "", " B1 ", "ZZZZZZZ"];
const PROVIDERS: &[&str] = &["1", "2", "3", "0", "1048575"];
const CHARGES: &[&str] = &["50.01", "50.50", "125.75", "0.00", "0.05", "1000.00", "9999999.99"];
const DRUGS: &[&str] = &["21", "14", "7", "28", "35", "1", "4095"];
const SUPPLIES: &[&str] = &["30", "7", "14", "90", "1", "365"];
const VISITS: &[&str] = &["1", "2", "3", "4", "5", "6", "7", "8", "9", "0", "1099511627775"];
/// Days that lie on and beside the edges of common windows from one another, of months, and of the domain.
pub(crate) const DAYS: &[&str] = &[
    "2020-01-01",
    "2020-01-31",
    "2020-01-02",
    "2020-01-08",
    "2020-02-01",
    "2019-12-31",
    "2020-01-07",
    "2020-01-16",
    "2020-02-29",
    "2020-03-01",
    "2020-03-31",
    "2020-04-01",
    "2020-12-31",
    "2021-01-01",
    "2019-01-01",
    "2021-02-28",
    "2022-06-15",
    "2023-07-04",
    "1990-01-01",
    "2069-12-31",
];
const TIMES: &[&str] = &[
    "2020-01-01 00:00:00",
    "2020-01-31 12:30:00",
    "2020-01-01 23:59:59.999999",
    "2020-02-29 00:00:01.5",
    "1969-12-31 23:59:59.5",
    "2020-01-02 00:00:00",
];
const PATIENTS: &[&str] = &[
    "1",
    "0",
    "-1",
    "2",
    "9223372036854775807",
    "-9223372036854775808",
    "4294967297",
    "7",
    "8",
    "9",
    "10",
    "11",
];

/// The rows of each table of a schema, and how they are to be stored.
#[derive(Clone)]
pub struct Data {
    pub tables: Vec<Vec<Vec<Datum>>>,
    /// Padding rows for each table.
    pub padding: usize,
    /// The rows in a chunk.
    pub chunk_len: usize,
}

impl Data {
    /// The data with this seed, for [`SCHEMA`]: some 80 rows, and as many again for other patients `scale - 1`
    /// times over. Plans depend on sizes, so larger data meets other rules.
    pub fn hostile(schema: &Schema, seed: u64, scale: usize) -> Data {
        Data::drawn_from(&usual_values, schema, seed, scale)
    }

    /// The same for a schema of [`crate::random_schema`].
    pub fn varied(schema: &Schema, seed: u64, scale: usize) -> Data {
        Data::drawn_from(&values_with_edges, schema, seed, scale)
    }

    fn drawn_from(values: &Values, schema: &Schema, seed: u64, scale: usize) -> Data {
        let choices = &mut Choices::random(seed);
        let tables = [12, 40, 24].into_iter().enumerate().map(|(table, usual)| {
            let count = [usual, usual / 2, 1, 0][choices.weighted(&[34, 4, 1, 1])];
            let count = count + choices.below(count / 4 + 1);
            let mut rows: Vec<Vec<Datum>> = Vec::new();
            for place in 0..count * scale {
                let repeated = !rows.is_empty() && choices.chance(8);
                let mut row = if repeated {
                    rows[choices.below(rows.len().min(64))].clone()
                } else {
                    row(values, schema, table, choices)
                };
                if let Datum::Integer(patient) = &mut row[0] {
                    let other = *patient ^ ((place / count) as i64) << 8;
                    if schema.tables[table].columns[0].domain.has_ordinal(other.into()) {
                        *patient = other;
                    }
                }
                rows.push(row);
            }
            rows
        });
        Data {
            tables: tables.collect(),
            padding: choices.pick(&[0, 1, 5]),
            chunk_len: choices.pick(&[8, 16, 32, 128]) * scale.next_power_of_two(),
        }
    }

    /// The statements that add the rows to the schema's tables.
    pub fn inserts(&self, schema: &Schema) -> String {
        let literal = |datum: &Datum| match datum {
            Datum::Null => "NULL".to_owned(),
            other => format!("'{}'", other.to_string().replace('\'', "''")),
        };
        let mut sql = String::new();
        for (table, rows) in schema.tables.iter().zip(&self.tables).filter(|(_, rows)| !rows.is_empty()) {
            let rows: Vec<_> =
                rows.iter().map(|row| row.iter().map(literal).collect::<Vec<_>>().join(", ")).collect();
            writeln!(sql, "INSERT INTO {} VALUES\n  ({});", table.name, rows.join("),\n  ("))
                .expect("text can grow");
        }
        sql
    }
}

type Values = dyn Fn(&Column) -> Vec<Datum>;

/// The values of the column's pool that it can hold.
fn usual_values(column: &Column) -> Vec<Datum> {
    let fitting = |datum: Datum| match &datum {
        Datum::Text(text) => column.domain.has_text(text).then_some(datum),
        _ => {
            column.ty.datum(column.ty.ordinal(&datum).filter(|&ordinal| column.domain.has_ordinal(ordinal))?)
        }
    };
    pool(&column.name).iter().filter_map(|text| fitting(column.ty.parse(text)?)).collect()
}

/// Those, and the values at the edges of its domain.
fn values_with_edges(column: &Column) -> Vec<Datum> {
    let numbers = |ordinals: &[i128]| ordinals.iter().filter_map(|&it| column.ty.datum(it)).collect();
    let edges: Vec<Datum> = match &column.domain {
        Domain::Range { min, max } => numbers(&[*min, *max, min.midpoint(*max), (-3).clamp(*min, *max)]),
        Domain::Ordinals(list) => numbers(list),
        Domain::Strings(list) => list.iter().cloned().map(Datum::Text).collect(),
        Domain::Text { .. } => {
            let texts = ["1 ", "", " ", "é", "a"].into_iter().filter(|text| column.domain.has_text(text));
            texts.map(|text| Datum::Text(text.to_owned())).collect()
        }
    };
    [usual_values(column), edges].concat()
}

fn row(values: &Values, schema: &Schema, table: usize, choices: &mut Choices) -> Vec<Datum> {
    let cells = schema.tables[table].columns.iter().map(|column| {
        let pool = values(column);
        if column.nullable && choices.chance(if column.name == "death_date" { 60 } else { 25 }) {
            return Datum::Null;
        }
        // Early values are the likelier. That also gives the first patient a long history.
        let weights: Vec<usize> = (0..pool.len()).map(|place| 120 / (place + 2)).collect();
        pool[choices.weighted(&weights)].clone()
    });
    cells.collect()
}

/// The values of a column.
pub(crate) fn pool(column: &str) -> &'static [&'static str] {
    match column {
        "patient_id" => PATIENTS,
        "hospital_id" => HOSPITALS,
        "birth_year" => BIRTH_YEARS,
        "sex" => SEXES,
        "race" => RACES,
        "zip3" => ZIPS,
        "encounter_id" => VISITS,
        "length_of_stay" => STAYS,
        "enc_type" => TYPES,
        "dx_group" => DIAGNOSES,
        "dx_code" => CODES,
        "provider_id" => PROVIDERS,
        "charge" => CHARGES,
        "drug_id" => DRUGS,
        "days_supply" => SUPPLIES,
        "is_checked" => &["true", "false"],
        "recorded_at" => TIMES,
        _ => DAYS,
    }
}
