//! A saved table or an extract of no rows, one that is full, and one that overflows make the same traffic.

use super::*;
use crate::ledger::tests::cluster::SCHEMA;

const TABLE: &str =
    "WITH t AS TABLE WITH (max_rows = 1024) (SELECT * FROM visits WHERE person < 500) SELECT COUNT(*) FROM t";
const EXTRACT: &str = "WITH e AS EXTRACT WITH (max_rows = 1024) (SELECT person FROM visits WHERE person < 500) \
    SELECT COUNT(*) FROM visits";

/// Stores and counts a table of so many `rows`, and counts it again.
async fn record(plain: &str, rows: u64) -> (Vec<Transcript>, String) {
    let (network, mut transcripts) = (Tapped::start_untimed(SCHEMA, Policy::Open).await, Vec::new());
    let people = Vec::from_iter((0..2000).map(|row| row % 500 + if row < rows { 0 } else { 500 }));
    network.cluster.upload(1, "first", &people).await.unwrap();
    network.ready().await;
    let (sql, mut answer) = (format!("SET sort_method = 'shuffle'; {plain}"), String::new());
    for sql in [query::storing(0, plain), query::storing(0, &sql), sql] {
        let (ending, transcript) =
            watched(&network, Fault::Break, query::run(&network.researcher, &sql, None, drop)).await;
        assert!(transcript.messages > 0 && (ending.is_ok() || transcripts.len() == 2));
        answer = ending.map_or_else(|error| error.to_string(), |it| format!("{:?}", it.rows.rows));
        transcripts.push(transcript.of_certifying());
    }
    (transcripts, answer)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_how_many_rows_a_saved_table_has() {
    assert_equal_traffic(TABLE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_traffic_shows_how_many_rows_an_extract_has() {
    assert_equal_traffic(EXTRACT).await;
}

async fn assert_equal_traffic(sql: &str) {
    let (none, full, over) = tokio::join!(record(sql, 0), record(sql, 1024), record(sql, 1025));
    assert_eq!([&none.1, &full.1], ["[[Integer(0)]]", "[[Integer(1024)]]"]);
    assert!(over.1.contains("more than 1024 rows"));
    for other in [full.0, over.0] {
        none.0.iter().zip(&other).for_each(|(one, other)| assert_eq!(one.difference(other), None));
    }
}
