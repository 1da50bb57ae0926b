//! Bringing each segment's rows of one value together, for values that are too many to scan for one by one.
//!
//! The rows are sorted by the value alone. The sort is stable, so those of one value are still in the order of their
//! segments, and nothing has to be compared but the value. A stored order by the value spares the sort.
//! What scans then find is moved back to where the rows were.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::compact::prefix_sum;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::sort::{
    Origins, Placement, Rows, counting_passes, counting_passes_below, sort_runs, sort_stably, unsort,
};
use trefoil_circuits::word::bits_for;
use trefoil_gates::{Circuit, Shape, Wire};

use super::Segments;
use super::stored_order::InOrder;
use crate::{Table, Value};

/// Some wires in the order of a key, and the way back.
pub struct Regrouped {
    shape: Shape,
    /// For each wire that was moved, where it is now.
    moved: BTreeMap<Wire, Wire>,
    way: Way,
}

/// How the rows got into their order.
enum Way {
    /// By comparisons.
    Sorted(Origins),
    /// By the `passes` of a counting sort, which may follow a move into a stored order.
    Placed { stored: Option<Box<Stored>>, passes: Vec<Placement> },
}

/// A stored order that has most of a key.
struct Stored {
    key: Vec<Wire>,
    order: InOrder,
    /// The key's other bits, in that order, and the number of their values.
    lacking: Vec<Wire>,
    kinds: usize,
}

/// A table of a timeline's rows, in a stored order that brings those together which agree in some bits.
pub struct Gathered {
    pub table: Table,
    /// The rows that agree.
    pub runs: Segments,
    /// The rows that also have one key of the timeline, if that was asked for. Otherwise the same.
    pub runs_of_keys: Segments,
    rows: Regrouped,
}

/// For each [class](Regrouped::class), the order of its bits.
#[derive(Default)]
struct FirstOrders(BTreeMap<Vec<Wire>, Vec<Wire>>);

/// Up to this width of a sort's key, one flag tells where the segments begin after it.
pub(super) const MAX_FLAGGED_BITS: usize = 7;

/// What must move with the rows, so that their segments can be told apart after a sort.
pub enum Boundaries {
    /// Set in the first row of each segment that has the row's key.
    Flag(Segments, [Wire; 1]),
    /// See [`Segments::numbers`].
    Numbers(Segments, Vec<Wire>),
}

impl Boundaries {
    /// The wires to add to the payload.
    pub fn wires(&self) -> &[Wire] {
        match self {
            Boundaries::Flag(_, flag) => flag,
            Boundaries::Numbers(_, numbers) => numbers,
        }
    }
}

impl Segments {
    /// The boundaries for a sort by `key` and nothing else.
    pub fn boundaries(self, c: &mut Circuit, key: &[Wire]) -> Boundaries {
        let key: Vec<Wire> = key.iter().copied().filter(|bit| bit.as_constant().is_none()).collect();
        if key.len() > MAX_FLAGGED_BITS || self.first == Wire::ZERO {
            return Boundaries::Numbers(self, self.numbers(c));
        }
        Boundaries::Flag(
            self,
            [self.first_of_few_kinds(c, Direction::Forward, Wire::ONE, &key, 1 << key.len())],
        )
    }

    /// A number that is the same throughout each segment, and greater in the next.
    pub fn numbers(self, c: &mut Circuit) -> Vec<Wire> {
        prefix_sum(c, self.shape, &[self.first], bits_for(self.shape.rows() as u128)).through
    }
}

impl Regrouped {
    /// A key that only has to bring equal values together. Its bits have one order, so that such sorts are shared.
    pub fn class(bits: impl IntoIterator<Item = Wire>) -> Vec<Wire> {
        Vec::from_iter(BTreeSet::from_iter(bits.into_iter().filter(|bit| bit.as_constant().is_none())))
    }

