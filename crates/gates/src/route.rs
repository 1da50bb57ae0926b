//! The one move between chunks. It sends nothing between parties, but it ends a stage.

use std::collections::HashSet;
use std::hash::{Hash, Hasher};
use std::ops::Range;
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

/// Places that a route takes from one source, or zeros. A source's rows are counted across its chunks, and zeros follow them.
///
/// An exchange has as many pieces as the square of the chunks, and is one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Run {
    /// So many zeros.
    Zeros(usize),
    /// Rows `start..start + len`.
    Rows { source: usize, start: usize, len: usize },
    /// Cells of `len` rows of the first source, as two nested loops take them from `start` on.
    Cells { start: usize, len: usize, outer: Steps, inner: Steps },
}

/// A loop that goes `count` times, and moves on by `rows` each time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Steps {
    /// How often it goes.
    pub count: usize,
    /// How far it moves.
    pub rows: usize,
}

impl Steps {
    /// A loop that stays where it is.
    pub fn repeat(count: usize) -> Steps {
        Steps { count, rows: 0 }
    }

    /// A loop over the chunks of `shape`.
    pub fn chunks(shape: Shape) -> Steps {
        Steps { count: shape.chunks, rows: shape.len }
    }
}

impl Run {
    /// The run as the most general kind: its source, start, length and loops. Zeros have no source.
    fn cells(self) -> (Option<usize>, usize, usize, [Steps; 2]) {
        match self {
            Run::Zeros(len) => (None, 0, len, [Steps::repeat(1); 2]),
            Run::Rows { source, start, len } => (Some(source), start, len, [Steps::repeat(1); 2]),
            Run::Cells { start, len, outer, inner } => (Some(0), start, len, [outer, inner]),
        }
    }

    fn rows(self) -> usize {
        let (_, _, len, [outer, inner]) = self.cells();
        len * outer.count * inner.count
    }

    /// The pieces that make up some of its `places`.
    fn pieces(self, sources: &[Shape], places: Range<usize>) -> impl Iterator<Item = Piece> {
        let (source, start, len, [outer, inner]) = self.cells();
        let shape = source.map_or(Shape::single(0), |source| sources[source]);
        (places.start / len..places.end.div_ceil(len)).flat_map(move |cell| {
            let first = start + cell / inner.count * outer.rows + cell % inner.count * inner.rows;
            let [from, to] =
                [places.start, places.end].map(|at| first + at.saturating_sub(cell * len).min(len));
            let real = from..to.min(shape.rows()).max(from);
            let pieces = Route::rows_of(source.unwrap_or(0), shape, real.clone());
            pieces.chain([Piece::Zeros(to - real.end)]).filter(|piece| piece.rows() > 0)
        })
    }

    fn has_zeros(self, sources: &[Shape]) -> bool {
        let (source, start, len, loops) = self.cells();
        let end = start + len + loops.iter().map(|steps| (steps.count - 1) * steps.rows).sum::<usize>();
        source.is_none_or(|source| end > sources[source].rows())
    }

    /// Takes in `next` if that only carries on where this ends.
    fn absorbs(&mut self, next: Run) -> bool {
        match (self, next) {
            (Run::Zeros(len), Run::Zeros(more)) => *len += more,
            (Run::Rows { source, start, len }, Run::Rows { source: other, start: at, len: more })
                if *source == other && *start + *len == at =>
            {
                *len += more
            }
            _ => return false,
        }
        true
    }
}

/// Says of each new chunk which pieces of old chunks make it up. Make one, and use it for many wires.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route(Arc<Table>);

#[derive(Debug, Serialize, Deserialize)]
struct Table {
    sources: Vec<Shape>,
    /// Laid end to end, each with the place at which it ends. None is empty, and together they fill the shape.
    runs: Vec<(Run, usize)>,
    shape: Shape,
    digest: [u8; 32],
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
    pub fn new(sources: Vec<Shape>, chunks: Vec<Vec<Piece>>) -> Route {
        let len_of = |pieces: &[Piece]| pieces.iter().map(|piece| piece.rows()).sum();
        let shape = Shape::new(chunks.len(), len_of(&chunks[0]));
        assert!(chunks.iter().all(|pieces| len_of(pieces) == shape.len), "a route's chunks differ in length");
        Route::packed(sources, chunks.into_iter().flatten(), shape)
    }

