"""Client certificates and rules for logins admit nobody whom PostgreSQL 15 refuses. It needs the program openssl."""

import contextlib
import shlex
import shutil
import subprocess
import tempfile
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

import psycopg
from rig import Cluster, Session, case, expect
from steps import until

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
BY_CERTIFICATE = "hostssl all payments all cert\n"
AUTHORITY = "basicConstraints=critical,CA:true\n"
CLIENT = "basicConstraints=CA:false\n"


class Issuer:
    """Makes certificates and lists of revoked ones in a folder. Each certificate is known by a short name."""

    def __init__(self, folder):
        self.folder = folder

    def openssl(self, words):
        subprocess.run(["openssl", *shlex.split(words)], cwd=self.folder, check=True, capture_output=True)

    def issue(self, name, by, extensions, subject, *, days=30, key_of=None):
        """If `by` is None, it signs itself."""
        (self.folder / "extensions").write_text(f"subjectKeyIdentifier=hash\n{extensions}\n")
        if key_of:
            shutil.copy(self.folder / f"{key_of}.key", self.folder / f"{name}.key")
        key = f"-new -key {name}.key" if key_of else f"{NEW_KEY} -keyout {name}.key"
        self.openssl(f"req {key} -subj {subject} -out request")
        signer = f"-CA {by}.crt -CAkey {by}.key" if by else f"-key {name}.key"
        self.openssl(f"x509 -req -in request {signer} -days {days} -extfile extensions -out {name}.crt")

    def authority(self, name, by=None, extensions=AUTHORITY, *, called=None, **options):
        self.issue(name, by, extensions, f"/CN={called or name}", **options)

    def client(self, name, by, extensions="", **options):
        self.issue(name, by, CLIENT + extensions, "/CN=payments", **options)

    def revocations(self, by, *names, hours=(-1, 24), extensions="authorityKeyIdentifier=keyid"):
        """A list of just `names`, in PEM, that holds between these hours from now. With no extensions, it is of version 1."""
        (self.folder / "index").write_text("")
        more = f"crl_extensions=more\n[more]\n{extensions}" if extensions else ""
        (self.folder / "ca.cnf").write_text(f"[ca]\ndefault_ca=own\n[own]\ndatabase=index\nunique_subject=no\ndefault_md=sha256\n{more}\n")
        authority = f"ca -config ca.cnf -cert {by}.crt -keyfile {by}.key"
        for name in names:
            self.openssl(f"{authority} -revoke {name}.crt")
        start, end = (f"{datetime.now(UTC) + timedelta(hours=it):%Y%m%d%H%M%SZ}" for it in hours)
        self.openssl(f"{authority} -gencrl -crl_lastupdate {start} -crl_nextupdate {end} -out list")
        return (self.folder / "list").read_text()

    def pem(self, *names):
        return "".join((self.folder / f"{name}.crt").read_text() for name in names)


