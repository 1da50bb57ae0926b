//! The logical form to a physical plan: the best node for an expression at some rows.
//!
//! The search goes from the top down, and a [`Memo`] keeps the best node for each column. A value is planned only
//! at the rows where it is wanted, which often takes one scan and not two.

mod across_keys;
mod domains;
mod few_values;
mod folds;
mod layers;
mod memo;
mod pair_totals;
mod periods;
mod projections;
mod ranges;
mod sets;
mod small_keys;
mod sorted;
mod windows;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use trefoil_gates::Cost;
use trefoil_sql::{ColumnId, Scalar, Type};

use super::logical::chronology::forward_differences;
use super::logical::display::Names;
use super::logical::duplicates::without_implied;
use super::logical::form::{Definition, Form, Row};
use super::logical::layers::AccessPath;
use super::logical::scalars::{assuming, replaced, size, without_repeats};
use super::logical::strength::{reduce, reduce_filter, with_known_caps};
use super::physical::{Expression, Node, NodeId, Operator, Width};
use super::rules::{Context, pick_each, skip_peers};
use super::{Obstacle, Planned};
pub use layers::FEW_CASES;
pub use memo::{Candidate, Memo};

/// Columns may be defined by others to this depth. It bounds the stack, even if rules were to rewrite for ever.
const MAX_DEPTH: usize = 128;

/// Finds nodes on one access path.
pub struct Optimizer<'o, 'a> {
    form: &'o mut Form,
    memo: &'o mut Memo<'a>,
    path: AccessPath,
}

/// The rows of a variable that pass a filter.
pub struct RowSet {
    row: Row,
    /// The node that is true of just those rows, unless they are all rows.
    valid: Option<NodeId>,
    /// What is known to be true there.
    known: Vec<Scalar>,
}

impl RowSet {
    /// All rows, read as `row`. Only for expressions that cannot fail.
    fn all(row: Row) -> RowSet {
        RowSet { row, valid: None, known: Vec::new() }
    }
}

impl<'o, 'a> Optimizer<'o, 'a> {
    /// An optimizer for the whole timeline.
    pub fn new(form: &'o mut Form, memo: &'o mut Memo<'a>) -> Self {
        Optimizer { form, memo, path: AccessPath::Timeline }
    }

    /// The same, on another access path.
    fn on(&mut self, path: AccessPath) -> Optimizer<'_, 'a> {
        Optimizer { form: self.form, memo: self.memo, path }
    }

    fn add(&mut self, operator: Operator) -> Planned<NodeId> {
        self.memo.add(Node { path: self.path, operator })
    }

    /// A cost as one number, by the network's cost model.
    fn weigh(&self, cost: Cost) -> u64 {
        self.memo.scratch.circuit.costs.weigh_counted(cost)
    }

