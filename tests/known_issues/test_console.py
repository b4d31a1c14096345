"""The console in a browser: it must agree with the commands (docs/monitoring.md), and be usable."""

import json
import signal

import pytest

from browser import Browser
from cluster import CONSOLE_INDEX, build_write, poll_until, wait_until

# The frontiers are cached for 10 s, and the machine may have no spare CPU.
REFRESH_TIMEOUT_SECS = 60


@pytest.fixture
def browser(tmp_path):
    browser = Browser(tmp_path)
    yield browser
    browser.close()


def start_console(cluster, *tables, node_count=1):
    arguments = {0: ["--http", cluster.get_address(CONSOLE_INDEX)]}
    cluster.start_store(node_count=node_count, node_arguments=arguments)
    cluster.run_step("collection", "create", *tables)


def open_console(cluster, browser):
    browser.open_page(f"http://{cluster.get_address(CONSOLE_INDEX)}/")
    wait_until("the first overview", lambda: "Tenants" in browser.get_text("#summary"))


def hold_collections(cluster, *names):
    cluster.start_process("holder", "hold", "acquire", *names)
    wait_until("the hold", lambda: "holding at" in cluster.read_log("holder"))


def write_in_background(cluster, tables):
    submit_writes = cluster.start_commit_stream()
    writes = [build_write(table) for table in tables]
    cluster.repeat_in_background(lambda: submit_writes(writes), 0.05)


def submit_search(browser, name):
    browser.evaluate_script(
        f"document.forms.search.elements.name.value = {json.dumps(name)};"
        "document.forms.search.requestSubmit()"
    )


def look_up_name(browser, name):
    """Returns the text of the result."""
    submit_search(browser, name)
    title = "document.getElementById('lookup-title').textContent"
    assert poll_until(lambda: browser.evaluate_script(title) == name, REFRESH_TIMEOUT_SECS)
    wait_until("the lookup", lambda: browser.get_text("#lookup") != "Loading.")
    return browser.get_text("#lookup")


def expect_text(browser, selector, expected):
    poll_until(lambda: expected in browser.get_text(selector), REFRESH_TIMEOUT_SECS)
    text = browser.get_text(selector)
    assert expected in text
    return text


def edit_reports(browser, path, statement):
    """Runs `statement` on each later `report` whose path starts with `path`."""
    browser.evaluate_script(
        f"""{{
          const fetchOriginal = window.fetch;
          window.fetch = async (path, options) => {{
            const response = await fetchOriginal(path, options);
            if (!response.ok || !path.startsWith({json.dumps(path)})) return response;
            const report = await response.json();
            {statement};
            return Response.json(report);
          }};
        }}"""
    )


def test_rank_savepoints_with_holds(cluster, browser):
    start_console(cluster, "acme/orders", "acme/stock")
    cluster.run_step("savepoint", "create", "sink", "acme/orders", "--ttl", "1h")
    hold_collections(cluster, "acme/stock")
    open_console(cluster, browser)
    text = expect_text(browser, "#holds", "acme/stock")
    assert 0 <= text.find("savepoint sink") < text.find("acme/orders") < text.find("acme/stock")
    assert "savepoint sink (expires in" in look_up_name(browser, "acme/orders")


def test_show_holds_on_dropped_collection_and_tenant(cluster, browser):
    start_console(cluster, "acme/orders", "acme/stock")
    hold_collections(cluster, "acme/orders")
    holder = f"pid {cluster.processes['holder'].pid}"
    cluster.run_step("collection", "drop", "acme/orders")
    open_console(cluster, browser)
    text = look_up_name(browser, "acme/orders")
    assert "Dropped collections that are still held" in text and holder in text
    assert "dropping" not in text

    cluster.run_step("tenant", "drop", "acme")
    text = look_up_name(browser, "acme")
    assert "dropping" in text and "its erasure waits for holds" in text and holder in text


def test_tell_names_from_prefixes(cluster, browser):
    start_console(cluster, "acme/c9 ", *(f"acme/c{index}" for index in range(1, 301)))
    cluster.run_step("collection", "drop", "acme/c1")
    open_console(cluster, browser)
    text = look_up_name(browser, "acme/c1")
    assert 'There is no collection "acme/c1"' in text and "acme/c10" in text

    text = look_up_name(browser, "acme/c2")
    assert "There is no collection" not in text and "upper" in text
    assert "acme/c200" in text and "100 of 111 collections" in text
    assert "acme/c299" in look_up_name(browser, "acme/c29")

    text = look_up_name(browser, "acme/c9 ")
    assert "upper" in text and "acme/c90" not in text