class Door(Issuer):
    """A server that takes rules for logins: one more coordinator, or PostgreSQL itself."""

    def __init__(self, db, folder):
        super().__init__(folder)
        self.db, self.node, self.admin, self.refusal = db, None, db.session(), ""
        self.admin("CREATE USER payments PASSWORD 'sesame'")
        if isinstance(db, Cluster):
            self.address, self.files, self.rules = "127.0.0.1:6543", folder / "certs", folder / "rules"
            self.files.mkdir(mode=0o700)
            self.rules.write_text(BY_CERTIFICATE)
            words = f"start --role coordinator --name door --listen 127.0.0.1:6542 --sql-listen {self.address} --certs-dir {self.files} --hba-file {self.rules}"
            with open(folder / "log", "w") as log:
                self.node = subprocess.Popen([db.binary, *words.split(), "--dir", folder / "door"], stdout=log, stderr=log)
        else:
            self.address, self.rules = db.addresses[0], Path(self.admin("SHOW hba_file")[0][0])
            self.files = self.rules.parent
            self.client("server", None)
            for name in ("server.crt", "server.key"):
                shutil.chown(shutil.copy(folder / name, self.files), "postgres")
            self.admin("ALTER SYSTEM SET ssl = on")

    def log(self):
        return (self.folder / "log").read_text()

    def take_up(self, change, subject):
        """Makes a change to the server's files, and waits until it has read them and logged that, with `subject`."""
        if not self.node:
            change()
            self.admin("SELECT pg_reload_conf()")
            time.sleep(0.5)
            return
        expect(until(lambda: not self.admits() and "certificate" in self.refusal or "pg_hba" in self.refusal, 60), self.refusal)
        before = self.log().count(subject)
        change()
        expect(until(lambda: self.log().count(subject) > before, 30), f"it never read its {subject}")

    def set_rules(self, rules):
        self.take_up(lambda: self.rules.write_text(rules), "rules for logins")

    def trust(self, authorities, revocations=None):
        """Replaces one file at a time, since the server reads them whenever either has changed."""
        for setting, name, text in [("ssl_crl_file", "client-ca.crl", revocations), ("ssl_ca_file", "client-ca.crt", self.pem(*authorities.split()))]:
            path = self.files / name
            if not self.node:
                self.rules.write_text(BY_CERTIFICATE)
                self.admin(f"ALTER SYSTEM SET {setting} = '{name if text else ''}'")
            if text != (path.read_text() if path.exists() else None):
                self.take_up(lambda path=path, text=text: self.replace(path, text), " certificates")

    def replace(self, path, text):
        if text is None:
            path.unlink()
        else:
            (self.folder / "draft").write_text(text)
            shutil.move(self.folder / "draft", path)

    def admits(self, chain="", password="sesame"):
        """`chain` names the client's certificate, and then any others that it sends."""
        options = {}
        if names := chain.split("+") if chain else []:
            (self.folder / "chain").write_text(self.pem(*names))
            options = {"sslcert": self.folder / "chain", "sslkey": self.folder / f"{names[0]}.key"}
        try:
            session = Session(self.address, user="payments", password=password, sslmode="require", **options)
        except psycopg.OperationalError as error:
            self.refusal = str(error)
            return False
        session.connection.close()
        return True

    def check(self, arrangement, *, admitted="", refused=""):
        for chain in admitted.split():
            expect(self.admits(chain), f"{arrangement}: {chain} was refused: {self.refusal}")
        for chain in refused.split():
            expect(not self.admits(chain), f"{arrangement}: {chain} logged in")


@contextlib.contextmanager
def door_of(db):
    with tempfile.TemporaryDirectory() as folder:
        door = Door(db, Path(folder))
        try:
            yield door
        finally:
            if door.node:
                door.node.kill()
                door.node.wait()


@case("hole", coordinators=1)
def a_certificate_logs_in_only_if_a_current_list_covers_it_and_none_names_it(db):
    with door_of(db) as door:
        for name in ("first", "second"):
            door.authority(name, called="bank")
            door.client(f"kept-{name}", name)
            door.client(f"stolen-{name}", name)
        lists = door.revocations
        earlier, later, other = lists("first", hours=(-2, 24)), lists("first", "stolen-first"), lists("second", "stolen-second")
        elsewhere = "issuingDistributionPoint=critical,@point\n[point]\nfullname=URI:http://bank.invalid/other.crl"
        # A list with no extensions does not say which key signed it.
        unnamed = lists("first", "stolen-first", hours=(-0.5, 24), extensions="")
        for arrangement, revocations, admitted in [
            ("a list is appended", earlier + later + other, "kept-first kept-second"),
            ("a list is put first", other + later + earlier, "kept-first kept-second"),
            ("one key has no list", later, "kept-first"),
            ("a list has expired", lists("first", hours=(-2, -1)) + other, "kept-second"),
            ("a list is from the future", lists("first", hours=(1, 2)) + other, "kept-second"),
            ("a list is for other certificates", lists("first", extensions=elsewhere) + other, "kept-second"),
            ("a list has an unknown critical extension", lists("first", extensions="1.2.3.4=critical,DER:05:00") + other, "kept-second"),
            ("a list is of version 1", unnamed + other, "kept-first"),
            ("a root has revoked itself", lists("first", "first") + other, "kept-second"),
        ]:
            door.trust("first second", revocations)
            clients = {"kept-first", "kept-second", "stolen-first", "stolen-second"}
            door.check(arrangement, admitted=admitted, refused=" ".join(clients - set(admitted.split())))


