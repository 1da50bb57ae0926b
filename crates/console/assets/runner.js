// The life of a query on the page: its cost before it runs, its progress, and its ending.

import * as api from "./api.js";
import { button, h, problemBox, show, table } from "./dom.js";
import { bytes, count, duration } from "./format.js";

/** A budget of so many bits is never used up. */
const BOUNDLESS_BITS = 2 ** 48;

function planTable({ operators, stored_rows }) {
  const row = ({ depth, description, gates, round }) => [
    h("td.step", {}, "  ".repeat(depth) + description),
    h("td.number", {}, (gates / Math.max(1, stored_rows)).toFixed(1)),
    h("td.number", {}, count(round)),
  ];
  const head = [h("th", {}, "Operator"), h("th.number", {}, "Gates a row"), h("th.number", {}, "Round")];
  return h("div.scroll", {}, table(head, operators.map(row)));
}

/** The cost of an order's queries, as far as they are planned. */
function costLine(forecasts, isWhole, togglePlan) {
  const total = (of) => forecasts.reduce((sum, forecast) => sum + of(forecast), 0);
  const sorts = forecasts.some(({ plan }) => plan.operators.some((operator) => operator.sort?.is_large));
  const [bits, { bitsLeft }] = [total((it) => it.plan.output_bits), forecasts[0]];
  const left = bitsLeft < BOUNDLESS_BITS ? ` of the ${count(bitsLeft)} left for 24 hours` : "";
  return [
    h("span", {}, isWhole ? "About " : "At least ", h("b", {}, duration(total((it) => it.seconds)))),
    h("span", {}, h("b", {}, bytes(total((it) => it.plan.bytes_sent))), " from each party"),
    h("span", {}, h("b", {}, count(total((it) => it.plan.rounds))), " rounds"),
    bitsLeft !== null && h(bits > bitsLeft ? "span.tag.warning" : "span", {}, h("b", {}, count(bits)), ` bits${left}`),
    h(`span.tag.${sorts ? "warning" : "good"}`, {}, sorts ? "has to sort" : "scans only"),
    button("Plan", togglePlan, "link"),
  ];
}

function progressLine({ done, total, step }, seconds) {
  const left = done > 0 && seconds > 1 ? `, about ${duration((seconds * (total - done)) / done)} left` : "";
  const words = total > 0 ? `${count(done)} of ${count(total)} tasks verified${left}` : "Planning";
  return [h("progress", total > 0 ? { max: total, value: done } : {}), step && h("b", {}, step), h("span", {}, words)];
}

/**
 * An order is `{sql}`, perhaps with its own `snapshot`, and whatever else `cards(answer, order)` needs to show its answer.
 * An order of several steps is run by `conduct(order, ask, display, signal)` instead, and `queriesOf(order)` lists them for the estimate.
 * `mark(span)` shows the place of an error.
 */
export function createRunner(app, { cards, conduct, mark = () => {}, placeholder, queriesOf = ({ sql }) => [{ sql }] }) {
  conduct ??= async (order, ask, display) => display(cards(await ask(order), order));
  // The second click of a double click would undo the first.
  const go = button("Run", ({ detail: clicks }) => clicks > 1 || (running ? running.abort() : run()), "primary");
  const [cost, progress] = [h("div.facts.cost"), h("div.facts", { role: "status", hidden: true })];
  const [fault, plan] = [h("div"), h("div.plan", { hidden: true })];
  const bar = h("div", {}, h("div.bar", {}, go, cost, progress), fault, plan);
  const output = h("div.output", {}, placeholder);
  let [order, running, shown] = [null, null, null];
  const dimIfStale = () => output.classList.toggle("stale", shown !== null && shown !== JSON.stringify(order));
  go.title = "Ctrl+Enter";

  function complain(problem) {
    show(cost);
    show(plan);
    show(fault, problemBox({ ...problem, title: problem.title === "Refused" ? null : problem.title }));
    mark(problem.span);
  }

  const estimate = api.latest(350, async (signal) => {
    if (!order) return;
    try {
      const [queries, snapshot, forecasts] = [queriesOf(order), order.snapshot ?? app.snapshot(), []];
      for (const query of queries) {
        const forecast = await api.post("plan", { ...query, snapshot }, signal);
        if (forecast) forecasts.push(forecast);
        show(cost, forecasts.length > 0 && costLine(forecasts, query === queries.at(-1), () => (plan.hidden = !plan.hidden)));
        show(plan, forecasts.map((it) => planTable(it.plan)));
        show(fault);
      }
    } catch (problem) {
      if (!signal.aborted) complain(problem);
    }
    if (!signal.aborted) cost.classList.remove("stale");
  });

  /** The query has changed: what is shown is no longer about it, and there is nothing to run yet. */
  function suspend() {
    order = null;
    go.disabled = !running;
    cost.classList.add("stale");
    dimIfStale();
    // It ends an estimate that is under way.
    estimate();
  }

  /** Sets what Run would run. If that is nothing, `problem` may say why. */
  function prepare(next, problem) {
    suspend();
    order = next;
    dimIfStale();
    go.disabled = !order && !running;
    if (!order) [cost, plan, fault].forEach((element) => show(element));
    if (problem) complain(problem);
  }

  function setRunning(controller) {
    running = controller;
    [cost.hidden, progress.hidden, go.disabled] = [!!running, !running, !order && !running];
    go.textContent = running ? "Cancel" : "Run";
    go.className = running ? "plain" : "primary";
    return controller;
  }

  async function run() {
    if (running || !order) return;
    const [asked, { signal }] = [order, setRunning(new AbortController())];
    const ask = (query, step) => {
      const started = performance.now();
      const report = (now) => show(progress, progressLine({ ...now, step }, (performance.now() - started) / 1000));
      report({});
      return api.run({ snapshot: app.snapshot(), ...query }, signal, report);
    };
    const display = (content) => {
      shown = JSON.stringify(asked);
      show(output, content);
      dimIfStale();
    };
    output.classList.add("stale");
    try {
      await conduct(asked, ask, display, signal);
    } catch (problem) {
      display(signal.aborted ? h("p.empty", {}, "The query was cancelled.") : problemBox(problem));
    }
    dimIfStale();
    setRunning(null);
    app.refresh();
    estimate();
  }

  return { bar, output, suspend, prepare, run };
}
