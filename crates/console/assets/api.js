// Calls to the `trefoil console` process. A failure is thrown as `{title, message, help, span}`.

// The token moves from the address to this tab's storage, so that it is not copied or bookmarked by accident.
const given = new URLSearchParams(location.hash.slice(1)).get("token");
if (given) {
  sessionStorage.setItem("token", given);
  history.replaceState(null, "", "/");
}
addEventListener("hashchange", () => location.reload());

const GONE = { title: "No connection", message: "`trefoil console` has stopped. Start it again, and open its new link." };

async function send(method, path, body, signal) {
  const headers = { authorization: `Bearer ${sessionStorage.getItem("token")}` };
  const request = fetch(`/api/${path}`, { method, headers, signal, body: body && JSON.stringify(body) });
  const response = await request.catch(() => Promise.reject(GONE));
  if (!response.ok) throw await response.json();
  return response;
}

export const get = async (path) => (await send("GET", path)).json();
export const post = async (path, body, signal) => (await send("POST", path, body, signal)).json();
export const remove = (path) => send("DELETE", path);
export const file = async (path) => (await send("GET", path)).blob();

/** Runs a query and gives its answer. Aborting `signal` cancels it on the cluster. */
export async function run(order, signal, onProgress) {
  const response = await send("POST", "run", order, signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let pending = ""; ; ) {
    const { value, done } = await reader.read().catch(() => ({ done: true }));
    if (done) throw GONE;
    const lines = (pending + value).split("\n");
    pending = lines.pop();
    for (const { progress, answer, problem } of lines.map((line) => JSON.parse(line))) {
      if (problem) throw problem;
      if (answer) return answer;
      onProgress(progress);
    }
  }
}

/** Wraps `work(signal)` so that it starts after a pause in the calls, and each call aborts the one before. */
export function latest(pauseMs, work) {
  let controller;
  return () => {
    controller?.abort();
    const { signal } = (controller = new AbortController());
    setTimeout(() => signal.aborted || work(signal), pauseMs);
  };
}
