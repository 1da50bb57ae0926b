//! What SQL means here, kept in the sqllogictest files in behaviour/ and run on plain bits.
//!
//! PostgreSQL runs each query too. It must give the same rows, and an error must be its own as well, or a refusal.

use std::io::Error;
use std::path::Path;

use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};
use trefoil_judge::{Data, Plain, Postgres, Rows, Run, is_ordered, translation};
use trefoil_schema::{Datum, Schema};

/// Takes CREATE and INSERT statements as well as queries.
struct Database {
    ddl: String,
    inserts: Vec<(String, Rows)>,
    postgres: Postgres,
}

impl Database {
    fn new() -> Result<Database, Error> {
        Ok(Database {
            ddl: String::new(),
            inserts: Vec::new(),
            postgres: Postgres::start().map_err(Error::other)?,
        })
    }

    /// Trefoil's outcome, which has been compared with PostgreSQL's.
    fn judged(&mut self, sql: &str) -> anyhow::Result<Rows> {
        let outcome = self.query(sql);
        match (&outcome, self.postgres.run(sql).unwrap()) {
            (Ok(run), Ok(answer)) => {
                let columns =
                    answer.difference_in_columns(&run.columns).filter(|_| translation(sql).is_none());
                assert_eq!(columns.or_else(|| answer.difference(&run.rows, is_ordered(sql))), None, "{sql}");
            }
            (Ok(_), Err(error)) => panic!("PostgreSQL says {error}: {sql}"),
            (Err(error), Ok(_)) => assert!(error.to_string().contains("not supported"), "{error}: {sql}"),
            (Err(_), Err(_)) => {}
        }
        outcome.map(|run| run.rows)
    }

    fn query(&self, sql: &str) -> anyhow::Result<Run> {
        let schema = Schema::parse(&self.ddl, 18)?;
        let mut tables = vec![Vec::new(); schema.tables.len()];
        for (name, rows) in &self.inserts {
            let table = schema.table_number(name).unwrap();
            for row in rows {
                let cells = row.iter().zip(&schema.tables[table].columns);
                let cells = cells
                    .map(|(cell, column)| cell.as_ref().map_or(Datum::Null, |x| column.ty.parse(x).unwrap()));
                tables[table].push(cells.collect());
            }
        }
        Plain::new(&schema, &Data { tables, padding: 1, chunk_len: 8 })?.run(sql)
    }
}

impl DB for Database {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Error> {
        if sql.starts_with("CREATE") || sql.starts_with("INSERT") {
            self.postgres.execute(sql).map_err(Error::other)?;
        }
        // Rows that come in one statement with their table are part of the schema, and so public.
        if sql.starts_with("CREATE") {
            self.ddl += &format!("{sql};");
        } else if let Some((table, values)) =
            sql.strip_prefix("INSERT INTO ").and_then(|rest| rest.split_once(' '))
        {
            self.inserts.push((table.to_owned(), self.query(values).map_err(Error::other)?.rows));
        } else {
            let rows = self.judged(sql).map_err(Error::other)?;
            let rows: Vec<Vec<String>> =
                rows.into_iter().map(|row| row.into_iter().map(show).collect()).collect();
            return Ok(DBOutput::Rows {
                types: vec![DefaultColumnType::Any; rows.first().map_or(0, Vec::len)],
                rows,
            });
        }
        Ok(DBOutput::StatementComplete(0))
    }
}

fn show(cell: Option<String>) -> String {
    match cell {
        None => "NULL".to_owned(),
        Some(text) if text.is_empty() => "(empty)".to_owned(),
        Some(text) => text,
    }
}

fn with_one_row() -> Database {
    let mut database = Database::new().unwrap();
    for sql in ["CREATE TABLE t (n INT, s VARCHAR(8))", r"INSERT INTO t VALUES (70000, E'2020\t101')"] {
        database.run(sql).unwrap();
    }
    database
}

/// PostgreSQL skips the tab, and reads the month from another place.
#[test]
fn a_date_with_a_tab_among_its_digits_is_an_error() {
    let outcome = with_one_row().query("SELECT TO_DATE(s, 'YYYYMMDD') FROM t");
    assert_eq!(outcome.map(|run| run.rows).ok(), None);
}

