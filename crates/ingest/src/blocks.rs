//! Packing a timeline into blocks, and the test of whether it would fit. See `docs/blocks.md`.
//!
//! In a timeline of blocks, each key begins at a multiple of the block's length. *Spare rows* make that so. Each has
//! the key and the date of the row before it, and no tag, so to a query it is a row of some table that it does not read.

use trefoil_bits::bits_for;
use trefoil_circuits::add::add;
use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::compare::less_than_constant;
use trefoil_circuits::expand::distribute_in_strips;
use trefoil_circuits::reduce::count_rows;
use trefoil_circuits::scan::{Direction, sum_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Graph, Shape, Wire};
use trefoil_schema::{Capacity, Extent, Field, Layout, Packing, Schema, Sizes};

use crate::merge::{Merge, Origin, with_derived_planes};
use crate::projection::rows_in;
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

/// The job whose one bit says that [`pack_graph`] has room for every row, and some secret more, in the blocks and in the
/// partial indexes.
///
/// **The bit may be opened only for a snapshot whose packing is [due](Packing::Due)**, and always from the same job.
pub fn fit_graph(schema: &Schema, sizes: &Sizes) -> Graph {
    let (mut c, mut fits, mut next_noise) = (Circuit::new(), Vec::new(), sizes.table_groups.len());
    for (number, capacity) in unpacked(schema, sizes) {
        let extent = sizes.table_groups[number];
        let stored = Stored::new(&mut c, number, &schema.table_groups[number].layout, extent);
        let ends = Cuts::new(&mut c, number, &stored, capacity.block).ends;
        let needed = count_rows(&mut c, stored.shape, &[ends]);
        fits.extend(has_room(&mut c, &needed, capacity, extent.rows, number));
        for (index, capacity) in schema.partial_indexes_with_room(number) {
            let rows = rows_in(&mut c, stored.layout.member(index.table), &index.subset(0), &stored.planes);
            let needed = count_rows(&mut c, stored.shape, &[rows]);
            fits.extend(has_room(&mut c, &needed, capacity, sizes.table_rows[index.table], next_noise));
            next_noise += 1;
        }
    }
    let all_fit = word::all(&mut c, &fits);
    c.finish(&[(Shape::single(1), vec![all_fit])])
}

/// Two flags that are both set if the `needed` blocks and some noise fit the `capacity` for tables of so many `rows`.
/// Each test of one job must have a `number` of its own.
fn has_room(c: &mut Circuit, needed: &[Wire], capacity: &Capacity, rows: usize, number: usize) -> [Wire; 2] {
    let (noise, is_endless) = noise(c, number, capacity.noise_step(rows));
    let total = add(c, needed, &noise, needed.len().max(noise.len()) + 1);
    let blocks = capacity.room(rows) / capacity.block;
    [less_than_constant(c, &total, blocks as u128 + 1), !is_endless]
}

/// A secret number: `step` for each head before a coin's first tail, and a uniform part below `step`. Given that it
/// is at least some value, it has that very value with a chance of about `1 / step` at most.
///
/// Also returns whether the coin showed no tail at all.
fn noise(c: &mut Circuit, number: usize, step: usize) -> (Vec<Wire>, Wire) {
    let pool = Shape::single(POOL_ROWS);
    // A shuffle is named after its key, so each number has an order of its own.
    let balanced = c.each_chunk(pool, |row| (row + number) % POOL_ROWS < POOL_ROWS / 2);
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
        sizes.add_partial_projections(schema, number);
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

    let front = Shape::new(from.rows().div_ceil(to.len), to.len);
    let [moved, places] = [[&[is_real], &stored.planes[..]].concat(), places]
        .map(|wires| wires.into_iter().map(|wire| c.rechunk(from, wire, front)).collect::<Vec<_>>());
    let mut planes = distribute_in_strips(c, front, &moved, &places, to);
    let is_real = planes.remove(0);

    // The real rows of a block come first in it, and the spare ones repeat the last of those.
    let begins_block = c.each_chunk(to, |row| row % extent.block == 0);
    let follows = c.and(is_real, !begins_block);
    let is_followed = c.shift(to, follows, -1);
    let is_last = c.xor(is_real, is_followed);
    let of_last_row = |c: &mut Circuit, wire: Wire| {
        let own = c.and(is_last, wire);
        let once = c.parity(own, extent.block);
        c.spread(once, extent.block)
    };
    let is_used = of_last_row(c, Wire::ONE);
    for plane in repeated_planes(layout) {
        let last = of_last_row(c, planes[plane]);
        let repeated = c.and(!is_real, last);
        planes[plane] = c.xor(planes[plane], repeated);
    }
    // Later stages then read this one's planes, and it need not write out again each part of them that they shift.
    planes.iter_mut().for_each(|wire| *wire = c.cut(*wire));
    planes.resize(layout.planes, Wire::ZERO);
    (planes, c.cut(!is_used))
}

/// The planes that a spare row has in common with the row before it.
pub(crate) fn repeated_planes(layout: &Layout) -> impl Iterator<Item = usize> {
    [&layout.key, &layout.order].into_iter().flatten().flat_map(Field::planes)
}