    /// Lays `runs`, of any lengths, end to end and cuts them to `shape`. Zeros fill what is left,
    /// and what does not fit is dropped.
    pub fn of_runs(sources: Vec<Shape>, all: impl IntoIterator<Item = Run>, shape: Shape) -> Route {
        let (mut runs, mut end) = (Vec::<(Run, usize)>::new(), 0);
        for mut run in all.into_iter().chain([Run::Zeros(shape.rows())]).filter(|run| run.rows() > 0) {
            if end == shape.rows() {
                break;
            }
            if let Run::Zeros(len) | Run::Rows { len, .. } = &mut run {
                *len = (*len).min(shape.rows() - end);
            }
            end = shape.rows().min(end + run.rows());
            match runs.last_mut().and_then(|(last, its_end)| last.absorbs(run).then_some(its_end)) {
                Some(its_end) => *its_end = end,
                None => runs.push((run, end)),
            }
        }
        runs.shrink_to_fit();
        let digest = digest(&(&sources, &runs, shape));
        Route(Arc::new(Table { sources, runs, shape, digest }))
    }

    /// As [`Route::of_runs`], from pieces.
    pub fn packed(sources: Vec<Shape>, pieces: impl IntoIterator<Item = Piece>, shape: Shape) -> Route {
        let run = |piece| match piece {
            Piece::Zeros(len) | Piece::Range { len: len @ 0, .. } => Run::Zeros(len),
            Piece::Range { source, chunk, start, len } => {
                assert!(chunk < sources[source].chunks && start + len <= sources[source].len);
                Run::Rows { source, start: chunk * sources[source].len + start, len }
            }
        };
        Route::of_runs(sources.clone(), pieces.into_iter().map(run), shape)
    }

    /// The first `strip` places of each of the `blocks` of `from`, then the next of each, and so on for so many `lines`.
    /// They are cut to the shape `to`.
    pub fn transposed(from: Shape, blocks: Steps, strip: usize, lines: usize, to: Shape) -> Route {
        let outer = Steps { count: lines, rows: strip };
        Route::of_runs(vec![from], [Run::Cells { start: 0, len: strip, outer, inner: blocks }], to)
    }

    /// A copy of these `rows` of `from` in each of so many `chunks`.
    fn broadcast(from: Shape, rows: Range<usize>, chunks: usize) -> Route {
        let (start, len) = (rows.start, rows.len());
        let copies = Run::Cells { start, len, outer: Steps::repeat(chunks), inner: Steps::repeat(1) };
        Route::of_runs(vec![from], [copies], Shape::new(chunks, len))
    }

    /// The pieces that hold `rows`, counted across chunks, of the source number `source`.
    pub fn rows_of(source: usize, shape: Shape, rows: Range<usize>) -> impl Iterator<Item = Piece> {
        let len = shape.len.max(1);
        (rows.start / len..rows.end.div_ceil(len)).map(move |chunk| {
            let (start, end) = (rows.start.max(chunk * len), rows.end.min((chunk + 1) * len));
            Piece::Range { source, chunk, start: start - chunk * len, len: end.saturating_sub(start) }
        })
    }

    /// All rows of all `sources` in turn, cut to `shape` as by [`Route::packed`].
    pub fn append(sources: &[Shape], shape: Shape) -> Route {
        let runs =
            sources.iter().enumerate().map(|(source, from)| Run::Rows { source, start: 0, len: from.rows() });
        Route::of_runs(sources.to_vec(), runs, shape)
    }

    /// Every chunk sends `len` places to every chunk: to the first from its start, and to each next one from
    /// `stride` places further on. The last piece is followed by none.
    pub fn exchange(chunks: usize, stride: usize, len: usize) -> Route {
        let source = Shape::new(chunks, (chunks - 1) * stride + len);
        let (outer, inner) = (Steps { count: chunks, rows: stride }, Steps::chunks(source));
        Route::of_runs(
            vec![source],
            [Run::Cells { start: 0, len, outer, inner }],
            Shape::new(chunks, chunks * len),
        )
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
        let Table { sources, runs, shape, .. } = &*self.0;
        let (start, end) = (chunk * shape.len, (chunk + 1) * shape.len);
        let first = runs.partition_point(|&(_, run_end)| run_end <= start);
        let begin = |run: usize| run.checked_sub(1).map_or(0, |before| runs[before].1);
        (first..runs.len()).take_while(move |&run| begin(run) < end).flat_map(move |run| {
            let at = begin(run);
            runs[run].0.pieces(sources, start.max(at) - at..end.min(runs[run].1) - at)
        })
    }

    /// Whether it has no [`Run::Cells`].
    pub(crate) fn is_plain(&self) -> bool {
        !self.0.runs.iter().any(|(run, _)| matches!(run, Run::Cells { .. }))
    }

    pub(crate) fn is_identity(&self) -> bool {
        let (shape, len) = (self.shape(), self.shape().rows());
        self.sources() == [shape] && self.0.runs == [(Run::Rows { source: 0, start: 0, len }, len)]
    }

