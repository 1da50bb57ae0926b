//! Whole queries: their CTEs, set operations and limits.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::rc::Rc;

use postgres_types::Type;
use sqlparser::ast::{
    Cte, Expr, LimitClause, OrderByExpr, OrderByKind, Query, SetExpr, SetOperator, SetQuantifier, TableAlias,
    visit_relations,
};

use super::expression::values_of;
use super::from::{Cursor, cell};
use super::select::output_place;
use super::value::{Row, Value};
use super::{Binder, Result, Table, casts, fold, full_name, refuse_if};

impl Table {
    /// With its first columns under the names that an alias such as `t (a, b)` gives.
    pub(super) fn renamed(mut self, alias: &TableAlias) -> Result<Table> {
        refuse_if(alias.columns.len() > self.columns.len(), alias)?;
        self.columns.iter_mut().zip(&alias.columns).for_each(|(column, new)| column.0 = fold(&new.name));
        Ok(self)
    }

    fn types(&self) -> Vec<Type> {
        self.columns.iter().map(|(_, ty)| ty.clone()).collect()
    }
}

impl Binder {
    /// A query, in which what has no type is a text.
    pub(super) fn subquery(&mut self, query: &Query) -> Result<Table> {
        self.query(query).and_then(|table| self.unified(vec![table])).map(|mut tables| tables.remove(0))
    }

