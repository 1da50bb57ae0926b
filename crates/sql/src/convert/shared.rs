//! Large CTEs, which are converted once and then referred to.

use std::sync::Arc;

use super::*;

/// A query keeps its shared relations if copies of them would read more tables than this.
const MAX_COPIED_TABLES: usize = 64;

/// The most tables that such copies may read. A shared relation is planned once, but each union of it with itself has
/// twice its rows.
pub(super) const MAX_TABLE_USES: usize = 1 << 16;

/// A CTE that has been converted.
pub(super) struct Converted {
    source: Arc<SharedRel>,
    values: Vec<Typed>,
    order: Vec<SortKey>,
    constants: folding::OfQuery,
}

impl Converter<'_> {
    /// Checks the types of a CTE that nothing uses. It may hold what we cannot compute.
    pub(super) fn check_unused(&self, cte: &LogicalPlan) -> Result<()> {
        let (mut merges, shared_plans) = (Merges::new(), self.shared_plans.clone());
        let mut apart = Converter::new(self.schema, self.text, self.definitions, &mut merges);
        (apart.outer, apart.ids, apart.shared_plans) = (self.outer.clone(), self.ids.clone(), shared_plans);
        match apart.plan(cte) {
            // Its types are not yet right where USING has to widen one.
            Err(error) if error.cause != crate::Cause::OurLimit && merges.is_empty() => Err(error),
            _ => Ok(()),
        }
    }

    /// `rel` with the scales of its `values`, for readers that cannot look into it.
    pub(super) fn with_scales(&mut self, rel: Rel, values: &mut [Typed]) -> Rel {
        let varies = |value: &&mut Typed| value.kind == Kind::Number(NumberType::VaryingNumeric);
        let varying: Vec<&mut Typed> = values.iter_mut().filter(varies).collect();
        let wanted = varying.iter().flat_map(|value| value.scalar.columns()).collect();
        let (rel, found) = scales::provide(rel, &wanted, &mut self.ids);
        for value in varying {
            let Some(scale) = value.scalar.as_column().map(|id| found[&id].clone()) else { continue };
            value.scalar = scales::with_scale(value.scalar.clone(), scale);
        }
        rel
    }

    /// One more use of the CTE that DataFusion has given this `id`.
    pub(super) fn shared(&mut self, id: u64) -> Result<Output> {
        if !self.shared.contains_key(&id) {
            let plan = self.shared_plans[&id].clone();
            let context = (std::mem::take(&mut self.guards), std::mem::take(&mut self.folding.branches));
            let mark = self.folding.mark();
            let Input { rel, mut row, order } = self.plan(&plan)?;
            (self.guards, self.folding.branches) = context;
            let constants = self.folding.take_query(mark, &row.values);
            let rel = self.with_scales(rel, &mut row.values);
            let read = row.values.iter().flat_map(|value| value.scalar.columns());
            let outputs = read.chain(order.iter().map(|key| key.column)).collect();
            let source = SharedRel::new(self.shared.len(), rel, outputs);
            self.shared.insert(id, Converted { source, values: row.values, order, constants });
        }
        let Converted { source, values, order, .. } = &self.shared[&id];
        let names: BTreeMap<_, _> =
            source.outputs.iter().map(|&own| (own, self.ids.fresh(own.ty()))).collect();
        let columns = names.iter().map(|(&own, &id)| (id, own)).collect();
        let renamed = |value: &Typed| Typed { scalar: value.scalar.clone().rename(&names), kind: value.kind };
        let mut output = Output {
            rel: Rel::Shared { source: source.clone(), columns },
            values: values.iter().map(renamed).collect(),
            order: order.iter().map(|key| SortKey { column: names[&key.column], ..*key }).collect(),
        };
        self.materialize_with_days(&mut output.rel, &mut output.values);
        self.folding.use_query(&self.shared[&id].constants, &output.values);
        Ok(output)
    }
}

/// The query with copies of its shared relations, if those are few.
pub(super) fn copied_if_small(rel: Rel, ids: &mut ColumnIds) -> Rel {
    if rel.has_shared() && rel.copied_size() <= MAX_COPIED_TABLES { rel.with_copies(ids) } else { rel }
}
