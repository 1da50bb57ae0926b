//! The rules of voting, with real signatures. Party 2 lies.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trefoil_node::dev::DevNetwork;
use trefoil_records::{Motion, SignedVote, SignedVotes, Step};
use trefoil_wire::Policy;

use super::*;

const LIAR: Party = 2;

fn parties() -> (Network, [PrivateKey; PARTIES]) {
    let profile = DevNetwork::generate(String::new(), 1, Policy::Open, 1)
        .unwrap()
        .profile(trefoil_wire::Role::Hospital(1));
    let (mut network, keys) = (profile.unwrap().network, [(); PARTIES].map(|()| PrivateKey::generate()));
    network.parties.iter_mut().zip(&keys).for_each(|(party, key)| party.signing_key = key.public());
    (network, keys)
}

fn release(stored: u32) -> Release {
    format!("1.{stored}-e{stored}-s{stored}").parse().unwrap()
}

/// A vote that follows no rule.
fn forged(step: Step, party: Party, key: &PrivateKey) -> Tally {
    let votes = SignedVotes(vec![SignedVote::new(step.id(), party, key)]);
    decode(&encode(&vec![(step, votes)])).unwrap()
}

fn agreed(mut tally: Tally, motion: Motion, keys: &[PrivateKey; PARTIES]) -> Tally {
    (0..PARTIES).for_each(|party| tally.vote(motion.clone(), party, &keys[party]).unwrap());
    tally
}

/// The liar signs whatever it sees, also in the others' names, and shows any of all that was ever said, to anybody.
#[test]
fn a_liar_forces_no_step_undoes_none_and_holds_none_back_until_it_is_unsafe() {
    let ((network, keys), mut most_steps) = (parties(), 0);
    for seed in 0..40 {
        let (mut dice, mut steps) = (StdRng::seed_from_u64(seed), BTreeSet::new());
        let (mut honest, mut cast): ([Tally; 2], [BTreeSet<Step>; 2]) = Default::default();
        let mut said = vec![Tally::default()];
        for _ in 0..80 {
            let (party, wanted) = (dice.random_range(0..2), release(dice.random_range(1..=2)));
            let (before, other) = (honest[party].certified().cloned(), honest[1 - party].clone());
            let tally = &mut honest[party];
            match dice.random_range(0..20) {
                0 => _ = tally.vote(Motion::Finalize(wanted), party, &keys[party]),
                1..7 => _ = tally.vote(Motion::Activate(wanted), party, &keys[party]),
                7..12 => tally.take(other, &network),
                12..17 => tally.take(said.last().unwrap().clone(), &network),
                _ => tally.take(said.choose(&mut dice).unwrap().clone(), &network),
            }
            if let Some(step) = tally.vote_of(party).filter(|step| !cast[party].contains(step)) {
                assert!(Some(step) > cast[party].last() && step.release.stored >= step.stored);
                cast[party].insert(step.clone());
                let mut all = tally.clone();
                (0..PARTIES).for_each(|name| all.merge(forged(step.clone(), name, &keys[LIAR])));
                said.push(all);
            }
            assert!(tally.certified() >= before.as_ref(), "seed {seed}");
            assert!(
                tally.certified().is_none_or(|step| cast.iter().all(|it| it.contains(step))),
                "seed {seed}"
            );
            steps.extend(tally.certified().cloned());
        }
        most_steps = most_steps.max(steps.len());
    }
    assert!(most_steps >= 3, "{most_steps}");
}

#[test]
fn a_vote_to_finalize_ends_rollbacks_and_outranks_one_that_was_held_back() {
    let (network, keys) = parties();
    let upgraded = agreed(Tally::default(), Motion::Activate(release(2)), &keys);
    let rollback = agreed(upgraded.clone(), Motion::Activate(release(1)), &keys);
    assert_eq!((upgraded.stored(), &rollback.certified().unwrap().release), (1, &release(1)));

    // Both honest parties have gone back to disks from before their votes for the rollback.
    let mut tally = upgraded;
    tally.vote(Motion::Finalize(release(2)), 0, &keys[0]).unwrap();
    assert!(tally.stored() == 1 && tally.vote(Motion::Activate(release(1)), 0, &keys[0]).is_err());
    let mut tally = agreed(tally, Motion::Finalize(release(2)), &keys);
    tally.take(rollback, &network);
    assert_eq!((tally.stored(), &tally.certified().unwrap().release), (2, &release(2)));
}

#[test]
fn operators_who_have_differed_agree_by_voting_again_and_a_liar_cannot_use_the_numbers_up() {
    let ((network, keys), mut tally) = (parties(), Tally::default());
    tally.vote(Motion::Activate(release(2)), 0, &keys[0]).unwrap();
    tally.vote(Motion::Activate(release(3)), 1, &keys[1]).unwrap();
    let once = agreed(tally, Motion::Activate(release(2)), &keys);
    assert_eq!(once.certified(), None);
    let mut twice = agreed(once, Motion::Activate(release(2)), &keys);
    assert_eq!(agreed(twice.clone(), Motion::Activate(release(2)), &keys).certified().unwrap().sequence, 2);

    twice.take(
        forged(Step { stored: 1, sequence: u64::MAX, release: release(3) }, LIAR, &keys[LIAR]),
        &network,
    );
    twice.vote(Motion::Activate(release(3)), 0, &keys[0]).unwrap();
    assert_eq!(twice.vote_of(0).unwrap().sequence, 3);
}

#[test]
fn a_retired_key_completes_no_certificate_and_its_party_signs_a_true_one_again() {
    let (mut network, keys) = parties();
    let (mut tally, new_key) =
        (agreed(Tally::default(), Motion::Activate(release(2)), &keys), PrivateKey::generate());
    let thiefs = Step { stored: u32::MAX, sequence: u64::MAX, release: release(3) };
    tally.take(forged(thiefs, 0, &keys[0]), &network);
    network.parties[0].signing_key = new_key.public();
    network.parties[0]
        .earlier_signing_keys
        .push(trefoil_wire::SigningKey { key: keys[0].public(), last_snapshot: Some(0) });
    let mut wiped = Tally::default();
    wiped.take(tally.clone(), &network);
    assert_eq!(wiped.certified(), None);
    tally.take(Tally::default(), &network);
    assert_eq!(tally.vote_of(0), tally.certified());
    tally.renew(0, &new_key);
    wiped.take(tally.clone(), &network);
    assert!(wiped.certified().is_some() && wiped.certified() == tally.certified());
}
