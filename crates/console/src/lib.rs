//! A web page for researchers, served on their own machine.
//!
//! Results exist in the clear only where the client puts them together, so this listens on loopback alone, and
//! `guard` keeps other users and other web pages out. The page is the files of `assets/`, as they were written,
//! and the two libraries of `vendor/`. It loads nothing from anywhere else.

mod api;
mod assets;
mod codes;
mod cohort;
mod guard;
mod history;
mod problem;
mod run;
mod saved;
mod script;
mod tables;

use std::convert::Infallible;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::Http;
use hyper::service::service_fn;
use hyper::{Body, Request, Response};
use tokio::net::TcpListener;
use trefoil_proxy::Network;

use api::Api;
use guard::Guard;

/// A listening console.
pub struct Console {
    listener: TcpListener,
    guard: Arc<Guard>,
    api: Arc<Api>,
}

impl Console {
    /// Listens on `port` of 127.0.0.1, or on a free one if that is 0.
    pub async fn bind(network: Network, port: u16) -> io::Result<Console> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let guard = Arc::new(Guard::new(listener.local_addr()?.port()));
        Ok(Console { listener, guard, api: Arc::new(Api::new(network)) })
    }

    /// The address to open. Whoever has it can ask queries in the researcher's name, until the console stops.
    pub fn link(&self) -> String {
        self.guard.link()
    }

    /// Serves browsers until the future is dropped.
    pub async fn serve(self) {
        loop {
            let Ok((socket, _)) = self.listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let (guard, api) = (self.guard.clone(), self.api.clone());
            let service = service_fn(move |request| {
                let (guard, api) = (guard.clone(), api.clone());
                async move { Ok::<_, Infallible>(guard::sealed(respond(&guard, api, request).await)) }
            });
            tokio::spawn(Http::new().serve_connection(socket, service));
        }
    }
}

async fn respond(guard: &Guard, api: Arc<Api>, request: Request<Body>) -> Response<Body> {
    let answer = async {
        guard.check_host(request.headers())?;
        match assets::find(request.uri().path()) {
            Some(asset) => Ok(asset),
            None => api.answer(guard.admit(request.headers())?, request).await,
        }
    };
    answer.await.unwrap_or_else(problem::Problem::into_response)
}

fn response(media_type: &'static str, body: impl Into<Body>) -> Response<Body> {
    let mut response = Response::new(body.into());
    response.headers_mut().insert("content-type", hyper::header::HeaderValue::from_static(media_type));
    response
}
