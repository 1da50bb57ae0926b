//! A schema that changes at random, always in ways that stored rows can follow, and the rows that it should then hold.
//!
//! The test of schema changes on a real network uses this file too.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use trefoil_schema::{Column, Datum, Definition, Domain, HOSPITAL_COLUMN, Schema, Table};

/// Columns of one name have one kind of value in all tables, so that tables can come to share an index.
const SHARED_NAMES: [&str; 5] = ["person", "day", "code", "note", "amount"];
const NUMBER_TYPES: [&str; 5] = ["SMALLINT", "INTEGER", "BIGINT", "DECIMAL(22, 1)", "DECIMAL(26, 3)"];
const MAX_TABLES: usize = 5;
const MAX_COLUMNS: usize = 9;
/// A code is so long at most, and free text a little longer.
const CODE_BYTES: usize = 3;
const MAX_TEXT_BYTES: usize = 9;

#[derive(Clone)]
pub struct Evolution {
    tables: Vec<TableModel>,
    hospitals: u32,
    /// The rows of a public table.
    labels: usize,
    /// The comment that declares the patient, once a change has needed one.
    patient: String,
}

#[derive(Clone)]
struct TableModel {
    name: String,
    columns: Vec<ColumnModel>,
    index: Vec<String>,
}

#[derive(Clone)]
struct ColumnModel {
    name: String,
    nullable: bool,
    values: Values,
}

#[derive(Clone)]
enum Values {
    Hospital,
    /// With a place in [`NUMBER_TYPES`].
    Numbers {
        ty: usize,
        min: i32,
        max: i32,
        is_listed: bool,
    },
    Days {
        min: i32,
        max: i32,
        has_time: bool,
    },
    Codes(BTreeSet<String>),
    Text(usize),
}

/// A row by its columns' names, so that it means the same under every later schema.
pub type Row = BTreeMap<String, Datum>;

impl Evolution {
    pub fn new(rng: &mut StdRng) -> Evolution {
        let mut tables: Vec<TableModel> = (0..2).map(|number| TableModel::new(rng, number)).collect();
        tables[0].index = vec!["person".into()];
        tables[1].index = vec!["person".into(), "day".into()];
        Evolution { tables, hospitals: 2, labels: 1, patient: String::new() }
    }

    pub fn definition(&self) -> Definition {
        let labels: Vec<String> = (0..self.labels).map(|number| format!("({number})")).collect();
        let public = format!("CREATE TABLE labels (n INT); INSERT INTO labels VALUES {};", labels.join(", "));
        let ddl = self.tables.iter().map(TableModel::ddl).chain([public, self.patient.clone()]).collect();
        Definition { ddl, hospitals: self.hospitals, capacities: Vec::new() }
    }

    /// Makes from one to three changes. Those that give no schema, as an index may not, are drawn again.
    /// So are those after which no patient could withdraw.
    pub fn advance(&mut self, rng: &mut StdRng) {
        loop {
            let mut next = self.clone();
            (0..rng.random_range(1..=3)).for_each(|_| next.change(rng));
            if next.definition() != self.definition() && next.definition().parse().is_ok() {
                let refusal = self.definition().changes_to(&next.definition()).err();
                let refusal = refusal.map(|it| it.to_string()).unwrap_or_default();
                if let Some(advice) = refusal.split("; add ").nth(1) {
                    next.patient = advice.split(';').take(1).collect();
                }
                match self.definition().changes_to(&next.definition()) {
                    Err(refusal) if refusal.to_string().contains("no list of patients") => {}
                    _ => return *self = next,
                }
            }
        }
    }

