//! A list that repeats rows gives groups that share patients, and each differs from the next by those who come or go there.
//! That is a running total. So by rule 3, self-service masks all along the list if a few patients take a course of their own.
//!
//! A patient's *course* says at which values they contribute, and where their number of rows changes. Cells are sums of
//! courses, so whole courses are compared: others who merely come or go at the same values could be subtracted. Only an
//! unbroken, even run is the sum of its two ends, which are counted apart.

use trefoil_sql::{
    Aggregate, AggregateFunction, Arithmetic, ColumnId, Comparison, Rel, Scalar, SortKey, Type,
    WindowFunction,
};

use crate::Guard;
use crate::across::Asked;
use crate::complements::patients_of;
use crate::counting::least;
use crate::joins::can_repeat;
use crate::self_service::MAX_LIST_ROWS;
use crate::support::{Set, Support, Supports};

/// A course has two bits for each value of the list, in words of this many values.
const VALUES_PER_WORD: usize = 16;

/// A row for each patient in each group of the other keys.
struct Courses {
    rel: Rel,
    /// The first and the last place of an unbroken, even run. Otherwise zero.
    ends: [ColumnId; 2],
    /// Any other course. Otherwise zero.
    words: Vec<ColumnId>,
    /// Whether the patient contributes at several values.
    spans: ColumnId,
}

