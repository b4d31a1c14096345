// Polls the node's reports and renders them. Values enter the page as text nodes, never as markup.

const POLL_INTERVAL_MS = 1000;
// Figures are out of date after this long without a report.
const MAX_REPORT_AGE_MS = 5000;
const LOOKUP_INTERVAL_MS = 5000;
// A link that is pressed for longer than this may move.
const MAX_PRESS_MS = 30_000;
const CHART_PERIOD_MS = 120_000;
const CHART = { width: 400, height: 150, left: 44, top: 8, bottom: 18 };

const points = [];
let previousSamples = new Map();
let isStoreUnavailable = false;
// How often `isStoreUnavailable` has changed.
let availabilityVersion = 0;
let isOverviewOutdated = false;
let lookupCount = 0;
// Whether a lookup's report `isShown` and the next `isOverdue`, and the `availabilityVersion` at its request.
let lookupState = {};
// While a link is pressed: the timer that ends the press, and the contents to set then, by element id.
let pressTimer = null;
const deferredContents = new Map();

// These characters in a name would reorder the text after it.
const escapeBidiControls = (text) => text.replace(/\p{Bidi_Control}/gu, (control) => `\\u{${control.codePointAt(0).toString(16)}}`);
const escapeChild = (child) => (typeof child === "string" ? escapeBidiControls(child) : child);

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.map(escapeChild));
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

// An element is not refreshed while text in it is selected, so that the text can be copied. None is
// refreshed while a link is pressed, because a click needs the same link under the pointer at its release.
function setContent(id, ...children) {
  if (pressTimer !== null) return void deferredContents.set(id, children);
  const element = document.getElementById(id);
  const selection = document.getSelection();
  if (element.classList.toggle("paused", !selection.isCollapsed && selection.containsNode(element, true))) return;
  const updated = element.cloneNode();
  updated.append(...children.map(escapeChild));
  if (!updated.isEqualNode(element)) replaceKeepingFocus(element, updated.childNodes);
}

// The focus passes to the same link among `nodes`, or to `element` if they lack it.
function replaceKeepingFocus(element, nodes) {
  const focused = document.activeElement;
  const listEqualLinks = () => [...element.querySelectorAll("a")].filter((link) => link.href === focused.href);
  const index = listEqualLinks().indexOf(focused);
  element.replaceChildren(...nodes);
  if (index < 0) return;
  const links = listEqualLinks();
  (links[index] ?? links[0] ?? Object.assign(element, { tabIndex: -1 })).focus({ preventScroll: true });
}

function endPressAfter(delayMs) {
  clearTimeout(pressTimer);
  pressTimer = setTimeout(() => {
    pressTimer = null;
    deferredContents.forEach((children, id) => setContent(id, ...children));
    deferredContents.clear();
  }, delayMs);
}

const showSection = (id, isShown) => (document.getElementById(id).closest("section").hidden = !isShown);
const createLink = (name) => Object.assign(createElement("a", "", name), { href: `#${encodeURIComponent(name)}` });
const createProse = (...children) => createElement("span", "prose", ...children);
// A collection whose name is unknown is reported as `#ID`, which cannot be looked up.
const createCollectionLink = (name) => (name.includes("/") ? createLink(name) : name);
const createLinks = (names) => names.flatMap((name, index) => [index ? ", " : "", createCollectionLink(name)]);
const createState = (view) => view && createElement("span", view.state, view.state);
const setNote = (id, text) => setContent(id, createElement("span", "note", text));
const formatNumber = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });
const formatProcess = (lease) => `${lease.name} (pid ${lease.pid} on ${lease.host})`;
const compareBy = (field) => (left, right) => (left[field] ?? "").localeCompare(right[field] ?? "", "en", { numeric: true });

function formatBytes(count) {
  const [divisor, unit] = [[2 ** 30, "GiB"], [2 ** 20, "MiB"], [2 ** 10, "KiB"]].find(([size]) => count >= size) ?? [1, "B"];
  return `${formatNumber(count / divisor)} ${unit}`;
}

