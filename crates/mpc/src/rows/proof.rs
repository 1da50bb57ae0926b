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

use bytemuck::cast_slice;
use trefoil_bits::{Element, Isa, Line, Plane, Prg, RowVector, fold_pieces};
use zeroize::Zeroizing;

use crate::Party;
use crate::keys::{Key, Purpose};

/// Seeds the weights and `r`, or the coefficients of one round.
pub(super) type Seed = [u8; 16];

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
        RowVector::SentBack { prg: &self.prg, rows: self.statement.to, destinations }
    }

    fn weigh<'a>(&'a self, planes: &'a [&'a Plane]) -> RowVector<'a> {
        RowVector::Weighed { planes, weights: &self.of_words }
    }

    /// `<r, m>`, or `<r, y>`.
    fn claim(&self, planes: &[Plane]) -> Element {
        let r = RowVector::Random { prg: &self.prg, rows: self.statement.to };
        r.dot(self.statement.isa, self.weigh(&Vec::from_iter(planes)))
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

    /// Of the weights, for the proof that the two parties check.
    pub fn seed(&self) -> Seed {
        self.derive(Label::Seed, &[])
    }

    /// Likewise.
    pub fn first_challenge(&self) -> Seed {
        self.derive(Label::FirstChallenge, &[])
    }

    /// The witness's share of a table. It depends on all that the partner has `released`, so a partner that lies gets
    /// tables under pads that the witness never uses.
    fn pad(&self, released: &[Seed], len: usize) -> Vec<Element> {
        random_elements(&Prg::new(&self.derive(Label::Pad, released.as_flattened())), 0, len)
    }

    /// The witness's shares of both tables, given the secrets that it has with the other checker.
    pub fn true_pads(&self, checkers: &Secrets) -> [Vec<Element>; 2] {
        let released = [checkers.seed(), checkers.first_challenge()];
        [self.pad(&released[..1], FIRST_TABLE_LEN), self.pad(&released, SECOND_TABLE_LEN)]
    }

    /// The pieces of the second round: those of a `folded` vector, and then a mask.
    fn with_mask(&self, mut folded: Vec<Line>, statement: Statement, prover: Party) -> Vec<Line> {
        let piece_lines = piece_lines(statement.from);
        folded.resize(SECOND_PIECES * piece_lines, Line::ZERO);
        folded.extend(Prg::new(&self.derive(Label::Mask, &[prover.index() as u8])).lines(0, piece_lines));
        folded
    }
}

/// Knows both vectors.
pub(super) struct Prover<'a> {
    with_witness: &'a Secrets,
    /// As the partner gave it.
    seed: Seed,
    weights: Weights,
    destinations: &'a [u32],
    own: &'a [&'a Plane],
}

impl<'a> Prover<'a> {
    pub fn new(
        statement: Statement,
        seed: Seed,
        destinations: &'a [u32],
        own: &'a [&'a Plane],
        with_witness: &'a Secrets,
    ) -> Self {
        Prover { with_witness, seed, weights: Weights::new(statement, &seed), destinations, own }
    }

    /// The partner's share of the first table.
    pub fn first_table(&self) -> Vec<Element> {
        let [u, v] = self.vectors();
        self.padded(&u.table(self.weights.statement.isa, v), &[self.seed])
    }

    /// The partner's share of the second table.
    pub fn second_table(self, first_challenge: Seed, with_partner: &Secrets, me: Party) -> Vec<Element> {
        let (statement, [u, v]) = (self.weights.statement, self.vectors());
        let [alpha, beta] = Challenge::first(&first_challenge).coefficients;
        let u = with_partner.with_mask(u.fold(statement.isa, &alpha), statement, me);
        let v = self.with_witness.with_mask(v.fold(statement.isa, &beta), statement, me);
        let piece_lines = piece_lines(statement.from);
        let row = |u| v.chunks(piece_lines).map(move |v| Element::dot_lines(statement.isa, u, v));
        let table: Vec<Element> = u.chunks(piece_lines).flat_map(row).collect();
        self.padded(&table, &[self.seed, first_challenge])
    }

    fn vectors(&self) -> [RowVector<'_>; 2] {
        [self.weights.sent_back(self.destinations), self.weights.weigh(self.own)]
    }

    fn padded(&self, table: &[Element], released: &[Seed]) -> Vec<Element> {
        let pad = self.with_witness.pad(released, table.len() - 1);
        table[1..].iter().zip(pad).map(|(&entry, pad)| entry + pad).collect()
    }
}

