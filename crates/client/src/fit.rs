//! What a client adds to the table of a model.

use statrs::distribution::{ContinuousCDF, StudentsT};
use trefoil_models::Family;
pub use trefoil_models::Request;
use trefoil_operators::{Heading, Kind, Rows};
use trefoil_schema::Datum;

/// A standard error is printed with so many digits, and its estimate to the same place.
const DIGITS: i32 = 5;
/// A smaller one is printed as 0.
const LEAST_P_VALUE: f64 = 1e-12;

/// The columns of a model's table, once [`add_tests`] has been through it.
pub fn columns(request: &Request) -> Vec<Heading> {
    let time = (!request.times.is_empty()).then_some(("time", Kind::Integer));
    let opened =
        [("term", Kind::Text), ("estimate", Kind::Double), ("std_error", Kind::Double), ("n", Kind::Integer)];
    let columns =
        opened.into_iter().chain(time).map(|(name, kind)| Heading { name: name.to_owned(), kind }).collect();
    let mut table = Rows { columns, rows: Vec::new(), suppression: None };
    add_tests(&mut table, request.family);
    table.columns
}

/// Rounds the estimates, and adds what follows from them: Wald's test, and the 95% confidence interval.
pub fn add_tests(table: &mut Rows, family: Family) {
    let names = ["estimate", "std_error", "statistic", "p_value", "conf_low", "conf_high"];
    table.columns.splice(1..3, names.map(|name| Heading { name: name.to_owned(), kind: Kind::Double }));
    let number = |datum: &Datum| datum.to_string().parse::<f64>().unwrap_or(f64::NAN);
    let rank = table.rows.iter().filter(|row| row[1] != Datum::Null).count();
    for row in &mut table.rows {
        let [estimate, error, rows] = [1, 2, 3].map(|at| number(&row[at]));
        let freedom = if family == Family::Linear { rows - rank as f64 } else { f64::INFINITY };
        let (statistic, places) = (estimate / error, places_for(error, DIGITS));
        let (p_value, margin) = match StudentsT::new(0.0, 1.0, freedom) {
            Ok(t) if statistic.is_finite() => (2.0 * t.sf(statistic.abs()), quantile(&t) * error),
            _ if family == Family::KaplanMeier && error == 0.0 => (f64::NAN, 0.0),
            _ => (f64::NAN, f64::NAN),
        };
        let [low, high] = [-margin, margin].map(|margin| match family {
            Family::KaplanMeier => rounded((estimate * (margin / estimate).exp()).clamp(0.0, 1.0), places),
            _ => rounded_sum(&row[1], margin, places),
        });
        let cells = [
            rounded_sum(&row[1], 0.0, places),
            rounded(error, places),
            rounded(statistic, 3),
            rounded(p_value, if p_value < LEAST_P_VALUE { 0 } else { places_for(p_value, 3) }),
            low,
            high,
        ];
        row.splice(1..3, cells);
    }
    if family == Family::KaplanMeier {
        // A point has no test, and its time takes that place.
        table.columns.drain(3..5);
        table.columns[3..].rotate_right(1);
        for row in &mut table.rows {
            row.drain(3..5);
            row[3..].rotate_right(1);
        }
    }
}

/// The standard errors on each side of a 95% interval. The library's search fails at some large degrees of freedom, where
/// Fisher's expansion is right to eight digits.
fn quantile(t: &StudentsT) -> f64 {
    let (z, freedom) = (1.959_963_984_540_054_f64, t.freedom());
    if freedom <= 1000.0 {
        return t.inverse_cdf(0.975);
    }
    z + (z.powi(3) + z) / (4.0 * freedom)
        + (5.0 * z.powi(5) + 16.0 * z.powi(3) + 3.0 * z) / (96.0 * freedom.powi(2))
}

/// The places after the point that show so many `digits` of a number.
fn places_for(number: f64, digits: i32) -> i32 {
    if number > 0.0 { digits - 1 - number.log10().floor() as i32 } else { 0 }
}

/// The `estimate` stays a decimal, since it may have more good digits than a double holds.
fn rounded_sum(estimate: &Datum, margin: f64, places: i32) -> Datum {
    let &Datum::Decimal { units, scale } = estimate else { return Datum::Null };
    let Datum::Decimal { units: margin, .. } = rounded(margin, scale.into()) else { return Datum::Null };
    let places = places.clamp(0, scale.into()) as u8;
    let (sum, step) = (units + margin, 10_i128.pow((scale - places).into()));
    Datum::Decimal { units: (sum + sum.signum() * (step / 2)) / step, scale: places }
}

fn rounded(number: f64, places: i32) -> Datum {
    let scale = places.max(0);
    match number.is_finite() {
        true => Datum::Decimal { units: (number * 10_f64.powi(scale)).round() as i128, scale: scale as u8 },
        false => Datum::Null,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_interval_narrows_with_each_degree_of_freedom() {
        let of = |freedom: u32| quantile(&StudentsT::new(0.0, 1.0, freedom.into()).unwrap());
        for freedom in 1..1 << 21 {
            assert!((1.959_963..of(freedom)).contains(&of(freedom + 1)), "{freedom}");
        }
        assert!((of(1) - 12.706_205).abs() < 1e-5 && (of(109_810) - 1.959_986).abs() < 1e-6);
    }
}
