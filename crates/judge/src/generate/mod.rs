//! Random queries on the Tidewater schema, each with exactly one right answer.
//!
//! Whatever SQL leaves open is kept out of the answer: rows that tie in a window's order or under a LIMIT
//! are alike in every column that is kept. Only [`Class::Failing`] divides by zero.

mod aggregates;
mod conditions;
mod functions;
mod shapes;
mod sources;
mod ties;
mod values;

use crate::choices::Choices;

/// Which queries to make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Class {
    /// Every join, subquery and window is on the patient.
    Cohort,
    /// Any keys, and the rest of SQL.
    General,
    /// Either kind, with a relation that has open ties and is read twice.
    Ties,
    /// Either kind, with divisors that are zero in a few rows.
    Failing,
    /// Either kind, on random schemas with columns of every type.
    Schemas,
    /// The shapes that the planner has rules for. A third of `ties`, `failing` and `schemas` are such too.
    Shapes,
    /// One of the shapes, by its name, and whether its expressions can fail.
    #[value(skip)]
    Shape(&'static str, bool),
}

impl Class {
    /// Whether its expressions can raise errors.
    pub(crate) fn can_fail(self) -> bool {
        matches!(self, Class::Failing | Class::Shape(_, true))
    }
}

/// One query.
pub fn query(choices: &mut Choices, class: Class) -> String {
    let general = class == Class::General || class != Class::Cohort && choices.chance(30);
    let mut generator = Generator {
        choices,
        general,
        can_fail: class.can_fail(),
        has_every_type: class == Class::Schemas,
        ctes: Vec::new(),
        names: 0,
        fuel: 0,
    };
    generator.fuel = generator.choices.weighted(&[1, 4, 6, 4, 2, 1]);
    let has_shape = class == Class::Shapes
        || !matches!(class, Class::Cohort | Class::General) && generator.choices.chance(33);
    let body = match class {
        Class::Ties => generator.read_twice(has_shape),
        Class::Shape(name, _) => format!("WITH {} {}", generator.shape("tables"), generator.shape(name)),
        _ if has_shape => generator.shape("query"),
        _ => generator.report(),
    };
    let ctes: Vec<_> =
        generator.ctes.iter().map(|cte| format!("{} AS ({})", cte.name, cte.table.sql)).collect();
    if ctes.is_empty() { body } else { format!("WITH {}\n{body}", ctes.join(",\n     ")) }
}

struct Generator<'a> {
    choices: &'a mut Choices,
    general: bool,
    can_fail: bool,
    has_every_type: bool,
    ctes: Vec<Cte>,
    /// How many names have been made up.
    names: usize,
    /// How many more joins, subqueries and derived tables the query may have.
    fuel: usize,
}

#[derive(Clone)]
struct Cte {
    name: String,
    table: Table,
}

/// A table's name or a query, and its columns. The first is the patient.
#[derive(Clone)]
struct Table {
    sql: String,
    columns: Vec<Value>,
}

/// An expression.
#[derive(Clone)]
struct Value {
    sql: String,
    kind: Kind,
    /// Values that it is likely to have.
    pool: &'static [&'static str],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Patient,
    Integer,
    Decimal,
    Date,
    Timestamp,
    Text,
    Boolean,
    /// Only ever shown, since PostgreSQL's rounding errors would change what a comparison says.
    Inexact,
}

/// The FROM and WHERE clauses of a query, and the columns of each table in them.
struct Block {
    sql: String,
    tables: Vec<Vec<Value>>,
}

const SMALL: &[&str] = &["1", "2", "0", "3", "7", "30"];

impl Value {
    fn new(sql: String, kind: Kind) -> Value {
        Value { sql, kind, pool: if kind == Kind::Date { crate::data::DAYS } else { SMALL } }
    }

    /// Another expression with the same kind of values.
    fn with(&self, sql: String) -> Value {
        Value { sql, ..*self }
    }
}

impl Block {
    fn columns(&self) -> Vec<Value> {
        self.tables.concat()
    }
}

