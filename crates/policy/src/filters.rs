//! A cell less the same cell without one filter is the rows that the filter drops. So self-service counts their patients,
//! wherever the filter lies: on a table, above a join, a window or a patient's totals, or in a join's condition.

use std::rc::Rc;

use trefoil_sql::{
    Aggregate, ColumnIds, ColumnSet, Comparison, Function, JoinKind, Rel, Scalar, Type, WindowFunction,
};

use crate::complements::is_not_true;
use crate::counting::{count_of, least};
use crate::joins::can_repeat;
use crate::support::{Set, Support};
use crate::{Guard, coalesce};

/// How self-service counts the patients whose rows the conditions between two tables of events drop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// Those who lose a row of either side, and those who lose a pair.
    Exactly,
    /// Those who lose all their pairs, which is as easy to plan as the join. They are among each of the exact counts,
    /// so if they are enough, none of those is small. Otherwise the cells are masked, even if they are none.
    AtLeast,
}

/// Rows whose patients are counted, and whether they are needed: if so, none are too few as well.
pub(crate) type Counted = (Rel, bool);

impl Guard<'_> {
    /// The patients whose rows each filter below some `rows` drops. If those whom it keeps can exclude rows, also them:
    /// `NOT IN` a few leaves out a few.
    pub(crate) fn outside_filters(&mut self, rows: &Rel, read: ColumnSet) -> Set {
        let mut counted =
            Vec::from_iter(self.dropped_within_totals(rows, read).into_iter().map(|it| (it, false)));
        for_each_node(rows, Role::Kept, &ColumnSet::new(), &mut |node, role, excludes| {
            let picked = picked_by(node).filter(|_| role == Role::Excluding);
            let picked = picked.map(|it| (it, !self.disclosure.shows_zeros));
            let matched = self.matched_by(node).filter(|_| excludes).map(|it| (it, false));
            let dropped = match self.wholly_dropped_by(node) {
                Some(rows) => vec![(rows, true)],
                None => self.dropped_by(node).into_iter().map(|it| (it, false)).collect(),
            };
            counted.extend(dropped.into_iter().chain(matched).chain(picked));
        });
        self.patients_in_each(counted)
    }

    /// A support for each of those that are `counted`.
    pub(crate) fn patients_in_each(&mut self, counted: Vec<Counted>) -> Set {
        let count = |(rows, needed): Counted| {
            let alike = (rows.duplicate(&mut ColumnIds::default()).0, needed);
            self.counted.iter().find(|it| it.0 == alike).map(|it| it.1).unwrap_or_else(|| {
                let support = self.patients_in_all(rows, needed);
                self.counted.push((alike, support));
                support
            })
        };
        counted.into_iter().map(count).collect()
    }

    /// The rows of [`Dropped::AtLeast`], if that is how `node` is counted.
    pub(crate) fn wholly_dropped_by(&mut self, node: &Rel) -> Option<Rel> {
        let Rel::Join { kind: JoinKind::Inner, left, right, on } = node else { return None };
        let (link, others) = self.link_and_others(on, right);
        if self.dropped == Dropped::Exactly
            || others.is_empty()
            || !(self.has_events(left, &link) && self.has_events(right, &link))
        {
            return None;
        }
        let patient = link.conjuncts().first()?.as_equality_with(&right.columns())?.0.as_column()?;
        let (kept, names) = self.copy(&node.clone().aggregate(vec![patient], Vec::new()));
        let same = Scalar::from(patient).compare(Comparison::Eq, names[&patient].into());
        Some(left.clone().join(JoinKind::Semi, (**right).clone(), link).join(JoinKind::Anti, kept, same))
    }

    /// The rows that a condition of `node` drops. Of a join, those of each side whose patient the other side has,
    /// and those that lose any of their pairs.
    pub(crate) fn dropped_by(&mut self, node: &Rel) -> Vec<Rel> {
        let (kind, left, right, on) = match node {
            Rel::Filter { input, predicate } => return vec![self.failing(input, predicate)],
            Rel::Join { kind: kind @ (JoinKind::Inner | JoinKind::Semi), left, right, on } => {
                (kind, &**left, &**right, on)
            }
            _ => return Vec::new(),
        };
        let (link, others) = self.link_and_others(on, right);
        // A side that events only look up loses no patient whom they do not.
        let sides = match [left, right].map(|side| self.has_events(side, &link)) {
            _ if others.is_empty() => return Vec::new(),
            _ if *kind == JoinKind::Semi => vec![(left, right)],
            [true, true] => vec![(left, right), (right, left)],
            [_, has_events] if has_events || matches!(left, Rel::Values { .. }) => vec![(right, left)],
            _ => vec![(left, right)],
        };
        let unmatched = |(ours, theirs): (&Rel, &Rel)| self.unmatched(ours, theirs, &link, on);
        let mut dropped = Vec::from_iter(sides.into_iter().map(unmatched));
        // A row that keeps one match can lose another, and a sum changes with each.
        if *kind == JoinKind::Inner
            && link != Scalar::TRUE
            && can_repeat(left, &link)
            && can_repeat(right, &link)
        {
            let failing = Scalar::all([link, fails(&Scalar::all(others))]);
            dropped.push(self.keys_of(left, on).join(JoinKind::Semi, right.clone(), failing));
        }
        dropped
    }

    /// Those of `ours` that have no match `on` the whole condition, though the `link` alone gives them one.
    pub(crate) fn unmatched(&mut self, ours: &Rel, theirs: &Rel, link: &Scalar, on: &Scalar) -> Rel {
        let (copy, names) = self.copy(theirs);
        let linked = self.keys_of(ours, on).join(JoinKind::Semi, copy, link.clone().rename(&names));
        linked.join(JoinKind::Anti, theirs.clone(), on.clone())
    }

    /// As much of a `side` as tells whose rows a join drops. Rows with the same keys are dropped together,
    /// and the planner can find the distinct keys of an earlier join without listing its pairs.
    pub(crate) fn keys_of(&self, side: &Rel, on: &Scalar) -> Rel {
        let columns = side.columns();
        let is_on_keys = on.conjuncts().iter().all(|term| term.as_equality_with(&columns).is_some());
        let keys = &columns & &on.columns();
        // A join to a list does not read the patient.
        if is_on_keys
            && !keys.is_disjoint(&self.names_in(side))
            && self.has_pairs(side)
            && can_repeat(side, on)
        {
            return side.clone().aggregate(Vec::from_iter(keys), Vec::new());
        }
        side.clone()
    }

    /// The columns that name the patient in each of some `rows`.
    fn names_in(&self, rows: &Rel) -> ColumnSet {
        &(&rows.columns() & &self.known.patients) & &rows.not_null(self.schema)
    }

    /// Rows of just the patients who have one among the `rows` that fails a `predicate`. Above a join, the plain negation
    /// can make the planner list pairs, which self-service refuses.
    pub(crate) fn failing(&mut self, rows: &Rel, predicate: &Scalar) -> Rel {
        let names = self.names_in(rows);
        match rows {
            _ if !self.has_pairs(rows) => {}
            // Keeping the first row drops one wherever there are two.
            Rel::Window { input, partition, functions, .. }
                if let [(number, WindowFunction::RowNumber)] = functions[..]
                    && *predicate == Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1))
                    && partition.iter().any(|id| names.contains(id)) =>
            {
                let count = self.ids.fresh(Type::Integer);
                let counted =
                    input.clone().aggregate(partition.clone(), vec![(count, Aggregate::count_rows())]);
                return counted.filter(Scalar::from(count).compare(Comparison::Gt, Scalar::integer(1)));
            }
            // A patient's only row is dropped unless it is kept.
            Rel::Aggregate { input, keys, aggregates }
                if let [patient] = keys[..]
                    && names.contains(&patient)
                    && aggregates.iter().any(|(_, of)| of.distinct) =>
            {
                let (kept, copied) = self.copy(&rows.clone().filter(predicate.clone()));
                let same = Scalar::from(patient).compare(Comparison::Eq, copied[&patient].into());
                return input.clone().aggregate(keys.clone(), Vec::new()).join(JoinKind::Anti, kept, same);
            }
            _ => return rows.clone().filter(fails(predicate)),
        }
        rows.clone().filter(is_not_true(predicate.clone()))
    }

    /// The left rows of a join that have a match, if its own condition picks them.
    fn matched_by(&self, node: &Rel) -> Option<Rel> {
        let Rel::Join { left, right, on, .. } = node else { return None };
        let picks = !self.link_and_others(on, right).1.is_empty();
        picks.then(|| left.clone().join(JoinKind::Semi, (**right).clone(), on.clone()))
    }

    /// The patients' equality in a join's condition, and its other terms.
    pub(crate) fn link_and_others(&self, on: &Scalar, right: &Rel) -> (Scalar, Vec<Scalar>) {
        let is_link = |term: &Scalar| {
            term.as_equality_with(&right.columns()).is_some() && term.reads_only(&self.known.patients)
        };
        let (links, others): (Vec<_>, Vec<_>) = on.conjuncts().iter().cloned().partition(is_link);
        (Scalar::all(links), others)
    }

    /// Whether `rel` has an inner join, or an outer one of events.
    pub(crate) fn has_pairs(&self, rel: &Rel) -> bool {
        rel.fold(&|node, inputs| {
            inputs.contains(&true)
                || matches!(node, Rel::Join { kind, left, right, on } if *kind == JoinKind::Inner
                    || kind.keeps_right_columns() && self.has_events(left, on) && self.has_events(right, on))
        })
    }

    fn has_events(&self, side: &Rel, on: &Scalar) -> bool {
        crate::self_service::has_events(side, self.schema) && can_repeat(side, on)
    }

    /// The patients of some `rows`. Those that name nobody count as one, and none are large unless they are `needed`.
    fn patients_in_all(&mut self, mut rows: Rel, needed: bool) -> Support {
        let names = &rows.columns() & &self.known.patients;
        let never_null = (&names & &rows.not_null(self.schema)).pop_first();
        let patient = never_null.unwrap_or_else(|| {
            let alike = names.iter().filter(|id| names.last().is_some_and(|it| it.ty() == id.ty()));
            let any = alike.map(|&id| Scalar::from(id)).reduce(coalesce);
            rows.materialize(any.expect("each row of self-service has its patient"), self.ids)
        });
        let [named, all] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let mut counted =
            rows.aggregate(Vec::new(), vec![(named, count_of(patient)), (all, Aggregate::count_rows())]);
        let count = match never_null {
            Some(_) => named.into(),
            None => {
                Scalar::Call(Function::Greatest, vec![named.into(), least([all.into(), Scalar::integer(1)])])
            }
        };
        let count = if needed { self.capped(count) } else { self.unless_nobody(count) };
        let count = counted.materialize(count, self.ids);
        self.total(&Rc::new(counted), Support::exactly(count))
    }
}

