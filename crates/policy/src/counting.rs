//! Counts the patients behind many rows.
//!
//! These counts are most of what the policy costs, so each is the cheapest that will do: one that the query has
//! already; a count of rows, if each patient has one; or else a count of distinct patients.

use std::collections::BTreeSet;

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, Bound, ColumnId, ColumnSet, Comparison, Frame, Function,
    JoinKind, Rel, Scalar, Type, WindowFunction, simplify,
};

use crate::support::{Members, Set, Support, Supports, nobody};
use crate::{Guard, coalesce, unless_zero};

/// An aggregate, a group join or a window, while counts are added to it.
pub(crate) struct Across {
    pub node: Rel,
    /// The supports of the rows that it sums up.
    pub rows: Supports,
    /// For a window, the frame of the function at hand.
    pub frame: Frame,
    /// Whether each count names one of its patients, so that many small ones can make a large one.
    pub keeps_witnesses: bool,
    /// Whether the counts go straight to the answer. Any other is cut to the few bits that matter.
    pub is_shown: bool,
    /// For a join that must not list its pairs, the keys within which each patient is counted once.
    pub counts_firsts: Option<Vec<Scalar>>,
    /// The columns of the rows that are never NULL.
    pub not_null: ColumnSet,
    /// What is computed from the node's counts.
    computed: Vec<(ColumnId, Scalar)>,
}

impl Across {
    /// The node, with all that has been added.
    pub fn finish(self) -> Rel {
        self.node.extend(self.computed)
    }

    pub fn input(&mut self) -> &mut Rel {
        match &mut self.node {
            Rel::Aggregate { input, .. } | Rel::Window { input, .. } | Rel::Join { right: input, .. } => {
                input
            }
            _ => unreachable!("nothing else sums up rows"),
        }
    }

    /// Whether this is a window whose frame has the row itself.
    pub fn has_own_row(&self) -> bool {
        matches!(self.node, Rel::Window { .. })
            && !matches!(self.frame.start, Bound::Offset(1..))
            && !matches!(self.frame.end, Bound::Offset(..0))
    }

    /// Whether each patient has one row at most.
    pub fn is_unique(&mut self, patient: ColumnId) -> bool {
        self.rows.names(patient, &self.not_null).into_iter().any(|id| self.input().is_unique_on(&[id].into()))
    }

    /// A condition on the rows, in one form however it was put together.
    pub fn tidy(&self, condition: Scalar) -> Scalar {
        let always_holds = |term: &Scalar| matches!(term, Scalar::Not(inner) if matches!(&**inner, Scalar::IsNull(value) if value.never_null(&self.not_null)));
        let terms = simplify(condition).into_conjuncts().into_iter().filter(|term| !always_holds(term));
        Scalar::all(BTreeSet::from_iter(terms))
    }

    /// The patient whom `aggregate` counts, if it is a count of distinct patients.
    pub fn counted_by(&self, aggregate: &Aggregate) -> Option<ColumnId> {
        let is_count = aggregate.function == AggregateFunction::Count && aggregate.distinct;
        self.rows.patient_in(&aggregate.argument).filter(|_| is_count)
    }
}

