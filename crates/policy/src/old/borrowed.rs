//! Values that one patient's row takes from the rows of others: by a window, a subquery, or a grouping.
//!
//! Those others are counted too, or one patient's value, copied to a thousand rows, would pass for a thousand patients'.
//! A row cannot list them. So it names one of them, a *witness*, and says how many they are. Behind a cell there are at
//! least as many patients as it has different witnesses, and as stand behind any one of its rows (see `estimates`).

use std::rc::Rc;

use trefoil_sql::{
    Aggregate, AggregateFunction, Bound, ColumnId, ColumnSet, Comparison, Frame, FrameUnit, JoinKind, Rel,
    Scalar, SortKey, Type, WindowFunction, simplify,
};

use crate::old::cells::as_group_join;
use crate::old::counting::aggregates_of;
use crate::old::rows::{Patient, Rows};
use crate::old::{Guard, unless_zero};

/// The columns that are added to a node to tell who is behind its values.
struct Witnesses<T> {
    /// Aggregates, or window functions.
    folds: Vec<(ColumnId, T)>,
    /// What is computed from those.
    counts: Vec<(ColumnId, Scalar)>,
    patients: Vec<Patient>,
}

impl<T> Witnesses<T> {
    fn new() -> Witnesses<T> {
        Witnesses { folds: Vec::new(), counts: Vec::new(), patients: Vec::new() }
    }

    /// Notes that some patients are behind `column`, or with none behind the whole row.
    fn add(&mut self, found: Patient, column: Option<ColumnId>) {
        self.add_behind(found, column.map(|id| ColumnSet::from([id])));
    }

    fn add_behind(&mut self, mut found: Patient, columns: Option<ColumnSet>) {
        found.bears_on = columns;
        let is_same = |known: &&mut Patient| {
            (known.column, known.among, known.picks) == (found.column, found.among, found.picks)
        };
        match self.patients.iter_mut().find(is_same) {
            Some(known) => known.bears_on = known.bears_on.take().zip(found.bears_on).map(|(a, b)| &a | &b),
            None => self.patients.push(found),
        }
    }
}

/// How to count the patients whom some rows name, and none of them twice.
enum Named {
    Distinct,
    /// By the first row of each. Unless those `are_all` among the rows, that counts from below.
    Firsts {
        is_first: Scalar,
        are_all: bool,
    },
}

