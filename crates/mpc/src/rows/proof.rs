//! A mover proves that it sent `m = M a + y`. Its partner knows `M` and `m`, and the witness `a` and `y`.
//!
//! Random weights make each row one field element. For a random vector `r`, the claim then becomes
//!
//! ```text
//! <M' r, a> = <r, m> + <r, y>
//! ```
//!
//! where `M'` is the transpose. That is an inner product `<u, v>` of a vector that the partner knows and one that the
//! witness knows, with a result that they share. It is proved in two rounds, after Boneh et al. (CRYPTO 2019). In
//! each, both vectors are cut into pieces, and the prover shares out the *table* of all `<u_i, v_j>`. Its diagonal adds
//! up to the claim. Random `alpha` and `beta` then give a shorter claim:
//!
//! ```text
//! <sum of alpha_i u_i, sum of beta_j v_j> = sum of alpha_i beta_j <u_i, v_j>
//! ```
//!
//! In the second round each vector has one more piece, a random mask, whose coefficient is 1.
//!
//! The two movers' proofs have the same `r` and the same first coefficients, so a mover folds `u` once for both.

use bytemuck::cast_slice;
use trefoil_bits::{Element, Isa, Line, Plane, Prg, RowVector, fold_pieces};
use zeroize::Zeroizing;

use crate::Party;
use crate::keys::{Key, Purpose};

/// Seeds the weights and `r`, or the coefficients of one round.
pub(super) type Seed = [u8; 16];

/// The seed that both proofs use, from the part that each mover has with the witness.
pub(super) fn coin(one: Seed, other: Seed) -> Seed {
    std::array::from_fn(|at| one[at] ^ other[at])
}

/// The pieces of data in the second round. More would shorten the opening, and cost the prover a product a row for every eight.
const SECOND_PIECES: usize = 16;
/// The first entry of a table is not sent, since the claim gives it.
pub(super) const FIRST_TABLE_LEN: usize = RowVector::PIECES.pow(2) - 1;
pub(super) const SECOND_TABLE_LEN: usize = (SECOND_PIECES + 1).pow(2) - 1;
const LINE_ELEMENTS: usize = size_of::<Line>() / size_of::<Element>();

/// A mover's two seeds, two tables and two verdicts.
pub(super) const MOVER_BYTES: u64 =
    (2 * size_of::<Seed>() + (FIRST_TABLE_LEN + SECOND_TABLE_LEN) * size_of::<Element>() + 2) as u64;

/// The lines of a piece in the second round, for a move of so many rows.
fn piece_lines(rows: usize) -> usize {
    RowVector::piece_lines(rows).div_ceil(SECOND_PIECES)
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

fn random_elements(prg: &Prg, stream: u64, count: usize) -> Vec<Element> {
    cast_slice(&prg.lines(stream, count.div_ceil(LINE_ELEMENTS)))[..count].to_vec()
}

/// The random choices that reduce a statement to one inner product.
struct Weights {
    statement: Statement,
    /// Its stream 0 is `r`.
    prg: Prg,
    /// One for every 64 planes after the first.
    of_words: Vec<Element>,
}

impl Weights {
    fn new(statement: Statement, seed: &Seed) -> Weights {
        let prg = Prg::new(seed);
        Weights { statement, of_words: random_elements(&prg, 1, statement.planes / 64), prg }
    }

    /// `u = M' r`.
    fn sent_back<'a>(&'a self, destinations: &'a [u32]) -> RowVector<'a> {
        RowVector::SentBack { prg: &self.prg, destinations }
    }

    fn weigh<'a>(&'a self, planes: &'a [&'a Plane]) -> RowVector<'a> {
        RowVector::Weighed { planes, weights: &self.of_words }
    }

    /// `<r, m>` for each `m`.
    fn claims(&self, moved: &[&[Plane]]) -> Vec<Element> {
        let (r, moved) = (
            RowVector::Random { prg: &self.prg, rows: self.statement.to },
            Vec::from_iter(moved.iter().copied().map(Vec::from_iter)),
        );
        r.dots(self.statement.isa, &Vec::from_iter(moved.iter().map(|planes| self.weigh(planes))))
    }
}

/// One round's coefficients: `alpha` for the pieces of `u`, and `beta` for those of `v`.
struct Challenge {
    coefficients: [Vec<Element>; 2],
    /// The pieces that the claim is about. Any after those is a mask.
    data_pieces: usize,
}

impl Challenge {
    fn first(seed: &Seed) -> Challenge {
        Challenge::new(seed, RowVector::PIECES, &[])
    }

    fn second(seed: &Seed) -> Challenge {
        Challenge::new(seed, SECOND_PIECES, &[Element::ONE])
    }

