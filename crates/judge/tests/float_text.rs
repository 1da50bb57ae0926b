//! The text of a float is PostgreSQL's, byte for byte.

use trefoil_judge::{Data, Plain, Postgres};
use trefoil_schema::{Datum, Schema};

const DDL: &str = "CREATE TABLE t (a BIGINT, b BIGINT);";

/// Pairs whose quotients and products are powers of two and of ten, their neighbours, and floats of all sizes.
fn pairs() -> Vec<[i64; 2]> {
    let twos = (0..63)
        .flat_map(|k| [[1, 1 << k], [1 << k, 1 << 62], [(1 << 53) - 1, 1 << k], [(1 << 52) + 1, 1 << k]]);
    let tens =
        (0..19).map(|k| 10_i64.pow(k)).flat_map(|it| [[1, it], [-it, 1], [it, 10_i64.pow(18)], [it - 1, it]]);
    let mixed = |n: i64| n.wrapping_mul(n).wrapping_mul(0x2545_f491_4f6c_dd1d) >> (n % 61);
    twos.chain(tens)
        .chain((1..1500).map(|n| [mixed(n), mixed(7 * n + n / 61) | 1]))
        .chain([[0, -3]])
        .collect()
}

#[test]
fn floats_of_all_sizes_are_written_with_the_fewest_digits() {
    let schema = Schema::parse(DDL, 1).unwrap();
    let rows = pairs().into_iter().map(|pair| pair.map(Datum::Integer).into());
    let data =
        Data { tables: vec![rows.chain([vec![Datum::Null; 2]]).collect()], padding: 1, chunk_len: 1 << 12 };
    let mut postgres = Postgres::start().unwrap();
    postgres.load(&format!("{DDL}{}", data.inserts(&schema))).unwrap();
    let plain = Plain::new(&schema, &data).unwrap();
    for sql in [
        "SELECT a, b, (a::float8 / b)::text FROM t",
        "SELECT a, b, 'x' || a::float8 * b * 0.5 * 2 FROM t",
        "SELECT a, b, CAST(CAST(a % 100000 * 0.01 AS FLOAT) AS VARCHAR(5)), 0.1::float8::text FROM t",
        "SELECT a % 7, (1.0 * COUNT(*) FILTER (WHERE b > 99) / COUNT(*))::float8::text FROM t GROUP BY 1",
    ] {
        let (mut ours, mut theirs) = (plain.run(sql).unwrap().rows, postgres.run(sql).unwrap().unwrap().rows);
        ours.sort();
        theirs.sort();
        assert_eq!(ours.len(), theirs.len(), "{sql}");
        assert_eq!(ours.iter().zip(&theirs).find(|(ours, theirs)| ours != theirs), None, "{sql}");
    }
}
