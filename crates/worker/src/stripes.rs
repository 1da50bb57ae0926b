//! The layout of a checkpoint's file: the same few places of every output, then the next few.
//!
//! A task of a merge or a sort takes a narrow range of all outputs from each task of the stage before. In stripes,
//! that range can be read and checked without the rest.
//!
//! A few outputs may be long, and very many short. So nothing here may look at every output for every stripe.
//! Each share of an output counts as an output by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use trefoil_bits::{Assembly, Plane};

use crate::cuts::Cut;
use crate::inputs::Span;

/// Large enough to be worth a read and a checksum of its own.
const STRIPE_BYTES: usize = 64 << 10;
/// A stripe has at least this much of each share, since smaller pieces are slow to copy.
const LEAST_PIECE_BYTES: usize = 128;
/// So many stripes are written or read side by side, so that each visit to an output copies a longer run of it.
const STRIPES_AT_ONCE: usize = 16;

/// Where the outputs of one task lie.
pub struct Stripes {
    /// The bytes of each output.
    share_bytes: Vec<usize>,
    /// How many of them go in each stripe.
    piece_bytes: usize,
    /// Where each stripe begins in the file, and where the last one ends.
    starts: Vec<usize>,
}

impl Stripes {
    /// For outputs of so many bits.
    pub fn new(lens: &[usize]) -> Self {
        let piece_bytes = (STRIPE_BYTES / lens.iter().filter(|&&len| len > 0).count().max(1))
            .next_power_of_two()
            .max(LEAST_PIECE_BYTES);
        let share_bytes = Vec::from_iter(lens.iter().map(|len| len.div_ceil(8)));
        // For each stripe, how many outputs end in it, and the bytes that they have there.
        let mut ending = vec![(0, 0); share_bytes.iter().max().unwrap_or(&0).div_ceil(piece_bytes)];
        for last_byte in share_bytes.iter().filter_map(|bytes| bytes.checked_sub(1)) {
            let (outputs, bytes) = &mut ending[last_byte / piece_bytes];
            (*outputs, *bytes) = (*outputs + 1, *bytes + last_byte % piece_bytes + 1);
        }
        let (mut going_on, mut starts) = (ending.iter().map(|(outputs, _)| outputs).sum::<usize>(), vec![0]);
        for (stripe, (outputs, bytes)) in ending.into_iter().enumerate() {
            going_on -= outputs;
            starts.push(starts[stripe] + going_on * piece_bytes + bytes);
        }
        Self { share_bytes, piece_bytes, starts }
    }

    /// The stripes, in the order of the file.
    pub fn write(&self, outputs: &[&Plane]) -> Vec<Bytes> {
        let mut present = Vec::from_iter(0..outputs.len());
        let mut stripes =
            Vec::from_iter(self.starts.windows(2).map(|ends| Vec::with_capacity(ends[1] - ends[0])));
        for (group, first) in stripes.chunks_mut(STRIPES_AT_ONCE).zip((0..).step_by(STRIPES_AT_ONCE)) {
            self.narrow(&mut present, first);
            for &output in &present {
                let pieces = outputs[output].as_bytes()[first * self.piece_bytes..].chunks(self.piece_bytes);
                group.iter_mut().zip(pieces).for_each(|(stripe, piece)| stripe.extend_from_slice(piece));
            }
        }
        stripes.into_iter().map(Bytes::from).collect()
    }

    /// The stripes that `spans` lie in, each with its place in the file.
    pub fn holding(&self, spans: &[Span]) -> Vec<(usize, Range<u64>)> {
        let ranges: BTreeSet<_> =
            spans.iter().map(|span| self.stripes_of(span)).map(|r| (r.start, r.end)).collect();
        let stripes: BTreeSet<usize> = ranges.into_iter().flat_map(|(start, end)| start..end).collect();
        let place = |stripe: usize| (stripe, self.starts[stripe] as u64..self.starts[stripe + 1] as u64);
        stripes.into_iter().map(place).collect()
    }

