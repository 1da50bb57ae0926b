//! The timeline that uploads and merges should arrive at, made in the clear.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trefoil_bits::Plane;
use trefoil_gates::plain::evaluate;
use trefoil_gates::{Circuit, Shape};
use trefoil_schema::{
    Counts, Datum, DerivedColumn, Extent, Field, Grid, Layout, Order, Schema, Selection, SizedSet, Sizes,
    Structure,
};
use trefoil_structures::STORED_RANK_BITS;

use crate::{BatchBuilder, Violation, counts};

/// All stored planes of a snapshot, in the clear: what tests run circuits on, and judge merges by.
pub struct Timeline {
    pub sizes: Sizes,
    /// For each dataset, its planes with their chunks joined.
    table_groups: Vec<Vec<Plane>>,
}

impl Timeline {
    /// The timeline of these rows of each table, from any hospitals. Each table adds `padding`
    /// padding rows, and `chunk_len` is a power of two. It has every structure that can be built at these sizes.
    /// Each year's count of each partition is exact, and so is the bound on its keys.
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
        let counts = exact_counts(schema, &builder, padding);
        let is_keyed = |&(number, _): &(usize, _)| schema.table_groups[number].layout.key.is_some();
        let keyed = builder.held().iter().enumerate().filter(is_keyed);
        let keys = keyed.map(|(number, rows)| (number, rows.distinct_keys())).collect();
        let batch = builder.finish_as(Sizes {
            counts,
            keys,
            ..Sizes::with_chunk_len(schema, table_rows, |_| chunk_len)
        });

        let table_group = |(layout, chunks): (&Layout, &Vec<Vec<Plane>>)| {
            let joined =
                |plane: usize| Plane::concat(&chunks.iter().map(|chunk| &chunk[plane]).collect::<Vec<_>>());
            let planes = (0..layout.batch_planes).map(joined);
            if layout.key.is_some() {
                return with_derived(layout, planes.collect());
            }
            planes.map(|plane| with_gap(&plane, batch.rows[layout.tables[0].table] / 2, padding)).collect()
        };
        let layouts = schema.table_groups.iter().map(|table_group| &table_group.layout);
        let table_groups = layouts.zip(&batch.planes).map(table_group).collect();
        Ok(Timeline { table_groups, sizes: batch.sizes.clone() }.with_every_structure(schema))
    }

    /// The same rows with no structure, as queries read a snapshot from before stored format 4.
    pub fn without_structures(mut self) -> Timeline {
        self.table_groups.truncate(self.sizes.table_groups.len());
        Timeline { sizes: self.sizes.without_derived_structures(), ..self }
    }

    /// The same rows under other `counts`, which may be false.
    pub fn with_counts(self, schema: &Schema, counts: Vec<Counts>) -> Timeline {
        Timeline { sizes: Sizes { counts, ..self.sizes }, ..self }.with_every_structure(schema)
    }

    fn with_every_structure(self, schema: &Schema) -> Timeline {
        let Timeline { sizes, mut table_groups } = self.without_structures();
        let sizes = sizes.with_every_structure(schema);
        table_groups.resize(sizes.extents().count(), Vec::new());
        for structure in &sizes.structures {
            for (dataset, planes) in
                structure_planes(schema, &sizes, structure, &table_groups[structure.table_group()])
            {
                table_groups[dataset] = planes;
            }
        }
        Timeline { sizes, table_groups }
    }

    /// The same rows under another bound on a table group's keys, which may be false.
    pub fn with_most_keys(mut self, schema: &Schema, table_group: usize, keys: usize) -> Timeline {
        self.sizes.keys.insert(table_group, keys);
        self.with_every_structure(schema)
    }

    /// The same rows as a kept snapshot of an earlier release may have them: in blocks of this length, or of a chunk's
    /// if that is less. Some days end in a whole block of spare rows, as they did after uploads.
    pub fn in_blocks(mut self, schema: &Schema, block: usize) -> Timeline {
        for (number, group) in schema.table_groups.iter().enumerate() {
            let (layout, old) = (&group.layout, self.sizes.table_groups[number]);
            let block = block.min(old.len);
            if block == 1 || old.rows == 0 || layout.order.is_none() {
                continue;
            }
            let origins = origins_in_blocks(layout, &self.table_groups[number], block);
            let (rows, len) = (origins.len() + old.rows.next_multiple_of(8 * block) / 8, old.len);
            let extent = Extent { rows, chunks: rows.div_ceil(len), len, block };
            let moved = |plane: usize| {
                let mut repeated = [&layout.key, &layout.order].into_iter().flatten().flat_map(Field::planes);
                let is_repeated = repeated.any(|repeated| repeated == plane);
                Plane::from_fn(extent.chunks * len, |row| {
                    let origin = origins.get(row).filter(|(_, is_spare)| is_repeated || !is_spare);
                    origin.is_some_and(|&(origin, _)| self.table_groups[number][plane].get(origin))
                })
            };
            let planes = (0..layout.batch_planes).map(moved).collect();
            self.table_groups[number] = with_spare_rows(layout, planes, origins.len());
            self.sizes.table_groups[number] = extent;
        }
        if self.sizes.has_spare_rows() { self.with_every_structure(schema) } else { self }
    }

    /// The number of planes in a dataset.
    pub fn planes(&self, table_group: usize) -> usize {
        self.table_groups[table_group].len()
    }

    /// One chunk of one plane.
    pub fn plane(&self, dataset: usize, plane: usize, chunk: usize) -> Plane {
        let len = self.sizes.extents().nth(dataset).expect("the snapshot has the dataset").len;
        self.table_groups[dataset][plane].slice(chunk * len, len)
    }
}

