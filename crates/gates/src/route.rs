//! The one move between chunks. It sends nothing between parties, but it ends a stage.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::circuit::Op;
use crate::digest::digest;
use crate::{Circuit, Shape, Wire};

/// A run of places in a routed chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Piece {
    /// So many zeros.
    Zeros(usize),
    /// Places `start..start + len` of one chunk of the route's source number `source`.
    Range { source: usize, chunk: usize, start: usize, len: usize },
}

impl Piece {
    /// The number of places.
    pub fn rows(self) -> usize {
        let (Piece::Zeros(len) | Piece::Range { len, .. }) = self;
        len
    }
}

/// Says of each new chunk which pieces of old chunks make it up. Make one, and use it for many wires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route(Arc<Table>);

#[derive(Debug, Serialize, Deserialize)]
struct Table {
    sources: Vec<Shape>,
    pieces: Pieces,
    shape: Shape,
    digest: [u8; 32],
}

#[derive(Debug, Serialize, Deserialize)]
enum Pieces {
    /// For each new chunk.
    Listed(Vec<Vec<Piece>>),
    /// Those of [`Route::exchange`], which are too many to list: the square of the chunks.
    Exchange { stride: usize, len: usize },
}

impl PartialEq for Route {
    fn eq(&self, other: &Route) -> bool {
        self.0.digest == other.0.digest
    }
}

impl Eq for Route {}

impl Hash for Route {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write(&self.0.digest);
    }
}

impl Route {
    /// A route from wires of the shapes `sources`. All the new `chunks` must be equally long.
    pub fn new(sources: Vec<Shape>, mut chunks: Vec<Vec<Piece>>) -> Route {
        let len_of = |pieces: &[Piece]| pieces.iter().map(|piece| piece.rows()).sum();
        let shape = Shape::new(chunks.len(), len_of(&chunks[0]));
        for pieces in &mut chunks {
            pieces.retain(|piece| piece.rows() > 0);
            assert_eq!(len_of(pieces), shape.len, "a route's chunks differ in length");
            for &piece in pieces.iter() {
                if let Piece::Range { source, chunk, start, len } = piece {
                    assert!(chunk < sources[source].chunks && start + len <= sources[source].len);
                }
            }
        }
        Route::of(sources, Pieces::Listed(chunks), shape)
    }

    fn of(sources: Vec<Shape>, pieces: Pieces, shape: Shape) -> Route {
        let digest = digest(&(&sources, &pieces));
        Route(Arc::new(Table { sources, pieces, shape, digest }))
    }

    /// Lays `pieces`, of any lengths, end to end and cuts them to `shape`. Zeros fill what is left,
    /// and what does not fit is dropped.
    pub fn packed(sources: Vec<Shape>, pieces: impl IntoIterator<Item = Piece>, shape: Shape) -> Route {
        let mut chunks = vec![Vec::new(); shape.chunks];
        let mut at = 0;
        for piece in pieces.into_iter().chain([Piece::Zeros(shape.rows())]) {
            let mut done = 0;
            while done < piece.rows() && at < shape.rows() {
                let len = (piece.rows() - done).min(shape.len - at % shape.len);
                chunks[at / shape.len].push(match piece {
                    Piece::Zeros(_) => Piece::Zeros(len),
                    Piece::Range { source, chunk, start, .. } => {
                        Piece::Range { source, chunk, start: start + done, len }
                    }
                });
                (done, at) = (done + len, at + len);
            }
        }
        Route::new(sources, chunks)
    }

    /// The pieces that hold `rows`, counted across chunks, of the source number `source`.
    pub fn rows_of(source: usize, shape: Shape, rows: std::ops::Range<usize>) -> impl Iterator<Item = Piece> {
        let len = shape.len.max(1);
        (rows.start / len..rows.end.div_ceil(len)).map(move |chunk| {
            let (start, end) = (rows.start.max(chunk * len), rows.end.min((chunk + 1) * len));
            Piece::Range { source, chunk, start: start - chunk * len, len: end.saturating_sub(start) }
        })
    }

    /// All rows of all `sources` in turn, cut to `shape` as by [`Route::packed`].
    pub fn append(sources: &[Shape], shape: Shape) -> Route {
        let pieces =
            sources.iter().enumerate().flat_map(|(i, &from)| Route::rows_of(i, from, 0..from.rows()));
        Route::packed(sources.to_vec(), pieces, shape)
    }

    /// Every chunk sends `len` places to every chunk: to the first from its start, and to each next one from
    /// `stride` places further on. The last piece is followed by none.
    pub fn exchange(chunks: usize, stride: usize, len: usize) -> Route {
        let source = Shape::new(chunks, (chunks - 1) * stride + len);
        Route::of(vec![source], Pieces::Exchange { stride, len }, Shape::new(chunks, chunks * len))
    }

    /// The shape of the result.
    pub fn shape(&self) -> Shape {
        self.0.shape
    }

    /// The shapes of the sources.
    pub fn sources(&self) -> &[Shape] {
        &self.0.sources
    }

    /// What one new chunk is made of.
    pub fn pieces(&self, chunk: usize) -> impl Iterator<Item = Piece> {
        let (listed, senders, start, len) = match self.0.pieces {
            Pieces::Listed(ref chunks) => (&chunks[chunk][..], 0, 0, 0),
            Pieces::Exchange { stride, len } => (&[][..], self.shape().chunks, chunk * stride, len),
        };
        let exchanged = (0..senders).map(move |from| Piece::Range { source: 0, chunk: from, start, len });
        listed.iter().copied().chain(exchanged.filter(|piece| piece.rows() > 0))
    }

    pub(crate) fn is_exchange(&self) -> bool {
        matches!(self.0.pieces, Pieces::Exchange { .. })
    }

