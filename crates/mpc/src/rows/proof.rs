//! A mover proves that it sent `m = M a + y`. Its partner knows `M` and `m`, and the witness `a` and `y`.
//!
//! Random weights make each row one field element. For a random vector `r`, the claim then becomes
//!
//! ```text
//! <M' r, a> = <r, m> + <r, y>
//! ```
//!
//! where `M'` is the transpose. One of the movers also moves the share `x` that both have, so its partner adds `<M' r, x>`.
//!
//! That is an inner product `<u, v>` of a vector that the partner knows and one that the witness knows, with a result that
//! they share. It is proved by a sumcheck of two rounds, after Boneh et al. (CRYPTO 2019). In each, both vectors are cut into
//! a piece for each point of {0, 1}^m, and extended to be of degree 1 in each variable. The prover shares out the *grid*
//! of their inner products on {0, 1, inf}^m, whose sum on {0, 1}^m is the claim. A random point then gives a shorter claim.
//!
//! In the second round the last piece of each vector is a random mask, which is no part of that sum.
//!
//! The two movers' proofs have the same `r` and the same first point, so a mover folds `u` once for both.

use bytemuck::cast_slice;
use trefoil_bits::kernels::{ProductGrid, ROW_LINES};
use trefoil_bits::{Element, Isa, Line, Plane, Prg, RowVector, RowWeights, fold_pieces};
use zeroize::Zeroizing;

use crate::Party;
use crate::keys::{Key, Purpose};
use crate::proof::{cube_coefficients, next_claim};

/// Seeds the weights and `r`, or the point of one round.
pub(super) type Seed = [u8; 16];

/// The seed that both proofs use, from the part that each mover has with the witness.
pub(super) fn coin(one: Seed, other: Seed) -> Seed {
    std::array::from_fn(|at| one[at] ^ other[at])
}

/// One more would halve the opening, and make that round half as expensive again.
const SECOND_VARS: usize = 5;
/// All pieces of the second round but the mask.
const DATA_PIECES: usize = (1 << SECOND_VARS) - 1;
/// The first entry of a grid is not sent, since the claim gives it.
pub(super) const FIRST_GRID_LEN: usize = 3usize.pow(RowVector::VARS as u32) - 1;
pub(super) const SECOND_GRID_LEN: usize = 3usize.pow(SECOND_VARS as u32) - 1;
const LINE_ELEMENTS: usize = size_of::<Line>() / size_of::<Element>();

/// A mover's two seeds, two grids and two verdicts.
pub(super) const MOVER_BYTES: u64 =
    (2 * size_of::<Seed>() + (FIRST_GRID_LEN + SECOND_GRID_LEN) * size_of::<Element>() + 2) as u64;

/// The lines of a piece in the second round, for a move of so many rows.
fn piece_lines(rows: usize) -> usize {
    RowVector::piece_lines(rows).div_ceil(DATA_PIECES)
}

/// The elements of an [`Opening`].
pub(super) fn opening_len(rows: usize) -> usize {
    piece_lines(rows) * LINE_ELEMENTS + 1
}

/// An opening for each mover.
pub(super) fn witness_bytes(rows: usize) -> u64 {
    (2 * opening_len(rows) * size_of::<Element>()) as u64
}

/// The sizes of a move.
#[derive(Clone, Copy)]
pub(super) struct Statement {
    pub isa: Isa,
    pub planes: usize,
    /// The rows before it, and after.
    pub from: usize,
    pub to: usize,
}

impl Statement {
    fn weights(self, coin: &Seed) -> RowWeights {
        RowWeights::new(self.isa, &Prg::new(coin), self.planes, self.to)
    }

    /// A vector after the first round, whose point comes from `coin`.
    fn folded(self, vector: &RowVector<'_>, coin: &Seed) -> Vec<Line> {
        vector.fold(&cube_coefficients(&point(coin, RowVector::VARS)), DATA_PIECES * piece_lines(self.from))
    }
}

/// One round's challenge. No coordinate is zero, so the mask's coefficient is not, whatever keys a party may search for.
fn point(seed: &Seed, vars: usize) -> Vec<Element> {
    // Five zeros are beyond any search.
    let mut elements = Prg::new(seed).elements(0, vars + 4);
    elements.retain(|&element| element != Element::ZERO);
    elements[..vars].to_vec()
}

