//! A percentile goes by rows, most of which can be one patient's. So self-service counts the patients on each side of it.

use trefoil_sql::{Aggregate, AggregateFunction, Comparison, Rel, Scalar, Type};

use crate::Guard;
use crate::across::Asked;
use crate::complements::patients_of;
use crate::counting::{count_of, least};
use crate::support::{Support, Supports};

impl Guard<'_> {
    /// Makes each percentile of some `groups` rest on those who have a value up to it, and on those who have one from it on.
    pub(crate) fn with_sides(&mut self, node: &mut Rel, groups: &mut Supports, asked: &Asked<'_>) {
        use AggregateFunction::{PercentileCont, PercentileDisc};
        let &Asked { input, keys, .. } = asked;
        let mut percentiles = asked.aggregates.to_vec();
        percentiles.retain(|(_, of)| matches!(of.function, PercentileCont { .. } | PercentileDisc { .. }));
        let (cuts, patient) =
            (input.clone().aggregate(keys.to_vec(), percentiles.clone()), patients_of(asked.rows)[0]);
        let names = asked.rows.names(patient, &input.not_null(self.schema));
        let has_one_row =
            names.into_iter().any(|name| input.is_unique_on(&keys.iter().copied().chain([name]).collect()));
        if percentiles.is_empty() || has_one_row {
            return;
        }
        let (mut rows, ids) = (input.clone(), Vec::from_iter(percentiles.iter().map(|it| it.0)));
        let (mut counts, mut fewest) = (Vec::new(), Vec::new());
        for ((_, of), cut) in percentiles.iter().zip(self.look_up_all(&mut rows, keys, &cuts, &ids)) {
            let sides = [Comparison::Le, Comparison::Ge].map(|how| {
                let is_there = of.argument.clone().cast(cut.ty()).compare(how, cut.into());
                let filter = Scalar::all([of.filter.clone(), is_there]);
                Scalar::from(self.find_or_add(
                    &mut counts,
                    Aggregate { filter, ..count_of(patient) },
                    Type::Integer,
                ))
            });
            fewest.push((self.ids.fresh(Type::Integer), self.capped(least(sides))));
        }
        let columns = Vec::from_iter(fewest.iter().map(|it| it.0));
        let counted = rows.aggregate(keys.to_vec(), counts).extend(fewest);
        for (id, count) in ids.into_iter().zip(self.look_up_all(node, keys, &counted, &columns)) {
            groups.columns.entry(id).or_default().insert(Support::exactly(count));
        }
    }
}
