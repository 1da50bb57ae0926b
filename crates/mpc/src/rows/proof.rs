//! A mover proves that it sent `m = M a + y`. Its partner knows `M` and `m`, and the witness `a` and `y`.
//!
//! Random weights make each row one field element. For a random vector `r`, the claim then becomes
//!
//! ```text
//! <M' r, a> = <r, m> + <r, y>
//! ```
//!
//! where `M'` is the transpose. That is an inner product of a vector that the partner knows and one that the witness
//! knows, with a result that they share. It is proved like the gates' (Boneh et al., CRYPTO 2019): each round folds
//! both vectors in half, and the last folds them with random masks.

use trefoil_bits::{Element, Isa, Plane, Prg, RowVector};
use trefoil_gates::rows::Pass;
use zeroize::Zeroizing;

use crate::Party;
use crate::keys::{Key, Purpose};

/// Seeds the weights and `r`.
pub(super) type Seed = [u8; 16];
/// The coefficients of `t` and `t^2` in `<u + t u', v + t v'>`, or a share of them. The claim gives the third.
pub(super) type Message = [Element; 2];

/// A mover's seed, messages, challenges and two verdicts.
pub(super) const MOVER_BYTES: u64 =
    (size_of::<Seed>() + (Pass::FOLDS + 1) * size_of::<Message>() + Pass::FOLDS * size_of::<Element>() + 2)
        as u64;

/// The elements that are left of a vector for so many rows.
pub(super) fn opening_len(rows: usize) -> usize {
    RowVector::len_for(rows) >> Pass::FOLDS
}

/// A vector and a share of a claim for each mover.
pub(super) fn witness_bytes(rows: usize) -> u64 {
    (2 * (opening_len(rows) + 1) * size_of::<Element>()) as u64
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

/// The random choices that reduce a statement to one inner product.
struct Weights {
    statement: Statement,
    /// One for every 64 planes.
    of_words: RowVector,
    r: RowVector,
}

impl Weights {
    fn new(statement: Statement, seed: &Seed) -> Weights {
        let prg = Prg::new(seed);
        let of_words = RowVector::random(&prg, 0, statement.planes.div_ceil(64).next_multiple_of(8));
        Weights { statement, of_words, r: RowVector::random(&prg, 1, RowVector::len_for(statement.to)) }
    }

    fn partners_vector(&self, places: &[u32]) -> RowVector {
        self.r.sent_back(places, self.statement.from)
    }

    fn weigh(&self, planes: &[&Plane]) -> RowVector {
        RowVector::weighed(self.statement.isa, planes, self.of_words.elements())
    }

    fn claim(&self, planes: &[Plane]) -> Element {
        self.r.dot(self.statement.isa, &self.weigh(&planes.iter().collect::<Vec<_>>()))
    }
}

/// What two parties derive for one move. Of the two proofs, a mover and the witness check one, and the other is the
/// mover's own: so a label serves one proof only, but for the masks, which name their prover.
pub(super) struct Secrets(Zeroizing<[u8; 32]>);

#[derive(Clone, Copy)]
enum Label {
    NewShare,
    Seed,
    Challenge,
    Pad,
    Mask,
}

impl Secrets {
    pub fn new(key: &Key, number: u64) -> Secrets {
        Secrets(Zeroizing::new(key.bytes(Purpose::Move, number)))
    }

    fn derive(&self, label: Label, context: &[u8]) -> [u8; 16] {
        let hash = blake3::Hasher::new_keyed(&self.0).update(&[label as u8]).update(context).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer")
    }

    /// The two parties' share of the moved planes.
    pub fn new_share(&self, statement: Statement) -> Vec<Plane> {
        let prg = Prg::new(&self.derive(Label::NewShare, &[]));
        (0..statement.planes as u64).map(|plane| prg.plane(plane, statement.to)).collect()
    }

    /// The witness's share of a message. It depends on the seed and the challenges so far, so a partner that lies
    /// about them gets messages under pads that the witness never uses.
    pub fn pad(&self, history: &[u8]) -> Message {
        bytemuck::cast(self.derive(Label::Pad, history))
    }

    /// Never zero, so that the masks always count.
    fn challenge(&self, history: &[u8]) -> Element {
        let draws = (0..=u8::MAX).map(|draw| self.derive(Label::Challenge, &[history, &[draw]].concat()));
        let mut elements = draws.map(|bytes| bytemuck::cast::<_, Message>(bytes)[0]);
        elements.find(|&element| element != Element::ZERO).expect("a hash is not always zero")
    }

    fn mask(&self, prover: Party, len: usize) -> RowVector {
        RowVector::random(&Prg::new(&self.derive(Label::Mask, &[prover.index() as u8])), 0, len)
    }
}

/// Knows both vectors.
pub(super) struct Prover<'a> {
    isa: Isa,
    with_witness: &'a Secrets,
    /// The partner's, and the witness's.
    vectors: [RowVector; 2],
    /// Their second halves, between a message and its challenge.
    halves: Option<[RowVector; 2]>,
    /// The seed and the challenges, as the partner gave them.
    history: Vec<u8>,
}

