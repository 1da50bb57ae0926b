//! The catalog's tables and their rows.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::LazyLock;

use postgres_types::Type;
use trefoil_schema as schema;

use super::value::{Row, Value};
use super::{Question, Result, casts};
use crate::settings::Settings;
use crate::{answer, types};

/// Where PostgreSQL begins to number a user's tables.
const FIRST_OID: i64 = 16_384;
const HEAP_OID: i64 = 2;
/// The name and the OID of each schema that has tables.
pub const PUBLIC: (&str, i64) = ("public", 2200);
pub const TEMPORARY: (&str, i64) = ("pg_temp_1", FIRST_OID - 1);
/// For one question. A step is a row that is looked at, or 64 bytes that are made.
const MAX_STEPS: usize = 5_000_000;
/// A type's modifier packs a length, or a precision and a scale, and then adds this.
pub const MODIFIER_BASE: i64 = 4;

static FIXED: LazyLock<BTreeMap<&str, Stored>> =
    LazyLock::new(|| include_str!("catalogs.txt").split("\n\n").skip(1).map(Stored::parse).collect());

#[derive(Clone)]
pub struct Stored {
    pub oid: i64,
    pub columns: Vec<(String, Type)>,
    defaults: Vec<Value>,
    pub rows: Vec<Row>,
}

impl Stored {
    fn parse(definition: &'static str) -> (&'static str, Stored) {
        const SOUND: &str = "catalogs.txt is well formed";
        let mut parts = definition.split('+').map(str::split_whitespace);
        let mut words = parts.next().expect(SOUND);
        let (name, oid) = words.next().zip(words.next().and_then(|oid| oid.parse().ok())).expect(SOUND);
        let column = |word: &str| {
            let (name, rest) = word.split_once(':').expect(SOUND);
            let (ty, default) =
                rest.split_once('=').map_or((rest, None), |(ty, default)| (ty, Some(default)));
            let ty = types::named(ty).expect(SOUND);
            let default = default.map(|text| casts::read_plain(text, &ty).expect(SOUND));
            ((name.to_owned(), ty), Value::from(default))
        };
        let (columns, defaults) = words.map(column).unzip();
        let mut table = Stored { oid, columns, defaults, rows: Vec::new() };
        for row in parts {
            let cell = |word: &'static str| {
                let (name, text) = word.split_once('=')?;
                Some((name, casts::read_plain(text, &table.columns[table.place_of(name)].1)?))
            };
            table.add(row.map(cell).collect::<Option<Vec<_>>>().expect(SOUND));
        }
        (name, table)
    }

    fn place_of(&self, column: &str) -> usize {
        self.columns.iter().position(|(name, _)| name == column).expect("the catalog has the column")
    }

    fn add<'a>(&mut self, cells: impl IntoIterator<Item = (&'a str, Value)>) {
        let mut row = self.defaults.clone();
        cells.into_iter().for_each(|(column, value)| row[self.place_of(column)] = value);
        self.rows.push(row.into());
    }
}

/// It is made for each question, since another connection may have changed the views.
pub struct Contents {
    pub tables: BTreeMap<&'static str, Stored>,
    pub settings: Settings,
    steps: Cell<usize>,
}

struct Attribute<'a> {
    name: &'a str,
    ty: Type,
    length: Option<i64>,
    /// The precision and the scale.
    digits: Option<(i64, i64)>,
    is_required: bool,
}

impl Attribute<'_> {
    fn of(column: &schema::Column) -> Attribute<'_> {
        let (ty, length, digits) = match column.ty {
            schema::Type::Boolean => (Type::BOOL, None, None),
            schema::Type::SmallInt => (Type::INT2, None, None),
            schema::Type::Integer => (Type::INT4, None, None),
            schema::Type::BigInt => (Type::INT8, None, None),
            schema::Type::Decimal { precision, scale } => {
                (Type::NUMERIC, None, Some((precision.into(), scale.into())))
            }
            schema::Type::Date => (Type::DATE, None, None),
            schema::Type::Timestamp => (Type::TIMESTAMP, None, None),
            schema::Type::Text { bytes } if column.is_padded => (Type::BPCHAR, Some(bytes as i64), None),
            schema::Type::Text { bytes } => (Type::VARCHAR, Some(bytes as i64), None),
        };
        Attribute { name: &column.name, ty, length, digits, is_required: !column.nullable }
    }
}

impl Contents {
    pub fn new(Question { schema, views, settings, .. }: Question) -> Contents {
        let mut contents = Contents { tables: FIXED.clone(), settings, steps: Cell::new(0) };
        for table in schema.all_tables() {
            contents.add("pg_tables", [("tablename", table.name.as_str().into())]);
            contents.add_relation(
                PUBLIC,
                &table.name,
                false,
                table.columns.iter().map(Attribute::of).collect(),
            );
        }
        if views.iter().any(|view| view.is_temporary) {
            contents.add("pg_namespace", [("nspname", TEMPORARY.0.into()), ("oid", TEMPORARY.1.into())]);
            contents.add("information_schema.schemata", cells([("schema_name", TEMPORARY.0)]));
        }
        for view in &views {
            let columns = view.columns.iter().map(|it| Attribute {
                name: &it.name,
                ty: answer::type_of(it.kind),
                length: None,
                digits: None,
                is_required: false,
            });
            let (name, schema) = (view.name.as_str(), if view.is_temporary { TEMPORARY } else { PUBLIC });
            match view.table {
                Some(_) => contents.add("pg_tables", cells([("schemaname", schema.0), ("tablename", name)])),
                None => {
                    let names = cells([("schemaname", schema.0), ("viewname", name)]);
                    contents.add("pg_views", names.chain([("definition", view.query().into())]))
                }
            }
            contents.add_relation(schema, name, view.table.is_none(), columns.collect());
        }
        for (name, value) in contents.settings.all() {
            contents.add("pg_settings", [("name", name.into()), ("setting", value.into())]);
        }
        contents
    }

