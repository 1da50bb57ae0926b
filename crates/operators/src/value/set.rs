//! Public sets of values: what a comparison with constants, an `IN` list or a prefix asks for.

use num_bigint::{BigInt, Sign};
use num_traits::Zero;
use trefoil_sql::{Comparison, Constant};

use crate::lookup::{Flips, push_flip};

/// A place in the order of one type.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Point {
    Start,
    Number(BigInt),
    Bytes(Vec<u8>),
}

impl Point {
    fn of(constant: &Constant) -> Option<Point> {
        match constant {
            Constant::Null => None,
            Constant::Number(number) => Some(Point::Number((*number).into())),
            Constant::Text(text) => Some(Point::Bytes(text.as_bytes().to_vec())),
        }
    }

    /// The next value. No text holds a zero byte.
    fn next(&self) -> Point {
        match self {
            Point::Start => Point::Start,
            Point::Number(number) => Point::Number(number + 1),
            Point::Bytes(bytes) => Point::Bytes([bytes, &[1][..]].concat()),
        }
    }
}

/// Ranges of values, by the ascending points at which they begin and end. NULL is in no set.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Set(Vec<Point>);

impl Set {
    /// The values `x` for which `x <comparison> constant`, unless that involves NULL.
    pub fn compared(comparison: Comparison, constant: &Constant) -> Option<Set> {
        let point = Point::of(constant)?;
        let next = point.next();
        Some(Set(match comparison {
            Comparison::Eq => vec![point, next],
            Comparison::Ne => vec![Point::Start, point, next],
            Comparison::Lt => vec![Point::Start, point],
            Comparison::Le => vec![Point::Start, next],
            Comparison::Gt => vec![next],
            Comparison::Ge => vec![point],
            Comparison::NotDistinct => return None,
        }))
    }

    /// These constants, which ascend.
    pub fn listed(constants: impl IntoIterator<Item = Constant>) -> Set {
        let mut points = Vec::new();
        for point in constants.into_iter().filter_map(|constant| Point::of(&constant)) {
            let next = point.next();
            push_flip(&mut points, point);
            points.push(next);
        }
        Set(points)
    }

    /// The numbers from `low` to `high`.
    pub fn between(low: BigInt, high: BigInt) -> Set {
        Set(vec![Point::Number(low), Point::Number(high + 1)])
    }

    /// The texts that begin with `prefix`, which is UTF-8 and so has no byte 255.
    pub fn prefixed(prefix: &[u8]) -> Set {
        let Some((last, most)) = prefix.split_last() else { return Set(vec![Point::Start]) };
        Set(vec![Point::Bytes(prefix.to_vec()), Point::Bytes([most, &[last.saturating_add(1)]].concat())])
    }

    /// Ranges that hold all texts of at most one character, and within ASCII no others.
    pub fn characters() -> Set {
        let ascii = (1..0x80).map(|code: u8| char::from(code).to_string());
        let Set(mut points) = Set::listed([String::new()].into_iter().chain(ascii).map(Constant::Text));
        points.push(Point::Bytes(vec![0x80]));
        Set(points)
    }

    /// The same ranges in other units. `first` gives the one of those that begins with an old one.
    pub fn renumbered(&self, first: impl Fn(&BigInt) -> Option<i32>) -> Option<Set> {
        let point = |point: &Point| match point {
            Point::Number(number) => Some(Point::Number(first(number)?.into())),
            other => Some(other.clone()),
        };
        self.0.iter().map(point).collect::<Option<_>>().map(Set)
    }

    /// The texts whose first `count` characters, one or more, are in this set. `None` unless its bounds are ASCII.
    pub fn extending(&self, count: usize) -> Option<Set> {
        let mut points = Vec::new();
        for point in &self.0 {
            let first = match point {
                Point::Bytes(bytes) if !bytes.is_ascii() => return None,
                // No text of `count` characters lies between a longer one and the end of its prefix.
                Point::Bytes(bytes) if bytes.len() > count => Set::prefixed(&bytes[..count]).0.pop()?,
                other => other.clone(),
            };
            push_flip(&mut points, first);
        }
        Some(Set(points))
    }

