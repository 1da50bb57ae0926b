//! Which old rows a few entries name, where a stored order has those rows sorted by their key already.
//!
//! Each entry is spliced in before the rows with its key. It hands them one flag for each hospital that may have sent it.

use std::collections::BTreeSet;

use trefoil_circuits::compare::{equal, equal_constant};
use trefoil_circuits::scan::{Direction, xor_so_far};
use trefoil_circuits::search::search;
use trefoil_circuits::sort::{Rows, sort};
use trefoil_circuits::splice::{Added, Splice};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Shape, Wire};
use trefoil_structures::Way;

/// An order of the old timeline.
pub(crate) struct Order {
    pub way: Way,
    /// In the order, set where the key changes.
    pub is_first: Wire,
}

/// For each of the `old` rows, whether one of the `entries` has its key and its payload, which is its owner. Only the
/// `senders` can own an entry. The entries are one chunk, which is no longer than those of the rows.
pub(super) fn are_named(
    c: &mut Circuit,
    order: &Order,
    old: &Rows,
    entries: &Rows,
    senders: &BTreeSet<u32>,
) -> Wire {
    let (long, short, owner_bits) = (old.shape, entries.shape, old.payload.len());
    let mut owner = order.way.forward(c, &[&old.payload[..], &old.key].concat());
    let key = owner.split_off(owner_bits);
    let both = [&entries.payload[..], &entries.key].concat();
    let both = sort(c, &Rows { shape: short, key: both, payload: Vec::new() }).key;
    let (sender, keys) = both.split_at(owner_bits);
    let found = search(c, &Rows { shape: long, key, payload: Vec::new() }, keys, short.len);

    // Of equal entries only the first counts, so an XOR of flags is their OR.
    let previous = Vec::from_iter(both.iter().map(|&wire| c.shift(short, wire, 1)));
    let [is_repeated, has_rows] = [equal(c, &both, &previous), equal(c, keys, &found.neighbours[1].key)];
    let counts = c.and(!is_repeated, has_rows);
    let flags = flags_of(c, sender, senders);
    let flags = word::mask(c, counts, &flags);

    let to = Shape::new((long.rows() + short.len).div_ceil(long.len), long.len);
    let added = Added { len: short.len, valid: Wire::ONE };
    let is_entry = added.flags_at(c, &found.places, to);
    let splice = Splice::new(c, long, added, is_entry, to);
    let of_rows = [&[order.is_first], &owner[..], &vec![Wire::ZERO; flags.len()]].concat();
    let of_entries = [vec![Wire::ONE], vec![Wire::ZERO; owner_bits], flags].concat();
    let spliced = splice.forward(c, &of_rows, &of_entries, Wire::ZERO);
    let (owner, flags) = spliced[1..].split_at(owner_bits);

    let follows_entry = c.shift_rows(to, is_entry, 1);
    let begins = c.and(spliced[0], !follows_entry);
    let flags = xor_so_far(c, to, Direction::Forward, begins, flags).through;
    let terms = Vec::from_iter(flags_of(c, owner, senders).into_iter().zip(flags));
    let is_named = c.dot(&terms);
    let [of_rows, _] = splice.back(c, &[is_named]);
    order.way.back(c, &of_rows)[0]
}

/// For each of the `senders`, whether it is the `owner`.
fn flags_of(c: &mut Circuit, owner: &[Wire], senders: &BTreeSet<u32>) -> Vec<Wire> {
    let (low, high) = owner.split_at(word::bits_for(senders.len() as u128).min(owner.len()));
    let lows = word::one_hot(c, Wire::ONE, low, 1 << low.len());
    let flag = |&sender: &u32| {
        let has_high = equal_constant(c, high, u128::from(sender) >> low.len());
        c.and(has_high, lows[sender as usize % lows.len()])
    };
    senders.iter().map(flag).collect()
}
