//! One `SELECT`: its groups, its windows and its order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;

use postgres_types::Type;
use sqlparser::ast::{
    self, AccessExpr, BinaryOperator, Distinct, Expr, GroupByExpr, OrderByExpr, OrderBySort, Select,
    SelectItem, SelectItemQualifiedWildcardKind, TableFactor, visit_expressions_mut,
};

use super::contents::Contents;
use super::expression::{Typed, values_of};
use super::from::{Column, Cursor, Scan, Source, cell, filtered, product};
use super::value::{Row, Value};
use super::{Binder, Result, Table, casts, fold, full_name, plain_name, refuse_if};
use crate::types;

/// How far a `SELECT` has come. An expression may use what its own stage and the earlier ones compute. Each stage
/// leaves its values under the cursor of its number.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Stage {
    #[default]
    Rows,
    Aggregates,
    Windows,
    Sets,
}

/// What one `SELECT` brings in and computes.
#[derive(Default)]
pub struct Scope {
    pub columns: Vec<Column>,
    pub cursors: Vec<Cursor>,
    /// For the cursors of stored tables, the places of their keys.
    pub primary_keys: BTreeMap<usize, Vec<usize>>,
    /// Of the expression in hand.
    stage: Stage,
    /// The keys of the groups, as [`Binder::identity`] gives them.
    keys: Vec<Expr>,
    aggregates: Vec<Aggregate>,
    windows: Vec<Window>,
    sets: Vec<Typed>,
}

/// A column that a query has named.
pub struct Read {
    pub level: usize,
    pub column: Column,
    /// Whether it stands in an aggregate or in a key.
    pub is_grouped: bool,
}

/// It is given the rows of a group.
pub type Aggregate = Rc<dyn Fn(&Scan<'_>) -> Result<Value>>;

pub struct Window {
    /// 0 for `ROW_NUMBER`, 1 for `RANK` and 2 for `DENSE_RANK`.
    pub ranking: usize,
    pub partition: Vec<Typed>,
    pub order: Order,
}

#[derive(Default)]
pub struct Order {
    pub keys: Vec<Typed>,
    /// For each key, whether it descends, and whether its NULLs come first.
    directions: Vec<(bool, bool)>,
}

/// The row under each cursor of a scope.
type Position = Vec<Row>;

/// A column of a select list.
struct Output {
    name: String,
    identity: Expr,
    value: Typed,
}

impl Order {
    /// Sorts `items`, each of which comes with its keys.
    pub fn sorted<T>(&self, mut items: Vec<(Vec<Value>, T)>) -> Vec<T> {
        let compare = |((a, b), &(descends, nulls_first)): ((&Value, &Value), &(bool, bool))| {
            let is_reversed = if a.is_null() || b.is_null() { nulls_first } else { descends };
            if is_reversed { b.cmp(a) } else { a.cmp(b) }
        };
        items.sort_by(|(a, _), (b, _)| {
            a.iter()
                .zip(b)
                .zip(&self.directions)
                .map(compare)
                .fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then)
        });
        items.into_iter().map(|(_, item)| item).collect()
    }
}

