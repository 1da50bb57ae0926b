//! The three ways in which a merge puts its runs of rows in order. Public sizes alone choose one.

use trefoil_circuits::add::add;
use trefoil_circuits::merge::merge;
use trefoil_circuits::scattering::Scattering;
use trefoil_circuits::sort::{Rows, ranks, sort};
use trefoil_circuits::splice::row_numbers;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::rows::Shuffles;
use trefoil_gates::{Circuit, Route, Shape, Wire};
use trefoil_schema::{Extent, Layout};
use trefoil_structures::Night;

use crate::convert::Run;
use crate::splice::Base;
use crate::stored::{Stored, sort_planes};

/// To sort rows anew costs as much as to take each through half so many merges of the network.
const HALF_MERGES_A_SORT: usize = 3;
/// With fewer rows, the rounds of a sort or a move cost more than they save.
const LEAST_SORTED_ROWS: usize = 1 << 20;

/// The rows of a table group, in its order.
pub(crate) enum Merged<'a> {
    /// All planes from hospitals have gone through the merging network.
    Whole(Vec<Wire>),
    /// Only the keys have been put in order, and each plane moves when it is asked for. It has a wire for each run.
    Moved {
        planes: Vec<Vec<Wire>>,
        way: Scattering,
        keep: Wire,
        start: Wire,
    },
    Spliced(Base<'a>, Box<Night>),
}

