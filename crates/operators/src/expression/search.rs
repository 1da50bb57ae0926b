//! Finding one text in another.

use trefoil_circuits::{compare, word};
use trefoil_gates::{Circuit, Wire};

use super::text::{Byte, Text, count, have_reached, prefixes};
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

    /// The same, before the last so many of them. They are still found from the left.
    pub fn field_from_end(self, c: &mut Circuit, separator: &Text, skip: u32) -> Text {
        let Some(rest) = separator.0.len().checked_sub(1) else { return self.field(c, separator, skip) };
        let starts = Vec::from_iter(self.occurrences(c, separator).into_iter().map(|(start, _)| start));
        // For each byte, whether `least` separators begin at the place that `first` gives for it, or later.
        let mut followed_by = |least, first: &dyn Fn(usize) -> Option<usize>| {
            let flag = |place| first(place).and_then(|at| starts.get(at).copied()).unwrap_or(Wire::ZERO);
            let backwards = Vec::from_iter((0..starts.len()).rev().map(flag));
            Vec::from_iter(have_reached(c, &backwards, least).into_iter().rev())
        };
        let kept = followed_by(skip, &|place| Some(place + 1));
        let dropped = followed_by(skip + 1, &|place| place.checked_sub(rest));
        let dropped = count(c, &dropped);
        self.masked(c, &kept).without_first(c, &dropped)
    }

    /// Without the constant `characters` at the chosen ends.
    pub fn trim_listed(
        mut self,
        c: &mut Circuit,
        characters: &[Text],
        leading: bool,
        trailing: bool,
    ) -> Text {
        let mut listed = vec![Wire::ZERO; self.0.len()];
        for character in characters {
            for (place, matches) in self.matches(c, character).into_iter().enumerate() {
                for flag in listed[place..].iter_mut().take(character.0.len()) {
                    *flag = c.or(*flag, matches);
                }
            }
        }
        if trailing {
            let is_other = |(byte, &is_listed): (&Byte, &Wire)| {
                let is_text = word::any(c, byte);
                c.and(is_text, !is_listed)
            };
            let others = self.0.iter().zip(&listed).rev().map(is_other).collect();
            let kept = Vec::from_iter(prefixes(c, others, |c, &a, &b| c.or(a, b)).into_iter().rev());
            self = self.masked(c, &kept);
        }
        let run = if leading { prefixes(c, listed, |c, &a, &b| c.and(a, b)) } else { Vec::new() };
        let run = count(c, &run);
        self.without_first(c, &run)
    }

    /// For each byte, whether it begins an occurrence of the constant `part`, and whether it is in one. None overlap.
    fn occurrences(&self, c: &mut Circuit, part: &Text) -> Vec<(Wire, Wire)> {
        let (mut starts, matches) = (Vec::new(), self.matches(c, part));
        let flags = |matches| {
            let is_inside = c.xor_all(&starts[starts.len().saturating_sub(part.0.len() - 1)..]);
            let start = c.and(matches, !is_inside);
            starts.push(start);
            (start, c.xor(start, is_inside))
        };
        matches.into_iter().map(flags).collect()
    }

    /// With the constant `new` for each occurrence of the constant `old`, from the left.
    pub fn replace(self, c: &mut Circuit, old: &Text, new: &Text) -> Text {
        if old.0.is_empty() {
            return self;
        }
        let mut pieces = Vec::new();
        for (byte, (start, is_replaced)) in self.0.iter().zip(self.occurrences(c, old)) {
            let (own, mut piece) =
                (word::mask(c, !is_replaced, byte), new.clone().masked(c, &vec![start; new.0.len()]));
            let first = word::xor(c, &own, &piece.byte(0));
            piece.0.splice(..new.0.len().min(1), [first]);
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
