//! The methods by which the top of a subtree can be planned.
//!
//! Scans within keys are taken wherever they can do all of a subtree without any question. Otherwise the contest is between
//! scans across keys, the top's own operator over the best plans of its inputs, and the same joins in another order.

use std::rc::Rc;

use trefoil_budget as budget;
use trefoil_operators::{Table, Value};
use trefoil_sql::{ColumnId, ColumnSet, Constant, Rel, SharedRel};

use super::contest::Contest;
use super::{Method, Part, Search, Wanted};
use crate::adjustments;
use crate::demand::counts_rows_of;
use crate::explain::{Purpose, Step, describe};
use crate::general::{General, adds_one_row, filtered_out};
use crate::lower::Lowering;
use crate::rewrite::{self, is_block};
use crate::timeline::{self, Crossing, Obstacle, Planned};

/// What is wanted of a subtree, and which methods are open to it.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Goal {
    pub wanted: Wanted,
    /// It is not set where scans across keys can do all of a larger subtree, whose rival this is a piece of.
    may_cross_keys: bool,
    joins: Joins,
    /// Why scans could not answer the operator that reads it.
    above: Option<Obstacle>,
}

/// The form that the joins at the top of a subtree have.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Joins {
    /// They are as they were written, and may be reordered.
    Free,
    /// The goal above can reorder them, with its own aggregates. As they are written, they must not sort.
    AsWritten,
    /// They have been reordered, because of this obstacle. What the reordering adds is of no use to a researcher.
    Reordered(Obstacle),
}

impl Goal {
    pub fn new(wanted: Wanted) -> Goal {
        Goal { wanted, may_cross_keys: true, joins: Joins::Free, above: None }
    }
}

impl<'a> Search<'a> {
    /// The cheapest part for a goal, on the present basis.
    pub(super) fn by_any_method(&mut self, rel: &Rel, goal: &Goal) -> Planned<Rc<Part>> {
        match rel {
            Rel::Shared { source, columns } => Ok(self.shared(source, columns)),
            Rel::Window { .. } if adjustments::is_among(rel) => self.adjusted(rel, goal),
            Rel::Aggregate { .. } => self.contest(rel, goal),
            _ => {
                let mut goal = goal.clone();
                for (id, least) in filtered_out(rel, self.lowering.schema) {
                    let known = goal.wanted.least_counts.entry(id).or_default();
                    *known = least.max(*known);
                }
                let part = self.contest(rel, &goal)?;
                self.lowering.general().note_filters(rel, &part.table);
                Ok(part)
            }
        }
    }

    fn contest(&mut self, rel: &Rel, goal: &Goal) -> Planned<Rc<Part>> {
        let (mut contest, mut goal, mut obstacle) = (Contest::new(self), goal.clone(), None);
        let options = self.lowering.options;
        if options.scans && combines_rows(rel) {
            let mut crossing = Crossing::Forbidden;
            obstacle = contest.enter(self, |search| search.by_scans(rel, &goal, &mut crossing)).err();
            if crossing == Crossing::Refused
                && goal.may_cross_keys
                && (options.prefers_sorts || contest.weight_to_beat(self) > self.least_to_move())
                && let Ok(part) =
                    contest.enter(self, |search| search.by_scans(rel, &goal, &mut Crossing::Allowed))
            {
                if options.prefers_sorts {
                    self.pay_for(&part);
                    return Ok(part);
                }
                goal.may_cross_keys = false;
            }
            if obstacle.is_none() {
                return Ok(contest.winner(self).expect("scans have a plan"));
            }
        }
        // The pairs would not have been needed, but for what stopped the operator that reads them.
        // Grouping them by other columns is no obstacle, though, except to what reads the groups.
        if obstacle == Some(Obstacle::ListsPairs) {
            obstacle = goal.above.clone().filter(|above| *above != Obstacle::GroupOffKey).or(obstacle);
        }
        let as_written = contest.enter(self, |search| search.by_operator(rel, &goal, obstacle));
        let cause = match &as_written {
            Ok(part) => part.joins_across_keys().then_some(Obstacle::JoinOffKey),
            Err(obstacle) => Some(obstacle.clone()),
        };
        if let Some(cause) = cause.filter(|_| goal.joins == Joins::Free && has_joins_to_reorder(rel))
            && !(options.prefers_sorts && as_written.is_ok())
        {
            goal.may_cross_keys &= contest.is_empty();
            let _ = contest.enter(self, |search| search.reordered(rel, &goal, cause));
        }
        contest.winner(self).map_or(as_written, Ok)
    }

