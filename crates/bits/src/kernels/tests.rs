//! Both rounds, on every instruction set of this processor, against their definitions bit by bit.

use std::array::from_fn;

use bytemuck::{cast_slice, cast_slice_mut};

use super::*;
use crate::{Element, Isa, Prg};

const WORDS: usize = Line::BITS;

/// Random pages a, b, c, d, z and z', and their random line.
struct Sample {
    pages: [Page; 6],
    flips: [bool; 2],
    rho: Line,
}

impl Sample {
    fn new(number: usize) -> Sample {
        let prg = Prg::new(&[number as u8; 16]);
        let mut pages = [[Line::ZERO; PAGE_LINES]; 6];
        prg.fill(0, 0, pages.as_flattened_mut());
        Sample { pages, flips: [number % 2 == 1, number % 4 >= 2], rho: prg.lines(1, 1)[0] }
    }

    fn product(&self) -> ProductPage<'_> {
        let [a, b, c, d, own, next] = self.pages.each_ref();
        ProductPage { operands: [a, b, c, d], flips: self.flips, results: [own, next] }
    }

    /// Word number `8 p + T` is `(T, p)`.
    fn bit(&self, page: usize, word: usize, position: usize) -> bool {
        self.pages[page][position].0[word / 64] >> (word % 64) & 1 == 1
    }

    /// A bit of `u` or of `v`.
    fn operand(&self, operand: usize, word: usize, position: usize) -> bool {
        self.bit(operand, word, position) ^ self.bit(operand + 2, word, position)
    }

    fn weight(&self, word: usize) -> Element {
        Element(self.rho.0[word / 64]) * Element(1 << (word % 64))
    }

    fn weigh(&self, is_set: impl Fn(usize) -> bool) -> Element {
        (0..WORDS).filter(|&word| is_set(word)).map(|word| self.weight(word)).sum()
    }
}

fn lookahead(samples: &[Sample]) -> Lookahead {
    Lookahead::new(samples.iter().flat_map(|sample| sample.pages.each_ref().map(|page| &page[..])))
}

fn random_elements(stream: u64, count: usize) -> Vec<Element> {
    cast_slice(&Prg::new(&[99; 16]).lines(stream, count / 8)).to_vec()
}

/// The points of {0, 1}^vars whose XOR gives an operand at `point` of the grid.
fn corners(point: usize, vars: usize) -> Vec<usize> {
    let fits =
        |corner: usize, var: usize| [corner >> var & 1, 2].contains(&(point / 3usize.pow(var as u32) % 3));
    (0..1 << vars).filter(|&corner| (0..vars).all(|var| fits(corner, var))).collect()
}

#[test]
fn the_first_round_follows_its_definition() {
    // One more than a grid takes at once. Neighbours have the same weights, as the products of one gate do.
    let sample = |number: usize| Sample { rho: Sample::new(number / 2).rho, ..Sample::new(number) };
    let samples: Vec<_> = (0..=grid::ROW_LINES).map(sample).collect();
    let at = |point: usize| -> Element {
        let corners = corners(point, POSITION_VARS);
        if corners.len() == 1 {
            return Element::ZERO;
        }
        let is_set = |sample: &Sample, word: usize| {
            (0..2).all(|operand| corners.iter().fold(false, |sum, &s| sum ^ sample.operand(operand, word, s)))
        };
        samples.iter().map(|sample| sample.weigh(|word| is_set(sample, word))).sum()
    };
    let target = |share: usize, position: usize| -> Element {
        let is_set = |sample: &Sample, word: usize| {
            let [a, b] = [0, 1].map(|f| sample.bit(2 * share + f, word, position) ^ sample.flips[f]);
            sample.bit(4 + share, word, position) ^ (a & b)
        };
        samples.iter().map(|sample| sample.weigh(|word| is_set(sample, word))).sum()
    };
    let grid = (0..3usize.pow(POSITION_VARS as u32)).map(at).collect();
    let expected = (grid, [0, 1].map(|share| (0..PAGE_LINES).map(|s| target(share, s)).collect()));
    // Each bit says whether two neighbours go as a pair. The lone sample comes first or last, so a pair may not fit.
    for (isa, pairs) in Isa::available().into_iter().flat_map(|isa| (0..32).map(move |pairs| (isa, pairs))) {
        let (mut round, mut gates) =
            (FirstRound::new(isa, lookahead(&samples)), Vec::from_iter(samples.chunks(2)));
        gates.rotate_right(pairs >> 4);
        for (number, gate) in gates.into_iter().enumerate() {
            match gate {
                [one, other] if pairs >> number & 1 == 1 => {
                    round.add_pair([&one.product(), &other.product()], &one.rho)
                }
                _ => gate.iter().for_each(|sample| round.add(&sample.product(), &sample.rho)),
            }
        }
        assert_eq!(round.finish(), expected);
    }
}

