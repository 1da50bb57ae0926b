//! The planes that a timeline has and a batch does not.

use trefoil_circuits::compare::{equal, less, less_than_constant};
use trefoil_circuits::greatest::greater;
use trefoil_circuits::scan::{Direction, any_so_far, scan};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_schema::{DerivedColumn, Field, Layout};

use crate::calendar::month_and_day;

/// All planes of a timeline that has no structures, from those of its `rows` in order.
pub fn with_derived_planes(c: &mut Circuit, layout: &Layout, shape: Shape, rows: &[Wire]) -> Vec<Wire> {
    let planes = with_flags(c, layout, shape, rows);
    completed(c, layout, shape, planes, |_, _| Vec::new())
}

/// The planes of `rows`, and where each key and day begins. The other derived planes are zero.
pub(crate) fn with_flags(c: &mut Circuit, layout: &Layout, shape: Shape, rows: &[Wire]) -> Vec<Wire> {
    let mut planes = word::resize(&rows[..layout.batch_planes], layout.planes);
    // Otherwise the stage that makes a plane would hand on a shifted copy too.
    if shape.chunks > 1 {
        planes.iter_mut().for_each(|plane| *plane = c.cut(*plane));
    }
    let mut rows = Rows { c, layout, shape, planes: &mut planes };
    let (is_row_zero, is_padding) = (rows.c.rows_below(shape, 1), rows.is_padding());
    let is_first = rows.c.or(is_row_zero, is_padding);
    rows.cut(is_first, &layout.key, layout.first_of_key);
    rows.cut_keys_into_days();
    planes
}

/// Fills in the derived planes that are still zero. Once all scans are over, `late` may give some planes from hospitals anew.
pub(crate) fn completed(
    c: &mut Circuit,
    layout: &Layout,
    shape: Shape,
    mut planes: Vec<Wire>,
    late: impl FnOnce(&mut Circuit, Wire) -> Vec<(usize, Wire)>,
) -> Vec<Wire> {
    let mut made = planes.clone();
    let mut rows = Rows { c, layout, shape, planes: &mut made };
    // What is made in an early stage has to be kept for the last, and at full size that is gigabytes.
    // So scans start only with the stage that has the flags, and thermometers wait for all else.
    let (steps, others): (Vec<_>, Vec<_>) = layout
        .derived_planes()
        .filter(|&(_, plane)| rows.planes[plane] == Wire::ZERO)
        .partition(|(derived_columns, _)| derived_columns.step().is_some());
    let is_padding = rows.is_padding();
    let start = rows.c.shift_rows(shape, is_padding, 1);
    let mut latest = rows.derive_after(&planes, start, others);
    for (plane, wire) in late(rows.c, latest) {
        planes[plane] = wire;
        latest = std::cmp::max_by_key(latest, wire, |&wire| rows.c.depth(wire));
    }
    rows.derive_after(&planes, latest, steps);
    made
}

/// The planes of a timeline or of a set, as far as they have been made.
pub(crate) struct Rows<'a> {
    pub c: &'a mut Circuit,
    pub layout: &'a Layout,
    pub shape: Shape,
    pub planes: &'a mut [Wire],
}

