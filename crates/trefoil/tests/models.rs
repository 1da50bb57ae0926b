//! `trefoil fit` against real processes. The judge compares its numbers with R's.

use crate::support::{Ended, Network};

const SCHEMA: &str = "CREATE TABLE people (
    patient_id BIGINT NOT NULL, arm CHAR(1) NOT NULL CHECK (arm IN ('a', 'b')), event BOOLEAN, days SMALLINT NOT NULL
); CREATE INDEX ON people (patient_id);";

/// The header of a CSV file, and its cells, with each number to three places.
fn rounded(csv: &str) -> Vec<String> {
    let cell =
        |cell: &str| cell.parse().map_or(cell.to_owned(), |it: f64| ((it * 1e3).round() / 1e3).to_string());
    csv.lines().map(|line| Vec::from_iter(line.split(',').map(cell)).join(",")).collect()
}

#[test]
fn a_study_fits_a_model_and_draws_a_curve() {
    let network = Network::guarded_with(SCHEMA);
    // Of 100 in each arm, the first 20 and 50 have the event.
    let row = |id: usize| {
        format!("{id},{},{},{}\n", ["a", "b"][id / 100], id % 100 < [20, 50][id / 100], id % 100 + 1)
    };
    let file = "patient_id,arm,event,days\n".to_owned() + &String::from_iter((0..200).map(row));
    network.upload_files(1, "all", &[("people", &file)]).succeeds();
    let ask = |verb: &str, text: &str| Ended::of(network.client(verb, "approved").arg(text));

    // The odds are 1/4 and 1, and the variances 1/20 + 1/80, and 1/50 + 1/50 more.
    assert_eq!(
        rounded(&ask("fit --model logistic --table people --format csv", "event ~ arm").succeeds()),
        [
            "term,estimate,std_error,statistic,p_value,conf_low,conf_high,n",
            "(Intercept),-1.386,0.25,-5.545,0,-1.876,-0.896,200",
            "armb,1.386,0.32,4.33,0,0.759,2.014,200",
        ]
    );
    let curve =
        ask("fit --model kaplan-meier --table people --times 25,30 --format csv", "Surv(days, event) ~ arm");
    assert_eq!(
        rounded(&curve.succeeds()),
        [
            "term,estimate,std_error,time,conf_low,conf_high,n",
            "arm=a,0.8,0.04,25,0.725,0.882,100",
            "arm=b,0.75,0.043,25,0.67,0.84,100",
            "arm=a,0.8,0.04,30,0.725,0.882,100",
            "arm=b,,,30,,,",
        ]
    );

    let start =
        ask("fit --model kaplan-meier --table people --times 0 --format csv", "Surv(days, event) ~ arm");
    assert_eq!(rounded(&start.succeeds())[1], "arm=a,1,0,0,1,1,100");

    let logistic =
        |table| ask(&format!("fit --model logistic --table {table} --format csv"), "event ~ arm").succeeds();
    let of_people = rounded(&logistic("people"));
    ask("query", "CREATE TABLE saved WITH (max_rows = 200) AS SELECT * FROM people").succeeds();
    let text = ask("fit --model logistic --table saved --sql", "event ~ arm").succeeds();
    network.upload_files(1, "later", &[("people", "patient_id,arm,event,days\n999,a,true,50\n")]).succeeds();
    assert_eq!(rounded(&logistic("saved")), of_people);
    ask("query", "DROP TABLE saved").succeeds();
    assert!(ask("query --format csv", &text).succeeds().trim_end().ends_with(",200"), "{text}");
    ask("explain", &text).succeeds();

    ask("query", "CREATE VIEW few AS SELECT * FROM people WHERE days < 4").succeeds();
    ask("fit --model linear --table few", "days ~ arm").fails(2, &["fewer than 11 patients"]);
    ask("fit --model linear --table people", "days ~ arms").fails(2, &["arms"]);
    let mut unapproved = network.client("fit --model linear --table people", "researcher");
    Ended::of(unapproved.arg("days ~ arm")).fails(2, &["needs a study"]);
}