function formatSeconds(seconds) {
  const [divisor, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${(seconds / divisor).toFixed(1)} ${unit}`;
}

const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", createElement("span", "cell", cell))));

// `columns` maps each heading to the function that gives a row's cell.
function createTable(rows, columns) {
  const body = rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row) ?? "")));
  return createElement("table", "", createRow("th", Object.keys(columns)), ...body);
}

function renderTable(id, rows, columns) {
  if (!rows?.length) return setNote(id, rows ? "None." : "Unknown: the authority does not answer.");
  setContent(id, createTable(rows, columns));
}

// `series` maps each label to a field of the points.
function renderChart(id, series) {
  const { width, height, left, top, bottom } = CHART;
  const highest = Math.max(1, ...points.flatMap((point) => Object.values(series).map((field) => point[field] ?? 0)));
  const magnitude = 10 ** Math.floor(Math.log10(highest));
  const maximum = magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= highest);
  const getX = (time) => width - 2 - ((Date.now() - time) / CHART_PERIOD_MS) * (width - left - 2);
  const getY = (value) => height - bottom - (value / maximum) * (height - bottom - top);
  const axes = [0, maximum / 2, maximum].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: width, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatNumber(value)),
  ]);
  axes.push(createSvgElement("text", { x: left, y: height - 3 }, "2 min ago"));
  axes.push(createSvgElement("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"));
  const lines = Object.values(series).map((field, index) => {
    const isContinued = (previous, point) => previous?.[field] != null && point.time - previous.time <= MAX_REPORT_AGE_MS;
    const getStep = (point, position) =>
      point[field] == null ? "" : `${isContinued(points[position - 1], point) ? "L" : "M"}${getX(point.time)} ${getY(point[field])}h0`;
    return createSvgElement("path", { class: `series-${index}`, d: points.map(getStep).join("") });
  });
  const legend = Object.entries(series).map(([label, field], index) => {
    const value = points.at(-1)?.[field];
    return createElement("span", `legend series-${index}`, `${label} ${value == null ? "–" : formatNumber(value)}`);
  });
  setContent(id, ...legend, createSvgElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" }, ...axes, ...lines));
}

// Interpolates within the bucket. Returns milliseconds, or null without samples.
function computeQuantile(counts, bounds, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = bounds[index - 1] ?? 0;
      return 1000 * (lower + ((bounds[index] ?? lower) - lower) * (rank / count));
    }
    rank -= count;
  }
  return null;
}

function appendPoint(values) {
  points.push({ time: Date.now(), ...values });
  while (points[0].time < Date.now() - CHART_PERIOD_MS) points.shift();
  renderChart("throughput", { commits: "commits", reads: "reads", refused: "refusals" });
  renderChart("latency", { p50: "p50", p99: "p99" });
  renderChart("lag", { "worst partition": "lag" });
}

// Returns the rates since the previous overview, over the nodes that did not restart in between.
function computePoint({ status, samples, latency_bounds_secs: bounds }) {
  const pairs = samples
    .map((sample) => [previousSamples.get(sample.node), sample])
    .filter(([before, after]) => before?.uptime_secs < after.uptime_secs);
  previousSamples = new Map(samples.map((sample) => [sample.node, sample]));
  if (!pairs.length) return {};
  const sumOverNodes = (getValue) => pairs.reduce((sum, pair) => sum + getValue(...pair), 0);
  const computeRate = (name) =>
    sumOverNodes((before, after) => (after.counters[name] - before.counters[name]) / (after.uptime_secs - before.uptime_secs));
  const counts = pairs[0][1].latencies.commit.map((_, index) =>
    sumOverNodes((before, after) => after.latencies.commit[index] - before.latencies.commit[index]));
  return {
    commits: computeRate("commits"),
    reads: computeRate("reads"),
    refusals: computeRate("overloaded_requests"),
    p50: computeQuantile(counts, bounds, 0.5),
    p99: computeQuantile(counts, bounds, 0.99),
    // No node may have a replica of an unavailable partition.
    lag: status.available ? 1000 * Math.max(...samples.map((sample) => sample.table_lag_secs)) : null,
  };
}

function renderHealth(health, summary, attention) {
  const [textContent, style] = health === "healthy" && attention.length ? ["needs attention", "attention"] : [health, health];
  Object.assign(document.getElementById("health"), { textContent, className: `badge ${style}` });
  isOverviewOutdated = health === "unknown";
  document.querySelector("main").classList.toggle("outdated", isOverviewOutdated);
  renderLookupState();
  setContent("summary", summary);
  setContent("attention", ...attention.map((text) => createElement("li", "", text)));
}

function renderOverview(overview) {
  const { status, leases } = overview;
  const facts = Object.entries({
    "Further node failures survivable": status.failures_survivable,
    Tenants: status.tenant_count,
    Collections: status.collection_count,
    Views: status.view_count,
  });
  const summary = facts.map(([name, value]) => `${name}: ${value?.toLocaleString("en") ?? "unknown"}`).join(" · ");
  if (isStoreUnavailable === status.available) availabilityVersion++;
  isStoreUnavailable = !status.available;
  renderHealth(status.health, summary, [...status.attention, ...status.unknown.map((text) => `Unknown: ${text}`)]);
  if (isStoreUnavailable) renderFrontiersError("a group is unavailable.");
  showSection("views", status.unhealthy_views.length > 0);
  renderTable("views", status.unhealthy_views, {
    View: (view) => createLink(view.name),
    Cluster: (view) => view.cluster,
    State: createState,
    "Behind by": (view) => (view.lag_secs == null ? "–" : formatSeconds(view.lag_secs)),
    Cause: (view) => createProse(view.cause ?? ""),
  });
  appendPoint(computePoint(overview));
  const ifAnswering = (getCell) => (node) => (previousSamples.has(node.id) ? getCell(node) : "–");
  renderTable("nodes", status.nodes, {
    Node: (node) => node.id,
    Address: (node) => node.address,
    Zone: (node) => node.zone,
    State: (node) => createElement("span", previousSamples.has(node.id) ? "" : "unavailable", node.state),
    Uptime: ifAnswering((node) => formatSeconds(node.uptime_secs)),
    Replicas: ifAnswering((node) => node.replica_count),
    Leaders: ifAnswering((node) => node.leader_count),
    Memory: ifAnswering((node) => formatBytes(node.rss_bytes)),
    Disk: ifAnswering((node) => formatBytes(node.disk_used_bytes)),
  });
  renderTable("roles", leases && status.roles.sort(compareBy("role")), {
    Role: (role) => role.role,
    Epoch: (role) => role.epoch,
    Leader: (role) => formatProcess(role.leader),
  });
  renderTable("workers", leases?.filter((lease) => lease.kind === "worker" && lease.state !== "ended").sort(compareBy("cluster")), {
    Cluster: (lease) => lease.cluster,
    Worker: formatProcess,
    Silent: (lease) => formatSeconds(lease.silence_secs),
  });
}

function formatLag(row) {
  if (row.is_refused) return createElement("span", "failed", "refused until `jovial recover accept`");
  if (row.is_in_gap) return createElement("span", "failed", "reads are refused");
  return row.lag_secs != null ? formatSeconds(row.lag_secs) : row.upper ? `at offset ${row.upper}` : "never written";
}

function formatHolder(hold) {
  if (hold.savepoint != null) return `savepoint ${hold.savepoint} (expires in ${formatSeconds(hold.remaining_ttl_secs)})`;
  return hold.owner ? formatProcess(hold.owner) : `lease ${hold.lease}`;
}

// A row is a lease or a savepoint. A continuous backup's savepoint has scopes instead of collections.
const HOLD_COLUMNS = {
  Owner: formatHolder,
  "Behind by": (hold) => formatSeconds(hold.lag_secs),
  "Oldest on": (hold) => (hold.collection == null ? hold.scopes.map((scope) => `${scope}*`).join(", ") : createCollectionLink(hold.collection)),
  Lease: (hold) => hold.lease ?? "–",
  Holds: (hold) => hold.hold_count?.toLocaleString("en") ?? "–",
  "Age of the hold set": (hold) => (hold.age_secs == null ? "–" : formatSeconds(hold.age_secs)),
  "Also on": (hold) => createElement("span", "", ...createLinks(hold.other_collections), hold.has_more_collections ? " and more" : ""),
};

function renderFrontiers({ holds, lagging }) {
  // The node may answer from its cache.
  if (isStoreUnavailable) return;
  renderTable("holds", holds, HOLD_COLUMNS);
  renderTable("lagging", lagging, { Collection: (row) => createLink(row.collection), "Behind by": formatLag });
}

function renderFrontiersError(message) {
  ["holds", "lagging"].forEach((id) => setNote(id, `Unknown: ${message}`));
}

const createTopWarnings = ({ missing_nodes: missingNodes }) =>
  Object.entries(missingNodes).map(([node, message]) => createElement("p", "attention", `The share of node ${node} is missing: ${message}`));

function createTopTable({ by, rows, total }, totalLabel) {
  const formatMillis = (seconds) => (seconds == null ? "–" : `${formatNumber(1000 * seconds)} ms`);
  return createTable([...rows, total], {
    [by === "tenant" ? "Busiest tenants" : "Busiest collections"]: (row) => (row === total ? totalLabel : createLink(row.name)),
    Load: (row) => `${(100 * row.load_share).toFixed(1)}%`,
    Cores: (row) => row.load_cores.toFixed(3),
    "Writes/s": (row) => formatNumber(row.writes_per_sec),
    "Written/s": (row) => formatBytes(row.written_bytes_per_sec),
    "Reads/s": (row) => formatNumber(row.reads_per_sec),
    "Read/s": (row) => formatBytes(row.read_bytes_per_sec),
    Latency: (row) => formatMillis(row.latency_secs),
    Longest: (row) => formatMillis(row.max_latency_secs),
    Queueing: (row) => formatMillis(row.queue_secs),
    "Refusals/s": (row) => formatNumber(row.refusals_per_sec),
    Lag: (row) => formatSeconds(row.lag_secs),
  });
}

function renderTop(report) {
  setContent("top-warnings", ...createTopWarnings(report));
  setContent("top", createTopTable(report, "All"));
}

function renderTopError(message) {
  setContent("top-warnings");
  setNote("top", `Unknown: ${message}`);
}

function createTenantTable(tenant) {
  const formatQuota = (count, suffix = "") => (count == null ? "none" : formatBytes(count) + suffix);
  const formatStored = () => (tenant.stored_bytes == null ? "not measured yet" : formatBytes(tenant.stored_bytes));
  return createTable([tenant], {
    Tenant: () => createLink(tenant.name),
    State: () => createElement("span", tenant.erasure == null ? "" : "attention", tenant.state),
    Collections: () => tenant.collection_count.toLocaleString("en"),
    Stored: () => (tenant.is_over_storage_quota ? createElement("span", "failed", `${formatStored()}, over its quota`) : formatStored()),
    "Storage quota": () => formatQuota(tenant.storage_quota_bytes),
    "Write quota": () => formatQuota(tenant.write_quota_bytes_per_sec, "/s"),
  });
}

const createCollectionTable = (collections) =>
  createTable(collections.sort(compareBy("name")), {
    Collection: (row) => createLink(row.name),
    Kind: (row) => row.kind,
    Partition: (row) => row.partition,
    Cluster: (row) => row.view?.cluster,
    Inputs: (row) => createElement("span", "", ...createLinks(row.inputs ?? [])),
    State: (row) => createState(row.view),
    Cause: (row) => row.view?.cause && createProse(row.view.cause),
  });

const createFrontierTable = (explanation) =>
  createTable(["upper", "since"], {
    Frontier: (field) => field,
    Timestamp: (field) => explanation[field] ?? "unknown",
    Reason: (field) => createProse(explanation[`${field}_reason`]),
  });

// The list of collections comes last, because it can be long.
function createLookupContent(name, report) {
  const { tenant, top, match_count: matchCount, collections, explanation, holders, dropped_holders: droppedHolders } = report;
  const createNote = (text) => createElement("p", "note", text);
  const createWarning = (text) => createElement("p", "attention", text);
  const exactMatches = collections.filter((row) => row.name === name);
  const otherMatches = collections.filter((row) => row.name !== name);
  const hasPrefix = name.length > tenant.name.length + 1;
  const content = [];
  if (hasPrefix && !explanation) content.push(createWarning(`There is no collection "${name}".`));
  if (tenant.erasure != null) content.push(createWarning(`The tenant is dropped: ${tenant.erasure}.`));
  content.push(createTenantTable(tenant));
  if (explanation) content.push(createCollectionTable(exactMatches), createFrontierTable(explanation));
  if (holders?.length) content.push(createTable(holders, HOLD_COLUMNS));
  if (droppedHolders.length) content.push(createNote("Dropped collections that are still held:"), createTable(droppedHolders, HOLD_COLUMNS));
  if (matchCount) content.push(...createTopWarnings(top), createTopTable(top, "Whole tenant"));
  if (hasPrefix && otherMatches.length) content.push(createNote(`Other collections whose names start with "${name}":`));
  if (matchCount > collections.length) content.push(createNote(`${collections.length} of ${matchCount} collections. Look up a prefix for the others.`));
  if (otherMatches.length) content.push(createCollectionTable(otherMatches));
  return content;
}

// A lookup that was requested during the present outage stays current, since it says which partition is unavailable.
function renderLookupState() {
  const { isShown, isOverdue, requestVersion } = lookupState;
  const isOutdated = Boolean(isShown && (isOverviewOutdated || isOverdue || (isStoreUnavailable && requestVersion !== availabilityVersion)));
  document.getElementById("lookup").classList.toggle("outdated", isOutdated);
  document.getElementById("lookup-warning").hidden = !isOutdated;
}

// Looks up the name in the fragment of the page's address, and repeats that until the next call.
async function startLookup() {
  const lookupNumber = ++lookupCount;
  const setState = (state) => {
    if (lookupNumber !== lookupCount) return;
    lookupState = state;
    renderLookupState();
  };
  const name = new URLSearchParams(`name=${location.hash.slice(1).replaceAll("+", "%2B")}`).get("name");
  document.forms.search.elements.name.value = name;
  document.getSelection().removeAllRanges();
  showSection("lookup", name !== "");
  setContent("lookup-title", name);
  setNote("lookup", "Loading.");
  setState({});
  if (name) window.scrollTo(0, 0);
  // Without the slash, the browser would resolve a tenant named `..` as a path.
  const path = `api/lookup/${encodeURIComponent(name.includes("/") ? name : `${name}/`)}`;
  while (name && lookupNumber === lookupCount) {
    const requestVersion = availabilityVersion;
    const timer = setTimeout(() => setState({ ...lookupState, isOverdue: true }), MAX_REPORT_AGE_MS - POLL_INTERVAL_MS);
    const report = await fetchReport(path).catch((error) => error);
    clearTimeout(timer);
    if (lookupNumber !== lookupCount) return;
    const isShown = !(report instanceof Error);
    if (isShown) setContent("lookup", ...createLookupContent(name, report));
    else setNote("lookup", report.message);
    setState({ isShown, requestVersion });
    await new Promise((resolve) => setTimeout(resolve, LOOKUP_INTERVAL_MS));
  }
}

// The browser reports no change if `fragment` is the current one.
function openFragment(fragment) {
  const previous = location.href;
  location.hash = fragment;
  if (location.href === previous) startLookup();
}

function renderOverviewError(message) {
  renderHealth("unknown", "There is no current report, so the figures below are out of date.", [message]);
  appendPoint({});
}

async function fetchReport(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(30_000) }).catch((error) => {
    throw new Error(`The node does not answer: ${error.message}`);
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Calls `renderError` when a request fails, and repeatedly while one is pending for `maxAgeMs`.
async function pollReport(getPath, maxAgeMs, renderReport, renderError) {
  const timer = setInterval(renderError, maxAgeMs - POLL_INTERVAL_MS, "The node has not answered yet.");
  try {
    renderReport(await fetchReport(getPath()));
  } catch (error) {
    renderError(error.message);
  }
  clearInterval(timer);
  setTimeout(pollReport, POLL_INTERVAL_MS, getPath, maxAgeMs, renderReport, renderError);
}

pollReport(() => "api/overview", MAX_REPORT_AGE_MS, renderOverview, renderOverviewError);
// This report visits every collection, so it may take longer.
pollReport(() => "api/frontiers", 2 * MAX_REPORT_AGE_MS, renderFrontiers, renderFrontiersError);
const topOptions = document.forms["top-options"].elements;
pollReport(() => `api/top/${topOptions.by.value}/${topOptions.sort.value}`, MAX_REPORT_AGE_MS, renderTop, renderTopError);

document.forms.search.addEventListener("submit", (event) => {
  event.preventDefault();
  openFragment(encodeURIComponent(event.target.elements.name.value));
});
document.addEventListener("click", (event) => event.target.closest("a")?.href === location.href && startLookup());
document.addEventListener("pointerdown", (event) => event.target.closest("a") && endPressAfter(MAX_PRESS_MS));
// The click follows `pointerup` in the same task.
["pointerup", "pointercancel"].forEach((type) => document.addEventListener(type, () => pressTimer !== null && endPressAfter(0)));
window.addEventListener("hashchange", startLookup);
startLookup();