    /// The bits of such a key in the order in which they were first asked for. So a sort within segments, which may want its
    /// key ascending, shares its comparisons with one across them.
    pub fn as_sorted_before(c: &mut Circuit, bits: Vec<Wire>) -> Vec<Wire> {
        c.notes::<FirstOrders>().0.entry(Regrouped::class(bits.iter().copied())).or_insert(bits).clone()
    }

    /// Sorts by `key`, least significant bit first. The key and the `payload` can then be read in the new order.
    pub fn new(c: &mut Circuit, shape: Shape, key: &[Wire], payload: &[Wire]) -> Regrouped {
        if let Some(passes) = counting_passes(c, shape, key) {
            return Regrouped::placed(c, shape, &[key, payload].concat(), None, passes);
        }
        let rows = Rows { shape, key: key.to_vec(), payload: payload.to_vec() };
        Regrouped::sorted(sort_stably(c, &rows), rows)
    }

    /// As [`Regrouped::new`], but each of the `segments` is sorted in its own place.
    pub fn within(c: &mut Circuit, segments: Segments, key: &[Wire], payload: &[Wire]) -> Regrouped {
        let rows = Rows { shape: segments.shape, key: key.to_vec(), payload: payload.to_vec() };
        if let Some(sorted) = sort_runs(c, &rows, segments.first) {
            return Regrouped::sorted(sorted, rows);
        }
        let numbers = segments.numbers(c);
        Regrouped::new(c, segments.shape, &[key, &numbers].concat(), payload)
    }

    fn sorted((sorted, origins): (Rows, Origins), Rows { shape, key, payload }: Rows) -> Regrouped {
        let moved = key.into_iter().chain(payload).zip(sorted.key.into_iter().chain(sorted.payload));
        Regrouped { shape, moved: moved.collect(), way: Way::Sorted(origins) }
    }

    /// As [`Regrouped::new`], but the keys may come in any order. Rows with equal keys keep theirs.
    pub fn by_equality(c: &mut Circuit, shape: Shape, key: &[Wire], payload: &[Wire]) -> Regrouped {
        Regrouped::in_stored_order(c, key, payload, true)
            .unwrap_or_else(|| Regrouped::new(c, shape, key, payload))
    }

    /// As [`Regrouped::new`], but by a stored order if that is the very same.
    pub fn ascending(c: &mut Circuit, shape: Shape, key: &[Wire], payload: &[Wire]) -> Regrouped {
        let secret = Vec::from_iter(key.iter().copied().filter(|bit| bit.as_constant().is_none()));
        match InOrder::find(c, key, true) {
            Some((order, _)) if order.bits == secret => Regrouped::by_equality(c, shape, key, payload),
            _ => Regrouped::new(c, shape, key, payload),
        }
    }

    /// For each of the `values`, bits that are equal just where it is. The widest that has a stored order has that order's bits,
    /// and the others as few as tell their possibilities apart.
    pub fn equality_keys(c: &mut Circuit, values: &[Value]) -> Vec<Vec<Wire>> {
        let ordered_bits = |(at, value): (usize, &Value)| {
            let bits = value.with_null(Wire::ZERO).stored_key(c);
            Regrouped::has_stored_order(c, &bits).then(|| (Regrouped::class(bits).len(), at))
        };
        let Some((_, ordered)) = values.iter().enumerate().filter_map(ordered_bits).max() else {
            return values.iter().map(|value| value.equality_key(c)).collect();
        };
        let mut keys = Vec::from_iter(values.iter().map(|value| value.stored_key(c)));
        if Regrouped::has_stored_order(c, &keys.concat()) {
            return keys;
        }
        for (at, value) in values.iter().enumerate().filter(|&(at, _)| at != ordered) {
            let key = value.equality_key(c);
            let is_narrower = |size: usize| bits_for(size as u128 - 1) < Regrouped::class(key.clone()).len();
            let is_listed =
                value.domain_size().is_some_and(|size| size <= 1 << MAX_FLAGGED_BITS && is_narrower(size));
            keys[at] = is_listed.then(|| value.listing(c)).flatten().map_or(key, |listing| listing.code);
        }
        keys
    }