impl Binder {
    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a SELECT is being read")
    }

    /// Does `work` in a new scope, and returns that too.
    pub(super) fn in_scope<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Scope)> {
        let cursors = (0..=Stage::Sets as usize).map(|_| Cursor::default()).collect();
        self.scopes.push(Scope { cursors, ..Scope::default() });
        let (result, scope) = (work(self)?, self.scopes.pop().expect("it was just pushed"));
        let open = self.scopes.len();
        self.reads.retain(|read| read.level < open);
        Ok((result, scope))
    }

    pub(super) fn at_stage<T>(
        &mut self,
        stage: Stage,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = std::mem::replace(&mut self.scope().stage, stage);
        work(self).inspect(|_| self.scope().stage = outer)
    }

    pub(super) fn select(&mut self, select: &Select, order: &[OrderByExpr]) -> Result<Table> {
        let is_foreign = select.into.is_some() || select.top.is_some() || select.qualify.is_some();
        refuse_if(is_foreign || !select.named_window.is_empty(), "one of its clauses")?;
        let ((source, keys, outputs, having, order, distinct), scope) = self.in_scope(|this| {
            let tables =
                select.from.iter().map(|it| Ok((this.joined_tables(it)?, this.scope().cursors.len())));
            let tables = tables.collect::<Result<Vec<_>>>()?;
            let keys = this.keys(select)?;
            let first_read = this.reads.len();
            let outputs = this.at_stage(Stage::Sets, |this| this.outputs(&select.projection))?;
            let source = this.filter(tables, select)?;
            let having = this.at_stage(Stage::Aggregates, |this| {
                select.having.as_ref().map(|having| this.expect(having, &Type::BOOL)).transpose()
            })?;
            this.scope().stage = Stage::Windows;
            let order = this.order(order, |this, key| this.sort_key(key, &outputs, select))?;
            let distinct = match &select.distinct {
                Some(Distinct::On(keys)) => {
                    keys.iter().map(|key| this.sort_key(key, &outputs, select)).collect::<Result<_>>()?
                }
                Some(Distinct::Distinct) => outputs.iter().map(|output| output.value.clone()).collect(),
                Some(Distinct::All) | None => Vec::new(),
            };
            keys.iter().chain(&distinct).try_for_each(|key| casts::check_comparable(&key.ty))?;
            let is_grouped = !keys.is_empty() || having.is_some() || !this.scope().aggregates.is_empty();
            let keys = is_grouped.then(|| this.check_grouped(first_read).map(|()| keys)).transpose()?;
            Ok((source, keys, outputs, having, order, distinct))
        })?;
        let (columns, values): (_, Vec<_>) =
            outputs.into_iter().map(|it| ((it.name, it.value.ty.clone()), it.value)).unzip();
        let contents = self.contents.clone();
        let rows = move || {
            let mut positions = Vec::new();
            source(&mut || contents.spend(scope.cursors.len()).map(|()| positions.push(scope.position())))?;
            if let Some(keys) = &keys {
                positions = scope.grouped(positions, keys, having.as_ref())?;
            }
            let row = |position: &Position| {
                let keys = scope.values_at(position, &order.keys)?;
                contents.spend(values.len() / 4)?;
                Ok((keys, (values_of(&distinct)?, Row::from(values_of(&values)?))))
            };
            let rows = scope
                .expanded(scope.ranked(positions)?, &contents)?
                .iter()
                .map(row)
                .collect::<Result<_>>()?;
            let mut seen = BTreeSet::new();
            let is_new = |(key, row): (Vec<Value>, Row)| (key.is_empty() || seen.insert(key)).then_some(row);
            Ok(order.sorted(rows).into_iter().filter_map(is_new).collect())
        };
        Ok(Table { columns, rows: Rc::new(rows) })
    }

    /// The product of the `tables`, each of which comes with the number of cursors so far. Each term of the `WHERE` is
    /// tested as soon as its tables have their rows.
    fn filter(&mut self, mut tables: Vec<(Source, usize)>, select: &Select) -> Result<Source> {
        let (level, mut terms) = (self.scopes.len() - 1, Vec::from_iter(&select.selection));
        let is_empty = |table: &TableFactor| {
            matches!(table, TableFactor::Table { name, .. } if self.ctes.is_empty()
                && self.contents.tables.get(&*plain_name(name)).is_some_and(|it| it.rows.is_empty()))
        };
        let has_no_rows = select.from.iter().any(|it| it.joins.is_empty() && is_empty(&it.relation));
        tables.insert(0, (Rc::new(move |next| if has_no_rows { Ok(()) } else { next() }), 1));
        while let Some(term) = terms.pop() {
            if let Expr::BinaryOp { left, op: BinaryOperator::And, right } = term {
                terms.extend([&**right, left]);
                continue;
            }
            let (first_read, mut last_cursor) = (self.reads.len(), 0);
            let condition = self.expect(term, &Type::BOOL)?;
            for read in self.reads[first_read..].iter_mut().filter(|read| read.level == level) {
                (read.is_grouped, last_cursor) = (true, last_cursor.max(read.column.at.0));
            }
            let (table, _) =
                tables.iter_mut().find(|(_, end)| last_cursor < *end).expect("some table has the cursor");
            *table = filtered(table.clone(), condition);
        }
        Ok(tables.into_iter().map(|(table, _)| table).reduce(product).expect("one was inserted"))
    }

    /// In `GROUP BY`, a number is a place in the select list, and a name is first an input's.
    fn keys(&mut self, select: &Select) -> Result<Vec<Typed>> {
        let GroupByExpr::Expressions(keys, _) = &select.group_by else {
            return Err(select.group_by.to_string());
        };
        let (names, items): (Vec<String>, Vec<&Expr>) = select.projection.iter().map_while(named).unzip();
        let mut values = Vec::new();
        for mut key in keys {
            if !matches!(key, Expr::Identifier(name) if self.scope().columns.iter().any(|it| it.name == fold(name)))
            {
                key =
                    output_place(key, &names, |a, b| items[a] == items[b])?.map_or(key, |place| items[place]);
            }
            values.push(self.expr(key)?);
            let identity = self.identity(key);
            self.scope().keys.push(identity);
        }
        Ok(values)
    }

    fn outputs(&mut self, items: &[SelectItem]) -> Result<Vec<Output>> {
        let (mut outputs, level) = (Vec::new(), self.scopes.len() - 1);
        for item in items {
            let table = match item {
                _ if let Some((name, expr)) = named(item) => {
                    outputs.push(Output { name, identity: self.identity(expr), value: self.expr(expr)? });
                    continue;
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    Some(full_name(name))
                }
                _ => None,
            };
            let columns =
                Vec::from_iter(self.scope().columns.iter().filter(|it| it.is_in(table.as_deref())).cloned());
            refuse_if(columns.is_empty() || !item.to_string().ends_with('*'), item)?;
            for column in columns {
                let value = self.read(level, &column);
                outputs.push(Output { name: column.name, identity: identity_of(level, column.at), value });
            }
        }
        Ok(outputs)
    }

    pub(super) fn order(
        &mut self,
        keys: &[OrderByExpr],
        mut bind: impl FnMut(&mut Self, &Expr) -> Result<Typed>,
    ) -> Result<Order> {
        let mut order = Order::default();
        for key in keys {
            refuse_if(matches!(key.options.sort, Some(OrderBySort::Using(_))), key)?;
            let (value, descends) = (bind(self, &key.expr)?, key.options.sort == Some(OrderBySort::Desc));
            casts::check_comparable(&value.ty)?;
            order.keys.push(value);
            order.directions.push((descends, key.options.nulls_first.unwrap_or(descends)));
        }
        Ok(order)
    }

    /// In `ORDER BY` and `DISTINCT ON`, a name is first an output's.
    fn sort_key(&mut self, key: &Expr, outputs: &[Output], select: &Select) -> Result<Typed> {
        let (names, identity) =
            (Vec::from_iter(outputs.iter().map(|it| it.name.clone())), self.identity(key));
        let place = output_place(key, &names, |a, b| outputs[a].identity == outputs[b].identity)?;
        match place.or_else(|| outputs.iter().position(|output| output.identity == identity)) {
            Some(place) => Ok(outputs[place].value.clone()),
            None if select.distinct == Some(Distinct::Distinct) => {
                Err("sorting DISTINCT rows by another value".into())
            }
            None => self.expr(key),
        }
    }

    /// The same for two expressions if they differ only in their parentheses, and in how they name their columns.
    fn identity(&self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        _ = visit_expressions_mut(&mut expr, |part| {
            let found =
                |parts| self.find_column(parts).ok().map(|(level, column)| identity_of(level, column.at));
            let same = match &*part {
                Expr::Nested(inner) => Some((**inner).clone()),
                Expr::Identifier(name) => found(std::slice::from_ref(name)),
                Expr::CompoundIdentifier(parts) => found(parts),
                Expr::Function(call) => Some(Expr::Function(ast::Function {
                    name: vec![ast::Ident::new(plain_name(&call.name))].into(),
                    ..call.clone()
                })),
                _ => None,
            };
            same.into_iter().for_each(|same| *part = same);
            ControlFlow::<()>::Continue(())
        });
        expr
    }

    /// If `expr` is a key of the groups, what it has read is grouped.
    pub(super) fn note_if_key(&mut self, expr: &Expr, first_read: usize) {
        if self.scopes.last().is_some_and(|it| !it.keys.is_empty() && it.keys.contains(&self.identity(expr)))
        {
            self.mark_grouped(first_read);
        }
    }

    /// Returns how many of the reads from that one on are of the innermost scope.
    fn mark_grouped(&mut self, first_read: usize) -> usize {
        let level = self.scopes.len() - 1;
        let own = self.reads[first_read..].iter_mut().filter(|read| read.level == level);
        own.fold(0, |count, read| {
            read.is_grouped = true;
            count + 1
        })
    }

    fn check_grouped(&self, first_read: usize) -> Result<()> {
        let level = self.scopes.len() - 1;
        let is_key = |at| self.scopes[level].keys.contains(&identity_of(level, at));
        let mut loose =
            self.reads[first_read..].iter().filter(|read| read.level == level && !read.is_grouped);
        loose.try_for_each(|Read { column: Column { at, name, .. }, .. }| {
            let primary_key = self.scopes[level].primary_keys.get(&at.0);
            let follows = primary_key.is_some_and(|key| key.iter().all(|&place| is_key((at.0, place))));
            refuse_if(!is_key(*at) && !follows, format_args!("{name} is not grouped"))
        })
    }

    fn computed(&mut self, stage: Stage, ty: Type, add: impl FnOnce(&mut Scope) -> usize) -> Result<Typed> {
        let scope = self.scope();
        refuse_if(scope.stage < stage, "an aggregate, a window function or a set in that place")?;
        let place = add(scope) - 1;
        Ok(cell(&scope.cursors[stage as usize], place, ty))
    }

    pub(super) fn add_aggregate(
        &mut self,
        ty: Type,
        aggregate: Aggregate,
        first_read: usize,
    ) -> Result<Typed> {
        // It would belong to that query, and make one row of it.
        let reads_only_outer = self.mark_grouped(first_read) == 0 && self.reads.len() > first_read;
        refuse_if(reads_only_outer, "an aggregate, inside a subquery, of the enclosing query's columns")?;
        self.computed(Stage::Aggregates, ty, |scope| pushed(&mut scope.aggregates, aggregate))
    }

    pub(super) fn add_window(&mut self, window: Window) -> Result<Typed> {
        self.computed(Stage::Windows, Type::INT8, |scope| pushed(&mut scope.windows, window))
    }

    pub(super) fn add_set(&mut self, set: Typed) -> Result<Typed> {
        self.computed(Stage::Sets, set.ty.clone(), |scope| pushed(&mut scope.sets, set))
    }
}