    fn add<'a>(&mut self, table: &str, cells: impl IntoIterator<Item = (&'a str, Value)>) {
        self.tables.get_mut(table).expect("the catalog has the table").add(cells);
    }

    fn add_relation(&mut self, schema: (&str, i64), name: &str, is_view: bool, columns: Vec<Attribute<'_>>) {
        let oid = FIRST_OID + self.tables["pg_class"].rows.len() as i64;
        let (persistence, of_table) =
            if schema == TEMPORARY { ("t", "LOCAL TEMPORARY") } else { ("p", "BASE TABLE") };
        let (kind, in_words, method, identity) =
            if is_view { ("v", "VIEW", 0, "n") } else { ("r", of_table, HEAP_OID, "d") };
        let numbers =
            [("oid", oid), ("relnamespace", schema.1), ("relam", method), ("relnatts", columns.len() as i64)];
        let texts = [
            ("relname", name),
            ("relkind", kind),
            ("relpersistence", persistence),
            ("relreplident", identity),
        ];
        self.add("pg_class", cells(numbers).chain(cells(texts)));
        self.add(
            "information_schema.tables",
            cells([("table_schema", schema.0), ("table_name", name), ("table_type", in_words)]),
        );
        for (column, number) in columns.iter().zip(1..) {
            self.add_attribute(oid, number, column);
            self.add_column([schema.0, name], number, column);
        }
    }

    fn add_attribute(&mut self, table: i64, number: i64, column: &Attribute<'_>) {
        let ty = i64::from(column.ty.oid());
        let packed = column.length.or(column.digits.map(|(precision, scale)| (precision << 16) + scale));
        let modifier = packed.map_or(-1, |packed| packed + MODIFIER_BASE);
        let numbers = [("attrelid", table), ("attnum", number), ("atttypid", ty), ("atttypmod", modifier)];
        let of_type = ["attlen", "attbyval", "attalign", "attstorage", "attcollation"]
            .map(|name| (name, self.find("pg_type", ("oid", &ty.into()), &name.replacen("att", "typ", 1))));
        let own = [("attname", column.name.into()), ("attnotnull", column.is_required.into())];
        self.add("pg_attribute", cells(numbers).chain(cells(of_type)).chain(own));
    }

    fn add_column(&mut self, [schema, table]: [&str; 2], number: i64, column: &Attribute<'_>) {
        let (radix, (precision, scale)) = match column.ty {
            Type::INT2 => (Some(2), (Some(16), Some(0))),
            Type::INT4 => (Some(2), (Some(32), Some(0))),
            Type::INT8 => (Some(2), (Some(64), Some(0))),
            Type::FLOAT8 => (Some(2), (Some(53), None)),
            Type::NUMERIC => (Some(10), column.digits.unzip()),
            _ => Default::default(),
        };
        let time_digits = [(Type::DATE, 0), (Type::TIMESTAMP, 6)].into_iter().find(|it| it.0 == column.ty);
        let numbers = [
            ("ordinal_position", Some(number)),
            ("character_maximum_length", column.length),
            ("character_octet_length", column.length.map(|length| 4 * length)),
            ("numeric_precision", precision),
            ("numeric_precision_radix", radix),
            ("numeric_scale", scale),
            ("datetime_precision", time_digits.map(|it| it.1)),
        ];
        let texts = [
            ("table_schema", schema),
            ("table_name", table),
            ("column_name", column.name),
            ("is_nullable", if column.is_required { "NO" } else { "YES" }),
            ("data_type", &types::spelling(&column.ty)),
            ("udt_name", column.ty.name()),
            ("dtd_identifier", &number.to_string()),
        ];
        self.add("information_schema.columns", cells(numbers).chain(cells(texts)));
    }

    /// The `wanted` column of the first row of a `table` that has this key.
    pub fn find(&self, table: &str, (column, key): (&str, &Value), wanted: &str) -> Option<Value> {
        let table = &self.tables[table];
        let place = table.place_of(column);
        table.rows.iter().find(|row| row[place] == *key).map(|row| row[table.place_of(wanted)].clone())
    }

    /// Whether the session has anything in its temporary schema.
    pub fn has_temporary(&self) -> bool {
        self.find("pg_namespace", ("oid", &TEMPORARY.1.into()), "oid").is_some()
    }

    /// A recursive query may have no end.
    pub fn spend(&self, steps: usize) -> Result<()> {
        self.steps.set(self.steps.get().saturating_add(steps));
        super::refuse_if(self.steps.get() > MAX_STEPS, "it takes too long")
    }

    pub fn spend_bytes(&self, bytes: usize) -> Result<()> {
        self.spend(bytes / 64)
    }
}

fn cells<const N: usize>(cells: [(&str, impl Into<Value>); N]) -> impl Iterator<Item = (&str, Value)> {
    cells.into_iter().map(|(column, value)| (column, value.into()))
}
