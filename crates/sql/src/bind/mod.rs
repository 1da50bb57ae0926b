//! Rewrites a syntax tree into a small, explicit dialect, and refuses whatever is not supported.
//!
//! DataFusion's planner strays from PostgreSQL in ways that change answers (journal/sql-front-end.md has
//! the queries). None of them can arise in this dialect:
//!
//! - every column is qualified, and `*`, USING and NATURAL are written out (`from`, `scope`);
//! - every selected column has a name of its own, which nothing but ORDER BY mentions (this file);
//! - every operator is a function call, so that different expressions never print alike (`expr`).

mod expr;
mod from;
mod function;
mod scope;
mod series;
mod synonyms;

use std::collections::HashSet;

use datafusion_sql::sqlparser::ast::*;
use datafusion_sql::sqlparser::tokenizer::Span;
use trefoil_schema::Schema;

use crate::{MAX_DEPTH, SqlError};
use expr::{call, heading};
use scope::{Scope, fold, quoted};

type Result<T> = std::result::Result<T, SqlError>;

/// The most nodes that a query may have once its small CTEs and its aliases are copied to where they are used.
const MAX_WEIGHT: usize = 200_000;
/// What a table counts as.
const TABLE_WEIGHT: usize = MAX_WEIGHT / 500;
/// A CTE of more nodes is not copied.
const MAX_COPIED_WEIGHT: usize = 16 * TABLE_WEIGHT;
/// Nor is any, once the query has so many. Its copies would use up the rest.
const LONG_WEIGHT: usize = MAX_WEIGHT / 4;

/// What is known of a query once it is bound.
pub(crate) struct BoundQuery {
    /// The headings of its columns.
    pub headings: Vec<String>,
}

/// Respells `query`.
pub(crate) fn bind(query: &mut Query, schema: &Schema, text: &str) -> Result<BoundQuery> {
    let (scopes, ctes) = Default::default();
    let mut binder = Binder { schema, text, scopes, ctes, depth: 0, weight: 0 };
    Ok(BoundQuery { headings: binder.query(query)? })
}

struct Binder<'a> {
    schema: &'a Schema,
    text: &'a str,
    /// One for each enclosing SELECT, the innermost last.
    scopes: Vec<Scope>,
    ctes: Vec<CommonTable>,
    depth: usize,
    weight: usize,
}

struct CommonTable {
    name: String,
    bound: String,
    columns: Vec<String>,
    /// What each use of it adds to the query.
    weight: usize,
}

/// One column of a select list, respelled.
#[derive(Clone)]
struct Item {
    name: String,
    expr: Expr,
    weight: usize,
}