fn list<'v>(values: impl IntoIterator<Item = &'v Value>) -> String {
    values.into_iter().map(|value| value.sql.as_str()).collect::<Vec<_>>().join(", ")
}

impl Generator<'_> {
    fn name(&mut self, prefix: &str) -> String {
        self.names += 1;
        format!("{prefix}{}", self.names)
    }

    /// Whether to add one more join, subquery or derived table.
    fn spend(&mut self, percent: usize) -> bool {
        let spent = self.fuel > 0 && self.choices.chance(percent);
        self.fuel -= usize::from(spent);
        spent
    }

    /// A weight for a choice that only general queries make.
    fn if_general(&self, weight: usize) -> usize {
        if self.general { weight } else { 0 }
    }

    /// The outermost query.
    fn report(&mut self) -> String {
        let block = self.block();
        let (columns, mut selected) = (block.columns(), Vec::new());
        let listing = self.choices.weighted(&[12, 1 + self.if_general(2), self.if_general(1)]);
        for _ in 0..self.choices.weighted(&[4, 5, 2, self.if_general(1)]) + usize::from(listing > 0) {
            selected.push(self.group_key(&columns));
        }
        let keys = selected.len();
        let mut tail = String::new();
        if listing == 0 {
            for _ in 0..=self.choices.weighted(&[5, 3, 1]) {
                selected.push(self.reported_aggregate(&block));
            }
            tail = self.group_by(&selected[..keys]);
            if self.choices.chance(12) {
                tail += &format!("\nHAVING {}", self.having(&columns));
            }
        }
        let items: Vec<_> =
            selected.iter().enumerate().map(|(place, x)| format!("{} AS r{place}", x.sql)).collect();
        let distinct = if listing == 1 { "DISTINCT " } else { "" };
        let mut sql = format!("SELECT {distinct}{}\n{}{tail}", items.join(", "), block.sql);
        // PostgreSQL 15 does not sort by a key that it takes for a constant, even where a grouping set makes it NULL.
        if tail.contains("GROUP BY ROLLUP") || tail.contains("GROUP BY CUBE") {
            sql = format!("SELECT * FROM ({sql}) grouped");
        }
        sql + &self.order_by(&selected)
    }

    fn group_by(&mut self, keys: &[Value]) -> String {
        let numbered = |prefix: &str, first: usize| {
            (first..first + keys.len()).map(|place| format!("{prefix}{place}")).collect::<Vec<_>>().join(", ")
        };
        let sets = self.if_general(1);
        match self.choices.weighted(&[4, 2, 1, sets, sets]) {
            _ if keys.is_empty() => String::new(),
            0 => format!("\nGROUP BY {}", numbered("", 1)),
            1 => format!("\nGROUP BY {}", list(keys)),
            2 => format!("\nGROUP BY {}", numbered("r", 0)),
            3 => format!("\nGROUP BY ROLLUP ({})", list(keys)),
            _ => format!("\nGROUP BY CUBE ({})", list(keys)),
        }
    }

    /// Orders by every column, so that rows which tie are alike.
    fn order_by(&mut self, selected: &[Value]) -> String {
        // ROLLUP can make two rows that differ only in a column that cannot be ordered by.
        let inexact = selected.iter().any(|value| value.kind == Kind::Inexact);
        let mut places: Vec<_> =
            (0..selected.len()).filter(|&place| selected[place].kind != Kind::Inexact).collect();
        if places.is_empty() || inexact && self.general || !self.choices.chance(70) {
            return String::new();
        }
        if self.choices.chance(30) {
            places.rotate_right(1);
        }
        let keys: Vec<_> =
            places.into_iter().map(|place| format!("{}{}", place + 1, self.direction())).collect();
        let limit = ["", " LIMIT 3", " LIMIT 1", " LIMIT 2 OFFSET 1", " LIMIT 100"]
            [self.choices.weighted(&[14, 2, 1, 1, 1])];
        format!("\nORDER BY {}{limit}", keys.join(", "))
    }

    fn direction(&mut self) -> &'static str {
        ["", " DESC", " NULLS FIRST", " DESC NULLS LAST"][self.choices.weighted(&[12, 5, 1, 1])]
    }
}
