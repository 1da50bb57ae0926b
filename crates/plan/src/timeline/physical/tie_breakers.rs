//! Window functions whose order goes on after the date, as in `ORDER BY admit_date, encounter_id`.
//!
//! The timeline keeps a day's rows in no order, and there is no bound on their number. So only what
//! can be told without sorting them has a rule.

use trefoil_circuits::word::one_hot;
use trefoil_gates::{Circuit, Wire};
use trefoil_operators::segments::{self, Op, Partitions};
use trefoil_operators::{Grouping, Number, Value};
use trefoil_sql::{Bound, Constant, Type, WindowFunction};

use super::{TieBreaker, WindowScan};

/// Each row number below the cap takes a scan for a maximum.
const HIGHEST_CAP: u128 = 12;
/// Each combination of the tie-breakers' values takes three scans of the value that is moved.
const MAX_CLASSES: usize = 40;

/// The keys of an order that the timeline does not follow.
pub struct TieBreakers {
    keys: Vec<(TieBreaker, Value)>,
    /// All of them, as one unsigned number.
    number: Vec<Wire>,
    /// Whether the function's argument is the same in all the rows that they tell apart.
    is_argument_shared: bool,
}

impl TieBreakers {
    /// `None` if the keys are the same in all rows.
    pub fn new(c: &mut Circuit, keys: Vec<(TieBreaker, Value)>, is_argument_shared: bool) -> Option<Self> {
        let each =
            keys.iter().rev().flat_map(|(key, value)| value.sort_key(c, key.descending, key.nulls_first));
        let number: Vec<Wire> = each.filter(|wire| wire.as_constant().is_none()).collect();
        (!number.is_empty()).then_some(TieBreakers { keys, number, is_argument_shared })
    }

    /// As [`Partitions::function`], with the peers in this order.
    pub fn function(
        &self,
        c: &mut Circuit,
        rows: Partitions,
        window: &WindowScan,
        values: &[Value],
    ) -> Option<Value> {
        match &window.function {
            function if window.skips_peers => rows.skipping_peers(c, &self.number, function, values),
            WindowFunction::RowNumber => {
                let cap = window.cap.filter(|&cap| cap <= HIGHEST_CAP)?;
                Some(rows.number_by(c, &self.number, cap.max(2)))
            }
            WindowFunction::Rank | WindowFunction::DenseRank if is_first_or_not(window) => {
                Some(first_or_second(rows.all_first_by(c, &self.number)))
            }
            WindowFunction::FirstValue(_, frame)
                if frame.start == Bound::Unbounded && !matches!(frame.end, Bound::Offset(..0)) =>
            {
                let first = rows.first_by(c, &self.number);
                segments::one_row(c, &values[0], first, Op::Last, &|c, op, bits| {
                    Some(rows.whole.whole(c, op, bits))
                })
            }
            &WindowFunction::Shift { offset: offset @ (1 | -1), .. } => {
                let (is_lead, values) = (offset > 0, [&values[0], &values[1]]);
                if self.is_argument_shared {
                    return rows.shared_neighbour(c, &self.number, is_lead, values);
                }
                let classes = self.classes(c, rows.valid)?;
                rows.neighbour_by_classes(c, &classes, is_lead, values)
            }
            _ => None,
        }
    }

    /// The `valid` rows of each combination of the keys' values, in order, if there are few.
    fn classes(&self, c: &mut Circuit, valid: Wire) -> Option<Vec<Wire>> {
        let values: Vec<Value> = self.keys.iter().map(|(_, value)| value.clone()).collect();
        Grouping::size_of(&values).filter(|&size| size <= MAX_CLASSES)?;
        let mut classes = vec![valid];
        for (key, value) in &self.keys {
            let listing = value.listing(c)?;
            let nulls = usize::from(listing.entries.last() == Some(&Constant::Null));
            let size = listing.entries.len();
            let split = |class: Wire| {
                let mut finer = one_hot(c, class, &listing.code, size);
                if key.descending {
                    finer[..size - nulls].reverse();
                }
                finer.rotate_right(if key.nulls_first { nulls } else { 0 });
                finer
            };
            classes = classes.into_iter().flat_map(split).collect();
        }
        Some(classes)
    }
}

/// Whether all that is asked of a rank is whether it is 1.
pub fn is_first_or_not(window: &WindowScan) -> bool {
    window.cap.is_some_and(|cap| cap <= 2)
}

/// 1 where `is_first` is set, and 2 elsewhere.
pub fn first_or_second(is_first: Wire) -> Value {
    Value::exact(Type::Integer, Number::new(&[!is_first], 1, 2))
}