/// Returns the new length.
fn pushed<T>(list: &mut Vec<T>, item: T) -> usize {
    list.push(item);
    list.len()
}

impl Scope {
    fn position(&self) -> Position {
        self.cursors.iter().map(|cursor| cursor.borrow().clone()).collect()
    }

    /// Moves the cursors there.
    fn values_at(&self, position: &Position, values: &[Typed]) -> Result<Vec<Value>> {
        self.cursors.iter().zip(position).for_each(|(cursor, row)| *cursor.borrow_mut() = row.clone());
        values_of(values)
    }

    /// A position in each group, with the group's aggregates.
    fn grouped(
        &self,
        positions: Vec<Position>,
        keys: &[Typed],
        having: Option<&Typed>,
    ) -> Result<Vec<Position>> {
        let mut groups = BTreeMap::from_iter(keys.is_empty().then(|| (Vec::new(), Vec::new())));
        for position in positions {
            groups.entry(self.values_at(&position, keys)?).or_default().push(position);
        }
        let mut kept = Vec::new();
        for members in groups.into_values() {
            let scan: &Scan<'_> =
                &|next| members.iter().try_for_each(|it| self.values_at(it, &[]).and_then(|_| next()));
            let mut position = members.first().cloned().unwrap_or_else(|| self.position());
            position[Stage::Aggregates as usize] =
                self.aggregates.iter().map(|it| it(scan)).collect::<Result<_>>()?;
            if self.values_at(&position, having.map_or(&[], std::slice::from_ref))?.iter().all(Value::is_true)
            {
                kept.push(position);
            }
        }
        Ok(kept)
    }

