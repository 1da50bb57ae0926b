//! What sorting and merging share: comparators, and the cutting of a table into tasks.

pub(crate) mod runs;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use trefoil_gates::{Circuit, Shape, Wire};

use crate::compare::less_shallow;
use crate::sort::Rows;
use crate::word;

/// A *bundle* is one wire that has so many lanes' bits side by side in each row. It takes the same gates through a
/// network, and a plan names it once.
pub(crate) const BUNDLE_LANES: usize = 64;
/// Making bundles takes a dozen passes over their bits, so a narrower payload has none.
const LEAST_BUNDLED_LANES: usize = 8 * BUNDLE_LANES;

/// A table on its way through a network. The first `key_bits` wires are the key.
#[derive(Clone)]
pub(crate) struct Lanes {
    pub shape: Shape,
    pub wires: Vec<Wire>,
    pub key_bits: usize,
}

impl Lanes {
    pub fn key(&self) -> &[Wire] {
        &self.wires[..self.key_bits]
    }

    /// The same move on every wire, which leaves `len` rows in each chunk.
    pub fn map(&self, len: usize, step: impl FnMut(Wire) -> Wire) -> Lanes {
        let wires = self.wires.iter().copied().map(step).collect();
        Lanes { shape: self.shape.with_len(len), wires, key_bits: self.key_bits }
    }

    /// Looks at each chunk, whose first row counts as row 0, through the window `rows`. Where the
    /// window is past either end there are zeros.
    pub fn window(&self, c: &mut Circuit, rows: Range<isize>) -> Lanes {
        let start = rows.start.clamp(0, self.shape.len as isize);
        let kept = (rows.end.clamp(start, self.shape.len as isize) - start) as usize;
        let before = (start - rows.start).clamp(0, rows.len() as isize) as usize;
        self.map(rows.len(), |wire| {
            let middle = if kept == 0 { Wire::ZERO } else { c.slice(wire, start as usize, kept) };
            let after = rows.len() - before - kept;
            c.concat(self.shape.chunks, &[(Wire::ZERO, before), (middle, kept), (Wire::ZERO, after)])
        })
    }

    /// The first `len` rows of each chunk, with zeros if it has fewer.
    pub fn resized(&self, c: &mut Circuit, len: usize) -> Lanes {
        self.window(c, 0..len as isize)
    }

    /// The even or the odd blocks of each chunk.
    pub fn unzip(&self, c: &mut Circuit, block: usize) -> (Lanes, Lanes) {
        let (even, odd) = self.wires.iter().map(|&wire| c.unzip(wire, block)).unzip();
        let half = |wires| Lanes { shape: self.shape.with_len(self.shape.len / 2), wires, ..*self };
        (half(even), half(odd))
    }

    /// The inverse of [`Lanes::unzip`].
    pub fn zip(&self, c: &mut Circuit, odd: &Lanes, block: usize) -> Lanes {
        let pairs = self.wires.iter().zip(&odd.wires);
        let wires = pairs.map(|(&even, &odd)| c.zip(self.shape, even, odd, block)).collect();
        Lanes { shape: self.shape.with_len(2 * self.shape.len), wires, ..*self }
    }

    pub fn xor(&self, c: &mut Circuit, other: &Lanes) -> Lanes {
        Lanes { wires: word::xor(c, &self.wires, &other.wires), ..*self }
    }

    /// Takes the last lanes of a wide payload away, as bundles. Their table is [`BUNDLE_LANES`] times as long.
    pub fn split_off_bundles(&mut self, c: &mut Circuit) -> Lanes {
        let payload = self.wires.len() - self.key_bits;
        let bundled = if payload < LEAST_BUNDLED_LANES { 0 } else { payload - payload % BUNDLE_LANES };
        let wires = self.wires.split_off(self.wires.len() - bundled);
        (0..BUNDLE_LANES.ilog2()).fold(Lanes { shape: self.shape, wires, key_bits: 0 }, |mut first, level| {
            let second = Lanes { wires: first.wires.split_off(first.wires.len() / 2), ..first };
            first.zip(c, &second, 1 << level)
        })
    }

    /// The inverse of [`Lanes::split_off_bundles`].
    pub fn append_bundles(&mut self, c: &mut Circuit, bundles: &Lanes) {
        let lanes = (0..BUNDLE_LANES.ilog2()).rev().fold(bundles.clone(), |both, level| {
            let (first, second) = both.unzip(c, 1 << level);
            Lanes { wires: [first.wires, second.wires].concat(), ..first }
        });
        self.wires.extend(lanes.wires);
    }
}