    fn listed(&self) -> &[Vec<Piece>] {
        if let Pieces::Listed(chunks) = &self.0.pieces { chunks } else { &[] }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        self.listed().iter().map(|pieces| size_of_val(pieces) + size_of_val(&pieces[..])).sum()
    }

    /// Whether every chunk is made in the same way, and only from chunks of its own number.
    fn stays_in_chunks(&self) -> bool {
        let moved_to = |piece: Piece, chunk: usize| match piece {
            Piece::Range { source, start, len, .. } => Piece::Range { source, chunk, start, len },
            Piece::Zeros(_) => piece,
        };
        self.sources().iter().all(|source| source.chunks == self.shape().chunks)
            && (0..self.shape().chunks)
                .all(|chunk| self.pieces(0).map(|piece| moved_to(piece, chunk)).eq(self.pieces(chunk)))
    }

    fn has_zeros(&self) -> bool {
        self.listed().iter().flatten().any(|piece| matches!(piece, Piece::Zeros(_)))
    }
}

impl Circuit {
    /// Moves bits between chunks. A route that needs no other chunk does not end the stage.
    pub fn route(&mut self, route: &Route, sources: &[Wire]) -> Wire {
        assert_eq!(sources.len(), route.sources().len());
        if sources.iter().all(|&wire| wire == Wire::ZERO) {
            return Wire::ZERO;
        }
        if sources.iter().all(|&wire| wire == Wire::ONE) && !route.has_zeros() {
            return Wire::ONE;
        }
        if !route.stays_in_chunks() {
            return self.add_route(route, sources);
        }
        let part = |piece: Piece| match piece {
            Piece::Zeros(len) => (Wire::ZERO, len),
            Piece::Range { source, start, len, .. } => (self.slice(sources[source], start, len), len),
        };
        let parts: Vec<_> = route.pieces(0).map(part).collect();
        self.concat(route.shape().chunks, &parts)
    }

    /// The same bits, in a later stage. Bounds the work of a task, and what a crash can lose.
    pub fn cut(&mut self, wire: Wire) -> Wire {
        let Some(shape) = self.shape(wire).filter(|_| !self.is_public(wire)) else { return wire };
        self.add_route(&Route::append(&[shape], shape), &[wire.upright()]).inverted_if(wire.is_inverted())
    }

    /// A wire of the shape `to` for others to come [after](Circuit::after). It waits for the task that makes the last chunk
    /// of `wire`, and so keeps the outputs of no other.
    pub fn end_of(&mut self, wire: Wire, to: Shape) -> Wire {
        let Some(from) = self.shape(wire) else { return wire };
        let bit = Piece::Range { source: 0, chunk: from.chunks - 1, start: 0, len: 1 };
        let bit = self.route(&Route::new(vec![from], vec![vec![bit]; to.chunks]), &[wire]);
        self.spread(bit, to.len)
    }

    /// The same rows in other chunks. Zeros fill what is left, and what does not fit is dropped.
    pub fn rechunk(&mut self, from: Shape, wire: Wire, to: Shape) -> Wire {
        self.route(&Route::append(&[from], to), &[wire])
    }

    /// All rows in one chunk.
    pub fn gather(&mut self, from: Shape, wire: Wire) -> Wire {
        self.rechunk(from, wire, Shape::single(from.rows()))
    }

    /// The inverse of [`Circuit::gather`].
    pub fn scatter(&mut self, wire: Wire, to: Shape) -> Wire {
        self.rechunk(Shape::single(to.rows()), wire, to)
    }

    /// A copy of a wire's only chunk in each chunk of `to`.
    pub fn replicate(&mut self, wire: Wire, to: Shape) -> Wire {
        let whole = Piece::Range { source: 0, chunk: 0, start: 0, len: to.len };
        self.route(&Route::new(vec![Shape::single(to.len)], vec![vec![whole]; to.chunks]), &[wire])
    }

    /// Moves all rows `by` places towards the end, or the start if negative. Zeros come in.
    /// Only the rows that change chunks are routed.
    pub fn shift_rows(&mut self, shape: Shape, wire: Wire, by: isize) -> Wire {
        let gap = by.unsigned_abs().min(shape.rows());
        if shape.chunks == 1 || gap == 0 {
            return self.shift(shape, wire, by);
        }
        if gap < shape.len {
            let (edge, rest) = (shape.with_len(gap), shape.len - gap);
            let leaving = self.slice(wire, if by < 0 { 0 } else { rest }, gap);
            let arriving = (self.shift_rows(edge, leaving, by), gap);
            let staying = (self.slice(wire, if by < 0 { gap } else { 0 }, rest), rest);
            return self
                .concat(shape.chunks, &if by < 0 { [staying, arriving] } else { [arriving, staying] });
        }
        let (lead, first) = if by < 0 { (0, gap) } else { (gap, 0) };
        let pieces = [Piece::Zeros(lead)].into_iter().chain(Route::rows_of(0, shape, first..shape.rows()));
        self.route(&Route::packed(vec![shape], pieces, shape), &[wire])
    }

    /// All rows from last to first.
    pub fn reverse_rows(&mut self, shape: Shape, wire: Wire) -> Wire {
        let whole = |chunk| vec![Piece::Range { source: 0, chunk, start: 0, len: shape.len }];
        let swapped =
            self.route(&Route::new(vec![shape], (0..shape.chunks).rev().map(whole).collect()), &[wire]);
        self.reverse(swapped)
    }

    fn add_route(&mut self, route: &Route, sources: &[Wire]) -> Wire {
        let sources =
            sources.iter().zip(route.sources()).map(|(&w, &shape)| self.materialise(w, shape)).collect();
        self.add(Op::Route(route.clone()), sources, route.shape())
    }
}
