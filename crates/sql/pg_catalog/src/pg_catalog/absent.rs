//! The catalogs of features that Ledgerline does not have. Tools read them all, and find them empty.

use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_amop 2602: oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid,
        amopstrategy int2, amoppurpose char, amopopr oid, amopmethod oid, amopsortfamily oid
    },
    relation! {
        pg_amproc 2603: oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid,
        amprocnum int2, amproc regproc
    },
    relation! {
        pg_conversion 2607: oid oid, conname name, connamespace oid, conowner oid,
        conforencoding int4, contoencoding int4, conproc regproc, condefault bool
    },
    relation! {
        pg_foreign_data_wrapper 2328: oid oid, fdwname name, fdwowner oid, fdwhandler oid,
        fdwvalidator oid, fdwacl _text, fdwoptions _text
    },
    relation! {
        pg_foreign_server 1417: oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text,
        srvversion text, srvacl _text, srvoptions _text
    },
    relation! {
        pg_foreign_table 3118: ftrelid oid, ftserver oid, ftoptions _text
    },
    relation! {
        pg_init_privs 3394: objoid oid, classoid oid, objsubid int4, privtype char, initprivs _text
    },
    relation! {
        pg_largeobject_metadata 2995: oid oid, lomowner oid, lomacl _text
    },
    relation! {
        pg_parameter_acl 6243: oid oid, parname text, paracl _text
    },
    relation! {
        pg_policies 12018: schemaname name, tablename name, policyname name, permissive text,
        roles _name, cmd text, qual text, with_check text
    },
    relation! {
        pg_policy 3256: oid oid, polname name, polrelid oid, polcmd char, polpermissive bool,
        polroles _oid, polqual text, polwithcheck text
    },
    relation! {
        pg_prepared_xacts 12090: transaction oid, gid text, prepared timestamptz, owner name,
        database name
    },
    relation! {
        pg_range 3541: rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid,
        rngsubopc oid, rngcanonical regproc, rngsubdiff regproc
    },
    relation! {
        pg_seclabel 3596: objoid oid, classoid oid, objsubid int4, provider text, label text
    },
    relation! {
        pg_seclabels 12099: objoid oid, classoid oid, objsubid int4, objtype text, objnamespace oid,
        objname text, provider text, label text
    },
    relation! {
        pg_shseclabel 3592: objoid oid, classoid oid, provider text, label text
    },
    relation! {
        pg_statistic_ext 3381: oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid,
        stxstattarget int4, stxkeys int2vector, stxkind _char, stxexprs text
    },
    relation! {
        pg_subscription 6100: oid oid, subdbid oid, subskiplsn text, subname name, subowner oid,
        subenabled bool, subbinary bool, substream bool, subtwophasestate char,
        subdisableonerr bool, subconninfo text, subslotname name, subsynccommit text,
        subpublications _text
    },
    relation! {
        pg_transform 3576: oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc
    },
    relation! {
        pg_ts_config 3602: oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid
    },
    relation! {
        pg_ts_dict 3600: oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid,
        dictinitoption text
    },
    relation! {
        pg_ts_parser 3601: oid oid, prsname name, prsnamespace oid, prsstart regproc,
        prstoken regproc, prsend regproc, prsheadline regproc, prslextype regproc
    },
    relation! {
        pg_ts_template 3764: oid oid, tmplname name, tmplnamespace oid, tmplinit regproc,
        tmpllexize regproc
    },
    relation! {
        pg_user_mapping 1418: oid oid, umuser oid, umserver oid, umoptions _text
    },
    relation! {
        pg_stat_archiver 12262: archived_count int8, last_archived_wal text,
        last_archived_time timestamptz, failed_count int8, last_failed_wal text,
        last_failed_time timestamptz, stats_reset timestamptz
    },
    relation! {
        pg_stat_database_conflicts 12264: datid oid, datname name, confl_tablespace int8,
        confl_lock int8, confl_snapshot int8, confl_bufferpin int8, confl_deadlock int8
    },
];
