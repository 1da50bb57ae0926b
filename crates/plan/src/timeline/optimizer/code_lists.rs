//! A test of a stored column against a long list of codes, made in its table's projection.
//!
//! Such a test takes hundreds of gates in every row. In the projection only the table's own rows pay that, and the answer
//! is moved back for about 12. It is then false in other tables' rows, where the column means nothing anyway.
//! A longer projection may get the answer in the same way, with a second move.

use std::collections::BTreeMap;

use trefoil_sql::{ColumnId, Scalar, Type};

use super::{Optimizer, projections};
use crate::timeline::Planned;
use crate::timeline::logical::form::{Definition, Row};
use crate::timeline::logical::layers::AccessPath;
use crate::timeline::logical::scalars::is_true;
use crate::timeline::physical::{Expression, NodeId, Operator};

/// A shorter list never costs as much as a move.
const MIN_CODES: usize = 2;

/// The expression with a column, which is added to `inputs`, for each test that is cheaper in a projection.
pub fn with_exported_tests(
    o: &mut Optimizer<'_, '_>,
    row: Row,
    scalar: Scalar,
    inputs: &mut BTreeMap<ColumnId, NodeId>,
) -> Planned<Scalar> {
    if o.memo.emitted.projections.is_empty() {
        return Ok(scalar);
    }
    let mut tests = Vec::new();
    scalar
        .walk(&mut |node| tests.extend(ListTest::of(o, node).filter(|it| !inputs.contains_key(&it.tested))));
    let mut replacements = Vec::new();
    for test in tests {
        let Some(node) = test.exported_if_cheaper(o)? else { continue };
        let named = o.form.name(row, is_true(test.scalar.clone()));
        inputs.insert(named, node);
        let is_nullable = o.memo.scratch.schema.tables[test.table].columns[test.column].nullable;
        let with_null = Scalar::from(test.tested).is_null().choose(Scalar::null(Type::Boolean), named.into());
        replacements.push((test.scalar, if is_nullable { with_null } else { named.into() }));
    }
    Ok(if replacements.is_empty() { scalar } else { replaced(scalar, &replacements) })
}

fn replaced(scalar: Scalar, replacements: &[(Scalar, Scalar)]) -> Scalar {
    match replacements.iter().find(|(test, _)| *test == scalar) {
        Some((_, replacement)) => replacement.clone(),
        None => scalar.map_children(&mut |child| replaced(child, replacements)),
    }
}

/// `tested IN (...)`, where that is a stored column which a shorter projection has.
struct ListTest {
    scalar: Scalar,
    tested: ColumnId,
    table: usize,
    column: usize,
    /// The table that the projection is named after.
    owner: usize,
}

impl ListTest {
    fn of(o: &Optimizer<'_, '_>, scalar: &Scalar) -> Option<ListTest> {
        let Scalar::InList(tested, codes) = scalar else { return None };
        let tested = tested.as_column().filter(|_| codes.len() >= MIN_CODES)?;
        let Definition::Stored { table, column, .. } = *o.form.definition(tested) else { return None };
        let field = &o.memo.scratch.schema.table_layout(table).columns[column];
        let mut shorter =
            o.memo.emitted.projections.iter().take_while(|it| o.path != AccessPath::Projection(it.table));
        let projection = shorter
            .find(|it| it.tables.contains(&table) && field.planes().all(|plane| it.has_plane(plane)))?;
        Some(ListTest { scalar: scalar.clone(), tested, table, column, owner: projection.table })
    }

    fn exported_if_cheaper(&self, o: &mut Optimizer<'_, '_>) -> Planned<Option<NodeId>> {
        let (there, exported) = o.costed(|o| self.exported(o))?;
        let is_forced = o.memo.scratch.options.prefers_projections || projections::is_foreign(o, self.tested);
        if !is_forced
            && let (here, _) = o.costed(|o| self.computed(o))?
            && o.weigh(here) <= o.weigh(there)
        {
            return Ok(None);
        }
        o.memo.charge(exported)?;
        Ok(Some(exported))
    }

    /// On the optimizer's access path.
    fn computed(&self, o: &mut Optimizer<'_, '_>) -> Planned<NodeId> {
        let ListTest { tested, table, column, .. } = *self;
        let inputs = [(tested, o.add(Operator::Column { table, column, ty: tested.ty() })?)].into();
        o.add(Operator::Filter(Expression {
            scalar: self.scalar.clone(),
            inputs,
            rows: None,
            known: Vec::new(),
        }))
    }

    fn exported(&self, o: &mut Optimizer<'_, '_>) -> Planned<NodeId> {
        let flag = self.computed(&mut o.on(AccessPath::Projection(self.owner)))?;
        let moved = Operator::FromProjection { flag, targets: None };
        let mut input = o.on(AccessPath::Timeline).add(moved)?;
        if o.path != AccessPath::Timeline {
            input = o.add(Operator::ToProjection(input))?;
        }
        let description = format!(
            "test a list of codes in the projection of {}",
            o.memo.scratch.schema.tables[self.owner].name
        );
        o.add(Operator::Step { description, input })
    }
}