/// The pieces of the second round.
fn pieces<'a>(folded: &'a [Line], mask: &'a [Line]) -> Vec<&'a [Line]> {
    folded.chunks(mask.len()).chain([mask]).collect()
}

/// What two parties derive for one move. Of the two proofs, a mover and the witness check one, and the other is the
/// mover's own: so a label serves one proof only, but for the masks, which name their prover.
pub(super) struct Secrets(Zeroizing<[u8; 32]>);

#[derive(Clone, Copy)]
enum Label {
    NewShare,
    Seed,
    FirstChallenge,
    SecondChallenge,
    Pad,
    Mask,
    Agreement,
}

impl Secrets {
    pub fn new(key: &Key, number: u64) -> Secrets {
        Secrets(Zeroizing::new(key.bytes(Purpose::Move, number)))
    }

    fn derive(&self, label: Label, context: &[u8]) -> Seed {
        let hash = blake3::Hasher::new_keyed(&self.0).update(&[label as u8]).update(context).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }

    /// The two parties' share of the moved planes.
    pub fn new_share(&self, statement: Statement) -> Vec<Plane> {
        Prg::named_planes(&self.derive(Label::NewShare, &[]), statement.planes, statement.to)
    }

    /// Their part of the coin for the weights.
    pub fn seed(&self) -> Seed {
        self.derive(Label::Seed, &[])
    }

    /// Likewise.
    pub fn first_challenge(&self) -> Seed {
        self.derive(Label::FirstChallenge, &[])
    }

    /// The witness's share of a grid. It depends on all `coins` so far, so a partner that lies about one gets grids under
    /// pads that the witness never uses.
    fn pad(&self, coins: &[Seed], len: usize) -> Vec<Element> {
        Prg::new(&self.derive(Label::Pad, coins.as_flattened())).elements(0, len)
    }

    /// The last piece of the second round, for the vector that the two know.
    fn mask(&self, statement: Statement, prover: Party) -> Vec<Line> {
        Prg::new(&self.derive(Label::Mask, &[prover.index() as u8])).lines(0, piece_lines(statement.from))
    }
}

/// A mover as the prover of its own message, and as a checker of its partner's.
pub(super) struct Mover<'a> {
    statement: Statement,
    with_witness: &'a Secrets,
    /// By what the partner has released.
    seed: Seed,
    weights: RowWeights,
    destinations: &'a [u32],
    own: &'a [&'a Plane],
}

impl<'a> Mover<'a> {
    pub fn new(
        statement: Statement,
        released: Seed,
        destinations: &'a [u32],
        own: &'a [&'a Plane],
        with_witness: &'a Secrets,
    ) -> Self {
        let seed = coin(released, with_witness.seed());
        Mover { statement, with_witness, seed, weights: statement.weights(&seed), destinations, own }
    }

    /// The partner's share of the first grid, and this mover's share of the first claim about what it has `received`. That
    /// includes the `common` share, unless this mover has moved that itself.
    pub fn first_grid(&self, received: &[Plane], common: Option<&[Plane]>) -> (Vec<Element>, Element) {
        let ([u, v], common) = (self.vectors(), common.map(Vec::from_iter));
        let (grid, of_common) = u.grid(&v, common.as_ref().map(|planes| self.weights.weigh(planes)).as_ref());
        (self.padded(&grid, &[self.seed]), self.weights.claim(&Vec::from_iter(received)) + of_common)
    }

    /// The partner's share of the second grid, and what checks the partner's proof of a `claim`.
    pub fn second_grid(
        self,
        released: Seed,
        claim: Element,
        with_partner: &Secrets,
        me: Party,
    ) -> (Vec<Element>, Checker) {
        let (statement, coins) =
            (self.statement, [self.seed, coin(released, self.with_witness.first_challenge())]);
        let [folded, own] = self.vectors().map(|vector| statement.folded(&vector, &coins[1]));
        let masks = [with_partner, self.with_witness].map(|secrets| secrets.mask(statement, me));
        let (u, v) = (pieces(&folded, &masks[0]), pieces(&own, &masks[1]));
        let (mut grid, lines) = (ProductGrid::new(statement.isa, SECOND_VARS), piece_lines(statement.from));
        for some in (0..lines).step_by(ROW_LINES).map(|first| first..lines.min(first + ROW_LINES)) {
            grid.add(u.iter().zip(&v).map(|(u, v)| (&u[some.clone()], &v[some.clone()])));
        }
        (self.padded(&grid.finish(), &coins), Checker { statement, coins, folded, claim })
    }

    fn vectors(&self) -> [RowVector<'_>; 2] {
        [self.weights.sent_back(self.destinations), self.weights.weigh(self.own)]
    }

    fn padded(&self, grid: &[Element], coins: &[Seed]) -> Vec<Element> {
        let pad = self.with_witness.pad(coins, grid.len() - 1);
        grid[1..].iter().zip(pad).map(|(&entry, pad)| entry + pad).collect()
    }
}