    fn query(&mut self, query: &Query) -> Result<Table> {
        refuse_if(query.fetch.is_some() || !query.locks.is_empty(), "FETCH or FOR UPDATE")?;
        let outer_ctes = self.ctes.len();
        if let Some(with) = &query.with {
            for cte in &with.cte_tables {
                let name = fold(&cte.alias.name);
                let is_own = |it: &_| {
                    if full_name(it) == name { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
                };
                let is_recursive = with.recursive && visit_relations(&cte.query, is_own).is_break();
                let table = if is_recursive { self.recursive(cte) } else { self.subquery(&cte.query) }?;
                self.ctes.push((name, table.renamed(&cte.alias)?));
            }
        }
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => &keys[..],
            Some(OrderByKind::All(_)) => return Err("ORDER BY ALL".into()),
            None => &[],
        };
        let Table { columns, rows } = match &*query.body {
            SetExpr::Select(select) => self.select(select, order)?,
            other => self.body(other).and_then(|table| self.sorted(table, order))?,
        };
        self.ctes.truncate(outer_ctes);
        let (offset, limit) = match &query.limit_clause {
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (offset.as_ref().map(|it| &it.value), limit.as_ref())
            }
            Some(other) => return Err(other.to_string()),
            None => return Ok(Table { columns, rows }),
        };
        let (offset, limit) = (self.count(offset, 0)?, self.count(limit, usize::MAX)?);
        Ok(Table {
            columns,
            rows: Rc::new(move || Ok(rows()?.into_iter().skip(offset()?).take(limit()?).collect())),
        })
    }

    fn count(&mut self, count: Option<&Expr>, default: usize) -> Result<impl Fn() -> Result<usize> + use<>> {
        let (count, _) =
            self.in_scope(|this| count.map(|count| this.expect(count, &Type::INT8)).transpose())?;
        Ok(move || match values_of(count.as_slice())?[..] {
            [Value::Int(count)] => count.try_into().map_err(|_| "a negative LIMIT or OFFSET".into()),
            _ => Ok(default),
        })
    }

    fn body(&mut self, body: &SetExpr) -> Result<Table> {
        match body {
            SetExpr::Select(select) => self.select(select, &[]),
            SetExpr::Query(query) => self.query(query),
            SetExpr::Values(values) => {
                let mut tables = Vec::new();
                for row in &values.rows {
                    let (row, _) = self.in_scope(|this| this.exprs(row.iter()))?;
                    let columns = row
                        .iter()
                        .zip(1..)
                        .map(|(it, number)| (format!("column{number}"), it.ty.clone()))
                        .collect();
                    tables.push(Table { columns, rows: Rc::new(move || Ok(vec![values_of(&row)?.into()])) });
                }
                self.combined(tables, |parts| parts.concat())
            }
            &SetExpr::SetOperation { ref left, op, set_quantifier, ref right } => {
                let sides = vec![self.body(left)?, self.body(right)?];
                if (op, set_quantifier) == (SetOperator::Union, SetQuantifier::All) {
                    return self.combined(sides, |parts| parts.concat());
                }
                let is_distinct = matches!(set_quantifier, SetQuantifier::None | SetQuantifier::Distinct);
                refuse_if(!is_distinct, format_args!("{op} {set_quantifier}"))?;
                self.combined(sides, move |parts| {
                    let [left, right] = [0, 1].map(|side| BTreeSet::from_iter(parts[side].iter().cloned()));
                    Vec::from_iter(match op {
                        SetOperator::Union => &left | &right,
                        SetOperator::Intersect => &left & &right,
                        SetOperator::Except | SetOperator::Minus => &left - &right,
                    })
                })
            }
            other => Err(other.to_string()),
        }
    }

    fn combined(
        &self,
        tables: Vec<Table>,
        combine: impl Fn(Vec<Vec<Row>>) -> Vec<Row> + 'static,
    ) -> Result<Table> {
        let tables = self.unified(tables)?;
        let columns = tables[0].columns.clone();
        Ok(Table {
            columns,
            rows: Rc::new(move || tables.iter().map(|it| (it.rows)()).collect::<Result<_>>().map(&combine)),
        })
    }

    /// The tables, with one type for the columns in each place.
    fn unified(&self, tables: Vec<Table>) -> Result<Vec<Table>> {
        let common =
            |place| casts::common(tables.iter().filter_map(|it| Some(&it.columns.get::<usize>(place)?.1)));
        let types = (0..tables[0].columns.len()).map(common).collect::<Result<Vec<_>>>()?;
        tables.into_iter().map(|table| self.converted(table, types.clone())).collect()
    }

    fn converted(&self, table: Table, to: Vec<Type>) -> Result<Table> {
        let (from, contents) = (table.types(), self.contents.clone());
        if from == to {
            return Ok(table);
        }
        let fit =
            from.len() == to.len() && from.iter().zip(&to).all(|(from, to)| casts::is_implicit(from, to));
        refuse_if(!fit, "a set operation on different columns")?;
        let columns = table.columns.into_iter().map(|(name, _)| name).zip(to.clone()).collect();
        let convert = move |row: &Row| {
            (0..row.len()).map(|at| contents.convert(&row[at], &from[at], &to[at])).collect()
        };
        let rows = table.rows;
        Ok(Table { columns, rows: Rc::new(move || rows()?.iter().map(&convert).collect()) })
    }

    /// The order of a set operation can only name or number its columns.
    fn sorted(&mut self, Table { columns, rows }: Table, order: &[OrderByExpr]) -> Result<Table> {
        let (cursor, names) =
            (Cursor::default(), Vec::from_iter(columns.iter().map(|(name, _)| name.clone())));
        let order = self.order(order, |_, key| {
            let place = output_place(key, &names, |_, _| false)?.ok_or_else(|| format!("{key} as a key"))?;
            Ok(cell(&cursor, place, columns[place].1.clone()))
        })?;
        let sorted = move || {
            let with_keys = |row: Row| {
                cursor.replace(row.clone());
                Ok((values_of(&order.keys)?, row))
            };
            Ok(order.sorted(rows()?.into_iter().map(with_keys).collect::<Result<_>>()?))
        };
        Ok(Table { columns, rows: Rc::new(sorted) })
    }

    fn recursive(&mut self, Cte { alias, query, .. }: &Cte) -> Result<Table> {
        let (SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right }, None, None, None) =
            (&*query.body, &query.with, &query.order_by, &query.limit_clause)
        else {
            return Err("a recursive query that is no plain union".into());
        };
        let first = self.body(left).and_then(|table| self.unified(vec![table]))?.remove(0).renamed(alias)?;
        let latest = Rc::new(RefCell::new(Vec::new()));
        let read = latest.clone();
        self.ctes.push((
            fold(&alias.name),
            Table { rows: Rc::new(move || Ok(read.borrow().clone())), ..first.clone() },
        ));
        let step = self.body(right).and_then(|table| self.converted(table, first.types()))?;
        self.ctes.pop();
        let (keeps_all, start) = (*set_quantifier == SetQuantifier::All, first.rows);
        let rows = move || {
            let (mut all, mut seen, mut rows) = (Vec::new(), BTreeSet::new(), start()?);
            loop {
                rows.retain(|row| keeps_all || seen.insert(row.clone()));
                if rows.is_empty() {
                    return Ok(all);
                }
                all.extend_from_slice(&rows);
                latest.replace(rows);
                rows = (step.rows)()?;
            }
        };
        Ok(Table { columns: first.columns, rows: Rc::new(rows) })
    }
}