/// Rows of just the patients whom `node` keeps, if it can drop any.
fn picked_by(node: &Rel) -> Option<Rel> {
    match node {
        Rel::Filter { .. } | Rel::Join { kind: JoinKind::Semi | JoinKind::Anti, .. } => Some(node.clone()),
        Rel::Join { kind: JoinKind::Inner, left, right, on } => {
            let (ours, theirs) = if let Rel::Values { .. } = **left { (right, left) } else { (left, right) };
            Some(ours.clone().join(JoinKind::Semi, (**theirs).clone(), on.clone()))
        }
        _ => None,
    }
}

/// `condition IS NOT TRUE`, in terms that the planner can take apart.
pub(crate) fn fails(condition: &Scalar) -> Scalar {
    match condition {
        Scalar::Or(terms) => Scalar::all(terms.iter().map(fails)),
        Scalar::And(terms) => Scalar::any(terms.iter().map(fails)),
        Scalar::Compare(how, a, b) if *how != Comparison::NotDistinct => {
            Scalar::any([a.clone().is_null(), b.clone().is_null(), !condition.clone()])
        }
        _ => is_not_true(condition.clone()),
    }
}

/// What the rows of a relation do to those that are aggregated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// They are among them.
    Kept,
    /// They are among them, if they pass a later filter.
    Filtered,
    /// They can be the reason why others are left out.
    Excluding,
    /// They only add columns.
    Optional,
}

