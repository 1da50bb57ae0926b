//! Groups in a [`ClusteredIndex`], when its key decides some of theirs.
//!
//! Those keys make a group's *part*, which is the same in all rows of a run, and so costs little. The other keys make its
//! *class*, and are told apart row by row.

use std::collections::BTreeMap;
use std::sync::Arc;

use trefoil_circuits::clustered_index::ClusteredIndex;
use trefoil_circuits::clustering::Spacing;
use trefoil_circuits::histogram::{Total, gates_per_row, sums_by_part_and_class};
use trefoil_circuits::maximum::maxima_by_class;
use trefoil_circuits::scan::Direction;
use trefoil_circuits::word::{self, bits_for};
use trefoil_gates::{Circuit, Route, Wire};
use trefoil_structures::{Clustered, attached};

use super::Grouping;
use super::digit::{Digit, picked, picking};
use crate::Value;
use crate::clustered::Clusters;

/// The passes of an index's stored move, and the gates that they take for each wire and each row of the index.
const PASSES_TO_MOVE: u64 = 3;
const GATES_TO_MOVE_A_WIRE: usize = 2;
/// To find the first row of each of the timeline's keys in one class.
const GATES_TO_TELL_KEYS: usize = 9;
/// These bound the plan's size: the planes times the classes that are counted, and the classes that each have a circuit.
const MAX_COUNTERS: usize = 2048;
const MAX_CLASSES: usize = 32;

/// About what it takes for each row to count, by `keys`, the timeline's keys that have a `counted` row. `None` unless an
/// index can.
pub fn gates_to_count_keys_in_index(
    c: &mut Circuit,
    keys: &[Value],
    key_starts: Wire,
    counted: Wire,
) -> Option<usize> {
    let grouping = Grouping::new(c, keys)?;
    let fits = Fit::all(c, &grouping, keys, key_starts, &[counted]);
    fits.iter()
        .filter_map(|fit| Some(fit.gates_to_move + fit.gates_to_tell_keys()? + fit.gates_to_sum(1, 0)?))
        .min()
}

/// How an index suits a grouping. Its estimates are in gates for each row of the index.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fit {
    index: usize,
    pub spacing: Spacing,
    parts: usize,
    classes: usize,
    /// Whether a part's number is the index's key. Its runs can then be added up by scans.
    is_by_key: bool,
    /// Whether the index has the rows of each part and key of the timeline together.
    keeps_keys_together: bool,
    /// How many of the wires are copies. The index has stored the ones in each of their runs.
    copies: usize,
    pub gates_to_move: usize,
}

impl Fit {
    /// Each index that decides some of the `keys`, and to which all `wires` can be brought.
    pub fn all(
        c: &mut Circuit,
        grouping: &Grouping,
        keys: &[Value],
        key_starts: Wire,
        wires: &[Wire],
    ) -> Vec<Fit> {
        let indexes = attached::<Clustered>(c);
        let fit = |(index, stored): (usize, &Arc<Clustered>)| {
            let originals = &stored.originals;
            let digits = grouping.digits.iter().filter(|digit| digit.values > 1);
            let (outer, inner): (Vec<_>, Vec<_>) =
                digits.partition(|it| c.are_functions_of(&it.code, &originals.key));
            // Constants are functions of any key, even in another table's rows.
            outer.iter().flat_map(|digit| &digit.code).find(|bit| bit.as_constant().is_none())?;
            let at_hand = originals.key.iter().chain(&originals.copied).map(|&it| (it, Wire::ZERO)).collect();
            let wanted = Vec::from_iter(inner.iter().flat_map(|digit| &digit.code).chain(wires).copied());
            let gates_to_move = match c.row_by_row(&wanted, &at_hand).iter().filter(|it| it.is_none()).count()
            {
                0 => 0,
                _ if !stored.can_move() => return None,
                moved => c.costs.weigh_moves(1, PASSES_TO_MOVE) as usize + moved * GATES_TO_MOVE_A_WIRE,
            };
            let is_key = |key: &Value| key.null == Wire::ZERO && key.ordered(c).0 == originals.key;
            Some(Fit {
                index,
                spacing: originals.spacing(),
                parts: outer.iter().map(|digit| digit.values).product(),
                classes: inner.iter().map(|digit| digit.values).product(),
                is_by_key: matches!(outer[..], [only] if only.code == originals.key),
                keeps_keys_together: key_starts == originals.key_starts && keys.iter().any(is_key),
                copies: wires.iter().filter(|wire| originals.copied.contains(wire)).count(),
                gates_to_move,
            })
        };
        indexes.iter().enumerate().filter_map(fit).collect()
    }