impl<'a> Merged<'a> {
    /// With a `base`, the first of the `runs` is that timeline. If rows `will_go`, the others must cross chunks anyway.
    pub fn new(
        c: &mut Circuit,
        layout: &Layout,
        runs: &[Run<'_>],
        base: Option<Base<'a>>,
        to: Extent,
        will_go: bool,
    ) -> Self {
        let shape = Shape::new(to.chunks, to.len);
        if layout.key.is_none() {
            return Merged::Whole(appended(c, layout, runs, shape));
        }
        if let Some(base) = base
            && let Some(night) = base.night(c, layout, runs, to)
        {
            return Merged::Spliced(base, night.into());
        }
        let sorts = is_better_sorted(runs.iter().map(|run| run.rows))
            || runs.iter().any(|run| !run.is_sorted && run.rows >= LEAST_SORTED_ROWS);
        if c.shuffles == Shuffles::Never || !(sorts || will_go && to.rows >= LEAST_SORTED_ROWS) {
            return Merged::Whole(merged(c, layout, runs, to));
        }
        let ranks = if sorts {
            let key = Stored { layout, shape, planes: appended(c, layout, runs, shape) }.sort_key(c);
            ranks(c, shape, &key)
        } else {
            merged_ranks(c, runs, shape)
        };
        let (route, planes) = end_to_end(layout, runs, shape);
        Merged::Moved {
            planes,
            way: Scattering::new(c, route, &ranks, shape),
            keep: Wire::ONE,
            start: ranks[0],
        }
    }

    /// The planes with these `numbers`. Those that have yet to move wait until `start` is made.
    pub fn planes(&self, c: &mut Circuit, numbers: &[usize], start: Wire) -> Vec<Wire> {
        match self {
            Merged::Whole(planes) => numbers.iter().map(|&plane| planes[plane]).collect(),
            Merged::Moved { planes, way, keep, start: own } => {
                let start = std::cmp::max_by_key(start, *own, |&wire| c.depth(wire));
                way.in_turns(c, &Vec::from_iter(numbers.iter().map(|&plane| &planes[plane])), *keep, start)
            }
            Merged::Spliced(_, night) => night.planes(c, numbers, start),
        }
    }
}

/// Whether runs of so many `rows` are better sorted together than merged. That takes a job with seeds.
pub fn is_better_sorted(rows: impl Iterator<Item = usize> + Clone) -> bool {
    let all: usize = rows.clone().sum();
    // A run goes through a merge for each doubling of its length. Parties must agree, so halves are counted in integers.
    let merges = |rows: usize| rows * (4 * all / rows).saturating_pow(2).ilog2().saturating_sub(4) as usize;
    all >= LEAST_SORTED_ROWS
        && rows.filter(|&rows| rows > 0).map(merges).sum::<usize>() >= HALF_MERGES_A_SORT * all
}

/// The route that lays the runs end to end, and each plane's wires in them.
fn end_to_end(layout: &Layout, runs: &[Run<'_>], to: Shape) -> (Route, Vec<Vec<Wire>>) {
    let pieces =
        runs.iter().enumerate().flat_map(|(i, run)| Route::rows_of(i, run.stored.shape, 0..run.rows));
    let route = Route::packed(runs.iter().map(|run| run.stored.shape).collect(), pieces, to);
    let sources = |plane: usize| runs.iter().map(|run| run.stored.planes[plane]).collect();
    (route, (0..layout.batch_planes).map(sources).collect())
}

/// The runs, end to end.
pub(crate) fn appended(c: &mut Circuit, layout: &Layout, runs: &[Run<'_>], to: Shape) -> Vec<Wire> {
    let (route, planes) = end_to_end(layout, runs, to);
    planes.iter().map(|sources| c.route(&route, sources)).collect()
}

/// The place of each row of the runs end to end. Only the keys and the rows' numbers go through the network.
fn merged_ranks(c: &mut Circuit, runs: &[Run<'_>], shape: Shape) -> Vec<Wire> {
    let (width, mut rows) = (bits_for(shape.rows() as u128 - 1), 0);
    let mut origins = through_network(c, runs, shape, |c, run| {
        let (numbers, first) = (row_numbers(c, run.stored.shape, width), word::constant(rows as u128, width));
        rows += run.rows;
        add(c, &numbers, &first, width)
    })
    .payload;
    let (numbers, is_left_over) = (row_numbers(c, shape, width), !c.rows_below(shape, rows));
    let left_over = word::mask(c, is_left_over, &numbers);
    origins = word::xor(c, &origins, &left_over);
    let numbers = Vec::from_iter(numbers.into_iter().map(|bit| [bit]));
    Scattering::new(c, Route::append(&[shape], shape), &origins, shape).forward(
        c,
        &numbers,
        Wire::ONE,
        origins[0],
    )
}

/// The runs' sort keys in order, each with its `payload`.
fn through_network(
    c: &mut Circuit,
    runs: &[Run<'_>],
    to: Shape,
    mut payload: impl FnMut(&mut Circuit, &Run<'_>) -> Vec<Wire>,
) -> Rows {
    let in_order = |run: &Run<'_>| {
        let mut rows =
            Rows { shape: run.stored.shape, key: run.stored.sort_key(c), payload: payload(c, run) };
        if !run.is_sorted {
            // The rows after the run stay there, though they tie with its padding.
            rows.key.push(!c.rows_below(rows.shape, run.rows));
            rows = sort(c, &rows);
            rows.key.pop();
        }
        rows
    };
    let tables = Vec::from_iter(runs.iter().map(in_order));
    merge(c, &Vec::from_iter(tables.iter().zip(runs.iter().map(|run| run.rows))), to)
}

/// Every plane costs a gate in every comparator. So the tags travel as a rank in the key, and what
/// can be derived does not travel at all.
pub(crate) fn merged(c: &mut Circuit, layout: &Layout, runs: &[Run<'_>], extent: Extent) -> Vec<Wire> {
    let to = Shape::new(extent.chunks, extent.len);
    let years = [&layout.key, &layout.order].into_iter().flatten().filter_map(|field| field.year.clone());
    let payload: Vec<usize> = years.flat_map(|year| year.planes).chain(layout.payload.clone()).collect();
    let result = through_network(c, runs, to, |_, run| run.stored.wires(payload.iter().copied()));

    let (&is_padding, key) = result.key.split_last().expect("the key ends in the padding flag");
    let is_from_input = c.rows_below(to, runs.iter().map(|run| run.rows).sum());
    let key = word::mask(c, is_from_input, key);
    let (rank, sorted) = key.split_at(key.len() - sort_planes(layout).count());
    let tags = word::one_hot(c, !is_padding, rank, layout.tables.len());

    let mut planes = vec![Wire::ZERO; layout.planes];
    let places = layout.tables.iter().map(|table| table.tag).chain(sort_planes(layout)).chain(payload);
    places.zip([&tags, sorted, &result.payload].concat()).for_each(|(plane, wire)| planes[plane] = wire);
    planes
}