/// The tightest counts that could be declared, so that a row too many finds no room.
fn exact_counts(schema: &Schema, builder: &BatchBuilder<'_>, padding: usize) -> Vec<Counts> {
    let declared = |(number, table): (usize, &trefoil_schema::Table)| {
        let counted = &builder.cells[number].1;
        let years = counted.keys().map(|cell| cell.1).filter(|&year| year > i32::MIN);
        let starts = BTreeSet::from_iter(years.flat_map(|year| [year, year + 1])).into_iter().collect();
        let grid = Grid { is_by_value: table.partitioning.listed.is_some(), starts, bounds: Vec::new() };
        let bounds = grid.boxes(table).iter().map(|cells| counts::rows_in(counted, cells)).collect();
        Counts {
            table: number,
            rows: builder.tallies()[number].rows + padding,
            grids: vec![Grid { bounds, ..grid }],
        }
    };
    schema.tables.iter().enumerate().filter(|(_, table)| table.is_partitioned()).map(declared).collect()
}

/// The planes that a merge should store for a structure of this `timeline`, by the numbers of its datasets.
///
/// Switches, moves and clustered indexes have no simpler definition than their circuits, so those are evaluated.
pub fn structure_planes(
    schema: &Schema,
    sizes: &Sizes,
    structure: &Structure,
    timeline: &[Plane],
) -> BTreeMap<usize, Vec<Plane>> {
    let (layout, extent) =
        (&schema.table_groups[structure.table_group()].layout, sizes.table_groups[structure.table_group()]);
    let defined = match (&structure.rows, &structure.order) {
        (Selection::Set(rows), Order::Timeline) => {
            Some(set_planes(schema, rows, &structure.planes, timeline))
        }
        (Selection::All { .. }, Order::Sorted { columns }) => Some(order_planes(layout, columns, timeline)),
        (&Selection::Keys { extent, .. }, _) => Some(keys_planes(layout, extent, timeline)),
        _ => None,
    };
    let mut datasets = BTreeMap::from_iter(defined.map(|planes| (structure.dataset, planes)));
    if datasets.len() < structure.datasets(sizes).len() {
        let (mut c, shape) = (Circuit::new(), Shape::new(extent.chunks, extent.len));
        let wires =
            Vec::from_iter((0..layout.planes).map(|plane| c.stored(structure.table_group(), plane, shape)));
        let mut built = trefoil_structures::build_structures(&mut c, schema, sizes, &[structure], &wires);
        built.retain(|number, (_, wires)| !datasets.contains_key(number) && !wires.is_empty());
        let graph = c.finish(&Vec::from_iter(built.values().cloned()));
        let read = |_, plane: usize, chunk| timeline[plane].slice(chunk * extent.len, extent.len);
        datasets.extend(built.into_keys().zip(evaluate(&graph, read)));
    }
    datasets
}

