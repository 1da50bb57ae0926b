//! Tables in the order of some keys: sorting one, and merging two so that their matches are neighbours.

use std::collections::BTreeSet;

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::merge::merge;
use trefoil_circuits::scan::{Direction, latest};
use trefoil_circuits::sort::{Rows, sort, sort_blocks, sort_runs, sort_stably, sort_thinned};
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Shape, Wire};

use crate::Table;
use crate::segments::Segments;

/// A table in which all rows, valid or not, ascend by `keys`.
#[derive(Clone, Debug)]
pub struct Ordered {
    pub table: Table,
    /// Unsigned numbers; the first counts most.
    pub keys: Vec<Vec<Wire>>,
}

/// The rows of two tables in one order. Each side's columns mean something in its own rows.
pub struct Merged {
    /// The side whose rows come first among equal keys.
    pub earlier: Table,
    pub later: Table,
    pub keys: Vec<Vec<Wire>>,
}

impl Ordered {
    /// Sorts `table`. Rows that are not valid lie anywhere, which saves a bit of the key.
    pub fn sort(c: &mut Circuit, table: &Table, keys: &[Vec<Wire>]) -> Ordered {
        Ordered::sort_by(table, keys, &[], |rows| sort(c, rows))
    }

    /// As [`Ordered::sort`], by [`sort_stably`].
    pub fn sort_stably(c: &mut Circuit, table: &Table, keys: &[Vec<Wire>]) -> Ordered {
        Ordered::sort_by(table, keys, &[], |rows| sort_stably(c, rows).0)
    }

    /// Sorts a table whose valid rows fit in `most`, into about that shape, if [`sort_thinned`] can.
    pub fn sort_thinned(c: &mut Circuit, table: &Table, keys: &[Vec<Wire>], most: Shape) -> Option<Ordered> {
        let rows = unsorted(table, keys, &[]);
        Some(Ordered::of(table, keys, &rows, &sort_thinned(c, &rows, table.valid, most)?))
    }

    /// Sorts a table whose valid rows already ascend by the first `depth` keys. Those stay where they
    /// are, and if they are wide, the number of each run is sorted by in their place.
    pub fn sort_within(c: &mut Circuit, table: &Table, keys: &[Vec<Wire>], depth: usize) -> Ordered {
        let outer = Ordered::already(c, table, &keys[..depth]);
        if depth == keys.len() {
            return outer;
        }
        let (fixed, width) = (joined(&outer.keys), bits_for(table.shape.rows() as u128));
        let firsts = outer.runs(c, depth).first;
        let rows = unsorted(&outer.table, &keys[depth..], &fixed);
        if 2 * fixed.iter().filter(|bit| bit.as_constant().is_none()).count() > width
            && let Some((sorted, _)) = sort_runs(c, &rows, firsts)
        {
            let inner = Ordered::of(&outer.table, &keys[depth..], &rows, &sorted);
            return Ordered { table: inner.table, keys: [outer.keys, inner.keys].concat() };
        }
        let lead = if fixed.len() > width {
            prefix_sum(c, table.shape, &[firsts], width).through
        } else {
            fixed.clone()
        };
        let inner =
            Ordered::sort_by(&outer.table, &[&[lead], &keys[depth..]].concat(), &fixed, |rows| sort(c, rows));
        Ordered { table: inner.table, keys: [&outer.keys, &inner.keys[1..]].concat() }
    }

    /// Sorts only within blocks of `block` rows, as [`sort_blocks`] does. Returns the table, and its
    /// runs of equal keys, which end where a block does.
    pub fn sort_blocks(
        c: &mut Circuit,
        table: &Table,
        keys: &[Vec<Wire>],
        block: usize,
    ) -> (Table, Segments) {
        let Ordered { table, keys } = Ordered::sort_by(table, keys, &[], |rows| sort_blocks(c, rows, block));
        let blocks = Segments::new(table.shape, c.each_chunk(table.shape, |place| place % block == 0));
        (table, blocks.split_by(c, &joined(&keys)))
    }