/// The witness's part in the proof of each mover in turn. It has `secrets`, `old` shares and `new` ones with each.
pub(super) fn witness(
    statement: Statement,
    secrets: &[Secrets; 2],
    old: [&[&Plane]; 2],
    new: [&[Plane]; 2],
    movers: [Party; 2],
) -> [Opening; 2] {
    let coins =
        [Secrets::seed, Secrets::first_challenge].map(|part| coin(part(&secrets[0]), part(&secrets[1])));
    let weights = statement.weights(&coins[0]);
    [0, 1].map(|at| {
        let (with_prover, folded) = (&secrets[at], statement.folded(&weights.weigh(old[at]), &coins[1]));
        let pads = [with_prover.pad(&coins[..1], FIRST_GRID_LEN), with_prover.pad(&coins, SECOND_GRID_LEN)];
        let checker = Checker { statement, coins, folded, claim: weights.claim(&Vec::from_iter(new[at])) };
        checker.open(pads, &secrets[1 - at], with_prover, movers[at])
    })
}

/// The partner or the witness: it knows one vector, and a share of the claim.
pub(super) struct Checker {
    statement: Statement,
    /// Of the weights and of the first round, as this checker has them.
    coins: [Seed; 2],
    /// Its vector after the first round.
    folded: Vec<Line>,
    claim: Element,
}

impl Checker {
    /// Takes in this checker's shares of both grids. The prover lacks the secrets `with_checker`.
    pub fn open(
        self,
        [first, second]: [Vec<Element>; 2],
        with_checker: &Secrets,
        with_prover: &Secrets,
        prover: Party,
    ) -> Opening {
        let Checker { statement, coins, folded, claim } = self;
        let claim = next_claim(claim, &first, 0, &point(&coins[1], RowVector::VARS));
        let point = point(&with_checker.derive(Label::SecondChallenge, &[]), SECOND_VARS);
        let mask = with_prover.mask(statement, prover);
        let vector = fold_pieces(statement.isa, &pieces(&folded, &mask), &cube_coefficients(&point));
        // The two checkers' terms cancel only if the prover has given its partner the true parts of both coins.
        let agreement = Prg::new(&with_checker.derive(Label::Agreement, coins.as_flattened()));
        let claim = next_claim(claim, &second, 1, &point) + agreement.elements(0, 1)[0];
        Opening { vector: cast_slice(&vector).to_vec(), claim }
    }
}

/// A checker's masked vector, and its share of the last claim.
pub(super) struct Opening {
    vector: Vec<Element>,
    claim: Element,
}

impl Opening {
    pub fn into_message(mut self) -> Vec<Element> {
        self.vector.push(self.claim);
        self.vector
    }

