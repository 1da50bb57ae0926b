//! Tables that have at most one row for each key, and their move to the timeline of keys.
//!
//! Such a table stays in its timeline's rows, where joins on the key are free, until an operator would cost less on fewer rows.
//! The formulas that it was made by then move with it, as far as the circuit's [waist](Circuit::waist).
//!
//! The rows keep their order, so a stable sort breaks ties as it would have before the move.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use trefoil_circuits::add::add;
use trefoil_circuits::scan::{Direction, xor_so_far};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Cost, Image, Shape, Tally, Waist, Wire};
use trefoil_operators::{Faults, Table, Value};
use trefoil_structures::{Way, way_to_keys};

use super::General;
use super::keys::factors;

/// What a wire costs to move, in gates that could move with it.
const GATES_TO_MOVE: u32 = 6;

/// Which row of its key a table has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OneRow {
    First,
    Any,
}

/// Some rows of a timeline, of which no key has two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Marks {
    table_group: usize,
    /// Set in those rows. `None` stands for the first row of each key.
    wire: Option<Wire>,
}

/// For some wires of a timeline, none of them inverted, what they are on the timeline of keys.
type Images = BTreeMap<Wire, Wire>;

/// What a circuit has noted of its wires.
#[derive(Default)]
struct Notes {
    marks: BTreeMap<Wire, Marks>,
    /// The wires that have come back from a timeline of keys, each with what it was there, and what had gone there for it.
    returned: BTreeMap<Wire, (Wire, Arc<Images>)>,
    /// It has paid for nothing, and only saves reading the circuit again.
    tally: Tally,
}

/// An operator's input.
pub struct Input {
    pub table: Table,
    /// The same where it was made in the timeline, if `table` has since been shortened, as by pairs.
    pub unshortened: Option<Table>,
}

impl From<Table> for Input {
    fn from(table: Table) -> Input {
        Input { table, unshortened: None }
    }
}

/// An operator's input, where it was or on the timeline of keys.
pub struct Placed {
    pub table: Table,
    trip: Option<Rc<Trip>>,
}

/// How some tables have come to the timeline of keys.
struct Trip {
    way: Way,
    /// The wires that have moved, as they were before and after.
    before: Vec<Wire>,
    after: Vec<Wire>,
    images: Arc<Images>,
    /// Set for the keys that have one of the marked rows.
    has_row: Wire,
    has_overflowed: Wire,
}

/// One of two ways to do an operator, and what it does to the query besides.
struct Outcome {
    table: Table,
    faults: Faults,
    lists_pairs: bool,
    stable_sorts: Vec<Vec<Wire>>,
    sorted_rows: Option<usize>,
}

impl Outcome {
    fn wires(&self) -> Vec<Wire> {
        self.table.wires().into_iter().chain(self.faults.wires()).collect()
    }
}

impl Placed {
    /// A value of these rows, in the rows that they came from. Those must be the [first](OneRow::First) of their keys.
    pub fn back(&self, c: &mut Circuit, value: &Value) -> Value {
        let Some(Trip { way, images, .. }) = self.trip.as_deref() else { return value.clone() };
        let here = Vec::from_iter(value.wires().into_iter().filter(|wire| wire.as_constant().is_none()));
        let there = BTreeMap::from_iter(here.iter().copied().zip(way.back(c, &here)));
        for (&here, &there) in &there {
            let origin = (here.inverted_if(there.is_inverted()), images.clone());
            c.notes::<Notes>().returned.insert(there.upright(), origin);
        }
        value.map_wires(|wire| there.get(&wire).copied().unwrap_or(wire))
    }
}

