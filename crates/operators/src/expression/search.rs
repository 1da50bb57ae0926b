//! Finding one text in another.

use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};

use super::text::{Byte, Text, count, prefixes};
use crate::number::Number;

impl Text {
    /// For each byte, whether `part` begins there.
    fn matches(&self, c: &mut Circuit, part: &Text) -> Vec<Wire> {
        let at = |start: usize| {
            let agrees = |(place, wanted): (usize, &Byte)| {
                let (is_wanted, same) = (word::any(c, wanted), compare::equal(c, &self.byte(place), wanted));
                c.or(!is_wanted, same)
            };
            let agreements: Vec<Wire> = (start..).zip(&part.0).map(agrees).collect();
            word::all(c, &agreements)
        };
        (0..self.0.len()).map(at).collect()
    }

    /// For each byte, whether it comes before the first `part`.
    fn before(&self, c: &mut Circuit, part: &Text) -> Vec<Wire> {
        let misses = word::not(&self.matches(c, part));
        prefixes(c, misses, |c, &a, &b| c.and(a, b))
    }

    /// The character at which `part` first begins, counting from 1, or 0 if it does not occur.
    pub fn position(mut self, c: &mut Circuit, part: &Text) -> Number {
        // An empty part is found even in an empty text.
        self.0.push(word::constant(0, 8));
        let before = self.before(c, part);
        let (is_missing, most) = (before[before.len() - 1], self.0.len());
        let place = self.masked(c, &before[..most - 1]).characters(c).offset(1).binary(c);
        Number::new(&word::mask(c, !is_missing, &place), 0, most)
    }

    /// What lies between the constant `separator`s after so many of them.
    pub fn field(mut self, c: &mut Circuit, separator: &Text, skip: u32) -> Text {
        if separator.0.is_empty() {
            return if skip == 0 { self } else { separator.clone() };
        }
        for _ in 0..self.0.len().min(skip as usize) {
            let before = self.before(c, separator);
            let dropped = count(c, &before).offset(separator.0.len());
            self = self.without_first(c, &dropped);
        }
        let before = self.before(c, separator);
        self.masked(c, &before)
    }

    /// With the constant `new` for each occurrence of the constant `old`, from the left.
    pub fn replace(self, c: &mut Circuit, old: &Text, new: &Text) -> Text {
        if old.0.is_empty() {
            return self;
        }
        let (mut starts, mut pieces) = (Vec::new(), Vec::new());
        for (byte, matches) in self.0.iter().zip(self.matches(c, old)) {
            let is_inside = c.xor_all(&starts[starts.len().saturating_sub(old.0.len() - 1)..]);
            let start = c.and(matches, !is_inside);
            let is_replaced = c.xor(start, is_inside);
            let (own, mut piece) =
                (word::mask(c, !is_replaced, byte), new.clone().masked(c, &vec![start; new.0.len()]));
            let first = word::xor(c, &own, &piece.byte(0));
            piece.0.splice(..new.0.len().min(1), [first]);
            starts.push(start);
            pieces.push(piece);
        }
        joined(c, &pieces)
    }
}

fn joined(c: &mut Circuit, pieces: &[Text]) -> Text {
    if pieces.len() <= 1 {
        return pieces.first().cloned().unwrap_or(Text(Vec::new()));
    }
    let (left, right) = pieces.split_at(pieces.len() / 2);
    let right = joined(c, right);
    joined(c, left).concat(c, &right)
}
