//! One HTTP request, and what came back.

use std::collections::HashMap;
use std::fmt;

use serde_json::Value;
use serde_json::value::RawValue;
use ureq::http::Response;

use super::PATIENCE;

const STATUSES: [(&str, u16); 18] = [
    ("invalid", 400),
    ("unauthenticated", 401),
    ("forbidden", 403),
    ("not_found", 404),
    ("id_reused", 409),
    ("id_expired", 409),
    ("stale_token", 409),
    ("token_too_old", 409),
    ("session_lost", 410),
    ("outcome_erased", 410),
    ("too_large", 413),
    ("no_majority", 503),
    ("not_all_heard", 503),
    ("session_unreachable", 503),
    ("behind", 503),
    ("no_replica", 503),
    ("unknown", 504),
    ("disk_full", 507),
];

#[derive(Clone)]
pub struct Reply {
    pub status: u16,
    pub text: String,
    /// `Null` if the text is not JSON.
    pub json: Value,
}

impl Reply {
    pub fn is_ok(&self) -> bool {
        self.status == 200
    }

    /// Whether a patient caller would send it again.
    pub fn may_pass(&self) -> bool {
        [429, 503, 504].contains(&self.status)
    }

    pub fn code(&self) -> &str {
        self.json["error"]["code"].as_str().unwrap_or_default()
    }

    #[track_caller]
    pub fn token(&self) -> String {
        self.json["token"].as_str().unwrap_or_else(|| panic!("no token in {self:?}")).to_owned()
    }

    /// A field of the answer, byte for byte.
    #[track_caller]
    pub fn bytes_of(&self, field: &str) -> String {
        let fields: HashMap<String, &RawValue> = serde_json::from_str(&self.text).unwrap();
        fields.get(field).unwrap_or_else(|| panic!("no {field} in {self:?}")).get().to_owned()
    }

    /// The outcome without its stamp, which no test can foresee.
    #[track_caller]
    pub fn outcome(&self) -> Value {
        let mut outcome = self.json["outcome"].clone();
        let stamp = outcome.as_object_mut().and_then(|fields| fields.remove("stamp"));
        assert!(stamp.is_some_and(|stamp| stamp.is_string()), "no stamp in {self:?}");
        outcome
    }

    #[track_caller]
    pub fn expect_ok(self) -> Self {
        assert!(self.is_ok(), "expected an answer, got {self:?}");
        self
    }

    #[track_caller]
    pub fn expect_error(&self, code: &str) {
        let (_, status) = STATUSES.into_iter().find(|(name, _)| *name == code).unwrap();
        assert_eq!((self.status, self.code()), (status, code), "{self:?}");
        assert!(self.json["error"]["message"].as_str().is_some_and(|text| !text.is_empty()), "{self:?}");
    }
}

impl std::ops::Index<&str> for Reply {
    type Output = Value;

    fn index(&self, field: &str) -> &Value {
        &self.json[field]
    }
}

impl fmt::Debug for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.600}", self.status, self.text)
    }
}

pub(super) fn client() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(PATIENCE)).build().into()
}

#[track_caller]
pub fn get(url: &str) -> Reply {
    reply(client().get(url).call().unwrap())
}

#[track_caller]
pub fn post(url: &str, body: impl AsRef<[u8]>) -> Reply {
    reply(client().post(url).content_type("application/json").send(body.as_ref()).unwrap())
}

/// With these headers, and no content type but theirs.
#[track_caller]
pub fn post_with(url: &str, headers: &[(&str, &str)], body: &str) -> Response<ureq::Body> {
    let request = headers.iter().fold(client().post(url), |it, (name, value)| it.header(*name, *value));
    request.send(body.as_bytes()).unwrap()
}

pub fn reply(mut response: Response<ureq::Body>) -> Reply {
    let text = response.body_mut().read_to_string().unwrap();
    Reply { status: response.status().as_u16(), json: serde_json::from_str(&text).unwrap_or_default(), text }
}
