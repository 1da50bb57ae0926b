//! What a sample sort works out in the clear: lists of places, from opened comparisons and from other lists.
//!
//! A row's *gap* is the number of sorted rows that are less than it. The *bounds* of a bucket say, for each chunk,
//! how many of its rows belong before the bucket, and how many before or in it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use trefoil_bits::Plane;

use super::Overflow;

/// The bits of one place in a list.
pub const PLACE_BITS: usize = 32;

/// A list as a plane, which can be routed and stored like any other.
pub fn list(places: &[u32]) -> Plane {
    Plane::from_bytes(PLACE_BITS * places.len(), bytemuck::cast_slice(places)).expect("the length fits")
}

/// The inverse of [`list`].
pub fn places(list: &Plane) -> &[u32] {
    &bytemuck::cast_slice(list.words())[..list.len() / PLACE_BITS]
}

/// A rule that makes a list. Places that a rule has no use for name the first row, so that whatever is compared
/// is a row of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Steer {
    /// From gaps, and the bits of a number for each: the gaps plus `by` times that number. With one bit, it is a step of a
    /// binary search.
    Advance { by: usize },
    /// From gaps: for each gap in turn, a slot with its rows.
    Deal { gaps: usize, slot: usize },
    /// From gaps, of which there are two: the rows of the first, and as many of the second as fill the room.
    Front { room: usize },
    /// From gaps: how many rows lie before each, and then how many there are.
    Starts { gaps: usize },
    /// From bounds: the rows that the slots hold.
    Collect { slot: usize, room: usize },
    /// From bounds, and the gaps of the rows after the first `sorted`: the first of every two of those rows
    /// that share a gap, and then the second.
    Pairs { sorted: usize, room: usize },
    /// From the same two, the order of the sorted rows, and whether each pair's first row is less: the order of all.
    Insert { sorted: usize },
    /// From bounds and an order: the rows by their ranks in the whole table. For bucket `b` it has the ranks
    /// from `b * stride` to the next bucket's, and a margin at each end. Other buckets' ranks name no row. With no
    /// order, the rows are in theirs already.
    Lay { stride: usize, margin: usize },
    /// From the same two: for each place in the slots that the bucket was collected from, where [`Steer::Lay`] puts its row.
    Unlay { stride: usize, margin: usize, slot: usize },
    /// From gaps: the place that [`Steer::Deal`] gives each row.
    Undeal { gaps: usize, slot: usize },
    /// From distinct numbers: for each, how many of them are less.
    Ranks,
}

impl Steer {
    /// The length of the list, for controls of so many bits.
    pub(super) fn places(self, lens: &[usize]) -> usize {
        match self {
            Steer::Advance { .. } => lens[1],
            Steer::Deal { gaps, slot } => gaps * slot,
            Steer::Starts { gaps } => gaps + 1,
            Steer::Front { room } | Steer::Collect { room, .. } => room,
            Steer::Pairs { room, .. } => 2 * room,
            Steer::Insert { sorted } => sorted + lens[1] / PLACE_BITS,
            Steer::Lay { stride, margin } => stride + 2 * margin,
            Steer::Unlay { slot, .. } => lens[0] / PLACE_BITS / 2 * slot,
            Steer::Undeal { .. } | Steer::Ranks => lens[0] / PLACE_BITS,
        }
    }

