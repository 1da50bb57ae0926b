//! The vectors of the proof of a move, which have a field element for each row. `docs/shuffle.md` has the algebra.
//!
//! They are never stored whole. Each pass makes them again, a few blocks at a time, in the cache.

use bytemuck::{cast_slice, cast_slice_mut};

use super::{Block, EMPTY_BLOCK, STRIP_BLOCKS, lines_of, read_words, word_of};
use crate::field::{dot_lanes, finish_dot, mul_lanes, reduce_lanes};
use crate::simd::{Isa, Line, Vector, dispatch};
use crate::{Element, Plane, Prg};

/// The key stream that is the random vector.
const RANDOM_STREAM: u64 = 0;

/// A field element for each row, in an order of its own, and then some up to a multiple of 512.
#[derive(Clone, Copy)]
pub enum RowVector<'a> {
    /// For each row, its word of the first 64 planes, plus each further word times its own weight. Past the rows it is zero.
    Weighed {
        /// One or more, of equal length.
        planes: &'a [&'a Plane],
        /// One for each 64 planes after the first.
        weights: &'a [Element],
    },
    /// The random vector of a key.
    Random {
        /// The key.
        prg: &'a Prg,
        /// The vector's length.
        rows: usize,
    },
    /// The transpose of [`scatter`](crate::scatter), applied to a random vector: each row has the element of its
    /// destination, or zero if it has none.
    SentBack {
        /// The random vector's key.
        prg: &'a Prg,
        /// The random vector's length.
        rows: usize,
        /// One for each row of this vector.
        destinations: &'a [u32],
    },
}

impl RowVector<'_> {
    /// A vector is dealt, a line at a time, into so many pieces.
    pub const PIECES: usize = 8;

    /// The lines of a piece of a vector for so many rows.
    pub fn piece_lines(rows: usize) -> usize {
        rows.div_ceil(Line::BITS) * size_of::<Block>() / size_of::<Line>() / RowVector::PIECES
    }

    /// The inner product.
    pub fn dot(self, isa: Isa, other: RowVector<'_>) -> Element {
        let mut sum = Element::ZERO;
        for_each_strip(isa, [self, other], |[u, v]| sum = sum + Element::dot_lines(isa, u, v));
        sum
    }

    /// Entry `i * PIECES + j` is the inner product of piece `i` with piece `j` of `other`.
    pub fn table(self, isa: Isa, other: RowVector<'_>) -> Vec<Element> {
        const PIECES: usize = RowVector::PIECES;
        let mut table = [[Line::ZERO; PIECES]; PIECES];
        for_each_strip(isa, [self, other], |[u, v]| {
            dispatch!(isa, V => for (i, entries) in table.iter_mut().enumerate() {
                let mut sums = [V::splat(0); PIECES];
                for (u, v) in u.as_chunks::<PIECES>().0.iter().zip(v.as_chunks::<PIECES>().0) {
                    for j in 0..PIECES {
                        sums[j] = sums[j] ^ dot_lanes(V::load(&u[i]), V::load(&v[j]));
                    }
                }
                for j in 0..PIECES {
                    entries[j] = (V::load(&entries[j]) ^ sums[j]).line();
                }
            })
        });
        table.as_flattened().iter().map(finish_dot).collect()
    }

    /// The sum of the pieces, each times its coefficient.
    pub fn fold(self, isa: Isa, coefficients: &[Element]) -> Vec<Line> {
        assert_eq!(coefficients.len(), RowVector::PIECES);
        let mut folded = Vec::with_capacity(RowVector::piece_lines(self.rows()));
        for_each_strip(isa, [self], |[lines]| {
            dispatch!(isa, V => for lines in lines.as_chunks::<{ RowVector::PIECES }>().0 {
                folded.push(combine::<V>(lines.iter(), coefficients));
            })
        });
        folded
    }

    fn rows(self) -> usize {
        match self {
            RowVector::Weighed { planes, .. } => planes[0].len(),
            RowVector::Random { rows, .. } => rows,
            RowVector::SentBack { destinations, .. } => destinations.len(),
        }
    }
}

/// The sum of equally long consecutive pieces of `lines`, each times its coefficient.
pub fn fold_pieces(isa: Isa, lines: &[Line], coefficients: &[Element]) -> Vec<Line> {
    assert!(lines.len().is_multiple_of(coefficients.len()));
    let mut folded = vec![Line::ZERO; lines.len() / coefficients.len()];
    let piece_lines = folded.len();
    dispatch!(isa, V => for (index, line) in folded.iter_mut().enumerate() {
        *line = combine::<V>(lines[index..].iter().step_by(piece_lines), coefficients);
    });
    folded
}

