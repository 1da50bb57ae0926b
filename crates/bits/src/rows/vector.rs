//! The vectors of the proof of a move, which have a field element for each row. `docs/shuffle.md` has the algebra.
//!
//! They are never stored whole. Each pass makes them again, a few blocks at a time, in the cache.

use bytemuck::cast_slice;

use super::words::{MAX_PLANES, STRIP_BLOCKS, bits, first_places, lines_of, narrowest, read_words, word_of};
use crate::field::{mul_lanes, reduce_lanes};
use crate::kernels::{ProductGrid, ROW_LINES};
use crate::simd::{Isa, Line, Vector, dispatch, each_of_eight};
use crate::{Element, Plane, Prg};

/// The elements of 512 rows, in the order of their words.
type Block = [Line; 64];

/// The random choices that turn a move's planes into one number.
///
/// A row's *element* is its word of the first 64 planes, plus each further word times its own weight. The rows after the
/// move have the random vector `r`: the weight of a row's block, times that of its place in the block.
pub struct RowWeights {
    isa: Isa,
    /// One for each 64 planes after the first.
    of_words: Vec<Element>,
    /// They are followed by zeros, up to a power of two. So the last one is the weight of [`NOWHERE`](crate::NOWHERE).
    of_blocks: Vec<Element>,
    /// One for each 64 bits of a block's words. Narrow words that share one are told apart by their powers of X.
    of_lanes: Vec<Line>,
    /// What that comes to for each row of a block.
    of_places: [Element; Line::BITS],
}

impl RowWeights {
    /// For so many `planes`, which have so many `rows` after the move.
    pub fn new(isa: Isa, prg: &Prg, planes: usize, rows: usize) -> RowWeights {
        let blocks = rows.div_ceil(Line::BITS);
        let mut of_blocks = prg.elements(0, blocks);
        of_blocks.resize((blocks + 1).next_power_of_two(), Element::ZERO);
        let (of_lanes, of_places) = narrowest!(planes, W => {
            let of_lanes = prg.lines(2, bits::<W>());
            let of_places = of_places::<W>(isa, &of_lanes);
            (of_lanes, of_places)
        });
        RowWeights { isa, of_words: prg.elements(1, planes / MAX_PLANES), of_blocks, of_lanes, of_places }
    }

    /// The elements of some planes. Past their rows they are zero.
    pub fn weigh<'a>(&'a self, planes: &'a [&'a Plane]) -> RowVector<'a> {
        assert_eq!(self.of_words.len(), planes.len() / MAX_PLANES);
        RowVector { weights: self, rows: planes[0].len(), source: Source::Planes(lines_of(planes)) }
    }

    /// The transpose of [`scatter`](crate::scatter), applied to `r`: each row has the weight of its destination.
    pub fn sent_back<'a>(&'a self, destinations: &'a [u32]) -> RowVector<'a> {
        RowVector { weights: self, rows: destinations.len(), source: Source::Destinations(destinations) }
    }

    /// The inner product of `r` and the elements of some planes.
    pub fn claim(&self, planes: &[&Plane]) -> Element {
        let (vector, lines) = (self.weigh(planes), lines_of(planes));
        let (mut strip, mut sums) = (Strip::new(), Vec::with_capacity(self.of_blocks.len()));
        for (first, blocks) in vector.strips() {
            let words = if planes.len() > MAX_PLANES {
                strip.read(&vector, first, blocks).as_flattened()
            } else {
                let words = &mut strip.0.as_flattened_mut()[..blocks * self.of_lanes.len()];
                narrowest!(planes.len(), W => dispatch!(self.isa, V => read_words::<V, W, W, 1>([&lines], first, words)));
                words
            };
            let sum = |block| Element::dot_lines(self.isa, block, &self.of_lanes);
            sums.extend(words.chunks(self.of_lanes.len()).map(sum));
        }
        Element::dot(&sums, &self.of_blocks[..sums.len()])
    }
}

fn of_places<W>(isa: Isa, of_lanes: &[Line]) -> [Element; Line::BITS] {
    let mut shifted: Block = [Line::ZERO; 64];
    dispatch!(isa, V => for (at, line) in shifted.iter_mut().enumerate() {
        let power = at / bits::<W>() * bits::<W>();
        *line = mul_lanes(V::load(&of_lanes[at - power]), V::splat(1 << power)).line();
    });
    let (shifted, in_lane) = (cast_slice::<Line, Element>(&shifted), 64 / bits::<W>());
    std::array::from_fn(|row| {
        let word = word_of::<W>(row as u32) as usize;
        shifted[word % in_lane * 8 * bits::<W>() + word / in_lane]
    })
}

/// A field element for each row, in an order of its own, and then zeros up to a multiple of 512.
pub struct RowVector<'a> {
    weights: &'a RowWeights,
    rows: usize,
    source: Source<'a>,
}

