//! Windows that begin a secret number of days after the target's date, such as on the day of discharge.
//!
//! The days are cut into buckets as wide as the window. The window then covers the end of one bucket and
//! the start of the next, so the last source of the one and the first of the other decide. Buckets are
//! dealt into so many classes that no two of a class are in reach, and a scan brings each class's next.

use trefoil_circuits::compare::{equal, less};
use trefoil_circuits::scan::{self, Direction};
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};

use super::Timeline;
use crate::Number;
use crate::segments::Op;

/// More classes than this make a circuit that takes too long to build.
const MAX_CLASSES: u128 = 160;

impl Timeline {
    /// Whether any row of `source` lies in the `width` days that begin `offset` days after each row's date.
    /// It is right where the offset is not negative. `None` if that can be too many widths.
    pub fn any_after(&self, c: &mut Circuit, source: Wire, offset: &Number, width: u128) -> Option<Wire> {
        let classes = u128::try_from(&offset.high).ok()?.div_ceil(width) + 2;
        (classes <= MAX_CLASSES).then_some(())?;
        let date = Number::unsigned(&self.date);
        let offset = offset.within(c, 0, offset.high.clone());
        let start = date.plus(c, &offset);
        let [own, start] = [date, start].map(|date| Place::of(c, &date, width, classes));

        let stops = self.stops(c, &own);
        let buckets = self.keys.split_by(c, &[&own.bucket[..], &[self.no_date]].concat());
        let has_source = buckets.through(c, Direction::Forward, Op::Max, &[source])[0];
        let [first, last] = [buckets.first_with(c, Direction::Forward, source), source]
            .map(|rows| scan::latest(c, self.keys.shape, Direction::Forward, rows, &own.day).through);
        let bring = |(&stop, &is_of_class): (&Wire, &Wire)| {
            let ends = [&[c.and(is_of_class, has_source)], &first[..], &last[..]].concat();
            scan::latest(c, self.keys.shape, Direction::Backward, stop, &ends).through
        };
        let ahead: Vec<Vec<Wire>> = stops.iter().zip(&own.class).map(bring).collect();

        let mut bucket_after = |steps: usize| {
            let ends = ahead.iter().cycle().skip(steps).map(Vec::as_slice);
            word::select(c, &start.class.iter().copied().zip(ends).collect::<Vec<_>>())
        };
        let (this, next, bits) = (bucket_after(0), bucket_after(1), own.day.len());
        let is_too_early = less(c, &this[1 + bits..], &start.day);
        let is_in_time = less(c, &next[1..1 + bits], &start.day);
        let found = [c.and(this[0], !is_too_early), c.and(next[0], is_in_time)];
        Some(word::any(c, &found))
    }

    /// For each class, the rows after which its next bucket is another one.
    fn stops(&self, c: &mut Circuit, own: &Place) -> Vec<Wire> {
        let shape = self.keys.shape;
        let below = |c: &mut Circuit, wire: Wire| {
            if wire.as_constant().is_some() { wire } else { c.shift_rows(shape, wire, -1) }
        };
        let is_last = self.keys.split_by(c, &[self.no_date]).entry(c, Direction::Backward);
        let next_lap: Vec<Wire> = own.lap.binary(c).into_iter().map(|wire| below(c, wire)).collect();
        let [is_same_lap, is_next_lap] = [0, 1].map(|laps| {
            let lap = own.lap.offset(laps).binary(c);
            let is_equal = equal(c, &lap, &next_lap);
            c.and(is_equal, !is_last)
        });
        let mut is_past = Wire::ONE;
        let stop = |&is_of_class: &Wire| {
            is_past = c.xor(is_past, is_of_class);
            let next_is_past = below(c, is_past);
            let (changes, wraps) = (c.xor(is_past, next_is_past), c.and(is_past, !next_is_past));
            !c.dot(&[(is_same_lap, !changes), (is_next_lap, wraps)])
        };
        own.class.iter().map(stop).collect()
    }
}

/// Where a date lies among the buckets.
struct Place {
    bucket: Vec<Wire>,
    /// The days since the bucket began.
    day: Vec<Wire>,
    /// For each class, whether the bucket is of it.
    class: Vec<Wire>,
    /// How often the buckets before it have gone through all the classes.
    lap: Number,
}

impl Place {
    fn of(c: &mut Circuit, date: &Number, width: u128, classes: u128) -> Place {
        let (bucket, day) = divided(c, date, width);
        let (lap, class) = divided(c, &bucket, classes);
        let class = word::one_hot(c, Wire::ONE, &class, classes as usize);
        Place { bucket: bucket.binary(c), day, class, lap }
    }
}

/// The quotient, and the bits of the remainder.
fn divided(c: &mut Circuit, number: &Number, divisor: u128) -> (Number, Vec<Wire>) {
    let (quotient, rest) = number.divided(c, &Number::constant(divisor));
    (quotient, word::resize(&rest.binary(c), word::bits_for(divisor - 1)))
}
