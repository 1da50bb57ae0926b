//! The rules for names and clauses that PostgreSQL has and SQLite lacks. `translate` has those for values.

use std::collections::HashSet;
use std::iter::repeat;
use std::ops::ControlFlow::{self, Break, Continue};

use sqlparser::ast::{
    Distinct, Expr, Function, GroupByExpr, JoinConstraint, JoinOperator, LimitClause, OrderByKind, Query,
    Select, SelectItem, TableFactor, Value, Visit, Visitor, visit_expressions_mut,
};

use super::scopes::{Ctes, sought};
use super::translate::last_part;
use super::types::{JSON, Type, Types, is_count};
use super::{TABLES, empty};

/// PostgreSQL's aggregates have one of these names, or end with `_agg`, or begin as one that ends with `_`.
const AGGREGATES: [&str; 21] = [
    "avg",
    "bit_and",
    "bit_or",
    "bit_xor",
    "bool_",
    "corr",
    "count",
    "covar_",
    "every",
    "max",
    "min",
    "mode",
    "percentile_",
    "regr_",
    "stddev",
    "stddev_",
    "sum",
    "var_",
    "variance",
    "xmlagg",
    "grouping",
];
/// Columns that only SQLite's tables have.
const HIDDEN: [&str; 3] = ["rowid", "_rowid_", "sql_name"];
const ABSENT: &str = include_str!("absent.txt");

/// Says what PostgreSQL would reject, or read otherwise.
pub fn check(query: &Query, types: &Types) -> ControlFlow<String> {
    let (mut aliases, mut ctes) = (Aliases::default(), Ctes::default());
    _ = query.visit(&mut aliases);
    _ = query.visit(&mut ctes);
    // SQLite lets any clause see the aliases of its own answer. And a catalog here lacks some columns, and has others.
    // Only a name that is found nowhere can be taken for an alias of the outermost answer.
    let mut inner = Aliases(HashSet::new(), query.body.as_select());
    _ = query.visit(&mut inner);
    let references = ctes.references(query);
    let outer = references.outer.iter().filter(|column| inner.0.contains(&sought(column)));
    let free = references.free.iter().filter(|column| aliases.0.contains(&sought(column)));
    if let Some(column) = outer.chain(free).chain(&references.shadowed).next() {
        return Break(format!("{column} in that place"));
    }
    query.visit(&mut Checker { types, aliases: aliases.0, ctes })
}

pub fn is_aggregate(call: &Function) -> bool {
    let name = last_part(&call.name);
    let is_known = |known: &&str| name == *known || known.ends_with('_') && name.starts_with(known);
    name.ends_with("_agg") || AGGREGATES.iter().any(is_known) || !call.within_group.is_empty()
}

/// Whether it has a row even if it reads none. It is sorted by the `order`.
pub fn has_total(select: &Select, order: &[&Expr]) -> bool {
    let is_set =
        |key: &Expr| matches!(key, Expr::Rollup(_) | Expr::Cube(_) | Expr::GroupingSets(_) | Expr::Tuple(_));
    match keys_of(select) {
        [] => {
            let mut values = select.projection.iter().filter_map(value_of).chain(order.iter().copied());
            select.having.is_some()
                || values.any(|value| value.visit(&mut OwnAggregate::default()).is_break())
        }
        keys => keys.iter().any(is_set),
    }
}

pub fn order_of(query: &Query) -> Vec<&Expr> {
    match query.order_by.as_ref().map(|order| &order.kind) {
        Some(OrderByKind::Expressions(keys)) => keys.iter().map(|key| &key.expr).collect(),
        _ => Vec::new(),
    }
}

pub fn keys_of(select: &Select) -> &[Expr] {
    if let GroupByExpr::Expressions(keys, _) = &select.group_by { keys } else { &[] }
}

pub fn column_name(value: &Expr) -> Option<&str> {
    match value {
        Expr::Identifier(name) => Some(&name.value),
        Expr::CompoundIdentifier(parts) => parts.last().map(|name| name.value.as_str()),
        _ => None,
    }
}

