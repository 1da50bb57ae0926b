//! The logical form in words, for `explain` and for the snapshots of rules.

use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, Scalar, WindowFunction};

use super::form::{Definition, Fold, Form, Kind, Row, Window};

/// Folds inside folds are written out to this depth.
const MAX_DEPTH: usize = 4;

/// Names the rows and columns of a form by those of the schema.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    pub form: &'a Form,
    pub schema: &'a Schema,
    pub table_group: usize,
}

impl Names<'_> {
    /// What it takes to make a column, if that is a step of its own.
    pub fn step(&self, definition: &Definition) -> Option<String> {
        Some(match definition {
            Definition::Fold(fold) => self.fold_step(fold),
            Definition::Window(window) => self.window_step(window),
            Definition::AcrossKeys(window) => {
                format!("{} over all values of {}", function_name(window), self.key())
            }
            Definition::Gap { window, bits, .. } => {
                format!("days to the neighbour in {}, up to {}", self.tables(window.row), 1_u128 << bits)
            }
            _ => return None,
        })
    }

    fn fold_step(&self, fold: &Fold) -> String {
        let what = match fold.kind {
            Kind::Exists => "any row".to_owned(),
            Kind::Total if fold.argument == Scalar::integer(1) => "count".to_owned(),
            Kind::CountTo(cap) => format!("count up to {cap}"),
            Kind::Total => format!("sum of {}", self.columns(&fold.argument)),
            Kind::Min => format!("least {}", self.columns(&fold.argument)),
            Kind::Max => format!("greatest {}", self.columns(&fold.argument)),
            Kind::First | Kind::Last => format!("carry {}", self.columns(&fold.argument)),
        };
        let rows: Vec<String> = fold.select.rows.iter().map(|&row| self.tables(row)).collect();
        if fold.select.rows.iter().all(|&row| self.form.is_of_any_key(row)) {
            return format!("{what} in {} that matches the row", rows.join(" and "));
        }
        let is_correlated = !self.form.free_in(&fold.select.filter).is_subset(&fold.select.rows);
        let by = if is_correlated { "that matches the row, by" } else { "by" };
        format!("{what} in {} {by} {}", rows.join(" and "), self.key())
    }

    fn window_step(&self, window: &Window) -> String {
        let partition = window.partition.iter().map(|value| self.columns(value));
        let partition: Vec<_> = [self.key().to_owned()].into_iter().chain(partition).collect();
        format!("{} in {} by {}", function_name(window), self.tables(window.row), partition.join(", "))
    }

    fn key(&self) -> &str {
        &self.schema.table_groups[self.table_group].name
    }

    /// The tables whose rows `row` ranges over.
    fn tables(&self, row: Row) -> String {
        let name = |column| match self.form.definition(column) {
            Definition::Tag { table, .. } => self.schema.tables[*table].name.clone(),
            Definition::Moved { from, .. } if self.form.is_pick(row) => {
                format!("one row of {}", self.tables(*from))
            }
            Definition::Moved { from, .. } => self.tables(*from),
            Definition::OfAnyKey { from, .. } => format!("all {}", self.tables(*from)),
            _ => "each key".to_owned(),
        };
        self.form.range(row).member.columns().into_iter().map(name).collect::<Vec<_>>().join(" or ")
    }

    fn columns(&self, scalar: &Scalar) -> String {
        let name = |column| match self.form.definition(column) {
            Definition::Stored { table, column, .. } => {
                self.schema.tables[*table].columns[*column].name.clone()
            }
            Definition::Date(_) => "date".to_owned(),
            Definition::Moved { value, .. } | Definition::OfAnyKey { value, .. } => self.columns(value),
            _ => "a derived value".to_owned(),
        };
        scalar.columns().into_iter().map(name).collect::<Vec<_>>().join(" and ")
    }

    /// An expression, with the definitions of its columns written out.
    pub fn expression(&self, scalar: &Scalar) -> String {
        self.expression_to(scalar, MAX_DEPTH)
    }

    fn expression_to(&self, scalar: &Scalar, depth: usize) -> String {
        with_names(scalar, |column| self.column(column, depth))
    }

    fn column(&self, column: ColumnId, depth: usize) -> String {
        let inner = |scalar: &Scalar| self.expression_to(scalar, depth - 1);
        let list = |scalars: &[Scalar]| scalars.iter().map(inner).collect::<Vec<_>>().join(" AND ");
        match self.form.definition(column) {
            Definition::Key | Definition::Token => self.key().to_owned(),
            Definition::Date(row) => format!("{}.date", self.row(*row)),
            &Definition::Stored { row, table, column, .. } => {
                format!("{}.{}", self.row(row), self.schema.tables[table].columns[column].name)
            }
            Definition::Tag { row, .. } | Definition::Flag(row, _) => format!("{}.flag", self.row(*row)),
            Definition::Global(number) => format!("${number}"),
            _ if depth == 0 => "...".to_owned(),
            Definition::OfKey(value) => inner(value),
            Definition::Moved { row, value, .. } | Definition::OfAnyKey { row, value, .. } => {
                format!("{}[{}]", self.row(*row), inner(value))
            }
            Definition::Fold(Fold { select, kind, argument }) => {
                let rows: Vec<String> = select.rows.iter().map(|&row| self.row(row)).collect();
                let argument = if *kind == Kind::Exists { String::new() } else { inner(argument) + " of " };
                let colon = if select.filter.is_empty() { "" } else { ": " };
                format!("{kind:?}({argument}{}{colon}{})", rows.join(", "), list(&select.filter))
            }
            Definition::Window(window) | Definition::AcrossKeys(window) | Definition::Gap { window, .. } => {
                let arguments =
                    window.function.scalars().into_iter().take(1).map(|value| inner(value) + " of ");
                format!(
                    "{}({}{})",
                    function_name(window),
                    arguments.collect::<String>(),
                    self.row(window.row)
                )
            }
            Definition::AnyInBand(band) => {
                format!(
                    "AnyInBand({} in {} values from {})",
                    inner(&band.value),
                    band.width,
                    inner(&band.low)
                )
            }
        }
    }

    /// A row variable: its table, and its number.
    fn row(&self, row: Row) -> String {
        let tables = self.tables(row);
        format!("{}{row}", tables.rsplit(' ').next().unwrap_or_default())
    }
}