    fn new(seed: &Seed, data_pieces: usize, of_masks: &[Element]) -> Challenge {
        let prg = Prg::new(seed);
        let coefficients =
            [0, 1].map(|stream| [&random_elements(&prg, stream, data_pieces), of_masks].concat());
        Challenge { coefficients, data_pieces }
    }

    /// A share of the next claim, from shares of the last one and of the table without its first entry.
    fn next_claim(&self, claim: Element, table: &[Element]) -> Element {
        let [alpha, beta] = &self.coefficients;
        let mut table = [&[claim], table].concat();
        assert_eq!(table.len(), alpha.len() * beta.len());
        table[0] = table.iter().step_by(beta.len() + 1).take(self.data_pieces).copied().sum();
        let rows: Vec<Element> = table.chunks(beta.len()).map(|row| Element::dot(row, beta)).collect();
        Element::dot(alpha, &rows)
    }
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
        let prg = Prg::new(&self.derive(Label::NewShare, &[]));
        (0..statement.planes as u64).map(|plane| prg.plane(plane, statement.to)).collect()
    }

    /// Their part of the coin for the weights.
    pub fn seed(&self) -> Seed {
        self.derive(Label::Seed, &[])
    }

    /// Likewise.
    pub fn first_challenge(&self) -> Seed {
        self.derive(Label::FirstChallenge, &[])
    }

    /// The witness's share of a table. It depends on all `coins` so far, so a partner that lies about one gets tables under
    /// pads that the witness never uses.
    fn pad(&self, coins: &[Seed], len: usize) -> Vec<Element> {
        random_elements(&Prg::new(&self.derive(Label::Pad, coins.as_flattened())), 0, len)
    }

    /// The pieces of the second round: those of a `folded` vector, and then a mask.
    fn with_mask(&self, mut folded: Vec<Line>, statement: Statement, prover: Party) -> Vec<Line> {
        let piece_lines = piece_lines(statement.from);
        folded.resize(SECOND_PIECES * piece_lines, Line::ZERO);
        folded.extend(Prg::new(&self.derive(Label::Mask, &[prover.index() as u8])).lines(0, piece_lines));
        folded
    }
}

/// A mover as the prover of its own message, and as a checker of its partner's.
pub(super) struct Mover<'a> {
    with_witness: &'a Secrets,
    /// By what the partner has released.
    seed: Seed,
    weights: Weights,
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
        Mover { with_witness, seed, weights: Weights::new(statement, &seed), destinations, own }
    }

    /// The partner's share of the first table.
    pub fn first_table(&self) -> Vec<Element> {
        let [u, v] = self.vectors();
        self.padded(&u.table(self.weights.statement.isa, v), &[self.seed])
    }

    /// This mover's share of the first claim about what it has `received`.
    pub fn claim(&self, received: &[Plane]) -> Element {
        self.weights.claims(&[received])[0]
    }

    /// The partner's share of the second table, and what checks the partner's proof of a `claim`.
    pub fn second_table(
        self,
        released: Seed,
        claim: Element,
        with_partner: &Secrets,
        me: Party,
    ) -> (Vec<Element>, Checker) {
        let (statement, [u, v]) = (self.weights.statement, self.vectors());
        let coins = [self.seed, coin(released, self.with_witness.first_challenge())];
        let [alpha, beta] = Challenge::first(&coins[1]).coefficients;
        let folded = u.fold(statement.isa, &alpha);
        let u = with_partner.with_mask(folded.clone(), statement, me);
        let v = self.with_witness.with_mask(v.fold(statement.isa, &beta), statement, me);
        let piece_lines = piece_lines(statement.from);
        let row = |u| v.chunks(piece_lines).map(move |v| Element::dot_lines(statement.isa, u, v));
        let table: Vec<Element> = u.chunks(piece_lines).flat_map(row).collect();
        (self.padded(&table, &coins), Checker { statement, coins, side: 0, folded, claim })
    }

    fn vectors(&self) -> [RowVector<'_>; 2] {
        [self.weights.sent_back(self.destinations), self.weights.weigh(self.own)]
    }

    fn padded(&self, table: &[Element], coins: &[Seed]) -> Vec<Element> {
        let pad = self.with_witness.pad(coins, table.len() - 1);
        table[1..].iter().zip(pad).map(|(&entry, pad)| entry + pad).collect()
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
    let (weights, [_, beta]) = (Weights::new(statement, &coins[0]), Challenge::first(&coins[1]).coefficients);
    let claims = weights.claims(&new);
    [0, 1].map(|at| {
        let (with_prover, folded) = (&secrets[at], weights.weigh(old[at]).fold(statement.isa, &beta));
        let pads = [with_prover.pad(&coins[..1], FIRST_TABLE_LEN), with_prover.pad(&coins, SECOND_TABLE_LEN)];
        let checker = Checker { statement, coins, side: 1, folded, claim: claims[at] };
        checker.open(pads, &secrets[1 - at], with_prover, movers[at])
    })
}

