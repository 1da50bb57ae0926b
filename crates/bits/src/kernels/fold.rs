//! Random linear combinations: of bits into field elements, and of field elements into fewer.

use super::{PAGE_LINES, Page};
use crate::field::{Element, mul_lanes, reduce_lanes};
use crate::simd::{ByteMap, Isa, Line, Vector, dispatch, prefetch};

/// The weights `rho[p / 8] X^(8 (p % 8))` of a page's 64 byte places `p`, in the order of [`Fold`].
pub struct Weights([Line; 8]);

impl Weights {
    /// Spreads a page's random line over its byte places.
    pub fn new(isa: Isa, rho: &Line) -> Weights {
        let mut weights = [Line::ZERO; 8];
        dispatch!(isa, V => {
            let halves = V::load(rho).interleave::<8>(V::load(rho));
            for (q, weight) in weights.iter_mut().enumerate() {
                let power = 16 * (q % 4);
                let [basis, _] = V::splat(1 << power).interleave::<8>(V::splat(1 << (power + 8)));
                *weight = mul_lanes(halves[q / 4], basis).line();
            }
        });
        Weights(weights)
    }
}

/// A linear map from the bits at one byte place of a page to a field element.
///
/// The elements of the 64 byte places fill eight lines: lane `2 h + e` of line `q` belongs to
/// `p = 16 h + 2 q + e`, which is the order that costs the fewest shuffles.
pub struct Fold {
    isa: Isa,
    maps: Vec<ByteMap>,
}

impl Fold {
    /// The map in which position `s` of tile `T` counts `coefficients[64 T + s]`.
    pub fn new(isa: Isa, coefficients: &[Element]) -> Fold {
        assert_eq!(coefficients.len(), 8 * PAGE_LINES);
        let (bytes, _) = coefficients.as_chunks::<8>();
        Fold { isa, maps: bytes.iter().map(|images| ByteMap::new(images.map(|image| image.0))).collect() }
    }

    /// Folds `page` into `out`, times `weights` if there are any. If `out` has 8 lines it takes the
    /// sum over the tiles; if it has 64, each tile gets 8 lines of its own.
    pub fn apply(&self, page: &Page, weights: Option<&Weights>, out: &mut [Line]) {
        assert!(out.len() == 8 || out.len() == PAGE_LINES);
        let span = 8 * PAGE_LINES / out.len();
        let parts = page.chunks_exact(span).zip(self.maps.chunks_exact(span)).zip(out.as_chunks_mut::<8>().0);
        dispatch!(self.isa, V => for ((lines, maps), out) in parts {
            let elements = fold_lines::<V>(lines, maps);
            for q in 0..8 {
                out[q] = match weights {
                    Some(weights) => mul_lanes(elements[q], V::load(&weights.0[q])).line(),
                    None => elements[q].line(),
                };
            }
        })
    }
}

#[inline(always)]
fn fold_lines<V: Vector>(lines: &[Line], maps: &[ByteMap]) -> [V; 8] {
    let mut bytes = [V::splat(0); 8];
    // Two lines at a time, because AVX-512 has a three-way XOR.
    for (pair, maps) in lines.as_chunks::<2>().0.iter().zip(maps.as_chunks::<2>().0) {
        // The next page of the same plane is almost always wanted soon.
        prefetch(pair.as_ptr().wrapping_add(PAGE_LINES));
        prefetch(pair.as_ptr().wrapping_add(PAGE_LINES + 1));
        let (first, second) = (V::load(&pair[0]), V::load(&pair[1]));
        for (byte, sum) in bytes.iter_mut().enumerate() {
            *sum = *sum ^ first.map_bytes(&maps[0], byte) ^ second.map_bytes(&maps[1], byte);
        }
    }
    // `bytes[i]` holds byte i of 64 elements. Bring each element's bytes together.
    let (mut pairs, mut quads, mut elements) = (bytes, bytes, bytes);
    for i in 0..4 {
        [pairs[i], pairs[i + 4]] = bytes[2 * i].interleave::<1>(bytes[2 * i + 1]);
    }
    for (to, from) in [(0, 0), (1, 2), (4, 4), (5, 6)] {
        [quads[to], quads[to + 2]] = pairs[from].interleave::<2>(pairs[from + 1]);
    }
    for i in [0, 2, 4, 6] {
        [elements[i], elements[i + 1]] = quads[i].interleave::<4>(quads[i + 1]);
    }
    elements
}

/// The sum of `lines[i] * coefficients[i]`, lane by lane, up to the end of the shorter of the two.
pub fn combine(isa: Isa, lines: &[Line], coefficients: &[Element]) -> Line {
    dispatch!(isa, V => {
        let mut sums = [V::splat(0); 2];
        for (line, coefficient) in lines.iter().zip(coefficients) {
            let [even, odd] = V::load(line).clmul(V::splat(coefficient.0));
            sums = [sums[0] ^ even, sums[1] ^ odd];
        }
        reduce_lanes(sums).line()
    })
}
