//! Pieces of shares on their way to a task's inputs. None is copied before it is sent, or put in its place.
//!
//! A move replaces two of the three shares with key streams. Such a share is handed on by its name, and drawn again.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use trefoil_bits::{Bits, Line, New, Plane, Prg, Stream};
use trefoil_mpc::Shared;

use crate::inputs::Span;

/// Some bits of one share. Its serial form must stay within the party.
pub struct Cut {
    of: Whole,
    bits: Range<usize>,
}

enum Whole {
    Plane(Plane),
    Stream(Stream),
}

impl Cut {
    /// The `span` of both shares of an output.
    pub fn both(output: &Shared, span: &Span) -> [Cut; 2] {
        output.shares().map(|share| Cut::new(share.clone(), span.start..span.start + span.len))
    }

    pub fn new(plane: Plane, bits: Range<usize>) -> Cut {
        assert!(bits.end <= plane.len());
        Cut { of: Whole::Plane(plane), bits }
    }

    /// At least so many are sent for it.
    pub fn sent_bytes(&self) -> usize {
        match &self.of {
            Whole::Plane(plane) if plane.stream().is_none() => self.bits.len() / 8,
            _ => 0,
        }
    }

    pub fn of_stream(stream: Stream, bits: Range<usize>) -> Cut {
        Cut { of: Whole::Stream(stream), bits }
    }
}

/// Puts cuts together. It keeps the keys that it has expanded, since all planes of a move have the same.
#[derive(Default)]
pub struct Joiner(HashMap<[u8; 16], Prg>);

impl Joiner {
    /// The cuts, end to end.
    pub fn join(&mut self, cuts: Vec<Cut>) -> Plane {
        let cuts = Vec::from_iter(cuts.into_iter().map(|cut| self.drawn(cut)));
        match &cuts[..] {
            [(plane, bits)] => plane.slice(bits.start, bits.len()),
            _ => {
                let len = cuts.iter().map(|(_, bits)| bits.len()).sum();
                Bits::join(New(len), cuts.iter().map(|(plane, bits)| (plane.bits(), bits.clone(), false)))
            }
        }
    }

    fn drawn(&mut self, Cut { of, bits }: Cut) -> (Plane, Range<usize>) {
        match of {
            Whole::Plane(plane) => (plane, bits),
            Whole::Stream(Stream { key, number }) => {
                let prg = self.0.entry(*key).or_insert_with(|| Prg::new(&key));
                let (line, start) = (bits.start / Line::BITS, bits.start % Line::BITS);
                let fill = |first, lines: &mut [Line]| prg.fill(number, (line + first) as u64, lines);
                (Plane::from_pages(start + bits.len(), fill), start..start + bits.len())
            }
        }
    }
}

/// A cut between two workers.
#[derive(Serialize, Deserialize)]
enum Sent<'a> {
    /// The bytes that it lies in.
    Bytes(#[serde(serialize_with = "as_bytes")] &'a [u8], Range<usize>),
    Stream([u8; 16], u64, Range<usize>),
}

fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Serialize for Cut {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Range { start, end } = self.bits;
        let named = |stream: &Stream| Sent::Stream(*stream.key, stream.number, start..end);
        match &self.of {
            Whole::Stream(stream) => named(stream),
            Whole::Plane(plane) => plane.stream().map(named).unwrap_or_else(|| {
                Sent::Bytes(&plane.as_bytes()[start / 8..end.div_ceil(8)], start % 8..end - start / 8 * 8)
            }),
        }
        .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cut {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Cut, D::Error> {
        match Sent::deserialize(deserializer)? {
            Sent::Bytes(bytes, bits) => Plane::from_bytes(bits.end, bytes)
                .map(|plane| Cut::new(plane, bits))
                .ok_or_else(|| de::Error::custom("a piece of an output has the wrong length")),
            Sent::Stream(key, number, bits) => Ok(Cut::of_stream(Stream { key: key.into(), number }, bits)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cuts_arrive_as_they_were_and_a_key_stream_takes_only_its_name() {
        let stream = Prg::named_planes(&[5; 16], 3, 100_000).remove(2);
        let ranges = [0..100_000, 64..1088, 33_333..77_001, 99_999..100_000, 5..5];
        for (plane, is_named) in [(!&stream, false), (stream.slice(512, 99_328), false), (stream, true)] {
            let ranges = ranges.clone().map(|bits| bits.start.min(plane.len())..bits.end.min(plane.len()));
            let cuts = Vec::from(ranges.clone().map(|bits| Cut::new(plane.clone(), bits)));
            let sent = trefoil_store::encode(&cuts);
            assert_eq!(sent.len() < 200, is_named);
            let expected = Plane::concat(&ranges.map(|bits| plane.slice(bits.start, bits.len())).each_ref());
            for cuts in [trefoil_store::decode(&sent).unwrap(), cuts] {
                assert_eq!(Joiner::default().join(cuts), expected);
            }
        }
    }
}
