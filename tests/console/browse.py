"""usage: browse.py URL

Uses the console at URL as an operator would, and leaves a picture of each scene in the current folder.
The PG* variables name a superuser and a database on another coordinator.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
from selenium import webdriver
from selenium.common import StaleElementReferenceException
from selenium.webdriver.common.by import By
from selenium.webdriver.support.expected_conditions import alert_is_present
from selenium.webdriver.support.wait import WebDriverWait

PATIENCE_SECONDS = 60
MARKUP = "<b id=injected>bold</b>"

# Has the page believe in 1,000 nodes and 3,000 shards, copied from the real ones. All the nodes have a warning, and one is down.
ENLARGE = """
const real = window.fetch;
window.fetch = async (name, options) => {
  const response = await real(name, options);
  if (name !== "api/cluster" || !response.ok) return response;
  const cluster = await response.json(), { nodes, shards } = cluster.status;
  const data = nodes.find((it) => it.role === "data");
  while (nodes.length < 1000) nodes.push({ ...data, name: `data-${nodes.length}`, requests_per_second: (nodes.length ** 3) % 997 });
  while (shards.length < 3000) shards.push({ ...shards[0], id: shards.length, requests_per_second: (shards.length ** 3) % 331 });
  nodes.forEach((it, place) => (it.zone = `zone-${"abc"[place % 3]}`));
  nodes.forEach((it) => (it.warnings = ["has a disk that is over 90% full"]));
  nodes[617].state = "down";
  return Response.json({ ...cluster, health: "degraded" });
};
"""


def open_browser():
    os.environ["SE_OFFLINE"] = "true"
    options = webdriver.ChromeOptions()
    options.binary_location = "/usr/bin/chromium"
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    # It can reach nothing but this machine, so a page that needed anything else would fail.
    for flag in ["headless", "no-proxy-server", "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "window-size=1400,1600"]:
        options.add_argument(f"--{flag}")
    options.add_argument("--disable-dev-shm-usage")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    return webdriver.Chrome(options, webdriver.ChromeService("/usr/bin/chromedriver"))


def until(browser, is_so, failure):
    WebDriverWait(browser, PATIENCE_SECONDS, 0.1, [StaleElementReferenceException]).until(lambda _: is_so(), failure)


def sees(browser, part, words):
    until(browser, lambda: words in browser.find_element(By.ID, part).text, f"#{part} does not show {words!r}")


def log_in(browser, user, password):
    sees(browser, "login", "Log in")
    for name, text in [("user", user), ("password", password + "\n")]:
        field = browser.find_element(By.NAME, name)
        field.clear()
        field.send_keys(text)


def end_session(browser, pid):
    button = f"button[data-pid='{pid}'][data-signal=Terminate]"
    until(browser, lambda: browser.find_element(By.CSS_SELECTOR, button).click() is None, "there is no button")
    assert str(pid) in answer_dialog(browser)


def answer_dialog(browser):
    dialog = WebDriverWait(browser, PATIENCE_SECONDS).until(alert_is_present())
    text = dialog.text
    dialog.accept()
    return text


def only_monitors_get_in(browser):
    asked = "return Promise.all(['cluster', 'activity'].map(async (it) => (await fetch(`api/${it}`)).status))"
    assert browser.execute_script(asked) == [401, 401]
    log_in(browser, "watcher", "wrong")
    sees(browser, "refusal", "password authentication failed")
    log_in(browser, "clerk", "of the clerk")
    sees(browser, "refusal", "pg_monitor")
    browser.save_screenshot("login.png")
    log_in(browser, "watcher", "of the watcher")
    sees(browser, "health", "8 of 8 nodes are up")


def a_blocker_is_ended_by_whoever_may(browser):
    with ThreadPoolExecutor() as pool, psycopg.connect(autocommit=True) as waiter, closing(psycopg.connect()) as blocker:
        blocker.execute(f"UPDATE accounts SET note = '{MARKUP}' WHERE id = 4217")
        pid = blocker.info.backend_pid
        waiting = pool.submit(waiter.execute, "UPDATE accounts SET note = 'paid' WHERE id = 4217")
        sees(browser, "lasting", f"waits for {pid}")
        sees(browser, "lasting", f"{pid} on coordinator-2")
        sees(browser, "lasting", MARKUP)
        assert not browser.find_elements(By.ID, "injected")
        sees(browser, "hot-keys", "accounts (key not shown)")
        end_session(browser, pid)
        assert "superuser" in answer_dialog(browser)

        browser.find_element(By.ID, "logout").click()
        log_in(browser, os.environ["PGUSER"], os.environ["PGPASSWORD"])
        sees(browser, "hot-keys", "4217")
        browser.save_screenshot("blocked.png")
        end_session(browser, pid)
        assert waiting.result(PATIENCE_SECONDS).rowcount == 1
    sees(browser, "lasting", "Nothing is blocked")
    sees(browser, "statements", "UPDATE accounts SET note = $1 WHERE id = $2")


def a_thousand_nodes_fit_on_a_screen(browser):
    browser.execute_script(ENLARGE)
    sees(browser, "health", "999 of 1,000 nodes are up")
    sees(browser, "nodes", "data-617")
    browser.save_screenshot("thousand.png")
    assert sum(browser.find_element(By.ID, it).size["height"] for it in ["nodes", "shards"]) < 900
    browser.find_element(By.ID, "search").send_keys("data-888")
    sees(browser, "nodes", "data-888")


def main():
    with psycopg.connect(autocommit=True) as admin, open_browser() as browser:
        admin.execute("SELECT pg_stat_statements_reset()")
        admin.execute("CREATE TABLE accounts (id int PRIMARY KEY, note text); INSERT INTO accounts VALUES (4217)")
        admin.execute("CREATE USER clerk PASSWORD 'of the clerk'; CREATE USER watcher PASSWORD 'of the watcher' IN ROLE pg_monitor")
        browser.get(sys.argv[1])
        try:
            only_monitors_get_in(browser)
            a_blocker_is_ended_by_whoever_may(browser)
            browser.find_element(By.ID, "logout").click()
            log_in(browser, "watcher", "of the watcher")
            a_thousand_nodes_fit_on_a_screen(browser)
            admin.execute("REVOKE pg_monitor FROM watcher")
            sees(browser, "login", "Log in")
        finally:
            browser.save_screenshot("last.png")
        complaints = [it for it in browser.get_log("browser") if it["level"] == "SEVERE" and "/api/" not in it["message"]]
        assert not complaints, complaints


if __name__ == "__main__":
    main()
