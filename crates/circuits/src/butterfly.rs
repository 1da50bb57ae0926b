//! The wiring of a butterfly network: layers that pair each row with the one a power of two away.

use trefoil_gates::{Circuit, Piece, Route, Shape, Wire};

/// Rows on their way through the layers. Chunks are a power of two long.
///
/// After a layer between chunks, the rows lie in two half-size tables. The next layer routes straight
/// from those, so that each layer is one stage.
pub(crate) struct Butterfly {
    len: usize,
    /// Where each chunk is now.
    chunks: Vec<Piece>,
    parts: Vec<Shape>,
    /// For each column, its wire in each part.
    columns: Vec<Vec<Wire>>,
}

/// The pairs of one layer, in row order.
pub(crate) struct Pairs {
    pub shape: Shape,
    pub low: Vec<Wire>,
    pub high: Vec<Wire>,
    distance: usize,
    between_chunks: bool,
}

impl Butterfly {
    pub fn new(shape: Shape, wires: &[Wire]) -> Butterfly {
        assert!(shape.len.is_power_of_two());
        Butterfly {
            len: shape.len,
            chunks: Route::rows_of(0, shape, 0..shape.rows()).collect(),
            parts: vec![shape],
            columns: wires.iter().map(|&wire| vec![wire]).collect(),
        }
    }

    pub fn shape(&self) -> Shape {
        Shape::new(self.chunks.len(), self.len)
    }

    /// Drops the chunks that lie wholly past the first `rows` rows.
    pub fn truncate(&mut self, rows: usize) {
        self.chunks.truncate(rows.div_ceil(self.len));
    }

    /// Pairs the rows that are `distance` apart. A chunk with no partner gets one of zeros.
    pub fn pairs(mut self, c: &mut Circuit, distance: usize) -> Pairs {
        if distance < self.len {
            let shape = self.shape();
            let (low, high) = self.rows(c, shape).into_iter().map(|wire| c.unzip(wire, distance)).unzip();
            return Pairs {
                shape: shape.with_len(shape.len / 2),
                low,
                high,
                distance,
                between_chunks: false,
            };
        }
        let step = distance / self.len;
        self.chunks.resize(self.chunks.len().next_multiple_of(2 * step), Piece::Zeros(self.len));
        let [low, high] = [0, 1].map(|side| {
            let chunks = self.chunks.chunks(step).skip(side).step_by(2).flatten();
            self.routed(c, &Route::new(self.parts.clone(), chunks.map(|&chunk| vec![chunk]).collect()))
        });
        Pairs {
            shape: Shape::new(self.chunks.len() / 2, self.len),
            low,
            high,
            distance,
            between_chunks: true,
        }
    }

    /// The first rows, in the shape `to`.
    pub fn rows(&self, c: &mut Circuit, to: Shape) -> Vec<Wire> {
        self.routed(c, &Route::packed(self.parts.clone(), self.chunks.iter().copied(), to))
    }

    fn routed(&self, c: &mut Circuit, route: &Route) -> Vec<Wire> {
        self.columns.iter().map(|parts| c.route(route, parts)).collect()
    }
}

impl Pairs {
    /// Exchanges the pairs where `swap` is set, at one gate a pair and column, and puts them back.
    pub fn exchange(mut self, c: &mut Circuit, swap: Wire) -> Butterfly {
        for (low, high) in self.low.iter_mut().zip(&mut self.high) {
            (*low, *high) = exchange(c, swap, *low, *high);
        }
        let (half, sides) = (self.shape, self.low.iter().zip(&self.high));
        if !self.between_chunks {
            let wires: Vec<Wire> = sides.map(|(&low, &high)| c.zip(half, low, high, self.distance)).collect();
            return Butterfly::new(half.with_len(2 * half.len), &wires);
        }
        let step = self.distance / half.len;
        let place = |at: usize| Piece::Range {
            source: at / step % 2,
            chunk: at / (2 * step) * step + at % step,
            start: 0,
            len: half.len,
        };
        Butterfly {
            len: half.len,
            chunks: (0..2 * half.chunks).map(place).collect(),
            parts: vec![half; 2],
            columns: sides.map(|(&low, &high)| vec![low, high]).collect(),
        }
    }
}

/// The two wires, exchanged where `swap` is set.
pub(crate) fn exchange(c: &mut Circuit, swap: Wire, low: Wire, high: Wire) -> (Wire, Wire) {
    let difference = c.xor(low, high);
    let change = c.and(swap, difference);
    (c.xor(low, change), c.xor(high, change))
}