impl Guard<'_> {
    pub(crate) fn across(&self, node: Rel, rows: Supports) -> Across {
        let not_null = node.inputs().pop().expect("it has an input").not_null(self.schema);
        let (keeps_witnesses, is_shown, counts_firsts, computed) = Default::default();
        Across {
            node,
            rows,
            frame: Frame::WHOLE,
            keeps_witnesses,
            is_shown,
            counts_firsts,
            not_null,
            computed,
        }
    }

    /// Adds an aggregate of the rows.
    pub(crate) fn fold(&mut self, across: &mut Across, aggregate: Aggregate) -> ColumnId {
        let ty = aggregate.ty();
        match &mut across.node {
            Rel::Window { functions, .. } => {
                self.find_or_add(functions, WindowFunction::Aggregate(aggregate, across.frame), ty)
            }
            node => self.find_or_add(aggregates_of(node), aggregate, ty),
        }
    }

    /// The patients whom `support` stands for in all the rows that meet a `condition`.
    pub(crate) fn combined(&mut self, across: &mut Across, support: Support, condition: Scalar) -> Support {
        use AggregateFunction::{Max, Sum};
        let filter = across.tidy(condition);
        let of = |function, value| Aggregate { filter: filter.clone(), ..Aggregate::new(function, value) };
        let bounds = match support {
            Support::Total(_) => return support,
            Support::Patient(id) => self.patients(across, id, &filter),
            Support::Count { low, .. } if across.rows.additive.contains(&support) => {
                let sum = or_zero(self.fold(across, of(Sum, low.into())).into());
                return self.support_of(across, sum);
            }
            Support::Count { low, high, witness } => {
                // One bit, where the greatest count would take four.
                let is_enough = Scalar::from(low).compare(Comparison::Ge, self.least_cell());
                let is_enough = Scalar::from(self.fold(across, of(Max, is_enough)));
                let largest =
                    is_enough.clone().choose(self.least_cell(), (!is_enough.is_null()).cast(Type::Integer));
                let none = [0, 0].map(Scalar::integer);
                let [fewest, most] = witness.map_or(none, |id| self.patients(across, id, &filter));
                let named =
                    witness.map_or(Scalar::FALSE, |id| !Scalar::from(id).is_null()).cast(Type::Integer);
                let unnamed = Scalar::from(high).arithmetic(Arithmetic::Subtract, named);
                let unnamed = or_zero(self.fold(across, of(Sum, unnamed)).into());
                [
                    Scalar::Call(Function::Greatest, vec![largest, fewest]),
                    most.arithmetic(Arithmetic::Add, unnamed),
                ]
            }
        };
        let witness =
            support.witness().filter(|_| across.keeps_witnesses).map(|id| match across.has_own_row() {
                true => self.find_or_add(
                    &mut across.computed,
                    filter.clone().choose(id.into(), Scalar::null(id.ty())),
                    id.ty(),
                ),
                false => self.fold(across, of(AggregateFunction::Min, id.into())),
            });
        let [low, high] = bounds.map(|count| self.count_column(across, count));
        Support::Count { low, high, witness }
    }

    /// The least, or the greatest, that any row has of the weakest of some `supports`.
    pub(crate) fn extreme(
        &mut self,
        across: &mut Across,
        function: AggregateFunction,
        supports: &Set,
    ) -> Set {
        let (mut totals, counts): (Set, Set) = supports.iter().partition(|it| it.is_total());
        if !counts.is_empty() {
            // A row that rests on nobody is as good as a large one.
            let weakest = self.capped(least(counts.iter().map(|it| it.low())));
            let extreme = or_zero(self.fold(across, Aggregate::new(function, weakest)).into());
            totals.insert(self.support_of(across, extreme));
        }
        totals
    }

    /// The support that a `count` of patients gives.
    pub(crate) fn support_of(&mut self, across: &mut Across, count: Scalar) -> Support {
        Support::exactly(self.count_column(across, count))
    }

    fn count_column(&mut self, across: &mut Across, count: Scalar) -> ColumnId {
        let column = count.as_column();
        let count = if across.is_shown { count } else { self.capped(count) };
        let count = if self.disclosure.shows_zeros { unless_zero(count) } else { count };
        let id = self.find_or_add(&mut across.computed, count, Type::Integer);
        self.known.counts.extend(column.map(|column| (id, column)));
        id
    }

    /// The fewest and the most patients whom a column names in the rows that pass a `filter`.
    fn patients(&mut self, across: &mut Across, patient: ColumnId, filter: &Scalar) -> [Scalar; 2] {
        let is_window = matches!(across.node, Rel::Window { .. });
        if across.is_unique(patient) || !is_window && across.counts_firsts.is_none() {
            let count = self.count(across, patient, filter.clone());
            return [count.clone(), count];
        }
        let rows =
            Aggregate { filter: filter.clone(), ..Aggregate::new(AggregateFunction::Count, patient.into()) };
        let high = Scalar::from(self.fold(across, rows.clone()));
        // The rows of one visit have one patient. To count them would take a sort, and find just the witness.
        let Some(keys) = across
            .counts_firsts
            .clone()
            .filter(|keys| !keys.iter().any(|key| self.identifier_in(key).is_some()))
        else {
            return [least([high.clone(), Scalar::integer(1)]), high];
        };
        let (input, number) = (across.input(), self.ids.fresh(Type::Integer));
        let columns = input.columns();
        let is_key =
            |value: &Scalar| !value.columns().is_empty() && value.reads_only(&columns) && !value.can_fail();
        let alike = keys.into_iter().chain([filter.clone()]).filter(is_key);
        let partition =
            ColumnSet::from_iter(alike.map(|key| input.materialize(key, self.ids)).chain([patient]));
        *input =
            window(input.take(), partition.into_iter().collect(), vec![(number, WindowFunction::RowNumber)]);
        let is_first = Scalar::from(number).compare(Comparison::Eq, Scalar::integer(1));
        [
            self.fold(across, Aggregate { filter: Scalar::all([is_first, filter.clone()]), ..rows }).into(),
            high,
        ]
    }

    /// The number of patients who have a row with this `condition`.
    pub(crate) fn count(&mut self, across: &mut Across, patient: ColumnId, condition: Scalar) -> Scalar {
        let is_unique = across.is_unique(patient);
        let taken = |across: &Across, filter: &Scalar, value: &Scalar| {
            across.tidy(Scalar::all([filter.clone(), !value.clone().is_null()]))
        };
        let wanted = taken(across, &condition, &patient.into());
        if let Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } =
            &across.node
        {
            let is_the_same = |own: &Aggregate| {
                let counts_rows = own.function == AggregateFunction::Count && !own.distinct;
                (across.counted_by(own) == Some(patient) || is_unique && counts_rows)
                    && taken(across, &own.filter, &own.argument) == wanted
            };
            if let Some((own, _)) = aggregates.iter().find(|(_, own)| is_the_same(own)) {
                return (*own).into();
            }
        }
        let count = match is_unique {
            true => Aggregate { filter: wanted, ..Aggregate::count_rows() },
            false => Aggregate { filter: across.tidy(condition), ..count_of(patient) },
        };
        self.fold(across, count).into()
    }

    /// Adds to some `groups` the exact number of their `members`, who are counted again by these coarser `keys`.
    pub(crate) fn recounted(&mut self, groups: &mut Rel, keys: &[ColumnId], members: &Members) -> Support {
        let mut across =
            self.across((*members.rows).clone().aggregate(keys.to_vec(), Vec::new()), Supports::default());
        let count = self.count(&mut across, members.patient, members.condition.clone());
        let count = self.count_column(&mut across, count);
        Support::exactly(self.look_up(groups, keys, &across.finish(), count))
    }

    /// Adds to `rel` a `column` of a copy of `other`, from the row with the same `keys`.
    pub(crate) fn look_up(
        &mut self,
        rel: &mut Rel,
        keys: &[ColumnId],
        other: &Rel,
        column: ColumnId,
    ) -> ColumnId {
        self.look_up_all(rel, keys, other, &[column])[0]
    }

    /// The same for several `columns`.
    pub(crate) fn look_up_all(
        &mut self,
        rel: &mut Rel,
        keys: &[ColumnId],
        other: &Rel,
        columns: &[ColumnId],
    ) -> Vec<ColumnId> {
        let (copy, names) = self.copy(other);
        let ids = Vec::from_iter(columns.iter().map(|column| self.ids.fresh(column.ty())));
        let on =
            keys.iter().map(|key| Scalar::from(*key).compare(Comparison::NotDistinct, names[key].into()));
        let only = columns.iter().map(|column| Aggregate::new(AggregateFunction::Max, names[column].into()));
        *rel =
            rel.take().join(JoinKind::Group(ids.iter().copied().zip(only).collect()), copy, Scalar::all(on));
        ids
    }

    /// One support in place of several, which is small if any is.
    pub(crate) fn weakest(&mut self, rel: &mut Rel, supports: &Set) -> Option<Support> {
        if supports.len() < 2 {
            return supports.first().copied();
        }
        let bounds = [Support::low, Support::high].map(|bound| least(supports.iter().copied().map(bound)));
        Some(self.between(rel, bounds, None))
    }

    /// Adds to `rel` a support with these bounds.
    pub(crate) fn between(
        &mut self,
        rel: &mut Rel,
        bounds: [Scalar; 2],
        witness: Option<ColumnId>,
    ) -> Support {
        let mut columns = Vec::new();
        let [low, high] = bounds.map(|count| self.find_or_add(&mut columns, count, Type::Integer));
        *rel = rel.take().extend(columns);
        Support::Count { low, high, witness }
    }
}