    /// To count the rows and sum so many `planes`, if each class is split so many `ways` further.
    pub fn gates_to_sum(self, ways: usize, planes: usize) -> Option<usize> {
        let classes = self.classes * ways;
        self.by_masks(classes, planes).into_iter().chain(self.by_scans(classes, planes)).min()
    }

    fn by_masks(self, classes: usize, planes: usize) -> Option<usize> {
        let (counters, run) = ((classes + 1) * (planes + 1), self.spacing.run);
        let of_runs = counters * (2 * self.parts + 1) * (bits_for(run as u128) + 1) / run;
        (counters <= MAX_COUNTERS).then(|| gates_per_row(classes, planes) - planes.min(self.copies) + of_runs)
    }

    fn by_scans(self, classes: usize, planes: usize) -> Option<usize> {
        (self.is_by_key && classes <= MAX_CLASSES).then_some(classes * (6 + 3 * planes))
    }

    /// To find the greatest values of so many `planes`.
    pub fn gates_to_compare(self, planes: usize) -> Option<usize> {
        (planes == 0 || self.classes <= MAX_CLASSES).then_some(3 * self.classes * planes)
    }

    /// For [`InIndex::first_of_each_key`].
    pub fn gates_to_tell_keys(self) -> Option<usize> {
        (self.keeps_keys_together && self.classes <= MAX_CLASSES).then_some(self.classes * GATES_TO_TELL_KEYS)
    }

    /// To tell each row so many `bits` of its group, and to compare them with its own.
    pub fn gates_to_tell(self, bits: usize) -> usize {
        if self.classes == 1 { bits } else { bits * (3 + self.classes) / 2 }
    }
}

/// The groups, in the order of an index. All wires of rows that its methods take are in that order.
pub(super) struct InIndex {
    pub fit: Fit,
    index: ClusteredIndex,
    moved: BTreeMap<Wire, Wire>,
    clusters: Clusters,
    /// The most significant first, and whether it is a digit of the runs.
    digits: Vec<(Digit, bool)>,
    part: Digit,
    class: Digit,
}

impl InIndex {
    /// Brings `wires` into that order, all in one move.
    pub fn new(c: &mut Circuit, grouping: &Grouping, fit: Fit, wires: &[Wire]) -> InIndex {
        let index = attached::<Clustered>(c)[fit.index].load(c);
        let codes = grouping.digits.iter().flat_map(|digit| &digit.code);
        let moved = index.moved(c, &Vec::from_iter(codes.chain(wires).copied()));
        let digit = |digit: &Digit| {
            let of_runs = index.of_runs(c, &digit.code);
            let code = of_runs.clone().unwrap_or_else(|| digit.code.iter().map(|bit| moved[bit]).collect());
            (Digit { code, values: digit.values }, of_runs.is_some())
        };
        let digits = Vec::from_iter(grouping.digits.iter().map(digit));
        let [part, class] = [true, false].map(|of_runs| joined(c, &digits, of_runs));
        InIndex { fit, clusters: Clusters::new(c, index.boundaries), index, moved, digits, part, class }
    }

    /// One of the wires that were brought. It may be anything in the markers.
    pub fn wire(&self, wire: Wire) -> Wire {
        self.moved[&wire]
    }

    /// The same, clear in the markers.
    pub fn flag(&self, c: &mut Circuit, wire: Wire) -> Wire {
        c.and(self.index.is_row, self.wire(wire))
    }

    /// The number of groups.
    pub fn size(&self) -> usize {
        self.part.values * self.class.values
    }

    /// The sums of the valid rows, by a number that has the digits `above`, then the group's, and then those `below`.
    pub fn sums(
        &self,
        c: &mut Circuit,
        valid: Wire,
        [above, below]: [&[Digit]; 2],
        numbers: &[Vec<Wire>],
    ) -> Vec<Total> {
        let of_rows = |digits: &[Digit]| Vec::from_iter(digits.iter().map(|digit| (digit.clone(), false)));
        let digits = [of_rows(above), self.digits.clone(), of_rows(below)].concat();
        let class = joined(c, &digits, false);
        let planes = numbers.iter().flatten().filter(|bit| bit.as_constant().is_none()).count();
        let [by_masks, by_scans] = [Fit::by_masks, Fit::by_scans]
            .map(|way| way(self.fit, class.values, planes).unwrap_or(usize::MAX));
        if by_masks <= by_scans {
            let (parts, route) = (
                (self.index.runs().by(&self.part.code), self.part.values),
                to_groups(&digits, 1 << self.part.code.len()),
            );
            let totals = sums_by_part_and_class(c, parts, valid, (&class.code, class.values), numbers);
            return totals.iter().map(|total| picked(c, &route, total)).collect();
        }
        let flags = class.one_hot(c, valid);
        let total = |number: &Vec<Wire>| {
            let of_class = |&flag: &Wire| {
                let masked = word::mask(c, flag, number);
                self.clusters.sums(c, &masked)
            };
            let sums = Vec::from_iter(flags.iter().map(of_class));
            let bits = put_together(c, &digits, self.clusters.groups(), &sums);
            Total { is_nonzero: word::any(c, &bits), bits }
        };
        numbers.iter().map(total).collect()
    }