/// These `planes` of the timeline that a set's rows alone would have.
fn set_planes(schema: &Schema, rows: &SizedSet, planes: &[usize], timeline: &[Plane]) -> Vec<Plane> {
    let (layout, extent) = (&schema.table_groups[rows.table_group].layout, rows.extent);
    let mut kept = Vec::new();
    for (&number, cells) in &rows.set.0 {
        let (table, tag) = (&schema.tables[number], &timeline[layout.member(number).tag]);
        let (listed, places) = (table.partition_values(), (0..tag.len()).filter(|&row| tag.get(row)));
        let rows = places.zip(crate::rows_in(schema, number, timeline));
        kept.extend(rows.filter(|(_, row)| cells.has(table.cell_of(&listed, row))).map(|(place, _)| place));
    }
    kept.sort_unstable();
    let moved = |plane: &Plane| {
        Plane::from_fn(extent.chunks * extent.len, |row| kept.get(row).is_some_and(|&row| plane.get(row)))
    };
    let mut all = with_derived(layout, timeline[..layout.batch_planes].iter().map(moved).collect());
    all.insert(
        layout.overflow_plane(),
        Plane::from_fn(extent.chunks * extent.len, |_| kept.len() > extent.rows),
    );
    planes.iter().map(|&plane| all[plane].clone()).collect()
}

/// The flag of the real keys, and that of too many.
fn keys_planes(layout: &Layout, extent: Extent, timeline: &[Plane]) -> Vec<Plane> {
    let is_first = |&row: &usize| layout.first_of_key.is_some_and(|plane| timeline[plane].get(row));
    let is_real = |&row: &usize| layout.tables.iter().any(|member| timeline[member.tag].get(row));
    let (keys, rows) =
        ((0..timeline[0].len()).filter(is_first).filter(is_real).count(), extent.chunks * extent.len);
    vec![Plane::from_fn(rows, |row| row < keys), Plane::filled(rows, keys > extent.rows)]
}

/// The low bits of the ranks, and the flags of the order by these `columns`.
fn order_planes(layout: &Layout, columns: &[Range<usize>], planes: &[Plane]) -> Vec<Plane> {
    let (rows, first_of_key) =
        (planes[0].len(), &planes[layout.first_of_key.expect("the timeline has a key")]);
    let bits =
        |column: &Range<usize>, row| Vec::from_iter(column.clone().rev().map(|plane| planes[plane].get(row)));
    let mut key = 0;
    let mut sorted = Vec::from_iter((0..rows).map(|row| {
        key += usize::from(first_of_key.get(row));
        (Vec::from_iter(columns.iter().map(|column| bits(column, row))), key, row)
    }));
    sorted.sort();
    let mut ranks = vec![0; rows];
    sorted.iter().enumerate().for_each(|(rank, &(_, _, row))| ranks[row] = rank);

    let rank_plane = |bit| Plane::from_fn(rows, |row| ranks[row] >> bit & 1 == 1);
    let firsts = |depth: usize| {
        let seen = |rank: usize| {
            let (values, key, _) = &sorted[rank];
            (&values[..depth.min(values.len())], (depth > values.len()).then_some(key))
        };
        Plane::from_fn(rows, |rank| rank == 0 || seen(rank) != seen(rank - 1))
    };
    (0..STORED_RANK_BITS).map(rank_plane).chain((1..=columns.len() + 1).map(firsts)).collect()
}

/// A table with no index is its batches end to end, so it has padding in the middle too.
fn with_gap(plane: &Plane, at: usize, gap: usize) -> Plane {
    let rest = plane.len().saturating_sub(at + gap);
    Plane::concat(&[&plane.slice(0, at), &Plane::zeros(gap), &plane.slice(at, rest)])
}

/// For each row of a timeline in blocks, the row without them that it is or repeats, and whether it is spare.
fn origins_in_blocks(layout: &Layout, planes: &[Plane], block: usize) -> Vec<(usize, bool)> {
    let ends = |first: Option<usize>, row: usize| {
        row + 1 == planes[0].len() || first.is_some_and(|plane| planes[plane].get(row + 1))
    };
    let mut origins = Vec::new();
    for row in 0..tagged_rows(layout, planes) {
        origins.push((row, false));
        if ends(layout.first_of_order, row) && row % 5 == 0 {
            origins.resize(origins.len() + block, (row, true));
        }
        if ends(layout.first_of_key, row) {
            origins.resize(origins.len().next_multiple_of(block), (row, true));
        }
    }
    origins
}

fn tagged_rows(layout: &Layout, planes: &[Plane]) -> usize {
    (0..planes[0].len()).filter(|&row| layout.tables.iter().any(|table| planes[table.tag].get(row))).count()
}

