//! A list that repeats rows gives groups that share patients, and each differs from the next by those who come or go there.
//! That is a running total. So by rule 3, self-service masks all along the list if any such step is small.

use trefoil_sql::{Aggregate, AggregateFunction, ColumnId, Comparison, Rel, Scalar, Type};

use crate::Guard;
use crate::across::Asked;
use crate::complements::patients_of;
use crate::counting::count_of;
use crate::joins::can_repeat;
use crate::support::{Set, Support, Supports};

impl Guard<'_> {
    /// Keeps [`crate::guard::Known::listed`] for a `node` on patients' rows.
    pub(crate) fn follow_lists(&mut self, node: &Rel, inputs: &[Supports]) {
        let listed = &mut self.known.listed;
        match node {
            Rel::Join { kind, on, .. } if kind.keeps_right_columns() => {
                for (side, rows) in node.inputs().into_iter().zip(inputs) {
                    if !rows.is_personal && can_repeat(side, on) {
                        listed.extend(side.columns());
                    }
                }
            }
            Rel::Project { columns, .. } => {
                for (id, value) in columns {
                    if !value.columns().is_empty() && value.reads_only(listed) {
                        listed.insert(*id);
                    }
                }
            }
            _ => {}
        }
    }

    /// Makes each cell of some `groups` rest on the smallest step along each list among their keys.
    pub(crate) fn with_steps(&mut self, node: &mut Rel, groups: &mut Supports, asked: &Asked<'_>) {
        let (listed, others): (Vec<ColumnId>, Vec<_>) =
            asked.keys.iter().partition(|it| self.known.listed.contains(it));
        let mut checked = Vec::<(Scalar, Set)>::new();
        for (id, of) in asked.aggregates {
            if listed.is_empty() || self.known.flags.contains(id) || of.is_scale() {
                continue;
            }
            let contributes = trefoil_sql::simplify(Scalar::all(self.contributions(of).conditions()));
            let at = checked.iter().position(|it| it.0 == contributes).unwrap_or(checked.len());
            if at == checked.len() {
                let mut supports = Set::new();
                for (&key, end) in listed.iter().flat_map(|key| [0, 1, 2].map(|end| (key, end))) {
                    let (steps, smallest) = self.smallest_step(asked, &others, key, end, &contributes);
                    supports.insert(Support::exactly(self.look_up(node, &others, &steps, smallest)));
                }
                checked.push((contributes, supports));
            }
            groups.columns.entry(*id).or_default().extend(&checked[at].1);
        }
    }

    /// For each value of the `others`, the fewest patients who share the first value of `key` at which they contribute, or
    /// with an `end` of 1 the last, or with 2 the number of those values. If nobody contributes at two values, the groups share no patients, and it is large.
    fn smallest_step(
        &mut self,
        asked: &Asked<'_>,
        others: &[ColumnId],
        key: ColumnId,
        end: usize,
        contributes: &Scalar,
    ) -> (Rel, ColumnId) {
        use AggregateFunction::{Max, Min};
        let ends = [Aggregate::new(Min, key.into()), Aggregate::new(Max, key.into()), count_of(key)]
            .map(|of| (self.ids.fresh(of.ty()), Aggregate { filter: contributes.clone(), ..of }));
        let (place, spans) = (ends[end].0, Scalar::from(ends[0].0).compare(Comparison::Lt, ends[1].0.into()));
        let by = |last: ColumnId| others.iter().copied().chain([last]).collect();
        let [count, fewest] = [(); 2].map(|()| self.ids.fresh(Type::Integer));
        let [shares, any_shares] = [(); 2].map(|()| self.ids.fresh(Type::Boolean));
        let least = Aggregate { filter: !Scalar::from(place).is_null(), ..Aggregate::new(Min, count.into()) };
        let mut steps = (asked.input.clone().aggregate(by(patients_of(asked.rows)[0]), ends.into()))
            .aggregate(
                by(place),
                vec![(count, Aggregate::count_rows()), (shares, Aggregate::new(Max, spans))],
            )
            .aggregate(
                others.to_vec(),
                vec![(fewest, least), (any_shares, Aggregate::new(Max, shares.into()))],
            );
        let smallest = Scalar::from(any_shares).choose(self.capped(fewest.into()), self.least_cell());
        let smallest = steps.materialize(smallest, self.ids);
        (steps, smallest)
    }
}
