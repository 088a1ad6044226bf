//! What PostgreSQL has and we lack. Naming one is refused as unsupported, where a misspelling
//! does not exist.

use crate::Type;

const FUNCTIONS: &str = "
    aclexplode acosd asind atan2d atand broadcast cidr convert corr cosd cotd covar_pop covar_samp
    current_time datemultirange daterange has_foreign_data_wrapper_privilege
    has_language_privilege has_parameter_privilege has_server_privilege has_tablespace_privilege
    hostmask inet_client_addr inet_client_port inet_merge inet_same_family inet_server_addr
    inet_server_port int4multirange int4range int8multirange int8range is_normalized isempty
    json_populate_record json_populate_recordset json_to_record json_to_recordset json_to_tsvector
    jsonb_populate_record jsonb_populate_recordset jsonb_set_lax jsonb_to_record jsonb_to_recordset
    jsonb_to_tsvector loread lower_inc lower_inf lowrite makeaclitem money netmask network normalize
    nummultirange numrange parse_ident point querytree range_agg range_merge regr_avgx regr_avgy
    regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy row_security_active
    set_masklen setseed sind tand timeofday timetz to_ascii to_regcollation to_regoper
    to_regoperator ts_debug ts_headline ts_lexize ts_parse ts_rewrite ts_rank_cd ts_stat
    ts_token_type tsmultirange tsrange tstzmultirange tstzrange
    txid_status unistr upper_inc upper_inf xml_is_well_formed
    xml_is_well_formed_content xml_is_well_formed_document xmlagg xmlcomment xpath xpath_exists
    armor dearmor decrypt decrypt_iv encrypt encrypt_iv set_limit strict_word_similarity";

const OPERATORS: &str = "<<% %>> <<<-> <->>> <-> -|- &< &> ~<~ ~<=~ ~>=~ ~>~ *= *<> *< *<= *> *>=";

const INET_OPERATORS: &str = "+ - & | ~";

const SEARCH_OPERATORS: &str = "< <= > >= @> <@";

const TYPES: &str = "
    aclitem box cid cidr circle cstring datemultirange daterange int4multirange int4range
    int8multirange int8range line lseg macaddr macaddr8 money nummultirange numrange path
    point polygon refcursor regcollation regdictionary regoper regoperator tid timetz
    tsmultirange tsrange tstzmultirange tstzrange unknown xid xml";

fn is_among(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|listed| listed == name)
}

pub(super) fn is_function(name: &str) -> bool {
    (["pg_", "lo_", "pgp_"].iter()).any(|it| name.starts_with(it))
        || name.contains("_to_xml")
        || is_among(FUNCTIONS, name)
}

/// Whether it is one that we have only for other arguments.
pub(super) fn is_overload(name: &str, arguments: &[Option<Type>]) -> bool {
    matches!(
        (name, arguments),
        (
            "timezone" | "timestamp" | "timestamptz",
            [_, Some(Type::Time)]
        ) | ("set_bit" | "bit_count", [Some(Type::Bytea), ..])
            | ("unnest", [Some(Type::TsVector)])
    )
}

pub(super) fn is_operator(name: &str, operands: &[Option<Type>]) -> bool {
    let is_for_search = |it: &Option<Type>| matches!(it, Some(Type::TsVector | Type::TsQuery));
    is_among(OPERATORS, name)
        || (operands.iter().any(is_for_search) && is_among(SEARCH_OPERATORS, name))
        || (operands.contains(&Some(Type::Inet)) && is_among(INET_OPERATORS, name))
}

pub fn is_missing_type(name: &str) -> bool {
    is_among(TYPES, name)
}
