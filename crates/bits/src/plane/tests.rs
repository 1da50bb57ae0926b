//! Every operation against its definition bit by bit, on every instruction set of this processor.

use proptest::prelude::*;

use super::*;
use crate::Prg;

fn random(stream: u64, len: usize) -> Plane {
    Prg::new(&[3; 16]).plane(stream, len)
}

/// Compares whole lines, so this also checks that the unused bits are zero.
#[track_caller]
fn check(operation: impl Fn() -> Plane, len: usize, bit: impl FnMut(usize) -> bool) {
    let expected = Plane::from_fn(len, bit);
    for isa in Isa::available() {
        let plane = isa.as_best(&operation);
        assert!(plane.len() == len && plane.lines() == expected.lines(), "{isa:?}");
    }
}

fn lens() -> impl Strategy<Value = usize> {
    prop_oneof![0..70usize, 0..2000usize, (0..17u32).prop_map(|log| 1 << log), 32000..34000usize]
}

fn blocks() -> impl Strategy<Value = usize> {
    prop_oneof![1..10usize, (0..12u32).prop_map(|log| 1 << log), Just(192), Just(1536)]
}

proptest! {
    #[test]
    fn bitwise_operations(len in lens(), count in 1..7u64) {
        let planes: Vec<Plane> = (0..count).map(|stream| random(stream, len)).collect();
        let (a, b) = (&planes[0], &random(9, len));
        check(|| Plane::xor_all(&planes.iter().collect::<Vec<_>>()), len, |i| planes.iter().fold(false, |sum, p| sum ^ p.get(i)));
        check(|| a & b, len, |i| a.get(i) & b.get(i));
        check(|| !a, len, |i| !a.get(i));
        check(|| Plane::filled(len, true), len, |_| true);
    }

    #[test]
    fn bytes_and_words_round_trip(len in lens()) {
        let plane = random(0, len);
        check(|| Plane::from_bytes(len, plane.as_bytes()).unwrap(), len, |i| plane.get(i));
        check(|| Plane::from_words(len, plane.words()), len, |i| plane.get(i));
        check(|| Plane::from_bytes(len, &vec![0xFF; len.div_ceil(8)]).unwrap(), len, |_| true);
        prop_assert!(Plane::from_bytes(len + 8, plane.as_bytes()).is_none());
    }

    #[test]
    fn slices(before in lens(), len in lens(), after in 0..600usize) {
        let plane = random(0, before + len + after);
        check(|| plane.slice(before, len), len, |i| plane.get(before + i));
    }

    #[test]
    fn slices_of_whole_lines(before in 0..4usize, len in 0..8usize) {
        let (before, len) = (before * Line::BITS, len * Line::BITS);
        let plane = random(0, 2 * before + len + 1);
        check(|| plane.slice(before, before + len).slice(before, len), len, |i| plane.get(2 * before + i));
    }

    #[test]
    fn concatenations(parts in prop::collection::vec((lens(), any::<bool>()), 0..6)) {
        let parts: Vec<_> = parts.into_iter().zip(0..).map(|((len, flip), s)| (random(s, len), flip)).collect();
        let bits: Vec<bool> = parts.iter().flat_map(|(p, flip)| (0..p.len()).map(move |i| p.get(i) ^ flip)).collect();
        check(|| Bits::concat(New(bits.len()), parts.iter().map(|(p, flip)| (p.bits(), *flip))), bits.len(), |i| bits[i]);
    }

    #[test]
    fn reversals_and_prefix_sums(len in lens()) {
        let (plane, mut sum) = (random(0, len), false);
        check(|| plane.bits().reverse(New(len)), len, |i| plane.get(len - 1 - i));
        check(|| lines::prefix_xor(New(len), plane.lines()), len, |i| { sum ^= plane.get(i); sum });
    }

    #[test]
    fn zips_and_unzips(block in blocks(), bits in lens()) {
        let half = bits.div_ceil(block) * block;
        let sides = [random(0, half), random(1, half)];
        let zipped = || sides[0].bits().zip(New(2 * half), sides[1].bits(), block);
        check(zipped, 2 * half, |i| sides[i / block % 2].get(i / (2 * block) * block + i % block));
        for odd in [false, true] {
            check(|| zipped().bits().unzip(New(half), block, odd), half, |i| sides[usize::from(odd)].get(i));
        }
    }

    #[test]
    fn repetitions_and_parities(block in blocks(), len in prop_oneof![9 => 0..40usize, 1 => 500..600usize]) {
        let (short, long) = (random(0, len), random(1, len * block));
        check(|| short.bits().spread(New(len * block), block), len * block, |i| short.get(i / block));
        check(|| short.bits().tile(New(len * block), block), len * block, |i| short.get(i % len));
        check(|| long.bits().parity(New(len), block), len, |i| (0..block).fold(false, |sum, j| sum ^ long.get(i * block + j)));
    }
}