    /// The sort leaves the wires `fixed` as they are.
    fn sort_by(
        table: &Table,
        keys: &[Vec<Wire>],
        fixed: &[Wire],
        sort: impl FnOnce(&Rows) -> Rows,
    ) -> Ordered {
        let rows = unsorted(table, keys, fixed);
        Ordered::of(table, keys, &rows, &sort(&rows))
    }

    /// The table, once its `rows` have become `sorted`.
    fn of(table: &Table, keys: &[Vec<Wire>], rows: &Rows, sorted: &Rows) -> Ordered {
        let table = table.rewired(sorted.shape, sorted.payload[0], &rows.payload, &sorted.payload);
        Ordered { table, keys: split(&sorted.key, keys) }
    }

    /// A table whose valid rows already ascend. Each other row takes the keys of the last valid one.
    fn already(c: &mut Circuit, table: &Table, keys: &[Vec<Wire>]) -> Ordered {
        let key = joined(keys);
        let secret: Vec<Wire> = key.iter().copied().filter(|bit| bit.as_constant().is_none()).collect();
        let own = word::mask(c, table.valid, &secret);
        let filled = latest(c, table.shape, Direction::Forward, table.valid, &own).through;
        let mut bits = filled.iter();
        let fill = |&bit: &Wire| {
            if bit.as_constant().is_some() { bit } else { *bits.next().expect("it was scanned") }
        };
        let key: Vec<Wire> = key.iter().map(fill).collect();
        Ordered { table: table.rewired(table.shape, table.valid, &secret, &filled), keys: split(&key, keys) }
    }

    /// The same rows, whose valid ones ascend by `more` keys too wherever the others agree. A row that is not valid takes
    /// those of the last valid row of its run, or zeros.
    pub fn with_keys(self, c: &mut Circuit, more: &[Vec<Wire>]) -> Ordered {
        let (valid, key) = (self.table.valid, joined(more));
        let (firsts, own) = (self.runs(c, self.keys.len()).first, word::mask(c, valid, &key));
        let stop = c.or(firsts, valid);
        let filled = latest(c, self.table.shape, Direction::Forward, stop, &own).through;
        Ordered { keys: [self.keys, split(&filled, more)].concat(), ..self }
    }

    /// The runs of rows that agree in the first `depth` keys.
    pub fn runs(&self, c: &mut Circuit, depth: usize) -> Segments {
        Segments::of_equal(c, self.table.shape, &joined(&self.keys[..depth]))
    }

    /// Merges two tables with equally wide keys into the shape `to`, which holds both.
    pub fn merge(c: &mut Circuit, earlier: &Ordered, later: &Ordered, to: Shape) -> Merged {
        let sides = [earlier, later].map(|side| (&side.table, &side.keys[..]));
        Merged::by(sides, |runs| merge(c, &runs.each_ref().map(|run| (run, run.shape.rows())), to))
    }
}

/// A table, and the numbers to sort it by.
pub type Unsorted<'a> = (&'a Table, &'a [Vec<Wire>]);