    /// All of the subtree as one plan along the timeline.
    fn by_scans(&mut self, rel: &Rel, goal: &Goal, crossing: &mut Crossing) -> Planned<Rc<Part>> {
        // The rules for scans can spend all the steps on the cases of a query that is simple to sort.
        self.attempt(budget::left().saturating_sub(self.reserved_steps), |search| {
            let timeline::Scans { plan, parameters, inputs, in_scratch } =
                timeline::plan(search, rel, &goal.wanted, crossing)?;
            let description = format!("{}, by scans of the timeline", describe(rel, search.lowering.schema));
            let part = search
                .build(rel, goal, description, inputs, |lowering, _| plan.emit(lowering, parameters))?;
            let method = Method::Scans { plan: Box::new(plan), crosses_keys: *crossing == Crossing::Allowed };
            Ok(search.add(Part { method, in_scratch: Some(in_scratch), ..part }))
        })
    }

    /// The top of the subtree as an operator of its own, because scans have met an `obstacle`.
    fn by_operator(&mut self, rel: &Rel, goal: &Goal, obstacle: Option<Obstacle>) -> Planned<Rc<Part>> {
        let cause = match (rel, &goal.joins) {
            (Rel::Join { .. }, Joins::Reordered(cause)) => Some(cause.clone()),
            (Rel::Join { .. }, _) if !is_summary(rel) => return Err(obstacle.unwrap_or(Obstacle::JoinOffKey)),
            _ => obstacle.clone(),
        };
        let below = |place| Goal { above: obstacle.clone(), ..goal.below(rel, place) };
        let inputs =
            rel.inputs().into_iter().enumerate().map(|(place, input)| self.best(input, below(place)));
        let inputs = inputs.collect::<Planned<Vec<_>>>()?;
        let tables = Vec::from_iter(inputs.iter().map(|input| input.table.clone()));
        let part = self.build(rel, goal, describe(rel, self.lowering.schema), inputs, |lowering, step| {
            let cause = match rel {
                Rel::Aggregate { keys, aggregates, .. } => {
                    Some(Obstacle::of_groups(&tables[0], keys, aggregates))
                }
                _ => cause,
            };
            cause.into_iter().for_each(|cause| lowering.steps.blame(step, cause));
            Ok(General { least_counts: lowering.least_counts.clone(), ..lowering.general() }
                .lower(rel, tables))
        })?;
        Ok(self.add(part))
    }

    /// The subtree with its joins in the order that sorting wants, and with aggregates pushed into them.
    fn reordered(&mut self, rel: &Rel, goal: &Goal, cause: Obstacle) -> Planned<Rc<Part>> {
        let Lowering { ids, schema, sizes, .. } = &mut self.lowering;
        let Wanted { columns, ignores_duplicates, .. } = &goal.wanted;
        let reordered = rewrite::rewrite(rel.clone(), columns, *ignores_duplicates, ids, schema, sizes);
        let input = self.best(&reordered, Goal { joins: Joins::Reordered(cause), ..goal.clone() })?;
        let mut table = input.table.clone();
        for id in rel.columns() {
            table.columns.entry(id).or_insert_with(|| Value::constant(&Constant::Null, id.ty()));
        }
        Ok(self.add(Part { wires: input.wires.clone(), ..Part::new(Method::Reordered, vec![input], table) }))
    }

    /// One use of a shared relation. All uses read one part, so they break ties alike.
    fn shared(&mut self, source: &SharedRel, columns: &[(ColumnId, ColumnId)]) -> Rc<Part> {
        let input = match self.bases[self.at].shared.get(&source.number).cloned() {
            Some(known) => {
                self.pay_for(&known);
                known
            }
            None => self.part(&source.rel, Wanted::columns(source.outputs.clone())),
        };
        self.bases[self.at].shared.insert(source.number, input.clone());
        let columns = columns.iter().map(|(id, own)| (*id, input.table.columns[own].clone())).collect();
        let table = Table { columns, ..input.table };
        self.add(Part { wires: table.wires(), ..Part::new(Method::Shared, vec![input], table) })
    }

