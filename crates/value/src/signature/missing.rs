//! What PostgreSQL has and we lack. Naming one is refused as unsupported, where a misspelling
//! does not exist.

const FUNCTIONS: &str = "
    aclexplode array_to_tsvector convert corr covar_pop covar_samp current_time daterange
    int4range int8range json_populate_record json_populate_recordset json_to_record
    json_to_recordset jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array
    jsonb_path_query_first jsonb_populate_record jsonb_populate_recordset jsonb_to_record
    jsonb_path_exists_tz jsonb_path_match_tz jsonb_path_query_tz jsonb_set_lax timeofday
    jsonb_to_recordset lo_create lo_import normalize numrange phraseto_tsquery plainto_tsquery
    point regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy
    regr_syy setseed setweight to_ascii to_tsquery to_tsvector ts_headline ts_rank ts_rank_cd
    tsrange tstzrange unistr websearch_to_tsquery xmlagg xpath";

const OPERATORS: &str = "@@ @? <-> -|- &< &>";

const TYPES: &str = "
    aclitem bit box cid cidr circle daterange inet int4range int8range jsonpath line lseg macaddr
    macaddr8 money numrange path pg_lsn pg_snapshot point polygon refcursor regcollation regconfig
    regdictionary regoper regoperator regprocedure tid timetz tsquery tsrange tstzrange tsvector
    txid_snapshot varbit xid xid8 xml";

fn is_among(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|listed| listed == name)
}

pub(super) fn is_function(name: &str) -> bool {
    name.starts_with("pg_") || is_among(FUNCTIONS, name)
}

pub(super) fn is_operator(name: &str) -> bool {
    is_among(OPERATORS, name)
}

pub fn is_missing_type(name: &str) -> bool {
    is_among(TYPES, name)
}