fn are_same(one: &Expr, other: &Expr) -> bool {
    let without_tables = |value: &Expr| {
        let mut value = value.clone();
        _ = visit_expressions_mut(&mut value, |part| {
            if let Expr::CompoundIdentifier(names) = part {
                *part = Expr::Identifier(names[names.len() - 1].clone());
            }
            ControlFlow::<()>::Continue(())
        });
        value
    };
    match (one, other) {
        (Expr::Nested(one), other) | (other, Expr::Nested(one)) => are_same(one, other),
        (Expr::Identifier(name), other) | (other, Expr::Identifier(name)) => {
            column_name(other) == Some(&name.value)
        }
        _ => one == other || without_tables(one) == *other || *one == without_tables(other),
    }
}

pub fn value_of(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// The column of the answer that `key` gives the number or the alias of.
pub fn selected<'a>(select: &'a Select, key: &Expr) -> Option<&'a Expr> {
    let is_meant = |(number, item): &(usize, &SelectItem)| match (item, key) {
        (SelectItem::ExprWithAlias { alias, .. }, Expr::Identifier(name)) => alias.value == name.value,
        _ => is_count(key) && key.to_string() == number.to_string(),
    };
    (1..).zip(&select.projection).find(is_meant).and_then(|(_, item)| value_of(item))
}

/// What a query reads after it has grouped its rows, outside its subqueries.
struct Reads<'a> {
    keys: &'a [&'a Expr],
    has_aggregate: bool,
    /// The columns that are in no key and no aggregate.
    loose: Vec<Expr>,
    /// Likewise.
    subqueries: Vec<Query>,
    /// How deep the visit is within a key, an aggregate or a subquery.
    depth: usize,
}

impl<'a> Reads<'a> {
    fn of(select: &Select, order: &[&Expr], keys: &'a [&'a Expr]) -> Reads<'a> {
        let mut reads =
            Reads { keys, has_aggregate: false, loose: Vec::new(), subqueries: Vec::new(), depth: 0 };
        let order = order.iter().copied().filter(|key| selected(select, key).is_none());
        for value in select.projection.iter().filter_map(value_of).chain(&select.having).chain(order) {
            _ = value.visit(&mut reads);
        }
        _ = select.named_window.visit(&mut reads);
        reads
    }
}

impl Visitor for Reads<'_> {
    type Break = ();

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<()> {
        if self.depth > 0 || self.keys.iter().any(|key| are_same(key, value)) {
            self.depth += 1;
        } else if matches!(value, Expr::Function(call) if call.over.is_none() && is_aggregate(call)) {
            (self.has_aggregate, self.depth) = (true, 1);
        } else if column_name(value).is_some() {
            self.loose.push(value.clone());
        }
        Continue(())
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.depth = self.depth.saturating_sub(1);
        Continue(())
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        if self.depth == 0 {
            self.subqueries.push(query.clone());
        }
        self.depth += 1;
        Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        Continue(())
    }
}

/// Stops at an aggregate that may be the query's own. In a subquery, that is one which reads only the query's columns.
#[derive(Default)]
struct OwnAggregate {
    /// For each subquery that the visit is in, the names of its tables and of the columns that they are known to have.
    scopes: Vec<HashSet<String>>,
}

impl Visitor for OwnAggregate {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.scopes.push(Ctes::default().scope(tables_of(select)));
        Continue(())
    }

    fn post_visit_select(&mut self, _: &Select) -> ControlFlow<()> {
        self.scopes.pop();
        Continue(())
    }

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<()> {
        if !matches!(value, Expr::Function(call) if call.over.is_none() && is_aggregate(call)) {
            return Continue(());
        }
        let names: Vec<String> = Ctes::default().references(value).free.iter().map(sought).collect();
        let owns =
            |scope: &HashSet<String>| names.is_empty() || names.iter().any(|name| scope.contains(name));
        if self.scopes.iter().any(owns) { Continue(()) } else { Break(()) }
    }
}

pub fn tables_of(select: &Select) -> impl Iterator<Item = &TableFactor> {
    select.from.iter().flat_map(|from| from.joins.iter().map(|join| &join.relation).chain([&from.relation]))
}

/// With the other words of their definitions. None, unless it is a catalog.
pub fn columns_of(table: &TableFactor) -> Vec<&'static str> {
    words_of(table, &[TABLES, empty::TABLES])
}

