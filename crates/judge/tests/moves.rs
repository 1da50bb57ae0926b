//! Plans in which few wires move to a shorter table or another order, or in which two operators share a move, against PostgreSQL.

use trefoil_judge::{Data, Oracle, Plain, SCHEMA, Verdict};
use trefoil_plan::{Options, Sets, Shuffles};
use trefoil_schema::Schema;

/// Judges each query of a file on hostile data, with short chunks of even lengths and the options that `choose` sets for each seed.
fn judge(file: &str, choose: impl Fn(&mut Options, u64)) {
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..6 {
        let data = Data::hostile(&oracle.schema, seed, 1 + seed as usize % 3);
        oracle.load(&Data { chunk_len: 8 << (seed % 3), ..data }).unwrap();
        oracle.plain.options.sort.shuffles = if seed < 4 { Shuffles::Always } else { Shuffles::WhereCheaper };
        choose(&mut oracle.plain.options, seed);
        for sql in file.split_terminator(";\n") {
            let verdict = oracle.judge(sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
    }
}

#[test]
fn totals_of_capped_rows_are_right_in_a_shorter_table() {
    judge(include_str!("moves/capped.sql"), |options, _| options.sets = Sets::Never);
}

#[test]
fn what_is_made_before_a_working_set_is_cut_is_right_in_it() {
    judge(include_str!("moves/capped.sql"), |options, _| options.sets = Sets::Working);
}

#[test]
fn sums_of_keys_are_right_as_differences() {
    judge(include_str!("moves/sums_of_keys.sql"), |options, seed| {
        (options.sort.prefers_keys, options.sets) = (true, [Sets::Never, Sets::Working][seed as usize % 2]);
    });
}

#[test]
fn operators_that_share_a_sort_or_a_move_are_right() {
    judge(include_str!("moves/shared.sql"), |options, seed| {
        (options.prefers_sorts, options.prefers_projections) = (true, seed % 2 == 0);
    });
}

#[test]
fn totals_in_a_shorter_table_fail_if_its_bound_is_false() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let plain = || Plain::new(&schema, &Data::hostile(&schema, 1, 2)).unwrap();
    let mut counts = plain().sizes().counts.clone();
    // There is room for one stay.
    counts[0].grids[0].bounds[2] = 1;
    let (honest, false_bound) = (plain(), plain().with_counts(counts));
    let mut options = Options { sets: Sets::Never, ..honest.options.clone() };
    options.sort.shuffles = Shuffles::Always;
    let sql =
        "SELECT charge > 100 AS is_dear, COUNT(*) AS n FROM encounters WHERE enc_type = 'IP' GROUP BY 1";
    honest.run_with(sql, &options).unwrap();
    let failure = false_bound.run_with(sql, &options).err().map(|error| error.to_string());
    assert!(failure.is_some_and(|it| it.starts_with("a stored bound")));
}
