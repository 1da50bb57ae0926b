//! The query of `trefoil status` must not wait its turn, or a long queue would pass for a fault.

use test_case::test_case;

use super::*;

/// See journal/bugs/X4863.
#[test_case(scan_keeping(16, 200, [0, 0]); "many queries")]
#[test_case(scan_keeping(32, 2000, [120, 0]); "full memory")]
fn a_self_test_waits_for_no_other_job(other: Arc<GraphSummary>) {
    let (mut world, mut test) = (World::new([2; PARTIES]), GraphSummary::default());
    (0..2).for_each(|_| test.add_stage(cost(1, 1, 1), vec![vec![]]));
    test.set_outputs(0..2);
    let test = Arc::new(test);
    for number in 0..60 {
        world.submit(&other, researcher(&(number % 20).to_string()));
    }
    for turn in 0..20 {
        if turn == 10 {
            world.kill_coordinator(0);
            world.start_coordinator(0);
        }
        world.run_for(Duration::from_millis(500));
        let job = world.submit(&test, Class::SELF_TEST);
        assert!(world.finish(job) < Duration::from_millis(500), "{:?} in turn {turn}", world.jobs[&job].took);
    }
}
