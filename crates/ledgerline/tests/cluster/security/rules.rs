//! Logging in by the rules of a `pg_hba.conf`, with psql and with certificates that OpenSSL has made.

use std::fs;
use std::process::Command;

use local::Security;
use tempfile::TempDir;

use crate::bad_input::assert_refused;
use crate::commands::printed;
use crate::fixture::{TestCluster, eventually};
use crate::tools::{output, tool};

const CERTIFICATES: &str = r"
    key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
    for ca in trusted other; do openssl req -x509 $key -subj /CN=$ca -keyout $ca.key -out $ca.crt; done
    issue() {
        openssl req -x509 $key -subj /CN=$2 -keyout $1.key -out $1.crt -CA $3.crt -CAkey $3.key \
            -addext basicConstraints=CA:false -addext extendedKeyUsage=clientAuth
    }
    issue app app trusted; issue ann ann trusted; issue forged app other
    printf '[ca]\ndefault_ca=c\n[c]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\n' >ca.cnf
    touch index; echo 01 >number
    for task in '-revoke app.crt' '-gencrl -crldays 1 -out revoked.crl'; do
        openssl ca -config ca.cnf -cert trusted.crt -keyfile trusted.key $task
    done";

const RULES: &str = "
    hostssl all        ledgerline all          scram-sha-256
    hostssl all        app        127.0.0.0/8  cert
    hostssl ledgerline +staff     127.0.0.1/32 scram-sha-256 clientcert=verify-full
    hostssl all        remote     10.0.0.0/8   scram-sha-256
    hostssl postgres   all        all          reject";

/// A certificate, the rest of a login, and what its refusal says.
const REFUSALS: [(&str, &str, &str); 7] = [
    ("none", "user=app", "requires a valid client certificate"),
    ("ann", "user=app", "certificate authentication failed"),
    ("forged", "user=app", "unknown ca"),
    (
        "ann",
        "user=ann password=b",
        "password authentication failed",
    ),
    (
        "app",
        "user=ann password=a",
        "certificate authentication failed",
    ),
    (
        "ann",
        "user=ann password=a dbname=postgres",
        "pg_hba.conf rejects",
    ),
    (
        "none",
        "user=remote password=r",
        "no pg_hba.conf entry for host \"127.0.0.1\"",
    ),
];

#[tokio::test(flavor = "multi_thread")]
async fn rules_choose_who_logs_in_from_where_and_with_which_certificate() {
    let folder = TempDir::new().unwrap();
    let file = |name: &str| folder.path().join(name);
    output(
        Command::new("sh")
            .args(["-ec", &format!("exec 2>errors; {CERTIFICATES}")])
            .current_dir(&folder),
    );
    fs::write(file("pg_hba.conf"), RULES).unwrap();
    let rules = file("pg_hba.conf").display().to_string();
    let cluster = TestCluster::start_with(Security::On, &[("LEDGERLINE_HBA_FILE", &rules)]).await;
    let roles = "CREATE USER app; CREATE ROLE staff; CREATE USER ann PASSWORD 'a' IN ROLE staff; CREATE USER remote PASSWORD 'r'";
    output(tool(&cluster, 0, "psql -X -U ledgerline -d ledgerline -c").arg(roles));
    let psql = |certificate: &str, settings: &str| {
        let settings = format!(
            "dbname=ledgerline {settings} sslcert={certificate}.crt sslkey={certificate}.key"
        );
        let mut psql = tool(&cluster, 0, "psql -XAtw -c");
        psql.args(["SELECT current_user", &settings])
            .current_dir(&folder)
            .output()
            .unwrap()
    };
    let app_gets_in = || psql("app", "user=app").status.success();
    assert_refused(
        psql("app", "user=app"),
        "requires a valid client certificate",
    );

    let certificates = cluster.operator().unwrap().path().join("coordinator-1");
    fs::copy(file("trusted.crt"), certificates.join("client-ca.crt")).unwrap();
    eventually("the authority is trusted", || app_gets_in().then_some(())).await;
    assert_eq!(printed(psql("ann", "user=ann password=a")), "ann\n");
    assert_eq!(printed(psql("none", "user=ledgerline")), "ledgerline\n");
    for (certificate, settings, complaint) in REFUSALS {
        assert_refused(psql(certificate, settings), complaint);
    }

    fs::write(file("pg_hba.conf"), "hostssl all all all trust").unwrap();
    let log = || fs::read_to_string(&cluster.node("coordinator-1").unwrap().log).unwrap();
    eventually("the rules are refused", || {
        log().contains("keeping the old rules").then_some(())
    })
    .await;
    assert!(app_gets_in());
    fs::write(file("pg_hba.conf"), RULES.replace("10.0.0.0/8", "all")).unwrap();
    let remote_gets_in = || psql("none", "user=remote password=r").status.success();
    eventually("the rules have changed", || remote_gets_in().then_some(())).await;

    fs::copy(file("revoked.crl"), certificates.join("client-ca.crl")).unwrap();
    eventually("the certificate is revoked", || {
        (!app_gets_in()).then_some(())
    })
    .await;
    assert_refused(psql("app", "user=app"), "revoked");
    assert_eq!(printed(psql("ann", "user=ann password=a")), "ann\n");
}
