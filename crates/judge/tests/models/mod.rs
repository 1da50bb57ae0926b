//! Models on plain bits, judged by R.

mod against_r;
mod attacks;
mod disclosure;
mod edges;
mod exact;
mod study;

use std::path::Path;
use std::process::Command;

use trefoil_judge::{Data, Plain};
use trefoil_schema::{Datum, Schema};

/// A term, its estimate and its standard error. A NULL is not a number.
type Term = (String, f64, f64);

/// One table, from lines of values between commas.
fn engine(ddl: &str, lines: impl IntoIterator<Item = String>) -> Plain {
    let schema = Schema::parse(ddl, 1).unwrap();
    let datum =
        |(text, column): (&str, &trefoil_schema::Column)| match (text, trefoil_sql::Type::of(column.ty)) {
            ("", _) => Datum::Null,
            (_, trefoil_sql::Type::Boolean) => Datum::Boolean(text == "TRUE"),
            (_, trefoil_sql::Type::Text) => Datum::Text(text.to_owned()),
            (_, trefoil_sql::Type::Decimal { scale }) => Datum::Decimal {
                units: format!("{text}e{scale}").parse::<f64>().unwrap().round() as i128,
                scale,
            },
            _ => Datum::Integer(text.parse().unwrap()),
        };
    let row = |line: String| line.split(',').zip(&schema.tables[0].columns).map(datum).collect();
    let rows = Vec::from_iter(lines.into_iter().map(row));
    let chunk_len = (rows.len() / 4).next_power_of_two().max(512);
    Plain::new(&schema, &Data { tables: vec![rows], padding: 1, chunk_len }).unwrap()
}

fn fit(engine: &Plain, text: &str) -> Result<Vec<Term>, String> {
    let number = |cell: &Option<String>| cell.as_ref().map_or(f64::NAN, |it| it.parse().unwrap());
    let rows = engine.run(text).map_err(|error| error.to_string())?.rows;
    Ok(rows.iter().map(|row| (row[0].clone().unwrap(), number(&row[1]), number(&row[2]))).collect())
}

/// The rows of a linear model, as a client prints them.
fn printed(engine: &Plain, text: &str) -> Result<Vec<Vec<Datum>>, String> {
    let (query, planes) = engine.open(text, &engine.options).map_err(|error| error.to_string())?;
    let mut table = query.result.decode(&planes).map_err(|error| error.to_string())?;
    trefoil_client::fit::add_tests(&mut table, trefoil_models::Family::Linear);
    Ok(table.rows)
}

/// Runs one of the scripts beside this file.
fn run_r(script: &str, folder: &Path, arguments: &[usize]) {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/models").join(script);
    let status =
        Command::new("Rscript").arg(script).arg(folder).args(arguments.iter().map(usize::to_string)).status();
    assert!(status.unwrap().success());
}

/// The terms that R has written, one to a line.
fn terms_of(text: &str) -> Vec<Term> {
    let term = |line: &str| {
        let cells = Vec::from_iter(line.split('\t'));
        let [estimate, error] = [1, 2].map(|at| cells[at].parse().unwrap_or(f64::NAN));
        (cells[0].to_owned(), estimate, error)
    };
    text.lines().map(term).collect()
}

/// The greatest difference, in standard errors, if the terms are the same.
fn distance(found: &[Term], expected: &[Term]) -> Result<f64, String> {
    let differences = found.iter().zip(expected).flat_map(|(a, b)| [(a.1 - b.1) / b.2, (a.2 - b.2) / b.2]);
    let greatest = differences.map(f64::abs).max_by(f64::total_cmp);
    let are_alike = found.iter().map(|term| &term.0).eq(expected.iter().map(|term| &term.0));
    greatest
        .filter(|&it| are_alike && it <= 1e-3)
        .ok_or(format!("{greatest:?} apart: {found:?} against {expected:?}"))
}

/// 600 patients, the first 20 of whom have so many `visits` in place of one. No column is a function of the others.
fn small_cohort(visits: usize) -> Plain {
    let ddl = "CREATE TABLE t (
        id BIGINT NOT NULL, k SMALLINT NOT NULL, x SMALLINT NOT NULL CHECK (x IN (0, 1)), y SMALLINT NOT NULL,
        age SMALLINT NOT NULL CHECK (age BETWEEN 0 AND 120), cost INTEGER NOT NULL
    ); CREATE INDEX ON t (id);";
    let row = |k: usize| {
        format!("{k},{k},{},{},{},{}", k % 2, usize::from(k % 7 < 2), 20 + k * k % 61, 100 + k * 37 % 101)
    };
    engine(ddl, (0..600).flat_map(|k| vec![row(k); if k < 20 { visits } else { 1 }]))
}

/// Checks that each text fails with the words beside it.
fn assert_errors(engine: &Plain, cases: &[(&str, &str)]) {
    use rayon::prelude::*;
    cases.par_iter().for_each(|(text, expected)| {
        let found = fit(engine, text);
        assert!(found.as_ref().is_err_and(|error| error.contains(expected)), "{text}: {found:?}");
    });
}