def test_show_own_traffic_of_collection_among_busier_ones(cluster, browser):
    tables = [f"acme/busy{index}" for index in range(12)]
    start_console(cluster, "acme/quiet", *tables)
    write_in_background(cluster, [*tables * 20, "acme/quiet"])
    open_console(cluster, browser)
    look_up_name(browser, "acme/quiet")
    text = expect_text(browser, "#lookup table:last-of-type", "acme/quiet")
    assert "Writes/s" in text and "acme/busy" not in text


def test_name_no_writer_of_swapped_source(cluster, browser):
    start_console(cluster, "--kind=source", "acme/left", "acme/right")
    cluster.run_step("collection", "swap", "acme/left", "acme/right")
    open_console(cluster, browser)
    text = look_up_name(browser, "acme/left")
    assert "no write handle" in text and "lease 0" not in text


def test_mark_lookup_as_outdated_with_badge(cluster, browser):
    start_console(cluster, "acme/orders", node_count=3)
    open_console(cluster, browser)
    look_up_name(browser, "acme/orders")

    def is_lookup_current():
        text = browser.get_text("#lookup-panel")
        is_available = browser.get_text("#health") not in ("unavailable", "unknown")
        return is_available and "current (" in text and "out of date" not in text

    assert poll_until(is_lookup_current, REFRESH_TIMEOUT_SECS)
    for name in ("node1", "node2"):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    # One script reads both, so they are from the same moment.
    script = """["unavailable", "unknown"].includes(document.getElementById("health").textContent)
      && [document.getElementById("lookup-title").parentElement.innerText]"""
    [text] = wait_until("the badge to change", lambda: browser.evaluate_script(script))
    assert "out of date" in text or "current (" not in text

    for name in ("node1", "node2"):
        cluster.processes[name].send_signal(signal.SIGCONT)
    assert poll_until(is_lookup_current, REFRESH_TIMEOUT_SECS)


def test_keep_warnings_figures_and_results_in_view(cluster, browser):
    long_name = "acme/" + "w" * 250
    tables = [long_name, *(f"t{index}/rows" for index in range(10))]
    start_console(cluster, *tables)
    hold_collections(cluster, long_name)
    write_in_background(cluster, [long_name, *tables])
    open_console(cluster, browser)
    edit_reports(browser, "api/top", "report.missing_nodes = { 2: 'no answer' }")
    edit_reports(
        browser, "api/overview", "report.status.attention = Array(8).fill('word '.repeat(40))"
    )
    browser.evaluate_script("document.forms['top-options'].elements.by.value = 'collection'")
    expect_text(browser, "#top", long_name)
    expect_text(browser, "#holds", long_name)
    expect_text(browser, "#attention", "word word")

    def expect_visible(panel, selector, text):
        def is_visible():
            browser.scroll_to_element(f"section:has({panel})")
            return browser.locate_text(selector, text)

        assert poll_until(is_visible, REFRESH_TIMEOUT_SECS), text

    expect_visible("#top", "#top th", "Latency")
    expect_visible("#holds", "#holds th", "Age of")
    expect_visible("#lagging", "#lagging th", "Behind by")
    expect_visible("#top", "p", "The share of node 2 is missing")

    browser.set_viewport(390, 700)
    # The second search leaves the page's address unchanged.
    for _ in range(2):
        browser.scroll_to_element("#holds")
        submit_search(browser, "t1/rows")
        assert poll_until(lambda: browser.locate_text("#lookup a", "t1"), REFRESH_TIMEOUT_SECS)
    assert browser.evaluate_script("document.documentElement.scrollWidth") <= 390


def test_keep_pressed_and_focused_links_across_refreshes(cluster, browser):
    start_console(cluster, "left/rows", "right/rows")
    open_console(cluster, browser)
    # Each report has another order.
    edit_reports(
        browser,
        "api/top",
        """window.reportCount = (window.reportCount ?? 0) + 1;
        const names = reportCount % 2 ? ["left", "right"] : ["right", "left"];
        report.rows = names.map((name) => ({ ...report.total, name }))""",
    )
    expect_text(browser, "#top", "left")

    def wait_for_reports(count):
        expected = browser.evaluate_script("reportCount") + count
        wait_until("a report", lambda: browser.evaluate_script("reportCount") >= expected, 0.05)

    browser.evaluate_script("document.querySelector('#top a[href=\"#left\"]').focus()")
    wait_for_reports(2)
    assert browser.evaluate_script("document.activeElement.hash") == "#left"

    point = wait_until("the link", lambda: browser.locate_text("#top a", "left"))
    browser.evaluate_script("onpointerdown = (event) => (window.pressedHash = event.target.hash)")
    browser.send_mouse_event("mousePressed", point)
    wait_for_reports(2)
    browser.send_mouse_event("mouseReleased", point)
    expected = browser.evaluate_script("pressedHash")
    assert expected and browser.evaluate_script("location.hash") == expected