/// The planes from hospitals, and then those that a merge should derive from them.
pub fn with_derived(layout: &Layout, planes: Vec<Plane>) -> Vec<Plane> {
    let rows = tagged_rows(layout, &planes);
    with_spare_rows(layout, planes, rows)
}

/// The same, where padding begins only after so many `rows`.
fn with_spare_rows(layout: &Layout, mut planes: Vec<Plane>, rows: usize) -> Vec<Plane> {
    let first_of = |fields: &[&Option<Field>]| {
        let compared: Vec<usize> = fields.iter().copied().flatten().flat_map(Field::sort_planes).collect();
        Plane::from_fn(planes[0].len(), |row| {
            let is_padding = row >= rows;
            row == 0
                || is_padding
                || compared.iter().any(|&plane| planes[plane].get(row) != planes[plane].get(row - 1))
        })
    };
    let derived = [
        (layout.first_of_key, first_of(&[&layout.key])),
        (layout.first_of_order, first_of(&[&layout.key, &layout.order])),
    ];
    planes.resize(layout.planes, Plane::zeros(planes[0].len()));
    for (number, plane) in derived {
        if let Some(number) = number {
            planes[number] = plane;
        }
    }
    for (derived_columns, plane) in layout.derived_planes() {
        planes[plane] = derived_plane(layout, &planes, derived_columns)
            .expect("a family with help has a key and an order");
    }
    planes
}

/// What a plane of help should hold, given the other planes.
pub fn derived_plane(layout: &Layout, planes: &[Plane], derived_columns: DerivedColumn) -> Option<Plane> {
    let (order, first_of_key) = (layout.order.as_ref()?, &planes[layout.first_of_key?]);
    let rows = first_of_key.len();
    let number = |bits: Range<usize>, row: usize| {
        bits.rev().fold(0, |high, plane| 2 * high + u128::from(planes[plane].get(row)))
    };
    let is_null = |field: &Field, row: usize| field.null.is_some_and(|plane| planes[plane].get(row));
    let last_of = |first: &Plane| Plane::from_fn(rows, |row| row + 1 == rows || first.get(row + 1));
    let first_of = |period: &dyn Fn(usize) -> (u128, bool)| {
        Plane::from_fn(rows, |row| first_of_key.get(row) || period(row) != period(row - 1))
    };
    Some(match derived_columns {
        DerivedColumn::LastOfKey => last_of(first_of_key),
        DerivedColumn::LastOfOrder => last_of(&planes[layout.first_of_order?]),
        DerivedColumn::Product { .. } | DerivedColumn::AtLeast { .. } => {
            let (digit, value) = derived_columns.step()?;
            Plane::from_fn(rows, |row| number(digit.clone(), row) >= value as u128)
        }
        DerivedColumn::MonthAndDay { bit, first_day } => Plane::from_fn(rows, |row| {
            let date = trefoil_schema::calendar::civil(first_day + number(order.value.clone(), row) as i32);
            date.is_some_and(|(_, month, day)| (32 * (month - 1) + day - 1) >> bit & 1 == 1)
        }),
        DerivedColumn::HasRow { table } => {
            let (tag, all) = (&planes[layout.member(table).tag], Vec::from_iter(0..rows));
            let keys = all.chunk_by(|_, &row| !first_of_key.get(row));
            let has_row: Vec<bool> =
                keys.flat_map(|key| vec![key.iter().any(|&row| tag.get(row)); key.len()]).collect();
            Plane::from_fn(rows, |row| has_row[row])
        }
        DerivedColumn::FirstOfYear => {
            let year = order.year.as_ref()?;
            first_of(&|row| (number(year.planes.clone(), row), is_null(order, row)))
        }
        DerivedColumn::FirstOfSpan { bits, is_odd } => {
            first_of(&|row| (((number(order.value.clone(), row) >> bits) + u128::from(is_odd)) / 2, false))
        }
        DerivedColumn::Record { table, column, is_max } => {
            let (member, mut best) = (layout.member(table), None);
            let field = &member.columns[column];
            Plane::from_fn(rows, |row| {
                let value = number(field.value.clone(), row);
                let score = (planes[member.tag].get(row) && !is_null(field, row)).then_some(if is_max {
                    value
                } else {
                    !value
                });
                let before = best.filter(|_| !first_of_key.get(row));
                best = before.max(score);
                score > before
            })
        }
    })
}
