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
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Cost, Image, Shape, Tally, Waist, Wire};
use trefoil_operators::segments::HeadSum;
use trefoil_operators::{Faults, Table, Value};
use trefoil_schema::Schema;
use trefoil_sql::{ColumnId, Rel};
use trefoil_structures::WayToKeys;

use super::keys::factors;
use super::{General, Side};
use crate::Purpose;

/// What a wire costs to move, in gates that could move with it.
const GATES_TO_MOVE: u32 = 4;

/// Which row of its key a table has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OneRow {
    First,
    Any,
}

/// Some rows of a timeline, of which no key has two.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Marks {
    /// The timeline's flag of first rows. Each set has its own.
    timeline: Wire,
    /// Set in those rows. `None` stands for the first row of each key.
    wire: Option<Wire>,
}

/// For some wires of a timeline, none of them inverted, what they are on the timeline of keys.
type Images = BTreeMap<Wire, Wire>;

/// What a circuit has noted of its wires.
#[derive(Default)]
struct Notes {
    marks: BTreeMap<Wire, Marks>,
    /// For each [`Marks::timeline`], its way and the images that take no move.
    timelines: BTreeMap<Wire, (Arc<WayToKeys>, Images)>,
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
    /// The rows that `unshortened` lacks, in a short table of their own. Their keys may be large, and so have wider numbers.
    /// They are appended after a move, so the operator must not need the rows' order.
    pub large_keys: Option<Table>,
}

impl From<Table> for Input {
    fn from(table: Table) -> Input {
        Input { table, unshortened: None, large_keys: None }
    }
}

/// An operator's input, where it was or on the timeline of keys.
pub struct Placed {
    pub table: Table,
    trip: Option<Rc<Trip>>,
}

/// How some tables have come to the timeline of keys.
struct Trip {
    way: Arc<WayToKeys>,
    /// The wires that have moved, as they were before and after.
    before: Vec<Wire>,
    after: Vec<Wire>,
    images: Arc<Images>,
    /// Set for the keys that have one of the marked rows.
    has_row: Wire,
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
        let (c, sizes) = (&mut *self.c, [self.whole, self.sizes]);
        let Some(way) = c.shape(valid).and_then(|_| WayToKeys::new(c, self.schema, sizes, table_group))
        else {
            return;
        };
        // A key's number is its row's, counted from 1.
        let numbers = self.orders.key_numbers.get(&table_group).map_or(Vec::new(), |it| it.number(c).bits);
        let places = Vec::from_iter((0..numbers.len() as u32).map(|bit| c.row_index_bit(way.shape, bit)));
        let places = add(c, &places, &[Wire::ONE], numbers.len());
        let known = images(numbers.into_iter().zip(places)).collect();

        let marks = Marks { timeline: way.first_of_key, wire: (which == OneRow::Any).then_some(valid) };
        let notes = c.notes::<Notes>();
        notes.timelines.insert(marks.timeline, (Arc::new(way), known));
        notes.marks.entry(valid).and_modify(|known| *known = marks.min(*known)).or_insert(marks);
    }

    /// The rows that a table's are among, and their way to the timeline of keys.
    fn marks(&mut self, table: &Table) -> Option<(Marks, Arc<WayToKeys>)> {
        let factors = Vec::from_iter(factors(self.c, table.valid));
        let notes = self.c.notes::<Notes>();
        let marks = *factors.iter().filter_map(|wire| notes.marks.get(wire)).min()?;
        Some((marks, notes.timelines[&marks.timeline].0.clone()))
    }

    /// A bound on the table's rows, if it has at most one for each key.
    pub(super) fn most_keys(&mut self, table: &Table) -> Option<usize> {
        let (_, way) = self.marks(table)?;
        self.faults.raise_false_bound(self.c, way.has_overflowed);
        Some(way.most_keys)
    }

    /// A bound on the groups of some rows by these `columns`, if one of them has only the keys of a timeline.
    pub(super) fn most_groups_by_key(&mut self, side: &Side<'_>, columns: &[ColumnId]) -> Option<usize> {
        let of_key = |&key: &ColumnId| Some((key, keys_in(side.rel?, key, self.schema)?));
        let (key, table_group) = columns.iter().find_map(of_key)?;
        let (_, keys) = self.whole.keys_of(table_group)?;
        let others = Vec::from_iter(columns.iter().copied().filter(|&column| column != key));
        // An outer join may add NULL.
        let groups = (keys.rows + 1).saturating_mul(side.max_groups(&others));
        (groups < side.rows).then_some(())?;
        let way = WayToKeys::new(self.c, self.schema, [self.whole, self.sizes], table_group)?;
        self.bounds.false_if.insert(way.has_overflowed);
        Some(groups)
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
            BTreeSet::from_iter(tables.iter().flat_map(|it| &it.trip).map(|trip| trip.way.has_overflowed));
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
        let best = match (first, second) {
            (Some(first), Some(second)) => {
                let costs = [&first, &second].map(|outcome| self.costs([&outcome.wires()])[0]);
                // The rounds that both take would count again for each wave of a move.
                let common = costs[0].rounds.min(costs[1].rounds);
                let [of_first, of_second] = costs
                    .map(|cost| self.c.costs.weigh_counted(Cost { rounds: cost.rounds - common, ..cost }));
                if of_second < of_first { second } else { first }
            }
            (first, second) => first.or(second)?,
        };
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
        for (place, Input { table, unshortened, .. }) in inputs.iter().enumerate() {
            let mut source = unshortened.as_ref().unwrap_or(table).clone();
            if let Some((marks, way)) = self.marks(&source)
                && (self.options.prefers_keys || is_shorter(self, table.shape, way.shape))
            {
                source.columns.values_mut().for_each(|value| *value = value.without_derived_columns());
                together.entry(marks).or_default().push((place, source));
            }
        }
        let mut placed =
            Vec::from_iter(inputs.iter().map(|it| Placed { table: it.table.clone(), trip: None }));
        for (marks, tables) in together {
            let wires = Vec::from_iter(tables.iter().flat_map(|(_, table)| table.wires()));
            let keys = self.c.notes::<Notes>().timelines[&marks.timeline].0.most_keys;
            let step = self.steps.begin(
                self.c,
                format!("move to the timeline of keys: {keys} rows"),
                Purpose::Order,
            );
            let trip = Rc::new(Trip::new(self.c, marks, &wires));
            self.steps.end(self.c, step, trip.after.iter().copied());
            let made = self.c.row_by_row(&wires, &trip.images).into_iter();
            let made = made.map(|wire| wire.expect("all follows from the waist"));
            let made = BTreeMap::from_iter(wires.into_iter().zip(made));
            for (place, table) in tables {
                let mut moved = table.map_wires(trip.way.shape, |wire| made[&wire]);
                moved.valid = self.c.and(moved.valid, trip.has_row);
                self.orders.note(&moved, &self.orders.of(&table));
                if let Some(large_keys) = &inputs[place].large_keys {
                    moved = self.append(&[moved, large_keys.clone()]);
                }
                placed[place] = Placed { table: moved, trip: Some(trip.clone()) };
            }
        }
        placed
    }
}

