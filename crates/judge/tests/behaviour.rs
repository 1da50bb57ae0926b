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

/// See journal/bugs/W200.
#[test]
#[should_panic(expected = "PostgreSQL says integer out of range")]
fn known_issue_an_overflow_in_a_row_gets_its_exact_answer() {
    with_one_row().judged("SELECT n * n FROM t").unwrap_err();
}

/// See journal/bugs/W200.
#[test]
#[should_panic(expected = "PostgreSQL says division by zero")]
fn known_issue_a_quotient_of_a_constant_column_waits_for_a_row() {
    with_one_row().judged("WITH p AS (SELECT 0 AS k) SELECT 1 / k FROM t, p WHERE n < 0").unwrap_err();
}

/// See journal/bugs/B5360.
#[test_case::test_matrix([0, 1, 2], 3)]
fn a_frame_of_months_follows_the_calendar(part: usize, parts: usize) {
    let mut database = Database::new().unwrap();
    let days =
        ["01-28", "01-29", "01-30", "01-31", "02-01", "02-28", "03-01", "03-28", "03-29", "03-31", "04-30"];
    let days = [2020, 2021].into_iter().flat_map(|year| days.map(|day| format!("DATE '{year}-{day}'")));
    let days = days.chain(["DATE '2020-02-29'", "DATE '2020-02-29'", "NULL", "NULL"].map(String::from));
    let rows = Vec::from_iter(days.zip(1..).map(|(day, n)| format!("({n}, {day})"))).join(", ");
    for sql in ["CREATE TABLE t (n INT, d DATE)".to_owned(), format!("INSERT INTO t VALUES {rows}")] {
        database.run(&sql).unwrap();
    }
    for (value, frame) in [
        ("AVG(n)", "d RANGE INTERVAL '1 year' PRECEDING"),
        ("FIRST_VALUE(d)", "d RANGE INTERVAL '1 year' PRECEDING"),
        ("COUNT(*)", "d RANGE INTERVAL '1 month' PRECEDING"),
        ("COUNT(*)", "d DESC RANGE INTERVAL '1 month 2 days' PRECEDING"),
        ("COUNT(*)", "d NULLS FIRST RANGE BETWEEN INTERVAL '11 months' FOLLOWING AND UNBOUNDED FOLLOWING"),
        ("COUNT(*)", "d RANGE BETWEEN INTERVAL '1 year' PRECEDING AND INTERVAL '1 year' FOLLOWING"),
        ("COUNT(*)", "d::timestamp DESC RANGE BETWEEN CURRENT ROW AND INTERVAL '2 months' FOLLOWING"),
        ("COUNT(*)", "d RANGE BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '1 month' FOLLOWING"),
    ]
    .into_iter()
    .skip(part)
    .step_by(parts)
    {
        let sql = format!("SELECT n, {value} OVER (ORDER BY {frame}) FROM t");
        database.judged(&sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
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

/// PostgreSQL has no `ARG_MIN`, and sorts an array for it. Of rows that tie, the least value counts.
#[test]
fn a_value_that_is_picked_from_a_group_is_postgresql_s() {
    let mut database = Database::new().unwrap();
    let mut choices = trefoil_judge::Choices::random(1);
    let columns: [&[&str]; 5] = [
        &["1", "2", "3", "4", "5", "6", "NULL"],
        &["0", "1", "-2", "NULL"],
        &["'a'", "'B'", "''", "NULL"],
        &["DATE '2020-01-01'", "DATE '2021-03-01'", "DATE '1999-01-01'", "NULL"],
        &["0.50", "1.25", "NULL"],
    ];
    let rows = Vec::from_iter(
        (0..40).map(|_| format!("({})", columns.map(|it| it[choices.below(it.len())]).join(", "))),
    );
    database.run("CREATE TABLE t (k INT, n SMALLINT, s VARCHAR(2), d DATE, x DECIMAL(4, 2))").unwrap();
    database.run(&format!("INSERT INTO t VALUES {}, (7, NULL, NULL, NULL, NULL)", rows.join(", "))).unwrap();
    let shapes = [
        "SELECT k, PICK, COUNT(*) FROM t GROUP BY k ORDER BY k",
        "SELECT PICK FROM t",
        "SELECT PICK FROM t WHERE k > 9",
        "SELECT k, s, PICK FROM t GROUP BY k, s ORDER BY k, s",
        "SELECT o, (SELECT PICK FROM t WHERE k = o) FROM (SELECT DISTINCT k + 1 AS o FROM t) u ORDER BY o",
    ];
    let values = ["n", "s", "d", "x", "n > 0", "6 / n"];
    for (shape, value) in shapes.iter().flat_map(|shape| values.map(|value| (shape, value))) {
        let filter = if value.contains('/') || choices.below(2) == 0 { "n <> 0" } else { "TRUE" };
        let (measure, (name, order)) =
            (values[choices.below(4)], [("MIN", "ASC"), ("MAX", "DESC")][choices.below(2)]);
        let mode = format!("MODE() WITHIN GROUP (ORDER BY {value} {order}) FILTER (WHERE {filter})");
        database.judged(&shape.replace("PICK", &mode)).unwrap();

        let ours = shape.replace("PICK", &format!("ARG_{name}({value}, {measure}) FILTER (WHERE {filter})"));
        let known = format!("CASE WHEN {filter} THEN ({value}) IS NOT NULL AND {measure} IS NOT NULL END");
        let theirs =
            format!("(ARRAY_AGG({value} ORDER BY {measure} {order}, {value}) FILTER (WHERE {known}))[1]");
        let answer = database.postgres.run(&shape.replace("PICK", &theirs)).unwrap().unwrap();
        assert_eq!(answer.difference(&database.query(&ours).unwrap().rows, true), None, "{ours}");
    }
    for refused in [
        "SELECT MODE() WITHIN GROUP (ORDER BY n) FROM t GROUP BY ROLLUP (k)",
        "SELECT MODE(n) FROM t",
        "SELECT MODE(k) WITHIN GROUP (ORDER BY n) FROM t",
        "SELECT ARG_MIN(n, d) OVER () FROM t",
        "SELECT ARG_MIN(n) FROM t",
    ] {
        database.judged(refused).unwrap_err();
    }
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
    corners,
    front_end,
    functions,
    order,
    types,
    aggregates,
    dates,
    errors,
    joins,
    misread,
    names,
    numbers,
    public,
    real,
    rejected,
    rules,
    sets,
    slips,
    unreached,
    subqueries,
    text,
    windows,
    everyday,
    padding_and_intervals
);