    /// The positions, with the values of the window functions.
    fn ranked(&self, mut positions: Vec<Position>) -> Result<Vec<Position>> {
        for Window { ranking, partition, order } in &self.windows {
            let mut partitions = BTreeMap::<_, Vec<_>>::new();
            for (number, position) in positions.iter().enumerate() {
                let keys = self.values_at(position, &order.keys)?;
                partitions.entry(values_of(partition)?).or_default().push((keys.clone(), (keys, number)));
            }
            for rows in partitions.into_values().map(|rows| order.sorted(rows)) {
                let mut rank = 1;
                for (peers, dense_rank) in rows.chunk_by(|a, b| a.0 == b.0).zip(1..) {
                    for ((_, number), row_number) in peers.iter().zip(rank..) {
                        let row = &mut positions[*number][Stage::Windows as usize];
                        *row = row
                            .iter()
                            .cloned()
                            .chain([Value::Int([row_number, rank, dense_rank][*ranking])])
                            .collect();
                    }
                    rank += peers.len() as i64;
                }
            }
        }
        Ok(positions)
    }

    /// Each position, once for each row of the longest of its sets.
    fn expanded(&self, positions: Vec<Position>, contents: &Contents) -> Result<Vec<Position>> {
        if self.sets.is_empty() {
            return Ok(positions);
        }
        let mut all = Vec::new();
        for mut position in positions {
            let sets = self.values_at(&position, &self.sets)?;
            for place in 0..sets.iter().map(|set| set.elements().len()).max().unwrap_or(0) {
                position[Stage::Sets as usize] =
                    sets.iter().map(|set| set.elements().get(place).cloned().into()).collect();
                contents.spend(position.len())?;
                all.push(position.clone());
            }
        }
        Ok(all)
    }
}

