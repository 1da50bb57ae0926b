//! The messages of one segment's proof, as one party sees them.
//!
//! The party proves to the previous one, is the left verifier of the next one, and the right verifier of
//! the previous one, whose left verifier is the next one. The order of these lines is the security.

use bytemuck::cast_slice;
use trefoil_bits::kernels::{POSITION_VARS, Row};
use trefoil_bits::{Element, Isa};

use super::algebra::{Shares, off_cube};
use super::coins::Coin;
use super::prover::Prover;
use super::secrets::Secrets;
use super::segment::Segment;
use super::{ACCEPT, REJECT};
use crate::Peer::{self, Next, Previous};
use crate::keys::{Keys, Purpose};
use crate::link::Lane;
use crate::{Error, Tampering};

/// Succeeds if this party accepts the next one's proof, and both peers say that they accept too.
pub(super) fn run(isa: Isa, lane: &Lane, keys: &Keys, number: u64, segment: Segment) -> Result<(), Error> {
    let (plan, parts) = segment.lay_out();
    let secrets = Secrets { party: lane.party, keys, segment: number };
    let prove = |round: usize, message: &[Element]| {
        let padded = secrets.pad(round, message);
        lane.send_elements(Previous, &padded).map(|()| padded)
    };

    // The next party is bound to its gates, because all their messages are here.
    let weights = Coin::vouch(lane, keys, Purpose::Weights, number)?.toss(lane)?;
    let prover = Prover { isa, rho: weights.lines(0, plan.pages), parts };
    let (grid, [own_targets, next_targets]) = prover.first_round();
    let own_first = prove(0, &off_cube(grid))?;

    let coin = Coin::vouch(lane, keys, Purpose::FirstChallenge, number)?;
    let next_first = lane.recv_elements(Next, plan.message_len(0))?;
    let first_challenge = bytemuck::cast::<_, [Element; 8]>(coin.toss(lane)?.lines(0, 1)[0]);
    let first_challenge = &first_challenge[..POSITION_VARS];

    // The second challenges are never released: a prover has nothing more to say.
    let [as_left, as_right] = Peer::BOTH.map(|peer| secrets.second_challenge(peer, plan.row_vars));
    let (grid, [left_rows, right_rows]) =
        prover.second_round(first_challenge, [&as_left, &as_right], secrets.masks());
    let own = Shares { targets: own_targets, first: own_first, second: prove(1, &grid[1..])? };
    lane.send(Next, cast_slice::<Row, u8>(&right_rows).to_vec())?;
    lane.send_elements(Next, &[own.claim(first_challenge, &as_right)])?;
    drop(segment);

    let second = lane.recv_elements(Next, plan.message_len(1))?;
    let next = Shares { targets: next_targets, first: next_first, second };
    let previous_rows = lane.recv_plane(Previous, 8 * plan.opening_bytes())?;
    let previous_claim = lane.recv_elements(Previous, 1)?[0];
    let claim = own.plus(&next).claim(first_challenge, &as_left) + previous_claim;
    swap_verdicts(lane, cross_product(isa, &left_rows, cast_slice(previous_rows.lines())) == claim)
}

/// The sum of `u v` over the three parties, given the rows of two. The third's are the sum of those.
fn cross_product(isa: Isa, ours: &[Row], theirs: &[Row]) -> Element {
    let dot = |u, v| Element::dot_lines(isa, u, v);
    ours.iter().zip(theirs).map(|([u, v], [their_u, their_v])| dot(u, their_v) + dot(their_u, v)).sum()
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
