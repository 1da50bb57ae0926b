//! Whether zero-padded bytes are text that a column allows.

use trefoil_circuits::compare::{equal, equal_constant, in_range};
use trefoil_circuits::word::{any, constant};
use trefoil_gates::{Circuit, Wire};

/// The lead bytes after which UTF-8 narrows the second byte, and to what (RFC 3629, section 4).
const NARROWED: [(u128, u128, u128); 4] =
    [(0xE0, 0xA0, 0xBF), (0xED, 0x80, 0x9F), (0xF0, 0x90, 0xBF), (0xF4, 0x80, 0x8F)];

/// `strings` are distinct, and none is longer than the value.
pub(super) fn is_one_of(c: &mut Circuit, value: &[Wire], strings: &[String]) -> Wire {
    let is_string = |string: &String| {
        let mut bits = vec![Wire::ZERO; value.len() - 8 * string.len()];
        bits.extend(string.bytes().rev().flat_map(|byte| constant(byte.into(), 8)));
        equal(c, value, &bits)
    };
    let matches: Vec<Wire> = strings.iter().map(is_string).collect();
    c.xor_all(&matches)
}

/// At most `max_bytes` of valid UTF-8, followed by nothing but zeros.
pub(super) fn is_well_formed(c: &mut Circuit, value: &[Wire], max_bytes: usize) -> Wire {
    let (beyond, value) = value.split_at(value.len() - 8 * max_bytes);
    let bytes: Vec<&[Wire]> = value.chunks(8).rev().chain([[Wire::ZERO; 8].as_slice()]).collect();
    let mut faults = beyond.to_vec();
    // Whether this byte, the next and the one after are claimed by a lead byte before them.
    let mut claimed = [Wire::ZERO; 3];
    for (place, &byte) in bytes.iter().enumerate() {
        let is_continuation = in_range(c, byte, 0x80, 0xBF);
        faults.push(c.xor(is_continuation, claimed[0]));
        let Some(&next) = bytes.get(place + 1) else { break };

        let (is_text, next_is_text) = (any(c, byte), any(c, next));
        faults.push(c.and(!is_text, next_is_text));
        faults.extend([in_range(c, byte, 0xC0, 0xC1), in_range(c, byte, 0xF5, 0xFF)]);
        for (lead, low, high) in NARROWED {
            let (is_lead, fits) = (equal_constant(c, byte, lead), in_range(c, next, low, high));
            faults.push(c.and(is_lead, !fits));
        }
        // A lead byte that is itself claimed is a fault already, so XOR can stand for OR.
        let claims = [0xC0, 0xE0, 0xF0].map(|least| in_range(c, byte, least, 0xFF));
        claimed = [c.xor(claimed[1], claims[0]), c.xor(claimed[2], claims[1]), claims[2]];
    }
    !any(c, &faults)
}

#[cfg(test)]
mod tests {
    use trefoil_gates::Shape;
    use trefoil_gates::plain::Bench;

    use super::*;

    #[test]
    fn agrees_with_the_standard_library_on_every_string_of_edge_bytes() {
        let edges: [u8; 23] = [
            0, 1, 0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC0, 0xC1, 0xC2, 0xDF, 0xE0, 0xE1, 0xED, 0xEF,
            0xF0, 0xF1, 0xF4, 0xF5, 0xF8, 0xFF,
        ];
        let string =
            |number: usize| [0, 1, 2, 3].map(|place| edges[number / edges.len().pow(place) % edges.len()]);
        let strings: Vec<[u8; 4]> = (0..edges.len().pow(4)).map(string).collect();
        let (mut bench, shape) = (Bench::default(), Shape::single(strings.len()));
        let numbers: Vec<u128> = strings.iter().map(|&string| u32::from_be_bytes(string).into()).collect();
        let value = bench.number(shape, 32, &numbers);
        let verdicts = [4, 3].map(|max_bytes| is_well_formed(&mut bench.circuit, &value, max_bytes));
        for (string, found) in strings.iter().zip(&bench.run(&[(shape, verdicts.to_vec())])[0]) {
            let text = str::from_utf8(string).map(|text| text.trim_end_matches('\0'));
            let fits = |max_bytes| {
                u128::from(text.is_ok_and(|text| !text.contains('\0') && text.len() <= max_bytes))
            };
            assert_eq!(*found, fits(4) | fits(3) << 1, "{string:x?}");
        }
    }
}
