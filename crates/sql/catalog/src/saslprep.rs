//! SASLprep (RFC 4013) as PostgreSQL and libpq do it. The RFC judges a password once it has been
//! normalised, but they judge it before.

use stringprep::tables;
use unicode_normalization::UnicodeNormalization as _;

const PROHIBITED: [fn(char) -> bool; 9] = [
    tables::ascii_control_character,
    tables::non_ascii_control_character,
    tables::private_use,
    tables::non_character_code_point,
    tables::inappropriate_for_plain_text,
    tables::inappropriate_for_canonical_representation,
    tables::change_display_properties_or_deprecated,
    tables::tagging_character,
    tables::unassigned_code_point,
];

/// `None` if SASLprep refuses `password`.
pub fn prepared(password: &str) -> Option<String> {
    let map = |it| match tables::non_ascii_space_character(it) {
        true => Some(' '),
        false => (!tables::commonly_mapped_to_nothing(it)).then_some(it),
    };
    let mapped = String::from_iter(password.chars().filter_map(map));
    let is_refused = mapped.is_empty()
        || PROHIBITED.iter().any(|it| mapped.contains(it))
        || mixes_directions(&mapped);
    (!is_refused).then(|| mapped.nfkc().collect())
}

fn mixes_directions(text: &str) -> bool {
    let goes_left = tables::bidi_r_or_al;
    text.contains(goes_left)
        && (text.contains(goes_right) || !text.starts_with(goes_left) || !text.ends_with(goes_left))
}

/// By Unicode 3.2, as the RFC has it. The crate goes by today's.
fn goes_right(character: char) -> bool {
    match u32::from(character) {
        0x17B4..=0x17B5 | 0x1885..=0x1886 | 0x1D6DB | 0x1D715 | 0x1D74F | 0x1D789 | 0x1D7C3 => true,
        0xCBF | 0xCC6 | 0x1734 | 0x2132 | 0x2800..=0x28FF | 0x302E..=0x302F => false,
        _ => tables::bidi_l(character),
    }
}
