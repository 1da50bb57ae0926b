//! Types DataFusion's logical plan by PostgreSQL's rules, and makes a [`Rel`] of it.

mod calls;
mod dates;
mod expr;
mod grouping;
mod numbers;
mod sets;
mod subquery;
mod text;
mod typed;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use datafusion_common::DFSchemaRef;
use datafusion_expr::{self as df, Expr, FetchType, JoinType, LogicalPlan, SkipType};
use trefoil_schema::{self as schema, Datum, Schema};

use crate::decorrelate::{apply, limit_each};
use crate::*;
use typed::{Kind, Typed};

type Result<T> = std::result::Result<T, SqlError>;

/// The tree for `plan`, whose columns have the headings `names`. It is not yet in normal form.
pub(crate) fn convert(
    plan: &LogicalPlan,
    names: Vec<String>,
    schema: &Schema,
    text: &str,
) -> Result<Statement> {
    let mut converter = Converter {
        schema,
        text,
        ids: ColumnIds::default(),
        outer: Vec::new(),
        guards: Vec::new(),
        texts: BTreeMap::new(),
    };
    let Input { mut rel, row } = converter.plan(plan)?;
    let mut fields = Vec::new();
    for (name, value) in names.into_iter().zip(row.values) {
        let timestamp = value.kind == Kind::Timestamp;
        let value =
            value.printable().map_err(|error| SqlError { message: format!("{name}: {error}"), ..error })?;
        fields.push(Field { name, column: converter.output(&mut rel, value), timestamp });
    }
    if depth(&rel) > MAX_DEPTH {
        return Err(SqlError::too_complex());
    }
    Ok(Statement { rel: order_only_at_root(rel), fields, ids: converter.ids })
}

struct Converter<'a> {
    schema: &'a Schema,
    text: &'a str,
    ids: ColumnIds,
    /// The rows of the enclosing queries, the innermost last.
    outer: Vec<Row>,
    /// What holds whenever the expression in hand is evaluated, since it is in a branch of a CASE.
    guards: Vec<Scalar>,
    /// The values of each public column of text.
    texts: BTreeMap<ColumnId, BTreeSet<Constant>>,
}

/// A relation, and what DataFusion calls its columns.
struct Input {
    rel: Rel,
    row: Row,
}

#[derive(Clone)]
struct Row {
    names: DFSchemaRef,
    /// One for each name: a column of the relation, or an untyped NULL.
    values: Vec<Typed>,
}