impl Rows<'_> {
    /// Makes [`Layout::first_of_order`] from [`Layout::first_of_key`].
    pub fn cut_keys_into_days(&mut self) {
        if let Some(first_of_key) = self.layout.first_of_key {
            self.cut(self.planes[first_of_key], &self.layout.order, self.layout.first_of_order);
        }
    }

    fn is_padding(&mut self) -> Wire {
        !self.c.xor_all(&Vec::from_iter(self.layout.tables.iter().map(|member| self.planes[member.tag])))
    }

    /// Makes some `derived` planes from the `given` ones, once `start` is made. Returns the plane that is made last.
    fn derive_after(&mut self, given: &[Wire], start: Wire, derived: Vec<(DerivedColumn, usize)>) -> Wire {
        for (plane, &wire) in given[..self.layout.batch_planes].iter().enumerate() {
            self.planes[plane] = self.c.after(wire, start);
        }
        derived.into_iter().for_each(|(derived_columns, plane)| self.derive(derived_columns, plane));
        self.planes.iter().copied().max_by_key(|&wire| self.c.depth(wire)).unwrap_or(start)
    }

    /// Makes a derived plane.
    pub fn derive(&mut self, derived_columns: DerivedColumn, plane: usize) {
        self.planes[plane] = self
            .derived_columns(derived_columns)
            .expect("a timeline with derived columns has a key and an order");
    }

    /// Sets the plane `flag` where `is_first` is, and wherever `field` changes.
    fn cut(&mut self, is_first: Wire, field: &Option<Field>, flag: Option<usize>) {
        let Some(flag) = flag else { return };
        let is_same = self.is_as_before(field.iter().flat_map(Field::sort_planes));
        self.planes[flag] = self.c.or(is_first, !is_same);
    }

    fn derived_columns(&mut self, derived_columns: DerivedColumn) -> Option<Wire> {
        let (layout, first_of_key) = (self.layout, self.planes[self.layout.first_of_key?]);
        let order = layout.order.as_ref()?;
        let stays = match derived_columns {
            DerivedColumn::LastOfKey => return Some(self.before_each(first_of_key)),
            DerivedColumn::LastOfOrder => return Some(self.before_each(self.planes[layout.first_of_order?])),
            DerivedColumn::Record { table, column, is_max } => {
                let member = layout.member(table);
                return Some(self.records(
                    first_of_key,
                    self.planes[member.tag],
                    &member.columns[column],
                    is_max,
                ));
            }
            DerivedColumn::HasRow { table } => {
                return Some(self.in_key(first_of_key, self.planes[layout.member(table).tag]));
            }
            DerivedColumn::Product { .. } | DerivedColumn::AtLeast { .. } => {
                let (digit, value) = derived_columns.step()?;
                return Some(!less_than_constant(self.c, &self.planes[digit], value as u128));
            }
            DerivedColumn::MonthAndDay { bit, first_day } => {
                let year = order.year.as_ref()?;
                let (days, years) = (&self.planes[order.value.clone()], &self.planes[year.planes.clone()]);
                return Some(month_and_day(self.c, days, first_day, years, year)[bit]);
            }
            DerivedColumn::FirstOfYear => self.is_as_before(order.year.clone()?.planes.chain(order.null)),
            DerivedColumn::FirstOfSpan { bits, is_odd } => self.is_in_span_as_before(order, bits, is_odd),
        };
        Some(self.c.or(first_of_key, !stays))
    }

    /// Whether any row of the key has `flag`.
    fn in_key(&mut self, first_of_key: Wire, flag: Wire) -> Wire {
        let last_of_key = self.before_each(first_of_key);
        let [earlier, later] = [(Direction::Forward, first_of_key), (Direction::Backward, last_of_key)]
            .map(|(direction, entry)| any_so_far(self.c, self.shape, direction, entry, flag).through[0]);
        self.c.or(earlier, later)
    }

    fn before_each(&mut self, flag: Wire) -> Wire {
        !self.c.shift_rows(self.shape, !flag, -1)
    }

    fn is_as_before(&mut self, planes: impl Iterator<Item = usize>) -> Wire {
        let own: Vec<Wire> = planes.map(|plane| self.planes[plane]).collect();
        let previous: Vec<Wire> = own.iter().map(|&wire| self.c.shift_rows(self.shape, wire, 1)).collect();
        equal(self.c, &own, &previous)
    }

    /// Goes down from the top bit, so that all spans share their gates.
    fn is_in_span_as_before(&mut self, order: &Field, bits: usize, is_odd: bool) -> Wire {
        // Of the bits so far: whether they are as in the row before, and whether they are one more.
        let (mut is_same, mut is_next) = (Wire::ONE, Wire::ZERO);
        let mut is_in_span = Wire::ONE;
        for plane in order.value.clone().skip(bits).rev() {
            let (own, previous) = (self.planes[plane], self.c.shift_rows(self.shape, self.planes[plane], 1));
            let (differs, rose) = (self.c.xor(own, previous), self.c.and(own, !previous));
            let fell = self.c.xor(differs, rose);
            let [stayed, stepped, carried] =
                [(is_same, !differs), (is_same, rose), (is_next, fell)].map(|(a, b)| self.c.and(a, b));
            is_in_span = if is_odd { self.c.xor(stayed, carried) } else { is_same };
            (is_same, is_next) = (stayed, self.c.xor(stepped, carried));
        }
        is_in_span
    }

    fn records(&mut self, first_of_key: Wire, tag: Wire, field: &Field, is_max: bool) -> Wire {
        let has_value = self.c.and(tag, !field.null.map_or(Wire::ZERO, |plane| self.planes[plane]));
        let bits: Vec<Wire> =
            field.value.clone().map(|plane| self.planes[plane].inverted_if(!is_max)).collect();
        let element = [vec![first_of_key], word::mask(self.c, has_value, &bits), vec![has_value]].concat();
        let best = scan(self.c, self.shape, Direction::Forward, &element, &|c, earlier, later| {
            [vec![c.or(earlier[0], later[0])], greater(c, !later[0], &earlier[1..], &later[1..])].concat()
        });
        let best = word::mask(self.c, !first_of_key, &best.before[1..]);
        // A row with no value is no record, so the bits need no mask here, and no masked copy is kept.
        let is_better = less(self.c, &best, &[bits, vec![Wire::ONE]].concat());
        self.c.and(has_value, is_better)
    }
}
