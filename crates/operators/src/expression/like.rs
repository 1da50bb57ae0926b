//! `LIKE`, by following all ways of matching at once.

use trefoil_circuits::word;
use trefoil_gates::{Circuit, Wire};
use trefoil_sql::Pattern;

use super::text::{MAX_CHARACTER_BYTES, Text, prefixes};

impl Text {
    pub fn is_like(&self, c: &mut Circuit, pattern: &[Pattern]) -> Wire {
        // Entry `i` says whether the pattern so far matches the first `i` bytes.
        let mut ends = word::resize(&[Wire::ONE], self.0.len() + 1);
        let both_bytes = |a: &Pattern, b: &Pattern| matches!((a, b), (Pattern::Byte(_), Pattern::Byte(_)));
        let (pattern, is_open) = match pattern {
            [most @ .., Pattern::AnyMany] => (most, true),
            _ => (pattern, false),
        };
        for run in pattern.chunk_by(both_bytes) {
            ends = match run[0] {
                Pattern::AnyMany => prefixes(c, ends, |c, &a, &b| c.or(a, b)),
                Pattern::AnyOne => self.after_character(c, &ends),
                Pattern::Byte(_) => self.after_bytes(c, &ends, run),
            };
        }
        if !is_open {
            for (place, end) in ends.iter_mut().enumerate() {
                let goes_on = word::any(c, &self.byte(place));
                *end = c.and(*end, !goes_on);
            }
        }
        word::any(c, &ends)
    }

    fn after_bytes(&self, c: &mut Circuit, ends: &[Wire], run: &[Pattern]) -> Vec<Wire> {
        let end_at = |end: usize| {
            let Some(start) = end.checked_sub(run.len()).filter(|&start| ends[start] != Wire::ZERO) else {
                return Wire::ZERO;
            };
            let mut conditions = vec![ends[start]];
            for (place, element) in (start..).zip(run) {
                if let Pattern::Byte(byte) = element {
                    conditions.push(self.has_byte(c, place, *byte));
                }
            }
            word::all(c, &conditions)
        };
        (0..ends.len()).map(end_at).collect()
    }

    /// Tests the two halves of the byte, so that all tests of one place share their decoders.
    pub(super) fn has_byte(&self, c: &mut Circuit, place: usize, byte: u8) -> Wire {
        let [low, high] = [0, 4].map(|first| {
            word::one_hot(c, Wire::ONE, &self.0[place][first..first + 4], 16)[usize::from(byte >> first & 15)]
        });
        c.and(low, high)
    }

    pub(super) fn after_character(&self, c: &mut Circuit, ends: &[Wire]) -> Vec<Wire> {
        let lengths: Vec<_> = self.0.iter().map(|byte| lengths_announced(c, byte)).collect();
        let end_at = |end: usize| {
            let ways =
                (1..=MAX_CHARACTER_BYTES.min(end)).map(|len| (ends[end - len], lengths[end - len][len - 1]));
            c.dot(&ways.collect::<Vec<_>>())
        };
        (0..ends.len()).map(end_at).collect()
    }
}

/// Whether a byte begins a character of one, two, three and four bytes.
fn lengths_announced(c: &mut Circuit, byte: &[Wire]) -> [Wire; MAX_CHARACTER_BYTES] {
    let is_text = word::any(c, byte);
    let [two, three, four] = [6, 5, 4].map(|lowest| word::all(c, &byte[lowest..]));
    [c.xor(is_text, byte[7]), c.xor(two, three), c.xor(three, four), four]
}
