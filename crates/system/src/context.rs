//! What the system relations are computed from.

/// One of the session's variables.
pub struct Setting {
    pub name: &'static str,
    /// As SHOW prints it.
    pub shown: String,
    /// These three are in the variable's `unit`.
    pub current: String,
    pub initial: String,
    pub default: &'static str,
    pub unit: Option<&'static str>,
    pub kind: &'static str,
    pub is_settable: bool,
}
