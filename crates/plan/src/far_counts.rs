//! Counts of the patients on the far side of a join, for the groups on a short page, as in "the ten drugs most often given at
//! an emergency visit".
//!
//! If fills are joined to visits on the encounter alone, the policy counts the patients of both. To do so for thousands of
//! drugs would list the join's pairs. Once the page is known, each of its groups is a filter, and a test for a match will do.

use trefoil_gates::{Shape, Wire};
use trefoil_operators::Table;
use trefoil_schema::Schema;
use trefoil_sql::{
    Aggregate, ColumnId, ColumnSet, Comparison, Constant, JoinKind, Rel, Scalar, SharedRel, Type,
};

use crate::key_numbers::is_key;
use crate::search::{Search, Wanted};

/// The number of the relation that holds a page's keys. Those of the query's own are counted from either end.
const PAGE_KEYS: usize = usize::MAX / 2;

/// Some counts that have been taken out of a GROUP BY.
pub struct FarCounts {
    input: Rel,
    keys: Vec<ColumnId>,
    counts: Vec<(ColumnId, Aggregate)>,
}

impl FarCounts {
    /// Takes such counts out of `groups`, if they are among those that `can_wait`.
    pub fn take(groups: &mut Rel, can_wait: &ColumnSet, schema: &Schema) -> Option<FarCounts> {
        let Rel::Aggregate { input, keys, aggregates } = groups else { return None };
        // A second reading might break ties otherwise.
        (!input.has_open_ties() && keys.iter().all(|key| key.ty() != Type::Double)).then_some(())?;
        let is_far = |(id, call): &mut (ColumnId, Aggregate)| {
            let patient =
                call.argument.as_column().filter(|_| can_wait.contains(id) && !call.filter.can_fail());
            patient.is_some_and(|patient| lies_beyond(input, patient, keys.iter().copied().collect(), schema))
        };
        let counts = Vec::from_iter(aggregates.extract_if(.., is_far));
        (!counts.is_empty()).then(|| FarCounts { input: (**input).clone(), keys: keys.clone(), counts })
    }

    /// Gives them to the groups of a `page`, which has one chunk.
    pub fn add_to(&self, search: &mut Search<'_>, page: &mut Table) {
        let lowering = &mut search.lowering;
        let mut keys = Table { shape: Shape::single(1), valid: Wire::ONE, columns: [].into() };
        let mut counts = Vec::new();
        for row in 0..page.shape.len {
            let is_in_group = Scalar::all(self.keys.iter().map(|key| {
                let own = lowering.ids.fresh(key.ty());
                keys.columns
                    .insert(own, page.columns[key].map_wires(|wire| lowering.circuit.slice(wire, row, 1)));
                Scalar::from(*key).compare(Comparison::NotDistinct, own.into())
            }));
            counts.extend(self.counts.iter().map(|(id, count)| {
                let filter = Scalar::all([count.filter.clone(), is_in_group.clone()]);
                (lowering.ids.fresh(id.ty()), Aggregate { filter, ..count.clone() })
            }));
        }
        let columns = Vec::from_iter(keys.columns.keys().copied());
        let stand_in = Rel::Values { rows: vec![vec![Constant::Null; columns.len()]], columns };
        let shared = SharedRel::new(PAGE_KEYS, stand_in, keys.columns.keys().copied().collect());
        search.give(PAGE_KEYS, keys);
        let rows = self.input.clone().join(JoinKind::Inner, shared.read_whole(), Scalar::TRUE);
        let totals = rows.aggregate(Vec::new(), counts.clone());
        let totals = search.rows(&totals, Wanted::columns(totals.columns()));

        let of_group = |own: &[(ColumnId, Aggregate)]| {
            let columns =
                self.counts.iter().zip(own).map(|((id, _), (own, _))| (*id, totals.columns[own].clone()));
            Table { columns: columns.collect(), ..totals }
        };
        let groups = Vec::from_iter(counts.chunks(self.counts.len()).map(of_group));
        page.columns.extend(Table::append(&mut search.lowering.circuit, &groups, page.shape).columns);
    }
}

/// Whether `patient` is a table's key, and a join that does not read it has that on one side and the `keys` on the other.
fn lies_beyond(rel: &Rel, patient: ColumnId, keys: ColumnSet, schema: &Schema) -> bool {
    match rel {
        Rel::Filter { input, .. } => lies_beyond(input, patient, keys, schema),
        Rel::Project { input, columns } => {
            let read =
                columns.iter().filter(|(id, _)| keys.contains(id)).flat_map(|(_, value)| value.columns());
            let source =
                columns.iter().find(|(id, _)| *id == patient).and_then(|(_, value)| value.as_column());
            source.is_some_and(|source| lies_beyond(input, source, read.collect(), schema))
        }
        Rel::Join { left, right, on, .. } => {
            let side = if left.columns().contains(&patient) { left } else { right };
            if keys.is_subset(&side.columns()) {
                return lies_beyond(side, patient, keys, schema);
            }
            is_key(side, patient, schema)
                && keys.is_disjoint(&side.columns())
                && !on.columns().contains(&patient)
        }
        _ => false,
    }
}
