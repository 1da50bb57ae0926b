//! CTEs that are converted once, and then referred to.

use std::sync::Arc;

use super::*;
use crate::catalog::SharedQuery;

/// A query keeps its shared relations if copies of them would read more tables than this.
const MAX_COPIED_TABLES: usize = 64;
/// How long a path through all of a query's shared relations may be.
const MAX_FULL_DEPTH: usize = 25 * MAX_DEPTH;
/// The most relations that unions may put end to end.
const MAX_APPENDED: usize = 1 << 13;

/// A CTE that has been converted.
pub(super) struct Converted {
    source: Arc<SharedRel>,
    values: Vec<Typed>,
    order: Vec<SortKey>,
}

impl Converter<'_> {
    /// Converts a CTE, whose `plan` reads only those before it. It may be one of the `stored` tables.
    pub(super) fn define(
        &mut self,
        cte: &SharedQuery,
        plan: &LogicalPlan,
        stored: &[Fingerprint],
    ) -> Result<()> {
        let Input { rel, row, mut order } = self.plan(plan)?;
        check_size(&rel)?;
        let mode = match stored.iter().position(|known| Some(*known) == cte.fingerprint) {
            Some(table) => {
                order.clear();
                let columns = row.values.iter().map(|value| value.scalar.as_column()).enumerate();
                let places = columns.filter_map(|(place, column)| Some((column?, place))).collect();
                Materialization::Stored { table, places }
            }
            None if cte.is_materialized && self.is_public(&rel) => Materialization::Public,
            None if cte.is_materialized => Materialization::Required,
            None => Materialization::Optional,
        };
        let read = row.values.iter().flat_map(|value| value.scalar.columns());
        let outputs = read.chain(order.iter().map(|key| key.column)).collect();
        let source = SharedRel::new(rel, outputs, mode, &mut self.ids);
        self.shared.insert(cte.name.clone(), Converted { source, values: row.values, order });
        Ok(())
    }

    fn is_public(&self, rel: &Rel) -> bool {
        !rel.any(&|node| match node {
            Rel::Scan { table, .. } => *table < self.schema.tables.len(),
            Rel::Shared { source, .. } => source.mode != Materialization::Public,
            _ => false,
        })
    }

    /// One more use of the CTE that the binder has given this `name`.
    pub(super) fn shared(&mut self, name: &str) -> Output {
        let Converted { source, values, order } = &self.shared[name];
        let names: BTreeMap<_, _> =
            source.outputs.iter().map(|&own| (own, self.ids.fresh(own.ty()))).collect();
        for (own, &id) in &names {
            self.texts.extend(self.texts.get(own).cloned().map(|texts| (id, texts)));
        }
        let columns = names.iter().map(|(&own, &id)| (id, own)).collect();
        let renamed = |value: &Typed| Typed { scalar: value.scalar.clone().rename(&names), kind: value.kind };
        Output {
            rel: Rel::Shared { source: source.clone(), columns },
            values: values.iter().map(renamed).collect(),
            order: order.iter().map(|key| SortKey { column: names[&key.column], ..*key }).collect(),
        }
    }
}

/// The query with copies of its shared relations, if those are few.
pub(super) fn copied_if_small(rel: Rel, ids: &mut ColumnIds) -> Result<Rel> {
    check_size(&rel)?;
    let is_small = rel.copied_size() <= MAX_COPIED_TABLES && rel.full_depth() <= MAX_DEPTH;
    Ok(if is_small && rel.has_shared() { rel.with_copies(ids) } else { rel })
}

fn check_size(rel: &Rel) -> Result<()> {
    if rel.depth() > MAX_DEPTH || rel.full_depth() > MAX_FULL_DEPTH || rel.appended_size() > MAX_APPENDED {
        return Err(SqlError::too_complex());
    }
    Ok(())
}
