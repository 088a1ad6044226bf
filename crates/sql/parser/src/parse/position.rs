//! Where in a text the grammar fails. libpg_query knows, but its Rust binding passes on only the message.

#![expect(
    unsafe_code,
    reason = "the binding keeps libpg_query's error to itself"
)]

use std::ffi::{CString, c_char, c_int};

/// `PgQueryError`, of pg_query.h.
#[repr(C)]
struct Error {
    message: *mut c_char,
    function: *mut c_char,
    file: *mut c_char,
    line: c_int,
    position: c_int,
    context: *mut c_char,
}

/// `PgQueryProtobufParseResult`
#[repr(C)]
struct Outcome {
    tree_length: usize,
    tree: *mut c_char,
    warnings: *mut c_char,
    error: *mut Error,
}

unsafe extern "C" {
    fn pg_query_parse_protobuf(text: *const c_char) -> Outcome;
    fn pg_query_free_protobuf_parse_result(outcome: Outcome);
}

/// In characters, counted from 1. This parses `text` again.
pub fn of_error(text: &str) -> Option<u32> {
    let text = CString::new(text).ok()?;
    // SAFETY: the text ends in a NUL, and the error, which is null or valid, is read before it is freed.
    let position = unsafe {
        let outcome = pg_query_parse_protobuf(text.as_ptr());
        let position = outcome.error.as_ref().map(|it| it.position);
        pg_query_free_protobuf_parse_result(outcome);
        position
    };
    position?.try_into().ok().filter(|it| *it > 0)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_syntax_error_says_at_which_character_it_is() {
        let position = |text| crate::parse(text).unwrap_err().position;
        assert_eq!(position("SELECT 'é', , 2"), Some(13));
        assert_eq!(position("SELECT 1; SELECT (1"), Some(20));
        assert_eq!(position("SELECT 'open"), Some(8));
    }
}