    pub(super) fn apply(self, chunk: usize, controls: &[&Plane]) -> Result<Vec<u32>, Overflow> {
        let len = self.places(&controls.iter().map(|control| control.len()).collect::<Vec<_>>());
        let first = places(controls[0]);
        // A bucket has room for more rows than it has, and the others are left out.
        let new_rows = |sorted: usize| {
            let gaps = places(controls[1]);
            Groups::new(&gaps[..extent(first).len().saturating_sub(sorted).min(gaps.len())], sorted + 1)
        };
        match self {
            Steer::Advance { by } => {
                Ok(places(&trefoil_bits::advance(controls[0], &controls[1..], by as u32)).to_vec())
            }
            Steer::Deal { gaps, slot } => {
                let (mut rows, mut free) = (vec![0; len], free_places(gaps, slot));
                for (row, &gap) in first.iter().enumerate() {
                    rows[free[gap as usize].next().ok_or(Overflow)? as usize] = row as u32;
                }
                Ok(rows)
            }
            Steer::Front { room } => {
                let Groups { starts, rows } = Groups::new(first, 2);
                if starts[1] as usize <= room { Ok(rows[..room].to_vec()) } else { Err(Overflow) }
            }
            Steer::Starts { gaps } => Ok(starts(first, gaps)),
            Steer::Collect { slot, room } => padded(collected(first, slot), room),
            Steer::Pairs { sorted, room } => {
                let (mut pairs, mut count) = (vec![0; len], 0);
                new_rows(sorted).for_each_pair(|a, b| {
                    if count < room {
                        (pairs[count], pairs[room + count]) = (a, b);
                    }
                    count += 1;
                });
                if count <= room { Ok(pairs) } else { Err(Overflow) }
            }
            Steer::Insert { sorted } => {
                padded(insert(&places(controls[2])[..sorted], &new_rows(sorted), controls[3]), len)
            }
            Steer::Lay { stride, margin } => {
                let mut window = vec![u32::MAX; len];
                let taken = &mut window[in_window(first, chunk, stride, margin)?];
                match controls.get(1) {
                    Some(order) => taken.copy_from_slice(&places(order)[..taken.len()]),
                    None => taken.iter_mut().zip(0..).for_each(|(place, row)| *place = row),
                }
                Ok(window)
            }
            Steer::Unlay { stride, margin, slot } => {
                let (rows, mut slots) = (collected(first, slot), vec![u32::MAX; len]);
                for (place, &row) in in_window(first, chunk, stride, margin)?.zip(places(controls[1])) {
                    slots[rows[row as usize] as usize] = place as u32;
                }
                Ok(slots)
            }
            Steer::Undeal { gaps, slot } => {
                let (mut places, mut free) = (vec![0; len], free_places(gaps, slot));
                for (place, &gap) in places.iter_mut().zip(first) {
                    *place = free[gap as usize].next().ok_or(Overflow)?;
                }
                Ok(places)
            }
            Steer::Ranks => {
                let mut sorted = first.to_vec();
                sorted.sort_unstable();
                Ok(first.iter().map(|number| sorted.partition_point(|other| other < number) as u32).collect())
            }
        }
    }
}

/// The places of so many empty slots.
fn free_places(slots: usize, len: usize) -> Vec<Range<u32>> {
    (0..slots as u32).map(|slot| slot * len as u32..(slot + 1) * len as u32).collect()
}

fn padded(mut places: Vec<u32>, room: usize) -> Result<Vec<u32>, Overflow> {
    if places.len() > room {
        return Err(Overflow);
    }
    places.resize(room, 0);
    Ok(places)
}

/// The ranks that a bucket's rows have in the whole table.
fn extent(bounds: &[u32]) -> Range<usize> {
    let sum = |side: usize| bounds.iter().skip(side).step_by(2).map(|&count| count as usize).sum();
    sum(0)..sum(1)
}

/// The places that they take in its window.
fn in_window(bounds: &[u32], bucket: usize, stride: usize, margin: usize) -> Result<Range<usize>, Overflow> {
    let ranks = extent(bounds);
    let start = (ranks.start + margin).checked_sub(bucket * stride).ok_or(Overflow)?;
    Some(start..start + ranks.len()).filter(|places| places.end <= stride + 2 * margin).ok_or(Overflow)
}

/// The places in a bucket's slots that hold its rows.
fn collected(bounds: &[u32], slot: usize) -> Vec<u32> {
    let slots = bounds.as_chunks().0.iter().zip((0..).step_by(slot));
    slots.flat_map(|([start, end], at): (_, u32)| at..at + end - start).collect()
}

