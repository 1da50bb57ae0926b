//! What `CREATE INDEX` asks for. A table's first index gives the order of its rows, and each further one asks the
//! merge for some [derived structures](crate::DerivedStructure).

use serde::{Deserialize, Serialize};
use sqlparser::ast::{CreateIndex, DateTimeField, Expr};

use crate::ddl::column_number;
use crate::{Column, Rule, Table, TableLayout};

/// A list or a range with fewer values is counted cheaply as it lies.
const MIN_CATEGORY_VALUES: u128 = 5;
/// With more, even a count by the column gains from an order.
const MAX_CATEGORY_VALUES: u128 = 128;
/// Each plane that an order copies costs a merge about 30 gates a row.
const MAX_DEFAULT_COPIES: usize = 48;
/// The widest column that a stored condition can test.
const MAX_CONDITION_BITS: usize = 120;

/// An index after a table's first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Index {
    /// What stands between its brackets.
    pub text: String,
    pub kind: IndexKind,
}

/// What an index makes cheap. Numbers are those of the table's columns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum IndexKind {
    /// Tests of a column against constants.
    Column(usize),
    /// Those, and counts by the column, with sums of the `included` columns.
    Order { column: usize, included: Vec<usize> },
    /// The least and the greatest of each of these columns among the rows of a key.
    WithinKey(Vec<usize>),
    /// `EXTRACT(part FROM column)`.
    DatePart { column: usize, part: DatePart },
    /// A condition that compares one column with constants.
    Condition(Rule),
    /// All work on the rows that pass such a condition, as far as it reads these columns.
    Partial { condition: Rule, columns: Vec<usize> },
}

/// A part of a date that can be stored. The year always is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DatePart {
    Month,
    DayOfWeek,
}

impl DatePart {
    /// The number of its values.
    pub fn values(self) -> usize {
        match self {
            DatePart::Month => 12,
            DatePart::DayOfWeek => 7,
        }
    }

    pub(crate) fn bits(self) -> usize {
        trefoil_bits::bits_for(self.values() as u128 - 1)
    }
}

/// Adds an index to its table.
pub(crate) fn declare(create: &CreateIndex, table: &mut Table) -> Result<(), String> {
    let parts: Vec<&Expr> = create.columns.iter().map(|part| unwrapped(&part.column.expr)).collect();
    match (&create.predicate, &parts[..]) {
        (Some(condition), columns) => return declare_partial(unwrapped(condition), columns, create, table),
        (None, [condition, columns @ ..]) if !columns.is_empty() && is_condition(condition) => {
            return declare_partial(condition, columns, create, table);
        }
        _ => {}
    }
    let kind = match parts[..] {
        [expression] if !matches!(expression, Expr::Identifier(_)) => of_expression(expression, table)?,
        _ => {
            let mut columns: Vec<usize> = Vec::new();
            for part in &parts {
                let column = column_in(part, table)?;
                columns.extend((!columns.contains(&column)).then_some(column));
            }
            if table.key_column.is_none() {
                (table.key_column, table.order_column) = (columns.first().copied(), columns.get(1).copied());
                return Ok(());
            }
            // An earlier release took no notice of these, so a definition that it recorded may name any.
            columns.extend(create.include.iter().filter_map(|name| column_number(name, table).ok()));
            of_columns(&columns, table)
        }
    };
    let included = create.include.iter().map(ToString::to_string);
    let text = parts.iter().map(ToString::to_string).chain(included).collect::<Vec<_>>().join(", ");
    table.indexes.push(Index { text, kind });
    Ok(())
}

/// Adds an index with a `WHERE`. DuckDB refuses those, so an index that begins with the condition means the same.
fn declare_partial(
    condition: &Expr,
    parts: &[&Expr],
    create: &CreateIndex,
    table: &mut Table,
) -> Result<(), String> {
    if table.order_column.is_none() {
        return Err("a partial index needs an earlier index of its table, on a key and a date".to_owned());
    }
    let IndexKind::Condition(condition) = of_expression(condition, table)? else {
        return Err("the WHERE of an index must be a condition".to_owned());
    };
    let included = create.include.iter().map(|name| column_number(name, table));
    let columns: Vec<usize> =
        parts.iter().map(|part| column_in(part, table)).chain(included).collect::<Result<_, _>>()?;
    let names: Vec<String> = columns.iter().map(|&column| quoted(&table.columns[column].name)).collect();
    let text = format!("({}), {}", condition.text, names.join(", "));
    table.indexes.push(Index { text, kind: IndexKind::Partial { condition, columns } });
    Ok(())
}

fn is_condition(expr: &Expr) -> bool {
    use sqlparser::ast::BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    match expr {
        Expr::BinaryOp { op, .. } => matches!(op, And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq),
        _ => matches!(
            expr,
            Expr::Between { .. } | Expr::InList { .. } | Expr::Like { .. } | Expr::UnaryOp { .. }
        ),
    }
}

fn of_columns(columns: &[usize], table: &Table) -> IndexKind {
    let is_payload = |column: &usize| ![table.key_column, table.order_column].contains(&Some(*column));
    match *columns {
        [column] if Some(column) != table.key_column => IndexKind::Column(column),
        [column, ref others @ ..] if Some(column) != table.key_column => {
            let included = others.iter().copied().filter(|&other| Some(other) != table.key_column);
            IndexKind::Order { column, included: included.collect() }
        }
        _ => IndexKind::WithinKey(columns.iter().copied().filter(is_payload).collect()),
    }
}

