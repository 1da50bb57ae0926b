//! Types DataFusion's logical plan by PostgreSQL's rules, and makes a [`Rel`] of it.

mod calls;
mod dates;
mod expr;
mod folding;
mod grouping;
mod intervals;
mod null_constants;
mod numbers;
mod padded;
mod parameters;
mod picks;
mod real;
mod saved;
mod scales;
mod sets;
mod shared;
mod signed_zero;
mod stand_ins;
mod statistics;
mod string_agg;
mod subquery;
mod text;
mod to_char;
mod typed;
mod window;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use datafusion_common::DFSchemaRef;
use datafusion_expr::{self as df, Expr, FetchType, JoinType, LogicalPlan, SkipType};
use trefoil_schema::{self as schema, Datum, Schema};

use crate::bind::{BoundQuery, Merge, Merges};
use crate::decorrelate::{apply, limit_each};
use crate::saved::Definition;
use crate::*;
use folding::{Folding, Planned};
use grouping::Formula;
use numbers::{Number, NumberType};
use padded::Padding;
pub use parameters::Parameter;
pub(crate) use parameters::{parameters, plain_columns};
pub use saved::TableColumn;
pub(crate) use saved::{Relation, relation};
pub(crate) use scales::{fixed as fixed_scales, with_scale};
use typed::{Kind, Typed};
pub use zones::ZoneUse;

type Result<T> = std::result::Result<T, SqlError>;

/// The tree for `plan`, which was made of the query that is `bound`. It is not yet in normal form.
pub(crate) fn convert(
    plan: &LogicalPlan,
    bound: BoundQuery,
    mut converter: Converter<'_>,
) -> Result<Statement> {
    converter.materialized = bound.materialized;
    let Input { mut rel, row, order } = converter.plan(plan)?;
    converter.last_error.take().map_or(Ok(()), Err)?;
    let constants = converter.folding.finish(&row.values)?;
    let mut fields = Vec::new();
    for (name, value) in bound.headings.into_iter().zip(row.values) {
        let named = |error| SqlError { message: format!("{name}: {error}"), ..error };
        let value = value.with_padding().map_err(named)?;
        let declared = value.declared_type().map_err(named)?;
        fields.push(Field { name, column: converter.output(&mut rel, value.scalar), declared });
    }
    if !order.is_empty() && !matches!(&rel, Rel::Sort { keys, .. } if *keys == order) {
        rel = Rel::Sort { input: Box::new(rel), keys: order, offset: 0, limit: None };
    }
    let rel = shared::copied_if_small(rel, &mut converter.ids);
    if rel.depth() > MAX_DEPTH || rel.copied_size() > shared::MAX_TABLE_USES {
        return Err(SqlError::too_complex());
    }
    let rel = scales::provide(rel, &ColumnSet::new(), &mut converter.ids).0;
    let implied_order = &converter.implied_order - &converter.asked_order;
    let zone_use = converter.zone_use.finish();
    Ok(Statement {
        rel,
        fields,
        implied_order,
        ids: converter.ids,
        zone_use,
        constants,
        names: Vec::new(),
        reads_shares: true,
        places: converter.places,
        sources: converter.sources,
    })
}

pub(crate) struct Converter<'a> {
    schema: &'a Schema,
    text: &'a str,
    /// The merged columns that need a wider type are added here.
    merges: &'a mut Merges,
    definitions: &'a [Definition],
    sources: Sources,
    ids: ColumnIds,
    /// The rows of the enclosing queries, the innermost last.
    outer: Vec<Row>,
    /// What holds whenever the expression in hand is evaluated, since it is in a branch of a CASE or the like.
    guards: Vec<Scalar>,
    folding: Folding,
    /// See [`BoundQuery::materialized`].
    materialized: BTreeSet<String>,
    /// The values of each public column of text, and of each that is always NULL.
    texts: BTreeMap<ColumnId, BTreeSet<Constant>>,
    /// The keys of grouping sets that can be computed from other keys, in terms of those; and the negation of each
    /// that is a Boolean. One that is constant stands here as its own column.
    derived_keys: BTreeSet<Scalar>,
    /// The columns that windows have left their rows in the order of, and those that an `ORDER BY` has.
    implied_order: ColumnSet,
    asked_order: ColumnSet,
    /// The CTEs that are too large to copy, and those of them that have been converted.
    shared_plans: BTreeMap<u64, std::sync::Arc<LogicalPlan>>,
    shared: BTreeMap<u64, shared::Converted>,
    zone_use: zones::Notes,
    places: Places,
    /// A NULL's lack of a type, which is raised only if nothing else is wrong. The proxy learns the type of one parameter
    /// from the error in its place, while the others are NULL.
    last_error: Option<SqlError>,
}