    /// Whether a stored order is by just these `bits`.
    pub fn has_stored_order(c: &mut Circuit, bits: &[Wire]) -> bool {
        InOrder::find(c, bits, true).is_some_and(|(_, lacking)| lacking.is_empty())
    }

    /// Set in the first `valid` row by `order` of those that agree in `class`, if a stored order brings them together.
    /// Of rows that tie it takes the earliest, as a stable sort would.
    pub fn least_in_stored_order(
        c: &mut Circuit,
        valid: Wire,
        class: &[Wire],
        order: &[Wire],
    ) -> Option<Wire> {
        let order = Vec::from_iter(order.iter().copied().filter(|bit| bit.as_constant().is_none()));
        let rows = Regrouped::in_stored_order(c, class, &[&order[..], &[valid]].concat(), true)?;
        let score = Vec::from_iter(order.iter().map(|&bit| !rows.wire(bit)));
        let firsts = rows.runs(c, class).greatest_row(c, Direction::Forward, rows.wire(valid), &score);
        Some(rows.wires_back(c, &[firsts])[0])
    }

    fn in_stored_order(
        c: &mut Circuit,
        key: &[Wire],
        payload: &[Wire],
        is_stable: bool,
    ) -> Option<Regrouped> {
        let (order, lacking) = InOrder::find(c, key, is_stable)?;
        let (shape, (lacking, kinds)) = (order.runs.shape, order.kinds(c, &lacking));
        let passes = counting_passes_below(c, shape, &lacking, kinds)?;
        Some(Regrouped::placed(
            c,
            shape,
            &[key, payload].concat(),
            Some(Box::new(Stored { key: key.to_vec(), order, lacking, kinds })),
            passes,
        ))
    }

    fn placed(
        c: &mut Circuit,
        shape: Shape,
        wires: &[Wire],
        stored: Option<Box<Stored>>,
        passes: Vec<Placement>,
    ) -> Regrouped {
        let moved = gathered(c, stored.as_deref(), &passes, wires);
        Regrouped {
            shape,
            moved: wires.iter().copied().zip(moved).collect(),
            way: Way::Placed { stored, passes },
        }
    }

    /// A wire of the key or the payload, in the new order.
    pub fn wire(&self, wire: Wire) -> Wire {
        self.moved[&wire]
    }

    /// A value whose wires are all in the key or the payload, in the new order.
    pub fn value(&self, value: &Value) -> Value {
        value.map_wires(|wire| self.wire(wire))
    }

    /// The runs, in the new order, of rows that agree in `wires`.
    pub fn runs(&self, c: &mut Circuit, wires: &[Wire]) -> Segments {
        if let Way::Placed { stored: Some(stored), passes } = &self.way
            && stored.key == wires
        {
            return stored.runs(c, passes, None);
        }
        let moved: Vec<Wire> = wires.iter().map(|&wire| self.wire(wire)).collect();
        match &self.way {
            Way::Sorted(origins) => Segments::new(self.shape, origins.changes(c, self.shape, &moved)),
            Way::Placed { .. } => Segments::of_equal(c, self.shape, &moved),
        }
    }

    /// The runs, in the new order, of rows that were in one segment and agree in `key`. After [`Regrouped::by_equality`]
    /// that is the whole key.
    pub fn segments(&self, c: &mut Circuit, boundaries: &Boundaries, key: &[Wire]) -> Segments {
        match (boundaries, &self.way) {
            (Boundaries::Flag(segments, _), Way::Placed { stored: Some(stored), passes })
                if stored.order.has_runs_within(*segments) =>
            {
                stored.runs(c, passes, Some(*segments))
            }
            (Boundaries::Flag(_, [flag]), _) => Segments::new(self.shape, self.wire(*flag)),
            (Boundaries::Numbers(segments, _), Way::Placed { stored: Some(stored), passes }) => {
                stored.runs(c, passes, Some(*segments))
            }
            (Boundaries::Numbers(_, numbers), _) => self.runs(c, &[key, numbers].concat()),
        }
    }