enum Source<'a> {
    Planes(Vec<&'a [Line]>),
    Destinations(&'a [u32]),
}

impl RowVector<'_> {
    /// So many variables number the pieces that a vector is dealt into, a few lines at a time.
    pub const VARS: usize = 3;

    /// The lines of a piece of a vector for so many rows.
    pub fn piece_lines(rows: usize) -> usize {
        rows.div_ceil(Line::BITS) * ROW_LINES
    }

    /// The [grid](ProductGrid) of its pieces and those of `other`; and its inner product with a `third`, if there is one.
    pub fn grid(&self, other: &RowVector<'_>, third: Option<&RowVector<'_>>) -> (Vec<Element>, Element) {
        assert!(third.into_iter().chain([other]).all(|it| it.rows == self.rows));
        let (isa, mut own, mut others) = (self.weights.isa, Strip::new(), Strip::new());
        let (mut grid, mut product) = (ProductGrid::new(isa, RowVector::VARS), Element::ZERO);
        for (first, blocks) in self.strips() {
            let own = own.read(self, first, blocks);
            for (u, v) in own.iter().zip(others.read(other, first, blocks)) {
                grid.add(u.chunks(ROW_LINES).zip(v.chunks(ROW_LINES)));
            }
            if let Some(third) = third {
                let third = others.read(third, first, blocks);
                product = product + Element::dot_lines(isa, own.as_flattened(), third.as_flattened());
            }
        }
        (grid.finish(), product)
    }

    /// The sum of the pieces, each times its coefficient; and then zeros, up to so many `lines`.
    pub fn fold(&self, coefficients: &[Element], lines: usize) -> Vec<Line> {
        let coefficients: &[_; 1 << RowVector::VARS] = coefficients.try_into().expect("each piece has one");
        let (mut folded, mut strip) = (Vec::with_capacity(lines), Strip::new());
        for (first, blocks) in self.strips() {
            let blocks = strip.read(self, first, blocks);
            dispatch!(self.weights.isa, V => for block in blocks {
                for line in 0..ROW_LINES {
                    folded.push(combine::<V>(block.as_chunks::<ROW_LINES>().0.iter().map(|piece| &piece[line]), coefficients));
                }
            })
        }
        assert!(folded.len() <= lines);
        folded.resize(lines, Line::ZERO);
        folded
    }

    /// The first block of each strip, and how many it has.
    fn strips(&self) -> impl Iterator<Item = (usize, usize)> {
        let blocks = self.rows.div_ceil(Line::BITS);
        (0..blocks).step_by(STRIP_BLOCKS).map(move |first| (first, STRIP_BLOCKS.min(blocks - first)))
    }
}

/// The sum of equally long `pieces`, each times its coefficient.
pub fn fold_pieces(isa: Isa, pieces: &[&[Line]], coefficients: &[Element]) -> Vec<Line> {
    assert!(pieces.len() == coefficients.len() && pieces.iter().all(|piece| piece.len() == pieces[0].len()));
    let mut folded = vec![Line::ZERO; pieces[0].len()];
    dispatch!(isa, V => for (index, line) in folded.iter_mut().enumerate() {
        *line = combine::<V>(pieces.iter().map(|piece| &piece[index]), coefficients);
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

/// Room for a strip of a vector, and for what it is made from.
struct Strip(Vec<Block>);

impl Strip {
    fn new() -> Strip {
        Strip(vec![[Line::ZERO; 64]; 2 * STRIP_BLOCKS])
    }

    /// So many blocks, from number `first` on.
    fn read(&mut self, vector: &RowVector<'_>, first: usize, blocks: usize) -> &[Block] {
        let ((strip, spare), weights) = (self.0.split_at_mut(blocks), vector.weights);
        match &vector.source {
            Source::Planes(planes) => {
                let (strip, spare) = (strip.as_flattened_mut(), spare[..blocks].as_flattened_mut());
                for (number, group) in planes.chunks(MAX_PLANES).enumerate() {
                    let words = if number == 0 { &mut *strip } else { &mut *spare };
                    narrowest!(group.len(), W => dispatch!(weights.isa, V => read_words::<V, W, u64, 1>([group], first, words)));
                    if let Some(Element(weight)) =
                        number.checked_sub(1).map(|number| weights.of_words[number])
                    {
                        dispatch!(weights.isa, V => for (sum, words) in strip.iter_mut().zip(&*spare) {
                            *sum = (V::load(sum) ^ mul_lanes(V::load(words), V::splat(weight))).line();
                        })
                    }
                }
            }
            Source::Destinations(destinations) => {
                for (block, number) in strip.iter_mut().zip(first..) {
                    send_back(weights, &destinations[number * Line::BITS..], block);
                }
            }
        }
        strip
    }
}

/// For the first block of `destinations`, their weights.
fn send_back(weights: &RowWeights, destinations: &[u32], block: &mut Block) {
    dispatch!(weights.isa, V => {
        let (mut padded, last) = (None, weights.of_blocks.len() - 1);
        let (of_blocks, of_places) = (&weights.of_blocks[..=last], &weights.of_places);
        let destinations = first_places::<{ Line::BITS }>(destinations, &mut padded);
        for (number, line) in block.iter_mut().enumerate() {
            let (mut one, mut other) = (Line::ZERO, Line::ZERO);
            each_of_eight!(lane => {
                // The inverse of `word_of`.
                let to = destinations[number / 8 + number % 8 * 16 + lane / 2 * 128 + lane % 2 * 8] as usize;
                (one.0[lane], other.0[lane]) = (of_blocks[(to / Line::BITS) & last].0, of_places[to % Line::BITS].0);
            });
            *line = mul_lanes(V::load(&one), V::load(&other)).line();
        }
    })
}