/// A relation, and what DataFusion calls its columns.
struct Input {
    rel: Rel,
    row: Row,
    /// The order in which PostgreSQL would hand the rows on. Nothing is sorted until a LIMIT, a window function
    /// or the answer depends on it.
    order: Vec<SortKey>,
}

/// An [`Input`] whose columns have no names yet.
struct Output {
    rel: Rel,
    values: Vec<Typed>,
    order: Vec<SortKey>,
}

#[derive(Clone)]
struct Row {
    names: DFSchemaRef,
    /// One for each name: a column of the relation, a formula of its columns, or an untyped NULL.
    values: Vec<Typed>,
}

impl<'a> Converter<'a> {
    pub(crate) fn new(
        schema: &'a Schema,
        text: &'a str,
        definitions: &'a [Definition],
        merges: &'a mut Merges,
    ) -> Converter<'a> {
        Converter {
            schema,
            text,
            merges,
            definitions,
            sources: Sources {
                extract: definitions.iter().find_map(Definition::cohort).cloned(),
                ..Sources::default()
            },
            ids: ColumnIds::default(),
            outer: Vec::new(),
            guards: Vec::new(),
            folding: Folding::default(),
            materialized: BTreeSet::new(),
            texts: BTreeMap::new(),
            derived_keys: BTreeSet::new(),
            implied_order: ColumnSet::new(),
            asked_order: ColumnSet::new(),
            shared_plans: BTreeMap::new(),
            shared: BTreeMap::new(),
            zone_use: zones::Notes::default(),
            places: Places::default(),
            last_error: None,
        }
    }

    fn plan(&mut self, plan: &LogicalPlan) -> Result<Input> {
        self.ids.check_budget()?;
        let mark = self.folding.mark();
        let Output { rel, values, mut order } = match plan {
            LogicalPlan::TableScan(scan) => self.scan(scan.table_name.table())?.into(),
            LogicalPlan::EmptyRelation(_) => (Rel::one_row(), Vec::new()).into(),
            LogicalPlan::Values(values) => {
                let output: Output = self.values(&values.values)?.into();
                if values.values.len() == 1 {
                    self.folding.note_literals(&output.values, vec![Some(None); output.values.len()]);
                }
                output
            }
            LogicalPlan::MaterializedCte(df::MaterializedCtePlan::Cte(with)) => {
                self.shared_plans.insert(with.id.as_u64(), with.cte.clone());
                self.plan(&with.continuation)?.into()
            }
            LogicalPlan::MaterializedCte(df::MaterializedCtePlan::Scan(scan)) => {
                self.shared(scan.id.as_u64())?
            }
            LogicalPlan::SubqueryAlias(df::SubqueryAlias { input, .. })
            | LogicalPlan::Subquery(df::Subquery { subquery: input, .. }) => {
                // The query around it reads only its outputs.
                let derived_keys = std::mem::take(&mut self.derived_keys);
                let mut output: Output = self.plan(input)?.into();
                self.derived_keys = derived_keys;
                let is_materialized = matches!(plan, LogicalPlan::SubqueryAlias(it) if self.materialized.contains(it.alias.table()));
                if is_materialized || !folding::is_merged(input) {
                    let planned = if is_materialized { Planned::Apart } else { Planned::AfterWhere };
                    self.folding.end_unmerged(input, mark, &output.values, planned);
                }
                // Only an operand of a set operation keeps a bare NULL, and DataFusion may name that so.
                if !matches!(plan, LogicalPlan::SubqueryAlias(it) if ["left", "right"].contains(&it.alias.table()))
                {
                    output.values = output.values.into_iter().map(Typed::settled).collect();
                }
                output
            }
            LogicalPlan::Projection(projection) => {
                let input = self.plan(&projection.input)?;
                let zone_use = self.zone_use.found.clone();
                let output = self.project(input, &projection.expr)?;
                // The binder renames all of a table's columns, and that is no use of them.
                if matches!(*projection.input, LogicalPlan::TableScan(_)) {
                    self.zone_use.found = zone_use;
                }
                output
            }
            LogicalPlan::Filter(filter) => {
                let input = self.plan(&filter.input)?;
                self.filter(input, &filter.predicate, mark)?.into()
            }
            LogicalPlan::Join(join) if matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti) => {
                self.intersect_or_except(join)?.into()
            }
            LogicalPlan::Join(join) => self.join(join)?.into(),
            LogicalPlan::Union(union) => self.union(&union.inputs)?.into(),
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate)?.into(),
            LogicalPlan::Window(window) => self.window(window)?,
            LogicalPlan::Distinct(df::Distinct::All(input)) => {
                let (mut rel, mut values) = self.plan(input)?.into_parts();
                let keys = self.keys(&mut rel, &mut values)?;
                (rel.aggregate(keys, Vec::new()), values).into()
            }
            LogicalPlan::Distinct(df::Distinct::On(distinct)) => self.distinct_on(distinct)?,
            LogicalPlan::Sort(sort) => self.sort(sort)?.into(),
            LogicalPlan::Limit(limit) => self.limit(limit)?.into(),
            other => return Err(SqlError::unsupported(other.display())),
        };
        // A LATERAL subquery may have lost the columns that it was only sorted by.
        if !order.is_empty() {
            let present = rel.columns();
            order.truncate(order.iter().take_while(|key| present.contains(&key.column)).count());
        }
        let listed = if let Rel::Project { input, .. } = &rel { input } else { &rel };
        if let (Rel::Values { columns, rows }, []) = (listed, &plan.inputs()[..]) {
            let texts = columns.iter().enumerate().filter(|(_, id)| id.ty() == Type::Text);
            self.texts
                .extend(texts.map(|(place, &id)| (id, rows.iter().map(|row| row[place].clone()).collect())));
        }
        assert_eq!(values.len(), plan.schema().fields().len(), "a name for each value of {}", plan.display());
        Ok(Input { rel, row: Row { names: plan.schema().clone(), values }, order })
    }

    fn scan(&mut self, name: &str) -> Result<(Rel, Vec<Typed>)> {
        if let Some(saved) = self.saved(name) {
            return Ok(saved);
        }
        self.note_schema_table();
        if let Some(why) = self.schema.why_unknown(name) {
            return Err(SqlError::new(format!("the rows of {name} are not known: the schema has {why}"))
                .help("ask the network's operators to change the schema"));
        }
        let found = self.schema.all_tables().enumerate().find(|(_, table)| table.name == name);
        let (number, table) = found.expect("the planner has found it");
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for column in &table.columns {
            let id = self.ids.fresh(Type::of(column.ty));
            self.zone_use.note_column(id, column);
            let kind = match column.ty {
                schema::Type::Timestamp => Kind::Instant,
                schema::Type::SmallInt => Kind::Number(NumberType::SmallInt),
                schema::Type::BigInt => Kind::Number(NumberType::BigInt),
                _ => Typed::from(Scalar::from(id)).kind,
            };
            columns.push(id);
            values.push(match column.ty {
                schema::Type::Text { bytes } if column.is_padded => padded::column(id.into(), column, bytes),
                _ => Typed { scalar: id.into(), kind },
            });
        }
        let Some(listed) = self.schema.reference(name).filter(|public| !public.is_in_vocabulary) else {
            let mut rel = Rel::Scan { table: number, columns: columns.into_iter().zip(0..).collect() };
            self.materialize(&mut rel, &mut values);
            return Ok((self.under_extract(number, rel, &values), values));
        };
        values.iter_mut().zip(&columns).for_each(|(value, &id)| value.scalar = id.into());
        let constant = |(datum, column): (&Datum, &schema::Column)| match datum {
            Datum::Text(text) if column.is_padded => Constant::Text(text.trim_end_matches(' ').to_owned()),
            _ => Constant::of(datum.clone(), column.ty),
        };
        let rows =
            listed.rows.iter().map(|row| row.iter().zip(&table.columns).map(constant).collect()).collect();
        Ok((Rel::Values { columns, rows }, values))
    }

    fn project(&mut self, mut input: Input, exprs: &[Expr]) -> Result<Output> {
        let (mut values, constants): (Vec<_>, Vec<_>) = self.outputs(exprs, &mut input)?.into_iter().unzip();
        let literals = Vec::from_iter(values.iter().map(|value| self.folding.literal(value)));
        // Columns that are not selected stay, unnamed. Pruning removes them.
        self.materialize_with_days(&mut input.rel, &mut values);
        for (value, constants) in values.iter().zip(constants) {
            self.folding.wait_for(value, &constants);
        }
        self.folding.note_literals(&values, literals);
        Ok(Output { rel: input.rel, values, order: input.order })
    }

    /// [`Converter::materialize`], but the days of an interval get a column too, and stay with it.
    fn materialize_with_days(&mut self, rel: &mut Rel, values: &mut [Typed]) {
        let days_of = |value: &Typed| intervals::needs_days(value.kind).then(|| intervals::days_of(value))?;
        let days: Vec<_> = values.iter().map(days_of).collect();
        self.materialize(rel, values);
        for (value, days) in values.iter_mut().zip(days) {
            let days = days.map(|days| self.output(rel, days).into());
            *value = intervals::with_days(value.scalar.clone(), days, value.kind);
        }
    }

    /// Makes each value a column of `rel`, unless it is one already or is an untyped NULL.
    fn materialize(&mut self, rel: &mut Rel, values: &mut [Typed]) {
        let (present, mut more) = (rel.columns(), Vec::<(ColumnId, Scalar)>::new());
        for value in values.iter_mut().filter(|value| value.kind != Kind::Null) {
            if value.kind == Kind::Literal {
                value.kind = Kind::Plain;
            }
            value.scalar = intervals::bare(std::mem::replace(&mut value.scalar, Scalar::TRUE));
            if !value.scalar.as_column().is_some_and(|id| present.contains(&id)) {
                let known = more.iter().find(|(_, scalar)| *scalar == value.scalar).map(|(id, _)| *id);
                let id = known.unwrap_or_else(|| self.ids.fresh(value.scalar.ty()));
                let scalar = std::mem::replace(&mut value.scalar, id.into());
                if scalar == Scalar::null(Type::Text) {
                    self.texts.insert(id, [Constant::Null].into());
                }
                more.extend(known.is_none().then_some((id, scalar)));
            }
        }
        *rel = rel.take().extend(more);
    }

    /// The column of `rel` that holds `value`.
    fn output(&mut self, rel: &mut Rel, value: Scalar) -> ColumnId {
        let mut values = [Typed::from(value)];
        self.materialize(rel, &mut values);
        values[0].scalar.as_column().expect("it has been made a column")
    }

    /// Makes each value a column of `rel`, and returns those columns, each once.
    fn keys(&mut self, rel: &mut Rel, values: &mut [Typed]) -> Result<Vec<ColumnId>> {
        values.iter().try_for_each(Typed::check_comparable)?;
        self.folding.read(values);
        values.iter_mut().filter(|value| value.kind == Kind::Null).for_each(|value| value.kind = Kind::Plain);
        let literals = Vec::from_iter(values.iter().map(|value| self.folding.literal(value)));
        self.materialize(rel, values);
        self.folding.note_literals(values, literals);
        let mut seen = ColumnSet::new();
        Ok(values.iter().filter_map(|value| value.scalar.as_column()).filter(|&id| seen.insert(id)).collect())
    }

    fn sort(&mut self, sort: &df::Sort) -> Result<Input> {
        // A subquery in ORDER BY may read columns that are not selected.
        let (mut input, unselected) = match &*sort.input {
            LogicalPlan::Projection(projection) => {
                let below = self.plan(&projection.input)?;
                let unselected = below.row.clone();
                let Output { rel, values, order } = self.project(below, &projection.expr)?;
                (Input { rel, row: Row { names: projection.schema.clone(), values }, order }, unselected)
            }
            other => self.plan(other).map(|input| {
                let row = input.row.clone();
                (input, row)
            })?,
        };
        for key in &sort.expr {
            if let Expr::Column(column) = &key.expr
                && let Some(place) = input.row.names.maybe_index_of_column(column)
            {
                input.row.values[place] = input.row.values[place].clone().settled();
            }
        }
        let keys = self.within(&unselected, |this| this.sort_keys(&sort.expr, &mut input))?;
        self.asked_order.extend(keys.iter().map(|key| key.column));
        Ok(Input { order: refined(keys, &[], &input.order), ..input })
    }

    fn sort_keys(&mut self, order: &[df::SortExpr], input: &mut Input) -> Result<Vec<SortKey>> {
        let mut keys: Vec<SortKey> = Vec::new();
        for key in order {
            let value = self.expr(&key.expr, input)?;
            value.check_comparable()?;
            let value = value.scalar;
            if !matches!(value, Scalar::Literal(..)) {
                let column = self.output(&mut input.rel, value);
                if keys.iter().all(|earlier| earlier.column != column) {
                    keys.push(SortKey { column, descending: !key.asc, nulls_first: key.nulls_first });
                }
            }
        }
        Ok(keys)
    }

    /// The conditions without subqueries come first, so that a subquery meets as few rows as possible. The `input` was
    /// begun at the `mark`.
    fn filter(&mut self, mut input: Input, predicate: &Expr, mark: usize) -> Result<Input> {
        let (nested, plain): (Vec<_>, Vec<_>) =
            expr::conjuncts(predicate).into_iter().partition(|x| expr::has_subquery(x));
        let branches = self.folding.branches.len();
        for expr in plain.into_iter().chain(nested) {
            let term = self.term(expr, &mut input)?;
            self.folding.note_where(mark, &input.row.values, expr, &term);
            input.rel = input.rel.filter(term);
        }
        self.folding.branches.truncate(branches);
        Ok(input)
    }

    fn term(&mut self, expr: &Expr, input: &mut Input) -> Result<Scalar> {
        let term = self.condition(expr, input)?;
        self.folding.after_operand("and", expr, &term);
        if self.is_derived_condition(&term) { Err(grouping::respelled_key()) } else { Ok(term) }
    }

    fn join(&mut self, join: &df::Join) -> Result<Input> {
        let mark = self.folding.mark();
        let left = self.plan(&join.left)?;
        // The right side may be LATERAL.
        let right = self.within(&left.row, |this| this.plan(&join.right))?;
        let width = left.row.values.len();
        let row = Row { names: join.schema.clone(), values: [left.row.values, right.row.values].concat() };
        if !folding::is_constant_row(&join.left) && !folding::is_constant_row(&join.right) {
            self.folding.end_join(mark, &row.values);
        }
        // SQL promises no order after a join. PostgreSQL mostly keeps one, as in a join with a row of totals.
        let (kind, left, right, order) = match join.join_type {
            JoinType::Left => (JoinKind::Left, left.rel, right.rel, left.order),
            JoinType::Right => (JoinKind::Left, right.rel, left.rel, right.order),
            JoinType::Full => (JoinKind::Full, left.rel, right.rel, Vec::new()),
            _ => {
                let rel = apply(left.rel, JoinKind::Inner, right.rel, Scalar::TRUE, &mut self.ids)?;
                let order = if left.order.is_empty() { right.order } else { left.order };
                return join
                    .filter
                    .iter()
                    .try_fold(Input { rel, row, order }, |pairs, on| self.filter(pairs, on, mark));
            }
        };
        // A subquery in ON joins the right side, to which the left's columns are outer ones.
        let mut right = Input { rel: right, row, order };
        let on = join.filter.as_ref().map_or(Ok(Scalar::TRUE), |on| self.condition(on, &mut right))?;
        self.folding.set_apart(match join.join_type {
            JoinType::Left => &right.row.values[width..],
            JoinType::Right => &right.row.values[..width],
            _ => &right.row.values,
        });
        Ok(Input { rel: apply(left, kind, right.rel, on, &mut self.ids)?, ..right })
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

    fn distinct_on(&mut self, distinct: &df::DistinctOn) -> Result<Output> {
        let mut input = self.plan(&distinct.input)?;
        let mut on = self.exprs(&distinct.on_expr, &mut input)?;
        let partition = self.keys(&mut input.rel, &mut on)?;
        let sort = distinct.sort_expr.as_deref().unwrap_or_default();
        let order = self.sort_keys(sort.get(on.len()..).unwrap_or_default(), &mut input)?;
        let order = refined(order, &partition, &input.order);
        input.rel = limit_each(input.rel, partition.clone(), order, (0, Some(1)), &mut self.ids);
        // PostgreSQL sorts by all the keys, whether or not ORDER BY names them.
        input.order = self.sort_keys(&sort[..on.len().min(sort.len())], &mut input)?;
        for column in partition {
            if input.order.iter().all(|key| key.column != column) {
                input.order.push(SortKey { column, descending: false, nulls_first: false });
            }
        }
        self.project(input, &distinct.select_expr)
    }

    fn limit(&mut self, node: &df::Limit) -> Result<Input> {
        let (Ok(SkipType::Literal(offset)), Ok(FetchType::Literal(limit))) =
            (node.get_skip_type(), node.get_fetch_type())
        else {
            return Err(SqlError::new("LIMIT and OFFSET take a whole number that is not negative"));
        };
        let mut input = self.plan(&node.input)?;
        if offset > 0 || limit.is_some() {
            if input.order.is_empty() && keep_listed_rows(&mut input.rel, offset, limit) {
                return Ok(input);
            }
            let (offset, limit) = (offset as u64, limit.map(|limit| limit as u64));
            input.rel = Rel::Sort { input: Box::new(input.rel), keys: input.order.clone(), offset, limit };
        }
        Ok(input)
    }
}

