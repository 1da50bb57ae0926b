//! Joins to groups that can be listed, such as the mean stay of each diagnosis.
//!
//! The other side's rows are told their group's columns where they lie. So
//! whatever counts patients above the join is still a scan.

use std::collections::BTreeMap;

use trefoil_gates::{Circuit, Piece, Route, Shape};
use trefoil_operators::{GroupLookup, Grouping, Table, Value};
use trefoil_sql::Constant;

use super::keys::Keyed;
use super::{General, Side};

impl General<'_> {
    /// About what [`General::look_up_listed`] takes for each row of `probe`, unless that had better be compacted.
    pub(super) fn gates_to_look_up_listed(&self, groups: &Table, probe: &Side<'_>) -> Option<usize> {
        let shape = probe.table.shape;
        (!self.is_worth_compacting(shape, self.shape_for(probe.rows)))
            .then(|| GroupLookup::gates_per_row(self.c, shape, groups.shape.rows(), groups.payload().len()))
    }

    /// For each row of `probe`, the one row of `source` that has its keys, if the keys of that are public.
    pub(super) fn look_up_listed(&mut self, source: &Keyed<'_>, probe: &Keyed<'_>) -> Option<Table> {
        let (c, groups, rows) = (&mut *self.c, &source.side.table, &probe.side.table);
        let [theirs, ours] = [source, probe]
            .map(|it| Vec::from_iter(it.keys.iter().map(|key| it.side.table.columns[&key.column].clone())));
        let places = BTreeMap::from_iter(public_rows(c, groups.shape, &theirs)?.into_iter().zip(0..));
        let grouping =
            Grouping::new(c, &ours).filter(|it| it.size() > 1 && places.len() == groups.shape.len)?;

        let piece = |keys| {
            places.get(&keys).map_or(Piece::Zeros(1), |&start| Piece::Range {
                source: 0,
                chunk: 0,
                start,
                len: 1,
            })
        };
        let listed = grouping.keys(c);
        let pieces = public_rows(c, grouping.shape(), &listed)?.into_iter().map(piece);
        let route = Route::packed(vec![groups.shape], pieces, grouping.shape());
        let payload = groups.payload();
        let in_order = Vec::from_iter(payload.iter().map(|&wire| c.route(&route, &[wire])));
        let groups = groups.rewired(grouping.shape(), c.route(&route, &[groups.valid]), &payload, &in_order);

        let lookup = GroupLookup::new(c, &grouping, rows.shape, rows.valid, groups.payload().len());
        let mut columns =
            BTreeMap::from_iter(groups.columns.iter().map(|(&id, value)| (id, lookup.value(c, value))));
        columns.extend(source.keys.iter().map(|key| key.column).zip(ours));
        Some(Table { shape: rows.shape, valid: lookup.wire(c, groups.valid), columns })
    }
}

/// The rows of some `columns`, if those are public and in one chunk.
fn public_rows(c: &mut Circuit, shape: Shape, columns: &[Value]) -> Option<Vec<Vec<Constant>>> {
    (shape.chunks == 1).then_some(())?;
    let columns = columns
        .iter()
        .map(|column| column.constants(c, shape.len, 0..shape.len))
        .collect::<Option<Vec<_>>>()?;
    Some((0..shape.len).map(|row| columns.iter().map(|column| column[row].clone()).collect()).collect())
}
