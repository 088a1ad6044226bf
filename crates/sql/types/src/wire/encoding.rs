//! The encodings in which a client may speak. All text is stored as UTF-8.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Utf8,
    Latin1,
    Win1252,
}

impl Encoding {
    /// By any of PostgreSQL's names for it, in which case and punctuation do not count.
    pub fn named(name: &str) -> Option<Self> {
        match &*name
            .replace(|it: char| !it.is_ascii_alphanumeric(), "")
            .to_ascii_lowercase()
        {
            "utf8" | "unicode" => Some(Self::Utf8),
            "latin1" | "iso88591" => Some(Self::Latin1),
            "win1252" | "windows1252" => Some(Self::Win1252),
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Utf8 => "UTF8",
            Self::Latin1 => "LATIN1",
            Self::Win1252 => "WIN1252",
        }
    }
}