pub(crate) fn aggregates_of(node: &mut Rel) -> &mut Vec<(ColumnId, Aggregate)> {
    match node {
        Rel::Aggregate { aggregates, .. } | Rel::Join { kind: JoinKind::Group(aggregates), .. } => aggregates,
        _ => unreachable!("nothing else has aggregates"),
    }
}

/// `COUNT(DISTINCT patient)`.
pub(crate) fn count_of(patient: ColumnId) -> Aggregate {
    Aggregate { distinct: true, ..Aggregate::new(AggregateFunction::Count, patient.into()) }
}

/// A window with no order.
pub(crate) fn window(rows: Rel, partition: Vec<ColumnId>, functions: Vec<(ColumnId, WindowFunction)>) -> Rel {
    Rel::Window { input: Box::new(rows), partition, order: Vec::new(), functions }
}

pub(crate) fn or_zero(count: Scalar) -> Scalar {
    coalesce(count, Scalar::integer(0))
}

/// The least of some counts that is not NULL.
pub(crate) fn least(counts: impl IntoIterator<Item = Scalar>) -> Scalar {
    let mut counts = Vec::from_iter(counts);
    if counts.len() > 1 { Scalar::Call(Function::Least, counts) } else { counts.pop().unwrap_or(nobody()) }
}