impl Trip {
    /// Moves the waist of `wires`, as it is in the rows that have the `marks`.
    fn new(c: &mut Circuit, marks: Marks, wires: &[Wire]) -> Trip {
        let (way, mut known) = c.notes::<Notes>().timelines[&marks.timeline].clone();
        known.extend(images([(marks.wire.unwrap_or(marks.timeline), Wire::ONE)]));
        // Each sum of the keys' rows that is read, with the number of its low bits that are. Its images are made after the move.
        let mut sums: Vec<(Arc<HeadSum>, usize)> = Vec::new();
        let Waist { moved: mut before, images: mut all } = c.waist(wires, GATES_TO_MOVE, |c, wire| {
            if let (Some(sum), None) = (HeadSum::with_bit(c, wire, marks.timeline), marks.wire) {
                let bits =
                    1 + sum.bits.iter().position(|bit| bit.upright() == wire).expect("it has that bit");
                match sums.iter_mut().find(|(known, _)| *known == sum) {
                    Some((_, most)) => *most = bits.max(*most),
                    None => sums.push((sum, bits)),
                }
                return Some(Image::Copy(Wire::ZERO));
            }
            // What has come back from the timeline of keys need not go there again, and nor need what it was made from.
            if let (Some((origin, images)), None) = (c.notes::<Notes>().returned.get(&wire), marks.wire) {
                known.extend(&**images);
                return Some(Image::Origin(*origin));
            }
            known.get(&wire).copied().or_else(|| c.in_other_rows(wire, way.shape)).map(Image::Copy)
        });
        let of_waist = before.len();
        sums.iter().for_each(|(sum, bits)| before.extend(sum.onward(c, *bits)));
        let after = match marks.wire {
            Some(marked) => way.of_marked_rows(c, marked, &before),
            None => way.of_first_rows(c, &before),
        };
        all.extend(before.iter().copied().zip(after[..of_waist].iter().copied()));
        let (has_row, mut onward) = (after[before.len()], &after[of_waist..]);
        for (sum, bits) in sums {
            let own =
                HeadSum::between(c, way.shape, has_row, onward.split_off(..bits).expect("they have moved"));
            c.claim("the padding has no terms of a key's sum", &own, |c| {
                let moved = way.of_first_rows(c, &sum.bits[..bits]);
                let differences = word::xor(c, &moved[..bits], &own);
                let differs = word::any(c, &differences);
                Some(c.and(has_row, differs))
            });
            all.extend(images(
                sum.bits.iter().copied().zip(own).filter(|(bit, _)| bit.as_constant().is_none()),
            ));
        }
        before.extend(marks.wire);
        Trip { way, before, after, images: Arc::new(all), has_row }
    }
}

/// The entries of [`Images`] for these pairs of a wire and its image.
fn images(pairs: impl IntoIterator<Item = (Wire, Wire)>) -> impl Iterator<Item = (Wire, Wire)> {
    pairs.into_iter().map(|(wire, image)| (wire.upright(), image.inverted_if(wire.is_inverted())))
}

/// The table group whose keys are all the values of a column of `rel`, except for NULL.
fn keys_in(rel: &Rel, id: ColumnId, schema: &Schema) -> Option<usize> {
    fn source<T>(columns: &[(ColumnId, T)], id: ColumnId) -> Option<&T> {
        columns.iter().find(|it| it.0 == id).map(|it| &it.1)
    }
    match rel {
        Rel::Scan { table, columns } => {
            let table = &schema.tables[*table];
            (table.key_column? == *source(columns, id)?).then_some(table.table_group)
        }
        Rel::Shared { source: shared, columns } => keys_in(&shared.rel, *source(columns, id)?, schema),
        Rel::Project { input, columns } => keys_in(input, source(columns, id)?.as_column()?, schema),
        Rel::UnionAll { inputs, columns } => {
            let mut each =
                inputs.iter().zip(source(columns, id)?).map(|(input, &id)| keys_in(input, id, schema));
            each.next()?.filter(|&first| each.all(|other| other == Some(first)))
        }
        _ if rel.columns_made().contains(&id) => None,
        _ => keys_in(rel.inputs().into_iter().find(|input| input.columns().contains(&id))?, id, schema),
    }
}