    /// Cuts `spans` out of the stripes that [`Stripes::holding`] named.
    pub fn read(&self, stripes: &BTreeMap<usize, Bytes>, spans: &[Span]) -> Vec<Cut> {
        let mut present = Vec::from_iter(0..self.share_bytes.len());
        let mut readers = vec![Vec::new(); present.len()];
        spans
            .iter()
            .enumerate()
            .for_each(|(number, span)| readers[span.plane].push((number, self.stripes_of(span))));
        let room = |span: &Span| Assembly::new(self.stripes_of(span).len() * self.piece_bytes);
        let mut shares = Vec::from_iter(spans.iter().map(room));
        // Each with what is left of it after the outputs so far.
        let mut stripes = Vec::from_iter(stripes.iter().map(|(&stripe, bytes)| (stripe, &bytes[..])));
        for group in stripes.chunks_mut(STRIPES_AT_ONCE) {
            self.narrow(&mut present, group[0].0);
            for &output in &present {
                for (stripe, rest) in group.iter_mut() {
                    let size = self.piece(output, *stripe).len();
                    let piece = rest.split_off(..size).expect("the stripe is whole");
                    for (number, _) in readers[output].iter().filter(|(_, wanted)| wanted.contains(stripe)) {
                        shares[*number].push(piece);
                    }
                }
            }
        }
        let cut = |(span, bytes): (&Span, Assembly)| {
            let bytes = bytes.finish();
            let whole = Plane::adopt(8 * bytes.len(), bytes).expect("any bytes are a plane");
            let start = span.start % (8 * self.piece_bytes);
            Cut::new(whole, start..start + span.len)
        };
        spans.iter().zip(shares).map(cut).collect()
    }

    fn stripes_of(&self, span: &Span) -> Range<usize> {
        span.start / (8 * self.piece_bytes)..(span.start + span.len).div_ceil(8 * self.piece_bytes)
    }

    /// The bytes of `output` that are in `stripe`.
    fn piece(&self, output: usize, stripe: usize) -> Range<usize> {
        let before = |stripe: usize| self.share_bytes[output].min(stripe * self.piece_bytes);
        before(stripe)..before(stripe + 1)
    }

    /// Keeps those of `outputs` that reach into `stripe`.
    fn narrow(&self, outputs: &mut Vec<usize>, stripe: usize) {
        outputs.retain(|&output| !self.piece(output, stripe).is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cuts::Joiner;

    #[test]
    fn a_span_is_read_from_its_own_stripes_alone() {
        let lens: Vec<usize> = [0, 1, 1024, 5003, 9000, 40_000].into_iter().cycle().take(720).collect();
        let output =
            |(number, &len): (usize, &usize)| Plane::from_fn(len, |bit| (bit * bit / 3 + number) % 7 < 3);
        let outputs: Vec<Plane> = lens.iter().enumerate().map(output).collect();
        let layout = Stripes::new(&lens);
        let file = Bytes::from(layout.write(&Vec::from_iter(&outputs)).concat());

        for (places, stripes_read) in
            [((0, 9000), 9), ((1000, 30), 2), ((4096, 907), 1), ((0, 1), 1), ((15_000, 20_000), 21)]
        {
            let span = |plane: usize| Span { plane, start: places.0, len: places.1 };
            let spans: Vec<Span> =
                (0..lens.len()).filter(|&p| lens[p] >= places.0 + places.1).map(span).collect();
            let part = |(stripe, place): (usize, Range<u64>)| {
                (stripe, file.slice(place.start as usize..place.end as usize))
            };
            let stripes: BTreeMap<_, _> = layout.holding(&spans).into_iter().map(part).collect();
            assert_eq!(stripes.len(), stripes_read);
            for (span, read) in spans.iter().zip(layout.read(&stripes, &spans)) {
                assert_eq!(
                    Joiner::default().join(vec![read]),
                    outputs[span.plane].slice(span.start, span.len)
                );
            }
        }
    }

    /// It takes minutes if every stripe looks at every output.
    #[test]
    fn many_short_outputs_beside_a_long_one_are_soon_written_and_read() {
        let lens = Vec::from_iter(std::iter::repeat_n(1, 200_000).chain([1 << 26]));
        let outputs = Vec::from_iter(lens.iter().map(|&len| Plane::filled(len, true)));
        let (began, layout) = (std::time::Instant::now(), Stripes::new(&lens));
        let stripes = BTreeMap::from_iter(layout.write(&Vec::from_iter(&outputs)).into_iter().enumerate());
        let spans = [Span { plane: 200_000, start: 0, len: 1 << 26 }];
        assert_eq!(layout.holding(&spans).len(), stripes.len());
        assert_eq!(Joiner::default().join(layout.read(&stripes, &spans)), outputs[200_000]);
        assert!(began.elapsed().as_secs() < 20);
    }
}
