//! Every kernel, on every instruction set of this processor, against its definition bit by bit.

use std::array::from_fn;

use bytemuck::cast_slice;

use super::*;
use crate::{Element, Isa, Prg};

fn random_page(stream: u64) -> Page {
    let mut page = [Line::ZERO; PAGE_LINES];
    Prg::new(&[1; 16]).fill(stream, 0, &mut page);
    page
}

fn bit(page: &Page, tile: usize, place: usize, position: usize) -> bool {
    cast_slice::<u64, u8>(&page[8 * tile + position / 8].0)[place] >> (position % 8) & 1 == 1
}

fn weight(rho: &Line, tile: usize, place: usize) -> Element {
    Element(rho.0[place / 8]) * Element(1 << (8 * (place % 8) + tile))
}

/// The points of {0, 1}^vars whose XOR gives an operand at `point` of the grid.
fn corners(point: usize, vars: usize) -> Vec<usize> {
    let fits =
        |corner: usize, var: usize| [corner >> var & 1, 2].contains(&(point / 3usize.pow(var as u32) % 3));
    (0..1 << vars).filter(|&corner| (0..vars).all(|var| fits(corner, var))).collect()
}

#[test]
fn folds_follow_their_definition() {
    let (page, rho, source) = (random_page(0), random_page(1)[0], random_page(2));
    let coefficients: &[Element] = cast_slice(&source);
    let expected = |tile: usize, i: usize| -> Element {
        let place = 16 * (i % 8 / 2) + 2 * (i / 8) + i % 2;
        let set = (0..64).filter(|&position| bit(&page, tile, place, position));
        set.map(|position| coefficients[64 * tile + position]).sum::<Element>() * weight(&rho, 0, place)
    };
    for isa in Isa::available() {
        let (fold, weights) = (Fold::new(isa, coefficients), Weights::new(isa, &rho));
        let (mut apart, mut summed) = ([Line::ZERO; 64], [Line::ZERO; 8]);
        fold.apply(&page, Some(&weights), &mut apart);
        fold.apply(&page, Some(&weights), &mut summed);
        assert_eq!(cast_slice::<Line, Element>(&apart), from_fn::<_, 512, _>(|i| expected(i / 64, i % 64)));
        let sums: [Element; 64] = from_fn(|i| (0..8).map(|tile| expected(tile, i)).sum());
        assert_eq!(cast_slice::<Line, Element>(&summed), sums);
    }
}

#[test]
fn the_bit_grid_follows_its_definition() {
    let (pages, rho) = ([0, 1, 2, 3].map(random_page), random_page(4)[0]);
    let at = |point: usize| -> Element {
        let corners = corners(point, POSITION_VARS);
        let words = (0..512).map(|word| (word / 64, word % 64)).filter(|&(tile, place)| {
            let operand = |page| corners.iter().fold(false, |sum, &s| sum ^ bit(page, tile, place, s));
            let [a, b, c, d] = pages.each_ref().map(operand);
            (a & d) ^ (b & c)
        });
        words.map(|(tile, place)| weight(&rho, tile, place)).sum()
    };
    let expected: Vec<Element> = (0..729).map(at).collect();
    for isa in Isa::available() {
        let mut grid = BitGrid::new(isa);
        grid.add(pages.each_ref(), &rho);
        assert_eq!(grid.finish(), expected);
    }
}

#[test]
fn the_field_grid_follows_its_definition() {
    let operands = [0, 1, 2, 3].map(random_page);
    let at = |point: usize, lane: usize| {
        let operand =
            |page: &Page| corners(point, 5).iter().map(|&s| Element(page[s].0[lane])).sum::<Element>();
        let [a, b, c, d] = operands.each_ref().map(operand);
        a * d + b * c
    };
    let expected: Vec<Element> = (0..243).map(|point| (0..8).map(|lane| at(point, lane)).sum()).collect();
    for isa in Isa::available() {
        let mut grid = FieldGrid::new(isa, 5);
        grid.add(|point, operand| &operands[operand][point]);
        assert_eq!(grid.finish(), expected);
    }
}

#[test]
fn combine_follows_its_definition() {
    let (lines, coefficients) = (random_page(0), random_page(1)[0].0.map(Element));
    let expected =
        from_fn(|lane| (0..8).map(|i| Element(lines[i].0[lane]) * coefficients[i]).sum::<Element>().0);
    for isa in Isa::available() {
        assert_eq!(combine(isa, &lines, &coefficients).0, expected);
    }
}
