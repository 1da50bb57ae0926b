//! A small stored table among another table's rows and padding, and queries over it.

use std::collections::BTreeMap;

use rand::prelude::*;
use trefoil_gates::{Circuit, plain};
use trefoil_ingest::Timeline;
use trefoil_operators::{DataError, Faults, Finished, Page, Table, finish};
use trefoil_schema::{Column, Datum, Domain, Schema};
use trefoil_sql::{ColumnId, ColumnIds, Field, Type};

use crate::plain::{Cell, Row};

const DDL: &str = "
    CREATE TABLE t (
        id INTEGER NOT NULL CHECK (id BETWEEN 0 AND 255),
        tiny SMALLINT CHECK (tiny BETWEEN -2 AND 3),
        year SMALLINT NOT NULL CHECK (year BETWEEN 1900 AND 2155),
        sparse SMALLINT CHECK (sparse IN (-7, 10, 20, 1000)),
        medium INTEGER CHECK (medium BETWEEN 1 AND 100000),
        big BIGINT,
        money DECIMAL(7, 2),
        rate DECIMAL(2, 1) NOT NULL CHECK (rate BETWEEN 0 AND 1),
        flag BOOLEAN,
        day DATE NOT NULL CHECK (day BETWEEN DATE '1990-01-01' AND DATE '2069-12-31'),
        near DATE CHECK (near BETWEEN DATE '1899-12-01' AND DATE '1901-03-31'),
        any_day DATE,
        kind VARCHAR(3) CHECK (kind IN ('', 'a', 'ab', 'Ab ', 'é')),
        code VARCHAR(7) NOT NULL,
        note VARCHAR(3)
    );
    CREATE TABLE other (id INTEGER NOT NULL CHECK (id BETWEEN 0 AND 255), a BIGINT, b BIGINT, c BIGINT, d BIGINT, e BIGINT);
    CREATE INDEX t_by_id ON t (id);
    CREATE INDEX other_by_id ON other (id);";

pub const CHARACTERS: [char; 8] = ['a', 'a', 'b', 'A', ' ', 'é', '€', '😀'];

pub struct World {
    pub random: StdRng,
    pub ids: ColumnIds,
    /// The first is different in every row.
    pub columns: Vec<ColumnId>,
    pub rows: Vec<Row>,
    schema: Schema,
    timeline: Timeline,
}

/// Runs `case` on many worlds, on all cores. `SEEDS=first..end` in the environment picks others.
pub fn for_each_world(count: u64, case: impl Fn(&mut World) + Sync) {
    let chosen = std::env::var("SEEDS").ok().and_then(|seeds| {
        let (first, end) = seeds.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
    });
    let (seeds, threads) =
        (chosen.unwrap_or(0..count), std::thread::available_parallelism().map_or(1, usize::from).min(8));
    std::thread::scope(|scope| {
        for thread in 0..threads {
            let (seeds, case) = (seeds.clone().skip(thread).step_by(threads), &case);
            scope.spawn(move || {
                for seed in seeds {
                    let attempt = std::panic::AssertUnwindSafe(|| case(&mut World::new(seed)));
                    assert!(
                        std::panic::catch_unwind(attempt).is_ok(),
                        "replay with SEEDS={seed}..{}",
                        seed + 1
                    );
                }
            });
        }
    });
}

impl World {
    pub fn new(seed: u64) -> World {
        let mut random = StdRng::seed_from_u64(seed);
        let schema = Schema::parse(DDL, 1).unwrap();
        let counts = [*[0, 1, 3, 12, 40, 40].choose(&mut random).unwrap(), 5];
        let mut table = |table: usize| -> Vec<Vec<Datum>> {
            let others = &schema.tables[table].columns[1..];
            let row = |id| {
                [Datum::Integer(id)]
                    .into_iter()
                    .chain(others.iter().map(|column| datum(&mut random, column)))
                    .collect()
            };
            (0..counts[table]).map(row).collect()
        };
        let tables = [table(0), table(1)];
        let timeline =
            Timeline::from_rows(&schema, &tables, 2, *[4, 16, 64].choose(&mut random).unwrap()).unwrap();
        let mut ids = ColumnIds::default();
        let columns: Vec<ColumnId> =
            schema.tables[0].columns.iter().map(|column| ids.fresh(type_of(column))).collect();
        let row = |row: &Vec<Datum>| {
            columns.iter().copied().zip(row.iter().map(Cell::of)).collect::<BTreeMap<_, _>>()
        };
        let rows = tables[0].iter().map(row).collect();
        World { random, ids, columns, rows, schema, timeline }
    }