/// See journal/bugs/W200. There is a query for each kind that it leaves open.
#[test]
#[should_panic(expected = "4 of 4 are answered")]
fn known_issue_some_queries_that_postgresql_rejects_are_answered() {
    let mut database = with_one_row();
    let rejected = [
        "SELECT n * n FROM t",
        "SELECT n::numeric(9, +1) FROM t",
        "SELECT NULL + 1 / 0",
        "SELECT 1 / k FROM (SELECT 0 AS k, n FROM t) u WHERE n < 0",
    ];
    for sql in rejected {
        assert!(database.postgres.run(sql).unwrap().is_err(), "PostgreSQL answers {sql}");
    }
    let answered = Vec::from_iter(rejected.iter().filter(|sql| database.query(sql).is_ok()));
    assert!(answered.is_empty(), "{} of {} are answered: {answered:#?}", answered.len(), rejected.len());
}

#[test]
fn a_full_join_on_an_inequality_alone_has_the_rows_of_its_two_halves() {
    let mut database = with_one_row();
    for test in ["a.n < b.n", "a.n <= b.n"] {
        let halves = format!(
            "SELECT a.n AS x, b.n AS y FROM t a LEFT JOIN t b ON {test}
             UNION ALL SELECT NULL, n FROM t b WHERE NOT EXISTS (SELECT 1 FROM t a WHERE {test}) ORDER BY 1"
        );
        let full = format!("SELECT a.n, b.n FROM t a FULL JOIN t b ON {test} ORDER BY 1");
        assert_eq!(database.query(&full).unwrap().rows, database.judged(&halves).unwrap());
    }
}

/// See journal/bugs/W394.
#[test]
fn postgresql_ignores_the_order_of_a_grouping_key_that_it_takes_for_constant() {
    let mut database = with_one_row();
    let groups = "SELECT 'a' AS k FROM t GROUP BY ROLLUP (k)";
    let (direct, nested) =
        (format!("{groups} ORDER BY k DESC"), format!("SELECT * FROM ({groups}) g ORDER BY k DESC"));
    let sorted = database.judged(&nested).unwrap();
    assert_eq!(sorted, [[None], [Some("a".to_owned())]]);
    assert_eq!(database.query(&direct).unwrap().rows, sorted);
    assert!(database.postgres.run(&direct).unwrap().unwrap().difference(&sorted, true).is_some());
}

/// See journal/bugs/W393.
#[test]
#[should_panic(expected = "4 of 4 are refused")]
fn known_issue_some_constants_are_errors_where_postgresql_answers() {
    let mut database = with_one_row();
    let answered = [
        "SELECT 1 FROM (SELECT 2147483647 + 1) u",
        "SELECT 1 FROM t WHERE n < 0 AND n > 1 / CASE WHEN n > 0 THEN 0 ELSE 0 END",
        "SELECT CASE WHEN n < 0 THEN TO_DATE('2020-02-30', 'YYYY-MM-DD') END FROM t",
        "SELECT CASE WHEN LN(1.0) <> 0 THEN (SELECT 1 / LN(1.0)) END",
    ];
    for sql in answered {
        assert!(database.postgres.run(sql).unwrap().is_ok(), "PostgreSQL rejects {sql}");
    }
    let refused = Vec::from_iter(answered.iter().filter(|sql| database.query(sql).is_err()));
    assert!(refused.is_empty(), "{} of {} are refused: {refused:#?}", refused.len(), answered.len());
}

/// See journal/bugs/B2427.
#[test]
#[should_panic(expected = "4 of 4 are refused")]
fn known_issue_some_forms_of_text_functions_are_refused() {
    let database = with_one_row();
    let forms = ["LEFT(s, -2)", "SPLIT_PART(s, '0', -1)", "TRIM(LEADING '2' FROM s)", "TRIM(LEADING FROM s)"];
    let refused =
        forms.iter().filter(|form| database.query(&format!("SELECT {form} FROM t")).is_err()).count();
    assert!(refused == 0, "{refused} of {} are refused", forms.len());
}

macro_rules! files {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(concat!("tests/behaviour/", stringify!($name), ".slt"));
            if let Err(error) = Runner::new(|| async { Database::new() }).run_file(file) {
                panic!("{}", error.display(false));
            }
        }
    )*};
}

files!(
    corners, front_end, functions, order, types, aggregates, dates, errors, joins, misread, names, numbers,
    public, real, rejected, rules, sets, slips, unreached, subqueries, text, windows, everyday
);