fn starts(gaps: &[u32], count: usize) -> Vec<u32> {
    let mut starts = vec![0; count + 1];
    gaps.iter().for_each(|&gap| starts[gap as usize + 1] += 1);
    (0..count).for_each(|gap| starts[gap + 1] += starts[gap]);
    starts
}

/// The rows in each gap. They keep their order, and so are still shuffled.
struct Groups {
    starts: Vec<u32>,
    rows: Vec<u32>,
}

impl Groups {
    fn new(gaps: &[u32], count: usize) -> Groups {
        let starts = starts(gaps, count);
        let (mut next, mut rows) = (starts.clone(), vec![0; gaps.len()]);
        for (&gap, row) in gaps.iter().zip(0..) {
            rows[next[gap as usize] as usize] = row;
            next[gap as usize] += 1;
        }
        Groups { starts, rows }
    }

    fn iter(&self) -> impl Iterator<Item = &[u32]> {
        self.starts.windows(2).map(|ends| &self.rows[ends[0] as usize..ends[1] as usize])
    }

    fn for_each_pair(&self, mut visit: impl FnMut(u32, u32)) {
        for rows in self.iter() {
            for (at, &second) in rows.iter().enumerate() {
                rows[..at].iter().for_each(|&first| visit(first, second));
            }
        }
    }
}

/// Puts each new row in its gap of `order`, after as many of its group as are less than it.
fn insert(order: &[u32], new: &Groups, is_less: &Plane) -> Vec<u32> {
    let (mut lesser, mut pair) = (vec![0u32; new.rows.len()], 0);
    new.for_each_pair(|first, second| {
        lesser[if is_less.get(pair) { second } else { first } as usize] += 1;
        pair += 1;
    });
    let mut all = Vec::with_capacity(order.len() + new.rows.len());
    for (gap, rows) in new.iter().enumerate() {
        let start = all.len();
        all.resize(start + rows.len(), 0);
        rows.iter().for_each(|&row| all[start + lesser[row as usize] as usize] = order.len() as u32 + row);
        all.extend(order.get(gap));
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn too_little_room_is_an_error_and_never_a_shorter_list() {
        let apply = |steer: Steer, chunk, lists: &[&[u32]]| {
            let lists: Vec<Plane> = lists.iter().map(|places| list(places)).collect();
            steer.apply(chunk, &lists.iter().collect::<Vec<_>>())
        };
        let (gaps, bounds, none) = (&[1, 0, 1, 1][..], &[2, 4, 3, 6][..], u32::MAX);
        assert_eq!(apply(Steer::Deal { gaps: 2, slot: 3 }, 0, &[gaps]), Ok(vec![1, 0, 0, 0, 2, 3]));
        assert_eq!(apply(Steer::Deal { gaps: 2, slot: 2 }, 0, &[gaps]), Err(Overflow));
        assert_eq!(apply(Steer::Front { room: 2 }, 0, &[gaps]), Ok(vec![1, 0]));
        assert_eq!(apply(Steer::Front { room: 0 }, 0, &[gaps]), Err(Overflow));
        assert_eq!(apply(Steer::Collect { slot: 3, room: 5 }, 0, &[bounds]), Ok(vec![0, 1, 3, 4, 5]));
        assert_eq!(apply(Steer::Collect { slot: 3, room: 4 }, 0, &[bounds]), Err(Overflow));
        assert_eq!(
            apply(Steer::Pairs { sorted: 1, room: 3 }, 0, &[bounds, gaps]),
            Ok(vec![0, 0, 2, 2, 3, 3])
        );
        assert_eq!(apply(Steer::Pairs { sorted: 1, room: 2 }, 0, &[bounds, gaps]), Err(Overflow));
        let lay = |stride, margin| apply(Steer::Lay { stride, margin }, 1, &[bounds, &[4, 3, 2, 1, 0]]);
        assert_eq!(lay(5, 1), Ok(vec![none, 4, 3, 2, 1, 0, none]));
        assert_eq!([lay(6, 0), lay(4, 1)], [Err(Overflow), Err(Overflow)]);
    }
}