impl Converter<'_> {
    fn plan(&mut self, plan: &LogicalPlan) -> Result<Input> {
        self.ids.check_budget()?;
        let (rel, values) = match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan.table_name.table()),
            LogicalPlan::EmptyRelation(_) => (Rel::one_row(), Vec::new()),
            LogicalPlan::Values(values) => self.values(&values.values)?,
            LogicalPlan::SubqueryAlias(df::SubqueryAlias { input, .. })
            | LogicalPlan::Subquery(df::Subquery { subquery: input, .. }) => self.plan(input)?.into_parts(),
            LogicalPlan::Projection(projection) => {
                let input = self.plan(&projection.input)?;
                self.project(input, &projection.expr)?
            }
            LogicalPlan::Filter(filter) => {
                let input = self.plan(&filter.input)?;
                self.filter(input, &filter.predicate)?.into_parts()
            }
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti) => {
                self.intersect_or_except(join)?
            }
            LogicalPlan::Join(join) => self.join(join)?,
            LogicalPlan::Union(union) => self.union(&union.inputs)?,
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate)?,
            LogicalPlan::Window(window) => self.window(window)?,
            LogicalPlan::Distinct(df::Distinct::All(input)) => {
                let (mut rel, mut values) = self.plan(input)?.into_parts();
                let keys = self.keys(&mut rel, &mut values);
                (rel.aggregate(keys, Vec::new()), values)
            }
            LogicalPlan::Distinct(df::Distinct::On(distinct)) => self.distinct_on(distinct)?,
            LogicalPlan::Sort(sort) => self.sort(sort)?,
            LogicalPlan::Limit(limit) => self.limit(limit)?,
            other => return Err(SqlError::unsupported(other.display())),
        };
        if let (Rel::Values { columns, rows }, []) = (&rel, &plan.inputs()[..]) {
            let texts = columns.iter().enumerate().filter(|(_, id)| id.ty() == Type::Text);
            self.texts
                .extend(texts.map(|(place, &id)| (id, rows.iter().map(|row| row[place].clone()).collect())));
        }
        assert_eq!(values.len(), plan.schema().fields().len(), "a name for each value of {}", plan.display());
        Ok(Input { rel, row: Row { names: plan.schema().clone(), values } })
    }

    fn scan(&mut self, name: &str) -> (Rel, Vec<Typed>) {
        let table =
            self.schema.all_tables().find(|table| table.name == name).expect("the planner has found it");
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for column in &table.columns {
            let kind = if column.ty == schema::Type::Timestamp { Kind::Instant } else { Kind::Plain };
            let id = self.ids.fresh(Type::of(column.ty));
            columns.push(id);
            values.push(Typed { scalar: id.into(), kind });
        }
        if let Some(table) = self.schema.table_number(name) {
            return (Rel::Scan { table, columns: columns.into_iter().zip(0..).collect() }, values);
        }
        let constant = |(datum, column): (&Datum, &schema::Column)| match datum {
            Datum::Text(text) => Constant::Text(text.clone()),
            _ => column.ty.ordinal(datum).map_or(Constant::Null, Constant::Number),
        };
        let rows = self.schema.reference(name).into_iter().flat_map(|reference| &reference.rows);
        let rows = rows.map(|row| row.iter().zip(&table.columns).map(constant).collect()).collect();
        (Rel::Values { columns, rows }, values)
    }

    fn project(&mut self, mut input: Input, exprs: &[Expr]) -> Result<(Rel, Vec<Typed>)> {
        let mut values = self.exprs(exprs, &mut input)?;
        // Columns that are not selected stay, unnamed. Pruning removes them.
        self.materialize(&mut input.rel, &mut values);
        Ok((input.rel, values))
    }

    /// Makes each value a column of `rel`, unless it is one already or is an untyped NULL.
    fn materialize(&mut self, rel: &mut Rel, values: &mut [Typed]) {
        let (present, mut more) = (rel.columns(), Vec::<(ColumnId, Scalar)>::new());
        for value in values.iter_mut().filter(|value| value.kind != Kind::Null) {
            if value.kind == Kind::Literal {
                value.kind = Kind::Plain;
            }
            if !value.scalar.as_column().is_some_and(|id| present.contains(&id)) {
                let known = more.iter().find(|(_, scalar)| *scalar == value.scalar).map(|(id, _)| *id);
                let id = known.unwrap_or_else(|| self.ids.fresh(value.scalar.ty()));
                let scalar = std::mem::replace(&mut value.scalar, id.into());
                more.extend(known.is_none().then_some((id, scalar)));
            }
        }
        *rel = extend_below_sort(rel.take(), more);
    }

    /// The column of `rel` that holds `value`.
    fn output(&mut self, rel: &mut Rel, value: Scalar) -> ColumnId {
        let mut values = [Typed::from(value)];
        self.keys(rel, &mut values)[0]
    }

    /// Makes each value a column of `rel`, and returns those columns, each once.
    fn keys(&mut self, rel: &mut Rel, values: &mut [Typed]) -> Vec<ColumnId> {
        values.iter_mut().filter(|value| value.kind == Kind::Null).for_each(|value| value.kind = Kind::Plain);
        self.materialize(rel, values);
        let mut seen = ColumnSet::new();
        values.iter().filter_map(|value| value.scalar.as_column()).filter(|&id| seen.insert(id)).collect()
    }

    fn sort(&mut self, sort: &df::Sort) -> Result<(Rel, Vec<Typed>)> {
        // A subquery in ORDER BY may read columns that are not selected.
        let (mut input, unselected) = match &*sort.input {
            LogicalPlan::Projection(projection) => {
                let below = self.plan(&projection.input)?;
                let unselected = below.row.clone();
                let (rel, values) = self.project(below, &projection.expr)?;
                (Input { rel, row: Row { names: projection.schema.clone(), values } }, unselected)
            }
            other => self.plan(other).map(|input| {
                let row = input.row.clone();
                (input, row)
            })?,
        };
        let keys = self.within(&unselected, |this| this.sort_keys(&sort.expr, &mut input))?;
        Ok((Rel::Sort { input: Box::new(input.rel), keys, offset: 0, limit: None }, input.row.values))
    }

    fn sort_keys(&mut self, order: &[df::SortExpr], input: &mut Input) -> Result<Vec<SortKey>> {
        let mut keys: Vec<SortKey> = Vec::new();
        for key in order {
            let value = self.expr(&key.expr, input)?.scalar;
            if !matches!(value, Scalar::Literal(..)) {
                let column = self.output(&mut input.rel, value);
                if keys.iter().all(|earlier| earlier.column != column) {
                    keys.push(SortKey { column, descending: !key.asc, nulls_first: key.nulls_first });
                }
            }
        }
        Ok(keys)
    }

    /// The conditions without subqueries come first, so that a subquery meets as few rows as possible.
    fn filter(&mut self, mut input: Input, predicate: &Expr) -> Result<Input> {
        let (nested, plain): (Vec<_>, Vec<_>) =
            expr::conjuncts(predicate).into_iter().partition(|x| expr::has_subquery(x));
        for term in plain.into_iter().chain(nested) {
            let term = self.condition(term, &mut input)?;
            input.rel = input.rel.filter(term);
        }
        Ok(input)
    }

    fn join(&mut self, join: &df::Join) -> Result<(Rel, Vec<Typed>)> {
        let left = self.plan(&join.left)?;
        // The right side may be LATERAL.
        let right = self.within(&left.row, |this| this.plan(&join.right))?;
        let row = Row { names: join.schema.clone(), values: [left.row.values, right.row.values].concat() };
        let (kind, left, right) = match join.join_type {
            JoinType::Left => (JoinKind::Left, left.rel, right.rel),
            JoinType::Right => (JoinKind::Left, right.rel, left.rel),
            JoinType::Full => (JoinKind::Full, left.rel, right.rel),
            _ => {
                let pairs = Input {
                    rel: apply(left.rel, JoinKind::Inner, unordered(right.rel), Scalar::TRUE, &mut self.ids)?,
                    row,
                };
                return Ok(join
                    .filter
                    .iter()
                    .try_fold(pairs, |pairs, on| self.filter(pairs, on))?
                    .into_parts());
            }
        };
        // A subquery in ON joins the right side, to which the left's columns are outer ones.
        let mut right = Input { rel: unordered(right), row };
        let on = join.filter.as_ref().map_or(Ok(Scalar::TRUE), |on| self.condition(on, &mut right))?;
        Ok((apply(left, kind, right.rel, on, &mut self.ids)?, right.row.values))
    }

    /// Does `work` for a subquery of the query that `row` belongs to.
    fn within<T>(&mut self, row: &Row, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.outer.push(row.clone());
        let guards = std::mem::take(&mut self.guards);
        let result = work(self);
        self.guards = guards;
        self.outer.pop();
        result
    }

    fn distinct_on(&mut self, distinct: &df::DistinctOn) -> Result<(Rel, Vec<Typed>)> {
        let mut input = self.plan(&distinct.input)?;
        let mut on = self.exprs(&distinct.on_expr, &mut input)?;
        let partition = self.keys(&mut input.rel, &mut on);
        let sort = distinct.sort_expr.as_deref().unwrap_or_default();
        let order = self.sort_keys(sort.get(on.len()..).unwrap_or_default(), &mut input)?;
        input.rel = limit_each(input.rel, partition, order, (0, Some(1)), &mut self.ids);
        let keys = self.sort_keys(&sort[..on.len().min(sort.len())], &mut input)?;
        let (rel, values) = self.project(input, &distinct.select_expr)?;
        Ok((Rel::Sort { input: Box::new(rel), keys, offset: 0, limit: None }, values))
    }

    fn limit(&mut self, node: &df::Limit) -> Result<(Rel, Vec<Typed>)> {
        let (Ok(SkipType::Literal(offset)), Ok(FetchType::Literal(limit))) =
            (node.get_skip_type(), node.get_fetch_type())
        else {
            return Err(SqlError::new("LIMIT and OFFSET take a whole number that is not negative"));
        };
        let (rel, values) = self.plan(&node.input)?.into_parts();
        let (input, keys) = match rel {
            Rel::Sort { input, keys, offset: 0, limit: None } => (input, keys),
            Rel::Sort { ref keys, .. } => (Box::new(rel.clone()), keys.clone()),
            other => (Box::new(other), Vec::new()),
        };
        Ok((Rel::Sort { input, keys, offset: offset as u64, limit: limit.map(|limit| limit as u64) }, values))
    }
}