    pub fn column(&self, name: &str) -> ColumnId {
        self.columns[self.schema.tables[0].column_number(name).unwrap()]
    }

    /// The opened planes of the `shown` columns of the table that `query` makes.
    pub fn open(
        &self,
        shown: &[ColumnId],
        page: Page<'_>,
        query: impl FnOnce(&mut Circuit, &mut Faults, Table) -> Option<Table>,
    ) -> Option<(Finished, Vec<trefoil_bits::Plane>)> {
        let (mut c, mut faults) = (Circuit::new(), Faults::default());
        let columns: Vec<_> = self.columns.iter().copied().zip(0..).collect();
        let table = Table::stored(&mut c, &self.schema, &self.timeline.sizes, 0, &columns);
        let table = query(&mut c, &mut faults, table)?;
        let field = |&column: &ColumnId| Field { name: "x".into(), column, declared: None };
        let finished =
            finish(&mut c, &faults, &table, &shown.iter().map(field).collect::<Vec<_>>(), page, None);
        let graph = c.finish(&[(finished.shape, finished.wires.clone())]);
        let planes = plain::evaluate(&graph, |table_group, plane, chunk| {
            self.timeline.plane(table_group, plane, chunk)
        });
        Some((finished, planes.into_iter().next()?))
    }

    /// [`World::open`], decoded.
    pub fn answer(
        &self,
        shown: &[ColumnId],
        page: Page<'_>,
        query: impl FnOnce(&mut Circuit, &mut Faults, Table) -> Option<Table>,
    ) -> Option<Result<Vec<Vec<Cell>>, DataError>> {
        let (finished, planes) = self.open(shown, page, query)?;
        let rows = finished.layout.decode(&planes);
        Some(rows.map(|rows| rows.rows.iter().map(|row| row.iter().map(Cell::of).collect()).collect()))
    }
}

fn type_of(column: &Column) -> Type {
    match column.ty {
        trefoil_schema::Type::Boolean => Type::Boolean,
        trefoil_schema::Type::Decimal { scale, .. } => Type::Decimal { scale },
        trefoil_schema::Type::Date => Type::Date,
        trefoil_schema::Type::Text { .. } => Type::Text,
        _ => Type::Integer,
    }
}

/// A value of the column: often at an end of its domain, or near zero.
fn datum(random: &mut StdRng, column: &Column) -> Datum {
    let ordinal = match &column.domain {
        _ if column.nullable && random.random_ratio(1, 6) => return Datum::Null,
        Domain::Strings(strings) => return Datum::Text(strings.choose(random).unwrap().clone()),
        Domain::Text { bytes } => return Datum::Text(text(random, *bytes)),
        Domain::Ordinals(list) => *list.choose(random).unwrap(),
        &Domain::Range { min, max } => match random.random_range(0..8) {
            0 => min,
            1 => max,
            2 | 3 => random.random_range(-9..70).clamp(min, max),
            _ => random.random_range(min..=max),
        },
    };
    column.ty.datum(ordinal).unwrap()
}

pub fn text(random: &mut StdRng, max_bytes: usize) -> String {
    let mut text: String =
        (0..random.random_range(0..=max_bytes)).map(|_| CHARACTERS.choose(random).unwrap()).collect();
    while text.len() > max_bytes {
        text.pop();
    }
    text
}
