//! Window functions and groups that are not within a key. The timeline is sorted for them, and their values come back.

use trefoil_sql::{
    AggregateFunction, ColumnId, ColumnSet, Comparison, Frame, Function, Rel, Scalar, Type, WindowFunction,
};

use super::apart::is_fraction;
use super::groups::{results, taking};
use super::{Branch, Translator};
use crate::timeline::logical::duplicates::apart;
use crate::timeline::logical::form::{Definition, Kind, ONWARD, Row, Select, Window};
use crate::timeline::logical::layers::{self, Contribution, Layer};
use crate::timeline::logical::parts::{Part, Parts};
use crate::timeline::logical::scalars::{not_null, unguarded};
use crate::timeline::{Obstacle, Planned};

impl Translator<'_, '_> {
    /// The rows of such a window node, given those of its input. It costs something to bring them back from the sort. So
    /// they stay in the timeline only if the key is `needed` later.
    pub fn across_keys(
        &mut self,
        branches: Vec<Branch>,
        rel: &Rel,
        needed: &ColumnSet,
    ) -> Planned<Vec<Branch>> {
        let Rel::Window { input, partition, order, functions } = rel else {
            unreachable!("the caller has matched a window")
        };
        let is_of_keys = matches!(&branches[..], [only] if only.select.rows.is_empty());
        let has_key = self.has_key(&branches, &Vec::from_iter(needed & &input.columns()));
        if !has_key && !self.groups_across_keys && !self.may_group_across_keys(&branches, partition) {
            return Err(Obstacle::WindowOffKey);
        }
        // Outside the timeline, a mean is rounded once for each partition.
        let is_mean = |(_, function): &(ColumnId, WindowFunction)| matches!(function, WindowFunction::Aggregate(call, _) if is_fraction(call));
        if functions.iter().any(is_mean) && !self.may_cross_keys() {
            return Err(Obstacle::WindowOffKey);
        }
        let (row, branch) = match is_of_keys {
            true => (Row::HEAD, branches[0].clone()),
            false => self.side_by_side(branches).map_err(|_| Obstacle::WindowOffKey)?,
        };
        let partition: Vec<_> =
            partition.iter().map(|&column| self.evaluate(&branch, &column.into())).collect();
        let order = self.orderings(&branch, order);
        let pick = is_of_keys.then(|| {
            let Select { filter, .. } = branch.select.clone();
            self.form.new_pick(Row::HEAD, filter.clone(), Some(filter))
        });
        let mut columns = Vec::new();
        for (id, function) in functions {
            let function = self.evaluate_function(&branch, function);
            let (filter, partition, order) = (branch.select.filter.clone(), partition.clone(), order.clone());
            let window = Window { row, filter, partition, order, function, cap: None, skips_peers: false };
            let value = self.form.define(Definition::AcrossKeys(window), id.ty());
            columns.push((*id, pick.map_or(value.clone(), |pick| self.of_key(value, row, pick, pick))));
        }
        Ok(vec![branch.with(columns)])
    }

    /// Whether groups by `keys` that are not within a key may stay in the timeline. In the stored order of a wide column they
    /// do so anyway. Groups by a narrow one cost less where they lie.
    pub(super) fn may_group_across_keys(&mut self, branches: &[Branch], keys: &[ColumnId]) -> bool {
        let has_order = |key: &ColumnId| {
            branches.iter().all(|branch| self.form.is_wide_and_ordered(&branch.columns[key]))
        };
        !keys.is_empty() && (self.groups_across_keys || keys.iter().any(has_order) && self.may_cross_keys())
    }

    /// The groups of some contributions, each stood for by its first row.
    pub(super) fn groups_across_keys(
        &mut self,
        contributions: Vec<Contribution>,
        keys: &[ColumnId],
        parts: &Parts,
    ) -> Planned<Vec<Branch>> {
        let mut layers = Vec::new();
        for contribution in contributions {
            for piece in self.split_keys(contribution)? {
                let root = self.root_among_others(&piece);
                layers.push(layers::layer(&mut self.form, &piece, root, parts));
            }
        }
        let first_rows = |layers: Vec<Layer>| {
            let layer = layers::merge(&mut self.form, layers, parts).ok_or(Obstacle::GroupOffKey)?;
            Ok(self.first_rows(layer, keys, parts))
        };
        apart(layers, |layer| &layer.keys).into_iter().map(first_rows).collect()
    }

