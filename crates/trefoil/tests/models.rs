//! `trefoil fit` against real processes. The judge compares its numbers with R's.

use crate::support::{Ended, Network};

const SCHEMA: &str = "CREATE TABLE people (
    patient_id BIGINT NOT NULL, arm CHAR(1) NOT NULL CHECK (arm IN ('a', 'b')), event BOOLEAN, days SMALLINT NOT NULL
); CREATE INDEX ON people (patient_id);";

/// Of 100 in each arm, 20 and 50 have the event, unless that `is_known` of nobody.
fn network(is_known: bool) -> Network {
    let network = Network::guarded_with(SCHEMA);
    let row = |id: usize| {
        let event = if is_known { (id % 100 < [20, 50][id / 100]).to_string() } else { String::new() };
        format!("{id},{},{event},{}\n", ["a", "b"][id / 100], id % 100 + 1)
    };
    let file = "patient_id,arm,event,days\n".to_owned() + &String::from_iter((0..200).map(row));
    network.upload_files(1, "all", &[("people", &file)]).succeeds();
    network
}

#[test]
fn a_study_fits_a_model_and_sends_as_much_for_no_patients() {
    let (full, empty) = (network(true), network(false));
    let fit = |network: &Network, profile| {
        let mut command =
            network.client("fit --model logistic --table people --iterations 5 --format csv", profile);
        Ended::of(command.arg("event ~ arm"))
    };
    // The odds are 1/4 and 1, and the variances 1/20 + 1/80, and 1/50 + 1/50 more.
    assert_eq!(
        fit(&full, "approved").succeeds(),
        "term,estimate,std_error,statistic,p_value,conf_low,conf_high,n\n\
         (Intercept),-1.38630,0.25000,-5.545,0.0000000294,-1.87628,-0.89631,200\n\
         armb,1.38629,0.32015,4.330,0.0000149,0.75881,2.01377,200\n"
    );
    fit(&empty, "approved").fails(2, &["fewer than 11 patients"]);
    fit(&full, "researcher").fails(2, &["needs a study"]);

    let mut curve =
        full.client("fit --model kaplan-meier --table people --times 25,30 --format csv", "approved");
    assert_eq!(Ended::of(curve.arg("Surv(days, event) ~ arm")).succeeds(), "");
}