    /// Whether the two checkers' vectors have the inner product that their shares of the claim add up to.
    pub fn fits(&self, message: &[Element]) -> bool {
        let (&claim, vector) = message.split_last().expect("the claim comes last");
        Element::dot(&self.vector, vector) == self.claim + claim
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn secrets(number: u64) -> Secrets {
        Secrets::new(&Key::new(&[0; 32], [&[1; 32]; 2]), number)
    }

    /// Under the true pads, the witness's share of the claim would tell a lying partner about the rows.
    #[test]
    fn a_false_seed_or_challenge_changes_the_pads_that_follow() {
        let statement = Statement { isa: Isa::best(), planes: 1, from: 512, to: 512 };
        let (destinations, zeros) = (Vec::from_iter(0..512), Plane::zeros(512));
        // The rows are zero, so an entry that has only data is its pad.
        let [usual, false_seed, false_challenge] = [(0, 1), (9, 1), (0, 9)].map(|(seed, challenge)| {
            let (with_witness, own) = (secrets(0), [&zeros]);
            let mover = Mover::new(statement, [seed; 16], &destinations, &own, &with_witness);
            let (first, _) = mover.first_grid(std::slice::from_ref(&zeros), None);
            [first[0], mover.second_grid([challenge; 16], Element::ZERO, &secrets(1), Party::Zero).0[0]]
        });
        assert!(usual[0] != false_seed[0] && usual[1] != false_seed[1] && usual[1] != false_challenge[1]);
    }

    const STATEMENT_ROWS: usize = 9000;

    /// Whether party 0's move of `old` is accepted. It adds an `error`, adds `lies` to its parts of the two coins, and
    /// may `alter` its grids, which it makes for the coins that its partner has.
    fn is_accepted(
        old: &Plane,
        error: &Plane,
        lies: [Seed; 2],
        alter: impl Fn(&mut [Vec<Element>; 2]),
    ) -> bool {
        let rows = STATEMENT_ROWS;
        let statement = Statement { isa: Isa::best(), planes: 1, from: rows, to: rows };
        let (of_movers, with_witness) = (secrets(0), [secrets(1), secrets(2)]);
        let (destinations, own) = (Vec::from_iter((0..rows as u32).rev()), [old]);
        let masks = with_witness[0].new_share(statement);
        let sent = [Plane::xor_all(&[&old.bits().reverse(trefoil_bits::New(rows)), &masks[0], error])];
        let [(mut grids, _), (_, checker)] = [0, 1].map(|at| {
            let other = &with_witness[1 - at];
            let mover =
                Mover::new(statement, coin(other.seed(), lies[0]), &destinations, &own, &with_witness[at]);
            let (first, claim) = mover.first_grid(&sent, None);
            let released = coin(other.first_challenge(), lies[1]);
            let (second, checker) = mover.second_grid(released, claim, &of_movers, Party::ALL[at]);
            ([first, second], checker)
        });
        // The prover knows the pads that the witness uses.
        let true_coins = [0, 1].map(|at| coin(checker.coins[at], lies[at]));
        for (known, grid) in (1..).zip(&mut grids) {
            let [used, due] =
                [checker.coins, true_coins].map(|coins| with_witness[0].pad(&coins[..known], grid.len()));
            (0..grid.len()).for_each(|at| grid[at] = grid[at] + used[at] + due[at]);
        }
        alter(&mut grids);
        let [theirs, _] =
            witness(statement, &with_witness, [&own; 2], [&masks; 2], [Party::ALL[0], Party::ALL[1]]);
        checker.open(grids, &with_witness[1], &of_movers, Party::Zero).fits(&theirs.into_message())
    }

    /// A cheat can make a grid's sum fit a false claim. The error must then go on to the last claim.
    #[test]
    fn a_false_move_is_rejected_whichever_entry_of_a_grid_hides_it() {
        let rows = STATEMENT_ROWS;
        let (old, truth) = (Prg::new(&[3; 16]).plane(0, rows), [[0; 16]; 2]);
        let (none, error) = (Plane::zeros(rows), Plane::from_fn(rows, |row| row == 4321));
        assert!(is_accepted(&old, &none, truth, |_| {}));
        let statement = Statement { isa: Isa::best(), planes: 1, from: rows, to: rows };
        let weights = statement.weights(&coin(secrets(1).seed(), secrets(2).seed()));
        let false_by = weights.claim(&[&error]);
        for (grid, len) in [FIRST_GRID_LEN, SECOND_GRID_LEN].into_iter().enumerate() {
            for entry in 0..len {
                let alter =
                    |grids: &mut [Vec<Element>; 2]| grids[grid][entry] = grids[grid][entry] + false_by;
                assert!(
                    [&error, &none].iter().all(|error| !is_accepted(&old, error, truth, alter)),
                    "{grid}, {entry}"
                );
            }
        }
    }

    /// A mover hears its partner's part of a coin first, and so could choose the coin that the partner uses. Its rows are
    /// zeros here, so that the witness's vector is the same under any coin.
    #[test]
    fn a_mover_that_chooses_a_coin_is_rejected() {
        let zeros = Plane::zeros(STATEMENT_ROWS);
        assert!(is_accepted(&zeros, &zeros, [[0; 16]; 2], |_| {}));
        for lies in [[[1; 16], [0; 16]], [[0; 16], [1; 16]]] {
            assert!(!is_accepted(&zeros, &zeros, lies, |_| {}));
        }
    }
}
