//! A study learns nothing about a hospital that is not in it, not even from an error.

use trefoil_schema::Datum;

use super::*;

/// Zero in the rows of hospital 1, and one in those of hospital 2. No range tells the planner that.
const IS_OUTSIDE: &str = "(e.hospital_id - 1 + e.patient_id % 2 - ABS(e.patient_id) % 2)";

/// What a study of hospital 1 is told, without and with rows of hospital 2 in the network.
fn outcomes(sql: &str) -> [Result<Rows, String>; 2] {
    let schema = Schema { hospitals_read: Some([1].into()), ..Schema::parse(SCHEMA, 18).unwrap() };
    let options = Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() };
    [false, true].map(|has_outsider| {
        let mut data = data(&schema);
        for table in data.tables.iter_mut().filter(|_| has_outsider) {
            let mut row = table[0].clone();
            row[1] = Datum::Integer(2);
            table.push(row);
        }
        let run = Plain::new(&schema, &data).unwrap().run_with(sql, &options);
        run.map(|run| run.rows).map_err(|error| error.to_string())
    })
}

/// The plan works out `value` in all encounters, before it filters them.
fn compared_with_fills(value: &str) -> String {
    format!(
        "SELECT COUNT(*) FROM encounters e
        WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND {value} < m.drug_id)"
    )
}

/// Zero in the victim's rows at hospital 2, and in no others.
fn divisor() -> String {
    format!("(e.patient_id % 1000 + 1 - {IS_OUTSIDE})")
}

#[test]
fn no_row_outside_it_raises_an_error() {
    let product = vec![format!("({IS_OUTSIDE}::numeric * 1000000000000000000 + 1)"); 7].join(" * ");
    for value in [format!("1 / {}", divisor()), product] {
        let [without, with] = outcomes(&compared_with_fills(&value));
        assert_eq!(without, with, "{value}");
        assert!(with.is_err_and(|error| error.contains("a study does not allow")), "{value}");
    }
}

#[test]
fn it_may_divide_cells_and_by_what_cannot_be_zero() {
    let of_cells = "SELECT SUM(length_of_stay) / COUNT(*), STDDEV(charge) FROM encounters".to_owned();
    for sql in [compared_with_fills(&format!("1 / NULLIF({}, 0)", divisor())), of_cells] {
        let [without, with] = outcomes(&sql);
        assert_eq!(without.unwrap(), with.unwrap(), "{sql}");
    }
}

/// The assumption is checked on all rows, so that a second match outside the study would end the query.
#[test]
fn it_assumes_no_single_match() {
    let sql = "SET join_matches = 'single';
        SELECT COUNT(*) FROM (
            SELECT ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date, m.drug_id) AS n
            FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
                AND e.admit_date BETWEEN m.start_date AND m.start_date + m.days_supply) t
        WHERE n = 2";
    let assumes = |hospitals_read| {
        let schema = Schema { hospitals_read, ..Schema::parse(SCHEMA, 18).unwrap() };
        let sizes = trefoil_schema::Sizes::new(&schema, vec![1000; 3]);
        let query = trefoil_plan::compile(&schema, &sizes, sql, &Options::default()).unwrap();
        query.result.faults().iter().any(|message| message == trefoil_plan::SECOND_MATCH)
    };
    assert_eq!([None, Some([1].into())].map(assumes), [true, false]);
}
