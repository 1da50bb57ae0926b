//! A number has one value, wherever it is used, and that is PostgreSQL's. The queries are in numbers/.

use trefoil_judge::{Data, Oracle, Verdict};

/// Data on which some query raises an error on both sides is no test of it, so there are several sets.
const DATA_SETS: u64 = 3;

fn check(file: &str) {
    let mut oracle = Oracle::open().unwrap();
    let queries: Vec<&str> = file.split_terminator(";\n").collect();
    let (mut is_judged, mut failures) = (vec![false; queries.len()], Vec::new());
    for seed in 0..DATA_SETS {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        for (sql, is_judged) in queries.iter().zip(&mut is_judged) {
            match oracle.judge(sql).unwrap() {
                Verdict::Right { .. } => *is_judged = true,
                Verdict::Rejected(_) | Verdict::Unjudged(_) => {}
                verdict => failures.push(format!("{verdict:?} on data {seed}: {sql}")),
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    let unjudged: Vec<_> = queries.iter().zip(is_judged).filter(|(_, is_judged)| !is_judged).collect();
    assert!(unjudged.is_empty(), "never judged: {unjudged:?}");
}

macro_rules! files {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            check(include_str!(concat!("numbers/", stringify!($name), ".sql")));
        }
    )*};
}

files!(extremes, keys, quotients, small, floats, scales);