impl Guard<'_> {
    /// Groups that are still rows. A patient who is not among the keys is one of several in each.
    pub(crate) fn grouped(&mut self, mut node: Rel, mut rows: Rows) -> (Rel, Rows) {
        let Rel::Aggregate { input, keys, aggregates } = &mut node else {
            unreachable!("it is an aggregate")
        };
        let (keys, not_null) = (ColumnSet::from_iter(keys.iter().copied()), input.not_null(self.schema));
        let mut found = Witnesses::new();
        for mut patient in std::mem::take(&mut rows.patients) {
            // Whoever bears only on some keys splits the rows that are there anyway, as the matches of an outer join do.
            let split = patient.bears_on.as_ref().map(|own| &(own & &keys) | &[self.multiplicity].into());
            if let Some(key) = patient.told_by(&keys, &not_null) {
                let told = aggregates.iter().map(|(id, _)| *id).chain([key]);
                patient.bears_on = split.map(|split| split.into_iter().chain(told).collect());
                (patient.column, patient.or_else) = (key, Vec::new());
                patient.copies.retain(|copy| keys.contains(copy));
                rows.patients.push(patient);
                continue;
            }
            for (column, condition) in self.conditions(&patient, &keys, aggregates) {
                let pool = self.pool(input, &patient, &condition);
                let behind = self.summed_up(&mut found, &patient, condition, Named::Distinct, |it| it);
                let behind = Patient { chosen_by: Some(keys.clone()), pool, picks: patient.picks, ..behind };
                found.add_behind(behind, column.map(|id| [id].into()).or_else(|| split.clone()));
            }
        }
        aggregates.extend(found.folds);
        rows.patients.extend(found.patients);
        rows.patients.sort_by_key(|it| it.bears_on.is_some() || it.picks);
        (node.extend(found.counts), rows)
    }

    /// A join that tests for matches, or sums them up. The `others` are on its right, and not known to be on its left.
    pub(crate) fn matched(&mut self, node: Rel, mut rows: Rows, others: Vec<Patient>) -> (Rel, Rows) {
        let (mut node, test) = as_group_join(node, self.ids);
        let Rel::Join { kind: JoinKind::Group(aggregates), right, on, .. } = &mut node else {
            unreachable!("it has been made a group join")
        };
        let (theirs, mut found) = (right.columns(), Witnesses::new());
        let keys = Vec::from_iter(
            on.conjuncts().iter().filter_map(|term| Some(term.as_equality_with(&theirs)?.1.clone())),
        );
        let is_alike = |value: &Scalar| value.reads_only(&theirs) && !value.can_fail();
        let is_by_keys = keys.iter().all(is_alike)
            && on
                .conjuncts()
                .iter()
                .all(|term| term.as_equality_with(&theirs).is_some() || term.columns().is_disjoint(&theirs));
        // A test does not tell how often a match is there.
        for patient in others.iter().filter(|it| test.is_none() || it.bears_on_any(&on.columns())) {
            for (id, condition) in self.conditions(patient, &on.columns(), aggregates) {
                let pool = self.pool(right, patient, &condition);
                // A count of distinct patients would make the join list all its pairs.
                let alike = keys.iter().chain([&condition]).filter(|it| is_alike(it));
                let is_first = self.first_of_patient(right, patient, alike.cloned().collect(), Vec::new());
                let named = Named::Firsts { is_first, are_all: is_by_keys && is_alike(&condition) };
                // A fraction may not have been rounded yet, and could then not be compared across rows.
                let chosen_by = Some(&(&on.columns() | &condition.columns()) - &right.columns())
                    .filter(|ours| ours.iter().all(|id| id.ty() != Type::Double));
                let behind = Patient {
                    chosen_by,
                    pool,
                    picks: patient.picks,
                    ..self.summed_up(&mut found, patient, condition, named, |it| it)
                };
                id.into_iter().for_each(|id| found.add(behind.clone(), Some(id)));
            }
        }
        aggregates_of(&mut node).extend(found.folds);
        rows.patients.extend(found.patients);
        let node = node.extend(found.counts);
        let Some(test) = test else { return (node, rows) };
        let matches = ColumnSet::from([test.matches]);
        match test.kind {
            JoinKind::Mark(mark) => rows.derive(mark, &matches),
            JoinKind::Anti => self.filter_by(&node, &mut rows, &matches),
            _ => self.keep_by(&node, &mut rows, &matches),
        }
        (test.applied(node), rows)
    }

    /// Rows that are kept or dropped by what they have `read`. Those that are kept may have nobody else behind them, as
    /// after `NOT EXISTS`, so the answer rests on those behind all the rows of the `input`.
    pub(crate) fn filter_by(&mut self, input: &Rel, rows: &mut Rows, read: &ColumnSet) {
        self.rest_on_all(input, rows, read);
        self.keep_by(input, rows, read);
    }

    /// Notes that the patients behind what is `read` decide which of the `input`'s rows stay.
    fn keep_by(&mut self, input: &Rel, rows: &mut Rows, read: &ColumnSet) {
        let own = rows.patients.iter().find(|it| it.bears_on.is_none()).cloned();
        for patient in rows.patients.iter_mut().filter(|it| it.bears_on.is_some() && it.bears_on_any(read)) {
            let repeats = patient.bears_on_any(&[self.multiplicity].into());
            self.let_pick(patient, input, own.as_ref(), repeats);
        }
        rows.choose_by(read);
    }

    /// Notes that `patient` [picks](Patient::picks) among some `rows`, which are those of an `own` patient.
    /// If it `repeats` them, any row may have a small match beside its large ones.
    pub(crate) fn let_pick(
        &mut self,
        patient: &mut Patient,
        rows: &Rel,
        own: Option<&Patient>,
        repeats: bool,
    ) {
        patient.picks |= self.can_lose_rows;
        // An error that needed the rows to stay would tell a few from none.
        if let Some(own) = own.filter(|_| self.can_lose_rows && !self.disclosure.shows_zeros) {
            let is_few = if repeats { Scalar::TRUE } else { self.is_few(patient.number()) };
            let (counted, support) = self.all_of(rows.clone().filter(is_few), own);
            self.withhold_if_any(&counted, !self.is_few(self.at_most(support.into())));
        }
    }

    /// As [`Guard::filter_by`], where the first rows are kept in an order that has `read` something. See [`Patient::picks`].
    pub(crate) fn pick_by(&mut self, input: &Rel, rows: &mut Rows, read: &ColumnSet) {
        self.rest_on_all(input, rows, read);
        let picking = rows.patients.iter().filter(|it| it.bears_on.is_some() && it.bears_on_any(read));
        let picking = Vec::from_iter(picking.map(|it| Patient { bears_on: None, picks: true, ..it.clone() }));
        rows.patients.extend(picking);
    }

    /// Whether a condition keeps just the first rows of each partition of a window.
    pub(crate) fn keeps_firsts(&self, term: &Scalar) -> bool {
        let Scalar::Compare(comparison, a, b) = term else { return false };
        let is_rank = |value: &Scalar| value.as_column().is_some_and(|id| self.ranks.contains(&id));
        match comparison {
            Comparison::Eq => is_rank(a) && b.as_number() == Some(1),
            Comparison::Lt | Comparison::Le => is_rank(a) && b.columns().is_empty(),
            Comparison::Gt | Comparison::Ge => is_rank(b) && a.columns().is_empty(),
            _ => false,
        }
    }

    fn rest_on_all(&mut self, input: &Rel, rows: &Rows, read: &ColumnSet) {
        for patient in rows.patients.iter().filter(|it| it.bears_on.is_some() && it.bears_on_any(read)) {
            let (counted, support) = self.all_of(input.clone(), patient);
            self.rest_answer_on(&counted, support);
        }
    }

    /// One row, and its support: those whom `patient` stands for in all the `rows`.
    pub(crate) fn all_of(&mut self, rows: Rel, patient: &Patient) -> (Rel, ColumnId) {
        let mut found = Witnesses::new();
        let all = self.summed_up(&mut found, patient, Scalar::TRUE, Named::Distinct, |it| it);
        let count = Scalar::from(all.among.expect("they have been counted"));
        let mut counted = rows.aggregate(Vec::new(), found.folds).extend(found.counts);
        let support = if self.disclosure.shows_zeros { unless_zero(count) } else { count };
        let support = counted.materialize(support, self.ids);
        (counted, support)
    }

    /// A window takes values from the other patients of its partition. A rank takes none.
    pub(crate) fn windowed(&mut self, mut node: Rel, mut rows: Rows) -> (Rel, Rows) {
        let Rel::Window { input, partition, order, functions } = &mut node else {
            unreachable!("it is a window")
        };
        let (keys, not_null) = (ColumnSet::from_iter(partition.iter().copied()), input.not_null(self.schema));
        // A row that is repeated is its own neighbour.
        let placed_by: ColumnSet = &keys | &order.iter().map(|key| key.column).collect();
        let decided_by = &placed_by | &ColumnSet::from([self.multiplicity]);
        let mut found = Witnesses::new();
        for patient in rows.patients.iter().filter(|patient| patient.told_by(&keys, &not_null).is_none()) {
            for (id, function) in functions.iter() {
                let read = &decided_by | &function.scalars().into_iter().flat_map(Scalar::columns).collect();
                if function.scalars().is_empty() || !patient.bears_on_any(&read) {
                    continue;
                }
                let WindowFunction::Aggregate(aggregate, frame) = function else {
                    let mut moved =
                        |id: ColumnId| self.find_or_add(&mut found.folds, copying(function, id), id.ty());
                    let behind = Patient {
                        among: patient.among.map(&mut moved),
                        or_else: patient.or_else.iter().copied().map(&mut moved).collect(),
                        pool: patient.pool.clone(),
                        ..Patient::new(moved(patient.column))
                    };
                    found.add(behind, Some(*id));
                    continue;
                };
                for condition in self.contributions(aggregate).conditions().map(simplify) {
                    let pool = self.pool(input, patient, &condition);
                    let alike = keys.iter().map(|&key| key.into()).chain([condition.clone()]).collect();
                    let is_first = self.first_of_patient(input, patient, alike, order.clone());
                    let named = Named::Firsts { is_first, are_all: has_every_first(frame) };
                    let over = |it| WindowFunction::Aggregate(it, *frame);
                    let behind = self.summed_up(&mut found, patient, condition, named, over);
                    let chosen_by = match frame.unit {
                        _ if (frame.start, frame.end) == (Bound::Unbounded, Bound::Unbounded) => {
                            Some(keys.clone())
                        }
                        FrameUnit::Range => Some(placed_by.clone()),
                        FrameUnit::Rows => None,
                    };
                    found.add(Patient { chosen_by, pool, ..behind }, Some(*id));
                }
            }
        }
        functions.iter().for_each(|(id, _)| rows.derive(*id, &decided_by));
        self.ranks.extend(functions.iter().filter(|(_, it)| it.scalars().is_empty()).map(|(id, _)| *id));
        functions.extend(found.folds);
        rows.patients.extend(found.patients);
        (node.extend(found.counts), rows)
    }

    /// The rows in which `patient` is behind each of the `aggregates`, and behind the group that is `chosen_by` some columns.
    fn conditions(
        &self,
        patient: &Patient,
        chosen_by: &ColumnSet,
        aggregates: &[(ColumnId, Aggregate)],
    ) -> Vec<(Option<ColumnId>, Scalar)> {
        let mut conditions = Vec::from_iter(patient.bears_on_any(chosen_by).then_some((None, Scalar::TRUE)));
        for (id, aggregate) in aggregates.iter().filter(|(id, _)| !self.flags.contains(id)) {
            if patient.bears_on_any(&(chosen_by | &self.read_by(aggregate))) {
                conditions
                    .extend(self.contributions(aggregate).conditions().map(|it| (Some(*id), simplify(it))));
            }
        }
        conditions
    }

    /// See [`Patient::pool`], for a witness of the `rows` that meet a `condition`.
    fn pool(&mut self, rows: &Rel, patient: &Patient, condition: &Scalar) -> Option<Rc<Rel>> {
        if patient.among.is_some() || !patient.or_else.is_empty() {
            return patient.pool.clone();
        }
        let filter = if condition.reads_only(&rows.columns()) && !condition.can_fail() {
            condition.clone()
        } else {
            Scalar::TRUE
        };
        let count = Aggregate {
            distinct: true,
            filter,
            ..Aggregate::new(AggregateFunction::Count, patient.column.into())
        };
        Some(Rc::new(rows.clone().aggregate(Vec::new(), vec![(self.ids.fresh(Type::Integer), count)])))
    }

    /// Those whom `patient` stands for in all the rows with a `condition`.
    fn summed_up<T: PartialEq>(
        &mut self,
        found: &mut Witnesses<T>,
        patient: &Patient,
        condition: Scalar,
        named: Named,
        as_fold: impl Fn(Aggregate) -> T,
    ) -> Patient {
        let of = |function, id: ColumnId| Aggregate {
            filter: condition.clone(),
            ..Aggregate::new(function, id.into())
        };
        let mut first = |name: ColumnId| {
            self.find_or_add(&mut found.folds, as_fold(of(AggregateFunction::Min, name)), name.ty())
        };
        let (witness, or_else) =
            (first(patient.column), patient.or_else.iter().copied().map(first).collect());
        let rows = of(AggregateFunction::Count, patient.column);
        let (count, are_all) = match named {
            Named::Distinct => (Aggregate { distinct: true, ..rows.clone() }, true),
            Named::Firsts { is_first, are_all } => {
                let are_all = are_all || is_first == Scalar::TRUE;
                (Aggregate { filter: Scalar::all([is_first, condition.clone()]), ..rows.clone() }, are_all)
            }
        };
        let mut fold = |guard: &mut Self, it: Aggregate| {
            let ty = it.ty();
            Scalar::from(guard.find_or_add(&mut found.folds, as_fold(it), ty))
        };
        // The rows name only one of a full join's sides, and another may have more.
        let are_all = are_all && patient.or_else.is_empty();
        let low = fold(self, count);
        let high = if are_all { low.clone() } else { fold(self, rows) };
        let among = match patient.among {
            Some(_) => self.behind_witnesses(patient, &condition, [low, high], None, fold),
            None if are_all => self.capped(low),
            None => self.estimate(low, high),
        };
        Patient {
            among: Some(self.find_or_add(&mut found.counts, among, Type::Integer)),
            or_else,
            ..Patient::new(witness)
        }
    }

    /// A condition that is true of the first of each patient's `rows` that are `alike` in some values.
    fn first_of_patient(
        &mut self,
        rows: &mut Rel,
        patient: &Patient,
        alike: Vec<Scalar>,
        order: Vec<SortKey>,
    ) -> Scalar {
        if patient.is_unique_in(rows, self.schema) {
            return Scalar::TRUE;
        }
        let alike = alike.into_iter().filter(|value| !value.columns().is_empty());
        let keys: ColumnSet =
            alike.map(|value| rows.materialize(value, self.ids)).chain([patient.column]).collect();
        let number = self.numbered(rows, keys.into_iter().collect(), order);
        Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1))
    }
}

/// Whether a frame that has any row of a patient has that patient's first in the partition.
fn has_every_first(frame: &Frame) -> bool {
    // Of peers, a count of rows may take another than the one that was numbered first.
    frame.start == Bound::Unbounded && (frame.unit == FrameUnit::Range || frame.end == Bound::Unbounded)
}

/// The function that takes `column` from the row that `function` takes its value from.
pub(crate) fn copying(function: &WindowFunction, column: ColumnId) -> WindowFunction {
    let mut copying = function.clone();
    copying.scalars_mut().into_iter().for_each(|value| *value = column.into());
    copying
}