#[inline(always)]
fn combine<'a, V: Vector>(lines: impl Iterator<Item = &'a Line>, coefficients: &[Element]) -> Line {
    let mut sums = [V::splat(0); 2];
    for (line, coefficient) in lines.zip(coefficients) {
        let [even, odd] = V::load(line).clmul(V::splat(coefficient.0));
        sums = [sums[0] ^ even, sums[1] ^ odd];
    }
    reduce_lanes(sums).line()
}

/// Shows `visit` the same strip of each vector, from the first strip to the last.
fn for_each_strip<const N: usize>(
    isa: Isa,
    vectors: [RowVector<'_>; N],
    mut visit: impl FnMut([&[Line]; N]),
) {
    assert!(vectors.iter().all(|vector| vector.rows() == vectors[0].rows()));
    let blocks = vectors[0].rows().div_ceil(Line::BITS);
    let mut readers = vectors.map(Reader::new);
    for first in (0..blocks).step_by(STRIP_BLOCKS) {
        visit(readers.each_mut().map(|reader| reader.read(isa, first, STRIP_BLOCKS.min(blocks - first))));
    }
}

/// Makes the strips of one vector.
struct Reader<'a> {
    vector: RowVector<'a>,
    planes: Vec<&'a [Line]>,
    /// Room for a strip, and for one of its terms.
    strips: Vec<Block>,
}

impl<'a> Reader<'a> {
    fn new(vector: RowVector<'a>) -> Reader<'a> {
        let planes =
            if let RowVector::Weighed { planes, .. } = vector { lines_of(planes) } else { Vec::new() };
        Reader { vector, planes, strips: vec![EMPTY_BLOCK; 2 * STRIP_BLOCKS] }
    }

    /// So many blocks, from number `first` on.
    fn read(&mut self, isa: Isa, first: usize, blocks: usize) -> &[Line] {
        let (strip, term) = self.strips[..2 * blocks].split_at_mut(blocks);
        match self.vector {
            RowVector::Weighed { weights, .. } => weigh(isa, &self.planes, weights, first, strip, term),
            RowVector::Random { prg, .. } => {
                prg.fill(RANDOM_STREAM, 64 * first as u64, strip.as_flattened_mut())
            }
            RowVector::SentBack { prg, rows, destinations } => {
                for (block, number) in strip.iter_mut().zip(first..) {
                    send_back(isa, prg, rows as u32, &destinations[number * Line::BITS..], block);
                }
            }
        }
        strip.as_flattened()
    }
}

fn weigh(
    isa: Isa,
    planes: &[&[Line]],
    weights: &[Element],
    first: usize,
    strip: &mut [Block],
    term: &mut [Block],
) {
    assert!(weights.len() + 1 >= planes.len().div_ceil(64));
    let (first_group, others) = planes.split_at(planes.len().min(64));
    dispatch!(isa, V => {
        read_words::<V>(first_group, first, strip);
        for (group, weight) in others.chunks(64).zip(weights) {
            read_words::<V>(group, first, term);
            for (sum, words) in strip.as_flattened_mut().iter_mut().zip(term.as_flattened()) {
                *sum = (V::load(sum) ^ mul_lanes(V::load(words), V::splat(weight.0))).line();
            }
        }
    })
}

/// For the first block of `destinations`, their elements of the random vector for so many `rows`.
fn send_back(isa: Isa, prg: &Prg, rows: u32, destinations: &[u32], block: &mut Block) {
    let (mut in_order, mut picks) = ([rows; Line::BITS], [0; Line::BITS]);
    let count = destinations.len().min(Line::BITS);
    in_order[..count].copy_from_slice(&destinations[..count]);
    let mut places = [[0; 8]; 64];
    for (lane, destinations) in in_order.as_chunks::<64>().0.iter().enumerate() {
        places.iter_mut().zip(destinations).for_each(|(line, &destination)| line[lane] = destination);
    }
    let places = cast_slice::<[u32; 8], u32>(&places);
    dispatch!(isa, _V => {
        picks.iter_mut().zip(places).for_each(|(pick, &place)| *pick = word_of(place));
        let elements = cast_slice_mut::<Line, u64>(block);
        prg.words_at(RANDOM_STREAM, &picks, elements);
        elements.iter_mut().zip(places).for_each(|(element, &place)| *element &= u64::from(place < rows).wrapping_neg());
    })
}
