// Updates the page in place and shows the age of its data. The age is measured here, so it needs no response.
const REFRESH_INTERVAL_MS = 2000;
const STALE_AGE_MS = 2 * REFRESH_INTERVAL_MS;
// Exceeds the time for which `tervol web` searches for a leader, so that its error message arrives.
const REQUEST_TIMEOUT_MS = 20000;
const AGE_INTERVAL_MS = 250;

const isPaused = document.body.hasAttribute("data-paused");
// The start of the last successful request. `Date.now` also advances while the machine is suspended.
let updateTime = Date.now() - performance.now();
let errorMessage = findErrorMessage(document);

function findErrorMessage(page) {
  return page.getElementById("error")?.textContent;
}

function renderAge() {
  const ageMs = Math.abs(Date.now() - updateTime);
  const ageText = ageMs < 120000 ? `${Math.floor(ageMs / 1000)} s` : `${Math.floor(ageMs / 60000)} min`;
  const isCurrent = !errorMessage && ageMs < STALE_AGE_MS;
  const cause = errorMessage ?? (isPaused ? "Updates are paused." : "The controllers or tervol web do not answer.");
  document.body.classList.toggle("current", isCurrent);
  document.getElementById("age").textContent = `updated ${ageText} ago`;
  document.getElementById("stale").textContent = isCurrent ? "" : `Stale: this status is ${ageText} old. ${cause}`;
  document.title = `Tervol: ${isCurrent ? document.querySelector("main").dataset.title : "stale"}`;
}

// Reuses nodes, which preserves the focus, scroll offsets and typed text.
function patchNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeName !== source.nodeName || node.nodeType !== Node.ELEMENT_NODE) return node.replaceWith(source);
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  const children = [...node.childNodes];
  const sourceChildren = [...source.childNodes];
  children.slice(sourceChildren.length).forEach(child => child.remove());
  sourceChildren.forEach((child, index) => (children[index] ? patchNode(children[index], child) : node.append(child)));
}

function patchPage(page) {
  const focusedElement = document.activeElement;
  const { href } = focusedElement;
  const section = focusedElement.closest("section");
  patchNode(document.querySelector("main"), page.querySelector("main"));
  // The focus follows a link whose row has moved.
  if (href && section && document.activeElement.href !== href) {
    [...section.querySelectorAll("a")].find(link => link.href === href)?.focus({ preventScroll: true });
  }
}

async function refreshPage() {
  const startTime = Date.now();
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    errorMessage = page.querySelector("main") ? findErrorMessage(page) : `HTTP ${response.status}: ${page.body.textContent}`;
    if (!errorMessage) {
      patchPage(page);
      updateTime = startTime;
    }
  } catch (error) {
    errorMessage = `The request to tervol web failed: ${error.message}`;
  }
  renderAge();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS - Math.abs(Date.now() - startTime));
}

renderAge();
setInterval(renderAge, AGE_INTERVAL_MS);
// Browsers throttle the timers of a hidden tab.
document.addEventListener("visibilitychange", renderAge);
if (!isPaused) setTimeout(refreshPage, REFRESH_INTERVAL_MS - performance.now());