    fn change(&mut self, rng: &mut StdRng) {
        let count = self.tables.len();
        let (place, other) = (rng.random_range(0..count), rng.random_range(0..count));
        match rng.random_range(0..20) {
            0 if count < MAX_TABLES => self.tables.insert(place, TableModel::new(rng, count)),
            1 => self.tables.swap(place, other),
            2 => self.hospitals = (self.hospitals + rng.random_range(1..=3)).min(20),
            3 => self.labels += 1,
            4 => {
                let name = self.tables[place].columns.choose(rng).unwrap().name.clone();
                let columns = self.tables.iter_mut().flat_map(|table| &mut table.columns);
                columns.filter(|column| column.name == name).for_each(|column| column.values.retype());
            }
            _ => self.tables[place].change(rng),
        }
    }
}

impl TableModel {
    fn new(rng: &mut StdRng, number: usize) -> TableModel {
        let column = |name: &str| ColumnModel::new(rng, name.into(), name);
        let mut columns: Vec<ColumnModel> = SHARED_NAMES.into_iter().map(column).collect();
        columns.push(ColumnModel { name: HOSPITAL_COLUMN.into(), nullable: false, values: Values::Hospital });
        TableModel { name: format!("t{number}"), columns, index: Vec::new() }
    }

    fn change(&mut self, rng: &mut StdRng) {
        let count = self.columns.len();
        match rng.random_range(0..15) {
            0..2 if count < MAX_COLUMNS => {
                let kind = SHARED_NAMES.choose(rng).unwrap();
                let column =
                    ColumnModel { nullable: true, ..ColumnModel::new(rng, format!("{kind}{count}"), kind) };
                self.columns.insert(rng.random_range(0..=count), column);
            }
            2 => self.columns.choose_mut(rng).unwrap().nullable = true,
            3 => self.columns.swap(rng.random_range(0..count), rng.random_range(0..count)),
            4 => {
                let length = rng.random_range(0..=2);
                self.index = self.columns.sample(rng, length).map(|column| column.name.clone()).collect();
            }
            5..8 => {
                let usual: [&[&str]; 4] =
                    [&["person"], &["person", "day"], &["code", "day"], &["day", "code"]];
                self.index = usual.choose(rng).unwrap().iter().map(|&name| name.into()).collect();
            }
            _ => self.columns.choose_mut(rng).unwrap().values.widen(rng),
        }
    }

    fn ddl(&self) -> String {
        let columns: Vec<String> = self.columns.iter().map(ColumnModel::ddl).collect();
        let table = format!("CREATE TABLE {} (\n  {}\n);\n", self.name, columns.join(",\n  "));
        match self.index.is_empty() {
            true => table,
            false => format!("{table}CREATE INDEX ON {} ({});\n", self.name, self.index.join(", ")),
        }
    }
}

impl ColumnModel {
    fn new(rng: &mut StdRng, name: String, kind: &str) -> ColumnModel {
        let (min, span) = (rng.random_range(-3..10), rng.random_range(0..12));
        let values = match kind {
            "day" => {
                Values::Days { min: 18_000 + 90 * min, max: 18_000 + 90 * (min + span), has_time: false }
            }
            "code" => Values::Codes((0..=span / 3).map(|_| code(rng)).collect()),
            "note" => Values::Text(rng.random_range(1..=3)),
            _ => Values::Numbers { ty: 0, min, max: min + span, is_listed: rng.random_bool(0.3) },
        };
        ColumnModel { name, nullable: rng.random_bool(0.3), values }
    }

    fn ddl(&self) -> String {
        let (name, null) = (&self.name, if self.nullable { "" } else { " NOT NULL" });
        let (ty, check) = match &self.values {
            Values::Hospital => return format!("{name} SMALLINT{null}"),
            Values::Text(bytes) => return format!("{name} VARCHAR({bytes}){null}"),
            Values::Numbers { ty, min, max, is_listed: true } => {
                let list: Vec<String> = (*min..=*max).map(|number| number.to_string()).collect();
                (NUMBER_TYPES[*ty].to_owned(), format!("IN ({})", list.join(", ")))
            }
            Values::Numbers { ty, min, max, .. } => {
                (NUMBER_TYPES[*ty].into(), format!("BETWEEN {min} AND {max}"))
            }
            Values::Days { min, max, has_time } => {
                let [first, last] = [*min, *max].map(Datum::Date);
                (
                    if *has_time { "TIMESTAMP" } else { "DATE" }.into(),
                    format!("BETWEEN '{first}' AND '{last}'"),
                )
            }
            Values::Codes(codes) => {
                let list: Vec<String> = codes.iter().map(|code| format!("'{code}'")).collect();
                (format!("VARCHAR({CODE_BYTES})"), format!("IN ({})", list.join(", ")))
            }
        };
        format!("{name} {ty}{null} CHECK ({name} {check})")
    }
}