fn function_name(window: &Window) -> &'static str {
    match &window.function {
        WindowFunction::RowNumber if window.cap == Some(2) => "first row",
        WindowFunction::RowNumber => "row number",
        WindowFunction::Rank | WindowFunction::DenseRank => "rank",
        WindowFunction::Tile { .. } => "tile",
        WindowFunction::Shift { .. } => "neighbouring row",
        WindowFunction::FirstValue(..) | WindowFunction::LastValue(..) => "end of a frame",
        WindowFunction::Aggregate(..) => "running aggregate",
        WindowFunction::Adjustment(_) => unreachable!("no scan makes an adjustment"),
    }
}

/// An expression as text, with `name` in place of each column's number.
pub fn with_names(scalar: &Scalar, name: impl Fn(ColumnId) -> String) -> String {
    let columns: Vec<(String, ColumnId)> =
        scalar.columns().into_iter().map(|id| (id.to_string(), id)).collect();
    let text = scalar.to_string();
    let (mut named, mut rest) = (String::new(), text.as_str());
    while let Some(start) = rest.find('#') {
        let end = start + 1 + rest[start + 1..].bytes().take_while(u8::is_ascii_digit).count();
        let column = columns.iter().find(|(number, _)| *number == rest[start..end]);
        named += &rest[..start];
        named += &column.map_or(rest[start..end].to_owned(), |&(_, id)| name(id));
        rest = &rest[end..];
    }
    named + rest
}