impl Guard<'_> {
    /// Keeps [`crate::guard::Known::listed`] for a `node` on patients' rows.
    pub(crate) fn follow_lists(&mut self, node: &Rel, inputs: &[Supports]) {
        let listed = &mut self.known.listed;
        match node {
            Rel::Join { kind, on, .. } if kind.keeps_right_columns() => {
                for (side, rows) in node.inputs().into_iter().zip(inputs) {
                    if !rows.is_personal && can_repeat(side, on) {
                        listed.extend(side.columns().into_iter().map(|id| (id, true)));
                    }
                }
            }
            Rel::Project { columns, .. } => {
                for (id, read) in columns.iter().map(|(id, value)| (*id, value.columns())) {
                    if read.iter().any(|it| listed.contains_key(it)) {
                        listed.insert(id, read.iter().all(|it| listed.get(it) == Some(&true)));
                    }
                }
            }
            Rel::UnionAll { columns, .. } => {
                for (id, sources) in columns {
                    if sources.iter().any(|it| listed.contains_key(it)) {
                        listed.insert(*id, false);
                    }
                }
            }
            _ if node.columns_read().iter().any(|it| listed.contains_key(it)) => {
                node.columns_made().into_iter().for_each(|id| _ = listed.entry(id).or_insert(false));
            }
            _ => {}
        }
    }

    /// Makes each cell of some `groups` rest on the rarest course along each list among their keys.
    pub(crate) fn with_steps(&mut self, node: &mut Rel, groups: &mut Supports, asked: &Asked<'_>) {
        let mut lines = Vec::new();
        for &key in asked.keys {
            let Some(&is_pure) = self.known.listed.get(&key) else { continue };
            let is_other = |id: &ColumnId| self.known.listed.get(id).is_none_or(|&pure| is_pure && !pure);
            let others = Vec::from_iter(asked.keys.iter().copied().filter(is_other));
            // A patient who moves between the values of a second list seems to stay, unless those are kept apart.
            let all_others = Vec::from_iter(asked.keys.iter().copied().filter(|&id| id != key));
            if is_pure && all_others != others {
                lines.push((key, is_pure, all_others));
            }
            lines.push((key, is_pure, others));
        }
        for (key, is_pure, others) in lines {
            let mut checked = std::collections::BTreeMap::<Scalar, Set>::new();
            for (id, of) in asked.aggregates {
                // The allow-list has any other aggregate grouped by the list's own column.
                let ignores_repeats = of.distinct || of.ty() == Type::Boolean;
                if self.known.flags.contains(id) || of.is_scale() || !is_pure && !ignores_repeats {
                    continue;
                }
                let contributes = Scalar::all(self.contributions(of).conditions());
                let terms =
                    self.terms(&of.argument).into_iter().filter(|_| of.function != AggregateFunction::Count);
                for term in [Scalar::TRUE].into_iter().chain(terms) {
                    let contributes = trefoil_sql::simplify(Scalar::all([contributes.clone(), term]));
                    let supports = checked.entry(contributes).or_insert_with_key(|contributes| {
                        let courses = self.courses(asked, &others, key, contributes);
                        Set::from(courses.ends.map(|end| {
                            let (counted, fewest) = self.rarest(&courses, &others, end);
                            Support::exactly(self.look_up(node, &others, &counted, fewest))
                        }))
                    });
                    groups.columns.entry(*id).or_default().extend(&*supports);
                }
            }
        }
    }

    fn courses(
        &mut self,
        asked: &Asked<'_>,
        others: &[ColumnId],
        key: ColumnId,
        contributes: &Scalar,
    ) -> Courses {
        use AggregateFunction::{Max, Min, Sum};
        use Arithmetic::{Add, Divide, Remainder, Subtract};
        let number = |it: usize| Scalar::integer(it as i128);
        let whose = [others, &patients_of(asked.rows)[..1]].concat();
        let [rows, place, before, first, last, length] = [(); 6].map(|()| self.ids.fresh(Type::Integer));
        let along = |input: Rel, partition: &[ColumnId], function| Rel::Window {
            input: Box::new(input),
            partition: partition.to_vec(),
            order: vec![SortKey { column: key, descending: false, nulls_first: false }],
            functions: vec![function],
        };
        let steps = (asked.input.clone().filter(contributes.clone()))
            .aggregate([&whose[..], &[key]].concat(), vec![(rows, Aggregate::count_rows())]);
        let steps = along(steps, others, (place, WindowFunction::DenseRank));
        let lag = WindowFunction::Shift { argument: rows.into(), offset: -1, default: rows.into() };
        let steps = along(steps, &whose, (before, lag));
        let changes = Scalar::from(before).compare(Comparison::Ne, rows.into());

        let values = self.known.bounds.of(&key.into()).values;
        let word_count = (values.min(MAX_LIST_ROWS as f64) as usize).max(1).div_ceil(VALUES_PER_WORD);
        // NULL takes a place too. The planner knows no bound on a rank or a sum, and the courses are sorted by them.
        let places = values + 1.0;
        let per_word = places.min(VALUES_PER_WORD as f64) as usize;
        let is_short = places <= (word_count * per_word) as f64;
        let at_most = |id: ColumnId, most: usize| match is_short {
            true => least([id.into(), number(most).cast(id.ty())]),
            false => id.into(),
        };
        let is_at = |of: Scalar, count, at| {
            of.arithmetic(Remainder, number(count)).compare(Comparison::Eq, number(at))
        };
        let bits = |at: usize| {
            let bit = changes.clone().choose(number(2 << (2 * at)), number(1 << (2 * at)));
            (is_at(place.into(), per_word, at), bit)
        };
        let bits =
            Scalar::Case { branches: (0..per_word).map(bits).collect(), otherwise: Box::new(number(0)) };
        let words = Vec::from_iter((0..word_count).map(|at| {
            let filter = is_at(Scalar::from(place).arithmetic(Divide, number(per_word)), word_count, at);
            let word = Aggregate { filter, ..Aggregate::new(Sum, bits.clone()) };
            (self.ids.fresh(word.ty()), word)
        }));

        let is_uneven = self.ids.fresh(Type::Boolean);
        let outline = [
            (first, Aggregate::new(Min, place.into())),
            (last, Aggregate::new(Max, place.into())),
            (length, Aggregate::count_rows()),
            (is_uneven, Aggregate::new(Max, changes)),
        ];
        let mut rel = steps.aggregate(whose, [&outline[..], &words].concat());
        let reach = Scalar::from(last).arithmetic(Subtract, first.into()).arithmetic(Add, number(1));
        let is_run = Scalar::all([reach.compare(Comparison::Eq, length.into()), !Scalar::from(is_uneven)]);
        let mut only_if = |condition: Scalar, id: ColumnId, most| {
            rel.materialize(condition.choose(at_most(id, most), number(0).cast(id.ty())), self.ids)
        };
        let ends = [first, last].map(|id| only_if(is_run.clone(), id, places as usize));
        let words =
            words.iter().map(|(id, _)| only_if(!is_run.clone(), *id, (1 << (2 * per_word)) - 1)).collect();
        let spans = rel.materialize(Scalar::from(length).compare(Comparison::Gt, number(1)), self.ids);
        Courses { rel, ends, words, spans }
    }

    /// For each value of the `others`, the fewest patients who share a course, or one `end` of a run. If nobody contributes at
    /// two values, the groups share no patients, and it is large.
    fn rarest(&mut self, courses: &Courses, others: &[ColumnId], end: ColumnId) -> (Rel, ColumnId) {
        use AggregateFunction::{Max, Min};
        let [count, fewest] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let [shares, any_shares] = [(); 2].map(|()| self.ids.fresh(Type::Boolean));
        let alike = courses.rel.clone().aggregate(
            [others, &[end], &courses.words].concat(),
            vec![(count, Aggregate::count_rows()), (shares, Aggregate::new(Max, courses.spans.into()))],
        );
        let mut counted = alike.aggregate(
            others.to_vec(),
            vec![
                (fewest, Aggregate::new(Min, count.into())),
                (any_shares, Aggregate::new(Max, shares.into())),
            ],
        );
        let rarest = Scalar::from(any_shares).choose(self.capped(fewest.into()), self.least_cell());
        let rarest = counted.materialize(rarest, self.ids);
        (counted, rarest)
    }
}
