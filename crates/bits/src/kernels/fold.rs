//! Random linear combinations: of bits into field elements, and of field elements into fewer.

use super::grid::{EMPTY_ROW, ROW_LINES, Row};
use super::{Lookahead, PAGE_LINES, Page, TILES};
use crate::field::{Element, mul_lanes, reduce_lanes};
use crate::simd::{ByteMap, Isa, Line, Vector, dispatch, each_of_eight, transpose_bits};

/// Lines that hold the words of one tile, at eight positions to a byte.
const TILE_LINES: usize = PAGE_LINES / TILES;

/// The weights `rho[p / 8] X^(8 (p % 8))` of a page's 64 byte places `p`, in the order of [`Fold`].
pub(super) struct Weights([Line; 8]);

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

    /// Line `q` of a tile's elements, times their weights.
    #[inline(always)]
    pub fn times<V: Vector>(&self, q: usize, part: usize, elements: V) -> V {
        mul_lanes(elements, V::load_part(&self.0[q], part))
    }
}

/// A linear map from each word of a page to a field element.
///
/// The elements of a tile's 64 byte places fill eight lines: lane `2 h + e` of line `q` belongs to
/// `p = 16 h + 2 q + e`, which is the order that costs the fewest shuffles.
pub(super) struct Fold {
    /// For every tile, or one for all.
    maps: Vec<[ByteMap; TILE_LINES]>,
    /// Bit `b` of byte `p` of `tiles[T][k]` is position `8 k + b` of the word `(T, p)`.
    tiles: Box<[[Line; TILE_LINES]; TILES]>,
}

impl Fold {
    /// The map in which position `s` counts `positions[s]`.
    pub fn plain(positions: &[Element]) -> Fold {
        Fold::new(positions, 1)
    }

    /// The same, times `X^T` in tile `T`: the part of a word's weight that [`Weights`] leaves out.
    pub fn weighted(positions: &[Element]) -> Fold {
        Fold::new(positions, TILES)
    }

    fn new(positions: &[Element], powers: usize) -> Fold {
        assert_eq!(positions.len(), PAGE_LINES);
        let map = |power: usize, k: usize| {
            ByteMap::new(std::array::from_fn(|b| (positions[8 * k + b] * Element(1 << power)).0))
        };
        let maps = (0..powers).map(|power| std::array::from_fn(|k| map(power, k))).collect();
        Fold { maps, tiles: Box::new([[Line::ZERO; TILE_LINES]; TILES]) }
    }

    /// Takes in the XOR of two pages.
    #[inline(always)]
    pub fn load<V: Vector>(&mut self, [first, second]: [&Page; 2], ahead: &mut Lookahead) {
        ahead.advance(2);
        for k in 0..TILE_LINES {
            ahead.step();
            for part in 0..V::PARTS {
                let mut lines = [V::splat(0); 8];
                for (b, line) in lines.iter_mut().enumerate() {
                    *line = V::load_part(&first[8 * k + b], part) ^ V::load_part(&second[8 * k + b], part);
                }
                transpose_bits(&mut lines);
                for (tile, line) in self.tiles.iter_mut().zip(lines) {
                    line.store_part(&mut tile[k], part);
                }
            }
        }
    }

    /// One part of the elements of one tile of what was loaded.
    #[inline(always)]
    pub fn tile<V: Vector>(&self, tile: usize, part: usize) -> [V; ROW_LINES] {
        fold_lines(&self.tiles[tile], part, self.maps.get(tile).unwrap_or(&self.maps[0]))
    }
}

#[inline(always)]
fn fold_lines<V: Vector>(lines: &[Line; TILE_LINES], part: usize, maps: &[ByteMap; TILE_LINES]) -> [V; 8] {
    let mut bytes = [V::splat(0); 8];
    // Two lines at a time, because AVX-512 has a three-way XOR.
    for (pair, maps) in lines.as_chunks::<2>().0.iter().zip(maps.as_chunks::<2>().0) {
        let (first, second) = (V::load_part(&pair[0], part), V::load_part(&pair[1], part));
        each_of_eight!(i => bytes[i] = bytes[i] ^ first.map_bytes(&maps[0], i) ^ second.map_bytes(&maps[1], i));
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

/// The sum of `rows[i] * coefficients[i]`, lane by lane.
pub(super) fn combine(isa: Isa, rows: &[Row], coefficients: &[Element], ahead: &mut Lookahead) -> Row {
    let mut combined = EMPTY_ROW;
    dispatch!(isa, V => for (operand, combined) in combined.iter_mut().enumerate() {
        // The sums of so many lines fit in registers.
        let together = ROW_LINES / V::PARTS / V::PARTS;
        for first in (0..ROW_LINES).step_by(together) {
            let mut sums = [[V::splat(0); 2]; ROW_LINES];
            for (rows, coefficients) in rows.as_chunks::<2>().0.iter().zip(coefficients.as_chunks::<2>().0) {
                if first == 0 {
                    ahead.step();
                }
                for (line, sums) in sums[..together].iter_mut().enumerate() {
                    let one = V::load(&rows[0][operand][first + line]).clmul(V::splat(coefficients[0].0));
                    let other = V::load(&rows[1][operand][first + line]).clmul(V::splat(coefficients[1].0));
                    *sums = [sums[0] ^ one[0] ^ other[0], sums[1] ^ one[1] ^ other[1]];
                }
            }
            for (line, &sums) in combined[first..].iter_mut().zip(&sums[..together]) {
                *line = reduce_lanes(sums).line();
            }
        }
    });
    combined
}
