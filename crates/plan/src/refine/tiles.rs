//! A number of all rows that only `NTILE` reads is a [tile](WindowFunction::Tile), which takes no sort.

use trefoil_sql::{Aggregate, ColumnId, ColumnSet, Frame, Rel, Scalar, WindowFunction, simplify};

use crate::timeline::logical::scalars::replaced;

/// To search for more borders costs as much as a sort.
const MAX_TILES: u32 = 12;

/// The same `wanted` columns, with tiles wherever they will do.
pub fn apply(rel: Rel, wanted: &ColumnSet) -> Rel {
    let mut numberings = Vec::new();
    rel.walk(&mut |node| numberings.extend(numbering(node)));
    numberings.into_iter().fold(rel, |rel, columns| {
        (2..=MAX_TILES).find_map(|tiles| with_tiles(&rel, columns, tiles, wanted)).unwrap_or(rel)
    })
}

/// The row number and the count of a window over all rows, if nothing else in it needs their order.
fn numbering(node: &Rel) -> Option<[ColumnId; 2]> {
    let Rel::Window { partition, functions, .. } = node else { return None };
    let column = |wanted| functions.iter().find(|(_, function)| *function == wanted).map(|(id, _)| *id);
    let ordered =
        functions.iter().filter(|(_, it)| !matches!(it, WindowFunction::Aggregate(_, Frame::WHOLE)));
    (partition.is_empty() && ordered.count() == 1).then_some([
        column(WindowFunction::RowNumber)?,
        column(WindowFunction::Aggregate(Aggregate::count_rows(), Frame::WHOLE))?,
    ])
}

/// The tree in which `number` is one of so many `tiles`, unless anything reads more of it.
fn with_tiles(rel: &Rel, [number, rows]: [ColumnId; 2], tiles: u32, wanted: &ColumnSet) -> Option<Rel> {
    let formula = simplify(WindowFunction::tile_of(number.into(), rows.into(), tiles));
    let mut is_read = wanted.contains(&number);
    let rel = rel.clone().rewrite(&mut |mut node| {
        is_read |= match &node {
            Rel::Project { columns, .. } => {
                columns.iter().any(|(id, value)| *id != number && reads_beside(value, &formula, number))
            }
            Rel::Aggregate { keys, .. } if keys.contains(&number) => true,
            Rel::Filter { .. } | Rel::Join { .. } | Rel::Aggregate { .. } => {
                node.scalars().into_iter().any(|value| reads_beside(value, &formula, number))
            }
            _ => node.columns_read().contains(&number),
        };
        if let Rel::Window { functions, .. } = &mut node
            && let Some((_, function)) = functions.iter_mut().find(|(id, _)| *id == number)
        {
            *function = WindowFunction::Tile(tiles);
        }
        node.map_scalars(&mut |value| replaced(value, &formula, &number.into()))
    });
    (!is_read).then_some(rel)
}

/// Whether `value` reads `number` outside the `formula`.
fn reads_beside(value: &Scalar, formula: &Scalar, number: ColumnId) -> bool {
    replaced(value.clone(), formula, &Scalar::integer(0)).columns().contains(&number)
}
