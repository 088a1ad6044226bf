//! `unaccent`: text without its accents, and with ligatures and signs spelled out in ASCII.
//!
//! The tables make it agree with PostgreSQL 15 on every character.

use std::sync::LazyLock;

use base::HashMap;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::library::{Answer, Library, check_size};
use crate::{SqlError, SqlState};

pub(super) fn define(library: &mut Library) {
    library.function("unaccent(text) -> text", |a| unaccent(a.text(0)?));
    library.function("unaccent(text, text) -> text", |a| match a.text(0)? {
        name if name.rsplit('.').next() == Some("unaccent") => unaccent(a.text(1)?),
        name => {
            let message = format!("text search dictionary \"{name}\" does not exist");
            Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message))
        }
    });
}

fn unaccent(text: &str) -> Answer<String> {
    let mut plain = String::with_capacity(text.len());
    for character in text.chars() {
        match REPLACEMENTS.get(&character) {
            Some(replacement) => plain.push_str(replacement),
            None => plain.push(character),
        }
    }
    check_size(plain.len()).map(|()| plain)
}

static REPLACEMENTS: LazyLock<HashMap<char, String>> = LazyLock::new(|| {
    let point = |digits| char::from_u32(u32::from_str_radix(digits, 16).ok()?);
    let ranges = DECOMPOSED
        .split_whitespace()
        .filter_map(|it| it.split_once('-'));
    let ranges = ranges.filter_map(|(first, last)| Some(point(first)?..=point(last)?));
    let bare = |it: char| {
        String::from_iter(it.nfkd().filter(|it| !is_combining_mark(*it))).replace('\u{2044}', "/")
    };
    let spelled = SPELLED_OUT.split_whitespace().map(str::chars);
    let spelled = spelled.filter_map(|mut it| Some((it.next()?, it.collect())));
    ranges
        .flatten()
        .map(|it| (it, bare(it)))
        .chain(spelled)
        .collect()
});

/// The code points that lose their marks once they are decomposed.
const DECOMPOSED: &str = "
    bc-1e1 1e6-1ed 1f0-1fb 200-233 300-362 386-386 388-38a 38c-38c 38e-390 3aa-3ce 401-401 451-451
    1e00-1e99 1ea0-1f15 1f18-1f1d 1f20-1f45 1f48-1f4d 1f50-1f57 1f59-1f59 1f5b-1f5b 1f5d-1f5d 1f5f-1f70
    1f72-1f72 1f74-1f74 1f76-1f76 1f78-1f78 1f7a-1f7a 1f7c-1f7c 1f80-1fb4 1fb6-1fba 1fbc-1fbc 1fc2-1fc4
    1fc6-1fc8 1fca-1fca 1fcc-1fcc 1fd0-1fd2 1fd6-1fda 1fe0-1fe2 1fe4-1fea 1fec-1fec 1ff2-1ff4 1ff6-1ff8
    1ffa-1ffa 1ffc-1ffc 2024-2026 203c-203c 2044-2049 20dd-20e0 20e2-20e4 2100-2106 2109-210e 2110-211d
    2121-2121 2124-2124 2128-2128 212c-2134 2139-213b 2145-2189 2474-24b5 2a74-2a76 3371-3377 337a-337a
    3380-3381 3383-338b 338e-3394 3399-339a 339c-339e 33a9-33ad 33b0-33b1 33b3-33b5 33b7-33bb 33bd-33bf
    33c2-33dd fb00-fb06 fe10-fe16 fe19-fe19 fe30-fe30 fe35-fe38 fe47-fe48 fe50-fe52 fe54-fe66 fe68-fe6b
    ff01-ff5e 1f100-1f129";