    /// A window with a propensity score or a matching.
    fn adjusted(&mut self, rel: &Rel, goal: &Goal) -> Planned<Rc<Part>> {
        let rest = adjustments::without_adjustments(rel);
        let input = self.best(&rest, goal.below(rel, 0))?;
        let (description, table) = ("propensity score or matching".to_owned(), input.table.clone());
        let part = self.build(rel, goal, description, vec![input], |lowering, step| {
            lowering.steps.set_purpose(step, Purpose::Order);
            Ok(adjustments::add(lowering, rel, &rest, table))
        })?;
        Ok(self.add(part))
    }

    /// The operator at the top of `rel`, whose gates `emit` makes as one step.
    fn build(
        &mut self,
        rel: &Rel,
        Goal { wanted, .. }: &Goal,
        description: String,
        inputs: Vec<Rc<Part>>,
        emit: impl FnOnce(&mut Lowering<'a>, &Step) -> Planned<Table>,
    ) -> Planned<Part> {
        // A sort of a part that lost is not there to be shared.
        let shared = Vec::from_iter(self.paid.iter().flat_map(|part| &part.stable_sorts).cloned());
        let earlier = shared.len();
        self.lowering.orders.stable_sorts = shared;
        let (table, effects, steps) = self.apart(|Search { lowering, .. }| {
            lowering.least_counts = wanted.least_counts.clone();
            lowering.late_counts.allowed = wanted.late_counts.clone();
            let step = lowering.begin(description.clone(), Purpose::of(rel));
            inputs.iter().for_each(|input| lowering.steps.attach(&input.steps));
            let table = emit(lowering, &step);
            lowering.end(step, table.iter().flat_map(Table::wires));
            table
        });
        let table = table?;
        let values = table.columns.iter().filter(|(id, _)| wanted.columns.contains(id));
        let wires = values.flat_map(|(_, value)| value.without_derived_columns().wires());
        Ok(Part {
            wires: wires.chain([table.valid]).collect(),
            stable_sorts: self.lowering.orders.stable_sorts.split_off(earlier),
            effects,
            is_aggregate: matches!(rel, Rel::Aggregate { .. }),
            steps,
            ..Part::new(Method::Operator(description), inputs, table)
        })
    }
}

impl Goal {
    /// The goal for the input of `rel` that has this `place`.
    fn below(&self, rel: &Rel, place: usize) -> Goal {
        let columns: ColumnSet = match rel {
            Rel::Project { .. } | Rel::Aggregate { .. } | Rel::UnionAll { .. } => rel.columns_read(),
            _ => &self.wanted.columns | &rel.columns_read(),
        };
        let wanted = match rel {
            Rel::Filter { .. } | Rel::Project { .. } => Wanted { columns, ..self.wanted.clone() },
            _ if place == 0 && adds_one_row(rel) => Wanted { columns, ..self.wanted.clone() },
            _ => Wanted::columns(columns),
        };
        let wanted = Wanted {
            ignores_duplicates: !counts_rows_of(rel, place, !self.wanted.ignores_duplicates),
            ..wanted
        };
        let joins = match &self.joins {
            Joins::Reordered(_) => self.joins.clone(),
            _ if has_joins_to_reorder(rel) && !matches!(rel, Rel::Join { .. }) => Joins::AsWritten,
            _ => Joins::Free,
        };
        Goal { wanted, may_cross_keys: self.may_cross_keys, joins, above: self.above.clone() }
    }
}

/// Whether `rel` is a join under any filters and projections, or the aggregate of one.
fn has_joins_to_reorder(rel: &Rel) -> bool {
    is_block(if let Rel::Aggregate { input, .. } = rel { input } else { rel })
}

/// Whether `rel` is more than work on each row alone, and is not a LIMIT.
fn combines_rows(rel: &Rel) -> bool {
    match rel {
        Rel::Join { .. } | Rel::Aggregate { .. } | Rel::Window { .. } => true,
        Rel::Filter { input, .. } | Rel::Project { input, .. } => combines_rows(input),
        Rel::Scan { .. }
        | Rel::Values { .. }
        | Rel::Shared { .. }
        | Rel::UnionAll { .. }
        | Rel::Sort { .. } => false,
    }
}

/// Whether `rel` is made of aggregates and constants alone, so that there is nothing to push into its joins.
pub(crate) fn is_summary(rel: &Rel) -> bool {
    match rel {
        Rel::Aggregate { .. } | Rel::Values { .. } => true,
        Rel::Scan { .. } | Rel::Shared { .. } => false,
        _ => rel.inputs().into_iter().all(is_summary),
    }
}