@case("hole", coordinators=1)
def a_certificate_logs_in_only_if_its_whole_chain_is_sound(db):
    with door_of(db) as door:
        door.authority("root")
        for name in ("branch", "lost"):
            door.authority(name, "root")
        door.authority("reissued", "root", called="lost", key_of="lost")
        door.authority("twig", "branch")
        door.authority("lapsed-branch", "root", days=-1)
        door.authority("unsigning-branch", "root", AUTHORITY + "keyUsage=cRLSign")
        door.authority("lapsed", days=-1)
        door.authority("old-root", called="root", key_of="root", days=-1)
        door.authority("plain", None, CLIENT)
        door.authority("unsigning", None, AUTHORITY + "keyUsage=cRLSign")
        door.authority("for-servers", None, AUTHORITY + "extendedKeyUsage=serverAuth")
        door.authority("strange", None, AUTHORITY + "1.2.3.4=critical,DER:05:00")
        door.authority("short", None, "basicConstraints=critical,CA:true,pathlen:0")
        door.authority("too-deep", "short")
        door.authority("absent")
        door.authority("orphan", "absent")
        unsound = ["lapsed", "plain", "unsigning", "for-servers", "strange", "too-deep", "orphan", "lapsed-branch", "unsigning-branch"]
        for name in ["root", "branch", "lost", "twig", "short", "absent", *unsound]:
            door.client(f"by-{name}", name)
        door.client("signing", "root", "keyUsage=critical,digitalSignature\nextendedKeyUsage=clientAuth")
        door.client("enciphering", "root", "keyUsage=keyEncipherment")
        door.client("serving", "root", "nsCertType=server")
        door.client("expired", "root", days=-1)
        door.client("pinned", None)
        door.client("self-made", None)

        door.trust(f"old-root root short pinned {' '.join(unsound)}")
        door.check("authorities are unsound", admitted="by-root by-short", refused=" ".join(f"by-{name}" for name in unsound))
        door.check("clients are unsound", admitted="signing pinned", refused="enciphering serving expired self-made")
        door.check("clients send their chains", admitted="by-branch+branch by-twig+branch+twig+root", refused="by-branch by-absent+absent")
        door.trust("root twig")
        door.check("the file lacks a link", admitted="by-root", refused="by-twig+twig+branch")

        revocations = door.revocations("root", "lost") + door.revocations("branch") + door.revocations("lost")
        door.trust("root", revocations)
        door.check("a revoked authority is sent", admitted="by-branch+branch by-lost+reissued", refused="by-lost+lost by-lost+lost+reissued by-twig+twig+branch")
        door.trust("root branch lost", revocations)
        door.check("a revoked authority is in the file", admitted="by-root by-branch", refused="by-lost by-lost+reissued")


@case("hole", coordinators=1, control=False)
def no_certificate_logs_in_while_the_lists_cannot_be_read_and_an_unfit_node_certificate_delays_no_revocation(db):
    with door_of(db) as door:
        door.authority("root")
        for name in ("kept", "stolen"):
            door.client(name, "root")
        door.trust("root", door.revocations("root"))
        door.check("nothing is revoked", admitted="kept stolen")
        revocations = door.revocations("root", "stolen")
        door.trust("root", revocations[:200])
        door.check("the list is cut short", refused="kept stolen")
        expect("every SQL client's certificate is refused" in door.log(), "the log does not say why")
        door.take_up(lambda: door.replace(door.files / "node.crt", "unfit"), " certificates")
        door.trust("root", revocations)
        door.check("the node's own certificate is unfit", admitted="kept", refused="stolen")


@case("hole", coordinators=1)
def a_rule_for_logins_that_continues_a_comment_admits_nobody(db):
    with door_of(db) as door:
        door.set_rules("hostssl all payments 10.0.0.0/8 md5\n# hostssl all payments 10.1.0.0/16 md5 \\\nhostssl all payments all md5\n")
        expect(not door.admits(), "it logged in by a line that is part of a comment")
        expect("no pg_hba.conf entry" in door.refusal, door.refusal)
        door.set_rules("hostssl all payments \\\r\n all md5\r\n")
        expect(door.admits(), door.refusal)


@case("promise", coordinators=1, control=False)
def the_log_names_the_certificate_that_came_with_a_wrong_password(db):
    with door_of(db) as door:
        door.authority("root")
        door.client("kept", "root")
        door.trust("root")
        door.set_rules("hostssl all payments all md5 clientcert=verify-ca\n")
        expect(not door.admits("kept", password="wrong"), "a wrong password was taken")
        expect('certificate="payments" reason="the password is wrong"' in door.log(), door.log()[-300:])


def with_key(door, name, algorithm):
    """Makes a key that `key_of` can name."""
    door.openssl(f"genpkey -algorithm {algorithm} -out {name}.key")
    return name


def root_signed_with(door, name, key, options):
    door.authority(name, key_of=key)
    door.openssl(f"x509 -in {name}.crt -key {name}.key -days 30 {options} -out resigned")
    (door.folder / "resigned").replace(door.folder / f"{name}.crt")


