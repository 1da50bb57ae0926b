//! Regular expressions, by following all ways of matching at once, as for `LIKE`.

use num_bigint::BigInt;
use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::{Constant, Regex, Scalar};

use super::text::{Text, continues};
use crate::lookup;

impl Text {
    /// See [`trefoil_sql::Function::Matches`].
    pub fn has_match(&self, c: &mut Circuit, pattern: &Scalar, ignores_case: bool) -> Wire {
        let Scalar::Literal(Constant::Text(pattern), _) = pattern else {
            unreachable!("a pattern is a literal")
        };
        let regex = Regex::parse(pattern, ignores_case).expect("the front end has read it");
        // A match may begin at any character, or at the end. What matches past the end does so there too.
        let starts = (0..=self.0.len()).map(|place| match place {
            0 => Wire::ONE,
            _ => !continues(c, &self.byte(place)),
        });
        let starts = starts.collect();
        let ends = self.after(c, &regex, starts);
        word::any(c, &ends)
    }

    /// Entry `i` of `ends` says whether a match of what came before `regex` ends after `i` bytes. Likewise the result.
    fn after(&self, c: &mut Circuit, regex: &Regex, mut ends: Vec<Wire>) -> Vec<Wire> {
        trefoil_budget::spend(ends.len());
        match *regex {
            Regex::Byte(byte) => self.after_byte(c, &ends, |c, place| self.has_byte(c, place, byte)),
            Regex::Class { members, is_negated } => {
                // No text holds a zero byte.
                let is_member = |code: u32| (1..128).contains(&code) && members >> code & 1 == 1;
                let flips = (1..=128).filter(|&code| is_member(code) != is_member(code - 1));
                let flips = Vec::from_iter(flips.map(BigInt::from));
                let of_members = self.after_byte(c, &ends, |c, place| {
                    lookup::evaluate(c, &self.0[place], vec![flips.clone()])[0]
                });
                let of_any = if is_negated { self.after_character(c, &ends) } else { Vec::new() };
                word::xor(c, &of_members, &of_any)
            }
            Regex::Start => word::resize(&ends[..1], ends.len()),
            Regex::End => {
                let goes_on = Vec::from_iter((0..ends.len()).map(|place| word::any(c, &self.byte(place))));
                ends.into_iter().zip(goes_on).map(|(end, goes_on)| c.and(end, !goes_on)).collect()
            }
            Regex::Sequence(ref parts) => parts.iter().fold(ends, |ends, part| self.after(c, part, ends)),
            Regex::Either(ref choices) => {
                let each = Vec::from_iter(choices.iter().map(|choice| self.after(c, choice, ends.clone())));
                (0..ends.len())
                    .map(|at| word::any(c, &Vec::from_iter(each.iter().map(|it| it[at]))))
                    .collect()
            }
            Regex::Repeated { ref of, fewest, most } => {
                (0..fewest).for_each(|_| ends = self.after(c, of, std::mem::take(&mut ends)));
                // Each further time is of use only if it takes a byte.
                let mut all = ends.clone();
                for _ in (fewest..most.unwrap_or(u32::MAX)).take(self.0.len()) {
                    ends = self.after(c, of, ends);
                    all = all.into_iter().zip(&ends).map(|(before, &now)| c.or(before, now)).collect();
                }
                all
            }
        }
    }

    fn after_byte(
        &self,
        c: &mut Circuit,
        ends: &[Wire],
        fits: impl Fn(&mut Circuit, usize) -> Wire,
    ) -> Vec<Wire> {
        let next = |place: usize| {
            let fits = if ends[place] == Wire::ZERO { Wire::ZERO } else { fits(c, place) };
            c.and(ends[place], fits)
        };
        [Wire::ZERO].into_iter().chain((0..self.0.len()).map(next)).collect()
    }
}
