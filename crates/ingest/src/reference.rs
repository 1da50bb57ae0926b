//! The timeline that uploads and merges should arrive at, made in the clear.

use trefoil_bits::Plane;
use trefoil_schema::{Datum, Field, Layout, Schema, Sizes};

use crate::{BatchBuilder, Violation};

/// All stored planes of a snapshot, in the clear: what tests run circuits on, and judge merges by.
pub struct Timeline {
    pub sizes: Sizes,
    /// For each family, its planes with their chunks joined.
    families: Vec<Vec<Plane>>,
}

impl Timeline {
    /// The timeline of these rows of each table, from any hospitals. Each table adds `padding`
    /// padding rows, and `chunk_len` is a power of two.
    pub fn from_rows(
        schema: &Schema,
        tables: &[Vec<Vec<Datum>>],
        padding: usize,
        chunk_len: usize,
    ) -> Result<Timeline, Violation> {
        let mut builder = BatchBuilder::of_any_hospital(schema);
        for (table, rows) in tables.iter().enumerate() {
            rows.iter().try_for_each(|row| builder.push(table, row)).map_err(|mut all| all.swap_remove(0))?;
        }
        let table_rows = tables.iter().map(|rows| rows.len() + padding).collect();
        let batch = builder.finish_as(Sizes::with_chunk_len(schema, table_rows, |_| chunk_len));

        let family = |(layout, chunks): (&Layout, &Vec<Vec<Plane>>)| {
            let joined =
                |plane: usize| Plane::concat(&chunks.iter().map(|chunk| &chunk[plane]).collect::<Vec<_>>());
            let planes = (0..layout.batch_planes).map(joined);
            if layout.key.is_some() {
                return with_derived(layout, planes.collect());
            }
            planes.map(|plane| with_gap(&plane, batch.rows[layout.tables[0].table] / 2, padding)).collect()
        };
        let layouts = schema.families.iter().map(|family| &family.layout);
        Ok(Timeline { families: layouts.zip(&batch.planes).map(family).collect(), sizes: batch.sizes })
    }

    /// One chunk of one plane.
    pub fn plane(&self, family: usize, plane: usize, chunk: usize) -> Plane {
        let len = self.sizes.families[family].len;
        self.families[family][plane].slice(chunk * len, len)
    }
}

/// A table with no index is its batches end to end, so it has padding in the middle too.
fn with_gap(plane: &Plane, at: usize, gap: usize) -> Plane {
    let rest = plane.len().saturating_sub(at + gap);
    Plane::concat(&[&plane.slice(0, at), &Plane::zeros(gap), &plane.slice(at, rest)])
}

fn with_derived(layout: &Layout, mut planes: Vec<Plane>) -> Vec<Plane> {
    let first_of = |fields: &[&Option<Field>]| {
        let compared: Vec<usize> = fields.iter().copied().flatten().flat_map(Field::sort_planes).collect();
        Plane::from_fn(planes[0].len(), |row| {
            let is_padding = layout.tables.iter().all(|table| !planes[table.tag].get(row));
            row == 0
                || is_padding
                || compared.iter().any(|&plane| planes[plane].get(row) != planes[plane].get(row - 1))
        })
    };
    let derived = [
        (layout.first_of_key, first_of(&[&layout.key])),
        (layout.first_of_order, first_of(&[&layout.key, &layout.order])),
    ];
    planes.resize(layout.planes, Plane::zeros(0));
    for (number, plane) in derived {
        if let Some(number) = number {
            planes[number] = plane;
        }
    }
    planes
}