/// Each of the others that change, followed by what it becomes.
const SPELLED_OUT: &str = "
    ¡! ©(C) «<< \u{ad}- ®(R) ±+/- »>> ¿? ÆAE ÐD ×* ØO ÞTH ßss æae ðd ÷/ øo þth ĐD đd ĦH ħh ıi ĸq ĿL ŀl
    ŁL łl ŉ'n ŊN ŋn ŒOE œoe ŦT ŧt ƀb ƁB ƂB ƃb ƇC ƈc ƉD ƊD ƋD ƌd ƐE ƑF ƒf ƓG ƕhv ƖI ƗI ƘK ƙk ƚl ƝN ƞn ƢOI
    ƣoi ƤP ƥp ƫt ƬT ƭt ƮT ƲV ƳY ƴy ƵZ ƶz ǤG ǥg ȡd ȤZ ȥz ȴl ȵn ȶt ȷj ȸdb ȹqp ȺA ȻC ȼc ȽL ȾT ȿs ɀz ɃB ɄU
    ɆE ɇe ɈJ ɉj ɌR ɍr ɎY ɏy ɓb ɕc ɖd ɗd ɛe ɟj ɠg ɡg ɢG ɦh ɧh ɨi ɪI ɫl ɬl ɭl ɱm ɲn ɳn ɴN ɶOE ɼr ɽr ɾr ʀR
    ʂs ʈt ʉu ʋv ʏY ʐz ʑz ʙB ʛG ʜH ʝj ʟL ʠq ʣdz ʥdz ʦts ʪls ʫlz ʹ' ʺ\" ʻ' ʼ' ʽ' ˂< ˃> ˄^ ˆ^ ˈ' ˋ` ː: ˖+
    ˗- ˜~ ᴀA ᴁAE ᴃB ᴄC ᴅD ᴆD ᴇE ᴊJ ᴋK ᴌL ᴍM ᴏO ᴘP ᴛT ᴜU ᴠV ᴡW ᴢZ ᵫue ᵬb ᵭd ᵮf ᵯm ᵰn ᵱp ᵲr ᵳr ᵴs ᵵt ᵶz
    ᵺth ᵻI ᵽp ᵾU ᶀb ᶁd ᶂf ᶃg ᶄk ᶅl ᶆm ᶇn ᶈp ᶉr ᶊs ᶌv ᶍx ᶎz ᶏa ᶑd ᶒe ᶓe ᶖi ᶙu ẚa ẜs ẝs ẞSS ỺLL ỻll ỼV ỽv
    ỾY ỿy ‐- ‑- ‒- –- —- ―- ‖|| ‘' ’' ‚, ‛' “\" ”\" „,, ‟\" ′' ″\" ‹< ›> ⁅[ ⁆] ⁎* ₠CE ₢Cr ₣Fr. ₤L. ₧Pts
    ₹Rs ₺TL ℌx ℗(P) ℘P ℞Rx −- ∕/ ∖\\ ∣| ∥|| ≪<< ≫>> ⦅(( ⦆)) ⱠL ⱡl ⱢL ⱣP ⱤR ⱥa ⱦt ⱧH ⱨh ⱩK ⱪk ⱫZ ⱬz ⱮM ⱱv
    ⱲW ⱳw ⱴv ⱸe ⱺo ⱾS ⱿZ 、, 。. 〇0 〈< 〉> 《<< 》>> 〔[ 〕] 〘[ 〙] 〚[ 〛] 〝\" 〞\" ㎧m/s ㎮rad/s ㏆C/kg ㏗pH ㏞V/m
    ㏟A/m ꜰF ꜱS ꜲAA ꜳaa ꜴAO ꜵao ꜶAU ꜷau ꜸAV ꜹav ꜺAV ꜻav ꜼAY ꜽay ꝀK ꝁk ꝂK ꝃk ꝄK ꝅk ꝆL ꝇl ꝈL ꝉl ꝊO ꝋo ꝌO ꝍo
    ꝎOO ꝏoo ꝐP ꝑp ꝒP ꝓp ꝔP ꝕp ꝖQ ꝗq ꝘQ ꝙq ꝞV ꝟv ꝠVY ꝡvy ꝤTH ꝥth ꝦTH ꝧth ꝱd ꝲl ꝳm ꝴn ꝵr ꝶR ꝷt ꝹD ꝺd ꝻF ꝼf
    ꞆT ꞇt ꞐN ꞑn ꞒC ꞓc ꞠG ꞡg ꞢK ꞣk ꞤN ꞥn ꞦR ꞧr ꞨS ꞩs ꞪH ︑, ︒. ︱- ︲- ︹[ ︺] ︽<< ︾>> ︿< ﹀> ﹑, ﹘- ﹝[ ﹞] ｟((
    ｠)) ｡. ､, ￩<- ￫->";