impl Binder<'_> {
    fn refuse<T>(&self, what: impl std::fmt::Display, span: Span) -> Result<T> {
        Err(SqlError::unsupported(what).at(span, self.text))
    }

    fn reject<T>(&self, message: impl Into<String>, span: Span) -> Result<T> {
        Err(SqlError::new(message).at(span, self.text))
    }

    /// Refuses the first of `clauses` that is present.
    fn refuse_any(&self, clauses: &[(bool, &str)], place: &impl Spanned) -> Result<()> {
        clauses
            .iter()
            .find(|(present, _)| *present)
            .map_or(Ok(()), |(_, name)| self.refuse(name, place.span()))
    }

    fn add_weight(&mut self, weight: usize) -> Result<()> {
        self.weight += weight;
        if self.weight > MAX_WEIGHT || self.depth > MAX_DEPTH { Err(SqlError::too_complex()) } else { Ok(()) }
    }

    /// Does `work` one level deeper.
    fn nested<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.depth += 1;
        let result = self.add_weight(1).and_then(|()| work(self));
        self.depth -= 1;
        result
    }

    fn query(&mut self, query: &mut Query) -> Result<Vec<String>> {
        let foreign = query.for_clause.is_some() || query.settings.is_some() || query.format_clause.is_some();
        let clauses = [
            (!query.locks.is_empty(), "locking rows"),
            (foreign || !query.pipe_operators.is_empty(), "this clause"),
            (query.with.as_ref().is_some_and(|with| with.recursive), "WITH RECURSIVE"),
            (query.fetch.as_ref().is_some_and(|fetch| fetch.with_ties), "FETCH ... WITH TIES"),
            (query.fetch.as_ref().is_some_and(|fetch| fetch.percent), "FETCH ... PERCENT"),
        ];
        self.refuse_any(&clauses, query)?;
        fetch_as_limit(query);

        let outer_ctes = self.ctes.len();
        for cte in query.with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            self.common_table(cte)?;
        }
        let order = match &mut query.order_by {
            Some(OrderBy { kind: OrderByKind::Expressions(order), interpolate: None }) => {
                order.as_mut_slice()
            }
            Some(other) => return self.refuse("this ORDER BY", other.span()),
            None => &mut [],
        };
        let names = self.body(&mut query.body, order)?;
        self.ctes.truncate(outer_ctes);
        Ok(names)
    }

    fn common_table(&mut self, cte: &mut Cte) -> Result<()> {
        let weight_before = self.weight;
        let columns = self.nested(|this| this.query(&mut cte.query))?;
        let columns = self.renamed(columns, &std::mem::take(&mut cte.alias.columns))?;
        // DataFusion does not let one CTE hide another.
        let (name, bound) = (fold(&cte.alias.name), format!("with {}", self.ctes.len()));
        let weight = self.weight - weight_before;
        // One inside a SELECT may read its row.
        let is_shared = (weight >= MAX_COPIED_WEIGHT || self.weight >= LONG_WEIGHT) && self.scopes.is_empty();
        // Each use of it is then a leaf of DataFusion's plan.
        cte.materialized = is_shared.then_some(CteAsMaterialized::Materialized);
        cte.alias.name = quoted(&bound, cte.alias.name.span);
        self.ctes.push(CommonTable {
            name,
            bound,
            columns,
            weight: if is_shared { TABLE_WEIGHT } else { weight },
        });
        Ok(())
    }

    fn body(&mut self, body: &mut SetExpr, order: &mut [OrderByExpr]) -> Result<Vec<String>> {
        let names = self.nested(|this| match &mut *body {
            SetExpr::Select(select) => this.select(select, order),
            SetExpr::Query(query) => this.query(query),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                use SetQuantifier::*;
                this.refuse_any(&[(!matches!(set_quantifier, None | All | Distinct), "BY NAME")], &**right)?;
                this.body(right, &mut []).and(this.body(left, &mut []))
            }
            SetExpr::Values(values) => {
                for value in values.rows.iter_mut().flat_map(|row| row.iter_mut()) {
                    *value = call("same", [this.take_expr(value)?]);
                }
                let width = values.rows.first().map_or(0, |row| row.len());
                Ok((1..=width).map(|number| format!("column{number}")).collect())
            }
            other => this.refuse("this kind of query", other.span()),
        })?;
        for key in order.iter_mut().filter(|_| !matches!(body, SetExpr::Select(_))) {
            let place = self.output_named(&key.expr, names.iter().map(|name| (name, None)))?;
            let Some(place) = place else {
                return self.reject("this ORDER BY may only name or number an output column", key.span());
            };
            key.expr = Expr::value(Value::Number((place + 1).to_string(), false));
        }
        Ok(names)
    }

    fn select(&mut self, select: &mut Select, order: &mut [OrderByExpr]) -> Result<Vec<String>> {
        let foreign = select.prewhere.is_some()
            || select.exclude.is_some()
            || !select.connect_by.is_empty()
            || !select.distribute_by.is_empty();
        let clauses = [
            (select.into.is_some(), "SELECT INTO"),
            (select.top.is_some(), "TOP"),
            (select.projection.is_empty(), "an empty select list"),
            (foreign, "a clause of this SELECT"),
        ];
        self.refuse_any(&clauses, select)?;

        series::move_to_from(select);
        self.scopes.push(Scope::default());
        select.from.iter_mut().try_for_each(|table| self.joined_tables(table))?;
        self.exprs(&mut select.selection)?;
        for NamedWindowDefinition(_, window) in &mut select.named_window {
            if let NamedWindowExpr::WindowSpec(window) = window {
                self.window(window)?;
            }
        }
        let mut items = Vec::new();
        for item in std::mem::take(&mut select.projection) {
            let columns = self.item(item)?;
            self.scope().items.extend(columns.iter().cloned());
            items.extend(columns);
        }
        self.group_by(&mut select.group_by)?;
        self.exprs(select.having.iter_mut().chain(&mut select.qualify))?;
        let distinct_on =
            if let Some(Distinct::On(keys)) = &mut select.distinct { &mut keys[..] } else { &mut [] };
        for key in distinct_on.iter_mut().chain(order.iter_mut().map(|key| &mut key.expr)) {
            *key = self.sort_key(key, &items)?;
        }
        // The keys may come in any order, but DataFusion wants that of ORDER BY.
        distinct_on.sort_by_key(|key| order.iter().position(|sorted| sorted.expr == *key));
        self.scopes.pop();

        // The call hides which columns are keys of a subquery's groups. DataFusion would otherwise add the
        // columns that depend on them to any later GROUP BY.
        for (place, item) in items.iter().enumerate() {
            let expr = call("same", [item.expr.clone()]);
            select.projection.push(SelectItem::ExprWithAlias { expr, alias: output_name(place) });
        }
        Ok(items.into_iter().map(|item| item.name).collect())
    }

    fn item(&mut self, item: SelectItem) -> Result<Vec<Item>> {
        let (name, expr) = match item {
            SelectItem::UnnamedExpr(expr) => (heading(&expr), expr),
            SelectItem::ExprWithAlias { expr, alias } => (fold(&alias), expr),
            SelectItem::Wildcard(options) => return self.star(None, &options),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options) => {
                return self.star(Some(&table), &options);
            }
            other => return self.refuse("this kind of column", other.span()),
        };
        let before = self.weight;
        let expr = self.expr(expr)?;
        Ok(vec![Item { name, expr, weight: self.weight - before }])
    }

    fn group_by(&mut self, group_by: &mut GroupByExpr) -> Result<()> {
        let keys = match group_by {
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => keys,
            GroupByExpr::All(modifiers) if modifiers.is_empty() => return Ok(()),
            other => return self.refuse(&other, other.span()),
        };
        for key in std::mem::take(keys) {
            match key {
                Expr::Tuple(members) if members.is_empty() => keys.push(Expr::GroupingSets(vec![members])),
                Expr::Tuple(members) => keys.extend(members),
                other => keys.push(other),
            }
        }
        for key in keys.iter_mut() {
            match key {
                Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => {
                    sets.iter_mut().flatten().try_for_each(|key| self.group_key(key))?;
                    self.as_grouping_sets(key)?;
                }
                _ => self.group_key(key)?,
            }
        }
        // DataFusion would keep a repeated key but make one column of it. Repeated sets do repeat rows.
        let mut seen = HashSet::new();
        keys.retain(|key| matches!(key, Expr::GroupingSets(_)) || seen.insert(key.clone()));
        Ok(())
    }

    /// Lists the sets of a ROLLUP or a CUBE, which DataFusion cannot do if a member has several columns.
    fn as_grouping_sets(&self, key: &mut Expr) -> Result<()> {
        let sets = match &*key {
            Expr::Cube(members) if members.len() > 6 => return self.refuse("a CUBE this large", key.span()),
            Expr::Rollup(members) => {
                (0..=members.len()).rev().map(|count| members[..count].concat()).collect()
            }
            Expr::Cube(members) => members.iter().fold(vec![Vec::new()], |sets: Vec<Vec<Expr>>, member| {
                sets.into_iter().flat_map(|set| [[&set[..], member].concat(), set]).collect()
            }),
            _ => return Ok(()),
        };
        *key = Expr::GroupingSets(sets);
        Ok(())
    }

    /// In GROUP BY, a number is a place in the select list, and a name is first an input's.
    fn group_key(&mut self, key: &mut Expr) -> Result<()> {
        let items = self.scope().items.clone();
        let is_input = matches!(&*key, Expr::Identifier(name) if self.scope().has_column(&fold(name)));
        let place = if is_input { None } else { self.output_named(key, items.iter().map(Item::entry))? };
        *key = match place {
            Some(place) => self.copy(&items[place])?,
            None => self.take_expr(key)?,
        };
        if matches!(key, Expr::Value(_)) {
            *key = call("same", [key.clone()]);
        }
        Ok(())
    }

    /// In ORDER BY and DISTINCT ON, a name is first an output's.
    fn sort_key(&mut self, key: &mut Expr, items: &[Item]) -> Result<Expr> {
        let place = match self.output_named(key, items.iter().map(Item::entry))? {
            Some(place) => items.iter().position(|item| item.expr == items[place].expr),
            None => {
                *key = self.take_expr(key)?;
                items.iter().position(|item| item.expr == *key)
            }
        };
        Ok(place.map_or_else(|| key.clone(), |place| Expr::Identifier(output_name(place))))
    }

    /// The output column that `key` names or numbers, if it does.
    fn output_named<'o>(
        &self,
        key: &Expr,
        outputs: impl ExactSizeIterator<Item = (&'o String, Option<&'o Expr>)>,
    ) -> Result<Option<usize>> {
        match key {
            Expr::Value(ValueWithSpan { value: Value::Number(number, _), span }) => {
                match number.parse::<usize>() {
                    Ok(number) if (1..=outputs.len()).contains(&number) => Ok(Some(number - 1)),
                    _ => self.reject(format!("there is no column number {number} in the select list"), *span),
                }
            }
            Expr::Identifier(ident) => {
                let name = fold(ident);
                let mut named = outputs.enumerate().filter(|(_, (other, _))| **other == name);
                let Some((place, (_, first))) = named.next() else { return Ok(None) };
                if named.any(|(_, (_, other))| other.is_none() || other != first) {
                    return self.reject(format!("more than one output column is named {name}"), ident.span);
                }
                Ok(Some(place))
            }
            _ => Ok(None),
        }
    }

    fn copy(&mut self, item: &Item) -> Result<Expr> {
        self.add_weight(item.weight).map(|()| item.expr.clone())
    }
}

impl Item {
    fn entry(&self) -> (&String, Option<&Expr>) {
        (&self.name, Some(&self.expr))
    }
}

fn output_name(place: usize) -> Ident {
    quoted(&format!("#{}", place + 1), Span::empty())
}

fn fetch_as_limit(query: &mut Query) {
    let Some(fetch) = query.fetch.take() else { return };
    let limit = Some(fetch.quantity.unwrap_or_else(|| Expr::value(Value::Number("1".to_owned(), false))));
    let offset = match query.limit_clause.take() {
        Some(LimitClause::LimitOffset { offset, .. }) => offset,
        _ => None,
    };
    query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: Vec::new() });
}