impl General<'_> {
    /// Says that `valid` is set in at most one row of each key of a timeline, and in no padding.
    pub fn note_one_row_per_key(&mut self, table_group: usize, valid: Wire, which: OneRow) {
        if valid.as_constant().is_none() && self.whole.keys_of(table_group).is_some() {
            let marks = Marks { table_group, wire: (which == OneRow::Any).then_some(valid) };
            let known = self.c.notes::<Notes>().marks.entry(valid).or_insert(marks);
            *known = marks.min(*known);
        }
    }

    fn marks(&mut self, table: &Table) -> Option<Marks> {
        let factors = Vec::from_iter(factors(self.c, table.valid));
        let noted = &self.c.notes::<Notes>().marks;
        factors.iter().filter_map(|wire| noted.get(wire)).copied().min()
    }

    /// The shape that the table would have on the timeline of keys, and the bound on the keys.
    fn room_on_keys(&mut self, table: &Table) -> Option<(Marks, Shape, usize)> {
        let marks = self.marks(table)?;
        let (_, extent) = self.whole.keys_of(marks.table_group)?;
        let shape = Shape::new(extent.chunks, extent.len);
        Some((marks, shape, extent.rows))
    }

    /// A bound on the table's rows, if it has at most one for each key.
    pub(super) fn most_keys(&mut self, table: &Table) -> Option<usize> {
        let (marks, _, keys) = self.room_on_keys(table)?;
        let (structure, _) = self.whole.keys_of(marks.table_group)?;
        let flag =
            trefoil_structures::open(self.c, self.schema, self.whole, structure).has_overflowed(self.c);
        self.faults.raise_false_bound(self.c, flag);
        Some(keys)
    }

    /// The table on the timeline of keys, if it can go there and is about to be sorted or compacted.
    pub fn on_keys(&mut self, table: Table) -> Table {
        self.all_on_keys(vec![table]).remove(0)
    }

    /// The same for several tables, which share their moves.
    pub fn all_on_keys(&mut self, tables: Vec<Table>) -> Vec<Table> {
        let inputs = Vec::from_iter(tables.into_iter().map(Input::from));
        let moved = self.moved(&inputs, |general, from, to| general.is_worth_compacting(from, to));
        self.raise_false_bounds(&moved);
        moved.into_iter().map(|placed| placed.table).collect()
    }

    fn raise_false_bounds(&mut self, tables: &[Placed]) {
        let flags =
            BTreeSet::from_iter(tables.iter().flat_map(|it| &it.trip).map(|trip| trip.has_overflowed));
        flags.into_iter().for_each(|flag| self.faults.raise_false_bound(self.c, flag));
    }

    /// What `work` makes of the `inputs`, where they are or on the timeline of keys.
    ///
    /// Work costs about as much for each row in either place. So it is done in one place first, and in the other only if that
    /// could cost less. The timeline of keys comes first if the work `is_expensive`.
    pub fn in_cheaper_rows(
        &mut self,
        inputs: &[Input],
        is_expensive: bool,
        mut work: impl FnMut(&mut Self, &[Placed]) -> Option<Table>,
    ) -> Option<Table> {
        let here = Vec::from_iter(inputs.iter().map(|it| Placed { table: it.table.clone(), trip: None }));
        let there = self.moved(inputs, |_, from, to| to.rows() < from.rows());
        if there.iter().all(|placed| placed.trip.is_none()) {
            return work(self, &here);
        }
        let starts_there = is_expensive || self.options.prefers_keys;
        let [first, second] = if starts_there { [&there, &here] } else { [&here, &there] };
        let first = self.outcome(first, &mut work);
        let is_settled = first.as_ref().is_some_and(|first| {
            self.options.prefers_keys || self.is_clearly_best(first, starts_there, [&here, &there])
        });
        let second = if is_settled { None } else { self.outcome(second, &mut work) };
        let mut outcomes = Vec::from_iter(first.into_iter().chain(second));
        if outcomes.len() > 1 {
            let costs = self.c.costs;
            outcomes.sort_by_cached_key(|outcome| costs.weigh_counted(self.costs([&outcome.wires()])[0]));
        }
        let best = outcomes.into_iter().next()?;
        self.faults.add(best.faults);
        (*self.lists_pairs, self.orders.stable_sorts) = (best.lists_pairs, best.stable_sorts);
        best.sorted_rows.into_iter().for_each(|rows| self.c.note_sort(rows));
        Some(best.table)
    }

    /// Whether the other place would cost more, by what the `outcome` has cost for each row.
    fn is_clearly_best(&mut self, outcome: &Outcome, has_moved: bool, [here, there]: [&[Placed]; 2]) -> bool {
        let trips = || there.iter().flat_map(|placed| &placed.trip);
        let unmoved = there.iter().filter(|it| it.trip.is_none()).flat_map(|it| it.table.wires());
        let before = Vec::from_iter(trips().flat_map(|trip| &trip.before).copied().chain(unmoved));
        let after = Vec::from_iter(trips().flat_map(|trip| &trip.after).copied());
        let [of_before, of_move, of_work] = self.costs([&before, &after, &outcome.wires()]);
        let of_move = Cost { rounds: of_move.rounds.saturating_sub(of_before.rounds), ..of_move };
        let [of_move, of_work] =
            [of_move, Cost { rounds: 0, ..of_work }].map(|cost| u128::from(self.c.costs.weigh_counted(cost)));
        let [long, short] =
            [here, there].map(|all| all.iter().map(|it| it.table.shape.rows() as u128).sum::<u128>());
        match has_moved {
            // On long tables, operators have ways that short ones lack.
            true => of_work * long / short > 2 * (of_move + of_work),
            false => of_work < of_move + of_work * short / long,
        }
    }

    /// Does `work` without any effect on the query.
    fn outcome(
        &mut self,
        inputs: &[Placed],
        work: &mut impl FnMut(&mut Self, &[Placed]) -> Option<Table>,
    ) -> Option<Outcome> {
        let outer = (std::mem::take(self.faults), *self.lists_pairs, self.orders.stable_sorts.clone());
        let earlier_sort = self.c.take_sort();
        self.raise_false_bounds(inputs);
        let table = work(self, inputs);
        let faults = std::mem::replace(self.faults, outer.0);
        let lists_pairs = std::mem::replace(self.lists_pairs, outer.1);
        let stable_sorts = std::mem::replace(&mut self.orders.stable_sorts, outer.2);
        let sorted_rows = self.c.take_sort();
        earlier_sort.into_iter().for_each(|rows| self.c.note_sort(rows));
        Some(Outcome { table: table?, faults, lists_pairs, stable_sorts, sorted_rows })
    }

    /// What each list of wires adds to the cost of those before it.
    fn costs<const N: usize>(&mut self, wires: [&[Wire]; N]) -> [Cost; N] {
        let mut tally = std::mem::take(&mut self.c.notes::<Notes>().tally);
        let start = tally.checkpoint();
        let costs = wires.map(|wires| tally.charge(self.c, wires));
        tally.roll_back(start);
        self.c.notes::<Notes>().tally = tally;
        costs
    }

    /// Each input on the timeline of keys, if it can go there and that `is_shorter`. Otherwise it stays where it is.
    fn moved(&mut self, inputs: &[Input], is_shorter: fn(&Self, Shape, Shape) -> bool) -> Vec<Placed> {
        let mut together = BTreeMap::<_, Vec<(usize, Table)>>::new();
        for (place, Input { table, unshortened }) in inputs.iter().enumerate() {
            let mut source = unshortened.as_ref().unwrap_or(table).clone();
            if let Some((marks, to, _)) = self.room_on_keys(&source)
                && (self.options.prefers_keys || is_shorter(self, table.shape, to))
            {
                source.columns.values_mut().for_each(|value| *value = value.without_derived_columns());
                together.entry((marks, [source.shape, to])).or_default().push((place, source));
            }
        }
        let mut placed =
            Vec::from_iter(inputs.iter().map(|it| Placed { table: it.table.clone(), trip: None }));
        for ((marks, [from, to]), tables) in together {
            let wires = Vec::from_iter(tables.iter().flat_map(|(_, table)| table.wires()));
            let trip = Rc::new(self.trip(marks, [from, to], &wires));
            let made = self.c.row_by_row(&wires, &trip.images).into_iter();
            let made = made.map(|wire| wire.expect("all follows from the waist"));
            let made = BTreeMap::from_iter(wires.into_iter().zip(made));
            for (place, table) in tables {
                let mut moved = table.map_wires(to, |wire| made[&wire]);
                moved.valid = self.c.and(moved.valid, trip.has_row);
                self.orders.note(&moved, &self.orders.of(&table));
                placed[place] = Placed { table: moved, trip: Some(trip.clone()) };
            }
        }
        placed
    }

    /// Moves the waist of `wires`, as it is in the rows that have the `marks`.
    fn trip(&mut self, marks: Marks, [from, to]: [Shape; 2], wires: &[Wire]) -> Trip {
        let table_group = marks.table_group;
        let (structure, _) = self.whole.keys_of(table_group).expect("only such tables are noted");
        let (layout, c) = (&self.schema.table_groups[table_group].layout, &mut *self.c);
        let stored = trefoil_structures::open(c, self.schema, self.whole, structure);
        let first_of_key = c.stored(table_group, layout.first_of_key.expect("it has keys"), from);

        // A set has no structures of its own. Its keys are among the snapshot's, so they keep to the same bound.
        let stored_way = self.sizes.keys_of(table_group).and_then(|_| stored.way(c));
        let copied = structure.planes.iter().filter(|_| stored_way.is_some());
        let mut images = Images::from_iter(
            copied.filter_map(|&plane| Some((c.stored(table_group, plane, from), stored.copy(c, plane)?))),
        );
        let stored_keys = images.remove(&first_of_key);
        let way = stored_way.unwrap_or_else(|| way_to_keys(c, layout, table_group, [from, to]));

        let mark = marks.wire.unwrap_or(first_of_key);
        let numbers =
            self.orders.key_numbers.get(&table_group).map(|it| it.number(c).bits).unwrap_or_default();
        let places = Vec::from_iter((0..numbers.len() as u32).map(|bit| c.row_index_bit(to, bit)));
        let known = numbers
            .iter()
            .copied()
            .zip(add(c, &places, &[Wire::ONE], numbers.len()))
            .chain([(mark, Wire::ONE)]);
        images.extend(known.map(|(wire, image)| (wire.upright(), image.inverted_if(wire.is_inverted()))));
        let Waist { moved: mut before, mut images } = waist(c, wires, marks, to, images);

        before.extend(marks.wire);
        let sent = marks.wire.map_or(before.clone(), |mark| {
            let own = word::mask(c, mark, &before);
            xor_so_far(c, from, Direction::Backward, Wire::ZERO, &own).through
        });
        let mut after = way.forward(
            c,
            &Vec::from_iter(sent.into_iter().chain(stored_keys.is_none().then_some(first_of_key))),
        );
        let mut has_row = stored_keys.or_else(|| after.pop()).expect("the flag is stored, or has moved");
        if marks.wire.is_some() {
            // Each key's first row has the XOR of the marked rows from there on. Two neighbours differ by one key's row.
            let onward = word::mask(c, has_row, &after);
            let next = Vec::from_iter(onward.iter().map(|&wire| c.shift_rows(to, wire, -1)));
            after = word::xor(c, &onward, &next);
            has_row = after[before.len() - 1];
        }
        for (&wire, &image) in before.iter().zip(&after) {
            images.entry(wire.upright()).or_insert(image.inverted_if(wire.is_inverted()));
        }
        after.push(has_row);
        Trip {
            way,
            before,
            after,
            images: Arc::new(images),
            has_row,
            has_overflowed: stored.has_overflowed(c),
        }
    }
}

/// The waist of `wires`, given the `known` images. What has come back from the timeline of keys need not go there again.
fn waist(c: &mut Circuit, wires: &[Wire], marks: Marks, to: Shape, mut known: Images) -> Waist {
    c.waist(wires, GATES_TO_MOVE, |c, wire| {
        if marks.wire.is_none()
            && let Some((origin, images)) = c.notes::<Notes>().returned.get(&wire)
        {
            known.extend(&**images);
            return Some(Image::Origin(*origin));
        }
        known.get(&wire).copied().or_else(|| c.in_other_rows(wire, to)).map(Image::Copy)
    })
}
