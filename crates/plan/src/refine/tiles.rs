//! A number of all rows that only `NTILE` reads is a [tile](WindowFunction::Tile), which takes no sort.

use std::collections::BTreeSet;

use trefoil_sql::{Aggregate, ColumnId, ColumnSet, Frame, Function, Rel, Scalar, WindowFunction, simplify};

use crate::timeline::logical::scalars::{replaced, size};

/// To search for more borders between tiles costs as much as a sort.
const MAX_BORDERS: usize = 12;
/// What reads a tile is tried with each, if their number times its size is at most this.
const MAX_NODES_TRIED: usize = 1 << 14;

/// The same `wanted` columns, with tiles wherever they will do.
pub fn apply(rel: Rel, wanted: &ColumnSet) -> Rel {
    let mut numberings = Vec::new();
    rel.walk(&mut |node| numberings.extend(numbering(node).filter(|[number, _]| !wanted.contains(number))));
    numberings.into_iter().fold(rel, |rel, columns| with_tiles(&rel, columns).unwrap_or(rel))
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

/// The tree in which `number` is a tile, unless anything reads more of it.
fn with_tiles(rel: &Rel, [number, rows]: [ColumnId; 2]) -> Option<Rel> {
    let (readers, mut found) = (readers(rel, number)?, None);
    readers.first()?.walk(&mut |part| {
        if let Scalar::Call(Function::Least, bounds) = part
            && let Some(tiles) =
                bounds.last().and_then(|last| u32::try_from(last.as_number()?).ok()?.checked_add(1))
            && *part == simplify(WindowFunction::tile_of(number.into(), rows.into(), tiles))
        {
            found = Some((part, tiles));
        }
    });
    let ((formula, tiles), mut borders) = (found?, BTreeSet::new());
    for reader in readers {
        let in_tile = |tile: u32| replaced(reader.clone(), formula, &Scalar::integer(tile.into()));
        let first = in_tile(0);
        (!first.columns().contains(&number) && size(&first) * tiles as usize <= MAX_NODES_TRIED)
            .then_some(())?;
        let values = Vec::from_iter((0..tiles).map(|tile| simplify(in_tile(tile))));
        borders.extend((1..tiles).filter(|&tile| values[tile as usize] != values[tile as usize - 1]));
    }
    (1..=MAX_BORDERS).contains(&borders.len()).then_some(())?;
    Some(rel.clone().rewrite(&mut |mut node| {
        if let Rel::Window { functions, .. } = &mut node
            && let Some((_, function)) = functions.iter_mut().find(|(id, _)| *id == number)
        {
            *function = WindowFunction::Tile { tiles, borders: borders.iter().copied().collect() };
        }
        node.map_scalars(&mut |value| replaced(value, formula, &number.into()))
    }))
}

/// The expressions that read a column and do more than pass it on. `None` if it is also a key, or an input of a union.
fn readers(rel: &Rel, column: ColumnId) -> Option<Vec<&Scalar>> {
    let (mut readers, mut is_key) = (Vec::new(), false);
    rel.walk(&mut |node| match node {
        Rel::Project { columns, .. } => {
            readers.extend(columns.iter().filter(|it| it.0 != column).map(|it| &it.1))
        }
        Rel::Aggregate { keys, .. } if keys.contains(&column) => is_key = true,
        Rel::Filter { .. } | Rel::Join { .. } | Rel::Aggregate { .. } => readers.extend(node.scalars()),
        _ => is_key |= node.columns_read().contains(&column),
    });
    readers.retain(|reader| reader.columns().contains(&column));
    (!is_key).then_some(readers)
}