@case("promise", coordinators=1)
def a_root_is_trusted_whatever_algorithm_it_signed_itself_with(db):
    with door_of(db) as door:
        p384, rsa = with_key(door, "p384", "ec -pkeyopt ec_paramgen_curve:P-384"), with_key(door, "rsa", "rsa")
        root_signed_with(door, "usual", p384, "-sha384")
        root_signed_with(door, "sha512", p384, "-sha512")
        root_signed_with(door, "pss", rsa, "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:max")
        root_signed_with(door, "md5", rsa, "-md5")
        # It names itself as its issuer, but a key of its kind cannot have signed it.
        door.authority("namesake", called="mismatched", key_of=rsa)
        door.authority("mismatched", "namesake", AUTHORITY + "authorityKeyIdentifier=none")
        for name in ("usual", "sha512", "pss", "md5", "mismatched"):
            door.client(f"by-{name}", name)
        door.trust("usual sha512 pss md5 mismatched")
        door.check("roots sign themselves in many ways", admitted="by-usual by-sha512 by-pss by-md5", refused="by-mismatched")


@case("promise", coordinators=1)
def a_renewed_key_does_not_lengthen_a_path_and_a_key_usage_makes_a_root_an_authority(db):
    with door_of(db) as door:
        door.authority("old-key", None, "basicConstraints=critical,CA:true,pathlen:0", called="renewed")
        door.authority("new-key", "old-key", called="renewed")
        door.authority("too-deep", "new-key")
        door.authority("signing", None, "keyUsage=keyCertSign,cRLSign")
        door.authority("signing-branch", "signing", "keyUsage=keyCertSign,cRLSign")
        door.authority("denied", None, CLIENT + "keyUsage=keyCertSign")
        door.authority("silent", None, "")
        authorities = "new-key too-deep signing signing-branch denied silent"
        for name in authorities.split():
            door.client(f"by-{name}", name)
        door.trust(f"old-key {authorities}")
        door.check("constraints are implied", admitted="by-new-key by-signing", refused="by-too-deep by-signing-branch by-denied by-silent")


@case("promise", coordinators=1)
def a_chain_beneath_a_p521_root_logs_in(db):
    with door_of(db) as door:
        door.authority("root", key_of=with_key(door, "big", "ec -pkeyopt ec_paramgen_curve:P-521"))
        door.authority("branch", "root")
        door.client("by-branch", "branch")
        door.trust("root branch")
        expect(door.admits("by-branch"), "it was refused")


@case("promise", coordinators=1)
def a_chain_that_keeps_a_constraint_on_directory_names_logs_in(db):
    with door_of(db) as door:
        door.authority("root", None, AUTHORITY + "nameConstraints=critical,permitted;dirName:bank\n[bank]\nO=bank")
        door.issue("branch", "root", AUTHORITY, "/O=bank/CN=branch")
        door.issue("by-branch", "branch", CLIENT, "/O=bank/CN=payments")
        door.trust("root branch")
        expect(door.admits("by-branch"), "it was refused")


@case("promise", coordinators=1)
def a_list_whose_distribution_point_is_a_directory_name_covers_its_certificates(db):
    with door_of(db) as door:
        door.authority("root")
        places = {"uri": "URI:http://bank.invalid/1.crl", "directory": "dirName:place\n[place]\nCN=CRL1"}
        lists = door.revocations("root")
        for name, place in places.items():
            door.authority(name, "root")
            door.client(f"by-{name}", name, f"crlDistributionPoints=point\n[point]\nfullname={place}")
            lists += door.revocations(name, extensions=f"issuingDistributionPoint=critical,@point\n[point]\nfullname={place}")
        door.client("elsewhere", "directory", "crlDistributionPoints=point\n[point]\nfullname=dirName:place\n[place]\nCN=CRL2")
        door.trust("root uri directory", lists)
        door.check("nothing is revoked", admitted="by-uri by-directory", refused="elsewhere")


@case("hole", coordinators=1)
def an_international_address_is_held_to_its_authoritys_name_constraints(db):
    with door_of(db) as door:
        door.authority("root")
        door.authority("branch", "root", AUTHORITY + "nameConstraints=critical,permitted;email:bank.invalid")
        door.client("plain", "branch")
        door.client("ascii", "branch", "subjectAltName=email:a@other.invalid")
        door.client("international", "branch", "subjectAltName=otherName:1.3.6.1.5.5.7.8.9;UTF8:a@other.invalid")
        door.trust("root branch")
        door.check("addresses are constrained", admitted="plain", refused="ascii international")
