//! Finding a stored order that brings equal values together.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_circuits::scan::Direction;
use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};
use trefoil_structures::{Sorted, Stored, Way, attached, bound_of_code};

use super::Segments;
use super::regroup::MAX_FLAGGED_BITS;

/// The way into a stored order and back, and the runs there.
pub(super) struct InOrder {
    pub way: Way,
    /// The bits that are used, the least significant first.
    pub bits: Vec<Wire>,
    /// In the timeline, the low bits of each row's place in the order.
    pub low_ranks: Vec<Wire>,
    /// The rows that agree in the columns that are used.
    pub runs: Segments,
    /// If those are all its columns: the timeline's keys, and the rows of each run that have one key.
    keys: Option<[Segments; 2]>,
}

impl InOrder {
    /// The order whose leading columns are most of the `bits`, and the bits that it lacks. Only an order
    /// that is used whole `is_stable`.
    pub fn find(c: &mut Circuit, bits: &[Wire], is_stable: bool) -> Option<(InOrder, Vec<Wire>)> {
        let wanted = BTreeSet::from_iter(bits.iter().copied().filter(|bit| bit.as_constant().is_none()));
        let orders = attached::<Sorted>(c);
        let prefixes = orders.iter().flat_map(|order| {
            let columns = order.columns.len();
            (if is_stable { columns } else { 1 }..=columns).map(move |depth| (order, depth))
        });
        let serving = prefixes.filter_map(|(order, depth)| {
            let served = BTreeSet::from_iter(order.columns[..depth].concat());
            served.is_subset(&wanted).then(|| (order, depth, Vec::from_iter(&wanted - &served)))
        });
        let (order, depth, lacking) = serving.min_by_key(|(_, _, lacking)| lacking.len())?;
        let (shape, Sorted { columns, first_of_key, low_ranks, firsts, .. }) = (order.shape(), &**order);
        let keys = (depth == columns.len())
            .then(|| [*first_of_key, firsts[depth]].map(|it| Segments::new(shape, it)));
        let runs = Segments::new(shape, firsts[depth - 1]);
        let bits = columns[..depth].iter().rev().flatten().copied().collect();
        Some((InOrder { way: order.way(c)?, bits, low_ranks: low_ranks.clone(), runs, keys }, lacking))
    }

    /// The bits that it is `lacking`, in the order, and a number that they are below in every row.
    pub fn kinds(&self, c: &mut Circuit, lacking: &[Wire]) -> (Vec<Wire>, usize) {
        let code = self.way.forward(c, lacking);
        let Some(count) = bound_of_code(c, lacking) else {
            return (code, 2_usize.saturating_pow(lacking.len() as u32));
        };
        let is_below = compare::less_than_constant(c, &code, count as u128);
        (word::mask(c, is_below, &code), count)
    }

    /// Whether [`InOrder::runs_within`] these `segments` are stored.
    pub fn has_runs_within(&self, segments: Segments) -> bool {
        self.keys.is_some_and(|[keys, _]| keys.first == segments.first)
    }

    /// The rows of each run that were in one of the timeline's `segments`. The order must be stable.
    pub fn runs_within(&self, c: &mut Circuit, segments: Segments) -> Segments {
        match self.keys {
            _ if segments.first == Wire::ZERO => self.runs,
            Some([keys, runs]) if keys.first == segments.first => runs,
            Some([keys, runs])
                if let Some(name) = c.notes::<Names>().0.get(&[keys.first, segments.first]).cloned() =>
            {
                let name = self.way.forward(c, &name);
                runs.split_by(c, &name)
            }
            _ => {
                let numbers = segments.numbers(c);
                let numbers = self.way.forward(c, &numbers);
                self.runs.split_by(c, &numbers)
            }
        }
    }
}

/// For the flags of some segments and of their parts, the bits that tell those parts apart.
#[derive(Default)]
struct Names(BTreeMap<[Wire; 2], Vec<Wire>>);

impl Segments {
    /// Says that the rows of each segment which have one `name` are those of one of the `parts`. Such a name, as a date
    /// is, costs less to move than the part's number.
    pub(crate) fn name_parts(self, c: &mut Circuit, parts: Wire, name: Vec<Wire>) {
        c.notes::<Names>().0.insert([self.first, parts], name);
    }

    /// Set in each `valid` row whose `key` a scan has not met before in the segment, if a stored order has all but a
    /// few bits of that key. Those few are told apart by scans, so the rows move only once.
    pub fn first_in_stored_order(
        self,
        c: &mut Circuit,
        direction: Direction,
        valid: Wire,
        key: &[Wire],
    ) -> Option<Wire> {
        let (order, lacking) =
            InOrder::find(c, key, true).filter(|(_, lacking)| lacking.len() <= MAX_FLAGGED_BITS)?;
        let (valid, (kind, kinds)) = (order.way.forward(c, &[valid])[0], order.kinds(c, &lacking));
        let runs = order.runs_within(c, self);
        let firsts = match kinds {
            1 => runs.first_with(c, direction, valid),
            _ => runs.first_of_few_kinds(c, direction, valid, &kind, kinds),
        };
        Some(order.way.back(c, &[firsts])[0])
    }
}