    /// For each group, the greatest `number` of its valid rows.
    pub fn maxima(&self, c: &mut Circuit, valid: Wire, number: &[Wire]) -> Vec<Wire> {
        let flags = self.class.one_hot(c, valid);
        let of_class = |flag: Wire| {
            if self.has_many_parts() {
                return self.clusters.maxima(c, flag, number);
            }
            let of_runs = self.clusters.maxima_of_runs(c, flag, number);
            maxima_by_class(
                c,
                self.fit.spacing.runs(),
                Wire::ONE,
                &self.part.code,
                self.part.values,
                &of_runs,
            )
        };
        let maxima = Vec::from_iter(flags.into_iter().map(of_class));
        let stride = if self.has_many_parts() { self.clusters.groups() } else { self.part.values };
        put_together(c, &self.digits, stride, &maxima)
    }

    /// Of the rows that have `flag`, the first of each group and key of the timeline.
    pub fn first_of_each_key(&self, c: &mut Circuit, flag: Wire) -> Wire {
        assert!(self.fit.keeps_keys_together);
        let mut firsts = self.class.one_hot(c, flag);
        firsts.iter_mut().for_each(|it| *it = self.clusters.first_of_each_key(c, Direction::Forward, *it));
        c.xor_all(&firsts)
    }

    /// In each row, its own group's row of `number`.
    pub fn broadcast(&self, c: &mut Circuit, number: &[Wire]) -> Vec<Wire> {
        let (parts, spacing, mut groups) = (self.part.values, self.fit.spacing, vec![0; self.size()]);
        lanes(&self.digits, parts).enumerate().for_each(|(group, lane)| groups[lane] = group);
        let (route, flags) = (picking(self.size(), groups.into_iter()), self.class.one_hot(c, Wire::ONE));
        let told = |&bit: &Wire| {
            let by_class = c.route(&route, &[bit]);
            let term = |(class, &flag): (usize, &Wire)| {
                let own = c.slice(by_class, class * parts, parts);
                if self.has_many_parts() {
                    let own = c.concat(1, &[(own, parts), (Wire::ZERO, spacing.groups - parts)]);
                    return (flag, self.clusters.broadcast(c, &[own])[0]);
                }
                let of_runs = self.part.broadcast(c, spacing.runs(), &[own])[0];
                (flag, c.spread(of_runs, spacing.run))
            };
            let terms = Vec::from_iter(flags.iter().enumerate().map(term));
            c.dot(&terms)
        };
        number.iter().map(told).collect()
    }

    /// Whether scans over the runs cost less than a mask for each part.
    fn has_many_parts(&self) -> bool {
        self.fit.is_by_key && self.part.values > self.fit.spacing.run
    }
}

/// The number that the digits of the runs make, or those of the rows.
fn joined(c: &mut Circuit, digits: &[(Digit, bool)], of_runs: bool) -> Digit {
    Digit::joined(c, &Vec::from_iter(digits.iter().filter(|it| it.1 == of_runs).map(|it| it.0.clone())))
}

/// For each group in turn, `class * stride + part`.
fn lanes(digits: &[(Digit, bool)], stride: usize) -> impl Iterator<Item = usize> {
    (0..digits.iter().map(|(digit, _)| digit.values).product()).map(move |mut group: usize| {
        let (mut lane, mut weights) = (0, [stride, 1]);
        for (digit, of_runs) in digits.iter().rev() {
            let weight = &mut weights[usize::from(*of_runs)];
            lane += group % digit.values * *weight;
            (group, *weight) = (group / digit.values, *weight * digit.values);
        }
        lane
    })
}

/// From `stride` rows for each class, to a row for each group.
fn to_groups(digits: &[(Digit, bool)], stride: usize) -> Route {
    let classes: usize = digits.iter().filter(|it| !it.1).map(|(digit, _)| digit.values).product();
    picking(classes * stride, lanes(digits, stride))
}

/// The same, from a number for each class.
fn put_together(
    c: &mut Circuit,
    digits: &[(Digit, bool)],
    stride: usize,
    numbers: &[Vec<Wire>],
) -> Vec<Wire> {
    let route = to_groups(digits, stride);
    let bit = |place: usize| {
        let all = c.concat(1, &Vec::from_iter(numbers.iter().map(|it| (word::bit(it, place), stride))));
        if all.as_constant().is_some() { all } else { c.route(&route, &[all]) }
    };
    (0..numbers.iter().map(Vec::len).max().unwrap_or(0)).map(bit).collect()
}
