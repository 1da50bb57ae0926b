//! The messages of one segment's three proofs, as one party sees them.
//!
//! The party proves to the previous one, is the left verifier of the next one, and the right verifier of
//! the previous one, whose left verifier is the next one. The order of these lines is the security.

use trefoil_bits::kernels::BitGrid;
use trefoil_bits::{Element, Isa};

use super::Plan;
use super::algebra::{Side, off_cube, pad};
use super::plan::SEED_BYTES;
use super::prover::Prover;
use super::segment::Segment;
use super::verifier::{Opening, Verifier, expand_weights};
use crate::Peer::{self, Next, Previous};
use crate::keys::Keys;
use crate::link::Lane;
use crate::{Error, Tampering};

const ACCEPT: [u8; 1] = [1];
const REJECT: [u8; 1] = [0];

/// Succeeds if this party accepts the next one's proof, and both peers say that they accept too.
pub(super) fn run(isa: Isa, lane: &Lane, keys: &Keys, number: u64, segment: Segment) -> Result<(), Error> {
    let plan = Plan::new(segment.pages());
    let mut left = Verifier::new(isa, Side::Left, plan, keys, number);
    let mut right = Verifier::new(isa, Side::Right, plan, keys, number);

    // Only the left verifier knows that the prover is bound, so only it may release anything.
    lane.send(Next, left.seed)?;
    let seed: [u8; SEED_BYTES] = lane.recv_array(Previous)?;
    let prover = Prover { isa, plan, segment: &segment, rho: expand_weights(&seed, &plan) };
    let prove = |challenges: &[Vec<Element>], message: &[Element]| {
        let pad = pad(&keys.second, number, &seed, challenges, message.len());
        lane.send_elements(Previous, &message.iter().zip(pad).map(|(&m, p)| m + p).collect::<Vec<_>>())
    };
    prove(&[], &off_cube(first_pass(&prover, [&mut left, &mut right])))?;

    let rounds = plan.rounds();
    let right_shares: Vec<_> = (0..rounds.len())
        .map(|round| pad(right.key, number, &right.seed, &right.challenges[..round], plan.message_len(round)))
        .collect();
    let Opening { side, claim } = right.open(&right_shares);
    lane.send_elements(Next, &[side, vec![claim]].concat())?;

    let mut left_shares = vec![lane.recv_elements(Next, plan.message_len(0))?];
    lane.send_elements(Next, &left.challenges[0])?;
    let theirs = lane.recv_elements(Previous, plan.side_len() + 1)?;
    let mut challenges = vec![lane.recv_elements(Previous, rounds[0])?];
    if plan.binds_tiles {
        prove(&challenges, &prover.tile_grid(&challenges[0])[1..])?;
        left_shares.push(lane.recv_elements(Next, plan.message_len(1))?);
        lane.send_elements(Next, &left.challenges[1])?;
        challenges.push(lane.recv_elements(Previous, rounds[1])?);
    }
    let masks =
        [Side::Left.masks(&keys.first, number, &plan), Side::Right.masks(&keys.second, number, &plan)];
    prove(&challenges, &prover.last_grid(&challenges, masks)[1..])?;
    drop(segment);

    // The last challenge is never released: the prover has nothing more to say.
    left_shares.push(lane.recv_elements(Next, plan.message_len(rounds.len() - 1))?);
    let ours = left.open(&left_shares);
    let (their_side, their_claim) = (&theirs[..plan.side_len()], theirs[plan.side_len()]);
    swap_verdicts(lane, Element::dot(&ours.side, their_side) == ours.claim + their_claim)
}

/// The grid of the first round, and all that the verifiers need of the gates, in one pass over memory.
fn first_pass(prover: &Prover<'_>, mut verifiers: [&mut Verifier<'_>; 2]) -> Vec<Element> {
    let mut grid = BitGrid::new(prover.isa);
    for page in prover.segment.gate_pages() {
        verifiers.iter_mut().for_each(|verifier| verifier.begin_page(&page));
        page.for_each_product(|product, operands| {
            verifiers.iter_mut().for_each(|verifier| verifier.add_product(product, operands));
            grid.add(operands, &prover.rho[page.index]);
        });
        verifiers.iter_mut().for_each(|verifier| verifier.end_page(&page));
    }
    grid.finish()
}

fn swap_verdicts(lane: &Lane, is_accepted: bool) -> Result<(), Error> {
    let sent = Peer::BOTH.map(|peer| lane.send(peer, if is_accepted { ACCEPT } else { REJECT }));
    if !is_accepted {
        return Err(Tampering::FalseProof(lane.party.peer(Next)).into());
    }
    // A rejection outranks a broken link, so hear both peers out.
    let mut outcome = sent.into_iter().collect();
    for peer in Peer::BOTH {
        match lane.recv_array(peer) {
            Ok(ACCEPT) => {}
            Ok(_) => return Err(Tampering::Rejected(lane.party.peer(peer)).into()),
            Err(error @ Error::Tampering(_)) => return Err(error),
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}
