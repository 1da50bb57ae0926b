//! The queries that first showed the bugs from W3 on, each on the rows that showed it. Those of W2 are in planner.rs.
//!
//! A file is a script for PostgreSQL. Each query must get its answer, unless a line before it says `-- refused`.

use trefoil_judge::{Data, Plain, Postgres, SCHEMA, is_ordered};
use trefoil_schema::{Column, Datum, Schema, Table};

fn statements(script: &str) -> impl Iterator<Item = &str> {
    script.split_terminator(";\n").map(str::trim)
}

fn is_query(statement: &str) -> bool {
    let first = statement.lines().find(|line| !line.starts_with("--")).unwrap();
    !first.starts_with("CREATE") && !first.starts_with("INSERT")
}

/// Both sides, once `script` has been run. Rows that go into `units` are part of the schema.
fn loaded(script: &str) -> (Plain, Postgres) {
    let mut postgres = Postgres::start().unwrap();
    let mut ddl = SCHEMA.to_owned();
    postgres.load(SCHEMA).unwrap();
    for statement in statements(script).filter(|statement| !is_query(statement)) {
        postgres.execute(statement).unwrap();
        if statement.contains("CREATE") || statement.contains("INTO units") {
            ddl += &format!("{statement};");
        }
    }
    let schema = Schema::parse(&ddl, 18).unwrap();
    let cell = |(cell, column): (Option<String>, &Column)| {
        cell.map_or(Datum::Null, |cell| column.ty.parse(&cell).unwrap())
    };
    let rows = |table: &Table| {
        let rows = postgres.run(&format!("TABLE {}", table.name)).unwrap().unwrap().rows;
        rows.into_iter().map(|row| row.into_iter().zip(&table.columns).map(cell).collect()).collect()
    };
    let data = Data { tables: schema.tables.iter().map(rows).collect(), padding: 0, chunk_len: 64 };
    (Plain::new(&schema, &data).unwrap(), postgres)
}

fn check(script: &str) {
    let (plain, mut postgres) = loaded(script);
    let mut failure = |sql: &str| match (plain.run(sql), postgres.run(sql).unwrap()) {
        (Ok(run), Ok(answer)) => answer
            .difference_in_columns(&run.columns)
            .or_else(|| answer.difference(&run.rows, is_ordered(sql))),
        (Ok(_), Err(error)) => Some(format!("PostgreSQL says {error}")),
        (Err(error), Ok(_)) => {
            let is_refused = sql.contains("-- refused") && error.to_string().contains("not supported");
            (!is_refused).then(|| error.to_string())
        }
        (Err(_), Err(_)) => None,
    };
    let queries = statements(script).filter(|statement| is_query(statement));
    let report: String = queries.filter_map(|sql| Some(format!("{}\n{sql}\n\n", failure(sql)?))).collect();
    assert!(report.is_empty(), "{report}");
}

#[test]
fn common() {
    check(concat!(include_str!("reproductions/rows.sql"), include_str!("reproductions/common.sql")));
}

macro_rules! files {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            check(include_str!(concat!("reproductions/", stringify!($name), ".sql")));
        }
    )*};
}

files!(w3, w5, w7, w9, w10, w11, w13, w14, w30, w1360);