/// Later filters may keep a row because one of the `later` columns is false, zero or NULL: for want of a match.
/// The `check` is also told whether the node is a join whose matches can exclude rows.
fn for_each_node(rel: &Rel, role: Role, later: &ColumnSet, check: &mut dyn FnMut(&Rel, Role, bool)) {
    let negated = later | &negated_by(rel, later);
    let roles = Vec::from_iter(rel.inputs().into_iter().enumerate().map(|(side, input)| {
        match (rel, side, role) {
            (.., Role::Optional) => Role::Optional,
            (Rel::Join { kind: JoinKind::Mark(_) | JoinKind::Group(_), .. }, 1, _)
                if rel.columns_made().iter().any(|id| negated.contains(id)) =>
            {
                Role::Excluding
            }
            (Rel::Join { kind: JoinKind::Left | JoinKind::Single, .. }, 1, _)
                if !input.columns().is_disjoint(later) =>
            {
                Role::Excluding
            }
            // A mark that is a term of a filter keeps rows as a semi join does.
            (Rel::Join { kind: JoinKind::Mark(_), .. }, 1, Role::Filtered | Role::Excluding) => role,
            (Rel::Join { kind: JoinKind::Left | JoinKind::Mark(_) | JoinKind::Group(_), .. }, 1, _) => {
                Role::Optional
            }
            (Rel::Join { kind: JoinKind::Anti, .. }, 1, _) => Role::Excluding,
            // The filter can keep just the patients who are on one side alone.
            (Rel::Join { kind: JoinKind::Full, .. } | Rel::UnionAll { .. }, _, Role::Filtered) => {
                Role::Excluding
            }
            (Rel::Filter { .. }, _, Role::Kept) => Role::Filtered,
            // Beside the patients' equality, a join's condition is a filter too.
            (
                Rel::Join { kind: JoinKind::Inner | JoinKind::Semi | JoinKind::Anti, on, .. },
                _,
                Role::Kept,
            ) if on.conjuncts().len() > 1 => Role::Filtered,
            _ => role,
        }
    }));
    let can_lack_a_match =
        matches!(rel, Rel::Join { kind, .. } if !matches!(kind, JoinKind::Inner | JoinKind::Semi));
    check(rel, role, can_lack_a_match && roles[1] == Role::Excluding);
    for (input, role) in rel.inputs().into_iter().zip(roles) {
        for_each_node(input, role, &negated, check);
    }
}

