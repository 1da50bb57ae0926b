//! Links between workers that silently drop everything.

use super::*;

/// The time that probes take to find a dead link, and then some.
const ALLOWANCE: Duration = Duration::from_secs(3);

#[test]
fn any_one_dead_link_costs_a_query_seconds_and_later_ones_nothing() {
    let places = || (0..PARTIES).flat_map(|party| (0..3).map(move |place| (party, place)));
    for (a, b) in places().flat_map(|a| places().filter(move |b| a < *b).map(move |b| (a, b))) {
        let (mut world, summary) = (World::new([3; PARTIES]), scan(24, 20));
        let (_, usual) = ask(&mut world, &summary);
        let job = world.submit(&summary, researcher("ada"));
        world.run_for(usual / 3);
        world.cut([a, b].map(|(party, place)| (party, worker(&world, party, place))));
        assert!(world.finish(job) < 2 * usual + ALLOWANCE, "{a:?} to {b:?}");
        world.run_for(ALLOWANCE);
        assert!(ask(&mut world, &summary).1 < 3 * usual / 2, "{a:?} to {b:?}");
    }
}

#[test]
fn a_job_uses_up_no_tries_while_two_parties_are_cut_apart() {
    let (mut world, summary) = (World::new([2; PARTIES]), scan(9, 20));
    let job = world.submit(&summary, researcher("ada"));
    for pair in 0..4 {
        world.cut([(1, worker(&world, 1, pair / 2)), (2, worker(&world, 2, pair % 2))]);
    }
    world.run_for(ALLOWANCE);
    let placed = world.jobs[&job].placements.len();
    world.run_for(10 * ALLOWANCE);
    assert_eq!(world.jobs[&job].placements.len(), placed);
    world.heal();
    world.finish(job);
}

#[test_matrix([0, 1, 2, 3, 4, 5, 6, 7], 8)]
fn every_job_ends_whatever_fails_and_whichever_links_are_cut(part: usize, parts: usize) {
    for_each_seed(200, part, parts, |seed, outlines| drop(storm(seed, outlines, cut_or_heal)));
}

/// Links that are cut last stay cut.
fn cut_or_heal(world: &mut World, random: &mut StdRng) {
    let mut any = || {
        let party = random.random_range(0..PARTIES);
        (party, worker(world, party, random.random_range(0..1000)))
    };
    let ends = [any(), any()];
    match random.random_range(0..10) {
        0 => world.heal(),
        1..4 if ends[0] != ends[1] => {
            // Both parties get another worker, so that there is some way round.
            ends.iter().for_each(|&(party, _)| world.start_worker(party));
            world.cut(ends);
        }
        _ => {}
    }
}
