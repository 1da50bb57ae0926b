//! Rows in the clear, a bit for each plane, and their way from rows to planes.

use rayon::prelude::*;
use trefoil_bits::Plane;
use trefoil_schema::{Extent, Layout};

use crate::stored::sort_planes;

/// A sort entry has the row's number in its low bits, and the head of its sort key above them.
const ROW_NUMBER_BITS: usize = 32;

/// The real rows of one family. Bit `p` of a row's words belongs in plane `p`.
pub(crate) struct PackedRows<'a> {
    layout: &'a Layout,
    row_words: usize,
    words: Vec<u64>,
}

/// Sets the bits of `value` in a row, from the plane `first` on. The value must fit its field.
pub(crate) fn put(row: &mut [u64], first: usize, value: u128) {
    let (mut word, mut rest) = (first / 64, value >> (64 - first % 64));
    if value != 0 {
        row[word] |= (value as u64) << (first % 64);
    }
    while rest != 0 {
        word += 1;
        row[word] |= rest as u64;
        rest >>= 64;
    }
}

/// From 1 to 64 bits of a row.
fn get(row: &[u64], first: usize, bits: usize) -> u64 {
    let word = |word: usize| u128::from(row.get(word).copied().unwrap_or(0));
    ((word(first / 64) | word(first / 64 + 1) << 64) >> (first % 64)) as u64 & !0 >> (64 - bits)
}

impl<'a> PackedRows<'a> {
    pub fn new(layout: &'a Layout) -> PackedRows<'a> {
        PackedRows { layout, row_words: layout.batch_planes.div_ceil(64), words: Vec::new() }
    }

    /// Adds a row of zeros, to be filled in.
    pub fn push(&mut self) -> &mut [u64] {
        let start = self.words.len();
        self.words.resize(start + self.row_words, 0);
        &mut self.words[start..]
    }

    /// Takes the last row back.
    pub fn pop(&mut self) {
        self.words.truncate(self.words.len() - self.row_words);
    }

    /// The planes of each chunk: the rows in the family's order, and then padding.
    pub fn into_chunks(self, extent: Extent) -> Vec<Vec<Plane>> {
        let order = self.order();
        let chunk = |chunk: usize| {
            let rows = order.chunks(extent.len).nth(chunk).unwrap_or_default();
            self.transposed(rows, extent.len)
        };
        (0..extent.chunks).into_par_iter().map(chunk).collect()
    }

    fn row(&self, number: u32) -> &[u64] {
        &self.words[number as usize * self.row_words..][..self.row_words]
    }

    /// The rows' numbers in order. Ties go by the whole row, so that the same rows give the same
    /// planes however the files were ordered, and a repeated upload is known as one.
    fn order(&self) -> Vec<u32> {
        let digits = self.sort_digits();
        let key =
            |number: u32| digits.iter().map(move |&(first, bits)| (get(self.row(number), first, bits), bits));
        let entry = |number: u32| {
            let (mut entry, mut room) = (u128::from(number), 128 - ROW_NUMBER_BITS);
            for (digit, bits) in key(number) {
                let taken = bits.min(room);
                room -= taken;
                entry |= u128::from(digit) >> (bits - taken) << room << ROW_NUMBER_BITS;
            }
            entry
        };
        let rows = u32::try_from(self.words.len() / self.row_words).expect("a batch's size is bounded");
        let mut entries: Vec<u128> = (0..rows).into_par_iter().map(entry).collect();
        entries.par_sort_unstable_by(|&a, &b| {
            let heads = (a >> ROW_NUMBER_BITS).cmp(&(b >> ROW_NUMBER_BITS));
            let (a, b) = (a as u32, b as u32);
            heads.then_with(|| key(a).cmp(key(b))).then_with(|| self.row(a).cmp(self.row(b)))
        });
        entries.into_iter().map(|entry| entry as u32).collect()
    }

    /// The sort key as runs of at most 64 planes, most significant first. A later table has a
    /// higher tag plane, so the tags, read as a number, sort by table.
    fn sort_digits(&self) -> Vec<(usize, usize)> {
        let planes: Vec<usize> =
            self.layout.tables.iter().map(|table| table.tag).chain(sort_planes(self.layout)).collect();
        let runs = planes.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(64));
        runs.map(|run| (run[0], run.len())).rev().collect()
    }

    fn transposed(&self, rows: &[u32], len: usize) -> Vec<Plane> {
        let mut planes = vec![vec![0; len.div_ceil(64)]; self.layout.batch_planes];
        for (place, rows) in rows.chunks(64).enumerate() {
            for (word, planes) in planes.chunks_mut(64).enumerate() {
                let mut block = [0; 64];
                block.iter_mut().zip(rows).for_each(|(line, &row)| *line = self.row(row)[word]);
                transpose(&mut block);
                planes.iter_mut().zip(block).for_each(|(plane, line)| plane[place] = line);
            }
        }
        planes.into_iter().map(|words| Plane::from_words(len, &words)).collect()
    }
}

/// Transposes 64 by 64 bits, by swapping ever smaller off-diagonal squares.
fn transpose(block: &mut [u64; 64]) {
    let mut low_columns = u64::MAX;
    for side in [32, 16, 8, 4, 2, 1] {
        low_columns ^= low_columns << side;
        for lines in block.chunks_exact_mut(2 * side) {
            let (upper, lower) = lines.split_at_mut(side);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let change = (*upper >> side ^ *lower) & low_columns;
                *upper ^= change << side;
                *lower ^= change;
            }
        }
    }
}