    /// A value of the new order, in the old.
    pub fn back(&self, c: &mut Circuit, value: &Value) -> Value {
        value.with_wires(&self.wires_back(c, &value.wires()))
    }

    pub(crate) fn wires_back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        match &self.way {
            Way::Sorted(origins) => unsort(c, self.shape, origins, wires),
            Way::Placed { stored, passes } => {
                let wires = passes.iter().rfold(wires.to_vec(), |wires, pass| pass.back(c, &wires));
                stored.iter().fold(wires, |wires, stored| stored.order.way.back(c, &wires))
            }
        }
    }
}

impl Stored {
    /// After the `passes`, the runs of rows that agree in the whole key, and were in one of the segments `within`.
    fn runs(&self, c: &mut Circuit, passes: &[Placement], within: Option<Segments>) -> Segments {
        let runs = within.map_or(self.order.runs, |segments| self.order.runs_within(c, segments));
        if passes.is_empty() {
            return runs;
        }
        if self.lacking.len() <= MAX_FLAGGED_BITS {
            let firsts = runs.first_of_few_kinds(c, Direction::Forward, Wire::ONE, &self.lacking, self.kinds);
            return Segments::new(runs.shape, forward(c, passes, &[firsts])[0]);
        }
        let numbers = runs.numbers(c);
        let key = forward(c, passes, &[&numbers[..], &self.lacking].concat());
        Segments::of_equal(c, runs.shape, &key)
    }
}

impl Gathered {
    /// `None` unless a stored order has all the `bits` but a few. `keys` are the timeline's.
    pub fn new(c: &mut Circuit, table: &Table, bits: &[Wire], keys: Option<Segments>) -> Option<Gathered> {
        let rows = Regrouped::in_stored_order(c, bits, &table.wires(), keys.is_some())?;
        let Way::Placed { stored: Some(stored), passes } = &rows.way else { return None };
        let [runs, runs_of_keys] = [None, keys].map(|within| stored.runs(c, passes, within));
        Some(Gathered {
            table: table.map_wires(table.shape, |wire| rows.wire(wire)),
            runs,
            runs_of_keys,
            rows,
        })
    }

    /// Wires of the timeline, in the gathered rows.
    pub fn forward(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        let Way::Placed { stored, passes } = &self.rows.way else { unreachable!("no sort gathers rows") };
        gathered(c, stored.as_deref(), passes, wires)
    }

    /// In the timeline, so many low `bits` of each row's place among the gathered. The stored ranks spare that a move.
    pub(super) fn places(&self, c: &mut Circuit, bits: u32) -> Vec<Wire> {
        if let Way::Placed { stored: Some(stored), passes } = &self.rows.way
            && let Some(low) = stored.order.low_ranks.get(..bits as usize).filter(|_| passes.is_empty())
        {
            return low.to_vec();
        }
        let places = Vec::from_iter((0..bits).map(|bit| c.row_index_bit(self.table.shape, bit)));
        self.back(c, &places)
    }

    /// Wires of the gathered rows, in the timeline.
    pub fn back(&self, c: &mut Circuit, wires: &[Wire]) -> Vec<Wire> {
        self.rows.wires_back(c, wires)
    }
}

/// Wires of the timeline, after the move into a `stored` order, if there is one, and then the `passes`.
fn gathered(c: &mut Circuit, stored: Option<&Stored>, passes: &[Placement], wires: &[Wire]) -> Vec<Wire> {
    let wires = stored.map_or_else(|| wires.to_vec(), |stored| stored.order.way.forward(c, wires));
    forward(c, passes, &wires)
}

fn forward(c: &mut Circuit, passes: &[Placement], wires: &[Wire]) -> Vec<Wire> {
    passes.iter().fold(wires.to_vec(), |wires, pass| pass.forward(c, &wires))
}
