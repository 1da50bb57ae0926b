//! A saved table that is stored in shares is guarded as its defining SQL is. It then stands for all that this gives: its own
//! columns, the patients behind each row, and the flags that travel with its values.

use trefoil_sql::{ColumnId, Rel, SharedRel, Stored};

use crate::guard::{Guard, Place, Side};

impl Guard<'_> {
    /// A use of some `columns` of a stored table.
    pub(crate) fn stored(
        &mut self,
        source: &SharedRel,
        columns: &[(ColumnId, ColumnId)],
        place: Place,
    ) -> Side {
        let stored = source.stored.clone().expect("the policy is given copies of all others");
        let (copy, names) = source.rel.duplicate(self.ids);
        let mut all = Vec::from_iter(stored.columns.iter().map(|own| names[own]));
        let copy =
            copy.without_trimming(self.schema).project(all.iter().map(|&id| (id, id.into())).collect());
        let (guarded, rows) = self.relation(copy, place);
        all.extend(&guarded.columns() - &all.iter().copied().collect());
        let guarded = SharedRel::stored(
            guarded.with_trimming(self.schema, self.ids),
            Stored { columns: all, ..stored },
        );
        let read: Rel =
            guarded.read_whole().project(columns.iter().map(|(id, own)| (*id, names[own].into())).collect());
        self.step(read, vec![rows], place)
    }
}