    fn names(&self) -> Names<'_> {
        Names { form: self.form, schema: self.memo.scratch.schema, table_group: self.memo.table_group() }
    }

    /// The rows `row` for which all of `filter` is true.
    fn rows(&mut self, row: Row, filter: &[Scalar]) -> Planned<RowSet> {
        let member = self.form.range(row).member.clone();
        let terms = self.form.conjuncts([member].into_iter().chain(filter.iter().cloned()));
        let simplest = self.form.conjuncts(without_repeats(terms.clone()));
        let simplest = self.with_context(|cx| skip_peers::in_filter(cx, simplest));
        let reduced = reduce_filter(self.form, simplest, row);
        let picked = |cx: &mut Context<'_>| {
            reduced.into_iter().map(|term| pick_each::at_each_target(cx, term, row, &terms)).collect()
        };
        let reduced: Vec<Scalar> = self.with_context(picked);
        let (risky, safe): (Vec<_>, Vec<_>) =
            without_implied(self.form, reduced).into_iter().partition(Scalar::can_fail);
        let (valid, safe) = projections::place_filter(self, row, safe)?;
        let mut rows = RowSet { row, valid, known: Vec::new() };
        // What can fail comes last, and only for the rows that are left.
        for condition in [Scalar::all(safe)].into_iter().chain(risky) {
            let expression = self.expression(&rows, condition.clone(), BTreeMap::new())?;
            rows.valid = Some(self.add(Operator::Filter(Expression { rows: rows.valid, ..expression }))?);
            rows.known.extend(condition.into_conjuncts());
        }
        rows.known.extend(terms.into_iter().chain(inherited(self.form, row)));
        rows.known.extend(self.form.range(row).presence.clone().unwrap_or_default());
        Ok(rows)
    }

    /// The node that is true of just those rows.
    fn filter(&mut self, row: Row, filter: &[Scalar]) -> Planned<NodeId> {
        Ok(self.rows(row, filter)?.valid.expect("a filter has a node"))
    }

    /// The value of an expression that reads no row but that of `rows`.
    fn value(&mut self, rows: &RowSet, scalar: &Scalar) -> Planned<NodeId> {
        let (mut simplest, mut inputs) = (scalar.clone(), BTreeMap::new());
        for days in forward_differences(self.form, scalar, &rows.known) {
            let (named, input) = (
                self.form.name(rows.row, days.clone()),
                self.value_as_written(rows, &days, BTreeMap::new())?,
            );
            inputs.insert(named, self.add(Operator::NotNegative(input))?);
            simplest = replaced(simplest, &days, &named.into());
        }
        let value = self.value_as_written(rows, &simplest, inputs)?;
        if rows.known.is_empty() || scalar.children().is_empty() {
            return Ok(value);
        }
        // What is known may be of the whole expression, as of `age` in `WHERE age < 18 GROUP BY age`.
        let named = self.form.name(rows.row, scalar.clone());
        let known = rows.known.iter().map(|term| replaced(term.clone(), scalar, &named.into())).collect();
        self.compute(&RowSet { known, ..*rows }, named.into(), [(named, value)].into())
    }

    /// The same, without what is known of the whole expression. Nodes for some of its columns may be given.
    fn value_as_written(
        &mut self,
        rows: &RowSet,
        scalar: &Scalar,
        mut inputs: BTreeMap<ColumnId, NodeId>,
    ) -> Planned<NodeId> {
        let simplest = with_known_caps(self.form, assuming(scalar.clone(), &rows.known), &rows.known);
        let simplest = self.with_context(|cx| skip_peers::in_value(cx, simplest, &rows.known));
        let reduced = reduce(self.form, simplest, rows.row);
        let reduced = self.with_context(|cx| pick_each::at_each_target(cx, reduced, rows.row, &rows.known));
        let reduced = projections::with_imports(self, rows, reduced, &mut inputs)?;
        self.compute(rows, reduced, inputs)
    }

    /// The value of an expression in all rows `row`.
    pub fn value_at(&mut self, row: Row, scalar: &Scalar) -> Planned<NodeId> {
        let rows = if scalar.can_fail() { self.rows(row, &[])? } else { RowSet::all(row) };
        self.value(&rows, scalar)
    }

    fn compute(
        &mut self,
        rows: &RowSet,
        scalar: Scalar,
        inputs: BTreeMap<ColumnId, NodeId>,
    ) -> Planned<NodeId> {
        let expression = self.expression(rows, scalar, inputs)?;
        match expression.scalar {
            Scalar::Column(column) if expression.known.is_empty() => Ok(expression.inputs[&column]),
            _ => self.add(Operator::Compute(expression)),
        }
    }

    /// An expression with a node for each of its columns. Some of those may be given.
    fn expression(
        &mut self,
        rows: &RowSet,
        scalar: Scalar,
        mut inputs: BTreeMap<ColumnId, NodeId>,
    ) -> Planned<Expression> {
        self.memo.spend(size(&scalar))?;
        if !self.form.reads_only(&scalar, rows.row) {
            return Err(Obstacle::BetweenRows {
                expression: self.names().expression(&scalar),
                reasons: Vec::new(),
            });
        }
        for column in scalar.columns() {
            if let Entry::Vacant(input) = inputs.entry(column) {
                let node = *input.insert(self.column(column, rows.row)?);
                self.memo.include(node)?;
            }
        }
        let is_of_input = |term: &&Scalar| matches!(Vec::from_iter(term.columns())[..], [only] if inputs.contains_key(&only));
        let mut known: Vec<Scalar> = rows.known.iter().filter(is_of_input).cloned().collect();
        known.sort();
        known.dedup();
        let in_small_keys = self.in_small_keys(rows.row, &scalar);
        let least_rows = if in_small_keys.is_empty() || rows.valid.is_none() {
            1
        } else {
            self.least_rows_of_key(&rows.known)
        };
        Ok(Expression {
            least_rows,
            width: Width::AsNeeded,
            rows: if scalar.can_fail() || least_rows > 1 { rows.valid } else { None },
            scalar,
            inputs,
            known,
            in_small_keys,
        })
    }

    /// The best node for a column at the rows `row`.
    fn column(&mut self, column: ColumnId, row: Row) -> Planned<NodeId> {
        if let Some(node) = folds::by_its_count(self, column, row) {
            return Ok(node);
        }
        if let Some(best) = self.memo.best.get(&(column, row, self.path)) {
            return best.clone();
        }
        across_keys::check_column(self.form, column, row)?;
        if self.memo.depth == MAX_DEPTH {
            return Err(Obstacle::TooExpensive);
        }
        self.memo.depth += 1;
        // A rule that leads back to the same column has gained nothing.
        self.memo.best.insert((column, row, self.path), Err(Obstacle::TooExpensive));
        let best = match projections::is_foreign(self, column) {
            true => projections::import(self, row, |timeline, row| timeline.column(column, row)),
            false => projections::here_or_exported(self, column, row),
        };
        self.memo.depth -= 1;
        self.memo.best.insert((column, row, self.path), best.clone());
        best
    }

    fn native_column(&mut self, column: ColumnId, row: Row) -> Planned<NodeId> {
        let definition = self.form.definition(column).clone();
        let input = self.implement(&definition, column.ty(), row)?;
        let Some(mut description) = self.names().step(&definition) else { return Ok(input) };
        if self.path != AccessPath::Timeline {
            description +=
                if let AccessPath::Set(_) = self.path { ", in the set" } else { ", in the projection" };
        }
        self.add(Operator::Step { description, input })
    }

    fn implement(&mut self, definition: &Definition, ty: Type, row: Row) -> Planned<NodeId> {
        match *definition {
            Definition::Key if ty == Type::Integer && self.memo.scratch.numbers_keys => {
                self.add(Operator::KeyNumber)
            }
            Definition::Key | Definition::Token => self.add(Operator::Key(ty)),
            Definition::Date(_) => self.add(Operator::Date { ty, has_months: self.memo.reads_months }),
            Definition::Stored { table, column, .. } => self.add(Operator::Column { table, column, ty }),
            Definition::Tag { table, .. } => {
                self.add(Operator::Flag(self.memo.scratch.schema.table_layout(table).tag))
            }
            Definition::Flag(_, plane) => self.add(Operator::Flag(plane)),
            Definition::OfKey(ref value) => self.value_at(row, value),
            Definition::Global(number) => self.add(Operator::Parameter(number)),
            // A condition is a filter, for which there are better rules.
            Definition::Moved { from, value: Scalar::And(ref terms), .. }
                if terms[0] == self.form.range(from).member =>
            {
                self.filter(from, terms)
            }
            Definition::Moved { from, ref value, .. } | Definition::OfAnyKey { from, ref value, .. } => {
                self.value_at(from, value)
            }
            Definition::Fold(ref fold) => folds::fold(self, fold, row),
            Definition::Window(ref window) => windows::window(self, window),
            Definition::AcrossKeys(ref window) => across_keys::window(self, window),
            Definition::Gap { ref window, bits, is_nullable } => {
                windows::gap(self, window, bits, is_nullable)
            }
            Definition::AnyInBand(ref band) => folds::band(self, band),
        }
    }

    /// Plans something that may not be needed, so that nothing else counts on its gates.
    fn tentatively<T>(&mut self, plan: impl FnOnce(&mut Self) -> T) -> T {
        let checkpoint = self.memo.tally.checkpoint();
        let planned = plan(self);
        self.memo.tally.roll_back(checkpoint);
        planned
    }

    /// Plans an alternative, and says what it would add to the cost of what has been chosen.
    fn costed(&mut self, plan: impl FnOnce(&mut Self) -> Planned<NodeId>) -> Planned<(Cost, NodeId)> {
        let node = self.tentatively(plan)?;
        Ok((self.tentatively(|o| o.memo.charge(node))?, node))
    }

    /// The alternative that adds the least cost. If none has a plan, the first says why.
    fn cheapest<A>(
        &mut self,
        mut alternatives: Vec<A>,
        mut plan: impl FnMut(&mut Self, A) -> Planned<NodeId>,
    ) -> Planned<NodeId> {
        if alternatives.len() == 1 {
            return plan(self, alternatives.remove(0));
        }
        let costed: Vec<_> =
            alternatives.into_iter().map(|alternative| self.costed(|o| plan(o, alternative))).collect();
        let (costs, nodes): (Vec<Cost>, Vec<NodeId>) = costed.iter().flatten().copied().unzip();
        match self.memo.scratch.circuit.costs.cheapest(&costs) {
            Some(place) => Ok(nodes[place]),
            None => Err(costed.into_iter().find_map(Result::err).unwrap_or(Obstacle::TooExpensive)),
        }
    }
}

/// The conditions that made `row` a subset of another, said of `row`.
fn inherited(form: &mut Form, row: Row) -> Vec<Scalar> {
    let Some(Definition::Moved { from, value, .. }) = form.definition_of(&form.range(row).member).cloned()
    else {
        return Vec::new();
    };
    let terms = value.into_conjuncts().into_iter().chain(inherited(form, from));
    terms.map(|term| form.moved(term, from, row)).collect()
}