fn identity_of(level: usize, at: (usize, usize)) -> Expr {
    Expr::value(ast::Value::Placeholder(format!("{level} {at:?}")))
}

/// The place of the output that `key` names or numbers, if it does.
pub fn output_place(
    key: &Expr,
    names: &[String],
    are_same: impl Fn(usize, usize) -> bool,
) -> Result<Option<usize>> {
    match key {
        Expr::Nested(inner) => output_place(inner, names, are_same),
        Expr::Value(constant) if !matches!(constant.value, ast::Value::Placeholder(_)) => {
            let number =
                constant.to_string().parse().ok().filter(|number| (1..=names.len()).contains(number));
            number.map(|number: usize| Some(number - 1)).ok_or_else(|| format!("{key} as a key"))
        }
        Expr::Identifier(name) => {
            let places = Vec::from_iter((0..names.len()).filter(|&place| names[place] == fold(name)));
            refuse_if(
                places.iter().any(|&place| place != places[0] && !are_same(place, places[0])),
                format_args!("two outputs named {name}"),
            )?;
            Ok(places.first().copied())
        }
        _ => Ok(None),
    }
}

/// An item of a select list, unless it is a `*`, with its heading.
fn named(item: &SelectItem) -> Option<(String, &Expr)> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some((heading(expr).unwrap_or_else(|weak| weak), expr)),
        SelectItem::ExprWithAlias { expr, alias } => Some((fold(alias), expr)),
        _ => None,
    }
}

/// The heading that PostgreSQL gives a column with no alias. One that gives way to a type's name is the error.
fn heading(expr: &Expr) -> Result<String> {
    match expr {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => heading(inner),
        Expr::Identifier(name) => Ok(fold(name)),
        Expr::CompoundIdentifier(parts) if let Some(name) = parts.last() => Ok(fold(name)),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain
                .iter()
                .rev()
                .find_map(|it| if let AccessExpr::Dot(field) = it { Some(field) } else { None });
            heading(field.unwrap_or(root))
        }
        Expr::Cast { expr, data_type, .. } => heading(expr).map_err(|_| {
            types::spelled(&data_type.to_string())
                .map_or_else(String::new, |ty| ty.name().trim_start_matches('_').into())
        }),
        Expr::Case { else_result, .. } => {
            else_result.as_deref().and_then(|it| heading(it).ok()).ok_or("case".into())
        }
        Expr::Function(call) => Ok(full_name(&call.name).rsplit('.').next().unwrap_or_default().into()),
        Expr::Subquery(query)
            if let Some(first) = query.body.as_select().and_then(|it| named(it.projection.first()?)) =>
        {
            Ok(first.0)
        }
        Expr::Exists { negated: false, .. } => Ok("exists".into()),
        Expr::Substring { shorthand, .. } => Ok(if *shorthand { "substr" } else { "substring" }.into()),
        _ => Err("?column?".into()),
    }
}