    /// The runs of a plain route that make up some of its `rows`. Zeros follow its last row.
    pub(crate) fn runs_within(&self, rows: Range<usize>) -> impl Iterator<Item = Run> {
        let (runs, beyond) = (&self.0.runs, rows.end.saturating_sub(rows.start.max(self.shape().rows())));
        let later = runs[runs.partition_point(|&(_, end)| end <= rows.start)..].iter();
        let part = move |&(run, end): &(Run, usize)| {
            let (begin, first) = (end - run.rows(), rows.start.max(end - run.rows()));
            let len = rows.end.min(end).checked_sub(first).filter(|&len| len > 0)?;
            Some(match run {
                Run::Zeros(_) => Run::Zeros(len),
                Run::Rows { source, start, .. } => Run::Rows { source, start: start + first - begin, len },
                Run::Cells { .. } => unreachable!("the route is plain"),
            })
        };
        later.map_while(part).chain([Run::Zeros(beyond)])
    }

    /// About how many pairs of an old and a new chunk it joins.
    pub(crate) fn pairs(&self) -> u64 {
        let cells = |&(run, _): &(Run, usize)| (run.rows() / run.cells().2) as u64;
        let senders: usize = self.sources().iter().map(|source| source.chunks).sum();
        self.0.runs.iter().map(cells).sum::<u64>().min(senders as u64 * self.shape().chunks as u64)
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of_val(&self.0.runs[..])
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
        self.0.runs.iter().any(|(run, _)| run.has_zeros(self.sources()))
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
            return self.rerouted(route, sources).unwrap_or_else(|| self.add_route(route, sources));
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
        let last = from.rows() - from.len;
        let bit = self.route(&Route::broadcast(from, last..last + 1, to.chunks), &[wire]);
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
        self.route(&Route::broadcast(Shape::single(to.len), 0..to.len, to.chunks), &[wire])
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
        let runs = [Run::Zeros(lead), Run::Rows { source: 0, start: first, len: shape.rows() - first }];
        self.route(&Route::of_runs(vec![shape], runs, shape), &[wire])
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
        // Callers make equal routes again for each wire, and only one is kept.
        let known = self.notes::<HashSet<Route>>();
        let route = known.get(route).unwrap_or(route).clone();
        known.insert(route.clone());
        self.add(Op::Route(route.clone()), sources, route.shape())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// The source and the row at each place of a run, by its definition.
    fn places(run: Run, sources: &[Shape]) -> Vec<Option<(usize, usize)>> {
        let (source, start, len, [outer, inner]) = run.cells();
        let firsts =
            (0..outer.count).flat_map(|i| (0..inner.count).map(move |j| i * outer.rows + j * inner.rows));
        let rows = firsts.flat_map(|first| start + first..start + first + len);
        rows.map(|row| source.filter(|&source| row < sources[source].rows()).map(|source| (source, row)))
            .collect()
    }

    #[test]
    fn any_runs_give_the_pieces_that_they_stand_for() {
        let mut random = StdRng::seed_from_u64(72);
        for _ in 0..20_000 {
            let mut below = |end: usize| random.random_range(0..end);
            let [a, b, shape] = [(); 3].map(|()| Shape::new(1 + below(5), 1 + below(9)));
            let count = below(5);
            let runs = Vec::from_iter((0..count).map(|_| {
                let [outer, inner] = [(); 2].map(|()| Steps { count: below(4), rows: below(7) });
                let (source, start, len) = (below(2), below(9), below(6));
                [Run::Zeros(len), Run::Rows { source, start, len }, Run::Cells { start, len, outer, inner }]
                    [below(3)]
            }));
            let (route, sources) = (Route::of_runs(vec![a, b], runs.clone(), shape), [a, b]);
            let mut expected = Vec::from_iter(runs.iter().flat_map(|&run| places(run, &sources)));
            expected.resize(shape.rows(), None);
            assert!(route.has_zeros() || !expected.contains(&None), "{runs:?}");
            for (chunk, expected) in expected.chunks(shape.len).enumerate() {
                let found = route.pieces(chunk).flat_map(|piece| match piece {
                    Piece::Zeros(len) => vec![None; len],
                    Piece::Range { source, chunk, start, len } => {
                        assert!(len > 0 && start + len <= sources[source].len);
                        (start..start + len)
                            .map(|at| Some((source, chunk * sources[source].len + at)))
                            .collect()
                    }
                });
                assert_eq!(Vec::from_iter(found), expected, "{runs:?}");
            }
        }
    }
}
