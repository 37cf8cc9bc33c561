//! Keeping web pages away from a port that asks for no credential.
//!
//! Loopback is no protection against the browser on the same machine. A page from anywhere can POST to it without
//! asking, and can read from it too, by pointing its own name in the DNS at this address (rebinding). A secured node
//! needs none of this, since a browser never adds a credential by itself.
//!
//! Only what a browser sends for a page is refused, and by headers that no page can set. Other clients send no `Origin`,
//! and name the node as they reached it, so they need do nothing.

use std::net::IpAddr;

use ureq::http::header::{CONTENT_TYPE, HOST, ORIGIN, USER_AGENT};
use ureq::http::{Method, Request};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FromAPage {
    #[error(
        "this port asks for no credential, so it answers to no name that a web page could have given it; \
         use its IP address, or list that name in the node's `allowed_hosts`"
    )]
    ForeignHost,
    #[error(
        "this port asks for no credential, so it takes nothing from another site's web page; use the console"
    )]
    ForeignPage,
    #[error(
        "this port asks for no credential, so it takes no web form; send `Content-Type: application/json`"
    )]
    Form,
}

/// What a port knows to be its operator's.
pub trait OwnSite {
    /// A name in the DNS, in lower case and without a port.
    fn has_name(&self, name: &str) -> bool;

    /// A page at this `host:port` is a console, and may use the port although it was not served from it.
    fn has_console_at(&self, address: &str) -> bool;
}

pub fn refuse_pages<B>(request: &Request<B>, site: &impl OwnSite) -> Result<(), FromAPage> {
    let header = |name: &str| request.headers().get(name).map(|value| value.to_str().unwrap_or("?.?"));
    // No browser leaves it out: one speaks HTTP/2 only over TLS.
    let Some(host) = header(HOST.as_str()) else { return Ok(()) };
    let name = name_in(host);
    let is_local = name.parse::<IpAddr>().is_ok() || name == "localhost" || name.ends_with(".localhost");
    let is_own = is_local || site.has_name(&name);
    // Nobody on the internet has a name without a dot. Containers call each other by such names.
    if !is_own && name.contains('.') {
        return Err(FromAPage::ForeignHost);
    }
    if let Some(origin) = header(ORIGIN.as_str()) {
        let page = origin.split_once("://").map_or("", |(_, address)| address);
        let is_console = is_own && page.eq_ignore_ascii_case(host) || site.has_console_at(page);
        return if is_console { Ok(()) } else { Err(FromAPage::ForeignPage) };
    }
    if request.method() == Method::POST {
        // Older browsers name no origin for a form. `curl -d` has a form's type too, and scripts add a charset to theirs.
        let kind = header(CONTENT_TYPE.as_str()).unwrap_or_default();
        let is_browser = header(USER_AGENT.as_str()).is_some_and(|agent| agent.starts_with("Mozilla/"));
        let is_form = kind == "text/plain"
            || kind.starts_with("multipart/form-data")
            || kind == "application/x-www-form-urlencoded" && is_browser;
        return if is_form { Err(FromAPage::Form) } else { Ok(()) };
    }
    // An image or a frame names no origin. The page cannot read it, but could hold watches open. Links still work.
    let is_embedded = matches!(header("sec-fetch-site"), Some("cross-site" | "same-site"))
        && header("sec-fetch-dest") != Some("document");
    if is_embedded { Err(FromAPage::ForeignPage) } else { Ok(()) }
}

/// The name or IP address in a `host:port`, or in a host alone.
pub fn name_in(address: &str) -> String {
    let name = match address.strip_prefix('[') {
        Some(bracketed) => bracketed.split_once(']').map_or(address, |(ip, _)| ip),
        None => address.split_once(':').map_or(address, |(name, _)| name),
    };
    name.to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::FromAPage::*;
    use super::*;

    struct Site;

    impl OwnSite for Site {
        fn has_name(&self, name: &str) -> bool {
            name == "west.example"
        }

        fn has_console_at(&self, address: &str) -> bool {
            address == "127.0.0.1:7004"
        }
    }

    /// The method, the host, and then headers, all parted by ` | `.
    fn verdict(line: &str) -> Result<(), FromAPage> {
        let mut parts = line.split(" | ");
        let request = Request::builder().method(parts.next().unwrap()).header(HOST, parts.next().unwrap());
        let headers = parts.map(|header| header.split_once(": ").unwrap());
        refuse_pages(
            &headers.fold(request, |it, (name, value)| it.header(name, value)).body(()).unwrap(),
            &Site,
        )
    }

    #[test]
    fn consoles_links_and_clients_that_are_no_browsers_pass() {
        for line in [
            "GET | 127.0.0.1:7001",
            "GET | [::1]:7001",
            "GET | 10.1.2.3",
            "GET | trellis:7001",
            "GET | WEST.example:7001",
            "POST | localhost:7001",
            "POST | localhost:7001 | content-type: application/x-www-form-urlencoded | user-agent: curl/8",
            "POST | localhost:7001 | content-type: text/plain;charset=UTF-8 | sec-fetch-mode: cors",
            "POST | localhost:7001 | content-type: application/json | user-agent: Mozilla/5.0 PowerShell",
            "POST | localhost:9000 | origin: http://localhost:9000 | content-type: text/plain",
            "POST | west.example | origin: https://west.example",
            "POST | 127.0.0.1:7001 | origin: http://127.0.0.1:7004 | sec-fetch-site: same-site",
            "GET | 127.0.0.1:7001 | sec-fetch-site: cross-site | sec-fetch-dest: document",
            "GET | 127.0.0.1:7001 | sec-fetch-site: same-origin | sec-fetch-dest: script",
        ] {
            assert_eq!(verdict(line), Ok(()), "{line}");
        }
    }

    #[test]
    fn nothing_passes_that_another_site_can_make_a_browser_send() {
        for (line, refusal) in [
            ("GET | evil.example:7001", ForeignHost),
            ("GET | evil.:7001", ForeignHost),
            ("GET | 127.0.0.1.evil.example:7001", ForeignHost),
            ("GET | localhost.evil.example", ForeignHost),
            ("POST | evil.example:7001 | origin: http://evil.example:7001", ForeignHost),
            ("POST | evil:7001 | origin: http://evil:7001", ForeignPage),
            ("POST | 127.0.0.1:7001 | origin: https://evil.example", ForeignPage),
            ("POST | 127.0.0.1:7001 | origin: http://127.0.0.1:3000", ForeignPage),
            ("POST | 127.0.0.1:7001 | origin: null | content-type: application/json", ForeignPage),
            ("GET | 127.0.0.1:7001 | sec-fetch-site: cross-site | sec-fetch-dest: image", ForeignPage),
            ("POST | 127.0.0.1:7001 | content-type: text/plain", Form),
            ("POST | 127.0.0.1:7001 | content-type: multipart/form-data; boundary=x", Form),
            (
                "POST | 127.0.0.1 | content-type: application/x-www-form-urlencoded | user-agent: Mozilla/5.0",
                Form,
            ),
        ] {
            assert_eq!(verdict(line), Err(refusal), "{line}");
        }
    }
}
