//! The memory of one attempt. Most values lie in a few large *slabs*. Those that come from outside or go there, as inputs,
//! messages and outputs do, are planes of their own, so that they are never copied.

use std::sync::Arc;

use trefoil_bits::{Bits, Line, New, Plane, Room, Slab};

use super::Value;
use crate::Shared;

/// 4 MiB. Slabs of one size leave the allocator no gaps.
pub(super) const SLAB_LINES: usize = 1 << 16;

/// Where each value of a tape lies.
pub(crate) struct Layout {
    pub(super) homes: Vec<Home>,
    pub(super) slab_lines: Vec<usize>,
    pub(super) planes: usize,
}

pub(super) struct Home {
    /// Those of a public value are the same.
    pub shares: [Place; 2],
    pub len: usize,
}

/// The first line of one share.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Place {
    /// Counted through all slabs.
    Slabs(u32),
    Plane {
        number: u32,
        line: u32,
    },
}

impl Place {
    pub fn after(self, lines: u32) -> Place {
        match self {
            Place::Slabs(line) => Place::Slabs(line + lines),
            Place::Plane { number, line } => Place::Plane { number, line: line + lines },
        }
    }
}

pub(crate) struct Arena {
    layout: Arc<Layout>,
    /// Each gets its memory when it is first written.
    slabs: Vec<Slab>,
    planes: Vec<Option<Plane>>,
}

/// Where one share is to be written.
pub(super) enum Target<'a> {
    Room(Room<'a>),
    /// In a plane, which the writer returns.
    New(New),
}

/// All of an arena but the share that is being written.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    arena: &'a Arena,
    /// The number of the slab that is written, its lines before the share, the end of the share, and the lines after.
    split: Option<(usize, &'a [Line], usize, &'a [Line])>,
}

impl Arena {
    pub(super) fn new(layout: Arc<Layout>) -> Arena {
        let slabs = layout.slab_lines.iter().map(|_| Slab::default()).collect();
        Arena { slabs, planes: vec![None; layout.planes], layout }
    }

    pub fn reader(&self) -> Reader<'_> {
        Reader { arena: self, split: None }
    }

    pub(super) fn home(&self, value: Value) -> &Home {
        &self.layout.homes[value.index()]
    }

    /// Has `write` make one share of `value`.
    #[inline]
    pub(super) fn write(
        &mut self,
        value: Value,
        side: usize,
        write: impl FnOnce(Target<'_>, &Reader<'_>) -> Option<Plane>,
    ) {
        let &Home { shares, len } = self.home(value);
        let (number, start) = match shares[side] {
            Place::Slabs(line) => (line as usize / SLAB_LINES, line as usize % SLAB_LINES),
            Place::Plane { number, .. } => {
                return self.planes[number as usize] = write(Target::New(New(len)), &self.reader());
            }
        };
        let (mut slab, end) = (std::mem::take(&mut self.slabs[number]), start + len.div_ceil(Line::BITS));
        if slab.is_empty() {
            slab = Slab::new(self.layout.slab_lines[number]);
        }
        let (before, room, after) = slab.room(start, len);
        write(Target::Room(room), &Reader { arena: self, split: Some((number, before, end, after)) });
        self.slabs[number] = slab;
    }

    /// Takes `plane` as one share of a value that is apart.
    pub(super) fn put(&mut self, value: Value, side: usize, plane: Plane) {
        assert_eq!(plane.len(), self.home(value).len);
        let number = self.plane_number(value, side);
        self.planes[number] = Some(plane);
    }

    pub(super) fn put_both(&mut self, value: Value, Shared { first, second }: Shared) {
        self.put(value, 0, first);
        self.put(value, 1, second);
    }

    /// A value that is apart.
    pub(super) fn shared(&self, value: Value) -> Shared {
        Shared::new([0, 1].map(|side| self.plane(self.plane_number(value, side)).clone()))
    }

    pub(super) fn free(&mut self, number: u32) {
        self.planes[number as usize] = None;
    }

    fn plane_number(&self, value: Value, side: usize) -> usize {
        let Place::Plane { number, line: 0 } = self.home(value).shares[side] else {
            unreachable!("it is apart")
        };
        number as usize
    }

    #[inline]
    fn plane(&self, number: usize) -> &Plane {
        self.planes[number].as_ref().expect("a plane is kept from its making to its last use")
    }
}

impl<'a> Reader<'a> {
    /// One share of `value`.
    #[inline]
    pub fn share(&self, value: Value, side: usize) -> Bits<'a> {
        let home = self.arena.home(value);
        let lines = match home.shares[side] {
            Place::Plane { number, line } => &self.arena.plane(number as usize).lines()[line as usize..],
            Place::Slabs(line) => {
                match (line as usize / SLAB_LINES, line as usize % SLAB_LINES, self.split) {
                    (number, start, Some((written, before, end, after))) if number == written => {
                        if start < end { &before[start..] } else { &after[start - end..] }
                    }
                    (number, start, _) => &self.arena.slabs[number].lines()[start..],
                }
            }
        };
        Bits::new(lines, home.len)
    }

    /// The lines of both shares.
    #[inline]
    pub fn lines(&self, value: Value) -> [&'a [Line]; 2] {
        [self.share(value, 0).lines(), self.share(value, 1).lines()]
    }
}
