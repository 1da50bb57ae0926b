//! All 22 TPC-H queries, on plain bits, give PostgreSQL's answers.

use std::sync::LazyLock;

use trefoil_judge::{Data, Plain, Postgres, tpch};
use trefoil_plan::{Options, Shuffles, SortOptions};
use trefoil_schema::{Column, Schema, Table};

/// 60,000 line items, with which every query has rows.
const SCALE: f64 = 0.01;

static ENGINE: LazyLock<Plain> = LazyLock::new(|| {
    let schema = Schema::parse(tpch::SCHEMA, 1).unwrap();
    let parse = |table: &Table, row: Vec<String>| {
        let cell = |(column, cell): (&Column, &String)| column.ty.parse(cell).unwrap();
        table.columns.iter().zip(&row).map(cell).collect()
    };
    let tables = schema.tables.iter().zip(tpch::tables(SCALE));
    let tables = tables.map(|(table, rows)| rows.map(|row| parse(table, row)).collect()).collect();
    Plain::new(&schema, &Data { tables, padding: 3, chunk_len: 1 << 13 }).unwrap()
});

fn equals_postgresql(number: usize) {
    let (folder, mut postgres) = (tempfile::tempdir().unwrap(), Postgres::start().unwrap());
    tpch::write_and_load(folder.path(), SCALE, &mut postgres).unwrap();
    let sql = tpch::query(number).unwrap();
    let wanted = postgres.run(&sql).unwrap().unwrap();
    assert!(!wanted.rows.is_empty());

    // No join here has more pairs than there are line items. The default would allow 16 times as many.
    for shuffles in [Shuffles::Never, Shuffles::Always] {
        let sort = SortOptions { join_rows: Some(1 << 16), shuffles, ..SortOptions::default() };
        let run = ENGINE.run_with(&sql, &Options { sort, ..Options::default() }).unwrap();
        assert_eq!(wanted.difference(&run.rows, true), None, "{shuffles:?}");
    }
}

macro_rules! queries {
    ($($name:ident = $number:literal),*) => {
        $(#[test] fn $name() { equals_postgresql($number) })*
    };
}

queries!(
    q01 = 1,
    q02 = 2,
    q03 = 3,
    q04 = 4,
    q05 = 5,
    q06 = 6,
    q07 = 7,
    q08 = 8,
    q09 = 9,
    q10 = 10,
    q11 = 11,
    q12 = 12,
    q13 = 13,
    q14 = 14,
    q15 = 15,
    q16 = 16,
    q17 = 17,
    q18 = 18,
    q19 = 19,
    q20 = 20,
    q21 = 21,
    q22 = 22
);