impl<'a> Prover<'a> {
    pub fn new(
        statement: Statement,
        seed: Seed,
        places: &[u32],
        own: &[&Plane],
        with_witness: &'a Secrets,
    ) -> Self {
        let weights = Weights::new(statement, &seed);
        let vectors = [weights.partners_vector(places), weights.weigh(own)];
        Prover { isa: statement.isa, with_witness, vectors, halves: None, history: seed.into() }
    }

    /// The partner's share of the message for folding the vectors in half.
    pub fn halve(&mut self) -> Message {
        let halves = self.vectors.each_mut().map(RowVector::split_off_half);
        let message = self.message(&halves);
        self.halves = Some(halves);
        message
    }

    pub fn fold(&mut self, challenge: Element) {
        for (vector, half) in self.vectors.iter_mut().zip(self.halves.take().expect("a message came first")) {
            vector.add_multiple(self.isa, challenge, &half);
        }
        self.history.extend(challenge.0.to_le_bytes());
    }

    /// The partner's share of the message for folding the vectors with their masks.
    pub fn mask(&self, with_partner: &Secrets, me: Party) -> Message {
        let len = self.vectors[0].elements().len();
        self.message(&[with_partner, self.with_witness].map(|secrets| secrets.mask(me, len)))
    }

    fn message(&self, [other_u, other_v]: &[RowVector; 2]) -> Message {
        let ([u, v], pad) = (&self.vectors, self.with_witness.pad(&self.history));
        [
            u.dot(self.isa, other_v) + other_u.dot(self.isa, v) + pad[0],
            other_u.dot(self.isa, other_v) + pad[1],
        ]
    }
}

/// The partner or the witness: it knows one vector, and a share of the claim.
pub(super) struct Checker<'a> {
    isa: Isa,
    /// What the two checkers know, and the prover does not.
    secrets: &'a Secrets,
    vector: RowVector,
    claim: Element,
    history: Vec<u8>,
}

impl<'a> Checker<'a> {
    pub fn partner(statement: Statement, secrets: &'a Secrets, places: &[u32], received: &[Plane]) -> Self {
        Checker::new(statement, secrets, |weights| weights.partners_vector(places), received)
    }

    pub fn witness(statement: Statement, secrets: &'a Secrets, old: &[&Plane], new: &[Plane]) -> Self {
        Checker::new(statement, secrets, |weights| weights.weigh(old), new)
    }

    fn new(
        statement: Statement,
        secrets: &'a Secrets,
        vector: impl FnOnce(&Weights) -> RowVector,
        result: &[Plane],
    ) -> Self {
        let seed = secrets.derive(Label::Seed, &[]);
        let weights = Weights::new(statement, &seed);
        Checker {
            isa: statement.isa,
            secrets,
            vector: vector(&weights),
            claim: weights.claim(result),
            history: seed.into(),
        }
    }

    pub fn seed(&self) -> Seed {
        self.secrets.derive(Label::Seed, &[])
    }

    /// The seed and the challenges so far.
    pub fn history(&self) -> &[u8] {
        &self.history
    }

    /// Folds the vector in half, and returns the challenge. The claim was about both halves together.
    pub fn fold(&mut self, message: Message) -> Element {
        let half = self.vector.split_off_half();
        self.claim = self.claim + message[1];
        self.combine(&half, message)
    }

    /// The masked vector, and this checker's share of the last claim.
    pub fn open(mut self, with_prover: &Secrets, prover: Party, message: Message) -> (RowVector, Element) {
        self.combine(&with_prover.mask(prover, self.vector.elements().len()), message);
        (self.vector, self.claim)
    }

    fn combine(&mut self, other: &RowVector, [linear, square]: Message) -> Element {
        let challenge = self.secrets.challenge(&self.history);
        self.vector.add_multiple(self.isa, challenge, other);
        self.claim = self.claim + challenge * (linear + challenge * square);
        self.history.extend(challenge.0.to_le_bytes());
        challenge
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under the true pads, the witness's share of the claim would tell a lying partner about the rows.
    #[test]
    fn a_false_seed_or_challenge_changes_the_pads_that_follow() {
        let secrets = Secrets::new(&Key::new(&[0; 32], [&[1; 32]; 2]), 0);
        let statement = Statement { isa: Isa::best(), planes: 1, from: 512, to: 512 };
        let (places, zeros) = (Vec::from_iter(0..512), Plane::zeros(512));
        // The rows are zero, so a message is its pad.
        let [usual, false_seed, false_challenge] = [(0, 1), (9, 1), (0, 9)].map(|(seed, challenge)| {
            let mut prover = Prover::new(statement, [seed; 16], &places, &[&zeros], &secrets);
            prover.halve();
            prover.fold(Element(challenge));
            prover.halve()
        });
        assert!(usual != false_seed && usual != false_challenge);
    }
}