/// The partner or the witness: it knows one vector, and a share of the claim.
pub(super) struct Checker<'a> {
    statement: Statement,
    /// What the two checkers know, and the prover does not.
    secrets: &'a Secrets,
    /// 0 for `u`, and 1 for `v`.
    side: usize,
    /// Its vector after the first round.
    folded: Vec<Line>,
    claim: Element,
}

impl<'a> Checker<'a> {
    pub fn partner(
        statement: Statement,
        secrets: &'a Secrets,
        destinations: &[u32],
        received: &[Plane],
    ) -> Self {
        let weights = Weights::new(statement, &secrets.seed());
        Checker::new(statement, secrets, 0, weights.sent_back(destinations), weights.claim(received))
    }

    pub fn witness(statement: Statement, secrets: &'a Secrets, old: &[&Plane], new: &[Plane]) -> Self {
        let weights = Weights::new(statement, &secrets.seed());
        Checker::new(statement, secrets, 1, weights.weigh(old), weights.claim(new))
    }

    fn new(
        statement: Statement,
        secrets: &'a Secrets,
        side: usize,
        vector: RowVector<'_>,
        claim: Element,
    ) -> Self {
        let folded =
            vector.fold(statement.isa, &Challenge::first(&secrets.first_challenge()).coefficients[side]);
        Checker { statement, secrets, side, folded, claim }
    }

    /// Takes in this checker's shares of both tables.
    pub fn open(self, [first, second]: [Vec<Element>; 2], with_prover: &Secrets, prover: Party) -> Opening {
        let Checker { statement, secrets, side, folded, claim } = self;
        let claim = Challenge::first(&secrets.first_challenge()).next_claim(claim, &first);
        let challenge = Challenge::second(&secrets.derive(Label::SecondChallenge, &[]));
        let pieces = with_prover.with_mask(folded, statement, prover);
        let vector = fold_pieces(statement.isa, &pieces, &challenge.coefficients[side]);
        Opening { vector: cast_slice(&vector).to_vec(), claim: challenge.next_claim(claim, &second) }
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
            let prover = Prover::new(statement, [seed; 16], &destinations, &own, &with_witness);
            [prover.first_table()[0], prover.second_table([challenge; 16], &secrets(1), Party::Zero)[0]]
        });
        assert!(usual[0] != false_seed[0] && usual[1] != false_seed[1] && usual[1] != false_challenge[1]);
    }

    /// A cheat can make a table's diagonal fit a false claim. The error must then go on to the last claim.
    #[test]
    fn a_false_move_is_rejected_whichever_entry_of_a_table_hides_it() {
        let statement = Statement { isa: Isa::best(), planes: 1, from: 9000, to: 9000 };
        let (of_movers, with_witness, of_checkers) = (secrets(0), secrets(1), secrets(2));
        let (destinations, old) = (Vec::from_iter((0..9000).rev()), Prg::new(&[3; 16]).plane(0, 9000));
        let (own, masks) = ([&old], with_witness.new_share(statement));
        let is_accepted = |error: &Plane, alter: &dyn Fn(&mut [Vec<Element>; 2])| {
            let sent = [Plane::xor_all(&[&old.bits().reverse(trefoil_bits::New(9000)), &masks[0], error])];
            let prover = Prover::new(statement, of_checkers.seed(), &destinations, &own, &with_witness);
            let mut tables = [
                prover.first_table(),
                prover.second_table(of_checkers.first_challenge(), &of_movers, Party::Zero),
            ];
            alter(&mut tables);
            let partner = Checker::partner(statement, &of_checkers, &destinations, &sent);
            let witness = Checker::witness(statement, &of_checkers, &own, &masks);
            let theirs = witness.open(with_witness.true_pads(&of_checkers), &with_witness, Party::Zero);
            partner.open(tables, &of_movers, Party::Zero).fits(&theirs.into_message())
        };
        let (none, error) = (Plane::zeros(9000), Plane::from_fn(9000, |row| row == 4321));
        assert!(is_accepted(&none, &|_| {}));
        let false_by = Weights::new(statement, &of_checkers.seed()).claim(std::slice::from_ref(&error));
        for (table, len) in [FIRST_TABLE_LEN, SECOND_TABLE_LEN].into_iter().enumerate() {
            for entry in 0..len {
                let alter =
                    |tables: &mut [Vec<Element>; 2]| tables[table][entry] = tables[table][entry] + false_by;
                assert!(!is_accepted(&error, &alter) && !is_accepted(&none, &alter), "{table}, {entry}");
            }
        }
    }
}