/// The partner or the witness: it knows one vector, and a share of the claim.
pub(super) struct Checker {
    statement: Statement,
    /// Of the weights and of the first round, as this checker has them.
    coins: [Seed; 2],
    /// 0 for `u`, and 1 for `v`.
    side: usize,
    /// Its vector after the first round.
    folded: Vec<Line>,
    claim: Element,
}

impl Checker {
    /// Takes in this checker's shares of both tables. The prover lacks the secrets `with_checker`.
    pub fn open(
        self,
        [first, second]: [Vec<Element>; 2],
        with_checker: &Secrets,
        with_prover: &Secrets,
        prover: Party,
    ) -> Opening {
        let Checker { statement, coins, side, folded, claim } = self;
        let claim = Challenge::first(&coins[1]).next_claim(claim, &first);
        let challenge = Challenge::second(&with_checker.derive(Label::SecondChallenge, &[]));
        let pieces = with_prover.with_mask(folded, statement, prover);
        let vector = fold_pieces(statement.isa, &pieces, &challenge.coefficients[side]);
        // The two checkers' terms cancel only if the prover has given its partner the true parts of both coins.
        let agreement = Prg::new(&with_checker.derive(Label::Agreement, coins.as_flattened()));
        let claim = challenge.next_claim(claim, &second) + random_elements(&agreement, 0, 1)[0];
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
        // The rows are zero, so an entry of two pieces of data is its pad.
        let [usual, false_seed, false_challenge] = [(0, 1), (9, 1), (0, 9)].map(|(seed, challenge)| {
            let (with_witness, own) = (secrets(0), [&zeros]);
            let mover = Mover::new(statement, [seed; 16], &destinations, &own, &with_witness);
            let first = mover.first_table();
            [first[0], mover.second_table([challenge; 16], Element::ZERO, &secrets(1), Party::Zero).0[0]]
        });
        assert!(usual[0] != false_seed[0] && usual[1] != false_seed[1] && usual[1] != false_challenge[1]);
    }

    const STATEMENT_ROWS: usize = 9000;

    /// Whether party 0's move of `old` is accepted. It adds an `error`, adds `lies` to its parts of the two coins, and
    /// may `alter` its tables, which it makes for the coins that its partner has.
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
        let [(mut tables, _), (_, checker)] = [0, 1].map(|at| {
            let other = &with_witness[1 - at];
            let mover =
                Mover::new(statement, coin(other.seed(), lies[0]), &destinations, &own, &with_witness[at]);
            let (first, claim) = (mover.first_table(), mover.claim(&sent));
            let released = coin(other.first_challenge(), lies[1]);
            let (second, checker) = mover.second_table(released, claim, &of_movers, Party::ALL[at]);
            ([first, second], checker)
        });
        // The prover knows the pads that the witness uses.
        let true_coins = [0, 1].map(|at| coin(checker.coins[at], lies[at]));
        for (known, table) in (1..).zip(&mut tables) {
            let [used, due] =
                [checker.coins, true_coins].map(|coins| with_witness[0].pad(&coins[..known], table.len()));
            (0..table.len()).for_each(|at| table[at] = table[at] + used[at] + due[at]);
        }
        alter(&mut tables);
        let [theirs, _] =
            witness(statement, &with_witness, [&own; 2], [&masks; 2], [Party::ALL[0], Party::ALL[1]]);
        checker.open(tables, &with_witness[1], &of_movers, Party::Zero).fits(&theirs.into_message())
    }

    /// A cheat can make a table's diagonal fit a false claim. The error must then go on to the last claim.
    #[test]
    fn a_false_move_is_rejected_whichever_entry_of_a_table_hides_it() {
        let rows = STATEMENT_ROWS;
        let (old, truth) = (Prg::new(&[3; 16]).plane(0, rows), [[0; 16]; 2]);
        let (none, error) = (Plane::zeros(rows), Plane::from_fn(rows, |row| row == 4321));
        assert!(is_accepted(&old, &none, truth, |_| {}));
        let statement = Statement { isa: Isa::best(), planes: 1, from: rows, to: rows };
        let weights = Weights::new(statement, &coin(secrets(1).seed(), secrets(2).seed()));
        let false_by = weights.claims(&[std::slice::from_ref(&error)])[0];
        for (table, len) in [FIRST_TABLE_LEN, SECOND_TABLE_LEN].into_iter().enumerate() {
            for entry in 0..len {
                let alter =
                    |tables: &mut [Vec<Element>; 2]| tables[table][entry] = tables[table][entry] + false_by;
                assert!(
                    [&error, &none].iter().all(|error| !is_accepted(&old, error, truth, alter)),
                    "{table}, {entry}"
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