fn words_of(table: &TableFactor, definitions: &[&'static str]) -> Vec<&'static str> {
    let TableFactor::Table { name, .. } = table else { return Vec::new() };
    let start = format!(".{} (", last_part(name));
    let definitions = definitions.iter().flat_map(|it| it.split(';'));
    let words = definitions.filter_map(|it| Some(it.split_once(&start)?.1)).flat_map(str::split_whitespace);
    words.filter(|word| !HIDDEN.contains(word)).collect()
}

/// Whether `column` names this table, or none.
fn may_be_of(table: &TableFactor, column: &Expr) -> bool {
    let Expr::CompoundIdentifier(parts) = column else { return true };
    name_of(table).is_some_and(|name| name == parts[parts.len() - 2].value)
}

fn has(table: &TableFactor, column: &Expr) -> bool {
    may_be_of(table, column) && column_name(column).is_some_and(|name| columns_of(table).contains(&name))
}

/// The name by which the query knows it.
pub fn name_of(table: &TableFactor) -> Option<String> {
    match table {
        TableFactor::Table { alias: Some(alias), .. }
        | TableFactor::Derived { alias: Some(alias), .. }
        | TableFactor::UNNEST { alias: Some(alias), .. } => Some(alias.name.value.clone()),
        TableFactor::Table { name, .. } => Some(last_part(name)),
        _ => None,
    }
}

/// Those that are not a column's own name, and are not of this one answer.
#[derive(Default)]
struct Aliases<'a>(HashSet<String>, Option<&'a Select>);

impl Visitor for Aliases<'_> {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        if self.1.is_some_and(|it| std::ptr::eq(it, select)) {
            return Continue(());
        }
        for item in &select.projection {
            if let SelectItem::ExprWithAlias { expr, alias } = item
                && column_name(expr) != Some(&alias.value)
            {
                self.0.insert(alias.value.clone());
            }
        }
        Continue(())
    }
}

struct Checker<'a> {
    types: &'a Types,
    aliases: HashSet<String>,
    ctes: Ctes,
}

fn refuse_if(is_wrong: bool, what: &str) -> ControlFlow<String> {
    if is_wrong { Break(what.to_owned()) } else { Continue(()) }
}

fn check_groups(select: &Select, order: &[&Expr], ctes: &Ctes) -> ControlFlow<String> {
    let keys = keys_of(select).iter().flat_map(|key| [Some(key), selected(select, key)]);
    let keys: Vec<&Expr> = keys.flatten().collect();
    let (mut reads, own) = (Reads::of(select, order, &keys), ctes.scope(tables_of(select)));
    let is_loose =
        |column: &Expr| own.contains(&sought(column)) && !keys.iter().any(|key| are_same(key, column));
    reads.loose.extend(ctes.references(&reads.subqueries).free.into_iter().filter(is_loose));
    let is_grouped = !keys.is_empty() || select.having.is_some() || reads.has_aggregate;
    // A table's other columns follow from its primary key.
    let follows = |column: &&Expr| {
        tables_of(select).filter(|table| has(table, column)).any(|table| {
            let is_key = |name| keys.iter().any(|key| column_name(key) == Some(name) && has(table, key));
            is_key("oid") || is_key("attrelid") && is_key("attnum")
        })
    };
    refuse_if(
        is_grouped && select.projection.iter().any(|item| value_of(item).is_none()),
        "* is not grouped",
    )?;
    match reads.loose.iter().find(|column| !follows(column)) {
        Some(column) if is_grouped => Break(format!("{column} is not grouped")),
        _ => Continue(()),
    }
}

/// SQLite lets a join's condition see all of the tables.
fn check_scope<'a>(
    select: &Select,
    test: &Expr,
    joined: impl Iterator<Item = &'a TableFactor>,
    ctes: &Ctes,
) -> ControlFlow<String> {
    let (all, joined) = (ctes.scope(tables_of(select)), ctes.scope(joined));
    ctes.references(test).free.iter().try_for_each(|column| {
        let name = sought(column);
        refuse_if(all.contains(&name) && !joined.contains(&name), &format!("{column} in that place"))
    })
}

