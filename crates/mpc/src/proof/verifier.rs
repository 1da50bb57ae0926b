//! A verifier. The two of a proof know all its challenges from the start, so each reads the gates once.

use bytemuck::cast_slice;
use trefoil_bits::kernels::{Fold, PAGE_LINES, Page, Weights, add_product, add_to};
use trefoil_bits::{Element, Isa, Line, Prg};

use super::Plan;
use super::algebra::{Rows, Side, grid_coefficients, is_on_cube, off_cube};
use super::plan::SEED_BYTES;
use super::segment::GatePage;
use crate::gate::Product;
use crate::keys::{Key, Keys, Purpose};

pub(super) struct Verifier<'a> {
    isa: Isa,
    side: Side,
    plan: Plan,
    segment: u64,
    /// The key that this verifier has in common with the prover.
    pub key: &'a Key,
    /// The seed and the challenges come from the key that the prover lacks.
    pub seed: [u8; SEED_BYTES],
    pub challenges: Vec<Vec<Element>>,
    rho: Vec<Line>,
    rows: Rows,
    /// This verifier's part of the right-hand side for the present page, and the weights of that page.
    t: Page,
    weights: Weights,
    t_fold: Fold,
    t_sums: [Line; 8],
}

/// A verifier's masked side of the last inner product, and its share of that product's value.
pub(super) struct Opening {
    pub side: Vec<Element>,
    pub claim: Element,
}

/// The random line of each page of gates. There are no more of those than pages of products.
pub(super) fn expand_weights(seed: &[u8; SEED_BYTES], plan: &Plan) -> Vec<Line> {
    Prg::new(seed).lines(0, plan.pages)
}

impl<'a> Verifier<'a> {
    /// The left verifier of the next party, or the right verifier of the previous one.
    pub fn new(isa: Isa, side: Side, plan: Plan, keys: &'a Keys, segment: u64) -> Verifier<'a> {
        let (key, hidden) = match side {
            Side::Left => (&keys.second, &keys.first),
            Side::Right => (&keys.first, &keys.second),
        };
        let seed = hidden.bytes(Purpose::Weights, segment);
        let challenge = |(round, vars): (usize, usize)| {
            // A zero in the last challenge would remove the masks. Five zeros are beyond any search for keys.
            let elements = hidden.elements(Purpose::Challenges, segment, &[round as u8], vars + 4);
            elements.into_iter().filter(|&element| element != Element::ZERO).take(vars).collect()
        };
        let challenges: Vec<Vec<Element>> = plan.rounds().into_iter().enumerate().map(challenge).collect();
        Verifier {
            rho: expand_weights(&seed, &plan),
            rows: Rows::new(isa, side, &plan, &challenges),
            t: [Line::ZERO; PAGE_LINES],
            weights: Weights::new(isa, &Line::ZERO),
            t_fold: Side::Left.fold(isa, &challenges[0], None),
            t_sums: [Line::ZERO; 8],
            isa,
            side,
            plan,
            segment,
            key,
            seed,
            challenges,
        }
    }

    pub fn begin_page(&mut self, page: &GatePage<'_>) {
        self.weights = Weights::new(self.isa, &self.rho[page.index]);
        self.key.masks.fill(page.gate.number, page.first_line as u64, &mut self.t);
    }

    /// Takes this party's own a, b, c and d. Its c and d are the next party's a and b, and the other way
    /// round for the previous party.
    pub fn add_product(&mut self, product: &Product, [a, b, c, d]: [&Page; 4]) {
        match self.side {
            Side::Left => {
                self.rows.push([c, d], Some(&self.weights));
                add_product(self.isa, &mut self.t, [c, d], product.flips);
            }
            Side::Right => self.rows.push([b, a], None),
        }
    }

    pub fn end_page(&mut self, page: &GatePage<'_>) {
        if self.side == Side::Left {
            add_to(self.isa, &mut self.t, &page.received.lines()[page.first_line..]);
        }
        Line::clear_from(&mut self.t, page.len());
        let mut folded = [Line::ZERO; 8];
        self.t_fold.apply(&self.t, Some(&self.weights), &mut folded);
        add_to(self.isa, &mut self.t_sums, &folded);
    }

    /// Replays the sumcheck on this verifier's shares of the prover's messages.
    ///
    /// The prover never sends the values that the usual checks would compare with a claim. They are
    /// derived from that claim, so those checks hold by construction, and only the last is left.
    pub fn open(self, messages: &[Vec<Element>]) -> Opening {
        let on_cube: Element = cast_slice::<Line, Element>(&self.t_sums).iter().copied().sum();
        let mut claim =
            on_cube + Element::dot(&off_cube(grid_coefficients(&self.challenges[0])), &messages[0]);
        let last = self.challenges.len() - 1;
        for (round, (challenge, message)) in self.challenges.iter().zip(messages).enumerate().skip(1) {
            let mut grid = [&[claim], &message[..]].concat();
            let cube: Vec<usize> = (1..grid.len()).filter(|&point| is_on_cube(point)).collect();
            // The last point of the last cube is the masks', and no part of the claim.
            let summed = &cube[..cube.len() - usize::from(round == last)];
            grid[0] = claim + summed.iter().map(|&point| grid[point]).sum();
            claim = Element::dot(&grid_coefficients(challenge), &grid);
        }
        // The left side is never sent, yet it needs its masks too: a right verifier that altered its
        // opening could otherwise test a guess of the left side by whether the proof is accepted.
        let masks = self.side.masks(self.key, self.segment, &self.plan);
        Opening { side: self.rows.finish(self.isa, &masks, &self.challenges[last]), claim }
    }
}