#[test]
fn the_second_round_follows_its_definition() {
    const VARS: usize = 4;
    const DATA_ROWS: usize = (1 << VARS) - MASK_ROWS;
    type Elements = [[Element; 64]; 2];
    let (samples, positions) = ([0, 1, 2].map(Sample::new), random_elements(0, PAGE_LINES));
    let openings = [1, 2].map(|stream| random_elements(stream, 1 << VARS));
    let masks =
        |group: usize, rows: &mut [Row]| Prg::new(&[7; 16]).fill(group as u64, 0, cast_slice_mut(rows));

    let element = |sample: &Sample, tile: usize, operand: usize, i: usize| {
        let word = 8 * (16 * (i % 8 / 2) + 2 * (i / 8) + i % 2) + tile;
        let set = (0..PAGE_LINES).filter(|&position| sample.operand(operand, word, position));
        let sum: Element = set.map(|position| positions[position]).sum();
        if operand == 0 { sum * sample.weight(word) } else { sum }
    };
    // Each sample's `v` multiplies the sum of its own `u` and of those before it.
    let row = |row: usize| -> Elements {
        let (last, tile) = (row / TILES, row % TILES);
        let u = from_fn(|i| samples[..=last].iter().map(|sample| element(sample, tile, 0, i)).sum());
        [u, from_fn(|i| element(&samples[last], tile, 1, i))]
    };
    let rows: Vec<Elements> = (0..samples.len() * TILES).map(row).collect();
    let group = |(number, data): (usize, &[Elements])| {
        let mut group = data.to_vec();
        group.resize(1 << VARS, [[Element::ZERO; 64]; 2]);
        let mut mask_rows = [grid::EMPTY_ROW; MASK_ROWS];
        masks(number, &mut mask_rows);
        group[DATA_ROWS..].copy_from_slice(cast_slice(&mask_rows));
        group
    };
    let groups: Vec<Vec<Elements>> = rows.chunks(DATA_ROWS).enumerate().map(group).collect();
    let at = |point: usize, group: &[Elements], i: usize| {
        let [u, v] =
            [0, 1].map(|operand| corners(point, VARS).iter().map(|&r| group[r][operand][i]).sum::<Element>());
        u * v
    };
    let sum = |point| groups.iter().flat_map(|group| (0..64).map(move |i| at(point, group, i))).sum();
    let grid: Vec<Element> = (0..3usize.pow(VARS as u32)).map(sum).collect();
    let opened = |coefficients: &[Element], group: &[Elements]| -> Elements {
        from_fn(|operand| {
            from_fn(|i| group.iter().zip(coefficients).map(|(row, &c)| row[operand][i] * c).sum())
        })
    };

    for isa in Isa::available() {
        let mut round = SecondRound::new(isa, lookahead(&samples), &positions, openings.clone(), masks);
        for (last, Sample { pages, rho, .. }) in samples.iter().enumerate() {
            for Sample { pages, rho, .. } in &samples[..last] {
                round.add_term([&pages[0], &pages[2]], rho);
            }
            round.add_rows([&pages[0], &pages[2]], rho, [&pages[1], &pages[3]]);
        }
        let (sums, rows) = round.finish();
        assert_eq!(sums, grid);
        for (rows, coefficients) in rows.iter().zip(&openings) {
            let expected: Vec<_> = groups.iter().map(|group| opened(coefficients, group)).collect();
            assert_eq!(cast_slice::<Row, Elements>(rows), expected);
        }
    }
}