impl Merged {
    /// As [`Ordered::merge`], for tables in no order: appends the later to the earlier, and sorts them at once.
    pub fn sort_appended(c: &mut Circuit, sides: [Unsorted<'_>; 2], to: Shape) -> Merged {
        let route = Route::append(&sides.map(|side| side.0.shape), to);
        Merged::by(sides, |[earlier, later]| {
            let mut append = |(&a, &b): (&Wire, &Wire)| c.route(&route, &[a, b]);
            let is_fixed = |(a, b): (&Wire, &Wire)| a == b && a.as_constant().is_some();
            let key = earlier
                .key
                .iter()
                .zip(&later.key)
                .map(|bits| if is_fixed(bits) { *bits.0 } else { append(bits) });
            let key = key.collect();
            let payload = earlier.payload.iter().zip(&later.payload).map(append).collect();
            sort(c, &Rows { shape: to, key, payload })
        })
    }

    /// The same for two tables of one shape, in which no row is valid in both. They are sorted where they lie.
    pub fn sort_overlaid(c: &mut Circuit, sides: [Unsorted<'_>; 2]) -> Merged {
        Merged::by(sides, |[earlier, later]| {
            let key =
                earlier.key.iter().zip(&later.key).map(|(&a, &b)| c.mux(sides[1].0.valid, b, a)).collect();
            let payload = word::xor(c, &earlier.payload, &later.payload);
            sort(c, &Rows { shape: earlier.shape, key, payload })
        })
    }

    /// `arrange` gets each side's rows, with zeros in the other's payload, and puts all in order.
    fn by(sides: [Unsorted<'_>; 2], arrange: impl FnOnce(&[Rows; 2]) -> Rows) -> Merged {
        let payloads = sides.map(|(table, keys)| to_carry(table, &joined(keys)));
        let runs = [0, 1].map(|side| {
            let mut payload = payloads.clone();
            payload[1 - side].fill(Wire::ZERO);
            let key = [vec![Wire::constant(side == 1)], joined(sides[side].1)].concat();
            Rows { shape: sides[side].0.shape, key, payload: payload.concat() }
        });
        let merged = arrange(&runs);
        let moved: [&[Wire]; 2] = merged.payload.split_at(payloads[0].len()).into();
        // A bit that is the same constant on both sides stays one, also in the rows left over.
        let settled = |place: usize| match runs.each_ref().map(|run| run.key[place]) {
            [a, b] if a == b && a.as_constant().is_some() => a,
            _ => merged.key[place],
        };
        let key: Vec<Wire> = (1..merged.key.len()).map(settled).collect();
        let [earlier_rows, later_rows] = [0, 1].map(|side| {
            let (old, new) = ([&payloads[side], &runs[side].key[1..]].concat(), [moved[side], &key].concat());
            sides[side].0.rewired(merged.shape, moved[side][0], &old, &new)
        });
        Merged { earlier: earlier_rows, later: later_rows, keys: split(&key, sides[0].1) }
    }

    /// Gives each row the columns of the last valid row of `earlier` that has the same first `depth`
    /// keys. The table is valid where there is one.
    pub fn carry(&self, c: &mut Circuit, depth: usize) -> Table {
        let (source, shape) = (&self.earlier, self.earlier.shape);
        let shared = joined(&self.keys[..depth]);
        let payload = to_carry(source, &shared);
        let first = Segments::of_equal(c, shape, &shared).first;
        let stop = c.or(first, source.valid);
        let carried = latest(c, shape, Direction::Forward, stop, &payload).through;
        source.rewired(shape, carried[0], &payload, &carried)
    }
}

fn unsorted(table: &Table, keys: &[Vec<Wire>], fixed: &[Wire]) -> Rows {
    Rows { shape: table.shape, key: joined(keys), payload: to_carry(table, fixed) }
}

/// Whether each row is valid, and then its other wires but for those in `known`.
fn to_carry(table: &Table, known: &[Wire]) -> Vec<Wire> {
    let known: BTreeSet<Wire> = known.iter().flat_map(|&wire| [wire, !wire]).collect();
    [table.valid]
        .into_iter()
        .chain(table.payload().into_iter().filter(|wire| !known.contains(wire)))
        .collect()
}

/// Several keys as one number.
fn joined(keys: &[Vec<Wire>]) -> Vec<Wire> {
    keys.iter().rev().flatten().copied().collect()
}

/// The inverse of [`joined`], for keys as wide as `like`.
fn split(mut key: &[Wire], like: &[Vec<Wire>]) -> Vec<Vec<Wire>> {
    let mut take = |width: usize| key.split_off(key.len() - width..).expect("the widths add up").to_vec();
    like.iter().map(|part| take(part.len())).collect()
}
