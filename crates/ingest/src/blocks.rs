//! Packing a timeline into blocks, and the test of whether it would fit. See `docs/blocks.md`.
//!
//! In a timeline of blocks, each key begins at a multiple of the block's length. *Spare rows* make that so. Each has
//! the key and the date of the row before it, and no tag, so to a query it is a row of some table that it does not read.

use trefoil_bits::bits_for;
use trefoil_circuits::add::add;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::expand::{distribute, running_xor};
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, sum_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_schema::{Capacity, Extent, Field, Layout, Packing, Schema, Sizes};

use crate::merge::{Merge, Origin, with_derived_planes};
use crate::stored::Stored;

/// The noise is drawn from so many balanced bits, so that the few that it takes are nearly independent.
const POOL_ROWS: usize = 1 << 16;
/// After so many steps of noise the answer is no, whatever the rows.
const MAX_NOISE_STEPS: usize = 48;

/// The table groups that have rows and a declared capacity, but no blocks.
pub(crate) fn unpacked<'a>(
    schema: &'a Schema,
    sizes: &'a Sizes,
) -> impl Iterator<Item = (usize, &'a Capacity)> {
    let is_unpacked = |&number: &usize| {
        let Extent { rows, block, .. } = sizes.table_groups[number];
        rows > 0 && block == 1
    };
    (0..sizes.table_groups.len())
        .filter(is_unpacked)
        .filter_map(|number| Some((number, schema.capacity(number)?)))
}

/// The job whose one bit says that [`pack_graph`] has room for every row, and some secret more.
///
/// **The bit may be opened only for a snapshot whose packing is [due](Packing::Due)**, and always from the same job.
pub fn fit_graph(schema: &Schema, sizes: &Sizes) -> Graph {
    let (mut c, mut fits) = (Circuit::new(), Vec::new());
    for (number, capacity) in unpacked(schema, sizes) {
        let extent = sizes.table_groups[number];
        let stored = Stored::new(&mut c, number, &schema.table_groups[number].layout, extent);
        let ends = Cuts::new(&mut c, number, &stored, capacity.block).ends;
        let needed = count_rows(&mut c, stored.shape, &[ends]);
        let (noise, is_endless) = noise(&mut c, number, capacity.noise_step(extent.rows));
        let total = add(&mut c, &needed, &noise, needed.len().max(noise.len()) + 1);
        let blocks = capacity.room(extent.rows) / capacity.block;
        fits.extend([less_than_constant(&mut c, &total, blocks as u128 + 1), !is_endless]);
    }
    let all_fit = word::all(&mut c, &fits);
    c.finish(&[(Shape::single(1), vec![all_fit])])
}

/// A secret number: `step` for each head before a coin's first tail, and a uniform part below `step`. Given that it
/// is at least some value, it has that very value with a chance of about `1 / step` at most.
///
/// Also returns whether the coin showed no tail at all.
fn noise(c: &mut Circuit, table_group: usize, step: usize) -> (Vec<Wire>, Wire) {
    let pool = Shape::single(POOL_ROWS);
    // A shuffle is named after its key, so each table group has an order of its own.
    let balanced = c.each_chunk(pool, |row| (row + table_group) % POOL_ROWS < POOL_ROWS / 2);
    let shuffled = c.shuffle_chunks(pool, &[balanced], &[])[0];
    let bits: Vec<Wire> =
        (0..step.ilog2() as usize + MAX_NOISE_STEPS).map(|row| c.slice(shuffled, row, 1)).collect();
    let (coins, uniform) = bits.split_at(MAX_NOISE_STEPS);
    let (mut heads, mut are_all_heads) = (Vec::new(), Wire::ONE);
    for (count, &coin) in (1u128..).zip(coins) {
        are_all_heads = c.and(are_all_heads, coin);
        let change = word::constant(count ^ (count - 1), bits_for(MAX_NOISE_STEPS as u128));
        let change = word::mask(c, are_all_heads, &change);
        heads = word::xor(c, &heads, &change);
    }
    ([uniform, &heads].concat(), are_all_heads)
}

