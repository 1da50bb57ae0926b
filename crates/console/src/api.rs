//! What the page can ask.

use std::sync::Arc;

use hyper::body::HttpBody;
use hyper::{Body, Request, Response, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use trefoil_client::explain::{self, Links};
use trefoil_client::retention::RetentionClient;
use trefoil_proxy::{Network, View};

use crate::cohort::{Atlas, Cohort, Saving, Study};
use crate::guard::Admitted;
use crate::history::History;
use crate::problem::Problem;
use crate::run::Answers;
use crate::saved::Made;
use crate::script::Effect;

/// ATLAS's definitions describe each of their concepts, and can have thousands.
const MAX_BODY_BYTES: u64 = 32 << 20;

pub struct Api {
    pub network: Arc<Network>,
    pub history: History,
    pub answers: Answers,
    /// The page asks for a plan at each pause in the typing. They are made one at a time.
    planning: Arc<tokio::sync::Mutex<()>>,
    /// So are its searches of the vocabulary.
    pub searching: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Draft {
    sql: String,
    snapshot: Option<u64>,
    /// Whether earlier steps will have stored the tables that it reads.
    #[serde(default)]
    is_later: bool,
}

impl Api {
    pub fn new(network: Network) -> Api {
        let (history, (answers, planning, searching)) =
            (History::new(network.notes.clone()), Default::default());
        Api { network: Arc::new(network), history, answers, planning, searching }
    }

    pub async fn answer(
        self: Arc<Self>,
        _: Admitted,
        request: Request<Body>,
    ) -> Result<Response<Body>, Problem> {
        let (head, body) = request.into_parts();
        let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
        let Network { profile, schema, notes } = &*self.network;
        Ok(match (head.method.as_str(), &path[..]) {
            ("GET", ["api", "network"]) => json(&crate::tables::describe(&self.network)?),
            ("GET", ["api", "snapshots"]) => json(&self.snapshots().await?),
            ("POST", ["api", "codes"]) => json(&self.codes(read(body).await?).await?),
            ("POST", ["api", "cohort"]) => written(read::<Cohort>(body).await?.query(schema))?,
            ("POST", ["api", "atlas"]) => written(read::<Atlas>(body).await?.query())?,
            ("POST", ["api", "saving"]) => written(read::<Saving>(body).await?.script())?,
            ("POST", ["api", "study"]) => {
                let (views, may_fit) = (View::lasting(notes)?, crate::tables::may_fit(profile));
                written(read::<Study>(body).await?.protocol(schema, &views, may_fit))?
            }
            ("POST", ["api", "form"]) => json(&read::<Made>(body).await?.remember(notes)?),
            ("POST", ["api", "plan"]) => json(&self.plan(read(body).await?).await?),
            ("POST", ["api", "run"]) => self.run(read(body).await?),
            ("GET", ["api", "answers", number, format]) => self.answers.export(number, format)?,
            ("GET", ["api", "history"]) => json(&self.history.entries()?),
            ("DELETE", ["api", "history"]) => json(&self.history.clear()?),
            _ => return Err(Problem::new(StatusCode::NOT_FOUND, "there is no such page")),
        })
    }

    async fn snapshots(&self) -> Result<Value, Problem> {
        let retention = RetentionClient::new(&self.network.profile)?;
        let mut kept = retention.leases().await?;
        kept.dedup_by_key(|hold| hold.snapshot);
        Ok(json!({"newest": retention.newest().await?, "kept": kept}))
    }

    /// The query's cost, or what is wrong with it. Its text does not leave this machine.
    async fn plan(self: Arc<Self>, Draft { sql, snapshot, is_later }: Draft) -> Result<Value, Problem> {
        // A request that is dropped while it waits costs nothing. One that has begun keeps its turn to the end.
        let turn = self.planning.clone().lock_owned().await;
        let planned = tokio::spawn(async move {
            let _turn = turn;
            let Some(last) = self.up_to_last_query(&sql, snapshot, Effect::Rehearsal, drop).await? else {
                return Ok(None);
            };
            let (profile, whole) = (&self.network.profile, &last.whole);
            let forecast = match is_later {
                true => explain::run_later(profile, &whole.sql, whole.snapshot).await,
                false => explain::run_on(profile, &whole.sql, whole.snapshot).await,
            };
            forecast.map(Some).map_err(|error| last.problem(error))
        });
        let forecast =
            planned.await.map_err(|_| Problem::bad_input("the planner failed on this query"))??;
        let Some(forecast) = forecast else { return Ok(Value::Null) };
        let Links { delay_ms, bandwidth_mbit } = Links::default();
        let seconds = forecast.explanation.expected_seconds(forecast.cores, delay_ms, bandwidth_mbit);
        Ok(json!({"seconds": seconds, "plan": forecast.explanation, "bitsLeft": forecast.bits_left}))
    }
}

pub fn json(value: &impl Serialize) -> Response<Body> {
    crate::response("application/json", serde_json::to_vec(value).expect("plain data has a JSON form"))
}

/// The SQL of a definition, or what is wrong with that.
fn written(sql: Result<impl Serialize, String>) -> Result<Response<Body>, Problem> {
    Ok(json(&sql.map_err(Problem::bad_input)?))
}

async fn read<T: DeserializeOwned>(body: Body) -> Result<T, Problem> {
    if body.size_hint().upper().is_none_or(|bytes| bytes > MAX_BODY_BYTES) {
        return Err(Problem::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            format!("the request is over {} MB", MAX_BODY_BYTES >> 20),
        ));
    }
    let bytes = hyper::body::to_bytes(body).await.map_err(Problem::bad_input)?;
    serde_json::from_slice(&bytes).map_err(Problem::bad_input)
}