impl Input {
    fn into_parts(self) -> (Rel, Vec<Typed>) {
        (self.rel, self.row.values)
    }
}

impl From<Input> for Output {
    fn from(input: Input) -> Output {
        Output { rel: input.rel, values: input.row.values, order: input.order }
    }
}

/// Rows in no order.
impl From<(Rel, Vec<Typed>)> for Output {
    fn from((rel, values): (Rel, Vec<Typed>)) -> Output {
        Output { rel, values, order: Vec::new() }
    }
}

/// The order within each partition, when rows that come in the order `given` are asked for in the order `wanted`.
/// PostgreSQL does not sort rows that are in order already, so their ties stay as they were.
fn refined(wanted: Vec<SortKey>, partition: &[ColumnId], given: &[SortKey]) -> Vec<SortKey> {
    let given: Vec<SortKey> = given.iter().filter(|key| !partition.contains(&key.column)).copied().collect();
    if given.starts_with(&wanted) { given } else { wanted }
}

/// Applies an OFFSET and a LIMIT to public rows, in the order that they are listed in. Returns whether `rel` is such.
fn keep_listed_rows(rel: &mut Rel, offset: usize, limit: Option<usize>) -> bool {
    match rel {
        Rel::Project { input, .. } => keep_listed_rows(input, offset, limit),
        Rel::Values { rows, .. } => {
            rows.drain(..offset.min(rows.len()));
            rows.truncate(limit.unwrap_or(usize::MAX));
            true
        }
        _ => false,
    }
}