impl Input {
    fn into_parts(self) -> (Rel, Vec<Typed>) {
        (self.rel, self.row.values)
    }
}

/// Adds columns while keeping a sort on top, so that a query over a sorted subquery stays sorted, as it
/// does in PostgreSQL.
fn extend_below_sort(rel: Rel, more: Vec<(ColumnId, Scalar)>) -> Rel {
    match rel {
        _ if more.is_empty() => rel,
        Rel::Sort { input, keys, offset: 0, limit: None } => {
            Rel::Sort { input: Box::new(input.extend(more)), keys, offset: 0, limit: None }
        }
        Rel::Sort { ref keys, .. } => {
            Rel::Sort { keys: keys.clone(), input: Box::new(rel.extend(more)), offset: 0, limit: None }
        }
        _ => rel.extend(more),
    }
}

/// The same rows, where their order does not matter.
fn unordered(rel: Rel) -> Rel {
    if let Rel::Sort { input, offset: 0, limit: None, .. } = rel { *input } else { rel }
}

/// Drops the sorts that neither limit their input nor order the answer.
fn order_only_at_root(root: Rel) -> Rel {
    match root.map_inputs(&mut |input| input.rewrite(&mut unordered)) {
        Rel::Sort { input, keys, offset: 0, limit: None } if keys.is_empty() => *input,
        root => root,
    }
}

fn depth(rel: &Rel) -> usize {
    1 + rel.inputs().into_iter().map(depth).max().unwrap_or(0)
}
