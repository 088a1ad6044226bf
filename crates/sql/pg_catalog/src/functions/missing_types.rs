//! The names of PostgreSQL's built-in types that Ledgerline lacks, for tools that ask for them by OID.

use catalog::Oid;

/// Each one's OID, that of its array or else 0, and its name in `pg_type`.
const TYPES: &[(u32, u32, &str)] = &[
    (28, 1011, "xid"),
    (29, 1012, "cid"),
    (71, 210, "pg_type"),
    (75, 270, "pg_attribute"),
    (81, 272, "pg_proc"),
    (83, 273, "pg_class"),
    (142, 143, "xml"),
    (194, 0, "pg_node_tree"),
    (3361, 0, "pg_ndistinct"),
    (3402, 0, "pg_dependencies"),
    (5017, 0, "pg_mcv_list"),
    (32, 0, "pg_ddl_command"),
    (600, 1017, "point"),
    (601, 1018, "lseg"),
    (602, 1019, "path"),
    (603, 1020, "box"),
    (604, 1027, "polygon"),
    (628, 629, "line"),
    (705, 0, "unknown"),
    (718, 719, "circle"),
    (790, 791, "money"),
    (829, 1040, "macaddr"),
    (650, 651, "cidr"),
    (774, 775, "macaddr8"),
    (1033, 1034, "aclitem"),
    (1266, 1270, "timetz"),
    (1790, 2201, "refcursor"),
    (2203, 2208, "regoper"),
    (2204, 2209, "regoperator"),
    (4191, 4192, "regcollation"),
    (3642, 3644, "gtsvector"),
    (3769, 3770, "regdictionary"),
    (2970, 2949, "txid_snapshot"),
    (5038, 5039, "pg_snapshot"),
    (3904, 3905, "int4range"),
    (3906, 3907, "numrange"),
    (3908, 3909, "tsrange"),
    (3910, 3911, "tstzrange"),
    (3912, 3913, "daterange"),
    (3926, 3927, "int8range"),
    (4451, 6150, "int4multirange"),
    (4532, 6151, "nummultirange"),
    (4533, 6152, "tsmultirange"),
    (4534, 6153, "tstzmultirange"),
    (4535, 6155, "datemultirange"),
    (4536, 6157, "int8multirange"),
    (2275, 1263, "cstring"),
    (2279, 0, "trigger"),
    (3838, 0, "event_trigger"),
    (2280, 0, "language_handler"),
    (2281, 0, "internal"),
    (3115, 0, "fdw_handler"),
    (325, 0, "index_am_handler"),
    (3310, 0, "tsm_handler"),
    (269, 0, "table_am_handler"),
    (3831, 0, "anyrange"),
    (5079, 0, "anycompatiblenonarray"),
    (5080, 0, "anycompatiblerange"),
    (4537, 0, "anymultirange"),
    (4538, 0, "anycompatiblemultirange"),
    (4600, 0, "pg_brin_bloom_summary"),
    (4601, 0, "pg_brin_minmax_multi_summary"),
];

/// As `format_type` gives it. A modifier of -1 says that there is none.
pub fn format(Oid(oid): Oid, modifier: Option<i64>) -> Option<String> {
    let is_it = |(own, array, _): &&(u32, u32, &str)| oid != 0 && [*own, *array].contains(&oid);
    let (own, _, name) = TYPES.iter().find(is_it)?;
    let number = modifier.filter(|it| *it >= 0);
    let number = number.map_or(String::new(), |it| format!("({it})"));
    let scalar = match *name {
        "timetz" => format!("time{number} with time zone"),
        _ => format!("{name}{number}"),
    };
    Some(scalar + if *own == oid { "" } else { "[]" })
}