impl Values {
    fn widen(&mut self, rng: &mut StdRng) {
        let far = rng.random_bool(0.15);
        match self {
            Values::Hospital => {}
            Values::Numbers { is_listed, .. } if *is_listed && far => *is_listed = false,
            Values::Numbers { min, max, is_listed, .. } => {
                let most = if *is_listed { 3 } else { 300 };
                (*min, *max) = (*min - rng.random_range(0..most), *max + rng.random_range(0..most));
            }
            // Over more than 256 years a date is stored without its year.
            Values::Days { max, .. } if far => *max += 60_000,
            Values::Days { min, max, .. } => {
                (*min, *max) = (*min - rng.random_range(0..500), *max + rng.random_range(0..500));
            }
            Values::Codes(_) if far => *self = Values::Text(CODE_BYTES),
            Values::Codes(codes) => codes.extend((0..*[1, 1, 2, 30].choose(rng).unwrap()).map(|_| code(rng))),
            Values::Text(bytes) => *bytes = (*bytes + 1).min(MAX_TEXT_BYTES),
        }
    }

    fn retype(&mut self) {
        match self {
            Values::Numbers { ty, .. } => *ty = (*ty + 1).min(NUMBER_TYPES.len() - 1),
            Values::Days { has_time, .. } => *has_time = true,
            _ => {}
        }
    }
}

fn code(rng: &mut StdRng) -> String {
    (0..rng.random_range(1..=CODE_BYTES)).map(|_| rng.random_range('a'..='e')).collect()
}

/// A row that the hospital could send.
pub fn random_row(rng: &mut StdRng, table: &Table, hospital: u32) -> Row {
    table.columns.iter().map(|column| (column.name.clone(), random_value(rng, column, hospital))).collect()
}

/// Mostly the ends of the domain, so that rows tie and flipped bits leave it.
pub fn random_value(rng: &mut StdRng, column: &Column, hospital: u32) -> Datum {
    let ordinal = match &column.domain {
        _ if column.name == HOSPITAL_COLUMN => hospital.into(),
        _ if column.nullable && rng.random_bool(0.2) => return Datum::Null,
        &Domain::Range { min, max } => *[min, max, rng.random_range(min..=max)].choose(rng).unwrap(),
        Domain::Ordinals(ordinals) => *ordinals.choose(rng).unwrap(),
        Domain::Strings(strings) => return Datum::Text(strings.choose(rng).unwrap().clone()),
        &Domain::Text { bytes } => {
            let text = ["", "a", "é", "a€😀", "same up to 12", "same up to 13"].choose(rng).unwrap();
            return Datum::Text(text[..text.floor_char_boundary(bytes)].to_owned());
        }
    };
    column.ty.datum(ordinal).unwrap()
}

/// A row's values as `schema` has them: NULL in the columns that came later, and of today's types.
pub fn values_under(schema: &Schema, table: &str, row: &Row) -> Vec<Datum> {
    let value = |column: &Column| match row.get(&column.name) {
        None | Some(Datum::Null) => Datum::Null,
        Some(Datum::Text(text)) => Datum::Text(text.clone()),
        Some(other) => column.ty.datum(column.ty.ordinal(other).unwrap()).unwrap(),
    };
    schema.table(table).unwrap().columns.iter().map(value).collect()
}
