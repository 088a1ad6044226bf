"""usage: incidents.py

Stages incidents on a cluster of its own, and checks what the console tells whoever is on call.
"""

import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import psycopg
from browse import open_browser, sees, until
from psycopg import errors
from selenium.webdriver.common.by import By
from selenium.webdriver.remote.webdriver import WebDriver
from selenium.webdriver.support.select import Select

# Keeps each text that a part of the page has had, so that none is missed between two looks.
RECORD = """
const part = document.getElementById(arguments[0]), texts = (window.texts = []);
new MutationObserver(() => texts.push(part.innerText)).observe(part, { childList: true, subtree: true });
"""


class Cluster:
    def __init__(self, folder, console):
        self.folder, self.console = folder, console
        self.nodes = {it["name"]: it for it in self.status("local")["nodes"]}
        self.port = self.nodes["coordinator-2"]["sql_address"].rsplit(":", 1)[1]

    def status(self, *words):
        return json.loads(subprocess.run(["ledgerline", *words, "status", "--dir", self.folder, "--json"], stdout=subprocess.PIPE).stdout)

    def session(self, **options):
        return closing(psycopg.connect(host="127.0.0.1", port=self.port, user="ledgerline", **options))

    @contextmanager
    def frozen(self, *names):
        for name in names:
            os.kill(self.nodes[name]["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                os.kill(self.nodes[name]["pid"], signal.SIGCONT)

    @contextmanager
    def repeating(self, statement, *preparations):
        has_ended = threading.Event()

        def repeat():
            while not has_ended.wait(0.01):
                with suppress(errors.SerializationFailure, errors.StatementCompletionUnknown, errors.LockNotAvailable):
                    session.execute(statement)

        with self.session(autocommit=True) as session, ThreadPoolExecutor() as pool:
            for preparation in preparations:
                session.execute(preparation)
            repeats = pool.submit(repeat)
            try:
                yield
            finally:
                has_ended.set()
            repeats.result()


@contextmanager
def running(*words, **options):
    with subprocess.Popen(["ledgerline", *words], text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def texts_until(browser, part, are_enough):
    browser.execute_script(RECORD, part)
    until(browser, lambda: are_enough(browser.execute_script("return texts")), f"#{part} never showed what was expected")
    return browser.execute_script("return texts")


def row_of(browser, session):
    return "".join(it.text for it in browser.find_elements(By.XPATH, f"//tr[.//button[@data-pid='{session.info.backend_pid}']]"))


def its_own_queries_are_no_commits(browser, cluster):
    sees(browser, "lasting", "Nothing is blocked")
    commits = "return fetch('api/cluster', { headers: { Authorization: `Bearer ${sessionStorage.token}` } }).then((it) => it.json())"
    before = browser.execute_script(commits)["load"]["commits"]
    browser.execute_script("performance.clearResourceTimings()")
    looks = "return performance.getEntriesByName(`${location}api/activity`).length"
    until(browser, lambda: browser.execute_script(looks) >= 2, "the page does not look at the activity")
    assert browser.execute_script(commits)["load"]["commits"] == before


def one_waiter_counts_once(browser, cluster):
    insert = "INSERT INTO t VALUES (11), (12), (13)"
    with ThreadPoolExecutor() as pool, cluster.session() as second, cluster.session() as first:
        first.execute(insert)
        waiting = pool.submit(second.execute, insert)
        until(browser, lambda: "blocks 1 other" in row_of(browser, first), "the first does not block just one")
        first.rollback()
        waiting.result()


def a_waiter_is_shown_with_a_row_of_its_blocker(browser, cluster):
    with ThreadPoolExecutor() as pool, cluster.session() as waiter, cluster.session() as one, cluster.session() as other:
        # The lower session holds the higher key.
        held = dict(zip(sorted([one, other], key=lambda it: it.info.backend_pid), [7002, 7001], strict=True))
        for session, key in held.items():
            session.execute(f"INSERT INTO t VALUES ({key})")
        waiting = pool.submit(waiter.execute, "INSERT INTO t VALUES (7001), (7002)")
        pairs = re.compile(r"waits for (\d+)\s+t .*(700[12])")
        shown = texts_until(browser, "lasting", lambda texts: len(pairs.findall("\n".join(texts))) >= 2)
        assert set(pairs.findall("\n".join(shown))) <= {(str(it.info.backend_pid), str(key)) for it, key in held.items()}, shown
        for session in held:
            session.rollback()
        waiting.result()


def waits_that_keep_starting_again_count_against_an_old_holder(browser, cluster):
    with cluster.session() as holder:
        holder.execute("UPDATE t SET n = 0 WHERE id = 1")
        with cluster.repeating("SET lock_timeout = '150 ms'; UPDATE t SET n = 1 WHERE id = 1"):
            until(browser, lambda: "1 other" in row_of(browser, holder), "the holder blocks nobody")


def the_holder_of_a_hot_row_stays_the_blocker(browser, cluster):
    quillpay = ["--port", cluster.port]
    subprocess.run(["ledgerline", "workload", "quillpay", "load", "--accounts", "1000", *quillpay], check=True)
    transfers = ["workload", "quillpay", "run", "--skew", "merchant", "--timeout-ms", "3000", "--records", f"{cluster.folder}/records"]
    with cluster.session() as holder:
        holder.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE")
        with running(*transfers, *quillpay, stdout=subprocess.DEVNULL):
            until(browser, lambda: "blocks" in row_of(browser, holder), "the holder blocks nobody")
            shown = texts_until(browser, "lasting", lambda texts: sum("Session" in it for it in texts) >= 6)
            holder.rollback()
        heads = [re.search(r"(\d+) on coordinator-2(?s:(.*?))End session", it) for it in shown if "Session" in it]
        assert all(int(it[1]) == holder.info.backend_pid and "block" in it[2] for it in heads), shown


def a_statement_that_always_times_out_is_among_the_slowest(browser: WebDriver, cluster: Cluster) -> None:
    with cluster.session(autocommit=True) as session:
        session.execute("SELECT pg_stat_statements_reset(); SET statement_timeout = 700")
        for _ in range(2):
            with suppress(errors.QueryCanceled):
                session.execute("SELECT pg_sleep(60) AS hopeless")
    Select(browser.find_element(By.ID, "order")).select_by_value("mean")
    sees(browser, "statements", "hopeless")
    cells = browser.find_elements(By.XPATH, "//div[@id='statements']//tr[.//code[contains(., 'hopeless')]]/td")
    calls, _, mean, *_, failures = [it.text for it in cells[1:]]
    assert (calls, failures) == ("2", "2") and re.fullmatch(r"[7-9]\d\d ms|[\d.]+ s", mean), (calls, failures, mean)


def a_waiter_with_a_long_key_stays_in_view_among_idle_transactions(browser: WebDriver, cluster: Cluster) -> None:
    browser.set_window_size(1280, 1600)
    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        *idle, waiter, holder = [stack.enter_context(cluster.session()) for _ in range(11)]
        for session in idle:
            session.execute("SELECT FROM t")
        holder.execute("UPDATE settlement_lines SET n = 1")
        waiting = pool.submit(waiter.execute, "UPDATE settlement_lines SET n = 2")
        until(browser, lambda: f"waits for {holder.info.backend_pid}" in row_of(browser, waiter), "the waiter is not shown")
        sees(browser, "lasting", "pg_stat_activity has 3 more")
        assert "waits for" in row_of(browser, waiter)
        assert browser.execute_script("return lasting.scrollWidth <= lasting.clientWidth"), "the buttons are out of view"
        browser.save_screenshot("long-key.png")
        holder.rollback()
        waiting.result()


def a_wait_on_the_fast_path_is_shown(browser: WebDriver, cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool, cluster.session(autocommit=True) as waiter, cluster.session() as holder:
        holder.execute("UPDATE t SET n = 0 WHERE id = 1")
        browser.execute_script(RECORD, "lasting")
        waiting = pool.submit(waiter.execute, "UPDATE t SET n = 2 WHERE id = 1")
        until(browser, lambda: f"waits for {holder.info.backend_pid}" in row_of(browser, waiter), "the waiter is not shown")
        assert not any("fast-path" in it for it in browser.execute_script("return texts")), "the wait was shown without its session"
        holder.rollback()
        waiting.result()


def a_migration_that_waits_names_its_table(browser: WebDriver, cluster: Cluster) -> None:
    with ThreadPoolExecutor() as pool, cluster.session() as migration, cluster.session() as writer:
        writer.execute("UPDATE t SET n = 0 WHERE id = 1; UPDATE settlement_lines SET n = 0")
        waiting = pool.submit(migration.execute, "ALTER TABLE settlement_lines DROP n")
        until(browser, lambda: re.search(r"waits for \d+\s+table settlement_lines", row_of(browser, migration)), "no table is named")
        writer.rollback()
        waiting.result()


def a_restart_is_no_fault_of_the_network(browser: WebDriver, cluster: Cluster) -> None:
    os.kill(cluster.nodes["data-3"]["pid"], signal.SIGTERM)
    sees(browser, "events", "data-3 is down")
    subprocess.run(["ledgerline", "local", "restart", "--dir", cluster.folder, "data-3"], check=True)
    sees(browser, "events", "data-3 is up")
    sees(browser, "health", "The cluster is healthy")
    assert "check the network" not in browser.find_element(By.ID, "events").get_attribute("textContent")


def a_request_that_fails_is_explained(browser: WebDriver) -> None:
    browser.execute_script("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))")
    sees(browser, "health", "the coordinator cannot be reached")
    sees(browser, "lasting", "the coordinator cannot be reached")
    browser.refresh()
    sees(browser, "figures", "reads included")


def latencies_are_right_to_a_fifth(browser, cluster):
    def is_right(text):
        shown = re.search(r"p99\s+([\d.]+) s\s+median ([\d.]+) s", text)
        return shown and all(abs(float(it) - 1.05) <= 0.21 for it in shown.groups())

    with cluster.repeating("SELECT pg_sleep(1.05)"):
        texts_until(browser, "figures", lambda texts: any(map(is_right, texts)))


def an_event_that_nobody_watched_has_no_one_time(browser, cluster):
    browser.get("about:blank")
    with cluster.frozen("data-1"):
        time.sleep(5)
        until(browser, lambda: any(it["state"] == "down" for it in cluster.status()["nodes"] if it["name"] == "data-1"), "it is not down")
        browser.get(cluster.console)
        sees(browser, "events", "data-1 is down")
        lines = [it.get_attribute("textContent") for it in browser.find_elements(By.CSS_SELECTOR, "#events li")]
        assert any(it.startswith("between") and it.endswith("data-1 is down") for it in lines), lines
    sees(browser, "health", "8 of 8 nodes are up")


def a_frozen_coordinator_is_reported_before_its_request_times_out(browser, cluster):
    until(browser, lambda: re.search("is healthy|is serving", browser.find_element(By.ID, "health").text), "it does not serve")
    browser.execute_script(RECORD, "health")
    with cluster.frozen("coordinator-1"):
        began = time.monotonic()
        sees(browser, "health", "This coordinator does not answer")
        print(f"the page told of its frozen coordinator after {time.monotonic() - began:.1f} s")
        assert any("It is frozen" in it for it in browser.execute_script("return [...texts, health.innerText]"))
    sees(browser, "health", "8 of 8 nodes are up")


def an_outage_is_no_conflict(browser, cluster):
    with cluster.repeating("UPDATE t SET n = 1 WHERE id = 1"), cluster.frozen("data-1", "data-2"):
        shown = texts_until(browser, "figures", lambda texts: any("mostly from nodes that are away" in it for it in texts))
        assert not any("conflict" in it for it in shown), shown


def main():
    for name in [it for it in os.environ if it.startswith("PG")]:
        del os.environ[name]
    start = ["local", "run", "--insecure", "--coordinators", "2", "--port", "0", "--dir"]
    with tempfile.TemporaryDirectory() as folder, running(*start, folder, stdout=subprocess.PIPE) as nodes, open_browser() as browser:
        cluster = Cluster(folder, next(line.split()[1] for line in nodes.stdout if "watch:" in line))
        with cluster.session(autocommit=True) as session:
            session.execute("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1)")
            session.execute("CREATE TABLE settlement_lines (batch uuid, line uuid, n int, PRIMARY KEY (batch, line))")
            session.execute("INSERT INTO settlement_lines VALUES (gen_random_uuid(), gen_random_uuid())")
        browser.get(cluster.console)
        try:
            its_own_queries_are_no_commits(browser, cluster)
            one_waiter_counts_once(browser, cluster)
            a_waiter_is_shown_with_a_row_of_its_blocker(browser, cluster)
            waits_that_keep_starting_again_count_against_an_old_holder(browser, cluster)
            a_statement_that_always_times_out_is_among_the_slowest(browser, cluster)
            a_waiter_with_a_long_key_stays_in_view_among_idle_transactions(browser, cluster)
            a_wait_on_the_fast_path_is_shown(browser, cluster)
            a_migration_that_waits_names_its_table(browser, cluster)
            a_restart_is_no_fault_of_the_network(browser, cluster)
            a_request_that_fails_is_explained(browser)
            the_holder_of_a_hot_row_stays_the_blocker(browser, cluster)
            latencies_are_right_to_a_fifth(browser, cluster)
            an_event_that_nobody_watched_has_no_one_time(browser, cluster)
            a_frozen_coordinator_is_reported_before_its_request_times_out(browser, cluster)
            an_outage_is_no_conflict(browser, cluster)
        finally:
            browser.save_screenshot("incident.png")


if __name__ == "__main__":
    main()