    fn first_rows(&mut self, layer: Layer, keys: &[ColumnId], parts: &Parts) -> Branch {
        let Layer { mut row, filter, keys: values, terms, .. } = layer;
        if row == Row::HEAD {
            row = self.form.new_subset(row, Vec::new());
        }
        let partition: Vec<Scalar> =
            values.iter().filter(|value| !value.columns().is_empty()).cloned().collect();
        let is_least_key = |(term, part): (&Scalar, &Part)| {
            self.where_it_is_the_key(term).filter(|_| part.kind == Kind::Min)
        };
        let least_keys = Vec::from_iter(terms.iter().zip(&parts.parts).map(is_least_key));
        // Rows keep the timeline's order, so a group's first has its least key. If that is wanted of only some rows, then
        // another row may have to stand for the group.
        let is_first_enough = least_keys.iter().flatten().all(|condition| *condition == Scalar::TRUE);
        let mut over = |function: WindowFunction| {
            let (ty, filter, partition) = (function.ty(), filter.clone(), partition.clone());
            let window =
                Window { row, filter, partition, order: Vec::new(), function, cap: None, skips_peers: false };
            self.form.define(Definition::AcrossKeys(window), ty)
        };
        let is_first = over(WindowFunction::RowNumber).compare(Comparison::Eq, Scalar::integer(1));
        let frame = if is_first_enough { ONWARD } else { Frame::WHOLE };
        let total = |((term, part), least_key): ((Scalar, &Part), Option<Scalar>)| match least_key {
            Some(_) if is_first_enough => term,
            _ => over(WindowFunction::Aggregate(taking(part.kind, term), frame)),
        };
        let totals = terms.into_iter().zip(&parts.parts).zip(least_keys).map(total).collect();
        let columns = keys.iter().copied().zip(values).chain(results(parts, totals)).collect();
        Branch { select: Select::of(row, filter).and([is_first]), columns }
    }

    /// If `term` is the key in some rows and NULL in all others, the condition for the former.
    fn where_it_is_the_key(&self, term: &Scalar) -> Option<Scalar> {
        let (guard, value) = unguarded(term.clone());
        let condition = match (&value, self.form.definition_of(&value)) {
            (_, Some(Definition::Key)) => Scalar::TRUE,
            (_, Some(Definition::Moved { value, .. })) => {
                self.where_it_is_the_key(value).filter(|condition| *condition == Scalar::TRUE)?
            }
            (Scalar::Call(Function::Least, values), _) => {
                Scalar::any(values.iter().map(|it| self.where_it_is_the_key(it)).collect::<Option<Vec<_>>>()?)
            }
            _ => return None,
        };
        Some(Scalar::all(guard.into_iter().chain([condition])))
    }

    /// If `value` is the least key among some rows of a group across keys, that window and the condition on those rows.
    pub(super) fn as_least_key(&self, value: &Scalar) -> Option<(Window, Scalar)> {
        let Definition::AcrossKeys(window) = self.form.definition_of(value)? else { return None };
        let WindowFunction::Aggregate(call, Frame::WHOLE) = &window.function else { return None };
        let is_least = call.function == AggregateFunction::Min && call.filter == Scalar::TRUE;
        Some((window.clone(), self.where_it_is_the_key(&call.argument).filter(|_| is_least)?))
    }

    /// The same values of `keys` and of `column`, which is never NULL, if that is such a least key. Each group is then stood
    /// for by the first row that has this key. So to count the distinct ones, as the disclosure policy does, is a scan.
    pub(super) fn at_least_keys(
        &mut self,
        branch: &Branch,
        keys: &[ColumnId],
        column: ColumnId,
    ) -> Option<Branch> {
        let least = &branch.columns[&column];
        let (window, condition) = self.as_least_key(least)?;
        let function_of = |value: &Scalar| match self.form.definition_of(value)? {
            Definition::AcrossKeys(other) => {
                let (row, filter, partition) = (other.row, &other.filter, &other.partition);
                let is_alike = (row, filter, partition) == (window.row, &window.filter, &window.partition);
                Some(&other.function).filter(|_| is_alike && other.order.is_empty())
            }
            _ => None,
        };
        let is_first = |term: &Scalar| {
            matches!(term, Scalar::Compare(Comparison::Eq, number, one)
                if function_of(number) == Some(&WindowFunction::RowNumber) && one.as_number() == Some(1))
        };
        let (firsts, mut filter): (Vec<_>, Vec<_>) = branch.select.filter.iter().cloned().partition(is_first);
        let of_group = self.form.conjuncts(window.filter.clone());
        filter.retain(|term| !of_group.contains(term) && *term != not_null(least.clone()));
        let read = || filter.iter().chain(keys.iter().map(|key| &branch.columns[key]));
        let totals =
            Vec::from_iter(read().flat_map(Scalar::columns).map(Scalar::from).filter(|value| {
                matches!(function_of(value), Some(WindowFunction::Aggregate(_, Frame::WHOLE)))
            }));
        let shared = Vec::from_iter(window.partition.iter().chain(&totals));
        if firsts.is_empty()
            || branch.select.only_row() != Some(window.row)
            || !of_group.iter().all(|term| branch.select.filter.contains(term))
            || !read().all(|value| is_made_of(value, &shared))
        {
            return None;
        }
        let key = self.form.define(Definition::Key, column.ty());
        let own = self.form.conjuncts([&of_group[..], &[condition, not_null(key.clone())]].concat());
        let first = Window { filter: own.clone(), function: WindowFunction::RowNumber, cap: None, ..window };
        let number = self.form.define(Definition::AcrossKeys(first), Type::Integer);
        let filter = [own, filter, vec![number.compare(Comparison::Eq, Scalar::integer(1))]].concat();
        Some(Branch { select: Select::of(window.row, filter), ..branch.clone().with([(column, key)]) })
    }
}

/// Whether `value` reads nothing but the `known` expressions.
fn is_made_of(value: &Scalar, known: &[&Scalar]) -> bool {
    known.contains(&value)
        || value.as_column().is_none() && value.children().into_iter().all(|child| is_made_of(child, known))
}
