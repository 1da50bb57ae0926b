//! The query of `trefoil status` must not wait its turn, or a long queue would pass for a fault.

use super::*;

/// See journal/bugs/X4863. The machines are overloaded, and the queries wait for room.
#[test_matrix([20, 60, 100])]
fn a_self_test_waits_for_no_other_job(output_mib: u64) {
    let (mut world, mut test) = (World::new([2; PARTIES]), GraphSummary::default());
    (0..2).for_each(|_| test.add_stage(cost(1, 1, 1), vec![vec![]]));
    test.set_outputs(0..2);
    let test = Arc::new(test);
    world.report_all(Report::Store(StoreRoom { bytes: 0, ..StoreRoom::UNBOUNDED }));
    world.machines[1].values_mut().for_each(|machine| machine.handicap = 9);
    world.submit(&scan_keeping(16, 400, [180, 0]), researcher("ada"));
    for number in 0..12 {
        world.submit(&scan_keeping(16, 100, [output_mib, 0]), researcher(&number.to_string()));
    }
    for _ in 0..20 {
        world.run_for(Duration::from_secs(1));
        let job = world.submit(&test, Class::SELF_TEST);
        let took = world.finish(job);
        assert!(took < Duration::from_secs(1), "{took:?} at {:?}", world.now);
    }
}
