//! The functions of `LISTEN` and `NOTIFY`.

use super::Library;
use crate::Service;

pub fn define(library: &mut Library) {
    library.service("pg_notify(text, text) -> void", Service::Notify);
    library.service(
        "pg_listening_channels() -> text",
        Service::ListeningChannels,
    );
}