/// The job that packs every timeline that has a declared capacity and no blocks. It reads the snapshot's datasets.
///
/// **Rows are lost unless [`fit_graph`] has said that there is room.**
pub fn pack_graph(schema: &Schema, old: &Sizes) -> Merge {
    let mut sizes = Sizes { packing: Packing::Complete, ..old.clone() };
    let kept = |(number, extent): (usize, &Extent)| match extent.rows {
        0 => Origin::Empty,
        _ => Origin::Unchanged(number),
    };
    let mut origins: Vec<Origin> = old.table_groups.iter().enumerate().map(kept).collect();
    let (mut c, mut outputs) = (Circuit::new(), Vec::new());
    for (number, capacity) in unpacked(schema, old) {
        let from = old.table_groups[number];
        sizes.set_blocks(schema, number, capacity.block, capacity.room(from.rows));
        let stored = Stored::new(&mut c, number, &schema.table_groups[number].layout, from);
        let (planes, is_padding) = packed(&mut c, number, &stored, sizes.table_groups[number]);
        origins[number] = Origin::Output(outputs.len());
        outputs.push(with_derived_planes(&mut c, schema, &sizes, number, planes, is_padding));
    }
    Merge { graph: c.finish(&outputs), sizes, origins }
}

/// Where the rows of a timeline without blocks would lie in blocks.
struct Cuts {
    /// Which rows are not padding.
    is_real: Wire,
    /// Each row's place in its block.
    places: Vec<Wire>,
    /// Set in the last row of each block.
    ends: Wire,
}

impl Cuts {
    fn new(c: &mut Circuit, dataset: usize, stored: &Stored<'_>, block: usize) -> Cuts {
        let shape = stored.shape;
        let first = c.stored(dataset, stored.layout.first_of_key.expect("a timeline has a key"), shape);
        let places =
            sum_so_far(c, shape, Direction::Forward, first, &[Wire::ONE], block.ilog2() as usize).before;
        let (is_real, is_full) = (c.xor_all(&stored.tags()), word::all(c, &places));
        let is_last_of_key = !c.shift_rows(shape, !first, -1);
        let is_end = c.or(is_full, is_last_of_key);
        Cuts { is_real, places, ends: c.and(is_real, is_end) }
    }
}

/// The planes from hospitals, with each row at its place in `extent`, and which rows are padding.
fn packed(c: &mut Circuit, dataset: usize, stored: &Stored<'_>, extent: Extent) -> (Vec<Wire>, Wire) {
    let (layout, from, to) = (stored.layout, stored.shape, Shape::new(extent.chunks, extent.len));
    let Cuts { is_real, places, ends } = Cuts::new(c, dataset, stored, extent.block);
    let number_bits = bits_for(to.rows() as u128 - 1) - places.len();
    let places = [places, prefix_sum(c, from, &[ends], number_bits).before].concat();
    let places = word::mask(c, is_real, &places);

    // What spare rows repeat travels as its difference from the row before, and a running XOR fills the gaps.
    let mut planes = stored.planes.clone();
    for plane in repeated_planes(layout) {
        let previous = c.shift_rows(from, planes[plane], 1);
        let difference = c.xor(planes[plane], previous);
        planes[plane] = c.and(is_real, difference);
    }
    let front = Shape::new(from.rows().div_ceil(to.len), to.len);
    let [moved, places] = [[vec![is_real], planes].concat(), places]
        .map(|wires| wires.into_iter().map(|wire| c.rechunk(from, wire, front)).collect::<Vec<_>>());
    let mut planes = distribute(c, front, &moved, &places, to);

    // A block is in use if its first row is.
    let heads = (0..extent.block.ilog2()).fold(planes.remove(0), |wire, _| c.unzip(wire, 1).0);
    let is_used = c.spread(heads, extent.block);
    for plane in repeated_planes(layout) {
        let filled = running_xor(c, to, planes[plane]);
        planes[plane] = c.and(is_used, filled);
    }
    planes.resize(layout.planes, Wire::ZERO);
    (planes, !is_used)
}

/// The planes that a spare row has in common with the row before it.
pub(crate) fn repeated_planes(layout: &Layout) -> impl Iterator<Item = usize> {
    [&layout.key, &layout.order].into_iter().flatten().flat_map(Field::planes)
}