/// The columns that a node tests, and those from which it makes the ones that are tested `later`.
/// A mark that is a term of its own can only keep a row that has a match.
fn negated_by(rel: &Rel, later: &ColumnSet) -> ColumnSet {
    match rel {
        Rel::Filter { predicate, .. }
        | Rel::Join { kind: JoinKind::Inner | JoinKind::Semi, on: predicate, .. } => {
            let mut read = predicate.columns();
            rel.walk(&mut |node| {
                if let Rel::Join { kind: JoinKind::Mark(mark), .. } = node {
                    read.remove(mark);
                }
            });
            &read | &negated_in(predicate)
        }
        Rel::Join { kind: JoinKind::Anti | JoinKind::Mark(_), on, .. } => on.columns(),
        Rel::Project { columns, .. } => {
            columns.iter().filter(|(id, _)| later.contains(id)).flat_map(|(_, it)| it.columns()).collect()
        }
        Rel::UnionAll { columns, .. } => {
            columns.iter().filter(|(id, _)| later.contains(id)).flat_map(|(_, ids)| ids.clone()).collect()
        }
        Rel::Join { kind: JoinKind::Left | JoinKind::Full | JoinKind::Single, right, on, .. }
            if !right.columns().is_disjoint(later) =>
        {
            on.columns()
        }
        _ if rel.columns_made().iter().any(|id| later.contains(id)) => rel.columns_read(),
        _ => ColumnSet::new(),
    }
}

/// The columns that a `condition` reads other than as its own terms.
fn negated_in(condition: &Scalar) -> ColumnSet {
    match condition {
        Scalar::Column(_) => ColumnSet::new(),
        Scalar::And(terms) | Scalar::Or(terms) => terms.iter().flat_map(negated_in).collect(),
        _ => condition.columns(),
    }
}
