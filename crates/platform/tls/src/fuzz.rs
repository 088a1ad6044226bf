//! The fuzzer's ways into joining a cluster. Each takes any bytes, and must not panic.

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;

use crate::Token;
use crate::certificate::Claims;
pub use crate::enrolment::fuzz as enrolment;
use crate::token::PREFIX;

/// Reads the bytes as a token's text, as what that text encodes, and as a peer's certificate.
pub fn token(input: &[u8]) {
    let encoded = format!("{PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(input));
    for text in [&*String::from_utf8_lossy(input), &encoded] {
        if let Ok(token) = Token::parse(text) {
            let _ = (token.has_expired(), token.credentials());
        }
    }
    if let Some(claims) = Claims::of(input) {
        let _ = (claims.has_expired(), claims.is_half_spent());
    }
}
