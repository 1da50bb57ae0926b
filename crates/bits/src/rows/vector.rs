//! The vectors of the proof of a move, which have a field element for each row. `docs/shuffle.md` has the algebra.
//!
//! They are never stored whole. Each pass makes them again, a few blocks at a time, in the cache.

use bytemuck::cast;

use super::words::{MAX_PLANES, STRIP_BLOCKS, bits, first_places, lines_of, narrowest, read_words};
use crate::field::{dot_lanes, finish_dot, mul_lanes, reduce_lanes};
use crate::simd::{Isa, Line, Vector, dispatch, each_of_eight};
use crate::{Element, Plane, Prg};

/// The elements of 512 rows. Row `i` is in lane `i / 64` of line `i % 64`.
type Block = [Line; 64];
/// A row's random element is half of a block of its key's stream 0. This bit of its number says which half, and
/// the other bits which block.
const HALF_BIT: u32 = 6;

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
    /// destination, or zero if that is [`NOWHERE`](crate::NOWHERE).
    SentBack {
        /// The random vector's key.
        prg: &'a Prg,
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

    /// The inner product with each of `others`.
    pub fn dots(self, isa: Isa, others: &[RowVector<'_>]) -> Vec<Element> {
        assert!(others.iter().all(|other| other.rows() == self.rows()));
        let mut sums = Vec::from_iter(others.iter().map(|&other| (Reader::new(other), Element::ZERO)));
        let mut own = Reader::new(self);
        for (first, blocks) in self.strips() {
            let u = own.read(isa, first, blocks);
            for (other, sum) in &mut sums {
                *sum = *sum + Element::dot_lines(isa, u, other.read(isa, first, blocks));
            }
        }
        sums.into_iter().map(|(_, sum)| sum).collect()
    }

    /// Entry `i * PIECES + j` is the inner product of piece `i` with piece `j` of `other`.
    pub fn table(self, isa: Isa, other: RowVector<'_>) -> Vec<Element> {
        const PIECES: usize = RowVector::PIECES;
        let mut table = [[Line::ZERO; PIECES]; PIECES];
        assert_eq!(self.rows(), other.rows());
        let mut readers = [self, other].map(Reader::new);
        for (first, blocks) in self.strips() {
            let [u, v] = readers.each_mut().map(|reader| reader.read(isa, first, blocks));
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
        }
        table.as_flattened().iter().map(finish_dot).collect()
    }

    /// The sum of the pieces, each times its coefficient.
    pub fn fold(self, isa: Isa, coefficients: &[Element]) -> Vec<Line> {
        assert_eq!(coefficients.len(), RowVector::PIECES);
        let mut folded = Vec::with_capacity(RowVector::piece_lines(self.rows()));
        let mut reader = Reader::new(self);
        for (first, blocks) in self.strips() {
            let lines = reader.read(isa, first, blocks);
            dispatch!(isa, V => for lines in lines.as_chunks::<{ RowVector::PIECES }>().0 {
                folded.push(combine::<V>(lines.iter(), coefficients));
            })
        }
        folded
    }

    /// The first block of each strip, and how many it has.
    fn strips(self) -> impl Iterator<Item = (usize, usize)> {
        let blocks = self.rows().div_ceil(Line::BITS);
        (0..blocks).step_by(STRIP_BLOCKS).map(move |first| (first, STRIP_BLOCKS.min(blocks - first)))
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

/// Makes the strips of one vector.
struct Reader<'a> {
    vector: RowVector<'a>,
    planes: Vec<&'a [Line]>,
    /// Room for a strip, and for what it is made from.
    strips: Vec<Block>,
}

impl<'a> Reader<'a> {
    fn new(vector: RowVector<'a>) -> Reader<'a> {
        let planes =
            if let RowVector::Weighed { planes, .. } = vector { lines_of(planes) } else { Vec::new() };
        Reader { vector, planes, strips: vec![[Line::ZERO; 64]; 2 * STRIP_BLOCKS] }
    }

    /// So many blocks, from number `first` on.
    fn read(&mut self, isa: Isa, first: usize, blocks: usize) -> &[Line] {
        let (strip, spare) = self.strips.split_at_mut(blocks);
        let spare = spare.as_flattened_mut();
        match self.vector {
            RowVector::Weighed { weights, .. } => {
                assert!(weights.len() + 1 >= self.planes.len().div_ceil(MAX_PLANES));
                for (number, group) in self.planes.chunks(MAX_PLANES).enumerate() {
                    let weight = number.checked_sub(1).map(|number| weights[number]);
                    narrowest!(group.len(), W => weigh::<W>(isa, group, weight, first, strip, spare));
                }
            }
            RowVector::Random { prg, .. } => random(isa, prg, first, strip),
            RowVector::SentBack { prg, destinations } => {
                for (block, number) in strip.iter_mut().zip(first..) {
                    send_back(isa, prg, &destinations[number * Line::BITS..], block, spare);
                }
            }
        }
        strip.as_flattened()
    }
}

/// Writes the words of `planes` into `strip`, or adds them to it times a `weight`.
fn weigh<W>(
    isa: Isa,
    planes: &[&[Line]],
    weight: Option<Element>,
    first: usize,
    strip: &mut [Block],
    spare: &mut [Line],
) {
    dispatch!(isa, V => {
        let words = &mut spare[..strip.len() * bits::<W>()];
        match weight {
            None if size_of::<W>() == size_of::<Element>() => read_words::<V, W>(planes, first, strip.as_flattened_mut()),
            None => {
                read_words::<V, W>(planes, first, words);
                widen::<V, W>(words, strip, #[inline(always)] |element, word| *element = word.line());
            }
            Some(weight) => {
                read_words::<V, W>(planes, first, words);
                widen::<V, W>(words, strip, #[inline(always)] |element, word| {
                    *element = (V::load(element) ^ mul_lanes(word, V::splat(weight.0))).line();
                });
            }
        }
    })
}

/// Shows `visit` each line of `strip`, with the `words` of its rows as elements.
#[inline(always)]
fn widen<V: Vector, W>(words: &[Line], strip: &mut [Block], mut visit: impl FnMut(&mut Line, V)) {
    let mask = V::splat(u64::MAX >> (64 - bits::<W>()));
    for (block, words) in strip.iter_mut().zip(words.chunks_exact(bits::<W>())) {
        for (line, words) in words.iter().enumerate() {
            each_of_eight!(k => if k * bits::<W>() < 64 {
                visit(&mut block[k * bits::<W>() + line], V::load(words).shr((k * bits::<W>()) as u32) & mask);
            });
        }
    }
}

/// The blocks of the random vector, from number `first` on.
fn random(isa: Isa, prg: &Prg, first: usize, strip: &mut [Block]) {
    dispatch!(isa, V => {
        let (rows, counters) = (V::load(&Line([0, 0, 128, 0, 256, 0, 384, 0])), V::load(&cast([[!0u64, 0]; 4])));
        for (block, number) in strip.iter_mut().zip(first..) {
            for (line, row) in block.iter_mut().zip(number * Line::BITS..) {
                *line = (rows ^ (V::splat(row as u64) & counters)).line();
            }
        }
    });
    prg.encrypt(strip.as_flattened_mut());
}

/// For the first block of `destinations`, their elements of the random vector.
fn send_back(isa: Isa, prg: &Prg, destinations: &[u32], block: &mut Block, spare: &mut [Line]) {
    let mut padded = None;
    let destinations = first_places::<{ Line::BITS }>(destinations, &mut padded);
    let (fours, counters) = (destinations.as_chunks::<4>().0, &mut spare.as_chunks_mut::<2>().0[..64]);
    dispatch!(isa, V => {
        let zero = V::splat(0);
        for (at, (lines, counters)) in block.chunks_exact_mut(4).zip(counters.chunks_exact_mut(4)).enumerate() {
            // Four rows of each even lane, and of each odd one.
            let even = V::load(&cast([fours[at], fours[at + 32], fours[at + 64], fours[at + 96]]));
            let odd = V::load(&cast([fours[at + 16], fours[at + 48], fours[at + 80], fours[at + 112]]));
            let [low, high] = even.interleave::<4>(odd);
            let ([a, b], [c, d]) = (low.interleave::<4>(zero), high.interleave::<4>(zero));
            for (k, places) in [a, b, c, d].into_iter().enumerate() {
                let [even, odd] = (places & V::splat(!(1 << HALF_BIT))).interleave::<8>(zero);
                (lines[k], counters[k]) = (places.line(), [even.line(), odd.line()]);
            }
        }
        prg.encrypt(counters.as_flattened_mut());
        for (line, [even, odd]) in block.iter_mut().zip(&*counters) {
            let ([low, high], places) = (V::load(even).interleave::<8>(V::load(odd)), V::load(line));
            let is_high = zero.flip_lanes(places.shl(63 - HALF_BIT).top_bits());
            let is_kept = V::splat(!0).flip_lanes(places.shl(32).top_bits());
            *line = (is_high.select(high, low) & is_kept).line();
        }
    })
}
