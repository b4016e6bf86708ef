//! An HTTP proxy between a command and all its servers, at which the command meets its mishap.

use std::sync::{Arc, Mutex};

use axum::{
    Router,
    body::Bytes,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
};
use rustix::process::{Pid, Signal, kill_process};
use tokio::{net::TcpListener, runtime::Runtime};

use super::*;

/// What befalls one command.
#[derive(Clone, Copy, Debug)]
pub struct Mishap {
    /// So many of its calls are answered first.
    pub after_calls: u32,
    /// Whether the next call still reaches its server.
    pub is_delivered: bool,
    pub harm: Harm,
}

#[derive(Clone, Copy, Debug)]
pub enum Harm {
    LoseOneAnswer,
    LoseAllAnswers,
    Send(Signal),
}

type Plan = Arc<Mutex<Option<(Pid, Mishap)>>>;

pub struct Link {
    url: String,
    plan: Plan,
    _runtime: Runtime,
}

impl Link {
    pub fn open() -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (url, plan) = (format!("http://{}", listener.local_addr().unwrap()), Plan::default());
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let router = Router::new().fallback(relay).with_state((plan.clone(), http));
        runtime.spawn(axum::serve(listener, router).into_future());
        Self { url, plan, _runtime: runtime }
    }

    /// The command's exit status, unless a signal has ended it, and what it has printed.
    pub fn run(
        &self,
        device: &Member,
        (arguments, input): (&str, &str),
        mishap: Option<Mishap>,
    ) -> (Option<i32>, Value) {
        let is_cut_off = matches!(mishap, Some(Mishap { harm: Harm::LoseAllAnswers, .. }));
        let mut command =
            device.command(&format!("{arguments} --timeout {}", if is_cut_off { 1 } else { 600 }));
        command.env("ALL_PROXY", &self.url).env_remove("NO_PROXY").env_remove("no_proxy");
        let mut plan = self.plan.lock().unwrap();
        let mut child = command.stdin(Stdio::piped()).spawn().unwrap();
        *plan = mishap.map(|mishap| (Pid::from_child(&child), mishap));
        drop(plan);
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        let printed = std::io::read_to_string(child.stdout.take().unwrap()).unwrap();
        // Until it is waited for, its id is no other process's.
        *self.plan.lock().unwrap() = None;
        (child.wait().unwrap().code(), serde_json::from_str(&printed).unwrap_or_default())
    }
}

async fn relay(
    State((plan, http)): State<(Plan, reqwest::Client)>,
    (method, uri, headers): (Method, Uri, HeaderMap),
    body: Bytes,
) -> Result<(StatusCode, Bytes), StatusCode> {
    let due = {
        let mut plan = plan.lock().unwrap();
        let due = plan.filter(|(_, mishap)| mishap.after_calls == 0);
        match &mut *plan {
            Some((_, Mishap { after_calls: left @ 1.., .. })) => *left -= 1,
            Some((_, Mishap { harm: Harm::LoseOneAnswer, .. })) => *plan = None,
            _ => {}
        }
        due
    };
    let call = async {
        let answer =
            http.request(method, uri.to_string()).headers(headers).body(body).send().await?;
        reqwest::Result::Ok((answer.status(), answer.bytes().await?))
    };
    let Some((victim, mishap)) = due else { return call.await.or(Err(StatusCode::BAD_GATEWAY)) };
    if mishap.is_delivered {
        _ = call.await;
    }
    if let (Harm::Send(signal), Some((running, _))) = (mishap.harm, &*plan.lock().unwrap())
        && *running == victim
    {
        kill_process(victim, signal).unwrap();
    }
    Err(StatusCode::BAD_GATEWAY)
}