/// Whether SQLite would take this key for an alias, and PostgreSQL for a column.
fn is_collated_alias(select: &Select, key: &Expr) -> bool {
    let (mut inner, mut is_collated) = (key, false);
    while let Expr::Collate { expr, .. } | Expr::Nested(expr) = inner {
        is_collated |= matches!(inner, Expr::Collate { .. });
        inner = expr;
    }
    is_collated && selected(select, inner).is_some_and(|value| !are_same(value, inner))
}

impl Visitor for Checker<'_> {
    type Break = String;

    fn pre_visit_expr(&mut self, value: &Expr) -> ControlFlow<String> {
        let Some(name) = column_name(value) else { return Continue(()) };
        refuse_if(
            HIDDEN.contains(&name) && !self.aliases.contains(&sought(value)),
            &format!("the name \"{name}\""),
        )
    }

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<String> {
        let order = order_of(query);
        let is_constant = |key: &&Expr| matches!(key, Expr::Value(_)) && !is_count(key);
        refuse_if(order.iter().any(is_constant), "a constant in ORDER BY")?;
        if let Some(clause) = &query.limit_clause {
            let LimitClause::LimitOffset { limit, offset, .. } = clause else {
                return Break(clause.to_string());
            };
            let is_plain = |count: &Expr| {
                let mut count = count;
                while let Expr::Cast { expr, .. } | Expr::Nested(expr) = count {
                    count = expr;
                }
                let Expr::Value(count) = count else { return false };
                matches!(&count.value, Value::Number(it, _) | Value::SingleQuotedString(it) if it.parse::<u64>().is_ok())
            };
            let mut counts = limit.iter().chain(offset.iter().map(|offset| &offset.value));
            refuse_if(!counts.all(is_plain), "a LIMIT or an OFFSET that is no plain count")?;
        }
        let Some(select) = query.body.as_select() else { return Continue(()) };
        let is_selected = |key: &&Expr| {
            selected(select, key).is_some()
                || select.projection.iter().any(|item| value_of(item).is_none_or(|it| are_same(it, key)))
        };
        let is_distinct = select.distinct == Some(Distinct::Distinct);
        refuse_if(is_distinct && !order.iter().all(is_selected), "sorting DISTINCT rows by another value")?;
        refuse_if(order.iter().any(|key| is_collated_alias(select, key)), "COLLATE of an alias")?;
        check_groups(select, &order, &self.ctes)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        let mut names = HashSet::new();
        for table in tables_of(select) {
            refuse_if(matches!(table, TableFactor::Derived { alias: None, .. }), "a subquery with no alias")?;
            refuse_if(name_of(table).is_some_and(|name| !names.insert(name)), "two tables of one name")?;
        }
        // In PostgreSQL it would be ambiguous, or a key of a natural join.
        let scope = self.ctes.scope(tables_of(select));
        if let Some(name) =
            tables_of(select).flat_map(|it| words_of(it, &[ABSENT])).find(|it| scope.contains(*it))
        {
            return Break(format!("the name \"{name}\" beside that catalog"));
        }
        let compared = select.projection.iter().filter_map(value_of).filter(|_| select.distinct.is_some());
        let keys = keys_of(select).iter().map(|key| selected(select, key).unwrap_or(key));
        refuse_if(compared.chain(keys).any(|value| self.types.of_value(value) == JSON), "comparing JSON")?;
        let has_aggregate = select.named_window.visit(&mut OwnAggregate::default()).is_break();
        refuse_if(has_aggregate && keys_of(select).is_empty(), "a total in a named window")?;
        for (from, (place, join)) in
            select.from.iter().flat_map(|from| repeat(from).zip(from.joins.iter().enumerate()))
        {
            use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
            let (Join(on) | Inner(on) | Left(on) | LeftOuter(on) | Right(on) | RightOuter(on)
            | FullOuter(on)) = &join.join_operator
            else {
                continue;
            };
            let is_condition = match on {
                JoinConstraint::On(test) => matches!(self.types.of_value(test), Type::Boolean | Type::Null),
                other => *other != JoinConstraint::None,
            };
            refuse_if(!is_condition, "a join with no Boolean condition")?;
            if let JoinConstraint::On(test) = on {
                check_scope(
                    select,
                    test,
                    from.joins[..=place].iter().map(|it| &it.relation).chain([&from.relation]),
                    &self.ctes,
                )?;
            }
        }
        check_groups(select, &[], &self.ctes)
    }
}