fn of_expression(expression: &Expr, table: &Table) -> Result<IndexKind, String> {
    if table.key_column.is_none() {
        return Err("a table's first index gives the order of its rows, and must be on columns".to_owned());
    }
    if let Expr::Extract { field, expr, .. } = expression {
        let column = column_in(expr, table)?;
        let part = match field {
            DateTimeField::Month | DateTimeField::Quarter => DatePart::Month,
            DateTimeField::Dow => DatePart::DayOfWeek,
            _ => {
                return Err(
                    "of a date, MONTH, QUARTER and DOW can be indexed; the year needs no index".to_owned()
                );
            }
        };
        if crate::layout::stored_years(&table.columns[column]).is_none() {
            return Err(format!("{expr} must be a DATE that a CHECK keeps within 256 years"));
        }
        return Ok(IndexKind::DatePart { column, part });
    }
    let rule = Rule::parse(expression, table).ok().filter(Rule::tests_one_column).ok_or(
        "an indexed expression must be EXTRACT(part FROM column), or compare one column with constants by =, <, >, \
         BETWEEN, IN and LIKE 'prefix%', joined by AND, OR and NOT",
    )?;
    if table.columns[rule.column].encoding.bits() > MAX_CONDITION_BITS {
        return Err(format!(
            "only a column of up to {} bytes can be tested by an index",
            MAX_CONDITION_BITS / 8
        ));
    }
    Ok(IndexKind::Condition(rule))
}

fn unwrapped(expr: &Expr) -> &Expr {
    if let Expr::Nested(inner) = expr { unwrapped(inner) } else { expr }
}

pub(crate) fn column_in(expr: &Expr, table: &Table) -> Result<usize, String> {
    match expr {
        Expr::Identifier(ident) => column_number(ident, table),
        other => {
            Err(format!("a column is needed here, not `{other}`; an expression takes an index of its own"))
        }
    }
}

/// The indexes of a table group's tables, the [default ones](default_indexes) included.
pub(crate) fn of_table_group<'a>(
    tables: &[Table],
    members: &'a [TableLayout],
) -> Vec<(&'a TableLayout, IndexKind)> {
    let declared = members.iter().flat_map(|member| {
        tables[member.table].indexes.iter().map(move |index| (member, index.kind.clone()))
    });
    let defaults = default_indexes(tables, members).into_iter().map(|(member, index)| (member, index.kind));
    declared.chain(defaults).collect()
}

/// The indexes of a timeline that declares no order of its own. One is on the first column of a dated table that is
/// declared to hold a short list of codes, with that table's amounts. The other is on the first that is declared to
/// hold many. So a column that is added at the end of a table displaces neither.
pub(crate) fn default_indexes<'a>(
    tables: &[Table],
    members: &'a [TableLayout],
) -> Vec<(&'a TableLayout, Index)> {
    let mut declared = members.iter().flat_map(|member| &tables[member.table].indexes);
    if declared.any(|index| matches!(index.kind, IndexKind::Order { .. })) {
        return Vec::new();
    }
    let dated = || members.iter().filter(|member| tables[member.table].order_column.is_some());
    let by_code = dated().find_map(|member| {
        let table = &tables[member.table];
        let is_code = |column: &Column| column.is_code() && column.domain.values() > MAX_CATEGORY_VALUES;
        Some((
            member,
            order_by(table, table.payload_columns().find(|&it| is_code(&table.columns[it]))?, Vec::new()),
        ))
    });
    let by_category = dated().find_map(|member| {
        let (table, amounts) = (&tables[member.table], amounts(&tables[member.table]));
        let category = table.payload_columns().find(|&it| is_category(&table.columns[it]))?;
        (!amounts.is_empty()).then(|| (member, order_by(table, category, amounts)))
    });
    by_code.into_iter().chain(by_category).collect()
}

fn order_by(table: &Table, column: usize, included: Vec<usize>) -> Index {
    let others = if included.is_empty() { table.key_column.as_slice() } else { &included };
    let names: Vec<String> =
        [column].iter().chain(others).map(|&it| quoted(&table.columns[it].name)).collect();
    Index { text: names.join(", "), kind: IndexKind::Order { column, included } }
}

/// A name as DDL has to spell it.
pub fn quoted(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_');
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn is_category(column: &Column) -> bool {
    column.is_code()
        && column.domain.is_listed()
        && (MIN_CATEGORY_VALUES..=MAX_CATEGORY_VALUES).contains(&column.domain.values())
}

/// The first amounts of a table.
fn amounts(table: &Table) -> Vec<usize> {
    let (mut amounts, mut planes) = (Vec::new(), 0);
    for number in table.payload_columns().filter(|&number| table.columns[number].is_amount()) {
        let own = table.columns[number].encoding.bits() + usize::from(table.columns[number].nullable);
        if planes + own <= MAX_DEFAULT_COPIES {
            amounts.push(number);
            planes += own;
        }
    }
    amounts
}