    /// The first `count` characters of the members, if in each range only the last of those varies, within ASCII.
    pub fn prefixes(&self, count: usize) -> Option<Set> {
        let mut prefixes = Vec::new();
        for range in self.0.chunks(2) {
            let [Point::Bytes(first), Point::Bytes(end)] = range else { return None };
            let ((low, shared), (high, others)) =
                (first.get(..count)?.split_last()?, end.get(..count)?.split_last()?);
            if shared != others || !end[..count].is_ascii() {
                return None;
            }
            for last in *low..*high + u8::from(end.len() > count) {
                prefixes.push(Constant::Text(String::from_utf8([shared, &[last]].concat()).ok()?));
            }
        }
        prefixes.dedup();
        Some(Set::listed(prefixes))
    }

    /// All other values.
    pub fn complement(&self) -> Set {
        match self.0.split_first() {
            Some((Point::Start, rest)) => Set(rest.to_vec()),
            _ => Set([&[Point::Start], &self.0[..]].concat()),
        }
    }

    /// The values that are in at least `needed` of the sets.
    pub fn shared_by(sets: &[Set], needed: usize) -> Set {
        let steps = sets.iter().flat_map(|set| set.0.iter().zip([1, -1].into_iter().cycle()));
        let mut steps: Vec<(&Point, isize)> = steps.collect();
        steps.sort();
        let (mut points, mut inside) = (Vec::new(), 0);
        for (point, step) in steps {
            if (inside >= needed as isize) != (inside + step >= needed as isize) {
                push_flip(&mut points, point.clone());
            }
            inside += step;
        }
        Set(points)
    }

    /// Whether the constant is a member.
    pub fn contains(&self, constant: &Constant) -> bool {
        Point::of(constant).is_some_and(|point| self.0.partition_point(|flip| *flip <= point) % 2 == 1)
    }

    /// The least and the greatest member among the numbers from `low` to `high`.
    pub fn ends_among(&self, low: i128, high: i128) -> Option<(i128, i128)> {
        let among = Set::shared_by(&[self.clone(), Set::between(low.into(), high.into())], 2);
        let (Point::Number(first), Point::Number(end)) = among.0.first().zip(among.0.last())? else {
            return None;
        };
        Some((first.try_into().ok()?, (end - 1_u8).try_into().ok()?))
    }

    /// The members, if the set is a list of texts.
    pub fn texts(&self) -> Option<Vec<String>> {
        let text = |range: &[Point]| match range {
            [first @ Point::Bytes(bytes), end] if first.next() == *end => {
                String::from_utf8(bytes.clone()).ok()
            }
            _ => None,
        };
        self.0.chunks(2).map(text).collect()
    }

    /// Where membership flips among the numbers from `low` to `high`, counted from `low`.
    pub(crate) fn flips_among_numbers(&self, low: &BigInt, high: &BigInt) -> Flips {
        self.flips(|point| match point {
            Point::Number(number) => (number <= high).then(|| number.max(low) - low),
            _ => Some(BigInt::zero()),
        })
    }

    /// Where membership flips among the texts of up to `len` bytes, padded to that length.
    pub(crate) fn flips_among_texts(&self, len: usize) -> Flips {
        self.flips(|point| match point {
            Point::Bytes(bytes) => Some(padded(bytes, len) + u8::from(bytes.len() > len)),
            _ => Some(BigInt::zero()),
        })
    }

    fn flips(&self, place: impl Fn(&Point) -> Option<BigInt>) -> Flips {
        let mut flips = Flips::new();
        self.0.iter().filter_map(place).for_each(|flip| push_flip(&mut flips, flip));
        flips
    }
}

/// The first `len` bytes, with zeros after a shorter text, as a big-endian number.
pub(crate) fn padded(text: &[u8], len: usize) -> BigInt {
    let mut bytes = text.to_vec();
    bytes.resize(len, 0);
    BigInt::from_bytes_be(Sign::Plus, &bytes)
}
