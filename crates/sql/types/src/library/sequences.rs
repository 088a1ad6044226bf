//! The functions on sequences, all of which a coordinator answers.

use super::Library;
use crate::Service;

pub(super) fn define(library: &mut Library) {
    library.service("nextval(regclass) -> int8", Service::NextValue);
    library.service("currval(regclass) -> int8", Service::CurrentValue);
    library.service("lastval() -> int8", Service::LastValue);
    library.service("setval(regclass, int8) -> int8", Service::SetValue);
    library.service("setval(regclass, int8, bool) -> int8", Service::SetValue);
}

pub(super) fn define_last_value(library: &mut Library) {
    library.service(
        "pg_sequence_last_value(regclass) -> int8",
        Service::LastDrawn,
    );
}
