//! Sorts more rows than fit in memory: sorted runs go to a spool as the files are read, and are then merged.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;

use trefoil_bits::Plane;
use trefoil_ingest::{BatchBuilder, Extra, PackedRows, RowFormat};
use trefoil_schema::Schema;

use super::spool::{Slot, Spool};

/// A merge holds one block of each run.
const BLOCK_WORDS: usize = 8 << 10;

/// The blocks of one sorted run, each of whole rows.
type Run = Vec<Slot>;

/// The runs of all table groups.
pub(crate) struct Runs {
    spool: Spool,
    table_groups: Vec<Vec<Run>>,
}

impl Runs {
    pub(crate) fn new(spool: Spool, table_groups: usize) -> Self {
        Self { spool, table_groups: std::iter::repeat_with(Vec::new).take(table_groups).collect() }
    }

    /// Takes the rows of each table group out of `held`, as one more run.
    pub(super) fn take(&mut self, held: &mut [PackedRows]) -> io::Result<()> {
        for (rows, runs) in held.iter_mut().zip(&mut self.table_groups) {
            runs.push(write_run(&mut self.spool, rows.sorted())?);
            rows.clear();
        }
        Ok(())
    }

    /// Takes the `builder`'s last rows. Returns the padding that all of its rows need for their bounds.
    pub(crate) fn extra_padding(
        &mut self,
        schema: &Schema,
        builder: &mut BatchBuilder,
    ) -> io::Result<Vec<Extra>> {
        self.take(builder.held())?;
        builder.extra_padding(|group| {
            self.merge(group, &RowFormat::new(&schema.table_groups[group].layout))?.distinct_keys()
        })
    }

    /// Begins to read all the rows of a table group, in order.
    pub(super) fn merge<'a>(&'a self, table_group: usize, format: &'a RowFormat) -> io::Result<Merge<'a>> {
        let mut cursors = BinaryHeap::new();
        for run in &self.table_groups[table_group] {
            let mut cursor = Cursor { format, blocks: run.iter(), block: Vec::new(), at: 0 };
            if cursor.refill(&self.spool)? {
                cursors.push(cursor);
            }
        }
        Ok(Merge { spool: &self.spool, format, cursors })
    }
}

fn write_run<'a>(spool: &mut Spool, rows: impl Iterator<Item = &'a [u64]>) -> io::Result<Run> {
    let (mut run, mut block, mut rows) = (Run::new(), Vec::<u64>::new(), rows.peekable());
    while let Some(row) = rows.next() {
        block.extend_from_slice(row);
        if block.len() >= BLOCK_WORDS || rows.peek().is_none() {
            run.push(spool.put(bytemuck::cast_slice(&block).to_vec().into())?);
            block.clear();
        }
    }
    Ok(run)
}

pub(super) struct Merge<'a> {
    spool: &'a Spool,
    format: &'a RowFormat,
    cursors: BinaryHeap<Cursor<'a>>,
}

impl Merge<'_> {
    /// The planes of the next `len` rows, with padding once the rows have run out.
    pub(super) fn next_chunk(&mut self, len: usize) -> io::Result<Vec<Plane>> {
        let mut rows = Vec::with_capacity(len * self.format.row_words());
        for _ in 0..len {
            if !self.append_next(&mut rows)? {
                break;
            }
        }
        Ok(self.format.planes(&rows, len))
    }

    fn distinct_keys(mut self) -> io::Result<usize> {
        let (mut keys, mut previous, mut row) = (0, Vec::new(), Vec::new());
        while self.append_next(&mut row)? {
            keys += usize::from(keys == 0 || !self.format.have_one_key(&previous, &row));
            std::mem::swap(&mut previous, &mut row);
            row.clear();
        }
        Ok(keys)
    }

    /// Returns whether there was a row.
    fn append_next(&mut self, rows: &mut Vec<u64>) -> io::Result<bool> {
        let Some(mut least) = self.cursors.peek_mut() else { return Ok(false) };
        rows.extend_from_slice(least.row());
        least.at += self.format.row_words();
        if !least.refill(self.spool)? {
            PeekMut::pop(least);
        }
        Ok(true)
    }
}

/// A place in a run. The cursor with the least row is the greatest, and so on top of the heap.
struct Cursor<'a> {
    format: &'a RowFormat,
    blocks: std::slice::Iter<'a, Slot>,
    block: Vec<u64>,
    at: usize,
}

impl Cursor<'_> {
    /// Loads the next block if this one is used up. Returns whether there is a row, and stays on one if it fails.
    fn refill(&mut self, spool: &Spool) -> io::Result<bool> {
        if self.at < self.block.len() {
            return Ok(true);
        }
        self.at = 0;
        let Some(slot) = self.blocks.next() else { return Ok(false) };
        let bytes = spool.get(slot)?;
        self.block = bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
        Ok(true)
    }

    fn row(&self) -> &[u64] {
        &self.block[self.at..][..self.format.row_words()]
    }
}

impl Ord for Cursor<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.format.compare(other.row(), self.row())
    }
}

impl PartialOrd for Cursor<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor<'_> {}