/// One layer of comparators: what to XOR into both `low` and `high`, so that each row of `low` has
/// the lesser key. Equal keys stay where they are, which the stand-in rows of [`runs`] rely on.
pub(crate) fn exchange(c: &mut Circuit, low: &Lanes, high: &Lanes) -> Lanes {
    let swap = is_out_of_order(c, low, high);
    exchange_where(c, swap, low, high)
}

pub(crate) fn is_out_of_order(c: &mut Circuit, low: &Lanes, high: &Lanes) -> Wire {
    less_shallow(c, high.key(), low.key())
}

/// What to XOR into both, so that they change places in the rows of `swap`.
pub(crate) fn exchange_where(c: &mut Circuit, swap: Wire, low: &Lanes, high: &Lanes) -> Lanes {
    let difference = low.xor(c, high);
    difference.map(low.shape.len, |wire| c.and(swap, wire))
}

/// How a table is cut into tasks. Both numbers are powers of two, and at least 8.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tiling {
    /// About the number of rows in a task.
    pub rows: usize,
    /// The most separate stretches of the table that one task reads.
    pub stretches: usize,
}

impl Tiling {
    /// Tasks for a table of `rows` rows and `width` wires: enough of them to keep the workers busy,
    /// none so small that it only waits, and none of more than 24 MiB a share.
    pub fn usual(rows: usize, width: usize) -> Tiling {
        const TASKS: usize = 32;
        const TASK_BITS: Range<usize> = 3 << 23..3 << 26;
        let max_rows = |bits: usize| 1 << (bits / width.max(16)).max(8).ilog2();
        let rows = (rows / TASKS).next_power_of_two();
        Tiling { rows: rows.clamp(max_rows(TASK_BITS.start), max_rows(TASK_BITS.end)), stretches: 1024 }
    }
}

/// Chooses how to cut a table, given its rows and its width.
pub(crate) type Tiler<'a> = &'a dyn Fn(usize, usize) -> Tiling;

/// Says which wires of some tables really have to travel: not constants, and not repeats.
pub(crate) struct Packing {
    /// For each wire of the key and then of the payload: its lane, or the constant that it is.
    lanes: Vec<Result<usize, Wire>>,
    key_len: usize,
}

impl Packing {
    /// Packs tables whose keys, and whose payloads, are equally wide.
    pub fn new(tables: &[&Rows]) -> (Packing, Vec<Lanes>) {
        let (key_len, payload_len) = (tables[0].key.len(), tables[0].payload.len());
        assert!(tables.iter().all(|rows| (rows.key.len(), rows.payload.len()) == (key_len, payload_len)));
        let wire =
            |rows: &Rows, at: usize| if at < key_len { rows.key[at] } else { rows.payload[at - key_len] };
        let column = |at: usize| tables.iter().map(|rows| wire(rows, at)).collect::<Vec<Wire>>();
        let constant = |column: &[Wire]| {
            Some(column[0]).filter(|first| first.as_constant().is_some() && column.iter().all(|w| w == first))
        };

        // Of two equal key bits, only the more significant can decide a comparison.
        let mut first_use = BTreeMap::new();
        for at in (0..key_len).rev().chain(key_len..key_len + payload_len) {
            first_use.entry(column(at)).or_insert(at);
        }
        first_use.retain(|column, _| constant(column).is_none());
        let mut carried: Vec<usize> = first_use.values().copied().collect();
        carried.sort_unstable();

        let lane = |column: Vec<Wire>| match first_use.get(&column) {
            Some(at) => Ok(carried.partition_point(|other| other < at)),
            None => Err(column[0]),
        };
        let lanes = (0..key_len + payload_len).map(column).map(lane).collect();
        let key_bits = carried.partition_point(|&at| at < key_len);
        let pack = |rows: &&Rows| Lanes {
            shape: rows.shape,
            wires: carried.iter().map(|&at| wire(rows, at)).collect(),
            key_bits,
        };
        (Packing { lanes, key_len }, tables.iter().map(pack).collect())
    }

    pub fn unpack(&self, lanes: &Lanes) -> Rows {
        let wire =
            |lane: &Result<usize, Wire>| lane.map_or_else(|constant| constant, |lane| lanes.wires[lane]);
        let (key, payload) = self.lanes.split_at(self.key_len);
        Rows {
            shape: lanes.shape,
            key: key.iter().map(wire).collect(),
            payload: payload.iter().map(wire).collect(),
        }
    }
}
