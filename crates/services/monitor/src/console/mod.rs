//! The web console: its page, and the requests that the page makes.

mod logins;
mod panels;

use std::rc::Rc;

use http_body_util::{BodyExt, Limited};
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use node::Role;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub use self::logins::Logins;
use crate::Monitor;
use crate::http::{Request, Response, Visitor, respond, text};

const MAX_BODY_BYTES: usize = 4 << 10;
const SCRIPT: &str = "text/javascript; charset=utf-8";
const ASSETS: [(&str, &str, &str); 8] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("../../assets/index.html"),
    ),
    (
        "/console.css",
        "text/css; charset=utf-8",
        include_str!("../../assets/console.css"),
    ),
    (
        "/icon.svg",
        "image/svg+xml",
        include_str!("../../assets/icon.svg"),
    ),
    (
        "/console.js",
        SCRIPT,
        include_str!("../../assets/console.js"),
    ),
    ("/page.js", SCRIPT, include_str!("../../assets/page.js")),
    ("/load.js", SCRIPT, include_str!("../../assets/load.js")),
    (
        "/cluster.js",
        SCRIPT,
        include_str!("../../assets/cluster.js"),
    ),
    (
        "/activity.js",
        SCRIPT,
        include_str!("../../assets/activity.js"),
    ),
];

/// Why a request has failed, in words for whoever is looking at the page.
struct Refusal(StatusCode, String);

impl Refusal {
    fn unavailable(why: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, why.to_string())
    }
}

impl From<tokio_postgres::Error> for Refusal {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(error) = error.as_db_error() else {
            return Self(
                StatusCode::UNAUTHORIZED,
                "the console's session has ended".into(),
            );
        };
        let status = match error.code().code() {
            "28000" | "28P01" | "3D000" => StatusCode::UNAUTHORIZED,
            "42501" => StatusCode::FORBIDDEN,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error.message().to_owned())
    }
}

impl Monitor {
    pub(crate) async fn console(self: &Rc<Self>, request: Request, visitor: Visitor) -> Response {
        if self.setup.role != Role::Coordinator {
            let advice = "This node serves /metrics, /healthz and /readyz. The console is on each coordinator.";
            return text(StatusCode::NOT_FOUND, advice);
        }
        if self.setup.credentials.is_some() && !visitor.is_private {
            return insist_on_tls(&request);
        }
        if let Some((_, kind, body)) = ASSETS.iter().find(|it| it.0 == request.uri().path()) {
            return respond(StatusCode::OK, kind, *body);
        }
        match self.call(request, visitor).await {
            Ok(answer) => respond(StatusCode::OK, "application/json", answer.to_string()),
            Err(Refusal(status, why)) => text(status, &why),
        }
    }

    async fn call(self: &Rc<Self>, request: Request, visitor: Visitor) -> Result<Value, Refusal> {
        let token = request
            .headers()
            .get(header::AUTHORIZATION)
            .and_then(|it| it.to_str().ok());
        let login = self.logins.find(
            token
                .and_then(|it| it.strip_prefix("Bearer "))
                .unwrap_or_default(),
        );
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/api/node") => Ok(
                json!({ "name": self.setup.name, "is_secure": self.setup.credentials.is_some() }),
            ),
            (&Method::POST, "/api/login") => {
                Ok(self.log_in(body_of(request).await?, visitor).await?.into())
            }
            (&Method::POST, "/api/logout") => {
                self.logins.end(&*login?);
                Ok(Value::Null)
            }
            (&Method::GET, "/api/cluster") => {
                let login = login?;
                Ok(tokio::try_join!(self.check_login(&login), self.overview(&login))?.1)
            }
            (&Method::GET, "/api/activity") => {
                let login = login?;
                self.check_login(&login).await?;
                panels::activity(&login).await
            }
            (&Method::POST, "/api/signal") => {
                panels::signal(&*login?, body_of(request).await?).await
            }
            _ => Err(Refusal(
                StatusCode::NOT_FOUND,
                "there is no such page".into(),
            )),
        }
    }
}

/// It must be declared as JSON, which a browser lets no other site's page do unasked.
async fn body_of<T: DeserializeOwned>(request: Request) -> Result<T, Refusal> {
    let malformed = |why: String| Refusal(StatusCode::BAD_REQUEST, why);
    if request
        .headers()
        .get(header::CONTENT_TYPE)
        .is_none_or(|it| it != "application/json")
    {
        return Err(malformed("the body must be application/json".into()));
    }
    let body = Limited::new(request.into_body(), MAX_BODY_BYTES)
        .collect()
        .await;
    let body = body.map_err(|it| malformed(it.to_string()))?.to_bytes();
    serde_json::from_slice(&body).map_err(|it| malformed(it.to_string()))
}

fn insist_on_tls(request: &Request) -> Response {
    let mut response = text(
        StatusCode::FORBIDDEN,
        "the console needs https, on this same port",
    );
    if let Some(host) = request
        .headers()
        .get(header::HOST)
        .filter(|_| request.uri() == "/")
        && let Ok(place) = HeaderValue::from_bytes(&[b"https://", host.as_bytes(), b"/"].concat())
    {
        *response.status_mut() = StatusCode::SEE_OTHER;
        response.headers_mut().insert(header::LOCATION, place);
    }
    response
}
